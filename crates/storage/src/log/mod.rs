//! The one log that all of a node's Raft groups share.
//!
//! Records wait in a queue, and leave it in batches. A batch is a header in the journal, which orders the
//! records, and their blobs in whatever blocks were free; one round of syncs covers it all. The header of many small
//! records lies beside their blobs instead, in one of the journal's [`annexes`].
//!
//! Batches count as synced strictly in order, so after a crash the log is a prefix of what was appended.

mod ahead;
mod annexes;
mod groups;
mod journal;
mod layout;
pub(crate) mod mark;
mod queue;
pub(crate) mod replay;
pub(crate) mod seal;
pub(crate) mod shorten;
mod taken;
mod unhashed;

pub use unhashed::Unhashed;

pub use crate::model::{Batch, Entry, GroupLog, Note, Placed};
use crate::{
    Settings,
    budget::{BatchSize, Budget},
    disk::SegmentId,
    garbage::Garbage,
    index::Index,
    jobs::{Jobs, Task},
    model::{Annex, Checkpoint, Extent, JournalPoint, Place},
    read::Reads,
    space::Space,
};
pub(crate) use ahead::Ahead;
use annexes::Annexes;
use bytes::Bytes;
pub(crate) use groups::Groups;
pub(crate) use journal::Journal;
use layout::Laid;
pub use oncekv_types::Lsn;
use oncekv_types::{Key, LogIndex, Moment, RangeId};
pub use queue::NewEntry;
use queue::Queue;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// Batches overlap when they are large, or when syncs are slow.
const MAX_IN_FLIGHT: usize = 4;
/// The least time from one batch to the next, while the first is still under way.
const OVERLAP_AFTER: Duration = Duration::from_millis(2);
/// What a record takes in memory, roughly.
const RECORD_BYTES: u64 = 512;

struct InFlight {
    end: JournalPoint,
    /// The last `appended` of them came from the queue, up to `last`.
    notes: Vec<Note>,
    appended: usize,
    last: Lsn,
    size: BatchSize,
    /// The blocks that were taken for its header in an annex.
    header: Option<Extent>,
    /// The most that its blobs could have taken.
    value_bytes: u64,
    /// Its own blobs, and those of the batches that were ahead of it.
    load_bytes: u64,
    started: Moment,
    jobs_left: u8,
}

pub(crate) struct Log {
    settings: Settings,
    groups: Groups,
    journal: Journal,
    annexes: Annexes,
    queue: Queue,
    pub ahead: Ahead,
    /// Applied indexes, which ride along with the next batch.
    applied: BTreeMap<RangeId, LogIndex>,
    in_flight: VecDeque<InFlight>,
    /// Records of dropped groups that are still on their way to the disk.
    void_through: BTreeMap<RangeId, Lsn>,
    synced: Lsn,
    started_at: Moment,
    /// How many batches in a row had one record. Such a writer would wait for company that never comes.
    lone_batches: u32,
    /// Since when a batch has been due, and has had to wait for a checkpoint.
    blocked_since: Option<Moment>,
    batches_total: u64,
}

impl Log {
    pub fn new(settings: Settings, groups: Groups, journal: Journal) -> Self {
        Self {
            queue: Queue::new(settings.clone()),
            settings,
            groups,
            journal,
            annexes: Annexes::default(),
            ahead: Ahead::default(),
            applied: BTreeMap::new(),
            in_flight: VecDeque::new(),
            void_through: BTreeMap::new(),
            synced: Lsn::default(),
            started_at: Moment::default(),
            lone_batches: 0,
            blocked_since: None,
            batches_total: 0,
        }
    }

    pub fn groups(&self) -> &Groups {
        &self.groups
    }

    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    pub fn synced(&self) -> Lsn {
        self.synced
    }

    /// What the queued blobs may take on disk.
    pub fn queued_bytes(&self) -> u64 {
        self.queue.disk_bytes()
    }

    pub fn saved_bytes_total(&self) -> u64 {
        self.queue.saved_bytes_total()
    }

    pub fn batches_total(&self) -> u64 {
        self.batches_total
    }

    pub fn waiting_since(&self) -> Option<Moment> {
        self.in_flight.front().map(|batch| batch.started).or(self.blocked_since)
    }

    pub fn in_flight_bytes(&self) -> u64 {
        self.in_flight.iter().map(|batch| batch.value_bytes).sum()
    }

    pub fn is_backlogged(&self, more_bytes: u64, window_bytes: u64) -> bool {
        self.queued_bytes() + self.in_flight_bytes() + more_bytes > window_bytes
            || self.queue.appended().since(self.synced) * RECORD_BYTES > self.settings.backlog_bytes
    }

    /// Those of entries that are being written, or have been and are not taken yet.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        let writing = self.in_flight.iter().flat_map(|batch| &batch.notes).flat_map(Note::extents);
        let headers = self.in_flight.iter().filter_map(|batch| batch.header);
        let ahead = self.ahead.extents().chain(self.queue.extents());
        writing.copied().chain(headers).chain(ahead).chain(self.groups.held_extents())
    }

    pub fn append_ballot(&mut self, range: RangeId, ballot: Bytes) -> Lsn {
        self.queue.push_ballot(range, ballot)
    }

    pub fn append_entry(&mut self, range: RangeId, entry: NewEntry) -> Lsn {
        let begun = entry.value.as_ref().and_then(|(version, value)| self.ahead.take(*version, value));
        self.queue.push_entry(range, entry, begun)
    }

    pub fn take_entry(&mut self, range: RangeId, index: LogIndex) -> Place {
        self.applied.insert(range, index);
        self.groups.take(range, index)
    }

    pub fn take_spare(&mut self, at: usize) -> Place {
        self.groups.take_spare(at)
    }

    pub fn drop_entries(&mut self, range: RangeId, index: LogIndex) {
        self.groups.drop_entries(range, index);
    }

    pub fn drop_group(&mut self, range: RangeId) {
        self.groups.drop_entries(range, LogIndex::MAX);
        self.groups.remove(range);
        self.applied.remove(&range);
        self.void_through.insert(range, self.queue.appended());
    }

    pub fn wants_checkpoint(&self) -> bool {
        self.journal.wants_checkpoint(self.annexes.header_bytes())
    }

    /// A checkpoint begins. Returns the annexes that it has to name, as it will cover the batches that did.
    pub fn save(&mut self, index: &mut Index) -> Vec<Annex> {
        self.groups.save(index);
        self.annexes = Annexes::default();
        let headers = self.in_flight.iter().filter_map(|batch| batch.header);
        headers.map(|header| Annex { segment: header.segment, seen_bytes: Some(header.end_bytes()) }).collect()
    }

    pub fn on_measured(&mut self, segment: SegmentId) {
        self.annexes.on_measured(segment);
    }

    pub fn on_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.journal.on_checkpoint(checkpoint);
    }

    pub fn next_batch_at(&self, budget: &Budget) -> Option<Moment> {
        let spacing = budget.spacing(self.started_at);
        // A disk that is at a limit has enough to do meanwhile.
        let large_bytes = self.settings.batch_bytes / if budget.thrift().spacing().is_zero() { 4 } else { 1 };
        let spacing = match self.in_flight.len() {
            _ if self.queue.is_empty() => return None,
            MAX_IN_FLIGHT.. => return None,
            _ if self.queued_bytes() >= large_bytes => Duration::ZERO,
            0 if self.lone_batches >= 2 => budget.least_spacing(self.started_at),
            0 => spacing,
            _ => spacing.max(OVERLAP_AFTER),
        };
        Some(self.started_at + spacing)
    }

    /// Starts those that are due, unless the index or the journal needs a checkpoint first.
    ///
    /// `look_ahead` gets each one's keys, and says how many jobs it has started that the batch should wait for.
    pub fn start_batches(
        &mut self,
        now: Moment,
        index_is_behind: bool,
        budget: &mut Budget,
        space: &mut Space,
        jobs: &mut Jobs,
        mut look_ahead: impl FnMut(&[&Key], &mut Jobs, Task) -> u8,
    ) {
        while self.next_batch_at(budget).is_some_and(|at| at <= now) {
            if index_is_behind || self.journal.is_full() || self.ahead.holds_up_log() {
                self.blocked_since.get_or_insert(now);
                break;
            }
            self.blocked_since = None;
            self.start_batch(now, space, jobs, &mut look_ahead);
            budget.on_start(now, jobs.started_operations());
        }
    }

    fn start_batch(
        &mut self,
        now: Moment,
        space: &mut Space,
        jobs: &mut Jobs,
        look_ahead: &mut impl FnMut(&[&Key], &mut Jobs, Task) -> u8,
    ) {
        let (number, queued_before) = (self.journal.head().batch + 1, self.queued_bytes());
        let riders = std::mem::take(&mut self.applied);
        let (queued, last) =
            self.queue.take_batch(self.journal.header_bytes().saturating_sub(20 * riders.len() as u64));
        let (appended, value_bytes) = (queued.len(), queued_before - self.queued_bytes());

        let keys = Vec::from_iter(queued.iter().flat_map(|queued| queued.keys.iter()));
        let jobs_left = 1 + look_ahead(&keys, jobs, Task::Batch(number));

        let riders = Vec::from_iter(riders.into_iter().map(|(range, index)| Note::Applied { range, index }));
        let Laid { batch, job, size, header } = self.lay_out(number, riders, queued, space, jobs);
        jobs.start(job, Task::Batch(number));

        self.in_flight.push_back(InFlight {
            end: self.journal.head(),
            notes: batch.notes,
            appended,
            last,
            size,
            header,
            value_bytes,
            load_bytes: self.in_flight_bytes() + value_bytes,
            started: now,
            jobs_left,
        });
        self.lone_batches = if appended == 1 { self.lone_batches.saturating_add(1) } else { 0 };
        self.started_at = now;
        self.batches_total += 1;
    }

    /// One of a batch's jobs has ended. Returns whether more records are synced.
    pub fn on_job(
        &mut self,
        now: Moment,
        number: u64,
        budget: &mut Budget,
        reads: &mut Reads,
        garbage: &mut Garbage,
    ) -> bool {
        self.in_flight.iter_mut().find(|batch| batch.end.batch == number).expect("it is in flight").jobs_left -= 1;
        let before = self.synced;
        while let Some(batch) = self.in_flight.pop_front_if(|batch| batch.jobs_left == 0) {
            let riders = batch.notes.len() - batch.appended;
            for note in batch.notes.into_iter().skip(riders) {
                self.synced = self.synced.next();
                note.value().into_iter().for_each(|value| reads.on_sync(value.version));
                match self.void_through.get(&note.range()).is_some_and(|&void| self.synced <= void) {
                    true => garbage.bury(note.extents()),
                    false => garbage.bury(&self.groups.fold(note)),
                }
            }
            assert_eq!(self.synced, batch.last);
            // From now on, a checkpoint covers it.
            garbage.bury(batch.header.as_slice());
            budget.on_batch(batch.size, batch.load_bytes, now - batch.started);
            self.journal.on_sync(batch.end);
        }
        self.void_through.retain(|_, void| *void > self.synced);
        self.synced > before
    }
}
