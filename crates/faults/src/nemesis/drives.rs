//! Faults of the drives beside a node's flash, and the values that lie on those throughout a trial.

use super::Fault;
use crate::{
    cluster::{
        drives::{self, FLASH_MIB},
        files::{self, Harm},
        name,
    },
    scenarios::puts,
    trial::Trial,
};
use anyhow::{Context, Result, ensure};
use oncekv_service::{ClusterStatus, NodeStatus};
use oncekv_types::{DriveMetrics, DriveProblem, DriveState, REPLICAS};
use rand::{RngExt, seq::IndexedRandom};
use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

const COLD: &str = "cold/";
/// Smaller than many of the clients' values, so that those move too.
const COLD_BYTES: usize = 256 << 10;
/// By then a status shows what has been done.
const STATUS_LAG: Duration = Duration::from_secs(6);

fn drives_of(node: &NodeStatus) -> &[DriveMetrics] {
    node.metrics.disk.drives()
}

impl Trial {
    fn cold_count(&self) -> usize {
        ((FLASH_MIB as usize) << 20) / COLD_BYTES * self.cluster.all().len() / REPLICAS
    }

    /// Of the values that the trial began with.
    pub(crate) fn cold_bytes(&self) -> u64 {
        if self.cluster.bench().drives { (self.cold_count() * COLD_BYTES) as u64 } else { 0 }
    }

    /// Puts as much as all the flash could hold.
    pub(crate) fn put_cold_values(&mut self) -> Result<()> {
        self.client.must_write_all(&puts(COLD, self.cold_count(), COLD_BYTES))?;
        let live_bytes = |status: ClusterStatus| status.nodes.iter().flat_map(drives_of).map(|it| it.live_bytes).sum();
        let moved_bytes: u64 = self.until(|client| {
            Some(live_bytes(client.healthy()?)).filter(|&bytes| bytes > 0).context("no value is on a drive")
        })?;
        self.say(format_args!("{} MiB are on drives", moved_bytes >> 20));
        Ok(())
    }

    pub(crate) fn read_cold_values(&mut self) -> Result<()> {
        self.client.must_scan(COLD).map(drop)
    }

    /// What the status tells an operator to do, after a node has lost its flash.
    pub(crate) fn erase_foreign_drives(&mut self) {
        if !self.cluster.bench().drives || self.erased_at.is_some_and(|at| at.elapsed() < STATUS_LAG) {
            return;
        }
        let Ok(status) = self.client.status() else { return };
        let drives = status.nodes.iter().filter(|node| node.up).flat_map(drives_of);
        for drive in drives.filter(|drive| drive.problem == Some(DriveProblem::Foreign)) {
            let path = Path::new(&drive.path);
            for node in self.cluster.all().filter(|&node| self.cluster.drives(node).iter().any(|own| own == path)) {
                let outcome = self.cluster.label_drive(node, path);
                self.say(format_args!("  erase {}, which is another folder's: {outcome:?}", drive.path));
                self.erased_at = Some(Instant::now());
            }
        }
    }

    fn any_drive(&mut self, node: usize) -> PathBuf {
        self.cluster.drives(node).choose(&mut self.rng).expect("the bench has drives").clone()
    }

    pub(super) fn strike_drive(&mut self, fault: Fault, node: usize) -> Result<()> {
        let drive = self.any_drive(node);
        let is_stopped = fault == Fault::OldDrive || (fault != Fault::HangDrive && self.rng.random_bool(0.3));
        self.say(format_args!("  {}", drive.display()));
        let old = drive.with_extension("old");
        if fault == Fault::OldDrive && (!old.exists() || self.rng.random()) {
            self.crash(&[node], false)?;
            files::copy(&drive, &old)?;
            self.cluster.start(node)?;
            self.wait(Duration::from_secs(3))?;
        }
        if is_stopped {
            self.crash(&[node], false)?;
        }
        let restart = |trial: &mut Self| if is_stopped { trial.revive(&[node]) } else { Ok(()) };
        match fault {
            Fault::HangDrive => {
                let end = drives::hang(&drive)?;
                self.do_without(node, &drive)?;
                end()
            }
            Fault::UnmountDrive => {
                let aside = drives::unmount(&drive)?;
                restart(self)?;
                self.do_without(node, &drive)?;
                ensure!(fs::read_dir(&drive)?.next().is_none(), "the empty mount point has been written to");
                Ok(fs::rename(aside, drive)?)
            }
            Fault::SwapDrive => {
                fs::remove_dir_all(drives::unmount(&drive)?)?;
                self.cluster.label_drive(node, &drive)?;
                restart(self)?;
                self.wait(STATUS_LAG)
            }
            Fault::OldDrive => files::copy(&old, &drive).and_then(|()| restart(self)),
            Fault::DamageDrive => {
                let harm = *Harm::ALL.choose(&mut self.rng).expect("there are some");
                // The node may remove the file just then.
                let told = files::harm(&drive, files::Part::Values, harm, &mut self.rng);
                self.say(format_args!("  {told:?}"));
                restart(self)
            }
            Fault::ExchangeDrives => {
                let [one, other] = &self.cluster.drives(node)[..] else { unreachable!("each node has two") };
                let aside = drives::unmount(one)?;
                fs::rename(other, one)?;
                fs::rename(aside, other)?;
                restart(self)
            }
            _ => unreachable!("{fault:?} is no drive's fault"),
        }
    }

    /// The status must show that the drive is missing, and its node must give cold values all the same.
    fn do_without(&mut self, node: usize, drive: &Path) -> Result<()> {
        self.cluster.network.heal();
        self.until(|client| {
            let status = client.status()?;
            let is_missing = |it: &DriveMetrics| Path::new(&it.path) == drive && it.state != DriveState::Up;
            ensure!(status.nodes.iter().flat_map(drives_of).any(is_missing), "{} misses no drive", name(node));
            ensure!(status.health != oncekv_service::Health::Healthy, "the status is healthy");
            Ok(())
        })?;
        let count = self.cold_count();
        for _ in 0..8 {
            let key = format!("{COLD}{:04}", self.rng.random_range(0..count));
            self.client.at(node).must_get(&key)?;
        }
        self.linger()
    }
}
