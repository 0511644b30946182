//! Runs placement while this node leads the system range, which holds the list of nodes and those to be drained.

use crate::{
    core::Core,
    request::{self, Who},
    task::{Cx, Fail, Served, survive},
};
use futures_util::future::join_all;
use oncekv_placement::Coordinator;
use oncekv_replication::Surroundings;
use oncekv_storage::{Reading, Result};
use oncekv_types::{
    Attributes, Change, Condition, Key, NodeId, NodeInfo, Position, RangeId, Report, Request, Response, Span, Value,
    Write, drain_key, node_key,
};
use oncekv_wire::{Op, Reply};
use std::{collections::BTreeMap, time::Duration};

const POLL_WITHIN: Duration = Duration::from_millis(1500);
const STATUS_WITHIN: Duration = Duration::from_secs(2);

pub struct Coordinating {
    coordinator: Coordinator,
    term: u64,
    /// As of `read_at`, with the nodes that are being registered since.
    roster: BTreeMap<NodeId, NodeInfo>,
    read_at: Position,
}

impl Core {
    pub fn tick_cluster(&mut self) -> Result<()> {
        let now = self.now.moment;
        let system = self.replicas.get(&RangeId::SYSTEM).map(|replica| &replica.group);
        let leading = system.filter(|group| {
            group.is_leader() && group.applied().term == group.term() && group.has_working_quorum(&self.peers)
        });
        let Some((term, applied)) = leading.map(|group| (group.term(), group.applied())) else {
            self.cluster.coordinating = None;
            return Ok(());
        };
        let mut coordinating = self.cluster.coordinating.take().filter(|old| old.term == term).unwrap_or_else(|| {
            let crate::Settings { range_max_bytes, range_max_keys, repair_after, .. } = self.settings;
            let settings = oncekv_placement::Settings {
                range_max_bytes,
                range_max_keys,
                repair_after,
                ..self.settings.placement.clone()
            };
            let coordinator = Coordinator::new(now, self.unique(), settings, &self.routes);
            Coordinating { coordinator, term, roster: BTreeMap::new(), read_at: Position::default() }
        });
        if std::mem::replace(&mut coordinating.read_at, applied) != applied {
            let (nodes, draining) = self.read_roster()?;
            coordinating.roster = nodes.iter().map(|info| (info.id(), info.clone())).collect();
            coordinating.coordinator.set_roster(now, nodes, draining);
        }
        coordinating.coordinator.tick(now);
        self.cluster.coordinating = Some(coordinating);
        Ok(())
    }

    /// A node whose record can't be read at once is left out, and so is registered again when it next reports.
    fn read_roster(&mut self) -> Result<(Vec<NodeInfo>, Vec<NodeId>)> {
        let view = self.store.view().clone();
        let mut nodes = Vec::new();
        for row in view.items(&Span::prefix(node_key(""))) {
            let (key, record) = row?;
            if let Reading::Ready(values) = self.store.read(vec![record.locate(&key)]) {
                nodes.extend(
                    values.iter().flatten().filter_map(|value| postcard::from_bytes::<NodeInfo>(value.bytes()).ok()),
                );
            }
        }
        let prefix = drain_key("");
        let draining =
            view.items(&Span::prefix(prefix.clone())).map(|row| Ok(NodeId::of(&row?.0.name()[prefix.name().len()..])));
        Ok((nodes, draining.collect::<Result<_>>()?))
    }

    pub fn on_report(&mut self, from: NodeId, report: Report) -> Served<Reply> {
        let Some(coordinating) = &mut self.cluster.coordinating else { return Err(self.elsewhere(&Key::default())) };
        let info = report.info.clone();
        let update = coordinating.coordinator.on_report(self.now.moment, from, report);
        if coordinating.roster.insert(from, info.clone()).as_ref() != Some(&info) {
            let value = Value::new(postcard::to_stdvec(&info).expect("names always serialise").into());
            let change = Change::Put { value, attributes: Attributes::new() };
            let write =
                Write { key: node_key(&info.name), change, condition: Condition::default(), idempotency_key: None };
            self.meet(info, true);
            self.spawn(move |cx| async move {
                let written = request::write(&cx, write).await;
                if let (Err(_), Some(coordinating)) = (&written, &mut cx.core().cluster.coordinating) {
                    coordinating.roster.remove(&from);
                }
                written.map(drop)
            });
        }
        Ok(Reply::Update(Box::new(update)))
    }
}

/// Placement's view if it can be had, or else this node's.
pub async fn status(cx: &Cx) -> Served<Response> {
    let asked =
        request::routed(cx, &Key::default(), Who::Leader, cx.now() + STATUS_WITHIN, Op::Client(Request::Status)).await;
    if let Some((_, reply)) = survive(asked)? {
        return request::response(reply);
    }
    let core = cx.core();
    let others = core.peers.all.iter().map(|(&node, peer)| (peer.info.clone(), core.peers.is_up(node)));
    let nodes: Vec<_> = others.chain([(core.settings.info.clone(), true)]).collect();
    Ok(Response::Status(Box::new(oncekv_placement::local_status(&core.routes, &nodes))))
}

/// Has every node report first, so that the verdict is never one from before a fault.
pub async fn survey_cluster(cx: &Cx) -> Served<Response> {
    let not_here = |core: &Core| -> Fail { core.elsewhere(&Key::default()) };
    let nodes: Vec<_> = cx.with(|core| {
        Served::Ok(core.cluster.coordinating.as_ref().ok_or_else(|| not_here(core))?.roster.keys().copied().collect())
    })?;
    let deadline = cx.now() + POLL_WITHIN;
    let replies = join_all(nodes.iter().map(|&node| cx.call(node, Op::ReportNow, deadline))).await;
    let mut unanswered = Vec::new();
    for (node, reply) in nodes.into_iter().zip(replies) {
        unanswered.extend(survive(reply)?.is_none().then_some(node));
    }
    let core = cx.core();
    let coordinating = core.cluster.coordinating.as_ref().ok_or_else(|| not_here(&core))?;
    Ok(Response::Status(Box::new(coordinating.coordinator.status(core.now.moment, &unanswered))))
}
