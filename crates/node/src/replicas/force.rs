//! Recovery beyond the promises: makes one surviving replica the whole of its range.

use super::{
    apply,
    count::Count,
    remains::Remains,
    replica::Phase,
    settle, spares,
    table::{NEVER_AGAIN, Replicas},
    watchers::Fate,
};
use crate::{env::Env, task::Served};
use oncekv_placement::rescue::LEAP;
use oncekv_replication::{Command, Proposal};
use oncekv_storage::Result;
use oncekv_types::{
    Descriptor, Error, LogIndex, Member, Outcome, Position, RangeId, ReplicaId, Role, Setback, Span, Term,
};
use oncekv_wire::{Merge, RangeState};
use rand::RngExt;

/// Whether a replica here still holds the lost range's first key, from before that range split off.
pub fn is_in_the_way(replicas: &Replicas, lost: &Descriptor) -> bool {
    replicas.owners_within(&lost.span).any(|other| other.id != lost.id && other.span.start < lost.span.start)
}

pub fn has_complete_copy(replicas: &Replicas, span: &Span) -> bool {
    replicas.owners_within(span).any(|range| replicas.get(range.id).is_some_and(|owner| owner.is_complete()))
}

/// Makes a new range with the lost one's span, and whatever keys this node has there. Nothing that the lost members
/// say, should they return, concerns it. It is durable once it is live.
pub fn refound(replicas: &mut Replicas, env: &mut Env, lost: &Descriptor, remains: &mut Remains) -> Served<RangeId> {
    let outdated = |other: &Descriptor| other.generation > lost.generation;
    if replicas.owners_within(&lost.span).any(outdated) || is_in_the_way(replicas, lost) {
        return Err(Error::Unavailable.into());
    }
    if !has_complete_copy(replicas, &lost.span) {
        remains.adopt_unreadable(replicas, env)?;
    }
    let (mut generation, mut term, mut last_index) = (lost.generation, Term(1), LogIndex(0));
    if let Some(replica) = replicas.get_mut(lost.id) {
        // Any entry that it holds may have been acknowledged, even if it has since been elected itself.
        replica.group.resign();
        replica.group.learn_commit(replica.group.last());
        (term, last_index) = (replica.group.term(), replica.group.last().index);
        settle::settle(replicas, env, lost.id)?;
        if replicas.at(lost.id).phase() == Phase::Copying {
            apply_last_writes(replicas, env, lost.id, remains)?;
        }
    }
    remains.adopt_receipts(env.store.writable(replicas.custody))?;
    // Those entries may have split or merged it. It still gets the span that the operator was shown.
    for other in replicas.owners_within(&lost.span).cloned().collect::<Vec<_>>() {
        generation = generation.max(other.generation);
        if other.id != lost.id {
            replicas.remove(env, other.id, NEVER_AGAIN);
        }
    }
    let generation = generation + LEAP;
    let replica = ReplicaId(generation.0);
    // Placement is found by its range's id, so that one keeps it.
    let id = if lost.id == RangeId::SYSTEM { lost.id } else { RangeId(env.rng.random()) };
    if replicas.get(lost.id).is_some() {
        replicas.remove(env, lost.id, if id == lost.id { replica } else { NEVER_AGAIN });
    }
    give_up_missing_values(replicas, env, &lost.span, remains)?;
    let members = vec![Member { node: env.id, replica, role: Role::Voter, born: env.store.epoch() }];
    let state = RangeState {
        range: Descriptor { id, span: lost.span.clone(), generation, members },
        // The system range's journal may still hold a commit index of its predecessor's.
        applied: Position { term: term.next(), index: last_index + LEAP },
        merge: Merge::None,
    };
    tracing::warn!(range = %lost.id, span = ?lost.span, "an operator has forced this node to stand for a lost range");
    let phase = Phase::AwaitingCheckpoint { number: env.store.request_checkpoint(), forced: true };
    replicas.create(env, replica, state, phase, Count { estimated: true, ..Count::default() });
    Ok(id)
}

/// An incomplete replica applies no entries, and the last that were acknowledged may be in no member's index. This
/// applies them to the merged keys. The replica must be removed straight after.
fn apply_last_writes(replicas: &mut Replicas, env: &mut Env, range: RangeId, remains: &mut Remains) -> Result<()> {
    let group = &replicas.at(range).group;
    let generation = group.range().generation;
    let commands = group.applied().index.following().zip(group.unapplied(group.last().index));
    let entries = commands.map(|(index, command)| (group.position(index), Proposal::decode(command)));
    for (position, proposal) in Vec::from_iter(entries) {
        let position = position.expect("the log holds it");
        let place = env.store.writable(replicas.custody).take_entry(range, position.index);
        let is_wanted = match proposal.as_ref().map(|proposal| (proposal.id, &proposal.command)) {
            Some((version, Command::Write(write))) => {
                let as_of = env.store.view().item(&write.key)?.and_then(|record| record.as_of);
                // These entries may raise the generation. From this one on, the indexes are all of this log.
                if as_of.is_none_or(|as_of| as_of.generation < generation || as_of.index < position.index) {
                    !remains.is_repeat(write, version)
                } else {
                    remains.pass_over(env.store.writable(replicas.custody), write);
                    false
                }
            }
            Some((_, Command::DeleteSpan(_))) => true,
            // The writes after it did nothing.
            Some((_, Command::Freeze { .. })) => break,
            _ => false,
        };
        match proposal.filter(|_| is_wanted) {
            Some(proposal) => {
                let key = if let Command::Write(write) = &proposal.command { Some(write.key.clone()) } else { None };
                let fate = apply::apply(replicas, env, range, position, proposal, place)?;
                // It may have been acknowledged, and depend on a row that no copy has any more.
                if let Some(key) =
                    key.filter(|_| matches!(fate, Fate::Void | Fate::Written(Outcome::ConditionFailed { .. })))
                {
                    remains.note(key, Setback::Older);
                }
            }
            None => env.store.writable(replicas.custody).discard(place),
        }
    }
    Ok(())
}

/// The surviving members have had time to lend what they have. Waiting on would keep the range degraded for good.
fn give_up_missing_values(replicas: &mut Replicas, env: &mut Env, span: &Span, remains: &mut Remains) -> Served<()> {
    spares::reuse(replicas, env)?;
    let store = env.store.writable(replicas.custody);
    for key in store.needing_repair(span, usize::MAX)? {
        let record = store.view().item(&key)?.expect("it waits for repair");
        store.delete(&key, &record);
        remains.note(key, Setback::Removed);
    }
    Ok(())
}
