//! A wait that has found no change ends with its point, whatever becomes of its later scans.

mod common;

use common::{answer, serve};
use futures_util::future::BoxFuture;
use oncekv_access::Access;
use oncekv_gate::{Gate, Limits};
use oncekv_service::*;
use oncekv_sim::Embedded;
use oncekv_types::{Change, Cursor, Error, Key, NodeId, Page, PageSize, Value, Write};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

/// It tells of a change. The scan for that then gets an empty first page, and this error for the next.
struct Cluster {
    store: Arc<Embedded>,
    has_woken: AtomicBool,
    error: Error,
}

impl Service for Cluster {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        let answer = match request {
            Request::AwaitChange { .. } => {
                self.has_woken.store(true, SeqCst);
                Ok(Response::Changed)
            }
            Request::ScanChanges { .. } if self.has_woken.load(SeqCst) => {
                let cursor = Cursor { node: NodeId(1), scan: Default::default(), next: Key::END };
                Ok(Response::Page(Page { entries: Vec::new(), cursor: Some(cursor), point: None }))
            }
            Request::NextPage { .. } => Err(self.error),
            _ => return self.store.call(request),
        };
        Box::pin(async { answer })
    }
}

#[tokio::test]
async fn a_wait_ends_in_time_with_its_point_though_a_later_page_fails() {
    for error in [Error::Unavailable, Error::ScanGone] {
        let cluster = Arc::new(Cluster { store: Embedded::new(), has_woken: false.into(), error });
        let gate = Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into());
        let address = serve(cluster.clone(), &gate, Access::open(cluster.clone(), Vec::new())).await;
        let mut socket = TcpStream::connect(address).await.unwrap();
        let request =
            "GET /v1/scan?prefix=a/&since=now&wait=2s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        socket.write_all(request.as_bytes()).await.unwrap();
        // A page is tried for 20 s.
        let answer = timeout(Duration::from_secs(15), answer(socket)).await.expect("it outlasted its wait");
        assert!(answer.contains(r#"{"done":true,"count":0,"point":"#), "{answer}");
        assert!(cluster.has_woken.load(SeqCst));
    }
}

/// The store has a change by the time that a reader waits for one. After a scan's first page it is cut off.
struct CutOff(Arc<Embedded>);

impl Service for CutOff {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        match request {
            Request::NextPage { .. } => Box::pin(async { Err(Error::Unavailable) }),
            Request::AwaitChange { .. } => {
                let put = |name| {
                    let (value, attributes) = (Value::new("new".into()), Default::default());
                    let change = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
                    self.0.call(Request::Write(Write::new(Key::user(name).unwrap(), change, Default::default())))
                };
                let puts = futures_util::future::try_join_all(["a/1", "a/2"].map(put));
                Box::pin(async { puts.await.map(|_| Response::Changed) })
            }
            Request::ScanChanges { scan, since, page } => {
                self.0.call(Request::ScanChanges { scan, since, page: PageSize { entries: 1, ..page } })
            }
            _ => self.0.call(request),
        }
    }
}

#[tokio::test]
async fn a_later_scan_that_is_cut_off_amid_its_changes_breaks_off_at_the_wait_s_time() {
    let service = Arc::new(CutOff(Embedded::new()));
    let gate = Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into());
    let address = serve(service.clone(), &gate, Access::open(service, Vec::new())).await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    let request = "GET /v1/scan?prefix=a/&since=now&wait=3s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    socket.write_all(request.as_bytes()).await.unwrap();
    // Any other scan's page is tried for 20 s.
    let mut answer = Vec::new();
    let _or_is_reset =
        timeout(Duration::from_secs(15), socket.read_to_end(&mut answer)).await.expect("it outlasted its wait");
    let answer = String::from_utf8(answer).unwrap();
    assert!(answer.contains(r#""key":"a/1""#) && !answer.contains("done"), "{answer}");
}

/// Pages after the first find no majority until then.
struct Outage {
    store: Arc<Embedded>,
    until: Instant,
}

impl Service for Outage {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        match request {
            Request::NextPage { .. } if Instant::now() < self.until => Box::pin(async { Err(Error::Unavailable) }),
            _ => self.store.call(request),
        }
    }
}

#[tokio::test]
async fn a_first_scan_that_has_found_changes_outlasts_its_wait_to_give_them_all() {
    let (store, gate) = (Embedded::new(), Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into()));
    let ask = async |service: Arc<dyn Service>, request: &str| {
        let address = serve(service.clone(), &gate, Access::open(service, Vec::new())).await;
        let mut socket = TcpStream::connect(address).await.unwrap();
        let head = format!("{request} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
        socket.write_all(head.as_bytes()).await.unwrap();
        answer(socket).await
    };
    let empty = ask(store.clone(), "GET /v1/scan?prefix=a/").await;
    let point = empty.split_once(r#""point":""#).unwrap().1.split_once('"').unwrap().0;
    for number in 0..20 {
        ask(store.clone(), &format!("PUT /v1/kv/a/{number}")).await;
    }
    let outage = Outage { store, until: Instant::now() + Duration::from_secs(3) };
    let changes = ask(Arc::new(outage), &format!("GET /v1/scan?prefix=a/&since={point}&wait=1s")).await;
    assert!(changes.contains(r#"{"done":true,"count":20,"point":"#), "{changes}");
}
