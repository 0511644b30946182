//! Deletes at once the pieces of every value that has been replaced or deleted. Those who still read one fail.

use crate::{
    BundleId,
    bundle::SEAL_LASTS,
    calls::Store,
    collect::{BUNDLES_AT_ONCE, Met},
    layout::{self, Phase},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_types::{Error, Key, Service, Span};
use std::{collections::BTreeMap, sync::Arc};

/// Walks every range, from this node. It may be repeated after an error.
///
/// Returns the keys that it could not settle: the writer of each died just as it committed, so its pieces may or may
/// not have been a value. They go within six minutes, or with their multipart upload.
pub async fn collect_now(service: Arc<dyn Service>) -> Result<Vec<Key>, Error> {
    let (store, all) = (&Store::new(service), layout::all_bundles());
    let mut cuts: Vec<Key> = store.routes(&all).await?.into_iter().map(|route| route.range.span.start).collect();
    cuts.retain(|cut| all.start < *cut);
    let bounds: Vec<Key> = [all.start].into_iter().chain(cuts).chain([all.end]).collect();

    let mut unsettled = BTreeMap::new();
    for number in 1..bounds.len() {
        let mut rest = Some(Span { start: bounds[number - 1].clone(), end: bounds[number].clone() });
        while let Some(span) = rest {
            let (page, mut met);
            ((page, rest), met) = (store.page(span, Some(layout::by_run()), false).await?, BTreeMap::new());
            Met::note(&mut met, &page);
            unsettled.extend(collect_each(store, met).await?);
        }
    }
    if unsettled.is_empty() {
        return Ok(Vec::new());
    }
    // Most are only being committed right now.
    tokio::time::sleep(SEAL_LASTS).await;
    let again = unsettled.into_keys().map(|bundle| (bundle, Met::default())).collect();
    Ok(collect_each(store, again).await?.into_iter().map(|(_, object)| object).collect())
}

async fn collect_each(store: &Store, met: BTreeMap<BundleId, Met>) -> Result<Vec<(BundleId, Key)>, Error> {
    let visits = stream::iter(met).map(|(bundle, met)| collect(store, bundle, met.runs));
    let unsettled: Vec<_> = visits.buffer_unordered(BUNDLES_AT_ONCE).try_collect().await?;
    Ok(unsettled.into_iter().flatten().collect())
}

async fn collect(store: &Store, bundle: BundleId, runs: Vec<u64>) -> Result<Option<(BundleId, Key)>, Error> {
    let Some((record, version)) = store.record(bundle).await? else {
        return store.delete_runs(bundle, runs).await.map(|()| None);
    };
    match (record.phase, store.is_current(bundle, &record).await?) {
        (Phase::Settled, false) => store.delete_bundle(bundle, version).await?,
        (Phase::Settled, true) => store.prune(bundle, &record, runs).await?,
        (Phase::Sealed, false) => return Ok(Some((bundle, record.object))),
        // It has never been a value, or is one still.
        (Phase::Open, _) | (Phase::Sealed, true) => {}
    }
    Ok(None)
}
