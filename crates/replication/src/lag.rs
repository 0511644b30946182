//! How far one follower trails its leader, in time, and whether writers should slow down for it.
//!
//! A majority can commit faster than the third replica can write. Left alone, that replica falls behind for good, and
//! the range runs on two copies. So writers wait for a follower that is somewhat slower than the others, and never for
//! one that is gaining on them, is much slower or has stopped.

use oncekv_types::LogIndex;

/// How far a follower may trail before writes wait for it.
const THROTTLE_TICKS: u64 = 5;
/// How far it may trail before its range counts as short of a replica. A busy disk is often a second behind.
const NEAR_TICKS: u64 = 15;
/// Writes don't wait for a follower that is more than this many times slower than they came.
const MAX_SLOWNESS: u64 = 3;

/// The follower's goal is a commit index that it was told of. It gets the next when it has reached that one.
#[derive(Default)]
pub struct Lag {
    goal: LogIndex,
    /// The tick at which the goal was set, or 0 until the follower has caught up once.
    since: u64,
    /// The goal before, and how many ticks' writes lie between the two.
    start: LogIndex,
    span_ticks: u64,
}

impl Lag {
    /// For a follower of which nothing is known yet.
    pub fn behind(commit: LogIndex) -> Self {
        Self { goal: commit, ..Self::default() }
    }

    pub fn on_heartbeat(&mut self, matched: LogIndex, commit: LogIndex, now: u64) {
        if matched >= self.goal {
            let span_ticks = if self.since == 0 { 0 } else { now.saturating_sub(self.since) };
            *self = Self { goal: commit, since: now, start: self.goal, span_ticks };
        }
    }

    pub fn is_near(&self, matched: LogIndex, now: u64) -> bool {
        matched >= self.goal || (self.since > 0 && now - self.since <= NEAR_TICKS)
    }

    /// Writes pass in every fourth tick, so that none waits long, and in every other while the follower is far behind.
    pub fn throttles_writes(&self, matched: LogIndex, now: u64) -> bool {
        let age_ticks = now - self.since;
        if matched >= self.goal || age_ticks <= THROTTLE_TICKS {
            return false;
        }
        let done_ticks =
            self.span_ticks * matched.entries_since(self.start).unwrap_or(0) / (self.goal - self.start).max(1);
        let (is_gaining, is_hopeless) = (4 * done_ticks > 5 * age_ticks, MAX_SLOWNESS * done_ticks < age_ticks);
        let open_every_ticks = if age_ticks.max(self.span_ticks) > NEAR_TICKS { 2 } else { 4 };
        !is_gaining && !is_hopeless && !now.is_multiple_of(open_every_ticks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writers offer 100 entries a tick. Returns how many were taken, and whether the follower ended near.
    fn run(entries_at: impl Fn(u64) -> u64) -> (u64, bool) {
        let (mut lag, mut commit, mut matched) = (Lag::behind(LogIndex(0)), LogIndex(0), LogIndex(0));
        for now in 1..=1000 {
            if now % 2 == 0 {
                lag.on_heartbeat(matched, commit, now);
            }
            commit = commit + if lag.throttles_writes(matched, now) { 0 } else { 100 };
            matched = commit.min(matched + entries_at(now));
        }
        (commit.0, lag.is_near(matched, 1000) && commit - matched < 1500)
    }

    #[test]
    fn writers_slow_down_to_a_follower_that_is_somewhat_slower() {
        for speed in [60, 80, 95] {
            let (taken, is_near) = run(|_| speed);
            assert!(is_near && taken >= 950 * speed, "at {speed}, {taken} were taken; near: {is_near}");
        }
    }

    #[test]
    fn a_follower_that_stalled_catches_up_though_it_is_no_faster_than_the_writers() {
        assert!(run(|now| if (100..150).contains(&now) { 0 } else { 100 }).1);
    }

    #[test]
    fn nobody_waits_for_a_follower_that_keeps_up_or_is_hopeless() {
        assert_eq!(run(|_| 100), (100_000, true));
        assert_eq!(run(|_| 10), (100_000, false));
    }

    #[test]
    fn nobody_waits_for_a_follower_that_is_quickly_making_up_for_an_outage() {
        let mut lag = Lag::behind(LogIndex(0));
        lag.on_heartbeat(LogIndex(0), LogIndex(100), 1);
        lag.on_heartbeat(LogIndex(100), LogIndex(10_100), 101);
        assert!((0..70).all(|ticks| !lag.throttles_writes(LogIndex(100 + 140 * ticks), 101 + ticks)));
    }
}
