//! Spreads leaders, by their number and their load together, and by each node's [strain](crate::strain). Handing over copies nothing.
//!
//! Leadership goes only to a member that is caught up, on a node that is ready and has caught up in all its ranges.

use super::Planner;
use crate::{
    node::{Node, Slot, Sum},
    pace::is_throttled,
    range::Range,
};
use oncekv_service::Order;
use oncekv_types::RangeId;
use std::cmp::Reverse;

/// The most hand-overs ordered for one report. Each holds up its range's writes for a round trip.
const MOST_HAND_OVERS: usize = 128;
/// The gap between two nodes that is left alone, as a part of the larger. Load is noisier than a count.
const IDLE_TOLERANCE: f64 = 0.05;
const HEAVY_TOLERANCE: f64 = 0.2;

impl Planner<'_> {
    /// A range counts as one, and as up to one more for each time that it has the mean load. That counts for less the
    /// further nodes are from being busy.
    fn weight(&self, ranges: Sum) -> f64 {
        let total = self.atlas.nodes.total;
        let slack = self.settings.heavy_load_bytes_per_s * self.outlook.nodes as u64;
        let load = ranges.load as f64 * total.count as f64 / (total.load + slack).max(1) as f64;
        ranges.count as f64 + if self.outlook.heavy { load } else { 0.0 }
    }

    /// What it leads. Under load each of its stand-ins counts as half a leadership, since no balance can even those out.
    fn duties(&self, node: &Node) -> Sum {
        let (Sum { count, bytes, load }, more) =
            (node.leads, if self.outlook.heavy { node.waiting } else { Sum::default() });
        Sum { count: count + more.count / 2, bytes, load: load + more.load / 2 }
    }

    fn may_lead(&self, node: &Node) -> bool {
        let is_as_reachable = node.broken_links() <= self.node(self.leader).broken_links();
        // Its copies need all of its disk, and no client should wait for that.
        let is_current = node.behind.count == 0 || node.pace.has_caught_up() || self.must_leave();
        // It would refuse puts that the others take without it.
        let has_room = !(node.metrics.disk.lacks_drive() && node.metrics.disk.refuses_puts());
        node.recovered
            && (self.has_rested(node) || self.must_leave())
            && is_current
            && has_room
            && !node.pace.is_slow()
            && !node.is_flapping
            && node.is_fit(self.now, self.settings)
            && is_as_reachable
    }

    /// Only a leader whose own disk is saturated hands over to one that is behind. And one that keeps stalling would
    /// soon hand everything back, which only a leader in great need still gains by.
    fn has_rested(&self, node: &Node) -> bool {
        let keeps_stalling = node.keeps_stalling && node.was_lately_backlogged(self.now, self.settings);
        let leader = self.node(self.leader);
        let is_in_need = leader.is_swamped() || (leader.strain.is_spared() && node.strain.is_at_ease());
        let is_saturated = node.backlog_lasts.has_lasted(self.now, self.settings.load_window / 2);
        let is_no_worse = is_saturated && node.behind.count == 0 && is_throttled(leader);
        is_no_worse || (!node.metrics.backlogged && (is_in_need || !keeps_stalling))
    }

    fn must_leave(&self) -> bool {
        let leader = self.node(self.leader);
        leader.draining || leader.pace.is_slow() || leader.is_flapping
    }

    fn may_hand_over(&self, range: &Range) -> bool {
        if range.id() == RangeId::SYSTEM {
            // It is small, and a new leader for it would have to learn the whole cluster again.
            false
        } else if self.node(self.leader).pace.is_slow() {
            // A copy can take minutes. It goes on from the next leader.
            range.can_hand_over()
        } else {
            range.is_free() && self.now >= range.keeps_leader_until
        }
    }

    /// Whether the successor has so much less to do that it should lead the range.
    fn is_lighter(&self, successor: &Node, range: &Range) -> bool {
        let (all, this) = (self.weight(self.duties(self.node(self.leader))), self.weight(range.footprint.size));
        let (theirs, advantage) = (self.weight(self.duties(successor)), self.advantage(successor));
        if self.must_leave() {
            true
        } else if self.now - range.elected < self.settings.leader_rest {
            // Only a gap that no noise explains cuts a leader's rest short.
            theirs < advantage * (all - this) / 2.0
        } else {
            let tolerance = if self.outlook.heavy { HEAVY_TOLERANCE } else { IDLE_TOLERANCE };
            theirs + this < advantage * (all - (all * tolerance).max(this / 4.0))
        }
    }

    /// How many times as much as the leader it should lead.
    fn advantage(&self, successor: &Node) -> f64 {
        self.node(self.leader).strain.cost() / successor.strain.cost()
    }

    /// The members that would better lead the range, going by this moment's load.
    pub(super) fn successors(&self, range: &Range) -> impl Iterator<Item = &Node> {
        let homes = if self.may_hand_over(range) { &range.footprint.homes[..] } else { &[] };
        let is_other_voter = |slot: Slot| slot != self.leader && range.footprint.learner != Some(slot);
        let others = homes.iter().filter(move |&&slot| is_other_voter(slot)).map(|&slot| self.node(slot));
        others.filter(move |node| {
            let has_all = !range.lagging.contains(&node.id) && !range.route.range.is_stand_in(node.id);
            self.is_lighter(node, range) && self.may_lead(node) && has_all
        })
    }

    /// A hand-over that evens out the leaders' numbers can't be undone by another such, and so needs no patience.
    /// One for load alone waits until that has lasted, or each burst would send leaderships to and fro.
    fn is_due(&self, successor: &Node) -> bool {
        let leader = self.node(self.leader);
        self.must_leave()
            || ((self.duties(successor).count + 1) as f64)
                < self.advantage(successor) * self.duties(leader).count as f64
            || leader.leads_too_much.has_lasted(self.now, self.settings.load_window)
    }

    pub(super) fn hand_over(&mut self, mut ids: Vec<RangeId>) {
        self.atlas.nodes.all[self.leader].leads_too_much.note(self.now, !ids.is_empty());
        ids.sort_by_cached_key(|&id| Reverse(self.range(id).load));
        let limit = self.orders.len() + MOST_HAND_OVERS;
        for id in ids {
            let due = self.successors(self.range(id)).filter(|node| self.is_due(node));
            let burden = |node: &Node| self.weight(self.duties(node)) * node.strain.cost();
            let best = due.min_by(|a, b| burden(a).total_cmp(&burden(b))).map(|node| node.id);
            if let Some(to) = best.filter(|_| self.orders.len() < limit) {
                self.order(Order::Lead { range: id, to });
            }
        }
    }
}
