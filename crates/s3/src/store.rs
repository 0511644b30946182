//! The few kinds of request that this crate makes of the store.
//!
//! Invariant: a [`Listing`] is read from one scan. Between two, an object could move from the part not yet read to the other.

use crate::{catalog::Catalog, error::failed, write::put};
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use oncekv_access::Access;
use oncekv_gate::{Batch, Caller, Gate, Share};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Change, Condition, Item, Key, Outcome, PageSize, Scan, ScanEntry, Span, Value, Write};
use s3s::{S3Response, S3Result};
use std::{sync::Arc, time::Duration};

#[derive(Clone)]
pub struct Store {
    pub service: Arc<dyn Service>,
    pub gate: Arc<Gate>,
    pub buckets: Catalog,
    pub access: Access,
    pub upload_lifetime: Duration,
    pub large_md5s: Arc<crate::rclone::LargeMd5s>,
    pub long_receipts: Arc<crate::once::LongReceipts>,
}

/// The first entries of a span, as of one point in time.
#[derive(Default)]
pub struct Listing {
    pub entries: Vec<ScanEntry>,
    pub more: bool,
    /// Where to go on, if it has found only deleted keys so far.
    pub rest: Option<Key>,
    share: Option<Share>,
}

/// It keeps `share` until it has been sent.
pub fn counted_answer<T>(output: T, share: Option<Share>) -> S3Response<T> {
    let mut response = S3Response::new(output);
    if let Some(share) = share {
        response.extensions.insert(share);
    }
    response
}

impl Listing {
    /// `rest` is where the scan would go on.
    fn new(mut batch: Batch, rest: Option<Key>, limit: usize) -> Self {
        let more = rest.is_some() || batch.entries.len() > limit;
        batch.entries.truncate(limit);
        let rest = rest.filter(|_| batch.entries.is_empty());
        Self { share: Some(batch.share()), entries: batch.entries, more, rest }
    }

    /// An answer that keeps the listing's memory counted until it has been sent.
    pub fn answer<T>(&self, output: T) -> S3Response<T> {
        counted_answer(output, self.share.clone())
    }

    pub fn items(&self) -> impl Iterator<Item = (&Key, &Item)> {
        self.entries.iter().filter_map(|entry| match entry {
            ScanEntry::Item { key, item, .. } => Some((key, item)),
            ScanEntry::Folder(_) | ScanEntry::Deleted(_) => None,
        })
    }

    pub fn folders(&self) -> impl Iterator<Item = &Key> {
        self.entries.iter().filter_map(|entry| match entry {
            ScanEntry::Item { .. } | ScanEntry::Deleted(_) => None,
            ScanEntry::Folder(key) => Some(key),
        })
    }

    /// The entry that the next listing should begin after, if there is more.
    pub fn last(&self) -> Option<&Key> {
        self.entries.last().filter(|_| self.more).map(ScanEntry::key)
    }
}

impl Store {
    pub async fn head(&self, key: &Key) -> S3Result<Option<Item>> {
        match self.service.call(Request::Get { key: key.clone(), value: false }).await.map_err(failed)? {
            Response::Found { item, .. } => Ok(Some(item)),
            Response::Absent => Ok(None),
            other => panic!("a get was answered with {other:?}"),
        }
    }

    pub async fn write(&self, write: Write) -> S3Result<Outcome> {
        match self.service.call(Request::Write(write)).await.map_err(failed)? {
            Response::Written(outcome) => Ok(outcome),
            other => panic!("a write was answered with {other:?}"),
        }
    }

    pub async fn change(&self, key: Key, change: Change) -> S3Result<Outcome> {
        self.write(Write::new(key, change, Condition::default())).await
    }

    /// Sets one attribute of an empty value. False if the key no longer holds `item`.
    pub async fn annotate(&self, key: Key, mut item: Item, name: &str, text: String) -> S3Result<bool> {
        item.attributes.insert(name.into(), text);
        let (change, condition) =
            (put(Value::new(Default::default()), item.attributes), Condition::version(item.version));
        let outcome = self.write(Write::new(key, change, condition)).await?;
        Ok(matches!(outcome, Outcome::Stored { .. }))
    }

    /// Every item of a span, from as many listings as it takes.
    pub fn list_all(&self, span: Span) -> BoxStream<'_, S3Result<(Key, Item)>> {
        let pages = stream::try_unfold(Some(span), move |span| async move {
            let Some(span) = span else { return S3Result::Ok(None) };
            let listing =
                self.list(&Caller::default(), &Scan::of(span.clone()), PageSize::MAX_ENTRIES as usize).await?;
            let items: Vec<_> =
                listing.items().map(|(key, item)| S3Result::<_>::Ok((key.clone(), item.clone()))).collect();
            S3Result::<_>::Ok(Some((stream::iter(items), listing.last().map(|last| span.from(&last.successor())))))
        });
        pages.try_flatten().boxed()
    }

    /// A listing that is to be sent to `caller`. It is empty only if there is no more.
    pub async fn list(&self, caller: &Caller, scan: &Scan, limit: usize) -> S3Result<Listing> {
        self.list_while(caller, scan, limit, || renew(caller)).await
    }

    /// The same, but amid deleted keys it looks further only while it `goes_on`. So it may have only a [`Listing::rest`].
    pub async fn list_while(
        &self,
        caller: &Caller,
        scan: &Scan,
        limit: usize,
        goes_on: impl Fn() -> bool,
    ) -> S3Result<Listing> {
        match self.list_briefly(caller, scan, limit).await? {
            Listing { rest: Some(_), .. } if goes_on() => {}
            listing => return Ok(listing),
        }
        self.list_sifted(caller, scan, limit, |_| None, |found| found.is_empty() && goes_on()).await
    }

    /// As [`Store::list`]. The key `bucket/` is no object, but its kept versions are stored among the objects' own.
    pub async fn list_objects_and_versions(
        &self,
        caller: &Caller,
        scan: &Scan,
        objects: &Span,
        limit: usize,
    ) -> S3Result<Listing> {
        let is_object = |entry: &ScanEntry| objects.contains(entry.key());
        match self.list(caller, scan, limit).await? {
            listing if listing.entries.iter().all(is_object) => return Ok(listing),
            _ => {}
        }
        let sift = |entries: &mut Vec<ScanEntry>| {
            entries.retain(is_object);
            None
        };
        self.list_sifted(caller, scan, limit, sift, |found| found.is_empty() && renew(caller)).await
    }

    /// Reads page after page of one scan, until it has enough or no longer `goes_on` with what it has found.
    /// `sift` may change each page, and name a key to skip to.
    pub async fn list_sifted(
        &self,
        caller: &Caller,
        scan: &Scan,
        limit: usize,
        sift: impl Fn(&mut Vec<ScanEntry>) -> Option<Key>,
        goes_on: impl Fn(&[ScanEntry]) -> bool,
    ) -> S3Result<Listing> {
        if scan.span.is_empty() || limit == 0 {
            return Ok(Listing::default());
        }
        let sift = |batch: &mut Batch, rest: Option<Key>| {
            let skipped_to = sift(&mut batch.entries).unwrap_or_default();
            rest.map(|rest| rest.max(skipped_to))
        };
        let (mut found, rest, open) = self.gate.open_scan(&self.service, caller, scan).await.map_err(failed)?;
        let mut rest = sift(&mut found, rest);
        while let Some(from) = rest.as_ref().filter(|_| found.entries.len() <= limit && goes_on(&found.entries)) {
            let (mut batch, later) = open.read(from).await.map_err(failed)?;
            let later = sift(&mut batch, later);
            if !found.try_append(batch) {
                break;
            }
            rest = later;
        }
        Ok(Listing::new(found, rest, limit))
    }

    /// It does bounded work, and needs only the ranges that it reads.
    async fn list_briefly(&self, caller: &Caller, scan: &Scan, limit: usize) -> S3Result<Listing> {
        if scan.span.is_empty() || limit == 0 {
            return Ok(Listing::default());
        }
        let (batch, rest) = self.gate.list(&*self.service, caller, scan, limit as u32 + 1).await.map_err(failed)?;
        Ok(Listing::new(batch, rest, limit))
    }
}

/// Gives a listing that must not be empty the time for one more step. Always true.
pub fn renew(caller: &Caller) -> bool {
    caller.renew_time();
    true
}
