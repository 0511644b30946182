//! What memory holds of each segment, and the sums over them all. It grows with segments, and not with values.

use crate::{
    Result,
    budget::Thrift,
    disk::{FileId, FileInfo, SegmentId, SegmentKind},
    drive::FIRST_COLD_NUMBER,
    format::{self, Table, rows::SegmentRow},
    index::{Index, View},
    model::{BLOCK, Extent, padded},
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    /// The log may write to its free blocks.
    #[default]
    InUse,
    /// It is being filled in key order or with zeros, or having its holes filled in again. Then it is in use.
    Reserved,
    /// Its dead blocks are not written again, and it is removed once it is empty.
    Retired,
    /// Any block of it may hold a blob that the index has lost, so none is written or given back.
    Kept,
    /// A drive has come back without it. It is removed once it is empty.
    Gone,
    /// A drive has more or less of it than its account, so any of its blobs may be wrong. That lasts until all are read.
    Doubted,
}

/// All counts are bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Segment {
    pub state: State,
    pub size: u32,
    pub live: u32,
    pub busy: u32,
    /// Dead, but in blocks that are not. It is known only as of the last survey.
    pub stranded: u32,
    /// Held on the file system.
    pub backed: u32,
    /// Its free blocks are zeros, and no other has dead bytes but those that are busy. A start doesn't know that.
    pub is_clean: bool,
    /// A cold file whose dead blocks take no blobs.
    pub is_sealed: bool,
}

impl Segment {
    /// For the log. It is exact unless blobs that shared a block have died since the last survey.
    pub fn free(&self) -> u32 {
        let unused = self.size.saturating_sub(self.live + self.busy + self.stranded) / BLOCK * BLOCK;
        if self.state == State::InUse { unused } else { 0 }
    }

    /// For one that nothing is being done to. A file with holes can't be written to until they are filled in.
    fn resting_state(&self) -> State {
        if self.size > 0 && self.backed == self.size { State::InUse } else { State::Retired }
    }

    /// How much of it is free, in percent, rounded up.
    pub fn emptiness(&self) -> u8 {
        (self.free() / BLOCK * 100).div_ceil((self.size / BLOCK).max(1)) as u8
    }
}

/// Sums over all segments, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub live: i64,
    pub stranded: i64,
    /// What is not live in segments that are kept. `stranded` leaves those out.
    pub kept: i64,
    pub busy: i64,
    /// The part of `live` that it is of no use to move: in segments that are kept, or gone.
    pub stuck: i64,
    /// The part in those that are doubted.
    pub doubted: i64,
    pub backed: i64,
    /// The part of that in segments with nothing live.
    pub vacant: i64,
    pub free: i64,
    /// The part of `free` that is in roomy segments, where it lies in runs long enough to write to.
    pub roomy: i64,
    /// How much of a segment must be free for it to be roomy.
    pub roomy_percent: u8,
}

impl Totals {
    fn add(&mut self, segment: &Segment, sign: i64) {
        let free = sign * i64::from(segment.free());
        self.live += sign * i64::from(segment.live);
        match segment.state {
            State::Kept => self.kept += sign * i64::from(segment.backed.saturating_sub(segment.live)),
            _ => self.stranded += sign * i64::from(segment.stranded),
        }
        self.busy += sign * i64::from(segment.busy);
        self.stuck +=
            if matches!(segment.state, State::Kept | State::Gone) { sign * i64::from(segment.live) } else { 0 };
        self.doubted += if segment.state == State::Doubted { sign * i64::from(segment.live) } else { 0 };
        self.backed += sign * i64::from(segment.backed);
        self.vacant += if segment.live == 0 { sign * i64::from(segment.backed) } else { 0 };
        self.free += free;
        self.roomy += if segment.emptiness() >= self.roomy_percent { free } else { 0 };
    }
}

#[derive(Default)]
struct Account {
    segment: Segment,
    /// By offset, with their lengths.
    busy: foldhash::HashMap<u32, u32>,
    /// Its row in the index is out of date.
    changed: bool,
}

#[derive(Default)]
pub struct Segments {
    accounts: foldhash::HashMap<SegmentId, Account>,
    in_order: BTreeSet<SegmentId>,
    sorted_files: u64,
    totals: Totals,
    /// So that no step has to look at every segment.
    by_emptiness: BTreeSet<(u8, Reverse<SegmentId>)>,
    retired: BTreeSet<SegmentId>,
    /// Retired, and holding nothing.
    emptied: BTreeSet<SegmentId>,
    changed: Vec<SegmentId>,
}

impl Segments {
    /// Those on flash. `held` are the extents of unapplied entries.
    pub fn load(view: &View, files: &[FileInfo], held: &[Extent], is_kept: impl Fn(SegmentId) -> bool) -> Result<Self> {
        let mut found = BTreeMap::<SegmentId, Segment>::new();
        for row in view.range(Table::Segments, &[], Some(&FIRST_COLD_NUMBER.to_be_bytes())) {
            let row: SegmentRow = format::decode(&row?.1)?;
            let (size, live, stranded) = (row.size_bytes, row.live_bytes, row.stranded_bytes);
            found.insert(row.id()?, Segment { size, live, stranded, ..Segment::default() });
        }
        for extent in held {
            let segment = found.entry(extent.segment).or_default();
            segment.size = segment.size.max(padded(extent.end_bytes()));
        }
        for info in files {
            let FileId::Segment(id) = info.file else { continue };
            let (segment, size) = (found.entry(id).or_default(), info.len_bytes as u32 / BLOCK * BLOCK);
            // A truncated file must look truncated at the next start too.
            (segment.size, segment.backed) = (segment.size.max(size), padded(info.backed_bytes as u32).min(size));
        }
        let mut segments = Self::default();
        segments.set_roomy_percent(Thrift::default().roomy_percent());
        found.keys().for_each(|&id| _ = segments.accounts.insert(id, Account::default()));
        segments.in_order.extend(found.keys());
        segments.sorted_files = found.keys().filter(|id| id.kind == SegmentKind::Sorted).count() as u64;
        held.iter().for_each(|&extent| segments.hold(extent));
        for (id, loaded) in found {
            let state = if is_kept(id) { State::Kept } else { loaded.resting_state() };
            segments.update(id, |segment| *segment = Segment { state, busy: segment.busy, ..loaded });
        }
        Ok(segments)
    }

    /// Puts the rows that have changed into the index, for a checkpoint.
    pub fn save(&mut self, index: &mut Index) {
        let row = |id: SegmentId| {
            let account = self.accounts.get_mut(&id);
            let segment = account.map(|account| (account.changed = false, account.segment).1).filter(|it| it.live > 0);
            (id.number, segment.map(|it| SegmentRow::new(id, it.size, it.live, it.stranded).sealed(it.is_sealed)))
        };
        index.save_segments(self.changed.drain(..).map(row).collect());
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn sorted_files(&self) -> u64 {
        self.sorted_files
    }

    pub fn get(&self, id: SegmentId) -> Option<&Segment> {
        self.accounts.get(&id).map(|account| &account.segment)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (SegmentId, &Segment)> + DoubleEndedIterator {
        self.in_order.iter().map(|&id| (id, &self[id]))
    }

    /// In order, from the one that follows `last`.
    pub fn after(&self, last: Option<SegmentId>) -> impl Iterator<Item = (SegmentId, &Segment)> {
        self.in_order
            .range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
            .map(|&id| (id, &self[id]))
    }

    pub fn retired(&self) -> impl Iterator<Item = (SegmentId, &Segment)> {
        self.retired.iter().map(|&id| (id, &self[id]))
    }

    pub fn emptied(&self) -> Option<SegmentId> {
        self.emptied.first().copied()
    }

    /// Those with blocks free for the log, emptiest first.
    pub fn emptiest(&self) -> impl Iterator<Item = (SegmentId, &Segment)> {
        self.by_emptiness.iter().rev().map(|&(_, Reverse(id))| (id, &self[id]))
    }

    /// In no order.
    pub fn busy(&self, segment: SegmentId) -> impl Iterator<Item = Extent> {
        let busy = &self.accounts[&segment].busy;
        busy.iter().map(move |(&offset_bytes, &len_bytes)| Extent { segment, offset_bytes, len_bytes })
    }

    pub fn set_roomy_percent(&mut self, roomy_percent: u8) {
        if roomy_percent != self.totals.roomy_percent {
            self.totals = Totals { roomy_percent, ..Totals::default() };
            self.accounts.values().for_each(|account| self.totals.add(&account.segment, 1));
        }
    }

    pub fn insert(&mut self, id: SegmentId, size: u32, state: State) {
        self.restore(id, Segment { state, size, backed: size, is_clean: true, ..Segment::default() });
    }

    pub fn restore(&mut self, id: SegmentId, restored: Segment) {
        self.accounts.insert(id, Account::default());
        self.sorted_files += u64::from(self.in_order.insert(id) && id.kind == SegmentKind::Sorted);
        self.update(id, |segment| *segment = restored);
    }

    /// For a cold file, which may be new.
    pub fn lengthen(&mut self, id: SegmentId, size: u32) {
        match self.get(id) {
            Some(_) => self.update_row(id, |segment| (segment.size, segment.backed) = (size, size)),
            None => self.insert(id, size, State::Retired),
        }
    }

    pub fn seal(&mut self, id: SegmentId) {
        self.update_row(id, |segment| segment.is_sealed = true);
    }

    /// For one that was doubted, and has this length.
    pub fn trust(&mut self, id: SegmentId, size: u32) {
        self.update_row(id, |segment| *segment = Segment { state: State::Retired, size, ..*segment });
    }

    pub fn remove(&mut self, id: SegmentId) {
        self.totals.add(&self.accounts.remove(&id).expect("only one job removes a file").segment, -1);
        self.sorted_files -= u64::from(self.in_order.remove(&id) && id.kind == SegmentKind::Sorted);
        self.emptied.remove(&id);
        self.retired.remove(&id);
    }

    pub fn set_state(&mut self, id: SegmentId, state: State) {
        self.update(id, |segment| segment.state = state);
    }

    /// Returns those that were kept.
    pub fn stop_keeping(&mut self) -> Vec<SegmentId> {
        let kept = Vec::from_iter(self.iter().filter(|(_, it)| it.state == State::Kept).map(|(id, _)| id));
        for &id in &kept {
            self.update(id, |segment| segment.state = segment.resting_state());
        }
        kept
    }

    pub fn set_backed(&mut self, id: SegmentId, backed: u32) {
        self.update(id, |segment| segment.backed = backed);
    }

    pub fn set_clean(&mut self, id: SegmentId, is_clean: bool) {
        self.update(id, |segment| segment.is_clean = is_clean);
    }

    pub fn set_stranded(&mut self, id: SegmentId, stranded: u32) {
        self.update(id, |segment| segment.stranded = stranded);
    }

    /// Free bytes become busy.
    pub fn hold(&mut self, extent: Extent) {
        self.change(extent.segment, |account| account.hold(extent));
    }

    /// Busy bytes become live.
    pub fn attach(&mut self, extent: Extent) {
        self.change(extent.segment, |account| {
            account.let_go(extent);
            (account.segment.live, account.changed) = (account.segment.live + extent.len_bytes, true);
        });
    }

    /// Live bytes become busy.
    pub fn detach(&mut self, extent: Extent) {
        self.change(extent.segment, |account| {
            account.hold(extent);
            (account.segment.live, account.changed) = (account.segment.live - extent.len_bytes, true);
        });
    }

    /// Busy bytes become dead.
    pub fn release(&mut self, extent: Extent) {
        self.change(extent.segment, |account| {
            account.let_go(extent);
            account.segment.is_clean = false;
            if account.segment.live + account.segment.busy == 0 {
                account.segment.stranded = 0;
            }
        });
    }

    fn update(&mut self, id: SegmentId, change: impl FnOnce(&mut Segment)) {
        self.change(id, |account| change(&mut account.segment));
    }

    fn update_row(&mut self, id: SegmentId, change: impl FnOnce(&mut Segment)) {
        self.change(id, |account| (account.changed, ()) = (true, change(&mut account.segment)));
    }

    fn change(&mut self, id: SegmentId, change: impl FnOnce(&mut Account)) {
        let account = self.accounts.get_mut(&id).unwrap_or_else(|| panic!("{id:?} is gone, yet still in use"));
        let (before, was_changed) = (account.segment, account.changed);
        change(account);
        let after = account.segment;
        if account.changed && !was_changed {
            self.changed.push(id);
        }
        self.totals.add(&before, -1);
        self.totals.add(&after, 1);
        if before.emptiness() != after.emptiness() {
            self.by_emptiness.remove(&(before.emptiness(), Reverse(id)));
            self.by_emptiness.extend((after.emptiness() > 0).then_some((after.emptiness(), Reverse(id))));
        }
        if matches!(after.state, State::Retired | State::Gone | State::Doubted) {
            self.retired.insert(id);
            _ = if after.live + after.busy == 0 { self.emptied.insert(id) } else { self.emptied.remove(&id) };
        } else if before.state == State::Retired {
            self.retired.remove(&id);
            self.emptied.remove(&id);
        }
    }
}

impl std::ops::Index<SegmentId> for Segments {
    type Output = Segment;

    fn index(&self, id: SegmentId) -> &Segment {
        &self.accounts[&id].segment
    }
}

impl Account {
    fn hold(&mut self, extent: Extent) {
        assert!(self.busy.insert(extent.offset_bytes, extent.len_bytes).is_none(), "{extent:?} is held twice");
        self.segment.busy += extent.len_bytes;
    }

    fn let_go(&mut self, extent: Extent) {
        assert_eq!(self.busy.remove(&extent.offset_bytes), Some(extent.len_bytes), "{extent:?} was not held");
        self.segment.busy -= extent.len_bytes;
        // Each segment has its turn at being written, and none should keep the memory that that took.
        if self.busy.capacity() > 64 + 8 * self.busy.len() {
            self.busy.shrink_to(2 * self.busy.len());
        }
    }
}
