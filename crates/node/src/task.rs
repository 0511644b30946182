//! What a task can wait for: a tick, another node, or the disk.

use crate::{core::Core, request};
use futures_channel::oneshot;
use futures_util::{FutureExt, future::BoxFuture};
use oncekv_storage::{
    Reading,
    disk::{DiskError, JobId},
};
use oncekv_types::{Error, Moment, NodeId, Unique, Value};
use oncekv_wire::{Message, Op, Refusal, Reply};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

pub type Task = BoxFuture<'static, oncekv_storage::Result<()>>;
pub type Spawn = Box<dyn FnOnce(Cx) -> Task + Send>;

/// Why something was not served.
#[derive(Debug)]
pub enum Fail {
    Refused(Refusal),
    /// No answer came, or not one that fits. The other node may or may not have acted.
    Lost,
    Disk(DiskError),
}

pub type Served<T> = Result<T, Fail>;

impl From<DiskError> for Fail {
    fn from(error: DiskError) -> Self {
        Self::Disk(error)
    }
}

impl From<Error> for Fail {
    fn from(error: Error) -> Self {
        Self::Refused(Refusal::Failed(error))
    }
}

/// Keeps only the failure that ends the node.
pub fn survive<T>(served: Served<T>) -> oncekv_storage::Result<Option<T>> {
    match served {
        Ok(value) => Ok(Some(value)),
        Err(Fail::Disk(error)) => Err(error),
        Err(Fail::Refused(_) | Fail::Lost) => Ok(None),
    }
}

struct Call {
    node: NodeId,
    deadline: Moment,
    reply: oneshot::Sender<Result<Reply, Refusal>>,
}

/// Dropping a sender wakes its task too.
#[derive(Default)]
pub struct Waiters {
    calls: BTreeMap<Unique, Call>,
    ticks: Vec<oneshot::Sender<()>>,
    news: Vec<oneshot::Sender<()>>,
    jobs: BTreeMap<JobId, oneshot::Sender<Vec<Option<Value>>>>,
}

impl Waiters {
    pub fn on_tick(&mut self, now: Moment) {
        self.calls.retain(|_, call| now < call.deadline);
        self.ticks.clear();
        self.news.clear();
    }

    /// A route has changed, or a node has come up or gone down.
    pub fn on_news(&mut self) {
        self.news.clear();
    }

    pub fn on_down(&mut self, node: NodeId) {
        self.calls.retain(|_, call| call.node != node);
    }

    pub fn on_return(&mut self, id: Unique, result: Result<Reply, Refusal>) {
        if let Some(call) = self.calls.remove(&id) {
            call.reply.send(result).ok();
        }
    }

    pub fn on_job(&mut self, job: JobId, values: Vec<Option<Value>>) {
        if let Some(waiter) = self.jobs.remove(&job) {
            waiter.send(values).ok();
        }
    }

    pub fn job(&mut self, job: JobId) -> impl Future<Output = Vec<Option<Value>>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.jobs.insert(job, sender);
        receiver.map(|values| values.expect("every job ends"))
    }
}

/// A task's handle on the node.
#[derive(Clone)]
pub struct Cx(Arc<Mutex<Core>>);

impl Cx {
    pub fn new(core: Core) -> Self {
        Self(Arc::new(Mutex::new(core)))
    }

    /// The guard is not `Send` and tasks must be, so the compiler refuses to hold it across an `await`.
    pub fn core(&self) -> MutexGuard<'_, Core> {
        self.0.try_lock().expect("a node runs one thing at a time")
    }

    pub fn with<T>(&self, step: impl FnOnce(&mut Core) -> T) -> T {
        step(&mut self.core())
    }

    pub fn now(&self) -> Moment {
        self.core().now.moment
    }

    pub async fn tick(&self) {
        let (sender, receiver) = oneshot::channel();
        self.core().waiters.ticks.push(sender);
        receiver.await.ok();
    }

    /// Until the next tick, or sooner if a route or a node changes.
    pub async fn news(&self) {
        let (sender, receiver) = oneshot::channel();
        self.core().waiters.news.push(sender);
        receiver.await.ok();
    }

    pub async fn sleep(&self, duration: Duration) {
        let until = self.now() + duration;
        while self.now() < until {
            self.tick().await;
        }
    }

    /// Fails with [`Fail::Lost`] at the deadline, or as soon as the node is seen to be down.
    pub async fn call(&self, node: NodeId, op: Op, deadline: Moment) -> Served<Reply> {
        if node == self.with(|core| core.id) {
            return request::serve(self.clone(), node, op).await;
        }
        let (reply, receiver) = oneshot::channel();
        self.with(|core| {
            let id = core.unique();
            core.waiters.calls.insert(id, Call { node, deadline, reply });
            core.watch(node);
            core.send(node, Message::Call { id, op });
        });
        let result = receiver.await.map_err(|_| Fail::Lost)?;
        if let Err(Refusal::Elsewhere(Some(route))) = &result {
            self.core().learn(route);
        }
        result.map_err(Fail::Refused)
    }

    /// A call with the time that one step of background work gets.
    pub async fn ask(&self, node: NodeId, op: Op) -> Served<Reply> {
        self.call(node, op, self.now() + Duration::from_secs(15)).await
    }

    /// Must follow the start of the read with no `await` in between.
    pub async fn values(&self, reading: Reading) -> Vec<Option<Value>> {
        match reading {
            Reading::Ready(values) => values,
            Reading::Started(job) => self.with(|core| core.waiters.job(job)).await,
        }
    }
}

impl Core {
    pub fn spawn<F>(&mut self, task: impl FnOnce(Cx) -> F + Send + 'static)
    where
        F: Future<Output = Served<()>> + Send + 'static,
    {
        self.spawned.push(Box::new(|cx| task(cx).map(|served| survive(served).map(drop)).boxed()));
    }

    /// A call whose answer doesn't matter.
    pub fn tell(&mut self, node: NodeId, op: Op) {
        self.spawn(move |cx| async move { cx.ask(node, op).await.map(drop) });
    }
}
