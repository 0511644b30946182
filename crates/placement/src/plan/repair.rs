//! Replaces replicas that are dead, draining, too slow or badly placed, the least protected ranges first.
//!
//! A member is removed only along with a replacement, unless the range has more than it needs.

use super::{
    Planner,
    seats::Condition,
    target::{Haste, zone_clashes},
};
use crate::{
    node::{Node, Slot, Sum},
    range::Range,
};
use oncekv_types::{REPLICAS, RangeId};
use std::{cmp::Reverse, time::Duration};

/// The most searches that come to nothing, for one report.
pub(super) const VAIN_SEARCHES: usize = 4;
/// A leader's next report, which would show it again, comes well within this time.
pub(super) const NO_ROOM_LASTS: Duration = Duration::from_secs(3);

/// The most pressing first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Short,
    Surplus,
    Outpaced,
    SharedHost,
    Draining,
    SharedZone,
}

#[derive(Clone, Copy)]
pub struct Flaw {
    /// Members that are up, caught up and staying.
    sound: usize,
    kind: Kind,
    remove: Option<Slot>,
    /// The stand-in that is to get the values. Any other copy has yet to find its node.
    fill: Option<Slot>,
}

impl Planner<'_> {
    pub(super) fn flaw(&self, range: &Range) -> Option<Flaw> {
        let homes = &range.footprint.homes;
        let find = |test: &dyn Fn(&Node) -> bool| homes.iter().copied().find(|&slot| test(self.node(slot)));
        let lags = |node: &Node| range.lagging.contains(&node.id);
        // The fullest of the members that have a label in common with another.
        let sharing = |label: fn(&Node) -> usize| {
            let twins = |slot| homes.iter().filter(|&&other| label(self.node(other)) == label(self.node(slot))).count();
            let excess = |&slot: &Slot| self.node(slot).excess_bytes() as i64;
            homes.iter().copied().filter(|&slot| twins(slot) > 1).max_by_key(excess)
        };
        let dead = find(&|node| self.condition(range, node) == Condition::GivenUp);
        let cramped = find(&|node| self.condition(range, node) == Condition::Cramped);
        let draining = find(&|node| node.draining);

        let (descriptor, mut fill) = (&range.route.range, None);
        let (kind, remove) = if let Some(slot) = self.spare_stand_in(range) {
            (Kind::Surplus, Some(slot))
        } else if descriptor.has_stand_in() {
            fill = Some(self.stand_in_to_fill(range)?);
            (Kind::Short, None)
        } else if homes.len() > REPLICAS {
            let is_suspended = |node: &Node| descriptor.suspended().any(|it| it == node.id);
            // Left with two that it can't reach, it would only lose its vote.
            let cut_off = find(&|node| homes.iter().filter(|&&other| node.is_apart_from(self.node(other))).count() > 1);
            let idle = find(&|node| lags(node) && is_suspended(node));
            let useless = dead.or(idle).or(cramped).or(find(&|node| lags(node) && node.draining)).or(cut_off);
            let keeps_zones = |node: &Node| {
                let rest = Vec::from_iter(homes.iter().copied().filter(|&slot| self.node(slot).id != node.id));
                self.zones_of(&rest) >= self.zones_of(homes).min(REPLICAS)
            };
            let worst = useless.or(find(&is_suspended)).or(draining).or(find(&|node| lags(node) && keeps_zones(node)));
            let twin = sharing(|node| node.host).or(sharing(|node| node.zone));
            (Kind::Surplus, worst.or(twin).or(homes.last().copied()))
        } else if dead.is_some() || (homes.len() < REPLICAS && self.has_spare_host(homes) && !self.is_paused) {
            (Kind::Short, dead)
        } else if let Some(slot) = sharing(|node| node.host) {
            (Kind::SharedHost, Some(slot))
        } else if let Some(slot) = find(&|node| self.is_outpaced(range, node)) {
            (Kind::Outpaced, Some(slot))
        } else if let Some(slot) = draining.or(cramped) {
            (Kind::Draining, Some(slot))
        } else if self.zones_of(homes) < self.outlook.zones.min(homes.len()) && range.pairing(self.now).is_none() {
            (Kind::SharedZone, sharing(|node| node.zone))
        } else {
            return None;
        };
        let is_sound = |node: &&Node| !lags(node) && !node.draining && !descriptor.is_stand_in(node.id);
        let sound = homes.iter().map(|&slot| self.node(slot)).filter(is_sound).count();
        // While a member that stays is away, the one that would go may be all that makes a majority.
        let is_full_voter = |slot| descriptor.full_voters().any(|node| node == self.node(slot).id);
        let is_kept = |slot| !lags(self.node(slot)) && !descriptor.is_stand_in(self.node(slot).id);
        let mut staying = homes.iter().copied().filter(|&slot| Some(slot) != remove);
        let is_away = |slot| matches!(self.condition(range, self.node(slot)), Condition::Absent | Condition::GivenUp);
        let can_spare = match remove.filter(|&slot| kind != Kind::Short && (is_full_voter(slot) || is_kept(slot))) {
            None => true,
            // It need only lose its vote. Its leader keeps it while another lacks something.
            Some(slot) if is_full_voter(slot) && descriptor.full_voters().count() > REPLICAS => !staying.any(is_away),
            Some(_) => !staying.any(|slot| self.is_ailing(range, slot)),
        };
        can_spare.then_some(Flaw { sound, kind, remove, fill })
    }

    /// Whether a slow node can't keep up with the range. A slow leader hands over first, so that it sends no copy.
    fn is_outpaced(&self, range: &Range, node: &Node) -> bool {
        let trails = node.pace.is_stuck(self.now) && range.is_known_to_lag(node.id, self.now);
        let burdens =
            node.pace.is_overrun_by(node.holds.load, self.now) && range.load > 0 && range.id() != RangeId::SYSTEM;
        (trails || burdens) && node.is_up(self.now, self.settings) && !self.node(self.leader).pace.is_slow()
    }

    /// One of the copies may be on a draining host, which the outlook leaves out.
    fn has_spare_host(&self, homes: &[Slot]) -> bool {
        let spare = |node: &Node| homes.iter().all(|&slot| self.node(slot).host != node.host);
        homes.len() < self.outlook.hosts
            || self.atlas.nodes.all.iter().any(|node| spare(node) && self.could_repair_to(node))
    }

    fn zones_of(&self, homes: &[Slot]) -> usize {
        let zone = |at: usize| self.node(homes[at]).zone;
        (0..homes.len()).filter(|&at| (0..at).all(|earlier| zone(earlier) != zone(at))).count()
    }

    pub(super) fn repair(&mut self, mut flawed: Vec<(Flaw, RangeId)>) {
        flawed.retain(|&(_, id)| self.range(id).is_free());
        flawed.sort_by_key(|&(flaw, id)| {
            // A slow node is relieved soonest by losing the most load for the bytes copied.
            let Sum { load, bytes, .. } = self.range(id).size();
            let heat = (load << 20) / bytes.max(1);
            let relief = if flaw.kind == Kind::Outpaced { heat } else { 0 };
            // A hot range can't move off an overloaded node until it is repaired.
            let urgency = (id == RangeId::SYSTEM, if flaw.kind == Kind::Short { heat } else { 0 });
            (flaw.kind != Kind::Short, Reverse(relief), flaw.sound, flaw.kind, Reverse(urgency))
        });
        let mut vain = 0;
        for (Flaw { kind, remove, fill, .. }, id) in flawed {
            if kind == Kind::Surplus {
                self.order_move(id, None, remove);
                continue;
            }
            let range = self.range(id);
            // The orders so far may have relieved it enough.
            if kind == Kind::Outpaced && remove.is_some_and(|from| !self.is_outpaced(range, self.node(from))) {
                continue;
            }
            let haste = match kind {
                Kind::Short => Haste::Urgent,
                Kind::Outpaced => Haste::Brisk,
                _ => Haste::Patient,
            };
            if vain >= VAIN_SEARCHES && fill.is_none() {
                continue;
            }
            if haste == Haste::Patient && self.agenda.precedence.is_repairing(self.now) {
                continue;
            }
            let stayers = self.stayers(range, remove);
            let clashes = |node: &Node| zone_clashes(&stayers, node);
            let helps = |_, node: &Node| match kind {
                Kind::SharedZone => clashes(node) == 0,
                Kind::Outpaced => remove.is_some_and(|from| clashes(node) <= clashes(self.node(from))),
                _ => true,
            };
            let Some(to) = fill.or_else(|| self.best_target(range, remove, haste, helps)) else {
                let is_spare = |node: &Node| stayers.iter().all(|stayer| stayer.host != node.host);
                if kind == Kind::Short && self.atlas.nodes.all.iter().any(|it| is_spare(it) && self.could_repair_to(it))
                {
                    self.agenda.no_room_until = self.now + NO_ROOM_LASTS;
                }
                vain += 1;
                continue;
            };
            let (can_send, can_receive) = (self.can_send(range, haste), self.can_receive(self.node(to), range, haste));
            match haste {
                Haste::Urgent => self.agenda.precedence.on_repair(self.now),
                _ => self.agenda.precedence.on_evacuation(self.now),
            }
            match (can_send, can_receive) {
                (true, true) if fill.is_some() => self.order_fill(id, to),
                (true, true) => self.order_move(id, Some(to), remove),
                (true, false) => vain += usize::from(fill.is_none()),
                // What copies nothing can still be ordered.
                (false, _) => vain = VAIN_SEARCHES,
            }
        }
    }
}
