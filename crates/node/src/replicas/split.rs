//! Applies a split: the range keeps its lower part, and a new range on the same nodes takes the rest.

use super::{
    receipts,
    replica::Phase,
    standing::Title,
    table::{Notice, Replicas},
};
use crate::{env::Env, records};
use oncekv_storage::Result;
use oncekv_types::{Descriptor, Epoch, Key, Member, NodeId, Position, RangeId, Route, Span, Term};
use oncekv_wire::{Merge, RangeState};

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
    let born = |node| epochs.iter().find(|(of, _)| *of == node).map_or_else(Epoch::default, |&(_, epoch)| epoch);
    let members = old.members.iter().map(|member| Member { born: born(member.node), ..*member }).collect();
    let generation = old.generation.next();
    let right = Descriptor { id, span: Span { start: at.clone(), end: old.span.end.clone() }, generation, members };
    let (lower_start, upper_start) = (old.span.start.clone(), at.clone());
    parent.group.set_range(Descriptor { span: Span { end: at, ..old.span }, generation, ..old });
    let count = parent.count().half();
    parent.reshape(env.unique(), parent.count() - count);
    let (meter, led, replica) =
        (parent.meter.split(&right.span.start), parent.group.is_leader(), parent.group.replica());
    let is_confirmed = parent.title() == Title::Confirmed;
    env.learn(&parent.group.route());
    env.learn(&Route { range: right.clone(), term: Term(0), leader: None });
    match replicas.get(id) {
        // A message from the new range got here first.
        Some(child) if child.group.replica() == replica && child.phase() == Phase::Empty => {
            replicas.inherit(env, right, position, count);
        }
        None if replica >= records::least_replica(&env.store, id)? => {
            let state = RangeState { range: right, applied: position, merge: Merge::None };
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
    child.meter = meter;
    child.changes.note_origin(range, position);
    if led && child.standing().takes_entries() {
        child.group.stand(&env.peers);
    }
    Ok(())
}
