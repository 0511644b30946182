//! A client that sends each request once, to the node that it is told to, and records what happened.
//!
//! It shares no logic with the project's own client crate, whose retries and routing would hide what a node said.

mod access;
mod batches;
mod coded;
mod http;
mod reader;
mod s3;
mod s3_forms;
mod s3_writes;
mod shared;
mod tokens;
mod versions;

pub use access::Access;
pub use batches::BatchPlan;
pub use http::ScanPlan;
pub use reader::Reader;
pub use s3::BUCKET;
pub use s3_forms::Tagged;
pub use s3_writes::Upload;
pub use shared::Shared;
pub use tokens::Revoker;
pub use versions::Author;

use crate::record::Record;
use oncekv_history::{Action, Body, Condition, Entry, Operation, Outcome, Seen, Write, appendix, split_appends};
use oncekv_types::Edit;
use rand::{Rng, RngExt, SeedableRng, rngs::SmallRng};
use std::{
    borrow::Cow,
    io::{ErrorKind, Read},
    ops::Range,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};
use ureq::{
    Agent, Timeout,
    http::{HeaderMap, request::Builder},
};

/// Longer than any answer may take to begin, so that a late one is seen to be late.
const PATIENCE: Duration = Duration::from_secs(15);
/// A longer value is kept in pieces.
pub const LARGE_BYTES: usize = 16 << 20;

const TYPE_PREFIX: &str = "application/x-";
/// Begins the note that an edit leaves at a value's end.
const TYPE_NOTE: &str = "\ntype: ";
const NOTE_BYTES: usize = TYPE_NOTE.len() + TYPE_PREFIX.len() + 16;

/// Names the folder whose keys are used through both APIs. Those name versions differently, so in the record a value's
/// checksum stands for its version.
pub const BOTH: &str = "both";

/// One node's base URLs.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub http: String,
    pub s3: Option<String>,
}

/// A put, an edit or a delete. Sending it twice sends the same bytes.
#[derive(Clone)]
pub struct Change {
    pub key: String,
    /// As the record has it: see [`Write::body`].
    pub value: Option<Arc<Vec<u8>>>,
    /// What an edit sends instead.
    pub patch: Option<Arc<Vec<u8>>>,
    /// For a put: an earlier value of its key, to which it may send edits.
    pub base: Option<Arc<Found>>,
    pub condition: Condition,
    pub idempotency_key: Option<String>,
}

impl Change {
    pub fn delete(key: &str) -> Self {
        Self {
            key: key.into(),
            value: None,
            patch: None,
            base: None,
            condition: Condition::Always,
            idempotency_key: None,
        }
    }

    /// The value is incompressible and, from 8 bytes on, unlike any other.
    pub fn put(key: &str, size_bytes: usize) -> Self {
        static SERIAL: LazyLock<AtomicU64> = LazyLock::new(|| AtomicU64::new(rand::random()));
        let mut value = vec![0; size_bytes];
        SmallRng::seed_from_u64(SERIAL.fetch_add(1, Ordering::Relaxed)).fill_bytes(&mut value);
        Self::put_value(key, value)
    }

    pub fn put_value(key: &str, value: Vec<u8>) -> Self {
        Self { value: Some(value.into()), ..Self::delete(key) }
    }

    /// `unique` must be like no other bytes.
    pub fn append(key: &str, unique: &[u8]) -> Self {
        let (added, mut patch) = (appendix(unique), Vec::new());
        Edit::append(&added).write(&mut patch);
        Self { patch: Some(patch.into()), condition: Condition::Present, ..Self::put_value(key, added) }
    }

    /// Puts `unique` in place of a part of what was found. It also adds a note of the type, which must stay.
    pub fn edit(key: &str, found: &Found, removed: Range<usize>, unique: &[u8]) -> Self {
        let (old, note, mut patch) = (&found.bytes, TYPE_NOTE.to_owned() + &content_type(&found.bytes), Vec::new());
        Edit { offset: Some(removed.start as u64), removed_bytes: removed.len() as u64, added: unique }
            .write(&mut patch);
        Edit::append(note.as_bytes()).write(&mut patch);
        let new = [&old[..removed.start], unique, &old[removed.end..], note.as_bytes()].concat();
        Self {
            patch: Some(patch.into()),
            condition: Condition::Version(found.version.clone()),
            ..Self::put_value(key, new)
        }
    }

    /// The same edit, as a put. With the note spoilt, its value has a new type, which the put must set.
    pub fn save(key: &str, found: Found, removed: Range<usize>, unique: &[u8], keeps_type: bool) -> Self {
        let edited = Self::edit(key, &found, removed, unique).value.expect("an edit has one");
        let value = edited[..edited.len() - if keeps_type { 0 } else { 1 }].to_vec();
        Self { base: Some(found.into()), ..Self::put_value(key, value) }
    }

    fn bytes(&self) -> &[u8] {
        self.patch.as_deref().or(self.value.as_deref()).map_or(&[], Vec::as_slice)
    }

    fn condition_header(&self) -> Option<(&'static str, String)> {
        match &self.condition {
            Condition::Always | Condition::Present => None,
            Condition::Absent => Some(("if-none-match", "*".into())),
            Condition::Version(version) => Some(("if-match", format!("\"{version}\""))),
        }
    }

    /// The headers that both APIs take alike.
    fn headers(&self) -> impl Iterator<Item = (&'static str, String)> {
        let content_type = |value| if self.patch.is_some() { oncekv_api::EDITS.into() } else { content_type(value) };
        let content_type = self.value.as_ref().map(|value| ("content-type", content_type(value)));
        self.condition_header().into_iter().chain(content_type)
    }

    fn method(&self) -> &'static str {
        match (&self.patch, &self.value) {
            (Some(_), _) => "PATCH",
            (None, Some(_)) => "PUT",
            (None, None) => "DELETE",
        }
    }
}

/// Each value that is put has a content type of its own, which must stay with it through appends and edits.
fn content_type(value: &[u8]) -> String {
    let (root, _) = split_appends(value);
    let noted = root.last_chunk::<NOTE_BYTES>().and_then(|note| str::from_utf8(note).ok()?.strip_prefix(TYPE_NOTE));
    noted.map_or_else(|| format!("{TYPE_PREFIX}{:016x}", Body::of(root).checksum), String::from)
}

fn with_range(request: Builder, part: &Range<usize>) -> Builder {
    request.header("range", format!("bytes={}-{}", part.start, part.end - 1))
}

struct Reply {
    status: u16,
    headers: HeaderMap,
    body: Vec<u8>,
    /// Whether the body came to its end.
    whole: bool,
}

impl Reply {
    fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    fn etag(&self) -> Option<String> {
        Some(self.header("etag")?.trim_matches('"').into())
    }

    fn text(&self) -> Cow<'_, str> {
        String::from_utf8_lossy(&self.body)
    }
}

struct Exchange {
    /// Until the answer began.
    during: Range<u64>,
    reply: Result<Reply, Silence>,
    request: String,
}

enum Silence {
    /// No connection was made, or the signature or the token was refused by a node with a wrong clock.
    NeverTaken,
    Lost,
}

#[derive(Clone)]
pub struct Client {
    id: u32,
    pub record: Arc<Record>,
    pub access: Access,
    endpoints: Arc<[Endpoint]>,
    node: usize,
    patience: Duration,
    agent: Agent,
    /// Some node has said that puts may come compressed, or as edits.
    has_codings: Arc<AtomicBool>,
    /// And that edits may come with a check of their base.
    has_base_checks: Arc<AtomicBool>,
    shared: Option<Arc<Shared>>,
}

impl Client {
    pub fn new(endpoints: &[Endpoint], access: &Access, record: Arc<Record>) -> Self {
        let (agent, access) = (agent(access), access.clone());
        Self {
            id: 0,
            record,
            access,
            endpoints: endpoints.into(),
            node: 0,
            patience: PATIENCE,
            agent,
            has_codings: Arc::default(),
            has_base_checks: Arc::default(),
            shared: None,
        }
    }

    /// Another client, with connections of its own.
    pub fn sibling(&self, id: usize) -> Self {
        Self { id: id as u32, agent: agent(&self.access), ..self.at(id) }
    }

    pub fn at(&self, node: usize) -> Self {
        Self { node: node % self.nodes(), ..self.clone() }
    }

    pub fn at_next(&self) -> Self {
        self.at(self.node + 1)
    }

    /// Sends most of its requests to the HTTP API on these connections, as do its siblings.
    pub fn sharing(&self, shared: Arc<Shared>) -> Self {
        Self { shared: Some(shared), ..self.clone() }
    }

    /// Hangs up on an answer that has not begun after `patience`.
    pub fn giving_up_after(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    pub fn nodes(&self) -> usize {
        self.endpoints.len()
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoints[self.node]
    }

    fn send(&self, request: Builder, body: &[u8]) -> Exchange {
        let request = request.body(body).expect("our requests are well formed");
        let described = format!("{} {}", request.method(), request.uri());
        let (sent_us, mut answered_us) = (self.record.now_us(), None);
        let on_answer = || answered_us = Some(self.record.now_us());
        let shared =
            self.shared.as_ref().filter(|_| request.uri().path().starts_with("/v1/") && body.len() <= LARGE_BYTES);
        if let Some(reply) = shared.and_then(|shared| shared.send(&request, self.patience, on_answer)) {
            let during = sent_us..answered_us.unwrap_or_else(|| self.record.now_us());
            self.record.count(self.node, during.clone(), reply.as_ref().ok().map(|reply| reply.status), &described);
            return self.excuse_expiry(Exchange { during, reply, request: described });
        }
        let limited = self
            .agent
            .configure_request(request)
            .timeout_connect(Some(self.patience))
            .timeout_send_request(Some(self.patience))
            .timeout_send_body(Some(self.patience))
            .timeout_recv_response(Some(self.patience))
            .timeout_recv_body(Some(PATIENCE * 2));
        let sent_us = self.record.now_us();
        let response = self.agent.run(limited.build());
        let during = sent_us..self.record.now_us();
        let status = response.as_ref().ok().map(|response| response.status().as_u16());
        // The bound on an answer runs from the request's last byte. Only a large value's comes much after its first.
        let timed_from_us = if body.len() > LARGE_BYTES { during.end } else { during.start };
        self.record.count(self.node, timed_from_us..during.end, status, &described);
        let reply = match response {
            Ok(response) => {
                let ((head, stream), mut body) = (response.into_parts(), Vec::new());
                let whole = stream.into_reader().read_to_end(&mut body).is_ok();
                Ok(Reply { status: head.status.as_u16(), headers: head.headers, body, whole })
            }
            Err(ureq::Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => Err(Silence::NeverTaken),
            Err(ureq::Error::Timeout(Timeout::Connect)) => Err(Silence::NeverTaken),
            Err(_) => Err(Silence::Lost),
        };
        self.excuse_expiry(Exchange { during, reply, request: described })
    }

    pub fn add(&self, during: &Range<u64>, mut action: Action) {
        name_by_content(&mut action);
        self.record.add(Operation { client: self.id, sent_us: during.start, answered_us: during.end, action });
    }

    /// Records a write. `decided` reads the answers that only its kind of request gets.
    fn add_write(&self, change: &Change, sent: &Exchange, decided: impl Fn(&Reply) -> Option<Outcome>) -> Outcome {
        let outcome = match &sent.reply {
            Err(Silence::NeverTaken) => Outcome::Refused,
            Err(Silence::Lost) => Outcome::Unknown,
            Ok(reply) => decided(reply).unwrap_or_else(|| match (reply.status, reply.etag(), change.value.is_some()) {
                (200, Some(version), true) => Outcome::Stored { version },
                (204, _, false) => Outcome::Deleted,
                (429 | 503, _, _) | (507, _, true) => Outcome::Refused,
                (504, _, _) => Outcome::Unknown,
                _ => {
                    self.unexpected(sent);
                    Outcome::Unknown
                }
            }),
        };
        let write = Write {
            key: change.key.clone(),
            body: change.value.as_ref().map(|value| Body::of(value)),
            condition: change.condition.clone(),
            idempotency_key: change.idempotency_key.clone(),
            outcome: outcome.clone(),
        };
        self.add(&sent.during, Action::Write(write));
        outcome
    }

    /// Records a get. `None` if it failed, and `Some(None)` if the key is absent.
    fn add_get(&self, key: &str, sent: Exchange) -> Option<Option<Found>> {
        let reply = self.accepted(&sent, &[200, 404]).filter(|reply| reply.whole)?;
        let found =
            (reply.status == 200).then(|| Found { version: reply.etag().unwrap_or_default(), bytes: Vec::new() });
        let seen = found.as_ref().map(|found| Seen::with_bytes(found.version.clone(), &reply.body));
        if found.is_some() && reply.header("content-type") != Some(&content_type(&reply.body)) {
            self.record.wrong(format_args!("{} gave the type {:?}", sent.request, reply.header("content-type")));
        }
        self.add(&sent.during, Action::Get { key: key.into(), found: seen });
        let bytes = sent.reply.ok()?.body;
        Some(found.map(|found| Found { bytes, ..found }))
    }

    /// Gets a value through either API and then, with these odds, a part of it.
    pub fn get_and_part(&self, key: &str, s3: bool, odds: f64, rng: &mut SmallRng) -> Option<Option<Found>> {
        let answer = if s3 { self.s3_get(key) } else { self.get(key) }?;
        if let Some(found) = answer.as_ref().filter(|found| !found.bytes.is_empty() && rng.random_bool(odds)) {
            let start = rng.random_range(0..found.bytes.len());
            let part = start..rng.random_range(start..found.bytes.len()) + 1;
            let sent = if s3 { self.s3_get_part(key, &part) } else { self.get_part(key, &part) };
            self.check_part(&sent, found, part);
        }
        Some(answer)
    }

    /// Compares a part with the value that was just read whole, if it is still the same version.
    fn check_part(&self, sent: &Exchange, whole: &Found, part: Range<usize>) {
        if let Some(reply) = self.accepted(sent, &[206, 404, 416])
            && reply.whole
            && reply.etag().as_ref() == Some(&whole.version)
            && reply.body != whole.bytes[part.clone()]
        {
            let request = &sent.request;
            self.record.wrong(format_args!("bytes {part:?} of {request} differ from the whole of {}", whole.version));
        }
    }

    /// The reply to a read, if it has one of these statuses. Any other must be a refusal.
    fn accepted<'a>(&self, sent: &'a Exchange, statuses: &[u16]) -> Option<&'a Reply> {
        let reply = sent.reply.as_ref().ok()?;
        let accepted = statuses.contains(&reply.status);
        if !accepted && !matches!(reply.status, 429 | 503) {
            self.unexpected(sent);
        }
        accepted.then_some(reply)
    }

    fn unexpected(&self, sent: &Exchange) {
        if let Ok(Reply { status, body, .. }) = &sent.reply {
            let text = String::from_utf8_lossy(&body[..body.len().min(300)]);
            self.record.wrong(format_args!("{} was answered {status}: {text:?}", sent.request));
        }
    }
}

pub struct Found {
    pub version: String,
    pub bytes: Vec<u8>,
}

fn name_by_content(action: &mut Action) {
    let in_both = |key: &str| key.split('/').any(|folder| folder == BOTH);
    let rename = |key: &str, seen: &mut Seen| {
        if in_both(key) {
            seen.version = seen.checksum.expect("these keys are scanned with their values").to_string();
        }
    };
    match action {
        Action::Write(Write { key, body: Some(body), outcome: Outcome::Stored { version }, .. }) if in_both(key) => {
            *version = body.checksum.to_string()
        }
        Action::Get { key, found: Some(seen) } => rename(key, seen),
        Action::Scan(scan) => scan.entries.iter_mut().for_each(|entry| {
            if let Entry::Item { key, seen } = entry {
                rename(key, seen);
            }
        }),
        _ => {}
    }
}

fn agent(access: &Access) -> Agent {
    let config = Agent::config_builder().http_status_as_error(false).proxy(None).max_idle_connections(64);
    config.tls_config(access.tls()).build().new_agent()
}
