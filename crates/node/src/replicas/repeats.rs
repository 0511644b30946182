//! Keeps repeated writes out of the log.
//!
//! A repeat in the log does nothing only thanks to its first write's receipt. If damage took that receipt, a restart or a
//! forced recovery would apply the repeat. So a leader proposes no write whose name has a receipt, or may yet get one.

use super::{
    Fate, Replica, Replicas,
    briefs::{self, First},
    receipts,
};
use crate::env::Env;
use oncekv_replication::{Command, Group, Proposal, SpanDeletion, WriteCommand};
use oncekv_types::{Error, LogIndex, RangeId, Term};
use rustc_hash::FxHashSet;
use std::collections::VecDeque;

/// Hashes of the names of a leader's unapplied writes.
#[derive(Default)]
pub struct Unapplied {
    term: Term,
    names: FxHashSet<u64>,
    /// In the log's order.
    entries: VecDeque<(LogIndex, u64)>,
}

impl Unapplied {
    fn update(&mut self, group: &Group) {
        if self.term != group.term() {
            *self = Self { term: group.term(), ..Self::default() };
            for (index, command) in group.applied().index.following().zip(group.unapplied(group.last().index)) {
                if let Some(Proposal { command: Command::Write(write), .. }) = Proposal::decode(command) {
                    self.entries.extend(write.name_hash().map(|name| (index, name)));
                }
            }
            // An earlier release may have logged a name twice, and only the last entry may end it.
            let last_ones = self.entries.iter().rev().filter(|(_, name)| self.names.insert(*name));
            self.entries = Vec::from_iter(last_ones.copied()).into_iter().rev().collect();
        }
        while let Some((_, name)) = self.entries.pop_front_if(|(index, _)| *index <= group.applied().index) {
            self.names.remove(&name);
        }
    }
}

/// What becomes of a write that may be a repeat. With `None`, the leader must propose it at `index`.
pub(super) fn fate(
    replicas: &mut Replicas,
    env: &Env,
    range: RangeId,
    write: &WriteCommand,
    index: LogIndex,
) -> Option<Fate> {
    let (name, fate) = (write.name_hash()?, known_fate(replicas, env, range, write));
    if fate.is_none() {
        let unapplied = &mut replicas.at(range).unapplied;
        unapplied.names.insert(name);
        unapplied.entries.push_back((index, name));
    }
    fate
}

/// The same, for one that the leader won't propose.
pub fn known_fate(replicas: &mut Replicas, env: &Env, range: RangeId, write: &WriteCommand) -> Option<Fate> {
    let (name, text) = write.name_hash().zip(write.name())?;
    let is_resend = write.idempotency_key.is_some();
    let first = write.brief.as_ref().map(|brief| briefs::first(replicas, range, brief, is_resend));
    let replica = replicas.at(range);
    replica.unapplied.update(&replica.group);
    let has_receipt = receipts::find(env.store.view(), &replica.range().span.start, &write.key, text) != Ok(None);
    match first {
        Some(First::Applied(outcome)) => Some(Fate::Written(outcome)),
        _ if has_receipt || replica.unapplied.names.contains(&name) => Some(Fate::Repeat(Box::new(write.clone()))),
        Some(First::Unknown) => Some(Fate::Refused(Error::OutcomeForgotten)),
        Some(First::NotApplied) | None => None,
    }
}

/// Whether a step of a prefix delete is sure to be no repeat. Those are few, so it reads the unapplied entries.
pub fn may_propose_step(replica: &Replica, env: &Env, deletion: &SpanDeletion) -> bool {
    let (group, owner, text) = (replica.group(), &deletion.step.start, &deletion.idempotency_key);
    let is_first = |proposal: Proposal| match proposal.command {
        Command::DeleteSpan(other) => other.idempotency_key == *text && other.step.start == *owner,
        _ => false,
    };
    !group.unapplied(group.last().index).filter_map(|command| Proposal::decode(command)).any(is_first)
        && receipts::find(env.store.view(), &replica.range().span.start, owner, text) == Ok(None)
}
