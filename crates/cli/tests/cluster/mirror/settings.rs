//! A copy's rules and policies are those of its keys, wherever its command stops.

use super::*;
use crate::{copied_rules::bucket, http::exchange, locks, restored_histories::at_each};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde_json::json;
use std::{sync::mpsc, thread, time::Duration};

const SETTINGS: &str = "PUT /v1/copy/settings";
const WRITE: &str = "POST /v1/copy/write";

/// Gives the status.
fn set_public(node: Node, is_public: bool) -> u16 {
    let (endpoint, hour) = (format!("http://127.0.0.1:{}", node.s3_port()), Duration::from_secs(3600));
    let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, "docs", "us-east-1").unwrap();
    let key = Credentials::new(Node::OPEN.0, Node::OPEN.1);
    let (mut put, mut delete) = (bucket.create_bucket(&key), bucket.delete_bucket(&key));
    [put.query_mut(), delete.query_mut()].into_iter().for_each(|query| query.insert("policy", ""));
    let grant =
        json!({ "Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::docs/*" });
    let policy = json!({ "Version": "2012-10-17", "Statement": [grant] }).to_string();
    let (method, url, body) =
        if is_public { ("PUT", put.sign(hour), &*policy) } else { ("DELETE", delete.sign(hour), "") };
    exchange(node.s3_port(), method, &url.as_str()[endpoint.len()..], &[], body.as_bytes()).status
}

fn is_public(site: &Cluster) -> bool {
    !locks::settings_of(site.node(1), "")["buckets"]["docs"]["policy"].is_null()
}

fn past_limit() -> Verdict {
    Verdict::Answer(400, json!({ "error": "bad_body", "message": "by the test" }))
}

fn unavailable() -> Verdict {
    Verdict::Answer(503, json!({ "error": "unavailable", "message": "by the test" }))
}

/// The next such request waits until the sender is dropped, and then gets the verdict. The receiver hears when it has come.
fn hold(relay: &Relay, words: &'static str, then: fn() -> Verdict) -> (mpsc::Receiver<()>, mpsc::Sender<()>) {
    let ((tell, told), (release, released)) = (mpsc::channel(), mpsc::channel());
    before_next(relay, words, move || (_ = tell.send(()), _ = released.recv(), then()).2);
    (told, release)
}

/// The same, for the answer to the next write of settings.
fn hold_answer(relay: &Relay) -> (mpsc::Receiver<()>, mpsc::Sender<()>) {
    let ((tell, told), (release, released)) = (mpsc::channel(), mpsc::channel());
    let wait = move || (_ = tell.send(()), _ = released.recv()).1;
    before_next(relay, SETTINGS, || Verdict::PauseAfter(1, Box::new(wait)));
    (told, release)
}

fn with_contract(source: &Cluster) {
    source.run("rule set tmp/ --expire 30d").text();
    assert_eq!(bucket(source, "PUT"), 200);
    put(source, "tmp/contract docs/salaries", "private");
}

/// No key of before is safe under the settings of afterwards.
fn tidy_up(source: &Cluster) {
    remove(source, "docs/salaries");
    ["mv tmp/contract contract", "rule set tmp/ --expire 1d"].iter().for_each(|step| _ = source.run(step).text());
    assert!(set_public(source.node(1), true) < 300);
}

fn promote(target: &Cluster, options: &str) -> Value {
    mirror(target, target, &format!("--promote {options}")).json()
}

#[track_caller]
fn assert_is_from_before(target: &Cluster, before: &Value) {
    assert_eq!(promote(target, "")["is_whole"], true);
    assert_eq!(values(target, ["tmp/contract", "docs/salaries"]), ["private"; 2]);
    assert_eq!((&rules(target), is_public(target)), (before, false));
}

#[test]
fn a_seal_has_no_rule_or_policy_that_was_set_while_its_rows_travelled() {
    let [(from, source), (to, target)] = [(); 2].map(|()| Relay::with_cluster());
    with_contract(&source);
    let (before, running) = (rules(&source), follow(&source, &target));
    let (told, release) = hold(&to, WRITE, || Verdict::Pass);
    put(&source, "slow", "1");
    until("the value is on its way", || told.try_recv().is_ok());
    from.set(|line| if line.contains("POST /v1/copy/read") { unavailable() } else { Verdict::Pass });
    tidy_up(&source);
    drop(release);
    until("it is installed", || values(&target, ["slow"]) == ["1"]);
    drop(running);
    assert_is_from_before(&target, &before);
}

#[test]
fn a_promotion_takes_back_the_settings_of_a_mirror_or_a_restore_that_died_before_its_seal() {
    for is_standby in [false, true] {
        let ([source], (relay, target)) = (sites(), Relay::with_cluster());
        let copy = |number: usize| match is_standby {
            true => {
                source.run(&format!("backup '' {number}.tar {}", ["", "--since 0.tar"][number])).text();
                format!("restore --standby {number}.tar --endpoint {}", target.endpoint())
            }
            false => line(&target, "--once"),
        };
        with_contract(&source);
        let before = rules(&source);
        source.run(&copy(0)).text();
        tidy_up(&source);
        let (told, release) = hold_answer(&relay);
        let process = Running(source.command(&copy(1)).spawn().unwrap());
        until("the settings are written", || told.try_recv().is_ok());
        assert_eq!(rules(&target), rules(&source));
        drop((process, release));
        assert!(!is_public(&target), "the deleted object is public");
        assert_is_from_before(&target, &before);
    }
}

#[test]
fn a_mirror_that_has_stalled_seals_nothing_once_another_has_taken_its_settings_back() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    with_contract(&source);
    let [first, second] = ["first.log", "second.log"].map(|log| {
        let (told, release) = hold_answer(&relay);
        let process = Running::start(&source, &target, log);
        until("its settings are written", || told.try_recv().is_ok());
        process.signal(Signal::STOP);
        (process, release)
    });
    drop((second, first.1));
    first.0.signal(Signal::CONT);
    until("the rows are installed", || values(&target, ["tmp/contract"]) == ["private"]);
    assert_eq!(rules(&target), rules(&source));
}

#[test]
fn a_policy_follows_its_rows_even_if_only_a_promotion_finishes_their_seal() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    with_contract(&source);
    mirror(&source, &target, "--once").text();
    tidy_up(&source);
    at_each(&relay, SETTINGS, |number| if number == 1 { Verdict::Pass } else { unavailable() });
    let running = Running::start(&source, &target, "mirror.log");
    until("the rows are installed", || values(&target, ["contract"]) == ["private"]);
    drop(running);
    relay.set(|_| Verdict::Pass);
    assert_eq!(promote(&target, "")["is_whole"], true);
    assert_equal(&source, &target);
    assert!(is_public(&target));
}

#[test]
fn rows_that_are_installed_with_no_seal_come_under_no_outdated_rule_or_policy() {
    for is_first_copy in [false, true] {
        let ([source], (relay, target)) = (sites(), Relay::with_cluster());
        with_contract(&source);
        tidy_up(&source);
        if !is_first_copy {
            mirror(&source, &target, "--once").text();
            assert!(is_public(&target));
        }
        source.run("rule set tmp/ --expire 90d").text();
        assert!(set_public(source.node(1), false) < 300);
        put(&source, "tmp/contract docs/salaries", "private");
        let (told, release) = hold(&relay, SETTINGS, unavailable);
        let running = Running::start(&source, &target, "mirror.log");
        until("the rows have arrived", || told.try_recv().is_ok());
        drop((running, release));
        promote(&target, "--install-now");
        assert_equal(&source, &target);
        assert_eq!((bucket(&target, "HEAD"), is_public(&target)), (200, false));
    }
}

/// As a full cluster does, for the notes that hold settings.
fn refuse_stored_settings(relay: &Relay) {
    relay.set(|line| match line.contains("PUT /v1/copy/notes?prefix=%00") && !line.contains("replaces") {
        true => Verdict::Answer(507, json!({ "error": "no_space", "message": "by the test" })),
        false => Verdict::Pass,
    });
}

#[test]
fn a_target_with_no_room_for_new_settings_gets_deletes_and_nothing_else() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    with_contract(&source);
    mirror(&source, &target, "--once").text();
    refuse_stored_settings(&relay);
    source.run("rule set tmp/ --expire 90d").text();
    put(&source, "tmp/later", "1");
    source.run("mv tmp/contract tmp/moved").text();
    remove(&source, "docs/salaries");
    let _running = Running::start(&source, &target, "mirror.log");
    until("the delete is installed", || {
        mirror(&source, &target, "--install-now").text();
        values(&target, ["docs/salaries"]) == ["-"]
    });
    assert_eq!(values(&target, ["tmp/later", "tmp/moved"]), ["-"; 2]);
    relay.set(|_| Verdict::Pass);
    until("the rest has arrived", || values(&target, ["tmp/later", "tmp/moved"]) == ["1", "private"]);
    assert_equal(&source, &target);
}

#[test]
fn a_standby_with_no_room_for_settings_takes_an_increment_of_deletes() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    let restore = |name| source.run(&format!("restore --standby {name} --endpoint {}", target.endpoint()));
    with_contract(&source);
    source.run("backup '' 0.tar").text();
    restore("0.tar").text();
    refuse_stored_settings(&relay);
    remove(&source, "docs/salaries");
    source.run("backup '' 1.tar --since 0.tar").text();
    restore("1.tar").text();
    assert_equal(&source, &target);
    put(&source, "tmp/later", "1");
    source.run("backup '' 2.tar --since 1.tar").text();
    restore("2.tar").fails_with("out of space");
}

#[test]
fn a_promotion_ends_with_harmless_settings_if_the_target_refuses_those_of_its_rows() {
    for refusals in [1, 2] {
        let ([source], (relay, target)) = (sites(), Relay::with_cluster());
        with_contract(&source);
        tidy_up(&source);
        source.run("rule set kept/ --history").text();
        ["1", "2"].iter().for_each(|text| put(&source, "kept/key", text));
        let (told, release) = hold(&relay, SETTINGS, unavailable);
        let running = Running::start(&source, &target, "mirror.log");
        until("the rows have arrived", || told.try_recv().is_ok());
        drop((running, release));
        at_each(&relay, SETTINGS, move |number| if number <= refusals { past_limit() } else { Verdict::Pass });
        let ran = target.command(&line(&target, "--promote --install-now")).output().unwrap();
        let said = String::from_utf8_lossy(&ran.stderr);
        assert!(ran.status.success() && said.contains("has refused the source's rules"), "{said}");
        assert_eq!(everything(&source), everything(&target));
        let rules = rules(&target).to_string();
        assert!(!is_locked(&target) && !is_public(&target));
        assert!(!rules.contains("after_s") && rules.contains("history"), "{rules}");
    }
}

#[test]
fn a_mirror_seals_although_a_bucket_is_created_beside_each_cut() {
    let ((relay, source), [target]) = (Relay::with_cluster(), sites());
    put(&source, "key", "1");
    let port = source.node(1).s3_port();
    at_each(&relay, "GET /v1/copy?", move |number| {
        let endpoint = format!("http://127.0.0.1:{port}");
        let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, format!("new-{number}"), "us-east-1");
        let (bucket, key) = (bucket.unwrap(), Credentials::new(Node::OPEN.0, Node::OPEN.1));
        let url = bucket.create_bucket(&key).sign(Duration::from_secs(3600));
        assert_eq!(exchange(port, "PUT", &url.as_str()[endpoint.len()..], &[], b"").status, 200);
        Verdict::Pass
    });
    let running = Running::start(&source, &target, "mirror.log");
    until("the key is installed", || values(&target, ["key"]) == ["1"]);
    drop(running);
}

#[test]
fn a_promotion_asks_before_it_drops_the_rows_of_a_pass_that_never_ended() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    source.node(1).put("large", vec![7; 17 << 20]);
    let (told, release) = hold(&relay, "PUT /v1/copy/value", unavailable);
    let running = Running::start(&source, &target, "mirror.log");
    until("the large value is on its way", || told.try_recv().is_ok());
    drop((running, release));
    mirror(&source, &target, "--promote").fails_with("--yes");
}

#[test]
fn a_node_that_was_paused_while_a_bucket_was_locked_does_not_change_it() {
    let site = Cluster::start("");
    assert_eq!(bucket(&site, "PUT"), 200);
    assert!(set_public(site.node(1), true) < 300);
    site.pause(3);
    until("it is locked", || locks::lock(site.node(1), "").status == 204);
    let node = site.node(3);
    let removal = thread::spawn(move || set_public(node, false));
    thread::sleep(Duration::from_millis(200));
    kill_process(site.pid(3), Signal::CONT).unwrap();
    assert!(removal.join().unwrap() >= 400 && is_public(&site));
}

#[test]
fn a_mirror_seals_although_a_rule_changes_within_each_of_its_round_trips() {
    let ((relay, source), [target]) = (Relay::with_cluster(), sites());
    put(&source, "key", "1");
    let node = source.node(1);
    at_each(&relay, " /v1/copy", move |number| {
        node.send("PUT", "/v1/rules/tmp/", &[], format!(r#"{{"expire":"{number}d"}}"#).as_bytes());
        Verdict::Pass
    });
    let _running = Running::start(&source, &target, "mirror.log");
    until("the key is installed", || values(&target, ["key"]) == ["1"]);
}

#[test]
fn a_mirror_that_is_stopped_just_after_a_seal_installs_it_first() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    with_contract(&source);
    let mut running = follow(&source, &target);
    let (told, release) = hold_answer(&relay);
    tidy_up(&source);
    until("the settings are written", || told.try_recv().is_ok());
    running.signal(Signal::TERM);
    assert!(running.0.wait().unwrap().success());
    drop(release);
    target.run("backup '' 1.tar").text();

    relay.set(|_| Verdict::Pass);
    let mut running = follow(&source, &target);
    mirror(&source, &target, "--once").text();
    let (tell, told) = mpsc::channel();
    let node = target.node(1);
    at_each(&relay, WRITE, move |_| {
        let mut seals = exchange(node.port, "GET", "/v1/copy/seals?prefix=", &[], b"").body.into();
        let seals: Option<Vec<u64>> = oncekv_api::copy::take_record(&mut seals, usize::MAX).unwrap();
        if seals.is_none() && tell.send(()).is_ok() { unavailable() } else { Verdict::Pass }
    });
    put(&source, "last", "1");
    until("it is sealed", || told.try_recv().is_ok());
    running.signal(Signal::TERM);
    drop(told);
    assert!(running.0.wait().unwrap().success());
    target.run("backup '' 2.tar").text();
    assert_equal(&source, &target);
}

#[test]
fn a_full_standby_installs_an_increment_s_deletes_and_then_its_rules() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    let restore = |name| source.run(&format!("restore --standby {name} --endpoint {}", target.endpoint()));
    with_contract(&source);
    source.run("backup '' 0.tar").text();
    restore("0.tar").text();
    let node = target.node(1);
    at_each(&relay, "PUT /v1/copy/notes?prefix=%00", move |_| match node.get(&kv("docs/salaries")).status {
        200 => Verdict::Answer(507, json!({ "error": "no_space", "message": "by the test" })),
        _ => Verdict::Pass,
    });
    remove(&source, "docs/salaries");
    source.run("rule set tmp/ --expire 90d").text();
    source.run("backup '' 1.tar --since 0.tar").text();
    restore("1.tar").text();
    assert_equal(&source, &target);
    assert_eq!(promote(&target, "")["is_whole"], true);
}

#[test]
fn a_large_value_is_sent_once_though_its_range_is_fenced_meanwhile() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    source.node(1).put("videos/1", vec![7; 17 << 20]);
    source.run("backup '' 0.tar").text();
    let port = target.port;
    at_each(&relay, "PUT /v1/copy/value", move |number| {
        // Each lock sets a fence.
        assert_eq!(locks::lock(Node { port }, "accounts/").status, 204);
        if number == 1 { Verdict::Pass } else { crate::restored_histories::refusal() }
    });
    source.run(&format!("restore 0.tar --prefix videos/ --endpoint {}", target.endpoint())).text();
    assert_eq!(everything(&source), everything(&target));
    target.run("verify").text();
}

#[test]
fn a_large_value_that_a_full_target_has_refused_is_not_sent_again_at_once() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    put(&source, "a b c", "1");
    let _running = follow(&source, &target);
    let (tell, told) = mpsc::channel();
    at_each(&relay, "PUT /v1/copy/value", move |_| {
        tell.send(std::time::Instant::now()).unwrap();
        Verdict::Answer(507, json!({ "error": "no_space", "message": "by the test" }))
    });
    source.node(1).put("large", vec![7; 17 << 20]);
    let [first, second] = [(); 2].map(|()| told.recv_timeout(Duration::from_secs(60)).unwrap());
    assert!(second - first > Duration::from_secs(4), "{:?}", second - first);
}
