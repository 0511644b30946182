//! A target that may have a last copy says so, keeps its data, and waits for `--overwrite`.

use super::*;
use crate::{
    restored_histories::at_each,
    versions::{destroy, history},
};

/// What `--overwrite` lists, as it refuses.
pub fn losses(source: &Cluster, target: &Cluster, options: &str) -> Vec<String> {
    let ran = mirror(source, target, &format!("--once --overwrite {options}"));
    ran.fails_with("--yes");
    let lines = str::from_utf8(&ran.out).unwrap().lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.filter_map(|line| Some(format!("{} {}", line["only_at_target"].as_str()?, line["key"].as_str()?))).collect()
}

pub fn overwrite(source: &Cluster, target: &Cluster) {
    mirror(source, target, "--once --resume --overwrite --yes").text();
    assert_equal(source, target);
}

/// The first node is down meanwhile.
fn through_second_node(source: &Cluster) -> String {
    format!("--endpoint http://127.0.0.1:{}", source.node(2).port)
}

#[test]
fn a_target_with_keys_of_its_own_stays_in_use_until_those_are_given_up() {
    let [source, target] = sites();
    target.run("rule set old --history").text();
    ["1", "2"].iter().for_each(|text| put(&target, "both old", text));
    put(&source, "both new", "first");
    ["", "--once"].iter().for_each(|options| mirror(&source, &target, options).fails_with("waits for --overwrite"));
    assert_eq!(losses(&source, &target, ""), ["value both", "value old", "version old"]);
    mirror(&source, &target, "--overwrite --yes").fails_with("--once");
    assert!(!is_locked(&target));
    assert_eq!(history(&target.node(1), ""), ["both=2", "old=2", "old=1"]);
    overwrite(&source, &target);
}

#[test]
fn overwrite_lists_a_value_that_came_from_another_source_though_this_one_has_a_later() {
    let [first, second, target] = sites();
    save_each(&first, &target, "a", &["last copy"]);
    mirror(&first, &target, "--promote").text();
    put(&second, "a", "later");
    assert_eq!(losses(&second, &target, ""), ["value a"]);
}

#[test]
fn a_target_that_was_restored_from_its_source_s_backup_keeps_the_bytes_that_it_has() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    ["1", "2"].iter().for_each(|text| put(&source, "a b", &text.repeat(1000)));
    target.pipe(&source.run("backup ''").out, "restore").text();
    put(&source, "b", "3");
    assert_eq!(mirror(&source, &target, "--once --overwrite").json()["sent_bytes"], 1);
    assert_equal(&source, &target);
}

#[test]
fn a_drill_that_only_reads_ends_with_resume_and_one_that_writes_with_overwrite() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    put(&source, "changed deleted replaced", "first");
    mirror_each(&source, &target, &["--once", "--promote"]);
    put(&source, "new", "second");
    ["", "--resume", "--once", "--once --overwrite"]
        .iter()
        .for_each(|it| mirror(&source, &target, it).fails_with("has taken over"));
    assert_eq!(mirror(&source, &target, "--once --resume").json()["keys"], 1);
    mirror(&source, &target, "--promote").text();
    put(&target, "changed own", "drill");
    remove(&target, "deleted");
    destroy(&source, "replaced", 0);
    put(&source, "later", "third");
    assert_eq!(losses(&source, &target, "--resume"), ["value changed", "value own", "delete deleted"]);
    target.run("purge").text();
    assert_eq!(losses(&source, &target, "--resume"), ["value changed", "value own", "delete deleted"]);
    assert!(!is_locked(&target));
    mirror(&source, &target, "--once --resume").fails_with("has changed since");
    assert!(is_locked(&target) && values(&target, ["changed", "replaced"]) == ["drill", "first"]);
    overwrite(&source, &target);
}

#[test]
fn resume_undoes_no_promotion_that_comes_after_it_began() {
    let ((relay, source), [target]) = (Relay::with_cluster(), sites());
    for options in ["--once --resume", "--once --resume --overwrite --yes"] {
        mirror(&source, &target, "--once --resume").text();
        let mut promote = source.command(&line(&target, "--promote"));
        before_next(&relay, "GET /v1/copy/notes", move || promote.output().map(|_| Verdict::Pass).unwrap());
        mirror(&source, &target, options).fails_with("has taken over");
        assert!(!is_locked(&target));
    }
}

#[test]
fn a_prefix_is_not_promoted_while_another_mirror_writes_its_keys() {
    let [source, target] = sites();
    mirror_each(&source, &target, &["--once", "--promote"]);
    source.run(&format!("mirror ada/ --once --to {}", target.endpoint())).text();
    mirror(&source, &target, "--promote").fails_with("promote that one");
}

#[test]
fn what_recover_takes_from_the_source_stays_at_the_target() {
    let (source, [target]) = (Cluster::start("--set repair.after=1s"), sites());
    source.run("rule set kept --history").text();
    source.run("rule set new --expire 1s").text();
    put(&source, "a b deleted", "first");
    mirror(&source, &target, "--once").text();
    let _survivor = lose_writes(&source, || {
        let second = through_second_node(&source);
        until("the rule is changed", || source.run(&format!("rule set new --expire 9d {second}")).ok);
        ["a", "deleted", "kept", "kept", "new"]
            .iter()
            .for_each(|key| _ = source.pipe(b"lost", &format!("put {key} {second}")).text());
        mirror(&source, &target, &format!("--once {second}")).text();
    });
    let before = (everything(&target), rules(&target));
    assert_eq!(values(&source, ["a", "new"]), ["first", "-"]);
    put(&source, "a", "later");
    remove(&source, "deleted");
    source.run("rule confirm").text();
    let _running = Running::start(&source, &target, "mirror.log");
    until("it says so", || last_report(&source, "mirror.log")["diverged"] == "source_lost_writes");
    mirror(&source, &target, "--once").fails_with("`recover`");
    assert_eq!(target.run("status --json").json()["mirrors"][""]["has_diverged"], true);
    assert!(target.node(1).get("/metrics/cluster").text().contains("oncekv_mirror_conflicts{prefix=\"\"} 1"));
    assert_eq!(losses(&source, &target, ""), ["value a", "value deleted", "value kept", "version kept", "value new"]);
    assert!((everything(&target), rules(&target)) == before);
    target.run("backup '' last-copies.tar").text();
    overwrite(&source, &target);
    put(&source, "b", "after");
    until("the mirror that has waited goes on", || values(&target, ["b"]) == ["after"]);
}

#[test]
fn last_copies_outlast_an_expiry_and_a_restore_at_a_recovered_source() {
    let (source, [target]) = (Cluster::start("--set repair.after=1s"), sites());
    assert!(source.node(1).send("PUT", &kv("upload"), &[("Oncekv-Expires", "20s")], b"provisional").status < 300);
    mirror(&source, &target, "--once").text();
    let _survivor = lose_writes(&source, || {
        let second = through_second_node(&source);
        let save = |key, text: &str| source.pipe(text.as_bytes(), &format!("put {key} {second}")).ok;
        until("they are saved", || save("upload", "for good") && save("doc", "monday"));
        source.run(&format!("backup '' monday.tar {second}")).text();
        assert!(save("doc", "tuesday"));
        mirror(&source, &target, &format!("--once {second}")).text();
    });
    let _running = Running::start(&source, &target, "mirror.log");
    until("the first value has expired", || values(&source, ["upload"]) == ["-"]);
    source.run("restore monday.tar --prefix doc").text();
    mirror(&source, &target, "--once").fails_with("`recover`");
    assert_eq!(values(&target, ["doc", "upload"]), ["tuesday", "for good"]);
    assert_eq!(losses(&source, &target, ""), ["value doc", "value upload"]);
}

#[test]
fn a_part_stages_nothing_from_a_recovered_source_of_which_no_round_gets_a_cut() {
    let (source, [target]) = (Cluster::start("--set repair.after=1s"), sites());
    let _survivor = lose_writes(&source, || {
        let second = through_second_node(&source);
        until("it is saved", || source.pipe(b"lost", &format!("put a {second}")).ok);
        mirror(&source, &target, &format!("--once {second}")).text();
    });
    put(&source, "a", "later");
    let relay = Relay::to(source.port);
    at_each(&relay, "GET /v1/copy/seals", |_| Verdict::Answer(200, "no record".into()));
    let mut command = source.command(&line(&target, &format!("--endpoint {}", relay.url)));
    let [out, err] = ["mirror.log", "mirror.err"].map(|name| File::create(source.path(name)).unwrap());
    let _running = Running(command.stdout(out).stderr(err).spawn().unwrap());
    until("it has had a few rounds", || source.read("mirror.log").lines().count() > 3);
    assert_eq!(last_report(&source, "mirror.log")["diverged"], Value::Null, "a round has had a cut");
    mirror(&source, &target, "--install-now").text();
    assert_eq!(values(&target, ["a"]), ["lost"]);
}

#[test]
fn after_a_recover_that_took_nothing_overwrite_needs_no_more_consent() {
    let (source, [target]) = (Cluster::start("--set repair.after=1s"), sites());
    put(&source, "a", "first");
    mirror(&source, &target, "--once").text();
    let _survivor = lose_writes(&source, || {});
    put(&source, "b", "after");
    assert_eq!(mirror(&source, &target, "--once --overwrite").json()["sent_bytes"], "after".len());
    assert_equal(&source, &target);
}

#[test]
fn the_versions_that_a_rollback_of_the_source_has_undone_stay_at_the_target() {
    let [mut source, target] = sites();
    source.run("rule set --all --history").text();
    save_each(&source, &target, "a", &["1"]);
    let [folder, copy] = ["data/n1", "copy"].map(|name| source.path(name));
    source.stop();
    assert!(std::process::Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
    source.try_start("").unwrap();
    let _running = Running::start(&source, &target, "mirror.log");
    for text in ["2", "3"] {
        put(&source, "a", text);
        until("it is copied", || values(&target, ["a"]) == [text]);
    }
    source.stop();
    fs::remove_file(oncekv_host::witness_path(&folder).unwrap()).unwrap();
    fs::remove_dir_all(&folder).and_then(|()| fs::rename(&copy, &folder)).unwrap();
    source.try_start("").unwrap();
    mirror(&source, &target, "--once").fails_with("older disks");
    assert_eq!(history(&target.node(1), ""), ["a=3", "a=2", "a=1"]);
}
