//! Moves many values: several puts at a time within a fixed memory, with progress and a closing line.

use crate::output::{bytes, counted, progress};
use anyhow::{Context, Result};
use indicatif::ProgressBar;
use oncekv_client::{Deletion, Error};
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, fmt};
use tokio::task::JoinSet;

const AT_ONCE: usize = 128;
const BYTES_AT_ONCE: u64 = 48 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub keys: u64,
    pub bytes: u64,
    pub skipped: u64,
    pub deleted: u64,
    /// Kept versions. Their bytes count above.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub versions: u64,
}

pub fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl std::ops::Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            keys: self.keys + other.keys,
            bytes: self.bytes + other.bytes,
            skipped: self.skipped + other.skipped,
            deleted: self.deleted + other.deleted,
            versions: self.versions + other.versions,
        }
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", counted(self.keys, "key"))?;
        if self.versions > 0 {
            write!(f, " and {}", counted(self.versions, "kept version"))?;
        }
        write!(f, " ({})", bytes(self.bytes))?;
        if self.deleted > 0 {
            write!(f, " and {}", counted(self.deleted, "delete"))?;
        }
        if self.skipped > 0 { write!(f, ", and skipped {}", self.skipped) } else { Ok(()) }
    }
}

pub struct Meter {
    bar: ProgressBar,
    totals: Totals,
}

impl Default for Meter {
    fn default() -> Self {
        Self::new()
    }
}

impl Meter {
    pub fn new() -> Self {
        Self { bar: progress("{spinner} {decimal_bytes} at {decimal_bytes_per_sec}"), totals: Totals::default() }
    }

    /// One with totals of its own, which shows its progress together with this one's.
    pub fn sibling(&self) -> Self {
        Self { bar: self.bar.clone(), totals: Totals::default() }
    }

    pub fn count_deleted(&mut self) {
        self.totals.deleted += 1;
    }

    pub fn count(&mut self, size: u64) {
        self.totals.keys += 1;
        self.totals.bytes += size;
        self.bar.inc(size);
    }

    pub fn count_version(&mut self, size: u64) {
        self.totals.versions += 1;
        self.totals.bytes += size;
        self.bar.inc(size);
    }

    pub fn skip(&mut self, why: impl fmt::Display) {
        self.totals.skipped += 1;
        self.bar.suspend(|| crate::output::warn(format_args!("skipped {why}")));
    }

    pub fn finish(self) -> Totals {
        self.totals
    }
}

pub struct Uploads {
    pub meter: Meter,
    /// Each gives its key, and whether it was stored.
    running: JoinSet<(String, Result<bool, Error>)>,
    running_sizes: HashMap<String, u64>,
    running_bytes: u64,
}

impl Uploads {
    pub fn new(meter: Meter) -> Self {
        Self { meter, running: JoinSet::new(), running_sizes: HashMap::new(), running_bytes: 0 }
    }

    /// Waits for room, and starts the put. It fails if an earlier one has. Puts of one key keep their order.
    pub async fn start(
        &mut self,
        key: String,
        size: u64,
        put: impl Future<Output = Result<bool, Error>> + Send + 'static,
    ) -> Result<()> {
        while self.must_wait(&key, size) && self.collect_one().await? {}
        self.running_bytes += size;
        self.running_sizes.insert(key.clone(), size);
        self.running.spawn(async move { (key, put.await) });
        Ok(())
    }

    fn must_wait(&self, key: &str, size: u64) -> bool {
        self.running.len() >= AT_ONCE
            || self.running_bytes + size > BYTES_AT_ONCE
            || self.running_sizes.contains_key(key)
    }

    async fn collect_one(&mut self) -> Result<bool> {
        let Some((key, stored)) = self.running.join_next().await.transpose()? else { return Ok(false) };
        let size = self.running_sizes.remove(&key).expect("it was running");
        self.running_bytes -= size;
        match stored.with_context(|| format!("stopped at {key:?}, after {}", self.meter.totals))? {
            true => self.meter.count(size),
            false => self.meter.totals.skipped += 1,
        }
        Ok(true)
    }

    pub async fn finish(mut self) -> Result<Totals> {
        while self.collect_one().await? {}
        Ok(self.meter.finish())
    }
}

/// Shows its progress, and returns how many keys it deleted.
pub async fn finish_deletion(mut deletion: Deletion, deleted_before: u64) -> Result<u64> {
    let bar = progress("{spinner} deleted {human_pos} keys in {elapsed}").with_position(deleted_before);
    let stopped = || format!("stopped after {}", counted(bar.position(), "key"));
    while let Some(deleted) = deletion.step().await.with_context(stopped)? {
        bar.inc(deleted);
    }
    Ok(bar.position())
}
