//! A file system in memory that keeps the contract of [`FileSystem`] and nothing more.

use crate::Dice;
use oncekv_system::files::{Depth, FileSystem, OpenFile};
use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    io::{self, ErrorKind},
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
};

const SECTOR: usize = 512;

#[derive(Default)]
struct File {
    cached: Vec<u8>,
    on_device: Vec<u8>,
    /// The sectors that the next sync writes.
    dirty: BTreeSet<usize>,
}

impl File {
    fn sector(&self, number: usize) -> std::ops::Range<usize> {
        (number * SECTOR).min(self.cached.len())..((number + 1) * SECTOR).min(self.cached.len())
    }

    /// Each dirty sector is written with this chance. The others stay as they were, or become noise.
    fn write_back(&mut self, dice: &mut Dice, percent: u32) {
        let old_bytes = self.on_device.len();
        self.on_device.resize(old_bytes.max(self.cached.len()), 0);
        for number in std::mem::take(&mut self.dirty) {
            let sector = self.sector(number);
            if dice.chance(percent) {
                self.on_device[sector.clone()].copy_from_slice(&self.cached[sector]);
            } else if dice.chance(30) {
                self.on_device[sector].fill(dice.within(0..=u8::MAX));
            }
        }
        self.on_device.truncate(if dice.chance(percent) { self.cached.len() } else { old_bytes });
    }

    /// Dirty pages stay.
    fn drop_cache(&mut self) {
        if self.dirty.is_empty() {
            self.cached = self.on_device.clone();
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Entry {
    File(usize),
    Folder(usize),
}

#[derive(Default)]
struct Folder {
    names: BTreeMap<OsString, Entry>,
    on_device: BTreeMap<OsString, Entry>,
}

/// What happens in the middle of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// The process ends, so every later change fails too.
    Death,
    NoSpace,
    /// What it should have written may be lost, though the cache still shows it.
    FailedSync,
}

struct State {
    dice: Dice,
    files: Vec<File>,
    /// The root is the first.
    folders: Vec<Folder>,
    /// With the number of changes that go well before it.
    planned: Option<(u32, Mishap)>,
    struck: Option<Mishap>,
}

impl State {
    fn find(&self, path: &Path) -> io::Result<Entry> {
        let mut names = path.iter().filter(|name| *name != "/" && *name != ".");
        names.try_fold(Entry::Folder(0), |at, name| match at {
            Entry::Folder(folder) => self.folders[folder].names.get(name).copied().ok_or(ErrorKind::NotFound.into()),
            Entry::File(_) => Err(ErrorKind::NotADirectory.into()),
        })
    }

    fn file(&self, path: &Path) -> io::Result<usize> {
        let Entry::File(file) = self.find(path)? else { return Err(ErrorKind::IsADirectory.into()) };
        Ok(file)
    }

    fn folder(&mut self, path: &Path) -> io::Result<&mut Folder> {
        let Entry::Folder(folder) = self.find(path)? else { return Err(ErrorKind::NotADirectory.into()) };
        Ok(&mut self.folders[folder])
    }

    fn set_name(&mut self, path: &Path, entry: Option<Entry>) -> io::Result<()> {
        let name = path.file_name().expect("the root is never changed").to_owned();
        let names = &mut self.folder(path.parent().expect("it has a name"))?.names;
        match entry {
            Some(entry) => names.insert(name, entry),
            None => names.remove(&name),
        };
        Ok(())
    }

    /// Call before each change. Returns what happens during it.
    fn begin(&mut self) -> io::Result<Option<Mishap>> {
        if self.struck == Some(Mishap::Death) {
            return Err(error(Mishap::Death));
        }
        let due = self.planned.take_if(|(left, _)| *left == 0).map(|(_, mishap)| mishap);
        if let Some((left, _)) = &mut self.planned {
            *left -= 1;
        }
        self.struck = due.or(self.struck);
        Ok(due)
    }

    /// One that is made whole or not at all. It may be made though it fails.
    fn change(&mut self, change: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        let Some(mishap) = self.begin()? else { return change(self) };
        if self.dice.chance(50) {
            change(self)?;
        }
        Err(error(mishap))
    }
}

fn error(mishap: Mishap) -> io::Error {
    match mishap {
        Mishap::NoSpace => ErrorKind::StorageFull.into(),
        Mishap::Death | Mishap::FailedSync => io::Error::other(format!("{mishap:?}")),
    }
}

#[derive(Clone)]
pub struct TornFiles(Arc<Mutex<State>>);

impl TornFiles {
    pub fn new(dice: Dice) -> Self {
        let folders = vec![Folder::default()];
        Self(Arc::new(Mutex::new(State { dice, files: Vec::new(), folders, planned: None, struck: None })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the run")
    }

    /// Replaces whatever was planned, and forgets what has struck.
    pub fn plan(&self, mishap: Option<(u32, Mishap)>) {
        let mut state = self.state();
        state.planned = mishap;
        state.struck = None;
    }

    pub fn struck(&self) -> Option<Mishap> {
        self.state().struck
    }

    /// Each sector and each name that was not synced is kept or lost by itself.
    pub fn lose_power(&self) {
        let State { dice, files, folders, .. } = &mut *self.state();
        let percent = dice.pick(&[0, 50, 90]);
        for file in files {
            if !file.dirty.is_empty() {
                file.write_back(dice, percent);
            }
            file.drop_cache();
        }
        for Folder { names, on_device } in folders {
            for name in BTreeSet::from_iter(names.keys().chain(on_device.keys()).cloned()) {
                match names.get(&name) {
                    _ if !dice.chance(percent) => None,
                    Some(&entry) => on_device.insert(name, entry),
                    None => on_device.remove(&name),
                };
            }
            *names = on_device.clone();
        }
    }
}

struct Handle {
    files: TornFiles,
    file: usize,
}

impl OpenFile for Handle {
    fn read(&self, into: &mut [u8], offset_bytes: u64) -> io::Result<()> {
        let state = self.files.state();
        let rest = state.files[self.file].cached.get(offset_bytes as usize..).unwrap_or_default();
        let len = rest.len().min(into.len());
        into[..len].copy_from_slice(&rest[..len]);
        if len < into.len() { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    fn read_without_waiting(&self, into: &mut [u8], offset_bytes: u64) -> bool {
        self.read(into, offset_bytes).is_ok()
    }
}

impl FileSystem for TornFiles {
    fn open(&self, path: &Path, depth: Depth) -> io::Result<Box<dyn OpenFile>> {
        let mut state = self.state();
        let file = state.file(path)?;
        if depth == Depth::Device {
            state.files[file].drop_cache();
        }
        Ok(Box::new(Handle { files: self.clone(), file }))
    }

    fn read(&self, path: &Path, depth: Depth) -> io::Result<Vec<u8>> {
        self.open(path, depth)?;
        let state = self.state();
        Ok(state.files[state.file(path)?].cached.clone())
    }

    fn write(&self, path: &Path, pieces: &[(u64, &[u8])], most_bytes: u64) -> io::Result<()> {
        let state = &mut *self.state();
        let mishap = state.begin()?;
        if state.find(path).is_err() {
            state.set_name(path, Some(Entry::File(state.files.len())))?;
            state.files.push(File::default());
        }
        let number = state.file(path)?;
        let (file, dice) = (&mut state.files[number], &mut state.dice);
        let is_cut_short = mishap.is_some() && dice.chance(50);
        for &(offset_bytes, bytes) in pieces {
            let len = if is_cut_short { dice.within(0..=bytes.len()) } else { bytes.len() };
            let span = offset_bytes as usize..offset_bytes as usize + len;
            file.cached.resize(file.cached.len().max(span.end), 0);
            file.dirty.extend(span.start / SECTOR..span.end.div_ceil(SECTOR));
            file.cached[span].copy_from_slice(&bytes[..len]);
        }
        if !is_cut_short {
            file.cached.truncate(most_bytes as usize);
        }
        match mishap {
            None => file.write_back(dice, 100),
            Some(Mishap::FailedSync) => file.write_back(dice, 50),
            Some(Mishap::Death | Mishap::NoSpace) => {}
        }
        mishap.map_or(Ok(()), |mishap| Err(error(mishap)))
    }

    fn len_bytes(&self, path: &Path) -> io::Result<u64> {
        let state = self.state();
        Ok(match state.find(path)? {
            Entry::File(file) => state.files[file].cached.len() as u64,
            Entry::Folder(_) => 0,
        })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.state().change(|state| state.find(path).and_then(|_| state.set_name(path, None)))
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<OsString>> {
        Ok(self.state().folder(folder)?.names.keys().cloned().collect())
    }

    fn make_folder(&self, folder: &Path) -> io::Result<bool> {
        let mut state = self.state();
        if state.find(folder).is_ok() {
            return Ok(false);
        }
        state.folders.push(Folder::default());
        state.change(|state| state.set_name(folder, Some(Entry::Folder(state.folders.len() - 1)))).map(|()| true)
    }

    fn rename_folder(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.state().change(|state| {
            state.set_name(to, Some(state.find(from)?))?;
            state.set_name(from, None)
        })
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        self.state().change(|state| state.folder(folder).map(|folder| folder.on_device = folder.names.clone()))
    }
}
