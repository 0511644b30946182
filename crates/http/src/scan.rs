//! Streams a scan. If it fails midway the connection is broken off, so that no client can take it for whole.

use crate::{
    Api, Call,
    body::{self, Reply, push_json_line},
    cursor,
    failure::Failure,
    kv::rfc3339,
    point::Scope,
    query::{Query, bad_query},
};
use bytes::Bytes;
use futures_util::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use hyper::body::Frame;
use oncekv_access::{Access, Expiries, Grant, Role};
use oncekv_api::{PART_SIZES, Record, ScanLine};
use oncekv_gate::{Batch, Download, Pages, Rest, Start, Wait};
use oncekv_large::{
    Cohort, Content, KeepAlive, Large, Manifest, PageKeepAlive, ScanKeepAlives, is_large, is_reserved, size_bytes,
};
use oncekv_service::Request;
use oncekv_types::{Error, Folders, Item, Key, Point, Scan, ScanEntry, Space, Span};
use std::{mem::take, num::NonZeroU64, sync::Arc, time::Duration};
use tokio::time::timeout_at;

/// A smaller value is copied in among the lines, which costs less than a chunk of its own.
const OWN_CHUNK_BYTES: usize = 4 << 10;
const LONGEST_WAIT: Duration = Duration::from_secs(600);

impl Api {
    pub(crate) async fn scan(&self, mut call: Call) -> Result<Reply, Failure> {
        let (values, attributes) = (call.query.flag("values")?, call.query.flag("attributes")?);
        let modified_given = call.query.flag("modified_given")?;
        let limit = call.query.parsed::<NonZeroU64>("limit", "a number above 0")?.map(u64::from);
        let (start, span, cohort) = start(&mut call.query, &call.grant)?;
        let (start, scope) = self.with_points(start, &span, &mut call.query).await?;
        let wait = wait_time(&start, &mut call.query)?.map(|time| {
            let (gate, service, caller) = (self.gate.clone(), call.service.clone(), call.caller().clone());
            let until = call.began + time.min(call.grant.time_left);
            self.gate.shares.waiting_reader().map(|seat| Wait { gate, service, caller, values, limit, until, seat })
        });
        let wait = wait.transpose()?;
        call.query.finish()?;
        let content_type = if values { "application/octet-stream" } else { "application/x-ndjson" };
        let is_new = !matches!(start, Start::Resume(_));
        if is_new && span.is_empty() {
            let point = Some(scope.encode(&Point::default()));
            return Ok(body::text(content_type, end_line(0, None, point)));
        }
        let first = if let Start::Resume(cursor) = &start { &cursor.next } else { &span.start };
        let (large, allowed) = (self.large(&call), call.grant.span_for(first));
        let pages = self.gate.scan(&call.service, call.caller(), start, values, limit).await?;
        let page_keep_alive = pages.scan().and_then(|scan| match is_new {
            true => values.then(|| self.scan_keep_alives.begin(scan, cohort, span.clone())),
            false => Some(self.scan_keep_alives.keep_alive(scan, cohort, span.intersection(&allowed))),
        });
        let mut writer = Writer {
            large: large.clone(),
            span,
            cohort,
            allowed,
            attributes,
            modified_given,
            access: (values && attributes).then(|| self.access.clone()),
            expiries: None,
            count: 0,
            retained: None,
            page_keep_alive,
            scope,
            wait,
            keep_alives: self.scan_keep_alives.clone(),
        };
        // The first step can still fail with a status of its own.
        let (first, next) = writer.send(pages).await?;
        let later = stream::try_unfold((writer, next), async |(mut writer, next)| {
            let (chunks, next) = match next {
                Next::Send(pages) => Box::pin(writer.send(*pages)).await?,
                Next::Wait(wait, point) => writer.wait(wait, point).await,
                Next::End => return Ok(None),
            };
            Ok(Some((chunks, (writer, next))))
        });
        let chunks = stream::iter([Ok(first)]).chain(later).map_ok(|chunks| stream::iter(chunks).map(Ok::<_, Error>));
        let frames = (chunks.try_flatten().and_then(move |chunk| chunk.open(large.clone())).try_flatten())
            .inspect_err(|error| tracing::warn!(%error, "a scan failed midway"));
        Ok(body::stream(content_type, frames.map_ok(Frame::data).boxed()))
    }

    /// A new scan ends with a point, and may begin from one.
    async fn with_points(&self, start: Start, span: &Span, query: &mut Query) -> Result<(Start, Scope), Failure> {
        if self.service.cluster_id().is_none() {
            // A node that is starting knows it by the time that it answers.
            self.service.call(Request::Routes(Span::system())).await?;
        }
        let scope = Scope::new(self.service.cluster_id(), span);
        let Start::New(scan) = start else { return Ok((start, scope)) };
        let start = match query.text("since") {
            Some(_) if scan.folders.is_some() => {
                return Err(bad_query("`since` can't go with a `delimiter`"));
            }
            None => Start::Changes(scan, None),
            Some(text) => {
                let mut point = scope.decode(&text)?;
                point.may_miss_deletes = query.flag("may_miss_deletes")? && point != Point::NOW;
                Start::Changes(scan, Some(point))
            }
        };
        Ok((start, scope))
    }
}

fn wait_time(start: &Start, query: &mut Query) -> Result<Option<Duration>, Failure> {
    let Some(text) = query.text("wait") else { return Ok(None) };
    let time = oncekv_api::parse_time(&text).ok_or_else(|| bad_query("`wait` must be a time, such as 30s"))?;
    match start {
        _ if time > LONGEST_WAIT => Err(bad_query("`wait` may be 10m at most")),
        Start::Changes(scan, Some(_)) if scan.span.is_empty() => Err(bad_query("no key can be within these bounds")),
        Start::Changes(scan, _) if scan.versions => Err(bad_query("`wait` can't go with `versions`")),
        Start::Changes(_, Some(_)) => Ok(Some(time)),
        _ => Err(bad_query("`wait` needs `since`")),
    }
}

/// Also gives the span of the whole scan, and its cohort.
fn start(query: &mut Query, grant: &Grant) -> Result<(Start, Span, Cohort), Failure> {
    // It may be given again with a cursor, whose scan stays as it was begun.
    let versions = query.flag("versions")?;
    if let Some(text) = query.text("cursor") {
        if cursor::is_outdated(&text) {
            return Err(oncekv_types::Error::ScanGone.into());
        }
        let (mut cursor, span, cohort) =
            cursor::decode(&text).ok_or(Failure::bad("bad_cursor", "this is no cursor that a scan gave out"))?;
        cursor.next = cursor.next.max(Key::new(Space::User, &query.bound("start")?));
        grant.require_key(Role::ReadOnly, &cursor.next)?;
        return Ok((Start::Resume(cursor), span, cohort));
    }
    let (span, prefix_bytes) = query.span()?;
    grant.require_span(Role::ReadOnly, &span)?;
    let delimiter = query.bound("delimiter")?;
    let folders = (!delimiter.is_empty()).then_some(Folders { prefix_bytes: prefix_bytes as u32, delimiter });
    if folders.as_ref().is_some_and(|folders| (folders.prefix_bytes as usize) < grant.prefix_for(&span.start).len()) {
        return Err(bad_query("with a delimiter, `prefix` must begin with the access key's own"));
    }
    let scan = match versions {
        true => Scan::of_histories(span.clone()),
        false => Scan::of(span.clone()),
    };
    Ok((Start::New(Scan { folders, ..scan }), span, Cohort::now()))
}

/// A forged cursor can name someone else's scan, so every key is checked on its way out.
fn confine(allowed: &Span, key: &Key) -> Result<(), Error> {
    if allowed.contains(key) { Ok(()) } else { Err(Error::ScanGone) }
}

/// The sizes of a value's parts, if only its manifest has them.
fn unlisted_parts(item: &Item, stored: &[u8]) -> Result<Option<Vec<u64>>, Error> {
    if !is_large(item) || item.attributes.contains_key(PART_SIZES) {
        return Ok(None);
    }
    let runs = Manifest::decode(stored)?.runs;
    Ok((runs.len() > 1).then(|| runs.iter().map(|run| run.size_bytes).collect()))
}

fn end_line(count: u64, cursor: Option<String>, point: Option<String>) -> Bytes {
    let mut line = Vec::new();
    push_json_line(&mut line, &ScanLine::End { done: true, count, cursor, point });
    line.into()
}

enum Chunk {
    Ready(Bytes),
    /// A large value, which is read when its turn comes.
    Pieces(Key, Box<Download>),
}

impl Chunk {
    async fn open(self, large: Large) -> Result<BoxStream<'static, Result<Bytes, Error>>, Error> {
        let content = match self {
            Self::Ready(bytes) => Content::Whole(bytes),
            Self::Pieces(key, found) => {
                let all = 0..size_bytes(&found.item);
                large.read(&key, *found, all).await?
            }
        };
        Ok(content.into_stream())
    }
}

/// What a [`Writer`] does next.
enum Next {
    Send(Box<Pages>),
    /// Nothing has changed up to this point.
    Wait(Wait, Point),
    End,
}

struct Writer {
    large: Large,
    span: Span,
    cohort: Cohort,
    allowed: Span,
    attributes: bool,
    modified_given: bool,
    /// Only if the records are to have all that a restore needs.
    access: Option<Access>,
    /// From after the snapshot, once any may bear on an item.
    expiries: Option<Expiries>,
    count: u64,
    /// For the batch that is being sent.
    retained: Option<KeepAlive>,
    page_keep_alive: Option<PageKeepAlive>,
    keep_alives: Arc<ScanKeepAlives>,
    scope: Scope,
    wait: Option<Wait>,
}

impl Writer {
    /// The next batch's chunks, or the last line.
    async fn send(&mut self, mut pages: Pages) -> Result<(Vec<Chunk>, Next), Error> {
        if let Some(mut batch) = pages.next().await? {
            // A bound with a zero byte can lie between a key and its kept versions.
            batch.entries.retain(|entry| match entry {
                ScanEntry::Folder(folder) => *folder < self.span.end,
                _ => self.span.contains(entry.key()),
            });
            batch.entries.iter().try_for_each(|entry| confine(&self.allowed, entry.key()))?;
            let retained = self.large.retain(&batch.entries).await;
            self.retained = pages.close_if_gone(retained).await?;
            let has_serial = |entry: &ScanEntry| matches!(entry, ScanEntry::Item { item, .. } if item.stamped.is_some_and(|it| it.rules.is_some()));
            if let Some(access) = &self.access
                && self.expiries.is_none()
                && (batch.entries.iter().any(has_serial) || access.has_expiries())
            {
                self.expiries = Some(access.expiries().await);
            }
            return Ok((self.chunks(batch)?, Next::Send(pages.into())));
        }
        let end = match (pages.rest().await?, self.page_keep_alive.take()) {
            (Rest::Cursor(cursor), keep_alive) => {
                keep_alive.inspect(PageKeepAlive::note_cursor);
                confine(&self.allowed, &cursor.next)?;
                end_line(self.count, Some(cursor::encode(&cursor, &self.span, self.cohort)), None)
            }
            (Rest::Point(point), _) => {
                point.bounds().try_for_each(|bound| confine(&self.allowed, bound))?;
                if let Some(wait) = self.wait.clone().filter(|_| self.count == 0) {
                    return Ok((Vec::new(), Next::Wait(wait, point)));
                }
                end_line(self.count, None, Some(self.scope.encode(&point)))
            }
            (Rest::Nothing, _) => end_line(self.count, None, None),
        };
        Ok((vec![Chunk::Ready(end)], Next::End))
    }

    /// Goes on with a later scan, or ends with the point, which is as true as it was.
    async fn wait(&mut self, wait: Wait, point: Point) -> (Vec<Chunk>, Next) {
        let later = match wait.next_scan(&self.span, &point, Cohort::now).await {
            Some((pages, cohort)) => {
                timeout_at(wait.until, Box::pin(self.begin_later(&wait, pages, cohort))).await.ok()
            }
            None => None,
        };
        let end = || (vec![Chunk::Ready(end_line(0, None, Some(self.scope.encode(&point))))], Next::End);
        later.and_then(Result::ok).unwrap_or_else(end)
    }

    /// Reads a later scan up to its first change. It has sent nothing until then, so it may be given up.
    async fn begin_later(
        &mut self,
        wait: &Wait,
        mut pages: Pages,
        cohort: Cohort,
    ) -> Result<(Vec<Chunk>, Next), Error> {
        let scan = pages.scan().filter(|_| wait.values);
        self.page_keep_alive = scan.map(|scan| self.keep_alives.begin(scan, cohort, self.span.clone()));
        (self.cohort, self.expiries) = (cohort, None);
        loop {
            match self.send(pages).await? {
                (_, Next::Send(rest)) if self.count == 0 => pages = *rest,
                step => return Ok(step),
            }
        }
    }

    fn chunks(&mut self, mut batch: Batch) -> Result<Vec<Chunk>, Error> {
        let (mut chunks, mut lines) = (Vec::new(), Vec::new());
        for entry in take(&mut batch.entries) {
            self.count += 1;
            let name = entry.key().name().into_owned();
            let ScanEntry::Item { key, item, value } = entry else {
                let line = match entry {
                    ScanEntry::Deleted(_) => ScanLine::Deleted { key: name, deleted: true },
                    _ => ScanLine::Folder { prefix: name },
                };
                push_json_line(&mut lines, &line);
                continue;
            };
            let shown = || item.attributes.clone().into_iter().filter(|(name, _)| !is_reserved(name)).collect();
            let stored = value.as_ref().filter(|_| self.attributes);
            let parts = stored.map(|stored| unlisted_parts(&item, stored.bytes())).transpose()?.flatten();
            let is_kept = item.replaced_unix_ms().is_some();
            let rule_since = self.expiries.as_ref().and_then(|expiries| expiries.since_for(&name, &item));
            let record = Record {
                key: name,
                version: item.version.to_string(),
                size: size_bytes(&item),
                modified: rfc3339(item.modified_unix_ms),
                modified_shared: stored.is_some() && item.stamped.is_some_and(|stamped| stamped.shares_date),
                modified_given: self.modified_given && item.is_restored() && !is_client_s(&item),
                rule_serial: item
                    .stamped
                    .and_then(|it| it.rules)
                    .map(u64::from)
                    .filter(|_| self.modified_given || stored.is_some()),
                rule_since: rule_since.map(|since| rfc3339(since.get().min(oncekv_types::LATEST_UNIX_MS))),
                replaced: item.replaced_unix_ms().map(rfc3339),
                deleted: item.is_marker(),
                id: crate::versions::lasting_id(&item).filter(|_| is_kept || self.modified_given || stored.is_some()),
                order: item.kept_order().map(|order| order.to_string()),
                attributes: self.attributes.then(shown),
                parts,
            };
            push_json_line(&mut lines, &record);
            let Some(value) = value else { continue };
            if is_large(&item) {
                let found = Box::new(Download { item, bytes: value.bytes().clone(), start: 0 });
                chunks.extend([Chunk::Ready(take(&mut lines).into()), Chunk::Pieces(key, found)]);
            } else if value.bytes().len() < OWN_CHUNK_BYTES {
                lines.extend_from_slice(value.bytes());
            } else {
                chunks.extend([take(&mut lines).into(), value.bytes().clone()].map(Chunk::Ready));
            }
            lines.push(b'\n');
        }
        // A batch ends with lines, so these are the last of it to be sent.
        chunks.extend((!lines.is_empty()).then(|| Chunk::Ready(batch.hold(lines.into()))));
        Ok(chunks)
    }
}

/// Whether it has been brought back, and a client first wrote it here. Format 5 left no mark, but the blob of a restored one is not
/// named by its id.
fn is_client_s(item: &Item) -> bool {
    let info = item.versioning();
    info.is_client_s || (info.is_named && info.first_version == Some(item.formed_version()))
}
