//! The few kinds of request that this crate makes of the store.

use crate::{catalog::Catalog, error::failed, write::put};
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use oncekv_access::Access;
use oncekv_gate::{Caller, Gate, Share};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Change, Condition, Folders, Item, Key, Outcome, PageSize, Scan, ScanEntry, Span, Value, Write};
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
    /// The key `bucket/` is no object, but its kept versions are stored among the objects' own.
    fn end_before_nameless_versions(&mut self) {
        let is_nameless = |entry: &ScanEntry| matches!(entry.key().name().split_once('/'), Some((_, "")));
        if let Some(at) = self.entries.iter().position(is_nameless) {
            (self.more, self.rest) = (true, (at == 0).then(|| self.entries[at].key().history().end));
            self.entries.truncate(at);
        }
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
            let listing = self.list(span.clone(), None, PageSize::MAX_ENTRIES as usize).await?;
            let items: Vec<_> =
                listing.items().map(|(key, item)| S3Result::<_>::Ok((key.clone(), item.clone()))).collect();
            S3Result::<_>::Ok(Some((stream::iter(items), listing.last().map(|last| span.from(&last.successor())))))
        });
        pages.try_flatten().boxed()
    }

    pub async fn list(&self, span: Span, folders: Option<Folders>, limit: usize) -> S3Result<Listing> {
        self.list_for(&Caller::default(), Scan { span, folders, versions: false }, limit).await
    }

    /// A listing that is to be sent to `caller`. It is empty only if there is no more.
    pub async fn list_for(&self, caller: &Caller, mut scan: Scan, limit: usize) -> S3Result<Listing> {
        loop {
            let mut listing = self.list_briefly(caller, &scan, limit).await?;
            if scan.versions {
                listing.end_before_nameless_versions();
            }
            let Some(rest) = &listing.rest else { return Ok(listing) };
            scan.span = scan.span.from(rest);
            caller.renew_time();
        }
    }

    /// The same, but it does bounded work, and so may have only a [`Listing::rest`].
    pub async fn list_briefly(&self, caller: &Caller, scan: &Scan, limit: usize) -> S3Result<Listing> {
        if scan.span.is_empty() || limit == 0 {
            return Ok(Listing { entries: Vec::new(), more: false, rest: None, share: None });
        }
        let (mut batch, rest) = self.gate.list(&*self.service, caller, scan, limit as u32 + 1).await.map_err(failed)?;
        let more = rest.is_some() || batch.entries.len() > limit;
        batch.entries.truncate(limit);
        let rest = rest.filter(|_| batch.entries.is_empty());
        Ok(Listing { share: Some(batch.share()), entries: batch.entries, more, rest })
    }
}
