//! Pieces whose bundle has no record. Nearly always that was deleted, and they are to follow.
//!
//! But a forced recovery can lose a record and spare the manifest and the pieces, which are in other ranges. So each piece
//! names its value's key, and none is deleted without a look at that. Those from before format 4 name none.

use crate::{
    BundleId,
    calls::Store,
    layout::{self, Phase, Record},
};
use oncekv_types::{Condition, Error, Key, ScanEntry};

impl Store {
    /// Deletes these runs, unless their bundle is a key's value. Then it gets a record again.
    pub(crate) async fn collect_strays(&self, bundle: BundleId, runs: Vec<u64>) -> Result<(), Error> {
        if let Some(object) = self.object_of(bundle, &runs).await? {
            let record = Record::open(object.clone(), object);
            if self.is_current(bundle, &record).await? {
                return self
                    .put(&bundle.record(), record.in_phase(Phase::Settled), Condition::absent())
                    .await
                    .map(drop);
            }
        }
        self.delete_runs(bundle, runs).await
    }

    /// An upload may have begun before format 4, so any run may be the first to name it.
    async fn object_of(&self, bundle: BundleId, runs: &[u64]) -> Result<Option<Key>, Error> {
        for span in runs.iter().map(|run| bundle.pieces_of(*run)) {
            for route in self.routes(&span).await? {
                let (pieces, _) = self.page(route.range.span.intersection(&span), None, false).await?;
                if let Some(ScanEntry::Item { item, .. }) = pieces.first()
                    && let Some(object) = layout::object_of(item)
                {
                    return Ok(Some(object));
                }
            }
        }
        Ok(None)
    }
}
