//! Remembers how the latest writes with a [brief key](Brief) ended, which is all that they leave in place of a receipt.
//!
//! Invariant: a resend is proposed only if its first attempt has not applied. Each such write that a replica has not seen
//! applied, or has forgotten, has a time no later than one of two marks. So a resend with a later time would have been
//! found. The times are only labels, and no clock is trusted.
//!
//! A resend does leave a receipt, and a first attempt that comes after it [meets that](super::repeats).

use super::{Replicas, latest::Latest};
use crate::env::Env;
use oncekv_replication::BriefKey;
use oncekv_types::{Brief, Key, Outcome, RangeId};

/// A time that is further ahead would push the marks past those of other clients' writes.
const MOST_AHEAD_MS: u64 = 500;

/// For all of a node's replicas, so that it needs no care when keys change their range.
#[derive(Default)]
pub struct Briefs {
    /// By each one's hash: its outcome, and its time.
    applied: Latest<u64, (Outcome, u64)>,
    forgotten_through_ms: u64,
}

/// For a plain put or delete, on its leader: the key that it leaves a receipt under, and its brief one. A resend has both.
pub fn sort(
    env: &Env,
    key: &Key,
    idempotency_key: Option<String>,
    brief: Option<Brief>,
) -> (Option<String>, Option<BriefKey>) {
    let may_be_brief = |unix_ms| unix_ms <= env.today_unix_ms() + MOST_AHEAD_MS;
    match (idempotency_key, brief) {
        (Some(text), Some(Brief { unix_ms, is_again: true })) => {
            (Some(text.clone()), Some(BriefKey::new(key, text.into(), unix_ms)))
        }
        (Some(text), Some(Brief { unix_ms, .. })) if may_be_brief(unix_ms) => {
            (None, Some(BriefKey::new(key, text.into(), unix_ms)))
        }
        (idempotency_key, _) => (idempotency_key, None),
    }
}

/// What a leader knows of a resend's first attempt, if that is neither among its unapplied entries nor has a receipt.
pub(super) enum First {
    Applied(Outcome),
    NotApplied,
    Unknown,
}

/// A proxy may have repeated one that is no resend. Its time must then match too, since every write is looked up, and hashes may collide.
pub(super) fn first(replicas: &mut Replicas, range: RangeId, brief: &BriefKey, is_resend: bool) -> First {
    let replica = replicas.at(range);
    let unseen_through_ms = replica.watchers.unseen_briefs_ms.unwrap_or(replica.stamps.latest_brief_ms);
    match replicas.briefs.applied.get(brief.hash) {
        Some((outcome, unix_ms)) if is_resend || unix_ms == brief.unix_ms => First::Applied(outcome),
        _ if !is_resend || brief.unix_ms > replicas.briefs.forgotten_through_ms.max(unseen_through_ms) => {
            First::NotApplied
        }
        _ => First::Unknown,
    }
}

/// Call it when such a write has applied.
pub(super) fn note(replicas: &mut Replicas, env: &Env, range: RangeId, brief: &BriefKey, outcome: Outcome) {
    let replica = replicas.at(range);
    let latest_ms = &mut replica.stamps.latest_brief_ms;
    replica.watchers.unseen_briefs_ms.get_or_insert(*latest_ms);
    *latest_ms = brief.unix_ms.max(*latest_ms);
    let Briefs { applied, forgotten_through_ms } = &mut replicas.briefs;
    let mut forget = |unix_ms: u64| *forgotten_through_ms = unix_ms.max(*forgotten_through_ms);
    let count = env.settings.remembered_fates;
    match env.store.loss().is_empty() {
        true => applied.push(brief.hash, (outcome, brief.unix_ms), count, |(_, (_, unix_ms))| forget(unix_ms)),
        // On an index that has lost rows, it may have ended otherwise than on the other replicas.
        false => forget(brief.unix_ms),
    }
}
