//! Copies within a range, which share their source's blocks.

use super::{applied, batch, key, saved_bytes};
use crate::{spoil, tell, time_to_write, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Shape, secs};
use oncekv_types::{Action, Error};

fn copy(cluster: &mut Cluster, from: &str, to: &str) {
    let Ok(Response::Found { item, value: Some(value) }) = cluster.get(0, from) else { panic!("{from} is absent") };
    let copy = cluster.transfer(Action::Copy, &key(from), (item.version, value.bytes()), &key(to));
    applied(cluster.call(0, batch(vec![copy])));
}

#[test]
fn a_copy_writes_no_value_and_outlives_its_source_and_a_power_cut() {
    tell(Shape::default(), |cluster| {
        for new_bytes in [Some(30_000), None, None] {
            let save = cluster.save_draft("b", new_bytes);
            version(cluster.call(0, Request::Write(save)));
        }
        cluster.sleep(secs(1));
        let saved_before = saved_bytes(cluster);
        [("b", "a"), ("b", "c"), ("a", "c"), ("c", "d")].into_iter().for_each(|(from, to)| copy(cluster, from, to));
        cluster.sleep(secs(1));
        assert_eq!(saved_bytes(cluster), saved_before);
        ["b", "a"].into_iter().for_each(|name| _ = cluster.delete(0, name).unwrap());
        let save = cluster.save_draft("d", Some(5000));
        version(cluster.call(0, Request::Write(save)));
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        (0..300).for_each(|_| _ = version(cluster.put(0, "churn", 30_000)));
        version(cluster.get(0, "c"));
    });
}

#[test]
fn a_blob_is_shared_by_64_keys_and_further_copies_are_written_anew() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "template", 9000));
        cluster.sleep(secs(1));
        let for_one = saved_bytes(cluster);
        (1..64).for_each(|number| copy(cluster, "template", &number.to_string()));
        assert_eq!(saved_bytes(cluster), for_one);
        copy(cluster, "template", "last");
        assert!(saved_bytes(cluster) > for_one);
    });
}

#[test]
fn a_shared_blob_that_is_damaged_on_two_nodes_is_repaired_for_all_its_keys() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "b", 9000));
        ["a", "c"].into_iter().for_each(|to| copy(cluster, "b", to));
        cluster.sleep(secs(1));
        spoil(cluster, 0, "b", &[0, 1]);
        cluster.delete(0, "a").unwrap();
        cluster.eventually("not verified", Cluster::verify);
        assert!(cluster.metrics(0).disk.damaged_values_total > 0);
    });
}

#[test]
fn copies_take_room_as_puts_do_so_that_a_replaced_disk_can_hold_them_all() {
    let mut shape = Shape::tiny();
    (shape.settings.range_max_bytes, shape.settings.range_max_keys) = (1 << 30, 1 << 30);
    tell(shape, |cluster| {
        cluster.script.orders = Some(Vec::new());
        version(cluster.put(0, "photo", 100_000));
        let Ok(Response::Found { item, value: Some(value) }) = cluster.get(0, "photo") else { panic!("it is gone") };
        let is_refused = |number: &usize| {
            cluster.sleep(secs(1));
            let copy =
                cluster.transfer(Action::Copy, &key("photo"), (item.version, value.bytes()), &key(&number.to_string()));
            cluster.call(0, batch(vec![copy])) == Err(Error::NoSpace)
        };
        let copies = (0..60).find(is_refused).expect("6 MB don't fit");
        assert!(copies > 20, "{copies}");
        cluster.swap_disk(2, None);
        cluster.start(2);
        cluster.sleep(secs(3));
        cluster.eventually("not verified", Cluster::verify);
        (0..copies).for_each(|number| _ = cluster.delete(0, &number.to_string()).unwrap());
    });
}

#[test]
fn a_follower_that_catches_up_shares_the_blobs_of_the_copies_that_it_missed() {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.repair_after) = (0, secs(600));
    tell(shape, |cluster| {
        version(cluster.put(0, "b", 30_000));
        cluster.sleep(secs(10));
        cluster.kill(2);
        time_to_write(cluster, 0, "other");
        cluster.sleep(secs(3));
        ["a", "c", "d"].into_iter().for_each(|to| copy(cluster, "b", to));
        ["d", "other"].into_iter().for_each(|name| _ = cluster.delete(0, name).unwrap());
        cluster.sleep(secs(10));
        cluster.start(2);
        cluster.sleep(secs(3));
        cluster.eventually("not verified", Cluster::verify);
        assert!((1..30_000).contains(&cluster.metrics(2).catch_up_bytes_total));
    });
}
