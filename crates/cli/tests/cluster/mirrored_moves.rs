//! A value that is moved at a mirror's source has a name at the target at every moment.

use crate::{
    backup_changes::put,
    harness::{Cluster, until},
    http::Node,
    mirror::{Running, mirror, values},
    relay::{Relay, Verdict},
    restored_histories::{at_each, refusal, sites},
};
use oncekv_types::MAX_VALUE_BYTES;
use std::{
    sync::{
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

#[test]
fn a_moved_value_keeps_its_old_name_at_the_target_until_it_has_the_new() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    // These fill one request with deletes. The large value then travels in a put of its own.
    (0..300).for_each(|number| put(&source, &format!("old/{number:03}"), "1"));
    source.node(1).put("old/000", "1".repeat(oncekv_types::MAX_VALUE_BYTES + 1));
    mirror(&source, &target, "--once").text();
    source.run("mv -r old published").text();
    let (node, (tell, told)) = (target.node(1), std::sync::mpsc::channel());
    at_each(&relay, "PUT /v1/kv/published", move |number| {
        tell.send(node.send("HEAD", "/v1/kv/old/000", &[], b"").status).unwrap();
        if number < 3 { refusal() } else { Verdict::Pass }
    });
    mirror(&source, &target, "--once").text();
    assert_eq!(Vec::from_iter(told.try_iter().take(3)), [200; 3]);
    assert_eq!(source.run("ls").text(), target.run("ls").text());
}

fn size(node: Node, key: &str) -> Option<usize> {
    let answer = node.send("HEAD", &format!("/v1/kv/{key}"), &[], b"");
    (answer.status == 200).then(|| answer.header("content-length").parse().unwrap())
}

/// `log` has a large value, which travels in a put of its own. `judge` gets the number of each try.
/// The target must have the value under its old name until the last.
fn keeps_its_name(moves: &[&str], judge: impl Fn(usize) -> Verdict + Send + Sync + 'static) {
    let (source, (relay, target)) =
        (Cluster::start("--nodes 1 --set compression.except=[\"anew/\"]"), Relay::with_cluster());
    source.node(1).put("log", "1".repeat(MAX_VALUE_BYTES + 1));
    put(&source, "next", "next");
    mirror(&source, &target, "--once").text();
    moves.iter().for_each(|names| _ = source.run(&format!("mv {names}")).text());
    // These keep the names out of one request.
    (0..300).for_each(|number| put(&source, &format!("b/{number} m/{number}"), "1"));
    let (node, (tell, told)) = (target.node(1), mpsc::channel());
    at_each(&relay, "PUT /v1/kv/", move |number| {
        tell.send(size(node, "log") == Some(MAX_VALUE_BYTES + 1)).unwrap();
        judge(number)
    });
    mirror(&source, &target, "--once").text();
    let seen = Vec::from_iter(told.try_iter());
    assert_eq!(source.run("ls --json").text(), target.run("ls --json").text());
    assert!(seen.len() > 1);
    assert!(!seen.contains(&false), "the moved value has neither name");
}

#[test]
fn a_moved_value_keeps_a_name_at_the_target_though_its_old_one_is_put_again() {
    keeps_its_name(&["log rotated", "next log"], |number| if number == 1 { refusal() } else { Verdict::Pass });
}

#[test]
fn a_value_that_a_move_has_written_anew_keeps_its_old_name_while_the_target_is_full() {
    let full = || Verdict::Answer(507, serde_json::json!({ "error": "no_space", "message": "by the test" }));
    keeps_its_name(&["log anew/log"], move |number| if number < 12 { full() } else { Verdict::Pass });
}

/// A known issue: each of the two keys would wait for the other.
#[test]
#[should_panic(expected = "the moved value has neither name")]
fn values_that_change_places_each_keep_a_name_at_the_target() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    [("a", 1), ("b", 2)].iter().for_each(|(key, more)| _ = source.node(1).put(key, "1".repeat(MAX_VALUE_BYTES + more)));
    mirror(&source, &target, "--once").text();
    ["a spare", "b a", "spare b"].iter().for_each(|names| _ = source.run(&format!("mv {names}")).text());
    let (node, (tell, told)) = (target.node(1), mpsc::channel());
    at_each(&relay, "PUT /v1/kv/", move |_| {
        tell.send(size(node, "a") != size(node, "b")).unwrap();
        Verdict::Pass
    });
    mirror(&source, &target, "--once").text();
    assert_eq!(source.run("ls --json").text(), target.run("ls --json").text());
    assert_eq!(Vec::from_iter(told.try_iter()), [true; 2], "the moved value has neither name");
}

#[test]
fn a_value_that_is_moved_on_before_each_read_keeps_its_first_name_at_the_target() {
    let ((relay, source), [target]) = (Relay::with_cluster(), sites());
    put(&source, "0", "value");
    mirror(&source, &target, "--once").text();
    source.run("mv 0 1").text();
    let ([from, to], (tell, told)) = ([&source, &target].map(|site| site.node(1)), mpsc::channel());
    at_each(&relay, "/mirror/read", move |number| {
        if number <= 12 {
            let batch = serde_json::json!({ "move": number.to_string(), "to": (number + 1).to_string() });
            let moved = from.send("POST", "/v1/batch", &[], format!("{batch}\n").as_bytes());
            tell.send([moved.status, to.get("/v1/kv/0").status]).unwrap();
        }
        Verdict::Pass
    });
    mirror(&source, &target, "--once").text();
    assert_eq!(Vec::from_iter(told.try_iter()), [[200; 2]; 12]);
    assert_eq!(values(&target, ["0", "13"]), ["-", "value"]);
}

#[test]
fn a_move_onto_a_conflict_does_not_hold_the_mirror_up() {
    let [source, target] = sites();
    put(&source, "old", "value");
    mirror(&source, &target, "--once").text();
    put(&target, "new", "own");
    source.run("mv old new").text();
    mirror(&source, &target, "--once").fails_with("1 conflicting value");
}

/// `log` is moved, and then gets a large value. That travels in a put of its own, before the write with the new name.
fn is_replaced_only_after_its_move(others: &str, meanwhile: impl FnOnce(&Cluster, &Relay)) {
    let [(of_source, source), (of_target, target)] = [(); 2].map(|()| Relay::with_cluster());
    put(&source, "log", "moved");
    put(&source, others, "other value");
    mirror(&source, &target, "--once").text();
    source.run("mv log rotated --force").text();
    source.node(1).put("log", "1".repeat(MAX_VALUE_BYTES + 1));
    meanwhile(&source, &of_source);
    let (node, (tell, told)) = (target.node(1), mpsc::channel());
    at_each(&of_target, "PUT /v1/kv/log", move |_| {
        tell.send(node.get("/v1/kv/rotated").text().starts_with("moved")).unwrap();
        Verdict::Pass
    });
    mirror(&source, &target, "--once").text();
    assert_eq!(source.run("ls --json").text(), target.run("ls --json").text());
    assert_eq!(told.try_recv(), Ok(true), "the moved value has neither name");
}

fn append_to_new_name(source: &Cluster) {
    let headers = [("content-type", "application/vnd.oncekv.edits")];
    assert_eq!(source.node(1).send("PATCH", "/v1/kv/rotated", &headers, b"end 0 1\n!").status, 200);
}

#[test]
fn a_moved_value_keeps_a_name_at_the_target_though_its_new_one_is_edited_at_once() {
    is_replaced_only_after_its_move("other", |source, _| append_to_new_name(source));
}

/// A known issue: it looks like any edit of a key that was moved long ago.
#[test]
#[should_panic(expected = "the moved value has neither name")]
fn a_moved_value_keeps_a_name_at_the_target_though_it_replaces_another_and_is_edited_at_once() {
    is_replaced_only_after_its_move("rotated", |source, _| append_to_new_name(source));
}

#[test]
fn a_moved_value_keeps_a_name_at_the_target_though_the_scans_for_moves_fail_for_a_while() {
    is_replaced_only_after_its_move("other", |_, relay| {
        let count = AtomicUsize::new(0);
        let is_for_moves = |line: &str| line.contains("modified_given") && line.contains("since=");
        relay.set(
            move |line| if is_for_moves(line) && count.fetch_add(1, Relaxed) < 6 { refusal() } else { Verdict::Pass },
        );
    });
}

#[test]
fn an_overwrite_arrives_while_an_edited_value_is_renamed_again_and_again() {
    let [source, target] = sites();
    put(&source, "other rotated", "1");
    append_to_new_name(&source);
    source.run("mv rotated 0").text();
    let _running = Running::start(&source, &target, "mirror.log");
    until("the first copy is there", || values(&target, ["other"]) == ["1"]);
    let (node, done) = (source.node(1), AtomicBool::new(false));
    thread::scope(|scope| {
        let (began, done) = (Instant::now(), &done);
        scope.spawn(move || {
            for number in (0..).take_while(|_| !done.load(Relaxed) && began.elapsed().as_secs() < 50) {
                let batch = serde_json::json!({ "move": number.to_string(), "to": (number + 1).to_string() });
                assert_eq!(node.send("POST", "/v1/batch", &[], format!("{batch}\n").as_bytes()).status, 200);
                thread::sleep(Duration::from_millis(20));
            }
            assert!(done.load(Relaxed), "the overwrite still waits");
        });
        put(&source, "other", "22");
        until("the overwrite has arrived", || values(&target, ["other"]) == ["22"]);
        done.store(true, Relaxed);
    });
}
