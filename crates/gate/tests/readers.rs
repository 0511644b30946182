//! A reader that keeps the rules gets its answer.

use bytes::Bytes;
use http_body_util::Full;
use oncekv_gate::{Caller, Gate, Limits, Start, Wait};
use oncekv_service::{Answer, Request, Response, Service};
use oncekv_sim::Embedded;
use oncekv_types::{Change, Error, Key, Point, Scan, Span, Value, Write};
use std::{
    pin::Pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket},
    time::{self, Instant},
};

fn gate() -> Arc<Gate> {
    Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into())
}

#[tokio::test]
async fn a_slow_but_steady_reader_is_not_taken_for_silent() {
    const BYTES: usize = 40 << 20;
    let (listener, socket) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpSocket::new_v4().unwrap());
    socket.set_recv_buffer_size(16 << 10).unwrap();
    let mut reader = socket.connect(listener.local_addr().unwrap()).await.unwrap();
    gate().listen(listener, None, async |_| http::Response::new(Full::new(Bytes::from(vec![0; BYTES]))));
    reader.write_all(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n").await.unwrap();
    // Four minutes at 8 KB/s, in skipped time.
    let mut got = vec![0; 120 * 16_000];
    for piece in got.chunks_mut(16_000) {
        reader.read_exact(piece).await.unwrap();
        time::sleep(Duration::from_millis(2)).await;
        time::pause();
        time::advance(Duration::from_secs(2)).await;
        time::resume();
    }
    reader.read_to_end(&mut got).await.unwrap();
    assert!(got.len() > BYTES, "it was broken off after {} bytes", got.len());
}

fn put(name: &str, size_bytes: usize) -> Request {
    let (key, value) = (Key::user(name).unwrap(), Value::new(vec![0; size_bytes].into()));
    let change = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
    Request::Write(Write {
        key,
        change,
        condition: Default::default(),
        idempotency_key: None,
        permit: None,
        options: None,
        brief: None,
        keep: None,
    })
}

/// Its one value is longer at each read.
struct Growing(Arc<Embedded>, AtomicUsize);

impl Service for Growing {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let (store, put) = (self.0.clone(), put("log", self.1.fetch_add(16, Relaxed)));
        Box::pin(async move {
            store.call(put).await?;
            store.call(request).await
        })
    }
}

#[tokio::test]
async fn a_value_that_keeps_growing_can_be_read() {
    let service = Growing(Embedded::new(), AtomicUsize::new(1 << 20));
    let found = gate().get(&service, &Key::user("log").unwrap(), &Caller::default()).await;
    assert!(found.unwrap().unwrap().is_whole());
}

/// It notes each use, and takes seconds for a later page that has entries.
struct Crowded(Arc<Embedded>, Mutex<Vec<Instant>>);

impl Service for Crowded {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        self.1.lock().unwrap().push(Instant::now());
        let is_slow = matches!(&request, Request::NextPage { cursor, .. } if cursor.next != Key::END);
        let answer = self.0.call(request);
        Box::pin(async move {
            time::sleep(Duration::from_secs(if is_slow { 4 } else { 0 })).await;
            answer.await
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_is_being_sent_is_used_every_second_however_slow_the_store() {
    let crowded = Arc::new(Crowded(Embedded::new(), Mutex::default()));
    for number in 0..30 {
        crowded.0.call(put(&number.to_string(), 1)).await.unwrap();
    }
    let (service, start) = (crowded.clone() as _, Start::New(Scan::of(Span::all())));
    let _pages = gate().scan(&service, &Caller::default(), start, true, None).await.unwrap();
    time::sleep(Duration::from_secs(60)).await;
    let uses = [crowded.1.lock().unwrap().clone(), vec![Instant::now()]].concat();
    let longest = uses.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(longest < Duration::from_secs(1), "it was unused for {longest:?}");
}

/// It tells of a change, and then loses its links.
struct CutOff;

impl Service for CutOff {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        Box::pin(async move {
            if matches!(request, Request::AwaitChange { .. }) {
                return Ok(Response::Changed);
            }
            time::sleep(Duration::from_secs(8)).await;
            Err(Error::Unavailable)
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_ends_at_its_time_though_a_scan_is_under_way() {
    let (gate, until) = (gate(), Instant::now() + Duration::from_secs(2));
    let (service, seat) = (Arc::new(CutOff), gate.shares.waiting_reader().unwrap());
    let wait = Wait { gate, service, caller: Caller::default(), values: false, limit: None, until, seat };
    assert!(wait.next_scan(&Span::all(), &Point::default(), || ()).await.is_none());
    assert!(Instant::now() >= until && until.elapsed() < Duration::from_millis(10), "{:?} late", until.elapsed());
}
