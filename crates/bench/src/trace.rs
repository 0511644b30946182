//! A line for each answered operation, from which any stretch's percentiles can be worked out.

use super::workload::Kind;
use anyhow::{Context, Result};
use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    time::{Duration, SystemTime},
};

pub struct Trace {
    file: BufWriter<File>,
    /// The first failure since the last flush.
    written: io::Result<()>,
}

impl Trace {
    pub fn create(path: &Path) -> Result<Self> {
        let mut file = BufWriter::new(File::create(path).with_context(|| format!("can't write {}", path.display()))?);
        Ok(Self { written: writeln!(file, "kind,began_unix_s,seconds,bytes"), file })
    }

    /// For an operation that has just ended.
    pub fn add(&mut self, kind: Kind, time: Duration, bytes: u64) {
        let began = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(time);
        if self.written.is_ok() {
            self.written = writeln!(self.file, "{kind},{:.6},{:.6},{bytes}", began.as_secs_f64(), time.as_secs_f64());
        }
    }

    pub fn flush(&mut self) -> Result<()> {
        std::mem::replace(&mut self.written, Ok(())).and_then(|()| self.file.flush()).context("can't write the trace")
    }
}
