//! Searches of the index for blobs to move, to check or to give up. Each takes steps off the loop, over snapshots.
//!
//! What a step finds may be out of date by the time it is used. That is harmless, as for [cleanup](crate::cleanup).

use super::Context;
use crate::{
    Result,
    cleanup::search::{Tenants, tenant},
    disk::Output,
    index::{SegmentView, View},
    jobs::{ColdTask, Task},
    model::{Located, Record, Slot},
    owners,
};
use oncekv_types::{Key, Moment, Span};
use std::sync::Arc;

const KEYS_IN_A_STEP: usize = 4096;
/// The loop rewrites the row of each.
const BLOBS_IN_A_STEP: usize = 512;
const SAMPLES_IN_A_FILE: usize = 64;

type IsWanted = Arc<dyn Fn(&View, &Key, &Record, &Slot) -> Result<bool> + Send + Sync>;

/// Where to go on, unless the search has ended, and what has been found.
type Step = (Option<Cursor>, Vec<Located>);

/// How far a search has got.
pub enum Cursor {
    /// The blobs of one file.
    File(Tenants),
    /// Those that are wanted, in key order.
    Keys { next: Key, is_wanted: IsWanted },
    /// Finds from a sample of these files, with their live bytes, how cold the coldest `share` of all is. It goes on
    /// through the keys for those.
    Sample { files: Vec<(SegmentView, u32)>, share: f64, unix_ms: u64 },
}

#[derive(Default)]
pub struct Lane {
    pub cursor: Option<Cursor>,
    search: Option<Output<Result<Step>>>,
    pub rests_until: Moment,
}

impl Lane {
    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub fn is_ready(&self, now: Moment) -> bool {
        !self.is_searching() && now >= self.rests_until
    }

    /// Begins a step that finds about so many bytes, if it has a cursor.
    pub fn search(&mut self, limit_bytes: u64, task: ColdTask, cx: &mut Context) {
        if let Some(mut cursor) = self.cursor.take() {
            if let Cursor::File(tenants) = &mut cursor {
                tenants.list_missed(cx.index);
            }
            let view = cx.index.view().clone();
            self.search = Some(cx.jobs.work(Task::Cold(task), move || cursor.step(&view, limit_bytes)).1);
        }
    }

    /// It has no cursor afterwards if the search has ended.
    pub fn on_search(&mut self) -> Result<Vec<Located>> {
        let (cursor, blobs) = self.search.take().expect("one was started").take()?;
        self.cursor = cursor;
        Ok(blobs)
    }
}

/// A large blob saves the most flash for each get that it sends to a drive, and an old one is read least.
fn coldness(record: &Record, slot: &Slot, unix_ms: u64) -> u128 {
    let age_ms = (unix_ms + 1).saturating_sub(record.item.modified_unix_ms);
    u128::from(age_ms) * u128::from(slot.place.disk_bytes())
}

impl Cursor {
    fn step(self, view: &View, limit_bytes: u64) -> Result<Step> {
        match self {
            Self::File(mut tenants) => {
                let blobs = tenants.next_blobs(view, limit_bytes)?;
                Ok((tenants.has_more().then_some(Self::File(tenants)), blobs))
            }
            Self::Keys { next, is_wanted } => {
                let (mut blobs, mut bytes) = (Vec::new(), 0);
                for (seen, row) in view.items(&Span::stored().from(&next)).enumerate() {
                    let (key, record) = row?;
                    if seen == KEYS_IN_A_STEP || blobs.len() >= BLOBS_IN_A_STEP || bytes >= limit_bytes {
                        return Ok((Some(Self::Keys { next: key, is_wanted }), blobs));
                    }
                    for (blob, slot) in record.blobs().filter(|(_, slot)| !slot.needs_repair()) {
                        if is_wanted(view, &key, &record, slot)? {
                            bytes += slot.place.disk_bytes();
                            blobs.extend(record.locate_version(&key, blob.version));
                        }
                    }
                }
                Ok((None, blobs))
            }
            Self::Sample { files, share, unix_ms } => {
                let least = least_coldness(view, files, share, unix_ms)?;
                let is_wanted = move |view: &View, key: &Key, record: &Record, slot: &Slot| {
                    Ok(slot.place.is_on_flash()
                        && coldness(record, slot, unix_ms) >= least
                        && !owners::is_borrowed(view, key, slot)?)
                };
                Ok((Some(Self::Keys { next: Key::default(), is_wanted: Arc::new(is_wanted) }), Vec::new()))
            }
        }
    }
}

fn least_coldness(view: &View, files: Vec<(SegmentView, u32)>, share: f64, unix_ms: u64) -> Result<u128> {
    let mut samples = Vec::new();
    for (file, live_bytes) in files {
        // Evenly by bytes, so that each sample stands for as many.
        let (stride_bytes, mut passed_bytes) = (live_bytes.div_ceil(SAMPLES_IN_A_FILE as u32).max(1), 0);
        for (extent, key) in file.live_extents()? {
            let strides = (passed_bytes + extent.len_bytes) / stride_bytes - passed_bytes / stride_bytes;
            passed_bytes += extent.len_bytes;
            if strides > 0
                && let Some(blob) = tenant(view, extent, &key)?.filter(|_| !Span::system().contains(&key))
                && let Some(record) = view.item(&key)?
            {
                samples.push((coldness(&record, &blob.slot, unix_ms), f64::from(strides * stride_bytes)));
            }
        }
    }
    samples.sort_by_key(|&(coldness, _)| std::cmp::Reverse(coldness));
    let mut left_bytes = samples.iter().map(|(_, bytes)| bytes).sum::<f64>() * share;
    let last = samples.into_iter().find(|(_, bytes)| {
        left_bytes -= bytes;
        left_bytes <= 0.0
    });
    Ok(last.map_or(0, |(coldness, _)| coldness))
}
