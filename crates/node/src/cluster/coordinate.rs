//! Runs placement while this node leads the system range, which holds the list of nodes and those to be drained.

use super::{
    forgotten::{self, Record, quarters_key},
    retirement::{Retirement, Retirements},
};
use crate::{
    Settings,
    cx::Cx,
    env::{Env, StoreHandle},
    replicas::Replicas,
    routing::{Router, Who, response},
    task::{Fail, Served, Shared, survive},
    writes::Forwarder,
};
use bytes::Bytes;
use futures_util::future::join_all;
use oncekv_placement::{Coordinator, RepairMarks, keepers::Quarters, status_from_reports};
use oncekv_replication::{Group, Surroundings};
use oncekv_service::{ClusterStatus, Reason, Report, Request, Response};
use oncekv_storage::{Reading, Result};
use oncekv_types::{
    Attributes, Change, Condition, Error, ForgottenFolders, Key, Moment, NodeId, NodeInfo, Outcome, Position, RangeId,
    Span, Term, Value, Write, drain_key, forgotten_folders_key, format, former_folder_key, node_key, repair_paused_key,
    zone_repair_key,
};
use oncekv_wire::{Op, Reply};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const POLL_WITHIN: Duration = Duration::from_millis(1500);
/// A node that has not reported for this long may have been lost.
const HEARD_WITHIN: Duration = Duration::from_secs(3);
const RECORDS_EVERY_TICKS: u64 = 10;
const STRANGERS_EVERY_TICKS: u64 = 100;
const SETTLE_WITHIN: Duration = Duration::from_millis(400);
const STORE_WITHIN: Duration = Duration::from_millis(500);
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
    /// When each node last reported.
    heard: BTreeMap<NodeId, Moment>,
    /// Of the nodes that have reported in this term.
    quarters: Quarters,
    /// What it has stored of them.
    stored_quarters: Quarters,
    is_storing: bool,
    retirements: Retirements,
    is_retiring: bool,
}

fn settings(env: &Env) -> oncekv_placement::Settings {
    let Settings { range_max_bytes, range_max_keys, repair_after, .. } = env.settings;
    oncekv_placement::Settings { range_max_bytes, range_max_keys, repair_after, ..env.settings.placement.clone() }
}

impl Running {
    fn new(env: &mut Env, term: Term) -> Self {
        let mut coordinator = Coordinator::new(env.now.moment, env.unique(), settings(env), &env.routes);
        coordinator.inherit_slow(env.now.moment, env.peers.slow());
        let (roster, read_at, heard, quarters, stored_quarters, is_storing, retirements, is_retiring) =
            Default::default();
        Self {
            coordinator,
            term,
            roster,
            read_at,
            heard,
            quarters,
            stored_quarters,
            is_storing,
            retirements,
            is_retiring,
        }
    }

    /// No node joins while a range has no member up. It would get replicas, and count as a survivor for `recover`, though
    /// those members would never ask it.
    fn admits(&self, node: NodeId, env: &Env) -> bool {
        let is_up = |member| self.heard.get(&member).is_some_and(|&heard| env.now.moment - heard < HEARD_WITHIN);
        let keepers = env.roll.keepers();
        self.roster.contains_key(&node)
            || keepers.nodes.contains(&node)
            || (keepers.complete && env.routes.iter().all(|route| route.range.nodes().any(is_up)))
    }

    /// By the reports so far, since a refill may take hours, and a poll has every node report.
    fn begins_retiring(&mut self, env: &Env) -> bool {
        let status = || self.coordinator.status(env.now.moment, &[], &|node| env.peers.info(node).cloned());
        let is_due =
            !self.is_retiring && self.retirements.has_any(env) && !self.retirements.due(&status(), env).is_empty();
        self.is_retiring |= is_due;
        is_due
    }

    /// If they are due to be stored.
    fn take_quarters(&mut self) -> Option<Quarters> {
        let is_due = self.quarters != self.stored_quarters && !std::mem::replace(&mut self.is_storing, true);
        is_due.then(|| self.quarters.clone())
    }
}

impl Coordination {
    pub fn new(cx: Cx, router: Arc<Router>, writes: Arc<Forwarder>) -> Self {
        Self { cx, router, writes, running: Shared::default() }
    }

    pub fn absorb(&self, bound: &Key) -> Served<Response> {
        let now = self.cx.now();
        self.with_running(|running| running.coordinator.absorb(now, bound)).map(|()| Response::Done)
    }

    pub fn on_tick(self: &Arc<Self>, replicas: &Replicas, env: &mut Env) -> Result<()> {
        if env.peers.tick().is_multiple_of(STRANGERS_EVERY_TICKS) {
            let counted = forgotten::gone(env).into_iter().filter(|info| !env.peers.is_visitor(info.id()));
            counted.for_each(|info| self.cx.spawn(self.clone().register_if_missing(info)));
        }
        let leading = replicas.get(RangeId::SYSTEM).map(|replica| replica.group());
        let leading = leading.filter(|it| it.is_leader() && has_all_records(it) && it.has_working_quorum(&env.peers));
        self.running.with(|running| {
            running.take_if(|running| leading.is_none_or(|group| group.term() != running.term));
            let Some(group) = leading else { return Ok(()) };
            let running = running.get_or_insert_with(|| Running::new(env, group.term()));
            if std::mem::replace(&mut running.read_at, group.applied()) != group.applied() {
                let (nodes, draining) = read_roster(&mut env.store)?;
                // Sooner than other nodes hear of them, so that none is registered again.
                let forgotten = read_values(&mut env.store, forgotten_folders_key())?;
                forgotten
                    .iter()
                    .filter_map(|value| format::decode(value.bytes()).ok())
                    .for_each(|it| env.add_forgotten(&it));
                running.retirements.read(&env.store, &nodes)?;
                running.roster = nodes.iter().map(|info| (info.id(), info.clone())).collect();
                running.coordinator.set_roster(env.now.moment, nodes, draining);
                running.coordinator.set_repair_marks(read_repair_marks(&env.store)?);
                running.coordinator.drop_forgotten(env.folders.forgotten());
            }
            if env.peers.tick().is_multiple_of(RECORDS_EVERY_TICKS)
                && let Some(quarters) = running.take_quarters()
            {
                self.cx.spawn(self.clone().store_quarters(quarters));
            }
            if env.peers.tick().is_multiple_of(RECORDS_EVERY_TICKS) && running.begins_retiring(env) {
                self.cx.spawn(self.clone().retire_replaced());
            }
            running.coordinator.tick(env.now.moment);
            if env.peers.tick().is_multiple_of(RECORDS_EVERY_TICKS) {
                let spent = running.coordinator.spent_approvals();
                spent.iter().for_each(|zone| self.cx.spawn(self.clone().delete(zone_repair_key(zone))));
            }
            running.coordinator.log_events(env.now.moment, &|node| env.peers.info(node).cloned());
            Ok(())
        })
    }

    /// Refuses unless this node runs placement.
    fn with_running<T>(&self, step: impl FnOnce(&mut Running) -> T) -> Served<T> {
        self.running.with(|running| running.as_mut().map(step)).ok_or_else(|| self.cx.elsewhere(&Key::default()))
    }

    fn with_env<T>(&self, step: impl FnOnce(&mut Running, &Env) -> T) -> Served<T> {
        self.with_running(|running| self.cx.env(|env| step(running, env)))
    }

    pub fn on_report(self: &Arc<Self>, from: NodeId, report: Report) -> Served<Reply> {
        let (info, boot, now) = (report.info.clone(), report.boot, self.cx.now());
        if self.cx.env(|env| info.is_among(env.folders.forgotten())) {
            return Err(Error::Unavailable.into());
        }
        let (update, is_new, is_admitted) = self.with_running(|running| {
            let update = running.coordinator.on_report(now, from, report);
            running.heard.insert(from, now);
            self.cx.env(|env| {
                // Having no node left to hear of, it knows the cluster to be at least as large as the routes here say.
                if update.nodes.is_empty() && env.roll.keepers().complete {
                    running.quarters.insert(from, env.roll.keepers().quarter());
                }
                let (is_new, is_admitted) = (running.roster.get(&from) != Some(&info), running.admits(from, env));
                running.retirements.on_report(&info, boot, running.roster.get(&from));
                if is_new && is_admitted {
                    running.roster.insert(from, info.clone());
                }
                (update, is_new, is_admitted)
            })
        })?;
        if is_new {
            self.cx.env(|env| env.peers.meet(info.clone(), true));
            if is_admitted {
                self.cx.spawn(self.clone().register(info));
            }
        }
        Ok(Reply::Update(Box::new(update)))
    }

    async fn register(self: Arc<Self>, info: NodeInfo) -> Served<()> {
        let written = self.write_record(&info).await;
        if written.is_err() {
            self.with_running(|running| running.roster.remove(&info.id())).ok();
        }
        written
    }

    /// The folder that it names so far must not be lost sight of.
    async fn write_record(&self, info: &NodeInfo) -> Served<()> {
        for folder in self.with_env(|running, env| running.retirements.replaced(info.id(), env))? {
            self.put(former_folder_key(&info.name, folder), Bytes::new(), Condition::default()).await?;
        }
        self.put(node_key(&info.name), format::encode(info), Condition::default()).await
    }

    async fn retire_replaced(self: Arc<Self>) -> Served<()> {
        let retired = async {
            let status = self.poll().await?;
            for retirement in self.with_env(|running, env| running.retirements.due(&status, env))? {
                self.retire(retirement).await?;
            }
            self.spread_forgotten(&status).await
        };
        let retired = retired.await;
        self.with_running(|running| running.is_retiring = false)?;
        retired
    }

    /// Two folders of one name may each have been seen whole. The condition lets only one retire the other.
    async fn retire(&self, Retirement { heir, replaced }: Retirement) -> Served<()> {
        let record = forgotten::read(&self.cx, &self.router, forgotten_folders_key()).await?;
        let (version, committed): (_, Option<ForgottenFolders>) = record.unzip();
        let known = self.cx.env(|env| &committed.unwrap_or_default() | env.folders.forgotten());
        let (folders, condition) = (&known | &replaced, version.map_or(Condition::absent(), Condition::version));
        if !known.contains(&heir) && self.try_put(forgotten_folders_key(), format::encode(&folders), condition).await? {
            tracing::info!(?replaced, "replaced folders are retired, since their successor is whole");
            self.cx.env(|env| env.add_forgotten(&folders));
        }
        Ok(())
    }

    /// Has every node that is up store the forgotten folders, unless it is known to have.
    async fn spread_forgotten(&self, status: &ClusterStatus) -> Served<()> {
        let (folders, deadline) = (self.cx.env(|env| env.folders.forgotten().clone()), self.cx.now() + STORE_WITHIN);
        let untold = self.with_env(|running, env| running.retirements.untold(status, env))?;
        let calls = untold.iter().map(|&(node, _)| self.ask(node, Op::StoreForgotten(folders.clone()), deadline));
        let replies = join_all(calls).await;
        for ((node, process), reply) in untold.into_iter().zip(replies) {
            if survive(reply)?.is_some() {
                self.with_running(|running| running.retirements.on_told(node, process, &folders))?;
            }
        }
        Ok(())
    }

    /// This node still counts that one, so the status must show it, for an operator to forget.
    async fn register_if_missing(self: Arc<Self>, info: NodeInfo) -> Served<()> {
        // It must not get around `Running::admits`.
        if forgotten::look_up(&self.cx, &self.router, &info.name).await? == Record::Missing
            && matches!(self.status().await?, Response::Status(status) if status.ranges_unavailable == 0)
        {
            self.put(node_key(&info.name), format::encode(&info), Condition::absent()).await?;
        }
        Ok(())
    }

    async fn store_quarters(self: Arc<Self>, quarters: Quarters) -> Served<()> {
        let written = self.merge_quarters(&quarters).await;
        self.with_running(|running| {
            running.is_storing = false;
            if written.is_ok() {
                running.stored_quarters = quarters;
            }
        })?;
        written
    }

    /// Those of the nodes that are down stay as they were, until they are forgotten.
    async fn merge_quarters(&self, news: &Quarters) -> Served<()> {
        let (_, stored) = forgotten::read_quarters(&self.cx, &self.router).await?.unzip();
        let mut merged = stored.clone().unwrap_or_default();
        merged.extend(news);
        self.cx.env(|env| merged.retain(|&node, _| env.peers.knows(node)));
        if Some(&merged) == stored.as_ref() {
            return Ok(());
        }
        self.put(quarters_key(), format::encode(&merged), Condition::default()).await
    }

    async fn put(&self, key: Key, bytes: Bytes, condition: Condition) -> Served<()> {
        self.try_put(key, bytes, condition).await.map(drop)
    }

    /// Returns whether the condition held.
    async fn try_put(&self, key: Key, bytes: Bytes, condition: Condition) -> Served<bool> {
        let value = Value::new(bytes);
        let change = Change::Put { value, attributes: Attributes::new(), modified_unix_ms: None, guard: None };
        let write = Write::new(key, change, condition);
        Ok(matches!(self.writes.write(write).await?, Outcome::Stored { .. }))
    }

    async fn delete(self: Arc<Self>, key: Key) -> Served<()> {
        let (change, condition) = (Change::Delete, Condition::default());
        self.writes.write(Write::new(key, change, condition)).await.map(drop)
    }

    /// From placement if it can be reached, or else straight from the nodes that can.
    pub async fn status(&self) -> Served<Response> {
        let (op, deadline) = (Op::Client(Request::Status), self.cx.now() + STATUS_WITHIN);
        let reply = survive(self.router.call(&Key::default(), Who::Leader, deadline, op).await)?;
        if let Some((_, reply)) = reply {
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

    /// In the middle of a split, the keys of one half are not counted yet, and a node that has just joined has no record.
    /// That is soon over, so it is worth a wait.
    pub async fn survey(&self) -> Served<Response> {
        let patience = self.cx.now() + SETTLE_WITHIN;
        loop {
            let mut status = self.poll().await?;
            let unled = status.ranges - status.nodes.iter().map(|node| node.leaders).sum::<u64>();
            let is_settled =
                unled == 0 && self.with_running(|running| running.retirements.are_all_recorded(&status))?;
            if status.ranges_at_risk + status.ranges_unavailable > 0 || is_settled || self.cx.now() >= patience {
                if !status.reasons().any(Reason::may_slow_a_node) {
                    self.spread_forgotten(&status).await?;
                }
                self.with_env(|running, env| running.retirements.qualify(&mut status, env))?;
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

/// Whether a leader has applied all that earlier ones may have committed. Its own first entry changes nothing, and may wait
/// for many seconds behind other ranges' entries, on members that only placement can relieve.
fn has_all_records(group: &Group) -> bool {
    let mut unapplied = group.entries_after(group.applied().index);
    unapplied.all(|(position, command)| position.term == group.term() || command.is_empty())
}

/// A node whose record can't be read at once is left out, and so is registered again when it next reports.
fn read_roster(store: &mut StoreHandle) -> Result<(Vec<NodeInfo>, Vec<NodeId>)> {
    let decode =
        |value: &Value| format::decode(value.bytes()).ok().or_else(|| oncekv_format1::node_info(value.bytes()));
    let nodes = read_values(store, node_key(""))?.iter().filter_map(decode).collect();
    Ok((nodes, read_names(store, drain_key(""))?.iter().map(|name| NodeId::of(name)).collect()))
}

fn read_repair_marks(store: &StoreHandle) -> Result<RepairMarks> {
    let is_paused = !read_names(store, repair_paused_key())?.is_empty();
    Ok(RepairMarks { is_paused, approved_zones: read_names(store, zone_repair_key(""))?.into_iter().collect() })
}

/// What follows the prefix, in each key that has it.
fn read_names(store: &StoreHandle, prefix: Key) -> Result<Vec<String>> {
    let span = Span::prefix(prefix.clone());
    store.view().items(&span).map(|row| Ok(row?.0.name()[prefix.name().len()..].into())).collect()
}

/// Those that can be read at once.
fn read_values(store: &mut StoreHandle, prefix: Key) -> Result<Vec<Value>> {
    let (view, mut found) = (store.view().clone(), Vec::new());
    for row in view.items(&Span::prefix(prefix)) {
        let (key, record) = row?;
        if let Reading::Ready(values) = store.read(vec![record.locate(&key)]) {
            found.extend(values.iter().flatten().cloned());
        }
    }
    Ok(found)
}
