//! For the full-size benchmark only: files of values that are sparse, and store nothing.
//!
//! A value's writes are timed and dropped, and its reads give zeros, so only a value of zeros passes its checksum. The
//! journal and the index are real. Files on drives are sparse too, and take no time. No release has this feature, and it does nothing until [`enable`] is called.

use super::files::Files;
use crate::errors::io_error;
use bytes::Bytes;
use oncekv_storage::disk::{Done, FileId, Job, Region};
use parking_lot::Mutex;
use std::{
    fs::File,
    ops::ControlFlow::{self, Break, Continue},
    path::Path,
    sync::{
        LazyLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// Zero until it is enabled.
static BYTES_PER_S: AtomicU64 = AtomicU64::new(0);
static WANTS_MERGE: AtomicBool = AtomicBool::new(false);
/// Never written, so it takes no memory.
static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; 512 << 20].into());

/// From now on, every disk of this process is a phantom that writes this fast. It may be called again.
pub fn enable(bytes_per_s: u64) {
    BYTES_PER_S.store(bytes_per_s, Relaxed);
}

pub(crate) fn is_enabled() -> bool {
    BYTES_PER_S.load(Relaxed) > 0
}

/// The next disk to get a job also begins to merge its whole index.
pub fn ask_for_merge() {
    WANTS_MERGE.store(true, Relaxed);
}

pub(super) fn extra_job() -> Option<Job> {
    WANTS_MERGE.swap(false, Relaxed).then_some(Job::Compact)
}

pub fn zeros(len_bytes: usize) -> Bytes {
    ZEROS.slice(..len_bytes)
}

fn is_of_values(region: &Region) -> bool {
    region.file.segment().is_some()
}

/// Holds when the disk will have written all that it was given.
#[derive(Default)]
pub(super) struct Phantom(Mutex<Option<Instant>>);

impl Phantom {
    /// Does the job, or gives it back if it is for the real disk.
    pub fn take(&self, job: Job, folder: &Path, files: &Files) -> ControlFlow<Done, Job> {
        Break(match job {
            _ if !is_enabled() => return Continue(job),
            Job::Write(mut runs) => {
                let began = Instant::now();
                let done_at = self.spend(began, runs.iter().map(|run| run.region.len_bytes).sum());
                runs.retain(|run| !is_of_values(&run.region));
                let written = files.write(&runs);
                std::thread::sleep(done_at.saturating_duration_since(Instant::now()));
                written.map_or_else(Done::Failed, |()| Done::Written { took: began.elapsed() })
            }
            Job::Read(read) if read.regions.iter().all(is_of_values) => {
                read.done(read.regions.iter().map(|region| Ok(zeros(region.len_bytes as usize))).collect())
            }
            Job::Punch(regions) if regions.iter().all(is_of_values) => Done::Ok,
            Job::Create { file: file @ FileId::Segment(_), len_bytes } => {
                let created = File::create(folder.join(file.to_string())).and_then(|it| it.set_len(len_bytes));
                created.map_or_else(|error| Done::Failed(io_error(file, error)), |()| Done::Ok)
            }
            job => return Continue(job),
        })
    }

    fn spend(&self, now: Instant, bytes: u64) -> Instant {
        let mut busy_until = self.0.lock();
        let begins_at = busy_until.map_or(now, |until| until.max(now));
        *busy_until.insert(begins_at + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S.load(Relaxed) as f64))
    }
}
