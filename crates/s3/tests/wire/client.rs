//! A server over a simulated node, and a client that signs by itself and sends exactly what it is told to.

use oncekv_access::{Access, Credentials};
use oncekv_gate::{Gate, Limits};
use oncekv_s3::S3;
use oncekv_sim::Embedded;
use oncekv_types::{Key, Outlook, Space, Span};
use ring::{digest, hmac};
use s3s::dto::{Timestamp, TimestampFormat};
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};

pub struct Server {
    pub store: Arc<Embedded>,
    pub gate: Arc<Gate>,
    pub s3: Arc<S3>,
    pub access: Access,
    pub admin: Option<Credentials>,
    pub outlook: watch::Sender<Outlook>,
    address: SocketAddr,
}

impl Server {
    /// It asks for no credentials, and has the bucket `docs`.
    pub async fn open() -> Self {
        Self::start(None, None).await
    }

    pub async fn start(admin: Option<Credentials>, upload_lifetime: Option<Duration>) -> Self {
        Self::start_within(Limits::default(), admin, upload_lifetime).await
    }

    pub async fn start_within(limits: Limits, admin: Option<Credentials>, upload_lifetime: Option<Duration>) -> Self {
        let (store, gate) = (Embedded::new(), Gate::new(limits, env!("CARGO_TARGET_TMPDIR").into()));
        let outlook = watch::Sender::new(Outlook::default());
        gate.follow(outlook.subscribe());
        let access = match admin.clone() {
            Some(admin) => Access::required(store.clone(), admin),
            None => Access::open(store.clone(), Vec::new()),
        };
        let clock = gate.clone();
        let access = access.with_clock(move || clock.clocks());
        let s3 = S3::start(store.clone(), gate.clone(), access.clone(), Default::default(), upload_lifetime);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Self {
            store,
            gate: gate.clone(),
            s3: s3.clone(),
            access,
            admin,
            outlook,
            address: listener.local_addr().unwrap(),
        };
        gate.listen(listener, None, move |request| s3.clone().handle(request));
        assert_eq!(server.request("PUT", "/docs").send().await.outcome(), "200");
        server
    }

    /// The new one has yet to read the list of buckets.
    pub async fn restart_front_end(&mut self) {
        let s3 = S3::start(self.store.clone(), self.gate.clone(), self.access.clone(), Default::default(), None);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        (self.s3, self.address) = (s3.clone(), listener.local_addr().unwrap());
        self.gate.listen(listener, None, move |request| s3.clone().handle(request));
    }

    /// `target` must be in canonical form: encoded, and with `=` after each parameter.
    pub fn request(&self, method: &'static str, target: &str) -> Request {
        let time = signing_time(SystemTime::now());
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let request = Request {
            address: self.address,
            signer: ("oncekv".into(), "oncekv".into()),
            method,
            path: path.into(),
            query: query.split_terminator('&').map(String::from).collect(),
            signed: BTreeMap::from([("host".into(), self.address.to_string())]),
            unsigned: BTreeMap::new(),
            body: Vec::new(),
            time,
            reuses_connection: false,
        };
        self.admin.iter().fold(request, Request::signed_by)
    }

    pub async fn put(&self, path: &str, body: &str) -> Answer {
        self.request("PUT", path).body(body).send().await
    }

    pub async fn set_versioning(&self, status: &str) {
        let body = format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        assert_eq!(self.put("/docs?versioning=", &body).await.outcome(), "200");
    }

    pub async fn get(&self, target: &str) -> Answer {
        self.request("GET", target).send().await
    }

    pub fn keys_in(&self, space: Space) -> usize {
        self.store.keys(&Span::prefix(Key::new(space, ""))).len()
    }
}

#[derive(Clone)]
pub struct Request {
    address: SocketAddr,
    signer: (String, String),
    time: String,
    method: &'static str,
    path: String,
    query: Vec<String>,
    signed: BTreeMap<String, String>,
    unsigned: BTreeMap<String, String>,
    body: Vec<u8>,
    reuses_connection: bool,
}

async fn skip_head(socket: &mut TcpStream) {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(socket.read_u8().await.unwrap());
    }
}

fn signing_time(time: SystemTime) -> String {
    let mut text = Vec::new();
    Timestamp::from(time).format(TimestampFormat::DateTime, &mut text).unwrap();
    format!("{}Z", str::from_utf8(&text[..19]).unwrap().replace(['-', ':'], ""))
}

pub fn sha256(bytes: impl AsRef<[u8]>) -> String {
    hex::encode(digest::digest(&digest::SHA256, bytes.as_ref()))
}

impl Request {
    pub fn signed_by(self, key: &Credentials) -> Self {
        Self { signer: (key.id.clone(), key.secret.expose().into()), ..self }
    }

    pub fn signed_ago(self, seconds: u64) -> Self {
        self.signed_at(SystemTime::now() - Duration::from_secs(seconds))
    }

    pub fn signed_at(self, time: SystemTime) -> Self {
        Self { time: signing_time(time), ..self }
    }

    pub fn header(mut self, name: &str, value: impl ToString) -> Self {
        self.signed.insert(name.into(), value.to_string());
        self
    }

    /// As an SDK whose ids are unique sends each attempt at one call.
    pub fn call(self, id: &str) -> Self {
        self.unsigned_header("user-agent", "Boto3/1.45.0 ua/2.1").unsigned_header("amz-sdk-invocation-id", id)
    }

    /// An empty one is left out, even `Content-Length`.
    pub fn unsigned_header(mut self, name: &str, value: impl ToString) -> Self {
        self.unsigned.insert(name.into(), value.to_string());
        self
    }

    pub fn on_used_connection(self) -> Self {
        Self { reuses_connection: true, ..self }
    }

    pub fn body(self, body: impl Into<Vec<u8>>) -> Self {
        Self { body: body.into(), ..self }
    }

    pub async fn send(self) -> Answer {
        self.sign().0.send_as_it_is().await
    }

    /// Also gives the signature, which the first chunk's follows from.
    pub fn sign(mut self) -> (Self, String) {
        self.signed.insert("x-amz-date".into(), self.time.clone());
        let payload = self.signed.entry("x-amz-content-sha256".into()).or_insert(sha256(&self.body)).clone();
        let (signature, scope, names) = (self.signature(&payload), self.scope(), self.signed_names());
        let id = &self.signer.0;
        let text = format!("AWS4-HMAC-SHA256 Credential={id}/{scope}, SignedHeaders={names}, Signature={signature}");
        (self.unsigned_header("authorization", text), signature)
    }

    pub fn presign(mut self, seconds: u32) -> Self {
        self.query.extend([
            "X-Amz-Algorithm=AWS4-HMAC-SHA256".into(),
            format!("X-Amz-Credential={}/{}", self.signer.0, self.scope()).replace('/', "%2F"),
            format!("X-Amz-Date={}", self.time),
            format!("X-Amz-Expires={seconds}"),
            format!("X-Amz-SignedHeaders={}", self.signed_names()).replace(';', "%3B"),
        ]);
        self.query.push(format!("X-Amz-Signature={}", self.signature("UNSIGNED-PAYLOAD")));
        self
    }

    /// Sends `chunks` each with its signature, as the Java SDK does without TLS.
    pub fn signed_chunks(self, chunks: &[&str]) -> Self {
        let head = self.header("x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD");
        let (head, mut signature) = head.header("x-amz-decoded-content-length", chunks.concat().len()).sign();
        let mut body = String::new();
        for chunk in chunks.iter().chain(&[""]) {
            signature = head.seal("-PAYLOAD", &format!("{signature}\n{}\n{}", sha256(""), sha256(chunk)));
            body += &format!("{:x};chunk-signature={signature}\r\n{chunk}\r\n", chunk.len());
        }
        head.body(body)
    }

    /// For a request that has been signed already.
    pub fn spelt(self, path: &str) -> Self {
        Self { path: path.into(), ..self }
    }

    pub fn tamper(self, edit: impl Fn(&str) -> String) -> Self {
        let body = edit(str::from_utf8(&self.body).unwrap());
        self.body(body)
    }

    pub async fn send_as_it_is(self) -> Answer {
        self.send_with_pause(None::<fn()>).await
    }

    /// `meanwhile` runs before the last byte is sent, and after any `100 Continue`.
    pub async fn send_with_pause(mut self, meanwhile: Option<impl FnOnce()>) -> Answer {
        self.unsigned.entry("content-length".into()).or_insert(self.body.len().to_string());
        self.unsigned.retain(|_, text| !text.is_empty());
        // A plain `close` would look like a proxy's.
        self.unsigned.entry("connection".into()).or_insert("te, close".into());
        let headers: String = self.signed.iter().chain(&self.unsigned).map(|(n, v)| format!("{n}: {v}\r\n")).collect();
        let (method, path, query) = (self.method, self.path, self.query.join("&"));
        let head = format!("{method} {path}?{query} HTTP/1.1\r\n{headers}\r\n");
        let (mut socket, mut answer) = (TcpStream::connect(self.address).await.unwrap(), String::new());
        if self.reuses_connection {
            socket.write_all(b"HEAD / HTTP/1.1\r\nhost: any\r\n\r\n").await.unwrap();
            skip_head(&mut socket).await;
        }
        let bytes = [head.as_bytes(), &self.body].concat();
        let (before, after) = bytes.split_at(bytes.len() - usize::from(meanwhile.is_some()));
        socket.write_all(before).await.unwrap();
        if meanwhile.is_some() && self.unsigned.contains_key("expect") {
            skip_head(&mut socket).await;
        }
        meanwhile.into_iter().for_each(|run| run());
        socket.write_all(after).await.unwrap();
        socket.read_to_string(&mut answer).await.unwrap();
        let (head, body) = answer.trim_start_matches("HTTP/1.1 100 Continue\r\n\r\n").split_once("\r\n\r\n").unwrap();
        Answer { head: head.into(), body: body.into() }
    }

    fn scope(&self) -> String {
        format!("{}/us-east-1/s3/aws4_request", &self.time[..8])
    }

    fn signed_names(&self) -> String {
        self.signed.keys().cloned().collect::<Vec<_>>().join(";")
    }

    fn signature(&self, payload: &str) -> String {
        let mut query = self.query.clone();
        query.sort();
        let headers: String = self.signed.iter().map(|(name, value)| format!("{name}:{value}\n")).collect();
        let parts = [self.method, &self.path, &query.join("&"), &headers, &self.signed_names(), payload];
        self.seal("", &sha256(parts.join("\n")))
    }

    fn seal(&self, kind: &str, text: &str) -> String {
        let (scope, secret) = (self.scope(), format!("AWS4{}", self.signer.1).into_bytes());
        let text = format!("AWS4-HMAC-SHA256{kind}\n{}\n{scope}\n{text}", self.time);
        let step = |key: Vec<u8>, part: &str| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes()).as_ref().to_vec()
        };
        hex::encode(scope.split('/').chain([&*text]).fold(secret, step))
    }
}

#[derive(Debug)]
pub struct Answer {
    head: String,
    pub body: String,
}

impl Answer {
    /// The status, and the error's code if there is one.
    pub fn outcome(&self) -> String {
        format!("{} {}", &self.head[9..12], self.element("Code").unwrap_or_default()).trim().into()
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }

    pub fn element(&self, name: &str) -> Option<&str> {
        Some(self.body.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
    }
}
