//! Whether the disk has room for more values: now, soon, or not until something is deleted.

use crate::{Store, space, store::Task};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Now,
    /// A new file or a checkpoint is on its way. Ask again after the next job ends.
    Soon,
    Never,
}

impl Store {
    /// Whether values that take `bytes` on disk can be appended. Only space that is already reserved counts, so
    /// what is appended can always be written.
    pub fn room(&mut self, bytes: u64) -> Room {
        let needed = self.log.queued_bytes + bytes;
        if needed as i64 <= self.space.totals().free {
            return Room::Now;
        }
        if needed + self.settings.log_reserve_bytes / 4 > self.space.available_bytes() {
            return Room::Never;
        }
        self.wanted_bytes = self.wanted_bytes.max(bytes);
        self.short_since.get_or_insert(self.now);
        if self.is_starved() { Room::Never } else { Room::Soon }
    }

    /// Space that counts as available may be out of reach: unapplied entries hold it, or it is too little for a file.
    fn is_starved(&self) -> bool {
        let frees_space = |task: &Task| matches!(task, Task::Resize(_) | Task::Checkpoint | Task::Sort(_));
        self.short_since.is_some_and(|since| self.now - since > self.settings.stall_after)
            && !self.tasks.values().any(frees_space)
    }

    /// Whether those who were told [`Room::Soon`] since the last flush need more than a new file and a checkpoint
    /// can give.
    pub fn is_short_of_room(&self) -> bool {
        let in_prospect = self.space.growable_bytes().max(0) + space::total_bytes(self.checkpoints.extents()) as i64;
        (self.log.queued_bytes + self.wanted_bytes) as i64 > self.space.totals().free + in_prospect
    }

    /// How much new puts may take.
    pub fn spare_bytes(&self) -> u64 {
        // Entries that wait for a majority count too, or a range that can't commit would fill the disk with them.
        let taken_bytes = self.log.queued_bytes + self.log.groups.held_bytes;
        let spare = self.space.available_bytes().saturating_sub(taken_bytes + self.settings.log_reserve_bytes);
        let at_hand = (self.space.totals().free as u64).saturating_sub(self.log.queued_bytes);
        if self.checkpoints.has_failed() {
            0
        } else if self.is_starved() {
            spare.min(at_hand)
        } else {
            spare
        }
    }

    /// Whether the disk has room beyond what writes under way may need.
    pub fn has_room_for_repairs(&self) -> bool {
        self.space.available_bytes() > self.settings.log_reserve_bytes / 2
    }
}
