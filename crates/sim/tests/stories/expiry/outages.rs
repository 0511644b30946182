//! What nodes still know of the time and the rules after they have all been down.

use super::*;
use oncekv_types::RangeId;
use oncekv_wire::Message;

#[test]
fn a_node_that_never_rebooted_expires_nothing_early_after_slow_clocks_were_set_right_in_a_second_stop() {
    for stop in [Cluster::kill, Cluster::cut_power] {
        tell(Shape::default(), |cluster| {
            cluster.sleep(secs(40));
            cluster.stop(2);
            cluster.sleep(secs(5));
            (0..2).for_each(|node| cluster.cut_power(node));
            cluster.sleep(secs(7200));
            set_clocks(cluster, -7_000_000);
            (0..2).for_each(|node| cluster.start(node));
            cluster.sleep(ms(300));
            cluster.vouch(&[2]);
            crate::time_to_write(cluster, 0, "other");
            put_expiring(cluster, "front-a", expiry_in(3600));
            (0..2).for_each(|node| stop(cluster, node));
            set_clocks(cluster, 0);
            cluster.nodes().rev().for_each(|node| cluster.start(node));
            cluster.sleep(secs(30));
            assert_eq!(left(cluster), ["a"]);
        });
    }
}

/// Of all machines, which are off for ten minutes.
fn reboot(cluster: &mut Cluster, skew_ms: i64) {
    cluster.nodes().for_each(|node| cluster.cut_power(node));
    cluster.sleep(secs(600));
    set_clocks(cluster, skew_ms);
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.wait_until_healthy();
}

#[test]
fn accepting_the_clocks_makes_up_for_an_outage_but_not_for_a_time_in_which_they_were_slow() {
    let changes: [fn(&mut Cluster, i64); 2] = [set_clocks, reboot];
    for [set_back, set_right] in [[0, 0], [0, 1], [1, 0]].map(|it| it.map(|at| changes[at])) {
        tell(Shape::default(), |cluster| {
            put_expiring(cluster, "front-due", expiry_in(300));
            cluster.sleep(secs(5));
            reboot(cluster, 0);
            cluster.sleep(secs(5));
            assert_eq!(cluster.call(0, Request::AcceptClocks), Ok(Response::Done));
            cluster.sleep(secs(5));
            assert_eq!(left(cluster), [""; 0]);

            set_back(cluster, -40 * DAY_MS);
            cluster.sleep(secs(5));
            put_expiring(cluster, "front-due", expiry_in(300));
            put_expiring(cluster, "front-later", expiry_in(86_400));
            set_right(cluster, 0);
            cluster.sleep(secs(5));
            assert_accepting_leaves(cluster, "later");
            reboot(cluster, 0);
            cluster.sleep(secs(5));
            let answer = cluster.call(0, Request::AcceptClocks);
            cluster.sleep(secs(5));
            assert_eq!(left(cluster), ["later"]);
            assert!(matches!(answer, Ok(Response::ClocksLeapt(_))), "{answer:?}");
        });
    }
}

fn assert_accepting_leaves(cluster: &mut Cluster, key: &str) {
    cluster.sleep(secs(5));
    let answer = cluster.call(0, Request::AcceptClocks);
    cluster.sleep(secs(5));
    assert!(left(cluster).contains(&key.into()), "{key} has expired early");
    assert!(matches!(answer, Ok(Response::ClocksLeapt(_))), "{answer:?}");
}

/// Nodes save their time only once something can expire.
fn save_the_time(cluster: &mut Cluster) {
    put_expiring(cluster, "front-first", expiry_in(86_400));
    cluster.sleep(secs(5));
}

#[test]
fn accepting_the_clocks_spares_a_key_from_a_step_back_that_was_shorter_than_an_outage_before_it() {
    for (slow_for, set_right) in [(secs(5), reboot as fn(&mut Cluster, i64)), (ms(700), set_clocks)] {
        tell(Shape::default(), |cluster| {
            save_the_time(cluster);
            reboot(cluster, 0);
            cluster.sleep(secs(5));
            set_clocks(cluster, -550_000);
            cluster.sleep(slow_for);
            put_expiring(cluster, "front-a", expiry_in(if slow_for < secs(1) { 500 } else { 1000 }));
            set_right(cluster, 0);
            assert_accepting_leaves(cluster, "a");
        });
    }
}

#[test]
fn accepting_the_clocks_spares_a_key_from_a_slow_boot_whatever_boots_follow() {
    for boots_slow_again in [false, true] {
        tell(Shape::default(), |cluster| {
            save_the_time(cluster);
            cluster.nodes().for_each(|node| cluster.cut_power(node));
            cluster.sleep(secs(7200));
            reboot(cluster, -7_800_000);
            put_expiring(cluster, "front-a", expiry_in(3600));
            if boots_slow_again {
                set_clocks(cluster, 0);
                assert_accepting_leaves(cluster, "a");
                reboot(cluster, -8_400_000);
                cluster.sleep(secs(5));
            }
            reboot(cluster, 0);
            assert_accepting_leaves(cluster, "a");
        });
    }
}

#[test]
fn accepting_the_clocks_spares_a_key_that_was_put_between_a_slow_boot_and_a_crash_in_its_first_second() {
    tell(Shape::default(), |cluster| {
        save_the_time(cluster);
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        cluster.sleep(secs(7200));
        set_clocks(cluster, -7_200_000);
        cluster.nodes().for_each(|node| cluster.start(node));
        crate::time_to_write(cluster, 0, "other");
        put_expiring(cluster, "front-a", expiry_in(3600));
        cluster.nodes().for_each(|node| cluster.kill(node));
        set_clocks(cluster, 0);
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        assert_accepting_leaves(cluster, "a");
    });
}

#[test]
fn a_node_that_ran_on_makes_up_for_the_outage_of_two_that_met_first_as_far_as_their_clocks_had_counted_it() {
    for (skew_ms, lag_seconds) in [(0, 0..30), (-300_000, 270..330)] {
        tell(Shape::default(), |cluster| {
            save_the_time(cluster);
            reboot(cluster, 0);
            cluster.sleep(secs(5));
            assert_eq!(cluster.call(0, Request::AcceptClocks), Ok(Response::Done));
            put_expiring(cluster, "front-due", expiry_in(200));
            cluster.sleep(secs(5));
            (0..2).for_each(|node| cluster.cut_power(node));
            cluster.sleep(secs(600));
            cluster.isolate(2, oncekv_sim::Cut::Drop);
            (0..2).for_each(|node| cluster.machines[node].wall_skew_ms = skew_ms);
            (0..2).for_each(|node| cluster.start(node));
            cluster.sleep(secs(3));
            set_clocks(cluster, skew_ms);
            cluster.heal_network();
            cluster.wait_until_healthy();
            put_expiring(cluster, "front-later", expiry_in(200));
            set_clocks(cluster, 0);
            cluster.sleep(secs(15));
            assert_eq!(left(cluster), ["first", "later"]);
            assert!(lag_seconds.contains(&cluster.metrics(0).expiry_lag_seconds.unwrap_or(0)));
        });
    }
}

/// The system range stays down after the restart.
fn keeps_history_after_a_restart(cluster: &mut Cluster, nodes: &[usize]) {
    cluster.sleep(secs(15));
    let first = version(cluster.put(0, "front-a", 100));
    cluster.script.censor =
        Some(Box::new(|_, _, message| matches!(message, Message::Group(it) if it.range == RangeId::SYSTEM)));
    restart(cluster, nodes);
    cluster.call(0, Request::Get { key: oncekv_types::recovered_rules_key(), value: false }).unwrap_err();
    version(cluster.put(0, "front-a", 100));
    let kept = cluster.scan_versions(0, Key::user("front-a").unwrap().history()).unwrap();
    assert_eq!(Vec::from_iter(kept.iter().map(|it| it.1.version)), [first]);
    cluster.script.censor = None;
    cluster.sleep(secs(30));
}

fn keep_history(cluster: &mut Cluster) {
    let rule = Some(Rule { history: Some(History { every_s: None, for_s: Some(5) }), expire: None });
    cluster.set_rules(&[("front-", PrefixRules { rule, ..PrefixRules::default() })]);
}

#[test]
fn restarted_nodes_keep_history_while_the_system_range_is_down() {
    tell(Shape::default(), |cluster| {
        keep_history(cluster);
        keeps_history_after_a_restart(cluster, &[0, 1, 2]);
    });
}

#[test]
fn restarted_nodes_keep_history_while_a_system_range_that_was_once_recovered_is_down() {
    tell(Shape::default(), |cluster| {
        keep_history(cluster);
        cluster.sleep(secs(1));
        crate::recover_on_n0_alone(cluster);
        for key in [oncekv_types::recovered_rules_key(), oncekv_types::unconfirmed_rules_key()] {
            cluster.call(0, Request::Write(oncekv_types::Write::new(key, Change::Delete, Default::default()))).unwrap();
        }
        [1, 2].into_iter().for_each(|node| cluster.take_over(node));
        cluster.wait_until_healthy();
        keeps_history_after_a_restart(cluster, &[0, 1, 2]);
    });
}

#[test]
fn a_recovery_asks_for_a_confirmation_of_access_though_there_are_no_rules() {
    use oncekv_types::{Condition, Outcome, Write, unconfirmed_access_key};
    tell(Shape::default(), |cluster| {
        crate::recover_on_n0_alone(cluster);
        let unless_marked = Write::new(unconfirmed_access_key(), Change::Delete, Condition::absent());
        let answer = cluster.call(0, Request::Write(unless_marked));
        assert!(matches!(answer, Ok(oncekv_service::Response::Written(Outcome::ConditionFailed { .. }))), "{answer:?}");
        [1, 2].into_iter().for_each(|node| cluster.take_over(node));
    });
}

/// They have stored only the rules from before it, and the system range stays down.
fn restart_just_after_a_change_of_rules(cluster: &mut Cluster) {
    cluster.set_rules(&[("other", expiring(3600, 0))]);
    cluster.sleep(secs(3));
    keep_history(cluster);
    cluster.script.censor =
        Some(Box::new(|_, _, message| matches!(message, Message::Group(it) if it.range == RangeId::SYSTEM)));
    restart(cluster, &[0, 1, 2]);
}

#[test]
fn restarted_nodes_take_no_write_by_stored_rules_that_lack_the_last_change() {
    tell(Shape::default(), |cluster| {
        restart_just_after_a_change_of_rules(cluster);
        cluster.put(0, "front-a", 100).unwrap_err();
        cluster.script.censor = None;
    });
}

/// An open bug: see `journal/bugs/restarted-leader-needs-the-system-range.md`.
#[test]
#[should_panic(expected = "no put succeeded")]
fn nodes_that_crash_just_after_a_change_of_rules_take_writes_while_the_system_range_is_down() {
    tell(Shape::default(), |cluster| {
        restart_just_after_a_change_of_rules(cluster);
        crate::time_to_write(cluster, 0, "front-a");
        cluster.script.censor = None;
    });
}

#[test]
fn a_second_recovery_confirms_no_rule_that_the_first_has_undone() {
    let cluster = &mut Cluster::new(0, Shape::default());
    cluster.wait_until_healthy();
    cluster.note_rules(1000);
    cluster.sleep(secs(1));
    [1, 2].into_iter().for_each(|node| cluster.destroy(node));
    let recover = |cluster: &mut Cluster| {
        cluster.sleep(secs(15));
        for rescue in cluster.eventually("no preview", Cluster::preview_recovery) {
            cluster.call(0, rescue.request()).unwrap();
        }
        cluster.sleep(secs(10));
        assert_eq!(
            cluster.put(0, "front-a", 100),
            Err(oncekv_types::Error::Overloaded(oncekv_types::Limit::UndoneRule))
        );
    };
    recover(cluster);
    cluster.store_rules(0, &[("other", expiring(3600, 0))]);
    [1, 2].into_iter().for_each(|node| cluster.take_over(node));
    cluster.sleep(secs(60));
    let others = Vec::from_iter(cluster.nodes().skip(1).filter(|&node| cluster.machines[node].is_up()));
    others.into_iter().for_each(|node| cluster.destroy(node));
    recover(cluster);
}

#[test]
fn a_rule_that_was_set_after_a_recovery_makes_no_restarted_leader_wait_for_the_system_range() {
    tell(Shape::default(), |cluster| {
        crate::recover_on_n0_alone(cluster);
        [1, 2].into_iter().for_each(|node| cluster.take_over(node));
        cluster.wait_until_healthy();
        let serial = oncekv_types::first_serial_of(1) + 1;
        let copy = oncekv_types::TableCopy { serial, ..cluster.store_rules(0, &[("front-", expiring(3600, 0))]) };
        let share = Request::ShareTable(copy.into(), Default::default());
        cluster.nodes().for_each(|node| _ = cluster.call(node, share.clone()));
        cluster.note_rules(serial);
        cluster.script.censor =
            Some(Box::new(|_, _, message| matches!(message, Message::Group(it) if it.range == RangeId::SYSTEM)));
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.nodes().for_each(|node| _ = cluster.call(node, share.clone()));
        let waited = crate::time_to_write(cluster, 0, "front-a");
        assert!(waited < secs(3), "{waited:?}");
        cluster.script.censor = None;
    });
}
