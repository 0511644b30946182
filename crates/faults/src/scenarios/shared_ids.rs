//! S3 clients whose invocation ids may repeat, as forked workers' do. They retry at once, and again much later.

use crate::{Bench, client::Change, cluster::Shape, load::Crowd};
use anyhow::{Result, ensure};
use oncekv_history::Outcome;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedMutRandom};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

/// The record names it by its change's idempotency key, which no other call has. Nodes see only `id`.
struct Call {
    change: Change,
    id: String,
    attempts: u32,
}

impl Call {
    fn new(rng: &mut SmallRng) -> Self {
        let (key, name) = (format!("faults/s3/k{}", rng.random_range(0..6)), format!("{:032x}", rng.random::<u128>()));
        let change = if rng.random_bool(0.3) { Change::delete(&key) } else { Change::put(&key, 2000) };
        let id = if rng.random_bool(0.3) { format!("forked-{}", rng.random_range(0..20)) } else { name.clone() };
        Self { change: Change { idempotency_key: Some(name), ..change }, id, attempts: 0 }
    }
}

pub fn shared_ids(bench: &Bench) -> Result<()> {
    bench.trial(Shape::sized(4, 1024, "16MiB"), |trial| {
        trial.client.must_make_bucket()?;
        let (mut crowd, answered_retries) = (Crowd::default(), Arc::new(AtomicU64::new(0)));
        for id in 0..6 {
            let (client, answered_retries) = (trial.client.sibling(id), answered_retries.clone());
            let (mut rng, mut calls) = (SmallRng::seed_from_u64(trial.rng.random()), Vec::new());
            crowd.add(move || {
                let send = |call: &mut Call, node| {
                    call.attempts += 1;
                    let outcome = client.at(node).s3_attempt(&call.change, &call.id, call.attempts);
                    let is_done = matches!(outcome, Outcome::Stored { .. } | Outcome::Deleted);
                    answered_retries.fetch_add(u64::from(is_done && call.attempts > 1), Relaxed);
                    is_done
                };
                let (mut call, node) = (Call::new(&mut rng), rng.random_range(0..4));
                if !send(&mut call, node) || rng.random_bool(0.3) {
                    send(&mut call, node + 1);
                }
                client.at(node + 2).s3_get(&call.change.key);
                calls.push(call);
                let recent = calls.len().saturating_sub(4);
                let earlier = calls[recent..].choose_mut(&mut rng).expect("there is one");
                send(earlier, node + 3);
                client.at(node).s3_get(&earlier.change.key);
                thread::sleep(Duration::from_millis(50));
            });
        }
        trial.strike_for(Duration::from_secs(20))?;
        drop(crowd);
        trial.client.read_back("faults/")?;
        ensure!(answered_retries.load(Relaxed) > 0, "no retry was told of success");
        trial.judge().map(drop)
    })
}
