//! The free stretches of the pool. Neighbours are joined, and the shortest that fits is taken first.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

#[derive(Default)]
pub struct Holes {
    /// By their starts.
    ends: BTreeMap<usize, usize>,
    /// Each one's length, and its start.
    by_length: BTreeSet<(usize, usize)>,
}

impl Holes {
    pub fn take(&mut self, len: usize) -> Option<Range<usize>> {
        let &(found_len, start) = self.by_length.range((len, 0)..).next()?;
        self.remove(start..start + found_len);
        if found_len > len {
            self.insert(start + len..start + found_len);
        }
        Some(start..start + len)
    }

    pub fn add(&mut self, mut freed: Range<usize>) {
        if let Some(before) = self.last_before(freed.end).filter(|before| before.end >= freed.start) {
            assert_eq!(before.end, freed.start, "{freed:?} was free already");
            freed.start = before.start;
            self.remove(before);
        }
        if let Some(&end) = self.ends.get(&freed.end) {
            self.remove(freed.end..end);
            freed.end = end;
        }
        self.insert(freed);
    }

    pub fn has(&self, stretch: &Range<usize>) -> bool {
        self.last_before(stretch.start + 1).is_some_and(|hole| hole.end >= stretch.end)
    }

    pub fn first_from(&self, from: usize) -> Option<Range<usize>> {
        self.ends.range(from..).next().map(|(&start, &end)| start..end)
    }

    fn last_before(&self, limit: usize) -> Option<Range<usize>> {
        self.ends.range(..limit).next_back().map(|(&start, &end)| start..end)
    }

    fn insert(&mut self, hole: Range<usize>) {
        self.ends.insert(hole.start, hole.end);
        self.by_length.insert((hole.len(), hole.start));
    }

    fn remove(&mut self, hole: Range<usize>) {
        self.ends.remove(&hole.start);
        self.by_length.remove(&(hole.len(), hole.start));
    }
}
