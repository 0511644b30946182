//! Times placement against a model of 1,000 nodes and 200,000 ranges, as it loses a zone and as it doubles.
//! It takes two cores, 3 GB of memory and about half an hour.
//!
//! `cargo run --release -p oncekv-placement --example thousand_nodes`

#[path = "../tests/cluster/model/mod.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod model;

use model::{Cluster, Costs, Layout, MIB, Traffic};
use oncekv_types::RouteTable;
use std::time::Instant;

const NODES: usize = 1000;
const RANGES: u64 = 200_000;

fn main() {
    std::thread::scope(|threads| {
        threads.spawn(lose_a_zone);
        double();
    });
}

fn settled(nodes: usize) -> Cluster {
    let mut cluster = Layout { zones: 4, capacity_bytes: 128 << 30, ..Layout::new(nodes, RANGES) }.build();
    cluster.settle(3000);
    cluster
}

fn lose_a_zone() {
    let mut cluster = settled(NODES);
    stage(&mut cluster, "settled, idle", |cluster| cluster.run(30));
    let started = Instant::now();
    let health = cluster.status().health;
    println!("a status ({health:?}) takes {:.1?}", started.elapsed());
    let mut known = RouteTable::default();
    cluster.ranges.values().for_each(|range| drop(known.learn(&range.route)));
    stage(&mut cluster, "new coordinator", |cluster| {
        cluster.replace_coordinator(&known);
        cluster.run(30);
    });
    stage(&mut cluster, "a zone lost, until three copies", |cluster| {
        cluster.stop(|info| info.zone == "z1");
        cluster.run_until(3000, |cluster| cluster.is_protected(3));
    });
    stage(&mut cluster, "a zone lost, then until at rest", |cluster| _ = cluster.settle(3000));
    cluster.traffic = Some(Traffic::zipf(100 * MIB, 100));
    stage(&mut cluster, "uneven traffic begins", |cluster| cluster.run(60));
    stage(&mut cluster, "settled, every range written to", |cluster| cluster.run(30));
}

fn double() {
    let mut cluster = settled(NODES / 2);
    stage(&mut cluster, "doubled, until at rest", |cluster| {
        cluster.add_nodes(NODES / 2);
        cluster.settle(3000);
    });
}

fn stage(cluster: &mut Cluster, name: &str, run: impl FnOnce(&mut Cluster)) {
    cluster.costs = Costs::default();
    let started = cluster.now;
    run(cluster);
    let (took, costs) = (cluster.now - started, cluster.costs);
    let held: u64 = cluster.ranges.values().map(|range| range.bytes * 3).sum();
    println!(
        "{name}: {took:.0?}, {:.2} cores, longest call {:.1?}, {:.1}% of the bytes moved\n    {}",
        costs.busy.div_duration_f64(took),
        costs.longest_call,
        costs.moved_bytes as f64 * 100.0 / held as f64,
        cluster.summary(),
    );
}
