//! Makes the items and the list of extents agree again while the store runs, if only one of the two has lost rows.
//!
//! The other is then right, and so are the space accounts. Until a [`Comparison`] has found every difference, and a
//! checkpoint has the result, two rules keep a wrong row from doing harm:
//!
//! - No segment that a wrong row may name is written to, or given back.
//! - An item gives up an extent only if the extent is its own: see [`Mender::unlist`].

use super::{
    Loss, Spans,
    compare::{Comparison, Finding},
    prune_repairs,
};
use crate::{
    Result, Settings,
    disk::{JobId, Output, SegmentId},
    drive::FIRST_COLD_NUMBER,
    format::{self, Table},
    index::{Index, View},
    jobs::{Jobs, Task},
    model::{Extent, Located},
};
use oncekv_types::{Key, Value};
use std::sync::Arc;

/// An item from the past may name a file that has been removed. New files skip so many numbers, so that none takes its name.
const SKIPPED_SEGMENTS: u32 = 1 << 16;
/// A step reads one row for so many bytes of the memtable.
const BYTES_PER_STEP_ROW: u64 = 8 << 10;

/// The rows that may be wrong.
pub struct Doubt {
    lost: Lost,
    /// No wrong row names a segment on flash with this number, or a later one. Nor does any name a new cold file.
    first_new_segment: u32,
}

enum Lost {
    Items(Spans),
    List(Spans),
}

impl Doubt {
    pub(super) fn items(&self) -> Option<&Spans> {
        if let Lost::Items(spans) = &self.lost { Some(spans) } else { None }
    }

    pub(super) fn list(&self) -> Option<&Spans> {
        if let Lost::List(spans) = &self.lost { Some(spans) } else { None }
    }

    pub fn covers(&self, extent: Extent, key: &Key) -> bool {
        (extent.segment.number < self.first_new_segment || extent.segment.is_cold())
            && match &self.lost {
                Lost::Items(spans) => spans.contains(key.raw()),
                Lost::List(spans) => spans.contains(&format::extent_key(extent.segment, extent.offset_bytes)),
            }
    }
}

/// What [`crate::Store`] does next for a [`Mender`], once its job has ended.
pub enum Stage {
    Compare,
    /// For strays that are intact.
    Copy(Vec<(Located, Value)>),
    AwaitCheckpoint(u64),
}

type Step = (Comparison, Result<Vec<Finding>>);

pub struct Mender {
    doubt: Arc<Doubt>,
    /// A step takes it along.
    comparison: Option<Comparison>,
    step: Option<(JobId, Output<Step>)>,
    step_rows: usize,
    /// Blobs that items from the past have at places which have died. Each is copied if it is still there.
    strays: Vec<Located>,
    /// `None` while a job runs.
    pub stage: Option<Stage>,
}

impl Mender {
    /// `None` if the loss needs a [`super::Rebuild`]. `next_segment` is past every file's number. `kept_below` is the
    /// checkpoint's, unless items have been lost since.
    pub fn new(
        loss: &Loss,
        view: &View,
        next_segment: u32,
        kept_below: Option<u32>,
        settings: &Settings,
    ) -> Result<Option<Self>> {
        if loss.is_total()
            || [Table::Damaged, Table::Segments, Table::Owners].into_iter().any(|table| loss.touches_table(table))
        {
            return Ok(None);
        }
        // A rebuild has been interrupted, or the list has rows from the past that a new file would inherit.
        let claims = view.range(Table::Claims, &[], None);
        let later = view.range(Table::Extents, &next_segment.to_be_bytes(), Some(&FIRST_COLD_NUMBER.to_be_bytes()));
        if claims.chain(later).next().transpose()?.is_some() {
            return Ok(None);
        }
        let (items, list) = (loss.within(Table::Items), loss.within(Table::Extents));
        let (lost, first_new_segment) = match (items.0.is_empty(), list.0.is_empty()) {
            (false, true) => (Lost::Items(items), kept_below.unwrap_or(next_segment + SKIPPED_SEGMENTS)),
            (true, false) => (Lost::List(list), next_segment),
            _ => return Ok(None),
        };
        let doubt = Arc::new(Doubt { lost, first_new_segment });
        Ok(Some(Self {
            comparison: Some(Comparison::new(doubt.clone(), settings.memtable_bytes)),
            doubt,
            step: None,
            step_rows: settings.memtable_bytes.div_ceil(BYTES_PER_STEP_ROW) as usize,
            strays: Vec::new(),
            stage: Some(Stage::Compare),
        }))
    }

    /// Otherwise the list has lost rows.
    pub fn has_lost_items(&self) -> bool {
        self.doubt.items().is_some()
    }

    pub fn doubts(&self, extent: Extent, key: &Key) -> bool {
        self.doubt.covers(extent, key)
    }

    pub fn first_new_segment(&self) -> u32 {
        self.doubt.first_new_segment
    }

    /// Whether a wrong row may name it.
    pub fn keeps(&self, id: SegmentId) -> bool {
        id.number < self.doubt.first_new_segment && self.doubt.list().is_none_or(|list| list.overlaps_extents_of(id))
    }

    /// Takes the keys whose items lack nothing off the list of missing blobs. Returns how many are left. Blocks.
    pub fn prune_repairs(&self, index: &mut Index) -> Result<u64> {
        prune_repairs(index, |key| self.doubts_item(key), |_| Ok(()))
    }

    fn doubts_item(&self, key: &Key) -> bool {
        self.doubt.items().is_some_and(|spans| spans.contains(key.raw()))
    }

    /// For an extent that the key's item has. It is `false` if the item is from the past, and the extent has died already.
    pub fn is_own(&self, index: &Index, extent: Extent, key: &Key) -> Result<bool> {
        Ok(!(self.has_lost_items() && self.doubts(extent, key)) || index.lists(extent, key)?)
    }

    /// Takes the extent off the list if it is the key's own, and says whether it was.
    pub fn unlist(&self, index: &mut Index, extent: Extent, key: &Key) -> Result<bool> {
        let is_own = self.is_own(index, extent, key)?;
        if is_own {
            index.strike_extent(extent);
        }
        Ok(is_own)
    }

    /// For a key whose item needs repair.
    pub fn is_listed_for_repair(&self, view: &View, key: &Key) -> Result<bool> {
        Ok(!self.doubts_item(key) || view.is_listed_for_repair(key)?)
    }

    pub fn add_stray(&mut self, blob: Located) {
        self.strays.push(blob);
    }

    /// Up to the one that brings them to this size.
    pub fn take_strays(&mut self, bytes: u64) -> Vec<Located> {
        let mut taken_bytes = 0;
        let next = || self.strays.pop_if(|_| taken_bytes < bytes).inspect(|it| taken_bytes += it.place().disk_bytes());
        std::iter::from_fn(next).collect()
    }

    /// Returns `false` if the comparison has ended.
    pub fn start_step(&mut self, view: &View, jobs: &mut Jobs) -> bool {
        let Some(mut comparison) = self.comparison.take().filter(|it| !it.has_ended()) else { return false };
        let (view, rows) = (view.clone(), self.step_rows);
        let step = move || {
            let findings = comparison.step(&view, rows);
            (comparison, findings)
        };
        self.step = Some(jobs.work(Task::Compare, step));
        true
    }

    pub fn step_job(&self) -> Option<JobId> {
        self.step.as_ref().map(|(job, _)| *job)
    }

    pub fn finish_step(&mut self) -> Result<Vec<Finding>> {
        let (comparison, findings) = self.step.take().expect("one was started").1.take();
        self.comparison = Some(comparison);
        findings
    }
}
