//! A node's loop, which can be full, and its disk, which can stall.
//!
//! A fuller loop answers later, pings and copies alike. A node whose disk stalls hands over what it leads, as a real one does.

use super::*;

/// What an idle loop takes to answer, and how many times that a full one does. That stays short of counting as slow.
const ANSWER_US: f64 = 1000.0;
const MOST_TIMES: f64 = 25.0;

impl Cluster {
    /// How many times as long as an idle one its loop takes to answer. What it leads counts twice.
    pub(super) fn slowness(&self, id: NodeId) -> Option<f64> {
        let node = &self.nodes[&id];
        let led: f64 = node.led.iter().map(|range| self.ranges[range].load).sum();
        node.loop_load.map(|most| 1.0 / (1.0 - (node.load + led) / most).max(1.0 / MOST_TIMES))
    }

    pub(super) fn round_trip_us(&self, id: NodeId) -> Option<u64> {
        let node = &self.nodes[&id];
        let by_leaders = |most| 1000 * (1 + node.late_ms + node.led.len().saturating_sub(most) as u64);
        node.leads_with_ease.map(by_leaders).or(self.slowness(id).map(|times| (ANSWER_US * times) as u64))
    }

    /// For a second and a half, no leader hands over to it.
    pub fn stall(&mut self, id: NodeId) {
        self.node(id).backlogged_until = self.now + 15 * STEP;
        for range in self.nodes[&id].led.clone() {
            let takes_over = |node: &NodeId| self.nodes[node].up && !self.is_backlogged(*node);
            let successor = self.ranges[&range].route.range.voters().find(takes_over);
            if successor.is_some() && range != RangeId::SYSTEM {
                self.costs.hand_overs += 1;
                self.set_leader(range, successor);
            }
        }
    }

    pub(super) fn is_backlogged(&self, id: NodeId) -> bool {
        self.now < self.nodes[&id].backlogged_until
    }
}
