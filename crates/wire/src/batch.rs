//! What the leader that runs a batch tells the ranges that have its keys. All of it is format 5.

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{
    Attributes, BatchId, BatchOutcome, ClusterTime, Condition, Extension, Item, Keep, Key, NameHash, RangeId, Term,
    Value, Version,
};

/// One try at a batch, and where to ask how it ended.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, CborLen)]
pub struct Holder {
    #[n(0)]
    pub batch: BatchId,
    #[n(1)]
    pub home: Key,
}

/// What a batch demands of one key, and does to it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Clause {
    #[n(0)]
    pub key: Key,
    /// `None` for a guard.
    #[n(1)]
    pub operation: Option<u16>,
    /// A source must exist.
    #[n(2)]
    pub is_source: bool,
    #[n(3)]
    pub condition: Condition,
    #[n(4)]
    pub deed: Deed,
    /// The version from which a new value was made. If the key has another, the batch must be tried again.
    #[n(5)]
    pub read: Option<Version>,
    /// The same for a copy of one of its versions, which must still be at that [position](Item::position).
    #[n(6)]
    pub read_version: Option<(Key, Version)>,
    /// The range's leader sets it.
    #[n(7)]
    pub keep: Option<Keep>,
    /// The key is the target of a copy or a move. So its value is kept even if it is not the last of its period.
    #[cbor(n(8), default, skip_if = "std::ops::Not::not")]
    pub is_transfer: bool,
    /// Format 6. The item that it takes is [marked](Item::has_moved_base) if it has a base or a tail.
    #[cbor(n(9), default, skip_if = "std::ops::Not::not")]
    pub marks_base: bool,
    /// Format 7. It deletes the source of a move whose target gets the value by another clause.
    #[n(10)]
    pub moves_to: Option<Box<oncekv_types::Destination>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Deed {
    #[n(0)]
    Keep,
    #[n(1)]
    Delete,
    /// Another clause takes its item. That may be a manifest only if it has this version.
    #[n(2)]
    Give(#[n(0)] Option<Version>),
    /// It takes the item of this key in the same range: a source, or a [staged](Key::is_staged) one.
    #[n(3)]
    Take(#[n(0)] Key),
    /// As `Give`, but it keeps its item too.
    #[n(4)]
    Lend(#[n(0)] Option<Version>),
    /// As `Take`, from a source that lends it.
    #[n(5)]
    Share(#[n(0)] Key),
    /// It gets this item of a key in another range on the same nodes. Its leader first stages that, and then has it taken.
    #[n(6)]
    Borrow(#[n(0)] Key, #[n(1)] Box<Item>),
    /// Format 7. It gets this key's item, of the version that was `read`, with one more patch in its tail. Its leader first
    /// stages that, and then has it taken.
    #[n(7)]
    Extend(#[n(0)] Key, #[n(1)] Box<Extension>),
}

impl Clause {
    /// It demands and does nothing.
    pub fn new(key: Key) -> Self {
        Self {
            key,
            operation: None,
            is_source: false,
            condition: Condition::default(),
            deed: Deed::Keep,
            read: None,
            read_version: None,
            keep: None,
            is_transfer: false,
            marks_base: false,
            moves_to: None,
        }
    }

    pub fn taken(&self) -> Option<&Key> {
        if let Deed::Take(from) | Deed::Share(from) = &self.deed { Some(from) } else { None }
    }

    pub fn borrowed(&self) -> Option<(&Key, &Item)> {
        if let Deed::Borrow(from, item) = &self.deed { Some((from, item)) } else { None }
    }

    pub fn extended(&self) -> Option<(&Key, &Extension)> {
        if let Deed::Extend(from, extension) = &self.deed { Some((from, extension)) } else { None }
    }

    /// What the batch is told if the condition fails.
    pub fn failure(&self, current: Option<Version>) -> BatchOutcome {
        let failed = |operation| BatchOutcome::ConditionFailed { operation, is_source: self.is_source, current };
        self.operation.map_or(BatchOutcome::GuardFailed, failed)
    }
}

/// Clauses for one entry of one range, and the values that they store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Section {
    #[n(0)]
    pub clauses: Vec<Clause>,
    #[n(1)]
    pub values: Vec<NewValue>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct NewValue {
    /// The place of the clause that takes it, once the range's leader has staged it.
    #[n(0)]
    pub clause: usize,
    #[n(1)]
    pub value: Value,
    #[n(2)]
    pub attributes: Attributes,
}

/// Only the leader of this range in this term may propose it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Prepare {
    #[n(0)]
    pub range: RangeId,
    #[n(1)]
    pub term: Term,
    #[n(2)]
    pub holder: Holder,
    #[n(3)]
    pub section: Section,
    /// Whether it may wait for another batch's locks. It may if its own batch has locked only lesser keys.
    #[n(4)]
    pub waits: bool,
    #[n(5)]
    pub expiry: Option<ClusterTime>,
    #[n(6)]
    pub tenant: Option<NameHash>,
    #[n(7)]
    pub is_bulk: bool,
}

/// How a try at a batch stands in its home's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum Ruling {
    #[n(0)]
    Committed,
    /// It has not committed yet, or has no intents left.
    #[n(1)]
    Open,
    /// It never will commit, or has no intents left.
    #[n(2)]
    Aborted,
}
