//! Cases that random runs found, retold so that they don't depend on a seed.

use crate::{fill, members, route, spoil, tell, time_to_write, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Damage, Load, Shape, ms, secs};
use oncekv_storage::disk::LostSpan;
use oncekv_types::{Change, DeleteSpan, Key, Space, Span, Value};
use oncekv_wire::{Body, GroupMessage, Message};

/// Leaves a put in the leader's log alone, and reboots the followers, which will then take that log as their floor.
/// `small_puts` come before it.
fn strand_a_put(cluster: &mut Cluster, small_puts: usize) -> ([usize; 3], Value) {
    let nodes @ [leader, ..] = members(cluster, "k");
    cluster.isolate(leader, Cut::Drop);
    for _ in 0..small_puts {
        let small = cluster.write("small", Some(100));
        cluster.submit(leader, Request::Write(small));
        cluster.sleep(ms(20));
    }
    (nodes, put_and_reboot_the_followers(cluster, nodes, 1 << 20))
}

fn put_and_reboot_the_followers(cluster: &mut Cluster, [leader, one, other]: [usize; 3], size_bytes: usize) -> Value {
    let write = cluster.write("k", Some(size_bytes));
    let Change::Put { value, .. } = write.change.clone() else { unreachable!("it has a size") };
    cluster.submit(leader, Request::Write(write));
    cluster.sleep(ms(100));
    for follower in [one, other] {
        cluster.cut_power(follower);
        cluster.start(follower);
    }
    value
}

/// Strands a put, and kills the leader with that put's value damaged.
fn strand_a_damaged_put(cluster: &mut Cluster, small_puts: usize) -> [usize; 3] {
    let (nodes @ [leader, ..], value) = strand_a_put(cluster, small_puts);
    kill_and_damage(cluster, leader, &value);
    nodes
}

fn kill_and_damage(cluster: &mut Cluster, node: usize, value: &Value) {
    cluster.kill(node);
    assert_eq!(cluster.machines[node].media().damage_value(&mut cluster.dice, value.bytes()), 1);
}

fn lose_all_entries(cluster: &mut Cluster) {
    cluster.script.censor = Some(Box::new(
        |_, _, message| matches!(message, Message::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) if !entries.is_empty()),
    ));
}

/// Had its value been intact, the put would have committed, since it is the followers' floor.
fn write_past_the_damage(cluster: &mut Cluster, [_, one, _]: [usize; 3]) {
    time_to_write(cluster, one, "other");
    assert_eq!(cluster.get(one, "k"), Ok(Response::Absent));
}

#[test]
fn nobody_waits_for_an_uncommitted_entry_that_is_lost_with_its_disk() {
    tell(Shape::default(), |cluster| {
        let ([leader, one, other], _) = strand_a_put(cluster, 0);
        cluster.heal_network();
        [one, other].into_iter().for_each(|to| cluster.conditions(leader, to).bytes_per_s = 50_000);
        cluster.sleep(secs(2));
        cluster.swap_disk(leader, None);
        [one, other].into_iter().for_each(|to| cluster.break_connection(leader, to));
        cluster.end_faults();
        time_to_write(cluster, one, "k");
    });
}

#[test]
fn nobody_waits_for_an_uncommitted_entry_that_is_damaged() {
    tell(Shape::default(), |cluster| {
        let nodes = strand_a_damaged_put(cluster, 0);
        cluster.end_faults();
        write_past_the_damage(cluster, nodes);
    });
}

#[test]
fn nobody_waits_for_a_damaged_entry_on_a_replica_that_cannot_lead() {
    tell(Shape::default(), |cluster| {
        let nodes @ [leader, ..] = strand_a_damaged_put(cluster, 1);
        cluster.machines[leader].media().ruin_index(LostSpan { start: "k".into(), end: "l".into() });
        cluster.end_faults();
        write_past_the_damage(cluster, nodes);
    });
}

#[test]
fn the_entries_before_a_damaged_one_are_offered_again_if_they_are_lost_on_the_way() {
    tell(Shape::default(), |cluster| {
        let nodes = strand_a_damaged_put(cluster, 1);
        cluster.end_faults();
        lose_all_entries(cluster);
        cluster.sleep(secs(3));
        cluster.end_faults();
        write_past_the_damage(cluster, nodes);
    });
}

/// A follower with a small disk takes only a few of a prefix's steps at a time, however many it is offered.
#[test]
fn a_leader_hands_on_all_that_comes_before_a_damaged_entry() {
    let mut shape = Shape::tiny();
    shape.settings.range_max_bytes = 1 << 30;
    tell(shape, |cluster| {
        let nodes @ [leader, ..] = members(cluster, "k");
        lose_all_entries(cluster);
        for name in (0..30).map(|number| format!("gone/{number}")) {
            let start = Key::new(Space::User, &name);
            let span = Span { end: start.successor(), start };
            let step = DeleteSpan { span, idempotency_key: name, permit: None, expiry: None };
            cluster.submit(leader, Request::DeleteSpan(step));
        }
        cluster.sleep(ms(50));
        let value = put_and_reboot_the_followers(cluster, nodes, 20_000);
        kill_and_damage(cluster, leader, &value);
        cluster.end_faults();
        write_past_the_damage(cluster, nodes);
    });
}

#[test]
fn a_resignation_that_overtakes_the_leader_s_last_entries_still_counts() {
    tell(Shape::default(), |cluster| {
        let [leader, one, other] = members(cluster, "k");
        [one, other].into_iter().for_each(|to| cluster.conditions(leader, to).bytes_per_s = 500_000);
        cluster.machines[leader].stalled_until = cluster.now + ms(1900);
        let write = cluster.write("k", Some(1 << 20));
        cluster.submit(leader, Request::Write(write));
        cluster.sleep(secs(3));
        assert!(time_to_write(cluster, one, "k") < secs(3));
    });
}

#[test]
fn a_drained_node_takes_a_repair_only_once_its_drain_is_called_off() {
    tell(Shape { nodes: 4, ..Shape::tiny() }, |cluster| {
        fill(cluster, 0, 0..32, 12_000);
        cluster.set_draining(3, true);
        cluster.sleep(secs(20));
        assert_eq!(cluster.metrics(3).replicas, 0);
        cluster.cut_power(0);
        cluster.machines[0].destroyed = true;
        cluster.sleep(cluster.shape.settings.repair_after + secs(60));
        assert_eq!(cluster.metrics(3).replicas, 0);
        cluster.set_draining(3, false);
        let status = cluster.wait_until_healthy();
        assert_eq!(cluster.metrics(3).replicas, status.ranges);
    });
}

#[test]
fn ranges_keep_merging_and_serving_with_a_member_away() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..48, 12_000);
        cluster.wait_until_healthy();
        cluster.meddling_until = cluster.now + secs(6);
        cluster.sleep(secs(2));
        cluster.isolate(2, Cut::Drop);
        cluster.sleep(secs(8));
        for number in 0..48 {
            assert!(time_to_write(cluster, 0, &Load::key(number)) < secs(1));
        }
    });
}

#[test]
fn a_follower_that_has_to_copy_keeps_a_value_that_only_its_log_has() {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.storage.cache_bytes) = (1000, 0);
    tell(shape, |cluster| {
        let [leader, holder, absent] = members(cluster, "k");
        cluster.kill(absent);
        let written = version(cluster.put(leader, "k", 9000));
        cluster.kill(holder);
        for _ in 0..20 {
            cluster.machines[leader].media().damage(&mut cluster.dice, Damage::FlipValueBits);
        }
        cluster.start(absent);
        time_to_write(cluster, leader, "other");
        fill(cluster, leader, 0..40, 100);
        cluster.sleep(secs(1));
        cluster.start(holder);
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(leader, "k")), written);
    });
}

#[test]
fn a_put_that_never_committed_does_not_displace_the_last_intact_copy_after_a_split() {
    let mut shape = Shape::tiny();
    (shape.settings.retained_log_bytes, shape.settings.storage.cache_bytes) = (1000, 0);
    shape.settings.repair_after = secs(600);
    tell(shape, |cluster| {
        let [holder, heir, absent] = members(cluster, "z");
        cluster.kill(absent);
        let written = version(cluster.put(holder, "z", 9000));
        cluster.sleep(secs(1));
        spoil(cluster, holder, "z", &[heir]);
        cluster.isolate(holder, Cut::Drop);
        assert!(cluster.put(holder, "z", 9000).is_err());

        cluster.start(absent);
        time_to_write(cluster, heir, "other");
        fill(cluster, heir, 0..40, 9000);
        cluster.sleep(secs(1));
        assert!(cluster.routes(heir).len() > 2);
        cluster.heal_network();
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(heir, "z")), written);
    });
}

#[test]
fn a_node_that_was_replaced_while_away_hands_over_the_last_intact_copy() {
    for applied in [true, false] {
        let mut shape = Shape { nodes: 4, ..Shape::tiny() };
        shape.settings.storage.cache_bytes = 0;
        tell(shape, |cluster| {
            let [leader, holder, absent] = members(cluster, "k");
            cluster.kill(absent);
            let written = version(cluster.put(leader, "k", 9000));
            cluster.sleep(if applied { secs(1) } else { ms(0) });
            cluster.kill(holder);
            cluster.start(absent);
            cluster.sleep(secs(20));
            let holder_id = cluster.id(holder);
            assert!(route(cluster, &Key::new(Space::User, "k")).range.member(holder_id).is_none());
            crate::spoil_on_all_members(cluster, "k");

            cluster.start(holder);
            cluster.wait_until_healthy();
            assert_eq!(version(cluster.get(leader, "k")), written);
        });
    }
}

#[test]
fn a_former_leader_of_the_system_range_finds_out_though_all_its_members_have_died() {
    let mut shape = Shape { nodes: 6, ..Shape::default() };
    shape.settings.repair_after = secs(4);
    tell(shape, |cluster| {
        let [leader, one, other] = crate::members_of(cluster, &Key::default());
        cluster.isolate(leader, Cut::Drop);
        for dead in [one, other] {
            cluster.sleep(secs(20));
            cluster.destroy(dead);
        }
        cluster.sleep(secs(20));
        cluster.heal_network();
        cluster.sleep(secs(20));
        let system = &cluster.routes(leader)[0].range;
        assert!(system.member(cluster.id(one)).is_none(), "it still believes {system:?}");
    });
}
