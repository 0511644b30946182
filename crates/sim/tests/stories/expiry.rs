//! Values that expire, and how rules reach the leaders. The record of the load leaves these keys out, as nobody asks for their deletes.

mod outages;

use crate::{in_format_6, members, put_ahead_and_upgrade, tell, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Shape, ms, secs};
use oncekv_types::{
    BucketRules, Change, EXPIRES, Expire, History, Key, Lifecycle, PrefixRules, Rule, Scan, ScanEntry, Span,
    Versioning, expiry_in,
};

const DAY_MS: i64 = 86_400_000;

fn today_unix_ms(cluster: &mut Cluster) -> u64 {
    let node = cluster.any_node();
    version(cluster.put(node, "clock", 10));
    let Ok(Response::Found { item, .. }) = cluster.get(node, "clock") else { panic!("it has just been put") };
    item.modified_unix_ms
}

fn put_until(cluster: &mut Cluster, key: &str, unix_ms: u64) {
    put_expiring(cluster, key, unix_ms.to_string());
}

pub fn put_expiring(cluster: &mut Cluster, key: &str, expiry: String) {
    let mut write = cluster.write(key, Some(3000));
    if let Change::Put { attributes, .. } = &mut write.change {
        attributes.insert(EXPIRES.into(), expiry);
    }
    version(cluster.call(0, Request::Write(write)));
}

fn left(cluster: &mut Cluster) -> Vec<String> {
    let entries = cluster.eventually("no scan", |cluster| {
        let node = cluster.any_node();
        cluster.scan_all(node)
    });
    entries.iter().filter_map(|entry| entry.key().name().strip_prefix("front-").map(String::from)).collect()
}

fn expiring(after_s: u32, since_unix_ms: u64) -> PrefixRules {
    PrefixRules {
        rule: Some(Rule { history: None, expire: Some(Expire::new(after_s, since_unix_ms)) }),
        ..PrefixRules::default()
    }
}

#[test]
fn more_values_than_a_leader_remembers_each_go_in_their_time_across_splits_and_a_failover() {
    let mut shape = Shape::default();
    (shape.settings.range_max_bytes, shape.settings.step_keys) = (64 << 10, 2);
    tell(shape, |cluster| {
        let (began_unix_ms, began) = (today_unix_ms(cluster), cluster.now);
        let due_s = |number: u64| 60 + number * 37 % 200;
        for number in 100..300 {
            put_until(cluster, &format!("front-{number}"), began_unix_ms + 1000 * due_s(number));
        }
        cluster.sleep(secs(20));
        assert!(cluster.routes(0).len() > 3);
        let leader = members(cluster, "front-150")[0];
        cluster.after(secs(100), move |cluster| cluster.kill(leader));
        while cluster.now - began < secs(290) {
            let (before, left, after) = (cluster.now - began, left(cluster), cluster.now - began);
            for number in 100..300 {
                let (is_left, due) = (left.contains(&number.to_string()), secs(due_s(number)));
                assert!(if is_left { before < due + secs(15) } else { after >= due }, "{number} at {after:?}");
            }
            cluster.sleep(secs(5));
        }
    });
}

#[test]
fn a_value_that_replaces_one_at_the_last_moment_stays() {
    tell(Shape::default(), |cluster| {
        let due_unix_ms = today_unix_ms(cluster) + 5000;
        (0..40).for_each(|number| put_until(cluster, &format!("front-{number}"), due_unix_ms));
        cluster.sleep(secs(6));
        for number in 0..40 {
            version(cluster.put(1, &format!("front-{number}"), 100));
            cluster.sleep(secs(1) / 10);
        }
        cluster.sleep(secs(20));
        assert_eq!(left(cluster).len(), 40);
    });
}

#[test]
fn a_leader_whose_clock_is_a_year_ahead_expires_nothing_early_even_after_a_restart() {
    tell(Shape::default(), |cluster| {
        let today = today_unix_ms(cluster);
        put_until(cluster, "front-later", today + DAY_MS as u64);
        for node in cluster.nodes() {
            cluster.nodes().for_each(|node| cluster.kill(node));
            cluster
                .nodes()
                .for_each(|other| cluster.machines[other].wall_skew_ms = 365 * DAY_MS * i64::from(other == node));
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.sleep(secs(30));
            assert_eq!(left(cluster), ["later"]);
        }
    });
}

#[test]
fn when_all_clocks_leap_ahead_and_are_set_right_nothing_has_expired_early() {
    tell(Shape::default(), |cluster| {
        let today = today_unix_ms(cluster);
        put_until(cluster, "front-later", today + DAY_MS as u64);
        cluster.sleep(secs(3));
        for skew_ms in [2 * DAY_MS, 0] {
            cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = skew_ms);
            cluster.sleep(secs(120));
            assert_eq!(left(cluster), ["later"]);
        }
    });
}

#[test]
fn a_rule_spares_earlier_values_and_those_with_their_own_expiry_and_all_once_it_is_removed() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "front-a/earlier", 100));
        cluster.sleep(ms(1));
        let since = today_unix_ms(cluster);
        let rules = [("front-a/", expiring(20, since)), ("front-b/", expiring(20, since))];
        cluster.set_rules(&rules);
        for key in ["a/later", "a/saved", "b/later", "c"] {
            version(cluster.put(0, &format!("front-{key}"), 100));
        }
        put_until(cluster, "front-a/own", since + DAY_MS as u64);
        cluster.sleep(secs(15));
        version(cluster.put(0, "front-a/saved", 100));
        cluster.set_rules(&rules[..1]);
        cluster.sleep(secs(15));
        assert_eq!(left(cluster), ["a/earlier", "a/own", "a/saved", "b/later", "c"]);
        cluster.sleep(secs(15));
        assert_eq!(left(cluster), ["a/earlier", "a/own", "b/later", "c"]);
    });
}

#[test]
fn a_lifecycle_expires_objects_of_any_date_but_only_by_its_enabled_rules() {
    tell(Shape::default(), |cluster| {
        for key in ["logs/a", "other", "tmp/a"] {
            version(cluster.put(0, &format!("front-b/{key}"), 100));
        }
        let rule = |prefix: &str, is_enabled| Lifecycle {
            prefix: prefix.into(),
            is_enabled,
            expire_unix_ms: Some(0),
            ..Lifecycle::default()
        };
        let in_a_day = Lifecycle { is_enabled: true, expire_days: Some(1), ..Lifecycle::default() };
        let lifecycle = vec![rule("logs/", false), rule("tmp/", true), in_a_day];
        let bucket = Some(BucketRules { lifecycle, ..BucketRules::default() });
        cluster.set_rules(&[("front-b/", PrefixRules { bucket, ..PrefixRules::default() })]);
        cluster.sleep(secs(10));
        assert_eq!(left(cluster), ["b/logs/a", "b/other"]);
    });
}

#[test]
fn a_bucket_that_is_made_again_at_once_meets_no_old_lifecycle() {
    tell(Shape::default(), |cluster| cluster.remake_buckets_beside(|cluster| cluster.sleep(secs(60))));
}

#[test]
fn the_first_write_after_a_restart_waits_until_its_leader_has_read_the_rules() {
    tell(Shape::default(), |cluster| {
        let rule = Some(Rule { history: Some(History { every_s: None, for_s: Some(10) }), expire: None });
        cluster.set_rules(&[("front-", PrefixRules { rule, ..PrefixRules::default() })]);
        let first = version(cluster.put(0, "front-a", 100));
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        version(cluster.put(0, "front-a", 100));
        let kept = cluster.scan_versions(0, Key::user("front-a").unwrap().history()).unwrap();
        assert_eq!(Vec::from_iter(kept.iter().map(|it| it.1.version)), [first]);
        cluster.sleep(secs(20));
    });
}

#[test]
fn nothing_expires_early_for_having_been_written_while_one_of_two_clocks_was_slow() {
    tell(Shape::default(), |cluster| {
        let share = cluster.set_rules(&[("front-rule", expiring(3600, 0))]);
        for slow in [Some(0), Some(1), None] {
            cluster.nodes().for_each(|node| cluster.kill(node));
            (0..if slow.is_some() { 2 } else { 3 }).for_each(|node| cluster.start(node));
            cluster.sleep(secs(10));
            slow.into_iter().for_each(|node: usize| cluster.machines[node].wall_skew_ms = -DAY_MS);
            cluster.sleep(secs(2));
            cluster.nodes().for_each(|node| _ = cluster.call(node, share.clone()));
            put_expiring(cluster, &format!("front-own {slow:?}"), expiry_in(3600));
            version(cluster.put(0, &format!("front-rule {slow:?}"), 100));
            cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 0);
            cluster.sleep(secs(2));
        }
        cluster.sleep(secs(10));
        assert_eq!(left(cluster).len(), 6);
    });
}

#[test]
fn a_leader_that_knows_only_its_own_clock_and_a_fast_one_dates_nothing_that_expires() {
    tell(Shape::default(), |cluster| {
        let share = cluster.set_rules(&[("front-rule", expiring(20, 0))]);
        cluster.sleep(secs(5));
        cluster.nodes().for_each(|node| cluster.kill(node));
        (0..2).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10));
        cluster.machines[1].wall_skew_ms = DAY_MS;
        cluster.sleep(secs(2));
        (0..2).for_each(|node| _ = cluster.call(node, share.clone()));
        crate::time_to_write(cluster, 0, "front-plain");
        let mut own = cluster.write("front-own", Some(100));
        if let Change::Put { attributes, .. } = &mut own.change {
            attributes.insert(EXPIRES.into(), expiry_in(20));
        }
        assert_eq!(cluster.call(0, Request::Write(own)), Err(oncekv_types::Error::Unavailable));
        assert_eq!(cluster.put(0, "front-rule", 100), Err(oncekv_types::Error::Unavailable));
        for node in 0..2 {
            let [earliest_ms, latest_ms] = cluster.outlook(node).clock_doubt_ms.unwrap();
            assert!(latest_ms - earliest_ms > DAY_MS / 2, "its front ends would go by a guess");
        }

        cluster.start(2);
        cluster.sleep(secs(10));
        cluster.nodes().for_each(|node| _ = cluster.call(node, share.clone()));
        put_expiring(cluster, "front-own", expiry_in(20));
        version(cluster.put(0, "front-rule", 100));
        cluster.sleep(secs(120));
        assert_eq!(left(cluster), ["plain"]);
    });
}

#[test]
fn a_cluster_whose_clocks_are_tied_is_not_healthy_and_says_why() {
    tell(Shape { nodes: 4, founders: 4, ..Shape::default() }, |cluster| {
        (0..2).for_each(|node| cluster.machines[node].wall_skew_ms = 120_000);
        cluster.sleep(secs(10));
        let status = cluster.status(0).unwrap();
        assert_eq!(Vec::from_iter(status.reasons()), [oncekv_service::Reason::DisputedClocks]);
        cluster.machines[0].wall_skew_ms = 0;
        cluster.wait_until_healthy();
    });
}

#[test]
fn a_lifecycle_erases_old_versions_but_the_newest_and_then_a_marker_that_is_left_alone() {
    tell(Shape::default(), |cluster| {
        let rule = |prefix: &str, newer_noncurrent| Lifecycle {
            prefix: prefix.into(),
            is_enabled: true,
            noncurrent_days: Some(1),
            newer_noncurrent,
            expires_lone_markers: Some(true),
            ..Lifecycle::default()
        };
        let (lifecycle, versioning) = (vec![rule("all", None), rule("but", Some(2))], Some(Versioning::Enabled));
        let bucket = Some(BucketRules { lifecycle, versioning, ..BucketRules::default() });
        let share = cluster.set_rules(&[("front-b/", PrefixRules { bucket, ..PrefixRules::default() })]);
        let keys = ["all", "but", "none"].map(|name| format!("front-b/{name}"));
        for key in &keys {
            (101..105).for_each(|size_bytes| _ = version(cluster.put(0, key, size_bytes)));
            cluster.delete(0, key).unwrap();
        }
        let sizes = |cluster: &mut Cluster, key: &str| {
            let scan = Scan::of_versions(Key::user(key).unwrap().with_history());
            let listed = cluster.call(0, Request::List { scan, entries: 100, room_bytes: None });
            let Ok(Response::Page(page)) = listed else { panic!("{listed:?}") };
            let size = |entry| if let ScanEntry::Item { item, .. } = entry { Some(item.size_bytes()) } else { None };
            Vec::from_iter(page.entries.into_iter().filter_map(size))
        };
        cluster.sleep(secs(10));
        assert!(keys.iter().all(|key| sizes(cluster, key) == [0, 104, 103, 102, 101]));

        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 2 * DAY_MS);
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        cluster.nodes().for_each(|node| _ = cluster.call(node, share.clone()));
        cluster.sleep(secs(5));
        accept_clocks(cluster);
        cluster.sleep(secs(10));
        assert_eq!(keys.map(|key| sizes(cluster, &key)), [&[][..], &[0, 104, 103], &[0, 104, 103, 102, 101]]);

        let rule = Some(Rule { history: Some(History { every_s: None, for_s: Some(1) }), expire: None });
        cluster.set_rules(&[("front-", PrefixRules { rule, ..PrefixRules::default() })]);
        cluster.sleep(secs(10));
        assert_eq!(cluster.scan_versions(0, Span::prefix(Key::user("front-").unwrap())), Ok(Vec::new()));
    });
}

#[test]
fn writes_go_on_when_ranges_have_noted_a_change_that_the_system_range_has_lost() {
    tell(Shape::default(), |cluster| {
        cluster.note_rules(1);
        version(cluster.put(0, "a", 100));
        cluster.set_rules(&[("front-", expiring(20, 0))]);
        cluster.note_rules(u64::MAX);
        version(cluster.put(0, "a", 100));
    });
}

/// Only the range's log tells its leader of the change.
fn lengthen_rule(cluster: &mut Cluster, via: usize) {
    let serial = cluster.store_rules(via, &[("front-", expiring(86_400, 0))]).serial;
    let note = Request::NoteRules { span: Span::prefix(Key::user("front-").unwrap()), serial };
    cluster.eventually("no note", |cluster| cluster.call(via, note.clone()).map_err(|error| error.to_string()));
}

#[test]
fn no_key_expires_by_a_rule_once_a_longer_one_has_been_answered() {
    let mut shape = Shape::default();
    shape.settings.step_keys = 2;
    tell(shape, |cluster| {
        cluster.set_rules(&[("front-", expiring(3600, 0))]);
        let keys = Vec::from_iter((0..100).map(|number| Key::user(&format!("front-{number}")).unwrap()));
        keys.iter().for_each(|key| _ = version(cluster.put(0, &key.name(), 10)));
        cluster.script.orders = Some(Vec::new());
        cluster.sleep(secs(10));
        let leader = members(cluster, "front-")[0];
        let gone = |cluster: &Cluster| keys.iter().filter_map(|key| cluster.deleted_by(leader, key)).count();
        cluster.pairs().into_iter().for_each(|(from, to)| cluster.conditions(from, to).delay = ms(30)..ms(40));
        cluster.set_rules(&[("front-", expiring(1, 0))]);
        assert!(cluster.run_until(secs(10), |cluster| gone(cluster) > 0));
        lengthen_rule(cluster, leader);
        let at_answer = gone(cluster);
        cluster.sleep(secs(10));
        assert!(at_answer < keys.len());
        assert_eq!(gone(cluster), at_answer);
    });
}

#[test]
fn a_deposed_leader_that_wakes_with_a_shorter_rule_expires_nothing() {
    tell(Shape::default(), |cluster| {
        cluster.set_rules(&[("front-", expiring(4, 0))]);
        (0..5).for_each(|number| _ = version(cluster.put(0, &format!("front-{number}"), 10)));
        cluster.sleep(secs(2));
        let [leader, other, _] = members(cluster, "front-");
        cluster.isolate(leader, oncekv_sim::Cut::Hold);
        cluster.pause(leader, secs(8), false);
        cluster.after(ms(8200), Cluster::heal_network);
        cluster.sleep(secs(2));
        lengthen_rule(cluster, other);
        cluster.sleep(secs(20));
        assert_eq!(left(cluster).len(), 5);
    });
}

fn set_clocks(cluster: &mut Cluster, skew_ms: i64) {
    cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = skew_ms);
}

fn accept_clocks(cluster: &mut Cluster) {
    let node = cluster.any_node();
    cluster.eventually("no time", |cluster| cluster.call(node, Request::AcceptLeap).map_err(|it| it.to_string()));
}

fn restart(cluster: &mut Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.kill(node));
    nodes.iter().for_each(|&node| cluster.start(node));
    cluster.sleep(secs(10));
}

#[test]
fn a_leap_of_all_clocks_expires_nothing_across_restarts_until_an_admin_accepts_it() {
    for skew_ms in [3_000_000, 365 * DAY_MS] {
        tell(Shape::default(), |cluster| {
            put_expiring(cluster, "front-later", expiry_in(1800));
            put_expiring(cluster, "front-soon", expiry_in(10));
            cluster.sleep(secs(3));
            set_clocks(cluster, skew_ms);
            cluster.sleep(secs(20));
            assert_eq!(left(cluster), ["later"]);
            cluster.join();
            [&[0][..], &[1], &[2], &[0, 1, 2, 3]].iter().for_each(|nodes| restart(cluster, nodes));
            assert_eq!(left(cluster), ["later"]);
            assert!(cluster.nodes().any(|node| cluster.metrics(node).expiry_lag_seconds > Some(2900)));
            accept_clocks(cluster);
            cluster.sleep(secs(10));
            assert_eq!(left(cluster), [""; 0]);
        });
    }
}

#[test]
fn nodes_that_all_start_a_year_later_expire_nothing() {
    tell(Shape::default(), |cluster| {
        put_expiring(cluster, "front-later", expiry_in(1800));
        cluster.sleep(secs(60));
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        set_clocks(cluster, 365 * DAY_MS);
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(30));
        assert_eq!(left(cluster), ["later"]);
    });
}

#[test]
fn a_key_that_was_put_while_all_clocks_were_slow_lives_for_its_whole_time() {
    tell(Shape::default(), |cluster| {
        set_clocks(cluster, -3_000_000);
        cluster.sleep(secs(5));
        put_expiring(cluster, "front-a", expiry_in(40));
        set_clocks(cluster, 0);
        cluster.sleep(secs(35));
        assert_eq!(left(cluster), ["a"]);
        cluster.sleep(secs(20));
        assert_eq!(left(cluster), [""; 0]);
    });
}

#[test]
fn a_key_that_was_put_while_all_clocks_were_slow_for_a_moment_lives_for_its_whole_time() {
    tell(Shape::default(), |cluster| {
        cluster.sleep(secs(3));
        set_clocks(cluster, -3_000_000);
        cluster.sleep(ms(700));
        put_expiring(cluster, "front-a", expiry_in(40));
        set_clocks(cluster, 0);
        cluster.sleep(secs(35));
        assert_eq!(left(cluster), ["a"]);
    });
}

#[test]
fn a_node_that_was_cut_off_while_all_clocks_were_slow_brings_back_no_later_time() {
    tell(Shape::default(), |cluster| {
        cluster.sleep(secs(3));
        cluster.isolate(2, oncekv_sim::Cut::Drop);
        cluster.sleep(secs(11));
        restart(cluster, &[0, 1]);
        set_clocks(cluster, -7_200_000);
        cluster.sleep(secs(5));
        put_expiring(cluster, "front-a", expiry_in(3600));
        set_clocks(cluster, 0);
        cluster.sleep(secs(5));
        cluster.heal_network();
        cluster.sleep(secs(15));
        assert_eq!(left(cluster), ["a"]);
    });
}

#[test]
fn a_node_that_starts_first_with_a_slow_clock_delays_no_expiry() {
    tell(Shape::default(), |cluster| {
        for slow in 0..3 {
            cluster.nodes().for_each(|node| cluster.kill(node));
            set_clocks(cluster, 0);
            cluster.machines[slow].wall_skew_ms = -7_200_000;
            for node in slow..slow + 3 {
                cluster.start(node % 3);
                cluster.sleep(secs(3));
            }
            cluster.wait_until_healthy();
            cluster.script.orders = Some(Vec::new());
            // Placement would give away the second range that its own node leads, whatever the script says.
            if crate::members_of(cluster, &Span::all().start)[0] == slow {
                cluster.pause(slow, secs(2), false);
                cluster.sleep(secs(3));
            }
            crate::elect(cluster, "clock", slow);
            cluster.sleep(secs(2));
            assert_eq!(members(cluster, "front-a")[0], slow);
            put_expiring(cluster, "front-a", expiry_in(1));
            cluster.sleep(secs(15));
            assert_eq!((left(cluster), members(cluster, "front-a")[0]), (Vec::new(), slow));
            cluster.script.orders = None;
        }
    });
}

#[test]
fn a_leader_whose_clock_alone_is_fast_dates_no_write_ahead() {
    tell(Shape::default(), |cluster| {
        let (before_unix_ms, leader) = (today_unix_ms(cluster), members(cluster, "clock")[0]);
        cluster.machines[leader].wall_skew_ms = 50_000;
        cluster.sleep(secs(2));
        assert!(today_unix_ms(cluster) < before_unix_ms + 5000);
    });
}

#[test]
fn one_fast_clock_erases_no_tombstone_early() {
    let mut shape = Shape::default();
    shape.settings.keep_changes = secs(120);
    tell(shape, |cluster| {
        version(cluster.put(0, "a", 10));
        cluster.delete(0, "a").unwrap();
        let horizon = |cluster: &Cluster| cluster.deleted_by(0, &Key::user("never").unwrap());
        let before = horizon(cluster);
        cluster.kill(2);
        for skew_ms in [3_600_000, 0] {
            cluster.kill(1);
            cluster.machines[1].wall_skew_ms = skew_ms;
            cluster.start(1);
            cluster.sleep(secs(10));
        }
        cluster.start(2);
        cluster.sleep(secs(40));
        assert_eq!(horizon(cluster), before);
    });
}

#[test]
fn under_random_faults_and_leaps_of_all_clocks_no_key_goes_early_or_stays_for_good() {
    tell(Shape::tiny(), |cluster| {
        let (began, lives_s) = (cluster.now, Vec::from_iter((1..40).map(|number| number * number * 2)));
        lives_s.iter().for_each(|&life_s| put_expiring(cluster, &format!("front-{life_s}"), expiry_in(life_s)));
        cluster.sleep(secs(60));
        for _ in 0..4 {
            let (delay, skew_ms) = (cluster.dice.spread(secs(1)..secs(30)), cluster.dice.pick(&[-DAY_MS, 0, DAY_MS]));
            cluster.after(delay, move |cluster| set_clocks(cluster, skew_ms));
        }
        oncekv_sim::Nemesis::default().rampage(cluster);
        cluster.set_load(None);
        cluster.sleep(secs(30));
        cluster.end_faults();
        set_clocks(cluster, 0);
        cluster.sleep(secs(15));
        accept_clocks(cluster);
        cluster.sleep(secs(10));
        let (before, left, after) = (cluster.now - began, left(cluster), cluster.now - began);
        for life_s in lives_s {
            let (is_left, life) = (left.contains(&life_s.to_string()), secs(life_s.into()));
            assert!(if is_left { before < life + secs(15) } else { after >= life }, "{life_s} at {after:?}");
        }
    });
}

#[test]
fn nodes_that_all_start_with_clocks_half_an_hour_fast_expire_nothing() {
    for stop in [Cluster::kill, Cluster::cut_power] {
        tell(Shape::default(), |cluster| {
            put_expiring(cluster, "front-later", expiry_in(1200));
            cluster.sleep(secs(60));
            cluster.nodes().for_each(|node| stop(cluster, node));
            set_clocks(cluster, 1_800_000);
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.sleep(secs(30));
            assert_eq!(left(cluster), ["later"], "it has expired early");
            assert!(cluster.metrics(0).expiry_lag_seconds >= Some(1790));
        });
    }
}

#[test]
fn an_outage_of_all_processes_delays_no_expiry_however_long_it_is() {
    tell(Shape::default(), |cluster| {
        put_expiring(cluster, "front-due", expiry_in(7000));
        put_expiring(cluster, "front-later", expiry_in(7400));
        cluster.sleep(secs(60));
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.sleep(secs(7200));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(30));
        assert_eq!((left(cluster), cluster.metrics(0).expiry_lag_seconds), (vec!["later".into()], None));
    });
}

#[test]
fn one_machine_that_reboots_while_all_nodes_are_stopped_delays_no_expiry() {
    tell(Shape::default(), |cluster| {
        put_expiring(cluster, "front-due", expiry_in(100));
        cluster.sleep(secs(10));
        for node in [2, 1, 0] {
            cluster.stop(node);
            cluster.sleep(secs(5));
        }
        cluster.cut_power(0);
        cluster.sleep(secs(200));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(30));
        assert_eq!(left(cluster), [""; 0]);
    });
}

/// It has been put with a date that is a minute ahead, and then been copied onto itself, and so still has that date.
fn inherit_a_date(cluster: &mut Cluster, pause_s: u64) {
    let date = std::time::UNIX_EPOCH + secs(today_unix_ms(cluster) / 1000 + 60);
    put_ahead_and_upgrade(cluster, "front-a", date);
    cluster.sleep(secs(pause_s));
    for batch in [r#"{"copy":"front-a","to":"front-b"}"#, r#"{"move":"front-b","to":"front-a"}"#] {
        assert_eq!(cluster.http(0, None, http::Request::post("/v1/batch"), batch).0, 200);
    }
}

#[test]
fn a_rule_counts_from_no_earlier_write_than_the_last_though_the_date_is_the_same() {
    tell(in_format_6(Shape::default()), |cluster| {
        cluster.set_rules(&[("front-", expiring(20, 0))]);
        cluster.start_servers();
        cluster.sleep(secs(5));
        inherit_a_date(cluster, 15);
        let Ok(Response::Found { item, .. }) = cluster.get(0, "front-a") else { panic!("it has just been moved") };
        assert!(!item.attributes.contains_key(oncekv_types::PUT_AT), "a restored copy would count from that");
        cluster.sleep(secs(15));
        assert_eq!(left(cluster), ["a"]);
        cluster.stop_servers();
    });
}

#[test]
fn a_rule_is_dated_after_all_earlier_values_for_the_sake_of_their_copies() {
    let leap_and_restart = |cluster: &mut Cluster| {
        set_clocks(cluster, DAY_MS);
        cluster.sleep(secs(2));
        version(cluster.put(0, "front-a", 10));
        set_clocks(cluster, 0);
        cluster.nodes().for_each(|node| cluster.stop(node));
        cluster.sleep(secs(5));
        restart(cluster, &[0, 1, 2]);
    };
    let leap_and_replace_all_disks = |cluster: &mut Cluster| {
        set_clocks(cluster, DAY_MS);
        cluster.sleep(secs(2));
        version(cluster.put(0, "front-a", 10));
        set_clocks(cluster, 0);
        for node in cluster.nodes() {
            cluster.swap_disk(node, None);
            cluster.start(node);
            cluster.sleep(secs(5));
            cluster.wait_until_healthy();
        }
    };
    let shapes = [Shape::default(), Shape::default(), in_format_6(Shape::default())];
    let ways = [leap_and_restart, leap_and_replace_all_disks, |cluster: &mut Cluster| inherit_a_date(cluster, 0)];
    for (shape, date_ahead) in shapes.into_iter().zip(ways) {
        tell(shape, |cluster| {
            cluster.start_servers();
            cluster.sleep(secs(5));
            date_ahead(cluster);
            assert_eq!(cluster.http(0, None, http::Request::put("/v1/rules/front-"), r#"{"expire":"1s"}"#).0, 200);
            assert_eq!(expiries_in_copies(cluster, "front-a"), [None; 2]);
            cluster.stop_servers();
        });
    }
}

/// In an exact copy, which goes by serials, and in a restore of an archive from before format 7, which goes by dates.
fn expiries_in_copies(cluster: &mut Cluster, key: &str) -> [Option<u64>; 2] {
    let saved: serde_json::Value = cluster.http(0, None, http::Request::get("/v1/registries"), "").1.parse().unwrap();
    let exact: std::collections::BTreeMap<String, oncekv_types::PrefixRules> =
        serde_json::from_value(saved["rules"].clone()).unwrap();
    let dated = exact.iter().map(|(prefix, rules)| (prefix.clone(), rules.clone().portable())).collect();
    let Ok(Response::Found { item, .. }) = cluster.get(0, key) else { panic!("{key} has gone") };
    [exact, dated].map(|rules| oncekv_types::Rules::from(rules).expiry_unix_ms(&Key::user(key).unwrap(), &item))
}

fn put_text(cluster: &mut Cluster, key: &str) {
    version(cluster.call(0, Request::Write(Cluster::write_of(key, Some(format!("the text of {key}").into())))));
}

fn set_a_rule_after_a_leap_has_dated(key: &str, other_keys: usize, then: impl Fn(&mut Cluster)) {
    tell(Shape::default(), |cluster| {
        (0..other_keys).for_each(|number| _ = version(cluster.put(0, &format!("front-{number}"), 10)));
        cluster.start_servers();
        cluster.sleep(secs(5));
        set_clocks(cluster, DAY_MS);
        cluster.sleep(secs(2));
        put_text(cluster, key);
        set_clocks(cluster, 0);
        cluster.sleep(secs(5));
        assert_eq!(cluster.http(0, None, http::Request::put("/v1/rules/front-"), r#"{"expire":"1h"}"#).0, 200);
        put_text(cluster, "front-later");
        assert!(expiries_in_copies(cluster, "front-later")[0].is_some(), "its exact copy never expires");
        assert_eq!(expiries_in_copies(cluster, key), [None; 2]);
        then(cluster);
        cluster.stop_servers();
    });
}

fn assert_expires_by_its_date(cluster: &mut Cluster) {
    assert!(expiries_in_copies(cluster, "front-later")[1].is_some(), "it never expires by its date");
}

#[test]
fn a_rule_holds_in_copies_though_a_leap_has_dated_a_key_of_another_prefix() {
    set_a_rule_after_a_leap_has_dated("other", 1100, assert_expires_by_its_date);
}

#[test]
fn a_rule_holds_in_copies_though_a_leap_has_dated_one_of_its_own_keys() {
    set_a_rule_after_a_leap_has_dated("front-earlier", 0, |_| {});
}

/// It stands in for the other cluster itself, once it has lost the rule and the values.
#[test]
fn a_rule_holds_among_another_cluster_s_rules_though_a_leap_has_dated_one_of_its_own_keys() {
    set_a_rule_after_a_leap_has_dated("front-earlier", 0, |cluster| {
        let mut send = |head, body: String| {
            let (status, text) = cluster.http(0, None, head, body.leak());
            assert!(status < 300, "{status} {text}");
            text
        };
        let registries = send(http::Request::get("/v1/registries"), String::new());
        let scan = send(http::Request::get("/v1/scan?prefix=front-&values=true&attributes=true"), String::new());
        send(http::Request::delete("/v1/rules/front-"), String::new());
        send(http::Request::put("/v1/rules/own-"), r#"{"expire":"1h"}"#.into());
        send(http::Request::put("/v1/registries"), format!(r#"{{"registries":{registries}}}"#));
        for record in scan.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok()) {
            let [Some(key), Some(modified), since] = ["key", "modified", "rule_since"].map(|it| record[it].as_str())
            else {
                continue;
            };
            let put = http::Request::put(format!("/v1/kv/{key}")).header("oncekv-restore", "true");
            let put = since.into_iter().fold(put, |put, since| put.header("oncekv-rule-since", since));
            send(put.header("oncekv-modified", modified), "restored".into());
        }
        send(http::Request::put("/v1/kv/front-new"), "new".into());
        let expires =
            ["front-earlier", "front-later", "front-new"].map(|key| expiries_in_copies(cluster, key)[0].is_some());
        assert_eq!(expires, [false, true, true]);
    });
}

/// A limit: see "A rule that a leap has dated, where only dates are known" in `journal/limits.md`.
#[test]
#[should_panic(expected = "it never expires by its date")]
fn a_rule_holds_for_an_archive_from_before_format_7_though_a_leap_has_dated_one_of_its_own_keys() {
    set_a_rule_after_a_leap_has_dated("front-earlier", 0, assert_expires_by_its_date);
}

#[test]
fn leaps_of_a_few_seconds_expire_nothing_early() {
    tell(Shape::default(), |cluster| {
        put_expiring(cluster, "front-a", expiry_in(200));
        for leaps in 1..=4 {
            set_clocks(cluster, 5000 * leaps);
            cluster.sleep(secs(48));
        }
        assert_eq!(left(cluster), ["a"]);
        cluster.sleep(secs(25));
        assert_eq!(left(cluster), [""; 0]);
    });
}

#[test]
fn a_rule_spares_what_a_leader_with_a_slightly_fast_clock_wrote_just_before_it() {
    for (before_ms, after_ms) in [(1500, 0), (0, -1900), (DAY_MS, 0)] {
        tell(Shape::default(), |cluster| {
            cluster.start_servers();
            cluster.sleep(secs(5));
            set_clocks(cluster, before_ms);
            cluster.sleep(secs(2));
            version(cluster.put(0, "front-earlier", 10));
            version(cluster.put(0, "front-moving", 10));
            set_clocks(cluster, 0);
            cluster.sleep(ms(500));
            assert_eq!(cluster.http(0, None, http::Request::put("/v1/rules/front-"), r#"{"expire":"1s"}"#).0, 200);
            set_clocks(cluster, after_ms);
            version(cluster.put(0, "front-later", 10));
            let batch = r#"{"move":"front-moving","to":"front-moved"}"#;
            assert_eq!(cluster.http(0, None, http::Request::post("/v1/batch"), batch).0, 200);
            set_clocks(cluster, before_ms);
            cluster.sleep(secs(3));
            accept_clocks(cluster);
            cluster.sleep(secs(15));
            assert_eq!(left(cluster), ["earlier"]);
            cluster.stop_servers();
        });
    }
}
