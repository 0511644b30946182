//! Keeps the date of a value that was undone from holding for the one before it: see [`oncekv_types::BlindSpans`].

use super::{Replica, table::Replicas};
use crate::env::Env;
use oncekv_replication::Command;
use oncekv_types::{BlindSpan, BlindSpans, ClusterTime, Item, RangeId, Stamp, era};

/// A client may still read a value at the old source, which has yet to fail or be locked.
const PROMOTION_MS: u64 = 15_000;

impl Replica {
    pub(super) fn note_promotion(&mut self, known_unix_ms: u64, unix_ms: u64) {
        let span = BlindSpan::new(known_unix_ms.min(unix_ms), unix_ms + PROMOTION_MS, self.stamps.last);
        self.stamps.blind.get_or_insert_with(|| BlindSpans::beginning_at(unix_ms)).add(span);
    }

    /// For an item that a get has found. A leader reads a key before it proposes a write with a date, so that covers writes too.
    pub fn doubt_dates(&self, env: &Env, item: &mut Item) {
        let (range, stamps) = (self.range(), &self.stamps);
        let unix_ms_at =
            |time: ClusterTime| env.today_unix_ms().saturating_sub(env.clock.time().0.saturating_sub(time.0));
        if let Some(blind) = &stamps.blind {
            let coming = env.resumed_after(stamps.last).map(|it| blind.until(unix_ms_at(it), Stamp::at(it)));
            blind.iter().chain(coming).for_each(|span| span.doubt(item));
        }

        // The rest is for stops and recoveries from before the range had blind spans.
        let is_before = |end: Stamp| item.stamp() < end || item.modified_unix_ms < unix_ms_at(end.reached_at());
        // A merged range doesn't say which keys were recovered, or when. But each recovery raises the fence.
        let is_recovered = era(range.generation) > 0 && is_before(range.recovered_at.unwrap_or(stamps.mirror_fence));
        let until_recovery = is_recovered.then_some(stamps.erased.read_unix_s);
        let resumed = env.resumed_after(Stamp(0)).filter(|&resumed| is_before(Stamp::at(resumed)));
        let until_stop = resumed.map(|resumed| unix_ms_at(resumed).div_ceil(1000) + 1);
        item.doubt_until(until_recovery.max(until_stop).unwrap_or(0));
    }
}

/// Call each tick, for a range that is led here. An empty entry shows that its last write was followed by none.
///
/// One also stores the span of a stop. That must end by most clocks at the start, which may be fast, and be set back later.
pub(super) fn end_last_write(replicas: &mut Replicas, env: &mut Env, range: RangeId, each_second: bool) {
    let Some(Replica { group, stamps, .. }) = replicas.get(range).filter(|own| own.standing().serves()) else { return };
    let knows_time = || env.clocks([group.range()].into_iter()).agreed_unix_ms().is_ok();
    let is_wanted = match &stamps.blind {
        Some(_) if env.resumed_after(stamps.last).is_some() && knows_time() => true,
        Some(blind) => each_second && blind.wants_entry_at(env.today_unix_ms()),
        None => each_second && stamps.have_begun(),
    };
    if is_wanted && range != RangeId::SYSTEM && group.applied() == group.last() && group.has_working_quorum(&env.peers)
    {
        replicas.propose(env, range, Command::Barrier);
    }
}
