//! A receiver on the same machine reads the sender's own pages, so it sees any that change too soon.

use super::*;
use crate::{
    inbox::Inbox,
    peers::{
        frame::{self, Batch},
        inbound::Receiver,
        socket::{self, Stream},
    },
};
use oncekv_node::Event;
use oncekv_types::{NodeId, Unique, Value};
use oncekv_wire::{Lane, Message, Reply};
use std::time::{Duration, Instant};
use tokio::{io::BufReader, net::TcpListener, time::sleep};

async fn lane() -> (Stream, TcpStream, Gauge) {
    crate::memory::pool();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (Stream::Left(sender), listener.accept().await.unwrap().0, Gauge::new(Lane::Log, Duration::ZERO))
}

/// It takes the blocks that the last one has left.
fn message(byte: u8, sizes: &[usize]) -> Message {
    let value = |&size| {
        let mut buffer = ValueBuffer::with_capacity(size);
        buffer.end().put_bytes(byte, size);
        Some(Value::new(buffer.finish()))
    };
    Message::Return { id: Unique::default(), result: Ok(Reply::Values(sizes.iter().map(value).collect())) }
}

async fn send(message: Message, lane: &mut socket::Writer, gauge: &Gauge) {
    let mut batch = Batch::default();
    batch.push(&message);
    batch.send(lane, gauge).await.unwrap();
}

#[tokio::test]
async fn what_was_lent_arrives_unchanged_though_its_lane_has_ended_and_its_blocks_have_other_values() {
    const SIZES: &[usize] = &[70_000, 9];
    let (sender, receiver, gauge) = lane().await;
    let (reports, mut lane) = socket::split(sender);
    send(message(1, SIZES), &mut lane, &gauge).await;
    assert_eq!(gauge.lent_bytes() > 0, *IS_POSSIBLE);
    let _while_lent = message(2, SIZES);
    drop((reports, lane, gauge));
    let _afterwards = [3, 4].map(|byte| message(byte, SIZES));

    let mut receiver = BufReader::new(receiver);
    let head = frame::read_head(&mut receiver).await.unwrap().unwrap();
    assert_eq!(frame::read_values(&mut receiver, head).await.unwrap(), message(1, SIZES));
}

#[tokio::test]
async fn values_of_all_sizes_arrive_intact_at_a_slow_receiver_whose_reports_repay_every_loan() {
    let (sender, receiver, gauge) = lane().await;
    let ((reports, mut lane), inbox, arriving) = (socket::split(sender), Inbox::default(), &Semaphore::new(1 << 30));
    let nth = |n: usize| message(n as u8, &[n * 7919 % 900_000, n % 3 * 5000, n * 104_729 % 90_000]);
    let receiving =
        Receiver { from: NodeId::of("n1"), lane: Lane::Log, inbox: &inbox, arriving, relief: &Default::default() };
    let send_all = async {
        let mut most_bytes = 0;
        for n in 0..300 {
            send(nth(n), &mut lane, &gauge).await;
            most_bytes = gauge.lent_bytes().max(most_bytes);
        }
        assert!(most_bytes <= LANE_BYTES && (most_bytes > 0) == *IS_POSSIBLE, "{most_bytes} bytes were lent");
    };
    let take_all = async {
        let mut numbers = 0..300;
        while !numbers.is_empty() || gauge.lent_bytes() > 0 {
            let mut inputs = Vec::new();
            inbox.take(&mut inputs, Instant::now(), None);
            for (event, _) in inputs {
                let Event::Message { message, .. } = event else { continue };
                assert_eq!(message, nth(numbers.next().unwrap()));
            }
            sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! {
        Err(error) = receiving.run(receiver) => panic!("{error}"),
        Err(error) = gauge.watch(reports) => panic!("{error}"),
        _ = async { tokio::join!(send_all, take_all) } => {}
    }
}
