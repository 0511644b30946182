//! Keeps the [`Witness`] in the machine's memory: it outlives a killed process, but no reboot, and no copy of the
//! disk can bring it back. It is named by the disk's id, so an old copy of the disk meets the newer witness.
//!
//! A node can do without one: its next start then counts as a reboot. What it must never leave is one that lags.
//!
//! A second record follows it, with when the machine had booted by the time of day. That shows if the clock has been set
//! back since, which would make an absence seem shorter than it was.

use crate::{
    errors::io_error,
    seal::{PREFIX_BYTES, body, seal},
    uptime::booted_at_unix_ms,
};
use anyhow::Context;
use minicbor::{CborLen, Decode, Encode};
use oncekv_storage::disk::{DiskError, Witness};
use oncekv_types::{format, hash_bytes};
use parking_lot::Mutex;
use rustix::{fs::OFlags, process::geteuid};
use std::{
    fs::{File, OpenOptions},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Once,
    time::UNIX_EPOCH,
};

/// The two clocks are not read at the same instant.
const LEAST_STEP_MS: u64 = 1000;
const FOLDER_VARIABLE: &str = "ONCEKV_WITNESS_DIR";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const FLAGS: i32 = OFlags::NOFOLLOW.union(OFlags::NONBLOCK).bits() as i32;

/// Drawn at random when a folder is first used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct DiskId(#[n(0)] pub u128);

pub struct WitnessFile {
    path: PathBuf,
    /// Locked, so that two copies of one folder can't both go on from it.
    file: Mutex<Option<File>>,
    warning: Once,
}

pub fn path_of(disk: DiskId) -> PathBuf {
    folder().join(format!("oncekv-{:032x}", disk.0))
}

pub fn folder() -> PathBuf {
    chosen_folder().unwrap_or("/dev/shm".into())
}

/// For a file in that folder, to which all users can write.
pub fn options() -> OpenOptions {
    let mut options = File::options();
    options.read(true).mode(0o600).custom_flags(FLAGS);
    options
}

/// Stands for where witnesses are kept. If this changes, one may have been left behind. A needless change only delays a vouch.
pub fn place(host: &str) -> u64 {
    let hostname = std::fs::read("/proc/sys/kernel/hostname").unwrap_or_default();
    let folder = path_of(DiskId(0));
    [host.as_bytes(), &hostname, folder.as_os_str().as_encoded_bytes()].into_iter().fold(0, hash_bytes)
}

/// It is not among the settings, since `inspect` needs it too, and has none.
fn chosen_folder() -> Option<PathBuf> {
    std::env::var_os(FOLDER_VARIABLE).map(PathBuf::from)
}

/// A witness on a disk would outlive a reboot, and could come back with an old copy of the node's folder.
pub fn check_witness_folder() -> anyhow::Result<()> {
    let Some(folder) = chosen_folder() else { return Ok(()) };
    let named = || format!("{FOLDER_VARIABLE}: {}", folder.display());
    let is_in_memory = rustix::fs::statfs(&folder).with_context(named)?.f_type == TMPFS_MAGIC;
    anyhow::ensure!(is_in_memory, "{} must be on a tmpfs, which a reboot empties", named());
    Ok(())
}

fn claim(path: &Path) -> io::Result<File> {
    let file = options().write(true).create(true).open(path)?;
    if file.metadata()?.uid() != geteuid().as_raw() {
        return Err(io::Error::other("it belongs to another user"));
    }
    file.try_lock().map_err(|_| io::Error::other("a process with a copy of this folder is using it"))?;
    Ok(file)
}

impl WitnessFile {
    pub fn open(disk: DiskId) -> Self {
        Self::at(path_of(disk))
    }

    /// For any user, and it leaves nothing behind that could keep a node from its witness.
    pub fn peek(disk: DiskId) -> Option<Witness> {
        let file = options().open(path_of(disk)).ok();
        Self { file: file.into(), path: path_of(disk), warning: Once::new() }.get()
    }

    fn at(path: PathBuf) -> Self {
        Self { file: Mutex::new(claim(&path).ok()), path, warning: Once::new() }
    }

    pub fn get(&self) -> Option<Witness> {
        let bytes = self.bytes()?;
        let first = body(&bytes)?;
        let witness = format::decode::<Option<Witness>>(first).ok()??;
        let booted_at =
            body(&bytes[PREFIX_BYTES + first.len()..]).and_then(|second| format::decode::<i64>(second).ok());
        let step_ms = booted_at.and_then(|then| u64::try_from(then - booted_at_unix_ms()).ok());
        let set_back_ms = step_ms.filter(|&ms| ms >= LEAST_STEP_MS).unwrap_or(0);
        Some(Witness {
            present_at_unix_ms: witness.present_at_unix_ms.map(|ms| ms.saturating_sub(set_back_ms)),
            ..witness
        })
    }

    /// The record, not yet decoded.
    pub fn body(&self) -> Option<Vec<u8>> {
        body(&self.bytes()?).map(<[u8]>::to_vec)
    }

    fn bytes(&self) -> Option<Vec<u8>> {
        let (file, mut bytes) = (self.file.lock(), Vec::new());
        let mut file = file.as_ref()?;
        io::Seek::rewind(&mut file).and_then(|()| file.read_to_end(&mut bytes)).ok()?;
        Some(bytes)
    }

    pub fn written_at_unix_ms(&self) -> Option<u64> {
        let written = self.file.lock().as_ref()?.metadata().ok()?.modified().ok()?;
        Some(written.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
    }

    /// Fails only if an older witness can be neither replaced nor emptied.
    pub fn set(&self, witness: Option<Witness>) -> Result<(), DiskError> {
        let mut held = self.file.lock();
        // systemd removes a user's files from /dev/shm when that user logs out.
        held.take_if(|file| file.metadata().is_ok_and(|found| found.nlink() == 0));
        let written = held.take().map_or_else(|| claim(&self.path), Ok);
        let records = [seal(&witness), seal(&booted_at_unix_ms())].concat();
        let Err(error) = written.and_then(|file| held.insert(file).write_all_at(&records, 0)) else {
            return Ok(());
        };
        self.warning.call_once(|| {
            let path = self.path.display();
            tracing::warn!(%path, %error, "can't keep a witness; until it can, a restart of this node counts as a reboot")
        });
        held.iter().try_for_each(|file| file.set_len(0)).map_err(|error| io_error(self.path.display(), error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::Epoch;

    fn witness(batch: u64) -> Option<Witness> {
        Some(Witness {
            epoch: Epoch(7),
            batch,
            checkpoint: 1,
            present_at_unix_ms: None,
            furthest_batch: None,
            presence: None,
        })
    }

    #[test]
    fn a_node_runs_without_a_place_for_it_and_keeps_it_again_once_there_is_one() {
        let root = tempfile::tempdir().unwrap();
        let (folder, path) = (root.path().join("shm"), root.path().join("shm/witness"));
        let file = WitnessFile::at(path.clone());
        file.set(witness(1)).unwrap();
        assert_eq!(file.get(), None);

        std::fs::create_dir(folder).unwrap();
        file.set(witness(2)).unwrap();
        std::fs::remove_file(&path).unwrap();
        file.set(witness(3)).unwrap();
        drop(file);
        assert_eq!(WitnessFile::at(path).get(), witness(3));
    }

    #[test]
    fn setting_the_clock_back_does_not_shorten_an_absence() {
        let root = tempfile::tempdir().unwrap();
        let (path, hour_ms) = (root.path().join("witness"), 3_600_000);
        let noted = witness(1).map(|witness| Witness { present_at_unix_ms: Some(10 * hour_ms), ..witness });
        std::fs::write(&path, [seal(&noted), seal(&(booted_at_unix_ms() + 2 * hour_ms as i64))].concat()).unwrap();
        let present_at = WitnessFile::at(path).get().unwrap().present_at_unix_ms.unwrap();
        assert!(present_at.abs_diff(8 * hour_ms) < hour_ms / 2, "{present_at}");
    }

    #[test]
    fn only_one_of_two_running_copies_has_it() {
        let root = tempfile::tempdir().unwrap();
        let first = WitnessFile::at(root.path().join("witness"));
        first.set(witness(1)).unwrap();
        let second = WitnessFile::at(root.path().join("witness"));
        assert_eq!(second.get(), None);
        second.set(witness(9)).unwrap();
        assert_eq!(first.get(), witness(1));
    }
}
