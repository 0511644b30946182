//! A date that is ahead passes to no other key. s5cmd leaves out of a listing what is dated after it began.

use crate::{members, tell, tell_in_every_format};
use oncekv_service::Response;
use oncekv_sim::{Cluster, Shape, secs};
use oncekv_types::Outcome;

fn put(cluster: &mut Cluster, node: usize, key: &str) -> u64 {
    cluster.eventually("no put", |cluster| cluster.put(node, key, 100).map_err(|error| error.to_string()));
    match cluster.get(node, key) {
        Ok(Response::Found { item, .. }) => item.modified_unix_ms / 1000,
        other => panic!("{other:?}"),
    }
}

fn put_ahead(cluster: &mut Cluster, leader: usize) -> u64 {
    cluster.machines[leader].wall_skew_ms = 55_000;
    let ahead = put(cluster, leader, "k");
    cluster.machines[leader].wall_skew_ms = 0;
    ahead
}

/// One value is dated 55 s ahead, and every node restarts with a right clock.
fn put_beside_a_date_that_is_ahead(is_deleted: bool) {
    tell_in_every_format(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        let ahead = put_ahead(cluster, leader);
        if is_deleted {
            assert_eq!(cluster.delete(leader, "k"), Ok(Response::Written(Outcome::Deleted)));
        }
        cluster.nodes().for_each(|node| cluster.stop(node));
        assert!(cluster.run_until(secs(20), |cluster| cluster.machines.iter().all(|machine| !machine.is_up())));
        cluster.nodes().for_each(|node| cluster.start(node));
        assert!(put(cluster, 0, "l") < ahead, "another key took the date");
        assert!(put(cluster, 0, "k") >= ahead);
    });
}

#[test]
fn a_value_that_is_dated_ahead_moves_no_other_key_s_date() {
    put_beside_a_date_that_is_ahead(false);
}

#[test]
fn a_deleted_value_that_was_dated_ahead_moves_no_other_key_s_date() {
    put_beside_a_date_that_is_ahead(true);
}

#[test]
fn a_value_that_was_dated_ahead_moves_no_other_date_on_a_node_that_has_copied_its_range() {
    tell_in_every_format(Shape::default(), |cluster| {
        let [leader, second, third] = members(cluster, "k");
        let ahead = put_ahead(cluster, leader);
        cluster.delete(leader, "k").unwrap();
        for node in [second, third] {
            cluster.swap_disk(node, None);
            cluster.start(node);
            cluster.sleep(secs(3));
            cluster.wait_until_healthy();
        }
        cluster.kill(leader);
        assert!(put(cluster, third, "l") < ahead, "another key took the date");
        assert!(put(cluster, third, "k") >= ahead);
    });
}

#[test]
fn no_new_key_is_dated_ahead_after_the_clocks_are_set_back() {
    tell(Shape::default(), |cluster| {
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 55_000);
        let ahead = put(cluster, 0, "k");
        cluster.delete(0, "k").unwrap();
        cluster.sleep(secs(20));
        put(cluster, 0, "m");
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 0);
        cluster.sleep(secs(3));
        assert!(put(cluster, 0, "l") < ahead, "another key took the date");
    });
}
