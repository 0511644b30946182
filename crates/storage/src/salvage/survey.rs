//! The part of a [`Rebuild`](super::Rebuild) that only reads, and so runs on many threads. They share only sums, counts and
//! maxima, so their order changes no result.

use super::{Loss, Spans, sketch::Sketch};
use crate::{
    Result,
    disk::{FileInfo, Pair, SegmentId, SegmentKind},
    drive::FIRST_COLD_NUMBER,
    format::{
        self, Table,
        rows::{self, ExtentRow, SegmentRow},
    },
    index::View,
    model::{Extent, Record, padded},
    owners,
};
use itertools::{EitherOrBoth, Itertools};
use oncekv_types::Key;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

/// A guess, since they are not counted.
const EXTENTS_IN_A_COLD_FILE: u64 = 1 << 14;

/// A key's claim to an extent. The index has a row for it if it is listed.
pub type Owned = (Extent, Key);

pub enum Finding {
    /// The list of missing blobs lacks it.
    NeedsRepair(Key),
    /// An item from the past has an extent that no file has.
    Gone(Owned),
    /// An item names it, though it has no file.
    Fileless(SegmentId),
    /// The number of a segment with no file, whose rows may be wrong.
    InDoubt(u32),
    /// The list may lack it.
    Claim(Owned),
}

pub enum Settlement {
    /// These must give up their blobs first.
    Losers(Vec<Owned>),
    Corrections(Corrections),
}

pub struct Corrections {
    pub wrong: Vec<Owned>,
    pub missing: Vec<Owned>,
    /// Such a row is all that knows whose a blob was, if its item is lost.
    pub orphaned: Vec<Owned>,
    /// `None` if nothing in the segment is live.
    pub row: Option<SegmentRow>,
}

#[derive(Default)]
struct Tally {
    is_in_doubt: AtomicBool,
    /// Those that the first passes have counted, in both lists.
    extents: AtomicU64,
}

pub struct Survey {
    pub lost_items: Spans,
    pub lost_extents: Spans,
    pub sketch: Sketch,
    file_bytes: foldhash::HashMap<SegmentId, u32>,
    /// By the files' numbers.
    tallies: foldhash::HashMap<u32, Tally>,
    last_batch: AtomicU64,
}

pub fn place(extent: Extent) -> [u8; 8] {
    format::extent_key(extent.segment, extent.offset_bytes)
}

/// The row doesn't say its segment's kind.
fn decode_listed((at, row): Pair, kind: SegmentKind) -> Result<Owned> {
    let (ExtentRow { len_bytes, key }, (number, offset_bytes)) = (format::decode(&row)?, format::split_extent_key(&at));
    Ok((Extent { segment: SegmentId { number, kind }, offset_bytes, len_bytes }, Key::from_raw(key)))
}

impl Survey {
    pub fn new(loss: &Loss, files: &[FileInfo], memory_bytes: u64) -> Self {
        let file_bytes = foldhash::HashMap::from_iter(
            files.iter().filter_map(|info| Some((info.file.segment()?, info.len_bytes as u32))),
        );
        Self {
            lost_items: loss.within(Table::Items),
            lost_extents: if loss.hides_owners() { Spans::all() } else { loss.within(Table::Extents) },
            sketch: Sketch::new(memory_bytes),
            tallies: file_bytes.keys().map(|id| (id.number, Tally::default())).collect(),
            file_bytes,
            last_batch: AtomicU64::new(0),
        }
    }

    /// The latest that any sketched item names.
    pub fn last_batch(&self) -> u64 {
        self.last_batch.load(Relaxed)
    }

    /// The numbers of the files that have a sketched extent.
    pub fn files_in_doubt(&self) -> impl Iterator<Item = u32> {
        self.tallies.iter().filter(|(_, tally)| tally.is_in_doubt.load(Relaxed)).map(|(number, _)| *number)
    }

    /// About how many it takes in memory to settle the segment.
    pub fn extents_in(&self, number: u32) -> u64 {
        let unknown = if number >= FIRST_COLD_NUMBER { EXTENTS_IN_A_COLD_FILE } else { 0 };
        self.tallies.get(&number).map_or(unknown, |tally| tally.extents.load(Relaxed))
    }

    fn is_in_doubt(&self, extent: Extent, key: &Key) -> bool {
        self.lost_extents.contains(&place(extent)) || self.lost_items.contains(key.raw())
    }

    fn may_differ(&self, extent: Extent, key: &Key) -> bool {
        self.is_in_doubt(extent, key) && self.sketch.may_differ_at(extent)
    }

    fn sketch_extent(&self, extent: Extent, key: &Key, findings: &mut Vec<Finding>) {
        let tally = self.tallies.get(&extent.segment.number).inspect(|tally| _ = tally.extents.fetch_add(1, Relaxed));
        if self.is_in_doubt(extent, key) {
            self.sketch.toggle(extent, key);
            match tally {
                Some(tally) => tally.is_in_doubt.store(true, Relaxed),
                None => findings.push(Finding::InDoubt(extent.segment.number)),
            }
        }
    }

    pub fn sketch_item(&self, view: &View, (key, row): Pair, findings: &mut Vec<Finding>) -> Result<()> {
        let (key, record) = (Key::from_raw(&key), rows::record(&row)?);
        if record.needs_repair() && !view.is_listed_for_repair(&key)? {
            findings.push(Finding::NeedsRepair(key.clone()));
        }
        for slot in record.slots() {
            // A write for each item would have all threads contend for it.
            if slot.since_batch > self.last_batch() {
                self.last_batch.fetch_max(slot.since_batch, Relaxed);
            }
            if owners::is_borrowed(view, &key, slot)? {
                continue;
            }
            let extents = slot.place.extents();
            let is_gone = |extent: &&Extent| self.file_bytes.get(&extent.segment) < Some(&extent.end_bytes());
            if let Some(&gone) = extents.iter().find(is_gone) {
                // No start waits for a drive. Its listing will show whether it has the file.
                if self.lost_items.contains(key.raw()) && !gone.segment.is_cold() {
                    findings.push(Finding::Gone((gone, key.clone())));
                    continue;
                }
                findings.extend(extents.iter().filter(is_gone).map(|extent| Finding::Fileless(extent.segment)));
            }
            extents.iter().for_each(|&extent| self.sketch_extent(extent, &key, findings));
        }
        Ok(())
    }

    pub fn sketch_listed(&self, _: &View, row: Pair, findings: &mut Vec<Finding>) -> Result<()> {
        decode_listed(row, SegmentKind::Log).map(|(extent, key)| self.sketch_extent(extent, &key, findings))
    }

    pub fn find_claims(&self, view: &View, (key, row): Pair, findings: &mut Vec<Finding>) -> Result<()> {
        let key = Key::from_raw(&key);
        let extents = owners::listed_extents(view, &key, &rows::record(&row)?)?.into_iter();
        findings.extend(extents.filter(|&it| self.may_differ(it, &key)).map(|it| Finding::Claim((it, key.clone()))));
        Ok(())
    }

    /// `held` are the extents of unapplied entries there, and `disowned` the claims that have been given up.
    pub fn settle(
        &self,
        view: &View,
        segment: SegmentId,
        held: &[Extent],
        disowned: &BTreeSet<Owned>,
    ) -> Result<Settlement> {
        let (start, end) = (format::extent_key(segment, 0), format::extent_key(segment, u32::MAX));
        let claim = |(at, row): Pair| {
            let (at, key) = at.split_at(start.len());
            let (offset_bytes, len_bytes) = (format::split_extent_key(at).1, format::decode(&row)?);
            Ok((Extent { segment, offset_bytes, len_bytes }, Key::from_raw(key)))
        };
        let mut claims: Vec<Owned> =
            view.range(Table::Claims, &start, Some(&end)).map(|row| claim(row?)).try_collect()?;
        let listed = view.range(Table::Extents, &start, Some(&end)).map(|row| decode_listed(row?, segment.kind));
        let listed: Vec<Owned> = listed.try_collect()?;
        claims.sort();

        let (mut agreed, mut orphaned) = (Vec::with_capacity(listed.len()), Vec::new());
        for owned @ (extent, key) in &listed {
            if !self.may_differ(*extent, key) {
                agreed.push(owned.clone());
            } else if self.lost_items.contains(key.raw()) && claims.binary_search(owned).is_err() {
                orphaned.push(owned.clone());
            }
        }
        claims.append(&mut agreed);
        claims.retain(|claim| !disowned.contains(claim));
        claims.sort();
        let losers = self.losers(view, &claims, held)?;
        if !losers.is_empty() {
            return Ok(Settlement::Losers(losers));
        }

        let live_bytes = claims.iter().map(|(extent, _)| extent.len_bytes).sum();
        let end_bytes = claims.last().map_or(0, |(extent, _)| padded(extent.end_bytes()));
        let size_bytes = end_bytes.max(self.file_bytes.get(&segment).copied().unwrap_or(0));
        let row = (live_bytes > 0).then(|| SegmentRow::new(segment, size_bytes, live_bytes, 0));
        let differences = listed.into_iter().merge_join_by(claims, Ord::cmp).filter(|pair| !pair.is_both());
        let (wrong, missing): (Vec<_>, Vec<_>) = differences.map(EitherOrBoth::left_and_right).unzip();
        let [wrong, missing] = [wrong, missing].map(|rows| rows.into_iter().flatten().collect());
        Ok(Settlement::Corrections(Corrections { wrong, missing, orphaned, row }))
    }

    /// An item from the past may claim bytes that another blob has since been given. `claims` are in order.
    fn losers(&self, view: &View, claims: &[Owned], held: &[Extent]) -> Result<Vec<Owned>> {
        let overlaps = |taken: &BTreeMap<u32, u32>, extent: Extent| {
            taken.range(..extent.end_bytes()).next_back().is_some_and(|(_, &end)| end > extent.offset_bytes)
        };
        let mut taken = BTreeMap::from_iter(held.iter().map(|extent| (extent.offset_bytes, extent.end_bytes())));
        let (mut contested, mut reached_bytes) = (Vec::new(), 0);
        for (at, (extent, key)) in claims.iter().enumerate() {
            let meets_next = claims.get(at + 1).is_some_and(|(next, _)| next.offset_bytes < extent.end_bytes());
            if extent.offset_bytes < reached_bytes || meets_next || overlaps(&taken, *extent) {
                let record = view.item(key)?;
                let slot = record.iter().flat_map(Record::slots).find(|slot| slot.place.extents().contains(extent));
                let sharing = slot.map(|slot| owners::sharing(view, key, slot)).transpose()?;
                let is_certain =
                    sharing.iter().flatten().chain([key]).any(|owner| !self.lost_items.contains(owner.raw()));
                // Blocks are given to a later blob only once the earlier is dead.
                contested.push((is_certain, slot.map(|slot| slot.since_batch), at));
            }
            reached_bytes = reached_bytes.max(extent.end_bytes());
        }
        let mut losers = Vec::new();
        for (.., at) in contested.into_iter().sorted().rev() {
            let claim @ (extent, _) = &claims[at];
            match overlaps(&taken, *extent) {
                true => losers.push(claim.clone()),
                false => _ = taken.insert(extent.offset_bytes, extent.end_bytes()),
            }
        }
        Ok(losers)
    }
}
