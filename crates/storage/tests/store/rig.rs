//! A store on a disk in memory, with one group, driven by hand.

use crate::bays::Bays;
use bytes::Bytes;
use oncekv_storage::{
    DrivePolicy, Finished, Located, Reading, Record, Result, Room, Settings, Store,
    disk::{
        Disk, DiskError, Done, Drive, DriveJob, FileId, FileInfo, Job, JobId, MountId, Pair, Purpose, ReadJob, Run,
        Tables, Usage, Witness,
    },
    log::NewEntry,
};
use oncekv_types::{BootId, Epoch, Form, Item, Key, LogIndex, Moment, Position, RangeId, Span, Term, Value, Version};
use rand::{Rng, RngExt, SeedableRng, rngs::SmallRng};
use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

pub const RANGE: RangeId = RangeId(5);
pub const MIB: u64 = 1 << 20;

#[derive(Clone, Default, PartialEq)]
pub struct Rows(pub imbl::OrdMap<Bytes, Bytes>);

thread_local! {
    pub static ROWS_READ: Cell<usize> = const { Cell::new(0) };
    /// The tables are damaged beyond their parity.
    pub static LOOKUPS_FAIL: Cell<bool> = const { Cell::new(false) };
}

fn check_tables() -> Result<()> {
    if LOOKUPS_FAIL.get() { Err(DiskError::IndexDamaged("a table has lost its pages".into())) } else { Ok(()) }
}

fn count_row() {
    ROWS_READ.set(ROWS_READ.get() + 1);
}

impl Tables for Rows {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        count_row();
        check_tables().map(|()| self.0.get(key).cloned())
    }

    fn split_keys(&self, start: &[u8], end: &[u8]) -> Vec<Bytes> {
        self.range(start, end).flatten().skip(5).step_by(5).map(|(key, _)| key).collect()
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Box<dyn Iterator<Item = Result<Pair>> + '_> {
        let rows = self.0.range(Bytes::copy_from_slice(start)..Bytes::copy_from_slice(end));
        Box::new(rows.inspect(|_| count_row()).map(|(key, row)| check_tables().map(|()| (key.clone(), row.clone()))))
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Image {
    pub files: BTreeMap<FileId, Vec<u8>>,
    pub rows: Rows,
    pub witness: Option<Witness>,
    pub is_full: bool,
    pub committed_rows: usize,
    /// If it is counted. It has the outdated rows too, until they are merged away.
    pub index_bytes: Option<u64>,
    pub most_index_bytes: u64,
    /// What the file system has for the index, if that is little.
    pub room_bytes: Option<u64>,
    pub replaced_bytes: u64,
    pub is_index_cramped: bool,
    pub bays: Bays,
    pub folder_number: u64,
}

#[derive(Default)]
pub struct Memory(Mutex<Image>);

impl Memory {
    pub fn image(&self) -> MutexGuard<'_, Image> {
        self.0.lock().unwrap()
    }
}

impl Disk for Memory {
    fn run(&self, job: Job) -> Done {
        let Image { committed_rows, files, rows, index_bytes, most_index_bytes, is_full, bays, .. } =
            &mut *self.image();
        match job {
            Job::HashAndWrite(_) => return self.run(job.hashed()),
            Job::Write(runs) => {
                for run in runs {
                    let file = &mut files.get_mut(&run.region.file).unwrap()[run.region.offset_bytes as usize..];
                    let region = &mut file[..run.region.len_bytes as usize];
                    region.fill(0);
                    run.parts.iter().for_each(|(at, part)| region[*at..][..part.len()].copy_from_slice(part));
                }
            }
            Job::Read(job) => {
                let read = job.regions.iter().map(|region| {
                    let file = files.get(&region.file).ok_or(DiskError::Unreadable("it is gone".into()))?;
                    let bytes =
                        file.get(region.offset_bytes as usize..(region.offset_bytes + region.len_bytes) as usize);
                    bytes.map(Bytes::copy_from_slice).ok_or(DiskError::Unreadable("it is short".into()))
                });
                return job.done(read.collect());
            }
            Job::Create { file, .. } if *is_full && !files.contains_key(&file) => return Done::Failed(DiskError::Full),
            Job::Create { file, len_bytes } => files.entry(file).or_default().resize(len_bytes as usize, 0),
            Job::Punch(regions) => regions.iter().for_each(|region| {
                files.get_mut(&region.file).unwrap()[region.offset_bytes as usize..][..region.len_bytes as usize]
                    .fill(0)
            }),
            Job::Remove(file) => _ = files.remove(&file),
            Job::Commit(changes) => changes.iter().for_each(|(key, row)| {
                *committed_rows += 1;
                *index_bytes = index_bytes.map(|bytes| bytes + (key.len() + row.map_or(0, <[u8]>::len)) as u64);
                match row {
                    Some(row) => _ = rows.0.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(row)),
                    None => _ = rows.0.remove(key),
                }
            }),
            Job::Compact | Job::Erase(_) => {
                *index_bytes =
                    index_bytes.map(|_| rows.0.iter().map(|(key, row)| (key.len() + row.len()) as u64).sum());
            }
            Job::Work(work) => work.run(),
            Job::Warm(_) | Job::Relink | Job::Scrub { .. } => {}
            Job::OnDrive(mount, job) => return bays.run(mount, job),
        }
        *most_index_bytes = index_bytes.unwrap_or(0).max(*most_index_bytes);
        Done::Ok
    }

    fn files(&self) -> Result<Vec<FileInfo>> {
        let info = |(&file, bytes): (_, &Vec<u8>)| FileInfo {
            file,
            len_bytes: bytes.len() as u64,
            backed_bytes: bytes.len() as u64,
        };
        Ok(self.image().files.iter().map(info).collect())
    }

    fn tables(&self) -> Arc<dyn Tables> {
        Arc::new(self.image().rows.clone())
    }

    fn usage(&self) -> Usage {
        let Image { is_full, index_bytes, replaced_bytes, room_bytes, .. } = *self.image();
        Usage {
            free_bytes: if is_full {
                0
            } else {
                room_bytes.unwrap_or(1 << 40).saturating_sub(index_bytes.unwrap_or(0))
            },
            index_bytes: index_bytes.unwrap_or(0),
            index_replaced_bytes: replaced_bytes,
            ..Usage::default()
        }
    }

    fn set_index_cramped(&self, is_cramped: bool) {
        self.image().is_index_cramped = is_cramped;
    }

    fn folder_number(&self) -> u64 {
        self.image().folder_number
    }

    fn drives(&self) -> Vec<Drive> {
        self.image().bays.drives()
    }

    fn watch_drive(&self, path: &str, is_wanted: bool) {
        let watched = &mut self.image().bays.watched;
        _ = if is_wanted { watched.insert(path.into()) } else { watched.remove(path) };
    }

    fn witness(&self) -> Option<Witness> {
        self.image().witness
    }

    fn set_witness(&self, witness: Option<Witness>) -> Result<()> {
        self.image().witness = witness;
        Ok(())
    }
}

pub struct Rig {
    pub store: Store,
    pub disk: Arc<Memory>,
    pub settings: Settings,
    pub now: Moment,
    pub rng: SmallRng,
    /// Of segments.
    pub writes: u64,
    pub reads: u64,
    /// Writes of blobs that went beyond all that their file has had written.
    pub fresh_writes: u64,
    written_to: BTreeMap<FileId, u64>,
    serial: u64,
    /// How many more steps of a salvage may end. The one after those is held back.
    pub mending_steps: usize,
    held_back: Option<(JobId, Done)>,
    pub policy: DrivePolicy,
    /// The store's own jobs on drives then run a few ticks late, in any order.
    pub delays_drive_jobs: bool,
    /// The caller's reads of drives then don't run at all.
    pub holds_drive_reads: bool,
    /// Writes to the journal and the segments then wait.
    pub holds_writes: bool,
    delayed: Vec<(JobId, Job)>,
    /// Jobs that write within a cold file then never end, and are kept here.
    pub cuts_off_changes: bool,
    pub cut_off: Vec<(MountId, DriveJob)>,
}

pub fn key(number: usize) -> Key {
    Key::user(&format!("k{number:06}")).unwrap()
}

impl Rig {
    pub fn new(settings: Settings) -> Self {
        let (disk, now) = (Arc::new(Memory::default()), Moment::default());
        let store = Store::open(settings.clone(), disk.clone(), Epoch(1), 1, now).unwrap();
        Self {
            store,
            disk,
            settings,
            now,
            rng: SmallRng::seed_from_u64(1),
            writes: 0,
            reads: 0,
            fresh_writes: 0,
            written_to: BTreeMap::new(),
            serial: 0,
            mending_steps: usize::MAX,
            held_back: None,
            policy: DrivePolicy::default(),
            delays_drive_jobs: false,
            holds_drive_reads: false,
            holds_writes: false,
            delayed: Vec::new(),
            cuts_off_changes: false,
            cut_off: Vec::new(),
        }
    }

    /// As after a kill. A salvage runs to its end.
    pub fn reopen(&mut self) -> Result<()> {
        self.only_reopen().map(|()| self.end_salvage())
    }

    pub fn end_salvage(&mut self) {
        self.mending_steps = usize::MAX;
        for _ in 0..100 {
            if !self.store.is_mending() {
                return;
            }
            self.tick();
        }
        panic!("the salvage never ends: {:?}", self.store)
    }

    pub fn only_reopen(&mut self) -> Result<()> {
        (self.held_back, self.delayed) = (None, Vec::new());
        self.disk.image().bays.watched.clear();
        let (epoch, salt) = (Epoch(self.rng.next_u64()), self.rng.next_u64());
        Store::open(self.settings.clone(), self.disk.clone(), epoch, salt, self.now).map(|store| self.store = store)
    }

    /// Runs jobs until there are none. Returns what the last read found.
    pub fn settle(&mut self) -> Vec<Option<Value>> {
        let mut found = Vec::new();
        if let Some((id, done)) = self.held_back.take_if(|_| self.mending_steps > 0) {
            self.store.on_done(self.now, id, done).unwrap();
        }
        loop {
            if self.store.wants_checkpoint() {
                self.store.start_checkpoint();
            }
            self.delayed.extend(self.store.flush(self.now).unwrap());
            let waits = |job: &Job, rng: &mut SmallRng| match job {
                Job::OnDrive(_, DriveJob::Read { purpose: Purpose::Get | Purpose::Scan, .. }) => self.holds_drive_reads,
                Job::OnDrive(..) => self.delays_drive_jobs && rng.random_bool(0.7),
                Job::Write(_) | Job::HashAndWrite(_) => self.holds_writes,
                _ => false,
            };
            let jobs = Vec::from_iter(self.delayed.extract_if(.., |(_, job)| !waits(job, &mut self.rng)));
            match (jobs.is_empty(), self.store.wake_at()) {
                (true, None) => return found,
                (true, Some(at)) => self.now = at,
                (false, _) => {}
            }
            for (id, job) in jobs {
                let job = job.hashed();
                if let Job::Write(runs) = &job {
                    for run in runs.iter().filter(|run| run.region.file.segment().is_some()) {
                        self.count_write(run);
                    }
                }
                if let Job::OnDrive(mount, change) = &job
                    && self.cuts_off_changes
                    && (matches!(change, DriveJob::Zero(_))
                        || matches!(change, DriveJob::Refill { runs, .. } if !runs.is_empty()))
                {
                    self.cut_off.push((*mount, change.clone()));
                    continue;
                }
                if let Job::Read(ReadJob { regions, .. }) = &job {
                    self.reads += regions.len() as u64;
                }
                if self.store.is_comparing(id) {
                    let Some(left) = self.mending_steps.checked_sub(1) else {
                        self.held_back = Some((id, self.disk.run(job)));
                        continue;
                    };
                    self.mending_steps = left;
                }
                if let Some(Finished::Read(values)) = self.store.on_done(self.now, id, self.disk.run(job)).unwrap() {
                    found = values;
                }
            }
        }
    }

    fn count_write(&mut self, Run { region, parts }: &Run) {
        let written_to = self.written_to.entry(region.file).or_default();
        let end_bytes = region.offset_bytes + region.len_bytes;
        self.writes += 1;
        self.fresh_writes += u64::from(end_bytes > *written_to && !parts.is_empty());
        *written_to = end_bytes.max(*written_to);
    }

    fn unix_ms(&self) -> u64 {
        (self.now - Moment::default()).as_millis() as u64
    }

    pub fn tick(&mut self) {
        self.begin_tick();
        self.settle();
    }

    /// Its jobs have their snapshots, and have yet to run.
    pub fn begin_tick(&mut self) {
        self.now = self.now + Duration::from_millis(100);
        self.store.set_drive_policy(self.policy);
        self.store.tick(self.now, self.unix_ms(), true).unwrap();
        self.delayed.extend(self.store.flush(self.now).unwrap());
    }

    pub fn checkpoint(&mut self) {
        self.store.request_checkpoint();
        self.settle();
        self.store.audit().unwrap();
    }

    pub fn value(&mut self, size_bytes: usize) -> Value {
        let mut bytes = vec![0; size_bytes];
        self.rng.fill_bytes(&mut bytes);
        Value::new(bytes.into())
    }

    pub fn record(&self, key: &Key) -> Record {
        self.store.view().item(key).unwrap().unwrap()
    }

    /// Waits for room, as a leader does.
    pub fn has_room(&mut self, bytes: u64) -> bool {
        for attempt in 0..100 {
            match self.store.room(bytes) {
                Room::Now => return true,
                Room::Never => return false,
                Room::Soon if attempt < 20 => _ = self.settle(),
                Room::Soon => self.tick(),
            }
        }
        panic!("room never came, and was never refused: {:?}", self.store)
    }

    /// Writes the blobs in one batch, and applies them. Returns whether there was room.
    pub fn put_all(&mut self, puts: Vec<(Key, Value, Form)>) -> bool {
        let bytes = puts.iter().map(|(_, value, _)| self.store.bytes_on_disk(value.fingerprint())).sum();
        if !self.has_room(bytes) {
            return false;
        }
        let appended = self.log_all(puts);
        self.apply_all(appended);
        true
    }

    /// There must be room.
    pub fn log_all(&mut self, puts: Vec<(Key, Value, Form)>) -> Vec<(Key, Item)> {
        let mut appended = Vec::new();
        for (key, value, form) in puts {
            self.serial += 1;
            let (index, fingerprint) = (self.serial, value.fingerprint());
            let (position, version) =
                (Position { term: Term(1), index: LogIndex(index) }, Version { boot: BootId(1), serial: index });
            let entry = NewEntry {
                position,
                commit: LogIndex(0),
                command: Bytes::new(),
                keys: Default::default(),
                value: Some((version, value)),
            };
            self.store.append_entry(RANGE, entry);
            let modified_unix_ms = self.unix_ms();
            appended.push((
                key,
                Item {
                    version,
                    fingerprint,
                    modified_unix_ms,
                    attributes: Default::default(),
                    form,
                    tail: None,
                    stamped: None,
                    versioning: None,
                },
            ));
        }
        self.settle();
        appended
    }

    pub fn apply_all(&mut self, appended: Vec<(Key, Item)>) {
        for (key, item) in appended {
            let (place, old) =
                (self.store.take_entry(RANGE, LogIndex(item.version.serial)), self.store.view().item(&key).unwrap());
            self.store.put(&key, old.as_ref(), item, None, place).unwrap();
        }
    }

    /// Puts new values of one size under these keys, in one batch.
    pub fn put(&mut self, numbers: impl IntoIterator<Item = usize>, size_bytes: usize) -> bool {
        let puts = numbers.into_iter().map(|number| (key(number), self.value(size_bytes), Form::Plain)).collect();
        self.put_all(puts)
    }

    /// From the disk. A blob comes only if it passes its checksum.
    pub fn read(&mut self, wanted: impl IntoIterator<Item = Located>) -> Vec<Option<Value>> {
        match self.store.read_uncached(wanted.into_iter().collect()) {
            Reading::Ready(values) => values,
            Reading::Started(_) => self.settle(),
        }
    }

    pub fn assert_all_readable(&mut self) {
        self.store.audit().unwrap();
        let view = self.store.view().clone();
        let blobs = view.items(&Span::all()).flatten().flat_map(|(key, record)| record.locate_all(&key));
        assert!(self.read(blobs).iter().all(Option::is_some));
    }

    /// Flips a bit of the blob, wherever the segments have it.
    pub fn damage(&self, blob: &Value) {
        for (_, file) in self.disk.image().files.iter_mut().filter(|(id, _)| **id != FileId::Journal) {
            if let Some(at) = file.windows(32).position(|bytes| *bytes == blob.bytes()[..32]) {
                file[at] ^= 1;
            }
        }
    }
}
