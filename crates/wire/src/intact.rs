//! Which of a damaged copy's keys are still right. Format 5.

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{AsOf, Key, RangeId, Span, Stamp, checksum};
use std::collections::BTreeSet;

/// A replica was complete until its index lost rows. It still has each item and kept version that its range had then,
/// but for those of the suspects, and those that the range has since removed.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct IntactPart {
    #[n(0)]
    pub range: RangeId,
    #[n(1)]
    pub span: Span,
    /// The last entry that it had applied.
    #[n(2)]
    pub as_of: AsOf,
    /// That entry's.
    #[n(3)]
    pub stamp: Stamp,
    #[n(4)]
    pub suspects: Suspects,
}

/// Clients' keys whose items or histories may be wrong in one copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Suspects {
    #[n(0)]
    pub spans: Vec<Span>,
    /// Checksums, since a collision only makes another key suspect.
    #[n(1)]
    pub keys: BTreeSet<u64>,
}

impl Suspects {
    pub fn insert(&mut self, key: &Key) {
        self.keys.insert(checksum(key.client_key().raw()));
    }

    pub fn contains(&self, key: &Key) -> bool {
        let rows = key.client_key().with_history();
        self.keys.contains(&checksum(rows.start.raw())) || self.spans.iter().any(|span| span.overlaps(&rows))
    }
}
