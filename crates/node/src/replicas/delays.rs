//! Has a range note the [`CommitDelays`] of its writes, so that a version's time counts from the commit that replaced it.
//!
//! Only the leader sees when that was. Its note follows in the log at once, and so reaches the others with the news of the commit.

use super::{Replica, write::Applying};
use oncekv_replication::{Command, Proposal};
use oncekv_types::CommitDelays;

/// Expiry waits this long anyway, as a put may be dated to the second.
const HARMLESS_MS: u64 = 1000;
/// Of the writes that follow, so that each needs no note of its own. It must not reach to the commit: that time may
/// be from clocks that have leapt, and writes would go on getting earlier ones once they are set right.
const NOTE_COVERS_MS: u64 = 1000;

impl Applying<'_> {
    /// For a write with this time that has just kept a version.
    pub fn note_if_late(&mut self, unix_ms: u64) {
        let replica = self.replicas.at(self.range);
        if !replica.group.is_leader() {
            return;
        }
        let now_unix_ms = self.env.late_unix_ms();
        if now_unix_ms > replica.seen_delays.commit_unix_ms(unix_ms) + HARMLESS_MS {
            replica.seen_delays.add(&CommitDelays::of(unix_ms..=unix_ms + NOTE_COVERS_MS, now_unix_ms - unix_ms));
            let note = Command::NoteDelays(replica.seen_delays.clone());
            self.replicas.propose(self.env, self.range, note);
        }
    }
}

impl Replica {
    /// The entry that is missing, if the first was lost to a change of leader, a split or a freeze.
    pub fn unnoted_delays(&self) -> Option<Command> {
        let is_noted = self.stamps.delays.clone().unwrap_or_default().covers(&self.seen_delays);
        (!is_noted).then(|| Command::NoteDelays(self.seen_delays.clone()))
    }

    /// Those of all the writes that it has applied.
    pub fn delays(&self) -> CommitDelays {
        let mut delays = self.stamps.delays.clone().unwrap_or_default();
        delays.add(&self.seen_delays);
        let coming = self.group.unapplied(self.group.last().index).filter_map(|entry| Proposal::noted_delays(entry));
        coming.for_each(|noted| delays.add(&noted));
        delays
    }
}
