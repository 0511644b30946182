//! Where a download goes. A file that is there stays as it is until the new one is whole, and then gives way to it.

use anyhow::Result;
use oncekv_client::Download;
use oncekv_command::unless_interrupted;
use rustix::{
    fs::{Access, AtFlags, FileType, Mode, OFlags, accessat, fchmod, openat, renameat, statat, unlinkat},
    io::Errno,
};
use std::{
    ffi::{OsStr, OsString},
    fs::{self, File},
    io::{self, Write},
    os::{fd::OwnedFd, unix::fs::fchown},
    path::Path,
};

/// These lead to what a process has open, which a new file would not replace.
const STREAMS: [&str; 4] = ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"];

/// A new file, under a hidden name until it is finished. Dropping it deletes it.
pub struct NewFile {
    folder: OwnedFd,
    name: OsString,
    hidden_name: Option<String>,
    replaces: bool,
    pub file: File,
}

impl NewFile {
    /// It will replace only a regular file that we may write, whose permissions it gets, and its owner if we may say so.
    pub fn begin(folder: OwnedFd, name: &OsStr) -> io::Result<Self> {
        let old = match statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => None,
            Ok(old) if FileType::from_raw_mode(old.st_mode) != FileType::RegularFile => {
                return Err(io::Error::other("what has this name is not a regular file"));
            }
            old => Some(accessat(&folder, name, Access::WRITE_OK, AtFlags::empty()).and(old)?),
        };
        let hidden_name = format!(".oncekv-{:016x}", rand::random::<u64>());
        let mode = Mode::from(if old.is_some() { 0o600 } else { 0o666 });
        let file = openat(&folder, &hidden_name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, mode)?.into();
        let new = Self { folder, name: name.into(), hidden_name: Some(hidden_name), replaces: old.is_some(), file };
        if let Some(old) = old {
            let _only_to_our_own_groups = fchown(&new.file, None, Some(old.st_gid));
            let _only_root_may = fchown(&new.file, Some(old.st_uid), None);
            let _some_file_systems_have_none = fchmod(&new.file, Mode::from(old.st_mode & 0o777));
        }
        Ok(new)
    }

    pub fn finish(mut self) -> io::Result<()> {
        // Or a power cut could leave neither file.
        if self.replaces {
            self.file.sync_data()?;
        }
        renameat(&self.folder, self.hidden_name.as_ref().expect("it is unfinished"), &self.folder, &self.name)?;
        self.hidden_name = None;
        Ok(())
    }

    pub async fn fill_with(self, download: &mut Download) -> Result<()> {
        unless_interrupted(copy_download(download, &self.file)).await?;
        Ok(self.finish()?)
    }
}

impl Drop for NewFile {
    fn drop(&mut self) {
        let _the_first_failure_counts =
            self.hidden_name.as_ref().map(|name| unlinkat(&self.folder, name, AtFlags::empty()));
    }
}

/// `path` is the user's own choice, so it may be a link, a pipe or a device.
pub async fn save_download(download: &mut Download, path: &Path) -> Result<()> {
    let is_stream = STREAMS.iter().any(|stream| path.starts_with(stream));
    let is_replaceable = path.is_file() || (path.symlink_metadata().is_err() && !path.to_string_lossy().ends_with('/'));
    if is_stream || !is_replaceable {
        return copy_download(download, File::create(path)?).await;
    }
    let path = if path.is_file() { fs::canonicalize(path) } else { std::path::absolute(path) }?;
    let (folder, name) = path.parent().zip(path.file_name()).ok_or(Errno::ISDIR)?;
    let folder = rustix::fs::open(folder, OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?;
    NewFile::begin(folder, name)?.fill_with(download).await
}

pub async fn copy_download(download: &mut Download, mut out: impl Write) -> Result<()> {
    while let Some(bytes) = download.next_bytes().await? {
        out.write_all(&bytes)?;
    }
    Ok(out.flush()?)
}
