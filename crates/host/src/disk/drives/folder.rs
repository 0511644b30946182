//! One drive's folder: its label and its files. Every call may hang with the device.
//!
//! Invariant: files are reached only through the open folder, never by its path. So once a drive is unmounted, nothing
//! can land on the file system beneath it.

use super::claim::DriveName;
use crate::{
    errors::{if_present, patiently},
    files::{Depth, real},
    threads,
    twin::Twin,
};
use oncekv_storage::disk::{FileId, FileInfo, Label};
use oncekv_types::{Format, format};
use rustix::fs::OFlags;
use std::{
    ffi::OsString,
    fs::{self, File, Metadata, OpenOptions, TryLockError},
    io::{self, ErrorKind},
    ops::Deref,
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    time::SystemTime,
};

pub struct DriveFolder {
    pub path: PathBuf,
    handle: Handle,
    /// Leads to the open folder, wherever that is.
    through: PathBuf,
    label: Twin,
}

/// To close the last handle of a file system that was unmounted is to wait for its device. So another thread does that.
struct Handle(Option<File>);

impl Deref for Handle {
    type Target = File;

    fn deref(&self) -> &File {
        self.0.as_ref().expect("it has yet to be dropped")
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let _closing_unlocks_it_too = self.unlock();
        let file = self.0.take();
        let _or_it_closes_here = threads::spawn("drive-close", move || drop(file));
    }
}

#[derive(Clone, Copy, Default)]
pub struct Space {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
}

impl DriveFolder {
    pub fn open(path: &Path) -> io::Result<Self> {
        let handle = patiently(|| File::options().read(true).custom_flags(OFlags::DIRECTORY.bits() as i32).open(path))?;
        let through = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
        Ok(Self {
            path: path.into(),
            handle: Handle(Some(handle)),
            label: Twin::new(real(), &through, "label"),
            through,
        })
    }

    /// It lasts until the folder is dropped, and so until the last operation on it has ended.
    pub fn lock(&self) -> io::Result<()> {
        self.handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(ErrorKind::WouldBlock, "a running node has it, or an operation on it has yet to end")
            }
            TryLockError::Error(error) => error,
        })
    }

    pub fn unlock(&self) -> io::Result<()> {
        self.handle.unlock()
    }

    pub fn name(&self, label: &Label) -> io::Result<DriveName> {
        Ok(DriveName { label_id: label.id, inode: self.handle.metadata()?.ino() })
    }

    pub fn label(&self) -> io::Result<Option<Label>> {
        self.label.read()?.as_deref().map(decode).transpose()
    }

    /// Fails if only the page cache gives it.
    pub fn label_on_device(&self) -> io::Result<Option<Label>> {
        match self.label()? {
            Some(_) if !self.label.is_within_reach() => Err(io::Error::other("its device fails reads")),
            label => Ok(label),
        }
    }

    pub fn set_label(&self, label: &Label) -> io::Result<()> {
        self.label.write(&encode(label))
    }

    /// Whether the device itself, and not the page cache, gives both copies of this label.
    pub fn has_whole(&self, label: &Label) -> bool {
        self.label.holds(&encode(label), Depth::Device)
    }

    /// Whether the path still leads here.
    pub fn is_mounted(&self) -> io::Result<bool> {
        leads_to(&self.path, &self.handle)
    }

    /// The capacity leaves out what the file system keeps back.
    pub fn space(&self) -> io::Result<Space> {
        #[cfg(feature = "phantom")]
        if crate::disk::phantom::is_enabled() {
            return Ok(Space { capacity_bytes: 1 << 50, free_bytes: 1 << 50 });
        }
        let space = rustix::fs::fstatvfs(&*self.handle)?;
        let blocks = space.f_blocks.saturating_sub(space.f_bfree.saturating_sub(space.f_bavail));
        Ok(Space { capacity_bytes: blocks * space.f_frsize, free_bytes: space.f_bavail * space.f_frsize })
    }

    /// All that it holds but the label, and what a new file system has.
    pub fn names(&self) -> io::Result<Vec<OsString>> {
        let mut names = real().list(&self.through)?;
        names.retain(|name| name != "lost+found" && !self.label.owns(&self.through.join(name)));
        names.sort_unstable();
        Ok(names)
    }

    /// When a name was last added or removed.
    pub fn changed_at(&self) -> io::Result<SystemTime> {
        self.handle.metadata()?.modified()
    }

    pub fn info(&self, file: FileId) -> io::Result<FileInfo> {
        let metadata = patiently(|| fs::metadata(self.path_of(file)))?;
        Ok(FileInfo { file, len_bytes: metadata.len(), backed_bytes: (metadata.blocks() * 512).min(metadata.len()) })
    }

    /// No handle is kept between jobs. Opening costs a thousandth of a seek, and finds what a restart would.
    pub fn to_read(&self, file: FileId) -> io::Result<File> {
        patiently(|| direct().open(self.path_of(file)))
    }

    pub fn to_change(&self, file: FileId, is_new: bool) -> io::Result<File> {
        patiently(|| direct().write(true).create_new(is_new).mode(0o600).open(self.path_of(file)))
    }

    /// Whether a restart would find the file that was changed through this handle.
    pub fn is_named(&self, file: FileId, handle: &File) -> io::Result<bool> {
        leads_to(&self.path_of(file), handle)
    }

    pub fn remove(&self, file: FileId) -> io::Result<()> {
        if_present(patiently(|| fs::remove_file(self.path_of(file)))).map(drop)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn path_of(&self, file: FileId) -> PathBuf {
        self.through.join(file.to_string())
    }
}

/// The file of values that has this name on a drive, if any may.
pub fn cold_file(name: &OsString) -> Option<FileId> {
    name.to_str().and_then(FileId::from_name).filter(|file| file.segment().is_some_and(|id| id.is_cold()))
}

/// The format's number comes first, and by itself, so that any release can read it.
fn encode(label: &Label) -> Vec<u8> {
    [format::encode(&Format::SEVENTH), format::encode(label)].concat()
}

fn decode(bytes: &[u8]) -> io::Result<Label> {
    let format: Format = format::decode(bytes).map_err(io::Error::other)?;
    if format > Format::NEWEST {
        return Err(io::Error::other(format!("its label is in format {format}, which this release lacks")));
    }
    format::decode(&bytes[minicbor::len(format)..]).map_err(io::Error::other)
}

fn direct() -> OpenOptions {
    let mut options = File::options();
    options.read(true).custom_flags(OFlags::DIRECT.bits() as i32);
    options
}

fn leads_to(path: &Path, handle: &File) -> io::Result<bool> {
    let inode = |metadata: Metadata| (metadata.dev(), metadata.ino());
    Ok(if_present(patiently(|| fs::metadata(path)))?.map(inode) == Some(inode(handle.metadata()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_begins_with_its_format_and_a_later_one_is_refused() {
        let mut bytes = encode(&Label::blank(9));
        assert_eq!(bytes, [7, 0x81, 9]);
        assert_eq!(decode(&bytes).unwrap(), Label::blank(9));
        bytes[0] = 23;
        assert!(decode(&bytes).unwrap_err().to_string().contains("format 23"));
    }
}
