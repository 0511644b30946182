//! A cluster of an earlier release, killed under load, goes on in this one.
//!
//! `tests/formats/cluster-N.tar.gz` has the folders of three nodes in format N, that of a fourth which was replaced, and what
//! the clients were told. One node lags, and the logs of the others end in entries that no node has applied. Those files never
//! change. To add one, run `a_cluster_of_the_current_format_goes_on_after_a_crash` with `ONCEKV_SAVE_SAMPLE=FILE`, and with
//! `ONCEKV_SAMPLE_WRITER=BINARY` if another release is to write it.

mod expiry;
mod leftovers;
mod load;

use super::{name_line, new_archive, unpack};
use crate::{
    harness::{Cluster, until},
    http::exchange,
};
use oncekv_service::{ClusterStatus, Health};
use oncekv_types::{Format, Formats};
use rustix::process::{Signal, kill_process};
use std::{env, fs, path::PathBuf, thread, time::Duration};

const NODES: &str = "--nodes 3 --set storage.capacity=128MiB --set range.max_size=1MiB";
const FOLDERS: [&str; 4] = ["n1", "n2", "n3", "replaced"];
/// For a sample that is saved. Its nodes go on calling their old addresses, which must not be another test's.
const SAVED_PORT: u16 = 12_900;
/// As `docs/commands.md` has it, for a node that must not be started again.
const STAYS_OUT: i32 = 3;

/// An earlier release's may not fit this one's description.
fn status(cluster: &Cluster) -> ClusterStatus {
    serde_json::from_value(exchange(cluster.port, "GET", "/v1/status", &[], b"").json()).unwrap()
}

fn await_health(cluster: &Cluster) {
    until("it is healthy", || status(cluster).health == Health::Healthy);
}

fn write_sample(cluster: &mut Cluster) -> u16 {
    cluster.try_start(NODES).unwrap();
    await_health(cluster);
    // The first release names none.
    let format = status(cluster).formats().active.0.max(1);
    cluster.stop();
    fs::rename(cluster.path("data/n3"), cluster.path("data/replaced")).unwrap();
    cluster.try_start(&format!("{NODES} {}", if format > 1 { leftovers::UNCOMPRESSED } else { "" })).unwrap();
    await_health(cluster);
    leftovers::write(cluster, format);
    await_health(cluster);
    if format >= 6 {
        cluster.run("rule set load/0 --history").text();
        expiry::write(cluster.node(1));
    }
    load::write(cluster, format, |await_writes| {
        await_writes();
        cluster.kill(3);
        await_writes();
        if format >= 6 {
            // Writes that commit late leave notes of that.
            kill_process(cluster.pid(2), Signal::STOP).unwrap();
            thread::sleep(Duration::from_millis(2500));
            kill_process(cluster.pid(2), Signal::CONT).unwrap();
            await_writes();
        }
        // What n1 proposes from here on can't commit.
        kill_process(cluster.pid(2), Signal::STOP).unwrap();
        thread::sleep(Duration::from_millis(300));
        [1, 2].into_iter().for_each(|node| cluster.kill(node));
    });
    format
}

/// Kills each node a few times as it starts, which is when it raises its folder.
fn cut_starts_short(cluster: &Cluster) {
    for node in [1, 2, 3].repeat(4) {
        let mut child = cluster.command(&format!("serve --config data/n{node}.toml")).spawn().unwrap();
        thread::sleep(Duration::from_micros(rand::random_range(0..150_000)));
        child.kill().unwrap();
        child.wait().unwrap();
    }
}

/// Its name is free, as n3 is down.
fn check_replaced_folder(cluster: &Cluster) {
    cluster.kill(3);
    let mut config = cluster.read("data/n3.toml").replace("dir = \"n3\"", "dir = \"replaced\"");
    for port in [cluster.port + 2, cluster.port + 2002] {
        let listen = |port| format!("listen = \"127.0.0.1:{port}\"");
        config = config.replace(&listen(port), &listen(port + 1));
    }
    cluster.write("data/replaced.toml", config);
    let mut child = cluster.command("serve --config data/replaced.toml").spawn().unwrap();
    let mut is_let_in = false;
    until("the replaced folder is judged", || {
        is_let_in = status(cluster).nodes.iter().any(|node| node.http_url.ends_with(&format!(":{}", cluster.port + 3)));
        is_let_in || child.try_wait().unwrap().is_some()
    });
    child.kill().unwrap();
    let ended = child.wait_with_output().unwrap();
    assert!(!is_let_in && ended.status.code() == Some(STAYS_OUT), "{}", String::from_utf8_lossy(&ended.stderr));
}

fn check_sample(format: u16, archive: &[u8]) {
    let mut cluster = unpack(NODES, &FOLDERS, archive);
    cut_starts_short(&cluster);
    cluster.try_start(NODES).unwrap();
    await_health(&cluster);
    assert_eq!(status(&cluster).formats(), Formats::at(Format(format).max(Format::OLDEST)));
    // `verify` gives every range a stamp.
    leftovers::check(&cluster, format);
    let found = load::check(&cluster);
    cluster.run("verify").text();
    if format >= 6 {
        expiry::check(cluster.node(1));
    }

    await_health(&cluster);
    cluster.run("finish-upgrade").text();
    assert_eq!(status(&cluster).formats(), Formats::at(Format::NEWEST));
    assert!(load::check(&cluster) == found, "a write of unknown outcome has come or gone since the first read");
    cluster.run("verify").text();
    check_replaced_folder(&cluster);
}

#[test]
fn a_cluster_of_format_1_goes_on_after_a_crash() {
    check_sample(1, include_bytes!("../../formats/cluster-1.tar.gz"));
}

#[test]
fn a_cluster_of_format_2_goes_on_after_a_crash() {
    check_sample(2, include_bytes!("../../formats/cluster-2.tar.gz"));
}

#[test]
fn a_cluster_of_format_3_goes_on_after_a_crash() {
    check_sample(3, include_bytes!("../../formats/cluster-3.tar.gz"));
}

#[test]
fn a_cluster_of_format_4_goes_on_after_a_crash() {
    check_sample(4, include_bytes!("../../formats/cluster-4.tar.gz"));
}

#[test]
fn a_cluster_of_format_5_goes_on_after_a_crash() {
    check_sample(5, include_bytes!("../../formats/cluster-5.tar.gz"));
}

#[test]
fn a_cluster_of_format_6_goes_on_after_a_crash() {
    check_sample(6, include_bytes!("../../formats/cluster-6.tar.gz"));
}

#[test]
fn a_cluster_of_format_7_goes_on_after_a_crash() {
    check_sample(7, include_bytes!("../../formats/cluster-7.tar.gz"));
}

/// The last release can still run format 6.
#[test]
#[ignore = "needs the last release"]
fn no_node_of_this_release_runs_beside_one_in_an_earlier_format() {
    let mut cluster = unpack(NODES, &FOLDERS, include_bytes!("../../formats/cluster-6.tar.gz"));
    let last = PathBuf::from(concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/releases/0.7.0/bin/oncekv"));
    let this = std::mem::replace(&mut cluster.binary, last.clone());
    cluster.try_start(NODES).unwrap();
    cluster.kill(1);
    cluster.binary = this.clone();
    cluster.run("serve --config data/n1.toml").fails_with("Stop every node");
    cluster.endpoint_port += 1;
    cluster.run("verify").fails_with("its own release");
    cluster.stop();

    // The folder that was refused is as it was.
    cluster.binary = last.clone();
    cluster.try_start(NODES).unwrap();
    cluster.stop();
    fs::rename(cluster.path("data/n2"), cluster.path("data/unraised")).unwrap();
    fs::create_dir(cluster.path("data/n2")).unwrap();
    cluster.binary = this;
    cluster.try_start(NODES).unwrap();
    cluster.kill(2);
    cluster.write("data/n2.toml", cluster.read("data/n2.toml").replace("dir = \"n2\"", "dir = \"unraised\""));
    cluster.binary = last;
    cluster.run("serve --config data/n2.toml").fails_with("can't be in this cluster");
}

#[test]
fn a_cluster_of_the_current_format_goes_on_after_a_crash() {
    let (mut cluster, saved_as) = (Cluster::unstarted(), env::var_os("ONCEKV_SAVE_SAMPLE"));
    if let Some(binary) = env::var_os("ONCEKV_SAMPLE_WRITER") {
        cluster.binary = binary.into();
    }
    if saved_as.is_some() {
        (cluster.port, cluster.endpoint_port) = (SAVED_PORT, SAVED_PORT);
    }
    let format = write_sample(&mut cluster);
    let mut archive = new_archive();
    cluster.write("name", name_line(&cluster));
    archive.append_path_with_name(cluster.path("name"), "name").unwrap();
    for folder in FOLDERS.into_iter().chain(["notes"]) {
        archive.append_dir_all(folder, cluster.path(&format!("data/{folder}"))).unwrap();
    }
    let archive = archive.into_inner().unwrap().finish().unwrap();
    if let Some(path) = saved_as {
        fs::write(path, &archive).unwrap();
    }
    check_sample(format, &archive);
}
