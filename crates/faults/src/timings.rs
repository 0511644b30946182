//! Measures the promises that are about time. They depend on the machine, so they are reported and not asserted.

use crate::{
    client::{Access, Change, Client, Endpoint},
    cluster::Shape,
    load::{Crowd, Pace},
    record::Record,
    trial::{Bench, Trial},
};
use anyhow::{Result, ensure};
use oncekv_history::Outcome;
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

const REPEATS: usize = 5;
const PROBES: usize = 12;
const BUSY_TIME: Duration = Duration::from_secs(20);

fn probe_key(probe: usize) -> String {
    format!("probe/{probe:02}/key")
}

/// Gives each probe a range of its own, if ranges split at 4 MiB.
fn spread_probes(client: &Client) -> Result<()> {
    let padding = (0..PROBES * 8).map(|n| Change::put(&format!("{}{}", probe_key(n / 8), n % 8), 500_000));
    client.must_write_all(&padding.collect::<Vec<_>>())
}

/// The longest that any key went without an acknowledged write during `time`, with a fault made at its start.
fn longest_gap(clients: &[Client], time: Duration, fault: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let (mut crowd, gaps) = (Crowd::default(), Arc::new(Mutex::new([(Instant::now(), Duration::ZERO); PROBES])));
    for probe in 0..PROBES {
        // A write that a lost leader took is in doubt for seconds. What is asked is when a new one would succeed.
        let client = clients[probe % clients.len()].clone().giving_up_after(Duration::from_millis(200));
        let gaps = gaps.clone();
        crowd.add(move || {
            if let Outcome::Stored { .. } = client.write(&Change::put(&probe_key(probe), 8_000)) {
                let (last, longest) = &mut gaps.lock()[probe];
                (*last, *longest) = (Instant::now(), last.elapsed().max(*longest));
            }
            thread::sleep(Duration::from_millis(10));
        });
    }
    thread::sleep(Duration::from_millis(500));
    fault()?;
    thread::sleep(time);
    let gaps = *gaps.lock();
    Ok(gaps.iter().map(|(last, longest)| last.elapsed().max(*longest)).max().unwrap_or_default())
}

/// Reports the longest gap in writes to a cluster whose faults come from elsewhere.
pub fn probe(endpoints: &[Endpoint], access: &Access, time: Duration) -> Result<()> {
    let client = Client::new(endpoints, access, Arc::new(Record::new()));
    spread_probes(&client)?;
    client.record.say("probing");
    let clients: Vec<_> = (0..endpoints.len()).map(|node| client.at(node)).collect();
    let gap = longest_gap(&clients, time, || Ok(()))?;
    client.record.say(format_args!("no key went over {gap:.2?} without a write"));
    Ok(())
}

pub fn measure_timings(bench: &Bench) -> Result<()> {
    bench.trial(Shape::sized(3, 1024, "4MiB"), |trial| {
        spread_probes(&trial.client)?;
        failover(trial, "crash (goal 1.5s)", |it, node| it.cluster.kill([node]), |it, node| it.cluster.start(node))?;
        failover(trial, "freeze (goal 3s)", |it, node| it.cluster.freeze(node), |it, node| it.cluster.thaw(node))?;
        let isolate = |trial: &mut Trial, node| {
            trial.cluster.isolate(node);
            Ok(())
        };
        let before = failovers(trial)?;
        failover(trial, "isolation (goal 3s)", isolate, |_, _| Ok(()))?;
        ensure!(failovers(trial)? >= before + REPEATS as u64, "lost leaders are not counted");
        if bench.disks.is_some() {
            let stall: Step = |it, node| it.cluster.set_stalled(node, true);
            failover(trial, "disk stall (goal 3s)", stall, |it, node| it.cluster.set_stalled(node, false))?;
        }
        trial.client.must_scan("probe/").map(drop)
    })?;
    bench.trial(Shape::sized(3, 1024, "1GiB"), |trial| {
        trial.client.must_make_bucket()?;
        let flat_out = Pace { clients: 64, rest_ms: 0 };
        elections(trial, "at full load", |trial| {
            // A new seed for each crowd, or it would reuse the last one's idempotency keys.
            Crowd::mixed(&trial.client, "faults/", flat_out, trial.rng.random())
        })?;
        trial.cluster.slow_all_links(50_000_000);
        elections(trial, "with 2 MB puts on 50 Mbit/s links", |trial| {
            let mut crowd = Crowd::default();
            for id in 0..6 {
                let client = trial.client.sibling(id);
                crowd.add(move || drop(client.write(&Change::put(&format!("large/{id}"), 2_000_000))));
            }
            crowd
        })
    })
}

type Step = fn(&mut Trial, usize) -> Result<()>;

fn failover(trial: &mut Trial, fault: &str, make: Step, undo: Step) -> Result<()> {
    let mut gaps = Vec::new();
    for _ in 0..REPEATS {
        trial.settle()?;
        trial.wait(Duration::from_secs(2))?;
        let leader = trial.leader()?;
        let clients: Vec<_> = trial.cluster.others(leader).into_iter().map(|node| trial.client.at(node)).collect();
        gaps.push(longest_gap(&clients, Duration::from_secs(5), || make(trial, leader))?);
        undo(trial, leader)?;
        trial.cluster.network.heal();
    }
    gaps.sort();
    trial.say(format_args!("TIMING writes to all ranges resumed after the leader's {fault}: {gaps:.2?}"));
    Ok(())
}

/// Elections that replaced a leader which had not handed over. Each process counts from its own start.
fn failovers(trial: &mut Trial) -> Result<u64> {
    let status = trial.until(Client::healthy)?;
    Ok(status.nodes.iter().map(|node| node.metrics.failovers_total).sum())
}

fn elections(trial: &mut Trial, under: &str, load: impl Fn(&mut Trial) -> Crowd) -> Result<()> {
    let (mut counts, mut speeds) = (Vec::new(), Vec::new());
    let stored_bytes = |trial: &Trial| trial.client.record.tally().stored_bytes;
    for _ in 0..REPEATS {
        let (before, crowd, bytes_before) = (failovers(trial)?, load(trial), stored_bytes(trial));
        trial.wait(BUSY_TIME)?;
        speeds.push((stored_bytes(trial) - bytes_before) as f64 / 1e6 / BUSY_TIME.as_secs_f64());
        drop(crowd);
        counts.push(failovers(trial)? - before);
    }
    trial.say(format_args!("TIMING leaders lost {under} (goal 0): {counts:?}, at {speeds:.1?} MB/s"));
    Ok(())
}
