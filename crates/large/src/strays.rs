//! Pieces whose bundle has no record. Nearly always that was deleted, and they are to follow.
//!
//! But a forced recovery can lose a record and spare the manifest and the pieces, which are in other ranges. So each piece
//! names its value's first key, and none is deleted without a look at that. It takes a [`Search`] of all keys if they name
//! none, or if the record's range has been recovered, since the value may have been moved.

use crate::{
    BundleId,
    calls::Store,
    layout::{self, Phase, Record, Summary},
};
use oncekv_service::{Request, Response};
use oncekv_types::{Condition, Error, Key, ScanEntry, Space, Span, era};
use std::collections::BTreeMap;

/// The runs of bundles that have no record, and whose manifest any key may have.
pub(crate) type Unnamed = BTreeMap<BundleId, Vec<u64>>;

/// One walk over all clients' keys, for the manifests of some bundles.
///
/// No manifest is written, copied or moved while its record is gone, but by `recover`, which must have none left. So a bundle that the walk doesn't
/// meet is no value's.
pub(crate) struct Search {
    sought: Unnamed,
    /// The spans that are left, with the next one last.
    ahead: Vec<Span>,
}

impl Search {
    pub async fn begin(store: &Store, sought: Unnamed) -> Result<Self, Error> {
        let all = Span::prefix(Key::new(Space::User, ""));
        let mut ahead = Vec::new();
        if !sought.is_empty() {
            store.service().call(Request::RuleOutStrays(Vec::new())).await?;
            ahead.extend(store.by_range(all).await?.into_iter().rev());
        }
        Ok(Self { sought, ahead })
    }

    pub fn is_over(&self) -> bool {
        self.sought.is_empty()
    }

    /// Looks at one page of keys, or after the last deletes one bundle. It may be repeated after an error.
    pub async fn step(&mut self, store: &Store) -> Result<(), Error> {
        let Some(span) = self.ahead.last() else { return self.delete_one(store).await };
        let (page, rest) = store.page(span.clone(), None, false).await?;
        for entry in page {
            if let ScanEntry::Item { key, item, .. } = entry
                && let Some(Summary { bundle, .. }) = Summary::of(&item)
                && self.sought.contains_key(&bundle)
            {
                store.restore_record(bundle, key).await?;
                self.sought.remove(&bundle);
            }
        }
        self.ahead.pop();
        self.ahead.extend(rest);
        Ok(())
    }

    async fn delete_one(&mut self, store: &Store) -> Result<(), Error> {
        let Some(sought) = self.sought.first_entry() else { return Ok(()) };
        // Another node's search may have found a value that has since been replaced, and still has readers.
        if store.head(&sought.key().record()).await?.is_none() {
            store.delete_runs(*sought.key(), sought.get().clone()).await?;
        }
        sought.remove();
        Ok(())
    }

    /// Gives up on the bundles whose pieces have gone meanwhile. Whoever deletes a record goes on to delete them.
    pub async fn drop_deleted(&mut self, store: &Store) -> Result<(), Error> {
        while let Some(sought) = self.sought.first_entry()
            && store.page(sought.key().pieces(), Some(layout::by_run()), false).await?.0.is_empty()
        {
            sought.remove();
        }
        Ok(())
    }
}

impl Store {
    /// Deletes these runs, unless their bundle is a key's value. Then it gets a record again.
    /// Returns those that it leaves for a [`Search`].
    pub(crate) async fn collect_strays(&self, bundle: BundleId, runs: Vec<u64>) -> Result<Unnamed, Error> {
        let mut unnamed = Unnamed::new();
        // An upload may have begun before format 4, so any run may be the first to name the key.
        for &run in &runs {
            for span in self.by_range(bundle.pieces_of(run)).await? {
                let (pieces, _) = self.page(span, None, false).await?;
                let Some(ScanEntry::Item { item, .. }) = pieces.first() else { continue };
                match layout::object_of(item) {
                    Some(object) => return self.collect_named(bundle, runs, object).await,
                    None => unnamed.entry(bundle).or_default().push(run),
                }
            }
        }
        Ok(unnamed)
    }

    async fn collect_named(&self, bundle: BundleId, runs: Vec<u64>, object: Key) -> Result<Unnamed, Error> {
        if self.holds(&object, bundle).await? {
            self.restore_record(bundle, object).await?;
        } else if self.era(bundle).await? > 0 {
            return Ok([(bundle, runs)].into());
        } else {
            self.delete_runs(bundle, runs).await?;
        }
        Ok(Unnamed::new())
    }

    /// For whoever has just deleted this record. If a recovery may have taken holders from it, the pieces are left as strays.
    pub(crate) async fn delete_pieces(&self, bundle: BundleId, record: &Record) -> Result<(), Error> {
        if self.era(bundle).await? > record.era { Ok(()) } else { self.delete_span(&bundle.pieces()).await }
    }

    /// That of the record's range, from its leader.
    async fn era(&self, bundle: BundleId) -> Result<u64, Error> {
        match self.service().call(Request::barrier(bundle.record())).await? {
            Response::CheckStarted { range, .. } => Ok(era(range.generation)),
            other => panic!("a barrier was answered with {other:?}"),
        }
    }

    /// The same or an earlier one, with no call to another node.
    pub(crate) async fn known_era(&self, bundle: BundleId) -> Result<u64, Error> {
        let routes = self.routes(&Span { start: bundle.record(), end: bundle.record().successor() }).await?;
        Ok(routes.first().map_or(0, |route| era(route.range.generation)))
    }

    pub(crate) async fn restore_record(&self, bundle: BundleId, object: Key) -> Result<(), Error> {
        let record = Record::restored(object).in_phase(Phase::Settled);
        self.put(&bundle.record(), record, Condition::absent()).await.map(drop)
    }
}
