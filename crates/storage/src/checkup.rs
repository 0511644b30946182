//! Makes sure that a restart would find what the running store has.
//!
//! A running store reads through open handles and caches, and reads only the seal of its journal, so it would not notice
//! most damage by itself. Every second it gives deleted files their names back. A *checkup* does all of this, in order:
//!
//! | What a restart needs | What the checkup does |
//! |---|---|
//! | Each file under its name | Puts back those that are only open |
//! | The journal | Takes a checkpoint, after which no earlier header is needed, and then seals it again |
//! | The index, and the disk's own records | Reads them from the device, and mends them |
//!
//! Blobs are left to the caller, which has to read them afterwards or meanwhile.

use crate::{
    Result,
    checkpoint::Checkpoints,
    disk::{DiskError, Done, FileId, Job},
    jobs::{Jobs, Task},
    log::seal,
};
use oncekv_types::Moment;
use std::time::Duration;

const RELINK_EVERY: Duration = Duration::from_secs(1);
const READ_SEAL_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
enum Stage {
    Relink,
    /// The journal may have been cut short, or be missing with no handle.
    ReserveJournal,
    AwaitCheckpoint(u64),
    Seal,
    Scrub {
        below: u64,
    },
}

#[derive(Default)]
pub struct Checkups {
    finished: u64,
    wanted: u64,
    steps: u64,
    /// Of the one that is under way.
    stage: Option<Stage>,
    has_job: bool,
    /// For the next job that nobody asked for, or that found no room last time.
    next_at: Moment,
    lacks_room: bool,
    seal_read_at: Option<Moment>,
}

impl Checkups {
    /// The number of the first that begins after this call.
    pub fn request(&mut self) -> u64 {
        self.wanted = self.finished + 1 + u64::from(self.stage.is_some());
        self.wanted
    }

    pub fn finished(&self) -> u64 {
        self.finished
    }

    pub fn steps(&self) -> u64 {
        self.steps
    }

    /// Starts the next job, if one is due.
    pub fn flush(&mut self, now: Moment, journal_bytes: u64, checkpointed: u64, jobs: &mut Jobs) {
        let is_due = now >= self.next_at;
        if self.has_job || (self.lacks_room && !is_due) {
            return;
        }
        match self.stage {
            None if self.wanted > self.finished => self.stage = Some(Stage::Relink),
            Some(Stage::AwaitCheckpoint(number)) if checkpointed >= number => self.stage = Some(Stage::Seal),
            _ => {}
        }
        let job = match self.stage {
            None | Some(Stage::AwaitCheckpoint(_)) if !is_due => return,
            None if now - *self.seal_read_at.get_or_insert(now) >= READ_SEAL_EVERY => {
                // The relink stays due.
                jobs.start(seal::read(journal_bytes), Task::Checkup);
                (self.has_job, self.seal_read_at) = (true, Some(now));
                return;
            }
            Some(Stage::Seal) => seal::write(journal_bytes),
            None | Some(Stage::AwaitCheckpoint(_) | Stage::Relink) => Job::Relink,
            Some(Stage::ReserveJournal) => Job::Create { file: FileId::Journal, len_bytes: journal_bytes },
            Some(Stage::Scrub { below }) => Job::Scrub { below },
        };
        jobs.start(job, Task::Checkup);
        (self.has_job, self.next_at) = (true, now + RELINK_EVERY);
    }

    pub fn on_job(&mut self, done: Done, checkpoints: &mut Checkpoints) -> Result<()> {
        self.has_job = false;
        if matches!(done, Done::Read(_)) {
            // An error that is no damage says nothing of it.
            if seal::is_intact(done) == Ok(false) {
                tracing::error!("the journal has been overwritten; taking a checkpoint, so that it isn't needed");
                self.request();
            }
            return Ok(());
        }
        if matches!(done, Done::JournalCutShort) && !matches!(self.stage, Some(Stage::Relink)) {
            tracing::error!("the journal has been cut short; taking a checkpoint, so that it isn't needed");
            self.request();
        }
        let scrubbed = if let Done::Scrubbed { table } = done { Some(table) } else { None };
        let result = done.into_result();
        if result == Err(DiskError::Full) {
            if !self.lacks_room {
                tracing::warn!("the file system has no room to put a damaged or deleted file back; trying again");
            }
            self.lacks_room = true;
            return Ok(());
        }
        result?;
        self.lacks_room = false;
        self.stage = match self.stage {
            None | Some(Stage::AwaitCheckpoint(_)) => return Ok(()),
            Some(Stage::Relink) => Some(Stage::ReserveJournal),
            Some(Stage::ReserveJournal) => Some(Stage::AwaitCheckpoint(checkpoints.request())),
            Some(Stage::Seal) => Some(Stage::Scrub { below: u64::MAX }),
            Some(Stage::Scrub { .. }) => scrubbed.map(|table| Stage::Scrub { below: table }),
        };
        self.steps += 1;
        self.finished += u64::from(self.stage.is_none());
        Ok(())
    }
}
