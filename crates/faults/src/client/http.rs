//! The requests of the HTTP API.

use super::{Change, Client, Exchange, Found, Reply, with_range};
use anyhow::{Context, Result, ensure};
use oncekv_api::{PrefixDeleted, RouteHint, RouteHints, ScanLine, encode, encode_pairs};
use oncekv_history::{Action, Condition, Entry, Outcome, Scan, Seen, Span};
use oncekv_service::ClusterStatus;
use serde_json::{Value, json};
use std::{ops::Range, thread, time::Duration};
use ureq::http::{Request, request::Builder};

pub struct ScanPlan {
    pub span: Span,
    pub folders: bool,
    pub values: bool,
    /// Each page after the first is asked of the next node.
    pub page_size: Option<usize>,
    pub between_pages: Duration,
}

impl ScanPlan {
    /// Every key under `prefix`, with its value.
    pub fn whole(prefix: &str) -> Self {
        let span = Span::Prefix(prefix.into());
        Self { span, folders: false, values: true, page_size: None, between_pages: Duration::ZERO }
    }
}

/// The lines of a scan's pages.
#[derive(Default)]
pub(super) struct Lines {
    pub entries: Vec<Entry>,
    pub deleted: Vec<String>,
}

pub(super) enum PageEnd {
    Broken,
    More(String),
    Done { point: Option<String> },
}

impl Client {
    pub(super) fn request(&self, method: &str, path: &str) -> Builder {
        let request = Request::builder().method(method).uri(format!("{}{path}", self.endpoint().http));
        self.access.token.iter().fold(request, |it, token| it.header("authorization", format!("Bearer {token}")))
    }

    pub(super) fn on_key(&self, method: &str, key: &str) -> Builder {
        self.request(method, &format!("/v1/kv/{}", encode(key)))
    }

    pub fn write(&self, change: &Change) -> Outcome {
        let request = || {
            let idempotency = change.idempotency_key.clone().map(|name| ("idempotency-key", name));
            let headers = change.headers().chain(idempotency);
            headers.fold(self.on_key(change.method(), &change.key), |it, (name, text)| it.header(name, text))
        };
        let sent = self.send_coded(request(), change).unwrap_or_else(|| self.send(request(), change.bytes()));
        self.note_codings(&sent);
        self.add_write(change, &sent, |reply| match reply.status {
            412 => Some(Outcome::ConditionFailed { current: reply.etag() }),
            404 if change.patch.is_some() => Some(Outcome::NotFound),
            422 => Some(Outcome::IdempotencyMismatch),
            _ => None,
        })
    }

    /// Deletes several keys in one request. Says whether all are gone.
    pub fn delete_many(&self, keys: &[String]) -> bool {
        let sent = self.send(self.request("POST", "/v1/delete"), json!({ "keys": keys }).to_string().as_bytes());
        let outcomes: Vec<_> = keys.iter().map(|key| self.add_write(&Change::delete(key), &sent, |_| None)).collect();
        outcomes.iter().all(|outcome| *outcome == Outcome::Deleted)
    }

    /// `keys` are all that can be under the prefix. Says whether they are gone.
    pub fn delete_prefix(&self, prefix: &str, keys: impl Iterator<Item = String>) -> bool {
        let sent = self.send(self.request("POST", &format!("/v1/delete-prefix?prefix={}", encode(prefix))), &[]);
        let is_done = |reply: &Reply| serde_json::from_slice(&reply.body).is_ok_and(|it: PrefixDeleted| it.done);
        let fate = |reply: &Reply| {
            (reply.status == 200).then(|| if is_done(reply) { Outcome::Deleted } else { Outcome::Unknown })
        };
        let outcomes: Vec<_> = keys.map(|key| self.add_write(&Change::delete(&key), &sent, fate)).collect();
        outcomes.iter().all(|outcome| *outcome == Outcome::Deleted)
    }

    /// Deletes a key through the batch request, if it still has this version. A 204 doesn't say whether it had a value.
    pub fn delete_version(&self, key: &str, version: &str) -> bool {
        let body = json!({ "keys": [key], "versions": [version] }).to_string();
        let sent = self.send(self.request("POST", "/v1/delete"), body.as_bytes());
        let change = Change { condition: Condition::Version(version.into()), ..Change::delete(key) };
        self.add_write(&change, &sent, |reply| matches!(reply.status, 200 | 204).then_some(Outcome::Unknown));
        let done = sent.reply.is_ok_and(|reply| matches!(reply.status, 200 | 204));
        if done && self.get(key).flatten().is_some_and(|found| found.version == version) {
            self.record.wrong(format_args!("{key:?} still has {version}, which was deleted"));
        }
        done
    }

    /// `None` if it failed, and `Some(None)` if the key is absent.
    pub fn get(&self, key: &str) -> Option<Option<Found>> {
        self.add_get(key, self.send(self.on_key("GET", key), &[]))
    }

    pub(super) fn get_part(&self, key: &str, part: &Range<usize>) -> Exchange {
        self.send(with_range(self.on_key("GET", key), part), &[])
    }

    /// Gives the entries if the scan reached its end. One that did not is recorded as far as it went.
    pub fn scan(&self, plan: &ScanPlan) -> Option<Vec<Entry>> {
        let mut query = match &plan.span {
            Span::Prefix(prefix) => vec![("prefix", prefix.clone())],
            Span::Between { start, end } => vec![("start", start.clone()), ("end", end.clone())],
        };
        let delimiter = plan.folders.then(|| "/".to_string());
        query.extend(delimiter.clone().map(|delimiter| ("delimiter", delimiter)));
        let (mut lines, mut client) = (Lines::default(), self.clone());
        let first = client.page(plan, query);
        self.accepted(&first, &[200, 410]).filter(|reply| reply.status == 200)?;
        let mut end = self.read_page(&first, plan.values, &mut lines);
        while let PageEnd::More(cursor) = end {
            thread::sleep(plan.between_pages);
            client = client.at_next();
            end = self.read_page(&client.page(plan, vec![("cursor", cursor)]), plan.values, &mut lines);
        }
        let (Lines { entries, deleted }, complete) = (lines, matches!(end, PageEnd::Done { .. }));
        if !deleted.is_empty() {
            self.record.wrong(format_args!("{} gave {deleted:?} as deleted", first.request));
        }
        let scan = Scan { span: plan.span.clone(), delimiter, entries: entries.clone(), complete };
        self.add(&first.during, Action::Scan(scan));
        complete.then_some(entries)
    }

    pub(super) fn page(&self, plan: &ScanPlan, mut query: Vec<(&str, String)>) -> Exchange {
        query.extend(plan.values.then(|| ("values", "true".into())));
        query.extend(plan.page_size.map(|size| ("limit", size.to_string())));
        self.send(self.request("GET", &format!("/v1/scan?{}", encode_pairs(query))), &[])
    }

    pub(super) fn read_page(&self, sent: &Exchange, values: bool, lines: &mut Lines) -> PageEnd {
        let Some(reply) = self.accepted(sent, &[200, 410]).filter(|reply| reply.status == 200) else {
            return PageEnd::Broken;
        };
        parse_page(&reply.body, values, lines).unwrap_or_else(|error| {
            self.record.wrong(format_args!("{} gave a malformed page: {error:#}", sent.request));
            PageEnd::Broken
        })
    }

    /// Sends a request that has no body, and gives the body of a success.
    pub fn call(&self, method: &str, path: &str) -> Result<String> {
        self.call_with(method, path, "")
    }

    pub fn call_with(&self, method: &str, path: &str, body: &str) -> Result<String> {
        let sent = self.send(self.request(method, path), body.as_bytes());
        let reply = sent.reply.ok().with_context(|| format!("{} got no answer", sent.request))?;
        let text = String::from_utf8(reply.body)?;
        ensure!(reply.status < 300, "{} was answered {}: {text}", sent.request, reply.status);
        Ok(text)
    }

    /// Gives its token.
    pub fn create_admin_key(&self) -> Result<String> {
        let made: Value = serde_json::from_str(&self.call_with("POST", "/v1/keys", r#"{"role":"admin"}"#)?)?;
        Ok(made["token"].as_str().context("the new key has no token")?.into())
    }

    pub fn is_unauthorized(&self) -> bool {
        self.send(self.request("GET", "/v1/routes"), &[]).reply.is_ok_and(|reply| reply.status == 401)
    }

    pub fn routes(&self) -> Result<Vec<RouteHint>> {
        Ok(serde_json::from_str::<RouteHints>(&self.call("GET", "/v1/routes")?)?.routes)
    }

    pub fn status(&self) -> Result<ClusterStatus> {
        Ok(serde_json::from_str(&self.call("GET", "/v1/status")?)?)
    }

    /// One of the node's own figures, named without its `oncekv_`.
    pub fn metric(&self, name: &str) -> Result<u64> {
        let (page, start) = (self.call("GET", "/metrics")?, format!("oncekv_{name} "));
        let figure = page.lines().find_map(|line| line.strip_prefix(&start)).with_context(|| format!("no {start}"))?;
        Ok(figure.parse()?)
    }
}

/// A page may stop anywhere, but what came of it must be well formed.
fn parse_page(mut rest: &[u8], values: bool, Lines { entries, deleted }: &mut Lines) -> Result<PageEnd> {
    let before = entries.len() + deleted.len();
    while let Some(newline) = rest.iter().position(|&byte| byte == b'\n') {
        let line = serde_json::from_slice(&rest[..newline])?;
        rest = &rest[newline + 1..];
        entries.push(match line {
            ScanLine::Folder { prefix } => Entry::Folder(prefix),
            ScanLine::Record(record) if values => {
                let Some((bytes, [ending, after @ ..])) = rest.split_at_checked(record.size as usize) else { break };
                ensure!(*ending == b'\n', "no newline follows the value of {:?}", record.key);
                rest = after;
                Entry::Item { key: record.key, seen: Seen::with_bytes(record.version, bytes) }
            }
            ScanLine::Record(record) => {
                let seen = Seen { version: record.version, size_bytes: record.size, checksum: None, appends: None };
                Entry::Item { key: record.key, seen }
            }
            ScanLine::Deleted { key, .. } => {
                deleted.push(key);
                continue;
            }
            ScanLine::End { done, count, cursor, point } => {
                let given = (entries.len() + deleted.len() - before) as u64;
                ensure!(done && count == given && rest.is_empty(), "its last line counts {count} of {given} entries");
                return Ok(cursor.map_or(PageEnd::Done { point }, PageEnd::More));
            }
        });
    }
    Ok(PageEnd::Broken)
}
