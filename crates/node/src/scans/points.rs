//! Sees to it that a scan's [`Point`] lasts for `changes.keep`, and that a scan since it repeats little.
//!
//! An idle range's stamp falls behind the others'. Its part of a point would then be lost once it merges with a range whose
//! horizon is later. And in a point that is too large, its stamp would stand for its neighbours' too. So it first logs an entry.
//! If it can't just then, it has still passed the tombstones that will [expire](crate::upkeep) within the point's life.

use crate::{
    Settings,
    cx::Cx,
    env::Env,
    replicas::{Fate, Replica, Replicas},
    task::{Fail, Served, survive},
};
use futures_util::future::join_all;
use oncekv_placement::rescue::era;
use oncekv_replication::Command;
use oncekv_types::{ClusterTime, Moment, Point, RangeStamps, Skips, Span, Stamp, timeouts::LONGEST_PAUSE};
use oncekv_wire::Op;
use std::{collections::BTreeSet, time::Duration};

/// A scan goes on without, since reads must work where no write does.
const RAISE_WITHIN: Duration = Duration::from_millis(500);
/// It tries for longer if its point would be gone at once.
pub const BEGIN_WITHIN: Duration = Duration::from_secs(3);
pub const AGAIN_AFTER: Duration = Duration::from_millis(100);

/// How far a new point's stamps may be behind the cluster's time. Tombstones are kept for at least that much longer.
fn point_lag(settings: &Settings) -> Duration {
    Duration::from_secs(60).min(settings.keep_changes / 16)
}

impl Env {
    /// When the cluster began to run again, if all its nodes may have been down since a range gave this stamp.
    pub fn resumed_after(&self, stamp: Stamp) -> Option<ClusterTime> {
        Some(self.resumed()).filter(|&resumed| stamp < Stamp::at(resumed))
    }
}

/// In key order, the ranges that make up these spans, which replicas here own.
pub fn stamps_within(replicas: &Replicas, env: &Env, spans: &[Span]) -> Vec<RangeStamps> {
    let within = |span| {
        replicas
            .owners_within(span)
            .map(move |range| stamps_of(replicas.get(range.id).expect("it owns keys"), env, span))
    };
    let mut ranges = Vec::from_iter(spans.iter().rev().flat_map(within));
    ranges.reverse();
    ranges
}

fn stamps_of(replica: &Replica, env: &Env, span: &Span) -> RangeStamps {
    let (range, stamps) = (replica.range(), replica.stamps());
    let horizon = stamps.covers_format_4.then(|| stamps.horizon_in(&range.span.intersection(span)));
    let (era, has_kept) = (era(range.generation), stamps.has_kept.then_some(true));
    // A stamp above the last proves nothing by itself: a read doesn't wait for entries that change no key.
    let coming = env.resumed_after(stamps.last).map(|resumed| Skips::between(stamps.last, Stamp::at(resumed)));
    let skips = coming.into_iter().fold(stamps.skips, Skips::and);
    // Its leader may have applied the entry that ends that skip. No node is far behind the time of an entry that it has.
    let may_have_ended = coming.is_some() && replica.group().applied() < replica.group().last();
    let latest = Stamp::at(ClusterTime(env.clock.time().0 + LONGEST_PAUSE.as_millis() as u64));
    // Or the skip may begin later, after entries from before the restart that it has yet to get.
    let may_lack_entries = coming.is_some() && replica.group().applied().term < replica.group().term();
    let hidden_skip_end = match may_have_ended {
        true => latest,
        false if may_lack_entries => Stamp(stamps.last.0 + 1),
        false => stamps.dropped_skip_end,
    };
    RangeStamps {
        span: range.span.intersection(span),
        last: stamps.last,
        horizon,
        era,
        has_kept,
        hidden_skip_end,
        skips,
        history_horizon: Some(stamps.history_horizon()),
        fence: Some(stamps.mirror_fence),
    }
}

fn is_behind(range: &RangeStamps, least: Stamp) -> bool {
    range.last < least || range.horizon.is_none()
}

/// The stamp that each of these ranges should have, for a point to be made of them.
fn least_stamp(env: &Env, ranges: &[RangeStamps], is_followed: bool) -> Stamp {
    let recent = Stamp::at(ClusterTime(env.clock.time().0.saturating_sub(point_lag(&env.settings).as_millis() as u64)));
    // A point names only the skips that are stored. And the greatest stamp of a fitted one must be none that a range is about to skip.
    let recent = env.resumed_after(recent).map_or(recent, Stamp::at);
    if Point::exact(ranges).fits() {
        return recent;
    }
    // Any range's stamp may come to stand for all. A reader that waits must not be woken by a change that it has.
    let needed = |range: &RangeStamps| if is_followed { range.last } else { range.horizon.unwrap_or_default() };
    ranges.iter().map(needed).fold(recent, Stamp::max)
}

/// They don't if one has no stamps yet, or has to lend its stamp to a neighbour whose horizon a purge has raised beyond that.
pub fn give_usable_point(ranges: &[RangeStamps]) -> bool {
    Point::exact(ranges).fitted().has_tombstones_in(ranges)
}

/// Has the ranges that are behind log an entry. Returns whether any did, so that a new snapshot would give a better point.
pub async fn bring_up(cx: &Cx, span: &Span, ranges: &[RangeStamps], is_followed: bool, began: Moment) -> Served<bool> {
    if give_usable_point(ranges) {
        return Ok(ask_leaders(cx, span, ranges, is_followed, cx.now() + RAISE_WITHIN).await?.contains(&true));
    }
    let deadline = began + BEGIN_WITHIN;
    loop {
        let logged = ask_leaders(cx, span, ranges, is_followed, deadline).await?;
        if (logged.contains(&true) && !logged.contains(&false)) || cx.now() + AGAIN_AFTER >= deadline {
            return Ok(logged.contains(&true));
        }
        cx.sleep(AGAIN_AFTER).await;
    }
}

/// Says of each leader that it asks whether its ranges have logged their entries.
async fn ask_leaders(
    cx: &Cx,
    span: &Span,
    ranges: &[RangeStamps],
    is_followed: bool,
    deadline: Moment,
) -> Served<Vec<bool>> {
    let (least, leaders) = cx.env(|env| {
        let least = least_stamp(env, ranges, is_followed);
        let behind = ranges.iter().filter(|range| is_behind(range, least));
        (least, BTreeSet::from_iter(behind.filter_map(|range| env.routes.find(&range.span.start)?.leader)))
    });
    let ask = |node| cx.call(node, Op::RaiseStamps { span: span.clone(), least }, deadline);
    let answers = join_all(leaders.into_iter().map(ask)).await;
    answers.into_iter().map(|answer| Ok(survive(answer)?.is_some())).collect()
}

/// The leader's part in that.
pub async fn raise_stamps(cx: &Cx, span: Span, least: Stamp) -> Served<()> {
    // The stamp may be that of a leader whose clock is a little ahead of this one's.
    let ahead_ms = cx.env(|env| least.reached_at().0.saturating_sub(env.clock.time().0));
    cx.sleep_exactly(Duration::from_millis(ahead_ms).min(RAISE_WITHIN / 4)).await;
    let fates = cx.with(|replicas, env| {
        let owners = replicas.owners_within(&span).filter_map(|range| replicas.serving(&range.span.start));
        let behind = Vec::from_iter(
            owners.filter(|own| own.group().is_leader() && is_behind(&stamps_of(own, env, &span), least)),
        );
        // What can't commit would pile up in the log, with an entry for each scan.
        let can_log = |own: &Replica| !own.is_stuck(env.now.moment) && own.majority_takes_entries(&env.peers);
        let ranges = Vec::from_iter(behind.into_iter().map(|own| can_log(own).then(|| own.range().id)));
        Vec::from_iter(ranges.into_iter().map(|range| Some(replicas.propose(env, range?, Command::Barrier)?.1)))
    });
    let fates = join_all(fates.into_iter().collect::<Option<Vec<_>>>().ok_or(Fail::Lost)?).await;
    fates.iter().all(|fate| *fate == Ok(Fate::Applied)).then_some(()).ok_or(Fail::Lost)
}
