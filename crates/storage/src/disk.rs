//! What storage needs from the world. The server gives it a real disk, and the simulator a treacherous one.
//!
//! Slow work is asked for as a [`Job`], and its [`Done`] comes back later. Jobs may run side by side and finish in
//! any order. Only lookups in the index are made in line.

use crate::drive::FILES_ON_A_DRIVE;
pub use crate::{
    changes::Changes,
    drive::{Absence, Drive, DriveJob, DriveNumber, Label, Mount, MountId, Owner, Purpose},
    format::{Scope, stamp_of},
    work::{Output, Work},
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_types::{Epoch, ShortBytes, Stamp};
use std::{fmt, sync::Arc, time::Duration};

/// Every offset and length in a job is a multiple of this.
pub use oncekv_types::BLOCK_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SegmentKind {
    /// Filled by the log, in arrival order.
    Log,
    /// Filled by cleanup or catch-up, in key order.
    Sorted,
}

/// A file of values. Its number is never used again while anything refers to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId {
    pub number: u32,
    pub kind: SegmentKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileId {
    /// The log's ordered headers.
    Journal,
    /// How far the log has been synced.
    Mark,
    Segment(SegmentId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileInfo {
    pub file: FileId,
    pub len_bytes: u64,
    /// What it takes on the file system: less than its length once it has holes.
    pub backed_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Region {
    pub file: FileId,
    pub offset_bytes: u64,
    pub len_bytes: u64,
}

/// One sequential write.
#[derive(Clone, Debug)]
pub struct Run {
    pub region: Region,
    /// In order, each with its offset within the region. Zeros fill the rest.
    pub parts: Vec<(usize, Bytes)>,
}

/// The longest key that the index's files can hold.
pub const MAX_INDEX_KEY_BYTES: usize = u16::MAX as usize;

#[derive(Clone, Debug)]
pub enum Job {
    /// Makes the runs durable, in no order. What else their files hold may stay unsynced, but an empty run has its
    /// whole file synced. Once it has ended well, the runs are in the files that a restart would open, whatever had
    /// become of those.
    Write(Vec<Run>),
    /// The same, once it has been [hashed](Job::hashed).
    HashAndWrite(Box<crate::log::Unhashed>),
    /// Answered by [`Done::Read`].
    Read(ReadJob),
    /// Makes the file at least this long with all its space reserved, keeping what it holds, and syncs it and its
    /// folder. A new file that could not be made in full is not left behind.
    Create {
        file: FileId,
        len_bytes: u64,
    },
    /// Gives these regions' space back to the file system.
    Punch(Vec<Region>),
    Remove(FileId),
    /// Makes the changes durable in the index, all or none, and then visible through [`Disk::tables`].
    /// Only one runs at a time.
    Commit(Changes),
    /// Rewrites the index, until none of its files holds a row that an earlier commit removed or replaced, even after
    /// a crash. Snapshots can still be read, and commits go on meanwhile.
    Compact,
    /// The same, but only for the rows that this covers.
    Erase(Scope),
    /// Puts back each file that has been deleted or replaced, but that the disk still has open. Until then, reads
    /// see what a restart would not. It may end as [`Done::JournalCutShort`].
    Relink,
    /// Reads the index's table with the highest number below this one from the device, mends it, and ends as
    /// [`Done::Scrubbed`]. If none is left, it does so with the disk's other records, and ends as [`Done::Ok`].
    Scrub {
        below: u64,
    },
    /// Looks these keys up in the index, so that the next lookup finds them cached.
    Warm(Vec<Bytes>),
    /// Work that reads the index, and so may wait for the disk.
    Work(Work),
    /// No other job touches a drive, or names a cold file.
    OnDrive(MountId, DriveJob),
}

#[derive(Clone, Debug)]
pub struct ReadJob {
    pub regions: Vec<Region>,
    pub(crate) assembly: Option<crate::read::Assembly>,
}

impl ReadJob {
    /// Ends it with one result for each region. Unlike a bare [`Done::Read`], this spares the loop joining and checking the blobs.
    pub fn done(&self, regions: Vec<Result<Bytes, DiskError>>) -> Done {
        self.assembly.iter().for_each(|assembly| assembly.run(&regions));
        Done::Read(regions)
    }
}

impl From<Vec<Region>> for ReadJob {
    fn from(regions: Vec<Region>) -> Self {
        Self { regions, assembly: None }
    }
}

#[derive(Clone, Debug)]
pub enum Done {
    Ok,
    /// A write, from a disk that times them. That leaves out any wait for the node's loop, so a busy processor is not
    /// taken for a slow disk.
    Written {
        took: Duration,
    },
    /// One result for each region. One that the file doesn't hold in full is [`DiskError::Unreadable`].
    Read(Vec<Result<Bytes, DiskError>>),
    Scrubbed {
        table: u64,
    },
    /// A drive's files.
    Listed(Vec<FileInfo>),
    /// It is shorter than its last [`Job::Create`] made it.
    JournalCutShort,
    Failed(DiskError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    #[error("the file system is full")]
    Full,
    /// The index fails its checksums, or has lost a file. The node has to start afresh from its peers.
    #[error("the index is damaged: {0}")]
    IndexDamaged(Damage),
    /// A record has passed its checksum, and can't be decoded. That is no damage: a later release may have written it.
    /// The node stops, and changes nothing.
    #[error("{0}; the data may be from a later release")]
    Malformed(String),
    /// A read found its file missing or short, or the device could not give the bytes.
    #[error("{0}")]
    Unreadable(Damage),
    /// The witness went back along with the disk. It is gone now, so the node can open again as after a reboot.
    #[error(
        "a peer has heard this node further on, so its machine has gone back to a snapshot, or a copy of its folder has run"
    )]
    WentBack,
    /// The drive's mount has ended, or it has too many reads waiting. That says nothing of its data.
    #[error("the drive is away: {0}")]
    Away(String),
    /// A failed write or sync, or a failure that says nothing of the data, such as too many open files. Names the
    /// file and the cause.
    #[error("{0}")]
    Io(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{cause}")]
pub struct Damage {
    pub cause: String,
    /// The number of the index's table, if a read of one has met it.
    pub table: Option<u64>,
}

impl<T: Into<String>> From<T> for Damage {
    fn from(cause: T) -> Self {
        Self { cause: cause.into(), table: None }
    }
}

pub type Pair = (Bytes, Bytes);

/// A span of the index's keys in which damage has destroyed changes. Rows there may be missing, or out of date.
///
/// Whoever salvages an index records each as a row with no value. Storage removes those once it has dealt with them.
#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode, minicbor::CborLen)]
pub struct LostSpan {
    #[cbor(n(0), with = "oncekv_types::format::bytes")]
    pub start: Bytes,
    /// The first key past it.
    #[cbor(n(1), with = "oncekv_types::format::bytes")]
    pub end: Bytes,
}

impl LostSpan {
    pub const TAG: u8 = 0;

    pub fn all() -> Self {
        Self { start: Bytes::new(), end: Bytes::from_static(&[u8::MAX]) }
    }

    /// Of its own row.
    pub fn key(&self) -> Bytes {
        [&[Self::TAG], &oncekv_types::format::encode(self)[..]].concat().into()
    }
}

/// The index as of one commit. It never changes, and reading it waits for no sync.
pub trait Tables: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError>;

    /// As `get` for each, with their reads side by side.
    fn get_all(&self, keys: &[ShortBytes]) -> Result<Vec<Option<Bytes>>, DiskError> {
        keys.iter().map(|key| self.get(key)).collect()
    }

    /// As `get`, unless that would need a read from the device, or is likely to. `get` then gives the answer or the error.
    fn get_without_waiting(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.get(key).ok()
    }

    /// From `start` up to, but not including, `end`, in order. `start` is below `end`.
    fn range(&self, start: &[u8], end: &[u8]) -> Box<dyn Iterator<Item = Result<Pair, DiskError>> + '_>;

    /// Keys that divide the range into parts which are each worth a thread. They are in order, and lie strictly between its bounds.
    fn split_keys(&self, _start: &[u8], _end: &[u8]) -> Vec<Bytes> {
        Vec::new()
    }

    /// Those of the range's keys whose rows have a greater [stamp](stamp_of), in order. It may also give keys that had such a
    /// row once.
    fn stamped_after(
        &self,
        start: &[u8],
        end: &[u8],
        after: Stamp,
    ) -> Box<dyn Iterator<Item = Result<Bytes, DiskError>> + '_> {
        Box::new(self.range(start, end).filter_map_ok(move |(key, row)| (stamp_of(&key, &row) > after).then_some(key)))
    }
}

/// How far a node's disk had got, kept where no copy of the disk can bring it back: in the machine's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode, minicbor::CborLen)]
pub struct Witness {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub batch: u64,
    #[n(2)]
    pub checkpoint: u64,
    /// See [`crate::Store::present_at_unix_ms`].
    #[n(3)]
    pub present_at_unix_ms: Option<u64>,
    /// While the disk lacks batches: how far it had got. What an old copy writes meanwhile must not make the real disk look
    /// old in its turn.
    #[n(4)]
    pub furthest_batch: Option<u64>,
    /// Format 7.
    #[n(5)]
    pub presence: Option<oncekv_types::PresenceId>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// What the file system can still give.
    pub free_bytes: u64,
    /// What the index takes, and any other file of the node's that has no [`FileId`].
    pub index_bytes: u64,
    /// The part of that which is in replaced tables, and will go once no snapshot reads them.
    pub index_replaced_bytes: u64,
    /// All that commits and merges have written since the disk was opened.
    pub index_written_bytes: u64,
    /// The file system can hardly make another file.
    pub lacks_inodes: bool,
}

pub trait Disk: Send + Sync {
    /// Runs a job and waits for it. Storage calls this only while it opens.
    fn run(&self, job: Job) -> Done;

    /// The same for work that may go side by side.
    fn run_all(&self, work: Vec<Work>) {
        work.iter().for_each(Work::run);
    }

    /// Those on flash. Storage calls this only while it opens.
    fn files(&self) -> Result<Vec<FileInfo>, DiskError>;

    /// The latest commit. Quick.
    fn tables(&self) -> Arc<dyn Tables>;

    /// Quick.
    fn usage(&self) -> Usage;

    /// Has commits and merges spread their writes out, to this many bytes a second in all. Quick.
    fn pace_index(&self, _bytes_per_s: Option<u64>) {}

    /// Has commits and merges write files of about this size at most, and merges wait while the tables that they have
    /// replaced take more than `replaced_bytes`. Quick.
    fn limit_index_tables(&self, _table_bytes: u64, _replaced_bytes: u64) {}

    /// While it is, the index is merged as eagerly as an idle one. Quick.
    fn set_index_cramped(&self, _is_cramped: bool) {}

    /// Random, and kept apart from the index. The labels of its drives name it.
    fn folder_number(&self) -> u64;

    /// Each path that it watches, as last seen. Quick, even while a drive hangs.
    fn drives(&self) -> Vec<Drive> {
        Vec::new()
    }

    /// Begins or ceases to watch a path that the settings no longer list. It does nothing for one that they do. Quick.
    fn watch_drive(&self, _path: &str, _is_wanted: bool) {}

    /// What was last set, unless the machine has been restarted since.
    fn witness(&self) -> Option<Witness>;

    /// Quick, and outlives the process as soon as it returns.
    fn set_witness(&self, witness: Option<Witness>) -> Result<(), DiskError>;
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Journal => f.write_str("journal"),
            Self::Mark => f.write_str("synced"),
            Self::Segment(id) if let Some(drive) = id.drive() => write!(f, "{:03}-{:08}.cold", drive.0, id.count()),
            Self::Segment(SegmentId { number, kind: SegmentKind::Log }) => write!(f, "{number:08}.log"),
            Self::Segment(SegmentId { number, kind: SegmentKind::Sorted }) => write!(f, "{number:08}.sorted"),
        }
    }
}

impl FileId {
    /// The reverse of `to_string`.
    pub fn from_name(name: &str) -> Option<Self> {
        let segment = |number: &str, kind| {
            Some(SegmentId { number: number.parse().ok()?, kind }).filter(|id| !id.is_cold()).map(Self::Segment)
        };
        let cold = |(drive, count): (&str, &str)| {
            let drive = drive.parse().ok().filter(|&drive| drive < DriveNumber::COUNT)?;
            let count = count.parse().ok().filter(|&count| count < FILES_ON_A_DRIVE)?;
            Some(Self::Segment(SegmentId::cold(DriveNumber(drive), count))).filter(|file| file.to_string() == name)
        };
        match name.split_once('.') {
            Some((number, "log")) => segment(number, SegmentKind::Log),
            Some((number, "sorted")) => segment(number, SegmentKind::Sorted),
            Some((numbers, "cold")) => cold(numbers.split_once('-')?),
            _ => [Self::Journal, Self::Mark].into_iter().find(|file| file.to_string() == name),
        }
    }

    pub fn segment(self) -> Option<SegmentId> {
        if let Self::Segment(id) = self { Some(id) } else { None }
    }
}

impl Done {
    /// For a read.
    pub fn into_regions(self) -> Result<Vec<Result<Bytes, DiskError>>, DiskError> {
        match self {
            Self::Read(regions) => Ok(regions),
            Self::Failed(error) => Err(error),
            _ => panic!("a read ended with no bytes"),
        }
    }

    /// For any other job.
    pub fn into_result(self) -> Result<(), DiskError> {
        match self {
            Self::Failed(error) => Err(error),
            _ => Ok(()),
        }
    }
}
