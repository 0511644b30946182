//! Values that are kept in pieces, whose writers, readers and collectors all meet faults.

use crate::{
    Bench, DEADLINE,
    client::{Change, Client, LARGE_BYTES, Reader, ScanPlan},
    cluster::Shape,
    eventually,
    load::Crowd,
    text,
};
use anyhow::{Context, Result, ensure};
use oncekv_history::Outcome;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::{sync::Arc, thread, time::Duration};

/// A scan that was left keeps its pieces for 70 s, and a put whose node crashed for about as long.
const COLLECTED_WITHIN: Duration = Duration::from_secs(150);

pub fn large_put(key: &str, rng: &mut SmallRng) -> Change {
    let size_bytes = LARGE_BYTES + rng.random_range(1..3 << 20);
    if rng.random() { Change::put(key, size_bytes) } else { Change::put_value(key, text::passage(rng, size_bytes)) }
}

pub fn large_values(bench: &Bench, fault_time: Duration) -> Result<()> {
    bench.trial(Shape::sized(4, 1024, "16MiB"), |trial| {
        trial.client.must_make_bucket()?;
        trial.client.must_write(&large_put("faults/http/cold", &mut trial.rng))?;
        let (mut crowd, uploads) = (Crowd::default(), Arc::new(Mutex::new(Vec::new())));
        for id in 0..4 {
            let (client, uploads) = (trial.client.sibling(id), uploads.clone());
            let mut rng = SmallRng::seed_from_u64(trial.rng.random());
            crowd.add(move || {
                let (s3, client) = (rng.random(), client.at(rng.random_range(0..4)));
                let key = format!("faults/{}/k{}", if s3 { "s3" } else { "http" }, rng.random_range(0..2));
                let write = if s3 { Client::s3_write } else { Client::write };
                match rng.random_range(0..20) {
                    0 => drop(write(&client, &Change::delete(&key))),
                    1 => drop(write(&client, &Change::put(&key, 50_000))),
                    2..6 if s3 => {
                        let change = large_put(&key, &mut rng);
                        if let Some(upload) = client.s3_begin_upload(&change) {
                            client.s3_finish_upload(&upload, &change);
                            uploads.lock().push(upload);
                        }
                    }
                    2..9 => {
                        let idempotency_key = Some(format!("{:032x}", rng.random::<u128>()));
                        let change = Change { idempotency_key, ..large_put(&key, &mut rng) };
                        if write(&client, &change) == Outcome::Unknown || rng.random_bool(0.2) {
                            write(&client.at_next(), &change);
                        }
                    }
                    9..12 => drop(client.scan(&ScanPlan { page_size: Some(1), ..ScanPlan::whole("faults/http/") })),
                    _ => drop(client.get_and_part(&key, s3, 1.0, &mut rng)),
                }
                thread::sleep(Duration::from_millis(300));
            });
        }
        crowd.add_reader(trial.client.sibling(4), Reader::new("faults/http/k".into(), true), bench.seed);
        trial.strike_for(fault_time)?;
        drop(crowd);
        for upload in uploads.lock().iter() {
            trial.until(|client| client.s3_abort(upload).then_some(()).context("an abort failed"))?;
        }
        trial.client.read_back("faults/")?;
        trial.judge()?;

        // Every piece goes that no value needs, and no other.
        let client = &trial.client;
        let hot = ["http/k0", "http/k1", "s3/k0", "s3/k1"].map(|name| Change::delete(&format!("faults/{name}")));
        client.must_write_all(&hot)?;
        let cold_bytes = client.must_get("faults/http/cold")?.map_or(0, |found| found.bytes.len() as u64);
        eventually(COLLECTED_WITHIN, || {
            thread::sleep(Duration::from_secs(1));
            let live_bytes = eventually(DEADLINE, || client.healthy())?.live_bytes.abs_diff(trial.cold_bytes());
            ensure!(live_bytes < cold_bytes + 100_000, "{live_bytes} bytes are live, for a value of {cold_bytes}");
            Ok(())
        })?;
        trial.say("unused pieces are gone");
        trial.client.read_back("faults/")
    })
}
