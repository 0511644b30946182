//! The folder of tables, and the cache that they share.

use super::{
    block::Entry,
    file::TableFile,
    janitor::Chore,
    manifest::Label,
    pace::Pace,
    parity::Layout,
    table::{ByMemory, Cache, Table},
    writer::TableWriter,
};
use oncekv_storage::disk::DiskError;
use oncekv_system::{
    errors::{if_present, io_error},
    files::FileSystem,
};
use std::{
    io,
    iter::Peekable,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::Sender,
    },
    thread,
    time::{Duration, Instant},
};

pub struct TableFolder {
    pub files: Arc<dyn FileSystem>,
    pub path: PathBuf,
    pub pace: Pace,
    writable: bool,
    cache: Arc<Cache>,
    next_number: AtomicU64,
    size_bytes: AtomicU64,
    written_bytes: AtomicU64,
    chores: Sender<Chore>,
}

impl TableFolder {
    pub fn open(
        files: Arc<dyn FileSystem>,
        path: &Path,
        cache_bytes: u64,
        writable: bool,
        chores: Sender<Chore>,
    ) -> Result<Self, DiskError> {
        let last = list(&*files, path)?.into_iter().map(|(_, number)| number).max();
        Ok(Self {
            files,
            path: path.into(),
            pace: Pace::default(),
            writable,
            cache: Arc::new(Cache::with_weighter((cache_bytes >> 12) as usize, cache_bytes, ByMemory)),
            next_number: (last.unwrap_or(0) + 1).into(),
            size_bytes: 0.into(),
            written_bytes: 0.into(),
            chores,
        })
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    pub fn count_written(&self, bytes: usize) {
        self.written_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Makes the folder again if it has been deleted.
    pub fn ensure_present(&self) -> Result<(), DiskError> {
        let made = match self.files.make_folder(&self.path) {
            Ok(true) => self.files.sync_folder(&self.path.with_file_name(".")),
            other => other.map(drop),
        };
        made.map_err(|error| io_error(self.path.display(), error))
    }

    /// Above the number and the age of every table so far.
    pub fn next_age(&self) -> u64 {
        self.next_number.load(Relaxed)
    }

    pub fn table_path(&self, age: u64, number: u64) -> PathBuf {
        self.path.join(format!("{age:08}-{number:08}.table"))
    }

    /// `None` if it is missing.
    pub fn open_file(&self, age: u64, layout: Layout) -> Result<Option<TableFile>, DiskError> {
        self.next_number.fetch_max(layout.table + 1, Relaxed);
        TableFile::open(self.files.clone(), self.table_path(age, layout.table), layout, self.writable)
    }

    pub fn open_table(&self, label: Label) -> Result<Arc<Table>, DiskError> {
        let path = self.table_path(label.age, label.number);
        let missing = || DiskError::IndexDamaged(format!("{} is missing", path.display()));
        let file = self.open_file(label.age, label.layout())?.ok_or_else(missing)?;
        let table = Table::open(file, label, self.cache.clone(), self.chores.clone())?;
        self.size_bytes.fetch_add(label.layout().len_bytes() as u64, Relaxed);
        Ok(Arc::new(table))
    }

    /// Durably writes entries from the front of a stream, about `max_bytes` of them, as a table that is not listed.
    /// Also says how long the disk took. `None` if there are no entries.
    pub fn write(
        &self,
        age: u64,
        entries: &mut Peekable<impl Iterator<Item = Result<Entry, DiskError>>>,
        max_bytes: usize,
    ) -> Result<Option<(Arc<Table>, Duration)>, DiskError> {
        let mut writer = TableWriter::default();
        while let Some((key, value)) = entries.next_if(|_| writer.len_bytes() < max_bytes).transpose()? {
            writer.push(&key, value.as_deref());
        }
        if writer.is_empty() {
            return Ok(None);
        }
        let number = self.next_number.fetch_add(1, Relaxed);
        let (written, path, began) = (writer.finish(number), self.table_path(age, number), Instant::now());
        let data_pages = written.layout.data_pages as u32;
        let label = Label { age, number, data_pages, root: written.root, checksum: written.checksum };
        self.ensure_present()?;
        let mut rested = Duration::ZERO;
        let stored = self.store(&path, &written.bytes, &mut rested).and_then(|()| self.files.sync_folder(&self.path));
        let table = stored.map_err(|error| io_error(path.display(), error)).and_then(|()| {
            // Nothing depends on the new table yet, so no fault in it is damage to the index.
            self.open_table(label).map_err(|error| DiskError::Io(error.to_string()))
        });
        let table = table.inspect_err(|_| unlink(&*self.files, &path))?;
        table.set_listed(false);
        Ok(Some((table, began.elapsed().saturating_sub(rested))))
    }

    /// In as many pieces as the pace asks for.
    fn store(&self, path: &Path, bytes: &[u8], rested: &mut Duration) -> io::Result<()> {
        let mut at = 0;
        while at < bytes.len() {
            let (piece_bytes, rest) = self.pace.take(bytes.len() - at, Instant::now());
            thread::sleep(rest);
            self.files.write(path, &[(at as u64, &bytes[at..][..piece_bytes])], bytes.len() as u64)?;
            self.count_written(piece_bytes);
            (at, *rested) = (at + piece_bytes, *rested + rest);
        }
        Ok(())
    }

    pub fn remove(&self, file: &TableFile) {
        file.unlink();
        self.size_bytes.fetch_sub(file.layout.len_bytes() as u64, Relaxed);
    }

    /// Removes the tables that a crash left behind.
    pub fn sweep(&self, is_listed: impl Fn(u64) -> bool) -> Result<(), DiskError> {
        let unlisted = list(&*self.files, &self.path)?.into_iter().filter(|&(_, number)| !is_listed(number));
        unlisted.for_each(|(age, number)| unlink(&*self.files, &self.table_path(age, number)));
        Ok(())
    }
}

/// The age and number of each table's file.
pub fn list(files: &dyn FileSystem, folder: &Path) -> Result<Vec<(u64, u64)>, DiskError> {
    let names = if_present(files.list(folder)).map_err(|error| io_error(folder.display(), error))?;
    let parse = |name: &str| {
        let (age, number) = name.strip_suffix(".table")?.split_once('-')?;
        age.parse().ok().zip(number.parse().ok())
    };
    Ok(names.iter().flatten().filter_map(|name| parse(name.to_str()?)).collect())
}

pub fn unlink(files: &dyn FileSystem, path: &Path) {
    if let Err(error) = if_present(files.remove(path)) {
        tracing::warn!(%error, file = %path.display(), "cannot remove an unused table of the index");
    }
}
