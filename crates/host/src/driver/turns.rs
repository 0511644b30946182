//! The node's loop. Each turn feeds in everything that waits, flushes once, and hands on the effects. So the busier
//! the node is, the larger its batches become.

use super::{courier::Courier, load::Load};
use crate::{disk::RealDisk, inbox::Inbox, shared_task::SharedTask, uptime::Uptime};
use oncekv_node::{Effect, Event, Node, Now, TICK};
use oncekv_storage::disk::DiskError;
use oncekv_types::Moment;
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc::UnboundedSender, watch};
use tokio_util::sync::CancellationToken;

/// How long a clean stop may take.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

pub struct Loop {
    node: Node,
    disk: Arc<RealDisk>,
    inbox: Inbox,
    outbox: UnboundedSender<Vec<Effect>>,
    courier: Arc<SharedTask<Courier>>,
    load: Load,
    began: Uptime,
    /// The least time between two turns that take requests.
    gather: Option<Duration>,
    stop_began: Option<Moment>,
    stopped: bool,
}

impl Loop {
    pub fn new(
        node: Node,
        disk: Arc<RealDisk>,
        inbox: Inbox,
        (outbox, courier): (UnboundedSender<Vec<Effect>>, Arc<SharedTask<Courier>>),
        began: Uptime,
        gather: Option<Duration>,
    ) -> Self {
        Self {
            node,
            disk,
            inbox,
            outbox,
            courier,
            load: Load::default(),
            began,
            gather,
            stop_began: None,
            stopped: false,
        }
    }

    /// Returns once the node has stopped or failed, or the inbox has been closed.
    pub fn run(
        mut self,
        stop: &CancellationToken,
        back_at: &watch::Sender<Moment>,
        outlook: &watch::Sender<oncekv_types::Outlook>,
    ) -> Result<(), DiskError> {
        let (mut inputs, mut tick_at, mut requests_at) = (Vec::new(), Moment::default(), None);
        while !self.stopped {
            let wake_at = self.node.wake_at().map_or(tick_at, |at| at.min(tick_at));
            let Some(requests) = self.inbox.take(&mut inputs, self.began.instant(wake_at), requests_at) else { break };
            let now = self.began.now();
            if requests > 0 {
                requests_at = self.gather.map(|gather| self.began.instant(now.moment + gather));
            }
            for (event, _room) in inputs.drain(..) {
                // The front ends must know of a format before any report says that this node does.
                let is_format = matches!(event, Event::FormatsStored(_) | Event::FormatHeard(_));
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
            if self.node.take_new_missing() {
                outlook.send_replace(self.node.outlook());
            }
            if self.node.back_at() > *back_at.borrow() {
                back_at.send_replace(self.node.back_at());
            }
            self.hand_on(effects);
            self.inbox.set_wants_log(self.node.wants_log());
            self.load.on_turn(now.moment, Moment(self.began.elapsed()));
        }
        Ok(())
    }

    /// Waking a thread costs more than most effects do. So the loop wakes only the courier, and not even that if it has time.
    fn hand_on(&mut self, effects: Vec<Effect>) {
        self.stopped |= effects.iter().any(|effect| matches!(effect, Effect::Stopped));
        if !effects.is_empty() {
            let send = || _ = self.outbox.send(effects);
            if self.load.is_high() { send() } else { self.courier.help(send) }
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::DiskId;
    use oncekv_node::{Genesis, Settings, Start};
    use oncekv_service::{Request, Response};
    use oncekv_storage::disk::Disk;
    use oncekv_types::{Arrival, BootId, Format, Formats, NodeInfo, Outlook};

    #[tokio::test]
    async fn front_ends_know_of_a_format_before_their_node_reports_it() {
        let (folder, began, inbox) = (tempfile::tempdir().unwrap(), Uptime::start(), Inbox::default());
        let disk = RealDisk::open(folder.path(), DiskId(rand::random()), 1 << 20).unwrap();
        let info = NodeInfo { name: "n1".into(), ..NodeInfo::default() };
        let start = Start {
            machine_time: None,
            machine: 0,
            forgotten: Default::default(),
            boot: BootId(1),
            known: Vec::new(),
            genesis: Some(Genesis { founders: vec![(info.clone(), BootId(1))] }),
            formats: Formats::at(Format::SEVENTH),
        };
        let node = Node::open(Settings::new(info, 512 << 20), disk.clone(), start, began.now()).unwrap();
        let (outbox, mut effects) = tokio::sync::mpsc::unbounded_channel();
        let (outlook, mut front_end) = watch::channel(Outlook::default());
        let turns = Loop::new(node, disk.clone(), inbox.clone(), (outbox, Arc::default()), began, None);
        let running = std::thread::spawn(move || turns.run(&Default::default(), &Default::default(), &outlook));

        // A tick has just passed, so the next can't bring the news in time.
        front_end.wait_for(|it| it.format == Format::SEVENTH).await.unwrap();
        inbox.post(Event::FormatsStored(Formats::at(Format::EIGHTH)));
        inbox.call(Arrival::default(), Request::Metrics);
        let report = |effect| match effect {
            Effect::Reply { answer: Ok(Response::Metrics(metrics)), .. } => Some(metrics.formats.active),
            _ => None,
        };
        let reported = loop {
            if let Some(format) = effects.recv().await.unwrap().into_iter().find_map(report) {
                break format;
            }
        };
        assert_eq!([reported, front_end.borrow().format], [Format::EIGHTH; 2]);

        inbox.close();
        running.join().unwrap().unwrap();
        disk.set_witness(None).unwrap();
        disk.close();
    }
}
