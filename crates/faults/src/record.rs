//! Everything that clients sent and got, on one clock, and the verdict on it.

use crate::points::PointRisks;
use anyhow::{Result, bail, ensure};
use oncekv_history::{Action, Batch, BatchOutcome, Operation, Span};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fmt::Display,
    fs::{self, File},
    io::{BufWriter, Write},
    ops::Range,
    path::Path,
    time::{Duration, Instant},
};

/// Every answer must begin within this.
const ANSWER_BOUND: Duration = Duration::from_secs(10);

pub struct Record {
    began: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    operations: Vec<Operation>,
    tally: Tally,
    wrong: Vec<String>,
    late: Vec<(usize, Range<u64>, String)>,
    frozen: Vec<(usize, Range<u64>)>,
    clock_wrong_until_us: BTreeMap<usize, u64>,
    /// When a node ran in a release that may know no points.
    old_release_ran: Range<u64>,
    /// `None` if they are not all known.
    point_risks: Option<PointRisks>,
}

/// Counts since the start.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// By status. Requests with no answer are under `None`.
    pub answers: BTreeMap<Option<u16>, u64>,
    pub stored_bytes: u64,
    /// Those that were applied.
    pub batches: u64,
    pub scans: u64,
    /// Of those.
    pub scans_of_changes: u64,
    /// Of the answers that came from a node that was not frozen meanwhile.
    pub slowest: Duration,
}

impl Tally {
    pub fn count(&self, statuses: &[u16]) -> u64 {
        statuses.iter().filter_map(|&status| self.answers.get(&Some(status))).sum()
    }
}

impl Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { answers, stored_bytes, batches, scans, scans_of_changes, slowest } = self;
        let name = |status: Option<u16>| status.map_or("none".into(), |status| status.to_string());
        let each: Vec<_> = answers.iter().map(|(&status, count)| format!("{}: {count}", name(status))).collect();
        let (total, megabytes) = (answers.values().sum::<u64>(), stored_bytes / 1_000_000);
        write!(
            f,
            "{total} requests ({}), {scans} scans ({scans_of_changes} of changes), {megabytes} MB stored, ",
            each.join(", ")
        )?;
        write!(f, "{batches} batches, slowest answer {slowest:.1?}")
    }
}

impl Record {
    pub fn new() -> Self {
        Self { began: Instant::now(), state: Mutex::default() }
    }

    pub fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    /// Prints a line of the run's story, with the record's time.
    pub fn say(&self, line: impl Display) {
        let wall = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        println!("{wall} {:8.3} {line}", self.began.elapsed().as_secs_f64());
    }

    pub fn add(&self, operation: Operation) {
        let mut state = self.state.lock();
        match &operation.action {
            Action::Write(oncekv_history::Write {
                body: Some(body),
                outcome: oncekv_history::Outcome::Stored { .. },
                ..
            }) => state.tally.stored_bytes += body.size_bytes,
            Action::Scan(_) => state.tally.scans += 1,
            Action::Batch(Batch { outcome: BatchOutcome::Applied(_), .. }) => state.tally.batches += 1,
            _ => {}
        }
        state.operations.push(operation);
    }

    /// Counts a request, which waited `during` for its answer to begin or for its client to give up.
    pub fn count(&self, node: usize, during: Range<u64>, status: Option<u16>, request: &str) {
        let mut state = self.state.lock();
        *state.tally.answers.entry(status).or_default() += 1;
        let overlaps = |(frozen, pause): &(usize, Range<u64>)| {
            *frozen == node && pause.start <= during.end && during.start <= pause.end
        };
        if state.frozen.iter().any(overlaps) {
            return;
        }
        let waited = Duration::from_micros(during.end - during.start);
        if status.is_some() {
            state.tally.slowest = state.tally.slowest.max(waited);
        }
        if waited > ANSWER_BOUND {
            state.late.push((node, during, format!("{request} (status {status:?})")));
        }
    }

    pub fn count_scan_of_changes(&self) {
        self.state.lock().tally.scans_of_changes += 1;
    }

    /// A node that does not run can't answer in time.
    pub fn freeze(&self, node: usize) {
        self.state.lock().frozen.push((node, self.now_us()..u64::MAX));
    }

    pub fn thaw(&self, node: usize) {
        for (_, pause) in self.state.lock().frozen.iter_mut().filter(|(frozen, _)| *frozen == node) {
            pause.end = pause.end.min(self.now_us());
        }
    }

    /// Like a freeze, for a stretch of time that is known beforehand.
    pub fn expect_outage(&self, node: usize, during: &Range<Duration>) {
        self.state.lock().frozen.push((node, during.start.as_micros() as u64..during.end.as_micros() as u64));
    }

    pub fn note_clock(&self, node: usize, right: bool) {
        // A node takes a second or two to notice.
        let until_us = if right { self.now_us() + 3_000_000 } else { u64::MAX };
        self.state.lock().clock_wrong_until_us.insert(node, until_us);
    }

    /// The nodes whose clocks have been wrong since then.
    pub fn wrong_clocks(&self, since_us: u64) -> Vec<usize> {
        let state = self.state.lock();
        state.clock_wrong_until_us.iter().filter(|&(_, &until_us)| since_us < until_us).map(|(&node, _)| node).collect()
    }

    /// From now on a 410 needs a cause that has been [noted](Self::note_point_risk).
    pub fn judge_points(&self) {
        self.state.lock().point_risks = Some(PointRisks::default());
    }

    pub fn note_point_risk(&self, event: fn(&mut PointRisks, u64)) {
        self.state.lock().point_risks.iter_mut().for_each(|risks| event(risks, self.now_us()));
    }

    pub fn may_have_ended_point(&self, sent_us: u64) -> bool {
        self.state.lock().point_risks.as_ref().is_none_or(|risks| risks.may_have_ended(sent_us))
    }

    /// Runs a step in which a node of an earlier release answers clients that have points from this one.
    pub fn beside_old_release<T>(&self, step: impl FnOnce() -> T) -> T {
        self.state.lock().old_release_ran = self.now_us()..u64::MAX;
        let result = step();
        self.state.lock().old_release_ran.end = self.now_us();
        result
    }

    pub fn may_have_met_old_release(&self, during: &Range<u64>) -> bool {
        let ran = &self.state.lock().old_release_ran;
        during.start < ran.end && ran.start <= during.end
    }

    /// Notes an answer that is wrong whatever else happened.
    pub fn wrong(&self, what: impl Display) {
        self.state.lock().wrong.push(format!("at {} us, {what}", self.now_us()));
    }

    pub fn tally(&self) -> Tally {
        self.state.lock().tally.clone()
    }

    /// No write may be under way, or a read could have seen a value that is not in the record yet.
    pub fn check(&self) -> Result<()> {
        let state = self.state.lock();
        oncekv_history::check(&state.operations)?;
        ensure!(state.wrong.is_empty(), "{} wrong answers:\n{}", state.wrong.len(), state.wrong.join("\n"));
        if let Some((node, during, request)) = state.late.first() {
            let (count, node) = (state.late.len(), node + 1);
            bail!("{count} answers took over {ANSWER_BOUND:?}; the first: {request} to n{node}, during {during:?} us");
        }
        Ok(())
    }

    /// Drops what concerns keys that will not be used again, so that a run of any length fits in memory.
    pub fn forget(&self, prefix: &str) {
        self.state.lock().operations.retain(|operation| {
            let subject = match &operation.action {
                Action::Write(write) => &write.key,
                Action::Get { key, .. } => key,
                Action::Batch(batch) => &batch.parts[0].key,
                Action::Scan(scan) => match &scan.span {
                    Span::Prefix(start) | Span::Between { start, .. } => start,
                },
            };
            !subject.starts_with(prefix)
        });
    }

    /// One JSON line for each operation. The answers that are wrong in themselves go beside it, into a file that ends in `.wrong`.
    pub fn save(&self, path: &Path) -> Result<()> {
        let (state, mut file) = (self.state.lock(), BufWriter::new(File::create(path)?));
        fs::write(path.with_extension("wrong"), state.wrong.join("\n"))?;
        for operation in &state.operations {
            writeln!(file, "{}", serde_json::to_string(operation)?)?;
        }
        Ok(file.flush()?)
    }
}

#[test]
fn every_wrong_answer_is_told_and_saved() {
    let (record, folder) = (Record::new(), tempfile::tempdir().unwrap());
    ["one", "another"].into_iter().for_each(|answer| record.wrong(answer));
    record.save(&folder.path().join("record.jsonl")).unwrap();
    for text in
        [record.check().unwrap_err().to_string(), fs::read_to_string(folder.path().join("record.wrong")).unwrap()]
    {
        assert!(text.contains("us, one\n") && text.ends_with("us, another"), "{text}");
    }
}
