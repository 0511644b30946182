//! Who may answer, and who must not.

use super::puts;
use crate::{
    Bench,
    client::{Change, Client, ScanPlan},
    cluster::{Shape, files, name},
};
use anyhow::{Result, ensure};
use oncekv_history::Outcome;
use std::{thread, time::Duration};

/// Enough for several ranges.
pub(super) fn documents() -> Vec<Change> {
    puts("doc/", 48, 300_000)
}

/// Tries reads, scans and writes through each node at once. Each must be answered, and none granted.
pub(super) fn all_refuse(client: &Client, nodes: &[usize]) -> Result<()> {
    let attempts: [fn(&Client, &str) -> bool; 3] = [
        |client, key| client.get(key).is_some(),
        |client, key| client.scan(&ScanPlan::whole(key)).is_some(),
        |client, key| matches!(client.write(&Change::put(&format!("{key}/other"), 8_000)), Outcome::Stored { .. }),
    ];
    let refusals = || client.record.tally().count(&[503, 504]);
    let (before, mut tried) = (refusals(), 0);
    let granted = thread::scope(|scope| {
        let mut running = Vec::new();
        for (&node, attempt) in nodes.iter().flat_map(|node| attempts.map(|attempt| (node, attempt))) {
            for number in (0..48).step_by(8) {
                running.push(scope.spawn(move || attempt(&client.at(node), &format!("doc/{number:04}"))));
            }
        }
        tried = running.len() as u64;
        running.into_iter().filter_map(|attempt| attempt.join().ok()).filter(|&granted| granted).count()
    });
    ensure!(granted == 0, "{granted} of {tried} requests were served without a majority that is up to date");
    ensure!(refusals() - before == tried, "only {} of {tried} requests got 503 or 504", refusals() - before);
    Ok(())
}

pub fn any_two(bench: &Bench) -> Result<()> {
    bench.trial(Shape::small(3), |trial| {
        for absent in trial.cluster.all() {
            trial.client.must_write_all(&documents())?;
            trial.settle()?;
            trial.cluster.kill(trial.cluster.all())?;
            trial.say(format_args!("killed all; starting all but {}", name(absent)));
            let present = trial.cluster.others(absent);
            present.iter().try_for_each(|&node| trial.cluster.start(node))?;
            trial.client.at(present[0]).must_scan("doc/")?;
            trial.client.at(present[1]).must_write_all(&documents())?;
            trial.cluster.start(absent)?;
            trial.settle()?;
        }
        trial.client.must_scan("doc/").map(drop)
    })
}

pub fn cut_off(bench: &Bench) -> Result<()> {
    bench.trial(Shape::small(3), |trial| {
        trial.client.must_write_all(&documents())?;
        trial.settle()?;
        let leader = trial.leader()?;
        trial.say(format_args!("cutting off {}", name(leader)));
        trial.cluster.isolate(leader);
        // At once, while it still believes that it leads; and again when the others have moved on.
        all_refuse(&trial.client, &[leader])?;
        trial.client.at(leader + 1).must_write_all(&documents())?;
        all_refuse(&trial.client, &[leader])?;
        ensure!(trial.client.at(leader).call("GET", "/readyz").is_err(), "it still says that it is ready");
        trial.cluster.network.heal();
        trial.client.at(leader).must_scan("doc/").map(drop)
    })
}

/// A and B hold writes that C lacks. B dies for good, and A reboots.
pub fn reboot_beside_dead(bench: &Bench) -> Result<()> {
    bench.trial(Shape::small(3), |trial| {
        let [a, b, c] = [0, 1, 2];
        trial.client.must_write_all(&documents())?;
        trial.settle()?;
        trial.cluster.kill([c])?;
        trial.client.at(a).must_write_all(&documents())?;
        trial.cluster.kill([a, b])?;
        ensure!(trial.cluster.lose_witness(a), "the node kept no witness");
        [a, c].into_iter().try_for_each(|node| trial.cluster.start(node))?;
        trial.until(|client| [a, c].iter().try_for_each(|&node| client.at(node).call("GET", "/healthz").map(drop)))?;
        all_refuse(&trial.client, &[a, c])?;

        files::empty(&trial.cluster.data(b))?;
        trial.cluster.lose_witness(b);
        trial.cluster.start(b)?;
        trial.cluster.all().try_for_each(|node| trial.client.at(node).must_scan("doc/").map(drop))
    })
}

/// One node dies for good, and each of two others reboots: cleanly at once, or by a crash after a minute.
pub fn reboot_unaided(bench: &Bench, cleanly: bool) -> Result<()> {
    let mut shape = Shape::small(if cleanly { 3 } else { 5 });
    shape.settings.retain(|line| !line.starts_with("repair.after"));
    bench.trial(shape, |trial| {
        trial.client.must_write_all(&documents())?;
        trial.settle()?;
        trial.cluster.kill([2])?;
        trial.wait(Duration::from_secs(if cleanly { 2 } else { 60 }))?;
        for node in [0, 1] {
            trial.client.at(node).must_write_all(&documents())?;
            if cleanly { trial.cluster.stop(node) } else { trial.cluster.kill([node]) }?;
            ensure!(trial.cluster.lose_witness(node), "the node kept no witness");
            trial.say(format_args!("n3 is dead, and {} has rebooted", name(node)));
            trial.cluster.start(node)?;
            trial.client.at(node).must_scan("doc/")?;
            trial.say("all keys are served");
        }
        Ok(())
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    Empty,
    Old,
    OldAndRebooted,
}

/// A and B hold writes that C lacks. B forgets them while A is cut off.
pub fn forgetful(bench: &Bench, loss: Loss) -> Result<()> {
    bench.trial(Shape::small(3), |trial| {
        let [a, b, c] = [0, 1, 2];
        let (data, old) = (trial.cluster.data(b), trial.cluster.old_data(b));
        trial.client.must_write_all(&documents())?;
        trial.settle()?;
        trial.cluster.kill([b])?;
        files::copy(&data, &old)?;
        trial.cluster.start(b)?;
        trial.settle()?;

        trial.cluster.kill([c])?;
        trial.client.at(a).must_write_all(&documents())?;
        trial.cluster.isolate(a);
        trial.cluster.kill([b])?;
        if loss == Loss::Empty { files::empty(&data) } else { files::copy(&old, &data) }?;
        ensure!(loss != Loss::OldAndRebooted || trial.cluster.lose_witness(b), "the node kept no witness");
        trial.say(format_args!("n1 is cut off, n2 is {loss:?}, and n3 missed the last writes"));
        trial.cluster.start_all()?;
        trial.until(|client| [b, c].iter().try_for_each(|&node| client.at(node).call("GET", "/healthz").map(drop)))?;
        all_refuse(&trial.client, &[b, c])?;

        trial.cluster.network.heal();
        trial.cluster.all().try_for_each(|node| trial.client.at(node).must_scan("doc/").map(drop))
    })
}
