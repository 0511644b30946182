//! Keeps the [`Witness`] in the machine's memory: it outlives a killed process, but no reboot, and no copy of the
//! disk can bring it back. It is named by the disk's id, so an old copy of the disk meets the newer witness.

use crate::{
    errors::io_error,
    seal::{seal, unseal},
};
use minicbor::{CborLen, Decode, Encode};
use oncekv_storage::disk::{DiskError, Witness};
use rustix::{fs::OFlags, process::geteuid};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::PathBuf,
};

/// Drawn at random when a folder is first used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct DiskId(#[n(0)] pub u128);

pub struct WitnessFile {
    path: PathBuf,
    file: File,
}

impl WitnessFile {
    pub fn open(disk: DiskId) -> Result<Self, DiskError> {
        let path = PathBuf::from(format!("/dev/shm/oncekv-{:032x}", disk.0));
        let open = || {
            let mut options = File::options();
            options.write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
            let file = options.open(&path)?;
            let is_ours = file.metadata()?.uid() == geteuid().as_raw();
            if is_ours { Ok(file) } else { Err(io::Error::other("it belongs to another user; remove it")) }
        };
        Ok(Self { file: open().map_err(|error| io_error(path.display(), error))?, path })
    }

    pub fn get(&self) -> Option<Witness> {
        unseal(&fs::read(&self.path).ok()?)?
    }

    pub fn set(&self, witness: Option<Witness>) -> Result<(), DiskError> {
        let written = self.file.write_all_at(&seal(&witness), 0);
        written.map_err(|error| DiskError::Io(format!("{}: {error}", self.path.display())))
    }
}
