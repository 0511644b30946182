//! Keeps large reads out of the disk's queue while there are small ones, which would wait behind them.
//!
//! Reads have a [virtual queue](super::virtual_queue) of their own. A large one goes to the disk once that is nearly
//! empty, or once it has been first in line for [`LONGEST_TURN`].
//!
//! It sees every read begin and end, and so it also tells a disk that has stopped reading from one with a long queue.

use super::{limits::Promptness, virtual_queue::VirtualQueue};
use crate::disk::{Job, JobId, ReadJob, Region};
use oncekv_types::Moment;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const LARGE_BYTES: u64 = 512 << 10;
/// A disk that caps its operations counts a shorter read as about this much.
const OPERATION_BYTES: u64 = 32 << 10;
/// The disk has a backlog if this much is running, and some of it for this long.
const BACKLOG_BYTES: u64 = 1 << 20;
const SLOW_READ: Duration = Duration::from_millis(10);
const NEARLY_EMPTY: Duration = Duration::from_millis(5);
const LONGEST_TURN: Duration = Duration::from_millis(50);
const SMALL_READS_COUNT_FOR: Duration = Duration::from_secs(2);
/// A read that ends this soon shows that the disk has no queue, so older ones are not waiting for it.
const PROMPT_READ: Duration = Duration::from_millis(250);
/// A read is due once a slow disk would have ended it and those before it, but in time for a get to turn to a peer.
const SLOW_BYTES_PER_S: f64 = 1e6;
const DUE_AFTER: Duration = Duration::from_millis(700);
const DUE_WITHIN: Duration = Duration::from_millis(1500);
/// One read shows no progress until it ends, so a long one gets its own time. This is that of the largest value.
const LONGEST_READ: Duration = Duration::from_secs(17);
const SLOWEST_USUAL: Duration = Duration::from_secs(5);

struct Running {
    since: Moment,
    bytes: u64,
    /// With those that were running before it.
    load_bytes: u64,
}

#[derive(Default)]
pub struct ReadLine {
    queue: VirtualQueue,
    promptness: Promptness,
    held: VecDeque<(JobId, ReadJob)>,
    running: BTreeMap<JobId, Running>,
    running_bytes: u64,
    bytes_total: u64,
    small_reads_until: Moment,
    /// When the first in line goes at the latest.
    turn_ends_at: Moment,
    /// When a read last ended that the oldest may have been waiting for, and how long that took.
    advanced_at: Moment,
    last_took: Duration,
}

fn cost_bytes(regions: &[Region]) -> u64 {
    regions.iter().map(|region| region.len_bytes).sum::<u64>().max(regions.len() as u64 * OPERATION_BYTES)
}

impl ReadLine {
    /// Returns those of the jobs that may begin now, and of those that it has held back before.
    pub fn pass(&mut self, now: Moment, jobs: Vec<(JobId, Job)>) -> Vec<(JobId, Job)> {
        let mut passed = Vec::with_capacity(jobs.len());
        for (id, job) in jobs {
            match job {
                Job::Read(read) if cost_bytes(&read.regions) >= LARGE_BYTES => {
                    if self.held.is_empty() {
                        self.turn_ends_at = self.turn_ends_at.max(now + LONGEST_TURN);
                    }
                    self.held.push_back((id, read));
                }
                Job::Read(read) => {
                    self.small_reads_until = now + SMALL_READS_COUNT_FOR;
                    passed.push(self.begin(now, id, read));
                }
                other => passed.push((id, other)),
            }
        }
        while self.due_at(now).is_some_and(|at| at <= now) {
            let (id, read) = self.held.pop_front().expect("one is due");
            self.turn_ends_at = now + LONGEST_TURN + 2 * self.queue.time_for(cost_bytes(&read.regions));
            passed.push(self.begin(now, id, read));
        }
        passed
    }

    fn begin(&mut self, now: Moment, id: JobId, read: ReadJob) -> (JobId, Job) {
        let bytes = cost_bytes(&read.regions);
        (self.running_bytes, self.bytes_total) = (self.running_bytes + bytes, self.bytes_total + bytes);
        self.queue.fill(now, self.bytes_total);
        self.running.insert(id, Running { since: now, bytes, load_bytes: self.running_bytes });
        (id, Job::Read(read))
    }

    /// When the first that it holds may begin.
    pub fn due_at(&self, now: Moment) -> Option<Moment> {
        self.held.front().map(|_| self.turn_ends_at.min(now + self.delay(now)))
    }

    /// How long a read that gives way to small ones should wait.
    pub fn delay(&self, now: Moment) -> Duration {
        match now < self.small_reads_until {
            true => self.queue.length(now, self.running_bytes, 0).saturating_sub(NEARLY_EMPTY),
            false => Duration::ZERO,
        }
    }

    /// For any job.
    pub fn on_done(&mut self, now: Moment, job: JobId) {
        if let Some(Running { since, bytes, load_bytes }) = self.running.remove(&job) {
            self.running_bytes -= bytes;
            if self.running.values().next().is_none_or(|oldest| since <= oldest.since) || now - since > PROMPT_READ {
                (self.advanced_at, self.last_took) = (now, now - since);
            }
            self.queue.on_done(now, load_bytes, self.promptness.excess(now - since));
        }
    }

    /// Since when the oldest read has been due, with no progress in the queue before it.
    pub fn waiting_since(&self) -> Option<Moment> {
        let oldest = self.running.values().next()?;
        let time_for = |bytes: u64| Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_S);
        let allowed =
            time_for(oldest.load_bytes).clamp(DUE_AFTER, DUE_WITHIN).max(time_for(oldest.bytes).min(LONGEST_READ));
        // A disk that has only just ended a slow read may be as slow over the next.
        let usual =
            if oldest.since - self.advanced_at < DUE_AFTER { self.last_took.min(SLOWEST_USUAL) } else { allowed };
        Some(self.advanced_at.max(oldest.since) + allowed.max(usual))
    }

    pub fn tick(&mut self, now: Moment) {
        let is_slow = self.running.values().next().is_some_and(|oldest| now - oldest.since > SLOW_READ);
        self.queue.tick(now, self.bytes_total - self.running_bytes, is_slow && self.running_bytes >= BACKLOG_BYTES);
    }
}

#[test]
fn one_large_read_may_take_as_long_as_a_slow_disk_needs() {
    let due_after = |len_bytes| {
        let (mut line, now) = (ReadLine::default(), Moment(Duration::from_secs(100)));
        let region = Region { file: crate::disk::FileId::Mark, offset_bytes: 0, len_bytes };
        line.pass(now, vec![(JobId(1), Job::Read(vec![region].into()))]);
        line.waiting_since().unwrap() - now
    };
    assert_eq!([4096, 15_000_000, 1 << 30].map(due_after), [DUE_AFTER, Duration::from_secs(15), LONGEST_READ]);
}
