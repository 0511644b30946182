//! Adds up what is stored under a prefix, or in each of its folders. It reads one scan, so that is one point in time.

use crate::{
    Api, Call,
    body::{self, Reply, push_json_line},
    failure::Failure,
    query::span_of,
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::body::Frame;
use oncekv_api::{Usage, UsageLine};
use oncekv_gate::{Pages, Start};
use oncekv_types::{Error, Folders, Item, Key, Scan, ScanEntry, Span};
use std::time::Duration;
use tokio::time::Instant;

/// A large folder takes long to add up, and a proxy would take silence for a failure. JSON allows a space before a line.
const SPACE_EVERY: Duration = Duration::from_secs(1);

struct Sums {
    span: Span,
    folders: Option<Folders>,
    total: Usage,
    /// The latest folder, which the next page may go on with.
    open: Option<(Key, Usage)>,
    count: u64,
    lines: Vec<u8>,
}

impl Api {
    pub(crate) async fn usage(&self, mut call: Call) -> Result<Reply, Failure> {
        let delimiter = call.query.bound("delimiter")?;
        let prefix = call.only_prefix()?;
        let span = span_of(&prefix, "", "");
        let scan = Scan::of_histories(span.clone());
        let pages = self.gate.scan(&call.service, call.caller(), Start::New(scan), false, None).await?;
        let folders = (!delimiter.is_empty()).then_some(Folders { prefix_bytes: prefix.len() as u32, delimiter });
        let total = Usage { prefix, ..Usage::default() };
        let sums = Sums { span, folders, total, open: None, count: 0, lines: Vec::new() };
        let chunks = stream::try_unfold(Some((sums, pages)), async |state| {
            let Some((mut sums, mut pages)) = state else { return Ok(None) };
            let (chunk, has_more) = sums.next_chunk(&mut pages).await?;
            Ok(Some((Frame::data(chunk), has_more.then_some((sums, pages)))))
        });
        let frames = chunks.inspect_err(|error: &Error| tracing::warn!(%error, "a count of usage failed midway"));
        Ok(body::stream("application/x-ndjson", frames.boxed()))
    }
}

fn add(usage: &mut Usage, item: &Item) {
    let size_bytes = oncekv_large::size_bytes(item);
    match item.replaced_unix_ms() {
        Some(_) => usage.kept_bytes += size_bytes,
        None => (usage.keys, usage.bytes) = (usage.keys + 1, usage.bytes + size_bytes),
    }
}

impl Sums {
    /// Also says whether another follows.
    async fn next_chunk(&mut self, pages: &mut Pages) -> Result<(Bytes, bool), Error> {
        let began = Instant::now();
        while let Some(batch) = pages.next().await? {
            for entry in &batch.entries {
                // A bound with a zero byte can lie between a key and its kept versions.
                if let ScanEntry::Item { key, item, .. } = entry
                    && self.span.contains(key)
                {
                    self.add(key, item);
                }
            }
            if !self.lines.is_empty() {
                return Ok((batch.hold(std::mem::take(&mut self.lines).into()), true));
            } else if began.elapsed() >= SPACE_EVERY {
                return Ok((" ".into(), true));
            }
        }
        let (last, total) = match self.folders {
            Some(_) => (self.open.take().map(|(_, usage)| usage), Some(self.total.clone())),
            None => (Some(self.total.clone()), None),
        };
        last.into_iter().for_each(|usage| self.write(usage));
        push_json_line(&mut self.lines, &UsageLine::End { done: true, count: self.count, total });
        Ok((std::mem::take(&mut self.lines).into(), false))
    }

    fn add(&mut self, key: &Key, item: &Item) {
        add(&mut self.total, item);
        let Some(folder) = self.folders.as_ref().and_then(|folders| folders.folder_of(key)) else { return };
        if let Some((_, usage)) = self.open.take_if(|(open, _)| *open != folder) {
            self.write(usage);
        }
        let begin = || (folder.clone(), Usage { prefix: folder.name().into(), ..Usage::default() });
        add(&mut self.open.get_or_insert_with(begin).1, item);
    }

    fn write(&mut self, usage: Usage) {
        self.count += 1;
        push_json_line(&mut self.lines, &UsageLine::Usage(usage));
    }
}
