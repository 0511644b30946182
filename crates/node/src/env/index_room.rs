//! What a range's leader may add to its members' indexes. Every member applies each entry, so the fullest one counts.
//!
//! A follower that is sent too much all the same protects itself, in `replicas/intake.rs`.

use super::Env;
use oncekv_storage::{Claim, Cost, Room};
use oncekv_types::{Descriptor, NodeId, REPLICAS, RangeId};
use oncekv_wire::ShortIndex;

/// What a receipt takes beyond its key and its idempotency key.
pub const RECEIPT_BYTES: usize = 64;
/// Leaders don't know what the others are sending a node. So each takes only this part of its room, until it reports again.
const LEADERS: u64 = REPLICAS as u64;
/// Several times what the largest entry can cost.
const PLENTY_BYTES: u64 = 512 << 20;

impl Env {
    /// Has this node's answers to pings say how its index stands now.
    pub fn publish_index_room(&mut self) {
        self.peers.set_index_room(self.short_index(), self.store.row_prospects()[1]);
    }

    fn short_index(&self) -> Option<ShortIndex> {
        self.store.index_is_short().then(|| ShortIndex { awaits_merge: self.store.index_awaits_merge() })
    }

    /// The worst among the voters that are up, if any is short of room.
    pub fn short_index_in(&self, range: &Descriptor) -> Option<ShortIndex> {
        let of = |node| match node == self.id {
            true => self.short_index(),
            // One whose disk has stalled may never end its merge.
            false => self.peers.vitals(node).filter(|vitals| !vitals.stalled)?.short_index,
        };
        range.voters().filter_map(of).max_by_key(|short| short.awaits_merge)
    }

    /// What this leader may still send the node, by its last report. A node that is down or stalled sets no limit.
    fn row_share_at(&self, node: NodeId) -> u64 {
        let room_bytes = self.peers.vitals(node).filter(|vitals| !vitals.stalled).and_then(|it| it.row_room_bytes);
        room_bytes.map_or(u64::MAX, |bytes| (bytes / LEADERS).saturating_sub(self.peers.unreported(node).row_bytes))
    }

    /// What an entry may cost, if it is to be proposed at once.
    pub fn spare_row_bytes(&self, range: &Descriptor) -> u64 {
        range.voters().map(|node| self.row_share_at(node)).fold(self.store.spare_row_bytes(), u64::min)
    }

    /// Whether a batch that holds so much of the node's index can end. Its own sections would otherwise wait for each other.
    pub fn may_hold_at(&self, node: NodeId, row_bytes: u64) -> bool {
        let room_bytes = match node == self.id {
            true => Some(self.store.row_prospects()[0]),
            // It has probably been promised what this node has.
            false => self.peers.vitals(node).filter(|it| !it.stalled).and_then(|vitals| {
                Some(vitals.row_room_bytes? + self.store.row_prospects()[0] - self.store.row_prospects()[1])
            }),
        };
        room_bytes.is_none_or(|bytes| row_bytes <= bytes / LEADERS)
    }

    pub fn has_plenty_of_room(&self, range: &Descriptor) -> bool {
        self.spare_row_bytes(range) >= PLENTY_BYTES
    }

    /// What an entry that only removes rows may cost however little room there is, so that they can always be removed.
    pub fn least_step_bytes(&self) -> u64 {
        self.settings.storage.least_journal_bytes / 8
    }

    /// Whether to propose an entry. With [`Room::Now`], [`Env::promise`] must come before it is.
    pub fn room_for(&mut self, range: &Descriptor, cost: &Cost) -> Room {
        let &Cost { row_bytes, growth_bytes, borrowed_bytes, lasts, .. } = cost;
        if range.id == RangeId::SYSTEM || row_bytes == 0 {
            return Room::Now;
        }
        let promised_bytes = self.store.ledger().promised_to(range.id).row_bytes;
        let mut must_wait = false;
        for (node, vitals) in range.voters().filter_map(|node| Some((node, self.peers.vitals(node)?))) {
            let (unreported, is_own) = (self.peers.unreported(node), node == self.id);
            // This node's own room for growth says nothing of a much fuller one's.
            let is_fuller =
                || vitals.spare_bytes + self.settings.storage.least_journal_bytes < self.store.spare_bytes();
            let taken_bytes = borrowed_bytes + if growth_bytes > 0 && is_fuller() { growth_bytes } else { 0 };
            if taken_bytes > 0 {
                let spare_bytes = if is_own { self.store.spare_bytes() } else { vitals.spare_bytes };
                if spare_bytes <= taken_bytes {
                    return Room::Never;
                }
                must_wait |= !is_own && spare_bytes <= taken_bytes + unreported.borrowed_bytes();
            }
            // Its report says nothing of the entries that it has not taken.
            let has_backlog = !is_own && !vitals.stalled && vitals.row_room_bytes.is_some_and(|it| it < promised_bytes);
            let fits = row_bytes <= self.row_share_at(node) && !has_backlog;
            let awaits_merge = vitals.short_index.is_some_and(|short| short.awaits_merge);
            must_wait |= !fits && (lasts || awaits_merge || unreported.row_bytes > self.least_step_bytes());
        }
        match self.store.0.room_for_growth(growth_bytes) {
            _ if lasts && row_bytes > self.store.row_prospects()[0] / LEADERS => Room::Never,
            room @ (Room::Soon | Room::Never) => room,
            Room::Now if must_wait => Room::Soon,
            Room::Now => self.store.0.room_for_rows(row_bytes, if lasts { Claim::Growth } else { Claim::Removal }),
        }
    }

    /// For an entry that this node proposes in this turn.
    pub fn promise(&mut self, range: &Descriptor, cost: Cost) {
        range
            .voters()
            .for_each(|node| self.peers.note_sent(node, cost.row_bytes, cost.borrowed_bytes + cost.growth_bytes));
        self.store.0.promise(range.id, cost);
    }

    /// Whether to propose an entry now that rewrites or removes so many rows. If not, ask again after a tick.
    pub fn allows_step(&mut self, range: &Descriptor, rows: usize) -> bool {
        self.short_index_in(range).is_none_or(|short| !short.awaits_merge) && self.store.allows_step(rows)
    }

    /// Whether a short index takes one more receipt, with names of this length, for which no other row goes.
    pub fn allows_lone_receipt(&mut self, name_bytes: usize) -> bool {
        self.store.0.allows_trickle((name_bytes + RECEIPT_BYTES) as u64)
    }
}
