//! Large values are whole and linearizable, and their pieces go neither early nor never.
//!
//! A restore in parts makes a value of any size a bundle, so a few KiB go the whole way of a large value.

use super::{
    PREFIX,
    client::{Answer, Client, Exchange, Pause},
    copies,
};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::future::{join, join_all};
use http::Request;
use oncekv_history::{Action, Body, Condition, Outcome, Seen, Write};
use oncekv_service::Response;
use oncekv_types::{Edit, Key, Scan, Space, Span};
use std::{cell::RefCell, collections::BTreeMap, time::Duration};

/// Every client writes these. Each of the other keys is written once, so its value must last the whole run.
const HOT_KEYS: u64 = 2;
/// More pieces than are read ahead and buffered for a client that has stopped reading.
const MANY_PARTS: usize = 60;
/// Once the last reader has gone. A scan's keep-alive lasts for 70 s, and a dead writer's bundle for 55.
pub(super) const COLLECTED_WITHIN: Duration = secs(180);

struct Values {
    client: Client,
    /// Each key that may have been written, with the version and bytes that were last read from it.
    keys: RefCell<BTreeMap<String, Option<(String, Bytes)>>>,
}

pub(super) fn put_in_parts(key: &str, value: &[u8], parts: usize) -> (http::request::Builder, Bytes) {
    let sizes = value.chunks(value.len().div_ceil(parts)).map(|part| (part.len() as u64).to_be_bytes());
    let head = Request::put(url(key)).header("oncekv-restore", format!("parts={}", sizes.len()));
    (head, sizes.flatten().chain(value.iter().copied()).collect())
}

pub(super) fn url(key: &str) -> String {
    format!("/v1/kv/{}", key.replace('\0', "%00"))
}

fn version(answer: &Answer) -> Option<String> {
    answer.header("etag").map(String::from)
}

pub(super) async fn use_large_values(client: Client) {
    let values = Values { client, keys: RefCell::default() };
    join(join_all([(); 3].map(|()| values.use_at_random())), copies::copy_and_move(&values.client)).await;
    if values.client.chance(40) {
        values.read_slowly_while_replaced().await;
    }
    let keys = Vec::from_iter(values.keys.borrow().keys().cloned());
    let check = async |key: &String| {
        let answer = values.client.insist(async || values.get(key, Pause::Never).await).await;
        assert!(answer.is_some(), "pieces lost: {key} can't be read whole");
        values.delete(key).await;
    };
    join_all(keys.iter().map(check)).await;
    values.await_collection(&keys).await;
}

impl Values {
    async fn use_at_random(&self) {
        let client = &self.client;
        while client.goes_on(ms(100)..secs(2)).await {
            let key = format!("{PREFIX}large/hot{}", client.dice().within(0..HOT_KEYS));
            let pause = client.chance(15).then(|| client.dice().spread(secs(1)..secs(30)));
            let action = client.dice().within(0..10);
            let parts = client.dice().pick(&[1, 2, 5]);
            let seen = self.keys.borrow().get(&key).cloned().flatten();
            match (action, seen) {
                (0..3, _) => _ = self.get(&key, pause.map_or(Pause::Never, Pause::Downloading)).await,
                (3, _) => self.delete(&key).await,
                (4, Some((version, old))) => self.edit(&key, version, &old).await,
                (5, Some((version, _))) => _ = self.put(&key, parts, Condition::Version(version), pause).await,
                (6, _) => {
                    let key = format!("{PREFIX}large/{}", client.serial());
                    self.put(&key, parts, Condition::Absent, pause).await;
                }
                _ => _ = self.put(&key, parts, Condition::Always, pause).await,
            }
        }
    }

    /// Gives the value, if it is known to have been stored.
    async fn put(&self, key: &str, parts: usize, condition: Condition, pause: Option<Duration>) -> Option<Bytes> {
        let value = self.client.fresh_body(parts * 200);
        let (head, body) = put_in_parts(key, &value, parts);
        let pause = pause.map_or(Pause::Never, Pause::Uploading);
        let answer = self.write(key, Some(&value), condition, head, body, pause).await?;
        (answer.status == 200).then(|| self.client.hit("large: stored"))?;
        Some(value)
    }

    /// The front end makes the edit itself, since the leader can't read pieces.
    async fn edit(&self, key: &str, version: String, old: &[u8]) {
        let (added, mut patch) = (self.client.fresh_body(20), Vec::new());
        Edit { offset: Some(0), removed_bytes: 1, added: &added }.write(&mut patch);
        let head = Request::patch(url(key)).header("content-type", "application/vnd.oncekv.edits");
        let new = [&added, &old[1..]].concat();
        let answer = self.write(key, Some(&new), Condition::Version(version), head, patch.into(), Pause::Never).await;
        if answer.is_some_and(|answer| answer.status == 200) {
            self.client.hit("large: edited");
        }
    }

    async fn delete(&self, key: &str) {
        self.write(key, None, Condition::Always, Request::delete(url(key)), Bytes::new(), Pause::Never).await;
    }

    /// Records every attempt. Some writes are sent twice at once.
    async fn write(
        &self,
        key: &str,
        value: Option<&[u8]>,
        condition: Condition,
        head: http::request::Builder,
        body: Bytes,
        pause: Pause,
    ) -> Option<Answer> {
        let (client, name) = (&self.client, self.client.serial().to_string());
        self.keys.borrow_mut().entry(key.into()).or_default();
        let head = match &condition {
            Condition::Version(version) => head.header("if-match", version),
            Condition::Absent => head.header("if-none-match", "*"),
            Condition::Always | Condition::Present => head,
        };
        let exchange = Exchange::http(head.header("idempotency-key", &name), body);
        let attempt = async |pause| {
            let sent = client.now();
            let answer = client.send(exchange.clone().with(pause)).await;
            let outcome = match answer.status {
                _ if answer.is_unknown() => Outcome::Unknown,
                _ if answer.is_passing() => Outcome::Refused,
                200 => Outcome::Stored { version: version(&answer).expect("a put is answered with its version") },
                204 => Outcome::Deleted,
                412 => Outcome::ConditionFailed { current: version(&answer) },
                _ => panic!("wrong answer: {:?} got {answer:?}", exchange.request),
            };
            let (key, condition, idempotency_key) = (key.into(), condition.clone(), Some(name.clone()));
            let write = Write { key, body: value.map(Body::of), condition, idempotency_key, outcome };
            client.record(sent, client.now(), Action::Write(write));
            answer
        };
        let is_sent_twice = client.chance(20);
        let first = match is_sent_twice {
            true => join(attempt(pause), attempt(Pause::Never)).await.0,
            false => attempt(pause).await,
        };
        if first.is_passing() { client.insist(async || attempt(Pause::Never).await).await } else { Some(first) }
    }

    async fn get(&self, key: &str, pause: Pause) -> Answer {
        let (client, sent) = (&self.client, self.client.now());
        let answer = client.send(Exchange::http(Request::get(url(key)), Bytes::new()).with(pause)).await;
        let found = match (answer.status, version(&answer).zip(answer.body.clone())) {
            _ if answer.is_passing() => return answer,
            (200, Some(found)) => Some(found),
            (404, _) => None,
            _ => panic!("wrong answer: a get of {key} got {answer:?}"),
        };
        let seen = found.clone().map(|(version, bytes)| Seen::with_bytes(version, &bytes));
        client.record(sent, client.now(), Action::Get { key: key.into(), found: seen });
        self.keys.borrow_mut().insert(key.into(), found);
        answer
    }

    /// With no faults, a read and a scan keep the value that they began with, however long they take.
    async fn read_slowly_while_replaced(&self) {
        let (client, key) = (&self.client, format!("{PREFIX}large/slow"));
        // A node that was paused as the faults ended has woken by then.
        client.sleep(secs(10)).await;
        let Some(value) = self.put(&key, MANY_PARTS, Condition::Always, None).await else { return };
        let target = if client.chance(50) { url(&key) } else { format!("/v1/scan?values=true&prefix={key}") };
        let pause = Pause::Downloading(client.dice().within(secs(15)..secs(50)));
        let replace = async {
            client.think(ms(500)..secs(3)).await;
            self.delete(&key).await;
        };
        let read = client.send(Exchange::http(Request::get(&target), Bytes::new()).with(pause));
        let (answer, ()) = join(read, replace).await;
        assert!(answer.status != 200 || answer.body.is_some(), "pieces lost: a slow read of {target} broke off");
        if answer.text().contains(str::from_utf8(&value).expect("it is text")) {
            client.hit("large: read while it was replaced");
        }
    }

    async fn await_collection(&self, keys: &[String]) {
        let (client, began) = (&self.client, self.client.now());
        loop {
            client.sleep(secs(4)).await;
            let span = Span::prefix(Key::new(Space::Internal, "large"));
            let list = oncekv_service::Request::List { scan: Scan::of(span), entries: 10, room_bytes: None };
            let answer = client.call(list).await;
            if matches!(&answer, Ok(Response::Page(page)) if page.entries.is_empty()) {
                return client.hit("large: all collected");
            }
            assert!(client.now() < began + COLLECTED_WITHIN, "pieces kept: {keys:?} are deleted, and left {answer:?}");
        }
    }
}
