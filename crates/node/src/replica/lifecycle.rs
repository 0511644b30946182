//! How replicas come to be, and how they end.

use super::{
    Count, Holding, Replica,
    meter::Meter,
    shelf::{self, Saved, Shelved},
};
use crate::{Genesis, core::Core};
use oncekv_replication::{Ballot, Command, Group, Proposal};
use oncekv_storage::{Result, Shelf};
use oncekv_types::{
    Descriptor, Epoch, Key, Member, NodeInfo, Position, REPLICAS, RangeId, ReplicaId, Role, Route, Span,
};
use oncekv_wire::{Merge, RangeState};
use std::collections::{BTreeMap, BTreeSet};

/// No replica of the range may exist here again.
pub const NEVER_AGAIN: ReplicaId = ReplicaId(u64::MAX);

impl Core {
    /// Rebuilds the replicas of the last checkpoint, and applies what the log holds after it.
    pub fn load_replicas(&mut self) -> Result<()> {
        let entries = self.store.groups().values().flat_map(|log| &log.entries);
        self.store.warm_now(entries.filter_map(|entry| match Proposal::decode(&entry.command)?.command {
            Command::Write(write) => Some(write.key),
            _ => None,
        }))?;
        for (_, saved) in Shelved::Replica.load::<Saved>(self.store.view())? {
            let id = saved.state.range.id;
            if self.stored_ballot(id).is_some_and(|ballot| ballot.replica > saved.replica) {
                // It was dropped, and a later replica of the range has voted since.
                self.store.unshelve(Shelf::Node, &Shelved::Replica.key(id.0));
                self.store.drop_entries(id, u64::MAX);
                continue;
            }
            if saved.state.applied == Position::default() {
                // It has never taken an entry. These were on their way to the disk when its predecessor was dropped.
                self.store.drop_entries(id, u64::MAX);
            }
            self.add_replica(saved.replica, saved.state, saved.holding, saved.count);
        }
        self.settle_dirty()?;

        let stray = self.store.groups().iter().filter(|(id, _)| !self.replicas.contains_key(id));
        for (id, had_entries) in stray.map(|(&id, log)| (id, !log.entries.is_empty())).collect::<Vec<_>>() {
            let least = self.least_replica(id)?;
            match self.stored_ballot(id).filter(|ballot| ballot.replica >= least) {
                None => self.store.drop_group(id),
                // Entries without a state are of no use, but the replica may have acknowledged them.
                Some(ballot) if had_entries => {
                    self.store.drop_entries(id, u64::MAX);
                    self.store.append_ballot(id, shelf::encode_ballot(&Ballot { cleared: Epoch::default(), ..ballot }));
                    self.recovery.distrusted.insert(id);
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    fn stored_ballot(&self, range: RangeId) -> Option<Ballot> {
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
        let mut ballot = stored.unwrap_or(Ballot { replica, cleared: born.unwrap_or_default(), ..Ballot::default() });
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
            (ballot, stored == Some(ballot)),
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

    /// Makes a new cluster's two ranges, if this run is one of those that founded it.
    pub fn found(&mut self, genesis: &Genesis) {
        genesis.founders.iter().for_each(|(info, _)| self.meet(info.clone(), false));
        let named =
            genesis.founders.iter().any(|(info, boot)| info.id() == self.id && Epoch(boot.0) == self.store.epoch());
        if !named || !self.replicas.is_empty() || !self.store.groups().is_empty() {
            return;
        }
        let mut hosts = BTreeSet::new();
        let apart = genesis.founders.iter().filter(|(NodeInfo { host, .. }, _)| hosts.insert(host)).take(REPLICAS);
        let members: Vec<_> = (1..)
            .zip(apart)
            .map(|(replica, (info, boot))| Member {
                node: info.id(),
                replica: ReplicaId(replica),
                role: Role::Voter,
                born: Epoch(boot.0),
            })
            .collect();
        let system = Span::system();
        let rest = Span { start: system.end.clone(), end: Key::END };
        for (id, span) in [(RangeId::SYSTEM, system), (RangeId(2), rest)] {
            let range = Descriptor { id, span, generation: REPLICAS as u64, members: members.clone() };
            self.learn(&Route { range: range.clone(), term: 0, leader: None });
            if let Some(&Member { replica, .. }) = range.member(self.id) {
                let state = RangeState { range, applied: Position { term: 1, index: 1 }, merge: Merge::None };
                self.add_replica(replica, state, Holding::Whole, Count::default());
                self.persist_after_checkpoint(id);
            }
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
