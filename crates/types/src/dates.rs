//! How a write is dated, and what an HTTP date then proves about its key.
//!
//! A date has whole seconds, and a write is dated before it commits. So a client may have seen an earlier value in the very
//! second of the present one, or some seconds after it. The milliseconds of an item's time say whether that can be.
//!
//! | Milliseconds | The write |
//! |---|---|
//! | Even | Replaced nothing, and followed no recent delete |
//! | Odd | May have replaced a value, which was dated in an earlier second |
//! | 999 | Shares its second with a value that it replaced |

use crate::Item;
use minicbor::{CborLen, Decode, Encode};
use std::collections::BTreeMap;

const SHARED_MS: u64 = 999;
/// An acknowledged write has committed by this long after its date, even if its leader's clock was some seconds slow.
pub const SETTLES_WITHIN_S: u64 = 15;
/// A value that is dated further ahead had a wrong date, which must not pass to every later write.
pub const MOST_AHEAD_S: u64 = 15 * 60;

/// What a node hands on of the dates of deleted values, to its next start or to a copy of a range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct DeletedDates {
    /// No delete, and no other deleted value, is dated later. It is 0 before the first.
    #[n(0)]
    pub latest_unix_ms: u64,
    /// Those that were ahead of its clock, by the checksum of the key.
    #[n(1)]
    pub ahead: BTreeMap<u64, u64>,
}

/// What a leader knows of the value that a write replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Replaced {
    Nothing,
    /// If there is one, it was not written lately.
    Unknown,
    Dated {
        unix_ms: u64,
    },
}

impl Replaced {
    pub fn of(item: Option<&Item>) -> Self {
        item.map_or(Self::Nothing, |item| Self::Dated { unix_ms: item.modified_unix_ms })
    }

    /// The time for a write that is made now. It is in the present second, unless the replaced one is ahead of that.
    pub fn next_unix_ms(self, now_unix_ms: u64) -> u64 {
        let second = now_unix_ms / 1000;
        match self {
            Self::Nothing => now_unix_ms & !1,
            Self::Dated { unix_ms } if (second..second + MOST_AHEAD_S).contains(&(unix_ms / 1000)) => {
                unix_ms / 1000 * 1000 + SHARED_MS
            }
            Self::Unknown | Self::Dated { .. } => second * 1000 + ((now_unix_ms % 1000) | 1).min(SHARED_MS - 2),
        }
    }
}

impl Item {
    /// Whether a client has this very value, if it names a `Last-Modified` that it read, or a later time at which it read.
    pub fn is_unmodified_since(&self, unix_s: u64) -> bool {
        let (second, ms) = (self.modified_unix_ms / 1000, self.modified_unix_ms % 1000);
        match unix_s.checked_sub(second) {
            None => false,
            Some(0) => ms != SHARED_MS,
            Some(later_s) => ms % 2 == 0 || later_s > SETTLES_WITHIN_S,
        }
    }
}
