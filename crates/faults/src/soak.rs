//! Clients under faults for as long as is wanted, in rounds that are each checked in full.
//!
//! A round has keys of its own. They stay for one more round, cold, while cleanup and repair move them; then they are
//! deleted, and must stay so. Every round ends by reading all of that back.

use crate::{
    DEADLINE,
    client::{Access, BUCKET, Change, Client, Endpoint, ScanPlan},
    cluster::Shape,
    eventually,
    load::{self, Crowd, Pace},
    nemesis::{Fault, Nemesis},
    output_of,
    record::Record,
    text,
    trial::{Bench, Trial},
};
use anyhow::{Context, Result, ensure};
use oncekv_history::Span;
use oncekv_service::ClusterStatus;
use oncekv_types::DiskMetrics;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::{
    fs,
    num::NonZeroUsize,
    ops::Range,
    process::Command,
    str::FromStr,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

const ROUND: Duration = Duration::from_secs(60);
/// Long enough for a node to count its disk as idle, and start sorting.
const LULL_MS: Range<u64> = 3_000..4_500;
/// Compression alone can't bring a draft down to this share of its size.
const DELTA_SHARE: f64 = 0.25;

pub struct Soak {
    pub nodes: usize,
    pub time: Duration,
    pub pace: Pace,
    /// Each is drawn once before any is drawn again, and the run lasts until each has been.
    pub faults: Vec<Fault>,
}

fn round_prefix(round: u64) -> String {
    format!("{BUCKET}/r{round:06}/")
}

impl Soak {
    pub fn run(&self, bench: &Bench) -> Result<()> {
        for fault in &self.faults {
            ensure!(Fault::possible(bench).contains(fault), "{fault:?} needs another option; see `soak --help`");
        }
        bench.trial(Shape::small(self.nodes), |trial| {
            trial.client.must_make_bucket()?;
            // Earlier releases end points for other causes too.
            if bench.beside.is_none() {
                trial.client.record.judge_points();
            }
            let (end, mut nemesis, mut deck) = (Instant::now() + self.time, Nemesis::default(), Vec::new());
            let unfinished = |nemesis: &Nemesis| {
                Instant::now() < end || self.faults.iter().any(|fault| !nemesis.drawn.contains_key(fault))
            };
            for round in 0.. {
                let (prefix, began) = (round_prefix(round), Instant::now());
                let mut crowd = Crowd::mixed(&trial.client, &prefix, self.pace, trial.rng.random());
                if bench.secure {
                    crowd.add_revoker(trial.client.sibling(self.pace.clients + 3));
                }
                trial.wait(Duration::from_secs(2))?;
                while unfinished(&nemesis) && began.elapsed() < ROUND {
                    if deck.is_empty() {
                        deck.clone_from(&self.faults);
                        deck.shuffle(&mut trial.rng);
                    }
                    nemesis.strike(trial, deck.pop().context("no faults were chosen")?, &prefix)?;
                }
                nemesis.cure(trial)?;
                drop(crowd);
                crash_in_a_lull(trial, self.faults.contains(&Fault::PowerCut))?;
                end_round(trial, round)?;
                if !bench.settings.iter().any(|line| line.starts_with("compression")) {
                    check_forms(trial, &prefix)?;
                }
                if !unfinished(&nemesis) {
                    break;
                }
                trial.judge()?;
            }
            trial.say(format_args!("faults: {:?}", nemesis.drawn));
            Ok(())
        })
    }
}

fn total(status: &ClusterStatus, figure: fn(&DiskMetrics) -> u64) -> u64 {
    status.nodes.iter().map(|node| figure(&node.metrics.disk)).sum()
}

/// Fails unless the clients' text was compressed, and saves of their drafts are stored as deltas. Otherwise the round
/// would have checked neither.
fn check_forms(trial: &mut Trial, prefix: &str) -> Result<()> {
    let ClusterStatus { live_bytes, stored_bytes, .. } = trial.settle()?;
    ensure!(stored_bytes < live_bytes, "nothing was compressed: {live_bytes} bytes take {stored_bytes}");
    let mut rng = SmallRng::seed_from_u64(trial.rng.random());
    let saved_bytes = |client: &Client| client.healthy().map(|status| total(&status, |disk| disk.saved_bytes_total));
    // A leader whose disk is slow to give a base stores the value whole, so one try proves nothing.
    let share = trial.until(|client| {
        let (before, mut sent_bytes) = (saved_bytes(client)?, 0);
        for key in load::drafts(prefix) {
            for _ in 0..4 {
                let draft = text::draft(&key, &mut rng);
                sent_bytes += draft.len();
                client.must_write(&Change::put_value(&key, draft))?;
            }
        }
        let share = saved_bytes(client)?.saturating_sub(before) as f64 / (sent_bytes * 3) as f64;
        ensure!(share < DELTA_SHARE, "drafts are not stored as deltas: each replica logged {share:.2} of their size");
        Ok(share)
    })?;
    trial.say(format_args!("{live_bytes} bytes take {stored_bytes}; saves of drafts took {share:.2} of their size"));
    Ok(())
}

fn crash_in_a_lull(trial: &mut Trial, cut_power: bool) -> Result<()> {
    let lull = Duration::from_millis(trial.rng.random_range(LULL_MS));
    trial.wait(lull)?;
    let status = trial.until(Client::status)?;
    let freed = total(&status, |disk| disk.freed_bytes_total);
    let rewritten = total(&status, |disk| disk.rewritten_bytes_total);
    let ranges = status.ranges;
    trial.say(format_args!("kill all in a lull: {ranges} ranges; {freed} bytes freed, {rewritten} rewritten"));
    let nodes: Vec<_> = trial.cluster.all().collect();
    if cut_power { trial.cut_power(&nodes) } else { trial.cluster.kill(nodes) }?;
    trial.cluster.start_all()?;
    trial.settle().map(drop)
}

fn end_round(trial: &mut Trial, round: u64) -> Result<()> {
    let client = &trial.client;
    (round.saturating_sub(2)..=round).try_for_each(|recent| client.read_back(&round_prefix(recent)))?;
    if let Some(previous) = round.checked_sub(1) {
        client.clear(&round_prefix(previous))?;
    }
    client.record.check()?;
    if let Some(oldest) = round.checked_sub(2) {
        // With nothing of these keys in the record, a scan that finds one is wrong.
        let span = Span::Between { start: round_prefix(0), end: round_prefix(oldest + 1) };
        let plan = ScanPlan { span, ..ScanPlan::whole("") };
        let found = eventually(DEADLINE, || client.scan(&plan).context("deleted keys can't be scanned"))?;
        ensure!(found.is_empty(), "deleted keys came back: {found:?}");
        client.record.forget(&round_prefix(oldest));
        client.record.forget(&round_prefix(0));
    }
    Ok(())
}

/// A time, from the start of the run, in which a node is frozen, without power, or cut off from the clients.
#[derive(Clone)]
pub struct Outage {
    node: usize,
    during: Range<Duration>,
}

impl FromStr for Outage {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text.split_once(':').and_then(|(node, times)| Some((node, times.split_once('-')?)));
        let (node, (from, to)) = parts.context("write it as NODE:FROM-TO, such as 2:30s-45s")?;
        let during = humantime::parse_duration(from)?..humantime::parse_duration(to)?;
        Ok(Self { node: node.parse::<NonZeroUsize>()?.get() - 1, during })
    }
}

/// Runs clients against a cluster whose faults come from elsewhere, and end when `time` does. Outside its `outages`,
/// each node's answers are held to their bound.
pub fn watch(
    bench: &Bench,
    endpoints: &[Endpoint],
    access: &Access,
    time: Duration,
    pace: Pace,
    outages: &[Outage],
) -> Result<()> {
    // The end of the run needs both.
    fs::create_dir_all(&bench.folder).with_context(|| format!("making {}", bench.folder.display()))?;
    output_of(Command::new(&bench.binary).arg("--version"))?;
    let (record, prefix) = (Arc::new(Record::new()), format!("{BUCKET}/{:016x}/", rand::random::<u64>()));
    outages.iter().for_each(|outage| record.expect_outage(outage.node, &outage.during));
    let client = Client::new(endpoints, access, record.clone());
    eventually(DEADLINE, || client.healthy())?;
    client.must_make_bucket()?;
    let (crowd, began) = (Crowd::mixed(&client, &prefix, pace, bench.seed), Instant::now());
    while let Some(left) = time.checked_sub(began.elapsed()) {
        thread::sleep(left.min(Duration::from_secs(10)));
        record.say(record.tally());
    }
    drop(crowd);
    let audit = || {
        eventually(DEADLINE, || client.healthy())?;
        client.read_back(&prefix)?;
        client.verify(&bench.binary)
    };
    let audited = audit();
    let verdict = record.check().and(audited);
    if verdict.is_err() {
        let path = bench.folder.join("record.jsonl");
        record.say(format_args!("saving the record as {}: {:?}", path.display(), record.save(&path)));
    }
    record.say(format_args!("checked {}. {}", record.tally(), verdict?));
    client.clear(&prefix)
}
