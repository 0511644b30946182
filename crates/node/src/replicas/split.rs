//! Applies a split: the range keeps its lower part, and a new range on the same nodes takes the rest.

use super::{
    history, intents, receipts,
    replica::{Phase, Replica},
    standing::Title,
    table::{Notice, Replicas},
};
use crate::{env::Env, records, task::Served};
use oncekv_replication::{Command, Proposal};
use oncekv_storage::Result;
use oncekv_types::{
    Descriptor, Epoch, Generation, Key, Member, NodeId, Position, RangeId, Route, Span, Stamps, Term, Unique,
};
use oncekv_wire::{Merge, RangeState};

/// The splits in the log that are not known to be committed, each with its new range's first key and id.
fn undecided(replica: &Replica) -> impl Iterator<Item = (Position, Key, RangeId)> {
    replica.group.uncommitted().filter_map(|(position, command)| match Proposal::decode(command)?.command {
        Command::Split { at, right, .. } => Some((position, at, right)),
        _ => None,
    })
}

/// The last of those that must have committed: its new range exists, or its leader also made the later entry `committed`.
pub(super) fn last_proven(replica: &Replica, env: &Env, committed: Option<Position>) -> Option<Position> {
    let precedes = |position: Position| committed.is_some_and(|later| position.term == later.term && position <= later);
    let exists = |at, right| env.routes.find(&at).is_some_and(|route| route.range.id == right);
    undecided(replica)
        .filter_map(|(position, at, right)| (precedes(position) || exists(at, right)).then_some(position))
        .last()
}

/// Where the ranges begin that a copy of the snapshot would pass over, as far as the replica can tell.
pub fn passed_over(replicas: &Replicas, shape: Unique, snapshot: &RangeState) -> Served<Vec<(Key, Generation)>> {
    let (replica, end) = (replicas.in_shape(snapshot.range.id, shape)?, &snapshot.range.span.end);
    if *end >= replica.range().span.end {
        return Ok(Vec::new());
    }
    let starts = undecided(replica).map(|(_, at, _)| at).chain([end.clone()]);
    Ok(starts.map(|start| (start, replica.range().generation)).collect())
}

/// A copy drops the log, and brings only the lower part of a split. This replica may have made the majority for that split,
/// and be all that is left of the upper part. So it commits the split, and can copy only once it has applied that.
pub fn commit_before_copy(replicas: &mut Replicas, env: &Env, snapshot: &RangeState) {
    let range = snapshot.range.id;
    let shrinking = replicas.get(range).filter(|replica| snapshot.range.span.end < replica.range().span.end);
    if let Some(split) = shrinking.and_then(|replica| last_proven(replica, env, Some(snapshot.applied))) {
        replicas.at(range).group.learn_commit(split);
        replicas.touch(range);
    }
}

pub(super) fn split(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    position: Position,
    at: Key,
    id: RangeId,
    epochs: &[(NodeId, Epoch)],
) -> Result<()> {
    let parent = replicas.at(range);
    let old = parent.range().clone();
    if at <= old.span.start || at >= old.span.end {
        return Ok(());
    }
    // Between a key and the same with zero bytes added, no batch could stage a value.
    let has_room = |start: &Key, end: &Key| start.staged(0, &Span { start: start.clone(), end: end.clone() });
    if parent.stamps.have_begun() && has_room(&old.span.start, &at).and(has_room(&at, &old.span.end)).is_none() {
        return Ok(());
    }
    if parent.stamps.has_histories() && history::is_parted(env.store.view(), &old.span, &at)? {
        return Ok(());
    }
    for key in at.parted_keys().filter(|key| old.span.contains(key)) {
        if intents::get(env.store.view(), parent, &key)?.is_some_and(|it| it.keeping.is_some()) {
            return Ok(());
        }
    }
    let Some(upper_intents) = intents::above_split(env.store.view(), parent, &at)? else { return Ok(()) };
    parent.stamps.intents -= upper_intents;
    let born = |node| epochs.iter().find(|(of, _)| *of == node).map_or_else(Epoch::default, |&(_, epoch)| epoch);
    let members = old.members.iter().map(|member| Member { born: born(member.node), ..*member }).collect();
    let generation = old.generation.next();
    let right =
        Descriptor { id, span: Span { start: at.clone(), end: old.span.end.clone() }, generation, members, ..old };
    let (lower_start, upper_start) = (old.span.start.clone(), at.clone());
    parent.group.set_range(Descriptor { span: Span { end: at, ..old.span }, generation, ..old });
    let count = parent.count().half();
    parent.reshape(env.unique(), parent.count() - count);
    let (meter, led, replica) =
        (parent.meter.split(&right.span.start), parent.group.is_leader(), parent.group.replica());
    let (is_confirmed, aged_at) = (parent.title() == Title::Confirmed, parent.aged_at());
    let stamps = Stamps { intents: upper_intents, ..parent.stamps.clone() };
    let missed = parent.missed.split();
    env.learn(&parent.group.route());
    env.learn(&Route { range: right.clone(), term: Term(0), leader: None });
    match replicas.get(id) {
        // A message from the new range got here first.
        Some(child) if child.group.replica() == replica && child.phase() == Phase::Empty => {
            replicas.inherit(env, right, position, count);
        }
        None if replica >= records::least_replica(&env.store, id)? => {
            let state = RangeState { range: right, applied: position, merge: Merge::None, stamps: stamps.clone() };
            replicas.create(env, replica, state, Phase::Live, count);
        }
        // This node has left the new range since.
        _ => {
            replicas.notify(Notice::Disowned);
            return Ok(());
        }
    }
    receipts::copy_anonymous(env.store.writable(replicas.custody), &lower_start, &upper_start)?;
    let child = replicas.at(id);
    if !is_confirmed {
        child.set_title(Title::Unconfirmed);
    }
    (child.meter, child.stamps, child.missed) = (meter, stamps, missed);
    child.note_aged(aged_at);
    child.changes.note_origin(range, position);
    if led && child.standing().takes_entries() {
        child.group.stand(&env.peers);
    }
    Ok(())
}
