//! Streams a scan. If it fails midway the connection is broken off, so that no client can take it for whole.

use crate::{
    Api, Call,
    body::{self, Reply, push_json_line},
    cursor,
    failure::Failure,
    kv::modified,
    query::{Query, bad_query},
};
use bytes::Bytes;
use futures_util::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use hyper::body::Frame;
use oncekv_access::{Grant, Role};
use oncekv_api::{PART_SIZES, Record, ScanLine};
use oncekv_gate::{Batch, Download, Pages, Start};
use oncekv_large::{Cohort, Content, KeepAlive, Large, Manifest, PageKeepAlive, is_large, is_reserved, size_bytes};
use oncekv_types::{Error, Folders, Format, Item, Key, Scan, ScanEntry, Space, Span};
use std::{mem::take, num::NonZeroU64};

/// A smaller value is copied in among the lines, which costs less than a chunk of its own.
const OWN_CHUNK_BYTES: usize = 4 << 10;

impl Api {
    pub(crate) async fn scan(&self, mut call: Call) -> Result<Reply, Failure> {
        let (values, attributes) = (call.query.flag("values")?, call.query.flag("attributes")?);
        let limit = call.query.parsed::<NonZeroU64>("limit", "a number above 0")?.map(u64::from);
        let (start, span, cohort) = start(&mut call.query, &call.grant)?;
        call.query.finish()?;
        let content_type = if values { "application/octet-stream" } else { "application/x-ndjson" };
        if matches!(&start, Start::New(scan) if scan.span.is_empty()) {
            return Ok(body::text(content_type, end_line(0, None)));
        }
        let (large, allowed) = (self.large(&call), call.grant.span());
        let is_new = matches!(start, Start::New(_));
        let pages = self.gate.scan(&call.service, call.caller(), start, values, limit).await?;
        // From format 5 on, collectors ask for the scan's own snapshots.
        let page_keep_alive =
            pages.scan().filter(|_| self.gate.format() < Format::FIFTH).and_then(|scan| match is_new {
                true => values.then(|| self.scan_keep_alives.begin(scan, cohort, span.clone())),
                false => Some(self.scan_keep_alives.keep_alive(scan, cohort, span.intersection(&allowed))),
            });
        let writer = Writer {
            pages,
            large: large.clone(),
            span,
            cohort,
            allowed,
            attributes,
            count: 0,
            retained: None,
            page_keep_alive,
        };
        // The first step can still fail with a status of its own.
        let (first, writer) = writer.step().await?;
        let later = stream::try_unfold(writer, async |writer| match writer {
            Some(writer) => writer.step().await.map(Some),
            None => Ok(None),
        });
        let chunks = stream::iter([Ok(first)]).chain(later).map_ok(|chunks| stream::iter(chunks).map(Ok::<_, Error>));
        let frames = (chunks.try_flatten().and_then(move |chunk| chunk.open(large.clone())).try_flatten())
            .inspect_err(|error| tracing::warn!(%error, "a scan failed midway"));
        Ok(body::stream(content_type, frames.map_ok(Frame::data).boxed()))
    }
}

/// Also gives the span of the whole scan, and its cohort.
fn start(query: &mut Query, grant: &Grant) -> Result<(Start, Span, Cohort), Failure> {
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
    if folders.as_ref().is_some_and(|folders| (folders.prefix_bytes as usize) < grant.prefix.len()) {
        return Err(bad_query("with a delimiter, `prefix` must begin with the access key's own"));
    }
    Ok((Start::New(Scan { span: span.clone(), folders }), span, Cohort::now()))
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

fn end_line(count: u64, cursor: Option<String>) -> Bytes {
    let mut line = Vec::new();
    push_json_line(&mut line, &ScanLine::End { done: true, count, cursor });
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

struct Writer {
    pages: Pages,
    large: Large,
    span: Span,
    cohort: Cohort,
    allowed: Span,
    attributes: bool,
    count: u64,
    /// For the batch that is being sent.
    retained: Option<KeepAlive>,
    page_keep_alive: Option<PageKeepAlive>,
}

impl Writer {
    /// The next chunks, and the writer unless they are the last.
    async fn step(mut self) -> Result<(Vec<Chunk>, Option<Self>), Error> {
        if let Some(batch) = self.pages.next().await? {
            for ScanEntry::Item { key, .. } | ScanEntry::Folder(key) in &batch.entries {
                confine(&self.allowed, key)?;
            }
            let retained = self.large.retain(&batch.entries).await;
            self.retained = self.pages.close_if_gone(retained).await?;
            return Ok((self.chunks(batch)?, Some(self)));
        }
        let rest = self.pages.rest().await?;
        self.page_keep_alive.filter(|_| rest.is_some()).inspect(PageKeepAlive::note_cursor);
        rest.iter().try_for_each(|cursor| confine(&self.allowed, &cursor.next))?;
        let cursor = rest.map(|cursor| cursor::encode(&cursor, &self.span, self.cohort));
        Ok((vec![Chunk::Ready(end_line(self.count, cursor))], None))
    }

    fn chunks(&mut self, mut batch: Batch) -> Result<Vec<Chunk>, Error> {
        let (mut chunks, mut lines) = (Vec::new(), Vec::new());
        for entry in take(&mut batch.entries) {
            let (ScanEntry::Item { key, .. } | ScanEntry::Folder(key)) = &entry;
            self.count += 1;
            let name = key.name().into_owned();
            let ScanEntry::Item { key, item, value } = entry else {
                push_json_line(&mut lines, &ScanLine::Folder { prefix: name });
                continue;
            };
            let shown = || item.attributes.clone().into_iter().filter(|(name, _)| !is_reserved(name)).collect();
            let stored = value.as_ref().filter(|_| self.attributes);
            let parts = stored.map(|stored| unlisted_parts(&item, stored.bytes())).transpose()?.flatten();
            let record = Record {
                key: name,
                version: item.version.to_string(),
                size: size_bytes(&item),
                modified: humantime::format_rfc3339_millis(modified(&item)).to_string(),
                modified_shared: stored.is_some() && item.stamped.is_some_and(|stamped| stamped.shares_date),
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
