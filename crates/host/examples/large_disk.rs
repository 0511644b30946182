//! Measures the space accounting of a very large node. The journal and the index are real, and the files of values
//! exist only as a list.
//!
//! ```sh
//! cargo run --release -p oncekv-host --example large_disk -- DIR LIVE_TB MEAN_KB TURNOVERS
//! ```
//!
//! It fills a disk to 75%, overwrites random keys with values of new sizes, and then opens the store again without a
//! last checkpoint, as after a crash.

use anyhow::{Context, Result};
use bytes::Bytes;
use oncekv_host::disk::{DiskId, RealDisk};
use oncekv_storage::{
    Room, Settings, Store,
    disk::{Disk, DiskError, Done, FileId, FileInfo, Job, JobId, Tables, Usage, Witness},
    log::{Lsn, NewEntry},
};
use oncekv_types::{LogIndex, Term, *};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    env, fs,
    path::Path,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RANGE: RangeId = RangeId(2);
const UNAPPLIED: usize = 1024;

struct Hollow {
    real: Arc<RealDisk>,
    files: Arc<Mutex<BTreeMap<FileId, u64>>>,
}

impl Hollow {
    /// What is left of the job for the real disk.
    fn real_part(&self, job: Job) -> Option<Job> {
        match job {
            Job::Write(runs) => {
                Some(Job::Write(runs.into_iter().filter(|run| run.region.file == FileId::Journal).collect()))
            }
            Job::Create { file: file @ FileId::Segment(_), len_bytes } => {
                self.files.lock().insert(file, len_bytes).and(None)
            }
            Job::Remove(file) => self.files.lock().remove(&file).and(None),
            Job::Punch(_) => None,
            other => Some(other),
        }
    }
}

impl Disk for Hollow {
    fn run(&self, job: Job) -> Done {
        self.real_part(job).map_or(Done::Ok, |job| self.real.run(job))
    }

    fn files(&self) -> Result<Vec<FileInfo>, DiskError> {
        let mut files = self.real.files()?;
        files.extend(self.files.lock().iter().map(|(&file, &len_bytes)| FileInfo {
            file,
            len_bytes,
            backed_bytes: len_bytes,
        }));
        Ok(files)
    }

    fn tables(&self) -> Arc<dyn Tables> {
        self.real.tables()
    }

    fn usage(&self) -> Usage {
        Usage { free_bytes: 1 << 60, ..self.real.usage() }
    }

    fn folder_number(&self) -> u64 {
        0
    }

    fn witness(&self) -> Option<Witness> {
        self.real.witness()
    }

    fn set_witness(&self, witness: Option<Witness>) -> Result<(), DiskError> {
        self.real.set_witness(witness)
    }
}

fn report(stage: &str, store: &Store, longest: Duration, began: Instant) -> Result<()> {
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak memory")?.trim();
    let DiskMetrics { used_bytes, files, index_bytes, saved_bytes_total, .. } = store.metrics();
    let (used, saved) = (used_bytes as f64 / 1e12, saved_bytes_total as f64 / 1e12);
    println!(
        "{:5.0?} {stage}: {saved:.2} TB saved, {used:.2} TB used in {files} files, index {} MB, peak memory {peak}, longest step {longest:.1?}",
        began.elapsed(),
        index_bytes / 1_000_000
    );
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [folder, live_tb, mean_kb, turnovers] = &arguments[..] else {
        anyhow::bail!("usage: DIR LIVE_TB MEAN_KB TURNOVERS")
    };
    let (live_bytes, mean_bytes) = (live_tb.parse::<f64>()? * 1e12, mean_kb.parse::<usize>()? * 1000);
    let keys = (live_bytes / mean_bytes as f64) as u64;
    let puts = (keys as f64 * (1.0 + turnovers.parse::<f64>()?)) as u64;
    let zeros = Bytes::from(vec![0; 2 * mean_bytes]);
    let values: Vec<_> =
        (0..512).map(|step| Value::new(zeros.slice(..8000 + (2 * mean_bytes - 16_000) * step / 512))).collect();

    fs::create_dir_all(folder)?;
    let (id, files, began) = (DiskId(rand::random()), Arc::default(), Instant::now());
    let now = || Moment(began.elapsed());
    let open = || -> Result<_> {
        let disk =
            Arc::new(Hollow { real: RealDisk::open(Path::new(folder), id, 128 << 20)?, files: Arc::clone(&files) });
        // Nothing can be read back, and batches are large so that syncs don't set the pace.
        let settings = Settings {
            scrub_bytes_per_s: 0,
            batch_bytes: 1 << 30,
            cache_bytes: 0,
            ..Settings::new((live_bytes / 0.75) as u64)
        };
        Ok((Store::open(settings, disk.clone(), Epoch(1), rand::random(), now())?, disk))
    };
    let (mut store, disk) = open()?;
    let (finished, results) = mpsc::channel::<(JobId, Done)>();
    let (mut unapplied, mut index, mut longest) = (VecDeque::<(Lsn, u64, Key, Item)>::new(), 0, Duration::ZERO);
    let (mut ticked, mut reported) = (began, began);

    while index < puts {
        let waited = results.recv_timeout(Duration::from_millis(1));
        let step = Instant::now();
        for (job, done) in waited.into_iter().chain(results.try_iter()) {
            store.on_done(now(), job, done)?;
        }
        let synced = store.synced();
        while let Some((_, index, key, item)) = unapplied.pop_front_if(|(lsn, ..)| *lsn <= synced) {
            let (place, old) = (store.take_entry(RANGE, LogIndex(index)), store.view().item(&key)?);
            store.put(&key, old.as_ref(), item, None, place).unwrap();
        }
        while unapplied.len() < UNAPPLIED {
            let value = &values[rand::random_range(..values.len())];
            if store.room(store.bytes_on_disk(value.fingerprint())) != Room::Now {
                break;
            }
            let number = if index < keys { index } else { rand::random_range(..keys) };
            index += 1;
            let (key, version) = (
                Key::new(Space::User, &format!("u{:08}/d{:02}", number / 100, number % 100)),
                Unique { boot: BootId(1), serial: index },
            );
            let item = Item {
                tail: None,
                stamped: None,
                version,
                fingerprint: value.fingerprint(),
                modified_unix_ms: 0,
                attributes: Attributes::new(),
                form: Default::default(),
                versioning: None,
            };
            let (position, value) =
                (Position { term: Term(1), index: LogIndex(index) }, Some((version, value.clone())));
            let entry =
                NewEntry { position, commit: LogIndex(index), command: Bytes::new(), keys: key.clone().into(), value };
            unapplied.push_back((store.append_entry(RANGE, entry), index, key, item));
        }
        if ticked.elapsed() > Duration::from_millis(100) {
            ticked = step;
            store.tick(now(), 0, true)?;
        }
        if store.wants_checkpoint() {
            store.start_checkpoint();
        }
        for (job, work) in store.flush(now())? {
            let finished = finished.clone();
            let finish = move |done| drop(finished.send((job, done)));
            match disk.real_part(work.hashed()) {
                Some(work) => disk.real.submit(work, finish),
                None => finish(Done::Ok),
            }
        }
        longest = longest.max(step.elapsed());
        if reported.elapsed() > Duration::from_secs(30) {
            reported = step;
            report(if index < keys { "loading" } else { "churning" }, &store, std::mem::take(&mut longest), began)?;
        }
    }
    report("done", &store, longest, began)?;

    disk.real.close();
    drop((store, disk));
    let reopening = Instant::now();
    let (store, disk) = open()?;
    report("opened again", &store, reopening.elapsed(), began)?;
    disk.real.close();
    Ok(RealDisk::discard(Path::new(folder), id)?)
}
