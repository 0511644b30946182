//! What the kernel says that the store cost: bytes written to its devices, CPU time and memory.

use anyhow::{Context, Result};
use rustix::fs::{major, minor, syncfs};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::PathBuf,
};

const SECTOR_BYTES: u64 = 512;

pub struct Probe {
    /// A folder on each device.
    disks: BTreeMap<u64, File>,
    pids: Vec<u32>,
}

fn number(text: &str, index: usize) -> Option<u64> {
    text.split_ascii_whitespace().nth(index)?.parse().ok()
}

impl Probe {
    pub fn new(folders: &[PathBuf], pids: &[u32]) -> Result<Self> {
        let mut probe = Self { disks: BTreeMap::new(), pids: pids.into() };
        for path in folders {
            let folder = File::open(path).with_context(|| format!("--disk {}", path.display()))?;
            probe.disks.insert(folder.metadata()?.dev(), folder);
            probe.written_bytes().with_context(|| format!("--disk {} is not on a block device", path.display()))?;
        }
        anyhow::ensure!(pids.is_empty() || probe.cpu_seconds().is_some(), "--pid: no such process");
        Ok(probe)
    }

    /// So that the count includes what the file systems were holding back.
    pub fn sync(&self) -> Result<()> {
        Ok(self.disks.values().try_for_each(syncfs)?)
    }

    /// Over all the devices. `None` if there are none.
    pub fn written_bytes(&self) -> Option<u64> {
        let written = |&device| {
            let stat = fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device))).ok()?;
            Some(number(&stat, 6)? * SECTOR_BYTES)
        };
        self.disks.keys().map(written).sum::<Option<u64>>().filter(|_| !self.disks.is_empty())
    }

    /// Over all the processes. `None` if there are none, or one has ended.
    pub fn cpu_seconds(&self) -> Option<f64> {
        let ticks = |pid| {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
            let (_, after_name) = stat.rsplit_once(')')?;
            Some(number(after_name, 11)? + number(after_name, 12)?)
        };
        let ticks = self.pids.iter().map(ticks).sum::<Option<u64>>().filter(|_| !self.pids.is_empty())?;
        Some(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
    }

    /// Of the largest process, since it started.
    pub fn peak_memory_bytes(&self) -> Option<u64> {
        let peak = |pid| {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
            Some(number(status.lines().find(|line| line.starts_with("VmHWM:"))?, 1)? * 1024)
        };
        self.pids.iter().filter_map(peak).max()
    }
}
