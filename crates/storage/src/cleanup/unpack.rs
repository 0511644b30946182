//! Finds the live blobs that share a block with dead bytes. No live block is ever written, so those bytes can be erased
//! only once these blobs have moved. It all runs off the loop.

use super::search::{disk_bytes, tenant};
use crate::{
    Result,
    index::{Live, View},
    model::{BLOCK, Extent, Located},
};
use std::collections::{BTreeMap, VecDeque};

/// `live` are all those of one segment.
pub fn beside_dead_bytes(live: Vec<Live>) -> VecDeque<Live> {
    let mut filled = BTreeMap::<u32, u32>::new();
    for (block, bytes) in live.iter().flat_map(|(extent, _)| partial_blocks(*extent)) {
        *filled.entry(block).or_default() += bytes;
    }
    live.into_iter().filter(|(extent, _)| partial_blocks(*extent).any(|(block, _)| filled[&block] < BLOCK)).collect()
}

/// Each block that the extent has only a part of, and the size of that part.
fn partial_blocks(extent: Extent) -> impl Iterator<Item = (u32, u32)> {
    let (first, last) = (extent.offset_bytes / BLOCK, (extent.end_bytes() - 1) / BLOCK);
    let part = move |block: u32| extent.end_bytes().min((block + 1) * BLOCK) - extent.offset_bytes.max(block * BLOCK);
    let ends = [first].into_iter().chain((last > first).then_some(last));
    ends.map(move |block| (block, part(block))).filter(|&(_, bytes)| bytes < BLOCK)
}

/// The next blobs to move, up to about `limit_bytes`. An extent leaves the list only once it is seen to be dead.
pub fn next_blobs(view: &View, left: &mut VecDeque<Live>, limit_bytes: u64) -> Result<Vec<Located>> {
    let (mut blobs, mut bytes) = (Vec::new(), 0);
    for _ in 0..left.len() {
        let Some((extent, key)) = left.pop_front_if(|_| bytes < limit_bytes) else { break };
        let Some(blob) = tenant(view, extent, &key)? else { continue };
        left.push_back((extent, key));
        if !blob.slot.damaged {
            bytes += disk_bytes([&blob]);
            blobs.push(blob);
        }
    }
    Ok(blobs)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{SegmentId, SegmentKind};
    use oncekv_types::Key;

    #[test]
    fn only_those_that_share_a_block_with_dead_bytes_move() {
        let moved = |bounds: &[(u32, u32)]| {
            let segment = SegmentId { number: 1, kind: SegmentKind::Log };
            let live = bounds.iter().map(|&(start, end)| (Extent::between(segment, start, end), Key::default()));
            Vec::from_iter(beside_dead_bytes(live.collect()).into_iter().map(|(extent, _)| extent.offset_bytes))
        };
        assert_eq!(moved(&[(0, 1500), (1500, 4096), (8192, 13000), (13000, 16384)]), []);
        assert_eq!(moved(&[(0, 1200), (1200, 2400), (4096, 8192)]), [0, 1200]);
        assert_eq!(moved(&[(1500, 6000), (6000, 8192)]), [1500]);
    }
}
