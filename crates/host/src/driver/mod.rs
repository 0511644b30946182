//! Runs the node: its loop on a thread of its own, fed by the [`Inbox`], and its messages and answers delivered by a
//! task beside the sockets.
//!
//! The loop is the one thing that can't be spread over cores, so while it is busy it does nothing that another thread can.

mod computation;
mod courier;
mod door;
mod load;
mod turns;

pub use door::Door;

use crate::{disk::RealDisk, inbox::Inbox, peers::Peers, shared_task::SharedTask, threads, uptime::Uptime};
use anyhow::Result;
use courier::Courier;
use oncekv_node::Node;
use std::{sync::Arc, time::Duration};
use tokio::{
    runtime::Handle,
    sync::{mpsc::unbounded_channel, oneshot},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use turns::Loop;

pub struct Driver {
    pub inbox: Inbox,
    courier: Courier,
    peers: Arc<Peers>,
    delivery: Arc<SharedTask<Courier>>,
    ended: oneshot::Receiver<Result<(), oncekv_storage::disk::DiskError>>,
}

impl Driver {
    pub fn start(
        mut node: Node,
        disk: Arc<RealDisk>,
        peers: Arc<Peers>,
        door: &Door,
        began: Uptime,
        stop: CancellationToken,
        gather: Option<Duration>,
    ) -> Result<Self> {
        let (inbox, (outbox, deliveries), (end, ended)) = (Inbox::default(), unbounded_channel(), oneshot::channel());
        peers.set_footing(node.footing());
        let courier = Courier::new(peers.clone(), disk.clone(), inbox.clone(), deliveries)?;
        door.outlook.send_replace(node.outlook());
        let delivery = Arc::new(SharedTask::default());
        let turns = Loop::new(node, disk, inbox.clone(), (outbox, delivery.clone()), began, gather);
        let (back_at, outlook) = (door.back_at.clone(), door.outlook.clone());
        let runtime = Handle::current();
        threads::spawn("node", move || {
            let _runtime = runtime.enter();
            end.send(turns.run(&stop, &back_at, &outlook)).ok();
        })?;
        Ok(Self { courier, peers, delivery, inbox, ended })
    }

    /// Returns once the node has stopped or failed.
    pub async fn run(self) -> Result<()> {
        let inbox = self.inbox.clone();
        let _timer = AbortOnDropHandle::new(tokio::spawn(async move { inbox.callers().keep_time().await }));
        let courier =
            self.peers.among_links(async move { self.delivery.run(Box::pin(self.courier.deliver_all())).await }).await;
        self.ended.await??;
        courier.finish().await;
        Ok(())
    }
}
