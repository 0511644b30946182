//! A task's handle on the replicas and what they stand on, and the things that it can wait for.

use crate::{
    env::{Env, Late},
    replicas::Replicas,
    task::{Fail, Served, Shared, Task, survive},
};
use futures_util::{
    FutureExt,
    future::{Either, select},
};
use oncekv_storage::{Reading, View, disk::Work};
use oncekv_types::{Key, Moment, NodeId, Value, Version};
use oncekv_wire::{Op, Reply};
use std::{
    pin::pin,
    sync::{Arc, mpsc::Sender},
    time::Duration,
};

#[derive(Clone)]
pub struct Cx(Arc<Inner>);

struct Inner {
    state: Shared<(Replicas, Env)>,
    spawned: Sender<Task>,
}

impl Cx {
    pub fn new(replicas: Replicas, env: Env, spawned: Sender<Task>) -> Self {
        Self(Arc::new(Inner { state: Shared::new((replicas, env)), spawned }))
    }

    pub fn with<T>(&self, step: impl FnOnce(&mut Replicas, &mut Env) -> T) -> T {
        self.0.state.with(|(replicas, env)| step(replicas, env))
    }

    pub fn env<T>(&self, step: impl FnOnce(&mut Env) -> T) -> T {
        self.with(|_, env| step(env))
    }

    pub fn now(&self) -> Moment {
        self.env(|env| env.now.moment)
    }

    /// A refusal that says where the key may be.
    pub fn elsewhere(&self, key: &Key) -> Fail {
        self.env(|env| env.elsewhere(key))
    }

    /// A failure of the disk ends the node. Any other ends only the task.
    pub fn spawn(&self, task: impl Future<Output = Served<()>> + Send + 'static) {
        self.0.spawned.send(task.map(|served| survive(served).map(drop)).boxed()).ok();
    }

    pub async fn tick(&self) {
        self.env(|env| env.waiters.tick()).await.ok();
    }

    /// Until the next tick, or sooner if a route or a node changes.
    pub async fn news(&self) {
        self.env(|env| env.waiters.news()).await.ok();
    }

    /// Until the checkpoint with this number is durable.
    pub async fn checkpoint(&self, number: u64) {
        while self.env(|env| env.store.checkpointed()) < number {
            self.tick().await;
        }
    }

    pub async fn sleep(&self, duration: Duration) {
        let until = self.now() + duration;
        while self.now() < until {
            self.tick().await;
        }
    }

    /// Where a tick is too coarse.
    pub async fn sleep_exactly(&self, duration: Duration) {
        self.env(|env| env.waiters.timer(env.now.moment + duration)).await.ok();
    }

    /// Fails with [`Fail::Lost`] at the deadline, or as soon as the node is seen to be down.
    pub async fn call(&self, node: NodeId, op: Op, deadline: Moment) -> Served<Reply> {
        self.call_with(node, op, deadline, false).await
    }

    /// The same, but it fails as soon as the node has become overdue.
    pub async fn call_hastily(&self, node: NodeId, op: Op, deadline: Moment) -> Served<Reply> {
        self.call_with(node, op, deadline, true).await
    }

    async fn call_with(&self, node: NodeId, op: Op, deadline: Moment, is_hasty: bool) -> Served<Reply> {
        let reply = self.env(|env| {
            let (id, hop) = env.start_call(node, op);
            env.waiters.call(id, hop, deadline, is_hasty)
        });
        match reply.await {
            Err(_) | Ok(Ok(Reply::Lost)) => Err(Fail::Lost),
            Ok(result) => result.map_err(Fail::Refused),
        }
    }

    /// A call with the time that one step of background work gets.
    pub async fn ask(&self, node: NodeId, op: Op) -> Served<Reply> {
        self.call(node, op, self.now() + Duration::from_secs(15)).await
    }

    /// Stores blobs that wait for repair. No peer can do that for this node, so it waits out a stall.
    pub async fn repair(&self, blobs: Vec<(Key, Version, Value)>) -> oncekv_storage::Result<()> {
        if let Some(job) = self.env(|env| env.store.repair(blobs))? {
            self.env(|env| env.waiters.job(job, None)).await.expect("every job ends").ok();
        }
        Ok(())
    }

    /// Every wait for a read of this node's disk is this one. It ends once the disk has stalled, as whoever asked is then
    /// better off asking a peer. Must follow the start of the read with no `await` in between.
    pub async fn values_unless_late(&self, reading: Reading) -> Result<Vec<Option<Value>>, Late> {
        match reading {
            Reading::Ready(values) => Ok(values),
            Reading::Started(job) => {
                self.env(|env| env.waiters.job(job, Some(env.now.moment))).await.expect("every job ends")
            }
        }
    }

    /// The same, and it fails with [`Fail::Lost`].
    pub async fn values(&self, reading: Reading) -> Served<Vec<Option<Value>>> {
        self.values_unless_late(reading).await.map_err(|_| Fail::Lost)
    }

    /// Reads a snapshot of the index off the loop. The places that it finds are valid only if the snapshot is pinned.
    pub async fn read_index<T: Send + 'static, E: Into<Fail> + Send + 'static>(
        &self,
        view: &View,
        read: impl FnOnce(&View) -> Result<T, E> + Send + 'static,
    ) -> Served<T> {
        // Each job would keep its snapshot in memory for as long as the stall lasts.
        if self.env(|env| env.turns_to_peers() && env.store.oldest_work().is_some_and(|job| env.waiters.is_late(job))) {
            self.tick().await;
            return Err(Fail::Lost);
        }
        let view = view.clone();
        let (work, output) = Work::new(move || read(&view));
        self.values(Reading::Started(self.env(|env| env.store.start_work(work)))).await?;
        output.take().map_err(Into::into)
    }

    /// For a wait that needs this node's disk to write. It fails with [`Fail::Lost`] at a stall.
    pub async fn unless_stalled<T>(&self, work: impl Future<Output = T>) -> Served<T> {
        let stalled = async {
            while !self.env(|env| env.peers.own().stalled) {
                self.tick().await;
            }
        };
        match select(pin!(work), pin!(stalled)).await {
            Either::Left((done, _)) => Ok(done),
            Either::Right(_) => Err(Fail::Lost),
        }
    }

    /// Brings the keys' records into memory, so that looking them up doesn't hold up the loop.
    pub async fn warm(&self, keys: impl IntoIterator<Item = &Key>) -> Served<()> {
        let mut keys: Vec<_> =
            self.env(|env| keys.into_iter().filter(|key| !env.store.is_cached(key)).cloned().collect());
        // A checkpoint may end meanwhile. If one does again, the keys' blocks are at least cached.
        for _ in 0..2 {
            if keys.is_empty() {
                break;
            }
            let view = self.env(|env| env.store.view().clone());
            let found = self.read_index(&view, move |view| view.look_up(keys)).await?;
            keys = self.env(|env| env.store.remember(found)).err().unwrap_or_default();
        }
        Ok(())
    }

    /// Does work on bytes off the loop.
    pub async fn compute<T: Send + 'static>(&self, compute: impl FnOnce() -> T + Send + 'static) -> T {
        self.compute_on(None, compute).await
    }

    /// The same. If it has few bytes to work on, it may share a thread with other such work.
    pub async fn compute_on<T: Send + 'static>(
        &self,
        bytes: Option<u64>,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (work, output) = Work::new(compute);
        self.env(|env| env.waiters.compute(work.on_bytes(bytes))).await.ok();
        output.take()
    }
}
