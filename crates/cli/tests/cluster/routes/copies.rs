//! A copy's routes give a key nothing that it lacks on the others.

use super::Guarded;
use crate::{deltas::words, harness::until};
use bytes::Bytes;
use oncekv_api::{EDITS, copy::*};
use oncekv_types::{
    Content, CutView, Install, Installing, Key, Point, Row, Selection, Space, Span, Stage, Stamp, Value, WantedValue,
    checksum,
};
use serde_json::json;
use std::{
    io::{self, Read as _, Write},
    net::TcpStream,
};

fn span(prefix: &str) -> Span {
    Span::prefix(Key::new(Space::User, prefix))
}

fn read(node: &Guarded, token: &str, read: &Read) -> (u16, Bytes) {
    let answer = node.send(token, "POST /v1/copy/read", &[], Bytes::from(Records::of(read)));
    (answer.status, answer.body.into())
}

fn open_cut(node: &Guarded, token: &str, prefix: &str) -> CutView {
    take_record(&mut read(node, token, &Read::Cut { span: span(prefix), stays_open: true }).1, usize::MAX).unwrap()
}

fn values(cut: &CutView, position: Key, has_base: bool) -> Read {
    Read::Values { snapshot: cut.snapshots[0].1, values: vec![WantedValue { position, has_base }], room_bytes: 1 << 20 }
}

#[test]
fn a_cut_of_all_keys_shows_a_reader_of_one_prefix_nothing_beyond_that() {
    let node = Guarded::start();
    node.run("rule set --all --history").text();
    ["a", "a", "a%00b", "zoe/k"]
        .iter()
        .for_each(|key| _ = node.send(&node.admin, &format!("PUT /v1/kv/{key}"), &[], "text"));
    let (cut, reader) = (open_cut(&node, &node.admin, ""), node.key("read-only", "ada/"));
    let (snapshot, other) = (cut.snapshots[0].1, Key::user("zoe/k").unwrap());
    let list = |prefix| Read::List(snapshot, vec![Selection { span: span(prefix), after: None }]);
    let refused = [
        Read::Cut { span: span(""), stays_open: false },
        Read::View(cut.cursor.clone(), span("zoe/")),
        Read::Close(cut.cursor.clone()),
        list("zoe/"),
        values(&cut, other.clone(), false),
        Read::Pieces { key: other.clone(), order: None, checked: None },
        Read::Large(snapshot, other),
    ];
    refused.iter().for_each(|request| assert_eq!(read(&node, &reader, request).0, 403, "{request:?}"));
    assert_eq!(read(&node, &reader, &list("ada/")).0, 200);
    for path in ["notes", "seals"] {
        assert_eq!(node.send(&reader, &format!("GET /v1/copy/{path}?prefix=zoe/"), &[], "").status, 403);
    }

    // The history of `a` lies among the keys that begin with it and a zero byte.
    let created = node.send(&node.admin, "POST /v1/keys", &[], r#"{"role":"read-only","prefix":"a\u0000"}"#).json();
    let page: RowPage =
        take_record(&mut read(&node, created["token"].as_str().unwrap(), &list("a\0")).1, usize::MAX).unwrap();
    assert_eq!(Vec::from_iter(page.entries.iter().map(|entry| entry.position.name())), ["a\0b"]);
}

#[test]
fn a_backup_with_a_key_for_one_folder_of_a_copy_waits_for_that_copy_s_install() {
    let node = Guarded::start();
    node.cluster.write("ada.key", node.key("read-only", "ada/"));
    assert_eq!(node.send(&node.admin, "PUT /v1/copy?prefix=", &[], r#"{"source":"east"}"#).status, 204);
    let seal = Some(Seal { round: 2, gives: None, unix_ms: None });
    let (starts, state) = (vec![span("").start], State::Following);
    let plan = Note::Plan(Plan { state, seal, starts, ..Plan::new(Origin::Cluster([1; 16]), 1, 2, 0) }.into());
    let part = Note::Part(Part { generation: 1, staged: 2, installed: 2, ..Part::default() }.into());
    let back_up_after = |note: &Note| {
        let line = format!("PUT /v1/copy/notes?prefix=&name={}", note.name());
        assert_eq!(node.send(&node.admin, &line, &[], oncekv_types::format::encode(note)).status, 200);
        node.cluster.run("backup ada/ ada.tar --token-file ada.key")
    };
    back_up_after(&plan).fails_with("not finished installing");
    back_up_after(&part).text();
}

#[test]
fn only_an_owner_of_a_key_stages_installs_or_fences_it() {
    let (node, value) = (Guarded::start(), Value::new("other".into()));
    let (row, content) = (Row { size_bytes: 5, ..Row::default() }, Content::whole(value));
    let stage =
        Stage { ticket: Stamp(u64::MAX), round: 1, order: None, row: Some(row), content: Some(content), guard: None };
    let mut staging = Records::of(&Change::Stage);
    staging.push(&(Key::user("zoe/k").unwrap(), &stage), stage.content.as_ref());
    let install = Change::Install(Install::new(span("zoe/"), Point::NOW, Installing::UpTo(1)).into());
    let tokens = [node.key("read-write", "zoe/"), node.key("owner", "ada/"), node.key("owner", "zoe/")];
    for body in [staging, Records::of(&install), Records::of(&Change::Fence(span("zoe/")))].map(Bytes::from) {
        let status = |token: &String| node.send(token, "POST /v1/copy/write", &[], body.clone()).status;
        assert_eq!(tokens.each_ref().map(status), [403, 403, 200]);
        assert_eq!(node.send(&tokens[2], "POST /v1/copy/write", &[], body.slice(..body.len() - 1)).status, 400);
    }
    assert_eq!(node.send(&tokens[1], "PUT /v1/copy/notes?prefix=zoe/&name=plan", &[], "x").status, 403);
}

#[test]
fn a_copy_s_read_has_no_text_that_edits_removed() {
    let node = Guarded::start();
    let mut version = node.send(&node.admin, "PUT /v1/kv/private", &[], words(2000)).header("etag").to_owned();
    for edit in ["0 0 10\nbetween us", "0 10 0\n"] {
        let headers = [("Content-Type", EDITS), ("If-Match", &version)];
        version = node.send(&node.admin, "PATCH /v1/kv/private", &headers, edit).header("etag").to_owned();
    }
    node.send(&node.admin, "POST /v1/batch", &[], r#"{"copy":"private","to":"public"}"#);
    let reader = node.key("read-only", "public");
    let (cut, key) = (open_cut(&node, &reader, "public"), Key::user("public").unwrap());
    let list = Read::List(cut.snapshots[0].1, vec![Selection { span: span("public"), after: None }]);
    for request in [list, values(&cut, key.clone(), true), values(&cut, key, false)] {
        let (status, body) = read(&node, &reader, &request);
        assert_eq!((status, memchr::memmem::find(&body, b"between us")), (200, None), "{request:?}");
    }
}

/// A prefix under `eve/` with the same CRC. That is linear, so this solves a set of equations.
fn twin_of(prefix: &str) -> String {
    let text =
        |flips: u128| format!("eve/{}", String::from_iter((0..96).map(|at| ['a', 'c'][(flips >> at) as usize & 1])));
    let effect = |text_of: &str| checksum(text_of.as_bytes()) ^ checksum(text(0).as_bytes());
    let reduce =
        |rows: &[(u64, u128)], row: (u64, u128)| rows.iter().fold(row, |row, it| row.min((row.0 ^ it.0, row.1 ^ it.1)));
    let mut rows = Vec::new();
    for at in 0..96 {
        rows.push(reduce(&rows, (effect(&text(1 << at)), 1 << at)));
    }
    let twin = text(reduce(&rows, (effect(prefix), 0)).1);
    assert_eq!(checksum(twin.as_bytes()), checksum(prefix.as_bytes()));
    twin
}

#[test]
fn a_prefix_with_the_checksum_of_another_has_notes_of_its_own() {
    let node = Guarded::start();
    let tenants = [(node.key("owner", "ada/"), "ada/".to_owned()), (node.key("owner", "eve/"), twin_of("ada/"))];
    for (key, prefix) in &tenants {
        let restored = json!({ "backup": prefix, "from": "" }).to_string();
        assert_eq!(node.send(key, &format!("PUT /v1/last-restore?prefix={prefix}"), &[], restored).status, 204);
        assert_eq!(node.send(key, &format!("PUT /v1/copy/notes?prefix={prefix}&name=n"), &[], prefix).status, 200);
    }
    for (key, prefix) in &tenants {
        assert_eq!(
            node.send(key, &format!("GET /v1/last-restore?prefix={prefix}"), &[], "").json()["backup"],
            **prefix
        );
        let mut body = node.send(key, &format!("GET /v1/copy/notes?prefix={prefix}"), &[], "").body.into();
        let stored: StoredNotes = take_record(&mut body, usize::MAX).unwrap();
        assert_eq!(Vec::from_iter(stored.notes.iter().map(|note| &note.bytes)), [prefix]);
    }
}

const VALUE_BYTES: usize = 16 << 20;

fn with_largest_values() -> Guarded {
    let (node, mut value) = (Guarded::start(), vec![0; VALUE_BYTES]);
    rand::fill(&mut value[..]);
    for key in ["k", "l"] {
        assert_eq!(node.send(&node.admin, &format!("PUT /v1/kv/{key}"), &[], &value).status, 200);
    }
    node
}

/// Asks for both. Gives the connection if the answer has begun well.
fn begin_read(node: &Guarded, token: &str) -> Option<TcpStream> {
    let snapshot = open_cut(node, token, "").snapshots[0].1;
    let values = ["k", "l"].map(|key| WantedValue { position: Key::user(key).unwrap(), has_base: false }).into();
    let body = Bytes::from(Records::of(&Read::Values { snapshot, values, room_bytes: 2 * VALUE_BYTES as u32 }));
    let headers = format!("Authorization: Bearer {token}\r\nConnection: close\r\nContent-Length: {}", body.len());
    let (mut socket, mut start) = (TcpStream::connect(("127.0.0.1", node.cluster.port)).unwrap(), [0; 12]);
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 256 << 10).unwrap();
    socket
        .write_all(&[format!("POST /v1/copy/read HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes(), &body].concat())
        .unwrap();
    socket.read_exact(&mut start).unwrap();
    start.ends_with(b"200").then_some(socket)
}

#[test]
fn a_revocation_breaks_off_a_mirror_s_read() {
    let node = with_largest_values();
    let reader = node.key("read-only", "");
    let mut socket = begin_read(&node, &reader).unwrap();
    node.run(&format!("key revoke {}", reader.split_once('.').unwrap().0)).text();
    assert!(io::copy(&mut socket, &mut io::sink()).unwrap_or(0) < VALUE_BYTES as u64);
}

#[test]
fn a_mirror_s_slow_reads_leave_memory_for_others() {
    let (node, mut unread) = (with_largest_values(), Vec::new());
    until("more answers have begun than the memory holds", || {
        unread.extend(begin_read(&node, &node.admin));
        unread.len() == 5
    });
}
