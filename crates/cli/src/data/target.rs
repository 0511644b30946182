//! Where a download goes. A file that is there stays as it is until the new one is whole, and then gives way to it.
//!
//! Who may use the file never changes. Where a rename would change that, or is refused, the old file is refilled instead.

use super::rights::copy_rights;
use anyhow::Result;
use oncekv_client::Download;
use oncekv_command::unless_interrupted;
use rustix::{
    fs::{
        Access, AtFlags, FallocateFlags, FileType, Mode, OFlags, accessat, fallocate, openat, renameat, statat,
        unlinkat,
    },
    io::Errno,
};
use std::{
    ffi::{OsStr, OsString},
    fs::{self, File},
    io::{self, Seek, Write},
    os::{fd::OwnedFd, unix::fs::MetadataExt},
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
    /// The file that had the name at the beginning, if it may be read.
    old: Option<File>,
    pub file: File,
}

impl NewFile {
    /// It will replace only a regular file that we may write.
    pub fn begin(folder: OwnedFd, name: &OsStr) -> io::Result<Self> {
        let replaces = match statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => false,
            Ok(old) if FileType::from_raw_mode(old.st_mode) != FileType::RegularFile => {
                return Err(io::Error::other("what has this name is not a regular file"));
            }
            old => accessat(&folder, name, Access::WRITE_OK, AtFlags::empty()).and(old).map(|_| true)?,
        };
        let hidden_name = format!(".oncekv-{:016x}", rand::random::<u64>());
        let mode = Mode::from(if replaces { 0o600 } else { 0o666 });
        let file = openat(&folder, &hidden_name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL, mode)?.into();
        let mut new = Self { folder, name: name.into(), hidden_name: Some(hidden_name), replaces, old: None, file };
        new.old = replaces.then(|| new.open_old(OFlags::RDONLY).ok()).flatten();
        Ok(new)
    }

    fn open_old(&self, access: OFlags) -> io::Result<File> {
        Ok(openat(&self.folder, &self.name, access | OFlags::NOFOLLOW | OFlags::NONBLOCK, Mode::empty())?.into())
    }

    fn open_to_refill(&self) -> io::Result<File> {
        let old = self.open_old(OFlags::WRONLY)?;
        if old.metadata()?.nlink() > 1 {
            return Err(io::Error::other("it can only be written in place, which would change its other hard links"));
        }
        Ok(old)
    }

    pub fn finish(mut self) -> io::Result<()> {
        // Or a power cut could leave neither file.
        if self.replaces {
            self.file.sync_data()?;
        }
        // Only now, since its rights may have changed. Those of a file that has taken its name don't count.
        if self.replaces && self.old.as_ref().is_none_or(|old| copy_rights(old, &self.file).is_err()) {
            match self.open_to_refill() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                old => return self.refill(old?),
            }
        }
        match renameat(&self.folder, self.hidden_name.as_ref().expect("it is unfinished"), &self.folder, &self.name) {
            // It is a mount point, or another user's in a sticky folder.
            Err(Errno::BUSY | Errno::PERM) if self.replaces => self.refill(self.open_to_refill()?),
            renamed => Ok(renamed.map(|()| self.hidden_name = None)?),
        }
    }

    /// Copies the new file into the old one. If that breaks off, the new one is kept.
    fn refill(&mut self, mut old: File) -> io::Result<()> {
        let size = self.file.stream_position()?;
        // Other failures only mean that room can't be set aside here.
        if let Err(full @ (Errno::NOSPC | Errno::DQUOT)) = fallocate(&old, FallocateFlags::KEEP_SIZE, 0, size) {
            return Err(full.into());
        }
        self.file.rewind()?;
        io::copy(&mut self.file, &mut old).and_then(|_| old.set_len(size)).and_then(|()| old.sync_data()).map_err(
            |error| {
                let kept = self.hidden_name.take().expect("it is unfinished");
                io::Error::new(
                    error.kind(),
                    format!("{error}; it is half written, and the download is beside it, in {kept}"),
                )
            },
        )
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
    let names_folder = ["/", "/."].iter().any(|end| path.to_string_lossy().ends_with(end));
    let is_replaceable = path.is_file() || (path.symlink_metadata().is_err() && !names_folder);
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::PermissionsExt;

    fn chmod(path: &Path, mode: u32) {
        fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    }

    fn make(path: &Path, mode: u32) {
        fs::write(path, "old").unwrap();
        chmod(path, mode);
    }

    /// An empty download replaces a file of this mode. Gives the mode that it has then.
    fn mode_after_a_download(mode: u32, meanwhile: impl FnOnce(&Path)) -> u32 {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        make(&path, mode);
        let new = NewFile::begin(File::open(&folder).unwrap().into(), "file".as_ref()).unwrap();
        meanwhile(&path);
        new.finish().unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"");
        path.metadata().unwrap().mode() & 0o777
    }

    #[test]
    fn a_chmod_during_a_download_stands() {
        assert_eq!(mode_after_a_download(0o644, |path| chmod(path, 0o640)), 0o640);
    }

    #[test]
    fn a_file_that_takes_the_name_meanwhile_lends_no_rights() {
        let take_the_name = |path: &Path| {
            fs::remove_file(path).unwrap();
            make(path, 0o666);
        };
        assert_eq!(mode_after_a_download(0o640, take_the_name), 0o640);
    }
}
