//! Keeps a repeat from applying again when damage may have taken its receipt from every copy.
//!
//! A node whose index has lost receipts notes so, until it has run for a receipt's life. If a forced recovery merges its
//! copy meanwhile, the range gets a *caveat*. Its leader then refuses each write that has an idempotency key and no receipt,
//! as it can't tell a first attempt from a repeat.
//!
//! The caveat is filed as an anonymous receipt, so it is copied, split and aged as those are. It holds until the range's first
//! round of ageing marks it, a receipt's life later by no wall clock. No outcome of an entry depends on it.

use super::{receipts, table::Replicas};
use crate::{TICK, env::Env, records};
use bytes::Bytes;
use oncekv_placement::rescue::era;
use oncekv_replication::Surroundings;
use oncekv_storage::{NodeTable, Result};
use oncekv_types::{Descriptor, Error, Key, Limit, Outcome, Span, Version};
use oncekv_wire::Receipt;

/// Call it as the node starts, before the store forgets its loss.
pub(super) fn note(replicas: &Replicas, env: &mut Env) {
    let (start, end) = receipts::bounds(&Span::all());
    if env.store.loss().touches_rows(NodeTable::Receipts, &start, &end) {
        records::save_has_lost_receipts(env.store.writable(replicas.custody), true);
    }
}

/// Call it each tick.
pub(super) fn expire_note(replicas: &Replicas, env: &mut Env) -> Result<()> {
    let has_run_a_life = env.peers.tick() == env.settings.receipt_life.div_duration_f64(TICK) as u64 + 2;
    if has_run_a_life && records::has_lost_receipts(env.store.view())? {
        records::save_has_lost_receipts(env.store.writable(replicas.custody), false);
    }
    Ok(())
}

/// What this node's copy of the span brings to a merge. It outranks an earlier recovery's, as a later put's receipt would.
pub fn caveat(env: &Env, span: &Span) -> Result<Option<(Bytes, Receipt)>> {
    Ok(records::has_lost_receipts(env.store.view())?.then(|| {
        let outcome = Outcome::Stored { version: Version::default(), modified_unix_ms: env.clock.time().0 };
        let receipt = Receipt::new(outcome);
        (receipts::before_anonymous(&span.start).into(), receipt)
    }))
}

/// Such a range must not absorb another, whose caveat would replace its own. One that can't be read counts.
pub fn has_caveat(env: &Env, range: &Descriptor) -> bool {
    let caveat = || records::receipt(env.store.view(), &receipts::before_anonymous(&range.span.start));
    era(range.generation) > 0 && caveat().map_or(true, |caveat| caveat.is_some_and(|caveat| !caveat.aged))
}

/// What to answer if a write may have been applied under this idempotency key, though the range has no receipt of it.
pub fn refusal(env: &Env, range: &Descriptor, key: &Key, idempotency_key: &str) -> Option<Error> {
    let has_receipt =
        || matches!(receipts::find(env.store.view(), &range.span.start, key, idempotency_key), Ok(Some(_)));
    (has_caveat(env, range) && !has_receipt()).then_some(Error::Overloaded(Limit::LostOutcomes))
}
