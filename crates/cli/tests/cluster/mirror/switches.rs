//! The sites change places, as planned or after a disaster.

use super::{
    divergence::{losses, overwrite},
    rules::versioning,
    *,
};
use crate::{
    copied_rules::{bucket, tag},
    restored_histories::at_each,
    versions::{destroy, history},
};
use std::{thread, time::Duration};

/// Runs the commands in that section of the manual.
fn follow_manual(heading: &str, east: &Cluster, west: &Cluster) {
    let section = include_str!("../../../../../docs/mirror.md").split_once(&format!("# {heading}\n")).unwrap().1;
    let commands =
        Vec::from_iter(section.split("\n## ").next().unwrap().lines().filter_map(|it| it.strip_prefix("oncekv ")));
    assert!(commands.len() > 1);
    for command in commands {
        let [east_url, west_url] = [east, west].map(|site| format!("http://127.0.0.1:{}", site.port));
        let command = command.split(" #").next().unwrap().replace("$EAST", &east_url).replace("$WEST", &west_url);
        let ends = ["--once", "--promote", "--switch"].iter().any(|option| command.contains(option));
        east.run(&format!("{command} {}", if ends { "" } else { "--once" })).text();
    }
}

fn forbidden() -> Verdict {
    Verdict::Answer(403, serde_json::json!({ "error": "forbidden", "message": "by the test" }))
}

#[test]
fn the_manual_s_way_to_switch_loses_no_write_that_the_source_has_acknowledged() {
    let [east, west] = sites();
    east.run("rule set --all --history").text();
    let mut running = follow(&east, &west);
    let node = east.node(1);
    let is_saved =
        move |number: &usize| node.send("PUT", &kv("draft"), &[], number.to_string().as_bytes()).status == 200;
    let client =
        thread::spawn(move || (0..).take_while(is_saved).inspect(|_| thread::sleep(Duration::from_millis(5))).count());
    follow_manual("Switch as planned", &east, &west);
    let saves = client.join().unwrap();
    assert!(running.0.wait().unwrap().success() && is_locked(&east) && !is_locked(&west));
    assert_eq!(history(&west.node(1), ""), Vec::from_iter((0..saves).rev().map(|number| format!("draft={number}"))));
    mirror(&east, &west, "").fails_with("the source is a copy of the target");

    put(&west, "draft new", "second");
    destroy(&west, "draft", 2);
    follow_manual("Switch as planned", &west, &east);
    put(&east, "draft", "third");
    assert_eq!(mirror(&east, &west, "--once").json()["sent_bytes"], 5);
    assert_eq!(history(&west.node(1), "")[..2], ["draft=third", "draft=second"]);
    assert_equal(&east, &west);
}

#[test]
fn a_switch_that_has_failed_at_any_step_can_be_run_again() {
    let [(of_east, east), (of_west, west)] = [(); 2].map(|()| Relay::with_cluster());
    put(&east, "a", "first");
    mirror(&east, &west, "--once").text();
    for (relay, words) in [
        (&of_east, "PUT /v1/copy?"),
        (&of_west, "DELETE /v1/copy?"),
        (&of_east, "PUT /v1/copy/notes"),
        (&of_east, "POST /v1/copy/write"),
    ] {
        at_each(relay, words, |_| forbidden());
        mirror(&east, &west, "--switch").fails_with("by the test");
        relay.set(|_| Verdict::Pass);
        assert!(is_locked(&east) || is_locked(&west), "both take writes after a failure of {words}");
    }
    mirror_each(&east, &west, &["--switch", "--switch"]);
    assert!(is_locked(&east) && !is_locked(&west));
    assert_equal(&east, &west);
}

#[test]
fn a_switch_that_is_given_up_leaves_the_source_locked_until_it_is_promoted() {
    let ((relay, east), [west]) = (Relay::with_cluster(), sites());
    mirror(&east, &west, "--once").text();
    let (release, released) = std::sync::mpsc::channel::<()>();
    before_next(&relay, "PUT /v1/copy?", || Verdict::PauseAfter(0, Box::new(move || _ = released.recv())));
    let switch = Running(east.command(&line(&west, "--switch")).spawn().unwrap());
    until("the source is locked", || is_locked(&east));
    drop((switch, release));
    assert_eq!(mirror(&west, &east, "--promote").json()["is_whole"], true);
    save_each(&east, &west, "a", &["later"]);
    assert_equal(&east, &west);
}

/// The switch may have gone on, and made it a copy whose plan is lost.
#[test]
fn the_promotion_of_a_source_that_a_switch_has_locked_warns_after_a_recover() {
    let (east, (relay, west)) = (Cluster::start("--set repair.after=1s"), Relay::with_cluster());
    mirror(&east, &west, "--once").text();
    at_each(&relay, "DELETE /v1/copy?", |_| forbidden());
    mirror(&east, &west, "--switch").fails_with("by the test");
    let _survivor = lose_writes(&east, || {});
    assert_eq!(mirror(&west, &east, "--promote").json()["is_whole"], false);
}

#[test]
fn a_switch_that_has_stalled_while_the_sites_switched_there_and_back_promotes_nothing() {
    let ([east], (relay, west)) = (sites(), Relay::with_cluster());
    mirror(&east, &west, "--once").text();
    let ((tell, told), (release, released)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
    let (node, first) = (east.node(1), Mutex::new((0, Some((tell, released)))));
    // Once the source is locked, the last round reads the target's settings, and so does the command as it has caught up.
    relay.set(move |line| {
        let is_locked = || node.get("/v1/status").json()["copies"].is_object();
        let mut first = first.lock().unwrap();
        first.0 += usize::from(line.contains("GET /v1/copy?") && is_locked());
        if first.0 == 2
            && let Some((tell, released)) = first.1.take()
        {
            drop(first);
            tell.send(()).unwrap();
            released.recv().unwrap_or(());
        }
        Verdict::Pass
    });
    let mut stalled = Running(east.command(&line(&west, "--switch")).spawn().unwrap());
    told.recv().unwrap();
    stalled.signal(Signal::STOP);
    drop(release);
    [(&east, &west), (&west, &east)].iter().for_each(|(from, to)| _ = mirror(from, to, "--switch").text());
    put(&east, "a", "in use");
    stalled.signal(Signal::CONT);
    assert!(!stalled.0.wait().unwrap().success() && !is_locked(&east) && is_locked(&west));
}

#[test]
fn after_a_disaster_the_old_site_keeps_the_writes_that_never_left_it() {
    let [mut east, west] = sites();
    put(&east, "a b c deleted", "first");
    mirror(&east, &west, "--once").text();
    put(&east, "a new", "stranded");
    remove(&east, "deleted");
    east.stop();
    mirror(&east, &west, "--promote").text();
    put(&west, "a b", "second");
    remove(&west, "c");
    east.try_start("--nodes 1").unwrap();
    mirror(&east, &west, "").fails_with("the target has taken over");
    mirror(&west, &east, "--once").fails_with("has changed since");
    assert!(is_locked(&east));
    assert_eq!(values(&east, ["a", "b", "c", "deleted", "new"]), ["stranded", "first", "first", "-", "stranded"]);
    assert_eq!(losses(&west, &east, ""), ["value a", "value new", "delete deleted"]);
    overwrite(&west, &east);
}

#[test]
fn the_old_site_follows_at_once_if_all_its_writes_had_left_it() {
    let [east, west] = sites();
    east.run("rule set --all --history").text();
    save_each(&east, &west, "a b", &["1", "2", "3"]);
    mirror(&east, &west, "--promote").text();
    destroy(&west, "a", 2);
    [2, 1, 0].into_iter().for_each(|place| destroy(&west, "b", place));
    west.run("purge").text();
    assert_eq!(mirror(&west, &east, "--once").json()["sent_bytes"], 0);
    assert_eq!(history(&east.node(1), ""), ["a=3", "a=2"]);
}

#[test]
fn the_old_site_follows_at_once_if_both_have_only_expired_a_key_and_not_if_it_alone_has_destroyed_a_version() {
    let [east, west] = sites();
    east.run("rule set --all --history").text();
    ["1", "2"].iter().for_each(|text| put(&east, "a", text));
    east.node(1).send("PUT", &kv("brief"), &[("Oncekv-Expires", "3s")], b"value");
    mirror_each(&east, &west, &["--once", "--promote"]);
    until("it has expired", || [&east, &west].iter().all(|site| values(site, ["brief"]) == ["-"]));
    east.run("purge").text();
    mirror(&west, &east, "--once").text();
    assert_equal(&west, &east);
    mirror(&west, &east, "--promote").text();
    destroy(&west, "a", 1);
    mirror(&east, &west, "--once").fails_with("has changed since");
    assert_eq!(losses(&east, &west, ""), ["destroy a"]);
}

#[test]
fn the_old_site_keeps_a_version_destroyed_that_the_new_one_has_replaced_or_brought_back() {
    let [east, west] = sites();
    east.run("rule set --all --history").text();
    save_each(&east, &west, "back", &["0"]);
    save_each(&east, &west, "back replaced saved untouched", &["1"]);
    mirror(&east, &west, "--promote").text();
    [("back", 1), ("replaced", 0), ("saved", 0)].iter().for_each(|(key, place)| destroy(&east, key, *place));
    put(&east, "saved", "own");
    destroy(&west, "back", 0);
    ["2", "3"].iter().for_each(|text| put(&west, "new replaced saved untouched", text));
    let before = history(&east.node(1), "");
    mirror(&west, &east, "--once").fails_with("has changed since");
    assert_eq!(history(&east.node(1), ""), before, "a version has returned unasked");
    for _also_once_it_has_no_tombstone in 0..2 {
        assert_eq!(losses(&west, &east, ""), ["value saved", "destroy back", "destroy replaced", "destroy saved"]);
        east.run("purge").text();
    }
    ["back", "replaced", "saved"].iter().zip([0, 2, 2]).for_each(|(key, place)| destroy(&west, key, place));
    assert_eq!(losses(&west, &east, ""), ["value saved"]);
}

#[test]
fn the_old_site_keeps_its_only_version_destroyed_though_the_new_one_has_tagged_it() {
    let [east, west] = sites();
    assert_eq!(bucket(&east, "PUT"), 200);
    versioning(&east, Some("Enabled"));
    put(&east, "docs/a", "secret");
    mirror_each(&east, &west, &["--once", "--promote"]);
    destroy(&east, "docs/a", 0);
    tag(&west, "docs", "a");
    mirror(&west, &east, "--once").fails_with("has changed since");
    assert_eq!(losses(&west, &east, ""), ["destroy docs/a"]);
}

#[test]
fn the_old_site_keeps_tags_that_never_left_it() {
    let [east, west] = sites();
    assert_eq!(bucket(&east, "PUT"), 200);
    put(&east, "docs/a docs/b", "1");
    mirror_each(&east, &west, &["--once", "--promote"]);
    tag(&east, "docs", "a");
    tag(&west, "docs", "b");
    mirror(&west, &east, "--once").fails_with("has changed since");
    assert_eq!(losses(&west, &east, ""), ["value docs/a"]);
}

#[test]
fn a_drill_at_a_third_site_keeps_a_version_destroyed_that_has_been_replaced_since() {
    let [first, second, third] = sites();
    first.run("rule set --all --history").text();
    save_each(&first, &second, "a", &["1"]);
    mirror_each(&second, &third, &["--once", "--promote"]);
    destroy(&third, "a", 0);
    save_each(&first, &second, "a", &["2"]);
    assert_eq!(losses(&second, &third, "--resume"), ["destroy a"]);
}

#[test]
fn a_switch_there_and_back_leaves_an_inherited_rule_inherited_unless_it_was_set_meanwhile() {
    let [east, west] = sites();
    east.run("rule set --all --history").text();
    put(&east, "docs/a", "1");
    let (before, switch) = (rules(&east), |from: &Cluster, to: &Cluster| {
        for option in ["--once", "--switch"] {
            from.run(&format!("mirror docs/ --to {} {option}", to.endpoint())).text();
        }
    });
    switch(&east, &west);
    assert_eq!(rules(&west), serde_json::json!({ "docs/": before[""] }));
    switch(&west, &east);
    assert_eq!(rules(&east), before, "the prefix has a rule of its own");
    switch(&east, &west);
    west.run("rule set docs/ --history").text();
    switch(&west, &east);
    assert_eq!(rules(&east)["docs/"], before[""]);
}

#[test]
fn the_sites_switch_back_after_the_first_was_rebuilt() {
    let [east, west, rebuilt] = sites();
    east.run("rule set --all --history").text();
    put(&east, "a", "0");
    mirror_each(&east, &west, &["--once", "--promote"]);
    put(&west, "a", "1");
    mirror_each(&west, &rebuilt, &["--once", "--switch"]);
    put(&rebuilt, "a", "2");
    mirror(&rebuilt, &west, "--once").text();
    assert_eq!(history(&west.node(1), ""), ["a=2", "a=1", "a=0"]);
}

#[test]
fn after_a_switch_a_target_keeps_no_version_that_was_replaced_just_before_a_first_rule() {
    let [east, west] = sites();
    put(&east, "a a/nested", "1");
    mirror_each(&east, &west, &["--once", "--switch"]);
    put(&west, "a", "2");
    ["a --for 1d", "a/ --history"].iter().for_each(|rule| _ = west.run(&format!("rule set {rule}")).text());
    put(&west, "a/nested", "2");
    mirror(&west, &east, "--once").text();
    assert_eq!(history(&east.node(1), ""), ["a=2", "a/nested=2", "a/nested=1"], "the source never kept the first");
    assert_equal(&west, &east);
}

#[test]
fn a_null_version_that_is_replaced_after_a_switch_goes_at_the_site_where_it_was_written() {
    let [east, west] = [(); 2].map(|()| Cluster::start("--nodes 1 --set range.max_size=1MiB"));
    let keys = "docs/a/batch docs/a/brief docs/a/folder/1 docs/a/put docs/z";
    put(&east, keys, "null");
    assert_eq!(bucket(&east, "PUT"), 200);
    versioning(&east, Some("Enabled"));
    put(&east, keys, "named");
    east.node(1).send("PUT", &kv("docs/a/brief"), &[("Oncekv-Expires", "6s")], b"brief");
    versioning(&east, Some("Suspended"));
    mirror_each(&east, &west, &["--once", "--switch"]);
    put(&west, "docs/a/put", "new");
    west.run("rm -r docs/a/folder/").text();
    // These part the batch's keys.
    fill_several_ranges(&west, "docs/m/");
    let lines = "{\"delete\":\"docs/a/batch\"}\n{\"delete\":\"docs/z\"}\n";
    assert_eq!(west.node(1).send("POST", "/v1/batch", &[], lines.as_bytes()).status, 200);
    until("it has expired", || values(&west, ["docs/a/brief"]) == ["-"]);
    mirror(&west, &east, "--once").text();
    let history = ["prefix=docs/a/", "prefix=docs/z"].map(|it| history(&east.node(1), it)).concat();
    assert!(history.len() == 11 && !history.iter().any(|it| it.ends_with("=null")), "{history:?}");
    assert_equal(&west, &east);
}

#[test]
fn an_old_mirror_leaves_a_site_alone_that_has_taken_over_and_been_restored_into() {
    let [east, west] = sites();
    put(&east, "a", "1");
    mirror_each(&east, &west, &["--once", "--switch"]);
    mirror(&west, &east, "--switch").text();
    east.run("backup '' 1.tar").text();
    remove(&east, "a");
    mirror_each(&east, &west, &["--once", "--promote"]);
    east.run(&format!("restore 1.tar --endpoint {}", west.endpoint())).text();
    mirror(&east, &west, "--once").fails_with("has taken over");
    assert!(!is_locked(&west));
    mirror(&west, &east, "--once --overwrite --yes").text();
    mirror(&west, &east, "--switch").text();
    assert_equal(&east, &west);
}
