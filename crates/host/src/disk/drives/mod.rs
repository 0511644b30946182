//! The hard disks beside a node's flash. Storage decides whose each is, and what it should hold.
//!
//! Invariant: no call here waits for a drive, and every job is answered within seconds, even if its drive hangs.
//!
//! | File | Its job |
//! |---|---|
//! | `bay` | Watches one path, and has the threads of the drive there |
//! | `queue`, `bad_blocks` | Deadlines, and gets before other work |
//! | `jobs`, `ahead` | Reads and writes, and reading ahead |
//! | `folder`, `census`, `init`, `claim` | The label, the files, and who has them |

mod ahead;
mod bad_blocks;
mod bay;
mod census;
mod claim;
mod folder;
mod init;
mod jobs;
mod queue;
mod stopped;

pub use init::init_drive;
pub(super) use stopped::StoppedDrives;

use crate::{Config, threads};
use bay::{Bay, Prober};
use oncekv_storage::disk::{Absence, DiskError, Done, Drive, DriveJob, MountId};
use parking_lot::Mutex;
use queue::TICK;
use std::{
    io,
    sync::{Arc, Weak, mpsc::channel},
    thread::sleep,
    time::{Duration, Instant},
};

/// Without any path it has no thread.
pub struct Drives {
    shared: Arc<Shared>,
    limit_bytes: u64,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    prober: Arc<Prober>,
}

#[derive(Default)]
struct State {
    bays: Vec<Bay>,
    is_ticking: bool,
    is_closed: bool,
}

impl Default for Drives {
    fn default() -> Self {
        Self { shared: Arc::default(), limit_bytes: u64::MAX }
    }
}

impl Drives {
    pub fn open(config: &Config) -> io::Result<Self> {
        let prober = Prober { config: Some(config.clone()), ..Prober::default() }.into();
        let limit_bytes = config.storage.drive_capacity.map_or(u64::MAX, |size| size.0);
        let drives = Self { shared: Shared { prober, state: Mutex::default() }.into(), limit_bytes };
        config.drives.iter().try_for_each(|path| drives.add(Bay::new(path.clone(), true)))?;
        Ok(drives)
    }

    fn add(&self, mut bay: Bay) -> io::Result<()> {
        let mut state = self.shared.state.lock();
        if state.is_closed || state.bays.iter().any(|other| other.path == bay.path) {
            return Ok(());
        }
        if !state.is_ticking {
            let shared = Arc::downgrade(&self.shared);
            threads::spawn("drives", move || keep_ticking(&shared))?;
            state.is_ticking = true;
        }
        bay.tick(&self.shared.prober);
        state.bays.push(bay);
        Ok(())
    }

    pub fn watch(&self, path: &str, is_wanted: bool) {
        if !is_wanted {
            self.shared.state.lock().bays.retain(|bay| bay.is_listed || bay.path != *path);
        } else if let Err(error) = self.add(Bay::new(path.into(), false)) {
            tracing::warn!(drive = path, %error, "a drive that is off the list can't be looked for");
        }
    }

    pub fn report(&self) -> Vec<Drive> {
        let report = |bay: &mut Bay| {
            bay.hear_probes();
            bay.report(self.limit_bytes)
        };
        self.shared.state.lock().bays.iter_mut().map(report).collect()
    }

    /// The capacities of those that are found within this time.
    pub fn capacities_within(&self, patience: Duration) -> Vec<u64> {
        let began = Instant::now();
        while began.elapsed() < patience && self.report().iter().any(|drive| drive.mount == Err(Absence::Unseen)) {
            sleep(TICK / 20);
        }
        self.report().into_iter().filter_map(|drive| Some(drive.mount.ok()?.capacity_bytes)).collect()
    }

    /// `finished` must not call back in here.
    pub fn submit(&self, mount: MountId, job: DriveJob, finished: impl FnOnce(Done) + Send + 'static) {
        match self.shared.state.lock().bays.iter_mut().find_map(|bay| bay.claim(mount)) {
            Some(mounted) => mounted.submit(job, Box::new(finished)),
            None => finished(Done::Failed(DiskError::Away("its mount has ended".into()))),
        }
    }

    pub fn run(&self, mount: MountId, job: DriveJob) -> Done {
        let (sender, done) = channel();
        self.submit(mount, job, move |done| _ = sender.send(done));
        done.recv().expect("every job is answered")
    }

    /// An operation that is under way may end later, and keeps its drive locked until then.
    pub fn close(&self) {
        let mut state = self.shared.state.lock();
        state.is_closed = true;
        state.bays.clear();
    }
}

fn keep_ticking(shared: &Weak<Shared>) {
    loop {
        sleep(TICK);
        let Some(shared) = shared.upgrade() else { return };
        shared.state.lock().bays.iter_mut().for_each(|bay| bay.tick(&shared.prober));
    }
}
