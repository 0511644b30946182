//! What a range's log holds. Applying a command depends on nothing but the log before it.

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{
    Attributes, BundleName, Condition, Descriptor, EntryTime, Epoch, Extension, Fingerprint, Form, Format, GivenDate,
    Key, Member, Misfit, NodeId, Position, RangeId, ReceiptOptions, Span, Stamp, Unique, Version,
};
use oncekv_types::{Generation, Keep, VersionId, format};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A command with a `generation` does nothing unless the range's descriptor still has that one.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Command {
    #[n(0)]
    Reconfigure {
        #[n(0)]
        generation: Generation,
        #[n(1)]
        members: Vec<Member>,
    },
    /// It stays in one box from its request until it has applied.
    #[n(1)]
    Write(#[n(0)] Box<WriteCommand>),
    /// Does nothing. Once it is applied, so is everything proposed before it.
    #[n(2)]
    Barrier,
    /// `epochs` are the members' nodes', as the leader knew them beforehand.
    #[n(3)]
    Split {
        #[n(0)]
        generation: Generation,
        #[n(1)]
        at: Key,
        #[n(2)]
        right: RangeId,
        #[n(3)]
        epochs: Vec<(NodeId, Epoch)>,
    },
    /// The first step of a merge, in the lower range. It then neither splits nor changes members.
    #[n(4)]
    Intend {
        #[n(0)]
        generation: Generation,
        #[n(1)]
        right: Descriptor,
    },
    /// The second, in the upper range. It can't be undone.
    #[n(5)]
    Freeze {
        #[n(0)]
        generation: Generation,
    },
    /// The last, in the lower range.
    #[n(6)]
    Absorb {
        #[n(0)]
        generation: Generation,
        #[n(1)]
        frozen: Position,
    },
    /// The upper range changed before it could be frozen.
    #[n(7)]
    Abandon {
        #[n(0)]
        generation: Generation,
    },
    /// Removes the next receipts that are aged, and ages the others.
    #[n(8)]
    Age {
        #[n(0)]
        generation: Generation,
        #[cbor(n(1), with = "format::bytes")]
        from: Bytes,
    },
    /// Has each replica read the span, as of this entry.
    #[n(9)]
    Check(#[n(0)] Span),
    /// Does nothing unless the range has all of the step's keys.
    #[n(10)]
    DeleteSpan(#[n(0)] Box<SpanDeletion>),
    /// Format 3. Files the range's receipts among these under digests, so that they name no key.
    #[n(11)]
    Anonymize(#[n(0)] Vec<ReceiptName>),
    /// Format 5. It spares those with a greater stamp, whose keys have been deleted again.
    #[n(12)]
    EraseTombstones {
        #[n(0)]
        keys: Vec<Key>,
        #[n(1)]
        up_to: Stamp,
        /// Format 6. It has all of them, so points of other folders go on.
        #[n(2)]
        folder: Option<oncekv_types::FolderDigest>,
    },
    /// Format 5. Erases the range's flags on these bundles, if they still have these stamps.
    #[n(13)]
    CleanBundles(#[n(0)] Vec<(BundleName, Stamp)>),
    /// Format 5.
    #[n(14)]
    Resolve(#[n(0)] crate::Resolution),
    /// Format 5. For a batch that has no intents left.
    #[n(15)]
    EraseDecision(#[n(0)] oncekv_wire::Holder),
    /// Format 5. Raises [`oncekv_types::Stamps::bases_stay_until`].
    #[n(16)]
    KeepBasesInPlace(#[n(0)] oncekv_types::ClusterTime),
    /// Format 5. Erases the [kept versions](Key::is_kept) under these keys, unless a batch has locked their own. None comes back.
    #[n(17)]
    EraseKept(#[n(0)] Vec<Key>),
    /// Format 6. Sets [`oncekv_types::Stamps::marks_all_bases`], once a purge has passed all of the range's keys.
    #[n(18)]
    NoteBasesMarked {
        #[n(0)]
        generation: Generation,
    },
    /// Format 5. Raises [`oncekv_types::Stamps::rules`].
    #[n(20)]
    NoteRules(#[n(0)] u64),
    /// Format 6. Adds to [`oncekv_types::Stamps::delays`].
    #[n(21)]
    NoteDelays(#[n(0)] oncekv_types::CommitDelays),
    /// Format 5. Raises [`oncekv_types::Stamps::mirror_fence`] to its own stamp.
    #[n(30)]
    FenceMirrors {
        #[n(0)]
        generation: Generation,
    },
}

/// What a receipt is filed under.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct ReceiptName {
    #[n(0)]
    pub key: Key,
    #[n(1)]
    pub idempotency_key: String,
}

/// One step in deleting a span.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct SpanDeletion {
    /// The keys that it stands for. Its receipt is filed under the first.
    #[n(0)]
    pub step: Span,
    /// A part of those that has all their keys as of this entry. All the keys there are deleted.
    #[n(1)]
    pub found: Span,
    #[n(2)]
    pub idempotency_key: String,
    /// Format 5.
    #[n(3)]
    pub keep: Option<Keep>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct WriteCommand {
    #[n(0)]
    pub key: Key,
    /// `None` deletes, unless it is an edit or changes nothing.
    #[cbor(n(1), decode_with = "format::strict")]
    pub put: Option<Put>,
    #[n(2)]
    pub condition: Condition,
    #[n(3)]
    pub idempotency_key: Option<String>,
    #[cbor(n(4), decode_with = "format::strict")]
    pub edit: Option<EditCommand>,
    /// Format 4. Of its client's body, for its receipt.
    #[n(5)]
    pub digest: Option<u64>,
    /// Format 5.
    #[n(6)]
    pub options: Option<Box<ReceiptOptions>>,
    /// Format 5. It has neither a put nor an edit, and yet deletes nothing.
    #[cbor(n(7), default, skip_if = "std::ops::Not::not")]
    pub changes_nothing: bool,
    /// Format 5. In the log, only a write with no `idempotency_key` has one.
    #[cbor(n(8), decode_with = "format::strict")]
    pub brief: Option<BriefKey>,
    /// Format 5. Unless it stages a value, the write itself changes nothing.
    #[cbor(n(9), decode_with = "format::strict")]
    pub batch: Option<Box<crate::BatchCommand>>,
    /// Format 5.
    #[n(10)]
    pub keep: Option<Box<Keep>>,
    /// Format 5. As [`oncekv_types::Change::Erase`].
    #[cbor(n(11), decode_with = "format::strict")]
    pub erases: Option<Box<VersionId>>,
    /// Format 5.
    #[n(12)]
    pub mirror: Option<Box<MirrorCommand>>,
    /// Format 5. For the version that it erases, or whose id it takes.
    #[n(13)]
    pub searched: Option<Box<Searched>>,
    /// Format 6. Its put stores a kept version anew, as a delta on a base that this other version of the key has.
    #[n(14)]
    pub lender: Option<Box<Key>>,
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

impl WriteCommand {
    /// Of its key and its idempotency key, of either kind.
    pub fn name_hash(&self) -> Option<u64> {
        let lasting = || Some(name_hash(&self.key, self.idempotency_key.as_ref()?));
        self.brief.as_ref().map(|brief| brief.hash).or_else(lasting)
    }

    /// Its idempotency key, of either kind, before it is proposed.
    pub fn name(&self) -> Option<&str> {
        self.idempotency_key.as_deref().or(self.brief.as_ref().map(|brief| &*brief.text))
    }

    /// With no condition and no idempotency key.
    pub fn deletion(key: Key) -> Self {
        let (put, condition, idempotency_key, edit, digest, options) = Default::default();
        Self {
            key,
            put,
            condition,
            idempotency_key,
            edit,
            digest,
            options,
            changes_nothing: false,
            brief: None,
            batch: None,
            mirror: None,
            erases: None,
            keep: None,
            searched: None,
            lender: None,
        }
    }

    /// Whether it deletes its key if its condition holds.
    pub fn is_deletion(&self) -> bool {
        self.put.is_none() && self.edit.is_none() && !self.changes_nothing && self.erases.is_none()
    }

    /// For its leader, as that proposes it.
    pub fn follow_rules(&mut self, mut rule: impl FnMut(&Key) -> Option<Keep>) {
        match &mut self.batch {
            Some(batch) => batch.clauses.iter_mut().for_each(|clause| clause.keep = rule(&clause.key)),
            None if self.changes_nothing || self.erases.is_some() || self.key.is_kept() => {}
            None => {
                let rule = rule(&self.key);
                self.keep = self.keep.take().map_or(rule, |given| given.under(rule)).map(Box::new);
            }
        }
    }

    /// The patch that it adds to its key's tail.
    pub fn extension(&self) -> Option<&Extension> {
        match &self.edit.as_ref()?.effect {
            Effect::Extend(extension) => Some(extension),
            _ => None,
        }
    }

    /// What it brings to be stored, in a blob or in itself.
    pub fn stored_bytes(&self) -> Option<u64> {
        self.put.as_ref().map(Put::blob_bytes).or_else(|| Some(self.extension()?.patch.len() as u64))
    }

    /// What a repeat under its idempotency key must match. A patch is no repeat of a put that had the same bytes.
    pub fn body(&self) -> Option<Fingerprint> {
        match &self.edit {
            Some(edit) => Some(Fingerprint { checksum: !edit.body.checksum, ..edit.body }),
            None if self.erases.is_some() => Some(oncekv_types::ERASURE_BODY),
            None => {
                self.put.as_ref().map(|put| put.fingerprint).or(self.batch.as_ref().map(|_| oncekv_types::BATCH_BODY))
            }
        }
    }
}

/// What the leader found that a client's patch does.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct EditCommand {
    /// Of the patch.
    #[n(0)]
    pub body: Fingerprint,
    /// The effect is void unless the key has this version, or is absent as it was.
    #[n(1)]
    pub from: Option<Version>,
    #[n(2)]
    pub effect: Effect,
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
    /// That of the command's put.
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

/// An entry's contents.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Proposal {
    #[n(0)]
    pub command: Command,
    /// For a put, this is its version.
    #[n(1)]
    pub id: Unique,
    /// Format 5.
    #[n(2)]
    pub time: Option<EntryTime>,
}

impl Proposal {
    /// Uses nothing that is later than the `active` format.
    pub fn encode(&self, active: Format) -> Bytes {
        assert!(active >= Format::OLDEST, "format {active} is not one of ours");
        #[cfg(feature = "next-format")]
        if let Some(bytes) = crate::next_format::encode(self, active) {
            return bytes;
        }
        format::encode(self)
    }

    /// For bytes from a peer or the disk. An entry that fails must be kept out of the log, since it can be neither
    /// applied nor skipped.
    pub fn check(bytes: &[u8]) -> Result<Option<Self>, format::Malformed> {
        Self::read(bytes, format::decode_whole)
    }

    fn read(
        bytes: &[u8],
        decode: fn(&[u8]) -> Result<Self, format::Malformed>,
    ) -> Result<Option<Self>, format::Malformed> {
        #[cfg(feature = "next-format")]
        if let Some(proposal) = crate::next_format::decode(bytes) {
            return Ok(Some(proposal));
        }
        (!bytes.is_empty()).then(|| decode(bytes)).transpose()
    }

    /// For an entry of the log. `None` for the empty one that a new leader appends.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Self::read(bytes, |bytes| format::decode(bytes)).expect("entries are checked on their way into the log")
    }

    pub(crate) fn reconfigures(bytes: &[u8]) -> bool {
        Self::command_number(bytes) == Some(0)
    }

    /// Whether it is a [`Command::Write`], which is seen without decoding that.
    pub fn writes(bytes: &[u8]) -> bool {
        Self::command_number(bytes) == Some(1)
    }

    /// The same for a [`Command::NoteRules`].
    pub fn notes_rules(bytes: &[u8]) -> bool {
        Self::command_number(bytes) == Some(20)
    }

    /// Those of a [`Command::NoteDelays`]. It decodes no other.
    pub fn noted_delays(bytes: &[u8]) -> Option<oncekv_types::CommitDelays> {
        Self::command_number(bytes).filter(|&number| number == 21)?;
        let Command::NoteDelays(delays) = Self::check(bytes).ok()??.command else { return None };
        Some(delays)
    }

    fn command_number(bytes: &[u8]) -> Option<u32> {
        let mut decoder = minicbor::Decoder::new(bytes);
        decoder.array().and_then(|_| decoder.array()).and_then(|_| decoder.u32()).ok()
    }
}
