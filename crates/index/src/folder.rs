//! The folder of tables, and the cache that they share.

use super::{
    cursor::Cursor,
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
    files::{Depth, FileSystem},
};
use parking_lot::Mutex;
use std::{
    io,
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
    /// Unused tables that could not be removed.
    left: Mutex<Vec<PathBuf>>,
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
            left: Mutex::default(),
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
        let missing = || DiskError::IndexDamaged(format!("{} is missing", path.display()).into());
        let file = self.open_file(label.age, label.layout())?.ok_or_else(missing)?;
        let table = Table::open(file, label, self.cache.clone(), self.chores.clone())?;
        self.size_bytes.fetch_add(label.layout().len_bytes() as u64, Relaxed);
        Ok(Arc::new(table))
    }

    /// Durably writes entries from the cursor on, about `max_bytes` of them, as a table that is not listed.
    /// Also says how long the disk took. `None` if there are no entries.
    pub fn write(
        &self,
        age: u64,
        entries: &mut dyn Cursor,
        keeps_tombstones: bool,
        max_bytes: usize,
    ) -> Result<Option<(Arc<Table>, Duration)>, DiskError> {
        let mut writer = TableWriter::default();
        while let Some((key, value)) = entries.entry().filter(|_| writer.len_bytes() < max_bytes) {
            if keeps_tombstones || value.is_some() {
                writer.push(key, value);
            }
            entries.advance()?;
        }
        if writer.is_empty() {
            return Ok(None);
        }
        let number = self.next_number.fetch_add(1, Relaxed);
        let (written, path, began) = (writer.finish(number), self.table_path(age, number), Instant::now());
        let label = Label::new(age, written.layout, written.root, written.checksum);
        let table = self.store(&path, &written.bytes).and_then(|rested| {
            // Nothing depends on the new table yet, so no fault in it is damage to the index.
            self.open_table(label).map(|table| (table, rested)).map_err(|error| DiskError::Io(error.to_string()))
        });
        let (table, rested) = table.inspect_err(|_| self.discard(path))?;
        table.set_listed(false);
        Ok(Some((table, began.elapsed().saturating_sub(rested))))
    }

    /// Durably, in as many pieces as the pace asks for. Returns how long it rested between them.
    fn store(&self, path: &Path, bytes: &[u8]) -> Result<Duration, DiskError> {
        let failed = |error| io_error(path.display(), error);
        let write = |at: usize, len_bytes: usize| {
            self.ensure_present()?;
            self.files.write(path, &[(at as u64, &bytes[at..][..len_bytes])], bytes.len() as u64).map_err(failed)?;
            self.count_written(len_bytes);
            Ok::<_, DiskError>(())
        };
        let (mut at, mut pieces, mut rested) = (0, 0, Duration::ZERO);
        while at < bytes.len() {
            let (piece_bytes, rest) = self.pace.take(bytes.len() - at, Instant::now());
            thread::sleep(rest);
            write(at, piece_bytes)?;
            (at, pieces, rested) = (at + piece_bytes, pieces + 1, rested + rest);
        }
        // A file that was deleted between two pieces has begun again, with a hole.
        if pieces > 1 && if_present(self.files.read(path, Depth::Cache)).map_err(failed)?.as_deref() != Some(bytes) {
            write(0, bytes.len())?;
        }
        self.files.sync_folder(&self.path).map_err(failed).map(|()| rested)
    }

    pub fn remove(&self, file: &TableFile) {
        self.discard(file.path.clone());
        self.size_bytes.fetch_sub(file.layout.len_bytes() as u64, Relaxed);
    }

    fn discard(&self, path: PathBuf) {
        if !unlink(&*self.files, &path) {
            self.left.lock().push(path);
        }
    }

    /// Tries again to remove the tables that could not be.
    pub fn remove_left(&self) -> io::Result<()> {
        let mut left = self.left.lock();
        while let Some(path) = left.last() {
            if_present(self.files.remove(path))?;
            left.pop();
        }
        Ok(())
    }

    /// Removes the tables that a crash left behind.
    pub fn sweep(&self, is_listed: impl Fn(u64) -> bool) -> Result<(), DiskError> {
        let unlisted = list(&*self.files, &self.path)?.into_iter().filter(|&(_, number)| !is_listed(number));
        unlisted.for_each(|(age, number)| self.discard(self.table_path(age, number)));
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

/// Returns whether the file is gone.
pub fn unlink(files: &dyn FileSystem, path: &Path) -> bool {
    let warn = |error: &_| tracing::warn!(%error, file = %path.display(), "cannot remove an unused table of the index");
    if_present(files.remove(path)).inspect_err(warn).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_storage::disk::Changes;
    use oncekv_system::files::{OpenFile, real};
    use std::ffi::OsString;
    use std::sync::atomic::AtomicBool;

    /// The file's folder is deleted just after its second piece has been written. Removals fail while the flag is set.
    struct Meddled(Arc<dyn FileSystem>, AtomicBool);

    impl FileSystem for Meddled {
        fn write(&self, path: &Path, pieces: &[(u64, &[u8])], most_bytes: u64) -> io::Result<()> {
            self.0.write(path, pieces, most_bytes)?;
            if pieces.iter().any(|piece| piece.0 == 1 << 20) {
                std::fs::remove_dir_all(path.with_file_name(""))
            } else {
                Ok(())
            }
        }
        fn open(&self, path: &Path, depth: Depth) -> io::Result<Box<dyn OpenFile>> {
            self.0.open(path, depth)
        }
        fn read(&self, path: &Path, depth: Depth) -> io::Result<Vec<u8>> {
            self.0.read(path, depth)
        }
        fn len_bytes(&self, path: &Path) -> io::Result<u64> {
            self.0.len_bytes(path)
        }
        fn remove(&self, path: &Path) -> io::Result<()> {
            if self.1.load(Relaxed) { Err(io::Error::other("it is stuck")) } else { self.0.remove(path) }
        }
        fn list(&self, folder: &Path) -> io::Result<Vec<OsString>> {
            self.0.list(folder)
        }
        fn make_folder(&self, folder: &Path) -> io::Result<bool> {
            self.0.make_folder(folder)
        }
        fn rename_folder(&self, from: &Path, to: &Path) -> io::Result<()> {
            self.0.rename_folder(from, to)
        }
        fn sync_folder(&self, folder: &Path) -> io::Result<()> {
            self.0.sync_folder(folder)
        }
    }

    #[test]
    fn a_tables_last_reader_has_let_go_of_its_file_when_it_asks_for_the_removal() {
        let (scratch, (chores, asked)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
        let folder = TableFolder::open(real(), &scratch.path().join("index"), 0, true, chores).unwrap();
        let write = |_| folder.write(1, &mut crate::cursor::over([(&b"key"[..], None)]), true, 1).unwrap().unwrap().0;
        let tables = Vec::from_iter((0..50).map(write));
        for table in tables {
            std::thread::spawn(move || drop(table));
            let Some(Chore::Remove(file)) = std::iter::repeat_with(|| asked.try_recv()).find_map(Result::ok) else {
                panic!("it asked for something else")
            };
            assert_eq!(Arc::strong_count(&file), 1);
        }
    }

    #[test]
    fn a_compaction_succeeds_only_once_a_table_that_could_not_be_removed_is_gone() {
        let (scratch, files) = (tempfile::tempdir().unwrap(), Arc::new(Meddled(real(), false.into())));
        let path = scratch.path().join("index");
        crate::Index::create_if_absent(files.clone(), &path).unwrap();
        let stepped = crate::SteppedIndex::open(files.clone(), &path, 0).unwrap();
        stepped.index.commit(&Changes::from_iter([("secret", Some("value"))])).unwrap();
        stepped.index.commit(&Changes::from_iter([("secret", None::<&str>)])).unwrap();
        files.1.store(true, Relaxed);
        stepped.index.compact().unwrap_err();
        stepped.tidy(false);
        stepped.index.compact().unwrap_err();
        files.1.store(false, Relaxed);
        stepped.index.compact().unwrap();
        assert_eq!(list(&*files, &path).unwrap(), []);
    }

    #[test]
    fn a_table_that_is_deleted_between_its_pieces_ends_whole() {
        let scratch = tempfile::tempdir().unwrap();
        let (files, chores) = (Arc::new(Meddled(real(), false.into())), std::sync::mpsc::channel().0);
        let folder = TableFolder::open(files, &scratch.path().join("index"), 0, true, chores).unwrap();
        folder.pace.set(Some(1 << 30));
        let (path, bytes) = (folder.table_path(1, 1), vec![7; 3 << 20]);
        folder.store(&path, &bytes).unwrap();
        assert!(std::fs::read(path).unwrap() == bytes);
    }
}
