//! Chooses the node that gets a new replica, and paces the copies.
//!
//! No choice puts two replicas on a host, or one on a node that is unfit, short of room, or out of the leader's reach.

use super::Planner;
use crate::{
    node::{Node, Slot, Sum},
    range::Range,
};
use oncekv_service::MOVE_SPARE_PARTS;
use oncekv_types::{BLOCK_BYTES, REPLICAS, RangeId};

/// A search looks at the peers of the members that stay, and at this many other nodes.
const STRANGERS: usize = 128;
const BRISK_COPIES: u64 = 4;
/// A wider repair makes so many new pairs of peers that much of its data would have to move again.
const MOST_RECEIVERS: usize = 40;
/// So that a leader reads no faster for a repair than this many nodes write.
const MOST_RECEIVERS_OF_ONE_SENDER: u64 = 4;
/// How many small copies may take the place of one.
const SMALL_COPIES: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Haste {
    /// The range is short of a replica. It takes any node that is free, and has room.
    Urgent,
    /// The range is leaving a node whose load holds up the whole cluster, and grows until it has left.
    Brisk,
    /// The range waits for the right node.
    Patient,
}

/// Less is better, field by field.
#[derive(PartialEq, PartialOrd)]
struct Rank {
    /// It can't reach a member that stays.
    apart: bool,
    zone_clashes: usize,
    slow: bool,
    /// What a patient copy would rather wait than accept.
    overfills: bool,
    awaited_peers: usize,
    busy: bool,
    /// Each node copies at its own pace, so a repair is quickest over many, and least felt on the idler ones.
    rivals: u64,
    loaded: bool,
    surplus_peers: usize,
    stand_ins: u64,
    strain: f64,
}

/// How many of the members that stay are in the node's zone.
pub(super) fn zone_clashes(stayers: &[&Node], node: &Node) -> usize {
    stayers.iter().filter(|stayer| stayer.zone == node.zone).count()
}

impl Planner<'_> {
    /// Whether a node with these copies under way may start another.
    fn has_slot(&self, copies: Sum, range: &Range, haste: Haste, repair_copies: u64) -> bool {
        let limit = match haste {
            // Cold ranges keep every node's slots taken for as long as the repair lasts.
            Haste::Urgent if self.overloads_a_member(range) => repair_copies + BRISK_COPIES,
            Haste::Urgent => repair_copies,
            Haste::Brisk => BRISK_COPIES,
            Haste::Patient => 1,
        };
        let small = copies.bytes + range.tally.stored_bytes <= limit * self.settings.small_copies_bytes;
        copies.count < limit * if small { SMALL_COPIES } else { 1 }
    }

    pub(super) fn can_send(&self, range: &Range, haste: Haste) -> bool {
        self.has_slot(self.node(self.leader).sending, range, haste, self.repair_sends())
    }

    /// How many nodes share the repair of one.
    fn repair_receivers(&self) -> u64 {
        (self.outlook.nodes / if self.outlook.zones == REPLICAS { REPLICAS } else { 1 }).clamp(1, MOST_RECEIVERS) as u64
    }

    /// The leader's part of all the copies that one zone can receive. A dead node has fewer peers than its zone has nodes, and some lead
    /// far more of its ranges than others. This way all end together.
    fn repair_sends(&self) -> u64 {
        let (each, nodes) = (self.settings.repair_copies, &self.atlas.nodes);
        let part = self.node(self.leader).owed_bytes as f64 / nodes.lacking_bytes.max(1) as f64;
        (((each * self.repair_receivers()) as f64 * part).ceil() as u64)
            .clamp(each, each * MOST_RECEIVERS_OF_ONE_SENDER)
    }

    pub(super) fn can_receive(&self, node: &Node, range: &Range, haste: Haste) -> bool {
        self.has_slot(node.receiving, range, haste, self.settings.repair_copies)
            && (haste == Haste::Urgent || node.pace.takes_a_copy(self.now, node.receiving.count))
    }

    pub(super) fn could_hold(&self, node: &Node, range: &Range, haste: Haste) -> bool {
        let disk = &node.metrics.disk;
        let (spare_bytes, able) = if haste == Haste::Urgent {
            let members = range.footprint.homes.iter().map(|&home| self.node(home));
            let fellows =
                members.filter(|it| it.is_up(self.now, self.settings) && !range.route.range.is_stand_in(it.id));
            // A range that is short of members, as after `recover`, gets back what the cluster has had room for.
            let spare_bytes = match range.id() == RangeId::SYSTEM || range.footprint.homes.len() < REPLICAS {
                true => disk.least_spare_bytes(),
                false => disk.repair_spare_bytes(fellows.map(|fellow| &fellow.metrics.disk)),
            };
            // A copy goes into new files, beside the free blocks of the old ones. Only a zone's are enough to fill a disk that way.
            let is_for_zone = range.footprint.homes.iter().any(|&home| self.node(home).is_zone_given_up);
            let in_files_bytes = (disk.used_bytes + disk.available_bytes).saturating_sub(disk.capacity_bytes);
            // The log needs some of them, however few it has just now.
            let in_files_bytes = in_files_bytes.max(disk.least_spare_bytes());
            let unusable_bytes = if is_for_zone && range.id() != RangeId::SYSTEM { in_files_bytes } else { 0 };
            (spare_bytes + unusable_bytes, self.could_repair_to(node))
        } else {
            // It would never say that its copy is whole.
            let is_fit = node.is_fit(self.now, self.settings) && !disk.has_unlisted_values();
            (disk.capacity_bytes / MOVE_SPARE_PARTS, node.recovered && is_fit)
        };
        // Values are padded to whole blocks. A node that this would fill would only have to shed the range again.
        let padding_bytes =
            if haste == Haste::Urgent { 0 } else { (range.tally.keys * BLOCK_BYTES).min(range.tally.stored_bytes) };
        // Room is kept for what its stand-ins lack. Among those, the first to be filled gets it.
        let bytes = match range.route.range.is_stand_in(node.id) {
            // It has the values that were written since it came.
            true => {
                let mean_bytes = range.tally.stored_bytes.div_ceil(range.tally.keys.max(1));
                range.tally.stored_bytes.min(disk.missing_values.saturating_mul(mean_bytes))
            }
            false => range.tally.stored_bytes + node.waiting.bytes,
        };
        able && node.has_room(bytes + padding_bytes, spare_bytes)
    }

    /// The one that is `leaving` matters only if it leads, and so would send the copy.
    pub(super) fn reaches_members(&self, node: &Node, range: &Range, leaving: Option<Slot>) -> bool {
        let mut needed = range.footprint.homes.iter().filter(|&&home| Some(home) != leaving || home == self.leader);
        needed.all(|&home| !node.is_apart_from(self.node(home)))
    }

    /// Room apart. A node that is being drained takes nothing, since its operator may stop it at any moment.
    pub(super) fn could_repair_to(&self, node: &Node) -> bool {
        node.is_working(self.now, self.settings) && !node.draining && !node.is_apart_from(self.node(self.leader))
    }

    /// The range's homes, but for `from`, and for those that stand-ins have come for.
    pub(super) fn stayers(&self, range: &Range, from: Option<Slot>) -> Vec<&Node> {
        let descriptor = &range.route.range;
        let stays = |node: &&Node| !descriptor.has_stand_in() || descriptor.suspended().all(|it| it != node.id);
        range
            .footprint
            .homes
            .iter()
            .filter(|&&slot| Some(slot) != from)
            .map(|&slot| self.node(slot))
            .filter(stays)
            .collect()
    }

    /// How many pairs of nodes would share a range for the first time, though one of them has peers enough.
    pub(super) fn surplus_peers(&self, stayers: &[&Node], to: Slot) -> usize {
        let is_sated = |node: &Node| node.peers.len() >= self.settings.peers;
        stayers
            .iter()
            .filter(|node| (is_sated(node) || is_sated(self.node(to))) && !node.peers.contains_key(&to))
            .count()
    }

    /// The best of the nodes that `suits` accepts, to replace `from`. It may be too busy to take the copy now.
    pub(super) fn best_target(
        &self,
        range: &Range,
        from: Option<Slot>,
        haste: Haste,
        suits: impl Fn(Slot, &Node) -> bool,
    ) -> Option<Slot> {
        let stayers = self.stayers(range, from);
        let (patient, urgent) = (haste == Haste::Patient, haste == Haste::Urgent);
        let is_repairing = self.agenda.precedence.is_repairing(self.now);
        // A stand-in's node is chosen long before its copy. Any will do that gets no more than an even part.
        let stands_in = urgent && from.is_some() && range.id() != RangeId::SYSTEM;
        let even_part_bytes = self.atlas.nodes.lacking_bytes / self.repair_receivers();
        let mut best: Option<(Rank, Slot)> = None;
        let count = self.atlas.nodes.all.len();
        let peers = stayers.iter().filter(|_| count > STRANGERS).flat_map(|stayer| stayer.peers.keys().copied());
        let first = self.turn().wrapping_add(range.id().0 as usize) % count;
        for slot in peers.chain((first..count).chain(0..first).take(STRANGERS)) {
            let node = self.node(slot);
            let allowed = suits(slot, node)
                && Some(slot) != from
                && stayers.iter().all(|stayer| stayer.host != node.host)
                && self.could_hold(node, range, haste)
                && (urgent || self.reaches_members(node, range, from));
            if !allowed {
                continue;
            }
            let surplus_peers = self.surplus_peers(&stayers, slot);
            let rank = Rank {
                apart: stayers.iter().any(|stayer| stayer.is_apart_from(node)),
                zone_clashes: zone_clashes(&stayers, node),
                slow: !patient && node.pace.is_slow(),
                overfills: patient && node.excess_bytes() > 0.0,
                awaited_peers: if patient { surplus_peers } else { 0 },
                busy: !stands_in
                    && (!self.can_receive(node, range, haste) || (urgent && self.now < node.hurried_until)),
                rivals: match stands_in {
                    true => (node.receiving.bytes + node.waiting.bytes + range.tally.stored_bytes)
                        .saturating_sub(even_part_bytes),
                    false if urgent || (is_repairing && !patient) => node.receiving.count + node.waiting.count,
                    false => 0,
                },
                loaded: urgent && !stands_in && self.outlook.heavy && node.excess_load() > 0.0,
                surplus_peers,
                stand_ins: if stands_in { node.receiving.count + node.waiting.count } else { 0 },
                strain: self.strain(node, range),
            };
            if best.as_ref().is_none_or(|(best, _)| rank < *best) {
                best = Some((rank, slot));
            }
        }
        best.map(|(_, slot)| slot)
    }
}
