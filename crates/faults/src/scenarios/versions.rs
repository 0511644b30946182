//! Kept versions under faults: drafts that share bases, a few values in pieces, and the usual load under a rule that soon erases its own.

use super::{LIGHT, large::large_put};
use crate::{Bench, client::Author, cluster::Shape, load::Crowd, text};
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::{sync::Arc, thread, time::Duration};

const KEPT_OF_EACH_KEY: usize = 60;

pub fn versions(bench: &Bench, fault_time: Duration) -> Result<()> {
    bench.trial(Shape::sized(4, 1024, "8MiB"), |trial| {
        trial.until(|client| client.call_with("PUT", "/v1/rules/kept/", r#"{"history":{}}"#))?;
        trial.until(|client| client.call_with("PUT", "/v1/rules/faults/", r#"{"history":{"for":"3s"}}"#))?;
        trial.client.must_make_bucket()?;
        let authors = Vec::from_iter((0..4).map(|id| Arc::new(Mutex::new(Author::new(format!("kept/{id}"))))));
        authors[0].lock().save(&trial.client, &large_put("", &mut trial.rng).value.expect("it is a put"));
        let mut crowd = Crowd::mixed(&trial.client, "faults/", LIGHT, bench.seed);
        for (id, author) in authors.iter().cloned().enumerate() {
            let (client, mut rng) = (trial.client.sibling(id), SmallRng::seed_from_u64(trial.rng.random()));
            crowd.add(move || {
                let (mut author, client) = (author.lock(), client.at(rng.random_range(0..4)));
                match (rng.random_range(0..10), author.count()) {
                    // Not the value in pieces, nor the newest, as the one before would be listed under a new version.
                    (_, count @ KEPT_OF_EACH_KEY..) => author.destroy(&client, rng.random_range(1..count - 1)),
                    (0, _) => author.delete(&client),
                    (1..4, count @ 1..) => _ = author.read(&client, rng.random_range(0..count)),
                    _ => author.save(&client, &text::draft(&id.to_string(), &mut rng)),
                }
                thread::sleep(Duration::from_millis(20));
            });
        }
        trial.strike_for(fault_time)?;
        drop(crowd);
        for author in authors.iter().map(|author| author.lock()) {
            ensure!(author.count() > 1, "hardly any save was acknowledged");
            trial.until(|client| author.check(client))?;
        }
        trial.client.read_back("faults/")
    })
}
