//! What a range's log holds. Applying a command depends on nothing but the log before it.

use crate::WriteCommand;
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{
    BundleName, Descriptor, EntryTime, Epoch, Format, Generation, Keep, Key, Member, NodeId, Position, RangeId, Span,
    Stamp, Unique, format,
};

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
    /// Format 7.
    #[n(31)]
    Install(#[n(0)] Box<crate::InstallCommand>),
    /// Format 7. A copy is promoted, and may lack its source's writes from that time on. It adds to [`oncekv_types::Stamps::blind`].
    #[n(32)]
    NoteBlind {
        #[n(0)]
        generation: Generation,
        #[n(1)]
        known_unix_ms: u64,
    },
    /// Format 7. Erases the records of these moves. It spares those with a greater stamp, which later moves have left.
    #[n(19)]
    EraseMoves {
        #[n(0)]
        names: Vec<oncekv_types::MoveName>,
        #[n(1)]
        up_to: Stamp,
        /// Their old names may have left other traces, to which a purge then finds no way.
        #[n(2)]
        is_early: bool,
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
        assert!(active >= Format::SIXTH, "format {active} is not one of ours");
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
