//! The open handles of the journal and the segments.
//!
//! A file that is deleted, moved or replaced lives on for whoever has it open, but a restart would not find it.
//!
//! Invariant: a change counts only if, once it is made, the file's name still leads to the file that was changed.
//! Otherwise the file is copied back under its name, and the change is made again.

use super::requirements::open_file_limit;
use crate::{
    errors::{if_present, is_media_error, patiently},
    files::sync_folder,
};
use lru::LruCache;
use oncekv_storage::disk::{BLOCK_BYTES, FileId};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use std::{
    fs::{self, File, Metadata, OpenOptions},
    io,
    num::NonZero,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

const MAX_OPEN_FILES: u64 = 1024;
/// The name of a copy until it is whole.
const DRAFT: &str = "restoring";
const BLOCK: usize = BLOCK_BYTES as usize;
const COPY_BYTES: usize = 1 << 20;

/// What tells one file from every other, for as long as it is open.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Inode {
    device: u64,
    number: u64,
}

impl Inode {
    fn of(metadata: &Metadata) -> Self {
        Self { device: metadata.dev(), number: metadata.ino() }
    }

    fn is_at(self, path: &Path) -> io::Result<bool> {
        Ok(if_present(patiently(|| fs::metadata(path)))?.is_some_and(|found| Self::of(&found) == self))
    }
}

pub struct Handle {
    pub file: File,
    inode: Inode,
    /// A copy is about to take its name, even if it gets that back meanwhile.
    is_copied: AtomicBool,
}

impl Handle {
    fn new(file: File) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { inode: Inode::of(&file.metadata()?), file, is_copied: false.into() }))
    }
}

pub struct Handles {
    path: PathBuf,
    folder: Arc<Handle>,
    writable: bool,
    open: Mutex<LruCache<FileId, Arc<Handle>>>,
    /// Held while a file is put back or removed, so that none is put back twice, or after its removal.
    naming: Mutex<()>,
    removals: AtomicU64,
}

impl Handles {
    pub fn new(path: &Path, writable: bool) -> io::Result<Self> {
        // Handles that are only kept in case must not be what uses up the process's limit.
        let handles = (open_file_limit() / 4).min(MAX_OPEN_FILES) as usize;
        if writable {
            if_present(fs::remove_file(path.join(DRAFT)))?;
        }
        Ok(Self {
            path: path.into(),
            folder: Handle::new(patiently(|| File::open(path))?)?,
            writable,
            open: Mutex::new(LruCache::new(NonZero::new(handles).unwrap_or(NonZero::<usize>::MIN))),
            naming: Mutex::default(),
            removals: 0.into(),
        })
    }

    pub fn folder(&self) -> &Path {
        &self.path
    }

    pub fn path(&self, id: FileId) -> PathBuf {
        self.path.join(id.to_string())
    }

    /// Nothing may be put back into another folder, such as the one under a file system that has been unmounted.
    pub fn check_folder(&self) -> io::Result<()> {
        match self.folder.inode.is_at(&self.path)? {
            true => Ok(()),
            false => Err(io::Error::other("the data directory has been deleted, moved or unmounted")),
        }
    }

    pub fn is_open(&self, id: FileId) -> bool {
        self.open.lock().contains(&id)
    }

    pub fn get(&self, id: FileId) -> io::Result<Arc<Handle>> {
        if let Some(handle) = self.open.lock().get(&id) {
            return Ok(handle.clone());
        }
        self.open(id, false)
    }

    /// A file that is missing, and not open either, begins again empty. What it held then reads as damaged.
    pub fn get_or_create(&self, id: FileId) -> io::Result<Arc<Handle>> {
        if let Some(handle) = if_present(self.get(id))? {
            return Ok(handle);
        }
        self.check_folder()?;
        let handle = self.open(id, true)?;
        sync_folder(&self.path)?;
        Ok(handle)
    }

    fn open(&self, id: FileId, create: bool) -> io::Result<Arc<Handle>> {
        let removals = self.removals.load(SeqCst);
        let handle = Handle::new(patiently(|| self.options().create(create).open(self.path(id)))?)?;
        // Closing the last handle of a deleted file frees its blocks, which is slow, so the lock is given up first.
        let _evicted;
        let mut open = self.open.lock();
        if let Some(first) = open.get(&id) {
            return Ok(first.clone());
        }
        // A late read must not leave a handle of a file that was just removed, or that would be put back.
        if self.removals.load(SeqCst) == removals {
            _evicted = open.push(id, handle.clone());
        }
        Ok(handle)
    }

    pub fn remove(&self, id: FileId) -> io::Result<()> {
        let _handle;
        let _naming = self.naming.lock();
        let removed = if_present(patiently(|| fs::remove_file(self.path(id))));
        self.removals.fetch_add(1, SeqCst);
        _handle = self.open.lock().pop(&id);
        removed.map(drop)
    }

    /// Call after a change through this handle. If it returns false, make the change again through a new one.
    pub fn confirm(&self, id: FileId, handle: &Arc<Handle>) -> io::Result<bool> {
        if handle.inode.is_at(&self.path(id))? && !handle.is_copied.load(SeqCst) {
            return Ok(true);
        }
        let _naming = self.naming.lock();
        if self.open.lock().peek(&id).is_some_and(|current| Arc::ptr_eq(current, handle)) {
            self.put_back(id, handle)?;
        }
        Ok(false)
    }

    /// The files that are open now.
    pub fn all(&self) -> Vec<(FileId, Arc<Handle>)> {
        self.open.lock().iter().map(|(&id, handle)| (id, handle.clone())).collect()
    }

    fn put_back(&self, id: FileId, nameless: &Handle) -> io::Result<()> {
        self.check_folder()?;
        nameless.is_copied.store(true, SeqCst);
        let (draft, path) = (self.path.join(DRAFT), self.path(id));
        let copy = Handle::new(patiently(|| self.options().create(true).truncate(true).open(&draft))?)?;
        if let Err(error) = copy_blocks(&nameless.file, &copy.file) {
            if_present(fs::remove_file(&draft))?;
            return Err(error);
        }
        // With the lock held throughout, no write can be confirmed in the copy before its name is durable.
        let _replaced;
        let mut open = self.open.lock();
        // If the draft has been deleted too, the next change finds that out.
        if_present(fs::rename(draft, &path))?;
        self.folder.file.sync_all()?;
        _replaced = open.push(id, copy);
        tracing::error!(file = %path.display(), "a file of the running node was deleted or replaced, and has been put back");
        Ok(())
    }

    fn options(&self) -> OpenOptions {
        let mut options = File::options();
        options.read(true).write(self.writable).mode(0o600).custom_flags(OFlags::DIRECT.bits() as i32);
        options
    }
}

/// The copy has all its space reserved, and is synced. A block that the device refuses becomes zeros.
fn copy_blocks(from: &File, to: &File) -> io::Result<()> {
    let len_bytes = from.metadata()?.len() / BLOCK_BYTES * BLOCK_BYTES;
    if len_bytes > 0 {
        patiently(|| Ok(fallocate(to, FallocateFlags::empty(), 0, len_bytes)?))?;
    }
    let mut memory = vec![0; COPY_BYTES + BLOCK];
    let start = memory.as_ptr().align_offset(BLOCK);
    let (mut at, mut step_bytes) = (0, COPY_BYTES);
    while at < len_bytes {
        let bytes = &mut memory[start..][..step_bytes.min((len_bytes - at) as usize)];
        match patiently(|| from.read_exact_at(bytes, at)) {
            Ok(()) if bytes.iter().all(|&byte| byte == 0) => {}
            Ok(()) => patiently(|| to.write_all_at(bytes, at))?,
            Err(error) if !is_media_error(&error) => return Err(error),
            Err(_) if step_bytes > BLOCK => {
                step_bytes = BLOCK;
                continue;
            }
            Err(_) => {}
        }
        at += bytes.len() as u64;
    }
    to.sync_all()
}
