//! What an operator does with drives, as docs/drives.md has it.

use crate::{
    dev::Served,
    format::start_on_sample,
    harness::{Cluster, until},
    http::kv,
};
use rustix::process::{Signal, kill_process};
use serde_json::Value;
use std::{fs, path::Path};

const SMALL: &str = "--set storage.capacity=64MiB --set storage.drive_capacity=512MiB";
/// Together they are over twice the flash.
const KEYS: u64 = 140;

fn value(number: u64) -> Vec<u8> {
    let words = (0..125_000 - number).map(|at| oncekv_types::checksum(&(number << 32 | at).to_le_bytes()));
    words.flat_map(|word| word.wrapping_mul(word | 1).to_le_bytes()).collect()
}

fn load(cluster: &Cluster) {
    for number in 0..KEYS {
        let (path, value) = (kv(&format!("scans/{number:03}")), value(number));
        until("the put is taken", || match cluster.node(1).send("PUT", &path, &[], &value).status {
            200..300 => true,
            429 | 503 | 504 => false,
            other => panic!("a put got {other}"),
        });
    }
}

fn read_all(cluster: &Cluster) {
    for number in 0..KEYS {
        assert!(cluster.node(1).get(&kv(&format!("scans/{number:03}"))).body == value(number), "value {number}");
    }
}

/// The first node's, each as the end of its path and its state.
fn drives(status: &Value) -> Vec<String> {
    let describe = |drive: &Value| {
        let name = Path::new(drive["path"].as_str().unwrap()).file_name().unwrap();
        format!("{} {}", name.display(), drive["state"].as_str().unwrap())
    };
    let mut drives = Vec::from_iter(status["nodes"][0]["drives"].as_array().into_iter().flatten().map(describe));
    drives.sort();
    drives
}

fn until_healthy_with(cluster: &Cluster, wanted: &[&str]) {
    until("the first node is ready", || cluster.run("status --timeout 1s").ok);
    cluster.until_status("all is well", |status| status["health"] == "healthy" && drives(status) == wanted);
}

fn until_advised(cluster: &Cluster, words: &str) {
    until(words, || String::from_utf8_lossy(&cluster.run("status").out).contains(words));
}

fn cold_files(cluster: &Cluster, drive: &str) -> usize {
    let names = fs::read_dir(cluster.path(drive)).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter(|name| name.to_str().unwrap().ends_with(".cold")).count()
}

fn loaded() -> Cluster {
    let cluster = Cluster::start(&format!("--drives 2 {SMALL}"));
    load(&cluster);
    until_healthy_with(&cluster, &["n1-drive1 up", "n1-drive2 up"]);
    assert!(cold_files(&cluster, "data/n1-drive1") > 0 && cold_files(&cluster, "data/n1-drive2") > 0);
    cluster
}

#[test]
fn a_drive_that_is_unmounted_is_waited_for_and_a_new_one_in_its_place_is_filled_from_peers() {
    let cluster = loaded();
    let (drive, aside) = (cluster.path("data/n1-drive1"), cluster.path("aside"));
    let unmount = || {
        fs::rename(&drive, &aside).unwrap();
        fs::create_dir(&drive).unwrap();
        until_advised(&cluster, "n1-drive1 of n1 is away: nothing with a label is mounted there; its");
    };
    unmount();
    read_all(&cluster);
    assert!(cluster.run("status").text().starts_with("DEGRADED") && !cluster.run("node can-stop n2").ok);
    assert!(cluster.node(1).get("/metrics").text().contains("n1-drive1\",state=\"away\"} 1"));
    // The rename fails unless the mount point is still empty. The pause keeps the node from locking the drive again.
    kill_process(cluster.pid(1), Signal::STOP).unwrap();
    fs::rename(&aside, &drive).unwrap();
    let erased = cluster.run("init --config data/n1.toml --drive data/n1-drive1 --erase");
    kill_process(cluster.pid(1), Signal::CONT).unwrap();
    erased.fails_with("last copy");
    assert!(cluster.run("init --config data/n1.toml --drive data/n1-drive1").text().starts_with("Nothing to do"));
    until_healthy_with(&cluster, &["n1-drive1 up", "n1-drive2 up"]);

    unmount();
    cluster.run("init --config data/n1.toml --drive data/n1-drive1").text();
    until_healthy_with(&cluster, &["n1-drive1 up", "n1-drive2 up"]);
    cluster.run("verify").text();
    read_all(&cluster);
}

#[test]
fn a_node_that_has_lost_its_flash_leaves_its_drives_alone_until_they_are_erased() {
    let cluster = loaded();
    cluster.kill(1);
    fs::remove_dir_all(cluster.path("data/n1")).unwrap();
    let (_served, files) = (Served::start(&cluster, 1), cold_files(&cluster, "data/n1-drive1"));
    until_advised(&cluster, "n1-drive1 --erase`");
    let init = "init --config data/n1.toml --drive data/n1-drive1 data/n1-drive2";
    cluster.run(init).fails_with("--erase");
    assert_eq!(cold_files(&cluster, "data/n1-drive1"), files);
    cluster.run(&format!("{init} --erase")).text();
    until_healthy_with(&cluster, &["n1-drive1 up", "n1-drive2 up"]);
    cluster.run("verify").text();
}

#[test]
fn a_lone_node_keeps_its_values_while_drives_are_added_exchanged_and_removed() {
    let mut cluster = Cluster::start(&format!("--nodes 1 {SMALL}"));
    let restart = |cluster: &mut Cluster, arguments: &str, wanted: &[&str]| {
        cluster.try_start(arguments).unwrap();
        cluster.until_status("the drives are as wanted", |status| drives(status) == wanted);
    };
    cluster.stop();
    restart(&mut cluster, "--drives 2", &["n1-drive1 up", "n1-drive2 up"]);
    load(&cluster);
    cluster.stop();
    assert!(cluster.run("inspect data/n1").text().starts_with("INTACT"));
    fs::rename(cluster.path("data/n1-drive1"), cluster.path("data/aside")).unwrap();
    assert!(!cluster.run("inspect data/n1").ok && cluster.run("inspect data/n1 --drive data/aside").ok);
    fs::rename(cluster.path("data/aside"), cluster.path("data/n1-drive1")).unwrap();
    cluster.run("init --config data/n1.toml --drive data/n1-drive1 --erase").fails_with("last copy");

    for (from, to) in [("n1-drive1", "aside"), ("n1-drive2", "n1-drive1"), ("aside", "n1-drive2")] {
        fs::rename(cluster.path(&format!("data/{from}")), cluster.path(&format!("data/{to}"))).unwrap();
    }
    restart(&mut cluster, "", &["n1-drive1 up", "n1-drive2 up"]);
    read_all(&cluster);
    cluster.stop();

    assert!(cold_files(&cluster, "data/n1-drive1") > 0);
    cluster.write("data/n1.toml", cluster.read("data/n1.toml").replace("\"n1-drive1\", ", ""));
    restart(&mut cluster, "", &["n1-drive2 up"]);
    cluster.stop();
    fs::remove_dir_all(cluster.path("data/n1-drive1")).unwrap();
    restart(&mut cluster, "", &["n1-drive2 up"]);
    read_all(&cluster);
}

#[test]
fn a_node_of_the_first_format_takes_drives() {
    let mut cluster = start_on_sample(include_bytes!("../formats/1.tar.gz"));
    let sample = |cluster: &Cluster| {
        let lines = cluster.node(1).get("/v1/scan?prefix=small/").lines();
        Vec::from_iter(lines.iter().filter_map(|line| Some(cluster.node(1).get(&kv(line["key"].as_str()?)).body)))
    };
    let before = sample(&cluster);
    cluster.stop();
    cluster.try_start(&format!("--drives 1 --set range.max_size=64MiB {SMALL}")).unwrap();
    cluster.until_status("the drive is up", |status| drives(status) == ["n1-drive1 up"]);
    load(&cluster);
    assert!(cold_files(&cluster, "data/n1-drive1") > 0);
    read_all(&cluster);
    assert!(before.len() > 900 && sample(&cluster) == before);
}

#[test]
fn the_status_says_that_small_values_fill_the_flash_and_advises_no_drives() {
    let cluster = Cluster::start(&format!("--nodes 1 --drives 2 {SMALL}"));
    let put = |folder: u64| {
        let bytes = value(folder);
        let line = |(at, value): (usize, &[u8])| {
            [format!("{{\"put\":\"{folder}/{at}\",\"size\":1000}}\n").as_bytes(), value, b"\n"].concat()
        };
        let body = Vec::from_iter(bytes.chunks(1000).take(500).enumerate().flat_map(line));
        cluster.node(1).send("POST", "/v1/batch", &[], &body).status
    };
    assert!(
        (0..200).map(put).inspect(|status| assert!(matches!(status, 200 | 429 | 503 | 504 | 507))).any(|it| it == 507)
    );
    until_advised(&cluster, "give n1 more flash");
    assert!(!String::from_utf8_lossy(&cluster.run("status").out).contains("add drives"));
}
