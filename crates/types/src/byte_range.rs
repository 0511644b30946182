//! The part of a value that a ranged get asks for.

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// Some bytes of a value whose size is not known yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct ByteRange {
    /// `None` for the value's last bytes.
    #[n(0)]
    pub start: Option<u64>,
    #[n(1)]
    pub len_bytes: u64,
}

impl ByteRange {
    /// From `first` to `last`, both included, or with no `last`, to the value's end.
    pub fn between(first: u64, last: Option<u64>) -> Self {
        Self {
            start: Some(first),
            len_bytes: last.map_or(u64::MAX, |last| last.saturating_add(1)).saturating_sub(first),
        }
    }

    /// Those of them that a value of this size has.
    pub fn within(self, size_bytes: u64) -> std::ops::Range<u64> {
        let start = self.start.unwrap_or(size_bytes.saturating_sub(self.len_bytes)).min(size_bytes);
        start..size_bytes.min(start.saturating_add(self.len_bytes))
    }
}
