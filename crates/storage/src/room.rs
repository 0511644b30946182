//! Whether the disk has room for more blobs: now, soon, or not until something is deleted.

use crate::Settings;
use oncekv_types::Moment;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    Now,
    /// A new file, a survey or a checkpoint is on its way. Ask again after the next job ends.
    Soon,
    Never,
}

/// The room that the disk may yet have.
#[derive(Clone, Copy, Debug)]
pub struct Prospects {
    /// What is free, and what new files, checkpoints and broken pins can give.
    pub prospect_bytes: u64,
    /// With what may be out of reach: unapplied entries hold it, or it is too little for a file.
    pub available_bytes: u64,
}

/// Remembers those who were told to wait.
#[derive(Default)]
pub struct Waiters {
    /// The most that anyone was told to ask again for, since the last flush.
    awaited_bytes: u64,
    /// When someone was first told that, since more blocks last became ready.
    short_since: Option<Moment>,
    /// Since when this much has been out of prospect.
    hopeless_since: Option<(Moment, u64)>,
}

impl Waiters {
    pub fn awaited_bytes(&self) -> u64 {
        self.awaited_bytes
    }

    /// For `bytes` that are not ready, beyond `promised_bytes`. `making_room` is whether a job that may bring more is
    /// under way.
    pub fn ask(
        &mut self,
        now: Moment,
        (promised_bytes, bytes): (u64, u64),
        prospects: Prospects,
        making_room: bool,
        settings: &Settings,
    ) -> Room {
        let needed_bytes = promised_bytes + bytes;
        if needed_bytes + settings.log_reserve_bytes / 4 > prospects.available_bytes {
            return Room::Never;
        }
        self.awaited_bytes = self.awaited_bytes.max(bytes);
        self.short_since.get_or_insert(now);
        // Entries that are applied meanwhile may yet free something.
        let hopeless = needed_bytes > prospects.prospect_bytes
            && now - self.hopeless_since.get_or_insert((now, needed_bytes)).0 > settings.stall_after;
        if hopeless || (!making_room && self.has_waited_long(now, settings)) { Room::Never } else { Room::Soon }
    }

    pub fn has_waited_long(&self, now: Moment, settings: &Settings) -> bool {
        self.short_since.is_some_and(|since| now - since > settings.stall_after)
    }

    pub fn on_more_ready(&mut self) {
        self.short_since = None;
    }

    pub fn on_flush(&mut self, prospects: Prospects) {
        self.awaited_bytes = 0;
        self.hopeless_since.take_if(|(_, needed_bytes)| *needed_bytes <= prospects.prospect_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    const MIB: u64 = 1 << 20;

    /// What a put of 2 MiB is told each second, while blocks keep trickling in.
    fn answers(prospects: Prospects) -> [Room; 3] {
        let (mut waiters, settings) = (Waiters::default(), Settings::new(128 * MIB));
        [0, 1, 2].map(|seconds| {
            waiters.on_more_ready();
            waiters.on_flush(prospects);
            waiters.ask(Moment::default() + Duration::from_secs(seconds), (0, 2 * MIB), prospects, true, &settings)
        })
    }

    #[test]
    fn a_put_waits_only_for_room_that_is_in_prospect() {
        let prospects =
            |prospect, available| Prospects { prospect_bytes: prospect * MIB, available_bytes: available * MIB };
        assert_eq!(answers(prospects(2, 9)), [Room::Soon; 3]);
        assert_eq!(answers(prospects(1, 9)), [Room::Soon, Room::Soon, Room::Never]);
        assert_eq!(answers(prospects(1, 1)), [Room::Never; 3]);
    }
}
