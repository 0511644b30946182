//! One path: looks for a drive there, runs its jobs on threads of its own, and gives it up when it fails.
//!
//! Invariant: only those threads and the probes touch the path, and nobody waits for them.

use super::{
    bad_blocks::BadBlocks,
    claim::Claim,
    folder::DriveFolder,
    jobs::Device,
    queue::{HUNG_TICKS, Reply},
};
use crate::{Config, disk::check_encrypted, errors::if_present, pool::Pool, threads};
use oncekv_storage::disk::{Absence, Drive, DriveJob, Mount, MountId, Purpose};
use parking_lot::Mutex;
use std::{
    io, mem,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, TryRecvError, channel},
    },
    time::{Duration, Instant},
};

/// A drive reorders a few reads to shorten its seeks.
const GETS_AT_ONCE: usize = 4;
/// Between two looks at a path, and two checks of a drive. A check costs a seek or two.
const LOOK_TICKS: u64 = 10;
const CHECK_TICKS: u64 = 20;
/// After a failure, so that a drive that half works doesn't hold up gets again and again.
const REST_TICKS: u64 = 100;
/// A probe may hang on a drive that has since been replaced. Each keeps a thread.
const MOST_PROBES: usize = 3;

pub type Found = Result<Device, Absence>;

pub struct Bay {
    pub path: PathBuf,
    pub is_listed: bool,
    mount: Result<Mounted, Absence>,
    /// On the last drive here that was given a job.
    claim: Option<Claim>,
    /// Each with the tick at which it began.
    probes: Vec<(u64, Receiver<Found>)>,
    ticks: u64,
    look_at: u64,
    earlier_busy: Duration,
}

pub struct Mounted {
    id: MountId,
    pub device: Arc<Device>,
    gets: Pool,
    /// One thread, so that a step is written, or a scan read, with no seek within it.
    others: Pool,
    checks: Pool,
    is_checking: Arc<AtomicBool>,
}

impl Bay {
    pub fn new(path: PathBuf, is_listed: bool) -> Self {
        let (claim, probes, ticks, look_at, earlier_busy) = Default::default();
        Self { path, is_listed, mount: Err(Absence::Unseen), claim, probes, ticks, look_at, earlier_busy }
    }

    /// For a job, which shows that the drive is this node's.
    pub fn claim(&mut self, id: MountId) -> Option<&Mounted> {
        let mounted = self.mount.as_ref().ok().filter(|mounted| mounted.id == id)?;
        self.claim.take_if(|claim| claim.name != mounted.device.name);
        self.claim.get_or_insert_with(|| Claim::new(mounted.device.name));
        Some(mounted)
    }

    pub fn report(&self, limit_bytes: u64) -> Drive {
        let mounted = self.mount.as_ref().map_err(Absence::clone);
        Drive {
            path: self.path.to_string_lossy().into(),
            is_listed: self.is_listed,
            busy: self.earlier_busy + self.mount.as_ref().map_or(Duration::ZERO, |it| it.device.queue.busy()),
            mount: mounted.and_then(|mounted| describe(mounted.id, &mounted.device, limit_bytes)),
        }
    }

    pub fn tick(&mut self, prober: &Arc<Prober>) {
        self.ticks += 1;
        if let Ok(mounted) = &self.mount {
            mounted.tick(self.ticks);
            if let Some(cause) = mounted.device.queue.cause_of_end() {
                tracing::warn!(drive = %self.path.display(), cause, "a drive is away");
                self.earlier_busy += mounted.device.queue.busy();
                self.look_at = self.ticks + if mounted.device.has_moved() { 0 } else { REST_TICKS };
                self.mount = Err(Absence::Failed(cause));
            }
        }
        self.hear_probes();
        if self.mount.is_err() && self.ticks >= self.look_at {
            self.look(prober);
        }
    }

    fn look(&mut self, prober: &Arc<Prober>) {
        if let Some((began, _)) = self.probes.last() {
            if self.ticks - began <= HUNG_TICKS {
                return;
            }
            let absence = Absence::Failed("it does not answer".into());
            if mem::replace(&mut self.mount, Err(absence.clone())).err() != Some(absence) {
                tracing::warn!(drive = %self.path.display(), "a drive does not answer");
            }
        }
        if self.probes.len() < MOST_PROBES {
            let ((sender, found), path, prober) = (channel(), self.path.clone(), prober.clone());
            let is_listed = self.is_listed;
            // Without a thread, the next look tries again.
            if threads::spawn("drive-probe", move || _ = sender.send(prober.probe(&path, is_listed))).is_ok() {
                self.probes.push((self.ticks, found));
            }
        }
        self.look_at = self.ticks + LOOK_TICKS;
    }

    pub fn hear_probes(&mut self) {
        let mut heard = Vec::new();
        self.probes.retain(|(_, found)| found.try_recv().map(|found| heard.push(found)) == Err(TryRecvError::Empty));
        for found in heard {
            // A probe that hangs keeps the lock, and so fails the later ones.
            if self.mount.is_ok() || (matches!(found, Err(Absence::Failed(_))) && !self.probes.is_empty()) {
                continue;
            }
            let failed = |error: io::Error| Absence::Failed(error.to_string());
            let mount = found.and_then(|device| Mounted::new(device).map_err(failed));
            let drive = self.path.display();
            match &mount {
                Ok(_) => tracing::info!(%drive, "found a drive"),
                Err(absence) if self.mount.as_ref().err() == Some(absence) => {}
                Err(Absence::Failed(cause)) => tracing::warn!(%drive, cause, "a drive can't be used"),
                Err(_) => tracing::warn!(%drive, "no drive's label is there; mount it, or run `oncekv init --drive`"),
            }
            self.mount = mount;
        }
    }
}

impl Mounted {
    fn new(device: Device) -> io::Result<Self> {
        Ok(Self {
            id: device.mount,
            device: device.into(),
            gets: Pool::new("drive-get", GETS_AT_ONCE)?,
            others: Pool::new("drive-work", 1)?,
            checks: Pool::new("drive-check", 1)?,
            is_checking: Arc::default(),
        })
    }

    pub fn submit(&self, job: DriveJob, reply: Reply) {
        let is_get = matches!(job, DriveJob::Read { purpose: Purpose::Get, .. });
        let (pool, reads_ahead) = match job {
            _ if is_get => (&self.gets, false),
            DriveJob::Check => (&self.checks, false),
            _ => (&self.others, true),
        };
        if let Some(number) = self.device.queue.admit(is_get, reply) {
            let device = self.device.clone();
            pool.spawn(move || {
                device.queue.finish(number, device.run(job));
                if reads_ahead {
                    device.read_ahead_while_idle();
                }
            });
        }
    }

    fn tick(&self, ticks: u64) {
        self.device.queue.tick();
        self.device.ahead.lock().expire(Instant::now());
        if ticks.is_multiple_of(CHECK_TICKS) && !self.is_checking.swap(true, Relaxed) {
            let (device, is_checking) = (self.device.clone(), self.is_checking.clone());
            self.checks.spawn(move || {
                let _has_ended_the_mount = device.check().and_then(|()| device.measure());
                is_checking.store(false, Relaxed);
            });
        }
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        self.device.queue.end("the node has let go of it".into());
    }
}

fn new_mount_id() -> MountId {
    static LAST: AtomicU64 = AtomicU64::new(0);
    MountId(LAST.fetch_add(1, Relaxed) + 1)
}

pub fn describe(id: MountId, device: &Device, limit_bytes: u64) -> Result<Mount, Absence> {
    let (label, space) = (*device.label.lock(), *device.space.lock());
    let mount =
        Mount { id, label, capacity_bytes: space.capacity_bytes.min(limit_bytes), free_bytes: space.free_bytes };
    device.queue.cause_of_end().map_or(Ok(mount), |cause| Err(Absence::Failed(cause)))
}

#[derive(Default)]
pub struct Prober {
    /// `None` for a node that is stopped.
    pub config: Option<Config>,
    pub bad_blocks: Arc<Mutex<BadBlocks>>,
}

impl Prober {
    /// It writes nothing, and only a drive that `is_listed` is ever written to.
    pub fn probe(&self, path: &Path, is_listed: bool) -> Found {
        let probe = || -> anyhow::Result<_> {
            let Some(folder) = if_present(DriveFolder::open(path))? else { return Ok(None) };
            // An earlier mount keeps the lock while any of its operations hangs. So no late write can follow a new listing.
            folder.lock()?;
            let Some(label) = folder.label_on_device()? else { return Ok(None) };
            self.config.iter().try_for_each(|config| check_encrypted(config, path))?;
            folder.unlock()?;
            Ok(Some(Device::new(new_mount_id(), folder, label, is_listed, self)?))
        };
        probe().map_err(|error| Absence::Failed(format!("{error:#}")))?.ok_or(Absence::Unlabelled)
    }
}
