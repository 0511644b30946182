//! Runs placement while this node leads the system range, which holds the list of nodes and those to be drained.

use crate::{
    Settings,
    cx::Cx,
    env::{Env, StoreHandle},
    replicas::Replicas,
    routing::{Router, Who, response},
    task::{Fail, Served, Shared, survive},
    writes::Forwarder,
};
use futures_util::future::join_all;
use oncekv_placement::{Coordinator, status_from_reports};
use oncekv_replication::Surroundings;
use oncekv_storage::{Reading, Result};
use oncekv_types::{
    Attributes, Change, ClusterStatus, Condition, Key, Moment, NodeId, NodeInfo, Position, RangeId, Report, Request,
    Response, Span, Term, Value, Write, drain_key, format, node_key,
};
use oncekv_wire::{Op, Reply};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const POLL_WITHIN: Duration = Duration::from_millis(1500);
const SETTLE_WITHIN: Duration = Duration::from_millis(400);
const STATUS_WITHIN: Duration = Duration::from_millis(2500);

pub struct Coordination {
    cx: Cx,
    router: Arc<Router>,
    writes: Arc<Forwarder>,
    /// `None` unless this node runs placement.
    running: Shared<Option<Running>>,
}

struct Running {
    coordinator: Coordinator,
    term: Term,
    /// As of `read_at`, with the nodes that have reported since.
    roster: BTreeMap<NodeId, NodeInfo>,
    read_at: Position,
}

fn settings(env: &Env) -> oncekv_placement::Settings {
    let Settings { range_max_bytes, range_max_keys, repair_after, .. } = env.settings;
    oncekv_placement::Settings { range_max_bytes, range_max_keys, repair_after, ..env.settings.placement.clone() }
}

impl Running {
    fn new(env: &mut Env, term: Term) -> Self {
        let mut coordinator = Coordinator::new(env.now.moment, env.unique(), settings(env), &env.routes);
        coordinator.inherit_slow(env.now.moment, env.peers.slow());
        Self { coordinator, term, roster: BTreeMap::new(), read_at: Position::default() }
    }
}

impl Coordination {
    pub fn new(cx: Cx, router: Arc<Router>, writes: Arc<Forwarder>) -> Self {
        Self { cx, router, writes, running: Shared::default() }
    }

    pub fn on_tick(&self, replicas: &Replicas, env: &mut Env) -> Result<()> {
        let leading = replicas.get(RangeId::SYSTEM).map(|replica| replica.group()).filter(|group| {
            group.is_leader() && group.applied().term == group.term() && group.has_working_quorum(&env.peers)
        });
        self.running.with(|running| {
            running.take_if(|running| leading.is_none_or(|group| group.term() != running.term));
            let Some(group) = leading else { return Ok(()) };
            let running = running.get_or_insert_with(|| Running::new(env, group.term()));
            if std::mem::replace(&mut running.read_at, group.applied()) != group.applied() {
                let (nodes, draining) = read_roster(&mut env.store)?;
                running.roster = nodes.iter().map(|info| (info.id(), info.clone())).collect();
                running.coordinator.set_roster(env.now.moment, nodes, draining);
            }
            running.coordinator.tick(env.now.moment);
            Ok(())
        })
    }

    /// Refuses unless this node runs placement.
    fn with_running<T>(&self, step: impl FnOnce(&mut Running) -> T) -> Served<T> {
        self.running.with(|running| running.as_mut().map(step)).ok_or_else(|| self.cx.elsewhere(&Key::default()))
    }

    pub fn on_report(self: &Arc<Self>, from: NodeId, report: Report) -> Served<Reply> {
        let (info, now) = (report.info.clone(), self.cx.now());
        let (update, known) = self.with_running(|running| {
            (running.coordinator.on_report(now, from, report), running.roster.insert(from, info.clone()))
        })?;
        if known.as_ref() != Some(&info) {
            self.cx.env(|env| env.peers.meet(info.clone(), true));
            self.cx.spawn(self.clone().register(info));
        }
        Ok(Reply::Update(Box::new(update)))
    }

    async fn register(self: Arc<Self>, info: NodeInfo) -> Served<()> {
        let value = Value::new(format::encode(&info));
        let change = Change::Put { value, attributes: Attributes::new(), modified_unix_ms: None, guard: None };
        let write = Write {
            key: node_key(&info.name),
            change,
            condition: Condition::default(),
            idempotency_key: None,
            permit: None,
        };
        let written = self.writes.write(write).await;
        if written.is_err() {
            self.with_running(|running| running.roster.remove(&info.id())).ok();
        }
        written.map(drop)
    }

    /// From placement if it can be reached, or else straight from the nodes that can.
    pub async fn status(&self) -> Served<Response> {
        let (op, deadline) = (Op::Client(Request::Status), self.cx.now() + STATUS_WITHIN);
        if let Some((_, reply)) = survive(self.router.call(&Key::default(), Who::Leader, deadline, op).await)? {
            return response(reply);
        }
        let nodes: Vec<_> =
            self.cx.env(|env| env.peers.iter().map(|(_, info)| info).chain([&env.settings.info]).cloned().collect());
        let (deadline, mut reports) = (self.cx.now() + POLL_WITHIN, Vec::new());
        for reply in join_all(nodes.iter().map(|node| self.ask(node.id(), Op::Describe, deadline))).await {
            if let Some(Reply::Report(report)) = survive(reply)? {
                reports.push(*report);
            }
        }
        let status = self.cx.env(|env| status_from_reports(settings(env), &env.routes, nodes, reports));
        Ok(Response::Status(Box::new(status)))
    }

    /// In the middle of a split, the keys of one half are not counted yet. That is soon over, so it is worth a wait.
    pub async fn survey(&self) -> Served<Response> {
        let patience = self.cx.now() + SETTLE_WITHIN;
        loop {
            let status = self.poll().await?;
            let unled = status.ranges - status.nodes.iter().map(|node| node.leaders).sum::<u64>();
            if status.ranges_at_risk + status.ranges_unavailable > 0 || unled == 0 || self.cx.now() >= patience {
                return Ok(Response::Status(Box::new(status)));
            }
            self.cx.tick().await;
        }
    }

    /// A node that shares no range with this one is pinged only when it is called. If it has restarted since the last
    /// time, that news ends the call, though the node is well. So a node that is up is asked once more.
    async fn ask(&self, node: NodeId, op: Op, deadline: Moment) -> Served<Reply> {
        match survive(self.cx.call(node, op.clone(), deadline).await)? {
            Some(reply) => Ok(reply),
            None if self.cx.env(|env| env.peers.is_up(node)) => self.cx.call(node, op, deadline).await,
            None => Err(Fail::Lost),
        }
    }

    /// Has every node report first, so that the verdict is never one from before a fault.
    async fn poll(&self) -> Served<ClusterStatus> {
        let nodes = self.with_running(|running| running.coordinator.nodes())?;
        let deadline = self.cx.now() + POLL_WITHIN;
        let replies = join_all(nodes.iter().map(|&node| self.ask(node, Op::ReportNow, deadline))).await;
        let mut unanswered = Vec::new();
        for (node, reply) in nodes.into_iter().zip(replies) {
            unanswered.extend(survive(reply)?.is_none().then_some(node));
        }
        while self.with_running(|running| running.coordinator.is_learning())? {
            self.cx.tick().await;
        }
        let (now, hearsay) = (self.cx.now(), |node| self.cx.env(|env| env.peers.info(node).cloned()));
        self.with_running(|running| running.coordinator.status(now, &unanswered, &hearsay))
    }
}

/// A node whose record can't be read at once is left out, and so is registered again when it next reports.
fn read_roster(store: &mut StoreHandle) -> Result<(Vec<NodeInfo>, Vec<NodeId>)> {
    let (view, mut nodes) = (store.view().clone(), Vec::new());
    for row in view.items(&Span::prefix(node_key(""))) {
        let (key, record) = row?;
        if let Reading::Ready(values) = store.read(vec![record.locate(&key)]) {
            nodes.extend(values.iter().flatten().filter_map(|value| {
                format::decode(value.bytes()).ok().or_else(|| oncekv_format1::node_info(value.bytes()))
            }));
        }
    }
    let prefix = drain_key("");
    let draining =
        view.items(&Span::prefix(prefix.clone())).map(|row| Ok(NodeId::of(&row?.0.name()[prefix.name().len()..])));
    Ok((nodes, draining.collect::<Result<_>>()?))
}
