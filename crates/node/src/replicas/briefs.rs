//! Remembers how the latest writes with a [brief key](Brief) ended, which is all that they leave in place of a receipt.
//!
//! Invariant: a resend is proposed only if its first attempt has not applied. Each such write that a replica has not seen
//! applied, or has forgotten, has a time no later than one of two marks. So a resend with a later time would have been
//! found. The times are only labels, and no clock is trusted.
//!
//! A resend does leave a receipt, and a first attempt that comes after it [meets that](super::repeats).

use super::{Replica, Replicas, receipts};
use crate::env::Env;
use oncekv_replication::BriefKey;
use oncekv_types::{Brief, Format, Key, Outcome, RangeId};
use rustc_hash::FxHashMap;

/// A time that is further ahead would push the marks past those of other clients' writes.
const MOST_AHEAD_MS: u64 = 500;

#[derive(Default)]
struct Generation {
    outcomes: FxHashMap<u64, Outcome>,
    latest_unix_ms: u64,
}

/// For all of a node's replicas, so that it needs no care when keys change their range.
#[derive(Default)]
pub struct Briefs {
    newer: Generation,
    older: Generation,
    forgotten_through_ms: u64,
}

fn name(key: &Key, idempotency_key: &str) -> u64 {
    oncekv_types::checksum(&receipts::key(key, idempotency_key))
}

/// For a plain put or delete, on its leader: the key that it leaves a receipt under, and its brief one. A resend has both.
pub fn sort(
    env: &Env,
    idempotency_key: Option<String>,
    brief: Option<Brief>,
) -> (Option<String>, Option<Box<BriefKey>>) {
    let may_be_brief =
        |unix_ms| unix_ms <= env.today_unix_ms() + MOST_AHEAD_MS && env.formats.active() >= Format::FIFTH;
    match (idempotency_key, brief) {
        (Some(text), Some(Brief { unix_ms, is_again: true })) => {
            (Some(text.clone()), Some(BriefKey { text, unix_ms }.into()))
        }
        (Some(text), Some(Brief { unix_ms, .. })) if may_be_brief(unix_ms) => {
            (None, Some(BriefKey { text, unix_ms }.into()))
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

impl Briefs {
    fn forget_through(&mut self, unix_ms: u64) {
        self.forgotten_through_ms = self.forgotten_through_ms.max(unix_ms);
    }

    /// It remembers at least the last `count`, and at most twice as many.
    fn remember(&mut self, key: &Key, brief: &BriefKey, outcome: Outcome, count: usize) {
        if self.newer.outcomes.len() >= count {
            self.forget_through(self.older.latest_unix_ms);
            self.older.outcomes.clear();
            std::mem::swap(&mut self.newer, &mut self.older);
        }
        self.newer.outcomes.insert(name(key, &brief.text), outcome);
        self.newer.latest_unix_ms = self.newer.latest_unix_ms.max(brief.unix_ms);
    }

    pub(super) fn first(&self, replica: &Replica, key: &Key, brief: &BriefKey) -> First {
        let name = name(key, &brief.text);
        let unseen_through_ms = replica.watchers.unseen_briefs_ms.unwrap_or(replica.stamps.latest_brief_ms);
        match self.newer.outcomes.get(&name).or_else(|| self.older.outcomes.get(&name)) {
            Some(&outcome) => First::Applied(outcome),
            None if brief.unix_ms > self.forgotten_through_ms.max(unseen_through_ms) => First::NotApplied,
            None => First::Unknown,
        }
    }
}

/// Call it when such a write has applied.
pub(super) fn note(replicas: &mut Replicas, env: &Env, range: RangeId, key: &Key, brief: &BriefKey, outcome: Outcome) {
    let replica = replicas.at(range);
    let latest_ms = &mut replica.stamps.latest_brief_ms;
    replica.watchers.unseen_briefs_ms.get_or_insert(*latest_ms);
    *latest_ms = brief.unix_ms.max(*latest_ms);
    match env.store.loss().is_empty() {
        true => replicas.briefs.remember(key, brief, outcome, env.settings.remembered_fates),
        // On an index that has lost rows, it may have ended otherwise than on the other replicas.
        false => replicas.briefs.forget_through(brief.unix_ms),
    }
}
