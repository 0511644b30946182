//! Follows the values that batches have moved or copied at the source, until the target has them under their new names.
//!
//! Invariant: a key at the target doesn't lose a value that is on its way to another key, unless the two have changed places.
//!
//! A move may cross parts. So each process scans the changes of the whole prefix, which show every value at one point in time.

use super::{arrivals::Arrivals, circles::Bytes, copy::read_items, latest::Latest, link::Link, listing};
use crate::{archive::unix_ms, span::Span};
use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use oncekv_api::mirror::MAX_KEYS;
use oncekv_client::Change;
use oncekv_types::{Format, Item, Key};
use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Mutex, MutexGuard},
    time::Duration,
};
use tokio::time::Instant;

const LOOKS_EVERY: Duration = Duration::from_millis(500);
const READS_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct Moves {
    /// The point of the last scan.
    scanned: Latest<String>,
    arrivals: Mutex<Arrivals>,
}

impl Moves {
    pub fn arrivals(&self) -> MutexGuard<'_, Arrivals> {
        self.arrivals.lock().expect("nothing panics under this lock")
    }
}

/// Learns of the moves that were made before this time.
pub async fn catch_up(link: &Link, time: Instant) -> Result<()> {
    if link.format < Format::SIXTH { Ok(()) } else { link.moves.scanned.catch_up(&link.source, time, scan(link)).await }
}

pub async fn keep_following(link: &Link) -> Infallible {
    loop {
        let time = Instant::now();
        tokio::time::sleep(LOOKS_EVERY).await;
        link.moves.scanned.refresh(&link.source, time, scan(link)).await.unwrap_or_else(|error| link.warn_of(&error));
        let (awaited, mut found) = (link.moves.arrivals().keys(), HashMap::new());
        read_target(link, &awaited, &mut found).await.unwrap_or_else(|error| link.warn_of(&error));
        let at_target = |key: &str| {
            let item = found.get(&Key::user(key).ok()?)?;
            Some(item.as_ref().map(|item| (item.version.to_string(), Bytes::from(item))))
        };
        link.moves.arrivals().settle(at_target, link.rounds.last_begun(), link.rounds.last_with_room());
    }
}

/// A failure leaves out only its own keys.
async fn read_target(link: &Link, keys: &[String], found: &mut HashMap<Key, Option<Item>>) -> Result<()> {
    let reads = Vec::from_iter(keys.chunks(MAX_KEYS).map(|keys| read_items(&link.target.client, keys)));
    let (mut answers, mut result) = (stream::iter(reads).buffer_unordered(READS_AT_ONCE), Ok(()));
    while let Some(answer) = answers.next().await {
        result = result.and(answer.map(|items| found.extend(items)));
    }
    result.context(link.target.name)
}

/// The first goes on from the parts' own points.
async fn scan(link: &Link) -> Result<String> {
    let (all, mut since) = (Span::default(), link.moves.scanned.get());
    if since.is_none() {
        since = Some(scan_span(link, &all, None).await?);
        let notes = link.target.notes().await?;
        for (_, note) in notes.spans() {
            let Some((part, _)) = note else { continue };
            scan_span(link, &part.span, part.source_point.as_deref()).await?;
        }
    }
    scan_span(link, &all, since.as_deref()).await
}

async fn scan_span(link: &Link, span: &Span, since: Option<&str>) -> Result<String> {
    let (site, mut replaced, mut edited) = (&link.source, Vec::new(), HashMap::new());
    let (mut changes, _) = listing::changes_of(site, site.scan(span).modified_given(), since).await?;
    while let Some(change) = changes.next().await.context(site.name)? {
        let mut arrivals = link.moves.arrivals();
        let (key, version) = match change {
            Change::Deleted(key) => (key, None),
            Change::Stored(record, _) => {
                if let Some(checksum) = &record.moved {
                    let bytes = Bytes { size: record.size, checksum: u64::from_str_radix(checksum, 16).ok() };
                    arrivals.expect(&record.key, &record.version, bytes, unix_ms(&record)?, link.rounds.last_begun());
                    edited.extend(bytes.checksum.is_none().then(|| (record.key.clone(), record.version.clone())));
                }
                (record.key, Some(record.version))
            }
        };
        if arrivals.expects(&key) {
            replaced.push((key, version));
        }
    }
    // A key goes on counting as moved for as long as it is only edited. So only one that the target lacks holds up all others.
    let mut found = HashMap::new();
    read_target(link, &Vec::from_iter(edited.keys().cloned()), &mut found).await.unwrap_or_else(|it| link.warn_of(&it));
    for (key, version) in edited {
        if found.get(&Key::user(&key)?).is_some_and(Option::is_none) {
            link.moves.arrivals().expect(&key, &version, Bytes::ANY, 0, link.rounds.last_begun());
        }
    }
    // Only now, as a later key of the scan may have taken such a value.
    replaced.into_iter().for_each(|(key, version)| link.moves.arrivals().note_change(&key, version.as_deref()));
    listing::point_after(site, changes).await
}
