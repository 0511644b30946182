//! The index on disk: a stack of sorted runs, newest first. Each commit adds one, and merges keep them few.
//!
//! Invariant: the manifest lists only tables that are synced, and a table is removed only once the manifest no
//! longer lists it and no snapshot reads it. Readers never wait for a sync.

mod manifest;
mod merge;
mod policy;
mod snapshot;
mod table;

use crate::{
    errors::{io_error, is_media_error},
    threads,
    twin::sync_folder,
};
use lsm_tree::{InternalValue, ValueType};
use manifest::Slot;
use oncekv_storage::disk::{Changes, DiskError, Tables};
use parking_lot::{Condvar, Mutex};
use snapshot::{Run, Snapshot};
use std::{
    collections::HashSet,
    fs, io, mem,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::Ordering::Relaxed,
        mpsc::{self, Receiver},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};
use table::{Label, Shelf, Table};

/// At this many runs, a commit waits for a merge.
const MAX_RUNS: usize = 32;
const COMMIT_TABLE_BYTES: usize = 32 << 20;
/// After this long without a commit the index is idle, and this often a merge that failed is tried again.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Index {
    core: Arc<Core>,
    chores: mpsc::Sender<Chore>,
    janitor: Mutex<Option<JoinHandle<()>>>,
}

struct Core {
    folder: PathBuf,
    shelf: Shelf,
    /// Held while the manifest is synced.
    state: Mutex<State>,
    merge_ended: Condvar,
    /// Never held for longer than it takes to copy the pointer.
    latest: Mutex<Arc<Snapshot>>,
}

struct State {
    slots: Vec<Slot>,
    last_commit: Instant,
    merges_begun: u64,
    merge_failed: bool,
    /// Once set, nothing more is written.
    broken: Option<DiskError>,
    closed: bool,
}

impl State {
    fn is_merging(&self) -> bool {
        self.slots.iter().any(|slot| slot.merge.is_some())
    }
}

enum Chore {
    Remove(Label),
    Stop,
}

impl Index {
    /// The folder appears only with its manifest in it, so a missing manifest always means damage.
    pub fn create_if_absent(folder: &Path) -> Result<(), DiskError> {
        let create = || {
            if folder.try_exists()? {
                return Ok(());
            }
            let draft = folder.with_extension("new");
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&draft)?;
            manifest::file(&draft).write(&manifest::list(&[]))?;
            fs::rename(draft, folder)?;
            sync_folder(&folder.with_file_name("."))
        };
        create().map_err(|error| io_error(folder.display(), error))
    }

    pub fn invalidate(folder: &Path) -> io::Result<()> {
        manifest::file(folder).remove()
    }

    pub fn is_unreadable(folder: &Path) -> bool {
        let read_through =
            |entry: io::Result<fs::DirEntry>| io::copy(&mut fs::File::open(entry?.path())?, &mut io::sink());
        let mut files = fs::read_dir(folder).into_iter().flatten();
        files.any(|entry| read_through(entry).is_err_and(|error| is_media_error(&error)))
    }

    /// Reads a closed index without changing it.
    pub fn read_only(folder: &Path, cache_bytes: u64) -> Result<Arc<dyn Tables>, DiskError> {
        let shelf = Shelf::new(folder, cache_bytes, mpsc::channel().0);
        Ok(snapshot(&manifest::load(folder, &shelf)?))
    }

    pub fn open(folder: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        let (chores, inbox) = mpsc::channel();
        let shelf = Shelf::new(folder, cache_bytes, chores.clone());
        let slots = manifest::load(folder, &shelf)?;
        let listed: HashSet<_> = tables(&slots).map(|table| table.label.number).collect();
        manifest::file(folder)
            .mend(&manifest::list(&slots))
            .and_then(|()| shelf.sweep(|number| listed.contains(&number)))
            .map_err(|error| io_error(folder.display(), error))?;

        let latest = Mutex::new(snapshot(&slots));
        let last_commit = Instant::now();
        let state = State { slots, last_commit, merges_begun: 0, merge_failed: false, broken: None, closed: false };
        let core =
            Arc::new(Core { folder: folder.into(), shelf, state: state.into(), merge_ended: Condvar::new(), latest });
        let tended = core.clone();
        let janitor = threads::spawn("index-tidy", move || tended.tidy(&inbox));
        Ok(Self { core, chores, janitor: Mutex::new(Some(janitor)) })
    }

    pub fn tables(&self) -> Arc<dyn Tables> {
        self.core.latest.lock().clone()
    }

    pub fn size_bytes(&self) -> u64 {
        self.core.shelf.size_bytes()
    }

    /// Makes all the changes durable and visible, or none.
    pub fn commit(&self, changes: &Changes) -> Result<(), DiskError> {
        let core = &self.core;
        let entry = |(key, value): (&bytes::Bytes, &Option<bytes::Bytes>)| {
            let kind = if value.is_some() { ValueType::Value } else { ValueType::Tombstone };
            Ok(InternalValue::from_components(&key[..], value.as_deref().unwrap_or_default(), 0, kind))
        };
        let mut entries = changes.iter().map(entry).peekable();
        let mut run = Run::default();
        while entries.peek().is_some() {
            run.tables.push(core.shelf.write(&mut entries, COMMIT_TABLE_BYTES)?.0);
        }
        if run.tables.is_empty() {
            return Ok(());
        }

        let mut state = core.state.lock();
        core.merge_ended.wait_while(&mut state, |state| state.slots.len() >= MAX_RUNS && state.is_merging());
        let slots = [&[Slot { run, merge: None }], &state.slots[..]].concat();
        core.install(&mut state, slots)?;
        state.last_commit = Instant::now();
        core.start_merges(&mut state, false);
        Ok(())
    }

    /// Waits for each merge to finish its step. Snapshots can still be read.
    pub fn close(&self) {
        let mut state = self.core.state.lock();
        state.closed = true;
        self.core.merge_ended.wait_while(&mut state, |state| state.is_merging());
        drop(state);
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

impl Core {
    fn install(&self, state: &mut State, slots: Vec<Slot>) -> Result<(), DiskError> {
        state.broken.clone().map_or(Ok(()), Err)?;
        let mark = |slots, listed| tables(slots).for_each(|table| table.listed.store(listed, Relaxed));
        match manifest::file(&self.folder)
            .write(&manifest::list(&slots))
            .map_err(|e| io_error(self.folder.display(), e))
        {
            Ok(()) => {}
            Err(DiskError::Full) => return Err(DiskError::Full),
            Err(error) => {
                // Either list may be the one on disk, so the tables of both must stay.
                mark(&slots, true);
                return Err(state.broken.insert(error).clone());
            }
        }
        mark(&state.slots, false);
        mark(&slots, true);
        let next = snapshot(&slots);
        let _previous = mem::replace(&mut *self.latest.lock(), next);
        state.slots = slots;
        Ok(())
    }

    fn tidy(self: &Arc<Self>, chores: &Receiver<Chore>) {
        let mut next_look = Instant::now() + PATIENCE;
        loop {
            match chores.recv_timeout(next_look.saturating_duration_since(Instant::now())) {
                Ok(Chore::Remove(label)) => self.shelf.remove(label),
                Ok(Chore::Stop) => return,
                Err(_) => {
                    let mut state = self.state.lock();
                    state.merge_failed = state.broken.is_some();
                    let idle = state.last_commit.elapsed() >= PATIENCE;
                    self.start_merges(&mut state, idle);
                    next_look = Instant::now() + PATIENCE;
                }
            }
        }
    }
}

fn tables(slots: &[Slot]) -> impl Iterator<Item = &Arc<Table>> {
    slots.iter().flat_map(|slot| &slot.run.tables)
}

fn snapshot(slots: &[Slot]) -> Arc<Snapshot> {
    Arc::new(Snapshot(slots.iter().map(|slot| slot.run.clone()).filter(|run| !run.tables.is_empty()).collect()))
}
