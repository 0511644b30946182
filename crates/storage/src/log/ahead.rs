//! Writes large blobs ahead of their entries, one piece at a time, so that no batch waits for more than a piece.
//!
//! The entry then names the blocks that its blob has, and its batch writes only what is left. Until then nothing durable
//! points at them, so a crash merely frees them.
//!
//! Invariant: no batch has a blob, and no block is given up, while a piece of it is under way.

use crate::{
    disk::{BLOCK_BYTES, Job, Run},
    garbage::Garbage,
    jobs::{Jobs, Task},
    model::{Extent, Extents, Place},
    space,
};
use oncekv_types::{Moment, Value, Version};
use std::{collections::VecDeque, time::Duration};

/// For the entry to come.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// A blob that has its blocks.
pub struct Begun {
    pub value: Value,
    pub place: Place,
    /// How much of it has been given to the disk.
    begun_bytes: usize,
}

impl Begun {
    /// The writes of its next bytes, in whole blocks.
    pub fn take_runs(&mut self, most_bytes: u64) -> Vec<Run> {
        let blob = self.value.bytes();
        let wanted_bytes = most_bytes.min(blob.len() as u64).next_multiple_of(BLOCK_BYTES) as usize;
        let piece = self.begun_bytes..blob.len().min(self.begun_bytes + wanted_bytes);
        let (mut start, mut extents) = (0, Extents::new());
        for extent in self.place.extents() {
            let end = start + extent.len_bytes as usize;
            // The last piece also has whatever pads the blob.
            let (from, to) = (piece.start.max(start), if piece.end == blob.len() { end } else { piece.end.min(end) });
            let at = |offset: usize| extent.offset_bytes + (offset - start) as u32;
            extents.extend((from < to && !piece.is_empty()).then(|| Extent::between(extent.segment, at(from), at(to))));
            start = end;
        }
        self.begun_bytes = piece.end;
        space::runs([(&blob.slice(piece), &extents)].into_iter())
    }

    fn has_more(&self) -> bool {
        self.begun_bytes < self.value.bytes().len()
    }
}

struct Waiting {
    version: Version,
    blob: Begun,
    until: Moment,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Piece {
    Of(Version),
    /// Its entry has come.
    InQueue,
}

#[derive(Default)]
pub struct Ahead {
    /// Those whose entries have not come, the earliest first.
    waiting: VecDeque<Waiting>,
    /// The one that is under way.
    piece: Option<Piece>,
}

impl Ahead {
    pub fn bytes(&self) -> u64 {
        self.waiting.iter().map(|it| it.blob.value.size_bytes()).sum()
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.waiting.iter().flat_map(|it| it.blob.place.extents()).copied()
    }

    fn find(&self, version: Version) -> Option<&Begun> {
        self.waiting.iter().find(|it| it.version == version).map(|it| &it.blob)
    }

    fn has_piece_of(&self, version: Version) -> bool {
        self.piece == Some(Piece::Of(version))
    }

    pub fn value(&self, version: Version) -> Option<&Value> {
        self.find(version).map(|blob| &blob.value)
    }

    pub fn is_writing(&self, version: Version) -> bool {
        self.find(version).is_some_and(|blob| blob.has_more() || self.has_piece_of(version))
    }

    /// Whether a piece is under way whose entry is in the log's queue.
    pub fn holds_up_log(&self) -> bool {
        self.piece == Some(Piece::InQueue)
    }

    pub fn push(&mut self, now: Moment, version: Version, value: Value, place: Place) {
        self.waiting.push_back(Waiting {
            version,
            blob: Begun { value, place, begun_bytes: 0 },
            until: now + KEPT_FOR,
        });
    }

    /// For its entry.
    pub fn take(&mut self, version: Version, value: &Value) -> Option<Begun> {
        let is_it = |it: &Waiting| it.version == version && it.blob.value.fingerprint() == value.fingerprint();
        let at = self.waiting.iter().position(is_it)?;
        if self.has_piece_of(version) {
            self.piece = Some(Piece::InQueue);
        }
        self.waiting.remove(at).map(|it| it.blob)
    }

    pub fn start_piece(&mut self, piece_bytes: u64, jobs: &mut Jobs) {
        if self.piece.is_none()
            && let Some(next) = self.waiting.iter_mut().find(|it| it.blob.has_more())
        {
            jobs.start(Job::Write(next.blob.take_runs(piece_bytes)), Task::Piece);
            self.piece = Some(Piece::Of(next.version));
        }
    }

    /// Returns whether that was its blob's last.
    pub fn on_piece(&mut self) -> bool {
        matches!(self.piece.take(), Some(Piece::Of(version)) if !self.is_writing(version))
    }

    /// From now on, no entry is waited for.
    pub fn expire_all(&mut self, now: Moment) {
        self.waiting.iter_mut().for_each(|it| it.until = now);
    }

    pub fn drop_expired(&mut self, now: Moment, garbage: &mut Garbage) {
        while let Some(at) = self.waiting.iter().position(|it| it.until <= now && !self.has_piece_of(it.version)) {
            garbage.bury(self.waiting.remove(at).expect("it was just found").blob.place.extents());
        }
    }
}
