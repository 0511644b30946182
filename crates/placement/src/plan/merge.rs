//! Merges small, cold neighbours, after moving the smaller onto the other's nodes.
//!
//! What a merge makes has at most half of the size or load that would split it again.

use super::{Planner, cold_load, target::Haste};
use crate::{
    atlas::Atlas,
    node::Slot,
    range::{Pairing, Range},
};
use oncekv_service::Order;
use oncekv_types::{Key, Moment, REPLICAS, RangeId};
use std::time::Duration;

/// The most ranges whose neighbours are looked up, for one report.
const LOOK_UPS: usize = 64;
/// How many times sooner an empty range merges. Nothing is copied for it.
const EMPTY_HASTE: u32 = 10;
/// A merged range stays below this part of a node's bytes, or the bytes could no longer be balanced.
const PARTS_OF_A_NODE: u64 = 48;
/// A purge asks again and again.
const FORCED_FOR: Duration = Duration::from_secs(5);

/// Pairs the range that begins at `bound` with the one before, unless either is in another forced pairing.
pub fn force_pairing(atlas: &mut Atlas, now: Moment, bound: &Key) -> Option<()> {
    let right = atlas.routes.find(bound).filter(|route| route.range.span.start == *bound)?.range.id;
    let left = atlas.routes.iter().find(|route| route.range.span.end == *bound)?.range.id;
    let is_taken = |id| {
        let other = atlas.ranges[id].pairing(now).filter(|it| it.is_forced && it.right != right);
        other.is_some_and(|other| atlas.ranges.contains_key(&other.right))
    };
    if left == RangeId::SYSTEM || is_taken(&left) || is_taken(&right) {
        return None;
    }
    let pairing = Pairing { left, right, mover: right, is_forced: true, expires: now + FORCED_FOR };
    for id in [left, right] {
        atlas.edit(now, id, |range| range.pairing = Some(pairing));
        // So that it is looked at with its leader's next report.
        atlas.ranges[&id].claimant.inspect(|&leader| atlas.nodes.all[leader].calm = false);
    }
    Some(())
}

impl Planner<'_> {
    /// A range that ends just after a key has no room for that key's history, so it merges whatever its size. Returns how many
    /// such bounds these ranges have.
    pub(super) fn pair_across_successors(&mut self, ids: &[RangeId]) -> usize {
        let bounds = ids.iter().map(|&id| &self.range(id).route.range.span).flat_map(|span| [&span.start, &span.end]);
        let bounds = Vec::from_iter(bounds.filter(|bound| bound.is_successor()).take(LOOK_UPS).cloned());
        bounds.iter().for_each(|bound| _ = force_pairing(self.atlas, self.now, bound));
        bounds.len()
    }

    pub(super) fn is_cold(&self, range: &Range) -> bool {
        range.load <= cold_load(self.atlas, self.outlook, self.settings)
    }

    /// The least member counts. It may come to lead the range and split it by its own limit, or have it split for its share.
    fn merged_max_bytes(&self, range: &Range) -> u64 {
        let limits = range.footprint.homes.iter().filter_map(|&slot| self.node(slot).range_max_bytes);
        let most = limits.fold(self.settings.range_max_bytes, u64::min) / 4;
        if !self.outlook.has_choice() {
            return most;
        }
        let mean_bytes = self.atlas.nodes.total.bytes * REPLICAS as u64 / self.outlook.nodes as u64;
        let shares = range.footprint.homes.iter().map(|&slot| self.node(slot).fair_bytes as u64);
        let node_bytes = shares.filter(|&bytes| bytes > 0).fold(mean_bytes, u64::min);
        (node_bytes / PARTS_OF_A_NODE).max(self.settings.trifle_bytes() * 4).min(most)
    }

    pub(super) fn may_merge(&self, range: &Range) -> bool {
        range.pairing(self.now).is_some_and(|pairing| pairing.is_forced) || self.is_small_and_cold(range)
    }

    fn is_small_and_cold(&self, range: &Range) -> bool {
        range.tally.stored_bytes <= self.merged_max_bytes(range)
            && range.id() != RangeId::SYSTEM
            && self.is_cold(range)
            && self.now - range.warm >= self.settings.merge_after / if range.tally.keys == 0 { EMPTY_HASTE } else { 1 }
    }

    fn fit_together(&self, left: &Range, right: &Range) -> bool {
        let is_forced = left.pairing(self.now).is_some_and(|pairing| pairing.is_forced && pairing.right == right.id());
        let are_small = left.tally.stored_bytes + right.tally.stored_bytes
            <= self.merged_max_bytes(left).min(self.merged_max_bytes(right))
            && left.tally.keys + right.tally.keys <= self.settings.range_max_keys / 4
            && [left, right].iter().all(|range| self.is_small_and_cold(range));
        left.route.range.span.end == right.route.range.span.start
            && (is_forced || are_small)
            && [left, right].iter().all(|range| range.lagging.is_empty() && range.is_free())
    }

    /// The range's pairing, or a new one with its upper neighbour.
    fn pair(&mut self, id: RangeId) -> Option<Pairing> {
        let left = self.range(id);
        if let Some(pairing) = left.pairing(self.now) {
            return Some(pairing);
        }
        let right = self.range(self.atlas.routes.find(&left.route.range.span.end)?.range.id);
        if right.pairing(self.now).is_some() || !self.fit_together(left, right) {
            return None;
        }
        let mover = if left.tally.stored_bytes < right.tally.stored_bytes { id } else { right.id() };
        Some(self.renew(Pairing { left: id, right: right.id(), mover, is_forced: false, expires: self.now }))
    }

    fn renew(&mut self, pairing: Pairing) -> Pairing {
        let pairing = Pairing { expires: self.now + self.settings.move_rest, ..pairing };
        for id in [pairing.left, pairing.right] {
            self.atlas.edit(self.now, id, |range| range.pairing = Some(pairing));
        }
        pairing
    }

    /// A move that takes `mover` one node closer to `goal`, and keeps its hosts apart, and its zones if it can.
    fn step(&self, mover: &Range, goal: &Range) -> Option<(Slot, Slot)> {
        let (have, want) = (&mover.footprint.homes, &goal.footprint.homes);
        let is_ready = |&to: &Slot| {
            self.could_hold(self.node(to), mover, Haste::Patient)
                && self.reaches_members(self.node(to), mover, None)
                && self.can_receive(self.node(to), mover, Haste::Patient)
        };
        let to = want.iter().copied().filter(|slot| !have.contains(slot)).find(is_ready)?;
        let likeness =
            |&from: &Slot| (self.node(from).host == self.node(to).host, self.node(from).zone == self.node(to).zone);
        Some((to, have.iter().copied().filter(|slot| !want.contains(slot)).max_by_key(likeness)?))
    }

    pub(super) fn merge(&mut self, ids: Vec<RangeId>) {
        for id in ids.into_iter().take(LOOK_UPS) {
            let Some(pairing) = self.pair(id) else { continue };
            let ranges = &self.atlas.ranges;
            let Some((left, right)) = ranges.get(&pairing.left).zip(ranges.get(&pairing.right)) else { continue };
            if !self.fit_together(left, right) {
                // If it lapsed during a slow move, balance would undo that move, and it would be made again.
                if !self.range(pairing.mover).route.range.is_settled() && !pairing.is_forced {
                    self.renew(pairing);
                }
                continue;
            }
            let (a, b) = (&left.footprint.homes, &right.footprint.homes);
            if a.len() == b.len() && a.iter().all(|slot| b.contains(slot)) {
                if id == pairing.left {
                    let (generation, right) = (left.route.range.generation, right.route.range.clone());
                    self.order(Order::Merge { range: id, generation, right });
                }
            } else if id == pairing.mover && !self.agenda.precedence.is_repairing(self.now) {
                let (mover, goal) = if id == pairing.left { (left, right) } else { (right, left) };
                if let Some((to, from)) = self.step(mover, goal).filter(|_| self.can_send(mover, Haste::Patient)) {
                    self.renew(pairing);
                    self.order_move(id, Some(to), Some(from));
                }
            }
        }
    }
}
