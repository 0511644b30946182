//! Checkpoints: the index, the space accounts and the groups' logs become durable together.
//!
//! Replay starts at the last one, so they also bound the time to restart. Blocks that died before one began are
//! released when it ends and the reads begun before then have finished.

use crate::{
    Result, Store,
    disk::{Changes, DiskError, Job, JobId, Witness},
    log::JournalPoint,
    schema::{FORMAT, Table},
    space::{self, Extent},
    store::Task,
};
use oncekv_types::{Epoch, Key, Moment};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, time::Duration};

/// How long dead blocks wait for company when little is being written.
const LINGER: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub format: u16,
    pub number: u64,
    pub epoch: Epoch,
    pub salt: u64,
    pub journal_bytes: u64,
    pub replay_from: JournalPoint,
    pub missing_values: u64,
    pub scrub_from: Key,
}

#[derive(Default)]
pub struct Checkpoints {
    /// The last one that is durable.
    pub last: Checkpoint,
    running: Option<(Checkpoint, Vec<Extent>)>,
    /// Dead since the last one began.
    dead: Vec<Extent>,
    dead_bytes: u64,
    /// Each waits for the reads up to a job.
    unread: VecDeque<(JobId, Vec<Extent>)>,
    wanted: u64,
    ended: Moment,
    failed: bool,
}

impl Checkpoints {
    pub fn bury(&mut self, extents: &[Extent]) {
        self.dead.extend(extents);
        self.dead_bytes += space::total_bytes(extents);
    }

    pub fn extents(&self) -> impl Iterator<Item = &Extent> {
        let running = self.running.iter().flat_map(|(_, dead)| dead);
        self.dead.iter().chain(running).chain(self.unread.iter().flat_map(|(_, dead)| dead))
    }

    pub fn has_failed(&self) -> bool {
        self.failed
    }
}

impl Store {
    /// Asks for a checkpoint. Every change made so far is durable once [`Store::checkpointed`] reaches the result.
    pub fn request_checkpoint(&mut self) -> u64 {
        let checkpoints = &mut self.checkpoints;
        checkpoints.wanted = checkpoints.last.number + 1 + u64::from(checkpoints.running.is_some());
        checkpoints.wanted
    }

    pub fn checkpointed(&self) -> u64 {
        self.checkpoints.last.number
    }

    /// If so, the node shelves what it has applied, and calls [`Store::start_checkpoint`].
    pub fn wants_checkpoint(&self) -> bool {
        let (checkpoints, settings) = (&self.checkpoints, &self.settings);
        let waited = self.now - checkpoints.ended;
        if checkpoints.running.is_some() || checkpoints.failed {
            return checkpoints.running.is_none() && waited >= RETRY_AFTER;
        }
        // Near a full disk, dead blocks are the only ones that the next puts can have.
        let within_reach = self.space.totals().free + self.space.growable_bytes().max(0);
        let needed = self.wanted_bytes > 0 || checkpoints.dead_bytes as i64 > within_reach || waited >= LINGER;
        checkpoints.wanted > checkpoints.last.number
            || self.log.synced_point.offset_bytes - self.log.tail_bytes > settings.journal_bytes / 2
            // It must start while the file system still has room for it.
            || self.index.fresh_bytes() > settings.memtable_bytes.min(self.space.usage.free_bytes / 4)
            || checkpoints.dead_bytes >= settings.checkpoint_dead_bytes
            || (checkpoints.dead_bytes > 0 && needed)
    }

    pub fn start_checkpoint(&mut self) {
        let changes = self.freeze();
        self.start(Job::Commit(changes), Task::Checkpoint);
    }

    pub(crate) fn freeze(&mut self) -> Changes {
        let checkpoint = Checkpoint {
            format: FORMAT,
            number: self.checkpoints.last.number + 1,
            epoch: self.epoch,
            salt: self.log.salt,
            journal_bytes: self.settings.journal_bytes,
            replay_from: self.log.synced_point,
            missing_values: self.metrics.missing_values,
            scrub_from: self.scrub.next.clone(),
        };
        self.space.save(&mut self.index);
        self.log.groups.save(&mut self.index);
        self.index.insert(Table::Checkpoint, &[], &checkpoint);
        self.checkpoints.dead_bytes = 0;
        self.checkpoints.running = Some((checkpoint, std::mem::take(&mut self.checkpoints.dead)));
        self.index.freeze()
    }

    pub(crate) fn finish_checkpoint(&mut self, result: Result<()>) -> Result<()> {
        let (checkpoint, dead) = self.checkpoints.running.take().expect("one was started");
        self.checkpoints.ended = self.now;
        self.checkpoints.failed = result.is_err();
        if result == Err(DiskError::Full) {
            tracing::warn!("the file system has no room for a checkpoint; trying again");
            self.checkpoints.bury(&dead);
            return Ok(());
        }
        result?;
        self.index.committed(self.disk.tables());
        self.log.tail_bytes = checkpoint.replay_from.offset_bytes;
        self.checkpoints.last = checkpoint;
        self.checkpoints.unread.push_back((self.last_job, dead));
        self.metrics.checkpoints_total += 1;
        self.testify()
    }

    pub(crate) fn release_unread(&mut self) {
        if self.checkpoints.unread.is_empty() {
            return;
        }
        let oldest_read = self.tasks.iter().find(|(_, task)| matches!(task, Task::Read(_))).map(|(&job, _)| job);
        while let Some((_, mut dead)) =
            self.checkpoints.unread.pop_front_if(|(through, _)| oldest_read.is_none_or(|read| read > *through))
        {
            dead.sort_unstable();
            self.metrics.freed_pieces_total += dead.chunk_by(Extent::adjoins).count() as u64;
            for extent in dead {
                self.metrics.freed_bytes_total += space::bytes(extent.blocks);
                self.space.release(extent);
            }
        }
    }

    /// Records how far the disk has got, before anyone is told so.
    pub(crate) fn testify(&self) -> Result<()> {
        let (batch, checkpoint) = (self.log.synced_point.batch, self.checkpoints.last.number);
        self.disk.set_witness(Some(Witness { epoch: self.epoch, batch, checkpoint }))
    }
}
