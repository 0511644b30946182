//! Clients that save, edit, move, delete and destroy, and know what their keys must then hold.

use crate::{
    harness::until,
    http::kv,
    rows::{Rows, digest},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::json;
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};
use ureq::http::Request;

/// Under these, the rules keep every version.
const WITH_HISTORY: [&str; 3] = ["docs/", "logs/", "bin/"];
const WITHOUT_ALL: [&str; 3] = ["hourly/", "scratch/", "paused/"];

#[derive(Default)]
struct Key {
    value: Option<Vec<u8>>,
    /// The digest of each value that it has had and not destroyed, the oldest first, with its `ETag` if that is known.
    past: Vec<(u64, Option<String>)>,
}

/// It has keys of its own, and one request at a time.
struct Writer {
    name: String,
    random: StdRng,
    requests: u64,
    keys: BTreeMap<String, Key>,
}

impl Writer {
    /// Repeats the request until it has an answer. Gives the `ETag`.
    fn send(&mut self, ports: &[u16], method: &str, path: &str, more: &[(&str, &str)], body: &[u8]) -> Option<String> {
        self.requests += 1;
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().new_agent();
        let (mut turn, mut etag) = (self.requests as usize, None);
        until("a write is answered", || {
            turn += 1;
            let url = format!("http://127.0.0.1:{}{path}", ports[turn % ports.len()]);
            let request = Request::builder().method(method).uri(url);
            let request = request.header("idempotency-key", format!("{}-{}", self.name, self.requests));
            let request = more.iter().fold(request, |request, (name, text)| request.header(*name, *text));
            let answer = match body {
                [] => agent.run(request.body(()).unwrap()),
                _ => agent.run(request.body(body).unwrap()),
            };
            let Some(mut answer) = answer.ok().filter(|it| ![429, 503, 504].contains(&it.status().as_u16())) else {
                return false;
            };
            assert!(answer.status().is_success(), "{method} {path}: {:?}", answer.body_mut().read_to_string());
            etag = answer.headers().get("etag").map(|it| it.to_str().unwrap().trim_matches('"').into());
            true
        });
        etag
    }

    fn note(&mut self, key: &str, value: Vec<u8>, etag: Option<String>) {
        let key = self.keys.entry(key.into()).or_default();
        key.past.push((digest(&value), etag));
        key.value = Some(value);
    }

    fn any_key(&mut self) -> String {
        let prefix = *[WITH_HISTORY, WITHOUT_ALL].as_flattened().choose(&mut self.random).unwrap();
        format!("{prefix}{}/{}", self.name, self.random.random_range(0..4))
    }

    fn write(&mut self, ports: &[u16]) {
        let (key, other, words) = (self.any_key(), self.any_key(), format!("{} #{} ", self.name, self.requests));
        let known = self.keys.entry(key.clone()).or_default();
        let older = known.past.iter().rev().skip(1).position(|(_, etag)| etag.is_some());
        match (self.random.random_range(0..10), known.value.clone(), older) {
            (0, Some(_), _) => {
                known.value = None;
                self.send(ports, "DELETE", &kv(&key), &[], b"");
            }
            (1, Some(value), _) if other != key => {
                known.value = None;
                let batch = json!({ "move": key, "to": other }).to_string() + "\n";
                self.send(ports, "POST", "/v1/batch", &[], batch.as_bytes());
                self.note(&other, value, None);
            }
            (2 | 3, Some(value), _) => {
                let (edit, kind) = (format!("end 0 {}\n{words}", words.len()), "application/vnd.oncekv.edits");
                let etag = self.send(ports, "PATCH", &kv(&key), &[("content-type", kind)], edit.as_bytes());
                self.note(&key, [&value, words.as_bytes()].concat(), etag);
            }
            (4, _, Some(older)) if keeps_history(&key) => {
                let (_, etag) = known.past.remove(known.past.len() - 2 - older);
                self.send(ports, "DELETE", &format!("{}?version={}", kv(&key), etag.unwrap()), &[], b"");
            }
            (kind, old, _) => {
                // A draft of the old value is stored as a delta.
                let noise = |_| format!("{:x} ", self.random.random::<u32>());
                let text = old.filter(|_| kind > 6).unwrap_or_else(|| String::from_iter((0..2000).map(noise)).into());
                let value = [words.as_bytes(), &text].concat();
                let extras = [
                    ("content-type", "text/plain"),
                    ("oncekv-attributes", "owner=ada"),
                    ("oncekv-modified", "2020-01-01T00:00:00Z"),
                    ("oncekv-expires", "5d"),
                ];
                let extras = Vec::from_iter(extras.into_iter().filter(|_| self.random.random_bool(0.15)));
                let etag = self.send(ports, "PUT", &kv(&key), &extras, &value);
                self.note(&key, value, etag);
            }
        }
    }
}

fn keeps_history(key: &str) -> bool {
    WITH_HISTORY.iter().any(|prefix| key.starts_with(prefix))
}

pub struct Writers(Vec<Writer>);

impl Writers {
    pub fn new(seed: u64) -> Self {
        let writer = |number| {
            let random = StdRng::seed_from_u64(seed * 3 + number);
            Writer { name: format!("w{number}"), random, requests: 0, keys: BTreeMap::new() }
        };
        Self((0..3).map(writer).collect())
    }

    /// Writes to those nodes until `meanwhile` has ended, and at least 30 times for each writer.
    pub fn write_beside<T>(&mut self, ports: &[u16], meanwhile: impl FnOnce() -> T) -> T {
        let has_ended = &AtomicBool::new(false);
        thread::scope(|scope| {
            for writer in &mut self.0 {
                scope.spawn(move || {
                    // The most keeps a slow machine's histories as small as a fast one's.
                    for _ in (0..300).take_while(|&done| done < 30 || !has_ended.load(SeqCst)) {
                        writer.write(ports);
                        thread::sleep(Duration::from_millis(30));
                    }
                });
            }
            let result = meanwhile();
            has_ended.store(true, SeqCst);
            result
        })
    }

    pub fn write(&mut self, ports: &[u16]) {
        self.write_beside(ports, || ());
    }

    /// Each key has its last value, and under a history rule all others too, in order.
    #[track_caller]
    pub fn assert_kept_in(&self, rows: &Rows, what: &str) {
        for (name, key) in self.0.iter().flat_map(|writer| &writer.keys) {
            assert_eq!(rows.value(name), key.value.as_deref().map(digest), "{what}: the value of {name}");
            if keeps_history(name) {
                let kept = Vec::from_iter(rows.of(name).iter().rev().filter_map(|row| row.digest));
                assert_eq!(kept, Vec::from_iter(key.past.iter().map(|it| it.0)), "{what}: the versions of {name}");
            }
        }
    }
}
