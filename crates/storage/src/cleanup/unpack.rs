//! Finds the live blobs that share a block with dead bytes. No live block is ever written, so those bytes can be erased
//! only once these blobs have moved. It all runs off the loop.

use super::search::{disk_bytes, tenant};
use crate::{
    Result,
    disk::SegmentId,
    index::{Live, View},
    model::{BLOCK, Extent, Located},
};
use std::collections::{BTreeSet, VecDeque};

/// `live` are all those of one segment. Blobs that are packed together move together, or one would leave a copy of its end
/// in the next one's block.
fn beside_dead_bytes(mut live: Vec<Live>) -> VecDeque<Live> {
    live.sort_unstable_by_key(|(extent, _)| *extent);
    let is_whole = |bytes: u32| bytes.is_multiple_of(BLOCK);
    let packs = live.chunk_by(|(one, _), (next, _)| one.adjoins(next) && !is_whole(next.offset_bytes));
    let has_dead_bytes =
        |pack: &&[Live]| !is_whole(pack[0].0.offset_bytes) || !is_whole(pack[pack.len() - 1].0.end_bytes());
    packs.filter(has_dead_bytes).flatten().cloned().collect()
}

/// One segment's extents that have to move.
pub struct Unpacking {
    pub segment: SegmentId,
    /// `None` until the segment has been listed.
    unmoved: Option<BTreeSet<Extent>>,
    /// Each with the key that had it at the last listing.
    left: VecDeque<Live>,
}

impl Unpacking {
    pub fn new(segment: SegmentId) -> Self {
        Self { segment, unmoved: None, left: VecDeque::new() }
    }

    /// A blob that its key no longer has may have passed to another key. So only a listing shows that an extent is gone.
    pub fn needs_listing(&self) -> bool {
        self.left.is_empty()
    }

    pub fn take_listing(&mut self, live: Vec<Live>) {
        self.left = match &self.unmoved {
            Some(unmoved) => live.into_iter().filter(|(extent, _)| unmoved.contains(extent)).collect(),
            None => beside_dead_bytes(live),
        };
        self.unmoved = Some(self.left.iter().map(|(extent, _)| *extent).collect());
    }

    pub fn is_done(&self) -> bool {
        self.unmoved.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// The next blobs to move, up to about `limit_bytes`.
    pub fn next_blobs(&mut self, view: &View, limit_bytes: u64) -> Result<Vec<Located>> {
        let (mut blobs, mut bytes) = (Vec::new(), 0);
        for _ in 0..self.left.len() {
            let Some((extent, key)) = self.left.pop_front_if(|_| bytes < limit_bytes) else { break };
            let Some(blob) = tenant(view, extent, &key)? else { continue };
            self.left.push_back((extent, key));
            if !blob.slot.damaged {
                bytes += disk_bytes([&blob]);
                blobs.push(blob);
            }
        }
        Ok(blobs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::SegmentKind;
    use oncekv_types::Key;

    #[test]
    fn only_packs_that_share_a_block_with_dead_bytes_move() {
        let moved = |bounds: &[(u32, u32)]| {
            let segment = SegmentId { number: 1, kind: SegmentKind::Log };
            let live = bounds.iter().map(|&(start, end)| (Extent::between(segment, start, end), Key::default()));
            Vec::from_iter(beside_dead_bytes(live.collect()).into_iter().map(|(extent, _)| extent.offset_bytes))
        };
        assert_eq!(moved(&[(0, 1500), (1500, 4096), (8192, 13000), (13000, 16384)]), []);
        assert_eq!(moved(&[(0, 1200), (1200, 2400), (4096, 8192)]), [0, 1200]);
        assert_eq!(moved(&[(1500, 6000), (6000, 8192)]), [1500, 6000]);
    }
}
