//! Applies changes of bounds and members. A node has one index, so none of them moves a value.

use super::{Count, Holding};
use crate::core::Core;
use oncekv_replication::Command;
use oncekv_storage::Result;
use oncekv_types::{Descriptor, Epoch, Key, Member, NodeId, Position, RangeId, Route, Span};
use oncekv_wire::{Merge, RangeState};

impl Core {
    /// The command is for the range's current generation, and the range is not frozen.
    pub(super) fn reshape(&mut self, range: RangeId, position: Position, command: Command) -> Result<()> {
        let replica = self.replicas.get_mut(&range).expect("it is applying");
        let free = replica.merge == Merge::None;
        let settled = free && replica.range().is_settled();
        replica.steered_at = None;
        match (command, replica.merge.clone()) {
            (Command::Reconfigure { members, .. }, _) if free => replica.group.reconfigure(members),
            (Command::Split { at, right, epochs, .. }, _) if settled => {
                self.split(range, position, at, right, &epochs)?
            }
            (Command::Intend { right, .. }, _) if settled => replica.merge = Merge::Absorbing(right),
            (Command::Freeze { .. }, _) if settled => {
                (replica.merge, replica.frozen_at) = (Merge::Frozen(position), self.now.moment)
            }
            (Command::Absorb { frozen, .. }, Merge::Absorbing(right)) => self.absorb(range, &right, frozen)?,
            (Command::Abandon { .. }, Merge::Absorbing(_)) => {
                // A new generation, so that a late `Absorb` or `Abandon` can't meet a later intent.
                replica
                    .group
                    .set_range(Descriptor { generation: replica.range().generation + 1, ..replica.range().clone() });
                replica.merge = Merge::None;
            }
            _ => {}
        }
        self.replicas.get_mut(&range).expect("it is applying").group.announce_commit();
        self.cluster.report_soon = true;
        Ok(())
    }

    fn split(
        &mut self,
        range: RangeId,
        position: Position,
        at: Key,
        id: RangeId,
        epochs: &[(NodeId, Epoch)],
    ) -> Result<()> {
        let shape = self.unique();
        let parent = self.replicas.get_mut(&range).expect("it is applying");
        let old = parent.range().clone();
        if at <= old.span.start || at >= old.span.end {
            return Ok(());
        }
        let born = |node| epochs.iter().find(|(of, _)| *of == node).map_or_else(Epoch::default, |&(_, epoch)| epoch);
        let members = old.members.iter().map(|member| Member { born: born(member.node), ..*member }).collect();
        let generation = old.generation + 1;
        let right = Descriptor { id, span: Span { start: at.clone(), end: old.span.end.clone() }, generation, members };
        parent.group.set_range(Descriptor { span: Span { end: at, ..old.span }, generation, ..old });

        let count = Count { keys: parent.count.keys / 2, bytes: parent.count.bytes / 2, estimated: true };
        parent.count = Count { keys: parent.count.keys - count.keys, bytes: parent.count.bytes - count.bytes, ..count };
        parent.shape = shape;
        let (meter, led, replica, left) = (
            parent.meter.split(&right.span.start),
            parent.group.is_leader(),
            parent.group.replica(),
            parent.group.route(),
        );
        self.learn(&left);
        self.learn(&Route { range: right.clone(), term: 0, leader: None });

        let (shape, least) = (self.unique(), self.least_replica(id)?);
        match self.replicas.get_mut(&id) {
            // A message from the new range got here first.
            Some(child) if child.group.replica() == replica && child.holding == Holding::Nothing => {
                self.owners.insert(right.span.start.clone(), id);
                child.group.restart_from(right, position);
                child.group.set_whole(true);
                (child.holding, child.count, child.shape, child.changed) = (Holding::Whole, count, shape, true);
                self.dirty.insert(id);
            }
            None if replica >= least => {
                self.add_replica(
                    replica,
                    RangeState { range: right, applied: position, merge: Merge::None },
                    Holding::Whole,
                    count,
                );
            }
            // This node has left the new range since.
            _ => {
                self.may_have_orphans = true;
                return Ok(());
            }
        }
        let child = self.replicas.get_mut(&id).expect("it was just made");
        child.meter = meter;
        if led {
            child.group.stand(&self.peers);
        }
        Ok(())
    }
}
