//! A line for each answered operation, from which any stretch's percentiles can be worked out.

use super::workload::Kind;
use anyhow::{Context, Result};
use std::{
    fs::File,
    io::Write,
    path::Path,
    time::{Duration, SystemTime},
};

pub struct Trace {
    file: File,
    unwritten: String,
}

impl Trace {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("can't write {}", path.display()))?;
        Ok(Self { file, unwritten: "kind,began_unix_s,seconds,bytes\n".into() })
    }

    /// For an operation that has just ended.
    pub fn add(&mut self, kind: Kind, time: Duration, bytes: u64) {
        let began = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(time);
        self.unwritten += &format!("{kind},{:.6},{:.6},{bytes}\n", began.as_secs_f64(), time.as_secs_f64());
    }

    pub fn flush(&mut self) -> Result<()> {
        self.file.write_all(std::mem::take(&mut self.unwritten).as_bytes()).context("can't write the trace")
    }
}
