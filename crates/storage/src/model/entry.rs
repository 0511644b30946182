//! The log's contents, and the checkpoint that says where replay begins.

use super::{Extent, Located, Place, Slot};
use crate::disk::SegmentId;
use bytes::Bytes;
use oncekv_types::{Epoch, Fingerprint, Key, LogIndex, Position, RangeId, Version};
use std::{collections::VecDeque, num::NonZeroU64};

/// An entry's blob.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placed {
    pub version: Version,
    pub fingerprint: Fingerprint,
    pub place: Place,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub position: Position,
    pub command: Bytes,
    pub value: Option<Placed>,
}

impl Entry {
    pub(crate) fn extents(&self) -> &[Extent] {
        self.value.as_ref().map_or(&[], |value| value.place.extents())
    }

    pub(crate) fn locate(&self, key: &Key, version: Version) -> Option<Located> {
        let Placed { fingerprint, place, .. } = self.value.as_ref().filter(|value| value.version == version)?.clone();
        Some(Located { key: key.clone(), version, fingerprint, slot: Slot::new(place, u64::MAX) })
    }
}

/// What is durable of one Raft group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupLog {
    /// Empty until one is appended.
    pub ballot: Bytes,
    pub commit: LogIndex,
    /// Those not yet applied, with no gaps.
    pub entries: VecDeque<Entry>,
}

impl GroupLog {
    pub(crate) fn entry(&self, index: LogIndex) -> Option<&Entry> {
        self.entries.get(index.entries_since(self.entries.front()?.position.index)? as usize)
    }
}

/// One record of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Note {
    Entry {
        range: RangeId,
        commit: LogIndex,
        entry: Entry,
    },
    Ballot {
        range: RangeId,
        ballot: Bytes,
    },
    /// Replay applies at least this far, so a range that was split off exists again before its records are used.
    Applied {
        range: RangeId,
        index: LogIndex,
    },
}

impl Note {
    pub fn range(&self) -> RangeId {
        let (Self::Entry { range, .. } | Self::Ballot { range, .. } | Self::Applied { range, .. }) = self;
        *range
    }

    pub fn value(&self) -> Option<&Placed> {
        match self {
            Self::Entry { entry, .. } => entry.value.as_ref(),
            Self::Ballot { .. } | Self::Applied { .. } => None,
        }
    }

    pub(crate) fn extents(&self) -> &[Extent] {
        self.value().map_or(&[], |value| value.place.extents())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub number: u64,
    /// The last batch known to be synced when this one was made. A fault at or before it is damage, not a torn end.
    pub synced: u64,
    pub notes: Vec<Note>,
    /// Later headers may lie in it, so replay has to search it.
    pub annex: Option<Annex>,
    /// See [`hash_blobs`](crate::format::header::hash_blobs). Releases up to 0.3.0 wrote none.
    pub blobs_hash: Option<u64>,
    /// The last checkpoint that was durable when it was made. It may use blocks that this one freed, so it can't follow an
    /// earlier one. Releases up to 0.4.0 don't say.
    pub checkpoint: Option<u64>,
    /// For each blob that has blocks, the seed of the hash that it came with. Empty if none came with one. Format 7.
    pub seeds: Vec<Option<NonZeroU64>>,
}

/// A point between two batches. Offsets count on past the journal's end, and wrap only when they are used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JournalPoint {
    /// The batch before it.
    pub batch: u64,
    pub offset_bytes: u64,
}

/// A segment that replay has to search for headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Annex {
    pub segment: SegmentId,
    /// Its file was seen to be at least this long, so a shorter one may have lost headers.
    pub seen_bytes: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    pub number: u64,
    pub epoch: Epoch,
    /// Tells the batches that follow it from any older bytes in the journal.
    pub salt: u64,
    pub journal_bytes: u64,
    pub replay_from: JournalPoint,
    /// Keys with a blob that waits for repair.
    pub missing_values: u64,
    pub scrub_from: Key,
    /// See [`crate::Store::has_lost_batches`].
    pub lost_batches: bool,
    /// Segments with lower numbers may hold blobs that the index has lost.
    pub kept_below: Option<u32>,
    /// Those of the batches that were under way when it began.
    pub annexes: Vec<Annex>,
    /// The journal's seal had been synced.
    pub is_sealed: bool,
    /// See [`crate::owners::borrowed_bytes`].
    pub borrowed_bytes: u64,
    pub drives: Option<super::KnownDrives>,
}
