//! The node's loop. Each turn feeds in everything that waits, flushes once, and hands on the effects. So the busier
//! the node is, the larger its batches become.

use super::courier::Outbox;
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
    outbox: Outbox,
    began: Uptime,
    stop_began: Option<Moment>,
    stopped: bool,
    inputs: Vec<crate::inbox::Input>,
    tick_at: Moment,
    busy: Duration,
    failure: Option<DiskError>,
}

impl Loop {
    pub fn new(node: Node, disk: Arc<RealDisk>, inbox: Inbox, outbox: Outbox, began: Uptime) -> Self {
        Self { node, disk, inbox, outbox, began, stop_began: None, stopped: false, inputs: Vec::new(), tick_at: Moment::default(), busy: Duration::ZERO, failure: None }
    }

    /// Returns once the node has stopped or failed, or the inbox has been closed.
    pub fn run(
        self,
        stop: &CancellationToken,
        back_at: &watch::Sender<Moment>,
        outlook: &watch::Sender<oncekv_types::Outlook>,
    ) -> Result<(), DiskError> {
        let (inbox, shared) = (self.inbox.clone(), Arc::new(parking_lot::Mutex::new(self)));
        let weak = Arc::downgrade(&shared);
        inbox.set_helper(Box::new(move || {
            let Some(shared) = weak.upgrade() else { return };
            let mut this = shared.lock();
            if !this.stopped && this.inbox.is_due() {
                this.failure = this.turn(|_, _| Ok(())).err();
            }
        }));
        loop {
            inbox.wait();
            let mut this = shared.lock();
            if this.stopped || this.failure.is_some() {
                return this.failure.take().map_or(Ok(()), Err);
            }
            this.turn(|this, now| {
                if now.moment >= this.tick_at {
                    this.tick_at = now.moment + TICK;
                    this.inbox.set_quiet(std::mem::take(&mut this.busy) < TICK * 6 / 10);
                    this.tick(now, stop)?;
                    outlook.send_replace(this.node.outlook());
                }
                Ok(())
            })?;
            if this.node.back_at() > *back_at.borrow() {
                back_at.send_replace(this.node.back_at());
            }
        }
    }

    fn turn(&mut self, tick: impl FnOnce(&mut Self, Now) -> Result<(), DiskError>) -> Result<(), DiskError> {
        self.stopped = !self.inbox.take(&mut self.inputs);
        let now = self.began.now();
        self.inputs.drain(..).try_for_each(|(event, _room)| self.node.handle(now, event))?;
        tick(self, now)?;
        let effects = self.node.flush(now)?;
        self.busy += self.began.elapsed() - now.moment.0;
        self.hand_on(effects);
        self.inbox.set_wants_log(self.node.wants_log());
        let wake_at = self.node.wake_at().map_or(self.tick_at, |at| at.min(self.tick_at));
        self.inbox.end_turn(self.began.instant(wake_at));
        Ok(())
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

    fn hand_on(&mut self, effects: Vec<Effect>) {
        self.stopped |= effects.iter().any(|effect| matches!(effect, Effect::Stopped));
        if !effects.is_empty() {
            self.outbox.send(effects, !self.inbox.is_due());
        }
    }
}
