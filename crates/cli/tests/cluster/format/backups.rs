//! Backups that an earlier release wrote restore whole.
//!
//! `tests/formats/backup-N.tar.gz` has those of format N, and never changes. To add one, run
//! `a_chain_of_this_release_restores` with `ONCEKV_SAVE_BACKUP=FILE`.

use super::{fifth::history, new_archive, start_on_sample};
use crate::{
    harness::{Cluster, until},
    http::kv,
};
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

#[test]
fn a_standby_from_format_4_takes_changes_once_its_chain_has_been_restored_again() {
    let (cluster, standby) = (Cluster::start("--nodes 1"), start_on_sample(include_bytes!("../../formats/4.tar.gz")));
    let restore = |name: &str| _ = standby.run(&format!("restore {}", cluster.path(name).display())).text();
    cluster.node(1).put("warm/small", "1");
    cluster.node(1).put("warm/large", "1".repeat(oncekv_types::MAX_VALUE_BYTES + 1));
    cluster.run("backup warm/ 1.tar").text();
    restore("1.tar");
    standby.run("finish-upgrade").text();
    restore("1.tar");
    cluster.node(1).put("warm/small", "2");
    cluster.run("rm warm/large").text();
    cluster.run("backup warm/ 2.tar --since 1.tar").text();
    restore("2.tar");
    assert_eq!([standby.run("ls warm/").text(), standby.run("get warm/small").text()], ["warm/small\n", "2"]);
}

#[test]
fn a_mirror_copies_rules_to_a_target_of_format_5_in_requests_that_its_release_takes() {
    use crate::{
        relay::Relay,
        restored_histories::{at_each, refusal},
    };
    let (source, target) = (Cluster::start("--nodes 1"), start_on_sample(include_bytes!("../../formats/5.tar.gz")));
    let relay = Relay::to(target.port);
    at_each(&relay, "/v1/mirror/records?", |_| refusal());
    source.run("rule set warm/ --history").text();
    source.run(&format!("mirror warm/ --once --to {}", relay.url)).text();
    assert_eq!(target.node(1).get("/v1/rules/warm/").status, 200);
}

#[test]
fn no_pass_of_a_mirror_to_a_target_of_format_5_counts_before_its_deletes_are_made() {
    use crate::{
        relay::{Relay, Verdict},
        restored_histories::at_each,
    };
    let ((relay, source), target) = (Relay::with_cluster(), start_on_sample(include_bytes!("../../formats/5.tar.gz")));
    let line = format!("mirror warm/ --once --to {}", target.endpoint());
    source.node(1).put("warm/a", "1");
    source.run(&line).text();
    source.run("rm warm/a").text();
    // Release 0.5.0 drops that field, and `--once` would then end too early.
    let (node, (tell, told)) = (target.node(1), std::sync::mpsc::channel());
    at_each(&relay, "since=", move |_| {
        let _the_test_may_have_ended = tell.send(notes(node.port).contains("\"unsettled_passes\":0"));
        Verdict::Pass
    });
    source.run(&line).text();
    let seen = Vec::from_iter(told.try_iter());
    assert!(seen.len() > 1 && !seen.contains(&false), "{seen:?}");
    assert_eq!(target.node(1).get(&kv("warm/a")).status, 404);
}

#[test]
fn a_mirror_that_began_in_format_5_destroys_versions_once_the_upgrade_is_finished() {
    let (source, target) = (Cluster::start("--nodes 1"), start_on_sample(include_bytes!("../../formats/5.tar.gz")));
    source.run("rule set warm/ --history").text();
    let mut command = source.command(&format!("mirror warm/ --to {}", target.endpoint()));
    let _running = crate::mirror::Running(command.spawn().unwrap());
    for value in [b"1", b"2"] {
        source.node(1).put("warm/a", value);
        until("it is copied", || target.node(1).get(&kv("warm/a")).body == value);
    }
    target.run("finish-upgrade").text();
    until("it has compared the versions", || notes(target.node(1).port).contains("swept"));
    crate::versions::destroy(&source, "warm/a", 1);
    until("it has gone", || target.node(1).get("/v1/scan?prefix=warm/&versions=true").lines().len() == 2);
}

fn notes(port: u16) -> String {
    let request = ureq::get(format!("http://127.0.0.1:{port}/v1/mirror?prefix=warm/"));
    request.config().proxy(None).build().call().unwrap().body_mut().read_to_string().unwrap()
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
