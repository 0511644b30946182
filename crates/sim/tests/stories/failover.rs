//! Leaders that crash, go silent or stall, and leaders that only seem to.

use crate::{elections, failovers, fill, members, members_of, tell, time_to_write, version};
use oncekv_service::Request;
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_types::{Error, Key, Space};
use oncekv_wire::{Body, Message, Op, Reply};
use std::time::Duration;
use std::{cell::Cell, rc::Rc};

fn fail_over(within: Duration, fault: impl Fn(&mut Cluster, usize)) {
    tell(Shape::default(), |cluster| {
        cluster.sleep(secs(3));
        let [leader, follower, _] = members(cluster, "k");
        version(cluster.put(follower, "k", 2000));
        fault(cluster, leader);
        let time = time_to_write(cluster, follower, "k");
        assert!(time <= within, "writes stopped for {time:?}");
    });
}

#[test]
fn writes_resume_within_a_second_and_a_half_of_a_crash() {
    fail_over(ms(1500), Cluster::kill);
}

#[test]
fn writes_resume_within_three_seconds_of_silence() {
    fail_over(secs(3), Cluster::cut_power);
    fail_over(secs(3), |cluster, leader| cluster.isolate(leader, Cut::Hold));
    fail_over(secs(3), |cluster, leader| cluster.pause(leader, secs(6), false));
}

#[test]
fn writes_resume_within_three_seconds_of_a_one_way_partition() {
    fail_over(secs(3), |cluster, leader| {
        cluster.nodes().for_each(|other| cluster.set_cut(leader, other, Some(Cut::Drop)))
    });
    fail_over(secs(6), |cluster, leader| {
        cluster.nodes().for_each(|other| cluster.set_cut(other, leader, Some(Cut::Drop)))
    });
}

#[test]
fn writes_resume_within_three_seconds_of_a_stalled_disk() {
    fail_over(secs(3), |cluster, leader| cluster.machines[leader].stalled_until = cluster.now + secs(20));
}

#[test]
fn a_clean_stop_hands_over_at_once() {
    fail_over(ms(300), Cluster::stop);
}

#[test]
fn a_leader_cut_off_refuses_reads_and_writes() {
    tell(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        version(cluster.put(leader, "k", 2000));
        cluster.isolate(leader, Cut::Drop);
        assert_eq!(cluster.get(leader, "k"), Err(Error::Unavailable));
        assert_eq!(cluster.put(leader, "k", 2000), Err(Error::Unavailable));
        assert!(cluster.scan_all(leader).is_err());
    });
}

#[test]
fn a_thawed_leader_gives_no_stale_read_on_the_strength_of_old_replies() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        let get = || Request::Get { key: Key::new(Space::User, "k"), value: true };
        version(cluster.put(leader, "k", 2000));
        for (from, to) in cluster.pairs() {
            cluster.conditions(from, to).duplicate_percent = 100;
        }
        cluster.nodes().for_each(|other| cluster.set_cut(other, leader, Some(Cut::Hold)));
        cluster.submit(leader, get());
        cluster.sleep(ms(5));
        cluster.pause(leader, secs(6), true);
        time_to_write(cluster, follower, "other");
        let written = version(cluster.put(follower, "k", 2000));

        let late = cluster.submit(leader, get());
        cluster.heal_network();
        assert_eq!(version(cluster.wait(late)), written);
    });
}

#[test]
fn large_values_on_slow_links_cause_no_election() {
    tell(Shape::default(), |cluster| {
        cluster.sleep(secs(3));
        for (from, to) in cluster.pairs() {
            cluster.conditions(from, to).bytes_per_s = 50_000_000 / 8;
        }
        let ([leader, ..], before) = (members(cluster, "k"), elections(cluster));
        for _ in 0..3 {
            let writes: Vec<_> = (0..6).map(|number| cluster.write(&Load::key(number), Some(2 << 20))).collect();
            let sent: Vec<_> = writes.into_iter().map(|write| cluster.submit(leader, Request::Write(write))).collect();
            sent.into_iter().for_each(|id| _ = version(cluster.wait(id)));
        }
        assert_eq!(elections(cluster), before);
    });
}

#[test]
fn splits_and_hand_overs_count_as_no_failover_and_a_crash_as_one_for_each_range() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..64, 12_000);
        cluster.sleep(secs(20));
        assert!(cluster.wait_until_healthy().ranges > 8 && cluster.coverage.times("range: hand-over") > 0);
        assert_eq!(failovers(cluster), 0);
        let led = cluster.metrics(0).leaders;
        cluster.kill(0);
        cluster.sleep(secs(3));
        assert!(led > 0);
        assert_eq!(failovers(cluster), led);
    });
}

#[test]
fn a_follower_that_comes_and_goes_disturbs_nobody() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        for _ in 0..3 {
            cluster.isolate(follower, Cut::Drop);
            cluster.sleep(secs(3));
            assert!(time_to_write(cluster, leader, "k") < ms(100));
            cluster.heal_network();
            cluster.sleep(ms(300));
            assert!(time_to_write(cluster, leader, "k") < ms(100));
        }
    });
}

#[test]
fn writes_take_at_most_four_seconds_however_slow_the_leader_s_disk_is() {
    for sync_ms in [300, 1000, 1400, 1700, 3000] {
        tell(Shape::default(), |cluster| {
            let [leader, follower, _] = members(cluster, "k");
            cluster.script.drag = Some(Box::new(move |node, _| ms(if node == leader { sync_ms } else { 0 })));
            for _ in 0..10 {
                let time = time_to_write(cluster, follower, "k");
                assert!(time < secs(4), "a write took {time:?} with syncs of {sync_ms} ms");
            }
        });
    }
}

/// It has no replica in which to see what became of a write that was on its way as the former leader ended.
#[test]
fn a_node_with_a_stale_route_sends_no_write_to_one_that_is_leaving() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        cluster.script.orders = Some(Vec::new());
        cluster.wait_until_healthy();
        let members = members(cluster, "k");
        let (leader, outsider) = (members[0], cluster.nodes().find(|node| !members.contains(node)).unwrap());
        version(cluster.put(outsider, "k", 2000));

        let is_told = Rc::new(Cell::new(false));
        let told = is_told.clone();
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            match message {
                Message::Pong { vitals, .. } if (from, to) == (leader, outsider) => told.set(vitals.leaving),
                Message::Call { op: Op::Write { .. }, .. } => assert_ne!(to, leader, "a write went to it"),
                _ => {}
            }
            to == outsider && matches!(message, Message::Return { result: Ok(Reply::Update(_)), .. })
        }));
        cluster.stop(leader);
        assert!(cluster.run_until(secs(2), |_| is_told.get()), "it ended without saying that it was leaving");
        cluster.sleep(ms(10));
        version(cluster.put(outsider, "k", 2000));
        (cluster.script.censor, cluster.script.orders) = (None, None);
    });
}

#[test]
fn puts_that_are_forwarded_over_a_slow_link_soon_stop_queueing_on_it() {
    tell(Shape::default(), |cluster| {
        cluster.sleep(secs(3));
        let [leader, follower, _] = members(cluster, "k");
        // Each put takes 0.8 s.
        cluster.conditions(follower, leader).bytes_per_s = 2_500_000;
        let mut flood = || {
            let (began, writes) = (cluster.now, Vec::from_iter((0..12).map(|_| cluster.write("k", Some(2_000_000)))));
            let sent = Vec::from_iter(writes.into_iter().map(|write| cluster.submit(follower, Request::Write(write))));
            assert!(sent.into_iter().filter(|&id| cluster.wait(id).is_ok()).count() >= 4);
            cluster.now - began
        };
        let slowest = flood().max(flood());
        assert!(slowest < secs(5), "an answer took {slowest:?}");
    });
}

/// Returns the key's members, the leader first, and a node that is none of them. Nothing moves afterwards.
fn members_and_outsider(cluster: &mut Cluster) -> ([usize; 3], usize) {
    cluster.script.orders = Some(Vec::new());
    cluster.wait_until_healthy();
    let members = members(cluster, "k");
    let outsider = cluster.nodes().find(|node| !members.contains(node)).unwrap();
    version(cluster.put(outsider, "k", 2000));
    (members, outsider)
}

/// Sends a put every 5 ms, before and after the fault, through the node that `via` picks from the leader and an outsider.
fn every_put_succeeds_through(via: fn(usize, usize) -> usize, fault: fn(&mut Cluster, usize)) {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        let ([leader, ..], outsider) = members_and_outsider(cluster);
        let (began, mut sent) = (cluster.now, Vec::new());
        for number in 0..40 {
            let write = cluster.write(&Load::key(number), Some(2000));
            sent.push(cluster.submit(via(leader, outsider), Request::Write(write)));
            cluster.sleep(if number == 20 { ms(1) } else { ms(5) });
            if number == 20 {
                fault(cluster, leader);
            }
        }
        sent.into_iter().for_each(|id| _ = version(cluster.wait(id)));
        assert!(cluster.now - began < secs(4), "they took {:?}", cluster.now - began);
        cluster.script.orders = None;
    });
}

fn stall(cluster: &mut Cluster, node: usize) {
    cluster.machines[node].stalled_until = cluster.now + secs(20);
}

#[test]
fn no_put_through_a_node_without_a_replica_fails_when_the_leader_dies_or_stalls() {
    for fault in [Cluster::kill, Cluster::cut_power, stall] {
        every_put_succeeds_through(|_, outsider| outsider, fault);
    }
}

#[test]
fn no_put_through_the_leader_fails_when_its_disk_stalls() {
    every_put_succeeds_through(|leader, _| leader, stall);
}

#[test]
fn a_leader_s_disk_that_stalls_for_a_second_adds_under_200_ms_to_any_put() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        let ([leader, ..], _) = members_and_outsider(cluster);
        cluster.sleep(secs(1));
        cluster.machines[leader].stalled_until = cluster.now + secs(1);
        let mut open = Vec::new();
        for number in 0..240 {
            let write = cluster.write(&Load::key(number), Some(20_000));
            open.push((cluster.now, cluster.submit(number % 4, Request::Write(write))));
            cluster.sleep(ms(5));
            open.retain(|&(_, id)| cluster.answer(id).cloned().map(version).is_none());
            assert!(open.iter().all(|&(sent, _)| cluster.now - sent < ms(200)), "at {:?}, {open:?} wait", cluster.now);
        }
        cluster.script.orders = None;
    });
}

#[test]
fn disks_that_stall_together_move_no_leader() {
    tell(Shape::default(), |cluster| {
        cluster.script.orders = Some(Vec::new());
        cluster.sleep(secs(2));
        let [leader, ..] = members(cluster, "k");
        let before = cluster.coverage.times("range: hand-over");
        cluster.machines.iter_mut().for_each(|machine| machine.stalled_until = cluster.now + ms(900));
        let write = cluster.write("k", Some(2000));
        cluster.submit(leader, Request::Write(write));
        cluster.sleep(ms(850));
        assert_eq!(cluster.coverage.times("range: hand-over"), before);
        cluster.script.orders = None;
    });
}

/// A hand-over to it would hold up that range's writes.
#[test]
fn a_node_that_has_handed_over_for_a_stall_is_given_no_range_back_while_that_lasts() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..64, 12_000);
        cluster.sleep(secs(20));
        let [coordinator, ..] = members_of(cluster, &Key::default());
        let stalled = (coordinator + 1) % 3;
        cluster.machines[stalled].stalled_until = cluster.now + ms(1300);
        cluster.script.censor = Some(Box::new(move |_, to, message| {
            assert!(to != stalled || !matches!(message, Message::Group(it) if it.body == Body::TakeOver));
            false
        }));
        fill(cluster, coordinator, 0..64, 100);
        cluster.sleep((cluster.machines[stalled].stalled_until).saturating_sub(cluster.now));
        assert_eq!(cluster.metrics(stalled).leaders, 0);
        cluster.script.censor = None;
    });
}

#[test]
fn a_disk_that_stalls_for_a_second_does_not_move_placement() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..64, 12_000);
        cluster.sleep(secs(20));
        let [coordinator, ..] = members_of(cluster, &Key::default());
        let key = (0..64).map(Load::key).find(|key| members(cluster, key)[0] == coordinator).unwrap();
        version(cluster.put(coordinator, &key, 2000));
        let stalled_at = cluster.now;
        cluster.machines[coordinator].stalled_until = stalled_at + secs(1);
        version(cluster.put(coordinator, &key, 2000));
        assert!(cluster.now - stalled_at < ms(500), "its range was not handed over");
        cluster.sleep(secs(2));
        assert_eq!(members_of(cluster, &Key::default())[0], coordinator);
    });
}

#[test]
fn a_new_coordinator_counts_a_dead_node_s_silence_from_its_death() {
    let mut shape = Shape { nodes: 4, founders: 4, ..Shape::default() };
    (shape.settings.suspend_after, shape.settings.repair_after) = (secs(100), secs(100));
    tell(shape, |cluster| {
        cluster.sleep(secs(30));
        let [coordinator, dead, other] = members_of(cluster, &Key::default());
        cluster.kill(dead);
        cluster.sleep(secs(60));
        cluster.kill(coordinator);
        cluster.start(coordinator);
        cluster.sleep(secs(10));
        let left = cluster.status(other).unwrap().repair_starts_in_seconds.unwrap();
        assert!((25..35).contains(&left), "the repair starts in {left} s");
    });
}
