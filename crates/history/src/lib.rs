//! Records what clients sent and got, and checks the record against oncekv's promises.
//!
//! [`check`] never rejects a history that a correct store could have given, provided that:
//! - the keys were absent at first, and every write to them is recorded;
//! - all times come from one clock;
//! - no two puts to a key have the same [`Body`], unless they share an idempotency key;
//! - each append adds an [`appendix`] of its own;
//! - all uses of an idempotency key fall within the time that the store remembers it.

mod appends;
mod batches;
mod facts;
mod linearizable;
mod record;
mod scans;
mod search;
mod timeline;
mod writes;

pub use appends::{Link, appendix, split_appends};
pub use record::*;

use std::{collections::BTreeMap, fmt};

/// Which rule a history breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// A read gave bytes or a version that no write could have stored.
    Invented,
    /// A write that was "certainly not applied" was seen.
    RefusedWriteSeen,
    /// One version names two writes.
    VersionReused,
    /// One write took effect twice, or its retries got different answers.
    AppliedTwice,
    /// An answer contradicts the request's own condition or idempotency key.
    WrongAnswer,
    /// A value was seen after it had been overwritten or deleted.
    StaleRead,
    /// A key was absent although a write had stored it, and nothing could have deleted it.
    LostWrite,
    NotLinearizable,
    /// A scan's entries are out of order, outside its span, or folded wrongly.
    ScanMalformed,
    /// There is no instant at which the store held what a scan gave.
    ScanNotOnePoint,
    /// A part of a batch was seen without another.
    BatchTorn,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{rule:?}: {detail}")]
pub struct Violation {
    pub rule: Rule,
    pub detail: String,
}

impl Rule {
    fn broken<T>(self, detail: impl fmt::Display) -> Result<T, Violation> {
        Err(Violation { rule: self, detail: detail.to_string() })
    }
}

/// Checks that each key is linearizable, and that each scan and each batch is one point in time. The order of `history` is free.
pub fn check(history: &[Operation]) -> Result<(), Violation> {
    let mut keys: BTreeMap<&str, facts::KeyRecord> = BTreeMap::new();
    for operation in history {
        match &operation.action {
            Action::Write(write) => keys.entry(&write.key).or_default().attempts.push((operation, write)),
            Action::Get { key, found } => keys.entry(key).or_default().reads.push((operation, found.as_ref())),
            Action::Scan(_) | Action::Batch(_) => {}
        }
    }
    let scans = scans::digest(history, &mut keys)?;
    let mut timelines = BTreeMap::new();
    for (key, record) in &keys {
        let named = |broken: Violation| Violation { detail: format!("key {key:?}: {}", broken.detail), ..broken };
        let facts = facts::Facts::gather(record).map_err(named)?;
        let timeline = timeline::Timeline::infer(&facts).map_err(named)?;
        linearizable::check(&facts).map_err(named)?;
        timelines.insert(*key, timeline);
    }
    scans::check(&scans, &timelines)?;
    let narrowed = batches::Evidence { keys: &keys, timelines: &timelines, scans: &scans }.narrow(history)?;
    let torn = |broken| Rule::BatchTorn.broken(format!("with each batch held to what its other keys show, {broken}"));
    narrowed.map_or(Ok(()), |history| check(&history).or_else(torn))
}
