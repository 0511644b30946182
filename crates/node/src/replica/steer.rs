//! What a leader does about its range's bounds and members, by itself or on placement's orders.

use super::{Replica, receipts};
use crate::{TICK, core::Core};
use oncekv_replication::{Command, Step};
use oncekv_types::{Key, NodeId, Order, RangeId};
use oncekv_wire::Merge;
use rand::RngExt;
use std::time::Duration;

/// A change that has not been applied by now is proposed again.
const STEER_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Core {
    pub(super) fn steer(&mut self, range: RangeId) {
        if self.unstick(range) {
            return;
        }
        let now = self.now.moment;
        let replica = self.replicas.get_mut(&range).expect("it was just ticked");
        if now - replica.aged_at >= self.settings.receipt_life && replica.group.applied().term == replica.group.term() {
            replica.aged_at = now;
            let (generation, term) = (replica.range().generation, replica.group.term());
            self.spawn(move |cx| receipts::age(cx, range, generation, term));
        }

        let replica = &self.replicas[&range];
        let gone_ticks = self.settings.repair_after.div_duration_f64(TICK) as u64;
        match &replica.merge {
            _ if self.peers.own.stopping => self.take_step(range, Step::HandOver),
            _ if !self.may_steer(replica) => {}
            Merge::Absorbing(_) => self.drive_merge(range),
            Merge::None if !replica.range().is_settled() => {
                let step = replica.group.next_step(&self.peers, |node| self.peers.silent_ticks(node) > gone_ticks);
                step.into_iter().for_each(|step| self.take_step(range, step));
            }
            Merge::None | Merge::Frozen(_) => {}
        }
    }

    fn may_steer(&self, replica: &Replica) -> bool {
        replica.group.takes_changes() && replica.steered_at.is_none_or(|at| self.now.moment - at >= STEER_AGAIN_AFTER)
    }

    /// Whether this node leads the range, and no change of its bounds or members is under way.
    pub fn may_reshape(&self, range: RangeId) -> bool {
        self.replicas.get(&range).is_some_and(|replica| {
            let group = &replica.group;
            self.may_steer(replica)
                && replica.merge == Merge::None
                && replica.range().is_settled()
                && group.has_working_quorum(&self.peers)
        })
    }

    /// The member that would best take over from this node.
    pub fn successor(&self, replica: &Replica) -> Option<NodeId> {
        let willing = |node| self.peers.vitals(node).is_some_and(|vitals| !vitals.stopping);
        replica.group.successor(&self.peers, willing)
    }

    pub(super) fn take_step(&mut self, range: RangeId, step: Step) {
        let successor = self.successor(&self.replicas[&range]);
        let replica = self.replicas.get_mut(&range).expect("it was just looked at");
        self.dirty.insert(range);
        match step {
            Step::HandOver => successor.into_iter().for_each(|to| replica.group.hand_over(to, &self.peers)),
            Step::Propose(command) => {
                replica.steered_at = Some(self.now.moment);
                self.propose(range, command);
            }
        }
    }

    pub fn propose_split(&mut self, range: RangeId, at: Key) {
        if range == RangeId::SYSTEM || !self.may_reshape(range) {
            return;
        }
        let descriptor = self.replicas[&range].range();
        let epochs = descriptor.nodes().map(|node| (node, self.peers.last_epoch(node))).collect();
        let (generation, right) = (descriptor.generation, RangeId(self.rng.random()));
        self.take_step(range, Step::Propose(Command::Split { generation, at, right, epochs }));
    }

    pub fn obey(&mut self, order: Order) {
        let range = order.range();
        let Some(replica) = self.replicas.get(&range).filter(|_| self.may_reshape(range)) else { return };
        let descriptor = replica.range();
        tracing::debug!(?order, "placement has sent an order");
        match order {
            // A node that is still working off other ranges' entries would keep this one's writes waiting behind them.
            Order::Lead { to, .. }
                if self.peers.vitals(to).is_some_and(|vitals| !vitals.stopping && !vitals.backlogged) =>
            {
                self.replicas.get_mut(&range).expect("it was just looked at").group.hand_over(to, &self.peers);
                self.dirty.insert(range);
            }
            Order::Move { generation, add, remove, .. } if generation == descriptor.generation => {
                replica
                    .group
                    .begin_move(add, remove, &self.peers)
                    .into_iter()
                    .for_each(|step| self.take_step(range, step));
            }
            Order::Split { generation, .. } if generation == descriptor.generation => {
                replica.meter.middle().into_iter().for_each(|at| self.propose_split(range, at));
            }
            Order::Halve { generation, .. } if generation == descriptor.generation => {
                self.replicas.get_mut(&range).expect("it was just looked at").halve_at = Some(generation);
            }
            Order::Merge { generation, right, .. }
                if generation == descriptor.generation && range != RangeId::SYSTEM =>
            {
                let same_nodes = right.members.len() == descriptor.members.len()
                    && right.nodes().all(|node| descriptor.member(node).is_some());
                if same_nodes && right.is_settled() && right.span.start == descriptor.span.end {
                    self.take_step(range, Step::Propose(Command::Intend { generation, right }));
                }
            }
            _ => {}
        }
    }
}
