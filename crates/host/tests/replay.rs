//! What a start makes of a journal and values that it can't read.

use bytes::Bytes;
use oncekv_host::disk::{DiskId, RealDisk};
use oncekv_storage::{Room, Settings, Store, disk::*, log::NewEntry};
use oncekv_types::{BootId, Epoch, LogIndex, Moment, Position, RangeId, Term, Value, Version};
use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};
use tempfile::TempDir;

const RANGE: RangeId = RangeId(1);
const FIRST: Epoch = Epoch(1);

/// A real disk, on which each read that `fails` picks ends with `error`.
struct Faulty {
    inner: Arc<RealDisk>,
    fails: fn(&Region) -> bool,
    error: DiskError,
}

impl Disk for Faulty {
    fn run(&self, job: Job) -> Done {
        let Job::Read(ReadJob { regions, .. }) = job.clone() else { return self.inner.run(job) };
        let read = regions.iter().zip(self.inner.run(job).into_regions().unwrap());
        Done::Read(
            read.map(|(region, bytes)| if (self.fails)(region) { Err(self.error.clone()) } else { bytes }).collect(),
        )
    }

    fn files(&self) -> Result<Vec<FileInfo>, DiskError> {
        self.inner.files()
    }

    fn tables(&self) -> Arc<dyn Tables> {
        self.inner.tables()
    }

    fn usage(&self) -> Usage {
        self.inner.usage()
    }

    fn folder_number(&self) -> u64 {
        0
    }

    fn witness(&self) -> Option<Witness> {
        self.inner.witness()
    }

    fn set_witness(&self, witness: Option<Witness>) -> Result<(), DiskError> {
        self.inner.set_witness(witness)
    }
}

/// The disk of a node that was killed with three entries in its journal, each in a block of its own.
struct Killed {
    disk: Arc<RealDisk>,
    id: DiskId,
    _folder: TempDir,
}

impl Killed {
    fn new() -> Self {
        let (_folder, id) = (TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), DiskId(rand::random()));
        let disk = RealDisk::open(_folder.path(), id, 1 << 20).unwrap();
        let mut now = Moment::default();
        let mut store = Store::open(Settings::new(64 << 20), disk.clone(), FIRST, 1, now).unwrap();
        let mut work = |store: &mut Store| {
            now = now + Duration::from_millis(10);
            for (id, job) in store.flush(now).unwrap() {
                store.on_done(now, id, disk.run(job)).unwrap();
            }
        };
        work(&mut store);
        for index in 1..=3 {
            assert_eq!(store.room(8192), Room::Now);
            let value = Some((Version { boot: BootId(1), serial: index.into() }, Value::new(vec![index; 8192].into())));
            let position = Position { term: Term(1), index: LogIndex(index.into()) };
            store.append_entry(
                RANGE,
                NewEntry { position, commit: LogIndex(0), command: Bytes::new(), keys: Default::default(), value },
            );
            work(&mut store);
        }
        Self { disk, id, _folder }
    }

    /// How many entries it has, and whether it vouches for having them all.
    fn open(&self, fails: fn(&Region) -> bool, error: DiskError) -> Result<(usize, bool), DiskError> {
        let disk = Arc::new(Faulty { inner: self.disk.clone(), fails, error });
        let store = Store::open(Settings::new(64 << 20), disk, Epoch(2), 2, Moment::default())?;
        Ok((store.groups().get(&RANGE).map_or(0, |log| log.entries.len()), store.epoch() == FIRST))
    }
}

impl Drop for Killed {
    fn drop(&mut self) {
        let _ = fs::remove_file(format!("/dev/shm/oncekv-{:032x}", self.id.0));
    }
}

fn covers_journal_block<const BLOCK: u64>(region: &Region) -> bool {
    let bytes = region.offset_bytes..region.offset_bytes + region.len_bytes;
    region.file == FileId::Journal && bytes.contains(&(BLOCK * BLOCK_BYTES))
}

#[test]
fn a_bad_sector_in_the_journal_costs_only_the_entries_from_there_on() {
    let bad_sector = || DiskError::Unreadable("input/output error".into());
    assert_eq!(Killed::new().open(covers_journal_block::<100>, bad_sector()), Ok((3, true)));
    assert_eq!(Killed::new().open(covers_journal_block::<1>, bad_sector()), Ok((1, false)));
}

#[test]
fn a_start_that_lacks_memory_or_file_handles_loses_nothing() {
    let (killed, error) = (Killed::new(), DiskError::Io("too many open files".into()));
    // As after a reboot: nothing vouches for the last batch, so its value is read too.
    killed.disk.set_witness(None).unwrap();
    assert_eq!(killed.open(|region| region.file == FileId::Journal, error.clone()), Err(error.clone()));
    assert_eq!(killed.open(|region| region.file != FileId::Journal, error.clone()), Err(error.clone()));
    assert_eq!(killed.open(|_| false, error), Ok((3, false)));
}

#[test]
fn a_device_that_drops_out_during_a_start_loses_nothing() {
    static READS: AtomicU32 = AtomicU32::new(0);
    let (killed, gone) = (Killed::new(), || DiskError::Unreadable("input/output error".into()));
    assert!(matches!(killed.open(|_| true, gone()), Err(DiskError::Io(_))));
    assert_eq!(killed.open(|_| READS.fetch_add(1, Ordering::Relaxed) < 10, gone()), Ok((3, true)));
}
