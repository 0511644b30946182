//! Requests, from clients and from other nodes. Any node takes any request, and finds the node that can serve it.

mod admit;
mod check;
mod flight;
mod part;
mod read;
mod route;
mod scan;
mod write;

use crate::{
    Effect, RequestId, cluster,
    core::Core,
    recovery,
    task::{Cx, Fail, Served},
};
pub use admit::Admission;
pub use check::Checks;
use futures_util::{FutureExt, future::BoxFuture};
use oncekv_types::{Answer, BootId, Error, Key, Moment, NodeId, RangeId, Request, Response, Unique};
use oncekv_wire::{Message, Op, Refusal, Reply};
pub use part::Scans;
pub use route::{Who, await_other_route, find_leader, routed};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
pub use write::write;

/// How long a request looks for a node that can serve it.
pub const FIND_WITHIN: Duration = Duration::from_secs(4);
pub const ANSWER_WITHIN: Duration = Duration::from_secs(8);
const STOP_WITHIN: Duration = Duration::from_secs(5);

pub const DONE: Reply = Reply::Client(Response::Done);

/// How many of a peer's forwarded writes are remembered, to tell a repeated message from a new one.
const REMEMBERED_WRITES: usize = 256;
const REMEMBERED_RUNS: usize = 4;

#[derive(Default)]
pub struct Requests {
    /// Each with what it is told if it runs out of time.
    open: BTreeMap<RequestId, (Moment, Error)>,
    serving: usize,
    /// Ranges whose leader has been asked after since the last tick.
    located: BTreeSet<RangeId>,
    forwarded: BTreeMap<NodeId, Vec<(BootId, BTreeSet<u64>)>>,
    /// This node's own, by the leader that they went to.
    forwarding: BTreeMap<NodeId, flight::Flight>,
    stop_by: Option<Moment>,
    /// Taken at the end of a clean stop, so that the index of a stopped node has all that it applied.
    last_checkpoint: Option<u64>,
}

impl Core {
    pub fn on_request(&mut self, id: RequestId, request: Request) {
        let late = if matches!(request, Request::Write(_)) { Error::OutcomeUnknown } else { Error::Unavailable };
        self.requests.open.insert(id, (self.now.moment + ANSWER_WITHIN, late));
        self.spawn(move |cx| async move {
            let answer = match answer(&cx, request).await {
                Ok(response) => Ok(response),
                Err(Fail::Refused(Refusal::Failed(error))) => Err(error),
                Err(Fail::Refused(Refusal::Elsewhere(_))) => Err(Error::Unavailable),
                Err(Fail::Lost) => Err(late),
                Err(fatal @ Fail::Disk(_)) => return Err(fatal),
            };
            cx.core().reply(id, answer);
            Ok(())
        });
    }

    fn reply(&mut self, id: RequestId, answer: Answer) {
        if self.requests.open.remove(&id).is_some() {
            self.effects.push(Effect::Reply { id, answer });
        }
    }

    pub fn on_call(&mut self, from: NodeId, id: Unique, op: Op) {
        match &op {
            Op::Sight(range) => return self.send(from, Message::Return { id, result: self.sight(*range) }),
            // Any answer to a repeat could contradict the answer to the first.
            Op::Write { callee, .. } if *callee != self.peers.own.boot || !self.is_new_write(from, id) => return,
            _ => {}
        }
        self.requests.serving += 1;
        self.spawn(move |cx| async move {
            let result = match serve(cx.clone(), from, op).await {
                Ok(reply) => Ok(reply),
                Err(Fail::Refused(refusal)) => Err(refusal),
                Err(Fail::Lost) => Err(Refusal::Elsewhere(None)),
                Err(fatal @ Fail::Disk(_)) => return Err(fatal),
            };
            let mut core = cx.core();
            core.requests.serving -= 1;
            core.send(from, Message::Return { id, result });
            Ok(())
        });
    }

    fn is_new_write(&mut self, from: NodeId, id: Unique) -> bool {
        let runs = self.requests.forwarded.entry(from).or_default();
        let at = runs.iter().position(|(boot, _)| *boot == id.boot).unwrap_or_else(|| {
            runs.truncate(REMEMBERED_RUNS - 1);
            runs.insert(0, (id.boot, BTreeSet::from([0])));
            0
        });
        let seen = &mut runs[at].1;
        let is_new = seen.first().is_some_and(|&oldest| id.serial > oldest) && seen.insert(id.serial);
        if seen.len() > REMEMBERED_WRITES {
            seen.pop_first();
        }
        is_new
    }

    pub fn tick_requests(&mut self) {
        let now = self.now.moment;
        self.requests.located.clear();
        // A range that can't commit must not hold up the others for long.
        self.admission.flight.tick(now, ANSWER_WITHIN / 4);
        self.requests.forwarding.values_mut().for_each(|flight| flight.tick(now, ANSWER_WITHIN));
        let late = self.requests.open.extract_if(.., |_, (deadline, _)| now >= *deadline);
        self.effects.extend(late.map(|(id, (_, error))| Effect::Reply { id, answer: Err(error) }));

        let Some(stop_by) = self.requests.stop_by else { return };
        let leading =
            self.replicas.values().any(|replica| replica.group.is_leader() && self.successor(replica).is_some());
        let busy = leading || self.requests.serving > 0 || !self.requests.open.is_empty();
        let needed =
            (!busy).then(|| *self.requests.last_checkpoint.get_or_insert_with(|| self.store.request_checkpoint()));
        if now >= stop_by || needed.is_some_and(|needed| needed <= self.store.checkpointed()) {
            self.requests.stop_by = None;
            self.effects.push(Effect::Stopped);
        }
    }

    pub fn begin_stop(&mut self) {
        self.peers.own.stopping = true;
        self.requests.stop_by.get_or_insert(self.now.moment + STOP_WITHIN);
    }
}

/// Takes a client's request to whichever node can serve it.
async fn answer(cx: &Cx, request: Request) -> Served<Response> {
    let deadline = cx.now() + FIND_WITHIN;
    let (key, who) = match request {
        Request::Write(change) => return write(cx, change).await.map(Response::Written),
        Request::Status => return cluster::status(cx).await,
        Request::Get { ref key, .. } | Request::GetWithin { ref key, .. } => (key.clone(), Who::Reader),
        Request::Scan { ref scan, .. } if scan.span.is_empty() => return Ok(Response::Page(Default::default())),
        Request::Scan { ref scan, .. } => (scan.span.start.clone(), Who::Reader),
        Request::StartCheck(ref span) => (span.start.clone(), Who::Leader),
        Request::NextPage { ref cursor, .. } | Request::CloseScan(ref cursor) => {
            return at_node(cx, cursor.node, request, Error::ScanGone).await;
        }
        Request::PollCheck { node, .. } | Request::Replicas { node } | Request::ForceRange { node, .. } => {
            return at_node(cx, node, request, Error::Unavailable).await;
        }
        Request::Routes(_) | Request::Metrics | Request::RequireFormat(_) => return serve_client(cx, request).await,
    };
    response(routed(cx, &key, who, deadline, Op::Client(request)).await?.1)
}

async fn at_node(cx: &Cx, node: NodeId, request: Request, if_lost: Error) -> Served<Response> {
    if !cx.with(|core| node == core.id || core.peers.all.contains_key(&node)) {
        return Err(if_lost.into());
    }
    match cx.call(node, Op::Client(request), cx.now() + ANSWER_WITHIN).await {
        Err(Fail::Lost) => Err(if_lost.into()),
        other => response(other?),
    }
}

pub fn response(reply: Reply) -> Served<Response> {
    if let Reply::Client(response) = reply { Ok(response) } else { Err(Fail::Lost) }
}

/// Serves a call on this node, or refuses it.
pub fn serve(cx: Cx, from: NodeId, op: Op) -> BoxFuture<'static, Served<Reply>> {
    async move {
        match op {
            Op::Client(request) => serve_client(&cx, request).await.map(Reply::Client),
            Op::Write { range, term, version, write, kept, .. } => {
                if kept {
                    cx.core().feeds.entry(from).or_default().note_kept(version);
                }
                write::lead(&cx, range, term, version, write)
                    .await
                    .map(|outcome| Reply::Client(Response::Written(outcome)))
            }
            Op::Locate(key) => Err(cx.core().elsewhere(&key)),
            Op::Sight(range) => cx.core().sight(range).map_err(Fail::Refused),
            Op::Fetch(wanted) => recovery::lend(&cx, from, wanted).await,
            Op::OpenPart { part, span, hold } => part::open(&cx, part, span, hold).await.map(Reply::Part),
            Op::ConfirmPart(part) => part::confirm(&cx, part).await.map(|()| DONE),
            Op::ReadPart { part, from, folders, size } => part::read(&cx, part, from, folders, size).await,
            Op::KeepParts(parts) => cx.with(|core| core.keep_parts(&parts)).map(|()| DONE),
            Op::CloseParts(parts) => {
                parts.into_iter().for_each(|part| cx.core().close_part(part));
                Ok(DONE)
            }
            Op::OpenSource { range, replica, least_index } => cx.core().open_source(range, replica, least_index),
            Op::ListItems { source, from } => cx.core().list_items(source, &from),
            Op::ListReceipts { source, from } => cx.core().list_receipts(source, &from),
            Op::Freeze { range, generation } => {
                cx.core().freeze(range, generation);
                Ok(DONE)
            }
            Op::Vouch { span, generation } => cx.core().vouch(from, &span, generation).map(|()| DONE),
            Op::Report(report) => cx.core().on_report(from, *report),
            Op::ReportNow => cluster::report_to(&cx, from).await.map(|()| DONE),
        }
    }
    .boxed()
}

async fn serve_client(cx: &Cx, request: Request) -> Served<Response> {
    match request {
        Request::Write(_) => Err(cx.core().elsewhere(&Key::END)),
        Request::Get { key, value } => read::get(cx, key, value.then_some(u32::MAX)).await,
        Request::GetWithin { key, room_bytes } => read::get(cx, key, Some(room_bytes)).await,
        Request::Scan { scan, page } => scan::start(cx, scan, page).await.map(Response::Page),
        Request::NextPage { cursor, page } => scan::next_page(cx, cursor, page).await.map(Response::Page),
        Request::CloseScan(cursor) => {
            cx.core().close_scan(cursor.scan);
            Ok(Response::Done)
        }
        Request::Status => cluster::survey_cluster(cx).await,
        Request::Routes(span) => Ok(cx.core().routes_within(&span)),
        Request::Metrics => Ok(Response::Metrics(Box::new(cx.core().node_metrics()))),
        Request::RequireFormat(required) => {
            cx.core().learn_formats(oncekv_types::Formats { required, ..Default::default() });
            Ok(Response::Done)
        }
        Request::StartCheck(span) => check::start(cx, span).await,
        Request::PollCheck { check, .. } => check::poll(cx, check).await,
        Request::Replicas { .. } => Ok(cx.core().replica_states()),
        Request::ForceRange { range, .. } => recovery::force(cx, range).await,
    }
}
