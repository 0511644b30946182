//! What a range's leader may add to its members' disks and indexes. Every member applies each entry, so the fullest one counts.
//!
//! A follower that is sent too much all the same protects itself, in `replicas/intake.rs`.

use super::Env;
use oncekv_storage::{Claim, Cost, Room};
use oncekv_types::{Descriptor, NodeId, REPLICAS, RangeId};
use oncekv_wire::{ShortIndex, Vitals};

/// What a receipt takes beyond its key and its idempotency key.
pub const RECEIPT_BYTES: usize = 64;
/// Leaders don't know what the others are sending a node. So each takes only this part of its room, until it reports again.
const LEADERS: u64 = REPLICAS as u64;
/// Several times what the largest entry can cost.
const PLENTY_BYTES: u64 = 512 << 20;

impl Env {
    /// Has this node's answers to pings say how its index stands now.
    pub fn publish_index_room(&mut self) {
        self.peers.set_growth_room(self.store.growth_prospects()[0]);
        self.peers.set_index_room(self.short_index(), self.store.row_prospects()[1], self.store.room_level());
    }

    fn short_index(&self) -> Option<ShortIndex> {
        self.store.index_is_short().then(|| ShortIndex {
            awaits_merge: self.store.index_awaits_merge(),
            is_passing: (!self.store.index_stays_short()).then_some(true),
        })
    }

    /// A follower that lacks a drive may be full for that reason alone. Like one that is down it sets no limit, if the others make a majority.
    fn limiting_voters(&self, range: &Descriptor) -> impl Iterator<Item = NodeId> {
        let lacks_drive = |node| node != self.id && self.peers.lacks_drive(node);
        let is_needed = move || !range.has_quorum(|node| self.peers.vitals(node).is_some() && !lacks_drive(node));
        range.voters().filter(move |&node| !lacks_drive(node) || is_needed())
    }

    fn short_indexes_in(&self, range: &Descriptor) -> impl Iterator<Item = ShortIndex> {
        self.limiting_voters(range).filter_map(|node| match node == self.id {
            true => self.short_index(),
            // One whose disk has stalled may never end its merge.
            false => self.peers.vitals(node).filter(|vitals| !vitals.stalled)?.short_index,
        })
    }

    /// The worst among the voters that are up, if any is short of room.
    pub fn short_index_in(&self, range: &Descriptor) -> Option<ShortIndex> {
        self.short_indexes_in(range).max_by_key(|short| short.awaits_merge)
    }

    /// Whether one of them needs the room of tombstones, since nothing else will give it any.
    pub fn has_full_index_in(&self, range: &Descriptor) -> bool {
        self.short_indexes_in(range).any(|short| short.is_passing.is_none())
    }

    /// What this leader may still send the node, by its last report. A node that is down or stalled sets no limit.
    fn row_share_at(&self, node: NodeId) -> u64 {
        let room_bytes = self.peers.vitals(node).filter(|vitals| !vitals.stalled).and_then(|it| it.row_room_bytes);
        room_bytes.map_or(u64::MAX, |bytes| (bytes / LEADERS).saturating_sub(self.peers.unreported(node).row_bytes))
    }

    /// What an entry may cost, if it is to be proposed at once.
    pub fn spare_row_bytes(&self, range: &Descriptor) -> u64 {
        self.limiting_voters(range).map(|node| self.row_share_at(node)).fold(self.store.spare_row_bytes(), u64::min)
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

    /// A large disk that takes no more puts still has plenty of room for rows, but not for these.
    pub fn has_plenty_for_markers(&self, range: &Descriptor) -> bool {
        self.spare_growth_bytes(range) >= PLENTY_BYTES
    }

    pub fn has_plenty_of_room(&self, range: &Descriptor) -> bool {
        self.spare_row_bytes(range) >= PLENTY_BYTES
    }

    /// What an entry that only removes rows may cost however little room there is, so that they can always be removed.
    pub fn least_step_bytes(&self) -> u64 {
        self.settings.storage.least_journal_bytes / 8
    }

    /// The report whose room counts. A peer that was nearly full keeps that limit through a brief absence, or it could not
    /// catch up. Any other that is down sets none, since the majority must go on.
    fn limiting_report(&self, node: NodeId) -> Option<&Vitals> {
        self.peers.vitals(node).or_else(|| {
            self.peers.recent_vitals(node).filter(|vitals| vitals.spare_bytes < self.store.used_bytes() / 4)
        })
    }

    /// The peer's room for puts.
    fn reported_spare_bytes(&self, node: NodeId) -> Option<u64> {
        self.limiting_report(node).map(|vitals| vitals.spare_bytes)
    }

    /// See [`oncekv_storage::Store::growth_prospects`]. This node's own stand for those of a peer that is about as full.
    fn growth_prospects_at(&self, range: &Descriptor, node: NodeId) -> Option<[u64; 2]> {
        let is_fuller = |one, other| one + self.settings.storage.least_journal_bytes < other;
        let (own_bytes, unreported) = (self.store.spare_bytes(), self.peers.unreported(node));
        let lost_bytes = unreported.lost_bytes(self.store.room_level());
        let by_others_bytes = (LEADERS - 1) * unreported.sent_bytes().min(lost_bytes);
        if node == self.id {
            let [at_best, left] = self.store.growth_prospects();
            let is_fullest = self
                .limiting_voters(range)
                .filter_map(|it| self.reported_spare_bytes(it))
                .any(|it| is_fuller(own_bytes, it));
            return Some([at_best, left.saturating_sub(if is_fullest { by_others_bytes } else { 0 })]);
        }
        let report = self.limiting_report(node).filter(|it| is_fuller(it.spare_bytes, own_bytes))?;
        let bytes = report.growth_room_bytes.unwrap_or(report.spare_bytes);
        Some([bytes, bytes.saturating_sub(unreported.lacking_bytes + lost_bytes + by_others_bytes)])
    }

    /// What markers may take without room, for each length of life. Expiry may be all that can free a full cluster.
    fn most_advanced_bytes(&self) -> u64 {
        self.settings.storage.log_reserve_bytes / 8 / LEADERS
    }

    /// What the markers of one step of a prefix delete should keep to.
    pub fn spare_growth_bytes(&self, range: &Descriptor) -> u64 {
        let least =
            self.limiting_voters(range).filter_map(|node| Some(self.growth_prospects_at(range, node)?[0])).min();
        least.unwrap_or(0).max(self.most_advanced_bytes())
    }

    fn room_for_growth(&self, range: &Descriptor, bytes: u64) -> Room {
        let at = |node| match self.growth_prospects_at(range, node) {
            Some([at_best, _]) if bytes > at_best && !self.store.is_merging_for_room() => Room::Never,
            Some([_, left]) if bytes > left => Room::Soon,
            _ => Room::Now,
        };
        self.limiting_voters(range).filter(|_| bytes > 0).map(at).max().unwrap_or(Room::Now)
    }

    /// Whether each voter that is up has room for one more blob, be it stored or borrowed. `admitted_bytes` are of blobs that
    /// this node has yet to append.
    pub fn room_for_blob(&self, range: &Descriptor, bytes: u64, admitted_bytes: u64) -> Room {
        let own_bytes = self.store.spare_bytes().saturating_sub(admitted_bytes);
        let level = self.store.room_level() - admitted_bytes as i64;
        let spare = |node| if node == self.id { Some(own_bytes) } else { self.reported_spare_bytes(node) };
        let at = |node| {
            let (Some(spare_bytes), unreported) = (spare(node), self.peers.unreported(node)) else { return Room::Now };
            let lost_bytes = unreported.lost_bytes(level);
            let (reported_bytes, others_bytes) = match node == self.id {
                true => (own_bytes + lost_bytes, self.limiting_voters(range).filter_map(spare).fold(0, u64::max)),
                false => (
                    spare_bytes.saturating_sub(unreported.lacking_bytes),
                    own_bytes.saturating_add_signed(unreported.lost_since_report(level)),
                ),
            };
            // Roomier nodes commit what it can't store, and no leader sees what the others have on its way to it.
            let is_fuller = reported_bytes + self.settings.storage.log_reserve_bytes / 8 < others_bytes;
            let by_all_bytes = if is_fuller { LEADERS * unreported.sent_bytes().min(lost_bytes) } else { 0 };
            match () {
                () if spare_bytes <= bytes => Room::Never,
                () if reported_bytes <= bytes + lost_bytes.max(by_all_bytes) => Room::Soon,
                () => Room::Now,
            }
        };
        self.limiting_voters(range).map(at).max().unwrap_or(Room::Now)
    }

    /// Whether to propose an entry. With [`Room::Now`], [`Env::promise`] must come before it is.
    pub fn room_for(&mut self, range: &Descriptor, cost: &Cost) -> Room {
        let &Cost { row_bytes, growth_bytes, growth_life, borrowed_bytes, lasts, .. } = cost;
        if range.id == RangeId::SYSTEM || row_bytes == 0 {
            return Room::Now;
        }
        let promised_bytes = self.store.ledger().promised_to(range.id).row_bytes;
        let mut must_wait = false;
        for (node, vitals) in self.limiting_voters(range).filter_map(|node| Some((node, self.peers.vitals(node)?))) {
            let (unreported, is_own) = (self.peers.unreported(node), node == self.id);
            // Its report says nothing of the entries that it has not taken.
            let has_backlog = !is_own && !vitals.stalled && vitals.row_room_bytes.is_some_and(|it| it < promised_bytes);
            let fits = row_bytes <= self.row_share_at(node) && !has_backlog;
            let awaits_merge = vitals.short_index.is_some_and(|short| short.awaits_merge);
            must_wait |= !fits && (lasts || awaits_merge || unreported.row_bytes > self.least_step_bytes());
        }
        let may_advance = |life| self.store.ledger().advanced_bytes(life) + growth_bytes <= self.most_advanced_bytes();
        let for_growth = match self.room_for_growth(range, growth_bytes) {
            Room::Never if growth_life.is_some_and(may_advance) => Room::Now,
            room => room,
        };
        if for_growth == Room::Soon {
            self.store.0.settle_growth();
        }
        let for_blobs = if borrowed_bytes > 0 { self.room_for_blob(range, borrowed_bytes, 0) } else { Room::Now };
        match for_growth.max(for_blobs) {
            _ if lasts && row_bytes > self.store.row_prospects()[0] / LEADERS => Room::Never,
            room @ (Room::Soon | Room::Never) => room,
            Room::Now if must_wait => Room::Soon,
            Room::Now => self.store.0.room_for_rows(row_bytes, if lasts { Claim::Growth } else { Claim::Removal }),
        }
    }

    /// For an entry that this node proposes in this turn.
    pub fn promise(&mut self, range: &Descriptor, cost: Cost) {
        if let Some(life) = cost.growth_life
            && self.room_for_growth(range, cost.growth_bytes) == Room::Never
        {
            self.store.0.advance(cost.growth_bytes, life);
        }
        let item_bytes: u64 = cost.items.iter().map(|(_, size)| size.row_bytes + size.disk_bytes).sum();
        let lasting_bytes = item_bytes + cost.borrowed_bytes + cost.growth_bytes;
        range.voters().for_each(|node| self.peers.note_sent(node, cost.row_bytes, lasting_bytes));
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
