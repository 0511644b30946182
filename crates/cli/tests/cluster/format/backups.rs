//! Backups that an earlier release wrote restore whole.
//!
//! `tests/formats/backup-N.tar.gz` has those of format N, and never changes. To add one, run
//! `a_chain_of_this_release_restores` with `ONCEKV_SAVE_BACKUP=FILE`.

use super::{fifth::history, new_archive};
use crate::{harness::Cluster, http::kv};
use std::{env, fs};

const KEYS: [&str; 5] = ["a", "a/b", "dir/", "photos/cat", "é"];

#[test]
fn an_archive_of_the_first_release_restores() {
    let (cluster, archive) = (Cluster::start("--nodes 1"), include_bytes!("../../formats/backup-1.tar.gz"));
    assert_eq!(cluster.pipe(archive, "restore --json").json()["keys"], 4);
    for key in ["../up", "a", "a/b", "é"] {
        let answer = cluster.node(1).get(&kv(key));
        assert_eq!((answer.text(), answer.header("oncekv-attributes")), (key, "owner=ada"));
        assert!(answer.header("last-modified").starts_with("Wed, 06 Jan 2027 06:"));
    }
    cluster.write("old.tgz", archive);
    assert_eq!(cluster.run("check-backup old.tgz --json").json()["keys"], 4);
    cluster.run("backup '' next.tar --since old.tgz").fails_with("no versions");
    // That release's backup of no keys.
    assert_eq!(cluster.pipe(&[0; 1024], "restore --json").json()["keys"], 0);
}

#[test]
fn a_chain_of_the_second_release_restores() {
    check_sample_chain(include_bytes!("../../formats/backup-2.tar.gz"));
}

#[test]
fn a_chain_of_the_third_release_restores() {
    check_sample_chain(include_bytes!("../../formats/backup-3.tar.gz"));
}

#[test]
fn a_chain_of_the_fourth_release_restores() {
    check_sample_chain(include_bytes!("../../formats/backup-4.tar.gz"));
}

#[test]
fn a_chain_of_the_fifth_release_restores() {
    check_sample_with_versions(include_bytes!("../../formats/backup-5.tar.gz"));
}

#[test]
fn a_chain_of_the_sixth_release_restores() {
    check_sample_with_versions(include_bytes!("../../formats/backup-6.tar.gz"));
}

#[test]
fn a_chain_of_the_seventh_release_restores() {
    check_sample_with_versions(include_bytes!("../../formats/backup-7.tar.gz"));
}

#[test]
fn a_chain_of_this_release_restores() {
    let cluster = Cluster::start("--nodes 1");
    let put = |key: &str, value: &str| {
        assert_eq!(
            cluster.node(1).send("PUT", &kv(key), &[("Oncekv-Attributes", "owner=ada")], value.as_bytes()).status,
            200
        );
    };
    KEYS[2..].iter().for_each(|key| put(key, key));
    ["a", "gone"].into_iter().for_each(|key| put(key, "earlier"));
    cluster.run("backup '' full/").text();
    KEYS[..2].iter().for_each(|key| put(key, key));
    cluster.run("rm gone").text();
    cluster.run("backup '' later.tar --since full").text();

    cluster.run("rule set kept --history").text();
    ["1", "2"].into_iter().for_each(|value| put("kept", value));
    cluster.run("rm kept").text();
    cluster.pipe(b"text", "put expiring --expires 36500d").text();
    cluster.run("backup '' versions.tar.zst --since later.tar").text();
    cluster.write("versions.json", cluster.run("versions kept --json").out);

    let mut archive = new_archive();
    archive.append_dir_all("full", cluster.path("full")).unwrap();
    for name in ["later.tar", "versions.tar.zst", "versions.json"] {
        archive.append_path_with_name(cluster.path(name), name).unwrap();
    }
    let sample = archive.into_inner().unwrap().finish().unwrap();
    if let Some(path) = env::var_os("ONCEKV_SAVE_BACKUP") {
        fs::write(path, &sample).unwrap();
    }
    check_sample_with_versions(&sample);
}

fn start_beside(sample: &[u8]) -> Cluster {
    let cluster = Cluster::start("--nodes 1");
    tar::Archive::new(flate2::read::GzDecoder::new(sample)).unpack(cluster.path("")).unwrap();
    cluster
}

/// From format 5 on, a later backup restores alone, and a third has a rule, kept versions and an expiry.
fn check_sample_with_versions(sample: &[u8]) {
    check_sample_chain(sample);
    let cluster = start_beside(sample);
    for backup in ["full", "later.tar", "versions.tar.zst"] {
        cluster.run(&format!("restore {backup}")).text();
    }
    let node = cluster.node(1);
    assert_eq!(cluster.run("ls").text(), "a\na/b\ndir/\nexpiring\nphotos/cat\né\n");
    assert_eq!(history(node, "kept"), [None, Some("2".into()), Some("1".into())]);
    let listed: serde_json::Value = cluster.read("versions.json").parse().unwrap();
    let oldest = listed["versions"][2]["version"].as_str().unwrap();
    assert_eq!(cluster.run(&format!("get kept --version {oldest}")).text(), "1");
    assert_eq!(node.get("/v1/rules/kept").status, 200);
    assert_ne!(node.get(&kv("expiring")).header("oncekv-expires"), "");
}

/// The sample has a backup in parts, and an archive of the changes since.
fn check_sample_chain(sample: &[u8]) {
    let cluster = start_beside(sample);
    assert_eq!(cluster.run("restore full --json").json()["keys"], 5);
    assert_eq!(cluster.run("restore full later.tar --overwrite --json").json()["deleted"], 1);
    assert_eq!(cluster.run("ls").text(), "a\na/b\ndir/\nphotos/cat\né\n");
    for key in KEYS {
        let answer = cluster.node(1).get(&kv(key));
        assert_eq!((answer.text(), answer.header("oncekv-attributes")), (key, "owner=ada"));
    }
    cluster.run("backup '' next.tar --since later.tar").text();
    assert_eq!(cluster.run("check-backup full later.tar next.tar --json").json()["keys"], 5);
}
