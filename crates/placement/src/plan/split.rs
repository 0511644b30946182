//! Splits ranges that carry too much of the load or the bytes to be balanced whole.
//!
//! Leaders keep to the size limits on their own.

use super::Planner;
use crate::{
    Settings,
    atlas::Atlas,
    node::{Node, Slot},
    range::{Lineage, Range},
    shares::Outlook,
};
use oncekv_service::Order;
use oncekv_types::{NodeId, REPLICAS, RangeId};

/// How many ranges' worth of load each node should lead: enough to even out leaders, or to even out replicas too.
const PARTS_FOR_LEADERS: u64 = 2;
const PARTS_FOR_REPLICAS: u64 = 4;
/// A range splits into parts of this much of the load that it may have, so that noise splits few of them again.
const PART_FILLS: f64 = 0.75;
const MOST_PARTS: u64 = 64;
/// A move is given up if its range has the load of this many nodes. Leaders' figures differ by less in a new load.
const HOPELESS_SHARES: u64 = 4;
/// While bytes are out of balance, no range should be more than this part of a node's.
const PARTS_FOR_BYTES: f64 = 16.0;
/// A split was futile if one side still has this much of its parent's load.
const FUTILE: f64 = 0.85;
/// After futile splits, the pause before the next doubles up to this many times.
const MOST_DOUBLINGS: u32 = 6;

/// The load above which a range splits.
fn split_load(atlas: &Atlas, outlook: &Outlook, settings: &Settings) -> u64 {
    let parts = if outlook.has_choice() { PARTS_FOR_REPLICAS } else { PARTS_FOR_LEADERS };
    (atlas.nodes.total.load / (parts * outlook.nodes.max(1) as u64)).max(settings.trifle_load())
}

/// The load up to which a range may merge, and needs no prompt look.
pub fn cold_load(atlas: &Atlas, outlook: &Outlook, settings: &Settings) -> u64 {
    split_load(atlas, outlook, settings) / 8
}

impl Planner<'_> {
    /// Every move takes a swamped node's time. So its ranges leave in parts that one node can just hold, and split
    /// further once they have left.
    fn split_load(&self, range: &Range) -> u64 {
        let is_swamped = range.footprint.homes.iter().any(|&slot| self.node(slot).is_swamped());
        split_load(self.atlas, self.outlook, self.settings).max(if is_swamped { self.mean_load() } else { 0 })
    }

    /// Of a node's replicas.
    pub(super) fn mean_load(&self) -> u64 {
        self.atlas.nodes.total.load * REPLICAS as u64 / self.outlook.nodes.max(1) as u64
    }

    /// `None` for two.
    fn parts(&self, range: &Range) -> Option<u64> {
        let parts = (range.load as f64 / self.split_load(range) as f64 / PART_FILLS) as u64;
        (parts > 2 && self.lineage(range).futile_splits == 0).then_some(parts.min(MOST_PARTS))
    }

    /// What the range's halves will remember.
    fn lineage(&self, range: &Range) -> Lineage {
        let load_share = range.load as f64 / self.atlas.nodes.total.load.max(1) as f64;
        let futile = range.lineage.load_share > 0.0 && load_share > range.lineage.load_share * FUTILE;
        Lineage { load_share, futile_splits: if futile { range.lineage.futile_splits + 1 } else { 0 } }
    }

    pub(super) fn should_split(&self, range: &Range) -> bool {
        self.is_too_busy(range) || self.is_too_large(range)
    }

    fn is_too_large(&self, range: &Range) -> bool {
        let too_large_for = |node: &Node| {
            let uneven = node.excess_bytes().abs().max(-self.outlook.least_excess_bytes) > self.bytes_tolerance(node);
            uneven && node.fair_bytes > 0.0 && range.tally.stored_bytes as f64 > node.fair_bytes / PARTS_FOR_BYTES
        };
        // Its excess can't move, and it has no time to spare.
        let stands_in = |&slot: &Slot| self.outlook.heavy && self.node(slot).waiting.count > 0;
        range.tally.keys > 1
            && range.tally.stored_bytes > self.settings.trifle_bytes() * 8
            && self.now - range.resized >= self.settings.load_settles_after
            && self.may_balance()
            && self.agenda.precedence.allows_balance(self.now)
            && !self.agenda.precedence.is_hurried(self.now)
            && range.footprint.homes.iter().any(|&slot| too_large_for(self.node(slot)))
            && !range.footprint.homes.iter().any(stands_in)
    }

    fn is_too_busy(&self, range: &Range) -> bool {
        let pause = || match self.lineage(range).futile_splits {
            // Halves that are far too busy need no exact figures.
            0 if range.load > self.split_load(range) * 2 => self.settings.load_settles_after / 4,
            // Keys written in order always land in the last range, however often it splits.
            futile => self.settings.load_settles_after * (1 << futile.min(MOST_DOUBLINGS)),
        };
        let worthwhile = self.outlook.heavy && self.outlook.nodes > 1;
        worthwhile && range.splittable && range.load > self.split_load(range) && self.now - range.resized >= pause()
    }

    /// A range can't split while it moves, and would fill up meanwhile.
    pub(super) fn is_too_busy_to_move(&self, range: &Range) -> bool {
        self.outlook.heavy && range.splittable && range.load > self.split_load(range) * 2
    }

    /// The learner of a move for balance, if the range has since become far too busy for any node. Such a copy takes
    /// long, and ends in no relief. A range that is only too busy to move gets some time, but a member that can't keep up with it
    /// would keep the move from ever ending.
    pub(super) fn hopeless_learner(&self, range: &Range) -> Option<NodeId> {
        let descriptor = &range.route.range;
        let is_overdue = range.left.is_some_and(|(_, ordered)| self.now - ordered >= self.settings.load_window);
        let is_hopeless =
            self.is_too_busy_to_move(range) && (is_overdue || range.load > self.mean_load() * HOPELESS_SHARES);
        let may_end = range.moves_for_balance && range.can_hand_over();
        descriptor.nodes().find(|&node| is_hopeless && may_end && descriptor.is_learner(node))
    }

    pub(super) fn split(&mut self, ids: Vec<RangeId>) {
        for id in ids {
            let range = self.range(id);
            let (lineage, generation, parts) = (self.lineage(range), range.route.range.generation, self.parts(range));
            match (range.is_free(), self.is_too_busy(range)) {
                (true, true) => {
                    self.atlas.edit(self.now, id, |range| range.lineage = lineage);
                    self.order(Order::Split { range: id, generation, parts });
                }
                (true, false) => self.order(Order::Halve { range: id, generation }),
                (false, _) => {}
            }
        }
    }
}
