//! Accounts for every block of every segment, in memory that grows with segments and not with values.
//!
//! A block is *live* while the index points at it, and *busy* while something else holds it: a write, an unapplied
//! entry, a scan, or the last checkpoint. Otherwise it is *free*, or spent if its segment is retired. Live extents
//! are listed in the index, so a segment's holes are worked out only when it is opened for writing.

mod allocate;
mod extent;
mod holes;
mod resize;
mod segment;

use crate::{
    Result, Settings,
    disk::{SegmentId, Usage},
    index::{Index, View},
    schema::{self, Table},
};
pub use allocate::runs;
pub use extent::{Extent, blocks, bytes, live_extents, total_bytes};
use holes::Holes;
use oncekv_types::Key;
pub use resize::Resize;
pub use segment::{ROOMY_PERCENT, Segment, Totals};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

pub struct Space {
    settings: Settings,
    segments: BTreeMap<SegmentId, Segment>,
    totals: Totals,
    /// So that no step has to look at every segment.
    by_emptiness: BTreeSet<(u8, Reverse<SegmentId>)>,
    retired: BTreeSet<SegmentId>,
    /// Segments whose live count has changed since the last checkpoint.
    changed: BTreeSet<SegmentId>,
    busy: BTreeSet<Extent>,
    /// The segments that the log writes to, oldest first.
    open: Vec<(SegmentId, Holes)>,
    /// The sorted file being filled, from front to back.
    sorted: Option<SegmentId>,
    /// Spent blocks that the file system hasn't been given back yet.
    unpunched: BTreeMap<SegmentId, Holes>,
    /// Retired segments from before this start, which may hold spent blocks.
    unsurveyed: Vec<SegmentId>,
    emptied: BTreeSet<SegmentId>,
    next_number: u32,
    pub usage: Usage,
}

impl Space {
    /// `files` gives each segment's size and backed blocks, and `held` the extents of unapplied entries.
    pub fn open(settings: Settings, view: &View, files: &[(SegmentId, u32, u32)], held: &[Extent]) -> Result<Self> {
        let mut segments = BTreeMap::<SegmentId, Segment>::new();
        let mut recorded_sizes = BTreeMap::new();
        for row in view.range::<(SegmentId, u32, u32)>(Table::Segments, &[], None) {
            let (_, (id, size, live)) = row?;
            segments.entry(id).or_default().live = live;
            recorded_sizes.insert(id, size);
        }
        for &(id, size, backed) in files {
            let segment = segments.entry(id).or_default();
            (segment.size, segment.backed) = (size, backed.min(size));
        }
        for extent in held {
            segments.entry(extent.segment).or_default().busy += extent.blocks;
            let size = recorded_sizes.entry(extent.segment).or_default();
            *size = (extent.start + extent.blocks).max(*size);
        }
        let (mut totals, mut unsurveyed, mut emptied) =
            (Totals { roomy_percent: ROOMY_PERCENT, ..Totals::default() }, Vec::new(), BTreeSet::new());
        for (&id, segment) in &mut segments {
            let truncated = recorded_sizes.get(&id).is_some_and(|&size| segment.size < size);
            let whole = !truncated && segment.size > 0 && segment.backed == segment.size;
            segment.retired = !whole;
            let taken = segment.live + segment.busy;
            if !segment.retired {
                segment.free = segment.size - taken;
            } else if taken == 0 {
                emptied.insert(id);
            } else if segment.backed > taken {
                unsurveyed.push(id);
            }
            // A truncated file must look truncated at the next start too.
            segment.size = segment.size.max(recorded_sizes.get(&id).copied().unwrap_or(0));
            totals.add(segment, 1);
        }
        Ok(Self {
            settings,
            by_emptiness: segments
                .iter()
                .filter_map(|(&id, segment)| Some((segment.emptiness()?, Reverse(id))))
                .collect(),
            retired: segments.iter().filter(|(_, segment)| segment.retired).map(|(&id, _)| id).collect(),
            next_number: segments.keys().next_back().map_or(1, |id| id.number + 1),
            segments,
            totals,
            changed: BTreeSet::new(),
            busy: held.iter().copied().collect(),
            open: Vec::new(),
            sorted: None,
            unpunched: BTreeMap::new(),
            unsurveyed,
            emptied,
            usage: Usage::default(),
        })
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn segments(&self) -> &BTreeMap<SegmentId, Segment> {
        &self.segments
    }

    pub fn set_roomy_percent(&mut self, roomy_percent: u8) {
        if roomy_percent != self.totals.roomy_percent {
            self.totals = Totals { roomy_percent, ..Totals::default() };
            self.segments.values().for_each(|segment| self.totals.add(segment, 1));
        }
    }

    pub fn retired(&self) -> impl Iterator<Item = (SegmentId, &Segment)> {
        self.retired.iter().map(|&id| (id, &self.segments[&id]))
    }

    /// The segments with blocks free for the log, emptiest first, each with that percentage.
    fn emptiest(&self) -> impl Iterator<Item = (u8, SegmentId)> {
        self.by_emptiness.iter().rev().map(|&(emptiness, Reverse(id))| (emptiness, id))
    }

    pub fn busy(&self) -> &BTreeSet<Extent> {
        &self.busy
    }

    fn update(&mut self, id: SegmentId, change: impl FnOnce(&mut Segment)) {
        let segment = self.segments.get_mut(&id).unwrap_or_else(|| panic!("{id:?} is gone, yet still in use"));
        let before = *segment;
        change(segment);
        self.totals.add(&before, -1);
        self.totals.add(segment, 1);
        if before.emptiness() != segment.emptiness() {
            before.emptiness().map(|emptiness| self.by_emptiness.remove(&(emptiness, Reverse(id))));
            self.by_emptiness.extend(segment.emptiness().map(|emptiness| (emptiness, Reverse(id))));
        }
        if before.retired != segment.retired {
            _ = if segment.retired { self.retired.insert(id) } else { self.retired.remove(&id) };
        }
        if segment.retired && segment.live + segment.busy + segment.free == 0 {
            self.emptied.insert(id);
        }
    }

    /// Busy blocks become live.
    pub fn attach(&mut self, index: &mut Index, extent: Extent, key: &Key) {
        assert!(self.busy.remove(&extent), "{extent:?} was not held");
        self.update(extent.segment, |segment| {
            segment.busy -= extent.blocks;
            segment.live += extent.blocks;
        });
        self.changed.insert(extent.segment);
        index.insert(Table::Extents, &schema::extent_key(extent.segment.number, extent.start), &(extent.blocks, key));
    }

    /// Live blocks become busy.
    pub fn detach(&mut self, index: &mut Index, extent: Extent) {
        self.busy.insert(extent);
        self.update(extent.segment, |segment| {
            segment.live -= extent.blocks;
            segment.busy += extent.blocks;
        });
        self.changed.insert(extent.segment);
        index.remove(Table::Extents, &schema::extent_key(extent.segment.number, extent.start));
    }

    /// Busy blocks become free, or spent.
    pub fn release(&mut self, extent: Extent) {
        assert!(self.busy.remove(&extent), "{extent:?} was not held");
        let retired = self.segments[&extent.segment].retired;
        self.update(extent.segment, |segment| {
            segment.busy -= extent.blocks;
            segment.free += if retired { 0 } else { extent.blocks };
        });
        if retired {
            self.spend(extent);
        } else if let Some((_, holes)) = self.open.iter_mut().find(|(id, _)| *id == extent.segment) {
            holes.add(extent.start, extent.blocks);
        }
    }

    fn spend(&mut self, extent: Extent) {
        // The sorted file's dead blocks serve the log once it is closed.
        if self.sorted != Some(extent.segment) {
            self.unpunched.entry(extent.segment).or_default().add(extent.start, extent.blocks);
        }
    }

    /// Puts the live counts into the index, for a checkpoint.
    pub fn save(&mut self, index: &mut Index) {
        for id in std::mem::take(&mut self.changed) {
            let key = id.number.to_be_bytes();
            match self.segments.get(&id).filter(|segment| segment.live > 0) {
                Some(segment) => index.insert(Table::Segments, &key, &(id, segment.size, segment.live)),
                None => index.remove(Table::Segments, &key),
            }
        }
    }

    fn holes(&self, view: &View, id: SegmentId) -> Result<Holes> {
        let live = live_extents(view, id).map(|row| row.map(|(extent, _)| extent));
        let held = self.busy.range(Extent { segment: id, start: 0, blocks: 0 }..);
        let held = held.take_while(|extent| extent.segment == id).map(|&extent| Ok(extent));
        let taken = live.chain(held).map(|extent| extent.map(|extent| (extent.start, extent.blocks)));
        Ok(Holes::around(taken.collect::<Result<_>>()?, self.segments[&id].size))
    }
}
