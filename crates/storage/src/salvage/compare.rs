//! Finds where the items and the list of extents differ, in steps that run off the node's loop.
//!
//! Each step reads the index as it is then. A row that changes between two passes only makes others look suspect, and a
//! wrong one stays as it is until it is found. So nothing is missed, though a finding may be out of date.

use super::{Spans, mend::Doubt, sketch::Sketch};
use crate::{
    Result,
    disk::{SegmentId, SegmentKind},
    format::{self, Table, rows::ExtentRow},
    index::View,
    model::{Extent, Record},
    owners,
};
use bytes::Bytes;
use oncekv_types::{Key, Span};
use std::sync::Arc;

/// What a lookup counts for, in rows that are read in order.
const LOOKUP_ROWS: usize = 32;

pub enum Finding {
    /// A row of the list that its key's item may not have. The row doesn't say its segment's kind.
    Listed(Extent, Key),
    /// An item that the list of extents, or that of missing blobs, may lack.
    Item(Key),
}

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    SketchItems,
    SketchList,
    CheckList,
    CheckItems,
}

pub struct Comparison {
    doubt: Arc<Doubt>,
    sketch: Sketch,
    /// Each with a span of its table. The next is the last.
    left: Vec<(Pass, Bytes, Bytes)>,
    findings: Vec<Finding>,
    /// In this step.
    rows: usize,
}

impl Comparison {
    pub fn new(doubt: Arc<Doubt>, memory_bytes: u64) -> Self {
        let (items, list) = (doubt.items().cloned(), doubt.list().cloned());
        let (items, list) = (items.unwrap_or_else(Spans::all), list.unwrap_or_else(Spans::all));
        let passes = [
            (Pass::SketchItems, &items),
            (Pass::SketchList, &list),
            (Pass::CheckList, &list),
            (Pass::CheckItems, &items),
        ];
        let left = passes
            .into_iter()
            .flat_map(|(pass, spans)| spans.0.iter().map(move |it| (pass, it.0.clone(), it.1.clone())));
        Self { left: left.rev().collect(), doubt, sketch: Sketch::new(memory_bytes), findings: Vec::new(), rows: 0 }
    }

    pub fn has_ended(&self) -> bool {
        self.left.is_empty()
    }

    /// Reads about so many rows.
    pub fn step(&mut self, view: &View, most_rows: usize) -> Result<Vec<Finding>> {
        let (pass, start, end) = self.left.pop().expect("it has not ended");
        self.rows = 0;
        if matches!(pass, Pass::SketchItems | Pass::CheckItems) {
            for row in view.items(&Span { start: Key::from_raw(&start), end: Key::from_raw(&end) }) {
                let (key, record) = row?;
                if self.rows >= most_rows {
                    self.left.push((pass, Bytes::copy_from_slice(key.raw()), end));
                    break;
                }
                self.take_item(pass, view, key, &record)?;
            }
        } else {
            for row in view.range(Table::Extents, &start, Some(&end)) {
                let (at, row) = row?;
                if self.rows >= most_rows {
                    self.left.push((pass, at, end));
                    break;
                }
                self.take_listed(pass, view, &at, format::decode(&row)?)?;
            }
        }
        Ok(std::mem::take(&mut self.findings))
    }

    fn take_item(&mut self, pass: Pass, view: &View, key: Key, record: &Record) -> Result<()> {
        self.rows += 1;
        let mut is_suspect = false;
        if pass == Pass::SketchItems && self.doubt.items().is_some() && record.needs_repair() {
            self.rows += LOOKUP_ROWS;
            is_suspect = !view.is_listed_for_repair(&key)?;
        }
        for extent in owners::listed_extents(view, &key, record)? {
            if self.is_suspect(pass, extent, &key) {
                is_suspect |= view.stored_extent(extent)? != Some((extent.len_bytes, key.clone()));
            }
        }
        self.findings.extend(is_suspect.then_some(Finding::Item(key)));
        Ok(())
    }

    fn take_listed(&mut self, pass: Pass, view: &View, at: &[u8], row: ExtentRow) -> Result<()> {
        self.rows += 1;
        let ((number, offset_bytes), key) = (format::split_extent_key(at), Key::from_raw(row.key));
        let segment = SegmentId { number, kind: SegmentKind::Log };
        let extent = Extent { segment, offset_bytes, len_bytes: row.len_bytes };
        if self.is_suspect(pass, extent, &key) && !has_extent(view, &key, extent)? {
            self.findings.push(Finding::Listed(extent, key));
        }
        Ok(())
    }

    /// Whether the other table has to be asked for it. The first two passes only sketch it.
    fn is_suspect(&mut self, pass: Pass, extent: Extent, key: &Key) -> bool {
        if !self.doubt.covers(extent, key) {
            return false;
        }
        if matches!(pass, Pass::SketchItems | Pass::SketchList) {
            self.sketch.toggle(extent, key);
            return false;
        }
        let may_differ = self.sketch.may_differ_at(extent);
        self.rows += LOOKUP_ROWS * usize::from(may_differ);
        may_differ
    }
}

/// Whatever its segment's kind.
pub fn has_extent(view: &View, key: &Key, extent: Extent) -> Result<bool> {
    let place = |it: &Extent| (it.segment.number, it.offset_bytes, it.len_bytes);
    let record = view.item(key)?;
    Ok(record
        .iter()
        .flat_map(Record::slots)
        .flat_map(|slot| slot.place.extents())
        .any(|it| place(it) == place(&extent)))
}
