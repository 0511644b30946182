//! Batches: operations on any keys, which all take effect at one point in the commit order, or none does. Format 5.

use crate::{
    Attributes, Change, Condition, Fingerprint, Key, Misfit, Patch, Permit, ReceiptOptions, Space, Value, Version,
    Write,
};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

pub const MAX_BATCH_OPERATIONS: usize = 1000;
/// The most that a batch's bodies may add up to, and also the values that it writes.
pub const MAX_BATCH_BYTES: u64 = 64 << 20;
/// What a receipt keeps of a batch in place of its body. No value is so long.
pub const BATCH_BODY: Fingerprint = Fingerprint { size_bytes: u32::MAX, checksum: 0 };

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Batch {
    #[n(0)]
    pub operations: Vec<Operation>,
    /// A front end's demands on its own keys, in [`Space::Internal`]. They are judged as checks are.
    #[n(1)]
    pub guards: Vec<(Key, Condition)>,
    /// Its receipt is filed under the batch's [home](Batch::home).
    #[n(2)]
    pub idempotency_key: Option<String>,
    /// Of the whole request. A repeat must have the same, and nothing else of its operations is compared.
    #[n(3)]
    pub digest: u64,
    #[n(4)]
    pub options: Option<Box<ReceiptOptions>>,
    #[n(5)]
    pub permit: Option<Permit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Operation {
    /// For a copy or a move, the target.
    #[n(0)]
    pub key: Key,
    #[n(1)]
    pub condition: Condition,
    #[n(2)]
    pub action: Action,
}

/// Each value that a batch stores gets a new version and a new date, a moved one too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Action {
    #[n(0)]
    Put {
        #[n(0)]
        value: Value,
        #[n(1)]
        attributes: Attributes,
    },
    #[n(1)]
    Edit(#[n(0)] Patch),
    #[n(2)]
    Delete,
    #[n(3)]
    Check,
    #[n(4)]
    Copy(#[n(0)] Source),
    #[n(5)]
    Move(#[n(0)] Source),
}

/// The key whose value and attributes are copied or moved. If it is absent, its condition fails. A copy's may [select a version](Key::at).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Source {
    #[n(0)]
    pub key: Key,
    #[n(1)]
    pub condition: Condition,
    /// A manifest is taken only if it has this version, since its bundle must list the target first.
    #[n(2)]
    pub shared: Option<Version>,
}

impl Source {
    pub fn new(key: Key) -> Self {
        Self { key, condition: Condition::default(), shared: None }
    }
}

impl Action {
    /// The bytes that its client sent.
    pub fn body(&self) -> Option<&Value> {
        match self {
            Self::Put { value, .. } | Self::Edit(Patch { edits: value, .. }) => Some(value),
            Self::Delete | Self::Check | Self::Copy(_) | Self::Move(_) => None,
        }
    }

    pub fn source(&self) -> Option<&Source> {
        match self {
            Self::Copy(source) | Self::Move(source) => Some(source),
            Self::Put { .. } | Self::Edit(_) | Self::Delete | Self::Check => None,
        }
    }

    /// Whether it gives its key a new version.
    pub fn stores(&self) -> bool {
        !matches!(self, Self::Delete | Self::Check)
    }
}

impl Operation {
    /// With no condition.
    pub fn new(key: Key, action: Action) -> Self {
        Self { key, condition: Condition::default(), action }
    }

    fn attributes(&self) -> Option<&Attributes> {
        if let Action::Put { attributes, .. } = &self.action { Some(attributes) } else { None }
    }

    /// Roughly what a node holds for it while its batch runs, but for its value: the operation, its clause, its entry and its row.
    pub fn memory_bytes(&self) -> usize {
        let key_bytes: usize = self.keys().map(|key| key.raw().len()).sum();
        4 * (size_of::<Self>() + 512 + key_bytes + self.attributes().map_or(0, Attributes::size_bytes))
    }

    /// Its own, and then its source's.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        [&self.key].into_iter().chain(self.action.source().map(|source| &source.key))
    }

    /// The same, with a version's key in place of the version. A key may be given a version of its own.
    pub fn locked_keys(&self) -> impl Iterator<Item = Key> {
        let source = match &self.action {
            Action::Copy(from) if from.key.selector().is_some() => {
                Some(from.key.client_key()).filter(|it| *it != self.key)
            }
            other => other.source().map(|from| from.key.clone()),
        };
        [self.key.clone()].into_iter().chain(source)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBatch {
    #[error("a batch must have at least one operation")]
    Empty,
    #[error("a batch may have {MAX_BATCH_OPERATIONS} operations")]
    TooMany,
    #[error("a batch's values may add up to {MAX_BATCH_BYTES} bytes")]
    TooLarge,
    #[error("a key may appear once in a batch, and `{}` appears again", .0.name())]
    Repeated(Key),
    #[error("a batch can't name the key {0:?}")]
    WrongSpace(Key),
}

impl Batch {
    /// With no idempotency key.
    pub fn new(operations: Vec<Operation>) -> Self {
        Self { operations, ..Self::default() }
    }

    /// A node must be given no batch that fails this.
    pub fn check(&self) -> Result<(), BadBatch> {
        if self.operations.is_empty() {
            return Err(BadBatch::Empty);
        }
        if self.operations.len().max(self.guards.len()) > MAX_BATCH_OPERATIONS {
            return Err(BadBatch::TooMany);
        }
        if self.body_bytes() > MAX_BATCH_BYTES {
            return Err(BadBatch::TooLarge);
        }
        let named = Vec::from_iter(self.operations.iter().flat_map(Operation::locked_keys));
        let (guarded, mut seen) = (self.guards.iter().map(|(key, _)| (key, Space::Internal)), BTreeSet::new());
        named.iter().map(|key| (key, Space::User)).chain(guarded).try_for_each(|(key, space)| match () {
            () if !key.is_in(space) || !key.could_be_stored() => Err(BadBatch::WrongSpace(key.clone())),
            () if !seen.insert(key) => Err(BadBatch::Repeated(key.clone())),
            () => Ok(()),
        })
    }

    /// Those that its operations name.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.operations.iter().flat_map(Operation::keys)
    }

    /// Its greatest key, but for those that select a version. The log of that key's range decides it.
    pub fn home(&self) -> &Key {
        self.keys().filter(|key| key.selector().is_none()).max().expect("a batch has been checked")
    }

    pub fn body_bytes(&self) -> u64 {
        self.operations.iter().filter_map(|operation| operation.action.body()).map(Value::size_bytes).sum()
    }
}

impl From<Box<Batch>> for Write {
    fn from(mut batch: Box<Batch>) -> Self {
        let (idempotency_key, options, permit) = (batch.idempotency_key.take(), batch.options.take(), batch.permit);
        Self {
            idempotency_key,
            options,
            permit,
            ..Self::new(batch.home().clone(), Change::Batch(batch), Condition::default())
        }
    }
}

/// How a batch ended. Unless it was applied, nothing changed. An `operation` is its place in the batch, from 0.
///
/// If several operations fail, it names any one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum BatchOutcome {
    #[n(0)]
    Applied(#[n(0)] BatchId),
    #[n(1)]
    ConditionFailed {
        #[n(0)]
        operation: u16,
        #[n(1)]
        is_source: bool,
        #[n(2)]
        current: Option<Version>,
    },
    /// For an edit. [`Misfit::InPieces`] is also for a copy or a move, and leaves no receipt.
    #[n(2)]
    Misfit {
        #[n(0)]
        operation: u16,
        #[n(1)]
        misfit: Misfit,
    },
    /// With this operation, the values to be written pass [`MAX_BATCH_BYTES`]. Those are of puts, edits, copies, and moves
    /// between ranges. It leaves no receipt.
    #[n(3)]
    TooLarge {
        #[n(0)]
        operation: u16,
    },
    /// It leaves no receipt.
    #[n(4)]
    GuardFailed,
    /// The idempotency key was first used for another request.
    #[n(5)]
    IdempotencyMismatch,
    /// Format 6. As [`crate::Outcome::TooManyVersions`].
    #[n(6)]
    TooManyVersions,
}

impl BatchOutcome {
    /// Otherwise the front end may send the call again in another form.
    pub fn leaves_receipt(self) -> bool {
        !matches!(self, Self::Misfit { misfit: Misfit::InPieces, .. } | Self::TooLarge { .. } | Self::GuardFailed)
    }
}

/// Names one try at a batch. The names that follow it are its operations' versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct BatchId(#[n(0)] pub crate::Unique);

impl BatchId {
    /// For an operation that [stores](Action::stores).
    pub fn version(self, operation: usize) -> Version {
        Version { serial: self.0.serial + 1 + operation as u64, ..self.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(name: &str) -> Key {
        Key::user(name).unwrap()
    }

    #[test]
    fn a_batch_passes_its_check_up_to_each_limit_and_not_beyond() {
        let check = |count: usize, action: &Action| {
            Batch::new((0..count).map(|it| Operation::new(key(&it.to_string()), action.clone())).collect()).check()
        };
        let put = Action::Put { value: Value::new(vec![0; 1 << 20].into()), attributes: Attributes::new() };
        let counted = [0, 1000, 1001].map(|count| check(count, &Action::Delete));
        assert_eq!(counted, [Err(BadBatch::Empty), Ok(()), Err(BadBatch::TooMany)]);
        assert_eq!([64, 65].map(|count| check(count, &put)), [Ok(()), Err(BadBatch::TooLarge)]);
    }

    #[test]
    fn a_source_counts_as_an_appearance_of_its_key() {
        let moved = Operation::new(key("a"), Action::Move(Source::new(key("b"))));
        assert_eq!(Batch::new(vec![moved.clone()]).home(), &key("b"));
        let twice = Batch::new(vec![moved, Operation::new(key("b"), Action::Check)]);
        assert_eq!(twice.check(), Err(BadBatch::Repeated(key("b"))));
    }
}
