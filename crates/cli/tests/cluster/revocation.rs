//! Once its revocation is acknowledged, a key does nothing anywhere.

use crate::{
    harness::Cluster,
    http::{Node, kv},
};
use rustix::process::{Signal, kill_process};
use std::{
    io::{Read, Write},
    net::TcpStream,
};

const LARGE_BYTES: usize = 16 << 20;

struct Secured {
    cluster: Cluster,
    admin: String,
}

struct Key {
    id: String,
    secret: String,
}

impl Secured {
    fn start() -> Self {
        let (cluster, admin) = Cluster::secured("");
        Self { admin: format!("Bearer {}", cluster.read(&admin).trim()), cluster }
    }

    fn ask(&self, method: &str, path: &str, body: &[u8]) -> crate::http::Answer {
        self.cluster.node(1).send(method, path, &[("Authorization", &self.admin)], body)
    }

    /// It has been used on every node.
    fn key(&self) -> Key {
        let created = self.ask("POST", "/v1/keys", br#"{"role":"read-write"}"#).json();
        let text = |value: &serde_json::Value| value.as_str().unwrap().to_owned();
        let key = Key { id: text(&created["key"]["id"]), secret: text(&created["secret"]) };
        for node in (1..=3).map(|number| self.cluster.node(number)) {
            assert_eq!(node.s3((&key.id, &key.secret), "PUT", "/docs", &[], b"").status, 200);
            assert_eq!(node.s3((&key.id, &key.secret), "PUT", "/docs/kept", &[], b"kept").status, 200);
        }
        key
    }

    fn revoke(&self, key: &Key) {
        assert_eq!(self.ask("DELETE", &format!("/v1/keys/{}", key.id), b"").status, 204);
    }
}

impl Key {
    fn http(&self, node: Node, method: &str, path: &str, body_bytes: usize) -> TcpStream {
        begin(node.port, method, path, &format!("Authorization: Bearer {}.{}\r\n", self.id, self.secret), body_bytes)
    }

    /// The head of a request through each API.
    fn begin(&self, node: Node, method: &str, name: &str, body_bytes: usize) -> [TcpStream; 2] {
        let signed = node.presign((&self.id, &self.secret), method, &format!("/{name}"), &[]);
        [self.http(node, method, &kv(name), body_bytes), begin(node.s3_port(), method, &signed, "", body_bytes)]
    }
}

fn begin(port: u16, method: &str, target: &str, lines: &str, body_bytes: usize) -> TcpStream {
    let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
    let lines = format!("{lines}Host: 127.0.0.1:{port}\r\nContent-Length: {body_bytes}\r\nConnection: close\r\n");
    socket.write_all(format!("{method} {target} HTTP/1.1\r\n{lines}\r\n").as_bytes()).unwrap();
    socket
}

fn status(mut socket: &TcpStream) -> u16 {
    let mut line = [0; 12];
    socket.read_exact(&mut line).unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

#[test]
fn uploads_and_streams_that_began_before_go_no_further() {
    let secured = Secured::start();
    let (key, node) = (secured.key(), secured.cluster.node(2));
    assert_eq!(secured.ask("PUT", &kv("docs/large"), &vec![7; LARGE_BYTES]).status, 200);
    let mut uploads = key.begin(node, "PUT", "docs/kept", 4);
    uploads.iter_mut().for_each(|socket| socket.write_all(b"lo").unwrap());
    let restore = br#"{"registries":{"buckets":{"late":{"created_unix_ms":1}}}}"#;
    let mut late_bucket = key.http(node, "PUT", "/v1/registries", restore.len());
    let [get, s3_get] = key.begin(node, "GET", "docs/large", 0);
    let streams = [get, s3_get, key.http(node, "GET", "/v1/scan?values=true", 0)];
    assert_eq!(streams.each_ref().map(status), [200; 3]);

    secured.revoke(&key);
    uploads.iter_mut().for_each(|socket| socket.write_all(b"st").unwrap());
    assert_eq!(uploads.each_ref().map(status), [401, 403]);
    late_bucket.write_all(restore).unwrap();
    assert_eq!(status(&late_bucket), 401);
    for mut stream in streams {
        assert!(stream.read_to_end(&mut Vec::new()).unwrap() < LARGE_BYTES, "more came than the kernel could hold");
    }
    assert_eq!(secured.ask("GET", &kv("docs/kept"), b"").text(), "kept");
}

#[test]
fn a_node_that_was_paused_meanwhile_refuses_the_key() {
    let secured = Secured::start();
    let (key, other, node) = (secured.key(), secured.key(), secured.cluster.node(3));
    secured.cluster.pause(3);
    let revoked = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| secured.revoke(&key)));
    let waiting = [key.begin(node, "PUT", "docs/kept", 0), key.begin(node, "GET", "docs/kept", 0)];
    kill_process(secured.cluster.pid(3), Signal::CONT).unwrap();
    revoked.unwrap();

    // 503 if it takes long to find its peers again.
    for status in waiting.iter().flatten().map(status) {
        assert!([401, 403, 503].contains(&status), "{status}");
    }
    crate::harness::until("other keys work", || {
        other.begin(node, "GET", "docs/kept", 0).each_ref().map(status) == [200; 2]
    });
    assert_eq!(key.begin(node, "GET", "docs/kept", 0).each_ref().map(status), [401, 403]);
    assert_eq!(secured.ask("GET", &kv("docs/kept"), b"").text(), "kept");
}
