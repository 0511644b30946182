//! The paths at which a machine has its drives: what is wrong at each, and what the host has noticed of that.

use oncekv_storage::disk::{Absence, DriveJob, DriveNumber, MountId};
use std::time::Duration;

/// None of these loses what was synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// No job ends. Those that the host gives up on land later.
    Hangs,
    /// Every job fails, and a write may be done in part.
    Fails,
    Unmounted,
    /// Half of the reads for clients are refused.
    Busy,
}

pub struct Bay {
    pub trouble: Option<Trouble>,
    /// What the file system lets the node have. Others may take some of it.
    pub room_bytes: u64,
    /// In the settings, which count from the next start.
    pub is_to_be_listed: bool,
    pub(crate) capacity_bytes: u64,
    pub(crate) is_listed: bool,
    pub(crate) is_watched: bool,
    pub(crate) mount: Result<MountId, Absence>,
    /// When the host next looks at the path.
    pub(crate) probe_at: Duration,
    /// Since the node last said that its drive here was up, and in how many ticks the host has had no mount.
    pub(crate) absent_since: Option<Duration>,
    pub(crate) absent_ticks: u32,
    /// That of the drive that was last mounted here.
    pub(crate) last_number: Option<DriveNumber>,
    /// Jobs that are stuck in the drive, each with the id of the label that it had.
    pub(crate) stuck: Vec<(u64, DriveJob)>,
}

impl Bay {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self {
            trouble: None,
            room_bytes: capacity_bytes,
            is_to_be_listed: true,
            capacity_bytes,
            is_listed: true,
            is_watched: true,
            mount: Err(Absence::Unseen),
            probe_at: Duration::ZERO,
            absent_since: None,
            absent_ticks: 0,
            last_number: None,
            stuck: Vec::new(),
        }
    }

    /// As a new process finds it.
    pub(crate) fn reopen(&mut self) {
        (self.is_listed, self.is_watched) = (self.is_to_be_listed, self.is_to_be_listed);
        (self.mount, self.probe_at, self.absent_ticks) = (Err(Absence::Unseen), Duration::ZERO, 0);
    }

    /// What a look at the path would find wrong.
    pub(crate) fn absence(&self) -> Option<Absence> {
        match self.trouble? {
            Trouble::Hangs => Some(Absence::Failed("it hangs".into())),
            Trouble::Fails => Some(Absence::Failed("it fails".into())),
            Trouble::Unmounted => Some(Absence::Unlabelled),
            Trouble::Busy => None,
        }
    }
}

pub fn path_of(bay: usize) -> String {
    format!("/hdd/{bay}")
}
