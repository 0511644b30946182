//! What tasks are waiting for. Dropping a sender wakes its task too.

use crate::{Effect, WorkId};
use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_storage::disk::{JobId, Work};
use oncekv_types::{Moment, NodeId, Unique, Value};
use oncekv_wire::{Refusal, Reply};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

struct Call {
    node: NodeId,
    deadline: Moment,
    /// It is lost as soon as its node is overdue.
    is_hasty: bool,
    reply: Sender<Result<Reply, Refusal>>,
}

#[derive(Default)]
pub struct Waiters {
    calls: FxHashMap<Unique, Call>,
    ticks: Vec<Sender<()>>,
    timers: BTreeMap<Moment, Vec<Sender<()>>>,
    news: Vec<Sender<()>>,
    jobs: BTreeMap<JobId, Sender<Vec<Option<Value>>>>,
    computing: FxHashMap<WorkId, Sender<()>>,
    last_work: WorkId,
    effects: Vec<Effect>,
}

fn channel<T>(keep: impl FnOnce(Sender<T>)) -> Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    keep(sender);
    receiver
}

impl Waiters {
    pub fn tick(&mut self) -> Receiver<()> {
        channel(|sender| self.ticks.push(sender))
    }

    pub fn on_tick(&mut self, now: Moment) {
        self.calls.retain(|_, call| now < call.deadline);
        self.ticks.clear();
        self.news.clear();
    }

    pub fn timer(&mut self, at: Moment) -> Receiver<()> {
        channel(|sender| self.timers.entry(at).or_default().push(sender))
    }

    pub fn next_timer(&self) -> Option<Moment> {
        self.timers.keys().next().copied()
    }

    pub fn on_time(&mut self, now: Moment) {
        // One that nobody waits for any more must not cause a turn.
        while let Some(due) =
            self.timers.first_entry().filter(|it| *it.key() <= now || it.get().iter().all(Sender::is_canceled))
        {
            due.remove();
        }
    }

    pub fn news(&mut self) -> Receiver<()> {
        channel(|sender| self.news.push(sender))
    }

    /// Something that a task may be waiting for has changed, such as a route or a peer.
    pub fn on_news(&mut self) {
        self.news.clear();
    }

    pub fn call(
        &mut self,
        id: Unique,
        node: NodeId,
        deadline: Moment,
        is_hasty: bool,
    ) -> Receiver<Result<Reply, Refusal>> {
        channel(|reply| _ = self.calls.insert(id, Call { node, deadline, is_hasty, reply }))
    }

    pub fn end_hasty_calls(&mut self, is_overdue: impl Fn(NodeId) -> bool) {
        self.calls.retain(|_, call| !(call.is_hasty && is_overdue(call.node)));
    }

    pub fn on_return(&mut self, id: Unique, result: Result<Reply, Refusal>) {
        if let Some(call) = self.calls.remove(&id) {
            call.reply.send(result).ok();
        }
    }

    pub fn on_down(&mut self, node: NodeId) {
        self.calls.retain(|_, call| call.node != node);
    }

    pub fn job(&mut self, job: JobId) -> Receiver<Vec<Option<Value>>> {
        channel(|sender| _ = self.jobs.insert(job, sender))
    }

    pub fn on_job(&mut self, job: JobId, values: Vec<Option<Value>>) {
        if let Some(waiter) = self.jobs.remove(&job) {
            waiter.send(values).ok();
        }
    }

    pub fn compute(&mut self, work: Work) -> Receiver<()> {
        self.last_work.0 += 1;
        self.effects.push(Effect::Compute { id: self.last_work, work });
        channel(|sender| _ = self.computing.insert(self.last_work, sender))
    }

    pub fn on_computed(&mut self, id: WorkId) {
        self.computing.remove(&id);
    }

    pub fn drain_effects(&mut self) -> impl Iterator<Item = Effect> {
        self.effects.drain(..)
    }
}
