//! The cluster's time, by which a change expires, and which tells a node that it has been away.
//!
//! It runs with this node's monotonic clock, and leaps ahead to any later time that a peer gives in a ping or a pong. So
//! it has gone at least as far as the clocks that age receipts, even on a machine whose own clock stood still. A wrong
//! clock can make it leap for nothing, which costs some refusals. It goes back only at a start: see [`Trial`].
//!
//! Invariant: it is never more than a moment behind the time at which this node took any entry or copy that it has.
//!
//! Invariant: by the time that it has leapt, [`Clock::back_at`] has moved too. So it has by the time that a peer counts
//! as up, if this node was ahead of that one.

use super::trial::Trial;
use crate::Now;
use oncekv_types::{
    ClusterTime, Moment, NodeId,
    timeouts::{BEYOND_CHANGES, CHANGE_LASTS, LONGEST_PAUSE},
};
use std::time::Duration;

/// Leaps are forgiven at this fraction of the time that passes, since no two clocks have the same pace.
const DRIFT_DIVISOR: u32 = 8;
/// A smaller change of the lead waits for the next checkpoint.
const LEAST_LEAP_MS: u64 = 1000;
/// The log gets the time no more often.
const NOTE_EVERY_MS: u64 = 1000;
/// Times and their lengths are rounded on their way between nodes.
const AFTER_LAST_ENTRY: Duration = Duration::from_millis(10);
/// For this long after an absence, a pong that seems fresh may have waited through it.
const PONGS_MAY_BE_OLD: Duration = Duration::from_secs(2);

/// What a node notes of a change as it takes it.
#[derive(Clone, Copy)]
pub struct Taken {
    sent_after: Moment,
    expiry: ClusterTime,
}

pub struct Clock {
    time: Duration,
    moment: Moment,
    back_at: Moment,
    /// Pings that waited for a paused node bring it up to date in many small leaps. They add up to an absence.
    leaps: Duration,
    /// Where its last absence left it.
    leapt_to: Option<ClusterTime>,
    /// The time that it started with or leapt to, until a peer has shown that it knows as much.
    unshared: Option<ClusterTime>,
    last_lead_ms: i64,
    has_heard: bool,
    /// See [`Self::take_first_leap`].
    first_leap: Duration,
    /// `None` once its time is settled.
    trial: Option<Trial>,
    set_back: Duration,
    head_start: Duration,
    /// The latest time that the disk has been given.
    noted: ClusterTime,
}

impl Clock {
    /// The lead over the time of day carries the time through a restart of every node. `noted` keeps it from going
    /// back with a slow clock. Such a clock can't say how long the node was down, so it then starts well beyond `noted`.
    pub fn new(now: Now, saved_lead_ms: i64, noted: ClusterTime) -> Self {
        let by_day_ms = now.unix_ms.saturating_add_signed(saved_lead_ms);
        let is_slow = Duration::from_millis(noted.0.saturating_sub(by_day_ms)) > LONGEST_PAUSE;
        let head_start = if is_slow { BEYOND_CHANGES } else { Duration::ZERO };
        let time = ClusterTime(by_day_ms.max(noted.0) + head_start.as_millis() as u64);
        let mut clock = Self {
            // The process may have been listening since its clock read zero.
            time: Duration::from_millis(time.0).saturating_sub(now.moment.0),
            moment: Moment::default(),
            back_at: Moment::default(),
            leaps: Duration::ZERO,
            leapt_to: None,
            unshared: Some(time),
            last_lead_ms: saved_lead_ms,
            has_heard: false,
            first_leap: Duration::ZERO,
            trial: Some(Trial::default()),
            set_back: Duration::ZERO,
            head_start,
            noted,
        };
        clock.advance(now.moment);
        clock
    }

    /// Call at the start, with the time of the disk's last entry. The log has the time only once a second, so with a clock that is a
    /// little slow this run would seem to have begun before that entry, and its range would miss the stop.
    pub fn begin_after(&mut self, entry: ClusterTime) {
        let at_the_earliest = Duration::from_millis(entry.0) + AFTER_LAST_ENTRY + self.moment.0;
        if self.time < at_the_earliest {
            self.time = at_the_earliest;
            self.unshared = Some(self.time());
        }
    }

    pub fn advance(&mut self, moment: Moment) {
        let passed = moment - self.moment;
        self.moment = moment;
        self.time += passed;
        self.leaps = self.leaps.saturating_sub(passed / DRIFT_DIVISOR);
        if passed > LONGEST_PAUSE {
            self.note_absence();
        }
        self.trial.take_if(|trial| trial.has_lapsed(moment));
    }

    /// It keeps the time that it has.
    pub fn settle(&mut self) {
        self.trial = None;
    }

    /// It settles within seconds from now, even if no peer answers.
    pub fn settle_soon(&mut self) {
        self.trial.iter_mut().for_each(|trial| trial.hurry(self.moment));
    }

    /// Until it is, no change may leave the node, since its expiry may be far too late.
    pub fn is_settled(&self) -> bool {
        self.trial.is_none()
    }

    /// Whether a peer that gives this time must not be heeded yet. Any other settles it.
    pub(super) fn disputes(&mut self, time: Option<ClusterTime>) -> bool {
        // A head start is only a guess, and the small leaps that it would cause add up.
        let allowed_lag = if self.head_start.is_zero() { LONGEST_PAUSE } else { Duration::ZERO };
        let is_behind = time.is_some_and(|time| self.lag_of(time) > allowed_lag);
        match &mut self.trial {
            Some(trial) if is_behind => trial.hurry(self.moment),
            _ => self.settle(),
        }
        !self.is_settled()
    }

    /// For a time that it disputes, in the answer to a recent ping.
    pub(super) fn hear_disputed(&mut self, from: NodeId, time: ClusterTime, peers: impl Iterator<Item = NodeId>) {
        let lag = self.lag_of(time);
        let is_fresh = self.back_at == Moment::default() || self.moment - self.back_at > PONGS_MAY_BE_OLD;
        let trial = self.trial.as_mut().filter(|_| is_fresh);
        let Some(ahead) = trial.and_then(|trial| trial.note_lag(from, lag, peers)) else { return };
        tracing::warn!(?ahead, "this node's time is ahead of all other nodes'; going back");
        self.set_back = ahead.min(self.lag_of(self.noted));
        self.time -= self.set_back;
        self.unshared = (self.set_back < ahead).then(|| self.time());
        // So wrong a clock can't show that the node was not away.
        (self.has_heard, self.first_leap) = (true, ahead);
        self.note_absence();
        self.settle();
    }

    pub(super) fn is_far_ahead_of(&self, time: Option<ClusterTime>) -> bool {
        time.is_some_and(|time| self.lag_of(time) > LONGEST_PAUSE)
    }

    fn lag_of(&self, time: ClusterTime) -> Duration {
        self.time.saturating_sub(Duration::from_millis(time.0))
    }

    /// A peer that has been silent for this long had already been away when this node last logged an entry.
    pub(super) fn silence_that_misses_entries(&self) -> Duration {
        LONGEST_PAUSE + self.lag_of(self.noted)
    }

    /// For a peer that it has worked on without. If that one is far ahead, it may have stood still meanwhile and not
    /// fallen behind. So this goes further, and makes that one leap too.
    pub fn hear_from_missed(&mut self, time: ClusterTime) {
        let is_far_ahead = Duration::from_millis(time.0) > self.time + LONGEST_PAUSE;
        self.hear(if is_far_ahead { ClusterTime(time.0 + BEYOND_CHANGES.as_millis() as u64) } else { time });
    }

    pub fn hear(&mut self, time: ClusterTime) {
        let leap = Duration::from_millis(time.0).saturating_sub(self.time);
        self.time += leap;
        self.leaps += leap;
        if !std::mem::replace(&mut self.has_heard, true) {
            self.first_leap = leap;
        }
        if self.leaps > LONGEST_PAUSE {
            self.leaps = Duration::ZERO;
            self.leapt_to = Some(time);
            self.unshared = Some(time);
            self.note_absence();
        }
    }

    /// Takes a pong's word of where its sender last leapt to. If that was to this node's time, this node was ahead of the
    /// others, and so could have stood still without falling behind.
    pub fn hear_answer(&mut self, time: Option<ClusterTime>, leapt_to: Option<ClusterTime>) {
        // The ping may have given no time.
        let shared = self.unshared.take_if(|own| time.is_none_or(|time| time >= *own));
        if shared.is_some_and(|own| leapt_to >= Some(own)) {
            self.note_absence();
        }
    }

    pub(super) fn note_absence(&mut self) {
        if self.back_at == Moment::default() || self.moment - self.back_at > LONGEST_PAUSE {
            tracing::info!("the node may have been away, and takes no change that waited for it");
        }
        // It must rise even if the monotonic clock has not.
        self.back_at = self.moment.max(self.back_at + Duration::from_nanos(1));
    }

    /// How far behind the first peer to give its time has shown this node to be. It is zero before that, and once taken.
    pub fn take_first_leap(&mut self) -> Duration {
        std::mem::take(&mut self.first_leap)
    }

    pub fn leapt_to(&self) -> Option<ClusterTime> {
        self.leapt_to
    }

    pub fn time(&self) -> ClusterTime {
        ClusterTime(self.time.as_millis() as u64)
    }

    /// What the time was so long ago, had it made all its leaps by then.
    pub fn before(&self, length: Duration) -> ClusterTime {
        ClusterTime(self.time.saturating_sub(length).as_millis() as u64)
    }

    /// The time, if the log needs it before its next entry. An idle node has nothing new for a late change to undo.
    pub fn take_note(&mut self) -> Option<ClusterTime> {
        self.noted = self.settled_time().filter(|time| time.0 >= self.noted.0 + NOTE_EVERY_MS)?;
        Some(self.noted)
    }

    /// What it tells its peers.
    pub(super) fn settled_time(&self) -> Option<ClusterTime> {
        self.is_settled().then(|| self.time())
    }

    /// The time, had it not gone back. So it can be compared with a time from before it was settled.
    pub fn rising_time(&self) -> ClusterTime {
        ClusterTime((self.time + self.set_back).as_millis() as u64)
    }

    /// How much of the time that it started with is a guess.
    pub fn head_start(&self) -> Duration {
        self.head_start
    }

    /// When its last absence ended. A request that may have been sent before then could be of any age.
    pub fn back_at(&self) -> Moment {
        self.back_at
    }

    /// For a change that is taken now.
    pub fn expiry(&self) -> ClusterTime {
        ClusterTime((self.time + CHANGE_LASTS).as_millis() as u64)
    }

    /// `sent_after` is what [`Self::back_at`] gave at some time before the change was sent.
    pub fn take(&self, sent_after: Moment) -> Taken {
        Taken { sent_after, expiry: self.expiry() }
    }

    /// What to tell the leader, or `None` if the change is too old. Ask once that leader is up: a node that was ahead of
    /// the others learns only then that it may have been away, and no expiry by its own time would stop the change.
    pub fn expiry_of(&self, taken: Taken) -> Option<ClusterTime> {
        (self.back_at <= taken.sent_after && self.time() <= taken.expiry).then_some(taken.expiry)
    }

    /// How far it is ahead of the time of day.
    pub(super) fn lead_ms(&self, unix_ms: u64) -> i64 {
        self.time().0.wrapping_sub(unix_ms) as i64
    }

    /// Whether either has leapt since the last call, so that the lead should be saved soon.
    pub(super) fn has_lead_leapt(&mut self, unix_ms: u64) -> bool {
        let lead_ms = self.lead_ms(unix_ms);
        std::mem::replace(&mut self.last_lead_ms, lead_ms).abs_diff(lead_ms) > LEAST_LEAP_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: ClusterTime = ClusterTime(0);

    fn at(seconds: u64) -> Moment {
        Moment(Duration::from_secs(seconds))
    }

    #[test]
    fn an_absence_shows_on_its_own_clock_or_on_a_peers() {
        let mut clock = Clock::new(Now { moment: at(1), unix_ms: 100_000 }, 0, NEVER);
        clock.advance(at(10));
        clock.hear(ClusterTime(5_000));
        clock.hear(ClusterTime(110_000));
        assert_eq!((clock.time(), clock.back_at()), (ClusterTime(110_000), at(0)));
        clock.advance(at(21));
        assert_eq!((clock.time(), clock.back_at()), (ClusterTime(121_000), at(21)));
        clock.hear(ClusterTime(800_000));
        assert!(clock.time() == ClusterTime(800_000) && clock.back_at() > at(21));
    }

    #[test]
    fn small_leaps_add_up_unless_they_are_only_drift() {
        let mut clock = Clock::new(Now { moment: at(0), unix_ms: 0 }, 0, NEVER);
        for second in 1..1000 {
            clock.advance(at(second));
            clock.hear(ClusterTime(second * 1060));
        }
        assert_eq!(clock.back_at(), at(0));
        for _ in 0..40 {
            clock.hear(ClusterTime(clock.time().0 + 300));
        }
        assert_eq!(clock.back_at(), at(999));
    }

    #[test]
    fn a_node_that_started_ahead_of_the_others_may_have_been_away() {
        for (peer_leapt_to, back_at) in [(None, at(0)), (Some(500), at(0)), (Some(900_100), at(1))] {
            let mut clock = Clock::new(Now { moment: at(1), unix_ms: 900_000 }, 0, NEVER);
            clock.hear_answer(Some(ClusterTime(400)), None);
            clock.hear_answer(Some(ClusterTime(900_200)), peer_leapt_to.map(ClusterTime));
            assert_eq!(clock.back_at(), back_at);
        }
    }

    /// Of a node that starts at 900 s, and has two peers. Each pong is a peer's name and its time in seconds.
    fn time_after(pongs: &[(&str, Option<u64>)]) -> ClusterTime {
        let mut clock = Clock::new(Now { moment: at(0), unix_ms: 900_000 }, 0, NEVER);
        for &(name, seconds) in pongs {
            let time = seconds.map(|seconds| ClusterTime(seconds * 1000));
            if clock.disputes(time) {
                clock.hear_disputed(NodeId::of(name), time.unwrap(), ["a", "b"].into_iter().map(NodeId::of));
            }
        }
        clock.advance(at(3));
        assert!(clock.is_settled() && clock.rising_time() == ClusterTime(903_000));
        clock.time()
    }

    #[test]
    fn a_start_goes_back_only_if_every_peer_is_far_behind_and_only_to_the_latest() {
        assert_eq!(time_after(&[("a", Some(500)), ("b", Some(100))]), ClusterTime(503_000));
        for other in [("a", Some(100)), ("b", None), ("b", Some(895))] {
            assert_eq!(time_after(&[("a", Some(100)), other]), ClusterTime(903_000));
        }
    }

    #[test]
    fn the_time_outlives_a_restart_after_the_time_of_day_was_set_back() {
        let mut clock = Clock::new(Now { moment: at(0), unix_ms: 900_000 }, 0, NEVER);
        assert!(!clock.has_lead_leapt(900_000) && clock.has_lead_leapt(100_000));
        let lead_ms = clock.lead_ms(100_000);
        assert_eq!(Clock::new(Now { moment: at(0), unix_ms: 160_000 }, lead_ms, NEVER).time(), ClusterTime(960_000));
    }

    #[test]
    fn only_a_clock_that_is_far_behind_the_noted_time_gives_a_head_start() {
        let start = |unix_ms| Clock::new(Now { moment: at(0), unix_ms }, 0, ClusterTime(500_000)).time().0;
        assert_eq!([200_000, 495_000, 501_000].map(start), [525_000, 500_000, 501_000]);
    }

    #[test]
    fn a_start_neither_begins_before_the_noted_time_nor_goes_back_beyond_it() {
        let noted = ClusterTime(500_000);
        for unix_ms in [200_000, 900_000] {
            let (mut clock, peer) = (Clock::new(Now { moment: at(0), unix_ms }, 0, noted), NodeId::of("a"));
            assert!(clock.disputes(Some(ClusterTime(100_000))) && clock.take_note().is_none());
            clock.hear_disputed(peer, ClusterTime(100_000), [peer].into_iter());
            assert_eq!(clock.settled_time(), Some(noted));
        }
    }
}
