//! The time of day by which things expire. Most clocks share one source, so they can all leap together, and would expire everything.
//!
//! Invariant: it is never ahead of most clocks, and follows no leap of theirs until an admin accepts that.
//!
//! Each node keeps it going by its monotonic clock, and takes over any peer's that has been kept for longer. So a node that has
//! been down or paused learns of a leap from those that saw it.

use super::time_of_day::DATING_SLACK_MS;
use oncekv_types::Moment;
use oncekv_wire::TrustedTime;
use std::{ops::RangeInclusive, time::Duration};

/// No two clocks have the same pace. So it makes up a lag of up to this, at this fraction of the time that passes.
const MOST_DRIFT_MS: u64 = 30_000;
const DRIFT_DIVISOR: u64 = 8;
/// No clock can be checked while all nodes are down. They are believed for this long.
const LONGEST_GAP_MS: u64 = 3_600_000;
/// An idle node makes no checkpoint by itself, and the time since its last would pass for a gap.
const SAVE_EVERY: Duration = Duration::from_secs(600);
/// An accepted time counts as kept for this much longer, so that all nodes take it over.
const ACCEPTED_MS: u64 = 1 << 40;

pub struct Calendar {
    /// What the last run left. It counts only if no peer has a later one.
    saved: Option<TrustedTime>,
    /// `None` until most clocks have agreed, or a peer has told of it.
    kept: Option<(Moment, TrustedTime)>,
    /// What most clocks showed at the last comparison, if they could be read.
    clocks: Option<RangeInclusive<u64>>,
    compared_at: Moment,
    /// How far it was behind them, at the last comparison that could tell.
    lag_ms: u64,
    /// When it last asked to be saved, and its lag then.
    last_save: (Moment, u64),
}

impl Calendar {
    pub(super) fn new(saved: Option<(TrustedTime, u64)>) -> Self {
        let (saved, lag_ms) = saved.unzip();
        Self {
            saved,
            kept: None,
            clocks: None,
            compared_at: Moment::default(),
            lag_ms: lag_ms.unwrap_or(0),
            last_save: (Moment::default(), lag_ms.unwrap_or(0)),
        }
    }

    /// For [`Self::new`].
    pub(super) fn to_save(&self, now: Moment) -> Option<(TrustedTime, u64)> {
        Some((self.trusted(now)?, self.lag_ms))
    }

    /// What it tells peers. It was not kept during a pause, which the monotonic clock may have counted wrongly.
    pub(super) fn trusted(&self, now: Moment) -> Option<TrustedTime> {
        let (at, TrustedTime { unix_ms, kept_ms }) = self.kept?;
        let passed_ms = (now - at).as_millis() as u64;
        Some(TrustedTime {
            unix_ms: unix_ms + passed_ms,
            kept_ms: kept_ms + if passed_ms < DATING_SLACK_MS { passed_ms } else { 0 },
        })
    }

    pub(super) fn hear(&mut self, now: Moment, theirs: TrustedTime) {
        if self.trusted(now).or(self.saved).is_none_or(|own| own.kept_ms < theirs.kept_ms) {
            self.kept = Some((now, theirs));
        }
    }

    /// Call it each second. Returns whether it should be saved.
    pub(super) fn compare(&mut self, now: Moment, clocks: Option<RangeInclusive<u64>>) -> bool {
        let passed_ms = (now - std::mem::replace(&mut self.compared_at, now)).as_millis() as u64;
        (self.kept, self.clocks) = (self.trusted(now).map(|time| (now, time)), clocks);
        let Some((least, most)) = self.clocks.clone().map(RangeInclusive::into_inner) else { return false };
        let Some(mut time) = self.trusted(now).or_else(|| Some(self.resume(self.agreed_unix_ms()?))) else {
            return false;
        };
        let lag_ms = least.saturating_sub(time.unix_ms);
        if lag_ms <= MOST_DRIFT_MS {
            time.unix_ms = most.min(time.unix_ms + lag_ms.min(passed_ms / DRIFT_DIVISOR));
        } else if self.lag_ms <= MOST_DRIFT_MS {
            let seconds = lag_ms / 1000;
            tracing::warn!(
                seconds,
                "most clocks have leapt ahead, so things expire that much later, until `oncekv rule accept-clocks`"
            );
        }
        (self.kept, self.lag_ms) = (Some((now, time)), lag_ms);
        let is_due = now - self.last_save.0 >= SAVE_EVERY || self.last_save.1.abs_diff(lag_ms) > DATING_SLACK_MS;
        if is_due {
            self.last_save = (now, lag_ms);
        }
        is_due
    }

    /// For the first nodes to start. A leap that was doubted before they stopped stays so.
    fn resume(&self, today_unix_ms: u64) -> TrustedTime {
        let unix_ms = today_unix_ms.saturating_sub(self.lag_ms);
        let saved = self.saved.unwrap_or(TrustedTime { unix_ms, kept_ms: 0 });
        let is_credible = (saved.unix_ms..=saved.unix_ms + LONGEST_GAP_MS).contains(&unix_ms);
        if is_credible { TrustedTime { unix_ms, ..saved } } else { saved }
    }

    fn agreed_unix_ms(&self) -> Option<u64> {
        self.clocks.as_ref().filter(|it| it.end().saturating_sub(*it.start()) <= MOST_DRIFT_MS).map(|it| *it.start())
    }

    /// An admin says that the clocks are right. `None` unless most of them agree.
    pub fn accept(&mut self) -> Option<()> {
        let time = TrustedTime { unix_ms: self.agreed_unix_ms()?, kept_ms: self.kept?.1.kept_ms + ACCEPTED_MS };
        (self.kept, self.lag_ms) = (Some((self.compared_at, time)), 0);
        Some(())
    }

    /// How far the clocks have leapt, unless an admin has accepted that.
    pub fn lag_seconds(&self) -> Option<u64> {
        (self.clocks.is_some() && self.lag_ms > MOST_DRIFT_MS).then_some(self.lag_ms / 1000)
    }

    /// By most clocks, whatever was dated so is past.
    pub fn past_unix_ms(&self) -> Option<u64> {
        self.clocks.as_ref()?.start().checked_sub(DATING_SLACK_MS)
    }

    /// The same, without their leaps. Whatever is due by this may be deleted.
    pub fn due_unix_ms(&self) -> Option<u64> {
        self.past_unix_ms().min(self.kept?.1.unix_ms.checked_sub(DATING_SLACK_MS))
    }
}
