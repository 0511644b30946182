//! A standby or a mirror that says that all is well has what its source has, and has destroyed no last copy.

use crate::{
    backup_changes::{put, remove},
    harness::{Cluster, until},
    mirror::{Running, lose_writes, mirror, values},
    relay::{Relay, Verdict},
    restored_histories::{back_up, sites},
};

#[test]
fn a_standby_takes_no_sibling_of_a_backup_whose_restore_has_failed() {
    let [source, standby] = sites();
    standby.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    put(&source, "a b", "1");
    put(&standby, "b", "own");
    let tuesday = back_up(&source, "2.tar --since 1.tar");
    standby.run(&format!("restore {tuesday}")).fails_with("1 key had a value");
    remove(&standby, "b");
    remove(&source, "a");
    standby.run(&format!("restore {}", back_up(&source, "3.tar --since 1.tar"))).fails_with("never finished");
    standby.run(&format!("restore {tuesday} {}", back_up(&source, "4.tar --since 2.tar"))).text();
    assert_eq!(values(&standby, ["a", "b"]), ["-", "1"]);
}

#[test]
fn a_standby_whose_rule_was_lengthened_too_late_asks_for_the_whole_chain() {
    let [source, standby] = sites();
    source.run("rule set trash/ --expire 30d").text();
    put(&source, "trash/a", "1");
    let monday = back_up(&source, "1.tar");
    standby.run(&format!("restore {monday}")).text();
    // A source with so short a rule could expire the key before that was lengthened.
    standby.run("rule set trash/ --expire 1s").text();
    until("it has expired", || values(&standby, ["trash/a"]) == ["-"]);
    let tuesday = back_up(&source, "2.tar --since 1.tar");
    standby.run(&format!("restore {tuesday}")).fails_with("may delete what the backup keeps");
    standby.run("rule set trash/ --expire 30d").text();
    for _also_when_run_again in 0..2 {
        standby.run(&format!("restore {tuesday}")).fails_with("restore the whole chain");
    }
    standby.run(&format!("restore {monday} {tuesday}")).text();
    standby.run(&format!("restore {}", back_up(&source, "3.tar --since 2.tar"))).text();
    assert_eq!(values(&standby, ["trash/a"]), ["1"]);
}

#[test]
fn a_standby_that_has_been_through_recover_asks_for_the_whole_chain() {
    let ([source], standby) = (sites(), Cluster::start("--set repair.after=1s"));
    let monday = back_up(&source, "1.tar");
    standby.run(&format!("restore {monday}")).text();
    let (_survivor, tuesday) = (lose_writes(&standby, || {}), back_up(&source, "2.tar --since 1.tar"));
    standby.run(&format!("restore {tuesday}")).fails_with("restore the whole chain");
    standby.run(&format!("restore {monday} {tuesday}")).text();
}

#[test]
fn a_key_that_only_the_target_has_expired_holds_the_lag_up_and_is_copied_again_once_it_can_stay() {
    let [source, target] = sites();
    source.run("rule set trash/ --expire 30d").text();
    put(&source, "trash/a", "1");
    let _running = Running::start(&source, &target, "mirror.log");
    until("it has arrived", || values(&target, ["trash/a"]) == ["1"]);
    // As if the source's longer rule had yet to arrive.
    target.run("rule set trash/ --expire 1s").text();
    until("it has expired", || values(&target, ["trash/a"]) == ["-"]);
    until("the lag shows it", || mirror(&source, &target, "--status").json()["lag_seconds"].as_f64() > Some(3.0));
    target.run("rule set trash/ --expire 30d").text();
    mirror(&source, &target, "--once").text();
    assert_eq!(values(&target, ["trash/a"]), ["1"]);
}

#[test]
fn after_recover_neither_an_older_value_nor_a_delete_at_the_source_takes_a_last_copy() {
    let (source, [target]) = (Cluster::start("--set repair.after=1s"), sites());
    put(&source, "deleted equal restored", "first");
    let monday = back_up(&source, "1.tar");
    let _survivor = lose_writes(&source, || {
        let second = format!("--endpoint http://127.0.0.1:{}", source.node(2).port);
        ["deleted", "restored"].iter().for_each(|key| _ = source.pipe(b"lost", &format!("put {key} {second}")).text());
        mirror(&source, &target, &format!("--once {second}")).text();
    });
    mirror(&source, &target, "--once").fails_with("2 conflicting values");
    source.run(&format!("restore {monday} --prefix restored --overwrite")).text();
    remove(&source, "deleted equal");
    let ran = mirror(&source, &target, "--once");
    assert_eq!(values(&target, ["deleted", "equal", "restored"]), ["lost", "-", "lost"]);
    ran.fails_with("2 conflicting values");
}

#[test]
fn resume_undoes_no_promotion_that_comes_after_it_was_first_given() {
    let ((relay, source), [target]) = (Relay::with_cluster(), sites());
    mirror(&source, &target, "--once").text();
    let start = |options| {
        let line = format!("mirror '' --to {} --resume --overwrite {options}", target.endpoint());
        Running(source.command(&line).spawn().unwrap())
    };
    let is_mirrored = || mirror(&source, &target, "--status").ok;
    let stays_promoted = |mut process: Running| {
        until("it has ended or resumed", || process.0.try_wait().unwrap().is_some() || is_mirrored());
        assert!(!is_mirrored());
    };
    let mut promote = source.command(&format!("mirror '' --to {} --promote", target.endpoint()));
    crate::mirror::before_next(&relay, "GET /v1/mirror", move || promote.output().map(|_| Verdict::Pass).unwrap());
    let mut late = start("--once");
    assert!(!late.0.wait().unwrap().success() && !is_mirrored());

    let first = start("");
    until("it has resumed", is_mirrored);
    mirror(&source, &target, "--promote").text();
    stays_promoted(first);
    stays_promoted(start(""));
}

#[test]
fn a_prefix_is_not_promoted_while_another_mirror_writes_its_keys() {
    let [source, target] = sites();
    ["--once", "--promote"].iter().for_each(|option| _ = mirror(&source, &target, option).text());
    source.run(&format!("mirror ada/ --once --to {}", target.endpoint())).text();
    mirror(&source, &target, "--promote").fails_with("promote that one");
}

#[test]
fn the_sites_switch_back_after_the_first_was_rebuilt() {
    let [east, west, rebuilt] = sites();
    east.run("rule set --all --history").text();
    put(&east, "a", "0");
    ["--once", "--promote"].iter().for_each(|option| _ = mirror(&east, &west, option).text());
    put(&west, "a", "1");
    ["--once", "--promote"].iter().for_each(|option| _ = mirror(&west, &rebuilt, option).text());
    put(&rebuilt, "a", "2");
    mirror(&rebuilt, &west, "--once").text();
    mirror(&rebuilt, &west, "--once --overwrite").text();
    assert_eq!(crate::versions::history(&west.node(1), ""), ["a=2", "a=1", "a=0"]);
}

#[test]
fn a_mistake_that_recover_revives_does_not_replace_the_restored_value_at_the_target() {
    let (source, [target]) = (Cluster::start("--set repair.after=1s"), sites());
    put(&source, "a", "good");
    back_up(&source, "1.tar");
    put(&source, "a", "mistake");
    let _survivor = lose_writes(&source, || {
        let second = format!("--endpoint http://127.0.0.1:{}", source.node(2).port);
        until("it is restored", || source.run(&format!("restore 1.tar --overwrite {second}")).ok);
        mirror(&source, &target, &format!("--once {second}")).text();
    });
    mirror(&source, &target, "--once").fails_with("1 conflicting value");
    assert_eq!(values(&target, ["a"]), ["good"]);
}

#[test]
fn a_full_target_gets_the_deletes_that_make_room() {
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
    until("the sites are equal", || source.run("ls").text() == target.run("ls").text());
}

#[test]
fn a_standby_s_restore_fails_while_it_has_an_access_key_that_its_source_has_revoked() {
    let secrets = Cluster::unstarted();
    secrets.run("secrets . localhost").text();
    let admin = secrets.path("admin.key").display().to_string();
    let [source, standby] = [(); 2].map(|()| Cluster::start(&format!("--nodes 1 --set auth.admin_key={admin}")));
    let run = |site: &Cluster, line: &str| site.run(&format!("{line} --token-file {admin}"));
    let restore = |backup: &str| format!("restore {}", back_up(&source, &format!("{backup} --token-file {admin}")));
    let create = |name| run(&source, &format!("key create {name} --role read-only --json")).json();
    let (keys, mut chain) = (["changes", "chain", "full", "old-note", "last"].map(create), restore("0.tar"));
    run(&standby, &chain).text();
    for (day, key) in (1..).zip(keys) {
        let ((id, _), name) = (key["token"].as_str().unwrap().split_once('.').unwrap(), &key["key"]["name"]);
        run(&source, &format!("key revoke {id}")).text();
        let since = if name == "full" { String::new() } else { format!("--since {}.tar", day - 1) };
        let alone = restore(&format!("{day}.tar {since}"));
        chain += alone.trim_start_matches("restore");
        if name == "old-note" {
            let bearer = format!("Bearer {}", secrets.read("admin.key").trim());
            let send = |method, body: &[u8]| {
                standby.node(1).send(method, "/v1/last-restore", &[("Authorization", &bearer)], body)
            };
            let note = send("GET", b"").json();
            let of_release_5 = serde_json::json!({ "backup": note["backup"], "from": note["from"] });
            assert_eq!(send("PUT", of_release_5.to_string().as_bytes()).status, 204);
        }
        run(&standby, if name == "chain" { &chain } else { &alone }).fails_with(id);
        run(&standby, &alone).fails_with(id);
        run(&standby, &format!("key revoke {id}")).text();
        run(&standby, &alone).text();
    }
    create("live");
    run(&standby, &format!("{} --access-keys add", restore("live.tar"))).text();
    let [stranger] = sites();
    run(&standby, &format!("restore {}", back_up(&stranger, "1.tar"))).text();
}
