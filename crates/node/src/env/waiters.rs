//! What tasks are waiting for. Dropping a sender wakes its task too.

use crate::{Effect, WorkId};
use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_storage::disk::{JobId, Work};
use oncekv_types::{Moment, NodeId, Unique, Value};
use oncekv_wire::{Refusal, Reply};
use rustc_hash::FxHashMap;
use std::{collections::BTreeMap, time::Duration};

/// A disk that has stalled for writes may still read.
const TIME_FOR_A_READ: Duration = Duration::from_millis(200);

type Values = Vec<Option<Value>>;

/// A read that a stall has held up. It tells if the disk ends that after all.
pub struct Late(pub Receiver<Result<Values, Late>>);

struct Job {
    /// When a read began, until it is late.
    read_since: Option<Moment>,
    values: Sender<Result<Values, Late>>,
}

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
    jobs: BTreeMap<JobId, Job>,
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

    pub fn job(&mut self, job: JobId, read_since: Option<Moment>) -> Receiver<Result<Values, Late>> {
        channel(|values| _ = self.jobs.insert(job, Job { read_since, values }))
    }

    pub fn on_job(&mut self, job: JobId, values: Values) {
        if let Some(waiter) = self.jobs.remove(&job) {
            waiter.values.send(Ok(values)).ok();
        }
    }

    /// Call each tick of a stall.
    pub fn end_late_reads(&mut self, now: Moment) {
        for job in self.jobs.values_mut() {
            if job.read_since.take_if(|since| now - *since >= TIME_FOR_A_READ).is_some() {
                let (later, late) = oneshot::channel();
                std::mem::replace(&mut job.values, later).send(Err(Late(late))).ok();
            }
        }
    }

    pub fn is_late(&self, read: JobId) -> bool {
        self.jobs.get(&read).is_some_and(|job| job.read_since.is_none())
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
