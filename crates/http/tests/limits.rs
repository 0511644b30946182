//! The API under pressure and with a failing store, over real sockets and a simulated node.

mod common;

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use common::{answer, serve};
use oncekv_access::{Access, Credentials};
use oncekv_gate::{Gate, Limits, MAX_HEAD_BYTES};
use oncekv_service::{Request, Response, Service};
use oncekv_sim::Embedded;
use oncekv_types::{
    Change, Cursor, Error, Key, MAX_VALUE_BYTES, PageSize, Scan, ScanEntry, Space, Span, Value, Write, checksum, format,
};
use std::{net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

struct Server {
    store: Arc<Embedded>,
    gate: Arc<Gate>,
    address: SocketAddr,
    token: String,
}

impl Server {
    async fn start(limits: Limits) -> Self {
        Self::with_spool(limits, env!("CARGO_TARGET_TMPDIR")).await
    }

    async fn with_spool(limits: Limits, folder: &str) -> Self {
        let (store, gate, admin) = (Embedded::new(), Gate::new(limits, folder.into()), Credentials::generate());
        let token = admin.expose_token();
        let address = serve(store.clone(), &gate, Access::required(store.clone(), admin)).await;
        Self { store, gate, address, token }
    }

    async fn store(&self, key: Key, size: usize) {
        let change = Change::Put {
            value: Value::new(value(size).into()),
            attributes: Default::default(),
            modified_unix_ms: None,
            guard: None,
        };
        let write = Write {
            key,
            change,
            condition: Default::default(),
            idempotency_key: None,
            permit: None,
            options: None,
            brief: None,
            keep: None,
        };
        self.store.call(Request::Write(write)).await.unwrap();
    }

    /// Sends a request's head.
    async fn begin(&self, line: &str, body_bytes: usize) -> TcpStream {
        let headers =
            format!("Authorization: Bearer {}\r\nContent-Length: {body_bytes}\r\nConnection: close", self.token);
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        socket.write_all(format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await.unwrap();
        socket
    }

    async fn ask(&self, line: &str, body: &[u8]) -> String {
        let mut socket = self.begin(line, body.len()).await;
        socket.write_all(body).await.unwrap();
        answer(socket).await
    }
}

/// No two chunks of it are alike.
fn value(size: usize) -> Vec<u8> {
    (0..size).map(|at| b'a' + (at % 23) as u8).collect()
}

fn status(answer: &str) -> &str {
    &answer[9..12]
}

fn user(name: &str) -> Key {
    Key::user(name).unwrap()
}

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(30), wait).await.expect("it never came to hold");
}

#[tokio::test]
async fn each_error_of_the_store_has_its_status() {
    let server = Server::start(Limits::default()).await;
    let errors = [
        (Error::Overloaded(oncekv_types::Limit::Disk), "429"),
        (Error::Unavailable, "503"),
        (Error::OutcomeUnknown, "504"),
        (Error::NoSpace, "507"),
    ];
    for (error, expected) in errors {
        server.store.fail(Some(error));
        assert_eq!(status(&server.ask("PUT /v1/kv/a", b"1").await), expected);
    }
    assert_eq!(status(&server.ask("GET /healthz", b"").await), "200");
    assert_eq!(status(&server.ask("GET /readyz", b"").await), "503");
    assert!(server.ask("GET /metrics", b"").await.contains("\noncekv_ready 0\n"));
}

#[tokio::test]
async fn overload_is_refused_and_counted_with_its_reason() {
    let server = Server::start(Limits::default()).await;
    server.store.fail(Some(Error::Overloaded(oncekv_types::Limit::Followers)));
    assert!(server.ask("PUT /v1/kv/a", b"1").await.contains("\r\noncekv-overload: followers\r\n"));
    let metrics = server.ask("GET /metrics", b"").await;
    assert!(metrics.contains("\noncekv_overload_refusals_total{reason=\"followers\"} 1\n"), "{metrics}");
}

#[tokio::test]
async fn a_delete_of_many_keys_never_denies_what_it_did() {
    let server = Server::start(Limits::default()).await;
    let delete = async |keys: Vec<&str>| {
        server.ask("POST /v1/delete", serde_json::json!({ "keys": keys }).to_string().as_bytes()).await
    };
    server.store(user("a"), 1).await;
    assert_eq!([status(&delete(vec!["a", ""]).await), status(&delete(vec!["a"; 1001]).await)], ["400", "400"]);
    assert_eq!(server.store.keys(&Span::all()), [user("a")]);
    server.store.fail_span(Span::prefix(user("b")), Error::Unavailable);
    assert_eq!([status(&delete(vec!["b"]).await), status(&delete(vec!["a", "b"]).await)], ["503", "504"]);
    assert_eq!(server.store.keys(&Span::all()), []);
}

#[tokio::test]
async fn a_scan_that_fails_midway_is_broken_off() {
    let server = Server::start(Limits::default()).await;
    for number in 10..60 {
        server.store(user(&number.to_string()), 1).await;
    }
    server.store.fail_span(Span::prefix(user("4")), Error::ScanGone);
    let text = server.ask("GET /v1/scan", b"").await;
    assert!(!text.contains("\"done\"") && !text.ends_with("\r\n0\r\n\r\n"), "{text}");
}

#[tokio::test]
async fn a_cursor_whose_page_was_broken_off_at_a_lost_range_gets_410() {
    // The first ends right before that range, and meets it when it looks ahead.
    for limit in [29, 100] {
        let server = Server::start(Limits::default()).await;
        for number in 10..60 {
            server.store(user(&number.to_string()), 1).await;
        }
        let page = server.ask("GET /v1/scan?limit=1", b"").await;
        let cursor = page.split_once("\"cursor\":\"").unwrap().1.split_once('"').unwrap().0;
        server.store.fail_span(Span::prefix(user("4")), Error::ScanGone);
        let next = format!("GET /v1/scan?limit={limit}&cursor={cursor}");
        assert!(!server.ask(&next, b"").await.contains("\"done\""));
        let retry = server.ask(&next, b"").await;
        assert!(retry.starts_with("HTTP/1.1 410"), "{limit}: {retry}");
    }
}

#[tokio::test]
async fn a_scan_is_closed_when_it_ends_or_its_client_leaves() {
    let server = Server::start(Limits::default()).await;
    for number in 0..100 {
        server.store(user(&number.to_string()), 1 << 20).await;
    }
    let stalled = server.begin("GET /v1/scan?values=true", 0).await;
    until(|| server.store.open_scans() == 1).await;
    drop(stalled);
    until(|| server.store.open_scans() == 0 && server.gate.body_bytes() == 0).await;

    assert!(server.ask("GET /v1/scan?limit=100", b"").await.contains("{\"done\":true,\"count\":100,\"point\":"));
    until(|| server.store.open_scans() == 0).await;
}

/// A hold on more would keep every large value that is replaced anywhere, for as long as anyone turns pages.
#[tokio::test]
async fn later_pages_hold_the_large_values_of_their_own_scan_only() {
    let server = Server::start(Limits::default()).await;
    for number in 0..5 {
        server.store(user(&format!("ada/{number}")), 1).await;
    }
    let mut query = "prefix=ada/".to_string();
    for _ in 0..3 {
        let page = server.ask(&format!("GET /v1/scan?limit=1&{query}"), b"").await;
        query = format!("cursor={}", page.split_once("\"cursor\":\"").unwrap().1.split_once('"').unwrap().0);
    }
    until(|| !server.store.keys(&Span::prefix(Key::new(Space::Internal, ""))).is_empty()).await;
    let holds = Request::Scan {
        scan: Scan::of(Span::prefix(Key::new(Space::Internal, ""))),
        page: PageSize { entries: 10, values: true, room_bytes: u32::MAX },
    };
    let Ok(Response::Page(page)) = server.store.call(holds).await else { panic!("the scan failed") };
    let [ScanEntry::Item { item, .. }] = &page.entries[..] else { panic!("the holds are {page:?}") };
    let prefix = user("ada/");
    assert_eq!(item.attributes["prefix"], format!("{} {}", prefix.raw().len(), checksum(prefix.raw()) as u16));
}

#[tokio::test]
async fn a_first_page_holds_its_scans_large_values_and_a_cursor_that_has_lost_one_gets_410() {
    let server = Server::start(Limits::default()).await;
    server.store(user("a"), 1).await;
    assert_eq!(status(&server.ask("PUT /v1/kv/b", &value(MAX_VALUE_BYTES + 1)).await), "200");
    let page = server.ask("GET /v1/scan?limit=1&values=true", b"").await;
    let cursor = page.split_once("\"cursor\":\"").unwrap().1.split_once('"').unwrap().0;
    until(|| server.store.keys(&Span::prefix(Key::new(Space::Internal, "large-hold/scan/"))).len() == 1).await;

    server.store(user("b"), 1).await;
    let next = format!("GET /v1/scan?values=true&cursor={cursor}");
    assert!(server.ask(&next, b"").await.contains("{\"done\":true,\"count\":1,\"point\":"));
    oncekv_large::collect_now(server.store.clone()).await.unwrap();
    assert_eq!(status(&server.ask(&next, b"").await), "410");
    assert_eq!(server.store.open_scans(), 0);
}

#[tokio::test]
async fn only_so_many_requests_with_long_heads_are_under_way_and_others_go_on() {
    let server = Server::start(Limits::default()).await;
    let long = format!("PUT /v1/kv/a HTTP/1.1\r\nCookie: {}\r\nX:", "c".repeat(20_000));
    let mut unfinished = Vec::new();
    // Those that keep their buffers, and those with a seat for their head.
    for _ in 0..512 + 256 {
        unfinished.push(server.begin(&long, 1).await);
    }
    until(|| server.gate.body_bytes() == unfinished.len()).await;
    assert_eq!(status(&server.ask("PUT /v1/kv/a", &[0; 100_000]).await), "200");
    assert_eq!(status(&server.ask(&long, b"x").await), "429");
    unfinished.pop();
    assert_eq!(status(&server.ask(&long, b"x").await), "200");
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_uploads_shut_nobody_out_while_the_node_is_short_of_memory() {
    let (server, is_short) = (Server::start(Limits::default()).await, tokio::sync::watch::Sender::new(true));
    server.gate.give_way(is_short.subscribe());
    let mut unfinished = Vec::new();
    for _ in 0..800 {
        unfinished.push(server.begin("PUT /v1/kv/a", 1).await);
    }
    until(|| server.gate.body_bytes() == unfinished.len()).await;
    assert_eq!(status(&server.ask("PUT /v1/kv/a", b"x").await), "200");
    assert_eq!(status(&server.ask("GET /healthz", b"").await), "200");
}

#[tokio::test]
async fn a_forged_cursor_reaches_neither_another_prefix_nor_the_system() {
    let mut server = Server::start(Limits::default()).await;
    for number in 0..20 {
        server.store(user(&format!("zoe/{number}")), 1).await;
        server.store(Key::new(Space::System, &format!("secret/{number}")), 1).await;
    }
    let created = server.ask("POST /v1/keys", br#"{"role":"read-only","prefix":"ada/"}"#).await;
    let created: serde_json::Value = serde_json::from_str(created.split_once("\r\n\r\n").unwrap().1).unwrap();
    server.token = created["token"].as_str().unwrap().into();

    let scan = Request::Scan {
        scan: Scan::of(Span::all()),
        page: PageSize { entries: 1, values: false, room_bytes: u32::MAX },
    };
    let Ok(Response::Page(page)) = server.store.call(scan).await else { panic!("the scan failed") };
    let forgeries =
        [(2, Key::default(), "403"), (2, user("zoe/"), "403"), (2, user("ada/"), "410"), (1, user("zoe/"), "410")];
    for (format, next, expected) in forgeries {
        let mut bytes = vec![format];
        format::encode_onto(&(Cursor { next, ..page.cursor.clone().unwrap() }, Span::all()), &mut bytes);
        bytes.extend(checksum(&bytes).to_le_bytes());
        let text = server.ask(&format!("GET /v1/scan?cursor={}", URL_SAFE_NO_PAD.encode(bytes)), b"").await;
        assert!(status(&text) == expected && !text.contains("zoe") && !text.contains("secret"), "{text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_clients_stay_within_the_budget_and_leave_room_for_others() {
    let limits = Limits::default();
    let server = Server::start(limits).await;
    server.store(user("large"), MAX_VALUE_BYTES).await;
    let mut slow = Vec::new();
    for _ in 0..20 {
        slow.push(server.begin("GET /v1/kv/large", 0).await);
        slow.push(server.begin("PUT /v1/kv/never", MAX_VALUE_BYTES).await);
    }
    until(|| server.gate.body_bytes() > limits.memory_bytes / 2).await;
    for _ in 0..20 {
        assert_eq!(status(&server.ask("PUT /v1/kv/small", &[0; 2 << 20]).await), "200");
        assert!(server.gate.body_bytes() <= limits.memory_bytes);
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(status(&server.ask("PUT /v1/kv/large", &vec![0; MAX_VALUE_BYTES]).await), "200");
    drop(slow);
    until(|| server.gate.body_bytes() == 0).await;
}

/// Gives the connection once its answer has begun, with what has come so far.
async fn admitted(server: &Server, line: &str) -> (TcpStream, Vec<u8>) {
    loop {
        let (mut socket, mut start) = (server.begin(line, 0).await, vec![0; 12]);
        socket.read_exact(&mut start).await.unwrap();
        match &start[9..] {
            b"200" => return (socket, start),
            other => assert_eq!(other, b"429"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_readers_give_up_their_memory_and_still_get_all_of_their_answers() {
    let limits = Limits { idle: Duration::from_secs(3600), ..Limits::default() };
    let server = Server::start(limits).await;
    let mut lines = vec!["GET /v1/scan?values=true&limit=3".to_owned(); 2];
    for number in 0..10 {
        server.store(user(&number.to_string()), MAX_VALUE_BYTES).await;
        lines.insert(0, format!("GET /v1/kv/{number}"));
    }
    // Together they are far over the budget, and none reads before all have been answered.
    let mut slow = Vec::new();
    for line in lines.iter().chain(&lines[..3]) {
        slow.push((line, admitted(&server, line).await));
        assert!(server.gate.body_bytes() <= limits.memory_bytes);
    }
    let finish = async |(line, (mut socket, mut got)): (&String, (TcpStream, Vec<u8>))| {
        socket.read_to_end(&mut got).await.unwrap();
        let body = &got[got.windows(4).position(|end| end == b"\r\n\r\n").unwrap() + 4..];
        match line.contains("scan") {
            true => assert!(body.ends_with(b"\r\n0\r\n\r\n") && body.len() / MAX_VALUE_BYTES == 3),
            false => assert!(body == value(MAX_VALUE_BYTES), "{line}"),
        }
    };
    futures_util::future::join_all(slow.into_iter().map(finish)).await;
    until(|| server.gate.body_bytes() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_readers_for_whom_the_spool_has_no_room_stop_neither_puts_nor_small_gets() {
    let server = Server::with_spool(Limits { idle: Duration::from_secs(3600), ..Limits::default() }, "/no/room").await;
    server.store(user("small"), 100_000).await;
    let mut slow = Vec::new();
    for number in 0.. {
        server.store(user(&number.to_string()), MAX_VALUE_BYTES).await;
        let (mut socket, mut start) = (server.begin(&format!("GET /v1/kv/{number}"), 0).await, vec![0; 12]);
        socket.read_exact(&mut start).await.unwrap();
        if start.ends_with(b"429") {
            break;
        }
        slow.push((socket, start));
    }
    assert_eq!(status(&server.ask("PUT /v1/kv/large", &vec![0; MAX_VALUE_BYTES]).await), "200");
    assert_eq!(status(&server.ask("GET /v1/kv/small", b"").await), "200");
    assert_eq!(slow.len() * MAX_VALUE_BYTES, Limits::default().memory_bytes / 2);
    for (mut socket, mut got) in slow {
        socket.read_to_end(&mut got).await.unwrap();
        assert!(got.ends_with(&value(MAX_VALUE_BYTES)));
    }
    assert_eq!(status(&server.ask("GET /v1/kv/large", b"").await), "200");
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_of_one_version_share_its_memory() {
    let server = Server::start(Limits { idle: Duration::from_secs(3600), ..Limits::default() }).await;
    let mut slow = Vec::new();
    for size in [MAX_VALUE_BYTES, MAX_VALUE_BYTES - 1] {
        server.store(user("popular"), size).await;
        for _ in 0..20 {
            slow.push((size, admitted(&server, "GET /v1/kv/popular").await));
        }
    }
    assert_eq!(server.gate.body_bytes(), 2 * MAX_VALUE_BYTES - 1);
    for (size, (mut socket, mut got)) in slow.into_iter().step_by(13) {
        socket.read_to_end(&mut got).await.unwrap();
        assert!(got.ends_with(&[b"\r\n\r\n", &value(size)[..]].concat()));
    }
    until(|| server.gate.body_bytes() == 0).await;
}

#[tokio::test]
async fn silent_clients_are_dropped() {
    let server = Server::start(Limits { idle: Duration::from_millis(300), ..Limits::default() }).await;
    server.store(user("large"), MAX_VALUE_BYTES).await;
    let (idle, _deaf) = (TcpStream::connect(server.address).await.unwrap(), server.begin("GET /v1/kv/large", 0).await);
    assert_eq!(status(&answer(server.begin("PUT /v1/kv/a", 10).await).await), "408");
    assert_eq!(answer(idle).await, "");
    until(|| server.gate.open_connections() == 0 && server.gate.body_bytes() == 0).await;
}

#[tokio::test]
async fn a_head_that_trickles_in_is_dropped() {
    let server = Server::start(Limits { idle: Duration::from_secs(1), ..Limits::default() }).await;
    for earlier in ["", "GET /healthz HTTP/1.1\r\n\r\n"] {
        let mut socket = TcpStream::connect(server.address).await.unwrap();
        socket.write_all(format!("{earlier}GET /").as_bytes()).await.unwrap();
        let trickle = async {
            while socket.write_all(b"a").await.is_ok() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(Duration::from_secs(30), trickle).await.expect("it is still connected");
    }
}

#[tokio::test]
async fn a_connection_goes_on_after_giving_up_its_buffers() {
    let server = Server::start(Limits::default()).await;
    let mut socket = TcpStream::connect(server.address).await.unwrap();
    // The pauses fall between two requests, and within a head.
    let request = "GET /healthz HTTP/1.1\r\n\r\n";
    for part in [request, &format!("{request}GET /hea"), "lthz HTTP/1.1\r\nConnection: close\r\n\r\n"] {
        socket.write_all(part.as_bytes()).await.unwrap();
        sleep(Duration::from_millis(800)).await;
    }
    assert_eq!(answer(socket).await.matches("200 OK").count(), 3);
}

#[tokio::test]
async fn an_upload_may_take_longer_than_a_client_may_be_silent() {
    let server = Server::start(Limits { idle: Duration::from_secs(2), ..Limits::default() }).await;
    let mut socket = server.begin("PUT /v1/kv/a", 15).await;
    for _ in 0..15 {
        sleep(Duration::from_millis(200)).await;
        socket.write_all(b"x").await.unwrap();
    }
    assert_eq!(status(&answer(socket).await), "200");
}

#[tokio::test]
async fn a_head_just_over_its_limit_is_refused() {
    let server = Server::start(Limits::default()).await;
    assert_eq!(status(&server.ask(&format!("GET /healthz?{}", "a".repeat(MAX_HEAD_BYTES - 300)), b"").await), "200");
    assert_eq!(status(&server.ask(&format!("GET /healthz?{}", "a".repeat(MAX_HEAD_BYTES - 30)), b"").await), "431");
}

#[tokio::test]
async fn a_connection_that_has_been_answered_outlasts_the_limit_on_silence() {
    let server = Server::start(Limits { idle: Duration::from_millis(300), ..Limits::default() }).await;
    let mut kept = TcpStream::connect(server.address).await.unwrap();
    kept.write_all(b"GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
    sleep(Duration::from_millis(2500)).await;
    // The limit holds again once the next request has begun.
    kept.write_all(b"GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\nGET /hea").await.unwrap();
    assert_eq!(answer(kept).await.matches("200 OK").count(), 2);
}

#[tokio::test]
async fn an_idle_connection_gives_way() {
    let server = Server::start(Limits { connections: 1, ..Limits::default() }).await;
    for sent in ["", "GET /hea", "GET /healthz HTTP/1.1\r\n\r\n"] {
        until(|| server.gate.open_connections() == 0).await;
        let mut idle = TcpStream::connect(server.address).await.unwrap();
        idle.write_all(sent.as_bytes()).await.unwrap();
        until(|| server.gate.open_connections() == 1).await;
        assert_eq!(status(&server.ask("GET /healthz", b"").await), "200");
    }
}

#[tokio::test]
async fn one_connection_too_many_is_told_so_if_the_others_are_busy() {
    let server = Server::start(Limits { connections: 1, ..Limits::default() }).await;
    let first = server.begin("PUT /v1/kv/a", 2).await;
    until(|| server.gate.body_bytes() == 2).await;
    assert_eq!(status(&server.ask("GET /healthz", b"").await), "429");
    drop(first);
    until(|| server.gate.open_connections() == 0).await;
    assert_eq!(status(&server.ask("GET /healthz", b"").await), "200");
}

#[tokio::test]
async fn a_stop_lets_a_request_finish() {
    let server = Server::start(Limits::default()).await;
    let mut socket = server.begin("PUT /v1/kv/a", 2).await;
    until(|| server.gate.body_bytes() == 2).await;
    let finish = async {
        sleep(Duration::from_secs(1)).await;
        assert!(TcpStream::connect(server.address).await.is_err());
        socket.write_all(b"ok").await.unwrap();
        answer(socket).await
    };
    let ((), text) = tokio::join!(server.gate.drain(Duration::from_secs(30)), finish);
    assert_eq!(status(&text), "200");
}

#[tokio::test]
async fn a_batch_whose_body_may_have_outlasted_its_receipts_deletes_nothing() {
    let (server, body) = (Server::start(Limits::default()).await, r#"{"keys":["a"]}"#);
    for (header, seconds, answers) in
        [("Idempotency-Key", 36, ["503", "200"]), ("Idempotency-Key", 1, ["204", "404"]), ("Other", 36, ["204", "404"])]
    {
        server.store(user("a"), 1).await;
        let mut socket = TcpStream::connect(server.address).await.unwrap();
        let head = format!("Authorization: Bearer {}\r\nContent-Length: {}\r\n{header}: k", server.token, body.len());
        let head = format!("POST /v1/delete HTTP/1.1\r\n{head}\r\nConnection: close\r\nExpect: 100-continue\r\n\r\n");
        socket.write_all(head.as_bytes()).await.unwrap();
        socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(seconds)).await;
        tokio::time::resume();
        socket.write_all(body.as_bytes()).await.unwrap();
        assert_eq!([status(&answer(socket).await), status(&server.ask("GET /v1/kv/a", b"").await)], answers);
    }
}
