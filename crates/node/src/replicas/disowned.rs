//! Deletes keys that no replica here owns. `upkeep/orphans.rs` decides when that is safe.

use super::{rows, spares, table::Replicas};
use crate::env::Env;
use oncekv_storage::Result;
use oncekv_types::Span;

/// Drops the span's spares, and up to `limit` of its rows. Returns whether there may be more.
pub fn drop_some(replicas: &mut Replicas, env: &mut Env, span: &Span, limit: usize) -> Result<bool> {
    assert_eq!(replicas.owners_within(span).next(), None, "the orphans in {span:?} have an owner");
    replicas.leftovers.forget(span);
    let store = env.store.writable(replicas.custody);
    for (at, ..) in spares::list(store).into_iter().filter(|(_, key, _)| span.contains(key)) {
        spares::discard(store, at);
    }
    rows::remove_some(store, span, limit)
}
