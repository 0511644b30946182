//! The command of a write: what it does to its key, and what all kinds of write have in common.

mod record;

use crate::{BatchCommand, StageCommand};
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{
    Attributes, Condition, Extension, Fingerprint, Form, GivenDate, Keep, Key, Misfit, ReceiptOptions, Stamp, Version,
    VersionId, format,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteCommand {
    pub key: Key,
    pub action: Action,
    pub condition: Condition,
    pub idempotency_key: Option<String>,
    /// Of its client's body, for its receipt.
    pub digest: Option<u64>,
    pub options: Option<Box<ReceiptOptions>>,
    /// In the log, only a write with no `idempotency_key` has one.
    pub brief: Option<BriefKey>,
    pub keep: Option<Box<Keep>>,
    pub mirror: Option<Box<MirrorCommand>>,
    /// For the version that it erases, or whose id it takes.
    pub searched: Option<Box<Searched>>,
}

/// What a write does, unless it is a repeat or its condition fails.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// It only leaves a receipt.
    Nothing,
    Put(Put),
    /// It has a put if its effect is [`Effect::Put`].
    Edit(EditCommand, Option<Put>),
    Delete,
    /// As [`oncekv_types::Change::Erase`].
    Erase(VersionId),
    /// Stores a kept version anew, as a delta on a base that the `lender`, another version of the key, has.
    Rebase {
        put: Put,
        lender: Key,
    },
    /// Puts one of a batch's values under a [staged key](Key::is_staged), in [`crate::BatchPhase::Stage`].
    Stage {
        put: Put,
        batch: Box<BatchCommand>,
    },
    /// Any other phase of a batch. It changes only the keys of its clauses.
    Batch(Box<BatchCommand>),
    /// Format 7. Its key is that of a [staged row](Key::is_staged_row).
    StageRow(Box<StageCommand>),
}

impl WriteCommand {
    /// With no condition and no idempotency key.
    pub fn new(key: Key, action: Action) -> Self {
        let (condition, idempotency_key, digest, options, brief, keep, mirror, searched) = Default::default();
        Self { key, action, condition, idempotency_key, digest, options, brief, keep, mirror, searched }
    }

    /// Of its key and its idempotency key, of either kind.
    pub fn name_hash(&self) -> Option<u64> {
        let lasting = || Some(name_hash(&self.key, self.idempotency_key.as_ref()?));
        self.brief.as_ref().map(|brief| brief.hash).or_else(lasting)
    }

    /// Its idempotency key, of either kind, before it is proposed.
    pub fn name(&self) -> Option<&str> {
        self.idempotency_key.as_deref().or(self.brief.as_ref().map(|brief| &*brief.text))
    }

    /// For its leader, as that proposes it.
    pub fn follow_rules(&mut self, mut rule: impl FnMut(&Key) -> Option<Keep>) {
        match &mut self.action {
            Action::Batch(batch) => batch.clauses.iter_mut().for_each(|clause| clause.keep = rule(&clause.key)),
            Action::Nothing | Action::Erase(_) | Action::Rebase { .. } | Action::Stage { .. } | Action::StageRow(_) => {
            }
            // A purge's rewrite of a kept version or a staged row.
            Action::Put(_) | Action::Edit(..) | Action::Delete if self.key.is_in_history() => {}
            Action::Put(_) | Action::Edit(..) | Action::Delete => {
                let rule = rule(&self.key);
                self.keep = self.keep.take().map_or(rule, |given| given.under(rule)).map(Box::new);
            }
        }
    }

    /// The value whose blob goes with its entry.
    pub fn put(&self) -> Option<&Put> {
        match &self.action {
            Action::Put(put) | Action::Rebase { put, .. } | Action::Stage { put, .. } => Some(put),
            Action::Edit(_, put) => put.as_ref(),
            Action::StageRow(stage) => stage.put.as_ref(),
            Action::Nothing | Action::Delete | Action::Erase(_) | Action::Batch(_) => None,
        }
    }

    pub fn put_mut(&mut self) -> Option<&mut Put> {
        match &mut self.action {
            Action::Put(put) | Action::Rebase { put, .. } | Action::Stage { put, .. } => Some(put),
            Action::Edit(_, put) => put.as_mut(),
            Action::StageRow(stage) => stage.put.as_mut(),
            Action::Nothing | Action::Delete | Action::Erase(_) | Action::Batch(_) => None,
        }
    }

    /// The batch that it is a part of, in any phase.
    pub fn batch(&self) -> Option<&BatchCommand> {
        match &self.action {
            Action::Stage { batch, .. } | Action::Batch(batch) => Some(batch),
            Action::Nothing
            | Action::Put(_)
            | Action::Edit(..)
            | Action::Delete
            | Action::Erase(_)
            | Action::Rebase { .. }
            | Action::StageRow(_) => None,
        }
    }

    /// The patch that it adds to its key's tail.
    pub fn extension(&self) -> Option<&Extension> {
        let Action::Edit(EditCommand { effect: Effect::Extend(extension), .. }, _) = &self.action else { return None };
        Some(extension)
    }

    /// What it brings to be stored, in a blob or in itself.
    pub fn stored_bytes(&self) -> Option<u64> {
        self.put().map(Put::blob_bytes).or_else(|| Some(self.extension()?.patch.len() as u64))
    }

    /// What a repeat under its idempotency key must match. A patch is no repeat of a put that had the same bytes.
    pub fn body(&self) -> Option<Fingerprint> {
        match &self.action {
            Action::Nothing | Action::Delete => None,
            Action::Put(put) | Action::Rebase { put, .. } | Action::Stage { put, .. } => Some(put.fingerprint),
            Action::Edit(edit, _) => Some(Fingerprint { checksum: !edit.body.checksum, ..edit.body }),
            Action::StageRow(stage) => stage.put.as_ref().map(|put| put.fingerprint),
            Action::Erase(_) => Some(oncekv_types::ERASURE_BODY),
            Action::Batch(_) => Some(oncekv_types::BATCH_BODY),
        }
    }
}

/// What a leader has found in a key's history, so that applying its entry need not walk that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Searched {
    /// It has seen every kept version with this stamp or a lesser one.
    #[n(0)]
    pub up_to: Stamp,
    /// The hidden key of the newest of those that has the id.
    #[n(1)]
    pub found: Option<Key>,
    /// Format 6. An erasure leaves [one](Key::destroyed), by which a mirror tells a destroyed version from one that never came.
    #[cbor(n(2), default, skip_if = "std::ops::Not::not")]
    pub leaves_tombstone: bool,
    /// Format 6, for an erasure. Those of them that must get names, or `null` would pass to one.
    #[n(3)]
    pub unnamed: Option<Vec<Key>>,
    /// Format 6. They are too many for one entry, so the erasure is refused.
    #[cbor(n(4), default, skip_if = "std::ops::Not::not")]
    pub has_too_many_unnamed: bool,
}

/// Makes a put, a delete or from format 6 an erasure a mirror's.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct MirrorCommand {
    #[n(0)]
    pub ticket: oncekv_types::Ticket,
    /// A put's version and mark.
    #[n(1)]
    pub stores: Option<(Version, oncekv_types::Mirrored)>,
}

/// An idempotency key that replicas remember only in memory.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct BriefKey {
    /// Only its leader has this, until it proposes the write.
    #[cbor(skip)]
    pub text: Box<str>,
    /// See [`WriteCommand::name_hash`].
    #[n(0)]
    pub hash: u64,
    /// As in its [`oncekv_types::Brief`].
    #[n(1)]
    pub unix_ms: u64,
}

impl BriefKey {
    pub fn new(key: &Key, text: Box<str>, unix_ms: u64) -> Self {
        Self { hash: name_hash(key, &text), text, unix_ms }
    }
}

/// Entries have it, so it must never change.
pub fn name_hash(key: &Key, idempotency_key: &str) -> u64 {
    xxh3_64_with_seed(idempotency_key.as_bytes(), xxh3_64(key.raw()))
}

/// What the leader found that a client's patch does.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct EditCommand {
    /// Of the patch, unless it [stands for a put](Self::of_put).
    #[n(0)]
    pub body: Fingerprint,
    /// The effect is void unless the key has this version, or is absent as it was.
    #[n(1)]
    pub from: Option<Version>,
    #[n(2)]
    pub effect: Effect,
}

impl EditCommand {
    /// For a put that came as a patch. Its [body](WriteCommand::body) is then the value's, so that the whole put repeats it.
    pub fn of_put(value: Fingerprint, from: Option<Version>, effect: Effect) -> Self {
        Self { body: Fingerprint { checksum: !value.checksum, ..value }, from, effect }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Effect {
    /// It is void, unless its receipt or its condition gives it an outcome.
    #[n(0)]
    Nothing,
    #[n(1)]
    Refuse(#[n(0)] Misfit),
    /// It is also void if a rewrite has folded the tail that it was made for.
    #[n(2)]
    Extend(#[n(0)] Extension),
    /// That of the action's put.
    #[n(3)]
    Put,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Put {
    #[n(0)]
    pub fingerprint: Fingerprint,
    /// The date that its client gave, or before format 5, its leader. Otherwise it is dated as it applies.
    #[n(1)]
    pub date: Option<GivenDate>,
    #[n(2)]
    pub attributes: Attributes,
    /// A delta does nothing unless the key still has its base.
    #[cbor(n(3), skip_if = "Form::is_default", decode_with = "format::strict")]
    pub form: Form,
}

impl Put {
    /// The size of the blob that goes with the entry.
    pub fn blob_bytes(&self) -> u64 {
        self.form.stored().unwrap_or(self.fingerprint).size_bytes.into()
    }
}
