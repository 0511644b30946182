//! Shared connections, between the real client's end and the node's, on a clock that moves only when all tasks wait.

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, future::join_all, stream};
use http::{Request, Response};
use http_body_util::{BodyExt, BodyStream, Full, StreamBody, combinators::UnsyncBoxBody};
use hyper::body::{Body, Frame};
use oncekv_calls::{ANSWER_WINDOW_BYTES, Connection, Failure, Kind, Outgoing, Pending, RequestHead};
use oncekv_gate::{Caller, Gate, Limits, Upload, Urgency, switch_to_sharing};
use oncekv_types::Moment;
use proptest::{
    prelude::*,
    sample::Index,
    test_runner::{Config, RngSeed},
};
use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
    sync::watch,
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};

type Client = Connection<Full<Bytes>>;
type Reply = Response<UnsyncBoxBody<Bytes, io::Error>>;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Node {
    gate: Arc<Gate>,
    /// The path of each call that has begun, and how some have ended.
    seen: Arc<Mutex<Vec<String>>>,
}

fn value(size: usize) -> Bytes {
    (0..size).map(|at| (at % 251) as u8).collect()
}

fn whole(bytes: Bytes) -> Reply {
    Response::new(Full::new(bytes).map_err(io::Error::other).boxed_unsync())
}

fn streamed(chunks: impl futures_util::Stream<Item = io::Result<Bytes>> + Send + 'static) -> Reply {
    Response::new(StreamBody::new(chunks.map(|chunk| chunk.map(Frame::data))).boxed_unsync())
}

impl Node {
    fn new() -> Self {
        Self::with(Limits::default())
    }

    fn with(limits: Limits) -> Self {
        Self { gate: Gate::new(limits, env!("CARGO_TARGET_TMPDIR").into()), seen: Arc::default() }
    }

    fn note(&self, what: impl Into<String>) {
        self.seen.lock().unwrap().push(what.into());
    }

    fn seen(&self) -> Vec<String> {
        self.seen.lock().unwrap().clone()
    }

    /// A path is a verb and a number.
    async fn answer(self, request: Request<Upload>) -> Reply {
        if let Some(switch) = switch_to_sharing(&request) {
            return switch.map(|()| whole(Bytes::new()).into_body());
        }
        let (head, upload) = request.into_parts();
        self.note(head.uri.path());
        let (verb, number) = head.uri.path().rsplit_once('/').unwrap_or_default();
        let (number, caller) = (number.parse().unwrap_or(0).min(32 << 20), head.extensions.get::<Caller>().unwrap());
        match verb {
            "/echo" => {
                sleep(Duration::from_millis(number as u64)).await;
                let size = upload.size_hint().exact();
                let chunks = BodyStream::new(upload).map(|frame| Ok(frame?.into_data().unwrap()));
                match self.gate.gather::<io::Error>(caller, chunks, size).await {
                    Ok((bytes, _)) => whole(bytes),
                    Err(error) => {
                        self.note(error.to_string());
                        Response::builder().status(400).body(whole(error.to_string().into()).into_body()).unwrap()
                    }
                }
            }
            "/whole" => whole(value(number)),
            "/held" => whole(self.gate.reserve(number).await.unwrap().hold(value(number), caller)),
            "/stream" => streamed(stream::iter(0..number).map(|_| Ok(value(1000)))),
            "/broken" => streamed(stream::iter([Ok(value(number)), Err(io::Error::other("gone"))])),
            "/until-left" => {
                Urgency::current().unwrap().left().await;
                self.note("left");
                whole(Bytes::new())
            }
            _ => Response::builder().status(404).body(whole(Bytes::new()).into_body()).unwrap(),
        }
    }

    /// The socket has been upgraded. The task ends with the node's end of it.
    async fn socket(&self, buffer_bytes: usize) -> (DuplexStream, JoinHandle<()>) {
        let ((mut near, far), node) = (duplex(buffer_bytes), self.clone());
        let served = async move { node.gate.serve(far, Moment::default(), |it| node.clone().answer(it)).await };
        let served = tokio::spawn(served);
        assert!(oncekv_calls::upgrade(&mut near, b"localhost").await.unwrap());
        (near, served)
    }

    async fn connect(&self) -> Client {
        open(self.socket(16 << 10).await.0).await
    }

    /// Each way, the link passes 1 MB a second while `is_up`.
    async fn connect_slowly(&self, is_up: watch::Receiver<bool>) -> Client {
        let (near, middle) = duplex(1000);
        let ((from_node, to_node), (from_client, to_client)) =
            (tokio::io::split(self.socket(1000).await.0), tokio::io::split(middle));
        for (mut from, mut to) in [(from_node, to_client), (from_client, to_node)] {
            let (mut is_up, mut bytes) = (is_up.clone(), [0; 1000]);
            tokio::spawn(async move {
                while let Ok(length @ 1..) = from.read(&mut bytes).await {
                    sleep(Duration::from_millis(1)).await;
                    is_up.wait_for(|is_up| *is_up).await.ok()?;
                    to.write_all(&bytes[..length]).await.ok()?;
                }
                to.shutdown().await.ok()
            });
        }
        open(near).await
    }
}

async fn open(socket: DuplexStream) -> Client {
    let (client, driver) = Connection::open(socket).await.unwrap();
    tokio::spawn(driver);
    client
}

fn head(path: &str, body_bytes: usize) -> Vec<u8> {
    let request = Request::put(path).header("if-match", "\"v1\"").header("x-rare", "text").body(()).unwrap();
    RequestHead::encode(&request, body_bytes as u64).unwrap()
}

fn begin(client: &Client, path: &str, body: Bytes) -> Result<Pending<Full<Bytes>>, Failure> {
    client.call(Outgoing { head: head(path, body.len()), body_bytes: body.len(), body: Full::new(body) })
}

async fn finish(call: Pending<Full<Bytes>>) -> Result<(u16, Bytes), Failure> {
    let (head, body) = call.answer().await?.into_parts();
    Ok((head.status.as_u16(), body.collect().await?.to_bytes()))
}

fn call(client: &Client, path: &str, body: Bytes) -> impl Future<Output = Result<(u16, Bytes), Failure>> + use<> {
    let call = begin(client, path, body);
    async { finish(call?).await }
}

#[tokio::test(start_paused = true)]
async fn calls_of_every_size_get_their_own_answers_in_any_order() {
    let node = Node::new();
    for buffer_bytes in [777, 1 << 20] {
        let client = open(node.socket(buffer_bytes).await.0).await;
        let sizes = [0, 1, 999, 8192, 65_535, 65_536, 65_537, 300_000, 2_000_000];
        let calls = sizes.iter().cycle().take(27).enumerate().map(async |(number, &size)| {
            let echo = call(&client, &format!("/echo/{}", number * 7 % 10), value(size + number));
            let got = call(&client, &format!("/whole/{size}"), Bytes::new());
            assert!(echo.await.unwrap() == (200, value(size + number)) && got.await.unwrap() == (200, value(size)));
        });
        join_all(calls).await;
        assert_eq!(call(&client, "/stream/5000", Bytes::new()).await.unwrap().1, value(1000).repeat(5000));
    }
    assert_eq!(node.gate.body_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_small_call_passes_large_answers_on_a_slow_link() {
    let is_up = watch::Sender::new(true);
    let client = Node::new().connect_slowly(is_up.subscribe()).await;
    let large = tokio::spawn(join_all([(); 4].map(|()| call(&client, "/whole/2000000", Bytes::new()))));
    sleep(SECOND).await;
    let began = Instant::now();
    assert_eq!(call(&client, "/echo/0", value(100)).await.unwrap().0, 200);
    assert!(began.elapsed() < Duration::from_millis(150) && !large.is_finished(), "{:?}", began.elapsed());
    assert!(client.load().unwrap().has_large);
    assert!(large.await.unwrap().into_iter().all(|answer| answer.unwrap().1 == value(2_000_000)));
    assert!(!client.load().unwrap().has_large);
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_is_not_read_holds_up_no_other_and_is_broken_off_in_the_end() {
    let (node, size) = (Node::new(), 2 * ANSWER_WINDOW_BYTES);
    let client = node.connect().await;
    let unread = begin(&client, &format!("/held/{size}"), Bytes::new()).unwrap();
    sleep(SECOND).await;
    assert_eq!(call(&client, "/whole/300000", Bytes::new()).await.unwrap().1, value(300_000));
    assert_eq!(node.gate.body_bytes(), size);
    sleep(Limits::default().idle).await;
    assert_eq!(node.gate.body_bytes(), 0);
    assert!(matches!(finish(unread).await, Err(Failure::Broken(_))));
}

#[tokio::test]
async fn an_answer_that_is_not_read_goes_to_the_spool_when_its_memory_is_wanted() {
    let (node, size) = (Node::with(Limits { memory_bytes: 64 << 20, ..Limits::default() }), 30 << 20);
    let client = node.connect().await;
    let unread = begin(&client, &format!("/held/{size}"), Bytes::new()).unwrap();
    while node.gate.body_bytes() < size {
        sleep(SECOND / 100).await;
    }
    assert!(node.gate.reserve(40 << 20).await.is_ok());
    assert!(finish(unread).await.unwrap().1 == value(size));
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_fails_midway_never_seems_whole() {
    let client = Node::new().connect().await;
    assert!(matches!(call(&client, "/broken/10", Bytes::new()).await, Err(Failure::Broken(_))));
    assert_eq!(call(&client, "/whole/1", Bytes::new()).await.unwrap().0, 200);
}

#[tokio::test(start_paused = true)]
async fn bodies_that_are_not_taken_hold_back_only_other_bodies() {
    let node = Node::new();
    let client = node.connect().await;
    let waiting = tokio::spawn(join_all([(); 10].map(|()| call(&client, "/echo/1000", value(1 << 20)))));
    sleep(SECOND / 2).await;
    assert_eq!(node.seen().len(), 4, "the others wait in the client");
    assert!(timeout(SECOND / 100, call(&client, "/whole/1", Bytes::new())).await.is_ok());
    assert!(waiting.await.unwrap().into_iter().all(|answer| answer.unwrap().1 == value(1 << 20)));
}

#[tokio::test(start_paused = true)]
async fn all_connections_together_park_only_so_much() {
    let node = Node::new();
    let clients = join_all([(); 12].map(|()| node.connect())).await;
    let answers = join_all(clients.iter().map(|client| call(client, "/echo/1000", value(4_000_000)))).await;
    let (taken, refused): (Vec<_>, Vec<_>) = answers.into_iter().flatten().partition(|(status, _)| *status == 200);
    assert!((1..=8).contains(&taken.len()) && taken.len() + refused.len() == 12, "{} were taken", taken.len());
    assert!(refused.iter().all(|(_, why)| why.ends_with(b"out of memory")));
    for client in &clients {
        assert_eq!(call(client, "/echo/10", value(4_000_000)).await.unwrap().0, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_refused_unread_uses_up_no_credit() {
    let client = Node::new().connect().await;
    for _ in 0..20 {
        assert_eq!(call(&client, "/unknown/0", value(2_000_000)).await.unwrap().0, 404);
    }
    assert_eq!(call(&client, "/echo/0", value(2_000_000)).await.unwrap().0, 200);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_given_up_is_withdrawn_or_its_handler_is_told() {
    let (node, is_up) = (Node::new(), watch::Sender::new(true));
    let client = node.connect_slowly(is_up.subscribe()).await;
    let calls = [("/until-left/0", 0), ("/echo/0", 4_000_000), ("/echo/1", 10)];
    let calls = calls.map(|(path, size)| begin(&client, path, value(size)).unwrap());
    sleep(SECOND / 10).await;
    drop(calls);
    sleep(3 * SECOND).await;
    let mut seen = node.seen();
    seen.sort();
    assert_eq!(seen, ["/echo/0", "/until-left/0", "left", "the upload was cut short: unexpected end of file"]);
    assert_eq!(call(&client, "/echo/0", value(9)).await.unwrap().1, value(9));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stops_finishes_its_calls_and_says_which_it_has_not_taken() {
    let (node, is_up) = (Node::new(), watch::Sender::new(true));
    let client = node.connect_slowly(is_up.subscribe()).await;
    let taken = call(&client, "/echo/900", value(1));
    sleep(SECOND / 10).await;
    is_up.send_replace(false);
    let (gate, on_its_way) = (node.gate.clone(), call(&client, "/echo/0", value(2)));
    tokio::spawn(async move { gate.drain(10 * SECOND).await });
    sleep(SECOND / 10).await;
    is_up.send_replace(true);
    assert!(matches!(on_its_way.await, Err(Failure::NotTaken(_))));
    assert_eq!(taken.await.unwrap().0, 200);
    assert_eq!(node.seen(), ["/echo/900"]);
    assert!(matches!(call(&client, "/echo/0", value(3)).await, Err(Failure::NotTaken(_))));
}

#[tokio::test(start_paused = true)]
async fn when_a_connection_breaks_only_the_calls_that_had_not_left_are_known_not_to_be_taken() {
    let (socket, served) = Node::new().socket(1000).await;
    let client = open(socket).await;
    let calls = [(); 6].map(|()| call(&client, "/echo/5000", value(1 << 20)));
    sleep(SECOND).await;
    served.abort();
    let in_doubt = join_all(calls).await.into_iter().map(|answer| matches!(answer.unwrap_err(), Failure::Broken(_)));
    assert_eq!(Vec::from_iter(in_doubt), [true, true, true, true, false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_connection_takes_no_more_calls_once_it_is_silent_but_does_while_its_calls_are_slow() {
    let is_up = watch::Sender::new(true);
    let client = Node::new().connect_slowly(is_up.subscribe()).await;
    let slow = call(&client, "/echo/7000", value(1));
    sleep(5 * SECOND).await;
    assert!(client.is_fit());
    is_up.send_replace(false);
    sleep(3 * SECOND).await;
    assert!(!client.is_fit());
    is_up.send_replace(true);
    assert_eq!(slow.await.unwrap().0, 200);
}

#[tokio::test(start_paused = true)]
async fn a_call_waits_for_as_long_as_its_connection_lives_and_fails_once_that_is_dead() {
    let is_up = watch::Sender::new(true);
    let client = Node::new().connect_slowly(is_up.subscribe()).await;
    let answers = join_all([(); 20].map(|()| call(&client, "/echo/0", value(2_000_000)))).await;
    assert!(answers.into_iter().all(|answer| answer.unwrap().0 == 200));
    sleep(SECOND).await;
    is_up.send_replace(false);
    let unanswered = timeout(60 * SECOND, call(&client, "/echo/0", value(1))).await;
    assert!(matches!(unanswered, Ok(Err(Failure::Broken(_)))));
}

#[tokio::test(start_paused = true)]
async fn connections_that_read_no_answers_leave_a_seat_at_once() {
    let node = Node::new();
    let _sockets = stall(&node, 8).await;
    assert_eq!(call(&node.connect().await, "/whole/1", Bytes::new()).await.unwrap().0, 200);
}

async fn stall(node: &Node, connections: usize) -> Vec<DuplexStream> {
    let (head, mut sockets) = (head("/whole/50000", 0), Vec::new());
    for calls in vec![1000; connections].into_iter().chain([5000]) {
        let (mut socket, _) = node.socket(1 << 20).await;
        let requests = (0..calls).flat_map(|id| [&Kind::Request.header(id, head.len() as u32)[..], &head].concat());
        socket.write_all(&Vec::from_iter(Kind::Hello.header(0, 0).into_iter().chain(requests))).await.unwrap();
        sockets.push(socket);
        sleep(SECOND / 10).await;
    }
    sockets
}

#[tokio::test(start_paused = true)]
async fn connections_that_go_on_reading_no_answers_keep_no_more_seats_than_others_get() {
    let node = Node::new();
    let _sockets = stall(&node, 20).await;
    sleep(3 * SECOND).await;
    let other = node.connect().await;
    let answers = join_all([(); 100].map(|()| call(&other, "/echo/100", Bytes::new()))).await;
    assert_eq!(Vec::from_iter(answers.into_iter().map(|answer| answer.unwrap().0)), [200; 100]);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_finds_no_seat_is_refused() {
    let node = Node::new();
    let clients = join_all([(); 5].map(|()| node.connect())).await;
    let calls = clients.iter().flat_map(|client| (0..1000).map(|_| call(client, "/echo/1000", Bytes::new())));
    let statuses = Vec::from_iter(join_all(calls).await.into_iter().flatten().map(|(status, _)| status));
    let refused = statuses.iter().filter(|&&status| status == 429).count();
    assert!(refused > 0 && node.seen().len() < 4096, "{refused} were refused");
    assert_eq!((statuses.len() - refused, node.gate.take_turned_away()), (node.seen().len(), refused as u64));
}

fn conversation() -> Vec<u8> {
    let request = |id, path, body: &[u8]| {
        let head = head(path, body.len());
        let data = [&Kind::Data.header(id, body.len() as u32)[..], body].concat();
        [&Kind::Request.header(id, head.len() as u32)[..], &head, &data].concat()
    };
    let frames = [
        Kind::Hello.header(0, 0).into(),
        request(0, "/echo/0", b"first"),
        request(1, "/echo/50", b"parked"),
        request(2, "/until-left/0", b""),
        request(3, "/stream/3", b""),
        Kind::Credit.header(3, 100).into(),
        Kind::Reset.header(2, 0).into(),
        request(4, "/whole/70000", b"unread"),
    ];
    frames.concat()
}

fn garble(mut bytes: Vec<u8>, edits: &[(Index, u8, u8)]) -> Vec<u8> {
    for (at, how, byte) in edits {
        let at = at.index(bytes.len());
        match how % 4 {
            0 => bytes[at] = *byte,
            1 => bytes[at] = byte % 8,
            2 => bytes.insert(at, *byte),
            _ => _ = bytes.remove(at),
        }
    }
    bytes
}

/// Gives what the node said.
async fn tell(node: &Node, bytes: &[u8], at_once: usize) -> Vec<u8> {
    let (socket, served) = node.socket(1 << 20).await;
    let (mut from_node, mut to_node) = tokio::io::split(socket);
    for piece in bytes.chunks(at_once) {
        let _or_it_has_hung_up = to_node.write_all(piece).await;
        tokio::task::yield_now().await;
    }
    sleep(SECOND / 4).await;
    to_node.shutdown().await.unwrap();
    let mut said = Vec::new();
    let ended = futures_util::future::join(from_node.read_to_end(&mut said), served);
    timeout(100_000 * SECOND, ended).await.expect("the connection never ends").1.expect("its task has panicked");
    said
}

fn paused<T>(test: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(test)
}

proptest! {
    // For a longer run, set `PROPTEST_CASES`.
    #![proptest_config(Config {
        cases: Config::default().cases.max(3000),
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    })]

    #[test]
    fn garbled_calls_end_their_connection_at_worst_and_leave_nothing_behind(
        edits in prop::collection::vec(any::<(Index, u8, u8)>(), 0..4),
        at_once in 1..400_usize,
    ) {
        paused(async {
            let node = Node::new();
            tell(&node, &garble(conversation(), &edits), at_once).await;
            assert!(!edits.is_empty() || node.seen().len() == 6, "{:?}", node.seen());
            assert_eq!((node.gate.body_bytes(), node.gate.open_connections()), (0, 0));
        });
    }

    #[test]
    fn garbled_answers_end_every_call(edits in prop::collection::vec(any::<(Index, u8, u8)>(), 0..4)) {
        paused(async {
            let mut said = tell(&Node::new(), &conversation(), usize::MAX).await;
            // Most of it is one value, whose bytes nothing here checks.
            let rest = said.split_off(200);
            let (near, mut far) = duplex(1 << 20);
            far.write_all(&said[..9]).await.unwrap();
            let client = open(near).await;
            let calls = join_all([(); 5].map(|()| call(&client, "/echo/0", Bytes::new()).map(drop)));
            sleep(SECOND / 100).await;
            far.write_all(&[garble(said[9..].into(), &edits), rest].concat()).await.unwrap();
            drop(far);
            timeout(SECOND, calls).await.expect("a call never ends");
        });
    }
}

#[tokio::test(start_paused = true)]
async fn bodies_that_have_been_answered_earn_a_dead_connection_no_time() {
    let (node, is_up) = (Node::new(), watch::Sender::new(true));
    let client = node.connect_slowly(is_up.subscribe()).await;
    for _ in 0..40 {
        assert_eq!(call(&client, "/unknown/0", value(10_000)).await.unwrap().0, 404);
    }
    is_up.send_replace(false);
    assert!(matches!(timeout(14 * SECOND, call(&client, "/whole/1", Bytes::new())).await, Ok(Err(Failure::Broken(_)))));
}
