//! Deletes keys that no replica here owns. `upkeep/orphans.rs` decides when that is safe.

use super::{receipts, spares, table::Replicas};
use crate::{env::Env, records};
use oncekv_storage::Result;
use oncekv_types::Span;

/// Drops the span's spares, and up to `limit` of its keys and receipts. Returns whether there may be more.
pub fn drop_some(replicas: &mut Replicas, env: &mut Env, span: &Span, limit: usize) -> Result<bool> {
    assert_eq!(replicas.owners_within(span).next(), None, "the orphans in {span:?} have an owner");
    replicas.leftovers.forget(span);
    let store = env.store.writable(replicas.custody);
    for (at, ..) in spares::list(store).into_iter().filter(|(_, key, _)| span.contains(key)) {
        spares::discard(store, at);
    }
    let view = store.view().clone();
    let mut dropped = 0;
    for row in view.items(span).take(limit) {
        let (key, record) = row?;
        store.delete(&key, &record);
        dropped += 1;
    }
    for row in receipts::within(&view, span, &[]).take(limit - dropped) {
        records::remove_receipt(store, &row?.0);
        dropped += 1;
    }
    Ok(dropped == limit)
}
