//! The [`Disk`] of a real node.
//!
//! Writes, reads, commits, index lookups and chores each have threads of their own, so none waits behind another.

mod aio;
mod ballast;
mod convoy;
mod drives;
mod encryption;
mod files;
mod handles;
#[cfg(feature = "phantom")]
pub mod phantom;
mod requirements;
mod stopped;
mod witness;

pub use drives::{Drives, init_drive};
pub(crate) use encryption::check as check_encrypted;
pub(crate) use requirements::{check as check_requirements, check_writes_in_place};
pub(crate) use stopped::StoppedDisk;
pub use witness::{DiskId, check_witness_folder};
pub(crate) use witness::{path_of as witness_path, place as witness_place};
pub(crate) use {ballast::Ballast, witness::WitnessFile};

use crate::{
    errors::{if_present, io_error, retry_while},
    files::{Depth, real, sync_folder},
    folder::Folder,
    pool::Pool,
};
use ballast::BALLAST_BYTES;
use bytes::Bytes;
use convoy::Convoy;
use files::Files;
use oncekv_index::Index;
use oncekv_storage::disk::{
    Changes, Disk, DiskError, Done, Drive, FileId, FileInfo, Job, JobId, Run, Tables, Usage, Witness, Work,
};
use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Instant,
};

pub(crate) const INDEX: &str = "index";
const WARM_KEYS_PER_THREAD: usize = 32;

pub struct RealDisk {
    id: DiskId,
    folder: PathBuf,
    files: Files,
    drives: Drives,
    #[cfg(feature = "phantom")]
    phantom: phantom::Phantom,
    index: Index,
    identity: OnceLock<Arc<Folder>>,
    witness: WitnessFile,
    ballast: Arc<Ballast>,
    writes: Pool,
    reads: Pool,
    commits: Pool,
    lookups: Pool,
    chores: Pool,
}

impl RealDisk {
    /// The caller holds the folder's lock. Call [`RealDisk::close`] before giving that up.
    pub fn open(folder: &Path, id: DiskId, cache_bytes: u64) -> Result<Arc<Self>, DiskError> {
        Self::with_drives(folder, id, cache_bytes, Drives::default())
    }

    pub fn with_drives(folder: &Path, id: DiskId, cache_bytes: u64, drives: Drives) -> Result<Arc<Self>, DiskError> {
        let failed = |error| io_error(folder.display(), error);
        // The index is made before the journal, so with a journal there it must exist.
        if !folder.join(FileId::Journal.to_string()).try_exists().map_err(failed)? {
            Index::create_if_absent(real(), &folder.join(INDEX))?;
        }
        let pool = |name, threads| Pool::new(name, threads).map_err(|error| DiskError::Io(error.to_string()));
        let ballast = Arc::new(Ballast::open(folder).map_err(failed)?);
        let disk = Self {
            id,
            folder: folder.into(),
            files: Files::new(folder, true)?,
            drives,
            #[cfg(feature = "phantom")]
            phantom: Default::default(),
            identity: OnceLock::new(),
            witness: WitnessFile::open(id),
            index: ballast.make_room_for(|| Index::open(real(), &folder.join(INDEX), cache_bytes))?,
            ballast,
            writes: pool("disk-write", 8)?,
            reads: pool("disk-read", 16)?,
            commits: pool("disk-commit", 1)?,
            lookups: pool("disk-lookup", 16)?,
            chores: pool("disk-chore", 4)?,
        };
        disk.keep_ballast();
        let (ballast, folder) = (disk.ballast.clone(), disk.folder.clone());
        disk.index
            .limit_merges(move || free_bytes(&folder).unwrap_or(0).saturating_sub(ballast.left_for_commits_bytes()));
        Ok(Arc::new(disk))
    }

    /// Makes a closed disk empty as far as storage can tell. If this is cut short, the index counts as damaged.
    pub fn discard(folder: &Path, id: DiskId) -> Result<(), DiskError> {
        WitnessFile::open(id).set(None)?;
        let discard = || {
            if_present(fs::remove_dir_all(folder.join(INDEX)))?;
            if_present(fs::remove_file(folder.join(FileId::Journal.to_string())))?;
            sync_folder(folder)
        };
        discard().map_err(|error| io_error(folder.display(), error))
    }

    /// Makes a closed disk's damaged index readable, and records in it what is lost. It gives nothing up unless
    /// `is_reachable` holds before and after it has failed to read it. `table` is the one in which a read has met the damage.
    pub fn salvage(folder: &Path, table: Option<u64>, is_reachable: impl Fn() -> bool) -> Result<(), DiskError> {
        if !is_reachable() {
            return Err(DiskError::Io(format!("{} can't be reached; check its device and mount", folder.display())));
        }
        let ballast = Ballast::open(folder).map_err(|error| io_error(folder.display(), error))?;
        ballast.make_room_for(|| {
            oncekv_index::salvage(real(), &folder.join(INDEX), oncekv_index::Search::around(table), &is_reachable)
        })
    }

    /// Describes each damaged table of a closed disk's index, and changes nothing.
    pub fn inspect_index(folder: &Path) -> Result<Vec<String>, DiskError> {
        Index::inspect(real(), &folder.join(INDEX))
    }

    /// Fails once work in the background has found the index damaged beyond mending.
    pub fn check_index(&self) -> Result<(), DiskError> {
        self.index.check()
    }

    /// Starts a job, and calls `finished` from another thread.
    pub fn submit(self: &Arc<Self>, job: Job, finished: impl FnOnce(Done) + Send + 'static) {
        let pool = match job {
            Job::OnDrive(mount, job) => return self.drives.submit(mount, job, finished),
            Job::Write(_) | Job::HashAndWrite(_) => &self.writes,
            Job::Read(_) => &self.reads,
            Job::Commit(_) => &self.commits,
            Job::Warm(_) | Job::Work(_) => &self.lookups,
            Job::Create { .. }
            | Job::Punch(_)
            | Job::Remove(_)
            | Job::Compact
            | Job::Erase(_)
            | Job::Relink
            | Job::Scrub { .. } => &self.chores,
        };
        let disk = self.clone();
        pool.spawn(move || finished(disk.run(job)));
    }

    /// Starts the jobs of one turn. Small reads share a thread and a submission.
    pub fn submit_all(
        self: &Arc<Self>,
        jobs: Vec<(JobId, Job)>,
        finished: impl Fn(JobId, Done) + Clone + Send + 'static,
    ) {
        let mut reads = Vec::new();
        for (id, job) in jobs {
            match job {
                #[cfg(feature = "phantom")]
                job if phantom::is_enabled() => {
                    phantom::extra_job().into_iter().for_each(|extra| self.submit(extra, drop));
                    let finished = finished.clone();
                    self.submit(job, move |done| finished(id, done));
                }
                Job::Read(read) => reads.push((id, read)),
                job => {
                    let finished = finished.clone();
                    self.submit(job, move |done| finished(id, done));
                }
            }
        }
        let tasks = Convoy::gather(reads).into_iter().map(|convoy| {
            let (disk, finished) = (self.clone(), finished.clone());
            move || convoy.run(&disk.files, finished)
        });
        self.reads.spawn_all(tasks.collect());
    }

    /// Once this returns, nothing touches the folder any more.
    pub fn close(&self) {
        self.drives.close();
        self.index.stop_merging();
        for pool in [&self.writes, &self.reads, &self.commits, &self.lookups, &self.chores] {
            pool.close();
        }
        if let Err(error) = self.relink() {
            tracing::error!(%error, "not all of the node's files could be found or put back");
        }
        self.index.close();
    }

    /// From now on, this folder's identity is mended along with the disk's other files.
    pub(crate) fn look_after(&self, folder: Arc<Folder>) {
        self.identity.get_or_init(|| folder);
    }

    fn relink(&self) -> Result<(), DiskError> {
        self.files.relink()?;
        self.mend_records(Depth::Cache)?;
        self.index.relink()
    }

    fn scrub(&self, below: u64) -> Result<Done, DiskError> {
        match self.index.scrub_table(below)? {
            Some(table) => Ok(Done::Scrubbed { table }),
            None => self.mend_records(Depth::Device).map(|()| Done::Ok),
        }
    }

    fn mend_records(&self, depth: Depth) -> Result<(), DiskError> {
        // Without the identity, a damaged index would not be salvaged.
        self.ballast.make_room_for(|| {
            let mended = self.identity.get().map_or(Ok(()), |folder| folder.mend_identity(depth));
            mended.map_err(|error| io_error(self.folder.display(), error))?;
            self.index.mend_manifest(depth)
        })
    }

    fn commit(&self, changes: &Changes) -> Result<(), DiskError> {
        let held = self.ballast.held_bytes() > 0;
        let result = self.ballast.make_room_for(|| self.index.commit(changes));
        if result.is_ok() && !held {
            self.keep_ballast();
        }
        result
    }

    /// The blocks are reserved, but a file system that copies on write may still lack room for them.
    fn write(&self, runs: &[Run]) -> Result<(), DiskError> {
        retry_while(|error| *error == DiskError::Full && !self.writes.is_closed(), || self.files.write(runs))
    }

    fn keep_ballast(&self) {
        if self.ballast.held_bytes() == 0 && self.usage().free_bytes >= BALLAST_BYTES {
            self.ballast.restore();
        }
    }

    fn warm(&self, keys: &[Bytes]) -> Result<(), DiskError> {
        let tables = self.tables();
        let shares = keys.chunks(WARM_KEYS_PER_THREAD).map(<[_]>::to_vec).collect();
        let look_up = move |share: &Vec<Bytes>| share.iter().try_for_each(|key| tables.get(key).map(drop));
        self.lookups.map(shares, look_up).into_iter().collect()
    }
}

impl Disk for RealDisk {
    fn run(&self, job: Job) -> Done {
        #[cfg(feature = "phantom")]
        let job = match self.phantom.take(job, &self.folder, &self.files) {
            std::ops::ControlFlow::Break(done) => return done,
            std::ops::ControlFlow::Continue(job) => job,
        };
        let result = match job {
            Job::Read(read) => return read.done(self.files.read(&read.regions)),
            Job::HashAndWrite(_) => return self.run(job.hashed()),
            Job::Write(runs) => {
                let began = Instant::now();
                return self.write(&runs).map_or_else(Done::Failed, |()| Done::Written { took: began.elapsed() });
            }
            Job::Create { file, len_bytes } => self.files.create(file, len_bytes),
            Job::Punch(regions) => regions.into_iter().try_for_each(|region| self.files.punch(region)),
            Job::Remove(file) => self.files.remove(file),
            Job::Commit(changes) => self.commit(&changes),
            Job::Compact => self.index.compact(),
            Job::Erase(scope) => self.index.erase(&scope),
            Job::Relink => match self.relink() {
                Ok(()) if self.files.is_journal_cut_short() => return Done::JournalCutShort,
                result => result,
            },
            Job::Scrub { below } => return self.scrub(below).unwrap_or_else(Done::Failed),
            Job::Warm(keys) => self.warm(&keys),
            Job::OnDrive(mount, job) => return self.drives.run(mount, job),
            Job::Work(work) => {
                work.run();
                Ok(())
            }
        };
        result.map_or_else(Done::Failed, |()| Done::Ok)
    }

    fn run_all(&self, work: Vec<Work>) {
        self.lookups.map(work, Work::run);
    }

    fn files(&self) -> Result<Vec<FileInfo>, DiskError> {
        #[cfg(feature = "phantom")]
        if phantom::is_enabled() {
            return Ok(self
                .files
                .list()?
                .into_iter()
                .map(|info| FileInfo { backed_bytes: info.len_bytes, ..info })
                .collect());
        }
        self.files.list()
    }

    fn tables(&self) -> Arc<dyn Tables> {
        self.index.tables()
    }

    /// The ballast's space is never offered, even while it is given up.
    fn usage(&self) -> Usage {
        let held_bytes = self.ballast.held_bytes();
        Usage {
            free_bytes: free_bytes(&self.folder).unwrap_or(0).saturating_sub(BALLAST_BYTES - held_bytes),
            lacks_inodes: lacks_inodes(&self.folder),
            index_bytes: self.index.size_bytes() + held_bytes,
            index_replaced_bytes: self.index.unlisted_bytes(),
            index_written_bytes: self.index.written_bytes(),
        }
    }

    fn pace_index(&self, bytes_per_s: Option<u64>) {
        self.index.set_pace(bytes_per_s);
    }

    fn limit_index_tables(&self, table_bytes: u64, replaced_bytes: u64) {
        self.index.limit_tables(table_bytes);
        self.index.limit_replaced(replaced_bytes);
    }

    fn set_index_cramped(&self, is_cramped: bool) {
        self.index.set_cramped(is_cramped);
    }

    fn folder_number(&self) -> u64 {
        self.id.0 as u64
    }

    fn drives(&self) -> Vec<Drive> {
        self.drives.report()
    }

    fn watch_drive(&self, path: &str, is_wanted: bool) {
        self.drives.watch(path, is_wanted);
    }

    fn witness(&self) -> Option<Witness> {
        self.witness.get()
    }

    fn set_witness(&self, witness: Option<Witness>) -> Result<(), DiskError> {
        self.witness.set(witness)
    }
}

/// What the file system has for this folder: its free space, and what the folder takes already.
/// It is no less than `earlier_bytes`, unless the whole file system is.
pub(crate) fn offered_bytes(folder: &Path, earlier_bytes: u64) -> io::Result<u64> {
    let mut bytes = free_bytes(folder)?;
    for part in [folder, &folder.join(INDEX)] {
        for entry in if_present(fs::read_dir(part))?.into_iter().flatten() {
            bytes += entry?.metadata()?.blocks() * 512;
        }
    }
    let space = rustix::fs::statvfs(folder)?;
    Ok(bytes.max(earlier_bytes.min(space.f_blocks * space.f_frsize)))
}

/// Whether its file system can hardly make another file. One with no fixed number of inodes says that it has none at all.
fn lacks_inodes(folder: &Path) -> bool {
    /// A checkpoint and a merge make some files before they remove any.
    const LEAST_INODES: u64 = 16;
    rustix::fs::statvfs(folder).is_ok_and(|space| space.f_files > 0 && space.f_favail < LEAST_INODES)
}

fn free_bytes(folder: &Path) -> io::Result<u64> {
    #[cfg(feature = "phantom")]
    if phantom::is_enabled() {
        return Ok(1 << 50);
    }
    let space = rustix::fs::statvfs(folder)?;
    Ok(space.f_bavail * space.f_frsize)
}
