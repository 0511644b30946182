//! What a range's leader may add to its members' indexes. Every member applies each entry, so the fullest one counts.
//!
//! A follower that is sent too much all the same protects itself, in `shipping/inbox.rs`.

use super::Env;
use oncekv_types::Descriptor;
use oncekv_wire::ShortIndex;

/// What a receipt takes beyond its key and its idempotency key.
pub const RECEIPT_BYTES: usize = 64;

impl Env {
    /// Has this node's answers to pings say how its index stands now.
    pub fn publish_index_room(&mut self) {
        self.peers.set_short_index(self.short_index());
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

    /// Whether to propose an entry now that rewrites or removes so many rows. If not, ask again after a tick.
    pub fn allows_step(&mut self, range: &Descriptor, rows: usize) -> bool {
        self.short_index_in(range).is_none_or(|short| !short.awaits_merge) && self.store.allows_step(rows)
    }

    /// Whether a short index takes one more receipt, with names of this length, for which no other row goes.
    pub fn allows_lone_receipt(&mut self, name_bytes: usize) -> bool {
        self.store.0.allows_trickle((name_bytes + RECEIPT_BYTES) as u64)
    }
}
