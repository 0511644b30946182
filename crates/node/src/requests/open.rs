//! The requests that are being served. Each client's is answered exactly once, and in time.

use super::services::Services;
use crate::{
    Effect, RequestId, reads,
    scheduler::Caller,
    task::{ANSWER_WITHIN, Fail, Served, Shared},
    writes::{PassedOn, Repeats},
};
use oncekv_service::Request;
use oncekv_types::{Arrival, ClusterTime, Error, Moment, NodeId, Unique, Version};
use oncekv_wire::{Op, Refusal, Reply, Sought, Verdict};
use rustc_hash::FxHashMap;
use std::{sync::Arc, time::Duration};

pub struct Requests {
    services: Arc<Services>,
    state: Shared<State>,
}

#[derive(Default)]
struct State {
    open: FxHashMap<RequestId, Open>,
    /// The callers of writes that peers have forwarded, with when each was first heard of. A withdrawal may come first.
    forwarded: FxHashMap<Version, (Caller, Moment)>,
    /// How many calls are being served.
    calls: usize,
    repeats: Repeats,
    passed_on: PassedOn,
    replies: Vec<Effect>,
}

/// A client's request.
struct Open {
    deadline: Moment,
    /// What it is told then.
    late: Error,
    /// Only a write has one.
    caller: Option<Caller>,
}

impl Requests {
    pub fn new(services: Arc<Services>) -> Self {
        Self { services, state: Shared::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.state.with(|state| state.open.is_empty() && state.calls == 0)
    }

    pub fn on_request(self: &Arc<Self>, id: RequestId, arrival: Arrival, request: Request) {
        let (cx, Arrival { sent_after, deadline, is_bulk, has_waited }) = (&self.services.cx, arrival);
        if request.may_change() && sent_after < cx.env(|env| env.clock.back_at()) {
            return self.state.with(|state| state.replies.push(Effect::Reply { id, answer: Err(Error::Unavailable) }));
        }
        // Read here, as the node may learn of an absence before the task first runs.
        let (taken, is_settled) = cx.env(|env| (env.clock.take(sent_after), env.clock.is_settled()));
        let late = request.if_unanswered();
        let caller = matches!(request, Request::Write(_) | Request::Batch(_) | Request::DeleteSpan(_))
            .then(|| Caller::default().with_urgency(deadline, is_bulk).having_waited(has_waited));
        let open = Open { deadline: cx.now() + ANSWER_WITHIN, late, caller: caller.clone() };
        self.state.with(|state| state.open.insert(id, open));
        let reads_rows = matches!(request, Request::Cut(oncekv_types::CutRequest::Read { .. }));
        let gets = matches!(request, Request::Get { .. } | Request::GetWithin { .. });
        let gives_way = is_bulk && (gets || reads_rows);
        let delay = if gives_way { cx.env(|env| env.store.bulk_read_delay(env.now.moment)) } else { Duration::ZERO };
        let this = self.clone();
        cx.spawn(async move {
            if !delay.is_zero() {
                this.services.cx.sleep(delay).await;
            }
            let must_refuse = !is_settled && request.may_change() && !this.keeps_its_time(sent_after).await;
            let served = match must_refuse {
                true => Err(Error::Unavailable.into()),
                false => this.services.route(request, taken, caller).await,
            };
            let answer = match served {
                Ok(response) => Ok(response),
                Err(Fail::Refused(Refusal::Failed(error))) => Err(error),
                Err(Fail::Refused(Refusal::Elsewhere(_) | Refusal::NeedsValue)) => Err(Error::Unavailable),
                Err(Fail::Lost) => Err(late),
                Err(fatal @ Fail::Disk(_)) => return Err(fatal),
            };
            this.state.with(|state| {
                state.replies.extend(state.open.remove(&id).map(|_| Effect::Reply { id, answer }));
            });
            Ok(())
        });
    }

    pub fn on_left(&self, id: RequestId) {
        if let Some((leader, attempt)) = self.state.with(|state| state.open.get(&id)?.caller.as_ref()?.leave()) {
            self.services.cx.env(|env| env.call(leader, Op::Withdraw(attempt)));
        }
    }

    fn caller_of(&self, attempt: Version) -> Caller {
        let now = self.services.cx.now();
        self.state.with(|state| state.forwarded.entry(attempt).or_insert_with(|| (Caller::default(), now)).0.clone())
    }

    /// Waits for the clock of a node that has just started to settle, and says whether it did so without a jump.
    async fn keeps_its_time(&self, since: Moment) -> bool {
        let cx = &self.services.cx;
        cx.env(|env| env.clock.settle_soon());
        while !cx.env(|env| env.clock.is_settled()) {
            cx.news().await;
        }
        cx.env(|env| env.clock.back_at() <= since)
    }

    pub fn on_call(self: &Arc<Self>, from: NodeId, id: Unique, op: Op) {
        let cx = &self.services.cx;
        match op {
            // It needs no task, and reads wait for it.
            Op::ReadState(range) => cx.with(|replicas, env| env.answer(from, id, reads::answer_state(replicas, range))),
            Op::ReadStates(ranges) => {
                cx.with(|replicas, env| env.answer(from, id, Ok(reads::answer_states(replicas, ranges))))
            }
            Op::Backlogged => cx.with(|replicas, env| crate::replicas::stalls::on_peer_stalled(replicas, env, from)),
            Op::Withdraw(attempt) => _ = self.caller_of(attempt).leave(),
            Op::Write { callee, .. } | Op::Prepare { callee, .. } if !self.is_first_arrival(from, id, callee) => {}
            // A go-between makes the call as its own.
            Op::Write { version, expiry: Some(expiry), .. }
                if version.boot != id.boot && self.is_barred(version, expiry) =>
            {
                cx.env(|env| env.answer(from, id, Err(Refusal::Elsewhere(None))))
            }
            Op::Bar(sought, expiry) if self.bar(sought, expiry) => {
                cx.env(|env| env.answer(from, id, Ok(Reply::Verdict(Verdict::Void))))
            }
            op => {
                self.state.with(|state| state.calls += 1);
                cx.spawn(self.clone().serve(from, id, op));
            }
        }
    }

    fn is_barred(&self, attempt: Version, expiry: ClusterTime) -> bool {
        let now = self.services.cx.env(|env| env.clock.time());
        !self.state.with(|state| state.passed_on.admit(now, expiry, attempt))
    }

    /// Only the process that leads in the attempt's term can know that it never arrived.
    fn bar(&self, Sought { range, term, version, .. }: Sought, expiry: ClusterTime) -> bool {
        self.services.cx.with(|replicas, env| {
            replicas.get(range).is_some_and(|own| own.group().is_leader() && own.group().term() == term)
                && self.state.with(|state| state.passed_on.bar(env.clock.time(), expiry, version))
        })
    }

    /// The caller can't reach `to`, and this node has said that it can.
    pub fn on_call_for(self: &Arc<Self>, to: NodeId, from: NodeId, id: Unique, mut op: Op) {
        if op.may_be_passed_on() && op.callee_mut().is_none_or(|callee| self.is_first_arrival(from, id, *callee)) {
            self.state.with(|state| state.calls += 1);
            let this = self.clone();
            self.services.cx.spawn(async move { this.answer(from, id, this.pass_on(from, to, op).await) });
        }
    }

    async fn pass_on(&self, from: NodeId, to: NodeId, op: Op) -> Served<Reply> {
        let bytes = match &op {
            Op::Write { write, .. } => write.change.body_bytes().unwrap_or(0),
            Op::Prepare { prepare, .. } => prepare.section.values.iter().map(|new| new.value.size_bytes()).sum(),
            _ => 0,
        };
        let (mut op, _reservation) = self.services.memory.take_for_arrived(from, bytes, op).await?;
        let cx = &self.services.cx;
        let boot = cx.env(|env| env.peers.vitals(to).filter(|vitals| !vitals.leaving).map(|vitals| vitals.boot));
        let boot = boot.ok_or(Fail::Refused(Refusal::Elsewhere(None)))?;
        op.callee_mut().into_iter().for_each(|callee| *callee = boot);
        match cx.call(to, op, cx.now() + ANSWER_WITHIN).await {
            Err(Fail::Lost) => Ok(Reply::Lost),
            answer => answer,
        }
    }

    /// An earlier run of this node may have served the write, and left no trace of that.
    fn is_first_arrival(&self, from: NodeId, id: Unique, callee: oncekv_types::BootId) -> bool {
        let boot = self.services.cx.env(|env| env.peers.own().boot);
        callee == boot && self.state.with(|state| state.repeats.is_new(from, id))
    }

    async fn serve(self: Arc<Self>, from: NodeId, id: Unique, op: Op) -> Served<()> {
        let attempt = match &op {
            Op::Write { version, .. } => Some(*version),
            Op::Client(Request::DeleteSpan(delete)) => Some(delete.attempt()),
            _ => None,
        };
        let served = self.services.serve(from, op, attempt.map(|attempt| self.caller_of(attempt))).await;
        attempt.iter().for_each(|attempt| _ = self.state.with(|state| state.forwarded.remove(attempt)));
        self.answer(from, id, served)
    }

    fn answer(&self, from: NodeId, id: Unique, served: Served<Reply>) -> Served<()> {
        let result = match served {
            Ok(reply) => Ok(reply),
            Err(Fail::Refused(refusal)) => Err(refusal),
            Err(Fail::Lost) => Err(Refusal::Elsewhere(None)),
            Err(fatal @ Fail::Disk(_)) => return Err(fatal),
        };
        self.state.with(|state| state.calls -= 1);
        self.services.cx.env(|env| {
            if let Some(bytes) = result.as_ref().ok().and_then(Reply::bulk_bytes) {
                self.services.memory.on_answer(env, from, bytes);
            }
            env.answer(from, id, result);
        });
        Ok(())
    }

    pub fn on_tick(&self, now: Moment) {
        self.state.with(|State { open, forwarded, replies, .. }| {
            forwarded.retain(|_, (_, heard_at)| now - *heard_at < ANSWER_WITHIN);
            let late = open.extract_if(|_, open| now >= open.deadline);
            replies.extend(late.map(|(id, open)| Effect::Reply { id, answer: Err(open.late) }));
        });
    }

    pub fn replies(&self) -> usize {
        self.state.with(|state| state.replies.len())
    }

    pub fn drain_replies(&self, effects: &mut Vec<Effect>) {
        self.state.with(|state| effects.append(&mut state.replies));
    }
}
