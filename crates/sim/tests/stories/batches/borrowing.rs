//! Moves between two ranges on the same nodes.

use super::{applied, batch, key, rename, saved_bytes};
use crate::{fill, index_loss::items, members, route, tell, time_to_write, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Load, Shape, secs};
use oncekv_storage::disk::LostSpan;
use oncekv_wire::{Message, Op};

const FILES: usize = 12;

/// The story gets a batch that moves the first files to the last range.
fn tell_of_a_move(story: impl Fn(&mut Cluster, Request)) {
    let mut shape = Shape::default();
    (shape.settings.range_max_bytes, shape.settings.borrow_from_bytes) = (250_000, 50_000);
    tell(shape, |cluster| {
        fill(cluster, 0, 0..40, 9000);
        cluster.sleep(secs(10));
        cluster.script.orders = Some(Vec::new());
        assert!(!route(cluster, &key("z")).range.span.contains(&key(&Load::key(FILES))));
        let moves = (0..FILES).map(|number| rename(cluster, &Load::key(number), &format!("z{number}"))).collect();
        story(cluster, batch(moves));
        cluster.script = Default::default();
        cluster.wait_until_healthy();
        (0..FILES).for_each(|number| _ = version(cluster.get(0, &format!("z{number}"))));
    });
}

#[test]
fn a_move_between_ranges_on_the_same_nodes_writes_no_value() {
    tell_of_a_move(|cluster, moves| {
        let saved_before = saved_bytes(cluster);
        applied(cluster.call(0, moves));
        cluster.sleep(secs(2));
        let fetched_bytes: u64 = cluster.nodes().map(|node| cluster.metrics(node).catch_up_bytes_total).sum();
        assert_eq!((saved_bytes(cluster), fetched_bytes), (saved_before, 0));
    });
}

#[test]
fn values_that_have_moved_between_ranges_outlast_a_power_cut_of_all_nodes() {
    tell_of_a_move(|cluster, moves| {
        applied(cluster.call(0, moves));
        // A restart then knows that the sources' deletes have committed.
        version(cluster.put(0, &Load::key(0), 10));
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        cluster.nodes().for_each(|node| cluster.start(node));
    });
}

#[test]
fn a_move_writes_its_values_if_no_majority_says_that_it_has_borrowed_them() {
    tell_of_a_move(|cluster, moves| {
        cluster.script.censor =
            Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::Secure(_), .. })));
        let (saved_before, leader) = (saved_bytes(cluster), members(cluster, "z")[0]);
        applied(cluster.call(leader, moves));
        assert!(saved_bytes(cluster) > saved_before);
    });
}

/// It must lose no write, so the record of the history goes on.
fn force_all(cluster: &mut Cluster) {
    cluster.sleep(secs(15));
    for rescue in cluster.eventually("no preview", Cluster::preview_recovery) {
        assert_eq!(cluster.call(0, rescue.request()), Ok(Response::Done));
    }
}

#[test]
fn recover_keeps_the_values_that_its_one_survivor_has_borrowed() {
    tell_of_a_move(|cluster, moves| {
        applied(cluster.call(0, moves));
        cluster.sleep(secs(2));
        [1, 2].into_iter().for_each(|node| cluster.destroy(node));
        force_all(cluster);
        (0..2).for_each(|_| _ = cluster.join());
    });
}

/// Node 2 still has the values under their old keys.
#[test]
fn a_merge_with_a_copy_from_before_a_move_leaves_each_value_only_under_its_new_key() {
    tell_of_a_move(|cluster, moves| {
        cluster.sleep(secs(30));
        cluster.kill(2);
        [Load::key(FILES), "z".into()].iter().for_each(|name| _ = time_to_write(cluster, 0, name));
        applied(cluster.call(0, moves));
        cluster.sleep(secs(3));
        [0, 1].into_iter().for_each(|node| cluster.stop(node));
        assert!(cluster.run_until(secs(20), |cluster| cluster.machines.iter().all(|machine| !machine.is_up())));
        let target = |number: usize| [b"k", key(&format!("z{number}")).raw()].concat().into();
        for node in cluster.nodes() {
            cluster.machines[node].media().lose_rows(items(3 * node..3 * node + 3));
            cluster.machines[node].media().lose_rows(LostSpan { start: target(3 * node), end: target(3 * node + 3) });
            cluster.start(node);
        }
        force_all(cluster);
        (0..FILES).for_each(|number| assert_eq!(cluster.get(0, &Load::key(number)), Ok(Response::Absent)));
    });
}
