//! Turns the queue into batches, and synced batches into durable state.

use super::{
    InFlight, JournalPoint, Lsn,
    batch::{Batch, Note},
};
use crate::{
    Place, Result, Store,
    disk::{BLOCK_BYTES, FileId, Job, Region, Run},
    items::Site,
    schema::Table,
    space,
    store::Task,
};
use oncekv_types::{Key, Moment};
use std::{cmp::Ordering, time::Duration};

/// Batches overlap when they are large, or when syncs are slow.
const MAX_IN_FLIGHT: usize = 4;

/// Below this size the index stays in memory, and warming it would be wasted work.
const WARM_ABOVE_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub struct Pace {
    /// Since when the journal has had no room for a batch.
    pub blocked_since: Option<Moment>,
    /// The least time from one batch to the next.
    ///
    /// A disk with a cap on operations answers at once until the cap is spent, and then stalls. Batches that follow
    /// each other at once then spend the cap on syncs. So each stall spaces them further apart, and calm undoes it.
    spacing: Duration,
    started_at: Moment,
    /// Whether the last two batches had one record each. Such a writer would wait for company that never comes.
    lone: bool,
    last_length: usize,
    /// Recent writes of values, and their bytes.
    writes: f32,
    written_bytes: f32,
}

impl Pace {
    const STALL: Duration = Duration::from_millis(12);
    const STEP: Duration = Duration::from_micros(500);
    /// Each tick. A cap stalls the disk several times a second, and a mere hiccup less often.
    const EASE: Duration = Duration::from_micros(120);
    const MAX_SPACING: Duration = Duration::from_millis(4);
    /// The least spacing while an earlier batch is still under way.
    const OVERLAP_AFTER: Duration = Duration::from_millis(2);

    fn on_batch(&mut self, took: Duration) {
        // With long writes it is bandwidth that has run out, and waiting would only add to every put's time.
        if took > Self::STALL && self.written_bytes < 64_000.0 * self.writes {
            self.spacing = (self.spacing + Self::STEP).min(Self::MAX_SPACING);
        }
    }

    pub fn on_tick(&mut self) {
        self.spacing = self.spacing.saturating_sub(Self::EASE);
        (self.writes, self.written_bytes) = (self.writes * 0.9, self.written_bytes * 0.9);
    }

    /// Greater if the disk stalls on many short writes, and less if longer ones would gain nothing.
    pub fn strain(&self) -> Ordering {
        // A second's worth of the slowest disk that we expect.
        let many = self.writes > 500.0;
        match self.written_bytes / self.writes {
            _ if !many || self.spacing < Self::STEP => Ordering::Less,
            ..32_000.0 => Ordering::Greater,
            ..64_000.0 => Ordering::Equal,
            _ => Ordering::Less,
        }
    }
}

impl Store {
    /// Looks these keys up side by side, so that a replay doesn't wait for the disk once for each. Blocks.
    pub fn warm_now(&self, keys: impl Iterator<Item = Key>) -> Result<()> {
        if self.space.usage.index_bytes <= WARM_ABOVE_BYTES {
            return Ok(());
        }
        let mut keys: Vec<_> = keys.map(|key| Table::Items.key(key.raw())).collect();
        keys.sort_unstable();
        self.disk.run(Job::Warm(keys)).into_result()
    }

    /// When to flush again, even if nothing has happened by then.
    pub fn wake_at(&self) -> Option<Moment> {
        self.next_batch_at().filter(|&at| at > self.now)
    }

    fn next_batch_at(&self) -> Option<Moment> {
        let (log, pace) = (&self.log, &self.log.pace);
        let spacing = match log.in_flight.len() {
            _ if log.queue.is_empty() => return None,
            MAX_IN_FLIGHT.. => return None,
            _ if log.queued_bytes >= self.settings.batch_bytes / 4 => Duration::ZERO,
            0 if pace.lone => Duration::ZERO,
            0 => pace.spacing,
            _ => pace.spacing.max(Pace::OVERLAP_AFTER),
        };
        Some(pace.started_at + spacing)
    }

    pub(crate) fn start_batches(&mut self) -> Result<()> {
        while self.next_batch_at().is_some_and(|at| at <= self.now) {
            // The largest header, wrapped, fits in the quarter that is left.
            let journal_full = self.log.head.offset_bytes - self.log.tail_bytes > self.settings.journal_bytes / 4 * 3;
            if journal_full || self.is_behind() {
                self.log.pace.blocked_since.get_or_insert(self.now);
                break;
            }
            self.log.pace.blocked_since = None;
            self.start_batch()?;
        }
        Ok(())
    }

    /// How many queued records the next batch takes.
    fn batch_length(&self) -> usize {
        let (mut header_bytes, mut value_bytes) = (self.log.applied.len() as u64 * 20, 0);
        let fitting = self.log.queue.iter().take_while(|queued| {
            let fits = value_bytes < self.settings.batch_bytes;
            let blocks = queued.value.as_ref().map_or(0, |value| space::blocks(value.size_bytes()));
            value_bytes += space::bytes(blocks);
            // At worst, each block is an extent of its own.
            header_bytes +=
                postcard::experimental::serialized_size(&queued.note).unwrap_or(0) as u64 + 12 * u64::from(blocks);
            fits && header_bytes < self.settings.journal_bytes / 16
        });
        fitting.count().max(1)
    }

    fn start_batch(&mut self) -> Result<()> {
        let first = self.log.appended.0 - self.log.queue.len() as u64 + 1;
        let length = self.batch_length();
        let pace = &mut self.log.pace;
        (pace.lone, pace.last_length, pace.started_at) = (length == 1 && pace.last_length == 1, length, self.now);
        let mut queued: Vec<_> = self.log.queue.drain(..length).collect();

        let values: Vec<_> = queued.iter().filter_map(|queued| queued.value.as_ref()).collect();
        let lengths: Vec<u32> = values.iter().map(|value| space::blocks(value.size_bytes())).collect();
        let places = self.space.allocate(self.index.view(), &lengths)?;
        let mut runs = space::runs(values.iter().zip(&places).map(|(value, place)| (value.bytes(), &place[..])));
        let value_bytes = space::bytes(lengths.iter().sum());
        self.log.queued_bytes -= value_bytes;
        self.log.pace.writes += runs.len() as f32;
        self.log.pace.written_bytes += value_bytes as f32;
        for (queued, extents) in queued.iter_mut().filter(|queued| queued.value.is_some()).zip(places) {
            if let Note::Entry { entry, .. } = &mut queued.note {
                entry.value.as_mut().expect("it was queued with a value").place = Place(Site::Blocks(extents));
            }
        }

        let number = self.log.head.batch + 1;
        let mut jobs_left = 1;
        if self.space.usage.index_bytes > WARM_ABOVE_BYTES {
            let keys: Vec<_> =
                queued.iter().filter_map(|queued| Some(Table::Items.key(queued.key.as_ref()?.raw()))).collect();
            for keys in keys.chunks(keys.len().div_ceil(8).max(1)) {
                self.start(Job::Warm(keys.to_vec()), Task::Batch(number));
                jobs_left += 1;
            }
        }

        let applied =
            std::mem::take(&mut self.log.applied).into_iter().map(|(range, index)| Note::Applied { range, index });
        let riders = applied.len();
        let notes = applied.chain(queued.into_iter().map(|queued| queued.note)).collect();
        let batch = Batch { number, synced: self.log.synced_point.batch, notes };
        runs.push(self.journal_run(&batch));
        self.start(Job::Write(runs), Task::Batch(number));

        let numbered = (first..).map(Lsn).zip(batch.notes.into_iter().skip(riders));
        self.log.in_flight.push_back(InFlight {
            number,
            end_bytes: self.log.head.offset_bytes,
            last: Lsn(first + length as u64 - 1),
            notes: numbered.collect(),
            value_bytes,
            load_bytes: self.log.in_flight_bytes() + value_bytes,
            started: self.now,
            jobs_left,
        });
        self.metrics.batches_total += 1;
        Ok(())
    }

    /// Puts the header at the journal's head, or at its front if it would not fit before the end.
    fn journal_run(&mut self, batch: &Batch) -> Run {
        let (header, journal_bytes) = (batch.encode(self.log.salt), self.settings.journal_bytes);
        let len_bytes = (header.len() as u64).next_multiple_of(BLOCK_BYTES);
        let mut at = self.log.head.offset_bytes;
        if at % journal_bytes + len_bytes > journal_bytes {
            at = at.next_multiple_of(journal_bytes);
        }
        self.log.head = JournalPoint { batch: batch.number, offset_bytes: at + len_bytes };
        let used_bytes = self.log.head.offset_bytes - self.log.tail_bytes;
        assert!(used_bytes <= journal_bytes, "a header of {len_bytes} bytes overran the journal");
        Run {
            region: Region { file: FileId::Journal, offset_bytes: at % journal_bytes, len_bytes },
            parts: vec![header],
        }
    }

    pub(crate) fn finish_batch(&mut self, number: u64) -> Result<()> {
        let log = &mut self.log;
        log.in_flight.iter_mut().find(|batch| batch.number == number).expect("it is in flight").jobs_left -= 1;
        let (before, waited) = (log.synced, self.now - log.in_flight[0].started);
        while let Some(batch) = log.in_flight.pop_front_if(|batch| batch.jobs_left == 0) {
            for (lsn, note) in batch.notes {
                if let Some(placed) = note.value()
                    && let Some(value) = log.unsynced_values.remove(&placed.version)
                {
                    self.cache.insert(placed.version, value);
                }
                match log.void_through.get(&note.range()).is_some_and(|&void| lsn <= void) {
                    true => self.checkpoints.bury(note.value().map_or(&[], |value| value.place.extents())),
                    false => self.checkpoints.bury(&log.groups.fold(note)),
                }
            }

            log.window.on_batch(batch.load_bytes, self.now - batch.started, self.settings.backlog_bytes);
            log.synced = batch.last;
            log.synced_point = JournalPoint { batch: batch.number, offset_bytes: batch.end_bytes };
        }
        let synced = log.synced;
        if synced > before {
            log.pace.on_batch(waited);
        }
        log.void_through.retain(|_, void| *void > synced);
        if synced > before { self.testify() } else { Ok(()) }
    }
}
