//! Judges each member of a range, learners and stand-ins too, by one test: can it get a whole copy, and keep it?
//!
//! A node that reports is not thereby of use. Its disk may be stalled or full, or its range's leader may not reach it.

use super::Planner;
use crate::{
    node::{Node, Slot},
    range::Range,
};
use oncekv_types::{Moment, Role, StandIn};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Condition {
    Working,
    /// Silent, stalled or out of the leader's reach. It may yet come back.
    Absent,
    /// Absent for so long that its repair is due.
    GivenUp,
    /// It lags, and has no room to catch up. It stores no write, so its range would stop if another node died.
    Cramped,
}

/// A member of one range.
#[derive(Clone, Copy)]
pub(super) struct Seat<'a> {
    pub slot: Slot,
    pub node: &'a Node,
    pub role: Role,
    pub stand_in: Option<StandIn>,
    pub lags: bool,
    pub condition: Condition,
}

impl Seat<'_> {
    pub fn votes(&self) -> bool {
        self.role.votes() && self.condition != Condition::GivenUp
    }

    pub fn is_full_voter(&self) -> bool {
        self.votes() && self.stand_in.is_none()
    }

    pub fn is_being_filled(&self) -> bool {
        self.votes() && self.stand_in == Some(StandIn::Fetching) && !self.node.draining && !self.node.metrics.disk.full
    }

    /// Whether it lacks a whole copy, and is not going to get one and keep it.
    pub fn is_hopeless(&self) -> bool {
        matches!(self.condition, Condition::GivenUp | Condition::Cramped) || (self.lags && self.node.draining)
    }
}

impl Planner<'_> {
    pub(super) fn seats<'a>(&'a self, range: &'a Range) -> impl Iterator<Item = Seat<'a>> {
        range.route.range.members.iter().map(|member| {
            let slot = self.atlas.nodes.find(member.node).expect("each member is counted on its node");
            let (node, lags) = (self.node(slot), range.lagging.contains(&member.node));
            let condition = self.condition(range, node);
            Seat { slot, node, role: member.role, stand_in: member.stand_in, lags, condition }
        })
    }

    pub(super) fn condition(&self, range: &Range, node: &Node) -> Condition {
        let (now, settings, leader) = (self.now, self.settings, self.node(self.leader));
        // The leader must miss it too. If only placement does, the fault may be its own.
        if !range.lagging.contains(&node.id) {
            return Condition::Working;
        }
        // Until it has lost its vote, another leader may be all that it needs.
        let is_cut_off = range.route.range.suspended().any(|it| it == node.id) && node.is_apart_from(leader);
        let faults = [node.stalled_since, node.apart_since.max(leader.apart_since).filter(|_| is_cut_off)];
        let useless_since = faults.into_iter().flatten().min();
        let is_overdue = |since: Moment| match node.draining {
            true => now - since >= settings.down_after,
            false => !node.is_held && now - since.max(node.zone_lost_at) >= settings.repair_after,
        };
        let lacks_data = node.metrics.replicas_recovering > 0 || node.metrics.disk.missing_values > 0;
        if node.is_dead(now, settings) || useless_since.is_some_and(is_overdue) {
            Condition::GivenUp
        } else if !node.is_up(now, settings) || useless_since.is_some() {
            Condition::Absent
        } else if node.metrics.disk.full && lacks_data && range.is_known_to_lag(node.id, now) {
            Condition::Cramped
        } else {
            Condition::Working
        }
    }
}
