//! Runs the node: its loop on a thread of its own, fed by the [`Inbox`].
//!
//! The loop is the one thing that can't be spread over cores. So it leaves to other threads all that costs more than waking them.

mod courier;
mod door;
mod gathering;
mod turns;

pub use door::Door;

use crate::{disk::RealDisk, inbox::Inbox, peers::Peers, threads, uptime::Uptime};
use anyhow::Result;
use courier::Courier;
use oncekv_node::Node;
use std::sync::Arc;
use tokio::{runtime::Handle, sync::oneshot};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use turns::Loop;

/// Dropping it ends the loop.
pub struct Driver {
    pub inbox: Inbox,
    ended: oneshot::Receiver<Result<Courier, oncekv_storage::disk::DiskError>>,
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
        let (inbox, runtime, (end, ended)) = (Inbox::default(), Handle::current(), oneshot::channel());
        peers.set_footing(node.footing());
        let courier = Courier::new(peers, disk.clone(), inbox.clone())?;
        door.outlook.send_replace(node.outlook());
        let turns = Loop::new(node, disk, inbox.clone(), courier, began);
        let (back_at, outlook) = (door.back_at.clone(), door.outlook.clone());
        threads::spawn("node", move || {
            let _runtime = runtime.enter();
            end.send(turns.run(&stop, &back_at, &outlook)).ok();
        })?;
        Ok(Self { inbox, ended })
    }

    /// Returns once the node has stopped or failed.
    pub async fn run(mut self) -> Result<()> {
        let inbox = self.inbox.clone();
        let _timer = AbortOnDropHandle::new(tokio::spawn(async move { inbox.callers().keep_time().await }));
        let courier = (&mut self.ended).await??;
        self.inbox.close();
        courier.finish().await;
        Ok(())
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.inbox.close();
    }
}
