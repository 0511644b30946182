//! How many connections a client has, and which of them a request takes.

use bytes::Bytes;
use futures_util::future::join_all;
use http::{HeaderValue, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use oncekv_client::{Builder, Client, Error};
use oncekv_gate::{Gate, Limits, Upload, offer_sharing, switch_to_sharing};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Current,
    /// It knows nothing of shared connections.
    Old,
    /// As behind a proxy that passes the offer on, but not the upgrade.
    Declining,
}

struct Node {
    address: String,
    gate: Arc<Gate>,
    most_connections: AtomicUsize,
    shared_puts: AtomicUsize,
    upgrades: AtomicUsize,
    probes: AtomicUsize,
}

impl Node {
    /// A put takes 50 ms. That of the key `stuck` has its body left unread, and that of `full` gets 507.
    async fn start(kind: Kind) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let gate = Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into());
        let (address, (most_connections, shared_puts, upgrades, probes)) =
            (listener.local_addr().unwrap().to_string(), Default::default());
        let node = Arc::new(Self { address, gate: gate.clone(), most_connections, shared_puts, upgrades, probes });
        let answering = node.clone();
        gate.listen(listener, None, move |request| answering.clone().answer(kind, request));
        node
    }

    async fn answer(self: Arc<Self>, kind: Kind, request: Request<Upload>) -> Response<Full<Bytes>> {
        if let Some(switch) = switch_to_sharing(&request).filter(|_| kind == Kind::Current) {
            self.upgrades.fetch_add(1, Relaxed);
            return switch.map(|()| Full::default());
        }
        self.most_connections.fetch_max(self.gate.open_connections(), Relaxed);
        let (offer, mut response) = (offer_sharing(&request), Response::new(r#"{"routes":[]}"#.into()));
        self.probes.fetch_add((request.uri() == "/healthz").into(), Relaxed);
        if request.uri() == "/v1/kv/stuck" {
            return std::future::pending().await;
        }
        if request.uri() == "/v1/kv/full" {
            response = Response::new(r#"{"error":"no_space","message":"full"}"#.into());
            *response.status_mut() = StatusCode::INSUFFICIENT_STORAGE;
        }
        if request.method() == "PUT" {
            self.shared_puts.fetch_add(offer.is_none().into(), Relaxed);
            request.into_body().collect().await.unwrap();
            sleep(Duration::from_millis(50)).await;
        }
        response.headers_mut().extend(offer.filter(|_| kind != Kind::Old));
        response.headers_mut().insert("oncekv-cluster", HeaderValue::from_static("ours"));
        response.headers_mut().insert("etag", HeaderValue::from_static("\"v1\""));
        response
    }
}

fn builder(address: &str) -> Builder {
    Client::builder(&format!("http://{address}")).timeout(Duration::ZERO)
}

/// They have no key, so no window holds them back.
async fn put_at_once(client: &Client, count: usize) {
    let put = |_| client.call_json::<serde_json::Value>(http::Method::PUT, "/v1/thing", Some(&"value"));
    join_all((0..count).map(put)).await.into_iter().for_each(|answer| drop(answer.unwrap()));
}

#[tokio::test]
async fn a_crowd_of_requests_takes_a_few_connections_from_its_very_start() {
    let node = Node::start(Kind::Current).await;
    put_at_once(&builder(&node.address).build().unwrap(), 2000).await;
    let [connections, upgrades, probes, shared_puts] =
        [&node.most_connections, &node.upgrades, &node.probes, &node.shared_puts].map(|count| count.load(Relaxed));
    assert!(upgrades <= 4 && shared_puts >= 1990, "{upgrades} shared connections, {shared_puts} shared puts");
    // Four are for the first requests, and are used while the shared ones open. A probe may need its own.
    assert!(
        connections <= 4 + upgrades + probes.min(1),
        "{connections} connections, {upgrades} shared, {probes} probes"
    );
}

#[tokio::test]
async fn where_none_can_be_shared_every_request_succeeds_on_a_bounded_number() {
    for (kind, is_plain) in [(Kind::Old, false), (Kind::Declining, false), (Kind::Current, true)] {
        let node = Node::start(kind).await;
        let client = if is_plain { builder(&node.address).plain_http() } else { builder(&node.address) };
        put_at_once(&client.build().unwrap(), 600).await;
        assert!(node.most_connections.load(Relaxed) <= 270, "{}", node.most_connections.load(Relaxed));
        assert_eq!(node.shared_puts.load(Relaxed), 0);
    }
}

#[tokio::test]
async fn a_proxy_that_passes_the_upgrade_on_and_then_expects_http_gets_no_call() {
    let (node, proxy) = (Node::start(Kind::Current).await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (client, address) = (builder(&proxy.local_addr().unwrap().to_string()).build().unwrap(), node.address.clone());
    let pass_on = async |mut near: TcpStream, mut far: TcpStream| {
        let mut head = vec![0; 4096];
        let length = near.read(&mut head).await?;
        far.write_all(&head[..length]).await?;
        match head.starts_with(b"GET /v1/calls") {
            true => tokio::io::copy(&mut far, &mut near).await.map(drop),
            false => tokio::io::copy_bidirectional(&mut near, &mut far).await.map(drop),
        }
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = proxy.accept().await {
            tokio::spawn(pass_on(near, TcpStream::connect(&address).await.unwrap()));
        }
    });
    put_at_once(&client, 50).await;
    assert_eq!(node.shared_puts.load(Relaxed), 0);
}

#[tokio::test]
async fn a_refusal_of_the_very_first_write_leaves_it_in_doubt_only_behind_a_proxy() {
    for kind in [Kind::Current, Kind::Declining] {
        let client = builder(&Node::start(kind).await.address).build().unwrap();
        // The second is too large for a shared connection.
        let other = builder(&Node::start(kind).await.address).build().unwrap();
        for error in
            [client.put("full", "text").await, other.put("full", vec![0; 5 << 20]).await].map(Result::unwrap_err)
        {
            match kind {
                Kind::Declining => assert!(matches!(error, Error::OutcomeUnknown(_)), "{error:?}"),
                _ => assert!(matches!(error, Error::Refused { status: 507, .. }), "{error:?}"),
            }
        }
    }
}

/// HAProxy opens a tunnel only for a 101 that has the headers of an upgrade, and nginx only for one that has no redirect.
#[tokio::test]
async fn a_node_agrees_to_share_in_a_way_that_no_proxy_passes_on() {
    let mut socket = TcpStream::connect(&Node::start(Kind::Current).await.address).await.unwrap();
    let ask = "GET /v1/calls HTTP/1.1\r\nconnection: upgrade\r\nupgrade: oncekv-calls/1\r\nhost: localhost\r\n\r\n";
    socket.write_all(ask.as_bytes()).await.unwrap();
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(socket.read_u8().await.unwrap());
    }
    let head = String::from_utf8(head).unwrap();
    assert!(head.starts_with("HTTP/1.1 101 ") && !head.contains("upgrade"), "{head}");
    assert!(head.contains("\r\nx-accel-redirect: /healthz\r\n"), "{head}");
}

#[test]
fn a_call_ends_though_its_connection_is_on_a_runtime_that_rests() {
    let serving = tokio::runtime::Runtime::new().unwrap();
    let node = serving.block_on(Node::start(Kind::Current));
    let client = Client::builder(&format!("http://{}", node.address)).build().unwrap();
    let [first, second] = [(); 2].map(|()| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());
    while node.shared_puts.load(Relaxed) == 0 {
        first.block_on(put_at_once(&client, 1));
    }
    second.block_on(async { timeout(Duration::from_secs(60), put_at_once(&client, 1)).await.unwrap() });
}

#[tokio::test]
async fn small_puts_go_on_while_large_ones_are_held_up() {
    let node = Node::start(Kind::Current).await;
    let client = builder(&node.address).build().unwrap();
    put_at_once(&client, 50).await;
    let value = Bytes::from_iter((0..2_000_000).map(|_| rand::random::<u8>()));
    let large = join_all([(); 20].map(|()| client.put("stuck", value.clone()).into_future()));
    let small = async {
        sleep(Duration::from_millis(500)).await;
        let before = node.shared_puts.load(Relaxed);
        timeout(Duration::from_secs(5), client.put("small", "value").into_future()).await.unwrap().unwrap();
        assert_eq!(node.shared_puts.load(Relaxed), before + 1);
    };
    tokio::select! {
        ended = large => panic!("{ended:?}"),
        () = small => {}
    }
}

#[tokio::test]
async fn many_gets_spread_over_connections_while_as_many_small_puts_share_one() {
    let node = Node::start(Kind::Current).await;
    let client = builder(&node.address).build().unwrap();
    put_at_once(&client, 200).await;
    put_at_once(&client, 200).await;
    assert_eq!(node.upgrades.load(Relaxed), 1);
    let get = |_| client.call_json::<serde_json::Value>(http::Method::GET, "/v1/thing", None::<&()>);
    join_all((0..200).map(get)).await.into_iter().for_each(|answer| drop(answer.unwrap()));
    assert!(node.upgrades.load(Relaxed) > 1);
}
