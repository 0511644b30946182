//! The free blocks of one segment.

use std::collections::{BTreeMap, BTreeSet};

/// Runs of blocks, as first block and length. Neighbours are always joined.
#[derive(Default)]
pub struct Holes {
    by_start: BTreeMap<u32, u32>,
    by_length: BTreeSet<(u32, u32)>,
}

impl Holes {
    /// What `taken`, in any order, leaves of a segment.
    pub fn around(mut taken: Vec<(u32, u32)>, segment_blocks: u32) -> Self {
        taken.sort_unstable();
        let (mut holes, mut next) = (Self::default(), 0);
        for (start, blocks) in taken.into_iter().chain([(segment_blocks, 0)]) {
            if next < start.min(segment_blocks) {
                holes.add(next, start.min(segment_blocks) - next);
            }
            next = next.max(start + blocks);
        }
        holes
    }

    pub fn add(&mut self, mut start: u32, mut blocks: u32) {
        if let Some((&before, &length)) = self.by_start.range(..start + blocks).next_back() {
            assert!(before + length <= start, "blocks {start}+{blocks} overlap the hole {before}+{length}");
            if before + length == start {
                (start, blocks) = (before, blocks + self.remove(before));
            }
        }
        if self.by_start.contains_key(&(start + blocks)) {
            blocks += self.remove(start + blocks);
        }
        self.by_start.insert(start, blocks);
        self.by_length.insert((blocks, start));
    }

    fn remove(&mut self, start: u32) -> u32 {
        let blocks = self.by_start.remove(&start).expect("the hole was just looked up");
        self.by_length.remove(&(blocks, start));
        blocks
    }

    pub fn largest(&self) -> u32 {
        self.by_length.last().map_or(0, |&(blocks, _)| blocks)
    }

    /// The front of the smallest hole that fits, or else all of the largest.
    pub fn take(&mut self, wanted: u32) -> Option<(u32, u32)> {
        let &(blocks, start) = self.by_length.range((wanted, 0)..).next().or(self.by_length.last())?;
        self.remove(start);
        if blocks > wanted {
            self.add(start + wanted, blocks - wanted);
        }
        Some((start, blocks.min(wanted)))
    }

    #[cfg(test)]
    fn iter(&self) -> impl Iterator<Item = (u32, u32)> + '_ {
        self.by_start.iter().map(|(&start, &blocks)| (start, blocks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_freed_run_joins_both_its_neighbours() {
        let mut holes = Holes::around(vec![(8, 2), (2, 3)], 12);
        assert_eq!(holes.iter().collect::<Vec<_>>(), [(0, 2), (5, 3), (10, 2)]);
        holes.add(2, 3);
        assert_eq!(holes.iter().collect::<Vec<_>>(), [(0, 8), (10, 2)]);
    }

    #[test]
    fn a_value_takes_the_tightest_hole_or_else_the_largest() {
        let mut holes = Holes::around(vec![(6, 1), (10, 1)], 13);
        assert_eq!(holes.take(3), Some((7, 3)));
        assert_eq!(holes.take(9), Some((0, 6)));
        assert_eq!(holes.take(1), Some((11, 1)));
        assert_eq!(holes.take(4), Some((12, 1)));
        assert_eq!(holes.take(1), None);
    }

    #[test]
    fn extents_past_the_end_of_a_truncated_file_free_nothing() {
        assert_eq!(Holes::around(vec![(3, 4), (9, 2)], 5).iter().collect::<Vec<_>>(), [(0, 3)]);
    }
}
