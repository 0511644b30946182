//! A restore gives a key with no rows all of its own, and any other only a value.

use crate::{
    backup_changes::{put, remove},
    harness::{Cluster, until},
    http::kv,
    mirror::Running,
    relay::{Relay, Verdict},
    versions::{destroy, history, lineage},
};
use oncekv_types::MAX_VALUE_BYTES;
use serde_json::json;
use std::{
    io::{Read, Write},
    os::{fd::OwnedFd, unix::net::UnixStream},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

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
    Verdict::Answer(400, json!({ "error": "bad_query", "message": "by the test" }))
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
fn a_restore_leaves_a_version_in_its_history_though_a_client_has_it_kept_just_before_the_put() {
    let (relay, cluster) = Relay::with_cluster();
    cluster.run("rule set --all --history").text();
    for (key, options) in [("a", ""), ("b", "--overwrite")] {
        put(&cluster, key, "1");
        let (node, backup) = (cluster.node(1), back_up(&cluster, &format!("{key}.tar")));
        put(&cluster, key, "2");
        at_each(&relay, "PUT /v1/kv/", move |number| {
            assert!(number > 1 || node.send("DELETE", &kv(key), &[], b"").status < 300);
            Verdict::Pass
        });
        cluster.run(&format!("restore {backup} --prefix {key} {options}")).text();
        relay.set(|_| Verdict::Pass);
    }
    assert_eq!(history(&cluster.node(1), ""), ["a=1", "a=-", "a=2", "a=1", "b=1", "b=-", "b=2", "b=1"]);
}

#[test]
fn a_value_that_goes_just_before_it_is_compared_is_restored() {
    for value in ["1".into(), "1".repeat(oncekv_types::MAX_VALUE_BYTES + 1)] {
        let (relay, cluster) = Relay::with_cluster();
        cluster.node(1).put("a", &value);
        let (node, archive) = (cluster.node(1), back_up(&cluster, "1.tar"));
        node.put("a", &value);
        at_each(&relay, "GET /v1/kv/a", move |_| {
            node.send("DELETE", &kv("a"), &[], b"");
            Verdict::Pass
        });
        cluster.run(&format!("restore {archive}")).text();
        assert!(node.get(&kv("a")).text() == value);
    }
}

#[test]
fn without_a_rule_a_restore_keeps_nothing_of_the_values_that_it_overwrites() {
    let [cluster] = sites();
    cluster.run("rule set --all --history").text();
    put(&cluster, "b", "1");
    put(&cluster, "a b", "2");
    cluster.run("rule remove --all").text();
    back_up(&cluster, "1.tar");
    destroy(&cluster, "b", 1);
    put(&cluster, "a b", "secret");
    cluster.run("restore 1.tar --overwrite").fails_with("Left out 1 kept version");
    assert_eq!(history(&cluster.node(1), ""), ["a=2", "b=2"]);
}

#[test]
fn a_restored_object_that_was_put_through_http_keeps_its_etag_in_s3() {
    let [old, new] = sites();
    let s3 = |site: &Cluster, method, path| site.node(1).s3(crate::http::Node::OPEN, method, path, &[], b"");
    assert_eq!(s3(&old, "PUT", "/docs").status, 200);
    for (text, backup) in [("1", "1.tar"), ("2", "2.tar --since 1.tar")] {
        put(&old, "docs/a", text);
        new.run(&format!("restore {}", back_up(&old, backup))).text();
        assert_eq!(s3(&new, "GET", "/docs/a").header("etag"), s3(&old, "GET", "/docs/a").header("etag"));
    }
    assert_eq!(history(&new.node(1), ""), ["docs/a=2"]);
}

#[test]
fn no_two_histories_are_merged_and_into_brings_back_what_was_left_out() {
    let [cluster] = sites();
    cluster.run("rule set d/ --history").text();
    ["1", "2"].iter().for_each(|value| put(&cluster, "d/a d/b d/gone d/gone\0", value));
    let saved = lineage(&cluster.node(1), "d/");
    back_up(&cluster, "1.tar");
    [("d/a", 1), ("d/gone", 1), ("d/gone", 0)].into_iter().for_each(|(key, place)| destroy(&cluster, key, place));
    remove(&cluster, "d/a d/b");
    cluster.run("restore 1.tar").fails_with("Left out 1 kept version");
    for options in ["--partial", "--partial --overwrite"] {
        cluster.run(&format!("restore 1.tar {options}")).text();
        let found = history(&cluster.node(1), "end=d/g");
        assert_eq!(found, ["d/a=2", "d/a=-", "d/a=2", "d/b=2", "d/b=-", "d/b=2", "d/b=1"]);
    }
    put(&cluster, "e/other", "1");
    cluster.run("restore 1.tar --prefix d/ --into e/").text();
    remove(&cluster, "e/other");
    assert_eq!(
        (lineage(&cluster.node(1), "e/"), lineage(&cluster.node(1), "d/gone")),
        (saved, lineage(&cluster.node(1), "e/gone"))
    );
}

#[test]
fn a_key_that_a_client_writes_while_its_versions_are_staged_keeps_its_own_history() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    source.run("rule set --all --history").text();
    ["1", "2"].iter().for_each(|value| put(&source, "a b", value));
    put(&target, "other", "1");
    let (node, is_looked_up) = (target.node(1), AtomicUsize::new(0));
    relay.set(move |line| {
        is_looked_up.fetch_or(line.contains("start=a").into(), Relaxed);
        if line.contains("/v1/copy/write") && is_looked_up.compare_exchange(1, 3, Relaxed, Relaxed).is_ok() {
            node.put("a", "own");
        }
        Verdict::Pass
    });
    target
        .run(&format!("restore {} --prefix '' --into ''", back_up(&source, "1.tar")))
        .fails_with("Left out 1 kept version");
    assert_eq!(history(&target.node(1), ""), ["a=own", "b=2", "b=1", "other=1"]);
}

#[test]
fn a_restore_among_other_keys_fails_if_another_has_dropped_its_staged_rows() {
    let [source] = sites();
    put(&source, "a/1 b/1", "1");
    let backup = back_up(&source, "1.tar");
    // The first goes among other keys, the second locks an empty prefix, and the third shares no key.
    for (other, is_whole) in [("", false), ("--prefix b/", false), ("--prefix b/ --into c/", true)] {
        let (relay, target) = Relay::with_cluster();
        put(&target, "own a/own c/own", "1");
        let (options, count) = (if is_whole { "--prefix a/" } else { "" }, AtomicUsize::new(0));
        let direct = format!("restore {backup} {other} --endpoint http://127.0.0.1:{}", target.port);
        let direct = std::sync::Mutex::new(target.command(&direct));
        relay.set(move |line| {
            // After it has looked its keys up, it stages them in a request each.
            count.fetch_or(line.contains("start=a").into(), Relaxed);
            let is_write = count.load(Relaxed) % 2 == 1 && line.contains("/v1/copy/write");
            if is_write && count.fetch_add(2, Relaxed) == if is_whole { 3 } else { 5 } {
                assert!(direct.lock().unwrap().status().unwrap().success());
            }
            Verdict::Pass
        });
        let ran = target.run(&format!("restore {backup} {options}"));
        if !is_whole {
            ran.fails_with("another restore");
            target.run(&format!("restore {backup}")).text();
        }
        assert_eq!(ran.ok, is_whole, "{}", ran.err);
        assert_eq!(history(&target.node(1), "prefix=a/"), ["a/1=1", "a/own=1"]);
    }
}

#[test]
fn a_restore_fails_though_another_has_left_it_no_staged_row_to_install() {
    let ([source, other], (relay, target)) = (sites(), Relay::with_cluster());
    put(&source, "a", "1");
    put(&other, "own", "1");
    put(&target, "own", "1");
    let other = format!("restore {} --endpoint http://127.0.0.1:{}", back_up(&other, "1.tar"), target.port);
    let (other, count) = (std::sync::Mutex::new(target.command(&other)), AtomicUsize::new(0));
    relay.set(move |line| {
        count.fetch_or(line.contains("start=a").into(), Relaxed);
        if count.load(Relaxed) % 2 == 1 && line.contains("/v1/copy/write") && count.fetch_add(2, Relaxed) == 3 {
            assert!(other.lock().unwrap().status().unwrap().success());
        }
        Verdict::Pass
    });
    target.run(&format!("restore {}", back_up(&source, "1.tar"))).fails_with("another restore");
}

#[test]
fn a_prefix_that_a_killed_restore_has_left_locked_keeps_its_keys_beside_another_chain() {
    let [source, other] = sites();
    put(&source, "a b", "1");
    put(&other, "a c", "other");
    let monday = back_up(&source, "1.tar");
    let (tuesday, unrelated) = (back_up(&source, "2.tar --since 1.tar"), back_up(&other, "1.tar"));
    let (relay, target) = Relay::with_cluster();
    for requests in 1.. {
        let into = format!("--into {requests}/");
        target.run(&format!("restore {monday} {into}")).text();
        let has_ended = kill_after(&relay, &target, &format!("restore {tuesday} {into}"), requests);
        target.run(&format!("restore {unrelated} {into} --keep-existing")).text();
        let wanted = ["a=1", "b=1", "c=other"].map(|it| format!("{requests}/{it}"));
        assert_eq!(history(&target.node(1), &format!("prefix={requests}/")), wanted);
        if has_ended {
            break;
        }
    }
}

#[test]
fn a_prefix_that_is_promoted_after_a_killed_restore_still_follows_its_chain() {
    let [source] = sites();
    put(&source, "a", "1");
    let monday = back_up(&source, "1.tar");
    put(&source, "a", "2");
    let (tuesday, (relay, target)) = (back_up(&source, "2.tar --since 1.tar"), Relay::with_cluster());
    for requests in 1.. {
        let into = format!("--into {requests}/");
        target.run(&format!("restore {monday} {into}")).text();
        let has_ended = kill_after(&relay, &target, &format!("restore {tuesday} {into}"), requests);
        target.run(&format!("mirror {requests}/ --to {} --promote", target.endpoint())).text();
        target.run(&format!("restore {tuesday} {into}")).text();
        if has_ended {
            break;
        }
    }
}

#[test]
fn a_restore_that_has_stalled_promotes_no_copy_that_has_begun_since() {
    let [source] = sites();
    put(&source, "a", "1");
    let backup = back_up(&source, "1.tar");
    let (relay, target) = Relay::with_cluster();
    for stalls_at in 1.. {
        let line = format!("restore {backup} --into {stalls_at}/");
        let other = target.command(&format!("{line} --standby --endpoint http://127.0.0.1:{}", target.port));
        let (other, count) = (std::sync::Mutex::new(other), std::sync::Arc::new(AtomicUsize::new(0)));
        let counter = count.clone();
        relay.set(move |line| {
            if line.contains("/v1/copy/notes") && counter.fetch_add(1, Relaxed) + 1 == stalls_at {
                assert!(other.lock().unwrap().status().unwrap().success());
            }
            Verdict::Pass
        });
        target.run(&line);
        if count.load(Relaxed) < stalls_at {
            break;
        }
        assert_eq!(target.node(1).send("PUT", &kv(&format!("{stalls_at}/b")), &[], b"").status, 409, "at {stalls_at}");
    }
}

#[test]
fn a_value_that_a_client_writes_just_before_the_lock_stays() {
    let [source] = sites();
    put(&source, "a b", "1");
    let monday = back_up(&source, "1.tar");
    remove(&source, "b");
    let tuesday = back_up(&source, "2.tar --since 1.tar");
    for (earlier, options) in [(None, ""), (Some(&monday), ""), (None, "--standby"), (Some(&monday), "--standby")] {
        let (relay, target) = Relay::with_cluster();
        earlier.iter().for_each(|backup| _ = target.run(&format!("restore {backup}")).text());
        let node = target.node(1);
        at_each(&relay, "PUT /v1/copy?", move |_| {
            ["a", "own"].iter().for_each(|key| _ = node.put(key, "own"));
            Verdict::Pass
        });
        let ran = target.run(&format!("restore {monday} {tuesday} {options}"));
        ran.fails_with(if options.is_empty() { "had a value other" } else { "would lose 2 values" });
        assert_eq!(["a", "own"].map(|key| target.node(1).get(&kv(key)).body), [b"own"; 2]);
        put(&target, "unlocked", "1");
    }
}

#[test]
fn a_restore_that_is_killed_at_any_request_shows_all_of_a_key_or_nothing_and_ends_when_it_is_run_again() {
    let [source] = sites();
    source.run("rule set --all --history").text();
    ["1", "2"].iter().for_each(|value| put(&source, "d/a d/b", value));
    let first = back_up(&source, "1.tar");
    put(&source, "d/a", "3");
    let (chain, wanted) =
        (format!("{first} {}", back_up(&source, "2.tar --since 1.tar")), lineage(&source.node(1), "d/"));
    let (relay, target) = Relay::with_cluster();
    for has_others in [false, true] {
        for requests in 1.. {
            let into = format!("{has_others}/{requests}/");
            has_others.then(|| put(&target, &format!("{into}z"), "own"));
            let (line, restored) = (format!("restore {chain} --prefix d/ --into {into}"), || {
                Vec::from_iter(lineage(&target.node(1), &into).into_iter().filter(|it| !it.starts_with("\"z")))
            });
            let has_ended = kill_after(&relay, &target, &line, requests);
            assert!(
                restored()
                    .chunk_by(|one, next| one[..3] == next[..3])
                    .all(|rows| wanted.windows(rows.len()).any(|it| it == rows)
                        && rows.len() == wanted.iter().filter(|it| it[..3] == rows[0][..3]).count())
            );
            target.run(&line).text();
            assert_eq!(restored(), wanted, "after {requests} requests");
            put(&target, &format!("{into}z"), "unlocked");
            if has_ended {
                break;
            }
        }
    }
}

/// Runs the command until so many of its requests that change anything have been answered. Says whether it had no more.
pub fn kill_after(relay: &Relay, site: &Cluster, line: &str, changes: usize) -> bool {
    kill_command_after(relay, site.command(line), changes)
}

pub fn kill_command_after(relay: &Relay, mut command: std::process::Command, changes: usize) -> bool {
    let seen = std::sync::Arc::new(AtomicUsize::new(0));
    let count = seen.clone();
    relay.set(move |line| {
        let is_change = !line.starts_with("GET") && !line.contains("/v1/copy/read");
        match is_change && count.fetch_add(1, Relaxed) >= changes {
            true => Verdict::Answer(503, json!({ "error": "unavailable", "message": "by the test" })),
            false => Verdict::Pass,
        }
    });
    let mut child = command.spawn().unwrap();
    until("it has ended or is held", || seen.load(Relaxed) > changes || child.try_wait().unwrap().is_some());
    child.kill().unwrap();
    let has_ended = child.wait().unwrap().success();
    relay.set(|_| Verdict::Pass);
    has_ended
}

#[test]
fn large_versions_and_those_past_their_expiry_come_back_from_a_file_and_from_a_pipe() {
    let [source, fresh] = sites();
    source.run("rule set --all --history").text();
    for _ in 0..1100 {
        assert!(source.node(1).send("PUT", &kv("a"), &[("oncekv-expires", "1s")], b"old").status < 300);
    }
    put(&source, "a", "current");
    ["x", "y"].iter().for_each(|fill| _ = source.node(1).put("large", fill.repeat(MAX_VALUE_BYTES + 1)));
    let archive = back_up(&source, "1.tar");
    put(&fresh, "among/other", "1");
    fresh.run(&format!("restore {archive} --into file/")).text();
    for into in ["pipe/", "among/"] {
        fresh.pipe(&std::fs::read(&archive).unwrap(), &format!("restore --into {into}")).text();
    }
    remove(&fresh, "among/other");
    let wanted = lineage(&source.node(1), "");
    ["file/", "pipe/", "among/"]
        .iter()
        .for_each(|prefix| assert!(lineage(&fresh.node(1), prefix) == wanted, "{prefix}"));
}

#[test]
fn a_version_s_time_counts_from_a_restore_but_not_at_a_standby() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    ["1", "2"].iter().for_each(|value| put(&source, "a", value));
    let archive = back_up(&source, "1.tar");
    target.run(&format!("restore {archive} --into restored/")).text();
    target.run(&format!("restore {archive} --into standby/ --standby")).text();
    let replaced = |site: &Cluster, prefix| {
        site.node(1).get(&format!("/v1/scan?versions=true&prefix={prefix}")).lines()[1]["replaced"].to_string()
    };
    assert_eq!(replaced(&target, "standby/"), replaced(&source, ""));
    assert!(replaced(&target, "restored/") > replaced(&source, ""));
}

#[test]
fn a_restored_history_of_drafts_takes_about_the_room_of_its_source_s() {
    let [source, fresh] = sites();
    source.run("rule set --all --history").text();
    let mut draft = crate::deltas::words(40_000);
    for number in 0..100 {
        draft += &format!(" edit {number}");
        source.node(1).put("a", &draft);
    }
    fresh.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    let stored = |site: &Cluster| site.run("status --json").json()["stored_bytes"].as_u64().unwrap();
    until("both are counted", || stored(&source) > 0 && stored(&fresh) > 0);
    assert!(stored(&fresh) < 2 * stored(&source), "{} against {}", stored(&fresh), stored(&source));
}

#[test]
fn no_sibling_of_a_backup_goes_among_other_keys_once_that_one_s_restore_has_failed() {
    let ([source], (relay, cluster)) = (sites(), Relay::with_cluster());
    put(&source, "b", "1");
    put(&cluster, "own", "1");
    cluster.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    put(&source, "a b", "2");
    let tuesday = back_up(&source, "2.tar --since 1.tar");
    at_each(&relay, "PUT /v1/kv/b", |_| refusal());
    cluster.run(&format!("restore {tuesday} --overwrite")).fails_with("by the test");
    relay.set(|_| Verdict::Pass);
    remove(&source, "a");
    let sibling = back_up(&source, "3.tar --since 1.tar");
    cluster.run(&format!("restore {sibling} --overwrite")).fails_with("never finished");
    cluster.run(&format!("restore {tuesday} {} --overwrite", back_up(&source, "4.tar --since 2.tar"))).text();
    assert_eq!(history(&cluster.node(1), ""), ["b=2", "own=1"]);
}

#[test]
fn a_value_that_is_restored_past_its_expiry_expires_again() {
    let [source, empty, in_use] = sites();
    assert!(source.node(1).send("PUT", &kv("a"), &[("oncekv-expires", "3s")], b"1").status < 300);
    let archive = back_up(&source, "1.tar");
    put(&in_use, "own", "1");
    until("it has expired at its source", || source.run("ls a").text().is_empty());
    for site in [&empty, &in_use, &empty, &in_use] {
        assert_eq!(site.run(&format!("restore {archive} --json")).json()["keys"], 1);
        until("it has expired", || site.run("ls a").text().is_empty());
    }
}

#[test]
fn a_large_value_keeps_a_version_that_is_destroyed_while_it_is_saved() {
    let ((relay, cluster), [fresh]) = (Relay::with_cluster(), sites());
    let node = cluster.node(1);
    cluster.run("rule set --all --history").text();
    let first = node.put("a", "first").replace('"', "");
    node.put("a", "x".repeat(MAX_VALUE_BYTES + 1));
    let wanted = lineage(&node, "");
    let destroy = move || _ = node.send("DELETE", &format!("/v1/kv/a?version={first}"), &[], b"");
    at_each(&relay, "GET /v1/scan", move |_| Verdict::PauseAfter(1 << 20, Box::new(destroy.clone())));
    let archive = back_up(&cluster, "1.tar");
    assert_eq!(lineage(&node, "").len(), 1);
    fresh.run(&format!("restore {archive} --into file/")).text();
    fresh.pipe(&std::fs::read(&archive).unwrap(), "restore --into pipe/").text();
    assert_eq!(["file/", "pipe/"].map(|prefix| lineage(&fresh.node(1), prefix)), [wanted.clone(), wanted]);
}

#[test]
fn an_interrupted_restore_says_only_that() {
    let ([source], (relay, fresh)) = (sites(), Relay::with_cluster());
    put(&source, "a", "1");
    let (tell, told) = std::sync::mpsc::channel();
    at_each(&relay, "POST /v1/copy/write", move |_| {
        tell.send(()).unwrap_or(());
        Verdict::Answer(503, json!({ "error": "unavailable", "message": "by the test" }))
    });
    // Its last words wait for room, while its threads go on trying.
    let (mut reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[b' '; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let line = format!("restore {}", back_up(&source, "1.tar"));
    let mut restore = Running(fresh.command(&line).stderr(OwnedFd::from(writer)).spawn().unwrap());
    told.recv().unwrap();
    restore.signal(rustix::process::Signal::INT);
    std::thread::sleep(std::time::Duration::from_secs(2));
    let mut said = String::new();
    reader.read_to_string(&mut said).unwrap();
    assert!(!restore.0.wait().unwrap().success());
    assert!(said.contains("interrupted") && !said.contains("panicked"), "{}", said.trim());
}

#[test]
fn a_restored_version_s_time_is_the_cluster_s_though_the_command_s_clock_is_slow() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    ["1", "2"].iter().for_each(|value| put(&source, "a", value));
    let folders = std::fs::read_dir("/usr/lib").unwrap().map(|entry| entry.unwrap().path());
    let library = folders.map(|folder| folder.join("faketime/libfaketimeMT.so.1")).find(|path| path.exists());
    let mut restore = target.command(&format!("restore {}", back_up(&source, "1.tar")));
    restore.env("LD_PRELOAD", library.expect("libfaketime is not installed")).env("FAKETIME", "-2h");
    restore.envs(["FAKETIME_DONT_FAKE_MONOTONIC", "FAKETIME_DISABLE_SHM", "NO_FAKE_STAT"].map(|name| (name, "1")));
    crate::harness::Ran::from(restore.output().unwrap()).text();
    let replaced = |site: &Cluster| site.node(1).get("/v1/scan?versions=true").lines()[1]["replaced"].to_string();
    assert!(replaced(&target) > replaced(&source));
}
