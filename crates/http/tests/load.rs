//! What the node is told of a write's caller.

mod common;

use futures_util::future::BoxFuture;
use oncekv_access::{Access, Credentials, KeySpec, Role};
use oncekv_gate::{Gate, Limits};
use oncekv_service::{Answer, Request, Service};
use oncekv_sim::Embedded;
use oncekv_types::{Arrival, Departure, Key, MAX_VALUE_BYTES, Space, Span};
use std::{net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    sync::{mpsc, watch},
    time::timeout,
};

/// Keeps each batch and each write to a user's key waiting, and hands the test what came with it.
struct Spy {
    node: Arc<Embedded>,
    writes: mpsc::UnboundedSender<(Arrival, Option<Departure>)>,
}

impl Service for Spy {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        self.node.call(request)
    }

    fn call_for(&self, arrival: Arrival, departure: Option<Departure>, request: Request) -> BoxFuture<'static, Answer> {
        let is_write = matches!(&request, Request::Write(write) if write.key.is_in(Space::User));
        if !is_write && !matches!(request, Request::Batch(_)) {
            return self.call(request);
        }
        self.writes.send((arrival, departure)).unwrap();
        Box::pin(std::future::pending())
    }
}

struct Server {
    address: SocketAddr,
    store: Arc<Embedded>,
    writes: mpsc::UnboundedReceiver<(Arrival, Option<Departure>)>,
    admin: Credentials,
    bulk: Credentials,
}

impl Server {
    async fn start() -> Self {
        let (gate, (sender, writes)) =
            (Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into()), mpsc::unbounded_channel());
        let store = Embedded::new();
        let node = gate
            .date_calls(Arc::new(Spy { node: store.clone(), writes: sender }), watch::channel(Default::default()).1);
        let admin = Credentials::generate();
        let access = Access::required(node.clone(), admin.clone());
        let spec = KeySpec {
            name: "import".into(),
            role: Role::ReadWrite,
            prefix: String::new(),
            bulk: true,
            expires_in_seconds: None,
        };
        let (_, bulk) = access.create_key(&access.look_up(&admin.id).await.unwrap().1, spec).await.unwrap();
        Self { address: common::serve(node, &gate, access).await, store, writes, admin, bulk }
    }

    async fn send_batch(&self, body: &str) -> TcpStream {
        let (mut socket, token) = (TcpStream::connect(self.address).await.unwrap(), self.admin.expose_token());
        let head = format!("POST /v1/batch HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n");
        let request = format!("{head}connection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        socket.write_all(request.as_bytes()).await.unwrap();
        socket
    }

    async fn put(&mut self, token: String, headers: &str) -> (TcpStream, Arrival, Departure) {
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        let head = format!("PUT /v1/kv/k HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n{headers}");
        socket.write_all(format!("{head}content-length: 1\r\n\r\nx").as_bytes()).await.unwrap();
        tokio::select! {
            Some((arrival, departure)) = self.writes.recv() => (socket, arrival, departure.unwrap()),
            _ = socket.readable() => panic!("it was refused: {}", common::answer(socket).await),
        }
    }
}

#[tokio::test]
async fn a_write_is_bulk_by_its_header_or_by_its_key() {
    let mut server = Server::start().await;
    let [admin, bulk] = [&server.admin, &server.bulk].map(Credentials::expose_token);
    for (token, headers, is_bulk) in
        [(&admin, "", false), (&admin, "oncekv-priority: bulk\r\n", true), (&bulk, "", true)]
    {
        let (_, arrival, _) = server.put(token.clone(), headers).await;
        assert_eq!((arrival.is_bulk, arrival.deadline), (is_bulk, None), "{headers}");
    }
}

#[tokio::test]
async fn the_node_knows_how_long_a_caller_will_wait_and_when_it_leaves() {
    let mut server = Server::start().await;
    let (socket, arrival, mut departure) = server.put(server.admin.expose_token(), "oncekv-timeout: 1h\r\n").await;
    // The spy's clock stands at zero.
    assert!((3500..=3600).contains(&arrival.deadline.unwrap().0.as_secs()), "{arrival:?}");
    assert!(timeout(Duration::from_millis(300), &mut departure).await.is_err());
    drop(socket);
    timeout(Duration::from_secs(8), departure).await.expect("its leaving went unnoticed");
}

/// Its client sends the last byte of a put and leaves, while the node stands still.
async fn abandon_a_put(size_bytes: usize) {
    use std::io::Write;
    let mut server = Server::start().await;
    let (mut socket, token) = (TcpStream::connect(server.address).await.unwrap(), server.admin.expose_token());
    let head = format!("PUT /v1/kv/k HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n");
    let start = format!("{head}content-length: {size_bytes}\r\n\r\n{}", "x".repeat(size_bytes - 1));
    socket.write_all(start.as_bytes()).await.unwrap();
    while size_bytes > MAX_VALUE_BYTES
        && server.store.keys(&Span::prefix(Key::new(Space::Internal, ""))).len() <= size_bytes >> 20
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let mut socket = socket.into_std().unwrap();
    socket.write_all(b"x").unwrap();
    socket.shutdown(std::net::Shutdown::Write).unwrap();
    // The node runs on this thread.
    std::thread::sleep(Duration::from_secs(1));
    tokio::select! {
        _ = server.writes.recv() => panic!("it has begun"),
        answer = common::answer(TcpStream::from_std(socket).unwrap()) => assert!(answer.starts_with("HTTP/1.1 503")),
    }
}

#[tokio::test]
async fn no_write_begins_whose_client_left_while_the_node_stood_still() {
    abandon_a_put(1).await;
}

#[tokio::test]
async fn nor_does_the_write_that_follows_a_large_value_s_pieces() {
    abandon_a_put((20 << 20) + 1).await;
}

fn thousand_puts(attributes: usize) -> String {
    let attributes = serde_json::Map::from_iter((0..attributes).map(|number| (format!("a{number}"), "".into())));
    let put = |number: usize| serde_json::json!({ "put": number.to_string(), "size": 1, "attributes": attributes });
    (0..1000).map(|number| format!("{}\nx\n", put(number))).collect()
}

#[tokio::test]
async fn batches_are_counted_by_their_operations_however_short_their_bodies() {
    let (server, body) = (Server::start().await, thousand_puts(0));
    let answers = (0..40).map(|_| Box::pin(async { common::answer(server.send_batch(&body).await).await }));
    let (first, _, _still_open) = futures_util::future::select_all(answers).await;
    assert!(first.starts_with("HTTP/1.1 429") && (1..30).contains(&server.writes.len()), "{first}");
}
