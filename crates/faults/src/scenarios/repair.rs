//! A node gets back what it lacks, unaided, and no more than that.

use super::puts;
use crate::{
    Bench,
    client::Change,
    cluster::{
        Shape,
        files::{self, Harm, Part},
    },
};
use anyhow::{Result, ensure};

pub fn catch_up(bench: &Bench) -> Result<()> {
    const KEYS: usize = 1000;
    const VALUE_BYTES: usize = 100_000;
    const KEY_AND_VERSION_BYTES: usize = 100;
    bench.trial(Shape::sized(3, 384, "32MiB"), |trial| {
        let (absent, keys) = (2, puts("doc/", KEYS, VALUE_BYTES));
        trial.client.must_write_all(&keys)?;
        trial.settle()?;
        trial.cluster.stop(absent)?;
        // The same keys change again and again, so that replaying the log would cost a hundred times the difference.
        for _ in 0..100 {
            let changes: Vec<_> = keys.iter().step_by(100).map(|old| Change::put(&old.key, VALUE_BYTES)).collect();
            trial.client.must_write_all(&changes)?;
        }
        let deletes: Vec<_> = keys.iter().skip(50).step_by(100).map(|old| Change::delete(&old.key)).collect();
        trial.client.must_write_all(&deletes)?;

        let before = trial.cluster.network.bytes_into(absent);
        trial.cluster.start(absent)?;
        trial.settle()?;
        let (received, changed) = (trial.cluster.network.bytes_into(absent) - before, KEYS / 100 * VALUE_BYTES);
        let allowed = (changed * 13 / 10 + KEYS * KEY_AND_VERSION_BYTES) as u64;
        trial.say(format_args!("{changed} live bytes changed, and {received} bytes of all kinds reached the node"));
        ensure!((changed as u64..=allowed).contains(&received), "it should have been {changed} to {allowed} bytes");
        trial.client.at(absent).must_scan("doc/").map(drop)
    })
}

pub fn lost_node(bench: &Bench) -> Result<()> {
    bench.trial(Shape::small(4), |trial| {
        let (first, second, survivor) = (0, 1, trial.client.at(2));
        survivor.must_write_all(&puts("doc/", 48, 300_000))?;
        trial.settle()?;
        trial.cluster.kill([first])?;
        trial.until(|_| {
            let status = survivor.status()?;
            let left: u64 = status.nodes.iter().filter(|node| !node.up).map(|node| node.replicas).sum();
            let rebuilt = left == 0 && status.ranges_at_risk + status.ranges_unavailable + status.ranges_moving == 0;
            ensure!(status.complete && rebuilt, "the dead node's replicas have not been rebuilt: {status:?}");
            Ok(())
        })?;
        // Ranges that had both would now be down, if they had not been repaired.
        trial.cluster.kill([second])?;
        survivor.must_scan("doc/")?;
        survivor.must_write_all(&puts("doc/", 48, 300_000))?;
        trial.cluster.start(first)?;
        trial.client.at(first).must_scan("doc/").map(drop)
    })
}

pub fn damage(bench: &Bench) -> Result<()> {
    bench.trial(Shape::small(3), |trial| {
        trial.client.must_write_all(&puts("doc/", 100, 100_000))?;
        trial.settle()?;

        // Nothing reads the values, so only the scrub can find this. A clean stop leaves no log to replay.
        trial.cluster.stop(0)?;
        for file in files::of_part(&trial.cluster.data(0), Part::Values)? {
            files::harm_file(&file, Harm::FlipBits, &mut trial.rng)?;
        }
        trial.cluster.start(0)?;
        trial.until(|client| {
            let found = client.metric("damaged_values_total")?;
            ensure!(found > 0 && client.metric("missing_values")? == 0, "{found} values were found damaged");
            Ok(())
        })?;
        trial.say("the scrub found damage, and it was repaired");
        trial.mend()?;

        let cases = Part::ALL.into_iter().flat_map(|part| Harm::ALL.map(|harm| (part, harm)));
        for (node, (part, harm)) in trial.cluster.all().cycle().zip(cases) {
            trial.client.must_write_all(&puts("doc/", 10, 100_000))?;
            trial.cluster.kill([node])?;
            let told = files::harm(&trial.cluster.data(node), part, harm, &mut trial.rng)?;
            trial.say(told);
            trial.cluster.start(node)?;
            trial.client.at(node).must_scan("doc/")?;
            trial.mend()?;
        }

        for (part, harm) in Part::ALL.into_iter().flat_map(|part| Harm::ALL.map(|harm| (part, harm))) {
            trial.client.must_write_all(&puts(&format!("doc/{part:?}-{harm:?}/"), 10, 9000))?;
            for node in trial.cluster.all() {
                trial.cluster.freeze(node)?;
                let told = files::harm(&trial.cluster.data(node), part, harm, &mut trial.rng)?;
                trial.say(format_args!("while it runs: {told}"));
                trial.cluster.thaw(node)?;
                trial.mend()?;
            }
            trial.cluster.kill(trial.cluster.all())?;
            trial.cluster.all().try_for_each(|node| trial.cluster.start(node))?;
            trial.mend()?;
            trial.client.must_scan("doc/")?;
        }
        Ok(())
    })
}
