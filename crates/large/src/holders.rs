//! Lets a batch copy or move a manifest, so that several keys share a bundle. Its record lists them as *holders*.
//!
//! Invariant: a key is listed before it gets the manifest, and for as long as it has it or still may.
//!
//! A manifest is only ever taken from a version that was read before the record was written. So a bundle that no key names
//! stays so, and whoever concludes that from a record acts only if the record is unchanged.

use crate::{
    BundleId, Large,
    bundle::Found,
    calls::{Store, patiently},
    collect::{BUNDLES_AT_ONCE, names},
    cover::Cover,
    layout::{self, Holder, Phase, Record, Summary},
    write::PATIENCE,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_types::{Attributes, Condition, Error, Key, ScanEntry, Span, Version};
use std::collections::{BTreeMap, BTreeSet};

/// A move may take a record to twice this, as under a history rule both of its names stay. So one has about 2 MiB at most.
pub const MAX_HOLDERS: usize = 1000;
pub(crate) const LOOKUPS_AT_ONCE: usize = 32;
const PIECES_AT_ONCE: usize = 2;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ShareError {
    #[error("a value in pieces may have at most {MAX_HOLDERS} copies; nothing changed")]
    TooMany,
    #[error(transparent)]
    Store(#[from] Error),
}

/// One request's leave to copy some manifests. It ends when this is dropped.
pub struct Sharing {
    store: Store,
    /// The copies must be made on the condition that this key exists.
    pub keeper: Key,
    /// Those of the sources that are in pieces, with the version that may be copied.
    pub versions: BTreeMap<Key, Version>,
}

impl Drop for Sharing {
    fn drop(&mut self) {
        let (store, keeper) = (self.store.clone(), self.keeper.clone());
        tokio::spawn(async move { store.release(&keeper).await });
    }
}

impl Large {
    /// Format 5. Lets each pair's second key have the manifest that its first has now.
    pub async fn share(&self, pairs: Vec<(Key, Key)>, only_moves: bool) -> Result<Sharing, ShareError> {
        let store = &self.store;
        // Each attempt has a key of its own, as one that failed may still land, and must not bring a keeper back.
        let begin = || async {
            let (keeper, nothing) = (layout::new_keep_alive(), Cover::of(&Span { start: Key::END, end: Key::END }));
            store.renew(&keeper, &nothing, Attributes::new(), Condition::default()).await.map(|_| keeper)
        };
        let keeper = &patiently(PATIENCE, begin).await?;
        let mut sharing = Sharing { store: store.clone(), keeper: keeper.clone(), versions: BTreeMap::new() };
        let sources = BTreeSet::from_iter(pairs.iter().map(|(from, _)| from.clone()));
        let look = |from| async move { store.head(&from).await.map(|item| (from, item)) };
        let items: BTreeMap<_, _> = stream::iter(sources).map(look).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let mut by_bundle = BTreeMap::<BundleId, Vec<(Key, Key)>>::new();
        for (from, to) in pairs {
            if let Some(item) = &items[&from]
                && let Some(Summary { bundle, .. }) = Summary::of(item)
            {
                sharing.versions.insert(from.clone(), item.version);
                by_bundle.entry(bundle).or_default().push((from.client_key(), to));
            }
        }
        let most = if only_moves { 2 * MAX_HOLDERS } else { MAX_HOLDERS };
        let add = |(bundle, pairs): (_, Vec<_>)| async move {
            let has_room = patiently(PATIENCE, || store.add_holders(bundle, &pairs, keeper, most)).await?;
            has_room.then_some(()).ok_or(ShareError::TooMany)
        };
        stream::iter(by_bundle).map(add).buffer_unordered(BUNDLES_AT_ONCE).try_collect::<()>().await?;
        Ok(sharing)
    }
}

impl Record {
    /// The keys that may have its manifest, with the latest first.
    pub(crate) fn keys(&self) -> impl Iterator<Item = &Key> {
        self.holders.iter().rev().map(|holder| &holder.key).chain([&self.object])
    }

    /// Whether its pieces may name a key that no longer has them.
    pub(crate) fn may_have_moved(&self) -> bool {
        !self.holders.is_empty() || self.may_lack_names()
    }

    /// Whether a key that it no longer lists may have had its manifest. A reader of any key may then be reading it.
    pub(crate) fn may_lack_names(&self) -> bool {
        self.keeper == self.object
    }
}

impl Store {
    /// A key that has the bundle's manifest. If there is none, and the record is still the same, none will again.
    pub(crate) async fn holder(&self, bundle: BundleId, record: &Record) -> Result<Option<Key>, Error> {
        // A move can slip past one look at each key. But after that, every version is gone that this record lets be copied.
        for _ in 0..if record.holders.is_empty() { 1 } else { 2 } {
            for key in Vec::from_iter(record.keys()) {
                if self.holds(key, bundle).await? {
                    return Ok(Some(key.clone()));
                }
            }
        }
        Ok(None)
    }

    pub(crate) async fn is_current(&self, bundle: BundleId, record: &Record) -> Result<bool, Error> {
        Ok(self.holder(bundle, record).await?.is_some())
    }

    /// In its current value, or in a kept version.
    pub(crate) async fn holds(&self, key: &Key, bundle: BundleId) -> Result<bool, Error> {
        // A node of format 4 finds nothing under a key that selects a version.
        Ok(self.head(key).await?.is_some_and(|item| names(&item, bundle))
            || self.head(&bundle.among_versions_of(key)).await?.is_some())
    }

    /// False if the record has no room. It is written even if it lists these keys already, so that collectors begin again.
    pub(crate) async fn add_holders(
        &self,
        bundle: BundleId,
        pairs: &[(Key, Key)],
        keeper: &Key,
        most: usize,
    ) -> Result<bool, Error> {
        let holder = |key: &Key| Holder { key: key.clone(), keeper: keeper.clone() };
        loop {
            let Some(Found { mut record, item }) = self.record(bundle).await? else {
                let holders = pairs.iter().map(|(from, _)| holder(from)).collect();
                match self.holder(bundle, &Record { holders, ..Record::restored(pairs[0].0.clone()) }).await? {
                    Some(source) => self.restore_record(bundle, source).await?,
                    // The versions that were read are gone, so nothing will be copied.
                    None => return Ok(true),
                }
                continue;
            };
            // Of two completions that overlap, the later may list other runs. So none may be on its way.
            if record.phase != Phase::Settled {
                self.settle(bundle, &record, item.version).await?;
                continue;
            }
            if record.holders.len() + pairs.len() > most {
                record = self.without_former_holders(bundle, record).await?;
            }
            if record.holders.len() + pairs.len() > most {
                return Ok(false);
            }
            for (from, to) in pairs {
                // A forced recovery may have set the record back.
                let is_listed = record.keys().any(|key| key == from);
                record.holders.extend((!is_listed).then(|| holder(from)).into_iter().chain([holder(to)]));
            }
            if self.restart_wait(bundle, &record, item.version).await? {
                return Ok(true);
            }
        }
    }

    /// For a settled record. The result is true only while that is unchanged.
    async fn without_former_holders(&self, bundle: BundleId, record: Record) -> Result<Record, Error> {
        // In this order: once its keeper is gone, a key that lacks the manifest can't get it.
        let if_needed = |holder: Holder| async move {
            let is_needed = self.head(&holder.keeper).await?.is_some() || self.holds(&holder.key, bundle).await?;
            Ok::<_, Error>(is_needed.then_some(holder))
        };
        let looks = stream::iter(record.holders.clone()).map(if_needed).buffered(LOOKUPS_AT_ONCE);
        let (mut holders, mut listed) = (Vec::new(), BTreeSet::new());
        for holder in looks.try_collect::<Vec<_>>().await?.into_iter().flatten() {
            if listed.insert(holder.key.clone()) || self.head(&holder.keeper).await?.is_some() {
                holders.push(holder);
            }
        }
        Ok(match holders.first() {
            Some(first) if !self.holds(&record.object, bundle).await? => {
                Record { object: first.key.clone(), keeper: first.key.clone(), holders, ..record }
            }
            _ if record.keys().any(|key| *key != record.object && !listed.contains(key)) => {
                Record { keeper: record.object.clone(), holders, ..record }
            }
            _ => Record { holders, ..record },
        })
    }

    /// For a purge: erases the names of the keys that a settled bundle has left. False if its record is no longer `found`.
    pub(crate) async fn erase_former_names(&self, bundle: BundleId, found: &Found) -> Result<bool, Error> {
        if !found.record.may_have_moved() {
            return Ok(true);
        }
        // It waits for no batch. One that is under way is refused.
        for keeper in BTreeSet::from_iter(found.record.holders.iter().map(|holder| &holder.keeper)) {
            self.delete(keeper, Condition::default()).await?;
        }
        let record = self.without_former_holders(bundle, found.record.clone()).await?;
        let mut spans = self.by_range(bundle.pieces()).await?;
        while let Some(span) = spans.pop() {
            let (page, rest) = self.page(span, None, false).await?;
            spans.extend(rest);
            let mut named = Vec::new();
            for entry in page {
                if let ScanEntry::Item { key, item, .. } = entry
                    && layout::object_of(&item).is_some_and(|object| record.keys().all(|key| *key != object))
                {
                    named.push(self.unname(key));
                }
            }
            stream::iter(named).buffer_unordered(PIECES_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(record == found.record || self.restart_wait(bundle, &record, found.item.version).await?)
    }

    async fn unname(&self, piece: Key) -> Result<(), Error> {
        let rewrite = || async {
            let Some((item, value)) = self.get(&piece).await? else { return Ok(()) };
            self.put(&piece, value, Condition::version(item.version)).await.map(drop)
        };
        patiently(PATIENCE, rewrite).await
    }
}
