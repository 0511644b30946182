//! The free blocks of one segment.

use crate::model::{BLOCK, padded};
use std::collections::{BTreeMap, BTreeSet};

/// Runs of whole blocks, as offset and length in bytes. Neighbours are always joined.
#[derive(Clone, Default)]
pub struct Holes {
    by_offset: BTreeMap<u32, u32>,
    by_length: BTreeSet<(u32, u32)>,
    total_bytes: u32,
}

impl Holes {
    /// The blocks of a segment that `taken`, in any order, doesn't touch.
    pub fn around(mut taken: Vec<(u32, u32)>, segment_bytes: u32) -> Self {
        taken.sort_unstable();
        let (mut holes, mut next) = (Self::default(), 0);
        for (offset, len) in taken.into_iter().chain([(segment_bytes, 0)]) {
            let end = offset.min(segment_bytes) / BLOCK * BLOCK;
            if next < end {
                holes.insert(next, end - next);
            }
            next = next.max(padded(offset + len));
        }
        holes
    }

    pub fn add(&mut self, mut offset: u32, mut len: u32) {
        if let Some((&before, &length)) = self.by_offset.range(..offset + len).next_back() {
            assert!(before + length <= offset, "bytes {offset}+{len} overlap the hole {before}+{length}");
            if before + length == offset {
                (offset, len) = (before, len + self.remove(before));
            }
        }
        if self.by_offset.contains_key(&(offset + len)) {
            len += self.remove(offset + len);
        }
        self.insert(offset, len);
    }

    fn insert(&mut self, offset: u32, len: u32) {
        self.by_offset.insert(offset, len);
        self.by_length.insert((len, offset));
        self.total_bytes += len;
    }

    fn remove(&mut self, offset: u32) -> u32 {
        let len = self.by_offset.remove(&offset).expect("the hole was just looked up");
        self.by_length.remove(&(len, offset));
        self.total_bytes -= len;
        len
    }

    pub fn longest(&self) -> u32 {
        self.by_length.last().map_or(0, |&(len, _)| len)
    }

    pub fn shortest_from(&self, least_bytes: u32) -> Option<u32> {
        self.by_length.range((least_bytes, 0)..).next().map(|&(len, _)| len)
    }

    pub fn mean_bytes(&self) -> u32 {
        self.total_bytes / self.by_offset.len().max(1) as u32
    }

    pub fn total_bytes(&self) -> u32 {
        self.total_bytes
    }

    /// The front of the shortest hole that fits, or else all of the longest.
    pub fn take(&mut self, wanted: u32) -> Option<(u32, u32)> {
        let &(len, offset) = self.by_length.range((wanted, 0)..).next().or(self.by_length.last())?;
        self.remove(offset);
        if len > wanted {
            self.insert(offset + wanted, len - wanted);
        }
        Some((offset, len.min(wanted)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, u32)> + '_ {
        self.by_offset.iter().map(|(&offset, &len)| (offset, len))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn around(taken: &[(u32, u32)], blocks: u32) -> Holes {
        Holes::around(taken.iter().map(|(first, count)| (first * BLOCK, count * BLOCK)).collect(), blocks * BLOCK)
    }

    fn in_blocks(holes: impl IntoIterator<Item = (u32, u32)>) -> Vec<(u32, u32)> {
        holes.into_iter().map(|(offset, len)| (offset / BLOCK, len / BLOCK)).collect()
    }

    #[test]
    fn a_freed_run_joins_both_its_neighbours() {
        let mut holes = around(&[(8, 2), (2, 3)], 12);
        assert_eq!(in_blocks(holes.iter()), [(0, 2), (5, 3), (10, 2)]);
        holes.add(2 * BLOCK, 3 * BLOCK);
        assert_eq!((in_blocks(holes.iter()), holes.total_bytes()), (vec![(0, 8), (10, 2)], 10 * BLOCK));
    }

    #[test]
    fn a_value_takes_the_tightest_hole_or_else_the_longest() {
        let mut holes = around(&[(6, 1), (10, 1)], 13);
        let taken = [3, 9, 1, 4, 1].map(|blocks| holes.take(blocks * BLOCK));
        assert_eq!(in_blocks(taken.into_iter().flatten()), [(7, 3), (0, 6), (11, 1), (12, 1)]);
    }

    #[test]
    fn extents_past_the_end_of_a_truncated_file_free_nothing() {
        assert_eq!(in_blocks(around(&[(3, 4), (9, 2)], 5).iter()), [(0, 3)]);
    }

    #[test]
    fn a_block_with_one_live_byte_is_no_hole() {
        assert_eq!(in_blocks(Holes::around(vec![(2 * BLOCK - 1, 2)], 4 * BLOCK).iter()), [(0, 1), (3, 1)]);
    }
}
