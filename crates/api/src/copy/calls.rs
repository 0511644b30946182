//! The bodies with which a mirror or a restore reads and writes rows. They are no part of the stable interface.
//!
//! A body is a series of *records*: each is its length in four big-endian bytes, CBOR, and then any blob that it names.

use bytes::{Buf, Bytes};
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{
    Content, Cursor, Install, Key, MirrorRefusal, Order, Row, Selection, SnapshotId, Span, Stage, Stamp, Value,
    Version, WantedValue, format,
};

/// In one read, or one request to stage them.
pub const MAX_ROWS: usize = 256;
/// What the values of those may add up to, as clients see them.
pub const MAX_BYTES: usize = 40 << 20;
/// Of a request's record. It has room for the longest key and the most attributes. Decoding one takes many times its size.
pub const MAX_RECORD_BYTES: usize = 64 << 10;

/// The body of `POST /v1/copy/read`. Each variant names the records of its answer.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Read {
    /// An [`oncekv_types::CutView`].
    #[n(0)]
    Cut {
        #[n(0)]
        span: Span,
        /// Otherwise only its stamps are wanted.
        #[n(1)]
        stays_open: bool,
    },
    /// The same, for a part of a cut that is open. This keeps it so.
    #[n(1)]
    View(#[n(0)] Cursor, #[n(1)] Span),
    /// None.
    #[n(2)]
    Close(#[n(0)] Cursor),
    /// A [`RowPage`].
    #[n(3)]
    List(#[n(0)] SnapshotId, #[n(1)] Vec<Selection>),
    /// A [`Content`] for each.
    #[n(4)]
    Values {
        #[n(0)]
        snapshot: SnapshotId,
        #[n(1)]
        values: Vec<WantedValue>,
        #[n(2)]
        room_bytes: u32,
    },
    /// A [`LargeValue`], for the row at this position.
    #[n(5)]
    Large(#[n(0)] SnapshotId, #[n(1)] Key),
    /// [`Pieces`], for the row that this place has once all that is staged has been installed. It works for about a second.
    #[n(6)]
    Pieces {
        #[n(0)]
        key: Key,
        #[n(1)]
        order: Option<Order>,
        #[n(2)]
        checked: Option<(Version, u64)>,
    },
    /// [`Recoveries`](super::Recoveries).
    #[n(7)]
    Recoveries,
    /// The same as [`Read::Pieces`], for a value of any size, and the node reads its bytes. Format 8.
    #[n(8)]
    Readable {
        #[n(0)]
        key: Key,
        #[n(1)]
        order: Option<Order>,
        #[n(2)]
        checked: Option<(Version, u64)>,
    },
    /// Any [`oncekv_types::CutView`] of this prefix beside which its settings stood still, and then those, as JSON.
    #[n(9)]
    CutWithSettings(#[n(0)] String),
}

/// Whether a large value has all its pieces.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Pieces {
    #[n(0)]
    Whole,
    #[n(1)]
    Broken,
    /// That version has those before this offset.
    #[n(2)]
    WholeUpTo(#[n(0)] Version, #[n(1)] u64),
}

/// The first record of `POST /v1/copy/write`.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Change {
    /// Each further record is a key and its [`Stage`]. The answer has a [`Staged`] for each.
    #[n(0)]
    Stage,
    /// It works for about a second, and answers with an [`oncekv_types::Installed`].
    #[n(1)]
    Install(#[n(0)] Box<Install>),
    /// The same. It answers with the key at which to go on.
    #[n(2)]
    Fence(#[n(0)] Span),
    /// A restore among other keys has a *turn* at its prefix, so that no two touch each other's staged rows. It answers with whether
    /// this one has that afterwards.
    #[n(3)]
    Turn {
        #[n(0)]
        prefix: String,
        #[n(1)]
        id: u64,
        #[n(2)]
        step: TurnStep,
    },
    /// Like a fence. The copy may lack its source's writes from that time on, so no date since then holds.
    #[n(4)]
    NoteBlind {
        #[n(0)]
        span: Span,
        #[n(1)]
        known_unix_ms: u64,
    },
    /// Stages a large value that has been [kept](Staged::Kept), with a new ticket. It answers with a [`Staged`].
    #[n(5)]
    StageKept(#[n(0)] Box<StageLarge>),
}

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum TurnStep {
    /// Ends each turn that shares keys with it, as a lock does. Nobody gets one that shares any with a copy.
    #[n(0)]
    Take,
    #[n(1)]
    Check,
    #[n(2)]
    End,
}

#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct RowPage {
    #[n(0)]
    pub entries: Vec<Entry>,
    /// Where the next page begins.
    #[n(1)]
    pub next: Option<Key>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct Entry {
    /// The key that the index has it under.
    #[n(0)]
    pub position: Key,
    /// `None` for a tombstone, or a staged removal.
    #[n(1)]
    pub row: Option<Row>,
    /// Its value is kept in pieces.
    #[n(2)]
    pub is_large: bool,
    /// A mirror has stored it.
    #[n(3)]
    pub is_mirrored: bool,
    /// Of its row's last change, and its [first](oncekv_types::Item::first_stamp).
    #[n(4)]
    pub stamps: (Stamp, Stamp),
}

/// The sizes of its parts follow it, in eight big-endian bytes each, and then the value.
#[derive(Clone, Copy, Debug, Encode, Decode, CborLen)]
pub struct LargeValue {
    /// Zero unless it was put in several.
    #[n(0)]
    pub parts: u32,
    /// CRC-64/NVME.
    #[n(1)]
    pub checksum: Option<u64>,
}

/// The record of `PUT /v1/copy/value`, which answers with a [`Staged`].
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct StageLarge {
    #[n(0)]
    pub key: Key,
    /// With no content.
    #[n(1)]
    pub stage: Stage,
    #[n(2)]
    pub value: LargeValue,
    /// By which it may be [kept](Staged::Kept).
    #[n(3)]
    pub id: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Staged {
    #[n(0)]
    Done,
    #[n(1)]
    Refused(#[n(0)] MirrorRefusal),
    #[n(2)]
    NoSpace,
    /// Not applied.
    #[n(3)]
    Failed(#[n(0)] String),
    /// Perhaps applied, now or later.
    #[n(4)]
    Unknown,
    /// Its ticket is stale, and this node keeps the value's pieces for some seconds.
    #[n(5)]
    Kept,
}

/// A body that is being written.
#[derive(Default)]
pub struct Records(Vec<u8>);

impl Records {
    pub fn of(record: &impl Encode<()>) -> Self {
        let mut records = Self::default();
        records.push(record, None);
        records
    }

    pub fn push(&mut self, record: &impl Encode<()>, content: Option<&Content>) {
        let start = self.0.len();
        self.0.extend([0; 4]);
        format::encode_onto(record, &mut self.0);
        let record_bytes = (self.0.len() - start - 4) as u32;
        self.0[start..][..4].copy_from_slice(&record_bytes.to_be_bytes());
        content.iter().for_each(|content| self.0.extend_from_slice(content.blob.bytes()));
    }
}

impl From<Records> for Bytes {
    fn from(records: Records) -> Self {
        records.0.into()
    }
}

/// With its length, what the record at the front of these bytes takes. `None` if they are too few to tell.
pub fn record_bytes(body: &[u8]) -> Option<usize> {
    Some(4 + u32::from_be_bytes(*body.first_chunk()?) as usize)
}

/// Takes a record off the front. `None` if it is cut short, damaged or too long.
pub fn take_record<T: for<'a> Decode<'a, ()>>(body: &mut Bytes, most_bytes: usize) -> Option<T> {
    let record_bytes = Some(body.try_get_u32().ok()? as usize).filter(|&bytes| bytes <= most_bytes.min(body.len()))?;
    format::decode(&body.split_to(record_bytes)).ok()
}

/// Takes the blob that follows the content's record. `None` unless it is the one that this names.
pub fn take_blob(body: &mut Bytes, content: &mut Content) -> Option<()> {
    let fingerprint = Some(content.blob.fingerprint()).filter(|it| it.size_bytes as usize <= body.len())?;
    content.blob = Value::checked(body.split_to(fingerprint.size_bytes as usize), fingerprint)?;
    Some(())
}
