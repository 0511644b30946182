//! Erases from the files every blob that was dead when the erasure began, while the store goes on serving.
//!
//! | Where such bytes are | What becomes of them |
//! |---|---|
//! | In a block that a live blob shares | That blob moves |
//! | In extents that a pin, the last checkpoint or a read still holds | The pin breaks; the others are waited for |
//! | In a blob that was written ahead, and whose entry has not come | It is given up |
//! | In the place of a live blob, as in an old copy of its file | That blob has failed its check, and its repair is waited for |
//! | In free blocks | They are punched out |
//! | On a drive | They are zeroed, or their file is removed. It fails unless every drive is up |
//! | In the journal | All that replay doesn't need is overwritten |
//! | In the index's tables | They are rewritten |
//!
//! Nothing tells whose a dead blob was. So it visits each segment that has any, and beyond its [`Scope`] spares only the pins that hold none.
//!
//! Each step is safe to crash in. Nothing is remembered of an erasure, so after a crash it has to begin again.

use super::Store;
use crate::{
    Result,
    cleanup::unpack::Unpacking,
    cold::Purging,
    disk::{BLOCK_BYTES, DiskError, Done, FileId, Job, JobId, Output, Region, Run, Scope, SegmentId},
    garbage::PinId,
    jobs::Task,
    log::seal,
    model::Located,
    read::{Found, Reading, Source},
    room::Room,
    space::{Target, Wipe},
};
use bytes::Bytes;
use oncekv_types::{Key, Moment};
use std::{collections::VecDeque, time::Duration};

/// For scans to end by themselves.
const GRACE: Duration = Duration::from_secs(5);
const STUCK_AFTER: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(50);
/// The log waits while this much of the journal is overwritten.
const JOURNAL_STEP_BYTES: u64 = 512 << 10;

/// How far the last erasure has got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Erasing {
    /// What it is doing, for an operator.
    UnderWay(&'static str),
    Finished,
    Failed(String),
}

/// In order.
enum Stage {
    Begun,
    /// A key whose blob waits for repair, and still has blocks. Nobody knows what those hold.
    FindDamage(Output<Result<Option<Key>>>),
    Unpack,
    /// Finds those of a segment's extents that have to move, and locates the next of them.
    Locate(Output<Result<(Unpacking, Vec<Located>)>>),
    Read(Unpacking),
    Write(Unpacking),
    Moved(Unpacking),
    Unpin(Option<PinId>),
    Sift(Option<PinId>),
    Sifted(Option<PinId>),
    Checkpoint(Option<u64>),
    Choose,
    Wipe(Wipe),
    /// With the steps that they had taken when it last looked.
    Drives(u64),
    /// From this offset on.
    Journal(u64),
    SyncFolder,
    Synced,
    Ended,
}

impl Stage {
    /// Whether its job syncs a file that the log writes to. If that fails, the log's own writes may be lost.
    fn syncs_values(&self) -> bool {
        matches!(self, Self::Journal(_) | Self::Synced) || matches!(self, Self::Wipe(wipe) if wipe.is_syncing())
    }
}

pub(super) struct Erasure {
    stage: Stage,
    scope: Scope,
    /// Those that the current pass has yet to visit.
    segments: VecDeque<SegmentId>,
    /// The next step waits for this job of its own, for all the jobs up to `after`, and until `resume_at`.
    job: Option<JobId>,
    after: JobId,
    resume_at: Moment,
    progress_at: Moment,
    began_at: Option<Moment>,
    failure: Option<String>,
    /// See [`crate::items::Health::listed_total`]. As of the last look for damage.
    listed_total: u64,
    /// What that look has found, if no repair came. All else is erased before that fails it.
    unrepaired: Option<Key>,
}

impl Erasure {
    pub fn new() -> Self {
        let (stage, segments, at) = (Stage::Ended, VecDeque::new(), Moment::default());
        Self {
            stage,
            scope: Scope::all(),
            segments,
            job: None,
            after: JobId(0),
            resume_at: at,
            progress_at: at,
            began_at: None,
            failure: None,
            listed_total: 0,
            unrepaired: None,
        }
    }

    pub fn is_under_way(&self) -> bool {
        !matches!(self.stage, Stage::Ended)
    }

    pub fn has_run_within(&self, now: Moment, time: Duration) -> bool {
        self.is_under_way() || self.began_at.is_some_and(|at| now - at <= time)
    }

    /// If so no batch may begin, as its header could go where the zeros are going.
    pub fn has_the_journal(&self) -> bool {
        matches!(self.stage, Stage::Journal(_)) && self.job.is_some()
    }

    pub fn has_the_drives(&self) -> bool {
        matches!(self.stage, Stage::Drives(_))
    }

    pub fn has_a_segment(&self) -> bool {
        matches!(self.stage, Stage::Wipe(_))
    }
}

impl Store {
    /// None may be under way. Every entry that was appended before the last of those blobs died must have been taken.
    pub fn start_erasing(&mut self, scope: Scope) {
        assert!(!self.erasure.is_under_way(), "two erasures at once");
        self.erasure =
            Erasure { stage: Stage::Begun, scope, progress_at: self.now, began_at: Some(self.now), ..Erasure::new() };
        self.log.ahead.expire_all(self.now);
        self.cold.mover.forget_what_was_read(self.now);
        self.await_all_jobs();
    }

    pub fn erasing(&self) -> Erasing {
        Erasing::UnderWay(match self.erasure.stage {
            Stage::Ended => return self.erasure.failure.clone().map_or(Erasing::Finished, Erasing::Failed),
            Stage::Unpin(_) | Stage::Sift(_) | Stage::Sifted(_) | Stage::Checkpoint(_) => {
                "waiting for scans and a checkpoint"
            }
            Stage::FindDamage(_) => "waiting for the repair of damaged values",
            Stage::Choose | Stage::Wipe(_) => "erasing free blocks",
            Stage::Drives(_) => "erasing the drives",
            Stage::Journal(_) => "erasing the journal",
            Stage::SyncFolder | Stage::Synced => "rewriting the index",
            _ => "moving values out of shared blocks",
        })
    }

    /// Takes as many steps as it can without waiting.
    pub(super) fn erase(&mut self) -> Result<()> {
        while self.erasure.is_under_way() {
            self.erasure.job.take_if(|job| !self.jobs.is_running(*job));
            let Erasure { job, after, resume_at, .. } = self.erasure;
            if job.is_some() || !self.jobs.have_ended_through(after) || self.now < resume_at {
                break;
            }
            let stage = std::mem::replace(&mut self.erasure.stage, Stage::Ended);
            self.erasure.stage = self.step(stage)?;
        }
        Ok(())
    }

    fn step(&mut self, stage: Stage) -> Result<Stage> {
        Ok(match stage {
            Stage::Wipe(wipe) => self.wipe(wipe)?,
            Stage::Drives(steps) => self.purge_drives(steps),
            _ if self.erasure.failure.is_some() => Stage::Ended,
            // A copy that waits its turn may be of a blob that has died.
            stage if !self.rewrites.copied.is_empty() => {
                match self.has_room_to_repoint() {
                    true => self.erasure.progress_at = self.now,
                    false => self.put_off("the index has no room to note the values that have moved"),
                }
                self.await_index();
                stage
            }
            stage if !self.unlisted.is_empty() => {
                self.put_off(
                    "values that a damaged index lost are kept until their ranges are whole; see `oncekv status`",
                );
                stage
            }
            stage if self.is_mending() => {
                self.put_off("a damaged index is still being salvaged");
                stage
            }
            Stage::Begun => self.find_damage(),
            Stage::FindDamage(found) => match found.take()? {
                Some(_) if !self.is_stuck() => {
                    self.erasure.resume_at = self.now + PAUSE;
                    Stage::Begun
                }
                unrepaired => {
                    self.erasure.unrepaired = unrepaired;
                    self.begin_pass(Stage::Unpack)
                }
            },
            Stage::Unpack => self.unpack_next_segment(),
            Stage::Locate(output) => self.read_located(output.take()?),
            Stage::Read(_) | Stage::Write(_) => unreachable!("the end of its job moves it on"),
            Stage::Moved(left) => self.locate(left),
            Stage::Unpin(newest) => self.unpin_through(newest),
            Stage::Sift(newest) => {
                self.cleanup.forget_deleted_keys(self.index.view())?;
                self.garbage.sift(self.now, true, &self.settings, &mut self.jobs);
                self.await_all_jobs();
                Stage::Sifted(newest)
            }
            Stage::Sifted(newest) if self.pins_in_the_way(newest).is_empty() => Stage::Checkpoint(None),
            Stage::Sifted(newest) => Stage::Unpin(newest),
            Stage::Checkpoint(None) => Stage::Checkpoint(Some(self.request_checkpoint())),
            Stage::Checkpoint(Some(number)) if self.checkpointed() < number => {
                self.await_index();
                Stage::Checkpoint(Some(number))
            }
            Stage::Checkpoint(Some(_)) => {
                // Extents come free once the reads have ended that began before it did.
                self.await_all_jobs();
                self.begin_pass(Stage::Choose)
            }
            Stage::Choose => self.wipe_next_segment(),
            Stage::Journal(from) => self.overwrite_journal(from),
            Stage::SyncFolder => {
                // That makes the removal of files durable.
                self.reserve_journal();
                // Cleanup may still be reading a blob that it located long ago, and must not get to copy it.
                self.await_all_jobs();
                Stage::Synced
            }
            Stage::Synced | Stage::Ended => {
                let left = "a file of dead values could not be removed; see the node's log, and restart it";
                let unrepaired = self.erasure.unrepaired.take().map(|key| {
                    let key = key.client_key().name().into_owned();
                    format!("a value or a kept version of {key:?} is damaged, and its blocks may hold older ones; replace or destroy it")
                });
                self.erasure.failure = self.space.has_left_files().then(|| left.into()).or(unrepaired);
                Stage::Ended
            }
        })
    }

    pub(super) fn finish_erasure_job(&mut self, job: JobId, done: Done) -> Result<()> {
        self.erasure.job = None;
        if matches!(self.erasure.stage, Stage::Journal(_)) && self.log.next_batch_at(&self.budget).is_some() {
            // The log's turn.
            self.erasure.resume_at = self.now + PAUSE;
        }
        self.erasure.stage = match std::mem::replace(&mut self.erasure.stage, Stage::Ended) {
            Stage::Read(left) => self.finish_read(job, done).map(|found| self.write_found(found, left))?,
            Stage::Write(left) => self.finish_rewrite(job, done).map(|()| Stage::Moved(left))?,
            stage => {
                match done.into_result() {
                    Err(error) if stage.syncs_values() && error != DiskError::Full => return Err(error),
                    result => self.erasure.failure = result.err().map(|error| error.to_string()),
                }
                stage
            }
        };
        Ok(())
    }

    fn start_step(&mut self, job: Job) {
        self.erasure.job = Some(self.jobs.start(job, Task::Erase));
    }

    fn reserve_journal(&mut self) {
        self.start_step(Job::Create { file: FileId::Journal, len_bytes: self.settings.journal_bytes });
    }

    fn await_index(&mut self) {
        if self.checkpoints.has_failed() {
            self.erasure.failure = Some("the file system has no room for a checkpoint".into());
        }
        self.erasure.resume_at = self.now + PAUSE;
    }

    fn await_all_jobs(&mut self) {
        self.erasure.after = self.jobs.last();
    }

    /// Tries again shortly, unless it has got nowhere for long.
    fn put_off(&mut self, obstacle: &str) {
        self.erasure.resume_at = self.now + PAUSE;
        if self.is_stuck() {
            self.erasure.failure = Some(obstacle.into());
        }
    }

    fn is_stuck(&self) -> bool {
        self.now - self.erasure.progress_at > STUCK_AFTER
    }

    fn find_damage(&mut self) -> Stage {
        let view = self.view().clone();
        let (job, found) = self.jobs.work(Task::Erase, move || view.key_with_damaged_blocks());
        (self.erasure.job, self.erasure.listed_total) = (Some(job), self.health.listed_total);
        Stage::FindDamage(found)
    }

    fn begin_pass(&mut self, stage: Stage) -> Stage {
        let suspects = self.space.segments().iter().filter(|(_, segment)| !segment.is_clean || segment.busy > 0);
        self.erasure.segments = suspects.map(|(id, _)| id).collect();
        self.erasure.progress_at = self.now;
        stage
    }

    fn unpack_next_segment(&mut self) -> Stage {
        self.erasure.progress_at = self.now;
        let Some(id) = self.erasure.segments.pop_front() else { return Stage::Unpin(self.garbage.newest_pin()) };
        self.locate(Unpacking::new(id))
    }

    fn locate(&mut self, mut left: Unpacking) -> Stage {
        let (view, limit_bytes) = (self.view().clone(), self.settings.step_bytes / 4);
        let segment = left.needs_listing().then(|| self.index.segment(left.segment));
        let (job, output) = self.jobs.work(Task::Erase, move || {
            if let Some(segment) = segment {
                left.take_listing(segment.live_extents()?);
            }
            left.next_blobs(&view, limit_bytes).map(|blobs| (left, blobs))
        });
        self.erasure.job = Some(job);
        Stage::Locate(output)
    }

    fn read_located(&mut self, (left, blobs): (Unpacking, Vec<Located>)) -> Stage {
        match self.reads.start(blobs, Source::Disk, Task::Erase, &mut self.jobs).0 {
            Reading::Started(job) => {
                self.erasure.job = Some(job);
                Stage::Read(left)
            }
            Reading::Ready(_) if left.is_done() => Stage::Unpack,
            Reading::Ready(_) if left.needs_listing() && !self.is_stuck() => Stage::Moved(left),
            Reading::Ready(_) => {
                self.put_off("a damaged value has to be repaired first; see `oncekv status`");
                Stage::Moved(left)
            }
        }
    }

    fn write_found(&mut self, found: Found, left: Unpacking) -> Stage {
        let intact = found.into_intact();
        if intact.is_empty() || self.room(self.bytes_for(&intact)) != Room::Now {
            self.put_off("there is no room to move the values that share a block with a dead one");
            return Stage::Moved(left);
        }
        let job = self.rewrites.start(intact, Target::Holes, Task::Erase, &mut self.space, &mut self.jobs);
        (self.erasure.job, self.erasure.progress_at) = (Some(job), self.now);
        Stage::Write(left)
    }

    /// Later pins can't need what is dead by now.
    fn pins_in_the_way(&self, newest: Option<PinId>) -> Vec<PinId> {
        self.garbage.pins_keeping(&self.erasure.scope).into_iter().filter(|&pin| Some(pin) <= newest).collect()
    }

    fn unpin_through(&mut self, newest: Option<PinId>) -> Stage {
        for pin in self.pins_in_the_way(newest) {
            if self.now - self.erasure.progress_at < GRACE {
                self.erasure.resume_at = self.now + PAUSE;
                return Stage::Unpin(newest);
            }
            self.garbage.unpin(pin);
        }
        // A sift that is under way may give extents to those pins.
        self.await_all_jobs();
        Stage::Sift(newest)
    }

    fn wipe_next_segment(&mut self) -> Stage {
        let Some(id) = self.erasure.segments.pop_front() else {
            self.erasure.progress_at = self.now;
            return Stage::Drives(0);
        };
        if self.space.segments().get(id).is_none_or(|segment| segment.is_clean) {
            return Stage::Choose;
        }
        let Some((wipe, job)) = self.space.begin_wipe(id, self.log.queued_bytes(), &self.index, &mut self.jobs) else {
            self.erasure.segments.push_back(id);
            self.put_off("the disk is too busy and too full to spare a file");
            return Stage::Choose;
        };
        self.erasure.job = Some(job);
        Stage::Wipe(wipe)
    }

    fn wipe(&mut self, mut wipe: Wipe) -> Result<Stage> {
        if self.erasure.failure.is_none() {
            self.erasure.job = self.space.go_on_wiping(&mut wipe, &mut self.jobs)?;
        }
        if self.erasure.job.is_some() {
            return Ok(Stage::Wipe(wipe));
        }
        self.space.end_wipe(wipe, self.erasure.failure.is_some(), &mut self.jobs);
        self.erasure.progress_at = self.now;
        Ok(Stage::Choose)
    }

    fn purge_drives(&mut self, steps_before: u64) -> Stage {
        let Purging::UnderWay(steps, obstacle) = self.cold.drives.purge(self.removal(true), &self.space) else {
            self.cold.drives.end_purge(&mut self.space);
            // The blocks of a blob that has failed since were passed over as live.
            if self.erasure.listed_total != self.health.listed_total {
                return Stage::Begun;
            }
            // A start on a full file system may have left it with holes. Zeros would wait for room, and the log behind them.
            self.reserve_journal();
            return Stage::Journal(0);
        };
        if steps != steps_before {
            self.erasure.progress_at = self.now;
        }
        self.put_off(&obstacle);
        if self.erasure.failure.is_none() {
            return Stage::Drives(steps);
        }
        self.cold.drives.end_purge(&mut self.space);
        Stage::Ended
    }

    fn overwrite_journal(&mut self, from: u64) -> Stage {
        let end_bytes = seal::ring_bytes(self.settings.journal_bytes);
        if from >= end_bytes {
            self.start_step(Job::Erase(self.erasure.scope.clone()));
            return Stage::SyncFolder;
        }
        let to = end_bytes.min(from + JOURNAL_STEP_BYTES);
        let blocks = (from..to).step_by(BLOCK_BYTES as usize);
        let unneeded = Vec::from_iter(blocks.filter(|&at| !self.log.journal().needs(at)));
        let runs = unneeded.chunk_by(|at, next| at + BLOCK_BYTES == *next).map(|run| {
            let len_bytes = run.len() as u64 * BLOCK_BYTES;
            let region = Region { file: FileId::Journal, offset_bytes: run[0], len_bytes };
            Run { region, parts: vec![(0, Bytes::from(vec![0; len_bytes as usize]))] }
        });
        self.start_step(Job::Write(runs.collect()));
        Stage::Journal(to)
    }
}
