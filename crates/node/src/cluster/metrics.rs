//! Gathers the node's own figures from their owners.

use super::{delays::Stopwatch, start::Start};
use crate::{
    cx::Cx,
    env::{Env, revived_rules},
    recovery::{CatchUp, Fills, ValueRepair},
    replicas::{Replica, Replicas, lost_receipts, tick::Elections},
    scans::Parts,
    task::{Served, Shared},
};
use oncekv_replication::Surroundings;
use oncekv_service::{FrontEndMetrics, NodeMetrics};
use oncekv_types::{Key, RangeId, Span};
use std::{sync::Arc, time::Duration};

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Each takes a read of the index, and a place in every report.
const MOST_RANGES_NAMED: usize = 64;

pub struct Metrics {
    cx: Cx,
    catch_up: Arc<CatchUp>,
    fills: Arc<Fills>,
    repair: Arc<ValueRepair>,
    parts: Arc<Parts>,
    elections: Shared<Elections>,
    front_ends: Shared<FrontEndMetrics>,
    stopwatch: Shared<Stopwatch>,
    start: Shared<Start>,
    /// As of the last probe.
    lacking: Shared<Option<Vec<RangeId>>>,
}

impl Metrics {
    pub fn new(cx: Cx, catch_up: Arc<CatchUp>, fills: Arc<Fills>, repair: Arc<ValueRepair>, parts: Arc<Parts>) -> Self {
        Self {
            cx,
            catch_up,
            fills,
            repair,
            parts,
            elections: Shared::default(),
            front_ends: Shared::default(),
            stopwatch: Shared::default(),
            start: Shared::default(),
            lacking: Shared::new(Some(Vec::new())),
        }
    }

    pub fn count(&self, more: Elections) {
        self.elections.with(|total| {
            total.stood += more.stood;
            total.failovers += more.failovers;
        });
    }

    pub fn set_front_ends(&self, figures: FrontEndMetrics) {
        self.front_ends.with(|last| *last = figures);
    }

    pub fn time<T>(&self, note: impl FnOnce(&mut Stopwatch) -> T) -> T {
        self.stopwatch.with(note)
    }

    /// From its end on, the figures show whatever was wrong here before this call, or else that a check is overdue.
    pub async fn probe(&self) -> Served<()> {
        let number = self.cx.env(|env| env.store.request_probe());
        while self.cx.env(|env| env.store.probed() < number && !env.store.is_probe_overdue()) {
            self.cx.sleep_exactly(LOOK_EVERY).await;
        }
        let lacking = self.cx.with(|replicas, env| ranges_lacking_values(replicas, env))?;
        self.lacking.with(|last| *last = lacking);
        Ok(())
    }

    pub fn gather(&self) -> NodeMetrics {
        let elections = self.elections.with(|total| *total);
        let mut front_ends = self.front_ends.with(|last| last.clone());
        self.cx.with(|replicas, env| {
            let count = |counts: fn(&Replica) -> bool| replicas.iter().filter(|it| counts(it)).count() as u64;
            let placement_leader = env.routes.find(&Key::default()).and_then(|route| route.leader);
            let reaches_a_leader = match replicas.iter().len() {
                0 => placement_leader.is_some_and(|leader| env.peers.is_up(leader)),
                _ => replicas.iter().any(|replica| replica.group().has_able_leader(&env.peers)),
            };
            let open_batch = env.store.waiting_since().map(|since| env.now.moment - since).unwrap_or_default();
            let led = replicas.iter().filter(|replica| replica.group().is_leader());
            let with_caveat = led.filter(|replica| lost_receipts::has_caveat(env, replica.range())).count() as u64;
            front_ends.leaving = front_ends.leaving.or(env.peers.own().stopping.then_some(true));
            let unreadable = self.repair.unreadable_values() + self.fills.unreadable_values(replicas);
            let is_held =
                |it: &Replica| it.group().is_leader() && revived_rules::is_undone(it.stamps().rules, env) == Some(true);
            let lacking = self.lacking.with(|last| last.clone());
            let lacks_values = env.store.lacks_values() && lacking.as_ref().is_none_or(|ranges| !ranges.is_empty());
            NodeMetrics {
                ready: reaches_a_leader && !env.peers.own().stopping,
                is_catching_up: self.start.with(|start| start.is_catching_up(replicas, env, reaches_a_leader)),
                backlogged: env.peers.own().backlogged,
                replicas: count(|_| true),
                replicas_recovering: count(|replica| !replica.standing().takes_entries() || replica.group().has_gap()),
                leaders: count(|replica| replica.group().is_leader()),
                elections_total: elections.stood,
                failovers_total: elections.failovers,
                catch_up_bytes_total: self.catch_up.listed_bytes() + self.repair.fetched_bytes(),
                open_scans: self.parts.count(),
                release: env.settings.release.clone(),
                formats: env.formats.stored(),
                front_ends,
                waited_us_total: Some(env.waits.microseconds_by_name()),
                delays: Some(self.stopwatch.with(|watch| watch.read(open_batch))),
                client_bytes_total: Some(replicas.client_bytes()),
                has_lost_keys: Some(env.store.keeps_unlisted()),
                unreadable_values: Some(unreadable).filter(|&count| count > 0),
                ranges_with_lost_outcomes: Some(with_caveat).filter(|&count| count > 0),
                names_no_peer: env.settings.names_no_peer.then_some(true),
                expiry_lag_seconds: env
                    .calendar
                    .lag_seconds()
                    .filter(|_| replicas.iter().any(|own| crate::writes::rules::has_deadlines(own, env))),
                has_unconfirmed_rules: revived_rules::may_be_unconfirmed(env).then_some(true),
                has_undone_rules: replicas.iter().any(is_held).then_some(true),
                has_disputed_clocks: (replicas.iter().filter(|own| own.group().is_leader()))
                    .any(|own| env.clocks([own.range()].into_iter()).are_disputed())
                    .then_some(true),
                apart_from: env.peers.apart_from(),
                clock_error_seconds: Some(env.clock_error_seconds()).filter(|&seconds| seconds != 0),
                lossy_links: env.peers.lossy_links(),
                lacks_values: lacks_values.then_some(true),
                lacks_values_only_in: lacking.filter(|_| lacks_values),
                disk: env.store.metrics(),
            }
        })
    }
}

/// `None` if it may lack some of any range. Leaders hear of that late, and never say it of themselves.
fn ranges_lacking_values(replicas: &Replicas, env: &Env) -> oncekv_storage::Result<Option<Vec<RangeId>>> {
    let (mut rest, mut lacking) = (Span::all(), Vec::new());
    while !rest.is_empty()
        && let Some(key) = env.store.needing_repair(&rest, 1)?.pop()
    {
        let own = replicas.owner(&key).map(Replica::range);
        lacking.extend(own.filter(|range| range.full_voters().any(|node| node == env.id)).map(|range| range.id));
        if lacking.len() > MOST_RANGES_NAMED {
            return Ok(None);
        }
        let range = own.or(env.routes.find(&key).map(|route| &route.range));
        rest.start = range.map_or(key.successor(), |range| range.span.end.clone());
    }
    Ok((env.store.unlisted_bytes() == 0).then_some(lacking))
}
