//! Chooses blocks for new values, so that a batch takes few writes and touches few files.

use super::{Extent, Space, bytes};
use crate::{
    Result,
    disk::{Run, SegmentId},
    index::View,
};
use bytes::Bytes;
use std::cmp::Reverse;

/// A hole shorter than this is worth a write only to a value that fits in it whole.
const USEFUL_HOLE_BLOCKS: u32 = 16;

/// Values this short, on average, would spend a disk's operations before its bandwidth.
const SHARED_BELOW_BLOCKS: usize = 7;

impl Space {
    /// Blocks for values of the given lengths, which become busy. `totals().free` must cover them.
    pub fn allocate(&mut self, view: &View, lengths: &[u32]) -> Result<Vec<Vec<Extent>>> {
        let mut left: u32 = lengths.iter().sum();
        let small = (left as usize) < lengths.len() * SHARED_BELOW_BLOCKS;
        let mut places = Vec::with_capacity(lengths.len());
        while let Some(&first) = lengths.get(places.len()) {
            let from = self.choose(view, first)?;
            let (largest, rest) = (self.open[from].1.largest(), &lengths[places.len()..]);
            // All that are left go side by side if they can. Small ones otherwise fill the longest hole together.
            let (mut count, mut blocks) = (0, 0);
            while (small || largest >= left) && rest.get(count).is_some_and(|next| blocks + next <= largest) {
                (count, blocks) = (count + 1, blocks + rest[count]);
            }
            if count == 0 {
                places.push(self.allocate_one(view, first)?);
            } else {
                let run = self.take(from, blocks);
                places.extend(self.divide(run, &rest[..count]));
            }
            left -= blocks.max(first);
        }
        Ok(places)
    }

    fn allocate_one(&mut self, view: &View, mut wanted: u32) -> Result<Vec<Extent>> {
        let mut extents = Vec::with_capacity(1);
        while wanted > 0 {
            let from = self.choose(view, wanted)?;
            let extent = self.take(from, wanted);
            self.hold(extent);
            wanted -= extent.blocks;
            extents.push(extent);
        }
        Ok(extents)
    }

    /// The open segment to take from. The newest serves until its holes get short; then the emptiest is opened.
    fn choose(&mut self, view: &View, wanted: u32) -> Result<usize> {
        let largest = self.open.last().map_or(0, |(_, holes)| holes.largest());
        if largest < wanted.min(USEFUL_HOLE_BLOCKS) {
            let current = self.open.last().map(|(id, _)| *id);
            // The current one's holes are known to be short, so it has to be clearly emptier to stay.
            let emptiest = self
                .emptiest()
                .take(2)
                .min_by_key(|&(emptiness, id)| Reverse(emptiness >> u8::from(Some(id) == current)));
            let (_, id) = emptiest.expect("room was checked before the value was taken");
            self.bring_forward(view, id)?;
        }
        Ok(self.open.len() - 1)
    }

    fn bring_forward(&mut self, view: &View, id: SegmentId) -> Result<()> {
        /// Remembered, so that a nearly full disk doesn't work out the same holes again and again.
        const OPEN_SEGMENTS: usize = 8;
        let entry = match self.open.iter().position(|(open, _)| *open == id) {
            Some(at) => self.open.remove(at),
            None => (id, self.holes(view, id)?),
        };
        self.open.push(entry);
        if self.open.len() > OPEN_SEGMENTS {
            self.open.remove(0);
        }
        Ok(())
    }

    fn take(&mut self, from: usize, wanted: u32) -> Extent {
        let (segment, holes) = &mut self.open[from];
        let (start, blocks) = holes.take(wanted).unwrap_or_else(|| panic!("{segment:?} has no hole"));
        Extent { segment: *segment, start, blocks }
    }

    fn hold(&mut self, extent: Extent) {
        self.busy.insert(extent);
        self.update(extent.segment, |segment| {
            segment.free -= extent.blocks;
            segment.busy += extent.blocks;
        });
    }

    fn divide(&mut self, run: Extent, lengths: &[u32]) -> Vec<Vec<Extent>> {
        let mut start = run.start;
        let divided = lengths.iter().map(|&blocks| {
            let extent = Extent { start, blocks, ..run };
            start += blocks;
            self.hold(extent);
            vec![extent]
        });
        divided.collect()
    }

    /// How many blocks the sorted file being filled still has, in one run.
    pub fn sorted_room(&self) -> u32 {
        self.sorted.map_or(0, |id| self.segments[&id].free)
    }

    /// Blocks side by side in the sorted file being filled. [`Space::sorted_room`] must cover them.
    pub fn allocate_sorted(&mut self, lengths: &[u32]) -> Vec<Vec<Extent>> {
        let segment = self.sorted.expect("room was checked");
        let super::Segment { size, free, .. } = self.segments[&segment];
        self.divide(Extent { segment, start: size - free, blocks: free }, lengths)
    }
}

/// The writes that put these values into their extents. Neighbours share one.
pub fn runs<'a>(values: impl Iterator<Item = (&'a Bytes, &'a [Extent])>) -> Vec<Run> {
    let mut pieces = Vec::new();
    for (value, extents) in values {
        let mut rest = value.clone();
        pieces.extend(
            extents.iter().map(|extent| (extent, rest.split_to(rest.len().min(bytes(extent.blocks) as usize)))),
        );
    }
    pieces.sort_unstable_by_key(|(extent, _)| **extent);
    let runs = pieces.chunk_by(|(before, _), (after, _)| before.adjoins(after)).map(|chunk| {
        let whole = Extent { blocks: chunk.iter().map(|(extent, _)| extent.blocks).sum(), ..*chunk[0].0 };
        Run { region: whole.region(), parts: chunk.iter().map(|(_, part)| part.clone()).collect() }
    });
    runs.collect()
}
