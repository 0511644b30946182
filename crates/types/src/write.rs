//! The parts of one write, and how it can end.

use crate::{Attributes, Condition, Key, Misfit, Patch, Permit, ReceiptOptions, Value, Version};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Change {
    #[n(0)]
    Put {
        #[n(0)]
        value: Value,
        #[n(1)]
        attributes: Attributes,
        /// For a value that is being restored. Any other gets the leader's time.
        #[n(2)]
        modified_unix_ms: Option<crate::GivenDate>,
        #[n(3)]
        guard: Option<Box<Guard>>,
    },
    #[n(1)]
    Delete,
    #[n(2)]
    Patch(#[n(0)] Patch),
    /// Format 5. It only leaves a receipt, and so settles a call that was refused before it came to write.
    #[n(3)]
    Nothing,
    /// Format 5. How nodes pass on a `Request::Batch`. Front ends leave it alone.
    #[n(4)]
    Batch(#[n(0)] Box<crate::Batch>),
    /// Format 5. Erases one version, by which its condition is judged. If that was the newest, the one before comes back.
    #[n(5)]
    Erase(#[n(0)] crate::VersionId),
    /// Format 5.
    #[n(10)]
    Mirror(#[n(0)] Box<crate::MirrorChange>),
    /// Format 7.
    #[n(11)]
    Stage(#[n(0)] Box<crate::Stage>),
}

impl Change {
    /// The bytes that its client sent.
    pub fn body(&self) -> Option<&Value> {
        match self {
            Self::Put { value, .. } => Some(value),
            Self::Patch(patch) => Some(&patch.edits),
            Self::Mirror(change) => change.item.as_ref().map(|_| &change.blob),
            Self::Stage(stage) => stage.content.as_ref().map(|content| &content.blob),
            Self::Delete | Self::Erase(_) | Self::Nothing | Self::Batch(_) => None,
        }
    }

    /// Of its body, or of all of a batch's.
    pub fn body_bytes(&self) -> Option<u64> {
        if let Self::Batch(batch) = self { Some(batch.body_bytes()) } else { self.body().map(Value::size_bytes) }
    }

    /// Tells apart bodies that have one fingerprint, as all records of one size do that end with their own CRC.
    pub fn digest(&self) -> Option<u64> {
        match self {
            Self::Put { guard: Some(guard), .. } => guard.digest,
            Self::Patch(Patch { put: Some(put), .. }) => Some(put.digest),
            Self::Batch(batch) => Some(batch.digest),
            Self::Erase(id) => Some(xxhash_rust::xxh3::xxh3_64(&crate::format::encode(id))),
            _ => self.body().map(Value::digest),
        }
    }

    /// What a receipt keeps of its body. A patch's differs from that of a put of the same bytes.
    pub fn fingerprint(&self) -> Option<crate::Fingerprint> {
        match self {
            Self::Patch(Patch { put: Some(put), .. }) => return Some(put.fingerprint),
            Self::Batch(_) => return Some(crate::BATCH_BODY),
            Self::Erase(_) => return Some(crate::ERASURE_BODY),
            _ => {}
        }
        let sent = self.body()?.fingerprint();
        Some(if let Self::Patch(_) = self { crate::Fingerprint { checksum: !sent.checksum, ..sent } } else { sent })
    }
}

/// Has a put refused unless another key holds this value. Once that has changed, and the put's own key has then had a
/// `Request::Flush`, the put has either taken effect or never will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Guard {
    #[n(0)]
    pub key: Key,
    #[n(1)]
    pub fingerprint: crate::Fingerprint,
    /// The put's [`Change::digest`], since its value is only a manifest of the bytes that its client sent.
    #[n(2)]
    pub digest: Option<u64>,
}

pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Write {
    #[n(0)]
    pub key: Key,
    #[n(1)]
    pub change: Change,
    #[n(2)]
    pub condition: Condition,
    /// For five minutes or more, another write to this key with the same text gets this one's outcome.
    #[n(3)]
    pub idempotency_key: Option<String>,
    /// The leader refuses the write if its own copy of the table voids this, or if it has no copy.
    #[n(4)]
    pub permit: Option<Permit>,
    #[n(5)]
    pub options: Option<Box<ReceiptOptions>>,
    /// With this, a plain put or delete need leave no receipt. Release 0.4.0 ignores it, and leaves one.
    #[n(6)]
    pub brief: Option<crate::Brief>,
    /// Format 5. It takes the place of the key's rule, as for a restore.
    #[n(7)]
    pub keep: Option<Box<crate::Keep>>,
}

impl Write {
    /// With no idempotency key.
    pub fn new(key: Key, change: Change, condition: Condition) -> Self {
        Self { key, change, condition, idempotency_key: None, permit: None, options: None, brief: None, keep: None }
    }
}

/// How a committed write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Outcome {
    #[n(0)]
    Stored {
        #[n(0)]
        version: Version,
        #[n(1)]
        modified_unix_ms: u64,
        /// If its [options](ReceiptOptions::tells_if_kept) ask: whether it has an id of its own, under a rule that keeps every version.
        #[n(2)]
        #[serde(default)]
        is_kept: Option<bool>,
    },
    #[n(1)]
    Deleted,
    #[n(2)]
    ConditionFailed {
        #[n(0)]
        current: Option<Version>,
    },
    /// The idempotency key was first used for another body or request. Nothing changed.
    #[n(3)]
    IdempotencyMismatch,
    /// Only for a patch. Nothing changed.
    #[n(4)]
    Misfit(#[n(0)] Misfit),
    /// For [`Change::Nothing`], for a mirror's change that the key has already, and for the erasure of a version that it lacks.
    #[n(5)]
    Unchanged,
    /// Only for [`Change::Batch`].
    #[n(6)]
    Batch(#[n(0)] crate::BatchOutcome),
    /// Format 5. As `Deleted`, and it has left this delete marker.
    #[n(7)]
    Marked {
        #[n(0)]
        id: crate::VersionId,
    },
    /// Only for [`Change::Erase`].
    #[n(8)]
    Erased {
        #[n(0)]
        was_marker: bool,
    },
    /// Only for [`Change::Mirror`] and [`Change::Stage`].
    #[n(10)]
    NotMirrored(#[n(0)] crate::MirrorRefusal),
    /// Format 6. How a receipt keeps [that error](Self::or_error).
    #[n(11)]
    TooManyVersions,
    /// Only for [`Change::Stage`].
    #[n(12)]
    Staged,
}

impl Outcome {
    /// What its caller gets.
    pub fn or_error(self) -> Result<Self, crate::Error> {
        match self {
            Self::TooManyVersions | Self::Batch(crate::BatchOutcome::TooManyVersions) => {
                Err(crate::Error::TooManyVersions)
            }
            _ => Ok(self),
        }
    }

    pub fn took_effect(&self) -> bool {
        matches!(
            self,
            Self::Stored { .. }
                | Self::Deleted
                | Self::Marked { .. }
                | Self::Erased { .. }
                | Self::Staged
                | Self::Batch(crate::BatchOutcome::Applied(_))
        )
    }
}
