//! Makes the lists of extents, segments and missing blobs agree with the items again.
//!
//! It may read much of the index, but writes only about as much as was lost, so it fits in the index's reserve. An item's
//! extent, or a listed one, is *in doubt* if the loss touches its key or its place in the list. Most of those still agree, which a
//! [sketch](super::sketch) shows. Only the items' other extents are written down as *claims*, to have the index sort them by segment.
//!
//! A [`Survey`] does the reading, and this changes the index by what that finds.

use super::{
    Loss, Spans, prune_repairs,
    survey::{Corrections, Finding, Owned, Settlement, Survey, place},
    walk::{Walk, side_by_side},
};
use crate::{
    Result,
    disk::{Disk, FileInfo, Job, Pair, SegmentId, SegmentKind},
    drive::FIRST_COLD_NUMBER,
    format::{
        self, Table,
        rows::{ExtentRow, SegmentRow},
    },
    index::{Index, View},
    model::{Extent, Record, Slot},
    owners,
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_types::Key;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// In memory, while its segment is being settled.
const EXTENT_BYTES: u64 = 128;

/// What the checkpoint would have said of the items.
#[derive(Default)]
pub struct Found {
    pub missing_values: u64,
    /// The latest that any item names that was read. All are, if the checkpoint is lost.
    pub last_batch: u64,
}

pub struct Rebuild<'a> {
    disk: &'a dyn Disk,
    index: &'a mut Index,
    /// It commits whenever its changes take this much memory.
    step_bytes: u64,
    survey: Arc<Survey>,
    lost_segments: Spans,
    /// The items that have to be read.
    to_read: Spans,
    /// By number. Rows of extents have no more than that.
    segments: foldhash::HashMap<u32, SegmentId>,
    /// The numbers of those whose rows may be wrong.
    unsettled: BTreeSet<u32>,
    /// By their segments' numbers, the extents of blobs that have lost a contest for one of them.
    disowned: BTreeMap<u32, BTreeSet<Owned>>,
}

type Look = fn(&Survey, &View, Pair, &mut Vec<Finding>) -> Result<()>;

impl<'a> Rebuild<'a> {
    pub fn new(disk: &'a dyn Disk, index: &'a mut Index, loss: &Loss, files: &[FileInfo], step_bytes: u64) -> Self {
        let needs_all = loss.is_total()
            || loss.hides_owners()
            || [Table::Damaged, Table::Segments, Table::Extents].into_iter().any(|table| loss.touches_table(table));
        Self {
            disk,
            index,
            step_bytes,
            survey: Arc::new(Survey::new(loss, files, step_bytes)),
            to_read: if needs_all { Spans::all() } else { loss.within(Table::Items) },
            lost_segments: loss.within(Table::Segments),
            segments: files.iter().filter_map(|info| info.file.segment()).map(|id| (id.number, id)).collect(),
            unsettled: BTreeSet::new(),
            disowned: BTreeMap::new(),
        }
    }

    /// `held` are the extents of unapplied entries. Blocks.
    pub fn run(mut self, held: &[Extent]) -> Result<Found> {
        self.clear_claims()?;
        let (survey, to_read) = (self.survey.clone(), self.to_read.clone());
        self.read(Table::Items, &to_read, Survey::sketch_item)?;
        self.note_segments()?;
        let listed = if survey.lost_items.0.is_empty() { &survey.lost_extents } else { &Spans::all() };
        self.read(Table::Extents, listed, Survey::sketch_listed)?;
        if survey.sketch.may_differ() {
            self.read(Table::Items, &to_read, Survey::find_claims)?;
        }
        self.unsettled.extend(survey.files_in_doubt());
        let held = held.iter().map(|&extent| (extent.segment.number, extent)).into_group_map();
        while !self.unsettled.is_empty() {
            self.settle_some(|number| held.get(&number).cloned().unwrap_or_default())?;
        }
        self.clear_claims()?;
        let is_read = |key: &Key| to_read.contains(key.raw());
        let missing_values =
            prune_repairs(self.index, is_read, |index| commit_if_due(self.disk, index, self.step_bytes))?;
        commit(self.disk, self.index).map(|()| Found { missing_values, last_batch: survey.last_batch() })
    }

    fn commit_if_due(&mut self) -> Result<()> {
        commit_if_due(self.disk, self.index, self.step_bytes)
    }

    fn clear_claims(&mut self) -> Result<()> {
        for row in self.index.view().clone().range(Table::Claims, &[], None) {
            self.index.remove(Table::Claims, &row?.0);
            self.commit_if_due()?;
        }
        Ok(())
    }

    fn read(&mut self, table: Table, spans: &Spans, look: Look) -> Result<()> {
        commit_if_due(self.disk, self.index, 0)?;
        let survey = self.survey.clone();
        let mut walk = Walk::new(self.index.view(), (table, spans), self.step_bytes, move |view, row, findings| {
            look(&survey, view, row, findings)
        });
        while let Some(findings) = walk.step(self.disk, self.index.view())? {
            findings.into_iter().try_for_each(|finding| self.take(finding))?;
        }
        Ok(())
    }

    fn take(&mut self, finding: Finding) -> Result<()> {
        match finding {
            Finding::NeedsRepair(key) => self.index.insert_bytes(Table::Damaged, key.raw(), Bytes::new()),
            Finding::Gone((extent, key)) => self.disown(&key, extent)?,
            Finding::Fileless(id) => _ = self.segments.entry(id.number).or_insert(id),
            Finding::InDoubt(number) => _ = self.unsettled.insert(number),
            Finding::Claim((extent, key)) => {
                self.index.insert(Table::Claims, &[&place(extent)[..], key.raw()].concat(), &extent.len_bytes)
            }
        }
        self.commit_if_due()
    }

    fn note_segments(&mut self) -> Result<()> {
        for row in self.index.view().range(Table::Segments, &[], None) {
            let id = format::decode::<SegmentRow>(&row?.1)?.id()?;
            self.segments.entry(id.number).or_insert(id);
        }
        // The last extents of a segment may be gone from both the items and the list, and still count in its row.
        let may_be_wrong = |number: &&u32| {
            let [first, last] =
                [0, u32::MAX].map(|offset| (u64::from(**number) << 32 | u64::from(offset)).to_be_bytes());
            self.lost_segments.contains(&number.to_be_bytes()) || self.survey.lost_extents.overlaps(&first, &last)
        };
        self.unsettled.extend(self.segments.keys().filter(may_be_wrong));
        Ok(())
    }

    fn segment(&self, number: u32) -> SegmentId {
        // Only rows from the past name one of which nothing else is known.
        let kind = if number >= FIRST_COLD_NUMBER { SegmentKind::Sorted } else { SegmentKind::Log };
        self.segments.get(&number).copied().unwrap_or(SegmentId { number, kind })
    }

    /// Rewrites the wrong rows of as many segments as fit in memory. A segment may be settled again.
    fn settle_some(&mut self, held_in: impl Fn(u32) -> Vec<Extent>) -> Result<()> {
        let (mut numbers, mut bytes) = (Vec::new(), 0);
        while bytes <= self.step_bytes
            && let Some(number) = self.unsettled.pop_first()
        {
            numbers.push(number);
            bytes += (1 + self.survey.extents_in(number)) * EXTENT_BYTES;
        }
        let work = numbers.iter().map(|&number| {
            let (survey, view, segment) = (self.survey.clone(), self.index.view().clone(), self.segment(number));
            let (held, disowned) = (held_in(number), self.disowned.get(&number).cloned().unwrap_or_default());
            move || survey.settle(&view, segment, &held, &disowned)
        });
        for (settlement, number) in side_by_side(self.disk, work)?.into_iter().zip(numbers) {
            match settlement {
                Settlement::Corrections(corrections) => self.correct(number, corrections)?,
                Settlement::Losers(losers) => {
                    losers.iter().try_for_each(|(extent, key)| self.disown(key, *extent))?;
                    self.disowned.entry(number).or_default().extend(losers);
                    self.unsettled.insert(number);
                }
            }
            self.commit_if_due()?;
        }
        Ok(())
    }

    fn correct(&mut self, number: u32, Corrections { wrong, missing, orphaned, row }: Corrections) -> Result<()> {
        orphaned.iter().for_each(|(extent, key)| self.list(Table::Unlisted, *extent, key));
        wrong.iter().for_each(|(extent, _)| self.index.remove(Table::Extents, &place(*extent)));
        missing.iter().for_each(|(extent, key)| self.list(Table::Extents, *extent, key));
        let key = number.to_be_bytes();
        match row {
            row if row == self.index.view().get(Table::Segments, &key, |row| format::decode(row))? => {}
            Some(row) => self.index.insert(Table::Segments, &key, &row),
            None => self.index.remove(Table::Segments, &key),
        }
        Ok(())
    }

    fn list(&mut self, table: Table, extent: Extent, key: &Key) {
        self.index.insert(table, &place(extent), &ExtentRow { len_bytes: extent.len_bytes, key: key.raw().into() });
    }

    /// The key's blob that lies in this extent will have to be fetched, by each of its owners.
    fn disown(&mut self, key: &Key, extent: Extent) -> Result<()> {
        let record = self.index.view().item(key)?;
        for slot in record.iter().flat_map(Record::slots).filter(|slot| slot.place.extents().contains(&extent)) {
            for owner in owners::sharing(self.index.view(), key, slot)? {
                owners::remove(self.index, owners::name_of(slot).expect("it has an extent"), &owner);
                self.disown_one(&owner, extent)?;
            }
        }
        self.disown_one(key, extent)
    }

    fn disown_one(&mut self, key: &Key, extent: Extent) -> Result<()> {
        let Record { item, as_of, own, base } = self.index.view().item(key)?.expect("it has just claimed the extent");
        let mut keep = |slot: Slot| {
            if !slot.place.extents().contains(&extent) {
                return slot;
            }
            for &other in slot.place.extents() {
                self.disowned.entry(other.segment.number).or_default().insert((other, key.clone()));
                self.unsettled.extend((other.segment != extent.segment).then_some(other.segment.number));
            }
            Slot::default()
        };
        let record = Record { item, as_of, own: keep(own), base: base.map(keep) };
        self.index.set_item(key, Some(record));
        self.index.insert_bytes(Table::Damaged, key.raw(), Bytes::new());
        Ok(())
    }
}

fn commit(disk: &dyn Disk, index: &mut Index) -> Result<()> {
    disk.run(Job::Commit(index.freeze().into_changes())).into_result()?;
    index.committed(disk.tables());
    Ok(())
}

pub(super) fn commit_if_due(disk: &dyn Disk, index: &mut Index, step_bytes: u64) -> Result<()> {
    if index.fresh_bytes() > step_bytes { commit(disk, index) } else { Ok(()) }
}
