//! A replica that has only the keys votes in the place of a suspended one.

use crate::{fill, members, route, tell, time_to_write, version};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_types::{Descriptor, Health, Key, Version};
use oncekv_wire::{Message, Op};

const VALUE_BYTES: usize = 100_000;

fn shape() -> Shape {
    Shape { nodes: 6, ..Shape::default() }
}

fn range(cluster: &mut Cluster) -> Descriptor {
    route(cluster, &Key::user("k").unwrap()).range
}

fn versions(cluster: &mut Cluster, via: usize) -> Vec<Version> {
    (0..16).map(|number| version(cluster.get(via, &Load::key(number)))).collect()
}

/// Kills a member, and waits until a stand-in votes. Returns the two that are left, the dead one, and the stand-in.
fn lose_a_member(cluster: &mut Cluster) -> [usize; 4] {
    fill(cluster, 0, 0..16, VALUE_BYTES);
    cluster.sleep(secs(5));
    cluster.wait_until_healthy();
    let [a, b, dead] = members(cluster, "k");
    cluster.kill(dead);
    cluster.sleep(secs(60));
    let range = range(cluster);
    assert_eq!((range.voters().count(), range.suspended().count()), (3, 1), "{range:?}");
    let stand_in = cluster.number(range.stand_ins().next().expect("it has the values already"));
    [a, b, dead, stand_in]
}

fn block_fetches(cluster: &mut Cluster) {
    cluster.script.censor = Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::Fetch(_), .. })));
}

/// A call that was lost on a working link would be awaited for minutes.
fn allow_fetches(cluster: &mut Cluster) {
    cluster.script.censor = None;
    cluster.pairs().into_iter().for_each(|(from, to)| cluster.break_connection(from, to));
}

#[test]
fn a_range_serves_through_a_second_failure_a_minute_after_the_first() {
    tell(shape(), |cluster| {
        let [a, b, _, stand_in] = lose_a_member(cluster);
        assert!(cluster.metrics(stand_in).catch_up_bytes_total < VALUE_BYTES as u64);
        assert_eq!(cluster.status(a).unwrap().health, Health::Degraded);
        let before = versions(cluster, a);
        cluster.kill(a);
        assert!(time_to_write(cluster, b, "k") < secs(5));
        assert_eq!(versions(cluster, stand_in), before);
    });
}

#[test]
fn a_member_that_returns_takes_its_place_back_and_no_value_is_copied() {
    tell(shape(), |cluster| {
        let [a, b, dead, stand_in] = lose_a_member(cluster);
        cluster.start(dead);
        cluster.sleep(secs(5));
        cluster.wait_until_healthy();
        let range = range(cluster);
        assert!([a, b, dead].iter().all(|&node| range.member(cluster.id(node)).is_some()) && range.members.len() == 3);
        assert!([dead, stand_in].iter().all(|&node| cluster.metrics(node).catch_up_bytes_total < VALUE_BYTES as u64));
    });
}

#[test]
fn a_stand_in_fetches_the_values_once_the_repair_is_due() {
    let mut shape = shape();
    shape.settings.repair_after = secs(90);
    tell(shape, |cluster| {
        let [a, _, dead, stand_in] = lose_a_member(cluster);
        cluster.destroy(dead);
        cluster.sleep(secs(40));
        cluster.wait_until_healthy();
        assert_eq!(range(cluster).stand_ins().count(), 0);
        assert!(cluster.metrics(stand_in).catch_up_bytes_total >= 16 * VALUE_BYTES as u64);
        version(cluster.put(a, "k", 100));
    });
}

/// The stand-ins are a majority, and could remove it. The status would then advise to forget it, and to erase its folder.
#[test]
fn the_last_holder_of_the_values_stays_a_member_however_long_it_is_down() {
    let mut shape = shape();
    shape.settings.repair_after = secs(200);
    tell(shape, |cluster| {
        let [a, last, dead, stand_in] = lose_a_member(cluster);
        let before = versions(cluster, a);
        block_fetches(cluster);
        [dead, a].into_iter().for_each(|node| cluster.destroy(node));
        cluster.sleep(secs(70));
        assert_eq!(range(cluster).stand_ins().count(), 2);
        cluster.kill(last);
        allow_fetches(cluster);
        cluster.sleep(secs(300));
        time_to_write(cluster, stand_in, "k");
        assert!(cluster.get(stand_in, &Load::key(0)).is_err());
        assert!(range(cluster).member(cluster.id(last)).is_some());

        cluster.start(last);
        cluster.sleep(secs(30));
        cluster.wait_until_healthy();
        assert_eq!(versions(cluster, stand_in), before);
    });
}

#[test]
fn the_last_holder_of_the_values_is_drained_only_once_two_others_have_them() {
    let mut shape = shape();
    shape.settings.repair_after = secs(200);
    tell(shape, |cluster| {
        let [a, last, dead, stand_in] = lose_a_member(cluster);
        let before = versions(cluster, a);
        block_fetches(cluster);
        [dead, a].into_iter().for_each(|node| cluster.destroy(node));
        cluster.sleep(secs(70));
        cluster.set_draining(last, true);
        cluster.sleep(secs(200));
        assert!(range(cluster).member(cluster.id(last)).is_some());

        allow_fetches(cluster);
        cluster.eventually("not drained", |cluster| {
            cluster.sleep(ms(100));
            range(cluster).member(cluster.id(last)).map_or(Ok(()), |member| Err(format!("{member:?}")))
        });
        cluster.destroy(last);
        time_to_write(cluster, stand_in, "k");
        assert_eq!(versions(cluster, stand_in), before);
        cluster.join();
    });
}
