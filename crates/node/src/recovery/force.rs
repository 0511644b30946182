//! Recovery beyond the promises: an operator makes one surviving replica the whole of its range.

use super::catch_up::await_synced;
use crate::{
    core::Core,
    replica::{Count, Holding, NEVER_AGAIN},
    task::{Cx, Served},
};
use oncekv_types::{Descriptor, Error, Member, Position, RangeId, ReplicaId, ReplicaState, Response, Role};
use oncekv_wire::{Merge, RangeState};
use rand::RngExt;

/// Far enough that no descriptor of the lost members can be later.
const GENERATION_LEAP: u64 = 1 << 20;

impl Core {
    pub fn leaderless(&self) -> Response {
        let leaderless = self.replicas.values().filter(|replica| !replica.group.has_able_leader(&self.peers));
        let states = leaderless.map(|replica| ReplicaState {
            range: replica.range().clone(),
            last: replica.group.last(),
            whole: replica.holding == Holding::Whole,
            tally: replica.count.tally(),
        });
        Response::Replicas(states.collect())
    }
}

/// The result is a new range with the old one's span, and whatever keys this node has there. Nothing that the lost
/// members say, should they return, concerns it.
pub async fn force(cx: &Cx, lost: Descriptor) -> Served<Response> {
    let survivor = cx.with(|core| {
        core.replicas.get(&lost.id).map(|replica| (replica.shape, replica.group.has_able_leader(&core.peers)))
    });
    if let Some((shape, led)) = survivor {
        if led {
            return Err(Error::Unavailable.into());
        }
        await_synced(cx, lost.id, shape).await?;
    }
    let (id, checkpoint) = cx.with(|core| core.refound(&lost))?;
    while cx.with(|core| core.store.checkpointed() < checkpoint && core.replicas.contains_key(&id)) {
        cx.tick().await;
    }
    Ok(Response::Done)
}

impl Core {
    fn refound(&mut self, lost: &Descriptor) -> Served<(RangeId, u64)> {
        let (mut span, mut generation, mut term) = (lost.span.clone(), lost.generation, 1);
        if let Some(replica) = self.replicas.get_mut(&lost.id) {
            // Any entry that it holds may have been acknowledged, even if it has since been elected itself.
            replica.group.resign();
            replica.group.learn_commit(replica.group.last());
            self.settle(lost.id)?;
        }
        if let Some(replica) = self.replicas.get(&lost.id) {
            if replica.range().generation > generation {
                (span, generation) = (replica.range().span.clone(), replica.range().generation);
            }
            term = replica.group.term();
        }
        let others = self.owners.values().filter(|&&other| other != lost.id).map(|other| self.replicas[other].range());
        let overlapping: Vec<_> = others.filter(|other| other.span.overlaps(&span)).cloned().collect();
        if overlapping.iter().any(|other| other.generation > generation || other.span.start < span.start) {
            return Err(Error::Unavailable.into());
        }
        overlapping.iter().for_each(|absorbed| self.drop_replica(absorbed.id, NEVER_AGAIN));

        let generation = generation + GENERATION_LEAP;
        let replica = ReplicaId(generation);
        // Placement is found by its range's id, so that one keeps it.
        let id = if lost.id == RangeId::SYSTEM { lost.id } else { RangeId(self.rng.random()) };
        if self.replicas.contains_key(&lost.id) {
            self.drop_replica(lost.id, if id == lost.id { replica } else { NEVER_AGAIN });
        }
        let members = vec![Member { node: self.id, replica, role: Role::Voter, born: self.store.epoch() }];
        let state = RangeState {
            range: Descriptor { id, span, generation, members },
            applied: Position { term: term + 1, index: 1 },
            merge: Merge::None,
        };
        tracing::warn!(range = %lost.id, span = ?state.range.span, "an operator has forced this node to stand for a lost range");
        self.add_replica(replica, state, Holding::Whole, Count { estimated: true, ..Count::default() });
        self.persist_after_checkpoint(id);
        Ok((id, self.store.request_checkpoint()))
    }
}
