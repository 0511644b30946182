//! A *cut* as a copy reads it: snapshots on several nodes, all current at one moment. Format 7.
//!
//! The node that has made a cut only keeps it open. Its readers go straight to the snapshots, so no node passes all its rows.

use crate::{Cursor, Key, NodeId, Point, RangeStamps, Span, Stamp, Unique};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// One node's part of a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct SnapshotId {
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub part: Unique,
}

/// What a cut has of one span.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct CutView {
    /// That of a scan, which keeps the cut open.
    #[n(0)]
    pub cursor: Cursor,
    /// In key order. They make up the span.
    #[n(1)]
    pub snapshots: Vec<(Span, SnapshotId)>,
    /// Likewise. Their horizons are also those of histories.
    #[n(2)]
    pub ranges: Vec<RangeStamps>,
    /// See [`Point::resting_on`].
    #[n(3)]
    pub later: Vec<RangeStamps>,
}

impl CutView {
    pub fn span(&self) -> Span {
        let [first, last] = [self.ranges.first(), self.ranges.last()].map(|it| &it.expect("it has a range").span);
        Span { start: first.start.clone(), end: last.end.clone() }
    }

    /// It may not [fit](Point::fits).
    pub fn point(&self) -> Point {
        Point::exact(&self.ranges).resting_on(&self.later).outlasting_merges(&self.ranges)
    }

    /// The snapshot that has this key of the span, and the keys that it has from there on.
    pub fn locate(&self, key: &Key) -> (Span, SnapshotId) {
        let (span, snapshot) = &self.snapshots[self.snapshots.partition_point(|(span, _)| span.end <= *key)];
        assert!(span.contains(key), "{key:?} lies before the cut");
        (span.from(key), *snapshot)
    }
}

/// A span's rows. With a stamp, only those that have changed after it, and the tombstones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Selection {
    #[n(0)]
    pub span: Span,
    #[n(1)]
    pub after: Option<Stamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct WantedValue {
    /// Its row's.
    #[n(0)]
    pub position: Key,
    /// The reader has the base of its delta. Otherwise its item is changed so that it keeps no earlier value.
    #[n(1)]
    pub has_base: bool,
}

/// Each variant names its response. All but the first fail with `ScanGone` once the cut has been closed, or left unused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum CutRequest {
    /// `Cut`. It is closed as a scan is.
    #[n(0)]
    Open(#[n(0)] Span),
    /// `Cut`, for a part of its span. This counts as a use of it.
    #[n(1)]
    View {
        #[n(0)]
        cursor: Cursor,
        #[n(1)]
        span: Span,
    },
    /// `Page`, with no values. Each entry has the key under which the index has it, hidden or not.
    #[n(2)]
    List {
        #[n(0)]
        snapshot: SnapshotId,
        /// In key order.
        #[n(1)]
        selections: Vec<Selection>,
    },
    /// `Page`, with an entry for each row. In place of its value, that has its item's own blob. No item has a tail, and a large
    /// value's manifest is plain.
    #[n(3)]
    Read {
        #[n(0)]
        snapshot: SnapshotId,
        #[n(1)]
        values: Vec<WantedValue>,
        /// The most that their sizes may add up to.
        #[n(2)]
        room_bytes: u32,
    },
}

impl CutRequest {
    /// Names a blob that was made for a read, and that the source doesn't store.
    pub const UNNAMED: Unique = Unique { boot: crate::BootId(0), serial: 0 };
}
