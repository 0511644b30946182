//! Folders that have left their cluster, or may be old copies.

use crate::{
    dev::Served,
    harness::{Cluster, until},
    http::kv,
};
use std::process::Command;

#[test]
fn recover_names_rescue_if_a_survivor_was_written_off() {
    let mut cluster = Cluster::start("");
    cluster.stop();
    cluster.write("data/n1/was-written-off", "");
    let _alone = Served::start(&cluster, 1);
    until("it answers", || cluster.run("status --timeout 1s").err.contains("unavailable"));
    cluster.run("recover --timeout 1s").fails_with("run `oncekv rescue --config FILE`");
}

#[test]
fn a_backup_of_a_rescued_folder_has_its_own_keys_though_it_advertises_the_real_node() {
    check_backups_of_a_copy(|copy| {
        assert!(copy.run("rescue --config data/n1.toml").text().contains("a cluster of its own"))
    });
}

#[test]
fn a_backup_of_a_plain_copy_has_its_own_keys_though_it_advertises_the_real_node() {
    check_backups_of_a_copy(|_| {});
}

fn check_backups_of_a_copy(prepare: impl FnOnce(&Cluster)) {
    let (mut real, mut copy) = (Cluster::start("--nodes 1"), Cluster::unstarted());
    real.pipe(b"old", "put only-in-copy").text();
    real.stop();
    assert!(Command::new("cp").arg("-a").args([real.path("data"), copy.path("data")]).status().unwrap().success());
    real.try_start("").unwrap();
    real.run("rm only-in-copy").text();
    real.pipe(b"new", "put only-in-real").text();

    prepare(&copy);
    copy.try_start(&format!("--set http.advertise=127.0.0.1:{}", real.port)).unwrap();
    for target in ["all.tar", "parts/"] {
        copy.run(&format!("backup '' {target}")).text();
        let fresh = Cluster::start("--nodes 1");
        fresh.run(&format!("restore {}", copy.path(target).display())).text();
        assert_eq!(["only-in-copy", "only-in-real"].map(|key| fresh.node(1).get(&kv(key)).status), [200, 404]);
    }
}

#[test]
fn the_status_asks_a_sole_founder_to_name_the_nodes_that_have_joined() {
    let mut cluster = Cluster::start("--nodes 1");
    let (advice, alone) = ("replace `founders` with `join`", cluster.read("data/n1.toml"));
    assert!(!cluster.run("status").text().contains(advice));
    cluster.stop();
    cluster.try_start("--nodes 2").unwrap();
    assert!(!cluster.run("status").text().contains(advice), "`dev` has left it to the operator");

    cluster.kill(1);
    cluster.write("data/n1.toml", alone);
    let _founder = Served::start(&cluster, 1);
    until("the status asks", || String::from_utf8_lossy(&cluster.run("status").out).contains(advice));
}
