//! The node as the outside sees it: events in, effects out, and its tasks run in between.

use crate::{
    Effect, Event, Now, Settings, Start,
    core::Core,
    task::{Cx, Task},
};
use futures_util::{
    StreamExt,
    stream::FuturesUnordered,
    task::{ArcWake, waker},
};
use oncekv_storage::{Result, disk::Disk};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll},
};

/// Any error is fatal: drop the node. After `IndexDamaged`, it can be opened again on an empty index.
pub struct Node {
    cx: Cx,
    tasks: FuturesUnordered<Task>,
    woken: Arc<Woken>,
}

struct Woken(AtomicBool);

impl ArcWake for Woken {
    fn wake_by_ref(woken: &Arc<Self>) {
        woken.0.store(true, Ordering::Relaxed);
    }
}

impl Node {
    /// Blocks while it replays the log.
    pub fn open(settings: Settings, disk: Arc<dyn Disk>, start: Start, now: Now) -> Result<Self> {
        let cx = Cx::new(Core::open(settings, disk, start, now)?);
        Ok(Self { cx, tasks: FuturesUnordered::new(), woken: Arc::new(Woken(AtomicBool::new(true))) })
    }

    /// Feed it every event that is waiting before calling [`Node::flush`], so that they share batches.
    pub fn handle(&mut self, now: Now, event: Event) -> Result<()> {
        self.cx.core().handle(now, event)
    }

    pub fn flush(&mut self, now: Now) -> Result<Vec<Effect>> {
        let waker = waker(self.woken.clone());
        loop {
            let spawned = {
                let mut core = self.cx.core();
                core.now = now;
                core.work()?;
                std::mem::take(&mut core.spawned)
            };
            if !self.woken.0.swap(false, Ordering::Relaxed) && spawned.is_empty() {
                return self.cx.core().take_effects();
            }
            self.tasks.extend(spawned.into_iter().map(|spawn| spawn(self.cx.clone())));
            while let Poll::Ready(Some(ended)) = self.tasks.poll_next_unpin(&mut Context::from_waker(&waker)) {
                ended?;
            }
        }
    }

    /// When to flush again if no event has come by then. It is never more than a few milliseconds away.
    pub fn wake_at(&self) -> Option<oncekv_types::Moment> {
        self.cx.core().store.wake_at()
    }

    /// While false, the log lane should not be read, so that leaders feel this node's disk.
    pub fn wants_log(&self) -> bool {
        self.cx.core().inbox.is_empty()
    }

    pub fn metrics(&self) -> oncekv_types::NodeMetrics {
        self.cx.core().node_metrics()
    }

    pub fn routes(&self) -> oncekv_types::RouteTable {
        self.cx.core().routes.clone()
    }

    /// The members that replicas here have to hear from, since a disk may be old.
    pub fn awaited(&self) -> Vec<oncekv_types::Member> {
        self.cx.core().replicas.values().flat_map(|replica| replica.group.awaited()).collect()
    }

    /// Checks the space accounts against the index. It reads every record.
    pub fn audit(&self) -> std::result::Result<(), String> {
        self.cx.core().store.audit()
    }
}

impl std::fmt::Debug for Node {
    /// What each replica is doing, for finding out why a node is stuck.
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let core = self.cx.core();
        write!(f, "{:?}, {:?}, {:?}", core.peers.own, core.store.metrics(), core.store)?;
        for replica in core.replicas.values() {
            write!(f, "\n  {:?}, {:?}, {:?}", replica.holding, replica.merge, replica.group)?;
        }
        core.routes.iter().try_for_each(|route| write!(f, "\n  {route:?}"))
    }
}
