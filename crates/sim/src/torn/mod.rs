//! Runs the real index by itself, on files that tear.
//!
//! A cluster's nodes have a stand-in for it, which is far quicker. These runs check what that assumes: a commit is
//! all or nothing and lasts, a snapshot never changes, and a salvage names every key that may be wrong.

mod files;

use crate::{Coverage, Dice};
use bytes::Bytes;
use files::{Mishap, TornFiles};
use oncekv_index::{Index, Search, SteppedIndex, salvage};
use oncekv_storage::disk::{Changes, DiskError, LostSpan, Tables};
use oncekv_system::files::{Depth, FileSystem};
use oncekv_types::format;
use std::{path::Path, sync::Arc};

type Rows = imbl::OrdMap<Bytes, Bytes>;

const FOLDER: &str = "/index";
const LIVES: usize = 12;

struct Run {
    dice: Dice,
    files: TornFiles,
    rows: Rows,
    /// What commits that failed would have left. A restart may find one of them.
    maybe: Vec<Rows>,
    /// Files have been harmed since the index was last read through.
    is_harmed: bool,
    keys: u32,
    coverage: Coverage,
}

/// A check that fails panics. Returns a digest of the rows at the end, and what the run covered.
pub fn run(mut dice: Dice) -> (u64, Coverage) {
    let mut run = Run {
        files: TornFiles::new(dice.fork()),
        rows: Rows::new(),
        maybe: Vec::new(),
        is_harmed: false,
        keys: dice.pick(&[20, 300, 2000]),
        coverage: Coverage::default(),
        dice,
    };
    for _ in 0..LIVES {
        run.plan_mishap();
        if let Some(stepped) = run.open() {
            run.live(&stepped);
        }
        if run.dice.chance(50) {
            tracing::info!("power cut");
            run.coverage.hit("index: power cut");
            run.files.lose_power();
        }
    }
    run.files.plan(None);
    run.open().expect("nothing goes wrong any more");
    (oncekv_types::checksum(format!("{:?}", run.rows).as_bytes()), run.coverage)
}

fn read_all(tables: &dyn Tables) -> Result<Rows, DiskError> {
    tables.range(&[], &LostSpan::all().end).collect()
}

impl Run {
    fn file_system(&self) -> Arc<dyn FileSystem> {
        Arc::new(self.files.clone())
    }

    fn plan_mishap(&mut self) {
        let mishap = self.dice.pick(&[Mishap::Death, Mishap::Death, Mishap::NoSpace, Mishap::FailedSync]);
        let most_changes = self.dice.pick(&[4, 30, 200]);
        self.files.plan(Some((self.dice.within(0..most_changes), mishap)));
    }

    /// Only a mishap excuses an error, and none makes the index count as damaged.
    fn excuse(&mut self, error: &DiskError) {
        tracing::info!("{error}");
        let is_excused = self.files.struck().is_some() && matches!(error, DiskError::Io(_) | DiskError::Full);
        assert!(is_excused, "index failed: {error}");
    }

    /// Opens it as the host does, and checks what it holds.
    fn open(&mut self) -> Option<SteppedIndex> {
        tracing::info!("open");
        let (path, cache_bytes) = (Path::new(FOLDER), self.dice.pick(&[0, 1 << 20]));
        let read = |files: Arc<dyn FileSystem>| {
            Index::create_if_absent(files.clone(), path)?;
            let stepped = SteppedIndex::open(files, path, cache_bytes)?;
            let mut below = u64::MAX;
            while let Some(table) = stepped.index.scrub_table(below)? {
                below = table;
            }
            read_all(&*stepped.index.tables()).map(|rows| (stepped, rows))
        };
        let opened = match read(self.file_system()) {
            Err(DiskError::IndexDamaged(_)) if self.is_harmed => {
                self.coverage.hit("index: salvaged");
                salvage(self.file_system(), path, Search::around(None), &|| true)
                    .and_then(|()| read(self.file_system()))
            }
            other => other,
        };
        let (stepped, found) = opened.inspect_err(|error| self.excuse(error)).ok()?;
        self.judge(found);
        Some(stepped)
    }

    fn judge(&mut self, found: Rows) {
        let new_losses = found.keys().filter(|key| key[0] == LostSpan::TAG && !self.rows.contains_key(*key));
        let lost = Vec::from_iter(new_losses.map(|key| format::decode::<LostSpan>(&key[1..]).expect("it is a span")));
        assert!(self.is_harmed || lost.is_empty(), "index lost rows: {lost:?}, with no damage");
        let spared = |rows: &Rows| {
            let is_lost =
                |key: &Bytes| key[0] == LostSpan::TAG || lost.iter().any(|it| it.start <= key && *key < it.end);
            Vec::from_iter(rows.clone().into_iter().filter(|(key, _)| !is_lost(key)))
        };
        let is_known = [&self.rows].into_iter().chain(&self.maybe).any(|rows| spared(rows) == spared(&found));
        assert!(is_known, "index differs: its {} rows are those of no commit that may have been the last", found.len());
        self.coverage.add("index: a failed commit was kept", (found != self.rows && lost.is_empty()).into());
        self.rows = found;
        self.maybe.clear();
        self.is_harmed = false;
    }

    /// Until the process ends.
    fn live(&mut self, stepped: &SteppedIndex) {
        let mut snapshots = Vec::new();
        // The node forgets a loss with its next checkpoint.
        let losses = self.rows.keys().filter(|key| key[0] == LostSpan::TAG);
        self.commit(stepped, losses.map(|key| (key.clone(), None::<Bytes>)).collect());
        for _ in 0..self.dice.within(0..40) {
            match self.files.struck() {
                Some(Mishap::Death) => return self.coverage.hit("index: killed in a change"),
                Some(Mishap::FailedSync) if self.dice.chance(50) => return,
                Some(Mishap::FailedSync | Mishap::NoSpace) => self.plan_mishap(),
                None => {}
            }
            match self.dice.within(0..10) {
                0..4 if !stepped.is_crowded() => {
                    let changes = self.draw_changes();
                    self.commit(stepped, changes);
                }
                0..8 if stepped.merges() > 0 => {
                    let which = self.dice.within(0..stepped.merges());
                    let goes_on = stepped.step_merge(which, self.dice.pick(&[500, 8000, 1 << 20]));
                    self.coverage.hit(if goes_on { "index: a merge half done" } else { "index: a merge ended" });
                }
                7 if self.dice.chance(50) => {
                    let scope = oncekv_storage::disk::Scope::of(Vec::new());
                    _ = stepped.index.erase(&scope).inspect_err(|error| self.excuse(error));
                }
                7 => _ = stepped.index.compact().inspect_err(|error| self.excuse(error)),
                8 => snapshots.push((stepped.index.tables(), self.rows.clone())),
                _ => stepped.tidy(self.dice.chance(50)),
            }
            let key = self.draw_key();
            assert_eq!(stepped.index.tables().get(&key), Ok(self.rows.get(&key).cloned()), "index differs");
        }
        for (tables, rows) in snapshots {
            assert!(read_all(&*tables) == Ok(rows), "index differs: a snapshot has changed");
        }
        let has_losses = self.rows.keys().any(|key| key[0] == LostSpan::TAG);
        if self.files.struck().is_none() && self.maybe.is_empty() && !has_losses && self.dice.chance(50) {
            self.harm();
        }
    }

    fn commit(&mut self, stepped: &SteppedIndex, changes: Changes) {
        let mut rows = self.rows.clone();
        for (key, value) in changes.iter() {
            match value {
                Some(value) => rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)),
                None => rows.remove(key),
            };
        }
        tracing::info!("commit {} changes", changes.iter().len());
        match stepped.index.commit(&changes) {
            Ok(()) => {
                self.rows = rows;
                self.maybe.clear();
            }
            Err(error) => {
                self.excuse(&error);
                self.maybe.push(rows);
            }
        }
    }

    fn draw_key(&mut self) -> Bytes {
        format!("q-k/{:05}", self.dice.within(0..self.keys)).into()
    }

    fn draw_changes(&mut self) -> Changes {
        let mut changes = Vec::new();
        for _ in 0..self.dice.pick(&[1, 10, 200]) {
            let words = self.dice.pick(&[0, 1, 30]);
            let value = Bytes::from_iter((0..words).flat_map(|_| self.dice.within(0..u64::MAX).to_le_bytes()));
            changes.push((self.draw_key(), self.dice.chance(75).then_some(value)));
        }
        Changes::from_iter(changes)
    }

    /// Removes a file, cuts it short, or writes zeros over some of it.
    fn harm(&mut self) {
        self.files.plan(None);
        let names = self.files.list(Path::new(FOLDER)).expect("it is open");
        let path = Path::new(FOLDER).join(self.dice.pick(&names));
        let len_bytes = self.files.read(&path, Depth::Cache).expect("it was just listed").len();
        let at = self.dice.within(0..=len_bytes);
        let zeros = vec![0; self.dice.pick(&[1, 4096, 24_000]).min(len_bytes - at)];
        tracing::info!("harm {} at byte {at}", path.display());
        let harmed = match self.dice.within(0..4) {
            0 => self.files.remove(&path).and_then(|()| self.files.sync_folder(Path::new(FOLDER))),
            1 => self.files.write(&path, &[], at as u64),
            _ => self.files.write(&path, &[(at as u64, &zeros)], u64::MAX),
        };
        harmed.expect("no mishap is planned");
        self.coverage.hit("index: a file harmed");
        self.is_harmed = true;
    }
}
