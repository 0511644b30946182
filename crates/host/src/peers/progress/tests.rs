//! One lane, through a relay that misbehaves. Time is paused, so the times are exact.

use super::*;
use crate::{
    inbox::Inbox,
    peers::{frame::Batch, inbound::Receiver},
};
use bytes::Bytes;
use oncekv_types::{NodeId, Unique, Value};
use oncekv_wire::{Message, Reply};
use std::cell::Cell;
use tokio::{
    io::{AsyncReadExt, DuplexStream, ReadHalf, WriteHalf, duplex, split},
    sync::Semaphore,
};

/// It stands for the network's queues.
const BUFFER_BYTES: usize = 1 << 20;

struct Trial {
    gauge: Gauge,
    inbox: Inbox,
}

impl Trial {
    fn new() -> Self {
        Self { gauge: Gauge::new(Lane::Log, Duration::ZERO), inbox: Inbox::default() }
    }

    /// Sends a value of that size each 100 ms, if it can. Gives the time at which the sender gave up, or `None` after a minute.
    async fn run(
        &self,
        value_bytes: usize,
        relay: impl AsyncFnOnce(ReadHalf<DuplexStream>, WriteHalf<DuplexStream>),
    ) -> Option<Duration> {
        let ((sender, near), (far, receiver)) = (duplex(BUFFER_BYTES), duplex(BUFFER_BYTES));
        let ((reports, mut lane), (from_sender, mut to_sender)) = (split(sender), split(near));
        let ((mut from_receiver, to_receiver), began) = (split(far), Instant::now());
        let value = Some(Value::new(Bytes::from(vec![7; value_bytes])));
        let message = Message::Return { id: Unique::default(), result: Ok(Reply::Values(vec![value])) };
        let send = async {
            loop {
                let mut batch = Batch::default();
                batch.push(&message);
                batch.write(&mut lane, &self.gauge).await.unwrap();
                sleep(REPORT_EVERY).await;
            }
        };
        let arriving = &Semaphore::new(1 << 30);
        let end = Receiver {
            from: NodeId::of("n1"),
            lane: Lane::Log,
            inbox: &self.inbox,
            arriving,
            relief: &Default::default(),
        };
        let drain_inbox = async {
            loop {
                self.inbox.take(&mut Vec::new(), std::time::Instant::now(), None);
                sleep(REPORT_EVERY).await;
            }
        };
        let back = tokio::io::copy(&mut from_receiver, &mut to_sender);
        let others =
            async { tokio::join!(send, relay(from_sender, to_receiver), back, end.run(receiver), drain_inbox) };
        tokio::select! {
            _ = self.gauge.watch(reports) => Some(began.elapsed()),
            _ = timeout(Duration::from_secs(60), others) => None,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lane_whose_bytes_vanish_is_given_up_within_five_seconds() {
    let gave_up = Trial::new()
        .run(20_000, async |mut from, mut to| {
            tokio::io::copy(&mut (&mut from).take(10_000), &mut to).await.unwrap();
            tokio::io::copy(&mut from, &mut tokio::io::sink()).await.unwrap();
        })
        .await;
    assert!(gave_up.is_some_and(|after| after < Duration::from_secs(5)), "{gave_up:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lane_whose_frame_never_ends_is_given_up_though_its_bytes_arrive() {
    let gave_up = Trial::new()
        .run(10, async |mut from, mut to| {
            from.read_u32_le().await.unwrap();
            to.write_u32_le(1 << 20).await.unwrap();
            tokio::io::copy(&mut from, &mut to).await.unwrap();
        })
        .await;
    assert!(gave_up.is_some_and(|after| after < Duration::from_secs(5)), "{gave_up:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lane_that_its_receiver_holds_back_is_left_alone() {
    let trial = Trial::new();
    trial.inbox.set_wants_log(false);
    let gave_up = trial.run(500_000, async |mut from, mut to| _ = tokio::io::copy(&mut from, &mut to).await).await;
    assert_eq!(gave_up, None);
}

#[tokio::test(start_paused = true)]
async fn a_slow_lane_stays_full_and_its_queue_stays_short() {
    const STEP: Duration = Duration::from_millis(10);
    const STEP_BYTES: usize = 2000;
    let (trial, began) = (Trial::new(), Instant::now());
    let (carried_bytes, most_queued_bytes) = (Cell::new(0), Cell::new(0));
    let relay = async |mut from: ReadHalf<_>, mut to: WriteHalf<_>| loop {
        let mut step = [0; STEP_BYTES];
        let bytes = from.read(&mut step).await.unwrap();
        to.write_all(&step[..bytes]).await.unwrap();
        carried_bytes.set(carried_bytes.get() + bytes as u64);
        // By then what was written at first has gone.
        if began.elapsed() > Duration::from_secs(15) {
            let queued_bytes = trial.gauge.with(|flight| flight.written_bytes) - carried_bytes.get();
            most_queued_bytes.set(most_queued_bytes.get().max(queued_bytes));
        }
        sleep(STEP).await;
    };
    assert_eq!(trial.run(16 << 20, relay).await, None);
    let seconds = |bytes: &Cell<u64>| bytes.get() as f64 / STEP_BYTES as f64 * STEP.as_secs_f64();
    let (carried, queued) = (seconds(&carried_bytes), seconds(&most_queued_bytes));
    assert!(carried > 54.0 && queued < 0.8, "it was busy for {carried} s, with a queue of up to {queued} s");
}
