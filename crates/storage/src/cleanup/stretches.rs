//! Chooses which of a segment's live extents are worth moving. A *stretch* is all that lies between two holes.

use crate::{
    budget::Joining,
    index::Live,
    model::{BLOCK, total_bytes},
};

/// A disk gives about this many bytes for an operation, so a longer stretch is not worth moving to save one.
pub const LONGEST_BYTES: u64 = 8 * BLOCK as u64;

/// The shortest stretches, as far as `joining` says, and whatever keeps blocks that are mostly dead. `live` and the
/// result are in the segment's order.
pub fn worth_moving(live: &[Live], segment_bytes: u32, joining: Joining) -> Vec<Live> {
    let mut stretches = Vec::from_iter(live.chunk_by(|a, b| a.0.blocks().end_bytes() >= b.0.blocks().offset_bytes));
    let hole_bytes = u64::from(segment_bytes).saturating_sub(stretches.iter().copied().map(block_bytes).sum());
    stretches.sort_by_cached_key(|stretch| live_bytes(stretch));

    // Each stretch that moves makes one hole of two.
    let (mut holes, mut allowed_bytes) = (stretches.len() as u64, (hole_bytes as f64 * joining.moved_part) as u64);
    let mut moves = Vec::new();
    for stretch in stretches {
        let are_short = hole_bytes < holes * u64::from(joining.hole_bytes);
        if are_short && live_bytes(stretch) <= allowed_bytes.min(LONGEST_BYTES) {
            (holes, allowed_bytes) = (holes - 1, allowed_bytes - live_bytes(stretch));
            moves.extend_from_slice(stretch);
        } else {
            let sharing = stretch.chunk_by(|a, b| a.0.blocks().end_bytes() > b.0.blocks().offset_bytes);
            moves.extend(sharing.filter(|extents| 2 * live_bytes(extents) <= block_bytes(extents)).flatten().cloned());
        }
    }
    moves.sort_unstable_by_key(|(extent, _)| *extent);
    moves
}

fn live_bytes(extents: &[Live]) -> u64 {
    total_bytes(extents.iter().map(|(extent, _)| extent))
}

fn block_bytes(extents: &[Live]) -> u64 {
    (extents[extents.len() - 1].0.blocks().end_bytes() - extents[0].0.blocks().offset_bytes).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        disk::{SegmentId, SegmentKind},
        model::Extent,
    };
    use oncekv_types::Key;

    /// In the picture, a letter is a live block, a digit one with that many live KiB, and a dot is a free one.
    fn moved(picture: &str, hole_blocks: u32, moved_part: f64) -> String {
        let id = SegmentId { number: 1, kind: SegmentKind::Log };
        let live = (0..).zip(picture.chars()).filter(|&(_, block)| block != '.').map(|(at, block)| {
            let len_bytes = block.to_digit(10).map_or(BLOCK, |kib| kib << 10);
            (Extent::between(id, at * BLOCK, at * BLOCK + len_bytes), Key::from_raw(&[block as u8]))
        });
        let joining = Joining { hole_bytes: hole_blocks * BLOCK, moved_part };
        let moves = worth_moving(&Vec::from_iter(live), picture.len() as u32 * BLOCK, joining);
        moves.iter().map(|(_, key)| char::from(key.raw()[0])).collect()
    }

    #[test]
    fn the_shortest_stretches_move_until_holes_are_long_enough_or_it_costs_too_much() {
        let picture = "..aaa..b..cc..ddddddddd";
        assert_eq!(moved(picture, 2, 9.0), "");
        assert_eq!(moved(picture, 3, 9.0), "bcc");
        assert_eq!(moved(picture, 99, 0.2), "b");
        assert_eq!(moved(picture, 99, 9.0), "aaabcc");
    }

    #[test]
    fn what_keeps_a_mostly_dead_block_moves_even_from_a_long_stretch() {
        assert_eq!(moved("aaaa1aaa3aa2", 0, 0.0), "12");
    }
}
