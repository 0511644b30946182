//! Makes and removes replicas here as descriptors show this node joining and leaving ranges.

use super::{
    contest,
    count::Count,
    replica::{Phase, Replica},
    standing::Title,
    table::{NEVER_AGAIN, Replicas},
};
use crate::{env::Env, records};
use oncekv_placement::rescue::LEAP;
use oncekv_storage::Result;
use oncekv_types::{Descriptor, Position, ReplicaId, Route};
use oncekv_wire::{Body, Merge, RangeState};

/// Makes sure of a replica for a descriptor that names this node, unless it is one that has been removed. `body`
/// came with the descriptor.
pub(super) fn join(replicas: &mut Replicas, env: &mut Env, range: &Descriptor, body: &Body) -> Result<()> {
    let Some(member) = range.member(env.id) else { return Ok(()) };
    match replicas.get_mut(range.id) {
        Some(old) if old.group.replica() < member.replica => {
            if !contest::yields(replicas, range.id, range) {
                return Ok(());
            }
            replicas.remove(env, range.id, member.replica);
        }
        Some(old) => {
            let later = old.group.replica() == member.replica && old.range().generation < range.generation;
            if later && old.phase() == Phase::Empty {
                old.group.set_range(range.clone());
            }
            return Ok(());
        }
        None => {}
    }
    let allowed = member.replica >= records::least_replica(&env.store, range.id)?;
    if allowed && replicas.fork.is_none() && superseded(env, range, member.replica).is_none() {
        let state = RangeState {
            range: range.clone(),
            applied: Position::default(),
            merge: Merge::None,
            stamps: Default::default(),
        };
        replicas.create(env, member.replica, state, Phase::Empty, Count::default());
        // A replica that was given up still inquires. And any message may be old, if this node has been away.
        if body.is_inquiry() || replicas.unconfirmed().next().is_some() {
            replicas.at(range.id).set_title(Title::Unconfirmed);
        }
    }
    Ok(())
}

/// A later route that shows the replica to be out of its range, or the range to have been absorbed.
fn superseded<'a>(env: &'a Env, range: &Descriptor, replica: ReplicaId) -> Option<&'a Route> {
    let later = env.routes.find(&range.span.start).filter(|route| route.range.generation > range.generation)?;
    let stays = later.range.id == range.id && later.range.member(env.id).is_some_and(|me| me.replica == replica);
    (!stays).then_some(later)
}

/// Whether its lower neighbour here may be about to absorb it too, which saves a copy.
fn awaits_absorption(replicas: &Replicas, env: &Env, upper: &Replica) -> bool {
    let range = upper.range();
    let absorbs = |lower: &Replica| {
        // A forced recovery leaps generations, and the neighbour here will never follow that.
        let own = lower.range().generation;
        let behind = |route: &Route| (own.next()..own + LEAP / 2).contains(&route.range.generation);
        matches!(lower.merge(), Merge::Absorbing(right) if right.id == range.id)
            || (lower.range().span.end == range.span.start
                && env.routes.find(&lower.range().span.start).is_some_and(behind))
    };
    upper.phase().is_complete() && replicas.owner_below(&range.span.start).is_some_and(absorbs)
}

/// Stops the replicas whose first keys a peer's route gives to another range.
///
/// No table of routes can stand in for this, as a later route for any of a route's keys displaces all of it.
pub fn supersede(replicas: &mut Replicas, heir: &Descriptor) {
    let is_replaced = |own: &&Descriptor| {
        heir.id != own.id && heir.generation > own.generation && heir.span.contains(&own.span.start)
    };
    for range in Vec::from_iter(replicas.iter().map(Replica::range).filter(is_replaced).map(|own| own.id)) {
        if contest::yields(replicas, range, heir) {
            replicas.at(range).set_title(Title::Superseded);
        }
    }
}

/// Removes the replicas that the routes show to be obsolete, or contests them. Returns whether there were any.
pub fn remove_obsolete(replicas: &mut Replicas, env: &mut Env) -> bool {
    if replicas.fork.is_some() {
        return false;
    }
    let (mut obsolete, mut spared, mut contested) = (Vec::new(), Vec::new(), Vec::new());
    for replica in replicas.iter() {
        let (range, own) = (replica.range(), replica.group.replica());
        let later = superseded(env, range, own);
        if contest::is_defensible(replica) || later.is_some_and(|it| contest::has_outlived_recovery(replica, &it.range))
        {
            contested.extend(later.map(|later| (range.id, later.range.clone())));
        } else if replica.title() == Title::Superseded || later.is_some_and(|later| later.range.id != range.id) {
            if awaits_absorption(replicas, env, replica) {
                spared.push(range.id);
            } else {
                obsolete.push((range.id, NEVER_AGAIN));
            }
        } else if later.is_some() || range.member(env.id).is_none() {
            obsolete.push((range.id, ReplicaId(own.0 + 1)));
        }
    }
    contested.iter().for_each(|(range, rival)| _ = contest::yields(replicas, *range, rival));
    spared.iter().for_each(|&range| replicas.at(range).set_title(Title::Superseded));
    obsolete.iter().for_each(|&(range, least_next)| replicas.remove(env, range, least_next));
    !obsolete.is_empty() || !contested.is_empty()
}
