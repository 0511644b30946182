//! Keeps a repeat from applying again when damage may have taken its receipt from every copy.
//!
//! A node notes when its index last lost receipts. If a forced recovery merges its copy soon afterwards, the range gets a
//! *caveat* with that time. Until the lost receipts would have expired, its leader then refuses each write that has an
//! idempotency key and no receipt, as it can't tell a first attempt from a repeat.
//!
//! The caveat is filed as an anonymous receipt, so it is copied, split and aged as those are. No outcome of an entry depends on it.

use super::{receipts, table::Replicas};
use crate::{env::Env, records};
use bytes::Bytes;
use oncekv_placement::rescue::era;
use oncekv_storage::{Result, Shelf};
use oncekv_types::{Descriptor, Key, Outcome, Span, Version};
use oncekv_wire::Receipt;

/// Call it as the node starts, before the store forgets its loss.
pub(super) fn note(replicas: &Replicas, env: &mut Env) {
    let (start, end) = receipts::bounds(&Span::all());
    if env.store.loss().touches_shelf(Shelf::Receipts, &start, &end) {
        let unix_ms = env.today().unix_ms;
        records::save_receipts_lost_at(env.store.writable(replicas.custody), unix_ms);
    }
}

fn is_recent(env: &Env, unix_ms: u64) -> bool {
    env.today().unix_ms < unix_ms + env.settings.receipt_life.as_millis() as u64
}

/// What this node's copy of the span brings to a merge. Of two, the later outranks the other, as a put's receipt would.
pub fn caveat(env: &Env, span: &Span) -> Result<Option<(Bytes, Receipt)>> {
    let lost_at = records::load_receipts_lost_at(env.store.view())?.filter(|&unix_ms| is_recent(env, unix_ms));
    Ok(lost_at.map(|modified_unix_ms| {
        let outcome = Outcome::Stored { version: Version::default(), modified_unix_ms };
        let receipt = Receipt { body: None, outcome, aged: false, step: None, origin: None, digest: None };
        (receipts::before_anonymous(&span.start).into(), receipt)
    }))
}

/// Of two caveats that meet as their ranges merge. Only this part is chosen, so that the row expires as in release 0.3.0.
pub(super) fn later(one: Outcome, other: Outcome) -> Outcome {
    std::cmp::max_by_key(one, other, |outcome| match outcome {
        Outcome::Stored { modified_unix_ms, .. } => *modified_unix_ms,
        _ => 0,
    })
}

/// Whether a write may have been applied under this idempotency key, though the range has no receipt of it.
pub fn may_include(env: &Env, range: &Descriptor, key: &Key, idempotency_key: &str) -> Result<bool> {
    if era(range.generation) == 0 {
        return Ok(false);
    }
    let (view, start) = (env.store.view(), &range.span.start);
    match records::receipt(view, &receipts::before_anonymous(start))?.map(|caveat| caveat.outcome) {
        Some(Outcome::Stored { modified_unix_ms, .. }) if is_recent(env, modified_unix_ms) => {
            Ok(receipts::find(view, start, key, idempotency_key)?.is_none())
        }
        _ => Ok(false),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merging_ranges_keep_the_later_caveat() {
        let [old, new] =
            [5, 9].map(|modified_unix_ms| Outcome::Stored { version: Version::default(), modified_unix_ms });
        assert_eq!([later(old, new), later(new, old)], [new, new]);
    }
}
