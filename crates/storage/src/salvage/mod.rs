//! Makes a store consistent again after its index has lost rows.
//!
//! In a [`LostSpan`], any row may be missing or out of date. Items there are kept all the same: most are current, and
//! a comparison with a peer then saves fetching their blobs. All that follows from the items is made to agree with them.
//! Each step can be repeated, so a crash only makes it start again. It ends when the node forgets the [`Loss`].

mod rebuild;
mod sketch;

use crate::{
    Result,
    disk::LostSpan,
    format::{self, NodeTable, Table},
    index::{Index, View},
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_types::{Key, Span};
pub use rebuild::Rebuild;

/// Where the index may be wrong.
#[derive(Default)]
pub struct Loss(Vec<LostSpan>);

impl Loss {
    pub(crate) fn load(view: &View) -> Result<Self> {
        view.range(Table::Lost, &[], None).map(|row| format::decode(&row?.0)).try_collect().map(Self)
    }

    pub(crate) fn forget(&mut self, index: &mut Index) {
        self.0.drain(..).for_each(|span| index.remove(Table::Lost, &span.key()[1..]));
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

    /// Whether blobs may be on the disk that the index no longer lists.
    pub(crate) fn hides_blobs(&self) -> bool {
        self.is_total() || self.touches_table(Table::Items) || self.touches_table(Table::Spares)
    }

    /// From `start` to before `end`.
    pub fn touches_rows(&self, table: NodeTable, start: &[u8], end: &[u8]) -> bool {
        self.touches(&Table::from(table).key(start), &Table::from(table).key(end))
    }

    pub(crate) fn touches_table(&self, table: Table) -> bool {
        self.touches(&[table as u8], &[table as u8 + 1])
    }

    pub fn touches_item(&self, key: &Key) -> bool {
        self.0.iter().any(|span| (&span.start..&span.end).contains(&&Table::Items.key(key.raw())))
    }

    fn within(&self, table: Table) -> Spans {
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

    /// With any key from `first` to `last`.
    fn overlaps(&self, first: &[u8], last: &[u8]) -> bool {
        self.0.get(self.0.partition_point(|(_, end)| **end <= *first)).is_some_and(|(start, _)| **start <= *last)
    }
}
