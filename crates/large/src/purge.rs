//! Deletes at once the pieces of every value that has been replaced or deleted, and those whose writer has died. Those
//! who still read one fail.

use crate::{
    BundleId,
    bundle::{COMMITS_WITHIN, Found},
    calls::Store,
    collect::BUNDLES_AT_ONCE,
    layout::{self, Phase},
    strays::{Search, Unnamed},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_service::Service;
use oncekv_types::{Error, Item, Key, MoveTargets, ScanEntry, Span, Version};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

/// A bundle that is not settled. Its writer may be at work, or dead.
struct Doubt {
    bundle: BundleId,
    was_prepared: bool,
    keeper: Option<Version>,
}

/// The keys whose dead values are to go.
pub enum Purged {
    All,
    Prefix(String),
    /// Those that values had before they were moved into a prefix. The bundles of their earlier drafts name no other key.
    OldNames(MoveTargets),
}

impl Purged {
    fn covers(&self, key: &Key) -> bool {
        match self {
            Self::All => true,
            // `ada/` covers the key `ada` too.
            Self::Prefix(prefix) => format!("{}/", key.name()).starts_with(prefix),
            Self::OldNames(names) => names.contains(key),
        }
    }
}

/// Walks every range, from this node. It may be repeated after an error.
pub async fn collect_now(service: Arc<dyn Service>) -> Result<(), Error> {
    collect_of(service, Purged::All).await
}

/// The same, but it passes over the bundles that none of these keys can have had.
pub async fn collect_of(service: Arc<dyn Service>, purged: Purged) -> Result<(), Error> {
    let store = &Store::new(service);
    let doubts = store.collect_within(layout::all_bundles(), &purged).await?;
    if doubts.is_empty() {
        return Ok(());
    }
    // By then a writer that is alive has finished committing, or has renewed its keep-alive twice.
    tokio::time::sleep(COMMITS_WITHIN).await;
    let visits = stream::iter(doubts.into_values()).map(|doubt| store.resolve(doubt));
    visits.buffer_unordered(BUNDLES_AT_ONCE).try_collect().await
}

impl Store {
    /// Collects what is settled, and returns what has to be looked at again.
    async fn collect_within(&self, all: Span, purged: &Purged) -> Result<BTreeMap<BundleId, Doubt>, Error> {
        let (mut doubts, unnamed) = (BTreeMap::new(), Mutex::default());
        for span in self.by_range(all).await? {
            let mut rest = Some(span);
            while let Some(span) = rest {
                let page;
                (page, rest) = self.page(span, Some(layout::by_run()), false).await?;
                let mut met = BTreeMap::<BundleId, Vec<u64>>::new();
                for key in page.iter().map(ScanEntry::key) {
                    BundleId::of_entry(key)
                        .into_iter()
                        .for_each(|(bundle, run)| met.entry(bundle).or_default().extend(run));
                }
                let visits = stream::iter(met).map(|(bundle, runs)| self.collect(bundle, runs, purged, &unnamed));
                let found: Vec<_> = visits.buffer_unordered(BUNDLES_AT_ONCE).try_collect().await?;
                doubts.extend(found.into_iter().flatten().map(|doubt| (doubt.bundle, doubt)));
            }
        }
        let mut search = Search::begin(self, unnamed.into_inner().expect("no holder panics")).await?;
        while !search.is_over() {
            search.step(self).await?;
        }
        Ok(doubts)
    }

    async fn collect(
        &self,
        bundle: BundleId,
        runs: Vec<u64>,
        purged: &Purged,
        unnamed: &Mutex<Unnamed>,
    ) -> Result<Option<Doubt>, Error> {
        // A step fails only if a batch or a collector has just changed the record.
        let record = loop {
            let Some(found) = self.record(bundle).await? else {
                for (bundle, runs) in self.collect_strays(bundle, runs).await? {
                    // A bundle's runs may come on several pages.
                    unnamed.lock().expect("no holder panics").entry(bundle).or_default().extend(runs);
                }
                return Ok(None);
            };
            if !found.record.may_have_moved() && !purged.covers(&found.record.object) {
                return Ok(None);
            }
            if found.record.phase != Phase::Settled {
                break found.record;
            }
            if !self.is_current(bundle, &found.record).await? {
                self.delete_bundle(bundle, &found.record, found.item.version).await?;
                continue;
            }
            let leftover = self.leftover(bundle, &found.record, runs.clone()).await?;
            self.delete_runs(bundle, leftover.map(|it| it.runs).unwrap_or_default()).await?;
            if self.erase_former_names(bundle, &found).await? {
                return Ok(None);
            }
        };
        let keeper = self.head(&record.keeper).await?.map(|item| item.version);
        let was_prepared = record.phase == Phase::Prepared;
        let is_open_upload = !layout::is_keep_alive(&record.keeper) && keeper.is_some() && !was_prepared;
        Ok((!is_open_upload).then_some(Doubt { bundle, was_prepared, keeper }))
    }

    async fn resolve(&self, doubt: Doubt) -> Result<(), Error> {
        let bundle = doubt.bundle;
        // A step fails only if a writer or a collector has just changed the record.
        while let Some(Found { record, item }) = self.record(bundle).await? {
            let is_unrenewed =
                |keep_alive: &Item| Some(keep_alive.version) == doubt.keeper || layout::is_overdue(keep_alive);
            let keeper = self.head(&record.keeper).await?;
            let is_dead = keeper.is_none_or(|keeper| layout::is_keep_alive(&record.keeper) && is_unrenewed(&keeper));
            match record.phase {
                Phase::Open if is_dead => _ = self.end_open(bundle, &record, item.version).await?,
                Phase::Prepared if is_dead || doubt.was_prepared => self.settle(bundle, &record, item.version).await?,
                Phase::Open | Phase::Prepared => return Ok(()),
                Phase::Settled => break,
            }
        }
        let all = Span { start: bundle.record(), end: bundle.pieces().end };
        self.collect_within(all, &Purged::All).await.map(drop)
    }
}
