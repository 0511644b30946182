//! What storage needs from the hard disks beside a node's flash.
//!
//! The world knows only paths, labels and files. The store alone decides whose a drive is, and which files it should have.
//!
//! Invariant: a [`DriveJob`] runs on the very folder whose label came with its [`MountId`], or not at all. It ends within
//! seconds even if the drive hangs, and no failure of one stops the node.

use crate::disk::{FileId, Region, Run, SegmentId, SegmentKind};
use minicbor::{CborLen, Decode, Encode};
use std::{ops::Range, time::Duration};

/// A path that the disk watches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Drive {
    pub path: String,
    /// Named by the settings, and not only by [`Disk::watch_drive`](crate::disk::Disk::watch_drive).
    pub is_listed: bool,
    pub mount: Result<Mount, Absence>,
    /// How long it has worked on jobs, in all.
    pub busy: Duration,
}

/// Why a path takes no jobs. The disk keeps looking.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Absence {
    /// The first look has yet to end.
    Unseen,
    /// Its folder is missing, or has no label, as an empty mount point has none.
    Unlabelled,
    /// It hangs, or has failed, for this cause.
    Failed(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mount {
    pub id: MountId,
    /// As it was found, or as the last [`DriveJob::SetLabel`] that ended well has left it.
    pub label: Label,
    /// The most that the node's files may take.
    pub capacity_bytes: u64,
    /// What the file system could still give, at some time since the last job that changed it ended.
    pub free_bytes: u64,
}

/// One unbroken stay of a drive at a path. It ends when the drive hangs, fails a write or a sync, or is unmounted,
/// exchanged or labelled anew from outside. No later stay at any path has the same number, while the disk is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MountId(pub u64);

/// What makes a folder a drive. An operator writes it blank, and the store adds the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Label {
    /// Random, and new each time that an operator labels it.
    #[n(0)]
    pub id: u64,
    #[n(1)]
    pub owner: Option<Owner>,
}

impl Label {
    /// The first node that lists it takes it.
    pub fn blank(id: u64) -> Self {
        Self { id, owner: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Owner {
    /// See [`Disk::folder_number`](crate::disk::Disk::folder_number). The flash folder's checkpoints have it too.
    #[n(0)]
    pub folder: u64,
    #[n(1)]
    pub number: DriveNumber,
}

/// Names a drive within its node, and in the numbers of its files. It is below [`DriveNumber::COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct DriveNumber(#[n(0)] pub u8);

impl DriveNumber {
    pub const COUNT: u8 = 1 << 7;
}

/// Each may fail as [`DiskError::Away`](crate::disk::DiskError::Away). One that has failed may still take effect, even much later.
#[derive(Clone, Debug)]
pub enum DriveJob {
    /// Answered by [`Done::Read`](crate::disk::Done::Read). A region is `Unreadable` only if the drive is there, and its
    /// file is missing, short or damaged. The store takes any other error to say nothing of the bytes.
    Read { regions: Vec<Region>, purpose: Purpose },
    /// Writes at the end of a cold file, and syncs it. At offset 0 it makes the file, which must not exist, and syncs the
    /// folder too. The file's length must show what has been written, so no space is reserved within it. After a failure,
    /// which may be `Full`, the file is never appended to again.
    Append(Run),
    /// Writes the runs over dead blocks of a cold file that is at least `lengths.start` long. Then it adds zeros, if the
    /// file is shorter than `lengths.end`, and syncs it. Only the runs may fail as `Full`: the zeros take no room.
    Refill { file: FileId, runs: Vec<Run>, lengths: Range<u64> },
    /// Durably. A file that is gone already is no failure.
    Remove(FileId),
    /// Has the regions read as zeros, durably. Their files keep their lengths. It needs no free space.
    Zero(Vec<Region>),
    /// Answered by [`Done::Listed`](crate::disk::Done::Listed), with all its cold files.
    List,
    /// Fails unless the drive is still at its path, has its files, and gives its label from the device. It waits for no other job.
    Check,
    /// Durably, and all or nothing.
    SetLabel(Label),
}

impl DriveJob {
    pub fn only_reads(&self) -> bool {
        matches!(self, Self::Read { .. } | Self::List | Self::Check)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// One key's value. It goes first.
    Get,
    /// Several keys' values. Their neighbours are likely to be read next.
    Scan,
    /// The store's own work. It gives way to the others, and is never refused because the drive is busy.
    Background,
}

/// Numbers of files on flash are below this. In the others, seven bits name the drive, and 24 count its files.
pub const FIRST_COLD_NUMBER: u32 = 1 << 31;
pub const FILES_ON_A_DRIVE: u32 = 1 << 24;

impl SegmentId {
    /// A file on a drive.
    pub fn cold(drive: DriveNumber, count: u32) -> Self {
        assert!(drive.0 < DriveNumber::COUNT && count < FILES_ON_A_DRIVE, "{drive:?} can't have file {count}");
        Self { number: FIRST_COLD_NUMBER + u32::from(drive.0) * FILES_ON_A_DRIVE + count, kind: SegmentKind::Sorted }
    }

    pub fn is_cold(self) -> bool {
        self.number >= FIRST_COLD_NUMBER
    }

    /// `None` on flash.
    pub fn drive(self) -> Option<DriveNumber> {
        self.number.checked_sub(FIRST_COLD_NUMBER).map(|rest| DriveNumber((rest / FILES_ON_A_DRIVE) as u8))
    }

    /// For a cold file.
    pub fn count(self) -> u32 {
        self.number % FILES_ON_A_DRIVE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cold_file_has_one_name_which_gives_its_drive() {
        let id = SegmentId::cold(DriveNumber(127), 17);
        assert_eq!((id.drive(), id.count()), (Some(DriveNumber(127)), 17));
        assert_eq!(FileId::Segment(id).to_string(), "127-00000017.cold");
        assert_eq!(FileId::from_name("127-00000017.cold"), Some(FileId::Segment(id)));
        for name in ["128-00000017.cold", "001-16777216.cold", "1-17.cold", "2147483649.sorted"] {
            assert_eq!(FileId::from_name(name), None, "{name}");
        }
    }
}
