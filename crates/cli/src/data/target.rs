//! Where a download goes. A file that is there stays as it is until the new one is whole, and then gives way to it.
//!
//! Who may use the file never changes. Where a rename would change that, or is refused, the old file is refilled instead.
//! If a file with other rights has taken the name meanwhile, the download fails.

use super::rights::{copy_rights, have_same_rights};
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
    os::{
        fd::{AsFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::Path,
};

/// These lead to what a process has open, which a new file would not replace.
const STREAMS: [&str; 2] = ["/dev/fd", "/proc"];

/// A new file, under a hidden name until it is finished. Dropping it deletes it.
pub struct NewFile {
    folder: OwnedFd,
    name: OsString,
    hidden_name: Option<String>,
    /// The file that had the name at the beginning.
    old: Option<File>,
    pub file: File,
}

fn open_with(folder: &OwnedFd, name: &OsStr, flags: OFlags) -> Result<OwnedFd, Errno> {
    openat(folder, name, flags | OFlags::NOFOLLOW, Mode::empty())
}

/// `None` if there is no such file.
fn open(folder: &OwnedFd, name: &OsStr, access: OFlags) -> io::Result<Option<File>> {
    // It waits for no pipe that has taken the name, but for the holder of a lease, whom the kernel gives 45 s.
    let opened = match open_with(folder, name, access | OFlags::NONBLOCK) {
        Err(Errno::WOULDBLOCK) => open_with(folder, name, access),
        opened => opened,
    };
    match opened {
        Err(Errno::NOENT) => Ok(None),
        Err(Errno::ACCESS) if access == OFlags::RDONLY => open(folder, name, OFlags::WRONLY),
        file => Ok(Some(file?.into())),
    }
}

/// Any wait is left to another thread, so that this one sees Ctrl-C.
async fn open_old(folder: &OwnedFd, name: &OsStr) -> io::Result<Option<File>> {
    if let Ok(file) = open_with(folder, name, OFlags::RDONLY | OFlags::NONBLOCK) {
        return Ok(Some(file.into()));
    }
    let (folder, name) = (folder.try_clone()?, name.to_owned());
    tokio::task::spawn_blocking(move || open(&folder, &name, OFlags::RDONLY)).await?
}

impl NewFile {
    /// It will replace only a regular file that we may write.
    pub async fn begin(folder: OwnedFd, name: &OsStr) -> io::Result<Self> {
        let old = match statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => None,
            Ok(old) if FileType::from_raw_mode(old.st_mode) != FileType::RegularFile => {
                return Err(io::Error::other("what has this name is not a regular file"));
            }
            old => {
                old.and(accessat(&folder, name, Access::WRITE_OK, AtFlags::empty()))?;
                open_old(&folder, name).await?
            }
        };
        let hidden_name = format!(".oncekv-{:016x}", rand::random::<u64>());
        let mode = Mode::from(if old.is_some() { 0o600 } else { 0o666 });
        let file = openat(&folder, &hidden_name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL, mode)?.into();
        Ok(Self { folder, name: name.into(), hidden_name: Some(hidden_name), old, file })
    }

    /// The file that has the name now. Fails unless it has the rights that the download is to have.
    fn open_target(&self, access: OFlags) -> io::Result<Option<File>> {
        match open(&self.folder, &self.name, access)? {
            Some(target) if !have_same_rights(&target, self.old.as_ref().unwrap_or(&self.file))? => {
                Err(io::Error::other("a file with other rights has taken its name meanwhile"))
            }
            target => Ok(target),
        }
    }

    pub fn finish(mut self) -> io::Result<()> {
        // Or a power cut could leave neither file.
        if self.old.is_some() {
            self.file.sync_data()?;
        }
        let is_taken = self.open_target(OFlags::RDONLY)?.is_some();
        // Only now, since they may have changed.
        let has_rights = self.old.as_ref().is_none_or(|old| copy_rights(old, &self.file).is_ok());
        if is_taken && !has_rights {
            return self.refill();
        }
        match renameat(&self.folder, self.hidden_name.as_ref().expect("it is unfinished"), &self.folder, &self.name) {
            // It is a mount point, or another user's in a sticky folder.
            Err(Errno::BUSY | Errno::PERM) if is_taken => self.refill(),
            renamed => Ok(renamed.map(|()| self.hidden_name = None)?),
        }
    }

    /// Copies the new file into the old one. If that breaks off, the new one is kept.
    fn refill(&mut self) -> io::Result<()> {
        let mut old = self.open_target(OFlags::WRONLY)?.ok_or(Errno::NOENT)?;
        if old.metadata()?.nlink() > 1 {
            return Err(io::Error::other("it can only be written in place, which would change its other hard links"));
        }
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
        unless_interrupted(copy_download(download, self.file.try_clone()?)).await?;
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
    // To open these anew would empty a file that the shell appends to.
    if leads_to(path, io::stdout()) {
        return copy_download(download, io::stdout()).await;
    }
    if leads_to(path, io::stderr()) {
        return copy_download(download, io::stderr()).await;
    }
    let is_stream = STREAMS.iter().any(|stream| path.starts_with(stream));
    if is_stream && path.is_symlink() && path.parent().is_some_and(|folder| folder.ends_with("fd")) {
        return copy_download(download, File::options().append(true).open(path)?).await;
    }
    let names_folder = ["/", "/."].iter().any(|end| path.to_string_lossy().ends_with(end));
    let is_replaceable = path.is_file() || (path.symlink_metadata().is_err() && !names_folder);
    if is_stream || !is_replaceable {
        return copy_download(download, File::create(path)?).await;
    }
    let path = if path.is_file() { fs::canonicalize(path) } else { std::path::absolute(path) }?;
    let (folder, name) = path.parent().zip(path.file_name()).ok_or(Errno::ISDIR)?;
    let folder = rustix::fs::open(folder, OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?;
    NewFile::begin(folder, name).await?.fill_with(download).await
}

/// Whether `path` is a link to what this process has open, as `/dev/stdout` is.
pub fn leads_to(path: &Path, open: impl AsFd) -> bool {
    let both = rustix::fs::stat(path).ok().zip(rustix::fs::fstat(open).ok());
    path.is_symlink() && both.is_some_and(|(one, other)| (one.st_dev, one.st_ino) == (other.st_dev, other.st_ino))
}

/// A slow reader of `out` must not block the runtime, which keeps the download moving.
pub async fn copy_download(download: &mut Download, mut out: impl Write + Send + 'static) -> Result<()> {
    while let Some(bytes) = download.next_bytes().await? {
        out = tokio::task::spawn_blocking(move || out.write_all(&bytes).map(|()| out)).await??;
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

    /// An empty download goes where a file of this mode is, if any. Gives the mode there afterwards, and whether it succeeded.
    async fn download_over(mode: Option<u32>, meanwhile: impl FnOnce(&Path)) -> (u32, bool) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        mode.inspect(|&mode| make(&path, mode));
        let new = NewFile::begin(File::open(&folder).unwrap().into(), "file".as_ref()).await.unwrap();
        meanwhile(&path);
        let succeeded = new.finish().is_ok();
        assert_eq!(fs::read_to_string(&path).unwrap(), if succeeded { "" } else { "old" });
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
        (path.metadata().unwrap().mode() & 0o777, succeeded)
    }

    #[tokio::test]
    async fn a_chmod_during_a_download_stands() {
        assert_eq!(download_over(Some(0o644), |path| chmod(path, 0o640)).await, (0o640, true));
    }

    #[tokio::test]
    async fn a_file_that_takes_the_name_meanwhile_is_replaced_only_if_it_has_the_same_rights() {
        for mode in [0o666, 0o640, 0o600] {
            let take_the_name = |path: &Path| {
                fs::remove_file(path).unwrap();
                make(path, mode);
            };
            assert_eq!(download_over(Some(0o640), take_the_name).await, (mode, mode == 0o640));
        }
        assert_eq!(download_over(Some(0o640), |path| fs::remove_file(path).unwrap()).await, (0o640, true));
        assert_eq!(download_over(None, |path| make(path, 0o700)).await, (0o700, false));
        assert!(download_over(None, |path| fs::write(path, "old").unwrap()).await.1);
    }
}
