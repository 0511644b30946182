//! The folders that clients write at a source, and each state that they have had.
//!
//! A folder has one writer, which lists it after each write. So its states are known exactly, and so is the time in which
//! each can have been current.

use super::super::{
    PREFIX,
    client::{Client, Exchange},
    copies::once,
    large::{put_in_parts, url},
    s3::Call,
};
use crate::{ms, secs};
use bytes::Bytes;
use http::Request;
use serde_json::{Value, json};
use std::{collections::BTreeMap, time::Duration};

/// So few that a value often returns to a name that it has had.
const NAMES: u64 = 4;
const RULES: [&str; 4] = [r#"{"history":{}}"#, r#"{"history":{}}"#, r#"{"history":{"every":"2s"}}"#, "{}"];

/// What is copied.
pub fn prefix() -> String {
    format!("{PREFIX}site")
}

/// Each key's versions, the newest first. A bucket's own name has S3's listing, which shows the ids.
pub(super) type Rows = BTreeMap<String, Vec<Value>>;

pub(super) struct State {
    pub rows: Rows,
    /// When the write that made it was sent.
    pub from: Duration,
    /// When the next was answered.
    pub until: Duration,
}

pub(super) struct Folder {
    pub name: String,
    is_bucket: bool,
    pub has_large_values: bool,
    draft: Vec<u8>,
    /// Since its site became the source.
    pub states: Vec<State>,
}

/// A folder, or a bucket, as a client sees it.
pub(super) async fn list(client: &Client, name: &str) -> Rows {
    let scan = format!("/v1/scan?versions=true&values=true&attributes=true&prefix={name}/");
    let scan = Exchange::http(Request::get(scan), Bytes::new());
    let mut rest = loop {
        let was_calm = client.is_calm();
        match client.insist_on(&scan).await {
            Some(answer) if answer.status == 200 => break answer.body.expect("it has not broken off"),
            answer => assert!(!was_calm, "no progress: a scan of {name} got {answer:?}"),
        }
    };
    let mut rows = Rows::new();
    loop {
        let line = rest.split_to(rest.iter().position(|&byte| byte == b'\n').expect("a scan ends with a line") + 1);
        let mut row: Value = serde_json::from_slice(&line).expect("each line is JSON");
        let Some(key) = row["key"].as_str().map(String::from) else { return rows };
        if let Some(size_bytes) = row["size"].as_u64() {
            let checksum = oncekv_types::checksum(&rest.split_to(size_bytes as usize + 1));
            row["checksum"] = (row["deleted"] != true).then_some(checksum).into();
        }
        // The scan may leave out the id of a `null` version that has always had its ETag.
        if row["id"].is_null() {
            row["id"] = format!("null:{}", row["version"].as_str().expect("it has a key")).into();
        }
        // A copy may doubt a date that its source doesn't.
        row.as_object_mut().expect("it has a key").remove("modified_shared");
        rows.entry(key).or_default().push(row);
    }
}

impl Folder {
    /// It gets a value from before any rule.
    pub async fn create(client: &Client, number: u64, is_bucket: bool) -> Self {
        let name = format!("{}{}{number}", prefix(), if is_bucket { "-bucket" } else { "/" });
        let mut folder = Self { name, is_bucket, has_large_values: true, draft: Vec::new(), states: Vec::new() };
        if is_bucket {
            assert_eq!(s3(client, Call::new("PUT", &folder.name)).await, 200, "wrong answer: no bucket was made");
        }
        folder.save_draft(client).await;
        folder.change_rule(client).await;
        folder
    }

    pub async fn list(&self, client: &Client) -> Rows {
        let mut rows = list(client, &self.name).await;
        while self.is_bucket && !rows.contains_key(&self.name) {
            let answer = Call::new("GET", &format!("{}?versions=", self.name)).insist(client).await;
            let Some(answer) = answer else { continue };
            let versions = answer.text().split("<Version>").flat_map(|it| it.split("<DeleteMarker>")).skip(1);
            rows.insert(self.name.clone(), Vec::from_iter(versions.map(Value::from)));
        }
        rows.retain(|_, versions| !versions.is_empty());
        rows
    }

    pub fn rows(&self) -> &Rows {
        &self.states.last().expect("it has been listed").rows
    }

    /// For a site that has become the source.
    pub async fn begin(&mut self, client: &Client) {
        self.states = vec![State { rows: self.list(client).await, from: Duration::ZERO, until: Duration::MAX }];
    }

    pub async fn write(&mut self, client: &Client) {
        let from = client.now();
        self.draw_write(client).await;
        self.note_state(client, from).await;
    }

    pub async fn put_large_value(&mut self, client: &Client) {
        let (from, size_bytes) = (client.now(), client.dice().pick(&[600, 20_000]));
        let (head, body) = put_in_parts(&self.any_key(client), &client.fresh_body(size_bytes), 3);
        once(client, head, body).await;
        self.note_state(client, from).await;
    }

    /// After a write that was sent `from` then.
    async fn note_state(&mut self, client: &Client, from: Duration) {
        self.states.last_mut().expect("it has been listed").until = client.now();
        self.states.push(State { rows: self.list(client).await, from, until: Duration::MAX });
    }

    fn any_key(&self, client: &Client) -> String {
        format!("{}/{}", self.name, client.dice().within(0..NAMES))
    }

    /// It may be refused, as for a source that is absent.
    async fn draw_write(&mut self, client: &Client) {
        let first = client.dice().within(0..NAMES);
        let [key, second, third] = [0, 1, 2].map(|step| format!("{}/{}", self.name, (first + step) % NAMES));
        let versions = self.rows().get(&key).into_iter().flatten().map(|row| row["version"].as_str());
        let version = client.dice().pick_any(versions.flatten().map(String::from));
        let batch = |lines: &[Value]| (Request::post("/v1/batch"), String::from_iter(lines.iter().map(line)).into());
        let action = client.dice().within(0..20);
        let (head, body) = match (action, version) {
            (0, _) => return self.change_rule(client).await,
            (1, _) if self.has_large_values => put_in_parts(&key, &client.fresh_body(600), 3),
            (2..4, _) => (Request::delete(url(&key)), Bytes::new()),
            (4..6, _) => {
                let head = Request::patch(url(&key)).header("content-type", "application/vnd.oncekv.edits");
                (head, format!("end 0 8\n{:08}", client.serial()).into())
            }
            (6..8, _) => batch(&[json!({"move": key, "to": second})]),
            (8, _) => batch(&[json!({"copy": key, "to": second}), json!({"delete": third})]),
            (9..11, _) => batch(&[key, second, third].map(|key| json!({"put": key, "size": 8}))),
            (11..13, Some(version)) => (Request::delete(format!("{}?version={version}", url(&key))), Bytes::new()),
            (13, Some(version)) => batch(&[json!({"copy": key, "version": version, "to": key})]),
            _ => return self.save_draft(client).await,
        };
        once(client, head, body).await;
    }

    /// Successive ones differ little, so that they are stored as deltas.
    async fn save_draft(&mut self, client: &Client) {
        let words = if self.draft.is_empty() { 700 } else { 1 };
        for _ in 0..words {
            let (at, word) = (client.dice().within(0..=self.draft.len()), client.serial());
            self.draft.splice(at..at, format!("word {word} ").bytes());
        }
        let key = if client.chance(60) { format!("{}/0", self.name) } else { self.any_key(client) };
        match self.is_bucket && client.chance(50) {
            true => drop(s3(client, Call::new("PUT", &key).body(self.draft.clone().into())).await),
            false => {
                let head = Request::put(url(&key)).header("content-type", format!("text/x-{}", client.serial()));
                once(client, head, self.draft.clone().into()).await;
            }
        }
    }

    async fn change_rule(&self, client: &Client) {
        if !self.is_bucket {
            let (head, rule) = (Request::put(format!("/v1/rules/{}/", self.name)), client.dice().pick(&RULES));
            client.insist_on(&Exchange::http(head, rule.into())).await;
            return;
        }
        let status = client.dice().pick(&["Enabled", "Enabled", "Suspended"]);
        let body = format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        s3(client, Call::new("PUT", &format!("{}?versioning=", self.name)).body(body.into())).await;
    }
}

/// A put brings its eight bytes along.
fn line(operation: &Value) -> String {
    format!("{operation}\n{}", if operation["put"].is_string() { "in batch\n" } else { "" })
}

async fn s3(client: &Client, call: Call) -> u16 {
    let call = call.keyed(client);
    loop {
        match call.insist(client).await {
            Some(answer) => return answer.status,
            None => client.think(ms(20)..secs(2)).await,
        }
    }
}

/// The latest moment at which all of the folders can have had these rows together.
pub(super) fn last_common_moment(folders: &[Folder], found: &[Rows]) -> Option<Duration> {
    let times = Vec::from_iter(folders.iter().zip(found).map(|(folder, rows)| {
        Vec::from_iter(folder.states.iter().filter(|state| state.rows == *rows).map(|state| state.from..=state.until))
    }));
    let ends = times.iter().flatten().map(|time| *time.end());
    ends.filter(|end| times.iter().all(|times| times.iter().any(|time| time.contains(end)))).max()
}
