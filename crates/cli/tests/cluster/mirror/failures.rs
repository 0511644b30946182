//! Processes die and stall, answers are lost, and the target loses writes or fills up.

use super::*;
use oncekv_large::Audit;
use oncekv_types::{BUNDLES, Key, Space, Span};
use serde_json::json;
use std::sync::mpsc;

#[test]
fn a_mirror_that_starts_while_its_source_is_down_waits_for_it() {
    let [mut source, target] = sites();
    put(&source, "a", "first");
    source.stop();
    let _running = Running::start(&source, &target, "mirror.log");
    until("it has given up on a request", || source.read("mirror.err").contains("the source"));
    source.try_start("--nodes 1").unwrap();
    until("the key arrives", || values(&target, ["a"]) == ["first"]);
}

#[test]
fn a_mirror_outlives_the_one_node_that_it_was_told_of_at_each_site() {
    let [source, target] = [(); 2].map(|()| Cluster::start(""));
    let _running = follow(&source, &target);
    [&source, &target].iter().for_each(|site| site.kill(1));
    until("it is saved", || source.node(2).send("PUT", &kv("a"), &[], b"later").status < 300);
    until("it arrives", || target.node(2).get(&kv("a")).text() == "later");
}

/// A worker sends a new key to the target and freezes. That request arrives only after `meanwhile`.
fn late_write_is_refused(meanwhile: impl Fn(&Cluster, &Cluster)) {
    let (source, (relay, target)) = (Cluster::start("--nodes 1"), Relay::with_cluster());
    let running = follow(&source, &target);
    let ((tell, told), (release, released)) = (mpsc::channel(), mpsc::channel());
    before_next(&relay, "POST /v1/copy/write", move || {
        tell.send(()).unwrap();
        released.recv().unwrap()
    });
    put(&source, "late", "old");
    told.recv().unwrap();
    running.signal(Signal::STOP);
    meanwhile(&source, &target);
    let requests = || {
        target.node(1).get("/metrics").text().lines().filter(|it| it.contains("\"mirror_write\"")).collect::<String>()
    };
    let before = requests();
    release.send(Verdict::Pass).unwrap();
    until("the late request is answered", || requests() != before);
    // This would show a row that it had staged.
    if is_locked(&target) {
        mirror(&source, &target, "--install-now").text();
    }
    assert_eq!(values(&target, ["late"]), ["-"]);
    assert_eq!(target.run("status --json").json()["keys"], 0);
}

#[test]
fn a_stalled_worker_s_write_does_not_bring_back_a_key_that_its_successor_found_deleted() {
    late_write_is_refused(|source, target| {
        remove(source, "late");
        mirror(source, target, "--once").text();
    });
}

#[test]
fn a_stalled_worker_s_write_does_not_reach_a_target_that_has_taken_over() {
    late_write_is_refused(|source, target| _ = mirror(source, target, "--promote").text());
}

#[test]
fn a_key_that_is_deleted_while_its_write_has_no_answer_is_deleted_at_the_target() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    let (_running, node) = (follow(&source, &target), source.node(1));
    before_next(&relay, "POST /v1/copy/write", move || {
        node.send("DELETE", &kv("a"), &[], b"");
        Verdict::CutAfter(1)
    });
    put(&source, "a", "first");
    until("it is deleted", || values(&source, ["a"]) == ["-"]);
    save_each(&source, &target, "b", &["first"]);
    assert_eq!(values(&target, ["a", "b"]), ["-", "first"]);
}

#[test]
fn the_lag_counts_from_the_last_cut_that_readers_see_all_of() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    let _running = follow(&source, &target);
    let (release, released) = mpsc::channel::<()>();
    let released = Mutex::new(released);
    // The first write stages the key, and the next would install it.
    crate::restored_histories::at_each(&relay, "POST /v1/copy/write", move |number| {
        (number > 1).then(|| released.lock().unwrap().recv());
        Verdict::Pass
    });
    put(&source, "a", "1");
    let (written, lag) =
        (std::time::Instant::now(), || mirror(&source, &target, "--status").json()["lag_seconds"].as_f64().unwrap());
    until("the lag has grown", || {
        let (least, lag) = (written.elapsed().as_secs_f64(), lag());
        assert!(lag + 0.1 > least && values(&target, ["a"]) == ["-"], "{lag} s after {least} s");
        lag > 3.0
    });
    drop(release);
    until("the key shows", || values(&target, ["a"]) == ["1"]);
}

#[test]
fn processes_share_the_parts_as_the_source_grows_and_take_over_from_one_that_dies() {
    let [source, target] = [(); 2].map(|()| Cluster::start("--nodes 1 --set range.max_size=1MiB"));
    mirror(&source, &target, "--once").text();
    fill_several_ranges(&source, "b/");
    let logs = ["one.log", "other.log"];
    let [one, _other] = logs.map(|log| Running::start(&source, &target, log));
    until("each has a part", || logs.iter().all(|log| last_report(&source, log)["own_parts"].as_u64() > Some(0)));
    drop(one);
    put(&source, "a z", "later");
    until("the sites are equal", || source.run("ls --json").text() == target.run("ls --json").text());
    assert_equal(&source, &target);
}

#[test]
fn a_new_mirror_of_several_ranges_begins_with_several_parts() {
    let (source, [target]) = (Cluster::start("--nodes 1 --set range.max_size=1MiB"), sites());
    fill_several_ranges(&source, "b/");
    assert!(mirror(&source, &target, "--once").json()["parts"].as_u64() > Some(1));
    assert_equal(&source, &target);
}

#[test]
fn parts_that_are_chosen_anew_copy_nothing_again() {
    let [source, target] = [(); 2].map(|()| Cluster::start("--nodes 1 --set range.max_size=1MiB"));
    assert_eq!(mirror(&source, &target, "--once").json()["parts"], 1);
    fill_several_ranges(&source, "b/");
    assert!(mirror(&source, &target, "--once").json()["parts"].as_u64() > Some(1));
    put(&source, "a", "1");
    assert_eq!(mirror(&source, &target, "--once").json()["keys"], 1);
    source.run("rm -r b/").text();
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
}

#[test]
fn what_recover_takes_from_the_target_is_copied_again() {
    let (source, target) = (Cluster::start("--nodes 1"), Cluster::start("--set repair.after=1s"));
    put(&source, "a b", "first");
    mirror(&source, &target, "--once").text();
    let _survivor = lose_writes(&target, || {
        put(&source, "a new", "second");
        remove(&source, "b");
        source.run(&format!("mirror '' --once --to http://127.0.0.1:{}", target.node(2).port)).text();
    });
    mirror(&source, &target, "--once").text();
    assert_eq!(values(&target, ["a", "b", "new"]), ["second", "-", "second"]);
}

/// Its first node misses what happens `meanwhile`, and goes on alone in the ranges that have nothing but large values' pieces.
fn lose_pieces(cluster: &Cluster, meanwhile: impl FnOnce()) -> [Served; 3] {
    cluster.run("verify").text();
    cluster.kill(1);
    meanwhile();
    [2, 3].into_iter().for_each(|node| cluster.kill(node));
    let (first, node) = (Served::start(cluster, 1), NodeId::of("n1"));
    until("it answers", || !cluster.run("status --json").out.is_empty());
    let replicas = serde_json::from_slice(&maintain(cluster, Request::Replicas { node }).body);
    let Ok(Response::Replicas(replicas)) = replicas else { panic!("{replicas:?}") };
    let pieces = Span::prefix(Key::new(Space::Internal, BUNDLES));
    std::thread::scope(|scope| {
        for range in replicas.into_iter().map(|replica| replica.range).filter(|range| pieces.covers(&range.span)) {
            let force = move || Request::ForceRange { node, range: range.clone(), survivors: Some(vec![node]) };
            scope.spawn(move || until("a range is forced", || maintain(cluster, force()).status == 200));
        }
    });
    let all = [first, Served::start(cluster, 2), Served::start(cluster, 3)];
    until("it serves", || cluster.run("ls").ok);
    all
}

#[test]
fn large_values_whose_pieces_recover_takes_from_a_target_or_a_standby_are_copied_again() {
    let (source, target) = (Cluster::start("--nodes 1"), Cluster::start("--set range.max_size=1MiB"));
    source.run("rule set --all --history").text();
    let save = |folder: &str, count| {
        // A restore keeps a value in pieces only if the sizes of its parts don't fit among its attributes.
        let attributes = format!("a={}", "a".repeat(8020));
        let headers = [("Oncekv-Restore", "parts=40"), ("Oncekv-Attributes", &attributes)];
        for number in 0..count {
            let sizes = [2500u64.to_be_bytes(); 40].concat();
            let body = Vec::from_iter(sizes.into_iter().chain(rand::random_iter::<u8>().take(100_000)));
            assert_eq!(
                source.node(1).send("PUT", &kv(&format!("{folder}{}", number % 8)), &headers, &body).status,
                200
            );
        }
    };
    let second = format!("http://127.0.0.1:{}", target.node(2).port);
    let run = |words: String| source.run(&format!("{words} --json"));
    let (mirror, restore) = (
        |prefix: &str, option: &str| run(format!("mirror {prefix} --to {second} {option}")),
        |options: &str| run(format!("restore 1.tar --standby --endpoint {second} {options}")),
    );
    save("filling/", 60);
    mirror("filling/", "--once").text();
    target.until_status("the pieces have several ranges", |status| status["ranges"].as_u64() > Some(7));
    ["mirrored/", "promoted/", "standby/"].into_iter().for_each(|folder| save(folder, 16));
    source.run("rule set standby/null/").text();
    save("standby/null/", 8);
    source.run("backup standby/ 1.tar").text();
    let _nodes = lose_pieces(&target, || {
        ["mirrored/", "promoted/"].into_iter().for_each(|prefix| _ = mirror(prefix, "--once").text());
        restore("").text();
    });
    let is_whole = |prefix: &str| {
        let audit = Audit::of(Span::prefix(Key::new(Space::User, prefix)));
        let mut step = json!({ "rest": audit });
        while step["rest"].is_object() && step["broken"].as_array().is_none_or(Vec::is_empty) {
            let answer = target.node(2).send("POST", "/v1/maintenance/audit", &[], step["rest"].to_string().as_bytes());
            step = if answer.status == 200 { answer.json() } else { step };
        }
        step["broken"] == json!([])
    };
    assert_eq!(["mirrored/", "promoted/", "standby/"].map(is_whole), [false; 3]);

    // These become kept versions, which would share the broken values' pieces.
    (0..4).for_each(|number| _ = source.node(1).put(&format!("mirrored/{number}"), "small"));
    mirror("mirrored/", "--once").text();
    // So would these, as they get names that only the third backup's listing has.
    let keys = String::from_iter((0..8).map(|number| format!(" standby/null/{number}")));
    let save_under = |rule: &str| {
        source.run(&format!("rule set standby/null/ {rule}")).text();
        put(&source, keys.trim(), "small");
    };
    save_under("--history");
    source.run("backup standby/ 2.tar --since 1.tar").text();
    ["", "--history"].into_iter().for_each(save_under);
    keys.split_whitespace().for_each(|key| crate::versions::destroy(&source, key, 1));
    source.run("backup standby/ 3.tar --since 2.tar").text();
    restore("2.tar 3.tar --overwrite --yes").text();
    let says_whole = mirror("promoted/", "--promote").json()["is_whole"] == true;
    assert_eq!((["mirrored/", "standby/"].map(is_whole), says_whole), ([true; 2], false));
    assert_eq!(mirror("mirrored/", "--once").json()["sent_bytes"], 0);
    mirror("promoted/", "--once --resume --overwrite").text();
    assert_eq!(everything(&source), everything(&target));
}

#[test]
fn a_promotion_says_so_if_recover_has_taken_writes_from_the_target() {
    let ([source], target) = (sites(), Cluster::start("--set repair.after=1s"));
    save_each(&source, &target, "a", &["first"]);
    let _survivor = lose_writes(&target, || {});
    assert_eq!(mirror(&source, &target, "--promote").json()["is_whole"], false);
}

/// The survivor has a copy's lock, and either no plan or the one of an earlier promotion.
#[test]
fn a_promotion_says_so_if_recover_has_taken_the_target_s_plan() {
    let story = |was_promoted: bool| {
        let ([source], target) = (sites(), Cluster::start("--set repair.after=1s"));
        if was_promoted {
            mirror_each(&source, &target, &["--once", "--promote"]);
        }
        assert_eq!(crate::locks::lock(target.node(1), "").status, 204);
        let _survivor = lose_writes(&target, || {
            put(&source, "a", "first");
            source.run(&format!("mirror '' --once --resume --to http://127.0.0.1:{}", target.node(2).port)).text();
        });
        assert_eq!(mirror(&source, &target, "--promote").json()["is_whole"], false, "{was_promoted}");
    };
    std::thread::scope(|scope| [false, true].into_iter().for_each(|it| _ = scope.spawn(move || story(it))));
}

#[test]
fn a_full_target_gets_the_deletes_that_make_room_once_it_is_told_to_install_them() {
    let [source, target] =
        [(); 2].map(|()| Cluster::start("--nodes 1 --set storage.capacity=256MiB --set range.max_size=1GiB"));
    let noise = Vec::from_iter(rand::random_iter::<u8>().take(1 << 20));
    let fill =
        |account: &str| (0..130).for_each(|number| _ = source.node(1).put(&format!("{account}/{number}"), &noise));
    fill("zoe");
    mirror(&source, &target, "--once").text();
    source.run("rm -r zoe").text();
    source.run("purge --prefix zoe/").text();
    fill("ada");
    let _running = Running::start(&source, &target, "mirror.log");
    until("it says so", || source.read("mirror.err").contains("--install-now"));
    assert_eq!(target.run("ls zoe/").text().lines().count(), 130);
    mirror(&source, &target, "--install-now").text();
    until("the sites are equal", || source.run("ls").text() == target.run("ls").text());
}
