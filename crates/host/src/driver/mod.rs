//! Runs the node: its loop on a thread of its own, fed by the [`Inbox`], and its messages and answers delivered by a
//! task beside the sockets.
//!
//! The loop is the one thing that can't be spread over cores, so it does nothing that another thread can.

mod courier;
mod door;
mod turns;

pub use door::Door;

use crate::{disk::RealDisk, inbox::Inbox, peers::Peers, threads, uptime::Uptime};
use anyhow::Result;
use courier::Courier;
use oncekv_node::Node;
use std::sync::Arc;
use tokio::sync::oneshot;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use turns::Loop;

pub struct Driver {
    pub inbox: Inbox,
    courier: Courier,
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
    ) -> Result<Self> {
        let (inbox, (end, ended)) = (Inbox::default(), oneshot::channel());
        peers.set_footing(node.footing());
        let (courier, outbox) = Courier::new(peers, disk.clone(), inbox.clone())?;
        door.outlook.send_replace(node.outlook());
        let turns = Loop::new(node, disk, inbox.clone(), outbox, began);
        let (back_at, outlook) = (door.back_at.clone(), door.outlook.clone());
        threads::spawn("node", move || _ = end.send(turns.run(&stop, &back_at, &outlook)))?;
        Ok(Self { courier, inbox, ended })
    }

    /// Returns once the node has stopped or failed.
    pub async fn run(mut self) -> Result<()> {
        let inbox = self.inbox.clone();
        let _timer = AbortOnDropHandle::new(tokio::spawn(async move { inbox.callers().keep_time().await }));
        let inbox = self.inbox.clone();
        let _helper = AbortOnDropHandle::new(tokio::spawn(async move { inbox.keep_helping().await }));
        self.courier.deliver_all().await;
        self.ended.await??;
        self.courier.finish().await;
        Ok(())
    }
}
