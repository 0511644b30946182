//! Notes the [`CommitDelays`] of a range's writes, so that a version's time counts from the commit that replaced it.
//!
//! Invariant: whichever replica leads, it has a bound on each commit. Nobody applies an entry before it has committed, so
//! each replica notes how late it applied, and they need not agree.
//!
//! A log from format 6 may also have entries in which its leader has noted them.

use super::{Replica, write::Applying};
use crate::env::Env;
use oncekv_replication::Proposal;
use oncekv_types::CommitDelays;

/// Expiry waits this long anyway, as a put may be dated to the second.
const HARMLESS_MS: u64 = 1000;
/// Of the writes that follow, so that each needs no note of its own. It must not reach to the commit: that time may
/// be from clocks that have leapt, and writes would go on getting earlier ones once they are set right.
const NOTE_COVERS_MS: u64 = 1000;

impl Applying<'_> {
    /// For a write with this time that has just kept a version.
    pub fn note_if_late(&mut self, unix_ms: u64) {
        let (replica, now_unix_ms) = (self.replicas.at(self.range), self.env.late_unix_ms());
        let is_late = |noted: &CommitDelays| now_unix_ms > noted.commit_unix_ms(unix_ms) + HARMLESS_MS;
        let own = &mut replica.stamps.own_delays;
        // The clock of a node that has just started may be slow, and no peer has shown that yet.
        if self.env.calendar.latest_unix_ms(self.env.now.moment).is_none() {
            own.get_or_insert_default().add_unmeasured(unix_ms..=unix_ms + NOTE_COVERS_MS);
        } else if is_late(own.as_ref().unwrap_or(&CommitDelays::default())) {
            own.get_or_insert_default()
                .add(&CommitDelays::of(unix_ms..=unix_ms + NOTE_COVERS_MS, now_unix_ms - unix_ms));
        }
    }
}

impl Replica {
    /// Call each second. Whatever it has applied has committed by now, so a clock that was fast delays nothing once it is right.
    pub(super) fn bound_delays(&mut self, env: &Env) {
        let now_unix_ms = env.calendar.latest_unix_ms(env.now.moment);
        if self.stamps.own_delays.as_mut().zip(now_unix_ms).is_some_and(|(own, now_unix_ms)| own.end_by(now_unix_ms)) {
            self.note_applied();
        }
    }

    /// Those of all the writes that it has applied.
    pub fn delays(&self) -> CommitDelays {
        let mut delays = self.stamps.own_delays.clone().unwrap_or_default();
        self.stamps.delays.iter().for_each(|noted| delays.add(noted));
        let coming = self.group.unapplied(self.group.last().index).filter_map(|entry| Proposal::noted_delays(entry));
        coming.for_each(|noted| delays.add(&noted));
        delays
    }
}
