//! Finds the large values that lack pieces. A forced recovery can leave such: a manifest and its pieces are in different
//! ranges, and only some of those may have lost writes. It can also bring back a key that a record no longer lists, which this mends.

use crate::{
    Content, Large, Manifest, PIECE_BYTES,
    calls::Store,
    holders::LOOKUPS_AT_ONCE,
    layout::{self, Slice, Summary},
};
use futures_util::{StreamExt, TryStreamExt, future::ready, stream};
use oncekv_gate::Download;
use oncekv_service::Service;
use oncekv_types::{Error, Item, Key, Order, ScanEntry, Span, Version};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// Well within the time that a request has.
const STEP: Duration = Duration::from_secs(1);
const STRETCH_BYTES: u64 = 256 * PIECE_BYTES as u64;

/// What is left of a walk over a span of clients' keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    span: Span,
    /// This version of the span's first key has been found whole up to this offset.
    checked: Option<(Version, u64)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AuditStep {
    /// The keys whose values or kept versions lack pieces.
    pub broken: Vec<Key>,
    /// Where the pieces of the values that it has visited lie. It reads none of them. Absent from release 0.7.0.
    pub pieces: Option<Vec<Span>>,
    pub rest: Option<Audit>,
}

/// What one value has of its pieces.
pub enum Finding {
    Whole,
    Broken,
    WholeUpTo(Version, u64),
}

impl Audit {
    pub fn of(span: Span) -> Self {
        Self { span, checked: None }
    }

    /// Works for about a second, and may be repeated.
    pub async fn step(self, service: Arc<dyn Service>) -> Result<AuditStep, Error> {
        let (store, until) = (&Store::new(service), Instant::now() + STEP);
        let (mut broken, mut pieces, mut rest) = (Vec::new(), Vec::new(), Some(self.span.clone()));
        while let Some(span) = rest.take_if(|_| Instant::now() < until) {
            let page;
            (page, rest) = store.page(span, None, false).await?;
            for entry in page {
                let ScanEntry::Item { key, item, .. } = entry else { continue };
                let Some(Summary { bundle, .. }) = Summary::of(&item) else { continue };
                pieces.push(bundle.pieces());
                let key = item.position(&key);
                let checked = match store.audit(&key, self.checked, until).await? {
                    Finding::WholeUpTo(version, offset) => Some((version, offset)),
                    Finding::Whole => None,
                    Finding::Broken => {
                        broken.push(key.client_key());
                        None
                    }
                };
                if checked.is_some() || Instant::now() >= until {
                    let span = self.span.from(&if checked.is_some() { key } else { key.successor() });
                    let rest = (!span.is_empty()).then_some(Self { span, checked });
                    return Ok(AuditStep { broken, pieces: Some(pieces), rest });
                }
            }
        }
        Ok(AuditStep { broken, pieces: Some(pieces), rest: rest.map(Self::of) })
    }
}

impl Large {
    /// For a value that no key has any more, and that `key` has had. `None` if a piece is missing.
    pub async fn read_whole(&self, key: &Key, found: Download) -> Result<Option<Content>, Error> {
        let (_meanwhile, mut checked) = (self.keep_alive(Span::only(key)), None);
        while layout::is_large(&found.item) {
            let (manifest, until) = (Manifest::decode(&found.bytes)?, Instant::now() + STEP);
            match self.store.find_pieces(&found.item, manifest, checked, until).await? {
                Finding::Whole => break,
                Finding::Broken => return Ok(None),
                Finding::WholeUpTo(version, offset) => checked = Some((version, offset)),
            }
            self.caller.renew_time();
        }
        let all = 0..layout::size_bytes(&found.item);
        self.read(key, found, all).await.map(Some)
    }

    /// For the row that the key has in that place once all that is staged has been installed. It works for about a second.
    pub async fn audit_row(
        &self,
        key: &Key,
        order: Option<Order>,
        checked: Option<(Version, u64)>,
    ) -> Result<Finding, Error> {
        let until = Instant::now() + STEP;
        for position in positions(key, order) {
            if let Some((item, manifest)) = self.store.manifest(&position).await? {
                return self.store.find_pieces(&item, manifest, checked, until).await;
            }
        }
        Ok(Finding::Broken)
    }

    /// The same, for a value of any size. It reads the bytes, since a row or a piece may be there and have no intact copy.
    /// A row that has gone lacks nothing.
    pub async fn try_row(
        &self,
        key: &Key,
        order: Option<Order>,
        checked: Option<(Version, u64)>,
    ) -> Result<Finding, Error> {
        let until = Instant::now() + STEP;
        let read = async {
            for position in positions(key, order) {
                let Some(found) = self.find(&position, None, |_| true).await? else { continue };
                let (version, size_bytes) = (found.item.version, layout::size_bytes(&found.item));
                let mut offset = checked.filter(|it| it.0 == version).map_or(0, |it| it.1.min(size_bytes));
                let mut chunks = self.read(key, found, offset..size_bytes).await?.into_stream();
                while let Some(chunk) = chunks.try_next().await? {
                    offset += chunk.len() as u64;
                    if offset < size_bytes && Instant::now() >= until {
                        return Ok(Finding::WholeUpTo(version, offset));
                    }
                }
                break;
            }
            Ok(Finding::Whole)
        };
        read.await.or_else(|error| if error == Error::Unreadable { Ok(Finding::Broken) } else { Err(error) })
    }
}

/// Where the key's row of that place may be. The first that has one counts.
fn positions(key: &Key, order: Option<Order>) -> impl Iterator<Item = Key> {
    order.is_none().then(|| key.padded_staged_row()).into_iter().chain([key.staged_row(order), key.row(order)])
}

impl Store {
    async fn audit(&self, key: &Key, checked: Option<(Version, u64)>, until: Instant) -> Result<Finding, Error> {
        let Some((item, manifest)) = self.manifest(key).await? else { return Ok(Finding::Whole) };
        let Some(Summary { bundle, .. }) = Summary::of(&item) else { return Ok(Finding::Whole) };
        let holder = key.client_key();
        if self.record(bundle).await?.is_some_and(|found| found.record.keys().all(|listed| *listed != holder)) {
            self.add_holders(bundle, &[(holder.clone(), holder)], &layout::new_keep_alive(), 2 * crate::MAX_HOLDERS)
                .await?;
        }
        match self.find_pieces(&item, manifest, checked, until).await? {
            // The pieces of a value that has been replaced meanwhile may go.
            Finding::Broken if self.head(key).await?.is_none_or(|now| now.version != item.version) => {
                Ok(Finding::Whole)
            }
            finding => Ok(finding),
        }
    }

    async fn find_pieces(
        &self,
        item: &Item,
        manifest: Manifest,
        checked: Option<(Version, u64)>,
        until: Instant,
    ) -> Result<Finding, Error> {
        let Some(Summary { bundle, .. }) = Summary::of(item) else { return Ok(Finding::Whole) };
        let mut offset = checked.filter(|(version, _)| *version == item.version).map_or(0, |(_, offset)| offset);
        let mut is_whole = true;
        while is_whole && offset < manifest.size_bytes() {
            let stretch = offset..offset.saturating_add(STRETCH_BYTES);
            offset = stretch.end;
            let is_there = |Slice { piece, piece_bytes, .. }| async move {
                Ok(self.head(&piece).await?.is_some_and(|piece| piece.size_bytes() == piece_bytes as u64))
            };
            let slices: Vec<Slice> = manifest.clone().slices(bundle, stretch).collect();
            is_whole = stream::iter(slices).map(is_there).buffer_unordered(LOOKUPS_AT_ONCE).try_all(ready).await?;
            if is_whole && offset < manifest.size_bytes() && Instant::now() >= until {
                return Ok(Finding::WholeUpTo(item.version, offset));
            }
        }
        Ok(if is_whole { Finding::Whole } else { Finding::Broken })
    }
}
