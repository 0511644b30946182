//! A seeded model of two sites and a shelf of backups. It drives the real commands against real clusters, and judges
//! each outcome by what docs/backup.md and docs/mirror.md promise.
//! docs/internals/testing.md says how to run more seeds.

mod backup;
mod bucket;
mod clients;
mod contents;
mod copy;
#[expect(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "../cluster/harness.rs"]
mod harness;
#[expect(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "../cluster/http.rs"]
mod http;
mod mirror;
#[expect(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "../cluster/relay.rs"]
mod relay;
mod restore;
mod site;
mod stories;
mod world;

use std::{env, sync::Mutex, thread};

const SEEDS: [u64; 6] = [0, 1, 2, 3, 4, 11];
/// Each takes three of the harness's sets of ports.
const AT_ONCE: usize = 15;

#[test]
fn backups_restores_and_mirrors_keep_their_promises() {
    let seeds = env::var("SITE_SEEDS").map_or(SEEDS.into(), |text| match text.split_once("..") {
        Some((first, end)) => (first.parse().unwrap()..end.parse().unwrap()).collect(),
        None => text.split(',').map(|seed| seed.parse().unwrap()).collect::<Vec<u64>>(),
    });
    let length = if env::var_os("SITE_SEEDS").is_some() { 90 } else { 40 };
    let (seeds, failed) = (Mutex::new(seeds.into_iter()), Mutex::new(Vec::new()));
    let next = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next() {
            let run =
                thread::Builder::new().name(format!("seed {seed}")).spawn(move || world::World::new(seed).run(length));
            if run.unwrap().join().is_err() {
                failed.lock().unwrap().push(seed.to_string());
            }
        }
    };
    thread::scope(|scope| (0..AT_ONCE).for_each(|_| _ = scope.spawn(work)));
    let failed = failed.into_inner().unwrap().join(",");
    assert!(failed.is_empty(), "to replay: SITE_SEEDS={failed} cargo test -p oncekv --test sites");
}
