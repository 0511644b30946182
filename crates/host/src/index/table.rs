//! The index's files: immutable sorted tables, which `lsm-tree` writes, caches and checks.

use super::Chore;
use crate::errors::{if_present, io_error, read_error};
use lsm_tree::{Cache, Checksum, CompressionType, DescriptorTable, InternalValue, table::Writer};
use minicbor::{CborLen, Decode, Encode};
use oncekv_storage::disk::DiskError;
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    iter::Peekable,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::Sender,
    },
    time::{Duration, Instant},
};

/// Covers a table's list of sections, from which the library sizes an allocation before it checks it.
const TAIL_BYTES: u64 = 1024;
const MAX_OPEN_TABLES: usize = 1024;
const TREE_ID: u64 = 0;

pub type Entry = Result<InternalValue, DiskError>;

/// How the manifest names a table.
#[derive(Clone, Copy, Encode, Decode, CborLen)]
pub struct Label {
    #[n(0)]
    pub number: u64,
    #[n(1)]
    pub len_bytes: u64,
    #[n(2)]
    tail_checksum: u64,
}

/// Unless the manifest lists it, its file is removed once nobody reads it, and never by the reader's own thread.
pub struct Table {
    pub label: Label,
    pub inner: lsm_tree::Table,
    pub listed: AtomicBool,
    chores: Sender<Chore>,
}

impl Drop for Table {
    fn drop(&mut self) {
        if !*self.listed.get_mut() {
            // If the index is closed, the file is removed when it is next opened.
            let _ = self.chores.send(Chore::Remove(self.label));
        }
    }
}

impl Table {
    pub fn error(&self, error: lsm_tree::Error) -> DiskError {
        table_error(&self.inner.path, error)
    }
}

/// The folder of tables, and the memory and file handles that they share.
pub struct Shelf {
    folder: PathBuf,
    cache: Arc<Cache>,
    handles: Arc<DescriptorTable>,
    next_number: AtomicU64,
    bytes: AtomicU64,
    chores: Sender<Chore>,
}

impl Shelf {
    pub fn new(folder: &Path, cache_bytes: u64, chores: Sender<Chore>) -> Self {
        Self {
            folder: folder.into(),
            cache: Arc::new(Cache::with_capacity_bytes(cache_bytes)),
            handles: Arc::new(DescriptorTable::new(MAX_OPEN_TABLES)),
            next_number: AtomicU64::new(1),
            bytes: AtomicU64::new(0),
            chores,
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn open(&self, label: Label) -> Result<Arc<Table>, DiskError> {
        let path = self.path(label.number);
        let found = self.label(label.number).map_err(|error| table_error(&path, error.into()))?;
        if (found.len_bytes, found.tail_checksum) != (label.len_bytes, label.tail_checksum) {
            return Err(DiskError::IndexDamaged(format!("{} does not end as it was written", path.display())));
        }
        self.next_number.fetch_max(label.number + 1, Relaxed);
        self.load(label, true).map_err(|error| table_error(&path, error))
    }

    /// Durably writes entries from the front of a stream, about `max_bytes` of them. There must be at least one.
    /// Also says how long the disk took to sync them.
    pub fn write(
        &self,
        entries: &mut Peekable<impl Iterator<Item = Entry>>,
        max_bytes: usize,
    ) -> Result<(Arc<Table>, Duration), DiskError> {
        let number = self.next_number.fetch_add(1, Relaxed);
        let path = self.path(number);
        // Nothing depends on the new table yet, so no fault in it is damage to the index.
        let failed = |error| match error {
            lsm_tree::Error::Io(error) => io_error(path.display(), error),
            other => DiskError::Io(format!("{}: {other:?}", path.display())),
        };
        let mut attempt = || {
            // With filters and block indexes in pieces, only their tops stay in memory.
            let writer = Writer::new(path.clone(), number, 0).map_err(failed)?;
            let mut writer = writer
                .use_partitioned_index()
                .use_partitioned_filter()
                .use_data_block_compression(CompressionType::Lz4);
            let mut bytes = 0;
            while let Some(entry) = entries.next_if(|_| bytes < max_bytes) {
                let mut entry = entry?;
                entry.key.seqno = 0;
                bytes += entry.key.user_key.len() + entry.value.len();
                writer.write(entry).map_err(failed)?;
            }
            let sync_began = Instant::now();
            writer.finish().map_err(failed)?;
            let label = self.label(number).map_err(|error| failed(error.into()))?;
            Ok((self.load(label, false).map_err(failed)?, sync_began.elapsed()))
        };
        attempt().inspect_err(|_| self.unlink(number))
    }

    pub fn remove(&self, label: Label) {
        self.handles.remove_for_table(&(TREE_ID, label.number).into());
        self.unlink(label.number);
        self.bytes.fetch_sub(label.len_bytes, Relaxed);
    }

    /// Removes the tables that a crash left behind.
    pub fn sweep(&self, is_listed: impl Fn(u64) -> bool) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let name = entry?.file_name();
            let number = name.to_str().and_then(|name| name.strip_suffix(".table")?.parse().ok());
            if number.is_some_and(|number| !is_listed(number)) {
                fs::remove_file(self.folder.join(name))?;
            }
        }
        Ok(())
    }

    fn unlink(&self, number: u64) {
        if let Err(error) = if_present(fs::remove_file(self.path(number))) {
            tracing::warn!(%error, number, "cannot remove an unused table of the index");
        }
    }

    fn load(&self, label: Label, listed: bool) -> lsm_tree::Result<Arc<Table>> {
        let (path, cache, handles) = (self.path(label.number), self.cache.clone(), Some(self.handles.clone()));
        // The library only stores the whole file's checksum. Each block has one that it does check.
        let inner = lsm_tree::Table::recover(path, Checksum::from_raw(0), 0, TREE_ID, cache, handles, false, false)?;
        self.bytes.fetch_add(label.len_bytes, Relaxed);
        Ok(Arc::new(Table { label, inner, listed: listed.into(), chores: self.chores.clone() }))
    }

    fn label(&self, number: u64) -> io::Result<Label> {
        let file = File::open(self.path(number))?;
        let len_bytes = file.metadata()?.len();
        let mut tail = vec![0; len_bytes.min(TAIL_BYTES) as usize];
        file.read_exact_at(&mut tail, len_bytes.saturating_sub(TAIL_BYTES))?;
        Ok(Label { number, len_bytes, tail_checksum: oncekv_types::checksum(&tail) })
    }

    fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("{number:08}.table"))
    }
}

/// For a read of a listed table. The library reports some bad bytes as I/O errors, but those have no number.
fn table_error(path: &Path, error: lsm_tree::Error) -> DiskError {
    match error {
        lsm_tree::Error::Io(error) if error.raw_os_error().is_some() && error.kind() != ErrorKind::NotFound => {
            read_error(path.display(), error)
        }
        lsm_tree::Error::Io(error) => DiskError::IndexDamaged(format!("{}: {error}", path.display())),
        other => DiskError::IndexDamaged(format!("{}: {other:?}", path.display())),
    }
}
