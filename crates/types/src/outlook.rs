//! What a front end must know of its cluster, without a call.

use crate::{Clocks, Encryption, Format};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outlook {
    /// The active one.
    pub format: Format,
    pub certainty: Certainty,
    pub encryption: Encryption,
    /// The time of day by most nodes' clocks, less that by this one's. Zero unless they disagree.
    pub clock_correction_seconds: i64,
    /// See [`Clocks::doubt_ms`].
    pub clock_doubt_ms: Option<[i64; 2]>,
    /// The [cluster's time](crate::ClusterTime), less the node's [own](crate::Moment).
    pub cluster_lead_ms: u64,
    /// The names of the nodes that clients should go round, with commas between.
    pub missing: bytes::Bytes,
}

/// How sure a node is of the active format. Its own disk may be from before an upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Certainty {
    /// It has yet to hear from its cluster.
    Unknown,
    /// No peer has greeted it with a later format, but one may be becoming active.
    Presumed,
    Confirmed,
}

impl Default for Outlook {
    fn default() -> Self {
        Self {
            format: Format::NEWEST,
            certainty: Certainty::Confirmed,
            encryption: Encryption::Optional,
            clock_correction_seconds: 0,
            clock_doubt_ms: Clocks::NO_DOUBT,
            cluster_lead_ms: 0,
            missing: bytes::Bytes::new(),
        }
    }
}
