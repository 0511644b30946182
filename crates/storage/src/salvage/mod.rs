//! Makes a store consistent again after its index has lost rows.
//!
//! In a [`LostSpan`], any row may be missing or out of date. Items there are kept all the same: most are current, and
//! a comparison with a peer then saves fetching their blobs. All that follows from the items is made to agree with them.
//! Each step can be repeated, so a crash only makes it start again. It ends when the node forgets the [`Loss`].
//!
//! Nearly all of a large index is items and the list of extents. If only one of the two has lost rows, a [`Mender`] does
//! that while the store runs. Any other loss takes a [`Rebuild`] as the store opens.

mod compare;
mod mend;
mod owners;
mod rebuild;
mod sketch;
mod survey;
mod walk;

use crate::{
    Result,
    disk::{LostSpan, SegmentId},
    format::{self, NodeTable, Table},
    index::{Index, View},
    model::Extent,
};
use bytes::Bytes;
pub use compare::{Finding, has_extent};
use itertools::Itertools;
pub use mend::{Mender, Stage};
use oncekv_types::{Key, Span};
pub use owners::mend_owners;
pub use rebuild::Rebuild;

/// Where the index may be wrong.
#[derive(Default)]
pub struct Loss(Vec<LostSpan>);

/// The value of a [`LostSpan`]'s row once the node has seen to it, while a [`Mender`] has yet to. Release 0.4.0 ignores
/// the value, and so deals with the loss afresh.
const SEEN: &[u8] = &[1];

impl Loss {
    pub(crate) fn load(view: &View) -> Result<Self> {
        Self::load_where(view, |_| true)
    }

    /// The part that the node has yet to see to.
    pub(crate) fn load_unseen(view: &View) -> Result<Self> {
        Self::load_where(view, |row| row != SEEN)
    }

    fn load_where(view: &View, is_wanted: fn(&[u8]) -> bool) -> Result<Self> {
        let rows = view.range(Table::Lost, &[], None).filter_ok(|(_, row)| is_wanted(row));
        rows.map(|row| format::decode(&row?.0)).try_collect().map(Self)
    }

    pub(crate) fn mark_seen(self, index: &mut Index) {
        self.0.iter().for_each(|span| index.insert_bytes(Table::Lost, &span.key()[1..], SEEN.into()));
    }

    pub(crate) fn remove(self, index: &mut Index) {
        self.0.iter().for_each(|span| index.remove(Table::Lost, &span.key()[1..]));
    }

    pub(crate) fn remove_seen(index: &mut Index) -> Result<()> {
        Self::load_where(index.view(), |row| row == SEEN).map(|seen| seen.remove(index))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it took what everything else is read by: the checkpoint, a log, the node's own state, or an earlier
    /// record of a loss. The store then opens like an old disk, with no entries, and no key can be trusted.
    pub fn is_total(&self) -> bool {
        [Table::Lost, Table::Checkpoint, Table::Logs, Table::Node].into_iter().any(|table| self.touches_table(table))
    }

    pub fn touches_items(&self, span: &Span) -> bool {
        self.is_total() || self.touches(&Table::Items.key(span.start.raw()), &Table::Items.key(span.end.raw()))
    }

    /// Where it [touches items](Self::touches_items).
    pub fn item_spans(&self) -> Vec<Span> {
        let spans = if self.is_total() { Spans::all() } else { self.within(Table::Items) };
        spans.0.iter().map(|(start, end)| Span { start: Key::from_raw(start), end: Key::from_raw(end) }).collect()
    }

    /// Whether blobs may be on the disk that the index no longer lists.
    pub(crate) fn hides_blobs(&self) -> bool {
        self.is_total() || self.touches_table(Table::Items) || self.touches_table(Table::Spares)
    }

    /// From `start` to before `end`.
    pub fn touches_rows(&self, table: NodeTable, start: &[u8], end: &[u8]) -> bool {
        self.touches(&Table::from(table).key(start), &Table::from(table).key(end))
    }

    /// Any shared blob may then be listed under the wrong key.
    fn hides_owners(&self) -> bool {
        !self.within(Table::Owners).0.is_empty()
    }

    pub(crate) fn touches_table(&self, table: Table) -> bool {
        self.touches(&[table as u8], &[table as u8 + 1])
    }

    pub fn touches_item(&self, key: &Key) -> bool {
        self.0.iter().any(|span| (&span.start..&span.end).contains(&&Table::Items.key(key.raw())))
    }

    /// Its row in the list of extents.
    pub(crate) fn touches_extent(&self, extent: Extent) -> bool {
        self.within(Table::Extents).contains(&format::extent_key(extent.segment, extent.offset_bytes))
    }

    pub(crate) fn touches_extents_of(&self, id: SegmentId) -> bool {
        self.within(Table::Extents).overlaps_extents_of(id)
    }

    fn within(&self, table: Table) -> Spans {
        // The record of a loss that was still being mended may be gone.
        if self.touches_table(Table::Lost) {
            return Spans::all();
        }
        let (first, end) = (table.key(&[]), table.key(Spans::END));
        let cut = self.0.iter().map(|span| ((&span.start).max(&first), (&span.end).min(&end)));
        let cut = cut.filter(|(start, end)| start < end).map(|(start, end)| (start.slice(1..), end.slice(1..)));
        let mut spans = Vec::<(Bytes, Bytes)>::new();
        for (start, end) in cut.sorted() {
            match spans.last_mut().filter(|last| start <= last.1) {
                Some(last) => last.1 = end.max(last.1.clone()),
                None => spans.push((start, end)),
            }
        }
        Spans(spans)
    }

    fn touches(&self, start: &[u8], end: &[u8]) -> bool {
        self.0.iter().any(|span| *span.start < *end && *start < *span.end)
    }
}

/// Takes each key in doubt off the list of missing blobs, if its item lacks none. Returns how many keys are left on it.
fn prune_repairs(
    index: &mut Index,
    is_in_doubt: impl Fn(&Key) -> bool,
    on_change: impl Fn(&mut Index) -> Result<()>,
) -> Result<u64> {
    let (view, mut count) = (index.view().clone(), 0);
    for row in view.range(Table::Damaged, &[], None) {
        let key = Key::from_raw(&row?.0);
        if is_in_doubt(&key) && !view.item(&key)?.is_some_and(|record| record.needs_repair()) {
            index.remove(Table::Damaged, key.raw());
            on_change(index)?;
        } else {
            count += 1;
        }
    }
    Ok(count)
}

/// Spans of one table's keys, without its tag. They are in order, and apart.
#[derive(Clone)]
struct Spans(Vec<(Bytes, Bytes)>);

impl Spans {
    /// No key of a table is as great.
    const END: &[u8] = &[0xff; 9];

    fn all() -> Self {
        Self(vec![(Bytes::new(), Self::END.into())])
    }

    fn contains(&self, key: &[u8]) -> bool {
        self.overlaps(key, key)
    }

    /// For spans of the list of extents.
    fn overlaps_extents_of(&self, id: SegmentId) -> bool {
        let [first, last] = [0, u32::MAX].map(|offset_bytes| format::extent_key(id, offset_bytes));
        self.overlaps(&first, &last)
    }

    /// With any key from `first` to `last`.
    fn overlaps(&self, first: &[u8], last: &[u8]) -> bool {
        self.0.get(self.0.partition_point(|(_, end)| **end <= *first)).is_some_and(|(start, _)| **start <= *last)
    }
}
