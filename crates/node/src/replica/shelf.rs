//! The node's own records in the index. They become durable with a checkpoint, together with the keys.

use super::{Count, Holding};
use crate::core::Core;
use bytes::Bytes;
use oncekv_replication::Ballot;
use oncekv_storage::{Result, Shelf, View, log::GroupLog};
use oncekv_types::ReplicaId;
use oncekv_wire::RangeState;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

#[derive(Clone, Copy)]
pub enum Shelved {
    /// By node: its address, and its last known epoch.
    Peer = b'p' as isize,
    /// By range: a [`Saved`].
    Replica = b'r' as isize,
    /// By range: the least id that a new replica here may have. A late message can't revive a dropped one.
    Tombstone = b't' as isize,
}

impl Shelved {
    pub fn key(self, id: u64) -> [u8; 9] {
        let mut key = [self as u8; 9];
        key[1..].copy_from_slice(&id.to_be_bytes());
        key
    }

    pub fn load<T: DeserializeOwned>(self, view: &View) -> Result<Vec<(Bytes, T)>> {
        view.shelf(Shelf::Node, &[self as u8], &[self as u8 + 1]).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub replica: ReplicaId,
    pub state: RangeState,
    pub holding: Holding,
    pub count: Count,
}

pub fn encode_ballot(ballot: &Ballot) -> Bytes {
    postcard::to_stdvec(ballot).expect("ballots always serialise").into()
}

/// `None` if the group has never written one.
pub fn ballot_of(log: &GroupLog) -> Option<Ballot> {
    (!log.ballot.is_empty()).then(|| postcard::from_bytes(&log.ballot).expect("it has passed a checksum"))
}

impl Core {
    /// Call just before a checkpoint starts.
    pub fn shelve_replicas(&mut self) {
        for (id, replica) in &mut self.replicas {
            if std::mem::take(&mut replica.changed) && replica.holding != Holding::Nothing {
                let (holding, count) = (replica.holding, replica.count);
                let saved = Saved { replica: replica.group.replica(), state: replica.state(), holding, count };
                self.store.shelve(Shelf::Node, &Shelved::Replica.key(id.0), &saved);
            }
        }
    }
}
