//! What happens to a running node's files must not be found out only by a restart.

use crate::{
    harness::{Cluster, until},
    http::kv,
};
use std::{
    fs::{self, File},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// Even numbers stay in the journal, and odd ones go to files of values. They don't compress.
fn value(number: usize) -> Vec<u8> {
    let words = if number.is_multiple_of(2) { 100 } else { 1100 };
    (0..words).flat_map(|at| oncekv_types::checksum(&(number * 2000 + at).to_le_bytes()).to_le_bytes()).collect()
}

fn put_all(cluster: &Cluster, numbers: Range<usize>) {
    for number in numbers {
        cluster.node(1).put(&number.to_string(), value(number));
    }
}

/// Those of the node's files, in the index's folder too, whose names have one of these endings.
fn files(cluster: &Cluster, node: u16, endings: &[&str]) -> Vec<PathBuf> {
    let folders = [format!("data/n{node}"), format!("data/n{node}/index")];
    let entries = folders.iter().flat_map(|folder| fs::read_dir(cluster.path(folder)).unwrap());
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| endings.iter().any(|ending| path.to_str().unwrap().ends_with(ending))).collect()
}

fn crash_all_and_read(mut cluster: Cluster, nodes: u16, numbers: Range<usize>) {
    assert!(!cluster.read("dev.log").contains("ended"), "a node has exited");
    let pids = Vec::from_iter((1..=nodes).map(|node| cluster.pid(node)));
    for &pid in &pids {
        rustix::process::kill_process(pid, rustix::process::Signal::KILL).unwrap();
    }
    cluster.stop();
    cluster.try_start(&format!("--nodes {nodes}")).unwrap();
    let lost = numbers.filter(|&number| cluster.node(1).get(&kv(&number.to_string())).body != value(number));
    assert_eq!(lost.count(), 0, "acknowledged puts are lost");
}

/// Each node's turn comes once the cluster is healthy and verified.
fn harm_in_turn(endings: &[&str], harm: fn(&Path)) {
    let cluster = Cluster::start("--nodes 3");
    put_all(&cluster, 0..60);
    // This puts the first keys into the index's tables, and leaves the others to the journal.
    until("it is verified", || cluster.run("verify").ok);
    put_all(&cluster, 60..120);
    for node in 1..=3 {
        files(&cluster, node, endings).iter().for_each(|path| harm(path));
        until("it is verified", || cluster.run("verify").ok);
        cluster.until_status("it is healthy", |status| status["health"] == "healthy");
    }
    crash_all_and_read(cluster, 3, 0..120);
}

/// The node may have removed the file by now, so these pass over one that is missing.
fn flip_a_bit_in_each_block(path: &Path) {
    let Ok(file) = File::options().read(true).write(true).open(path) else { return };
    for at in (30..file.metadata().unwrap().len()).step_by(4096) {
        let mut byte = [0];
        file.read_exact_at(&mut byte, at).unwrap();
        file.write_all_at(&[byte[0] ^ 1], at).unwrap();
    }
    file.sync_all().unwrap();
}

fn truncate(path: &Path) {
    File::options().write(true).truncate(true).open(path).ok();
}

fn delete(path: &Path) {
    fs::remove_file(path).ok();
}

fn replace_with_zeros(path: &Path) {
    let Ok(found) = path.metadata() else { return };
    let other = path.with_file_name("other");
    File::create(&other).unwrap().set_len(found.len()).unwrap();
    fs::rename(other, path).unwrap();
}

const ALL: [&str; 6] = ["journal", ".log", ".sorted", ".table", ".a", ".b"];

#[test]
fn flipped_bits_in_each_journal_in_turn_lose_nothing() {
    harm_in_turn(&["journal"], flip_a_bit_in_each_block);
}

#[test]
fn deleting_each_nodes_values_in_turn_loses_nothing() {
    harm_in_turn(&[".log"], delete);
}

#[test]
fn replacing_each_nodes_files_in_turn_loses_nothing() {
    harm_in_turn(&ALL, replace_with_zeros);
}

#[test]
fn truncating_each_nodes_files_in_turn_loses_nothing() {
    harm_in_turn(&["journal", ".log", ".sorted", ".a", ".b"], truncate);
}

#[test]
fn truncating_each_nodes_tables_in_turn_loses_nothing() {
    harm_in_turn(&[".table"], truncate);
}

#[test]
fn a_lone_node_puts_back_all_its_files_unasked() {
    let cluster = Cluster::start("--nodes 1");
    put_all(&cluster, 0..60);
    cluster.run("verify").text();
    let deleted = files(&cluster, 1, &ALL);
    deleted.iter().for_each(|path| delete(path));
    // This fails only if the node has been quicker.
    fs::remove_dir(cluster.path("data/n1/index")).ok();
    put_all(&cluster, 60..120);
    until("its records are back", || {
        cluster.path("data/n1/index").exists() && files(&cluster, 1, &[".a", ".b"]).len() == 4
    });
    cluster.run("verify").text();
    crash_all_and_read(cluster, 1, 0..120);
}

#[test]
fn verify_of_a_prefix_reads_the_pieces_of_its_large_values_and_no_others() {
    let cluster = Cluster::start("--nodes 1");
    let large = Vec::from_iter(
        (0..17u64 << 17).flat_map(|at| oncekv_types::checksum(&at.to_le_bytes()).wrapping_mul(at | 1).to_le_bytes()),
    );
    cluster.node(1).put("videos/talk", large.clone());
    cluster.run("verify --prefix videos/").text();
    for path in files(&cluster, 1, &[".log", ".sorted"]) {
        let mark = &large[5 << 20..][..32];
        if let Some(at) = fs::read(&path).unwrap().chunks(4096).position(|block| block.starts_with(mark)) {
            File::options().write(true).open(path).unwrap().write_all_at(b"damage", at as u64 * 4096).unwrap();
        }
    }
    cluster.run("verify --prefix notes/").text();
    cluster.run("verify --prefix videos/").fails_with("not all replicas were found intact");
}

#[test]
fn a_put_is_not_acknowledged_into_a_deleted_file() {
    let cluster = Cluster::start("--nodes 1");
    put_all(&cluster, 0..10);
    files(&cluster, 1, &["journal", ".log"]).iter().for_each(|path| delete(path));
    put_all(&cluster, 10..12);
    crash_all_and_read(cluster, 1, 10..12);
}

#[test]
fn a_lone_node_gets_over_a_truncated_journal_unasked() {
    let cluster = Cluster::start("--nodes 1");
    put_all(&cluster, 0..60);
    let checkpoints =
        || cluster.node(1).get("/v1/status").json()["nodes"][0]["metrics"]["disk"]["checkpoints_total"].as_u64();
    let (journal, before) = (cluster.path("data/n1/journal"), checkpoints());
    truncate(&journal);
    until("it has a journal and a checkpoint", || journal.metadata().unwrap().len() > 0 && checkpoints() > before);
    crash_all_and_read(cluster, 1, 0..60);
}
