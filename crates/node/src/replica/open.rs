//! The replicas that a node starts with: those on its disk, or a new cluster's first two.

use super::{
    Count, Holding,
    shelf::{self, Saved, Shelved},
};
use crate::{Genesis, core::Core};
use oncekv_replication::{Ballot, Command, Proposal};
use oncekv_storage::{Result, Shelf};
use oncekv_types::{
    Descriptor, Epoch, Key, Member, NodeInfo, Position, REPLICAS, RangeId, ReplicaId, Role, Route, Span,
};
use oncekv_wire::{Merge, RangeState};
use std::collections::BTreeSet;

impl Core {
    /// Rebuilds the replicas of the last checkpoint, and applies what the log holds after it.
    pub fn load_replicas(&mut self) -> Result<()> {
        let entries = self.store.groups().values().flat_map(|log| &log.entries);
        if let Some(error) = entries.clone().find_map(|entry| Proposal::check(&entry.command).err()) {
            return Err(oncekv_storage::disk::DiskError::Io(format!("the log is from a later release: {error}")));
        }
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
}
