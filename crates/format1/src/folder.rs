//! The small records around the data. Each is the body of a sealed record, as it is today.

use crate::{decode, vocabulary::NodeInfo};
use oncekv_types::BootId;
use serde::Deserialize;

/// `identity.a` and `identity.b`.
#[derive(Deserialize)]
pub struct Identity {
    pub format: u16,
    pub cluster: String,
    pub name: String,
    pub disk: u128,
    /// Without it the node has never run.
    pub charter: Option<Charter>,
    pub offered_bytes: u64,
}

#[derive(Deserialize)]
pub struct Charter {
    pub id: u128,
    founders: Vec<(NodeInfo, u64)>,
}

impl Charter {
    pub fn into_founders(self) -> Vec<(oncekv_types::NodeInfo, BootId)> {
        self.founders.into_iter().map(|(info, boot)| (info.into(), BootId(boot))).collect()
    }
}

/// `/dev/shm/oncekv-DISK` holds an `Option` of this.
#[derive(Clone, Copy, Deserialize)]
pub struct Witness {
    pub(crate) epoch: u64,
    pub(crate) batch: u64,
    pub(crate) checkpoint: u64,
}

/// The body of a greeting from a nameless cluster. A node refuses it, with the name of its own.
pub const PROBE: &[u8] = &[0; 11];

pub fn cluster_in_reply(body: &[u8]) -> Option<String> {
    // The tags of `Err`, and of the refusal for another cluster.
    decode(body.strip_prefix(&[1, 0])?).ok()
}
