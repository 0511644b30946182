//! Moves many values: several puts at a time within a fixed memory, with progress and a closing line.

use crate::output::{bytes, counted, progress};
use anyhow::{Context, Result};
use indicatif::ProgressBar;
use oncekv_client::Error;
use serde::Serialize;
use std::{collections::HashMap, fmt};
use tokio::task::JoinSet;

const AT_ONCE: usize = 128;
const BYTES_AT_ONCE: usize = 48 << 20;

#[derive(Clone, Copy, Default, Serialize)]
pub struct Totals {
    pub keys: u64,
    pub bytes: u64,
    pub skipped: u64,
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} ({})", counted(self.keys, "key"), bytes(self.bytes))?;
        if self.skipped > 0 { write!(f, ", and skipped {}", self.skipped) } else { Ok(()) }
    }
}

pub struct Meter {
    bar: ProgressBar,
    totals: Totals,
}

impl Meter {
    pub fn new() -> Self {
        Self { bar: progress("{spinner} {msg}, {decimal_bytes} at {decimal_bytes_per_sec}"), totals: Totals::default() }
    }

    pub fn count(&mut self, size: usize) {
        self.totals.keys += 1;
        self.totals.bytes += size as u64;
        self.bar.set_position(self.totals.bytes);
        self.bar.set_message(counted(self.totals.keys, "key"));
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
    running_sizes: HashMap<String, usize>,
    running_bytes: usize,
}

impl Uploads {
    pub fn new() -> Self {
        Self { meter: Meter::new(), running: JoinSet::new(), running_sizes: HashMap::new(), running_bytes: 0 }
    }

    /// Waits for room, and starts the put. It fails if an earlier one has. Puts of one key keep their order.
    pub async fn start(
        &mut self,
        key: String,
        size: usize,
        put: impl Future<Output = Result<bool, Error>> + Send + 'static,
    ) -> Result<()> {
        while self.must_wait(&key, size) && self.collect_one().await? {}
        self.running_bytes += size;
        self.running_sizes.insert(key.clone(), size);
        self.running.spawn(async move { (key, put.await) });
        Ok(())
    }

    fn must_wait(&self, key: &str, size: usize) -> bool {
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
