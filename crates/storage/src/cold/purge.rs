//! Erases a drive's dead blobs: it zeroes the dead runs of each file that may have any, and waits for empty files to go.
//!
//! Zeros may land late, and an old copy of the flash may point at what they cover. So a file is lengthened first, and
//! its account takes that length only at the end, as for a [refill](super::refill).

use super::{
    Context,
    account::{Account, Errand, Removal},
    refill::survey,
};
use crate::{
    disk::{DriveJob, FileId, SegmentId},
    model::{BLOCK, Extent},
    space::{ColdFiles, Holes, Segment, Segments, State, next_to_punch},
};
use oncekv_types::DriveState;

/// After a crash, each file is read through whose new length no checkpoint has.
const FILES_FOR_A_CHECKPOINT: usize = 16;

#[derive(Default)]
pub struct Purge {
    /// `None` until the drive's files have been listed. The last is the one at hand.
    left: Option<Vec<SegmentId>>,
    /// What that has yet to have zeroed, once it has been surveyed.
    holes: Option<Holes>,
    is_lengthened: bool,
}

impl Purge {
    pub fn on_survey(&mut self, holes: Holes) {
        self.holes = Some(holes);
    }

    fn next_file(&mut self) {
        self.left.iter_mut().for_each(|left| _ = left.pop());
        (self.holes, self.is_lengthened) = (None, false);
    }
}

impl Account {
    pub fn begin_purge(&mut self) {
        (self.purge, self.errors_before_purge) = (Some(Purge::default()), self.errors_total);
        // A write that had failed may have landed since the last listing.
        self.list_again();
    }

    /// The next purge takes its file again from the start.
    pub fn end_purge(&mut self, files: &mut ColdFiles) {
        let Some(Purge { left: Some(left), is_lengthened, .. }) = self.purge.take() else { return };
        let files = files.on_mut(self.known.number);
        if let Some(&id) = left.last().filter(|&&id| files.get(id).is_some()) {
            files.set_clean(id, false);
            if is_lengthened {
                files.seal(id);
                self.list_again();
            }
        }
    }

    /// What keeps its purge from getting on, for an operator.
    pub fn obstacle_to_purge(&self, removal: Removal) -> Option<&'static str> {
        match () {
            () if self.is_leaving => Some("has been taken off the list, and is not empty yet"),
            () if self.state() == DriveState::Lost => Some("is lost, and has yet to be replaced"),
            () if self.state() == DriveState::Away => Some("is away"),
            () if !self.doubted.is_empty() => Some("is still being checked"),
            () if removal < Removal::All && (self.known.is_ahead || !self.unknown.is_empty()) => {
                Some("has files that are kept until the node lacks no value")
            }
            () => None,
        }
    }

    pub fn is_purged(&self, files: &ColdFiles) -> bool {
        self.purge.as_ref().is_some_and(|purge| purge.left.as_ref().is_some_and(Vec::is_empty))
            && !self.needs_listing
            && self.unknown.is_empty()
            && files.on(self.known.number).and_then(Segments::emptied).is_none()
    }

    /// Call it once its last job has ended well. One that fails has the drive listed again, and the purge begun anew.
    pub(super) fn go_on_purging(&mut self, cx: &mut Context) -> Option<(Errand, Option<DriveJob>)> {
        let purge = self.purge.as_mut().filter(|_| self.doubted.is_empty() && !self.known.is_ahead)?;
        let files = cx.space.cold.on_mut(self.known.number);
        if purge.left.is_none() {
            // Only a file that is still being filled is written to meanwhile, and nothing in it was dead in time.
            let is_open = |id| self.open.contains(&Some(id)) || self.write.iter().any(|write| write.file == id);
            // One that was found short may count blobs as live that lie past its end.
            let may_have_dead = |file: &Segment| !file.is_clean && (file.backed > file.live || file.is_sealed);
            let suspects = files.iter().filter(|&(id, file)| may_have_dead(file) && !is_open(id));
            purge.left = Some(suspects.map(|(id, _)| id).collect());
        }
        loop {
            let id = *purge.left.as_ref()?.last()?;
            // It may have been emptied and removed meanwhile.
            let Some(&account) = files.get(id) else {
                purge.next_file();
                continue;
            };
            let Some(holes) = &mut purge.holes else {
                // Whatever dies from now on undoes that.
                files.set_clean(id, true);
                return Some((Errand::Survey(id, survey(id, cx)), None));
            };
            if holes.total_bytes() == 0 {
                if purge.is_lengthened {
                    files.lengthen(id, account.backed + BLOCK);
                }
                purge.next_file();
                if purge.left.as_ref().is_some_and(|left| left.len() % FILES_FOR_A_CHECKPOINT == 0) {
                    cx.checkpoints.request();
                }
                continue;
            }
            // To lengthen a file that is short would hide that.
            let job = if account.state == State::Gone || std::mem::replace(&mut purge.is_lengthened, true) {
                DriveJob::Zero(next_to_punch(id, holes).iter().map(Extent::region).collect())
            } else {
                let lengths = account.size.into()..(account.backed + BLOCK).into();
                DriveJob::Refill { file: FileId::Segment(id), runs: Vec::new(), lengths }
            };
            return Some((Errand::Zero(id), Some(job)));
        }
    }
}
