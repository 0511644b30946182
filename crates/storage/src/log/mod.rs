//! The one log that all of a node's Raft groups share.
//!
//! Records wait in a queue, and leave it in batches. A batch is a header in the journal, which orders the
//! records, and their values in whatever blocks were free; one round of syncs covers it all. Batches count as
//! synced strictly in order, so after a crash the log is a prefix of what was appended.

pub mod batch;
mod group;
mod window;
mod write;

use crate::{Located, Place, Store, items::Site, space};
use batch::{Note, Placed};
use bytes::Bytes;
pub use group::{GroupLog, Groups};
use oncekv_types::{Fingerprint, Key, Moment, Position, RangeId, Value, Version};
use std::collections::{BTreeMap, HashMap, VecDeque};

/// Counts the records appended since this start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(u64);

/// A Raft entry. It replaces the group's entries from its index on.
pub struct NewEntry {
    pub position: Position,
    /// The group's commit index, at most this entry's.
    pub commit: u64,
    pub command: Bytes,
    /// The key that applying it will look up.
    pub key: Option<Key>,
    /// The room for it must have been checked with [`Store::room`].
    pub value: Option<(Version, Value)>,
}

struct Queued {
    note: Note,
    key: Option<Key>,
    /// A value that still needs its blocks.
    value: Option<Value>,
}

struct InFlight {
    number: u64,
    /// Where the journal goes on after it.
    end_bytes: u64,
    last: Lsn,
    /// Each with its place in the queue.
    notes: Vec<(Lsn, Note)>,
    value_bytes: u64,
    /// Its own values, and those of the batches that were ahead of it.
    load_bytes: u64,
    started: Moment,
    jobs_left: u8,
}

/// A point between two batches. Offsets count on past the journal's end, and wrap only when they are used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct JournalPoint {
    /// The batch before it.
    pub batch: u64,
    pub offset_bytes: u64,
}

#[derive(Default)]
pub struct Log {
    pub(crate) groups: Groups,
    /// Tells this start's batches from any older bytes in the journal.
    pub(crate) salt: u64,
    queue: VecDeque<Queued>,
    /// What the queued values will take on disk.
    pub(crate) queued_bytes: u64,
    /// Applied indexes, which ride along with the next batch.
    applied: BTreeMap<RangeId, u64>,
    in_flight: VecDeque<InFlight>,
    unsynced_values: HashMap<Version, Value>,
    /// Records of dropped groups that are still on their way to the disk.
    void_through: BTreeMap<RangeId, Lsn>,
    appended: Lsn,
    synced: Lsn,
    head: JournalPoint,
    pub(crate) synced_point: JournalPoint,
    /// Where replay would start: the journal is in use from here to the head.
    pub(crate) tail_bytes: u64,
    pub(crate) pace: write::Pace,
    window: window::Window,
}

impl Log {
    pub(crate) fn new(groups: Groups, salt: u64, point: JournalPoint) -> Self {
        Self { groups, salt, head: point, synced_point: point, tail_bytes: point.offset_bytes, ..Self::default() }
    }

    pub(crate) fn unsynced_value(&self, version: Version) -> Option<&Value> {
        self.unsynced_values.get(&version)
    }

    pub(crate) fn waiting_since(&self) -> Option<Moment> {
        self.in_flight.front().map(|batch| batch.started).or(self.pace.blocked_since)
    }

    pub(crate) fn in_flight_places(&self) -> impl Iterator<Item = &Place> {
        self.in_flight.iter().flat_map(|batch| &batch.notes).filter_map(|(_, note)| Some(&note.value()?.place))
    }

    fn in_flight_bytes(&self) -> u64 {
        self.in_flight.iter().map(|batch| batch.value_bytes).sum()
    }

    fn push(&mut self, queued: Queued) -> Lsn {
        self.queue.push_back(queued);
        self.appended.0 += 1;
        self.appended
    }
}

fn locate(entry: &batch::Entry, key: &Key, version: Version) -> Option<Located> {
    let Placed { fingerprint, place, .. } = entry.value.as_ref().filter(|placed| placed.version == version)?.clone();
    Some(Located { key: key.clone(), version, fingerprint, place })
}

impl Store {
    /// Appends the group's term, vote and whatever else must be durable with them.
    pub fn append_ballot(&mut self, range: RangeId, ballot: Bytes) -> Lsn {
        self.log.push(Queued { note: Note::Ballot { range, ballot }, key: None, value: None })
    }

    pub fn append_entry(&mut self, range: RangeId, entry: NewEntry) -> Lsn {
        let NewEntry { position, commit, command, key, value } = entry;
        let mut unplaced = None;
        let placed = value.map(|(version, value)| {
            self.metrics.saved_bytes_total += value.size_bytes();
            self.activity.add(value.size_bytes());
            self.log.queued_bytes += self.bytes_on_disk(value.fingerprint());
            self.log.unsynced_values.insert(version, value.clone());
            let (fingerprint, inline) = (value.fingerprint(), self.inline(&value));
            unplaced = inline.is_none().then_some(value);
            Placed { version, fingerprint, place: inline.unwrap_or_default() }
        });
        let entry = batch::Entry { position, command, value: placed };
        self.log.push(Queued { note: Note::Entry { range, commit, entry }, key, value: unplaced })
    }

    /// Every record up to this one is durable.
    pub fn synced(&self) -> Lsn {
        self.log.synced
    }

    /// Whether too much waits for the disk, with `more_bytes` that are about to. Callers then stop appending.
    pub fn is_backlogged(&self, more_bytes: u64) -> bool {
        /// What a record takes in memory, roughly.
        const RECORD_BYTES: u64 = 512;
        let (log, most_bytes) = (&self.log, self.settings.backlog_bytes);
        let value_bytes = log.queued_bytes + log.in_flight_bytes() + more_bytes;
        value_bytes > log.window.bytes(most_bytes) || (log.appended.0 - log.synced.0) * RECORD_BYTES > most_bytes
    }

    /// What is durable of each group, less the entries that have been taken.
    pub fn groups(&self) -> &BTreeMap<RangeId, GroupLog> {
        self.log.groups.all()
    }

    /// Hands over a synced entry's value, for the caller to [`Store::put`] or [`Store::discard`] at once.
    pub fn take_entry(&mut self, range: RangeId, index: u64) -> Place {
        self.log.applied.insert(range, index);
        self.log.groups.take(range, index)
    }

    /// The entries that were dropped with a value. Each keeps it, across restarts, until it is taken.
    pub fn spares(&self) -> &[batch::Entry] {
        &self.log.groups.spares
    }

    /// Like [`Store::take_entry`]. The last spare moves to `at`.
    pub fn take_spare(&mut self, at: usize) -> Place {
        self.log.groups.take_spare(at)
    }

    /// Where the value of a synced entry that has not been taken is.
    pub fn locate_entry(&self, range: RangeId, index: u64, key: &Key, version: Version) -> Option<Located> {
        locate(self.groups().get(&range)?.entry(index)?, key, version)
    }

    pub fn locate_spare(&self, key: &Key, version: Version) -> Option<Located> {
        self.spares().iter().find_map(|entry| locate(entry, key, version))
    }

    /// Makes spares of the group's entries up to `index`. None of its records may be unsynced.
    pub fn drop_entries(&mut self, range: RangeId, index: u64) {
        self.log.groups.drop_entries(range, index);
    }

    /// Forgets the group, as of the next checkpoint.
    pub fn drop_group(&mut self, range: RangeId) {
        self.drop_entries(range, u64::MAX);
        self.log.groups.remove(range);
        self.log.applied.remove(&range);
        self.log.void_through.insert(range, self.log.appended);
    }

    pub(crate) fn inline(&self, value: &Value) -> Option<Place> {
        (value.size_bytes() <= self.settings.inline_bytes).then(|| Place(Site::Inline(value.bytes().clone())))
    }

    /// The room that a value needs.
    pub fn bytes_on_disk(&self, value: Fingerprint) -> u64 {
        match u64::from(value.size_bytes) {
            size_bytes if size_bytes <= self.settings.inline_bytes => 0,
            size_bytes => space::bytes(space::blocks(size_bytes)),
        }
    }
}
