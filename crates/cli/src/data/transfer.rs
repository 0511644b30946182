//! Moves many values: several puts at a time within a fixed memory, with progress and a closing line.

use crate::output::{bytes, counted, progress};
use anyhow::{Context, Result};
use indicatif::ProgressBar;
use oncekv_client::{Error, Write};
use serde::Serialize;
use std::fmt;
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
    /// Each gives its size, and whether its condition held.
    running: JoinSet<(usize, Result<bool>)>,
    running_bytes: usize,
}

impl Uploads {
    pub fn new() -> Self {
        Self { meter: Meter::new(), running: JoinSet::new(), running_bytes: 0 }
    }

    /// Waits for room, and starts the put. It fails if an earlier one has.
    pub async fn start(&mut self, key: String, size: usize, put: Write<String>) -> Result<()> {
        while (self.running.len() >= AT_ONCE || self.running_bytes + size > BYTES_AT_ONCE) && self.collect_one().await?
        {
        }
        self.running_bytes += size;
        self.running.spawn(async move {
            match put.exactly_once().await {
                Err(Error::ConditionFailed { .. }) => (size, Ok(false)),
                answer => (size, answer.map(|_| true).with_context(|| format!("{key:?}"))),
            }
        });
        Ok(())
    }

    async fn collect_one(&mut self) -> Result<bool> {
        let Some((size, stored)) = self.running.join_next().await.transpose()? else { return Ok(false) };
        self.running_bytes -= size;
        match stored.with_context(|| format!("stopped after {}", self.meter.totals))? {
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
