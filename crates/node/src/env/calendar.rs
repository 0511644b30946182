//! The time of day by which things expire. Most clocks share one source, so they can all leap together, and would expire everything.
//!
//! Invariant: it is never ahead of most clocks, and follows no leap of theirs until an admin accepts that.
//!
//! Each node keeps it going by its monotonic clock, and takes over any peer's that has been kept for longer. So a node that has
//! been down or paused learns of a leap from those that saw it. While all nodes are down, only a machine's uptime keeps it going.
//!
//! Its lag protects what slow clocks have dated. So an outage is made up for only as far as the clocks have been ahead ever since.

#[cfg(test)]
mod tests;

use super::time_of_day::DATING_SLACK_MS;
use crate::MachineTime;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::Moment;
use oncekv_wire::{LagCauses, TrustedTime};
use std::{ops::RangeInclusive, time::Duration};

/// No two clocks have the same pace. So it makes up a lag of up to this, at this fraction of the time that passes.
/// [`DATING_SLACK_MS`] covers a leap that is so small.
const MOST_DRIFT_MS: u64 = 1000;
const DRIFT_DIVISOR: u64 = 8;
/// Clocks that are no further apart agree, and with no greater lag things still go within a minute of their time.
const NEAR_MS: u64 = 30_000;
/// An idle node makes no checkpoint by itself, and a power cut of all loses the time since its last.
const SAVE_EVERY: Duration = Duration::from_secs(600);
/// An accepted time counts as kept for this much longer, so that all nodes take it over.
const ACCEPTED_MS: u64 = 1 << 40;

/// So does one that has gone by slow clocks. Deadlines may count from those, and a node that was cut off has not seen that.
const SET_BACK_MS: u64 = 1 << 32;
/// One that has missed a reboot counts as kept for this much less, so that any which has measured the outage wins.
const REBOOTED_MS: u64 = 86_400_000;
/// Leaves room for that.
const FIRST_KEPT_MS: u64 = 1 << 40;

/// What a checkpoint or the log has of it.
#[derive(Clone, Copy, Debug, Encode, Decode, CborLen)]
pub struct SavedCalendar {
    #[n(0)]
    time: TrustedTime,
    #[n(2)]
    at: Option<MachineTime>,
    /// If that is ahead of `time`.
    #[n(3)]
    latest_date_unix_ms: Option<u64>,
}

impl SavedCalendar {
    /// Of one from a checkpoint and one from the log.
    pub fn or_later(self, other: Self) -> Self {
        let latest_date_unix_ms = Some(self.latest_date_unix_ms().max(other.latest_date_unix_ms()));
        Self { latest_date_unix_ms, ..std::cmp::max_by_key(self, other, |it| it.time.kept_ms) }
    }

    fn latest_date_unix_ms(self) -> u64 {
        self.latest_date_unix_ms.unwrap_or(self.time.unix_ms)
    }
}

pub struct Calendar {
    /// At this run's first moment.
    began: Option<MachineTime>,
    /// `None` until most clocks have agreed, or a peer has told of it.
    kept: Option<(Moment, TrustedTime)>,
    /// What most clocks showed at the last comparison, if they could be read.
    clocks: Option<RangeInclusive<u64>>,
    compared_at: Moment,
    /// How far it was behind them, at the last comparison that could tell.
    lag_ms: u64,
    /// How far it has followed them back, less its steps forward, since that last counted.
    set_back_ms: u64,
    has_compared: bool,
    has_heard: bool,
    /// Of the time that the disk has, or will have before the next entry.
    noted_kept_ms: u64,
    /// Of the values that this node has stored, but for dates that clients gave.
    latest_date_unix_ms: u64,
    /// When it last asked to be saved, and what it showed then.
    last_save: Option<(Moment, TrustedTime)>,
}

impl Calendar {
    pub(super) fn new(saved: Option<SavedCalendar>, began: Option<MachineTime>) -> Self {
        let gap_ms = saved.and_then(|saved| began?.ms_since(saved.at?));
        let kept = saved.map(|SavedCalendar { time, .. }| {
            let resumed = match gap_ms {
                Some(gap_ms) => TrustedTime { unix_ms: time.unix_ms + gap_ms, ..time },
                None => {
                    TrustedTime { kept_ms: time.kept_ms.saturating_sub(REBOOTED_MS), has_missed_outage: true, ..time }
                }
            };
            (Moment::default(), resumed)
        });
        let latest_date_unix_ms = saved.map_or(0, SavedCalendar::latest_date_unix_ms);
        Self {
            began,
            latest_date_unix_ms,
            kept,
            clocks: None,
            compared_at: Moment::default(),
            lag_ms: 0,
            set_back_ms: 0,
            has_compared: false,
            has_heard: false,
            noted_kept_ms: kept.map_or(FIRST_KEPT_MS, |(_, time)| time.kept_ms),
            last_save: kept,
        }
    }

    /// For [`Self::new`].
    pub(super) fn to_save(&self, now: Moment) -> Option<SavedCalendar> {
        let time = self.trusted(now)?;
        Some(SavedCalendar {
            time,
            at: self.began.map(|began| began.after(now.0)),
            latest_date_unix_ms: Some(self.latest_date_unix_ms).filter(|&date| date > time.unix_ms),
        })
    }

    /// What the log needs before its next entry, whose deadline may count from slow clocks. A checkpoint may come too late.
    pub fn take_note(&mut self, now: Moment, date_unix_ms: u64) -> Option<SavedCalendar> {
        let (at, time) = self.kept.as_mut()?;
        let passed_ms = (now - *at).as_millis() as u64;
        // A lone rebooted node may get an entry before any pong, and must not set back those that ran on.
        if self.has_heard || self.clocks.is_some() {
            allow_for(time, date_unix_ms.saturating_sub(time.unix_ms + passed_ms), passed_ms);
        }
        self.noted_kept_ms = Some(time.kept_ms).filter(|&kept_ms| kept_ms > self.noted_kept_ms + SET_BACK_MS / 2)?;
        self.to_save(now)
    }

    pub fn note_date(&mut self, unix_ms: u64) {
        self.latest_date_unix_ms = self.latest_date_unix_ms.max(unix_ms);
    }

    pub(super) fn latest_date_unix_ms(&self) -> u64 {
        self.latest_date_unix_ms
    }

    /// What it tells peers. It was not kept during a pause, which the monotonic clock may have counted wrongly.
    pub(super) fn trusted(&self, now: Moment) -> Option<TrustedTime> {
        let (at, time @ TrustedTime { unix_ms, kept_ms, .. }) = self.kept?;
        let passed_ms = (now - at).as_millis() as u64;
        Some(TrustedTime {
            unix_ms: unix_ms + passed_ms,
            kept_ms: kept_ms + if passed_ms < DATING_SLACK_MS { passed_ms } else { 0 },
            ..time
        })
    }

    pub(super) fn hear(&mut self, now: Moment, theirs: TrustedTime) {
        let own = self.trusted(now);
        if let Some(time) = own.and_then(|own| made_up_by(own, theirs).or(made_up_by(theirs, own))) {
            self.kept = Some((now, time));
        } else if own.is_none_or(|own| own.kept_ms < theirs.kept_ms) {
            self.note_step_forward(own.map_or(0, |own| theirs.unix_ms.saturating_sub(own.unix_ms)));
            self.kept = Some((now, theirs));
        }
        self.has_heard = true;
    }

    /// Nodes that read different clocks draw it to and fro. Only what it has lost in all shows that clocks are slow.
    fn note_step_forward(&mut self, step_ms: u64) {
        self.set_back_ms = self.set_back_ms.saturating_sub(step_ms);
    }

    /// Call it each second.
    pub(super) fn compare(&mut self, now: Moment, clocks: Option<RangeInclusive<u64>>) {
        let passed_ms = (now - std::mem::replace(&mut self.compared_at, now)).as_millis() as u64;
        (self.kept, self.clocks) = (self.trusted(now).map(|time| (now, time)), clocks);
        let Some((least, most)) = self.clocks.clone().map(RangeInclusive::into_inner) else { return };
        let first =
            || Some(TrustedTime { unix_ms: self.agreed_unix_ms()?, kept_ms: FIRST_KEPT_MS, ..TrustedTime::default() });
        let Some(mut time) = self.trusted(now).or_else(first) else { return };
        let lag_ms = least.saturating_sub(time.unix_ms);
        // After a pause, its own clock is the likelier to be wrong.
        self.set_back_ms += if passed_ms < DATING_SLACK_MS { time.unix_ms.saturating_sub(most) } else { 0 };
        let has_leapt = std::mem::replace(&mut self.has_compared, true) && lag_ms > self.lag_ms + MOST_DRIFT_MS;
        let has_gone_back = self.set_back_ms > MOST_DRIFT_MS;
        self.set_back_ms = if has_gone_back { 0 } else { self.set_back_ms };
        if (has_gone_back || has_leapt) && !time.has_missed_outage {
            (time.kept_ms, time.lag.missed_ms) = (time.kept_ms + SET_BACK_MS, 0);
        }
        observe(&mut time, least..=most, passed_ms);
        if lag_ms <= MOST_DRIFT_MS {
            let made_up_ms = lag_ms.min(passed_ms / DRIFT_DIVISOR);
            time.unix_ms += made_up_ms;
            self.note_step_forward(made_up_ms);
            // Or its steps back and forth would add up.
            time.lag.leap_ms -= if time.lag.has_rebooted { 0 } else { made_up_ms };
        } else if self.lag_ms <= NEAR_MS && lag_ms > NEAR_MS {
            let seconds = lag_ms / 1000;
            tracing::warn!(
                seconds,
                "most clocks have leapt ahead, or all machines were off, so things expire that much later, until `oncekv rule accept-clocks`"
            );
        }
        (self.kept, self.lag_ms) = (Some((now, time)), lag_ms);
    }

    /// Call it after a comparison, and save it if it says so.
    pub(super) fn take_need_to_save(&mut self) -> bool {
        let Some((now, time)) = self.kept else { return false };
        let is_due = self.last_save.is_none_or(|(at, saved)| {
            now - at >= SAVE_EVERY
                || time.unix_ms.abs_diff(saved.unix_ms + (now - at).as_millis() as u64) > MOST_DRIFT_MS
                || time.kept_ms > saved.kept_ms + SET_BACK_MS / 2
        });
        if is_due {
            self.last_save = self.kept;
        }
        is_due
    }

    fn agreed_unix_ms(&self) -> Option<u64> {
        self.clocks.as_ref().filter(|it| it.end().saturating_sub(*it.start()) <= NEAR_MS).map(|it| *it.start())
    }

    /// An admin says that the clocks are right. `None` unless most of them agree.
    ///
    /// If they have leapt, they were slow before. To follow that too expires early what they dated then. A second reboot may hide a leap.
    pub fn accept(&mut self, follows_leap: bool) -> Option<()> {
        let (clocks_unix_ms, (_, mut old)) = (self.agreed_unix_ms()?, self.kept?);
        let lag_ms = clocks_unix_ms.saturating_sub(old.unix_ms);
        // It may have come from a peer since the last comparison.
        allow_for(&mut old, lag_ms, 0);
        let left_ms = if follows_leap { 0 } else { lag_ms - old.lag.outage_ms };
        let lag = LagCauses { leap_ms: left_ms, ..LagCauses::default() };
        let time = TrustedTime {
            unix_ms: clocks_unix_ms - left_ms,
            kept_ms: old.kept_ms + ACCEPTED_MS,
            has_missed_outage: false,
            lag,
        };
        (self.kept, self.lag_ms) = (Some((self.compared_at, time)), left_ms);
        Some(())
    }

    /// How far the clocks have leapt, unless an admin has accepted that.
    pub fn lag_seconds(&self) -> Option<u64> {
        (self.clocks.is_some() && self.lag_ms > NEAR_MS).then_some(self.lag_ms / 1000)
    }

    /// What it will show of this moment, should an admin accept the outages that it has missed. `None` until it has seen most clocks.
    pub fn latest_unix_ms(&self, now: Moment) -> Option<u64> {
        let TrustedTime { unix_ms, lag, has_missed_outage, .. } = self.trusted(now)?;
        (self.clocks.is_some() && !has_missed_outage).then(|| unix_ms + lag.outage_ms.max(lag.missed_ms))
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

/// Takes in what most clocks show, and follows them back. It last did so `passed_ms` ago.
fn observe(time: &mut TrustedTime, clocks: RangeInclusive<u64>, passed_ms: u64) {
    let (lag_ms, back_ms) = (clocks.start().saturating_sub(time.unix_ms), time.unix_ms.saturating_sub(*clocks.end()));
    allow_for(time, lag_ms, passed_ms);
    time.unix_ms -= back_ms;
    if !time.lag.has_rebooted {
        time.lag.leap_ms = lag_ms.max(time.lag.leap_ms + back_ms);
    }
}

/// Something may be dated only `lag_ms` ahead of it, and so it can make up no more than that.
fn allow_for(time: &mut TrustedTime, lag_ms: u64, passed_ms: u64) {
    let (old, outage_ms) = (time.lag, lag_ms.saturating_sub(time.lag.leap_ms));
    // Clocks that have missed an outage, as it has, are slow though they were never behind it.
    let is_new = std::mem::take(&mut time.has_missed_outage);
    let lag = &mut time.lag;
    lag.outage_ms = if is_new && !old.has_rebooted { outage_ms } else { outage_ms.min(old.outage_ms) };
    lag.missed_ms = if is_new { lag_ms } else { lag_ms.min(old.missed_ms) };
    lag.has_rebooted |= is_new;
    let fall_ms = old.outage_ms.saturating_sub(lag.outage_ms).max(old.missed_ms.saturating_sub(lag.missed_ms));
    if is_new || (fall_ms > DATING_SLACK_MS && passed_ms < DATING_SLACK_MS) {
        time.kept_ms += SET_BACK_MS;
        lag.missed_ms = if is_new { lag_ms } else { 0 };
    }
}

/// What `witness` would be had it seen the clocks after the others' reboot, if it has run through that and missed nothing else.
fn made_up_by(mut witness: TrustedTime, rebooted: TrustedTime) -> Option<TrustedTime> {
    let clocks_unix_ms = rebooted.unix_ms + rebooted.lag.missed_ms;
    let has_missed_one_event = (rebooted.kept_ms.checked_sub(witness.kept_ms)? + SET_BACK_MS / 2) / SET_BACK_MS == 1;
    let is_later = witness.unix_ms.min(clocks_unix_ms) > rebooted.unix_ms + MOST_DRIFT_MS;
    (has_missed_one_event && is_later && !witness.has_missed_outage && !rebooted.has_missed_outage).then(|| {
        observe(&mut witness, clocks_unix_ms..=clocks_unix_ms, 0);
        // Any news of the clocks still outranks it.
        TrustedTime {
            kept_ms: rebooted.kept_ms + REBOOTED_MS,
            lag: LagCauses { missed_ms: 0, ..witness.lag },
            ..witness
        }
    })
}
