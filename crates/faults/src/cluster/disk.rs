//! A real file system of one node's own, on a loop device over a [`Device`]. It needs root.

use super::device::Device;
use crate::{DEADLINE, eventually, output_of};
use anyhow::{Context, Result, ensure};
use std::{
    cell::Cell,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

/// Above the capacity of any trial's node. Only what is written takes memory.
const SIZE_BYTES: usize = 1280 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FileSystem {
    Ext4,
    Xfs,
}

/// It holds up a device's reads and not its writes, which nothing below a loop device can.
const READ_THROTTLE: &str = "/sys/fs/cgroup/blkio/blkio.throttle.read_bps_device";

/// Until it is dropped, a disk gives one byte a second.
pub struct HungReads {
    device: String,
}

impl HungReads {
    pub fn are_possible() -> bool {
        Path::new(READ_THROTTLE).exists()
    }
}

impl Drop for HungReads {
    fn drop(&mut self) {
        if let Err(error) = fs::write(READ_THROTTLE, format!("{} 0", self.device)) {
            eprintln!("the reads of device {} still hang: {error}", self.device);
        }
    }
}

pub struct Disk {
    pub device: Device,
    image: PathBuf,
    pub folder: PathBuf,
    mounted: Cell<bool>,
}

impl Disk {
    pub fn make(folder: &Path, file_system: FileSystem) -> Result<Self> {
        let image = folder.with_extension("device");
        let device = Device::appear_at(&image, SIZE_BYTES).context("disks need root")?;
        let (program, options): (_, &[_]) = match file_system {
            FileSystem::Ext4 => ("mkfs.ext4", &["-F", "-m0", "-Enodiscard,lazy_itable_init=0"]),
            FileSystem::Xfs => ("mkfs.xfs", &["-K", "-dfile", "-ssize=512", "-dsize=1280m"]),
        };
        output_of(Command::new(program).arg("-q").args(options).arg(&image))?;
        fs::create_dir(folder)?;
        let disk = Self { device, image, folder: folder.into(), mounted: false.into() };
        disk.mount()?;
        Ok(disk)
    }

    /// `mount` takes a free loop device, which `umount` gives back.
    fn mount(&self) -> Result<()> {
        output_of(Command::new("mount").arg("-oloop").arg(&self.image).arg(&self.folder))?;
        self.mounted.set(true);
        Ok(())
    }

    fn unmount(&self) -> Result<()> {
        // The kernel may hold a dead process's files a little longer.
        if self.mounted.replace(false) {
            eventually(DEADLINE, || output_of(Command::new("umount").arg(&self.folder)))?;
        }
        // A loop device that is still there would be used again, with its cache.
        eventually(DEADLINE, || {
            let devices = output_of(Command::new("losetup").arg("--associated").arg(&self.image))?;
            ensure!(devices.is_empty(), "a mount namespace that was made meanwhile may hold {devices}");
            Ok(())
        })
    }

    pub fn hang_reads(&self) -> Result<HungReads> {
        let number = rustix::fs::stat(&self.folder)?.st_dev;
        ensure!(self.mounted.get(), "{} is not mounted", self.folder.display());
        let device = format!("{}:{}", rustix::fs::major(number), rustix::fs::minor(number));
        fs::write(READ_THROTTLE, format!("{device} 1")).context("this needs the blkio controller of cgroup v1")?;
        Ok(HungReads { device })
    }

    /// After the device has lost power: forgets all that the kernel had cached, and has the file system recover.
    pub fn reboot(&self) -> Result<()> {
        self.unmount()?;
        self.device.power_on();
        self.mount()
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if let Err(error) = self.unmount() {
            eprintln!("{} is still mounted: {error:#}", self.folder.display());
        }
    }
}
