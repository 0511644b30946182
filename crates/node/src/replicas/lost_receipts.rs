//! Keeps a repeat from applying again when damage may have taken its receipt from every copy.
//!
//! A node whose index has lost receipts notes so, for as long as those would have lasted. If a forced recovery merges its
//! copy meanwhile, the range gets a *caveat*. Its leader then refuses each write that has an idempotency key and no receipt,
//! as it can't tell a first attempt from a repeat.
//!
//! The caveat is filed as an anonymous receipt, so it is copied, split and aged as those are. It holds until the range's first
//! round of ageing marks it, a receipt's life later by no wall clock. No outcome of an entry depends on it.
//!
//! Some receipts last longer, and so do the note and a second, *long* caveat. That refuses only the late writes that count on those.

use super::{receipts, table::Replicas};
use crate::{TICK, env::Env, records};
use bytes::Bytes;
use oncekv_placement::rescue::era;
use oncekv_replication::{Surroundings, WriteCommand};
use oncekv_storage::{NodeTable, Result};
use oncekv_types::{Descriptor, Error, Key, Limit, Outcome, Span, Version, timeouts::LONG_RECEIPT_LIVES};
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
    if env.peers.tick() == ticks_of(env, LONG_RECEIPT_LIVES) && records::has_lost_receipts(env.store.view())? {
        records::save_has_lost_receipts(env.store.writable(replicas.custody), false);
    }
    Ok(())
}

fn ticks_of(env: &Env, lives: u8) -> u64 {
    (env.settings.receipt_life * lives.into()).div_duration_f64(TICK) as u64 + 2
}

fn row(start: &Key, is_long: bool) -> Vec<u8> {
    // It is shorter than any digest, and doesn't begin as those do that are counted.
    receipts::before_anonymous(start).into_iter().chain(is_long.then_some(u8::MAX)).collect()
}

/// What this node's copy of the span brings to a merge. Each outranks an earlier recovery's, as a later put's receipt would.
pub fn caveats(env: &Env, span: &Span) -> Result<Vec<(Bytes, Receipt)>> {
    let mut caveats = Vec::new();
    if records::has_lost_receipts(env.store.view())? {
        let caveat = Receipt::new(Outcome::Stored {
            version: Version::default(),
            modified_unix_ms: env.clock.time().0,
            is_kept: None,
        });
        if env.peers.tick() < ticks_of(env, 1) {
            caveats.push((row(&span.start, false).into(), caveat.clone()));
        }
        caveats.push((row(&span.start, true).into(), Receipt { spare_lives: Some(LONG_RECEIPT_LIVES - 1), ..caveat }));
    }
    Ok(caveats)
}

/// One that can't be read counts.
fn holds(env: &Env, range: &Descriptor, is_long: bool) -> bool {
    let caveat = || records::receipt(env.store.view(), &row(&range.span.start, is_long));
    era(range.generation) > 0 && caveat().map_or(true, |caveat| caveat.is_some_and(|caveat| !caveat.aged))
}

pub fn has_caveat(env: &Env, range: &Descriptor) -> bool {
    holds(env, range, false)
}

/// Otherwise the upper range's caveat would replace one of the lower's, and might end sooner.
pub fn may_absorb(env: &Env, lower: &Descriptor, upper: &Descriptor) -> bool {
    let has_long_row = || records::receipt(env.store.view(), &row(&upper.span.start, true)) != Ok(None);
    !(has_caveat(env, lower) || (holds(env, lower, true) && has_long_row()))
}

/// As [`refusal`], for a write that may be late.
pub fn refusal_of_write(env: &Env, range: &Descriptor, write: &WriteCommand) -> Option<Error> {
    let is_late = write.options.as_ref().is_some_and(|options| options.is_late);
    let text = write.idempotency_key.as_ref()?;
    (has_caveat(env, range) || (is_late && holds(env, range, true)))
        .then(|| unless_known(env, range, &write.key, text))?
}

/// What to answer if a write may have been applied under this idempotency key, though the range has no receipt of it.
pub fn refusal(env: &Env, range: &Descriptor, key: &Key, idempotency_key: &str) -> Option<Error> {
    has_caveat(env, range).then(|| unless_known(env, range, key, idempotency_key))?
}

fn unless_known(env: &Env, range: &Descriptor, key: &Key, idempotency_key: &str) -> Option<Error> {
    let has_receipt = matches!(receipts::find(env.store.view(), &range.span.start, key, idempotency_key), Ok(Some(_)));
    (!has_receipt).then_some(Error::Overloaded(Limit::LostOutcomes))
}
