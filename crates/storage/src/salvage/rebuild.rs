//! Makes the lists of extents, segments and missing blobs agree with the items again.
//!
//! It may read much of the index, but writes only about as much as was lost, so it fits in the index's reserve. An item's
//! extent, or a listed one, is *in doubt* if the loss touches its key or its place in the list. Most of those still agree, which a
//! [`Sketch`] shows. Only the items' other extents are written down as *claims*, to have the index sort them by segment.

use super::{Loss, Spans, prune_repairs, sketch::Sketch};
use crate::{
    Result,
    disk::{Disk, FileInfo, Job, Pair, SegmentId, SegmentKind},
    format::{
        self, Table,
        rows::{ExtentRow, SegmentRow},
    },
    index::Index,
    model::{Extent, Record, Slot, padded},
    owners,
};
use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use oncekv_types::{Key, Span};
use std::collections::{BTreeMap, BTreeSet};

/// What the checkpoint would have said of the items.
#[derive(Default)]
pub struct Found {
    pub missing_values: u64,
    /// The latest that any item names that was read. All are, if the checkpoint is lost.
    pub last_batch: u64,
}

/// A key's claim to an extent. The index has a row for it if it is listed.
type Owned = (Extent, Key);

pub struct Rebuild<'a> {
    disk: &'a dyn Disk,
    index: &'a mut Index,
    /// It commits whenever its changes take this much memory.
    step_bytes: u64,
    lost_items: Spans,
    lost_extents: Spans,
    lost_segments: Spans,
    /// The items that have to be read.
    to_read: Vec<Span>,
    sketch: Sketch,
    file_bytes: foldhash::HashMap<SegmentId, u32>,
    /// By number. Rows of extents have no more than that.
    segments: foldhash::HashMap<u32, SegmentId>,
    /// The numbers of those whose rows may be wrong.
    unsettled: BTreeSet<u32>,
    /// The extents of blobs that have lost a contest for one of them.
    disowned: BTreeSet<Owned>,
    last_batch: u64,
}

fn place(extent: Extent) -> [u8; 8] {
    format::extent_key(extent.segment, extent.offset_bytes)
}

impl<'a> Rebuild<'a> {
    pub fn new(disk: &'a dyn Disk, index: &'a mut Index, loss: &Loss, files: &[FileInfo], step_bytes: u64) -> Self {
        let file_bytes = foldhash::HashMap::from_iter(
            files.iter().filter_map(|info| Some((info.file.segment()?, info.len_bytes as u32))),
        );
        let lost_items = loss.within(Table::Items);
        let needs_all = loss.is_total()
            || loss.hides_owners()
            || [Table::Damaged, Table::Segments, Table::Extents].into_iter().any(|table| loss.touches_table(table));
        let span = |(start, end): &(Bytes, Bytes)| Span { start: Key::from_raw(start), end: Key::from_raw(end) };
        Self {
            disk,
            index,
            step_bytes,
            to_read: if needs_all { vec![Span::all()] } else { lost_items.0.iter().map(span).collect() },
            lost_items,
            lost_extents: if loss.hides_owners() { Spans::all() } else { loss.within(Table::Extents) },
            lost_segments: loss.within(Table::Segments),
            sketch: Sketch::new(step_bytes),
            segments: file_bytes.keys().map(|&id| (id.number, id)).collect(),
            file_bytes,
            unsettled: BTreeSet::new(),
            disowned: BTreeSet::new(),
            last_batch: 0,
        }
    }

    /// `held` are the extents of unapplied entries. Blocks.
    pub fn run(mut self, held: &[Extent]) -> Result<Found> {
        self.clear_claims()?;
        self.read_items(Self::sketch_item)?;
        self.note_segments()?;
        self.sketch_listed()?;
        if self.sketch.may_differ() {
            self.read_items(Self::list_claims)?;
        }
        let held = held.iter().map(|&extent| (extent.segment.number, extent)).into_group_map();
        while let Some(number) = self.unsettled.pop_first() {
            self.settle(number, held.get(&number).map_or(&[], Vec::as_slice))?;
            self.commit_if_due()?;
        }
        self.clear_claims()?;
        let is_read = |key: &Key| self.to_read.iter().any(|span| span.contains(key));
        let missing_values =
            prune_repairs(self.index, is_read, |index| commit_if_due(self.disk, index, self.step_bytes))?;
        commit(self.disk, self.index).map(|()| Found { missing_values, last_batch: self.last_batch })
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

    fn read_items(&mut self, take: fn(&mut Self, &Key, Record) -> Result<()>) -> Result<()> {
        let view = self.index.view().clone();
        for row in self.to_read.clone().iter().flat_map(|span| view.items(span)) {
            let (key, record) = row?;
            take(self, &key, record)?;
            self.commit_if_due()?;
        }
        Ok(())
    }

    fn is_in_doubt(&self, extent: Extent, key: &Key) -> bool {
        self.lost_extents.contains(&place(extent)) || self.lost_items.contains(key.raw())
    }

    fn sketch_item(&mut self, key: &Key, record: Record) -> Result<()> {
        if record.needs_repair() && !self.index.view().is_listed_for_repair(key)? {
            self.index.insert_bytes(Table::Damaged, key.raw(), Bytes::new());
        }
        for slot in record.slots() {
            self.last_batch = self.last_batch.max(slot.since_batch);
            if owners::is_borrowed(self.index.view(), key, slot)? {
                continue;
            }
            let extents = slot.place.extents();
            let is_gone = |extent: &&Extent| self.file_bytes.get(&extent.segment) < Some(&extent.end_bytes());
            if let Some(&gone) = extents.iter().find(is_gone).filter(|_| self.lost_items.contains(key.raw())) {
                self.disown(key, gone)?;
                continue;
            }
            for &extent in extents {
                self.segments.entry(extent.segment.number).or_insert(extent.segment);
                if self.is_in_doubt(extent, key) {
                    self.sketch.toggle(extent, key);
                    self.unsettled.insert(extent.segment.number);
                }
            }
        }
        Ok(())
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
            self.lost_segments.contains(&number.to_be_bytes()) || self.lost_extents.overlaps(&first, &last)
        };
        self.unsettled.extend(self.segments.keys().filter(may_be_wrong));
        Ok(())
    }

    fn segment(&self, number: u32) -> SegmentId {
        // Only rows from the past name one of which nothing else is known.
        self.segments.get(&number).copied().unwrap_or(SegmentId { number, kind: SegmentKind::Log })
    }

    fn decode_listed(&self, (at, row): Pair) -> Result<Owned> {
        let (ExtentRow { len_bytes, key }, (number, offset_bytes)) =
            (format::decode(&row)?, format::split_extent_key(&at));
        Ok((Extent { segment: self.segment(number), offset_bytes, len_bytes }, Key::from_raw(key)))
    }

    fn sketch_listed(&mut self) -> Result<()> {
        let view = self.index.view().clone();
        let spans = if self.lost_items.0.is_empty() { self.lost_extents.clone() } else { Spans::all() };
        for row in spans.0.iter().flat_map(|(start, end)| view.range(Table::Extents, start, Some(end))) {
            let (extent, key) = self.decode_listed(row?)?;
            if self.is_in_doubt(extent, &key) {
                self.sketch.toggle(extent, &key);
                self.unsettled.insert(extent.segment.number);
            }
        }
        Ok(())
    }

    fn may_differ(&self, extent: Extent, key: &Key) -> bool {
        self.is_in_doubt(extent, key) && self.sketch.may_differ_at(extent)
    }

    fn list_claims(&mut self, key: &Key, record: Record) -> Result<()> {
        for extent in owners::listed_extents(self.index.view(), key, &record)? {
            if self.may_differ(extent, key) {
                self.index.insert(Table::Claims, &[&place(extent)[..], key.raw()].concat(), &extent.len_bytes);
            }
        }
        Ok(())
    }

    /// Rewrites the rows of one segment that are wrong. It may be repeated.
    fn settle(&mut self, number: u32, held: &[Extent]) -> Result<()> {
        let (segment, view) = (self.segment(number), self.index.view());
        let (start, end) = (format::extent_key(segment, 0), format::extent_key(segment, u32::MAX));
        let claim = |(at, row): Pair| {
            let (at, key) = at.split_at(start.len());
            let (offset_bytes, len_bytes) = (format::split_extent_key(at).1, format::decode(&row)?);
            Ok((Extent { segment, offset_bytes, len_bytes }, Key::from_raw(key)))
        };
        let mut claims: Vec<Owned> =
            view.range(Table::Claims, &start, Some(&end)).map(|row| claim(row?)).try_collect()?;
        let listed = view.range(Table::Extents, &start, Some(&end)).map(|row| self.decode_listed(row?));
        let listed: Vec<Owned> = listed.try_collect()?;
        claims.sort();

        let mut agreed = Vec::with_capacity(listed.len());
        for owned @ (extent, key) in &listed {
            if !self.may_differ(*extent, key) {
                agreed.push(owned.clone());
            } else if self.lost_items.contains(key.raw()) && claims.binary_search(owned).is_err() {
                // Such a row is all that knows whose a blob was, if its item is lost.
                self.list(Table::Unlisted, *extent, key);
            }
        }
        claims.append(&mut agreed);
        claims.retain(|claim| !self.disowned.contains(claim));
        claims.sort();
        let live = self.drop_overlaps(claims, held)?;

        let differences = listed.iter().merge_join_by(&live, Ord::cmp).filter(|pair| !pair.is_both());
        let (wrong, missing): (Vec<_>, Vec<_>) = differences.map(EitherOrBoth::left_and_right).unzip();
        wrong.into_iter().flatten().for_each(|(extent, _)| self.index.remove(Table::Extents, &place(*extent)));
        missing.into_iter().flatten().for_each(|(extent, key)| self.list(Table::Extents, *extent, key));
        self.write_segment(segment, &live)
    }

    fn list(&mut self, table: Table, extent: Extent, key: &Key) {
        self.index.insert(table, &place(extent), &ExtentRow { len_bytes: extent.len_bytes, key: key.raw().into() });
    }

    /// An item from the past may claim bytes that another blob has since been given. `claims` are in order.
    fn drop_overlaps(&mut self, mut claims: Vec<Owned>, held: &[Extent]) -> Result<Vec<Owned>> {
        let overlaps = |taken: &BTreeMap<u32, u32>, extent: Extent| {
            taken.range(..extent.end_bytes()).next_back().is_some_and(|(_, &end)| end > extent.offset_bytes)
        };
        let mut taken = BTreeMap::from_iter(held.iter().map(|extent| (extent.offset_bytes, extent.end_bytes())));
        let (mut contested, mut reached_bytes) = (Vec::new(), 0);
        for (at, (extent, key)) in claims.iter().enumerate() {
            let meets_next = claims.get(at + 1).is_some_and(|(next, _)| next.offset_bytes < extent.end_bytes());
            if extent.offset_bytes < reached_bytes || meets_next || overlaps(&taken, *extent) {
                let record = self.index.view().item(key)?;
                let slot = record.iter().flat_map(Record::slots).find(|slot| slot.place.extents().contains(extent));
                let sharing = slot.map(|slot| owners::sharing(self.index.view(), key, slot)).transpose()?;
                let is_certain =
                    sharing.iter().flatten().chain([key]).any(|owner| !self.lost_items.contains(owner.raw()));
                // Blocks are given to a later blob only once the earlier is dead.
                contested.push((is_certain, slot.map(|slot| slot.since_batch), at));
            }
            reached_bytes = reached_bytes.max(extent.end_bytes());
        }
        for (.., at) in contested.into_iter().sorted().rev() {
            let (extent, key) = &claims[at];
            match overlaps(&taken, *extent) {
                true => self.disown(key, *extent)?,
                false => _ = taken.insert(extent.offset_bytes, extent.end_bytes()),
            }
        }
        claims.retain(|claim| !self.disowned.contains(claim));
        Ok(claims)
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
            self.disowned.extend(slot.place.extents().iter().map(|&extent| (extent, key.clone())));
            let others = slot.place.extents().iter().filter(|other| other.segment != extent.segment);
            self.unsettled.extend(others.map(|other| other.segment.number));
            Slot::default()
        };
        let record = Record { item, as_of, own: keep(own), base: base.map(keep) };
        self.index.set_item(key, Some(record));
        self.index.insert_bytes(Table::Damaged, key.raw(), Bytes::new());
        Ok(())
    }

    fn write_segment(&mut self, id: SegmentId, live: &[Owned]) -> Result<()> {
        let (key, live_bytes) = (id.number.to_be_bytes(), live.iter().map(|(extent, _)| extent.len_bytes).sum());
        let end_bytes = live.last().map_or(0, |(extent, _)| padded(extent.end_bytes()));
        let row = SegmentRow::new(id, end_bytes.max(self.file_bytes.get(&id).copied().unwrap_or(0)), live_bytes, 0);
        let (old, new) = (self.index.view().get(Table::Segments, &key, |row| format::decode(row))?, Some(row));
        match new.filter(|_| live_bytes > 0) {
            new if new == old => {}
            Some(row) => self.index.insert(Table::Segments, &key, &row),
            None => self.index.remove(Table::Segments, &key),
        }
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
