//! The node's loop. Each turn feeds in everything that waits, flushes once, and hands on the effects. So the busier
//! the node is, the larger its batches become.

use super::{courier::Courier, gathering::Gathering};
use crate::{disk::RealDisk, inbox::Inbox, uptime::Uptime};
use oncekv_node::{Effect, Event, Node, Now, TICK};
use oncekv_storage::disk::DiskError;
use oncekv_types::Moment;
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// How long a clean stop may take.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

pub struct Loop {
    node: Node,
    disk: Arc<RealDisk>,
    inbox: Inbox,
    courier: Courier,
    began: Uptime,
    stop_began: Option<Moment>,
    stopped: bool,
}

impl Loop {
    pub fn new(node: Node, disk: Arc<RealDisk>, inbox: Inbox, courier: Courier, began: Uptime) -> Self {
        Self { node, disk, inbox, courier, began, stop_began: None, stopped: false }
    }

    /// Returns once the node has stopped or failed, or the inbox has been closed.
    pub fn run(
        mut self,
        stop: &CancellationToken,
        back_at: &watch::Sender<Moment>,
        outlook: &watch::Sender<oncekv_types::Outlook>,
    ) -> Result<Courier, DiskError> {
        let (mut inputs, mut tick_at, mut gathering) = (Vec::new(), Moment::default(), Gathering::default());
        while !self.stopped {
            let wake_at = self.node.wake_at().map_or(tick_at, |at| at.min(tick_at));
            let requests_at = gathering.until().map(|at| self.began.instant(at));
            let Some(requests) = self.inbox.take(&mut inputs, self.began.instant(wake_at), requests_at) else { break };
            let now = self.began.now();
            gathering.on_turn(now, requests);
            for (event, _room) in inputs.drain(..) {
                // The front ends must know of a format before any report says that this node does.
                let is_format = matches!(event, Event::FormatsStored(_));
                self.node.handle(now, event)?;
                if is_format {
                    outlook.send_replace(self.node.outlook());
                }
            }
            // The tick comes last, so that after a pause the node hears its peers before it judges them silent.
            if now.moment >= tick_at {
                tick_at = now.moment + TICK;
                self.tick(now, stop)?;
                outlook.send_replace(self.node.outlook());
            }
            let effects = self.node.flush(now)?;
            if self.node.back_at() > *back_at.borrow() {
                back_at.send_replace(self.node.back_at());
            }
            self.stopped |= effects.iter().any(|effect| matches!(effect, Effect::Stopped));
            self.courier.deliver(effects);
            self.inbox.set_wants_log(self.node.wants_log());
        }
        Ok(self.courier)
    }

    fn tick(&mut self, now: Now, stop: &CancellationToken) -> Result<(), DiskError> {
        self.disk.check_index()?;
        self.node.handle(now, Event::Tick)?;
        if stop.is_cancelled() && self.stop_began.is_none() {
            self.stop_began = Some(now.moment);
            self.node.handle(now, Event::Stop)?;
        }
        self.stopped |= self.stop_began.is_some_and(|began| now.moment - began > STOP_PATIENCE);
        Ok(())
    }
}
