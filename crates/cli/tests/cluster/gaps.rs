//! A range whose replicas have mostly lost synced entries doesn't go on as if nothing had happened.

use crate::{
    dev::Served,
    harness::{Cluster, until},
    http::kv,
};
use std::fs;

#[test]
fn three_lost_journals_stop_the_range_until_the_loss_is_accepted() {
    let mut cluster = Cluster::start("--nodes 3");
    cluster.node(1).put("early", "in the index");
    cluster.stop();
    cluster.try_start("--nodes 3").unwrap();
    cluster.until_status("it is healthy", |status| status["health"] == "healthy");
    cluster.node(1).put("late", "only in the journals");
    for node in 1..=3 {
        cluster.kill(node);
        fs::remove_file(cluster.path(&format!("data/n{node}/journal"))).unwrap();
    }
    cluster.stop();

    let _nodes = [1, 2, 3].map(|node| Served::start(&cluster, node));
    until("it says that it is unavailable", || {
        String::from_utf8_lossy(&cluster.run("status").out).starts_with("UNAVAILABLE")
    });
    assert_eq!(cluster.node(1).get(&kv("late")).status, 503);
    let preview = cluster.run("recover --json").json();
    cluster.run(&format!("recover --accept-data-loss {}", preview["code"].as_str().unwrap())).text();
    cluster.until_status("it is healthy", |status| status["health"] == "healthy");
    assert_eq!(cluster.node(1).get(&kv("early")).text(), "in the index");
}
