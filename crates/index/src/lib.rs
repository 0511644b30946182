//! The index on disk: a stack of sorted runs, newest first. Each commit adds one, and merges keep them few.
//!
//! Invariant: the manifest lists only tables that are synced, and a table is removed only once the manifest no
//! longer lists it and no snapshot reads it. A reader waits for no sync, unless it meets damage.
//!
//! A table carries [`parity`], from which damage is mended in place. Beyond that, there is [`salvage()`].

mod block;
mod cursor;
mod file;
mod filter;
mod folder;
mod janitor;
mod manifest;
mod mark;
mod merge;
mod pace;
mod parity;
mod policy;
mod prune;
mod records;
mod salvage;
mod snapshot;
mod stack;
mod stepped;
mod table;
mod writer;

pub use salvage::{Search, salvage};
pub use stepped::SteppedIndex;

use folder::TableFolder;
use janitor::Chore;
use manifest::Manifest;
use merge::Merge;
use oncekv_storage::disk::{Changes, DiskError, Scope, Tables};
use oncekv_system::{
    errors::{if_present, io_error},
    files::{Depth, FileSystem},
    pool::Pool,
    threads,
};
use parking_lot::{Condvar, Mutex};
use snapshot::{Run, Snapshot};
use stack::{Slot, Stack};
use std::{
    mem,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread::JoinHandle,
    time::Instant,
};

/// At this many runs, a commit waits for a merge.
const MAX_RUNS: usize = 32;
/// Below this, its parity would be a large part of a table.
const LEAST_TABLE_BYTES: usize = 256 << 10;
const MOST_TABLE_BYTES: usize = 16 << 20;

pub struct Index {
    shared: Arc<Shared>,
    chores: mpsc::Sender<Chore>,
    janitor: Mutex<Option<JoinHandle<()>>>,
}

/// What commits, merges and the janitor all work on.
struct Shared {
    folder: TableFolder,
    /// Held while the manifest is synced.
    state: Mutex<State>,
    /// Without them, merges wait in [`State::waiting`].
    merges: Option<Pool>,
    merge_ended: Condvar,
    /// Never held for longer than it takes to copy the pointer.
    latest: Mutex<Arc<Snapshot>>,
    /// No table that is written is much longer.
    table_bytes: AtomicUsize,
    /// Merges wait while more than this is in tables that are not listed.
    most_unlisted_bytes: AtomicU64,
    is_cramped: AtomicBool,
    /// What a merge may take of the file system, if it must leave some for commits.
    room_for_merges: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    /// Once set, nothing more is written.
    broken: OnceLock<DiskError>,
}

struct State {
    stack: Stack,
    last_commit: Instant,
    merges_begun: u64,
    waiting: Vec<Merge>,
    merge_failed: bool,
    closed: bool,
}

impl Index {
    /// The folder appears only with its manifest in it, so a missing manifest always means damage.
    pub fn create_if_absent(files: Arc<dyn FileSystem>, folder: &Path) -> Result<(), DiskError> {
        let (draft, failed) = (folder.with_extension("new"), |error| io_error(folder.display(), error));
        if if_present(files.len_bytes(folder)).map_err(failed)?.is_none() {
            files.make_folder(&draft).map_err(failed)?;
            Manifest::new(files.clone(), &draft).write([])?;
            files.rename_folder(&draft, folder).map_err(failed)?;
        }
        // An earlier process may have been killed just before this.
        files.sync_folder(&folder.with_file_name(".")).map_err(failed)
    }

    /// Reads a closed index without changing it.
    pub fn read_only(
        files: Arc<dyn FileSystem>,
        folder: &Path,
        cache_bytes: u64,
    ) -> Result<Arc<dyn Tables>, DiskError> {
        let tables = TableFolder::open(files.clone(), folder, cache_bytes, false, mpsc::channel().0)?;
        Ok(Arc::new(Snapshot { runs: Manifest::new(files, folder).load(&tables)?, misses: Arc::default() }))
    }

    /// Reads every page of a closed index without changing it, and describes the damage.
    pub fn inspect(files: Arc<dyn FileSystem>, folder: &Path) -> Result<Vec<String>, DiskError> {
        let tables = TableFolder::open(files.clone(), folder, 0, false, mpsc::channel().0)?;
        let mut faults = Vec::new();
        for table in Manifest::new(files, folder).load(&tables)?.iter().flat_map(|run| &run.tables) {
            let (image, path) = (table.file.image()?, table.file.path.display());
            let (damaged, lost) = (image.damaged.len(), image.lost.len());
            if damaged > 0 {
                faults.push(format!("{path} has damaged pages: {damaged}, of which {lost} can't be mended"));
            }
        }
        Ok(faults)
    }

    pub fn open(files: Arc<dyn FileSystem>, path: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        let no_thread = |error: std::io::Error| DiskError::Io(error.to_string());
        let merges = Pool::new("index-merge", 8).map_err(no_thread)?;
        let (index, inbox) = Self::load(files, path, cache_bytes, Some(merges))?;
        let tended = index.shared.clone();
        let janitor = threads::spawn("index-tidy", move || janitor::run(&tended, &inbox)).map_err(no_thread)?;
        *index.janitor.lock() = Some(janitor);
        Ok(index)
    }

    /// Also returns the janitor's inbox.
    fn load(
        files: Arc<dyn FileSystem>,
        path: &Path,
        cache_bytes: u64,
        merges: Option<Pool>,
    ) -> Result<(Self, mpsc::Receiver<Chore>), DiskError> {
        mark::check(&*files, path)?;
        let (chores, inbox) = mpsc::channel();
        let folder = TableFolder::open(files, path, cache_bytes, true, chores.clone())?;
        let stack = Stack::open(&folder)?;
        let shared = Arc::new(Shared {
            folder,
            latest: Mutex::new(stack.snapshot().into()),
            state: Mutex::new(State {
                stack,
                last_commit: Instant::now(),
                merges_begun: 0,
                waiting: Vec::new(),
                merge_failed: false,
                closed: false,
            }),
            merges,
            merge_ended: Condvar::new(),
            table_bytes: MOST_TABLE_BYTES.into(),
            most_unlisted_bytes: u64::MAX.into(),
            is_cramped: false.into(),
            room_for_merges: OnceLock::new(),
            broken: OnceLock::new(),
        });
        Ok((Self { shared, chores, janitor: Mutex::default() }, inbox))
    }

    pub fn tables(&self) -> Arc<dyn Tables> {
        self.shared.latest.lock().clone()
    }

    pub fn size_bytes(&self) -> u64 {
        self.shared.folder.size_bytes()
    }

    /// The part of its size that is in tables which it no longer lists, or doesn't yet.
    pub fn unlisted_bytes(&self) -> u64 {
        self.shared.unlisted_bytes()
    }

    /// A snapshot keeps the tables that merges replace, so those could double the index. They wait instead.
    pub fn limit_replaced(&self, bytes: u64) {
        self.shared.most_unlisted_bytes.store(bytes, Relaxed);
    }

    /// While its disk has little room, outdated rows go as soon as they would from an idle index.
    pub fn set_cramped(&self, is_cramped: bool) {
        self.shared.is_cramped.store(is_cramped, Relaxed);
    }

    /// Until a merge has got through a table, that takes room beside its merged part. So a small disk needs small ones.
    pub fn limit_tables(&self, table_bytes: u64) {
        self.shared.table_bytes.store((table_bytes as usize).clamp(LEAST_TABLE_BYTES, MOST_TABLE_BYTES), Relaxed);
    }

    /// From now on, a merge that may free nothing with its next table stops unless that fits in `room_bytes`.
    pub fn limit_merges(&self, room_bytes: impl Fn() -> u64 + Send + Sync + 'static) {
        self.shared.room_for_merges.get_or_init(|| Box::new(room_bytes));
    }

    /// By commits and merges, since it was opened.
    pub fn written_bytes(&self) -> u64 {
        self.shared.folder.written_bytes()
    }

    /// The most that commits and merges write in a second, together. It holds for those under way too.
    pub fn set_pace(&self, bytes_per_s: Option<u64>) {
        self.shared.folder.pace.set(bytes_per_s);
    }

    /// Fails once a merge or the scrub has met damage that can't be mended.
    pub fn check(&self) -> Result<(), DiskError> {
        self.shared.check()
    }

    /// Makes all the changes durable and visible. After a failure none is visible, though a restart may find all.
    pub fn commit(&self, changes: &Changes) -> Result<(), DiskError> {
        let shared = &self.shared;
        shared.state.lock().stack.settle(&shared.folder)?;
        let mut entries = cursor::over(changes.iter());
        let (age, mut run) = (shared.folder.next_age(), Run::default());
        while let Some((table, _)) = shared.folder.write(age, &mut entries, true, shared.table_bytes.load(Relaxed))? {
            run.tables.push(table);
        }
        if run.tables.is_empty() {
            return Ok(());
        }

        let mut state = shared.state.lock();
        let is_crowded = |state: &mut State| state.stack.slots().len() >= MAX_RUNS && state.stack.is_merging();
        shared.merge_ended.wait_while(&mut state, |state| is_crowded(state) && !state.closed);
        let slots = [&[Slot { run, merge: None }], state.stack.slots()].concat();
        shared.install(&mut state, slots)?;
        state.last_commit = Instant::now();
        shared.start_merges(&mut state, false);
        Ok(())
    }

    /// Merges all the runs, and durably removes every table that has been replaced. A snapshot reads on from its open
    /// files.
    pub fn compact(&self) -> Result<(), DiskError> {
        self.shared.with_all_runs(|merge| self.shared.merge(merge))?;
        self.remove_replaced()
    }

    /// Afterwards no file has a row that an earlier commit removed or replaced.
    pub fn erase(&self, scope: &Scope) -> Result<(), DiskError> {
        let sizes = Vec::from_iter(self.shared.latest.lock().runs.iter().map(Run::len_bytes));
        // That costs little more than pruning would, and leaves the next erasure next to nothing to read.
        let has_changed_much =
            sizes.split_last().is_some_and(|(oldest, newer)| newer.iter().sum::<u64>() > oldest / 16);
        if *scope == Scope::all() && has_changed_much {
            return self.compact();
        }
        self.shared.prune()?;
        self.remove_replaced()
    }

    fn remove_replaced(&self) -> Result<(), DiskError> {
        let replaced = self.shared.state.lock().stack.replaced_files();
        let TableFolder { files, path: folder, .. } = &self.shared.folder;
        let removed = replaced.iter().try_for_each(|file| if_present(files.remove(&file.path)).map(drop));
        let removed = removed.and_then(|()| self.shared.folder.remove_left());
        removed.and_then(|()| files.sync_folder(folder)).map_err(|error| io_error(folder.display(), error))
    }

    /// Writes each table again whose file has been deleted or cut short, from its open handle.
    pub fn relink(&self) -> Result<(), DiskError> {
        let snapshot = self.shared.latest.lock().clone();
        for table in snapshot.runs.iter().flat_map(|run| &run.tables) {
            if !table.file.has_its_length()? {
                self.shared.folder.ensure_present()?;
                table.scrub(0..table.file.layout.pages())?;
            }
        }
        Ok(())
    }

    /// Checks and mends all of the table with the highest number below this one, and returns its number.
    pub fn scrub_table(&self, below: u64) -> Result<Option<u64>, DiskError> {
        let snapshot = self.shared.latest.lock().clone();
        let tables = snapshot.runs.iter().flat_map(|run| &run.tables).filter(|table| table.label.number < below);
        let Some(table) = tables.max_by_key(|table| table.label.number) else { return Ok(None) };
        table.scrub(0..table.file.layout.pages())?;
        Ok(Some(table.label.number))
    }

    /// Writes the manifest again unless both its copies are right.
    pub fn mend_manifest(&self, depth: Depth) -> Result<(), DiskError> {
        self.check()?;
        let mut state = self.shared.state.lock();
        state.stack.scrub(depth);
        state.stack.settle(&self.shared.folder)
    }

    /// Each merge ends with its current step.
    pub fn stop_merging(&self) {
        self.set_pace(None);
        self.shared.state.lock().closed = true;
    }

    /// Waits for each merge to finish its step. Snapshots can still be read.
    pub fn close(&self) {
        self.stop_merging();
        if let Some(merges) = &self.shared.merges {
            merges.close();
        }
        if let Some(janitor) = self.janitor.lock().take() {
            self.chores.send(Chore::Stop).expect("the janitor runs until it is told to stop");
            janitor.join().expect("the janitor does not panic");
        }
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    fn unlisted_bytes(&self) -> u64 {
        let snapshot = self.latest.lock().clone();
        self.folder.size_bytes().saturating_sub(snapshot.runs.iter().map(Run::len_bytes).sum())
    }

    fn check(&self) -> Result<(), DiskError> {
        self.broken.get().cloned().map_or(Ok(()), Err)
    }

    /// For an error in the background. Any that is not damage may pass, and the work is tried again later.
    fn note_damage(&self, error: DiskError) {
        if matches!(error, DiskError::IndexDamaged(_) | DiskError::Unreadable(_)) {
            self.broken.get_or_init(|| error);
        }
    }

    /// Tries again what has failed, and starts the merges that are overdue.
    fn look_around(self: &Arc<Self>, is_idle: impl FnOnce(&State) -> bool) {
        // The first failure has been logged.
        let _ = self.folder.remove_left();
        let mut state = self.state.lock();
        state.merge_failed = self.check().is_err() || state.stack.settle(&self.folder).is_err();
        let idle = is_idle(&state);
        self.start_merges(&mut state, idle);
    }

    fn install(&self, state: &mut State, slots: Vec<Slot>) -> Result<(), DiskError> {
        self.check()?;
        state.stack.install(&self.folder, slots)?;
        let next = Arc::new(state.stack.snapshot());
        let _previous = mem::replace(&mut *self.latest.lock(), next);
        Ok(())
    }
}
