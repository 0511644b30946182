//! A restore writes kept versions through their key's value, and must still touch that only as its options allow.

use crate::{
    backup_changes::{put, remove},
    harness::{Cluster, until},
    http::kv,
    relay::{Relay, Verdict},
    versions::{destroy, history, lineage},
};
use oncekv_types::{MAX_VALUE_BYTES, MAX_VERSIONS};
use serde_json::json;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub fn sites<const N: usize>() -> [Cluster; N] {
    [(); N].map(|()| Cluster::start("--nodes 1"))
}

/// Makes a backup, whose name is the first word. Gives its path.
pub fn back_up(cluster: &Cluster, words: &str) -> String {
    cluster.run(&format!("backup '' {words}")).text();
    cluster.path(words.split(' ').next().unwrap()).display().to_string()
}

/// Has `judge` decide each request with these words in its first line, by its number from 1 on.
pub fn at_each(relay: &Relay, words: &'static str, judge: impl Fn(usize) -> Verdict + Send + Sync + 'static) {
    let count = AtomicUsize::new(1);
    relay.set(move |line| if line.contains(words) { judge(count.fetch_add(1, Relaxed)) } else { Verdict::Pass });
}

pub fn refusal() -> Verdict {
    Verdict::Answer(400, json!({ "error": "bad_body", "message": "by the test" }))
}

#[test]
fn keep_existing_keeps_the_values_that_an_older_backup_has_restored() {
    let [cluster, fresh] = sites();
    cluster.run("rule set --all --history").text();
    put(&cluster, "deleted spoilt", "good");
    let monday = back_up(&cluster, "1.tar");
    remove(&cluster, "deleted");
    put(&cluster, "spoilt", "bad");
    let tuesday = back_up(&cluster, "2.tar");
    for site in [cluster.node(1), fresh.node(1)] {
        let run = |line: String| _ = cluster.run(&format!("{line} --endpoint http://127.0.0.1:{}", site.port)).text();
        run(format!("restore {monday} --overwrite"));
        run(format!("restore {tuesday} --keep-existing"));
        assert_eq!(["deleted", "spoilt"].map(|key| site.get(&kv(key)).body), [b"good"; 2]);
    }
}

#[test]
fn a_restore_that_was_interrupted_at_an_old_version_goes_on_from_there() {
    let ([cluster], (relay, fresh)) = (sites(), Relay::with_cluster());
    cluster.run("rule set --all --history").text();
    ["1", "2", "3"].iter().for_each(|value| put(&cluster, "a", value));
    let archive = back_up(&cluster, "1.tar");
    at_each(&relay, "PUT /v1/kv/a", |number| if number == 2 { refusal() } else { Verdict::Pass });
    fresh.run(&format!("restore {archive}")).fails_with("stopped at the versions");
    assert_eq!(fresh.run("get a").text(), "1");
    fresh.run(&format!("restore {archive} --keep-existing")).text();
    assert_eq!(lineage(&fresh.node(1), ""), lineage(&cluster.node(1), ""));
}

#[test]
fn overwrite_leaves_a_key_of_which_the_backup_has_neither_a_value_nor_a_delete() {
    let [old, new] = sites();
    old.run("rule set a --history").text();
    ["1", "2"].iter().for_each(|value| put(&old, "a", value));
    old.run("rule remove a").text();
    remove(&old, "a");
    put(&new, "a", "mine");
    let ran = new.run(&format!("restore {} --overwrite", back_up(&old, "1.tar")));
    assert_eq!(history(&new.node(1), ""), ["a=mine"]);
    ran.fails_with("Left out 1 kept version");
}

#[test]
fn a_large_value_is_restored_over_a_version_that_was_destroyed_while_it_was_saved() {
    let ((relay, cluster), [fresh]) = (Relay::with_cluster(), sites());
    let node = cluster.node(1);
    cluster.run("rule set --all --history").text();
    let first = node.put("a", "first").replace('"', "");
    node.put("a", "x".repeat(MAX_VALUE_BYTES + 1));
    let wanted = lineage(&node, "");
    at_each(&relay, "end=a%00", move |_| {
        node.send("DELETE", &format!("/v1/kv/a?version={first}"), &[], b"");
        Verdict::Pass
    });
    let archive = back_up(&cluster, "1.tar");
    assert_eq!(lineage(&cluster.node(1), "").len(), 1);
    fresh.run(&format!("restore {archive} --overwrite --into file/")).text();
    fresh.pipe(&std::fs::read(&archive).unwrap(), "restore --overwrite --into pipe/").text();
    assert_eq!(["file/", "pipe/"].map(|prefix| lineage(&fresh.node(1), prefix)), [wanted.clone(), wanted]);
}

#[test]
fn a_chain_that_goes_on_at_a_second_site_restores_the_versions_that_it_saved_there() {
    let [east, west, fresh] = sites();
    east.run("rule set --all --history").text();
    for value in ["1", "2"] {
        put(&east, "a a\0", value);
        east.run(&format!("mirror '' --once --to http://127.0.0.1:{}", west.port)).text();
    }
    let monday = back_up(&east, "1.tar");
    let tuesday = back_up(&west, &format!("2.tar --since {monday}"));
    for options in ["", "", "--overwrite"] {
        fresh.run(&format!("restore {monday} {tuesday} {options}")).text();
        assert_eq!(history(&fresh.node(1), ""), ["a=2", "a\0=2", "a\0=1", "a=1"]);
    }
}

#[test]
fn no_version_is_restored_on_top_of_a_later_one() {
    let [cluster] = sites();
    cluster.run("rule set --all --history").text();
    ["1", "2"].iter().for_each(|value| put(&cluster, "a b", value));
    back_up(&cluster, "1.tar");
    put(&cluster, "b", "3");
    back_up(&cluster, "2.tar --since 1.tar");
    [("a", 1), ("b", 2)].into_iter().for_each(|(key, place)| destroy(&cluster, key, place));
    remove(&cluster, "a b");
    cluster.run("restore 1.tar 2.tar").fails_with("the cluster has later ones");
    cluster.run("restore 1.tar 2.tar --partial").text();
    assert_eq!(history(&cluster.node(1), ""), ["a=2", "a=-", "a=2", "b=3", "b=-", "b=3", "b=2"]);
}

#[test]
fn a_chain_that_is_run_again_puts_back_the_value_that_it_had_taken_away() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    source.run("rule set --all --history").text();
    ["1", "2"].iter().for_each(|value| put(&source, "a b c", value));
    let first = back_up(&source, "1.tar");
    put(&source, "a b c", "3");
    let second = back_up(&source, "2.tar --since 1.tar");
    source.run(&format!("mirror '' --once --to http://127.0.0.1:{}", target.port)).text();
    for (key, puts) in [("a", 0), ("b", 1), ("c", 2)] {
        let line = format!("restore {first} {second} --overwrite --prefix {key}");
        at_each(&relay, "PUT /v1/kv/", move |number| if number > puts { refusal() } else { Verdict::Pass });
        target.run(&line).fails_with("by the test");
        relay.set(|_| Verdict::Pass);
        target.run(&line).text();
    }
    assert_eq!(history(&target.node(1), ""), history(&source.node(1), ""));
}

#[test]
fn a_standby_takes_no_changes_alone_after_a_restore_has_stopped_with_a_value_taken_away() {
    let ([source], (relay, standby)) = (sites(), Relay::with_cluster());
    source.run("rule set --all --history").text();
    ["1", "2"].iter().for_each(|value| put(&source, "a", value));
    let first = back_up(&source, "1.tar");
    put(&source, "a", "3");
    let second = back_up(&source, "2.tar --since 1.tar");
    standby.run(&format!("restore {first} {second}")).text();
    destroy(&standby, "a", 2);
    let third = back_up(&source, "3.tar --since 2.tar");
    let whole = format!("restore {first} {second} {third} --overwrite");
    at_each(&relay, "PUT /v1/kv/a", |number| if number > 1 { refusal() } else { Verdict::Pass });
    standby.run(&whole).fails_with("by the test");
    relay.set(|_| Verdict::Pass);
    standby.run(&format!("restore {third}")).fails_with("never finished");
    standby.run(&whole).text();
    assert_eq!(history(&standby.node(1), ""), ["a=3", "a=2", "a=1"]);
}

#[test]
fn a_restore_leaves_a_version_in_its_history_though_a_client_has_it_kept_just_before_the_put() {
    let (relay, cluster) = Relay::with_cluster();
    cluster.run("rule set --all --history").text();
    for (key, options) in [("a", ""), ("b", "--overwrite")] {
        put(&cluster, key, "1");
        let (node, backup) = (cluster.node(1), back_up(&cluster, &format!("{key}.tar")));
        at_each(&relay, "PUT /v1/kv/", move |number| {
            assert!(number > 1 || node.send("DELETE", &kv(key), &[], b"").status < 300);
            Verdict::Pass
        });
        cluster.run(&format!("restore {backup} --prefix {key} {options}")).text();
        relay.set(|_| Verdict::Pass);
    }
    assert_eq!(history(&cluster.node(1), ""), ["a=1", "a=-", "a=1", "b=1", "b=-", "b=1"]);
}

#[test]
fn a_restore_ends_though_an_old_version_expires_whenever_the_next_is_on_its_way() {
    let (relay, cluster) = Relay::with_cluster();
    let node = cluster.node(1);
    cluster.run("rule set old/ --history").text();
    assert!(node.send("PUT", &kv("old/a"), &[("oncekv-expires", "3s")], b"1").status < 300);
    ["2", "3"].iter().for_each(|value| put(&cluster, "old/a", value));
    back_up(&cluster, "1.tar");
    at_each(&relay, "PUT /v1/kv/new", move |number| {
        until("it has expired", || node.get(&kv("new/a")).body != b"1");
        if number > 12 { refusal() } else { Verdict::Pass }
    });
    cluster.run("restore 1.tar --prefix old/ --into new/").text();
    assert_eq!(lineage(&cluster.node(1), "new/"), lineage(&cluster.node(1), "old/"));
}

#[test]
fn a_standby_makes_room_for_a_key_s_new_versions_before_it_writes_them() {
    let [cluster, standby] = sites();
    [&cluster, &standby].iter().for_each(|site| _ = site.run("rule set --all --history").text());
    // It is far quicker for the standby's clients to make most of them than for a restore.
    std::thread::scope(|scope| {
        for node in [(); 49].map(|()| standby.node(1)) {
            scope.spawn(move || (0..(MAX_VERSIONS - 4) / 49).for_each(|_| _ = node.put("a", "own")));
        }
    });
    (0..4).for_each(|_| put(&cluster, "a", "old"));
    standby.run(&format!("restore {} --overwrite", back_up(&cluster, "1.tar"))).text();
    for value in ["new", "newer", "newest"] {
        destroy(&cluster, "a", 3);
        put(&cluster, "a", value);
    }
    standby.run(&format!("restore {}", back_up(&cluster, "2.tar --since 1.tar"))).text();
    assert_eq!(standby.run("get a").text(), "newest");
}

#[test]
fn a_standby_s_own_rule_keeps_no_value_that_the_source_has_deleted_or_replaced() {
    let [cluster, standby] = sites();
    standby.run("rule set d/ --history").text();
    put(&cluster, "d/deleted d/replaced d/unchanged", "1");
    standby.run(&format!("restore {} --prefix d/", back_up(&cluster, "1.tar"))).text();
    remove(&cluster, "d/deleted");
    put(&cluster, "d/replaced", "2");
    put(&standby, "d/unchanged", "mine");
    standby.run(&format!("restore {} --prefix d/", back_up(&cluster, "2.tar --since 1.tar"))).text();
    assert_eq!(history(&standby.node(1), ""), ["d/replaced=2", "d/unchanged=mine", "d/unchanged=1"]);
}

#[test]
fn a_standby_gets_a_key_whose_old_value_goes_just_before_it_is_replaced() {
    let ([cluster], (relay, standby)) = (sites(), Relay::with_cluster());
    put(&cluster, "a", "1");
    standby.run(&format!("restore {}", back_up(&cluster, "1.tar"))).text();
    put(&cluster, "a", "2");
    let node = standby.node(1);
    at_each(&relay, "PUT /v1/kv/a", move |_| {
        node.send("DELETE", &kv("a"), &[], b"");
        Verdict::Pass
    });
    let changes = back_up(&cluster, "2.tar --since 1.tar");
    standby.run(&format!("restore {changes} --keep-existing")).text();
    assert_eq!(standby.run("get a").text(), "2");
}

fn put_dated(site: &Cluster, key: &str, values: &[&str]) {
    for value in values {
        let answer =
            site.node(1).send("PUT", &kv(key), &[("oncekv-modified", "2020-01-01T00:00:00Z")], value.as_bytes());
        assert!(answer.status < 300);
    }
}

#[test]
fn a_standby_destroys_no_version_that_a_client_has_dated_or_another_restore_has_brought() {
    let [source, standby] = sites();
    put_dated(&source, "docs/a", &["1"]);
    standby.run(&format!("restore {}", back_up(&source, "0.tar"))).text();
    put_dated(&standby, "own", &["null"]);
    source.run("rule set --all --history").text();
    put_dated(&source, "docs/a", &["2"]);
    standby.run(&format!("restore {}", back_up(&source, "1.tar --since 0.tar"))).text();
    put_dated(&standby, "own", &["1", "undone"]);
    destroy(&standby, "own", 0);
    put_dated(&standby, "own", &["2"]);
    [(&source, "docs/z"), (&standby, "oldz")].into_iter().for_each(|(site, key)| put(site, key, key));
    standby.run(&format!("restore {} --prefix docs/ --into old", back_up(&source, "full.tar"))).fails_with("1 key had");
    [(&source, "docs/z"), (&standby, "oldz")].into_iter().for_each(|(site, key)| destroy(site, key, 0));
    destroy(&source, "docs/a", 1);
    standby.run(&format!("restore {}", back_up(&source, "2.tar --since 1.tar"))).text();
    assert_eq!(history(&standby.node(1), ""), ["docs/a=2", "olda=2", "olda=1", "own=2", "own=1", "own=null"]);
    ["old", "own"].iter().for_each(|prefix| _ = source.run(&format!("rule set {prefix} --for 1s")).text());
    standby.run(&format!("restore {}", back_up(&source, "3.tar --since 2.tar"))).fails_with("Left out 2 rules");
}

#[test]
fn another_value_of_the_same_date_is_not_taken_for_a_kept_version() {
    let [source, standby] = sites();
    put_dated(&source, "a", &["1"]);
    standby.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    put_dated(&source, "a", &["2"]);
    source.run("rule set --all --history").text();
    put_dated(&source, "a", &["3"]);
    standby.run(&format!("restore {}", back_up(&source, "2.tar --since 1.tar"))).text();
    assert_eq!(history(&standby.node(1), ""), ["a=3", "a=2"]);
}

#[test]
fn a_standby_s_own_expiry_leaves_no_marker_beside_its_source_s() {
    let [source, standby] = sites();
    source.run("rule set --all --history").text();
    for key in ["destroyed", "expired"] {
        assert!(source.node(1).send("PUT", &kv(key), &[("oncekv-expires", "3s")], b"1").status < 300);
    }
    standby.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    until("they have expired", || [&source, &standby].iter().all(|site| site.run("ls").text().is_empty()));
    [1, 0].into_iter().for_each(|place| destroy(&source, "destroyed", place));
    standby.run(&format!("restore {}", back_up(&source, "2.tar --since 1.tar"))).text();
    assert_eq!(history(&standby.node(1), ""), ["expired=-", "expired=1"]);
}

#[test]
fn a_value_that_has_expired_since_it_was_restored_gets_no_second_marker() {
    let [source, standby] = sites();
    source.run("rule set --all --history").text();
    assert!(source.node(1).send("PUT", &kv("a"), &[("oncekv-expires", "3s")], b"1").status < 300);
    let restore = format!("restore {}", back_up(&source, "1.tar"));
    for _ in 0..2 {
        standby.run(&restore).text();
        until("it has expired", || standby.run("ls").text().is_empty());
    }
    assert_eq!(history(&standby.node(1), ""), ["a=-", "a=1"]);
}

#[test]
fn a_value_that_goes_just_before_it_is_compared_is_restored() {
    let (relay, cluster) = Relay::with_cluster();
    put(&cluster, "a", "1");
    let (node, archive) = (cluster.node(1), back_up(&cluster, "1.tar"));
    at_each(&relay, "GET /v1/kv/a", move |_| {
        node.send("DELETE", &kv("a"), &[], b"");
        Verdict::Pass
    });
    cluster.run(&format!("restore {archive}")).text();
    assert_eq!(node.get(&kv("a")).text(), "1");
}
