//! A row that is equal to its backup's counts only if its value can be read.

use crate::{
    harness::{Cluster, until},
    http::kv,
    import::import,
    mirror::{Running, mirror},
    restored_histories::{back_up, sites},
};
use oncekv_types::MAX_VALUE_BYTES;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::fs;

const SMALL: &str = "--nodes 1 --drives 1 --set storage.capacity=64MiB --set storage.drive_capacity=512MiB";
/// Together they are more than the flash holds. The first is large.
const KEYS: usize = 64;

fn key(number: usize) -> String {
    format!("docs/{number:02}")
}

fn value(number: usize, draft: u64) -> Vec<u8> {
    let mut bytes = vec![0; if number == 0 { MAX_VALUE_BYTES + 1 } else { 1_000_000 }];
    StdRng::seed_from_u64(draft << 32 | number as u64).fill(&mut bytes[..]);
    bytes
}

fn load(site: &Cluster, draft: u64) {
    load_and_copy(site, draft, || {});
}

/// A copy sends values side by side. So the first two go ahead, and are the first to move to its drive too.
fn load_and_copy(site: &Cluster, draft: u64, copy: impl Fn()) {
    for number in 0..KEYS {
        let (path, value) = (kv(&key(number)), value(number, draft));
        until("the put is taken", || site.node(1).send("PUT", &path, &[], &value).status < 300);
        if [1, KEYS - 1].contains(&number) {
            copy();
        }
    }
}

fn check(site: &Cluster, draft: u64) {
    (0..KEYS).for_each(|it| assert!(site.node(1).get(&kv(&key(it))).body == value(it, draft), "{}", key(it)));
}

fn replace_drive(site: &mut Cluster) {
    site.stop();
    fs::remove_dir_all(site.path("data/n1-drive1")).unwrap();
    fs::create_dir(site.path("data/n1-drive1")).unwrap();
    site.run("init --config data/n1.toml --drive data/n1-drive1").text();
    site.try_start(SMALL).unwrap();
    let is_lost = |number| site.node(1).get(&kv(&key(number))).status == 503;
    until("it has lost the first values", || is_lost(0) && is_lost(1));
}

#[test]
fn a_restore_replaces_the_unreadable_values_that_have_its_versions_or_fails() {
    let mut site = Cluster::start(SMALL);
    load(&site, 0);
    back_up(&site, "1.tar");
    replace_drive(&mut site);
    site.run("restore 1.tar").fails_with(r#"of "docs/01""#);
    site.run("restore 1.tar --overwrite").text();
    check(&site, 0);
}

#[test]
fn a_restore_replaces_a_later_unreadable_value_of_the_same_size() {
    let ([source], mut site) = (sites(), Cluster::start(SMALL));
    load(&source, 0);
    load(&site, 1);
    replace_drive(&mut site);
    site.run(&format!("restore {} --overwrite --timeout 5s", back_up(&source, "1.tar"))).text();
    check(&site, 0);
}

#[test]
fn a_standby_that_is_given_its_chain_again_gets_its_unreadable_values_and_versions_back() {
    let ([source], mut standby) = (sites(), Cluster::start(SMALL));
    source.run("rule set --all --history").text();
    load(&source, 0);
    source.node(1).put(&key(2), "later");
    source.node(1).put(&key(2), value(2, 0));
    let line = format!("restore --standby {}", back_up(&source, "1.tar"));
    standby.run(&line).text();
    replace_drive(&mut standby);
    standby.run(&line).text();
    check(&standby, 0);
    back_up(&standby, "2.tar");
}

/// Destroys the versions that a command has named.
fn destroy_named(site: &Cluster, said: &str) {
    for line in said.lines().filter(|line| line.contains("an intact copy of the") && line.ends_with('"')) {
        let words = Vec::from_iter(line.rsplit(' '));
        site.run(&format!("rm {} --version {}", words[0].trim_matches('"'), words[2])).text();
    }
}

#[test]
fn a_backup_names_the_unreadable_versions_that_stop_it() {
    let mut site = Cluster::start(SMALL);
    site.run("rule set --all --history").text();
    load(&site, 0);
    replace_drive(&mut site);
    (0..KEYS).for_each(|number| _ = site.node(1).put(&key(number), "later"));
    let ran = site.run("backup '' 1.tar --timeout 1s");
    ran.fails_with(r#"of "docs/01""#);
    destroy_named(&site, &ran.err);
    back_up(&site, "1.tar");
}

#[test]
fn a_mirror_sends_the_values_and_versions_again_that_its_target_has_lost() {
    let ([source], mut target) = (sites(), Cluster::start(SMALL));
    source.run("rule set --all --history").text();
    load_and_copy(&source, 0, || _ = mirror(&source, &target, "--once").text());
    replace_drive(&mut target);
    // The lost value becomes a kept version.
    source.node(1).put(&key(1), "later");
    source.node(1).put(&key(1), value(1, 0));
    let promotion = mirror(&source, &target, "--promote");
    assert!(promotion.err.contains("can't read") && promotion.ok, "{}", promotion.err);
    mirror(&source, &target, "--once --resume").text();
    check(&target, 0);
    back_up(&target, "1.tar");
}

#[test]
fn a_running_mirror_sends_them_unasked() {
    let ([source], mut target) = (sites(), Cluster::start(SMALL));
    load_and_copy(&source, 0, || _ = mirror(&source, &target, "--once").text());
    replace_drive(&mut target);
    until("the status counts them", || String::from_utf8_lossy(&target.run("status").out).contains("No intact copy"));
    let _running = Running::start(&source, &target, "mirror.log");
    until("they are back", || target.run("backup '' 1.tar --timeout 1s").ok);
    check(&target, 0);
}

#[test]
fn no_mirror_calls_a_target_caught_up_or_switches_to_it_while_it_has_unreadable_values() {
    let [mut source, mut target] = [(); 2].map(|()| Cluster::start(SMALL));
    load_and_copy(&source, 0, || _ = mirror(&source, &target, "--once").text());
    [&mut source, &mut target].into_iter().for_each(replace_drive);
    mirror(&source, &target, "--switch --timeout 1s").fails_with("nothing was switched");
    source.node(1).put("unlocked", "1");
    mirror(&source, &target, "--once --timeout 1s").fails_with("docs/01");
}

#[test]
fn a_later_import_copies_the_values_again_that_the_cluster_has_lost() {
    let ([source], mut target) = (sites(), Cluster::start(SMALL));
    crate::copied_rules::bucket(&source, "PUT");
    let from = format!("http://127.0.0.1:{}", source.node(1).s3_port());
    load_and_copy(&source, 0, || _ = import(&target, &from, "--standby").text());
    replace_drive(&mut target);
    import(&target, &from, "").text();
    check(&target, 0);
}
