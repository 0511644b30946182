//! Checks the space accounts against the index, in full. For tests and stopped nodes: it reads every record.

use crate::{
    Store,
    space::{self, Extent},
    store::Task,
};
use oncekv_types::Span;
use std::collections::{BTreeMap, BTreeSet};

impl Store {
    /// Fails if a block is leaked, counted wrongly, or held twice.
    pub fn audit(&self) -> Result<(), String> {
        let (mut live, mut needing_repair) = (BTreeMap::new(), 0);
        for row in self.view().items(&Span::all()) {
            let (key, record) = row.map_err(|error| error.to_string())?;
            needing_repair += u64::from(record.needs_repair);
            live.extend(record.place.extents().iter().map(|&extent| (extent, key.clone())));
        }
        if needing_repair != self.metrics.missing_values {
            return Err(format!("{needing_repair} values need repair, not {}", self.metrics.missing_values));
        }

        let moving = self.tasks.values().flat_map(|task| match task {
            Task::Repair(moves) | Task::Sort(moves) => &moves[..],
            _ => &[],
        });
        let writing = moving.map(|moved| moved.place()).chain(self.log.in_flight_places());
        let mut held: BTreeSet<Extent> = self.log.groups.held_extents().into_iter().collect();
        held.extend(
            writing.flat_map(|place| place.extents()).chain(self.pins.extents()).chain(self.checkpoints.extents()),
        );
        if let Some(extent) = held.symmetric_difference(self.space.busy()).next() {
            return Err(format!("{extent:?} is busy with no holder, or held but not busy"));
        }

        let mut all: Vec<_> = live.keys().chain(&held).collect();
        all.sort_unstable();
        if let Some(pair) = all
            .windows(2)
            .find(|pair| pair[0].segment == pair[1].segment && pair[0].start + pair[0].blocks > pair[1].start)
        {
            return Err(format!("{:?} overlaps {:?}", pair[0], pair[1]));
        }

        for (&id, segment) in self.space.segments() {
            let mut blocks = 0;
            for row in space::live_extents(self.view(), id) {
                let (extent, key) = row.map_err(|error| error.to_string())?;
                if live.remove(&extent).as_ref() != Some(&key) {
                    return Err(format!("{extent:?} is listed as {key:?}'s, which doesn't point at it"));
                }
                blocks += extent.blocks;
            }
            if blocks != segment.live
                || (!segment.retired && segment.live + segment.busy + segment.free != segment.size)
            {
                return Err(format!("{id:?} has {blocks} live blocks, but its account is {segment:?}"));
            }
        }
        live.pop_first()
            .map_or(Ok(()), |(extent, key)| Err(format!("{key:?} points at {extent:?}, which is not listed")))
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (space, failed) = (&self.space, self.checkpoints.has_failed());
        write!(f, "{:?}, {} bytes growable, checkpoint failed {failed}", space.totals(), space.growable_bytes())?;
        space.segments().iter().try_for_each(|(id, segment)| write!(f, "\n  {}: {segment:?}", id.number))
    }
}
