//! A batch's header, as the journal holds it. It starts on a fresh block.
//!
//! | Bytes | Little-endian |
//! |---|---|
//! | 8 | salt: drawn at each start, and recorded in that start's checkpoints |
//! | 8 | CRC-64/NVME of all that follows |
//! | 4 | length of the body |
//! | n | body, in `postcard` |

use crate::{Place, schema};
use bytes::Bytes;
use oncekv_types::{Fingerprint, Position, RangeId, Version, checksum};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    pub version: Version,
    pub fingerprint: Fingerprint,
    pub place: Place,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub command: Bytes,
    pub value: Option<Placed>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    Entry {
        range: RangeId,
        commit: u64,
        entry: Entry,
    },
    Ballot {
        range: RangeId,
        ballot: Bytes,
    },
    /// Replay applies at least this far, so a range that was split off exists again before its records are used.
    Applied {
        range: RangeId,
        index: u64,
    },
}

impl Note {
    pub fn range(&self) -> RangeId {
        let (Self::Entry { range, .. } | Self::Ballot { range, .. } | Self::Applied { range, .. }) = self;
        *range
    }

    pub fn value(&self) -> Option<&Placed> {
        match self {
            Self::Entry { entry, .. } => entry.value.as_ref(),
            Self::Ballot { .. } | Self::Applied { .. } => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub number: u64,
    /// The last batch known to be synced when this one was made. A fault at or before it is damage, not a torn end.
    pub synced: u64,
    pub notes: Vec<Note>,
}

impl Batch {
    pub fn encode(&self, salt: u64) -> Bytes {
        let body = schema::encode(self);
        let mut bytes = [&salt.to_le_bytes()[..], &[0; 8], &(body.len() as u32).to_le_bytes(), &body].concat();
        let sum = checksum(&bytes[16..]);
        bytes[8..16].copy_from_slice(&sum.to_le_bytes());
        bytes.into()
    }

    /// The batch that `bytes` begin with, and its length, if one with this salt is there whole.
    pub fn decode(bytes: &[u8], salt: u64) -> Option<(Self, u64)> {
        let (sum, checked) = bytes.strip_prefix(&salt.to_le_bytes())?.split_first_chunk::<8>()?;
        let checked = checked.get(..4 + u32::from_le_bytes(*checked.first_chunk()?) as usize)?;
        if checksum(checked) != u64::from_le_bytes(*sum) {
            return None;
        }
        Some((schema::decode(&checked[4..]).ok()?, 16 + checked.len() as u64))
    }
}
