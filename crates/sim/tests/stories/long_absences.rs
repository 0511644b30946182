//! Nodes that return after so long that `recover` may have given them up, and whom they must hear before they serve.

use crate::{fill, forced::restart, members, tell, time_to_write, version};
use oncekv_placement::rescue;
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Shape, ms, secs};
use oncekv_types::{Error, Key, Route, Space, Version, Write, repair_paused_key};
use std::time::Duration;

/// Puts `k`, and waits until all members have it.
fn write_everywhere(cluster: &mut Cluster, via: usize) -> Version {
    let written = version(cluster.put(via, "k", 9000));
    cluster.sleep(secs(1));
    written
}

/// Gives every node some ranges.
fn spread_keys(cluster: &mut Cluster) {
    fill(cluster, 0, 0..48, 9000);
    cluster.sleep(secs(30));
    cluster.wait_until_healthy();
}

/// Node 0 is back afterwards. Returns when they were lost.
fn lose_two_that_had_suspended_n0(cluster: &mut Cluster) -> Duration {
    cluster.kill(0);
    cluster.sleep(secs(70));
    [1, 2].into_iter().for_each(|node| cluster.destroy(node));
    cluster.start(0);
    cluster.now
}

/// After `wait`, recovers on `survivor` and writes there, while the others hang.
fn recover_unheard(cluster: &mut Cluster, survivor: usize, wait: Duration) {
    // Or the news of the recovery would be waiting for them.
    cluster.isolate(survivor, Cut::Drop);
    cluster.sleep(wait);
    // A preview that is asked of a node that hangs gets no answer.
    let rescues = cluster.preview_recovery_at(survivor).unwrap();
    rescues.iter().for_each(|rescue| assert_eq!(cluster.call(survivor, rescue.request()), Ok(Response::Done)));
    time_to_write(cluster, survivor, "k");
}

/// Recovers on `survivor`, and writes there. The lost nodes then `come_back` while it is silent, and must serve nothing.
fn return_beside_a_silent_survivor(cluster: &mut Cluster, survivor: usize, come_back: impl Fn(&mut Cluster, usize)) {
    let lost = Vec::from_iter(cluster.nodes().filter(|&node| node != survivor));
    cluster.sleep(rescue::WAIT);
    cluster.eventually("not recovered", |cluster| {
        for rescue in cluster.preview_recovery()? {
            assert_eq!(cluster.call(survivor, rescue.request()), Ok(Response::Done));
        }
        cluster.scan_all(survivor)
    });
    let later = version(cluster.put(survivor, "k", 9000));
    // A second start must not take the first for a sign of life.
    cluster.pause(survivor, secs(40), false);
    for _ in 0..2 {
        lost.iter().for_each(|&node| come_back(cluster, node));
        for &node in &lost {
            assert_eq!(cluster.get(node, "k"), Err(Error::Unavailable));
            assert_eq!(cluster.put(node, "other", 9000), Err(Error::Unavailable));
        }
    }
    cluster.sleep(secs(15));
    time_to_write(cluster, lost[0], "other");
    assert_eq!(version(cluster.get(lost[1], "k")), later);
}

#[test]
fn disks_that_were_given_up_take_no_silence_for_permission() {
    tell(Shape::default(), |cluster| {
        write_everywhere(cluster, 0);
        [1, 2].into_iter().for_each(|node| cluster.give_up(node));
        return_beside_a_silent_survivor(cluster, 0, restart);
    });
}

#[test]
fn given_up_nodes_that_had_suspended_the_survivor_and_lost_power_take_no_silence_for_permission() {
    tell(Shape::default(), |cluster| {
        write_everywhere(cluster, 0);
        lose_two_that_had_suspended_n0(cluster);
        return_beside_a_silent_survivor(cluster, 0, restart);
    });
}

#[test]
fn given_up_nodes_whose_clocks_both_stood_still_take_no_silence_for_permission() {
    tell(Shape::default(), |cluster| {
        write_everywhere(cluster, 0);
        let lost_at = lose_two_that_had_suspended_n0(cluster);
        return_beside_a_silent_survivor(cluster, 0, |cluster, node| {
            cluster.machines[node].wall_skew_ms = -((cluster.now - lost_at).as_millis() as i64);
            restart(cluster, node);
        });
    });
}

#[test]
fn a_lost_node_whose_clock_stood_still_goes_by_its_fellows() {
    for head_start in [secs(0), secs(20)] {
        tell(Shape::default(), |cluster| {
            let lost_at = lose_two_that_had_suspended_n0(cluster);
            cluster.sleep(rescue::WAIT);
            cluster.recover_and_accept();
            version(cluster.put(0, "k", 9000));
            cluster.kill(0);
            cluster.machines[1].wall_skew_ms = -((cluster.now - lost_at).as_millis() as i64);
            cluster.resurrect(1);
            cluster.sleep(head_start);
            cluster.resurrect(2);
            cluster.sleep(secs(5));
            assert_eq!(cluster.get(2, "k"), Err(Error::Unavailable));
        });
    }
}

#[test]
fn given_up_nodes_that_only_hung_take_no_silence_for_permission() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, survivor] = members(cluster, "k");
        write_everywhere(cluster, leader);
        let woken_at = cluster.now + secs(300);
        [leader, follower].into_iter().for_each(|node| cluster.pause(node, secs(300), false));
        recover_unheard(cluster, survivor, rescue::WAIT);
        cluster.sleep(woken_at - cluster.now + secs(1));
        for node in [leader, follower] {
            assert_eq!(cluster.get(node, "k"), Err(Error::Unavailable));
        }
    });
}

#[test]
fn two_that_were_away_for_long_serve_once_an_empty_node_takes_the_third_ones_name() {
    tell(Shape::default(), |cluster| {
        let written = write_everywhere(cluster, 0);
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.sleep(rescue::LONG_ABSENCE);
        [0, 1].into_iter().for_each(|node| cluster.start(node));
        assert_eq!(cluster.get(0, "k"), Err(Error::Unavailable));
        cluster.take_over(2);
        assert!(time_to_write(cluster, 0, "other") < secs(10));
        assert_eq!(version(cluster.get(1, "k")), written);
    });
}

#[test]
fn one_that_was_away_for_long_needs_only_a_member_that_stayed() {
    tell(Shape::default(), |cluster| {
        let written = write_everywhere(cluster, 0);
        [1, 2].into_iter().for_each(|node| cluster.kill(node));
        cluster.sleep(rescue::WAIT);
        cluster.start(1);
        assert!(time_to_write(cluster, 1, "other") < secs(4));
        assert_eq!(version(cluster.get(1, "k")), written);
    });
}

/// Each of the two stretches is brief, as when a node is restarted and then hangs on its disk.
#[test]
fn a_stop_and_a_pause_as_the_node_starts_are_one_absence() {
    tell(Shape::default(), |cluster| {
        write_everywhere(cluster, 0);
        [1, 2].into_iter().for_each(|node| cluster.kill(node));
        cluster.sleep(secs(50));
        let woken_at = cluster.now + secs(58);
        for node in [1, 2] {
            cluster.start(node);
            cluster.pause(node, secs(58), false);
        }
        recover_unheard(cluster, 0, rescue::WAIT - secs(50));
        cluster.sleep(woken_at - cluster.now + secs(3));
        for node in [1, 2] {
            assert_eq!(cluster.get(node, "k"), Err(Error::Unavailable));
        }
    });
}

/// The two are all the voters of the old range, and the empty one has heard of it only from the other.
#[test]
fn an_empty_node_does_not_vouch_for_a_disk_that_was_given_up() {
    tell(Shape::default(), |cluster| {
        write_everywhere(cluster, 0);
        lose_two_that_had_suspended_n0(cluster);
        return_beside_a_silent_survivor(cluster, 0, |cluster, node| match node {
            2 if cluster.machines[node].destroyed => cluster.take_over(node),
            _ => restart(cluster, node),
        });
    });
}

/// Gives up all members of the range of `k`. Returns the lost nodes and the others.
fn lose_every_member(cluster: &mut Cluster) -> ([usize; 3], Vec<usize>) {
    spread_keys(cluster);
    let lost = members(cluster, "k");
    write_everywhere(cluster, 0);
    lost.into_iter().for_each(|node| cluster.give_up(node));
    cluster.sleep(rescue::WAIT);
    (lost, cluster.nodes().filter(|node| !lost.contains(node)).collect())
}

#[test]
fn three_that_were_all_given_up_do_not_confirm_each_other() {
    for nodes in [4, 5, 7] {
        tell(Shape { nodes, ..Shape::tiny() }, |cluster| {
            let (lost, survivors) = lose_every_member(cluster);
            assert!(cluster.plan_recovery(survivors[0]).unwrap().too_few.is_none());
            cluster.recover_and_accept();
            let holders = members_holding(cluster, &survivors, "k");
            survivors.iter().for_each(|&node| cluster.cut_power(node));
            lost.into_iter().for_each(|node| cluster.resurrect(node));
            let serve_nothing = |cluster: &mut Cluster| {
                cluster.sleep(secs(3));
                for node in lost {
                    assert_eq!(cluster.get(node, "k"), Err(Error::Unavailable));
                }
            };
            serve_nothing(cluster);
            // It has no replica of the new range, and no routes but those on its disk.
            if let Some(&stranger) = survivors.iter().find(|node| !holders.contains(node)) {
                cluster.start(stranger);
                serve_nothing(cluster);
                for node in lost {
                    let is_recovered = |route: &Route| {
                        route.range.span.contains(&Key::user("k").unwrap()) && rescue::era(route.range.generation) > 0
                    };
                    assert!(cluster.routes(node).iter().any(is_recovered), "n{node} has not been told");
                }
            }
            survivors.iter().for_each(|&node| cluster.start(node));
            cluster.eventually("no progress", |cluster| cluster.get(lost[0], "k").map_err(|error| error.to_string()));
        });
    }
}

/// Those of the nodes that have a replica of the key's range.
fn members_holding(cluster: &mut Cluster, nodes: &[usize], key: &str) -> Vec<usize> {
    let key = Key::user(key).unwrap();
    let mut holds = |node| match cluster.call(node, Request::Replicas { node: cluster.id(node) }) {
        Ok(Response::Replicas(states)) => states.iter().any(|state| state.range.span.contains(&key)),
        other => panic!("n{node} gave {other:?}"),
    };
    nodes.iter().copied().filter(|&node| holds(node)).collect()
}

#[test]
fn one_survivor_of_five_is_too_few_though_new_nodes_have_joined() {
    tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
        let (lost, survivors) = lose_every_member(cluster);
        cluster.give_up(survivors[1]);
        cluster.join();
        cluster.sleep(secs(5));
        assert_eq!(cluster.plan_recovery(survivors[0]).unwrap().too_few.unwrap().to_replace, 1);
        lost.into_iter().chain([survivors[1]]).for_each(|node| cluster.resurrect(node));
    });
}

/// It is too few to have run `recover`. But it might know the others' disks to be old, however long it has been silent.
#[test]
fn a_cold_start_waits_twenty_seconds_for_a_single_stranger_of_five() {
    for is_repaired in [false, true] {
        tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
            spread_keys(cluster);
            let members = members(cluster, "k");
            let written = version(cluster.put(0, "k", 9000));
            let dead = cluster.nodes().find(|node| !members.contains(node)).unwrap();
            cluster.kill(dead);
            if is_repaired {
                cluster.sleep(secs(90));
            }
            cluster.nodes().for_each(|node| cluster.cut_power(node));
            cluster.sleep(rescue::WAIT);
            cluster.nodes().filter(|&node| node != dead).for_each(|node| cluster.start(node));
            let started = cluster.now;
            assert_eq!(cluster.get(members[0], "k"), Err(Error::Unavailable));
            cluster.sleep(started + secs(23) - cluster.now);
            assert_eq!(version(cluster.get(members[0], "k")), written);
        });
    }
}

#[test]
fn two_that_reboot_together_do_not_wait_for_a_third_that_has_lost_its_vote() {
    for others_stay in [true, false] {
        tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
            spread_keys(cluster);
            let pause = Write { key: repair_paused_key(), ..cluster.write("", Some(8)) };
            cluster.call(0, Request::Write(pause)).unwrap();
            let [a, b, third] = members(cluster, "k");
            let written = version(cluster.put(a, "k", 9000));
            cluster.stop(third);
            cluster.sleep(secs(70));
            assert!(crate::route(cluster, &Key::new(Space::User, "k")).range.member(cluster.id(third)).is_some());
            let reboots = |node: &usize| [a, b].contains(node) || (!others_stay && *node != third);
            cluster.nodes().filter(reboots).for_each(|node| cluster.cut_power(node));
            cluster.nodes().filter(reboots).for_each(|node| cluster.start(node));
            cluster.sleep(secs(25));
            assert_eq!(version(cluster.get(a, "k")), written);
        });
    }
}

/// By its own routes the survivor is still a member.
#[test]
fn given_up_nodes_that_had_rebuilt_the_survivor_s_replicas_take_no_silence_for_permission() {
    for nodes in [3, 4] {
        tell(Shape { nodes, ..Shape::tiny() }, |cluster| {
            spread_keys(cluster);
            let [survivor, ..] = members(cluster, "k");
            write_everywhere(cluster, 0);
            cluster.isolate(survivor, Cut::Drop);
            cluster.sleep(secs(3));
            let spare = cluster.join();
            cluster.isolate(survivor, Cut::Drop);
            cluster.sleep(secs(90));
            let lost = Vec::from_iter(cluster.nodes().filter(|&node| node != survivor));
            lost.iter().for_each(|&node| cluster.give_up(node));
            cluster.heal_network();
            cluster.sleep(rescue::WAIT);
            cluster.recover_and_accept();
            cluster.kill(survivor);
            lost.iter().for_each(|&node| cluster.resurrect(node));
            cluster.sleep(secs(5));
            assert_eq!(cluster.get(spare, "k"), Err(Error::Unavailable));
        });
    }
}

#[test]
fn a_quick_reboot_of_all_waits_for_a_dead_keeper_until_an_empty_node_has_its_name() {
    for (nodes, is_repaired) in [(3, true), (4, true), (4, false)] {
        let mut shape = Shape { nodes, ..Shape::tiny() };
        shape.settings.repair_after = secs(if is_repaired { 20 } else { 600 });
        tell(shape, |cluster| {
            spread_keys(cluster);
            let members = members(cluster, "k");
            let written = version(cluster.put(0, "k", 9000));
            let dead = cluster.nodes().find(|node| !members.contains(node)).unwrap_or(members[2]);
            cluster.kill(dead);
            if nodes == 3 {
                cluster.join();
            }
            cluster.sleep(secs(180));
            let live = Vec::from_iter(cluster.nodes().filter(|&node| node != dead));
            live.iter().for_each(|&node| cluster.cut_power(node));
            cluster.sleep(secs(40));
            live.iter().for_each(|&node| cluster.start(node));
            cluster.sleep(secs(5));
            assert_eq!(cluster.get(members[0], "k"), Err(Error::Unavailable));
            cluster.take_over(dead);
            cluster.sleep(secs(5));
            assert_eq!(version(cluster.get(members[0], "k")), written);
        });
    }
}

#[test]
fn a_power_cut_just_after_a_forget_leaves_nobody_waiting_for_that_node() {
    tell(Shape { nodes: 4, ..Shape::tiny() }, |cluster| {
        let written = version(cluster.put(0, "k", 9000));
        cluster.kill(3);
        cluster.sleep(secs(30));
        cluster.eventually("not forgotten", Cluster::forget_the_dead);
        assert!(cluster.machines[3].forgotten);
        cluster.call(0, Request::SpreadForget(cluster.id(3))).unwrap();
        (0..3).for_each(|node| cluster.cut_power(node));
        (0..3).for_each(|node| cluster.start(node));
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}

#[test]
fn a_cold_start_does_not_wait_for_a_keeper_that_was_forgotten() {
    for is_forgotten_in_absence in [false, true] {
        tell(Shape { nodes: 4, ..Shape::tiny() }, |cluster| {
            spread_keys(cluster);
            let written = version(cluster.put(0, "k", 9000));
            cluster.kill(3);
            cluster.sleep(secs(90));
            if is_forgotten_in_absence {
                cluster.kill(2);
                cluster.sleep(secs(2));
            }
            cluster.eventually("not forgotten", Cluster::forget_the_dead);
            // Placement begins again, with no memory of that.
            cluster.sleep(secs(3));
            (0..3).for_each(|node| cluster.kill(node));
            (0..3).for_each(|node| cluster.start(node));
            cluster.wait_until_healthy();
            cluster.wait_until_quiet();
            (0..3).for_each(|node| cluster.cut_power(node));
            cluster.sleep(rescue::WAIT);
            (0..3).for_each(|node| cluster.start(node));
            assert_eq!(version(cluster.get(0, "k")), written);
        });
    }
}

#[test]
fn a_founder_that_hangs_before_it_has_a_record_can_return() {
    for seed in 0..12 {
        let (mut cluster, node) = (Cluster::new(seed, Shape { nodes: 5, founders: 5, ..Shape::tiny() }), 2);
        cluster.sleep(ms(20 * seed));
        cluster.pause(node, secs(70), false);
        cluster.sleep(secs(80));
        cluster.eventually("not back", |cluster| cluster.status(node).ok_or("placement can't be reached".into()));
    }
}

/// Two of a range's nodes are lost, and a fourth doesn't hear of the recovery. Returns the kept node, the lost ones, and that one.
fn recover_beside_a_deaf_node(cluster: &mut Cluster) -> (usize, [usize; 2], usize) {
    use oncekv_wire::{Message, Op};
    let [kept, lost @ ..] = members(cluster, "k");
    let stranger = cluster.nodes().find(|node| *node != kept && !lost.contains(node)).unwrap();
    lost.into_iter().for_each(|node| cluster.destroy(node));
    cluster.sleep(rescue::WAIT);
    let rescues = cluster.eventually("no preview", |cluster| cluster.preview_recovery_at(kept));
    cluster.script.censor = Some(Box::new(move |from, to, message| match message {
        Message::Route(_) | Message::Group(_) | Message::Call { op: Op::Report(_), .. } => to == stranger,
        Message::Return { .. } => from == kept && to == stranger,
        _ => false,
    }));
    let rescue = rescues.iter().find(|it| it.range.span.contains(&Key::user("k").unwrap())).unwrap();
    assert_eq!(cluster.call(kept, rescue.request()), Err(Error::OutcomeUnknown));
    (kept, lost, stranger)
}

/// A survivor that has not heard of the new range would let the lost nodes serve the old one.
#[test]
fn a_recovered_range_serves_nothing_until_every_survivor_has_stored_it() {
    for restarts in [false, true] {
        tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
            let [kept, ..]: [_; 3] = members(cluster, "k");
            let written = version(cluster.put(kept, "k", 9000));
            let (kept, lost, _) = recover_beside_a_deaf_node(cluster);
            if restarts {
                cluster.kill(kept);
                cluster.start(kept);
            }
            assert_eq!(cluster.get(kept, "k"), Err(Error::Unavailable));
            cluster.script.censor = None;
            assert_eq!(version(cluster.get(kept, "k")), written);
            cluster.recover_and_accept();
            lost.into_iter().for_each(|node| cluster.take_over(node));
        });
    }
}

#[test]
fn a_second_recovery_ends_the_wait_for_a_survivor_that_died_in_the_first() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        let written = version(cluster.put(0, "k", 9000));
        let (kept, lost, stranger) = recover_beside_a_deaf_node(cluster);
        cluster.destroy(stranger);
        cluster.script.censor = None;
        cluster.sleep(secs(70));
        assert_eq!(cluster.get(kept, "k"), Err(Error::Unavailable));
        for rescue in cluster.eventually("no preview", |cluster| cluster.preview_recovery_at(kept)) {
            cluster.call(kept, rescue.request()).unwrap();
        }
        assert_eq!(version(cluster.get(kept, "k")), written);
        cluster.recover_and_accept();
        lost.into_iter().chain([stranger]).for_each(|node| cluster.take_over(node));
    });
}
