//! Reads a table of the index on many threads at once, for a store that is opening.

use super::Spans;
use crate::{
    Result,
    disk::{Disk, Pair, Work},
    format::Table,
    index::View,
};
use bytes::Bytes;
use itertools::Itertools;
use std::{collections::VecDeque, sync::Arc};

/// More than a disk has threads, since parts differ in length.
const PARTS_AT_ONCE: usize = 64;
const FINDING_BYTES: usize = 128;

/// Returns the results in order. Blocks.
pub fn side_by_side<T: Send + 'static>(
    disk: &dyn Disk,
    work: impl Iterator<Item = impl FnOnce() -> Result<T> + Send + 'static>,
) -> Result<Vec<T>> {
    let (work, outputs): (Vec<_>, Vec<_>) = work.map(Work::new).unzip();
    disk.run_all(work);
    outputs.into_iter().map(|output| output.take()).collect()
}

type Look<F> = dyn Fn(&View, Pair, &mut Vec<F>) -> Result<()> + Send + Sync;

/// It sees each row once, in no set order. Changes to items that are still in memory are hidden from it.
pub struct Walk<F> {
    table: Table,
    parts: VecDeque<(Bytes, Bytes)>,
    look: Arc<Look<F>>,
    /// A part that has so many is broken off until the next step.
    most_findings: usize,
}

impl<F: Send + 'static> Walk<F> {
    pub fn new(
        view: &View,
        (table, spans): (Table, &Spans),
        memory_bytes: u64,
        look: impl Fn(&View, Pair, &mut Vec<F>) -> Result<()> + Send + Sync + 'static,
    ) -> Self {
        let parts = spans.0.iter().flat_map(|(start, end)| {
            [start.clone()].into_iter().chain(view.split_keys(table, start, end)).chain([end.clone()]).tuple_windows()
        });
        let most_findings = (memory_bytes as usize).div_ceil(PARTS_AT_ONCE * FINDING_BYTES).max(1);
        Self { table, parts: parts.collect(), look: Arc::new(look), most_findings }
    }

    /// `None` once it has ended. Blocks.
    pub fn step(&mut self, disk: &dyn Disk, view: &View) -> Result<Option<Vec<F>>> {
        if self.parts.is_empty() {
            return Ok(None);
        }
        let (table, most_findings) = (self.table, self.most_findings);
        let work = self.parts.drain(..self.parts.len().min(PARTS_AT_ONCE)).map(|(start, end)| {
            let (view, look, mut findings) = (view.clone(), self.look.clone(), Vec::new());
            move || {
                for row in view.range(table, &start, Some(&end)) {
                    match row? {
                        (next, _) if findings.len() >= most_findings => return Ok((findings, Some((next, end)))),
                        row => look(&view, row, &mut findings)?,
                    }
                }
                Ok((findings, None))
            }
        });
        let (findings, left): (Vec<_>, Vec<_>) = side_by_side(disk, work)?.into_iter().unzip();
        self.parts.extend(left.into_iter().flatten());
        Ok(Some(findings.into_iter().flatten().collect()))
    }
}
