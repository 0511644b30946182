//! Follows the values that batches have moved or copied at the source, until the target has them under their new names.
//!
//! Invariant: a key at the target doesn't lose a value that is on its way to another key, unless the two have changed places.
//!
//! A move may cross parts. So each process scans the changes of the whole prefix, which show every value at one point in time.

use super::{
    arrivals::{Arrivals, Bytes},
    copy::read_items,
    link::Link,
    listing,
};
use crate::span::Span;
use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use oncekv_api::mirror::MAX_KEYS;
use oncekv_client::Change;
use oncekv_types::{Format, Key};
use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::time::{Instant, timeout};

const LOOKS_EVERY: Duration = Duration::from_millis(500);
/// Longer than a failover takes.
const ANSWERS_WITHIN: Duration = Duration::from_secs(5);
const READS_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct Moves {
    /// The point of the last scan, and when that began.
    scanned: tokio::sync::Mutex<Option<(String, Instant)>>,
    /// As when a range of the source is down. To hold up all other ranges' saves would then risk far more, so nobody waits.
    is_failing: AtomicBool,
    arrivals: Mutex<Arrivals>,
}

impl Moves {
    pub fn arrivals(&self) -> MutexGuard<'_, Arrivals> {
        self.arrivals.lock().expect("nothing panics under this lock")
    }
}

/// Learns of the moves that were made before this time.
pub async fn catch_up(link: &Link, time: Instant) {
    if !link.moves.is_failing.load(SeqCst) {
        scan_unless(link, |began| began >= Some(time) || link.moves.is_failing.load(SeqCst)).await;
    }
}

pub async fn keep_following(link: &Link) -> Infallible {
    loop {
        let time = Instant::now();
        tokio::time::sleep(LOOKS_EVERY).await;
        scan_unless(link, |began| began >= Some(time)).await;
        let (awaited, mut found) = (link.moves.arrivals().keys(), HashMap::new());
        let reads = Vec::from_iter(awaited.chunks(MAX_KEYS).map(|keys| read_items(&link.target.client, keys)));
        let mut answers = stream::iter(reads).buffer_unordered(READS_AT_ONCE);
        while let Some(answer) = answers.next().await {
            found.extend(answer.context(link.target.name).inspect_err(|error| link.warn_of(error)).unwrap_or_default());
        }
        let at_target = |key: &str| {
            let item = found.get(&Key::user(key).ok()?)?;
            Some(item.as_ref().map(|item| (item.version.to_string(), Bytes::from(item))))
        };
        link.moves.arrivals().settle(at_target, link.rounds.last_begun(), link.rounds.last_with_room());
    }
}

/// `is_needless` is told when the last one began.
async fn scan_unless(link: &Link, is_needless: impl Fn(Option<Instant>) -> bool) {
    let mut scanned = link.moves.scanned.lock().await;
    if link.format < Format::SIXTH || is_needless(scanned.as_ref().map(|&(_, began)| began)) {
        return;
    }
    let began = Instant::now();
    let result = scan(link, scanned.as_ref().map(|(point, _)| point.clone())).await;
    link.moves.is_failing.store(result.is_err(), SeqCst);
    match result {
        Ok(point) => *scanned = Some((point, began)),
        Err(error) => link.warn_of(&error),
    }
}

/// The first goes on from the parts' own points.
async fn scan(link: &Link, mut since: Option<String>) -> Result<String> {
    let all = Span::default();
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
    let (site, mut replaced) = (&link.source, Vec::new());
    let open = listing::changes_of(site, site.scan(span).modified_given(), since);
    let (mut changes, _) = timeout(ANSWERS_WITHIN, open).await.context(site.name)??;
    while let Some(change) = timeout(ANSWERS_WITHIN, changes.next()).await.context(site.name)?.context(site.name)? {
        let mut arrivals = link.moves.arrivals();
        let (key, version) = match change {
            Change::Deleted(key) => (key, None),
            Change::Stored(record, _) => {
                if let Some(checksum) = &record.moved {
                    let bytes = Bytes { size: record.size, checksum: u64::from_str_radix(checksum, 16).ok() };
                    arrivals.expect(&record.key, &record.version, bytes, link.rounds.last_begun());
                }
                (record.key, Some(record.version))
            }
        };
        if arrivals.expects(&key) {
            replaced.push((key, version));
        }
    }
    // Only now, as a later key of the scan may have taken such a value.
    replaced.into_iter().for_each(|(key, version)| link.moves.arrivals().note_change(&key, version.as_deref()));
    listing::point_after(site, changes).await
}
