//! Records that have been appended, and are in no batch yet.

use super::ahead::Begun;
use crate::{
    Settings,
    disk::BLOCK_BYTES,
    format::header,
    model::{Entry, Extent, Note, Place, Placed},
};
use bytes::Bytes;
use oncekv_types::{Few, Key, LogIndex, Lsn, Position, RangeId, Value, Version};
use std::collections::VecDeque;

/// A Raft entry. It replaces the group's entries from its index on.
pub struct NewEntry {
    pub position: Position,
    /// The group's commit index, at most this entry's.
    pub commit: LogIndex,
    pub command: Bytes,
    /// The keys that applying it will look up.
    pub keys: Few<Key>,
    /// Its blob. The room for it must have been checked with [`crate::Store::room`].
    pub value: Option<(Version, Value)>,
}

pub struct Queued {
    note: Note,
    pub keys: Few<Key>,
    /// A blob that still needs its blocks.
    pub unplaced: Option<Value>,
    /// One that has them already.
    pub begun: Option<Box<Begun>>,
}

impl Queued {
    pub fn note(&self) -> &Note {
        &self.note
    }

    /// Its blob, if that lies in blocks.
    pub fn blob(&self) -> Option<&Value> {
        self.unplaced.as_ref().or(self.begun.as_ref().map(|begun| &begun.value))
    }

    fn disk_bytes(&self) -> u64 {
        self.unplaced.as_ref().map_or(0, |blob| blob.size_bytes().next_multiple_of(BLOCK_BYTES))
    }

    /// Takes the next of `places`, if it needs one.
    pub fn into_note(mut self, places: &mut impl Iterator<Item = Place>) -> Note {
        if let (Note::Entry { entry: Entry { value: Some(value), .. }, .. }, Some(_)) = (&mut self.note, self.unplaced)
        {
            value.place = places.next().expect("each blob was given one");
        }
        self.note
    }
}

pub struct Queue {
    settings: Settings,
    records: VecDeque<Queued>,
    appended: Lsn,
    disk_bytes: u64,
    saved_bytes_total: u64,
}

impl Queue {
    pub fn new(settings: Settings) -> Self {
        Self { settings, records: VecDeque::new(), appended: Lsn(0), disk_bytes: 0, saved_bytes_total: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn appended(&self) -> Lsn {
        self.appended
    }

    /// The most that its blobs will take.
    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes
    }

    pub fn saved_bytes_total(&self) -> u64 {
        self.saved_bytes_total
    }

    /// Those of the blobs that were begun ahead of their entries.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.records.iter().flat_map(|queued| queued.note.extents()).copied()
    }

    pub fn push_ballot(&mut self, range: RangeId, ballot: Bytes) -> Lsn {
        self.push(Queued { note: Note::Ballot { range, ballot }, keys: Few::default(), unplaced: None, begun: None })
    }

    pub fn push_entry(&mut self, range: RangeId, entry: NewEntry, begun: Option<Begun>) -> Lsn {
        let NewEntry { position, commit, command, keys, value } = entry;
        let mut unplaced = None;
        let value = value.map(|(version, value)| {
            self.saved_bytes_total += value.size_bytes();
            let place = match self.settings.bytes_on_disk(value.fingerprint()) {
                _ if let Some(begun) = &begun => begun.place.clone(),
                0 => Place::inline(value.bytes().clone()),
                _ => {
                    unplaced = Some(value.clone());
                    Place::default()
                }
            };
            Placed { version, fingerprint: value.fingerprint(), place }
        });
        self.push(Queued {
            note: Note::Entry { range, commit, entry: Entry { position, command, value } },
            keys,
            unplaced,
            begun: begun.map(Box::new),
        })
    }

    fn push(&mut self, queued: Queued) -> Lsn {
        self.disk_bytes += queued.disk_bytes();
        self.records.push_back(queued);
        self.appended = self.appended.next();
        self.appended
    }

    /// At least one record, and as many as fit in a batch. Also returns the last one's number.
    pub fn take_batch(&mut self, most_header_bytes: u64) -> (Vec<Queued>, Lsn) {
        let (mut header_bytes, mut value_bytes) = (0, 0);
        let fitting = self.records.iter().take_while(|queued| {
            let fits = value_bytes < self.settings.batch_bytes;
            value_bytes += queued.disk_bytes();
            // At worst, each block is an extent of its own.
            let extents = queued.disk_bytes() / BLOCK_BYTES + queued.note.extents().len() as u64;
            header_bytes += header::most_bytes(&queued.note) + extents * header::EXTENT_BYTES;
            header_bytes += if queued.blob().is_some() { header::SEED_BYTES } else { 0 };
            fits && header_bytes < most_header_bytes
        });
        let batch = Vec::from_iter(self.records.drain(..fitting.count().max(1)));
        self.disk_bytes -= batch.iter().map(Queued::disk_bytes).sum::<u64>();
        (batch, Lsn(self.appended.0 - self.records.len() as u64))
    }
}
