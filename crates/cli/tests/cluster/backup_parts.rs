//! A backup in parts stands for one point in the commit order, with the rules and the kept versions of that point.

use crate::{
    backup_changes::{put, remove},
    backup_faults::rewrite,
    backups::contents,
    harness::Cluster,
    http::{Node, kv},
    relay::{Relay, Verdict},
};
use serde_json::{Value, json};
use std::{
    fs,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

/// Runs a backup, and `meanwhile` once it has begun that many reads of values and is about to begin the next.
fn backup_around(cluster: &Cluster, relay: &Relay, line: &str, reads_before: usize, meanwhile: impl FnOnce()) {
    let ((arrived, has_arrived), (done, is_done)) = (mpsc::channel(), mpsc::channel::<()>());
    let (reads, is_done) = (AtomicUsize::new(0), Mutex::new(is_done));
    relay.set(move |line| {
        if line.contains("values=true") && reads.fetch_add(1, Relaxed) == reads_before {
            arrived.send(()).unwrap();
            let _it_is_dropped = is_done.lock().unwrap().recv();
        }
        Verdict::Pass
    });
    let line = format!("backup '' {line} --jobs 1 --endpoint {} --timeout 60s", relay.url);
    let backup = cluster.command(&line).spawn().unwrap();
    has_arrived.recv_timeout(Duration::from_secs(60)).unwrap();
    meanwhile();
    drop(done);
    let ended = backup.wait_with_output().unwrap();
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
}

fn rename(node: Node, from: &str, to: &str) {
    let line = format!("{}\n", json!({ "move": from, "to": to }));
    assert_eq!(node.send("POST", "/v1/batch", &[], line.as_bytes()).status, 200);
}

/// The key and the size of every value and kept version, and whether it is a marker.
fn histories(cluster: &Cluster) -> Vec<[Value; 3]> {
    let lines = cluster.node(1).get("/v1/scan?versions=true").lines();
    lines.iter().map(|line| ["key", "size", "deleted"].map(|name| line[name].clone())).collect()
}

/// Two keys change places between the two parts of each backup, so one of them goes from the later part to the earlier.
fn moves_between_parts_are_restored(before: &str, meanwhile: &str) {
    let (relay, cluster) = Relay::with_cluster();
    let [standby, fresh] = [(); 2].map(|()| Cluster::start("--nodes 1"));
    cluster.run(before).text();
    put(&cluster, "a0 z0", "first");
    let mut chain = Vec::<String>::new();
    for round in 0..3 {
        let since = chain.last().map(|last| format!("--since {last}")).unwrap_or_default();
        backup_around(&cluster, &relay, format!("{round}/ --part-size 9B {since}").trim(), 1, || {
            rename(cluster.node(1), &format!("a{round}"), &format!("z{}", round + 1));
            rename(cluster.node(1), &format!("z{round}"), &format!("a{}", round + 1));
            cluster.run(meanwhile).text();
        });
        chain.push(cluster.path(&round.to_string()).display().to_string());
        standby.run(&format!("restore {} --delete-unlisted", chain[round])).text();
        assert_eq!((contents(&standby), histories(&standby)), (contents(&cluster), histories(&cluster)));
        put(&cluster, &format!("a{0} z{0}", round + 1), "later");
    }
    // Nothing that a closing archive has is saved again.
    for name in ["last.tar", "last/"] {
        let saved = cluster.run(&format!("backup '' {name} --since 2 --json")).json();
        assert_eq!([&saved["keys"], &saved["deleted"]], [2, 0]);
    }
    fresh.run(&format!("restore {} {}", chain.join(" "), cluster.path("last.tar").display())).text();
    assert_eq!((contents(&fresh), histories(&fresh)), (contents(&cluster), histories(&cluster)));
}

#[test]
fn a_key_that_moves_between_parts_has_one_name_in_the_backup() {
    moves_between_parts_are_restored("ls", "ls");
}

#[test]
fn a_key_that_moves_between_parts_leaves_its_versions_in_the_backup() {
    moves_between_parts_are_restored("rule set a --history", "ls");
}

#[test]
fn a_key_that_moves_between_parts_is_saved_though_a_purge_ends_the_first_point() {
    moves_between_parts_are_restored("ls", "purge");
}

#[test]
fn a_full_backup_deletes_no_key_that_was_deleted_while_it_was_made() {
    let (relay, cluster) = Relay::with_cluster();
    put(&cluster, "a z", "first");
    backup_around(&cluster, &relay, "all/ --part-size 5B", 1, || remove(&cluster, "a z"));
    put(&cluster, "a z", "again");
    cluster.run("restore all --overwrite").text();
    assert!(["a", "z"].iter().all(|key| cluster.node(1).get(&kv(key)).text() == "again"));
}

#[test]
fn a_backup_has_the_rules_of_its_point() {
    let (relay, cluster) = Relay::with_cluster();
    put(&cluster, "a z", "first");
    for name in ["all.tar", "all/"] {
        cluster.run("rule set tmp/ --expire 1d").text();
        backup_around(&cluster, &relay, name, 0, || _ = cluster.run("rule set tmp/ --expire 30d").text());
        let fresh = Cluster::start("--nodes 1");
        fresh.run(&format!("restore {}", cluster.path(name).display())).text();
        assert_eq!(fresh.run("rule show").text(), cluster.run("rule show").text());
    }
}

#[test]
fn kept_versions_count_towards_the_size_of_a_part() {
    let cluster = Cluster::start("--nodes 1");
    cluster.run("rule set k/ --history").text();
    put(&cluster, "k/a k/b k/c", "text");
    cluster.run("backup '' 0/ --part-size 20B").text();
    (0..3).for_each(|_| put(&cluster, "k/a k/b k/c", "text"));
    for line in ["all/", "1/ --since 0"] {
        let saved = cluster.run(&format!("backup '' {line} --part-size 20B"));
        assert!(saved.text().contains("in 3 parts"), "{}", saved.text());
    }
}

#[test]
fn a_part_of_changes_may_begin_between_a_key_and_its_versions() {
    let [cluster, fresh] = [(); 2].map(|()| Cluster::start("--nodes 1"));
    cluster.run("rule set k/ --history").text();
    put(&cluster, "k/a k/c k/c\0d k/e", "first");
    cluster.run("backup '' 0/ --part-size 10B").text();
    put(&cluster, "k/a k/c k/c\0d k/e", "later");
    cluster.run("backup '' 1/ --since 0 --part-size 20B").text();
    assert!(cluster.read("1/backup.json").contains(r#""start":"k/c\u0000d""#));
    fresh.run(&format!("restore {0}0 {0}1", cluster.path("").display())).text();
    assert_eq!((contents(&fresh), histories(&fresh)), (contents(&cluster), histories(&cluster)));
}

#[test]
fn no_plan_is_shared_with_an_earlier_release() {
    let cluster = Cluster::start("--nodes 1");
    cluster.run("backup '' all/").text();
    fs::remove_file(cluster.path("all/backup.json")).unwrap();
    fs::remove_dir_all(cluster.path("all/parts")).unwrap();
    rewrite(&cluster, "all/plan.json", |plan| {
        assert!(plan["header"]["format"].as_u64() > Some(3), "release 0.5.0 would join it");
        plan["header"]["format"] = 2.into();
    });
    cluster.run("backup '' all/").fails_with("an earlier release began");
}

#[test]
fn versions_that_are_destroyed_between_two_parts_are_in_neither() {
    let ((relay, cluster), fresh) = (Relay::with_cluster(), Cluster::start("--nodes 1"));
    cluster.run("rule set --all --history").text();
    ["first", "later"].iter().for_each(|value| put(&cluster, "a z", value));
    backup_around(&cluster, &relay, "all/ --part-size 12B", 1, || {
        ["a", "z"].iter().for_each(|key| crate::versions::destroy(&cluster, key, 1));
    });
    fresh.run(&format!("restore {}", cluster.path("all").display())).text();
    assert_eq!(histories(&fresh), histories(&cluster));
}
