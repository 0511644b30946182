//! Brings each node's peers back to [`Settings::peers`](crate::Settings::peers), after a repair has spread its ranges wide.
//!
//! The fewer pairs of nodes share a range, the less likely it is that two failures stop one. A node *keeps* the peers with which it
//! shares the most ranges. Each move here takes a range from a pair that is not kept, and adds it only to pairs that are, so the
//! moves come to an end. None takes a node out of its tolerance, so balance undoes none.

use super::{
    Planner,
    target::{Haste, zone_clashes},
};
use crate::{node::Slot, range::Range};
use oncekv_types::RangeId;

/// The most searches for a target, for one report.
const SEARCHES: usize = 8;

impl Planner<'_> {
    /// Whether both would keep the other, once they shared one more range.
    fn is_kept(&self, one: Slot, other: Slot) -> bool {
        let keeps = |slot: Slot, peer: Slot| {
            let peers = &self.node(slot).peers;
            let closer = |own| peers.iter().filter(|&(&it, &shared)| (shared, it) > (own, peer)).count();
            peers.len() < self.settings.peers || peers.get(&peer).is_some_and(|&own| closer(own) < self.settings.peers)
        };
        keeps(one, other) && keeps(other, one)
    }

    /// The range's replicas that are in a pair which is not kept.
    pub(super) fn strays(&self, range: &Range) -> impl Iterator<Item = (RangeId, Slot)> {
        let homes = &range.footprint.homes;
        let follows_repair = self.agenda.precedence.has_repaired() || self.outlook.has_dead_node;
        let is_crowded = follows_repair && homes.iter().any(|&slot| self.node(slot).peers.len() > self.settings.peers);
        let may_move = is_crowded
            && self.is_cold(range)
            && range.pairing(self.now).is_none()
            && self.agenda.precedence.allows_balance(self.now);
        let is_stray = move |slot: Slot| homes.iter().any(|&other| other != slot && !self.is_kept(slot, other));
        homes.iter().filter(move |&&slot| may_move && is_stray(slot)).map(|&slot| (range.id(), slot))
    }

    pub(super) fn gather(&mut self, mut strays: Vec<(RangeId, Slot)>) {
        let first = self.turn() % strays.len().max(1);
        strays.rotate_left(first);
        for (id, from) in strays.into_iter().take(SEARCHES) {
            let range = self.range(id);
            let is_due = range.is_free() && self.strays(range).any(|(_, slot)| slot == from);
            if !is_due || !self.can_send(range, Haste::Patient) {
                continue;
            }
            let (source, stayers) = (self.node(from), self.stayers(range, Some(from)));
            let to = self.best_target(range, Some(from), Haste::Patient, |slot, node| {
                zone_clashes(&stayers, node) <= zone_clashes(&stayers, source)
                    && self.stays_balanced(range, source, node)
                    && range.footprint.homes.iter().all(|&home| home == from || self.is_kept(home, slot))
                    && self.can_receive(node, range, Haste::Patient)
            });
            if to.is_some() {
                self.order_move(id, to, Some(from));
            }
        }
    }
}
