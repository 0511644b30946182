//! Checks the space accounts against the index, in full. For tests and stopped nodes: it reads every record.

use super::Store;
use crate::{
    disk::{FileId, JobId},
    model::{Extent, total_bytes},
    owners,
    space::{Segments, State},
};
use itertools::Itertools;
use oncekv_types::{Key, Span};
use std::collections::{BTreeMap, BTreeSet};

impl Store {
    /// Fails if a byte is leaked, counted wrongly, or held twice. It checks nothing while the index is being mended.
    pub fn audit(&self) -> Result<(), String> {
        if self.is_mending() {
            return Ok(());
        }
        let live = self.audit_items()?;
        let segments = self.space.segments();
        let held = Vec::from_iter(self.log.extents().chain(self.rewrites.extents()).chain(self.garbage.extents()));
        let busy = BTreeSet::from_iter(self.all_accounts().flat_map(|it| it.iter().flat_map(|(id, _)| it.busy(id))));
        if let Some(extent) = BTreeSet::from_iter(held.iter().copied()).symmetric_difference(&busy).next() {
            return Err(format!("{extent:?} is busy with no holder, or held but not busy"));
        }

        let holes = segments.iter().flat_map(|(id, _)| {
            self.space.known_holes(id).map(move |(offset, len)| Extent::between(id, offset, offset + len))
        });
        let holes = Vec::from_iter(holes);
        let all = live.keys().chain(&held).chain(&holes).sorted_unstable();
        if let Some((a, b)) =
            all.tuple_windows().find(|(a, b)| a.segment == b.segment && a.end_bytes() > b.offset_bytes)
        {
            return Err(format!("{a:?} overlaps {b:?}"));
        }
        if total_bytes(&holes) != self.space.ready_bytes() || self.log.queued_bytes() > self.space.ready_bytes() {
            return Err(format!("{} bytes count as ready, but the holes are {holes:?}", self.space.ready_bytes()));
        }
        self.audit_segments(live)
    }

    /// Whether the job is a step of a salvage's search.
    pub fn is_comparing(&self, job: JobId) -> bool {
        self.mender.as_ref().is_some_and(|mender| mender.step_job() == Some(job))
    }

    /// Those of the last few hundred blobs that were found damaged since the store opened.
    pub fn damaged_keys(&self) -> Vec<Key> {
        self.health.damaged_keys().cloned().collect()
    }

    /// Returns the extents that they point at.
    fn audit_items(&self) -> Result<BTreeMap<Extent, Key>, String> {
        let (mut live, mut missing) = (BTreeMap::new(), Vec::new());
        let (mut flagged, mut shared) = (BTreeSet::new(), BTreeMap::new());
        for row in self.view().items(&Span::stored()) {
            let (key, record) = row.map_err(|error| error.to_string())?;
            for slot in record.slots().filter(|slot| slot.is_shared) {
                let name = owners::name_of(slot).ok_or(format!("{key:?} shares {slot:?}"))?;
                flagged.insert((name, key.clone()));
                if shared.insert(name, slot.place.clone()).is_some_and(|other| other != slot.place) {
                    return Err(format!("{key:?} shares only a part of {slot:?}"));
                }
            }
            for extent in owners::listed_extents(self.view(), &key, &record).map_err(|error| error.to_string())? {
                if let Some(other) = live.insert(extent, key.clone()) {
                    return Err(format!("{key:?} and {other:?} both point at {extent:?}"));
                }
            }
            missing.extend(record.needs_repair().then_some(key));
        }
        if let Some(row) = owners::all(self.view()).find(|row| !row.as_ref().is_ok_and(|row| flagged.contains(row))) {
            return Err(format!("{row:?} is listed as an owner, and lacks the blob"));
        }
        if owners::borrowed_bytes(self.view()) != Ok(self.health.borrowed_bytes()) {
            return Err(format!("{} bytes count as borrowed, and their rows differ", self.health.borrowed_bytes()));
        }
        let listed = self.index.needing_repair(&Span::stored(), usize::MAX).map_err(|error| error.to_string())?;
        match missing == listed && missing.len() as u64 == self.health.missing_keys() {
            true => Ok(live),
            false => Err(format!("{missing:?} need repair, not {} keys: {listed:?}", self.health.missing_keys())),
        }
    }

    fn all_accounts(&self) -> impl Iterator<Item = &Segments> {
        [self.space.segments()].into_iter().chain(self.space.cold.iter().map(|(_, files)| files))
    }

    fn audit_segments(&self, mut live: BTreeMap<Extent, Key>) -> Result<(), String> {
        for (id, segment) in self.all_accounts().flat_map(Segments::iter) {
            let mut live_bytes = 0;
            for (extent, key) in self.index.segment(id).live_extents().map_err(|error| error.to_string())? {
                if live.remove(&extent).as_ref() != Some(&key) {
                    return Err(format!("{extent:?} is listed as {key:?}'s, which doesn't point at it"));
                }
                live_bytes += extent.len_bytes;
            }
            let has_holes = self.space.known_holes(id).next().is_some();
            if live_bytes != segment.live || (has_holes && segment.state != State::InUse) {
                return Err(format!("{id:?} has {live_bytes} live bytes, but its account is {segment:?}"));
            }
        }
        live.pop_first()
            .map_or(Ok(()), |(extent, key)| Err(format!("{key:?} points at {extent:?}, which is not listed")))
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (space, failed) = (&self.space, self.checkpoints.has_failed());
        let (ready, growable) = (space.ready_bytes(), space.growable_bytes());
        write!(f, "{:?}, {ready} bytes ready, {growable} growable, checkpoint failed {failed}", space.totals())?;
        write!(f, "\n  {:?}", self.budget)?;
        self.tiers(0).iter().try_for_each(|tiers| write!(f, "\n  {tiers:?}"))?;
        let mut segments = self.all_accounts().flat_map(Segments::iter);
        segments.try_for_each(|(id, segment)| write!(f, "\n  {}: {segment:?}", FileId::Segment(id)))
    }
}
