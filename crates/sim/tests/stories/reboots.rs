//! Reboots beside a node that is dead. A rebooted disk can't be told from an old one.

use crate::{
    fill, members,
    reshaping::{LOW, carries, movement, order, prepare, range_of},
    route, tell, time_to_write, version,
};
use oncekv_replication::Command;
use oncekv_sim::{Cluster, Cut, Load, Media, Shape, ms, secs};
use oncekv_types::{Epoch, Error, Key, Role, Version};
use oncekv_wire::{Body, GroupMessage, Message};
use std::{cell::Cell, rc::Rc};

fn stop(cluster: &mut Cluster, node: usize) {
    cluster.stop(node);
    assert!(cluster.run_until(secs(3), |cluster| !cluster.machines[node].is_up()), "it did not stop");
}

fn reboot(cluster: &mut Cluster, node: usize) {
    cluster.cut_power(node);
    cluster.start(node);
}

/// With the product's own `repair.after` and time until suspension.
fn many_ranges(nodes: usize) -> Shape {
    let (mut shape, defaults) = (Shape { nodes, ..Shape::tiny() }, Shape::default().settings);
    (shape.settings.repair_after, shape.settings.suspend_after) = (defaults.repair_after, defaults.suspend_after);
    shape
}

fn fill_and_lose_n1(cluster: &mut Cluster) {
    fill(cluster, 0, 0..40, 9000);
    cluster.sleep(secs(10));
    cluster.cut_power(1);
}

fn suspend_and_write(cluster: &mut Cluster, dead: usize, via: usize) -> Version {
    cluster.kill(dead);
    cluster.sleep(secs(60));
    version(cluster.put(via, "k", 9000))
}

fn serves_all(cluster: &mut Cluster, node: usize) {
    for key in (0..40).map(Load::key) {
        assert!(time_to_write(cluster, node, &key) < secs(4));
        version(cluster.get(node, &key));
    }
}

#[test]
fn once_a_node_has_been_silent_for_a_minute_the_others_may_reboot_in_turn() {
    for nodes in [3, 5] {
        tell(many_ranges(nodes), |cluster| {
            fill_and_lose_n1(cluster);
            cluster.sleep(secs(60));
            for node in cluster.nodes().filter(|&node| node != 1) {
                reboot(cluster, node);
                serves_all(cluster, if node == 2 { 0 } else { 2 });
                // With stand-ins, its ranges serve without it. The next reboot would then come together with this one.
                let is_back = |cluster: &Cluster| cluster.metrics(node).replicas_recovering == 0;
                assert!(cluster.run_until(secs(4), is_back), "n{node} is not back");
            }

            // Members that reboot together can't tell for how long they were away, and so whether it was recovered.
            // One node of five is too few for that.
            let is_shared = |key: &String| route(cluster, &Key::user(key).unwrap()).range.suspended().count() == 1;
            let key = (0..40).map(Load::key).find(is_shared).unwrap();
            cluster.nodes().filter(|&node| node != 1).for_each(|node| reboot(cluster, node));
            cluster.sleep(secs(25));
            assert_eq!(cluster.get(0, &key).err(), (nodes == 3).then_some(Error::Unavailable));

            // Once it is back, any two of three serve again.
            cluster.start(1);
            serves_all(cluster, 0);
            cluster.wait_until_healthy();
            cluster.kill(2);
            serves_all(cluster, 1);
        });
    }
}

#[test]
fn ranges_split_and_are_repaired_while_a_voter_is_suspended() {
    let mut shape = many_ranges(4);
    shape.settings.repair_after = secs(90);
    tell(shape, |cluster| {
        let [a, _, c] = members(cluster, &Load::key(0));
        cluster.destroy(c);
        cluster.sleep(secs(60));
        fill(cluster, a, 0..40, 9000);
        cluster.sleep(secs(5));
        let routes = cluster.routes(a);
        assert!(routes.iter().filter(|route| route.range.suspended().count() == 1).count() > 3, "{routes:?}");
        cluster.wait_until_healthy();
    });
}

#[test]
fn any_two_of_three_serve_after_a_shorter_silence() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        cluster.kill(c);
        cluster.sleep(secs(45));
        let written = version(cluster.put(a, "k", 9000));
        cluster.kill(a);
        cluster.start(c);
        assert!(time_to_write(cluster, b, "other") < secs(4));
        assert_eq!(version(cluster.get(c, "k")), written);
    });
}

#[test]
fn a_disk_from_before_the_suspension_makes_no_majority_with_the_suspended_node() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        let image = cluster.image(b);
        let written = suspend_and_write(cluster, c, a);
        cluster.kill(a);
        cluster.swap_disk(b, Some(image));
        [b, c].into_iter().for_each(|node| cluster.start(node));
        assert_eq!(cluster.get(c, "k"), Err(Error::Unavailable));

        cluster.kill(c);
        cluster.start(a);
        time_to_write(cluster, b, "other");
        assert_eq!(version(cluster.get(b, "k")), written);
    });
}

#[test]
fn if_a_second_node_dies_during_a_suspension_an_empty_one_in_its_place_loses_nothing() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        let written = suspend_and_write(cluster, c, a);
        cluster.destroy(a);
        cluster.start(c);
        assert_eq!(cluster.get(b, "k"), Err(Error::Unavailable));
        cluster.take_over(a);
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(c, "k")), written);
    });
}

#[test]
fn clean_reboots_wait_for_no_node_that_has_just_crashed() {
    for nodes in [3, 5] {
        tell(many_ranges(nodes), |cluster| {
            fill_and_lose_n1(cluster);
            cluster.sleep(secs(3));
            for node in [0, 2, 0] {
                stop(cluster, node);
                reboot(cluster, node);
                serves_all(cluster, node);
            }
        });
    }
}

/// C is dead, and B has stopped cleanly. Returns B's disk as it was then.
fn park(cluster: &mut Cluster, [a, b, c]: [usize; 3]) -> Media {
    version(cluster.put(a, "k", 9000));
    cluster.kill(c);
    cluster.sleep(secs(1));
    stop(cluster, b);
    cluster.image(b)
}

/// B and C write while A is cut off. B then goes back to its parked disk, which must make no majority with A.
fn write_and_put_back(cluster: &mut Cluster, [a, b, c]: [usize; 3], image: Media) {
    let written = version(cluster.put(b, "k", 9000));
    cluster.kill(c);
    cluster.swap_disk(b, Some(image));
    cluster.heal_network();
    cluster.start(b);
    for node in [a, b] {
        assert_eq!(cluster.get(node, "k"), Err(Error::Unavailable));
    }
    cluster.end_faults();
    cluster.wait_until_healthy();
    assert_eq!(version(cluster.get(b, "k")), written);
}

#[test]
fn a_cleanly_stopped_disk_is_vouched_for_only_once() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        let image = park(cluster, [a, b, c]);
        reboot(cluster, b);
        cluster.start(c);
        cluster.wait_until_healthy();
        cluster.isolate(a, Cut::Drop);
        time_to_write(cluster, b, "other");
        write_and_put_back(cluster, [a, b, c], image);
    });
}

#[test]
fn once_the_crashed_node_is_back_a_cleanly_stopped_one_needs_no_trustee_and_a_copy_of_it_has_none() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        let image = park(cluster, [a, b, c]);
        cluster.start(c);
        time_to_write(cluster, c, "other");
        cluster.isolate(a, Cut::Drop);
        cluster.start(b);
        assert!(time_to_write(cluster, b, "other") < secs(6));
        write_and_put_back(cluster, [a, b, c], image);
    });
}

/// C finds A up some ticks before A finds C up. That is long enough for C to be elected, and to commit with A.
fn lose_the_trustee_after(cluster: &mut Cluster, commit: impl FnOnce(&mut Cluster, usize)) {
    cluster.wait_until_healthy();
    let [a, b, c] = members(cluster, "k");
    park(cluster, [a, b, c]);
    cluster.sleep(secs(3));
    cluster.script.censor =
        Some(Box::new(move |from, _, message| from == c && matches!(message, Message::Pong { .. })));
    cluster.after(secs(3), |cluster| cluster.script.censor = None);
    cluster.start(c);
    commit(cluster, c);
    cluster.kill(a);
    cluster.start(b);
    cluster.sleep(secs(3));
    serves_all(cluster, b);
}

#[test]
fn once_a_trustee_has_committed_with_the_crashed_node_no_range_needs_it_for_a_clean_restart() {
    tell(many_ranges(3), |cluster| {
        fill(cluster, 0, 0..40, 9000);
        // Until the splits have ended. The crashed node would have no replica of a range that came later.
        cluster.sleep(secs(10));
        lose_the_trustee_after(cluster, |cluster, crashed| _ = time_to_write(cluster, crashed, "k"));
    });
}

/// A commit in one range says nothing of one that the crashed node has yet to learn of.
#[test]
fn a_range_that_was_split_off_since_the_crash_needs_no_trustee_once_it_has_committed_with_the_crashed_node() {
    tell(many_ranges(3), |cluster| {
        fill(cluster, 0, 0..40, 9000);
        lose_the_trustee_after(cluster, |cluster, crashed| {
            (0..40).for_each(|number| _ = time_to_write(cluster, crashed, &Load::key(number)));
        });
    });
}

/// The node that comes in is no sign that the stalled one is back. Released, the rebooted replica would wait for that.
#[test]
fn a_range_that_is_leaving_a_stalled_disk_serves_after_another_members_clean_reboot() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        prepare(cluster);
        let voters @ [leader, stalled, rebooted] = members(cluster, LOW);
        let added = cluster.nodes().find(|node| !voters.contains(node)).unwrap();
        let replacement = movement(cluster, Some((added, Epoch::default())), Some(stalled));
        let ends_joint = |command: &Command| {
            let Command::Reconfigure { members, .. } = command else { return false };
            members.iter().any(|member| member.role == Role::Retired)
        };
        cluster.script.censor = Some(Box::new(move |_, _, message| carries(message, ends_joint)));
        order(cluster, replacement, |cluster| range_of(cluster, LOW).is_joint());
        cluster.machines[stalled].stalled_until = cluster.now + secs(600);
        cluster.script.censor = Some(Box::new(move |_, to, message| to == rebooted && carries(message, ends_joint)));
        cluster.sleep(secs(4));
        cluster.kill(added);
        stop(cluster, rebooted);
        cluster.script.censor = None;
        cluster.start(added);
        cluster.sleep(secs(3));
        reboot(cluster, rebooted);
        assert!(time_to_write(cluster, leader, LOW) < secs(4));
    });
}

#[test]
fn a_replica_that_parks_beside_a_broken_link_keeps_its_trustee() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        version(cluster.put(a, "k", 9000));
        [(b, c), (c, b)].into_iter().for_each(|(from, to)| cluster.set_cut(from, to, Some(Cut::Drop)));
        cluster.sleep(secs(6));
        stop(cluster, b);
        time_to_write(cluster, a, "k");
        cluster.sleep(secs(5));
        reboot(cluster, b);
        cluster.sleep(secs(10));
        cluster.kill(c);
        time_to_write(cluster, a, "k");
    });
}

#[test]
fn any_two_of_three_serve_after_all_have_stopped_cleanly_in_turn() {
    for absent in 0..3 {
        tell(Shape::default(), |cluster| {
            let written = version(cluster.put(0, "k", 9000));
            for node in cluster.nodes() {
                stop(cluster, node);
                cluster.sleep(secs(3));
            }
            cluster.nodes().filter(|&node| node != absent).for_each(|node| cluster.start(node));
            assert!(time_to_write(cluster, (absent + 1) % 3, "other") < secs(4));
            assert_eq!(version(cluster.get((absent + 2) % 3, "k")), written);
        });
    }
}

#[test]
fn members_that_were_away_name_a_dead_former_keeper_together_with_their_dead_fellow() {
    let mut shape = Shape::tiny();
    shape.settings.repair_after = secs(4);
    tell(shape, |cluster| {
        let written = version(cluster.put(0, "k", 9000));
        cluster.destroy(2);
        let heir = cluster.join();
        // Until a checkpoint, a restart would bring back the old members.
        cluster.sleep(secs(60));
        assert!(members(cluster, "k").contains(&heir));
        cluster.destroy(heir);
        cluster.kill(0);
        cluster.kill(1);
        cluster.sleep(secs(70));
        cluster.start(0);
        cluster.start(1);
        cluster.replace_the_awaited();
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}

#[test]
fn a_node_that_returns_just_as_it_is_being_suspended_keeps_its_replicas() {
    tell(Shape::default(), |cluster| {
        let [a, _, c] = members(cluster, "k");
        version(cluster.put(a, "k", 9000));
        let before = route(cluster, &Key::user("k").unwrap()).range;
        cluster.isolate(c, Cut::Drop);
        cluster.sleep(secs(45));
        // The first step then takes longer than its return does.
        cluster.machines[a].disk_time = ms(400)..ms(450);
        let began = Rc::new(Cell::new(false));
        let seen = began.clone();
        cluster.script.censor = Some(Box::new(move |_, _, message| {
            if let Message::Group(GroupMessage { range, body: Body::Append { entries, .. }, .. }) = message {
                seen.set(seen.get() || (*range == before.id && !entries.is_empty()));
            }
            false
        }));
        assert!(cluster.run_until(secs(10), |_| began.get()), "no suspension began");
        cluster.heal_network();
        cluster.sleep(secs(10));
        cluster.end_faults();
        cluster.wait_until_healthy();
        assert_eq!(route(cluster, &Key::user("k").unwrap()).range.members, before.members);
    });
}

#[test]
fn a_reboot_does_not_wait_for_a_disk_that_has_stalled() {
    for (stalled_for, is_clean) in [(secs(60), false), (secs(5), true)] {
        tell(Shape::default(), |cluster| {
            let [a, b, c] = members(cluster, "k");
            cluster.machines[c].stalled_until = cluster.now + secs(600);
            time_to_write(cluster, a, "k");
            cluster.sleep(stalled_for);
            if is_clean {
                stop(cluster, b);
            }
            reboot(cluster, b);
            assert!(time_to_write(cluster, b, "k") < secs(4));
        });
    }
}

#[test]
fn restarts_of_the_others_do_not_put_off_a_suspension() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        cluster.kill(c);
        for node in [a, b] {
            cluster.sleep(secs(20));
            cluster.kill(node);
            cluster.start(node);
        }
        cluster.sleep(secs(20));
        reboot(cluster, b);
        assert!(time_to_write(cluster, b, "k") < secs(4));
    });
}
