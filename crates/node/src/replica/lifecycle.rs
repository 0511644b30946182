//! How replicas come to be while the node runs, and how they end.

use super::{
    Count, Holding, Replica,
    meter::Meter,
    shelf::{self, Shelved},
};
use crate::core::Core;
use oncekv_replication::{Ballot, Group};
use oncekv_storage::{Result, Shelf};
use oncekv_types::{Descriptor, Epoch, Position, RangeId, ReplicaId, Route};
use oncekv_wire::{Merge, RangeState};
use std::collections::BTreeMap;

/// No replica of the range may exist here again.
pub const NEVER_AGAIN: ReplicaId = ReplicaId(u64::MAX);

impl Core {
    pub(super) fn stored_ballot(&self, range: RangeId) -> Option<Ballot> {
        shelf::ballot_of(self.store.groups().get(&range)?)
    }

    /// The least id that a new replica of the range may have here.
    pub fn least_replica(&self, range: RangeId) -> Result<ReplicaId> {
        let tombstone = self.store.view().shelved(Shelf::Node, &Shelved::Tombstone.key(range.0))?;
        Ok(tombstone.max(self.stored_ballot(range).map(|ballot| ballot.replica)).unwrap_or_default())
    }

    /// Makes a replica, with whatever the log holds for it.
    pub fn add_replica(&mut self, replica: ReplicaId, state: RangeState, holding: Holding, count: Count) {
        let RangeState { range, applied, merge } = state;
        let id = range.id;
        let stored = self.stored_ballot(id).filter(|ballot| ballot.replica == replica);
        let born = range.member(self.id).filter(|member| member.replica == replica).map(|member| member.born);
        let mut ballot =
            stored.clone().unwrap_or(Ballot { replica, cleared: born.unwrap_or_default(), ..Ballot::default() });
        if ballot.term < applied.term {
            (ballot.term, ballot.vote) = (applied.term, 0);
        }
        if self.recovery.distrusted.remove(&id) {
            ballot.cleared = Epoch::default();
        }
        let log = self.store.groups().get(&id).filter(|_| holding != Holding::Nothing);
        let entries = log.iter().flat_map(|log| &log.entries).map(|entry| (entry.position, entry.command.clone()));
        let commit = log.map_or(0, |log| log.commit);
        let mut group = Group::new(
            range,
            self.id,
            (ballot.clone(), stored == Some(ballot)),
            (applied, commit),
            entries,
            self.store.epoch(),
        );
        group.set_whole(holding == Holding::Whole);

        if holding != Holding::Nothing {
            self.owners.insert(group.range().span.start.clone(), id);
        }
        let replica = Replica {
            group,
            holding,
            merge,
            count,
            meter: Meter::default(),
            shape: self.unique(),
            changed: true,
            aged_at: self.now.moment,
            frozen_at: self.now.moment,
            watchers: BTreeMap::new(),
            announced: (0, 0, None),
            progress: (0, self.now.moment),
            steered_at: None,
            halve_at: None,
        };
        self.replicas.insert(id, replica);
        self.dirty.insert(id);
    }

    /// Makes sure of a replica for a descriptor that names this node, unless it is one that has been dropped.
    pub fn add_member(&mut self, range: &Descriptor) -> Result<()> {
        let Some(member) = range.member(self.id) else { return Ok(()) };
        match self.replicas.get_mut(&range.id) {
            Some(old) if old.group.replica() < member.replica => self.drop_replica(range.id, member.replica),
            Some(old) => {
                let later = old.group.replica() == member.replica && old.range().generation < range.generation;
                if later && old.holding == Holding::Nothing {
                    old.group.set_range(range.clone());
                }
                return Ok(());
            }
            None => {}
        }
        if member.replica >= self.least_replica(range.id)? && self.superseded(range, member.replica).is_none() {
            let state = RangeState { range: range.clone(), applied: Position::default(), merge: Merge::None };
            self.add_replica(member.replica, state, Holding::Nothing, Count::default());
        }
        Ok(())
    }

    /// Ends a replica. Its keys stay, for whichever replica owns them next, or until they are found to be orphans.
    pub fn drop_replica(&mut self, range: RangeId, least_next: ReplicaId) {
        let replica = self.replicas.remove(&range).expect("the caller found it");
        tracing::debug!(%range, "dropped a replica");
        if replica.holding != Holding::Nothing {
            self.owners.remove(&replica.range().span.start);
            self.scans.disturb_span(&replica.range().span);
            self.may_have_orphans = true;
        }
        self.store.drop_group(range);
        self.store.unshelve(Shelf::Node, &Shelved::Replica.key(range.0));
        self.store.shelve(Shelf::Node, &Shelved::Tombstone.key(range.0), &least_next);
        self.store.request_checkpoint();
        self.cluster.drop_range(range);
    }

    /// A later route that shows the replica to be out of its range, or the range to have been absorbed.
    fn superseded(&self, range: &Descriptor, replica: ReplicaId) -> Option<&Route> {
        let later = self.routes.find(&range.span.start).filter(|route| route.range.generation > range.generation)?;
        let stays = later.range.id == range.id && later.range.member(self.id).is_some_and(|me| me.replica == replica);
        (!stays).then_some(later)
    }

    pub fn drop_obsolete(&mut self) {
        let (mut obsolete, mut spared) = (Vec::new(), false);
        for (&id, replica) in &self.replicas {
            let (range, own) = (replica.range(), replica.group.replica());
            match self.superseded(range, own) {
                Some(later) if later.range.id == id => obsolete.push((id, ReplicaId(own.0 + 1))),
                Some(_) => {
                    // The neighbour here may be about to absorb it too, which saves a copy.
                    let lower = self.owners.range(..&range.span.start).next_back().map(|(_, id)| &self.replicas[id]);
                    let absorbs = |lower: &Replica| {
                        let behind = |route: &Route| route.range.generation > lower.range().generation;
                        matches!(&lower.merge, Merge::Absorbing(right) if right.id == id)
                            || (lower.range().span.end == range.span.start
                                && self.routes.find(&lower.range().span.start).is_some_and(behind))
                    };
                    if replica.holding != Holding::Whole || !lower.is_some_and(absorbs) {
                        obsolete.push((id, NEVER_AGAIN));
                    } else {
                        spared = true;
                    }
                }
                None if range.member(self.id).is_none() => obsolete.push((id, ReplicaId(own.0 + 1))),
                None => {}
            }
        }
        self.routes_changed |= spared;
        for (id, least_next) in obsolete {
            self.drop_replica(id, least_next);
            self.routes_changed = true;
        }
    }

    /// Keeps a replica from taking entries until its state, which no entry gave it, is durable.
    pub fn persist_after_checkpoint(&mut self, range: RangeId) {
        let replica = self.replicas.get_mut(&range).expect("the caller made it");
        replica.group.set_whole(false);
        replica.changed = true;
        self.recovery.sealing.insert(range, (replica.shape, self.store.request_checkpoint()));
    }

    pub fn release_checkpointed(&mut self) {
        let checkpointed = self.store.checkpointed();
        let durable: Vec<_> = self.recovery.sealing.extract_if(.., |_, (_, needed)| *needed <= checkpointed).collect();
        for (range, (shape, _)) in durable {
            self.recovery.forced.remove(&range);
            if let Ok(replica) = self.replica_in_shape(range, shape) {
                replica.group.set_whole(true);
                self.dirty.insert(range);
            }
        }
    }
}
