//! The routes of release 0.6.0's mirror give a key nothing that it lacks on the others.

use super::Guarded;
use crate::{deltas::words, harness::until};
use oncekv_api::{EDITS, encode};
use oncekv_types::{Form, Item, Key, StoredKey, Value, checksum};
use serde_json::json;
use std::{
    io::{self, Read, Write},
    net::TcpStream,
};

/// `Oncekv-Mirror`, for all keys as they are now.
pub fn permission(node: &Guarded, version: Option<&str>) -> String {
    let point = node.send(&node.admin, "GET /v1/scan?since=now", &[], "").json()["point"].clone();
    let seen = json!({ "span": { "start": "", "end": "" }, "point": point });
    encode(json!({ "prefix": "", "seen": seen, "replaces": seen, "version": version, "id": version }).to_string())
}

fn item_of(value: &Value) -> Item {
    Item {
        version: "v7.1".parse().unwrap(),
        fingerprint: value.fingerprint(),
        modified_unix_ms: 1_700_000_000_000,
        attributes: Default::default(),
        form: Form::Plain,
        tail: None,
        stamped: None,
        versioning: None,
    }
}

fn write(node: &Guarded, token: &str, item: Item, blob: Value) -> u16 {
    let mut body = Vec::new();
    StoredKey { key: Key::user("k").unwrap(), item: Some(item), blob: Some(blob) }.encode_onto(&mut body);
    node.send(token, "POST /v1/mirror/write", &[("Oncekv-Mirror", &permission(node, None))], body).status
}

#[test]
fn a_read_write_key_cannot_change_what_a_version_reads() {
    let node = Guarded::start();
    let (writer, other) = (node.key("read-write", ""), Value::new("pay 999".into()));
    let version = node.send(&writer, "PUT /v1/kv/k", &[], "pay 100").header("etag").trim_matches('"').to_owned();
    assert_eq!(write(&node, &writer, Item { version: version.parse().unwrap(), ..item_of(&other) }, other), 403);
    let permission = permission(&node, Some(&version));
    let headers = [("Oncekv-Mirror", &*permission), ("Oncekv-Modified", "2027-01-01T00:00:00Z")];
    assert_eq!(node.send(&writer, "PUT /v1/kv/k", &headers, "pay 999").status, 403);
    assert_eq!(node.send(&writer, "GET /v1/kv/k", &[], "").text(), "pay 100");
}

#[test]
fn a_blob_or_a_tail_that_no_value_could_have_is_refused() {
    let (node, value) = (Guarded::start(), Value::new("hello".into()));
    let padding = [&0x184d_2a50u32.to_le_bytes()[..], &(16u32 << 20).to_le_bytes(), &vec![0; 16 << 20]].concat();
    let blob = Value::new([zstd::bulk::compress(value.bytes(), 1).unwrap(), padding].concat().into());
    let padded = Item { form: Form::Compressed { stored: blob.fingerprint() }, ..item_of(&value) };
    assert_eq!(write(&node, &node.admin, padded, blob), 400);

    let base = item_of(&value);
    assert_eq!(write(&node, &node.admin, base.clone(), value), 200);
    for (count, status) in [(3000, 200), (4000, 400)] {
        let appends = base.extension(vec!["end 0 1\ny"; count].join("\n").into(), 5 + count as u32, 1);
        assert_eq!(
            write(&node, &node.admin, base.extended("v7.2".parse().unwrap(), &appends), Value::default()),
            status
        );
    }
}

#[test]
fn a_mirror_s_read_has_no_text_that_edits_removed() {
    let node = Guarded::start();
    node.send(&node.admin, "PUT /v1/kv/private", &[], words(2000));
    for edit in ["0 0 10\nbetween us", "0 10 0\n"] {
        assert_eq!(
            node.send(
                &node.admin,
                "PATCH /v1/kv/private",
                &[
                    ("Content-Type", EDITS),
                    ("If-Match", node.send(&node.admin, "HEAD /v1/kv/private", &[], "").header("etag"))
                ],
                edit
            )
            .status,
            200
        );
    }
    node.send(&node.admin, "POST /v1/batch", &[], r#"{"copy":"private","to":"public"}"#);
    let reader = node.key("read-only", "public");
    for (room_bytes, has_bases) in [(1 << 20, true), (1 << 20, false), (0, true), (0, false)] {
        let read = json!({ "keys": [["public", room_bytes]], "has_bases": has_bases });
        let answer = node.send(&reader, "POST /v1/mirror/read", &[], read.to_string());
        assert_eq!((answer.status, memchr::memmem::find(&answer.body, b"between us")), (200, None), "{read}");
        assert!(StoredKey::take(&mut answer.body.into()).unwrap().item.is_some());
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
        let worker = json!({ "content": { "worker": prefix }, "deletes": false }).to_string();
        assert_eq!(node.send(key, &format!("PUT /v1/mirror?prefix={prefix}"), &[], worker).status, 200);
    }
    for (key, prefix) in &tenants {
        assert_eq!(
            node.send(key, &format!("GET /v1/last-restore?prefix={prefix}"), &[], "").json()["backup"],
            **prefix
        );
        let notes = node.send(key, &format!("GET /v1/mirror?prefix={prefix}"), &[], "").json();
        let workers = Vec::from_iter(notes["notes"].as_array().unwrap().iter().map(|note| &note[0]["worker"]));
        assert_eq!(workers, [prefix.as_str()]);
    }
}

const VALUE_BYTES: usize = 16 << 20;

fn with_largest_value() -> Guarded {
    let (node, mut value) = (Guarded::start(), vec![0; VALUE_BYTES]);
    rand::fill(&mut value[..]);
    assert_eq!(node.send(&node.admin, "PUT /v1/kv/k", &[], value).status, 200);
    node
}

/// Asks for that value twice. Gives the connection if the answer has begun well.
fn begin_read(node: &Guarded, token: &str) -> Option<TcpStream> {
    let body = json!({ "keys": [["k", VALUE_BYTES], ["k", VALUE_BYTES]], "has_bases": false }).to_string();
    let headers = format!("Authorization: Bearer {token}\r\nConnection: close\r\nContent-Length: {}", body.len());
    let (mut socket, mut start) = (TcpStream::connect(("127.0.0.1", node.cluster.port)).unwrap(), [0; 12]);
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 256 << 10).unwrap();
    write!(socket, "POST /v1/mirror/read HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
    socket.read_exact(&mut start).unwrap();
    start.ends_with(b"200").then_some(socket)
}

#[test]
fn a_revocation_breaks_off_a_mirror_s_read() {
    let node = with_largest_value();
    let reader = node.key("read-only", "");
    let mut socket = begin_read(&node, &reader).unwrap();
    node.run(&format!("key revoke {}", reader.split_once('.').unwrap().0)).text();
    assert!(io::copy(&mut socket, &mut io::sink()).unwrap_or(0) < 2 * VALUE_BYTES as u64);
}

#[test]
fn a_mirror_s_slow_reads_leave_memory_for_others() {
    let (node, mut unread) = (with_largest_value(), Vec::new());
    until("more answers have begun than the memory holds", || {
        unread.extend(begin_read(&node, &node.admin));
        unread.len() == 5
    });
}
