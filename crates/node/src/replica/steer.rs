//! What replicas do as time passes, and what leaders do about their bounds and members.

use super::{Replica, receipts};
use crate::{TICK, core::Core};
use oncekv_replication::{Command, Proposal, Step, Surroundings};
use oncekv_storage::Result;
use oncekv_types::{Key, NodeId, Order, RangeId};
use oncekv_wire::{Merge, Op};
use rand::RngExt;
use std::time::Duration;

/// A change that has not been applied by now is proposed again.
const STEER_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Lets every replica of the upper range get its last entry, which saves it a copy. The range serves nothing meanwhile.
const MERGE_PATIENCE: Duration = Duration::from_millis(500);
/// How long a leader waits for followers with full disks to take an entry.
const FULL_PATIENCE: Duration = Duration::from_secs(2);

impl Core {
    pub fn tick_replicas(&mut self) -> Result<()> {
        if std::mem::take(&mut self.routes_changed) {
            self.drop_obsolete();
        }
        let (now, each_second) = (self.now.moment, self.peers.tick.is_multiple_of(10));
        let may_stand = !self.peers.own.stopping && !self.peers.own.stalled;
        let (mut led, mut retained_bytes, mut partners) = (Vec::new(), 0, std::collections::BTreeSet::new());
        for (&id, replica) in &mut self.replicas {
            self.metrics.elections_total += u64::from(replica.group.tick(&self.peers, may_stand, &mut self.rng));
            self.metrics.failovers_total += replica.group.take_failovers();
            replica.watchers.retain(|_, watcher| now < watcher.deadline);
            if each_second {
                replica.meter.roll(replica.group.is_whole());
                partners.extend(replica.group.partners());
                let route = self.routes.find(&replica.range().span.start).filter(|route| route.range.id == id);
                route.into_iter().for_each(|route| replica.group.learn_members(&route.range));
            }
            let group = &replica.group;
            if group.committed() == group.last().index || group.committed() != replica.progress.0 {
                replica.progress = (group.committed(), now);
            }
            if group.has_news() {
                self.dirty.insert(id);
            }
            led.extend(group.is_leader().then_some(id));
            retained_bytes += group.retained_bytes();
        }
        partners.into_iter().for_each(|node| self.watch(node));
        led.into_iter().for_each(|range| self.steer(range));
        self.trim_logs(retained_bytes);
        if each_second { self.salvage() } else { Ok(()) }
    }

    /// Shortens the longest logs. One that a follower is about to need may grow until all are twice the limit.
    fn trim_logs(&mut self, retained_bytes: u64) {
        let limit_bytes = self.settings.retained_log_bytes;
        if retained_bytes <= limit_bytes {
            return;
        }
        let mut sizes: Vec<_> = self.replicas.values().map(|replica| replica.group.retained_bytes()).collect();
        sizes.sort_unstable();
        let mut left_bytes = limit_bytes / 8 * 7;
        let fair_bytes = (1..=sizes.len() as u64).rev().zip(sizes).find_map(|(sharing, bytes)| {
            let fair_bytes = left_bytes / sharing;
            left_bytes -= bytes.min(fair_bytes);
            (bytes > fair_bytes).then_some(fair_bytes)
        });
        for (&id, replica) in &mut self.replicas {
            let needed = self.recovery.needed_after(id).filter(|_| retained_bytes < 2 * limit_bytes);
            replica.group.trim(needed.unwrap_or(u64::MAX), fair_bytes.unwrap_or(u64::MAX));
        }
    }

    fn steer(&mut self, range: RangeId) {
        let now = self.now.moment;
        let replica = self.replicas.get_mut(&range).expect("it was just ticked");
        if self.peers.own.stalled && replica.range().has_quorum(|node| self.peers.is_able(node)) {
            // Its entries can't commit, and each one that it sends puts off the others' election.
            replica.group.resign();
            self.dirty.insert(range);
            return;
        }
        if replica.stuck_for(now) > STEER_AGAIN_AFTER {
            // If a split's new range exists, the split is committed. Followers that hold that range can't copy this
            // one as it was before, and so can't help to commit it again.
            let has_happened = |command: &[u8]| match Proposal::decode(command).map(|proposal| proposal.command) {
                Some(Command::Split { at, right, .. }) => {
                    self.routes.find(&at).is_some_and(|route| route.range.id == right)
                }
                _ => false,
            };
            let split = replica.group.uncommitted().find(|(_, command)| has_happened(command)).map(|(at, _)| at);
            split.into_iter().for_each(|position| replica.group.adopt_commit(position));
        }
        let is_full = |node| self.peers.vitals(node).is_some_and(|vitals| vitals.spare_bytes == 0);
        if replica.stuck_for(now) > FULL_PATIENCE
            && replica.range().voters().any(|node| node != self.id && is_full(node))
        {
            // Under another leader, the entry that they have no room for is dropped, and deletes get through.
            replica.group.stand_aside(&self.peers, 20);
            replica.progress.1 = now;
            self.dirty.insert(range);
            return;
        }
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
        let fit = replica.group.heirs(&self.peers).filter(|&node| willing(node));
        fit.max_by_key(|&node| {
            (replica.group.matched(node), (node.0 ^ replica.range().id.0).wrapping_mul(0x9e37_79b9_7f4a_7c15))
        })
    }

    fn take_step(&mut self, range: RangeId, step: Step) {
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

    /// The leader of the lower range has the upper one frozen, and then absorbs it.
    fn drive_merge(&mut self, range: RangeId) {
        let lower = &self.replicas[&range];
        let Merge::Absorbing(right) = &lower.merge else { return };
        let generation = lower.range().generation;
        let Some(route) = self.routes.find(&right.span.start) else { return };
        // A frozen range's generation never changes, so one that has changed was not frozen, and now can't be.
        if route.range.generation > right.generation {
            return self.take_step(range, Step::Propose(Command::Abandon { generation }));
        }
        match self.replicas.get(&right.id).map(|upper| (upper, &upper.merge)) {
            Some((upper, &Merge::Frozen(frozen))) if upper.group.is_whole() => {
                if self.now.moment - upper.frozen_at >= MERGE_PATIENCE {
                    self.take_step(range, Step::Propose(Command::Absorb { generation, frozen }));
                }
            }
            _ => {
                if let Some(leader) = route.leader {
                    self.tell(leader, Op::Freeze { range: right.id, generation: right.generation });
                }
            }
        }
    }

    pub fn freeze(&mut self, range: RangeId, generation: u64) {
        if self.may_reshape(range) && self.replicas[&range].range().generation == generation {
            self.take_step(range, Step::Propose(Command::Freeze { generation }));
        }
    }
}
