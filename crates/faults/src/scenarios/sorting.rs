//! Crashes that come just as small values, and the bases of deltas, are being rewritten in key order.

use crate::{
    Bench,
    client::{Change, Client, ScanPlan},
    cluster::{Shape, name},
    load::Crowd,
    text,
};
use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::{thread, time::Duration};

const FOLDERS: usize = 100;
const KEYS_IN_FOLDER: usize = 30;

fn folder(rng: &mut SmallRng) -> String {
    format!("doc/{:03}/", rng.random_range(0..FOLDERS))
}

fn any_change(rng: &mut SmallRng) -> Change {
    let number = rng.random_range(0..KEYS_IN_FOLDER);
    let key = format!("{}{number:02}", folder(rng));
    match rng.random_range(0..10) {
        0 => Change::delete(&key),
        _ if number % 10 == 0 => Change::put_value(&key, text::draft(&key, rng)),
        _ => Change::put(&key, rng.random_range(500..14_000)),
    }
}

pub fn sorting(bench: &Bench, rounds: usize) -> Result<()> {
    bench.trial(Shape::sized(3, 256, "16MiB"), |trial| {
        let mut crowd = Crowd::default();
        for id in 0..3 {
            // So light that the disks still count as idle.
            let (client, mut rng) = (trial.client.sibling(id), SmallRng::seed_from_u64(trial.rng.random()));
            crowd.add(move || {
                client.write(&any_change(&mut rng));
                if rng.random_bool(0.1) {
                    client.scan(&ScanPlan::whole(&folder(&mut rng)));
                }
                thread::sleep(Duration::from_millis(200));
            });
        }
        let mut sorted_files = 0;
        for round in 0..rounds {
            let changes: Vec<_> = (0..FOLDERS * KEYS_IN_FOLDER / 2).map(|_| any_change(&mut trial.rng)).collect();
            trial.client.must_write_all(&changes)?;
            let node = round % 3;
            let rewritten_bytes = |client: &Client| client.at(node).metric("rewritten_bytes_total");
            let before = rewritten_bytes(&trial.client)?;
            trial.until(|client| {
                ensure!(rewritten_bytes(client)? > before, "{} sorts nothing", name(node));
                Ok(())
            })?;
            sorted_files += trial.client.at(node).metric("disk_sorted_files")?;
            let time = Duration::from_millis(trial.rng.random_range(0..200));
            trial.wait(time)?;
            let nodes = if trial.rng.random() { vec![node] } else { trial.cluster.all().collect() };
            trial.say(format_args!("{} is sorting; {} nodes crash", name(node), nodes.len()));
            if bench.disks.is_some() { trial.cut_power(&nodes) } else { trial.cluster.kill(nodes) }?;
            trial.cluster.start_all()?;
            trial.settle()?;
            trial.client.must_scan("doc/")?;
            trial.client.verify(&bench.binary)?;
        }
        ensure!(sorted_files > 0, "no sorted file was made");
        Ok(())
    })
}
