//! Keeps cold blobs on the drives beside the flash. Every blob enters by flash, and none returns to it unless it is repaired.
//!
//! Invariants:
//!
//! 1. No batch, checkpoint or start waits for a drive, and no drive's error is fatal.
//! 2. Each change to a file lengthens it, and no file's name is used again. So an old copy of a drive or of the flash shows
//!    in the lengths. No block takes a blob while a late write might land on it.
//! 3. A pointer moves only to a synced copy, and the old place goes only after a checkpoint.
//! 4. While a live blob can't be read, the store says that it lacks values, whether or not that is listed for repair.
//! 5. No file is removed or zeroed while the index may have lost items. See [`Removal`] for the rest.
//!
//! | Module | What it does |
//! |---|---|
//! | [`drives`], [`account`] | Finds each drive, compares its files with the accounts, and removes them |
//! | [`lapses`], [`ruins`] | Give up a drive that keeps going away, and a file that has no intact blob |
//! | [`write`](mod@write), [`refill`] | Writes blobs at the end of a file, or over dead ones |
//! | [`mover`] | Chooses the blobs to move, and takes them to a drive |
//! | [`losses`], [`scrub`] | Find the blobs to repair |
//! | [`purge`] | Erases dead blobs |
//! | [`lane`] | Searches the index for any of these |

mod account;
mod drives;
mod lane;
mod lapses;
mod losses;
mod mover;
mod purge;
mod refill;
mod ruins;
mod scrub;
mod write;

use crate::{Settings, checkpoint::Checkpoints, index::Index, jobs::Jobs, space::Space};
pub use account::{Account, Removal};
pub use drives::{DrivePolicy, Drives};
use losses::Losses;
pub use mover::Flash;
use mover::Mover;
use oncekv_types::Moment;
use scrub::Scrub;

/// Where a blob that moves comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Flash,
    Drives,
}

/// What the tier works with, borrowed for one call.
pub struct Context<'a> {
    pub now: Moment,
    pub unix_ms: u64,
    pub settings: &'a Settings,
    pub index: &'a Index,
    pub space: &'a mut Space,
    pub jobs: &'a mut Jobs,
    pub checkpoints: &'a mut Checkpoints,
    /// Some keys still point at a blob that has been copied.
    pub is_repointing: bool,
}

impl Context<'_> {
    /// For a need that is looked at again after each checkpoint.
    fn request_checkpoint(&mut self) {
        if !self.checkpoints.is_running() {
            self.checkpoints.request();
        }
    }
}

pub struct Cold {
    pub drives: Drives,
    pub mover: Mover,
    pub losses: Losses,
    pub scrub: Scrub,
}

impl Cold {
    pub fn new(drives: Drives) -> Self {
        Self { drives, mover: Mover::default(), losses: Losses::default(), scrub: Scrub::default() }
    }
}

/// How far the drives' purge has got.
pub enum Purging {
    /// With a count that changes as it gets on, and what an operator should know if it doesn't.
    UnderWay(u64, String),
    Finished,
}

impl Drives {
    /// Has each drive purged, once. Call it until that has finished, and then [`Drives::end_purge`].
    pub fn purge(&mut self, removal: Removal, space: &Space) -> Purging {
        self.accounts.iter_mut().filter(|drive| drive.purge.is_none()).for_each(Account::begin_purge);
        let steps = self.accounts.iter().filter(|drive| !drive.is_purged(&space.cold)).map(|it| it.purge_steps).sum();
        let obstacle = self.accounts.iter().find_map(|drive| Some((drive, drive.obstacle_to_purge(removal)?)));
        let unfinished = self.accounts.iter().find(|drive| !drive.is_purged(&space.cold));
        let named = obstacle.or(unfinished.map(|drive| (drive, "could not be erased")));
        let unused = || self.path_out_of_reach().map(|path| (path, "is not in use, and may have old values"));
        match named.map(|(drive, what)| (&*drive.known.path, what)).or_else(unused) {
            Some((path, what)) => Purging::UnderWay(steps, format!("the drive {path} {what}; see `oncekv status`")),
            None => Purging::Finished,
        }
    }

    pub fn end_purge(&mut self, space: &mut Space) {
        self.accounts.iter_mut().for_each(|drive| drive.end_purge(&mut space.cold));
    }
}
