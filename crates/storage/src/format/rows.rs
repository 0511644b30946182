//! The index's values. Each row borrows from the value in memory that it is made from.

use super::{FORMAT, decode, place};
use crate::{
    Result,
    disk::{DiskError, SegmentId},
    model::{Annex, Checkpoint, Entry, GroupLog, JournalPoint, KnownDrives, Place, Placed, Record, Slot},
};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode, bytes::ByteSlice};
use oncekv_types::{AsOf, Epoch, Fingerprint, Item, Key, LogIndex, Position, Version};
use std::borrow::Cow;

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
pub struct RecordRow<'a> {
    #[n(0)]
    item: Cow<'a, Item>,
    #[n(1)]
    own: SlotRow<'a>,
    #[n(2)]
    base: Option<SlotRow<'a>>,
    #[n(3)]
    as_of: Option<AsOf>,
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
struct SlotRow<'a> {
    #[cbor(n(0), with = "place")]
    place: Cow<'a, Place>,
    #[n(1)]
    since_batch: u64,
    #[n(2)]
    damaged: Option<bool>,
    /// Format 5.
    #[n(3)]
    is_shared: Option<bool>,
}

impl<'a> From<&'a Record> for RecordRow<'a> {
    fn from(record: &'a Record) -> Self {
        let row = |slot: &'a Slot| SlotRow {
            place: Cow::Borrowed(&slot.place),
            since_batch: slot.since_batch,
            damaged: slot.damaged.then_some(true),
            is_shared: slot.is_shared.then_some(true),
        };
        Self {
            item: Cow::Borrowed(&record.item),
            own: row(&record.own),
            base: record.base.as_ref().map(row),
            as_of: record.as_of,
        }
    }
}

pub fn record(bytes: &[u8]) -> Result<Record> {
    let RecordRow { item, own, base, as_of } = decode(bytes)?;
    let slot = |SlotRow { place, since_batch, damaged, is_shared }| Slot {
        place: Cow::into_owned(place),
        since_batch,
        damaged: damaged == Some(true),
        is_shared: is_shared == Some(true),
    };
    let record = Record { item: item.into_owned(), as_of, own: slot(own), base: base.map(slot) };
    match record.item.blobs().count() == record.slots().count() {
        true => Ok(record),
        false => Err(DiskError::Malformed(format!("the places of {} don't match its form", record.item.version))),
    }
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
pub struct ExtentRow<'a> {
    #[n(0)]
    pub len_bytes: u32,
    #[b(1)]
    pub key: &'a ByteSlice,
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
pub struct SegmentRow {
    #[n(0)]
    code: u64,
    #[n(1)]
    pub size_bytes: u32,
    #[n(2)]
    pub live_bytes: u32,
    /// Dead, in blocks that are partly live.
    #[n(3)]
    pub stranded_bytes: u32,
    /// Format 7.
    #[n(4)]
    pub is_sealed: Option<bool>,
}

impl SegmentRow {
    pub fn new(id: SegmentId, size_bytes: u32, live_bytes: u32, stranded_bytes: u32) -> Self {
        Self { code: place::segment_code(id), size_bytes, live_bytes, stranded_bytes, is_sealed: None }
    }

    pub fn sealed(self, is_sealed: bool) -> Self {
        Self { is_sealed: is_sealed.then_some(true), ..self }
    }

    pub fn id(&self) -> Result<SegmentId> {
        segment(self.code)
    }
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
pub struct EntryRow<'a> {
    #[n(0)]
    position: Position,
    #[b(1)]
    command: &'a ByteSlice,
    #[n(2)]
    value: Option<PlacedRow<'a>>,
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
struct PlacedRow<'a> {
    #[n(0)]
    version: Version,
    #[n(1)]
    fingerprint: Fingerprint,
    #[cbor(n(2), with = "place")]
    place: Cow<'a, Place>,
}

impl<'a> From<&'a Entry> for EntryRow<'a> {
    fn from(entry: &'a Entry) -> Self {
        let row = |&Placed { version, fingerprint, ref place }: &'a Placed| PlacedRow {
            version,
            fingerprint,
            place: Cow::Borrowed(place),
        };
        Self { position: entry.position, command: entry.command[..].into(), value: entry.value.as_ref().map(row) }
    }
}

impl From<EntryRow<'_>> for Entry {
    fn from(EntryRow { position, command, value }: EntryRow) -> Self {
        let placed =
            |PlacedRow { version, fingerprint, place }| Placed { version, fingerprint, place: Cow::into_owned(place) };
        Self { position, command: Bytes::copy_from_slice(command), value: value.map(placed) }
    }
}

pub fn spare_rows(spares: &[Entry]) -> Vec<EntryRow<'_>> {
    spares.iter().map(EntryRow::from).collect()
}

pub fn spares(bytes: &[u8]) -> Result<Vec<Entry>> {
    Ok(decode::<Vec<EntryRow>>(bytes)?.into_iter().map(Entry::from).collect())
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
pub struct GroupRow<'a> {
    #[b(0)]
    ballot: &'a ByteSlice,
    #[n(1)]
    commit: LogIndex,
    #[b(2)]
    entries: Vec<EntryRow<'a>>,
}

impl<'a> From<&'a GroupLog> for GroupRow<'a> {
    fn from(GroupLog { ballot, commit, entries }: &'a GroupLog) -> Self {
        Self { ballot: ballot[..].into(), commit: *commit, entries: entries.iter().map(EntryRow::from).collect() }
    }
}

pub fn group(bytes: &[u8]) -> Result<GroupLog> {
    let GroupRow { ballot, commit, entries } = decode(bytes)?;
    let entries = entries.into_iter().map(Entry::from).collect();
    Ok(GroupLog { ballot: Bytes::copy_from_slice(ballot), commit, entries })
}

pub fn segment(code: u64) -> Result<SegmentId> {
    place::segment_of(code).ok_or_else(|| DiskError::Malformed(format!("{code} names no segment")))
}

/// What every format's checkpoint begins with.
#[derive(Decode)]
struct Versioned {
    #[n(0)]
    format: u16,
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
pub struct CheckpointRow {
    #[n(0)]
    format: u16,
    #[n(1)]
    number: u64,
    #[n(2)]
    epoch: Epoch,
    #[n(3)]
    salt: u64,
    #[n(4)]
    journal_bytes: u64,
    #[n(5)]
    replay_after_batch: u64,
    #[n(6)]
    replay_offset_bytes: u64,
    #[n(7)]
    missing_values: u64,
    #[n(8)]
    scrub_from: Key,
    #[n(9)]
    lost_batches: Option<bool>,
    #[n(10)]
    kept_below: Option<u32>,
    /// Since format 3.
    #[n(11)]
    annexes: Option<Vec<u64>>,
    /// A release that doesn't know it writes over the seal, but only after a checkpoint of its own.
    #[n(12)]
    is_sealed: Option<bool>,
    /// In the order of `annexes`.
    #[n(13)]
    annexes_seen_bytes: Option<Vec<u32>>,
    /// Format 5.
    #[n(14)]
    borrowed_bytes: Option<u64>,
    /// Format 7.
    #[n(15)]
    drives: Option<KnownDrives>,
}

impl From<&Checkpoint> for CheckpointRow {
    fn from(checkpoint: &Checkpoint) -> Self {
        Self {
            format: FORMAT,
            number: checkpoint.number,
            epoch: checkpoint.epoch,
            salt: checkpoint.salt,
            journal_bytes: checkpoint.journal_bytes,
            replay_after_batch: checkpoint.replay_from.batch,
            replay_offset_bytes: checkpoint.replay_from.offset_bytes,
            missing_values: checkpoint.missing_values,
            scrub_from: checkpoint.scrub_from.clone(),
            lost_batches: checkpoint.lost_batches.then_some(true),
            kept_below: checkpoint.kept_below,
            is_sealed: checkpoint.is_sealed.then_some(true),
            borrowed_bytes: Some(checkpoint.borrowed_bytes).filter(|&bytes| bytes > 0),
            drives: checkpoint.drives.clone(),
            annexes: (!checkpoint.annexes.is_empty())
                .then(|| checkpoint.annexes.iter().map(|annex| place::segment_code(annex.segment)).collect()),
            annexes_seen_bytes: Option::from_iter(checkpoint.annexes.iter().map(|annex| annex.seen_bytes))
                .filter(|all: &Vec<_>| !all.is_empty()),
        }
    }
}

pub fn checkpoint(bytes: &[u8]) -> Result<Checkpoint> {
    let Versioned { format } = decode(bytes)?;
    if format != FORMAT {
        return Err(DiskError::Malformed(format!("the data is in format {format}, and this release reads {FORMAT}")));
    }
    let row: CheckpointRow = decode(bytes)?;
    if row.drives.iter().flat_map(|known| &known.drives).any(|it| !it.is_in_range()) {
        return Err(DiskError::Malformed("a drive's numbers are out of range".into()));
    }
    let mut seen_bytes = row.annexes_seen_bytes.into_iter().flatten();
    let annex = |code| Ok(Annex { segment: segment(code)?, seen_bytes: seen_bytes.next() });
    Ok(Checkpoint {
        number: row.number,
        epoch: row.epoch,
        salt: row.salt,
        journal_bytes: row.journal_bytes,
        replay_from: JournalPoint { batch: row.replay_after_batch, offset_bytes: row.replay_offset_bytes },
        missing_values: row.missing_values,
        scrub_from: row.scrub_from,
        is_sealed: row.is_sealed.unwrap_or_default(),
        borrowed_bytes: row.borrowed_bytes.unwrap_or_default(),
        lost_batches: row.lost_batches.unwrap_or_default(),
        kept_below: row.kept_below,
        drives: row.drives,
        annexes: row.annexes.into_iter().flatten().map(annex).collect::<Result<_>>()?,
    })
}
