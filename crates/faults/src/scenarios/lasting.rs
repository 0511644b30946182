//! Promises about long stretches of time. These take minutes, so the tests leave them out.

use super::{LIGHT, puts};
use crate::{
    Bench, Fault,
    client::Change,
    cluster::{Shape, files, name},
    load::Crowd,
    nemesis::Nemesis,
};
use anyhow::{Result, ensure};
use oncekv_history::Outcome;
use rand::{RngExt, seq::IndexedRandom};
use std::{
    thread,
    time::{Duration, Instant},
};

const IDEMPOTENCY_WINDOW: Duration = Duration::from_secs(300);

pub fn old_retries(bench: &Bench) -> Result<()> {
    bench.trial(Shape::small(5), |trial| {
        trial.client.must_make_bucket()?;
        let (began, mut writes) = (Instant::now(), puts("doc/", 200, 100_000));
        for (number, write) in writes.iter_mut().enumerate() {
            write.idempotency_key = Some(format!("first-{number}"));
            write.value.take_if(|_| number % 5 == 0);
            trial.until(|client| client.at(number).granted(write))?;
        }
        // Half the keys are deleted, so that ranges merge, and the rest overwritten. A second effect would undo that.
        let mut later = puts("doc/", 200, 8_000);
        later[100..].iter_mut().for_each(|write| write.value = None);
        trial.client.must_write_all(&later)?;

        let crowd = Crowd::mixed(&trial.client, "faults/", LIGHT, bench.seed);
        let (faults, mut nemesis) = (Fault::possible(bench), Nemesis::default());
        while began.elapsed() < IDEMPOTENCY_WINDOW - Duration::from_secs(60) {
            let fault = *faults.choose(&mut trial.rng).expect("there are some");
            nemesis.strike(trial, fault, "faults/")?;
        }
        nemesis.cure(trial)?;
        trial.wait((IDEMPOTENCY_WINDOW - Duration::from_secs(10)).saturating_sub(began.elapsed()))?;
        drop(crowd);
        for write in &writes {
            let node = trial.rng.random_range(trial.cluster.all());
            trial.until(|client| client.at(node).granted(write))?;
        }
        trial.say(format_args!("repeated {} writes, the last after {:.0?}", writes.len(), began.elapsed()));
        ensure!(began.elapsed() < IDEMPOTENCY_WINDOW, "that was too late to prove anything");
        trial.client.must_scan("doc/").map(drop)
    })
}

pub fn long_absence(bench: &Bench) -> Result<()> {
    const CAPACITY_BYTES: u64 = 256 << 20;
    const ABSENT: usize = 2;
    bench.trial(Shape::sized(3, 256, "32MiB"), |trial| {
        for way in ["frozen", "cut off", "dead"] {
            trial.settle()?;
            match way {
                "frozen" => trial.cluster.freeze(ABSENT)?,
                "cut off" => trial.cluster.isolate(ABSENT),
                _ => trial.cluster.kill([ABSENT])?,
            }
            // 100 MB stay live, and each key is deleted now and then.
            let mut crowd = Crowd::default();
            for id in 0..8 {
                let client = trial.client.sibling(id).at(id % ABSENT);
                crowd.add(move || {
                    let (key, size_bytes) =
                        (format!("doc/{}", rand::random_range(0..1000)), rand::random_range(0..200_000));
                    let change = if size_bytes < 10_000 { Change::delete(&key) } else { Change::put(&key, size_bytes) };
                    if client.write(&change) == Outcome::Refused {
                        thread::sleep(Duration::from_millis(50));
                    }
                });
            }
            for _ in 0..4 {
                let goal_bytes = trial.client.record.tally().stored_bytes + 4 * CAPACITY_BYTES;
                trial.until(|client| {
                    let tally = client.record.tally();
                    ensure!(tally.stored_bytes >= goal_bytes, "writes have all but stopped: {tally}");
                    Ok(())
                })?;
                trial.say(format_args!("another GiB while {} is {way}", name(ABSENT)));
                for node in 0..ABSENT {
                    trial.check_memory(node)?;
                    let held_bytes = files::allocated_bytes(&trial.cluster.data(node))?;
                    ensure!(held_bytes <= CAPACITY_BYTES, "{} takes {held_bytes} bytes of disk", name(node));
                }
            }
            ensure!(trial.client.record.tally().count(&[507]) == 0, "a disk filled up");

            // It catches up while writes go on, through a crash on each side.
            trial.cluster.network.heal();
            trial.cluster.start_all()?;
            trial.cluster.thaw(ABSENT)?;
            for node in [ABSENT, 0] {
                trial.wait(Duration::from_millis(500))?;
                trial.cluster.kill([node])?;
                trial.cluster.start(node)?;
            }
            trial.settle()?;
            trial.say("it has caught up");
            drop(crowd);
            trial.client.at(ABSENT).must_scan("doc/")?;
            trial.judge()?;
        }
        Ok(())
    })
}
