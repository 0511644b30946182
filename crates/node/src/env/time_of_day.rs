//! What the nodes' clocks show. A leader dates writes by its own, unless most of the clocks that it knows disagree with that.
//!
//! A peer reads its clock between this node's ping and the pong, so each reading is an interval.

use crate::Now;
use oncekv_types::{Clocks, Moment, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

/// A clock that is off by no more goes uncorrected.
const MOST_ERROR_MS: u64 = 2000;
/// Readings that predate a step of all clocks, or a pause of this node's monotonic one, make a right clock seem fast. So it has
/// this much leeway until they have been renewed.
const MOST_AHEAD_AT_FIRST_MS: u64 = 60_000;
const RENEWED_WITHIN: Duration = Duration::from_secs(1);
/// A write may be dated this much too early: by a clock that is as slow as goes uncorrected, and to the second.
pub const DATING_SLACK_MS: u64 = MOST_ERROR_MS + 1000;
/// A peer that has stopped still has its say in dates for this long.
const READING_LASTS: Duration = Duration::from_secs(600);
/// And in deletes, for this long.
const READING_IS_FRESH: Duration = Duration::from_secs(10);

struct Reading {
    unix_ms: u64,
    asked_after: Moment,
    heard_at: Moment,
}

impl Reading {
    /// The earliest and the latest that the clock may show now.
    fn at(&self, now: Moment) -> (u64, u64) {
        let since = |moment| self.unix_ms.saturating_add((now - moment).as_millis() as u64);
        (since(self.heard_at), since(self.asked_after))
    }
}

/// The middle of the clocks that it knows, as of one moment.
#[derive(Clone, Copy)]
struct Middle {
    at: Moment,
    /// Most clocks showed this or later.
    least_unix_ms: u64,
    /// At least half of them did.
    late_unix_ms: u64,
    /// Most showed this or earlier, however long their pongs were on the way.
    most_unix_ms: u64,
    /// Half of the clocks disagree with the others.
    is_tied: bool,
}

#[derive(Default)]
pub struct TimeOfDay {
    readings: BTreeMap<NodeId, Reading>,
    /// For each recent tick and the next, a moment that was not after it. A ping's id is its tick.
    ticks: BTreeMap<u64, Moment>,
    /// The present tick, and its latest moment so far.
    seen: (u64, Moment),
    middle: Option<Middle>,
    seems_fast_since: Option<Moment>,
}

impl TimeOfDay {
    /// Does its work once in a tick.
    pub(super) fn advance(&mut self, now: Now, tick: u64) {
        let (last_tick, last_moment) = std::mem::replace(&mut self.seen, (tick, now.moment));
        if tick != last_tick {
            self.ticks.extend((last_tick + 1..=tick).map(|tick| (tick, last_moment)));
            self.ticks.retain(|&old, _| tick - old < super::peers::DOWN_AFTER_TICKS);
            self.readings.retain(|_, reading| now.moment - reading.heard_at < READING_LASTS);
            self.compare(now);
        }
    }

    /// For the answer to the ping of that tick.
    pub(super) fn hear(&mut self, now: Now, from: NodeId, tick: u64, unix_ms: u64) {
        if let Some(&asked_after) = self.ticks.get(&tick)
            && self.readings.insert(from, Reading { unix_ms, asked_after, heard_at: now.moment }).is_none()
        {
            self.compare(now);
        }
    }

    fn compare(&mut self, now: Now) {
        let (earliest, latest) = sorted_with_own(now, self.readings.values());
        let (lower, upper) = ((earliest.len() - 1) / 2, earliest.len() / 2);
        self.middle = (upper > 0).then(|| Middle {
            at: now.moment,
            least_unix_ms: earliest[lower],
            late_unix_ms: earliest[upper],
            most_unix_ms: latest[upper],
            is_tied: latest[lower] + MOST_ERROR_MS < earliest[upper],
        });
        let seems_fast = now.unix_ms.saturating_sub(MOST_ERROR_MS) > latest[upper];
        self.seems_fast_since = seems_fast.then_some(self.seems_fast_since.unwrap_or(now.moment));
    }

    /// Most clocks show its start or later, and most show its end or earlier. Those of `peers` count even if they have not been read
    /// since `back_at`. So a node that is alone has no such time.
    pub(super) fn of_most(&self, now: Now, back_at: Moment, peers: &BTreeSet<NodeId>) -> Option<RangeInclusive<u64>> {
        let is_fresh = |it: &&Reading| back_at <= it.asked_after && now.moment - it.asked_after < READING_IS_FRESH;
        let (earliest, latest) = sorted_with_own(now, self.readings.values().filter(is_fresh));
        let unread = peers.iter().filter(|peer| self.readings.get(peer).filter(is_fresh).is_none()).count();
        let majority = (earliest.len() + unread) / 2 + 1;
        Some(earliest[earliest.len().checked_sub(majority)?]..=latest[majority - 1])
    }

    /// Where half of the clocks disagree with the others, it takes the later time. So nothing expires early for it.
    pub(super) fn late_unix_ms(&self, now: Now, trusted_unix_ms: u64) -> u64 {
        let (unix_ms, late) =
            (self.unix_ms(now), self.middle_at(now).map_or(0, |[_, late, _]| late).max(trusted_unix_ms));
        if unix_ms + MOST_ERROR_MS < late { late } else { unix_ms }
    }

    /// No clock that is behind the trusted time is right. That time may lag, so it says nothing against a later clock.
    pub(super) fn clocks(&self, now: Now, trusted_unix_ms: u64) -> Clocks {
        let unix_ms = self.unix_ms(now);
        let doubt_ms = self.middle.zip(self.middle_at(now)).map(|(middle, [least, late, _])| match middle.is_tied {
            true => [trusted_unix_ms.clamp(least, late), late].map(|bound| bound as i64 - unix_ms as i64),
            false => [0, 0],
        });
        Clocks { unix_ms, doubt_ms }
    }

    pub(super) fn unix_ms(&self, now: Now) -> u64 {
        let is_fast = self.seems_fast_since.is_some_and(|since| now.moment - since >= RENEWED_WITHIN);
        let most_ahead_ms = if is_fast { MOST_ERROR_MS } else { MOST_AHEAD_AT_FIRST_MS };
        match self.middle_at(now) {
            Some([least, _, _]) if now.unix_ms + MOST_ERROR_MS < least => least,
            Some([_, late, most]) if now.unix_ms.saturating_sub(most_ahead_ms) > most => late,
            _ => now.unix_ms,
        }
    }

    fn middle_at(&self, now: Now) -> Option<[u64; 3]> {
        let Middle { at, least_unix_ms, late_unix_ms, most_unix_ms, .. } = self.middle?;
        let passed_ms = (now.moment - at).as_millis() as u64;
        Some([least_unix_ms, late_unix_ms, most_unix_ms].map(|then| then.saturating_add(passed_ms)))
    }
}

fn sorted_with_own<'a>(now: Now, readings: impl Iterator<Item = &'a Reading>) -> (Vec<u64>, Vec<u64>) {
    let (mut earliest, mut latest): (Vec<_>, Vec<_>) =
        readings.map(|reading| reading.at(now.moment)).chain([(now.unix_ms, now.unix_ms)]).unzip();
    earliest.sort_unstable();
    latest.sort_unstable();
    (earliest, latest)
}
