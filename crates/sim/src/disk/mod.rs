//! A disk that keeps the contract of [`Disk`] and nothing more.
//!
//! A job changes nothing until the cluster performs it, or a crash catches it half way: see [`faults`].

mod bays;
mod faults;
mod hard_disk;
mod index;
mod media;

pub use bays::{Bay, Trouble, path_of};
pub use faults::Damage;
pub use hard_disk::HardDisk;
pub use media::Media;

use oncekv_storage::disk::{Absence, Disk, DiskError, Done, Drive, FileInfo, Job, Mount, Tables, Usage, Witness};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

#[derive(Default)]
pub struct SimDisk {
    media: Mutex<Media>,
    memory: Mutex<Memory>,
    bays: Mutex<Vec<Bay>>,
}

#[derive(Default)]
struct Memory {
    /// By place and disk: one for each disk that the place has had since it was last powered on.
    witnesses: BTreeMap<(u64, u64), Option<Witness>>,
    /// Where the node runs now. It keeps its address when it moves, as a pod does.
    place: u64,
    /// How many more changes an opening node may make before its process counts as dead.
    fuse: Option<u32>,
}

impl Memory {
    fn burn(&mut self) -> Result<(), DiskError> {
        let Some(left) = &mut self.fuse else { return Ok(()) };
        left.checked_sub(1).map(|fewer| *left = fewer).ok_or(DiskError::Io("the process was killed".into()))
    }
}

impl SimDisk {
    pub fn new(media: Media, bays: Vec<Bay>) -> Arc<Self> {
        Arc::new(Self { media: Mutex::new(media), memory: Mutex::default(), bays: Mutex::new(bays) })
    }

    /// One for each of the media's drives.
    pub fn bays(&self) -> MutexGuard<'_, Vec<Bay>> {
        self.bays.lock().expect("a panic ends the run")
    }

    pub fn media(&self) -> MutexGuard<'_, Media> {
        self.media.lock().expect("a panic ends the run")
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("a panic ends the run")
    }

    pub fn drop_witness(&self) {
        let (here, mut memory) = (self.place(), self.memory());
        memory.witnesses.retain(|&(place, _), _| place != here);
    }

    pub fn place(&self) -> u64 {
        self.memory().place
    }

    pub fn move_to(&self, place: u64) {
        self.memory().place = place;
    }

    pub fn set_fuse(&self, changes: Option<u32>) {
        self.memory().fuse = changes;
    }
}

impl Disk for SimDisk {
    fn run(&self, job: Job) -> Done {
        assert!(!matches!(job, Job::OnDrive(..)), "contract: a start waits for a drive");
        let alive = if matches!(job, Job::Read(_)) { Ok(()) } else { self.memory().burn() };
        alive.map_or_else(Done::Failed, |()| self.media().perform(job))
    }

    fn files(&self) -> Result<Vec<FileInfo>, DiskError> {
        Ok(self.media().list())
    }

    fn tables(&self) -> Arc<dyn Tables> {
        self.media().index.clone()
    }

    fn usage(&self) -> Usage {
        self.media().usage()
    }

    /// The store calls it at each tick.
    fn set_index_cramped(&self, is_cramped: bool) {
        self.media().tick(is_cramped);
    }

    fn folder_number(&self) -> u64 {
        self.media().lineage
    }

    fn drives(&self) -> Vec<Drive> {
        let (bays, media) = (self.bays(), self.media());
        let drive = |(at, (bay, disk)): (usize, (&Bay, &HardDisk))| {
            let (label, capacity_bytes) = (disk.label, bay.capacity_bytes);
            let free_bytes = bay.room_bytes.saturating_sub(disk.used_bytes());
            let mount = bay.mount.clone().map(|id| Mount { id, label, capacity_bytes, free_bytes });
            Drive { path: path_of(at), is_listed: bay.is_listed, mount, busy: Default::default() }
        };
        bays.iter().zip(&media.drives).enumerate().filter(|(_, (bay, _))| bay.is_watched).map(drive).collect()
    }

    fn watch_drive(&self, path: &str, is_wanted: bool) {
        for (at, bay) in self.bays().iter_mut().enumerate() {
            if path_of(at) == path && !bay.is_listed && bay.is_watched != is_wanted {
                (bay.is_watched, bay.mount) = (is_wanted, Err(Absence::Unseen));
            }
        }
    }

    fn witness(&self) -> Option<Witness> {
        let id = (self.place(), self.media().id);
        *self.memory().witnesses.get(&id)?
    }

    fn set_witness(&self, witness: Option<Witness>) -> Result<(), DiskError> {
        let (id, mut memory) = ((self.place(), self.media().id), self.memory());
        memory.burn().map(|()| _ = memory.witnesses.insert(id, witness))
    }
}
