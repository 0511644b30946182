//! Spreads leaders, by their number and their load together. Handing over copies nothing.
//!
//! Leadership goes only to a member that is caught up, on a node that is ready and has finished recovering.

use super::Planner;
use crate::{
    node::{Node, Slot, Sum},
    range::Range,
};
use oncekv_types::{Order, RangeId};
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

    fn may_lead(&self, node: &Node) -> bool {
        node.recovered && !node.pace.is_slow() && node.is_fit(self.now, self.settings)
    }

    /// The member that should lead the range instead, if any.
    pub(super) fn successor(&self, range: &Range) -> Option<Slot> {
        let leader = self.node(self.leader);
        let most = if self.now < range.keeps_leader_until && !leader.pace.is_slow() {
            return None;
        } else if leader.draining || leader.pace.is_slow() {
            f64::INFINITY
        } else if self.now - range.elected < self.settings.leader_rest {
            // Only a gap that no noise explains cuts a leader's rest short.
            (self.weight(leader.leads) - self.weight(range.footprint.size)) / 2.0
        } else {
            let tolerance = if self.outlook.heavy { HEAVY_TOLERANCE } else { IDLE_TOLERANCE };
            let (all, this) = (self.weight(leader.leads), self.weight(range.footprint.size));
            all - this - (all * tolerance).max(this / 4.0)
        };
        let others = range.footprint.homes.iter().filter(|&&slot| slot != self.leader);
        others
            .map(|&slot| (self.weight(self.node(slot).leads), slot))
            .filter(|&(weight, slot)| weight < most && self.may_lead(self.node(slot)))
            .filter(|&(_, slot)| !range.lagging.contains(&self.node(slot).id))
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .map(|(_, slot)| slot)
    }

    pub(super) fn hand_over(&mut self, mut ids: Vec<RangeId>) {
        ids.sort_by_cached_key(|&id| Reverse(self.range(id).load));
        let limit = self.orders.len() + MOST_HAND_OVERS;
        for id in ids {
            let range = self.range(id);
            if let Some(to) = self.successor(range).filter(|_| range.is_free() && self.orders.len() < limit) {
                self.order(Order::Lead { range: id, to: self.node(to).id });
            }
        }
    }
}
