//! Whenever a mirror ends, a promotion gives a state that the source has had.

use super::*;
use crate::restored_histories::{at_each, back_up, refusal};
use oncekv_types::MAX_VALUE_BYTES;
use serde_json::json;
use std::{
    collections::BTreeSet,
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

fn batch(node: Node, lines: impl IntoIterator<Item = String>) {
    assert_eq!(node.send("POST", "/v1/batch", &[], String::from_iter(lines).as_bytes()).status, 200);
}

fn putting(key: &str, text: impl ToString) -> String {
    format!("{}\n{}\n", json!({ "put": key, "size": text.to_string().len() }), text.to_string())
}

fn moving(from: &str, to: &str) -> String {
    format!("{}\n", json!({ "move": from, "to": to }))
}

/// A mirror waits this out, while a refusal ends it.
fn outage() -> Verdict {
    Verdict::Answer(503, json!({ "error": "unavailable", "message": "by the test" }))
}

/// Its large value travels in a request of its own, which fails. The others are staged.
fn fail_to_copy_a_large_value(source: &Cluster, (relay, target): (&Relay, &Cluster)) {
    let (tell, told) = mpsc::channel();
    at_each(relay, "PUT /v1/copy/value", move |_| tell.send(()).map_or(Verdict::Pass, |()| outage()));
    let _running = Running::start(source, target, "mirror.log");
    (0..2).for_each(|_| until("it has tried the large value", || told.try_recv().is_ok()));
    until("it has staged another", || last_report(source, "mirror.log")["keys"].as_u64() > Some(0));
}

#[test]
fn a_target_that_is_promoted_beside_batches_and_swaps_has_every_name_and_the_right_sum() {
    let [source, target] = [(); 2].map(|()| Cluster::start("--nodes 1 --set range.max_size=1MiB"));
    fill_several_ranges(&source, "m/");
    source.run("rule set a/ --history").text();
    // The accounts and the documents lie on both sides of the filling.
    let [accounts, documents] = ["account", "doc"].map(|kind| ["a", "b", "y", "z"].map(|top| format!("{top}/{kind}")));
    let node = source.node(1);
    batch(node, accounts.iter().map(|key| putting(key, 100)).chain(documents.iter().map(|key| putting(key, key))));
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let _also_after_a_panic = scopeguard::guard((), |()| is_done.store(true, Relaxed));
        scope.spawn(|| {
            for number in (0..).take_while(|_| !is_done.load(Relaxed)) {
                let sums = [100 + number, 100 - 2 * number, 100 + 3 * number, 100 - 2 * number];
                batch(node, accounts.iter().zip(sums).map(|(key, sum): (_, i64)| putting(key, sum)));
                let [one, other] = [number, number + 1].map(|at| &documents[at as usize % 4]);
                [(&**one, "spare"), (other, one), ("spare", other)]
                    .iter()
                    .for_each(|it| batch(node, [moving(it.0, it.1)]));
                thread::sleep(Duration::from_millis(5));
            }
        });
        for trial in 0..8 {
            let running = follow(&source, &target);
            thread::sleep(Duration::from_millis(70 * trial));
            drop(running);
            assert_eq!(mirror(&source, &target, "--promote").json()["is_whole"], true);
            let text = |key: &String| values(&target, [key])[0].clone();
            assert_eq!(accounts.iter().map(|key| text(key).parse::<i64>().unwrap()).sum::<i64>(), 400);
            let names = BTreeSet::from_iter(documents.iter().chain([&"spare".into()]).map(text).filter(|it| it != "-"));
            assert!(names.iter().eq(&documents), "{names:?}");
            mirror(&source, &target, "--once --resume").text();
        }
    });
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
}

#[test]
fn values_that_change_places_each_keep_a_name_at_the_target() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    [("a", 1), ("b", 2)].iter().for_each(|(key, more)| _ = source.node(1).put(key, "1".repeat(MAX_VALUE_BYTES + more)));
    mirror(&source, &target, "--once").text();
    ["a spare", "b a", "spare b"].iter().for_each(|names| _ = source.run(&format!("mv {names}")).text());
    let (node, (tell, told)) = (target.node(1), mpsc::channel());
    let size = move |key| node.send("HEAD", &kv(key), &[], b"").header("content-length").to_owned();
    at_each(&relay, "PUT /v1/copy/value", move |_| {
        tell.send(size("a") != size("b")).unwrap();
        Verdict::Pass
    });
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
    assert_eq!(Vec::from_iter(told.try_iter()), [true; 2], "the moved value has neither name");
}

#[test]
fn a_moved_value_keeps_a_name_at_the_target_though_it_replaces_another_and_is_edited_at_once() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    put(&source, "log", "moved");
    put(&source, "rotated", "other value");
    mirror(&source, &target, "--once").text();
    source.run("mv log rotated --force").text();
    source.node(1).put("log", "1".repeat(MAX_VALUE_BYTES + 1));
    source.pipe(b"!", "put --append rotated").text();
    fail_to_copy_a_large_value(&source, (&relay, &target));
    assert_eq!(values(&target, ["log", "rotated"]), ["moved", "other value"]);
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
}

#[test]
fn a_promotion_drops_the_rows_of_a_round_that_was_not_sealed() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    put(&source, "a old", "first");
    mirror(&source, &target, "--once").text();
    source.run("mv old new").text();
    put(&source, "a", "second");
    source.node(1).put("z", "1".repeat(MAX_VALUE_BYTES + 1));
    fail_to_copy_a_large_value(&source, (&relay, &target));
    assert_eq!(mirror(&source, &target, "--promote --yes").json()["is_whole"], true);
    assert_eq!(values(&target, ["a", "new", "old", "z"]), ["first", "-", "first", "-"]);
    assert_eq!(target.run("status --json").json()["keys"], 2);
    target.run("verify").text();
}

#[test]
fn a_promotion_finishes_the_install_of_a_round_that_was_sealed() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    put(&source, "a old", "first");
    let running = follow(&source, &target);
    let (tell, told) = mpsc::channel();
    // The first write stages the batch, and the next would install it.
    at_each(&relay, "POST /v1/copy/write", move |number| match number {
        1 => Verdict::Pass,
        _ => tell.send(()).map_or(Verdict::Pass, |()| refusal()),
    });
    batch(source.node(1), [moving("old", "new"), putting("a", "second")]);
    until("it has tried to install", || told.try_recv().is_ok());
    drop((running, told));
    assert_eq!(values(&target, ["a", "new"]), ["first", "-"]);
    mirror(&source, &target, "--promote").text();
    assert_equal(&source, &target);
}

#[test]
fn neither_a_third_site_nor_a_backup_gets_a_cut_of_a_target_that_has_installed_half_of_a_round() {
    let (first, (relay, second), [third]) =
        (Cluster::start("--nodes 1 --set range.max_size=1MiB"), Relay::with_cluster(), sites());
    fill_several_ranges(&first, "m/");
    put(&first, "a z", "first");
    let _running = [(&first, &second), (&second, &third)].map(|(from, to)| follow(from, to));
    let (node, refuses) = (second.node(1), std::sync::Arc::new(AtomicBool::new(true)));
    let is_refused = refuses.clone();
    // Two parts stage a key each, and only one of them gets to install it.
    at_each(&relay, "POST /v1/copy/write", move |number| {
        if number > 3 && is_refused.load(Relaxed) { outage() } else { Verdict::Pass }
    });
    batch(first.node(1), ["a", "z"].map(|key| putting(key, "second")));
    until("the second site is torn", || node.get("/v1/kv/a").text() != node.get("/v1/kv/z").text());
    until("the third site falls behind", || {
        mirror(&second, &third, "--status").json()["lag_seconds"].as_f64() > Some(3.0)
    });
    assert_eq!(values(&third, ["a", "z"]), ["first"; 2]);
    second.run("backup '' torn.tar").fails_with("not finished installing");
    refuses.store(false, Relaxed);
    second.run("backup '' whole.tar").text();
    until("it has the batch", || values(&third, ["a", "z"]) == ["second"; 2]);
}

#[test]
fn neither_a_backup_nor_a_mirror_gets_a_cut_of_a_standby_that_has_installed_half_of_a_restore() {
    let ([source, third], (relay, mut standby)) = (sites(), Relay::with_cluster());
    standby.stop();
    standby.try_start("--nodes 1 --set range.max_size=1MiB").unwrap();
    let save_all = |size: usize| {
        let noise = || Vec::from_iter(rand::random_iter::<u8>().take(size));
        (0..30).for_each(|number| _ = source.node(1).put(&format!("docs/{number}"), noise()));
    };
    fn sizes(node: Node) -> Vec<u64> {
        let size = |line: &str| serde_json::from_str::<Value>(line).unwrap()["size"].as_u64();
        Vec::from_iter(BTreeSet::from_iter(node.get("/v1/scan").text().lines().filter_map(size)))
    }
    let restore = |name: &str| standby.run(&format!("restore {} --standby --overwrite", back_up(&source, name)));
    save_all(100_000);
    restore("1.tar").text();
    standby.until_status("there are several ranges", |status| status["ranges"].as_u64() > Some(3));
    let mut command = standby.command(&format!("mirror docs/ --to {} --json", third.endpoint()));
    let _running = Running(command.stdout(File::create(standby.path("mirror.log")).unwrap()).spawn().unwrap());
    until("the third site has caught up", || sizes(third.node(1)) == [100_000]);

    save_all(100_001);
    let (node, state) = (standby.node(1), Mutex::new(0));
    // The sixth note is the seal. The ranges then install it one at a time, until it is torn.
    relay.set(move |line| {
        let mut notes = state.lock().unwrap();
        *notes += usize::from(line.contains("PUT /v1/copy/notes"));
        if *notes < 6 || !line.contains("POST /v1/copy/write") {
            return Verdict::Pass;
        }
        thread::sleep(Duration::from_millis(500));
        if sizes(node).len() > 1 { refusal() } else { Verdict::Pass }
    });
    restore("2.tar").fails_with("by the test");
    relay.set(|_| Verdict::Pass);
    assert_eq!(sizes(standby.node(1)), [100_000, 100_001]);
    thread::scope(|scope| {
        for words in ["'' torn.tar", "docs/ narrow.tar", "docs/ parts/", "docs/ one-part/ --jobs 1"] {
            let standby = &standby;
            scope.spawn(move || standby.run(&format!("backup {words}")).fails_with("not finished installing"));
        }
    });
    assert_eq!(sizes(third.node(1)), [100_000]);
    restore("3.tar").text();
    standby.run("backup '' whole.tar").text();
    until("the third site has the second backup", || sizes(third.node(1)) == [100_001]);
}

#[test]
fn a_promotion_does_not_drop_a_first_copy_unasked() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    put(&source, "a", "only here");
    source.node(1).put("z", "1".repeat(MAX_VALUE_BYTES + 1));
    fail_to_copy_a_large_value(&source, (&relay, &target));
    mirror(&source, &target, "--promote").fails_with("--install-now");
    assert!(is_locked(&target) && values(&target, ["a"]) == ["-"]);
    let ran = mirror(&source, &target, "--promote --install-now");
    assert!(ran.json()["is_whole"] == false && ran.err.contains("no state that its source has had"));
    assert_eq!(values(&target, ["a", "z"]), ["only here", "-"]);
}

#[test]
fn a_promotion_does_not_drop_rows_unasked_that_were_staged_over_30_s_after_the_last_whole_cut() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    save_each(&source, &target, "a", &["first"]);
    put(&source, "a", "second");
    source.node(1).put("z", "1".repeat(MAX_VALUE_BYTES + 1));
    thread::sleep(Duration::from_secs(30));
    fail_to_copy_a_large_value(&source, (&relay, &target));
    mirror(&source, &target, "--promote").fails_with("--install-now");
    assert!(is_locked(&target));
    assert_eq!(mirror(&source, &target, "--promote --yes").json()["is_whole"], true);
    assert_eq!(values(&target, ["a", "z"]), ["first", "-"]);
}

#[test]
fn a_value_arrives_though_it_is_moved_on_before_each_read() {
    let ((relay, source), [target]) = (Relay::with_cluster(), sites());
    put(&source, "0", "value");
    let (node, moves) = (source.node(1), Mutex::new(0));
    at_each(&relay, "POST /v1/copy/read", move |_| {
        let mut moves = moves.lock().unwrap();
        batch(node, [moving(&moves.to_string(), &(*moves + 1).to_string())]);
        *moves += 1;
        Verdict::Pass
    });
    mirror(&source, &target, "--once").text();
    let keys = target.run("ls").text().to_owned();
    assert_eq!(values(&target, [keys.trim()]), ["value"]);
}
