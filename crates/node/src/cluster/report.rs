//! Tells placement what has changed here, and takes its routes and orders.

use super::metrics::Metrics;
use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replica, steer},
    routing::Router,
    task::{ANSWER_WITHIN, Fail, Served, Shared, survive},
};
use oncekv_placement::Reporter;
use oncekv_replication::Surroundings;
use oncekv_service::{NodeMetrics, RangeReport, Report, Request, Response};
use oncekv_types::{Key, Moment, NodeId, RangeId, Span};
use oncekv_wire::{Merge, Op, Reply};
use rand::seq::IteratorRandom;
use std::{sync::Arc, time::Duration};

const EVERY: Duration = Duration::from_secs(1);
/// Placement's wish for haste lapses unless its next answers repeat it.
const HURRY_FOR: Duration = Duration::from_secs(5);

pub struct Reports {
    cx: Cx,
    router: Arc<Router>,
    metrics: Arc<Metrics>,
    state: Shared<State>,
}

struct State {
    reporter: Reporter,
    due_now: bool,
    answered: bool,
    hurry_until: Moment,
    is_repair_paused: bool,
}

impl Reports {
    pub fn new(cx: Cx, router: Arc<Router>, metrics: Arc<Metrics>) -> Self {
        let reporter =
            cx.env(|env| Reporter::new(env.settings.info.clone(), env.peers.own().boot, env.peers.own().epoch));
        let state =
            State { reporter, due_now: true, answered: false, hurry_until: Moment::default(), is_repair_paused: false };
        Self { cx, router, metrics, state: Shared::new(state) }
    }

    pub fn report_soon(&self) {
        self.state.with(|state| state.due_now = true);
    }

    pub fn on_removed(&self, range: RangeId) {
        self.state.with(|state| state.reporter.drop_range(range));
        self.report_soon();
    }

    /// Whether placement has answered since this start.
    pub fn has_been_answered(&self) -> bool {
        self.state.with(|state| state.answered)
    }

    /// Whether placement wants copies to go unpaced.
    pub fn is_hurried(&self, now: Moment) -> bool {
        self.state.with(|state| now < state.hurry_until)
    }

    /// As placement has last said. Until it has answered, it may be.
    pub fn is_repair_paused(&self) -> bool {
        self.state.with(|state| state.is_repair_paused || !state.answered)
    }

    pub async fn report_forever(self: Arc<Self>) -> Served<()> {
        let (system, mut due) = (Key::default(), self.cx.now());
        loop {
            self.cx.tick().await;
            let urgent = self.state.with(|state| std::mem::take(&mut state.due_now) || state.reporter.is_behind());
            // Placement may be moving off this very node, and has to hear that the stop is clean.
            let is_stopping = self.cx.env(|env| env.peers.own().stopping);
            if urgent || is_stopping || self.cx.now() >= due {
                due = self.cx.now() + EVERY;
                let Some(lead) = survive(self.router.find_leader(&system, due).await)? else {
                    survive(self.meet_coordinator().await)?;
                    continue;
                };
                if survive(self.report_to(lead.node).await)?.is_none() {
                    survive(self.router.await_other_route(&system, lead, due).await)?;
                    self.report_soon();
                }
            }
        }
    }

    /// Addresses come from placement, but placement may have moved to a node that joined after this one last heard from
    /// it. Unless this one is registered, that node will never call.
    async fn meet_coordinator(&self) -> Served<()> {
        let question = self.cx.env(|env| {
            let stranger = env.routes.find(&Key::default())?.leader.filter(|&leader| !env.peers.knows(leader))?;
            let informants = env.peers.iter().map(|(node, _)| node).filter(|&node| env.peers.is_up(node));
            Some((stranger, informants.choose(&mut env.rng)?))
        });
        let Some((stranger, informant)) = question else { return Ok(()) };
        let reply = self.cx.call(informant, Op::Client(Request::Routes(Span::system())), self.cx.now() + EVERY).await?;
        if let Reply::Client(Response::Routes { nodes, .. }) = reply
            && let Some(info) = nodes.into_iter().find(|info| info.id() == stranger)
        {
            self.cx.env(|env| env.peers.meet(info, false));
        }
        Ok(())
    }

    pub async fn report_to(&self, coordinator: NodeId) -> Served<()> {
        let (op, deadline) = (Op::Report(Box::new(self.report(Reporter::report))), self.cx.now() + 2 * EVERY);
        let Reply::Update(update) = self.cx.call(coordinator, op, deadline).await? else { return Err(Fail::Lost) };
        self.cx.with(|replicas, env| {
            self.state.with(|state| {
                state.reporter.on_update(&update);
                (state.answered, state.is_repair_paused) = (true, update.is_repair_paused.is_some());
                state.hurry_until = if update.hurry { env.now.moment + HURRY_FOR } else { Moment::default() };
            });
            env.settings.was_written_off = false;
            env.folders.note_records(env.now.moment, &update);
            env.learn_formats(update.formats);
            env.formats.on_answer(env.now.moment);
            env.peers.set_given_up(update.given_up);
            env.peers.set_slow(update.slow, update.outpaced);
            update.nodes.into_iter().for_each(|info| env.peers.meet(info, false));
            update.forgotten.into_iter().for_each(|node| env.peers.forget(node));
            update.routes.iter().for_each(|route| env.learn(route));
            update.orders.into_iter().for_each(|order| steer::obey(replicas, env, order));
        });
        Ok(())
    }

    pub fn full_report(&self) -> Report {
        self.report(|reporter, metrics| reporter.full_report(metrics))
    }

    fn report(&self, write: fn(&mut Reporter, NodeMetrics) -> Report) -> Report {
        let metrics = self.metrics.gather();
        self.cx.with(|replicas, env| {
            self.state.with(|State { reporter, .. }| {
                for replica in replicas.iter() {
                    // A leader that can't reach a majority leads nothing. Nor does one that can't commit, or whose merge is stuck.
                    let commits = replica.stuck_for(env.now.moment) < ANSWER_WITHIN;
                    let serves = commits && !steer::is_frozen_for(replica, env, ANSWER_WITHIN);
                    match replica.group().is_leader() && replica.group().has_working_quorum(&env.peers) && serves {
                        true => reporter.set_range(describe(replica, env)),
                        false => reporter.drop_range(replica.range().id),
                    }
                }
                let unled =
                    replicas.iter().filter(|it| !it.group().has_able_leader(&env.peers) && !it.is_being_forced());
                reporter.set_unled(unled.map(|replica| replica.range().clone()).collect());
                reporter.set_silences(env.peers.silences());
                reporter.set_backlog(replicas.backlog(&env.peers, metrics.disk.missing_values));
                Report { range_max_bytes: Some(env.settings.range_max_bytes), ..write(reporter, metrics) }
            })
        })
    }
}

fn describe(replica: &Replica, env: &Env) -> RangeReport {
    let (group, traffic) = (replica.group(), replica.meter().per_second());
    RangeReport {
        route: group.route(),
        tally: replica.count().tally(),
        write_bytes_per_s: traffic.write_bytes as u64,
        writes_per_s: traffic.writes.round() as u64,
        reads_per_s: traffic.reads.round() as u64,
        lagging: replica.range().nodes().filter(|&node| !group.is_near(node, &env.peers)).collect(),
        splittable: replica.meter().is_splittable(),
        merging: *replica.merge() != Merge::None,
    }
}
