//! A batch's header, as the journal or an annex holds it. It starts on a fresh block.
//!
//! | Bytes | Little-endian |
//! |---|---|
//! | 8 | salt: drawn at each start, and recorded in that start's checkpoints |
//! | 8 | CRC-64/NVME of all that follows |
//! | 4 | length of the body |
//! | n | body, in CBOR |

use super::{
    decode, place,
    rows::{self, EntryRow},
};
use crate::{
    Result,
    model::{Annex, Batch, Note, Site},
};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode, bytes::ByteSlice};
use oncekv_types::{LogIndex, RangeId, Value, checksum, format::encode_onto, hash_bytes};
use std::num::NonZeroU64;

const PREFIX_BYTES: usize = 20;
/// The most that an extent takes in a note, and that all else in it takes but its command and inline blob.
pub const EXTENT_BYTES: u64 = 19;
pub const NOTE_BYTES: u64 = 96;
/// The most that a blob's seed takes, with its part of their array.
pub const SEED_BYTES: u64 = 10;

#[derive(Encode, Decode, CborLen)]
struct Body<'a> {
    #[n(0)]
    number: u64,
    #[n(1)]
    synced: u64,
    #[b(2)]
    notes: Vec<NoteRow<'a>>,
    /// Since format 3.
    #[n(3)]
    annex: Option<u64>,
    #[n(4)]
    blobs_hash: Option<u64>,
    #[n(5)]
    annex_seen_bytes: Option<u32>,
    #[n(6)]
    checkpoint: Option<u64>,
    /// Since format 7.
    #[n(7)]
    seeds: Option<Vec<Option<NonZeroU64>>>,
}

#[derive(Encode, Decode, CborLen)]
#[cbor(flat)]
enum NoteRow<'a> {
    #[n(0)]
    Entry(#[n(0)] RangeId, #[n(1)] LogIndex, #[b(2)] EntryRow<'a>),
    #[n(1)]
    Ballot(#[n(0)] RangeId, #[b(1)] &'a ByteSlice),
    #[n(2)]
    Applied(#[n(0)] RangeId, #[n(1)] LogIndex),
}

impl<'a> From<&'a Note> for NoteRow<'a> {
    fn from(note: &'a Note) -> Self {
        match note {
            Note::Entry { range, commit, entry } => Self::Entry(*range, *commit, entry.into()),
            Note::Ballot { range, ballot } => Self::Ballot(*range, ballot[..].into()),
            Note::Applied { range, index } => Self::Applied(*range, *index),
        }
    }
}

impl From<NoteRow<'_>> for Note {
    fn from(row: NoteRow) -> Self {
        match row {
            NoteRow::Entry(range, commit, entry) => Self::Entry { range, commit, entry: entry.into() },
            NoteRow::Ballot(range, ballot) => Self::Ballot { range, ballot: Bytes::copy_from_slice(ballot) },
            NoteRow::Applied(range, index) => Self::Applied { range, index },
        }
    }
}

/// Tells whether a batch's blobs reached their blocks. Their checksums can't: what lay there before may have the same
/// ones, as all values do that end with their own CRC. This hash is not linear, and no client knows the salt.
///
/// A blob that has a hash of its own is not read again.
pub fn hash_blobs(salt: u64, blobs: &[Value]) -> u64 {
    blobs.iter().fold(salt, |hash, blob| match blob.hash() {
        Some(own) => hash_bytes(hash, &own.hash.to_le_bytes()),
        None => hash_bytes(hash, blob.bytes()),
    })
}

/// See [`Batch::seeds`].
pub fn seeds(blobs: &[Value]) -> Vec<Option<NonZeroU64>> {
    let seeds = blobs.iter().map(|blob| blob.hash().map(|own| own.seed));
    if seeds.clone().any(|seed| seed.is_some()) { seeds.collect() } else { Vec::new() }
}

/// What they add to a header.
pub fn seeds_bytes(seeds: &[Option<NonZeroU64>]) -> u64 {
    if seeds.is_empty() { 0 } else { minicbor::len(seeds) as u64 }
}

/// The most that the note takes in a header, but for its extents.
pub fn most_bytes(note: &Note) -> u64 {
    let own_bytes = match note {
        Note::Entry { entry, .. } => match entry.value.as_ref().map(|value| &value.place.0) {
            Some(Site::Inline(bytes)) => entry.command.len() + bytes.len(),
            _ => entry.command.len(),
        },
        Note::Ballot { ballot, .. } => ballot.len(),
        Note::Applied { .. } => 0,
    };
    NOTE_BYTES + own_bytes as u64
}

/// The most that a header takes that names no annex, once these notes have got so many more extents.
pub fn len_bytes<'a>(notes: impl Iterator<Item = &'a Note>, extents: u64) -> u64 {
    /// With the body's numbers, and the lengths of its arrays.
    const FRAME_BYTES: u64 = PREFIX_BYTES as u64 + 48;
    FRAME_BYTES + extents * EXTENT_BYTES + notes.map(|note| minicbor::len(NoteRow::from(note)) as u64).sum::<u64>()
}

impl Batch {
    pub fn encode(&self, salt: u64) -> Bytes {
        let mut bytes = Vec::with_capacity(64 + self.notes.iter().map(most_bytes).sum::<u64>() as usize);
        bytes.resize(PREFIX_BYTES, 0);
        let notes = self.notes.iter().map(NoteRow::from).collect();
        let annex = self.annex.map(|annex| place::segment_code(annex.segment));
        let annex_seen_bytes = self.annex.and_then(|annex| annex.seen_bytes);
        let Self { number, synced, blobs_hash, checkpoint, .. } = *self;
        let seeds = Some(self.seeds.clone()).filter(|seeds| !seeds.is_empty());
        encode_onto(
            &Body { number, synced, notes, annex, blobs_hash, annex_seen_bytes, checkpoint, seeds },
            &mut bytes,
        );
        let body_bytes = (bytes.len() - PREFIX_BYTES) as u32;
        bytes[..8].copy_from_slice(&salt.to_le_bytes());
        bytes[16..PREFIX_BYTES].copy_from_slice(&body_bytes.to_le_bytes());
        if blobs_hash != Some(NO_HASH_YET) {
            set_checksum(&mut bytes);
        }
        bytes.into()
    }

    /// How many of its bytes follow its blobs' hash, if it has a checkpoint.
    pub fn bytes_after_hash(&self) -> usize {
        let seen_bytes = self.annex.and_then(|annex| annex.seen_bytes);
        minicbor::len(seen_bytes) + minicbor::len(self.checkpoint) + seeds_bytes(&self.seeds) as usize
    }

    /// The batch that `bytes` begin with, and its length, if one with this salt is there whole. One that is whole
    /// and can't be decoded is an error.
    pub fn decode(bytes: &[u8], salt: u64) -> Result<Option<(Self, u64)>> {
        let Some(body) = intact_body(bytes, salt) else { return Ok(None) };
        let Body { number, synced, notes, annex, blobs_hash, annex_seen_bytes: seen_bytes, checkpoint, seeds } =
            decode(body)?;
        let notes = notes.into_iter().map(Note::from).collect();
        let annex = annex.map(rows::segment).transpose()?.map(|segment| Annex { segment, seen_bytes });
        let batch = Self { number, synced, notes, annex, blobs_hash, checkpoint, seeds: seeds.unwrap_or_default() };
        Ok(Some((batch, (PREFIX_BYTES + body.len()) as u64)))
    }
}

/// Keeps the place of a hash that is yet to be taken. Any number may be written at its length.
pub const NO_HASH_YET: u64 = u64::MAX;

/// Puts the hash in the place of [`NO_HASH_YET`].
pub fn set_hash(header: &mut [u8], bytes_after_hash: usize, hash: u64) {
    let end = header.len() - bytes_after_hash;
    let place = header[..end].last_chunk_mut().expect("a header is longer than its prefix");
    assert_eq!(std::mem::replace(place, hash.to_be_bytes()), NO_HASH_YET.to_be_bytes(), "the hash lies elsewhere");
    set_checksum(header);
}

fn set_checksum(header: &mut [u8]) {
    let sum = checksum(&header[16..]);
    header[8..16].copy_from_slice(&sum.to_le_bytes());
}

fn intact_body(bytes: &[u8], salt: u64) -> Option<&[u8]> {
    let (sum, checked) = bytes.strip_prefix(&salt.to_le_bytes())?.split_first_chunk::<8>()?;
    let checked = checked.get(..4 + u32::from_le_bytes(*checked.first_chunk()?) as usize)?;
    (checksum(checked) == u64::from_le_bytes(*sum)).then(|| &checked[4..])
}
