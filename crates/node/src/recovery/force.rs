//! Recovery beyond the promises: an operator makes one surviving replica the whole of its range.

use super::catch_up::await_synced;
use crate::{
    core::Core,
    replica::{Count, Holding, NEVER_AGAIN, Replica},
    task::{Cx, Served},
};
use oncekv_types::{Descriptor, Error, Member, Position, RangeId, ReplicaId, ReplicaState, Response, Role, Span};
use oncekv_wire::{Merge, RangeState};
use rand::RngExt;
use std::time::Duration;

/// Far enough that no descriptor or entry of the lost members can be later.
const LEAP: u64 = 1 << 20;
/// Less than the preview's probe of a range has waited.
const STUCK_AFTER: Duration = Duration::from_secs(2);

impl Core {
    /// Those with a leader too, so that no old copy is forced over keys that another range still serves.
    pub fn replica_states(&self) -> Response {
        let states = self.replicas.values().map(|replica| ReplicaState {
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
        // A leader may have survived without its majority.
        let works = |replica: &Replica| {
            replica.group.has_able_leader(&core.peers) && replica.stuck_for(core.now.moment) < STUCK_AFTER
        };
        core.replicas.get(&lost.id).map(|replica| (replica.shape, works(replica)))
    });
    match survivor {
        Some((_, true)) => return Err(Error::Unavailable.into()),
        Some((shape, false)) => await_synced(cx, lost.id, shape).await?,
        None => {}
    }
    let (id, checkpoint) = cx.with(|core| core.refound(&lost))?;
    while cx.with(|core| core.store.checkpointed() < checkpoint && core.replicas.contains_key(&id)) {
        cx.tick().await;
    }
    Ok(Response::Done)
}

impl Core {
    fn refound(&mut self, lost: &Descriptor) -> Served<(RangeId, u64)> {
        let outdated = |other: &Descriptor| other.generation > lost.generation;
        let in_the_way = |other: &Descriptor| other.id != lost.id && other.span.start < lost.span.start;
        if self.owners_within(&lost.span).any(|other| outdated(other) || in_the_way(other)) {
            return Err(Error::Unavailable.into());
        }
        let (mut generation, mut term, mut last_index) = (lost.generation, 1, 0);
        if let Some(replica) = self.replicas.get_mut(&lost.id) {
            // Any entry that it holds may have been acknowledged, even if it has since been elected itself.
            replica.group.resign();
            replica.group.learn_commit(replica.group.last());
            (term, last_index) = (replica.group.term(), replica.group.last().index);
            self.settle(lost.id)?;
        }
        // Those entries may have split or merged it. It still gets the span that the operator was shown.
        for other in self.owners_within(&lost.span).cloned().collect::<Vec<_>>() {
            generation = generation.max(other.generation);
            if other.id != lost.id {
                self.drop_replica(other.id, NEVER_AGAIN);
            }
        }

        let generation = generation + LEAP;
        let replica = ReplicaId(generation);
        // Placement is found by its range's id, so that one keeps it.
        let id = if lost.id == RangeId::SYSTEM { lost.id } else { RangeId(self.rng.random()) };
        if self.replicas.contains_key(&lost.id) {
            self.drop_replica(lost.id, if id == lost.id { replica } else { NEVER_AGAIN });
        }
        self.give_up_missing_values(&lost.span)?;
        let members = vec![Member { node: self.id, replica, role: Role::Voter, born: self.store.epoch() }];
        let state = RangeState {
            range: Descriptor { id, span: lost.span.clone(), generation, members },
            // The system range's journal may still hold a commit index of its predecessor's.
            applied: Position { term: term + 1, index: last_index + LEAP },
            merge: Merge::None,
        };
        tracing::warn!(range = %lost.id, span = ?state.range.span, "an operator has forced this node to stand for a lost range");
        self.add_replica(replica, state, Holding::Whole, Count { estimated: true, ..Count::default() });
        self.persist_after_checkpoint(id);
        self.recovery.forced.insert(id);
        Ok((id, self.store.request_checkpoint()))
    }

    /// The surviving members have had time to lend what they have. Waiting on would keep the range degraded for good.
    fn give_up_missing_values(&mut self, span: &Span) -> Served<()> {
        self.salvage()?;
        for key in self.store.needing_repair(span, usize::MAX)? {
            tracing::warn!(?key, "no copy of this key's value is left; removing it");
            let record = self.store.view().item(&key)?.expect("it waits for repair");
            self.store.delete(&key, &record);
        }
        Ok(())
    }
}
