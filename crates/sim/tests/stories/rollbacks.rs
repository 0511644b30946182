//! Every node's disk is put back to a copy, and readers keep their points.

use crate::{fill, time_to_write};
use oncekv_sim::{Cluster, Reader, Shape, secs};
use oncekv_types::{Error, Key, Space, Span};

fn reader(cluster: &mut Cluster) -> Reader {
    let mut reader = Reader::new(Span::prefix(Key::new(Space::User, "")));
    cluster.pass(0, &mut reader).unwrap();
    reader
}

fn restart_all(cluster: &mut Cluster, mut meanwhile: impl FnMut(&mut Cluster, usize)) {
    cluster.nodes().for_each(|node| cluster.cut_power(node));
    cluster.nodes().for_each(|node| meanwhile(cluster, node));
    cluster.sleep(secs(1));
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.wait_until_healthy();
}

/// Acknowledged writes are undone, so the run doesn't end with the usual checks.
#[test]
fn a_rollback_ends_the_points_that_saw_what_it_undid_and_no_other() {
    for (seed, writes_again) in (0..6).zip([true, false].into_iter().cycle()) {
        let cluster = &mut Cluster::new(seed, Shape::default());
        cluster.wait_until_healthy();
        fill(cluster, 0, 0..4, 100);
        let (mut earlier, mut images) = (reader(cluster), Vec::new());
        restart_all(cluster, |cluster, node| images.push(cluster.image(node)));
        fill(cluster, 0, 2..6, 100);
        let mut undone = reader(cluster);
        restart_all(cluster, |cluster, node| drop(cluster.swap_disk(node, Some(images[node].clone()))));
        if writes_again {
            time_to_write(cluster, 0, "later");
        }
        assert_eq!(cluster.pass(0, &mut undone), Err(Error::PointGone), "seed {seed}");
        assert_eq!(cluster.pass(0, &mut earlier).unwrap().len(), usize::from(writes_again), "seed {seed}");
    }
}

#[test]
fn a_rollback_ends_a_point_that_a_fast_clock_had_dated_beyond_it() {
    for (seed, (waits, stops_again)) in (0..).zip([(false, false), (true, false), (true, true)]) {
        let cluster = &mut Cluster::new(seed, Shape::default());
        cluster.wait_until_healthy();
        fill(cluster, 0, 0..4, 100);
        let (mut earlier, mut images) = (reader(cluster), Vec::new());
        restart_all(cluster, |cluster, node| {
            images.push(cluster.image(node));
            cluster.machines[node].wall_skew_ms = 100_000;
        });
        fill(cluster, 0, 2..6, 100);
        let mut undone = reader(cluster);
        restart_all(cluster, |cluster, node| {
            cluster.swap_disk(node, Some(images[node].clone()));
            cluster.machines[node].wall_skew_ms = 0;
        });
        time_to_write(cluster, 0, "later");
        if waits {
            cluster.sleep(secs(150));
            time_to_write(cluster, 0, "later");
        }
        if stops_again {
            restart_all(cluster, |_, _| {});
            time_to_write(cluster, 0, "later");
        }
        assert_eq!(cluster.pass(0, &mut undone), Err(Error::PointGone), "seed {seed}");
        assert_eq!(cluster.pass(0, &mut earlier).unwrap().len(), 1, "seed {seed}");
    }
}

#[test]
fn a_second_recovery_from_the_same_copy_ends_the_points_of_the_first() {
    let cluster = &mut Cluster::new(0, Shape::default());
    cluster.wait_until_healthy();
    fill(cluster, 0, 0..4, 100);
    cluster.sleep(secs(1));
    let image = cluster.image(0);
    [1, 2].into_iter().for_each(|node| cluster.destroy(node));
    let recover = |cluster: &mut Cluster| {
        cluster.cut_power(0);
        cluster.swap_disk(0, Some(image.clone()));
        cluster.start(0);
        cluster.sleep(secs(15));
        for rescue in cluster.eventually("no preview", Cluster::preview_recovery) {
            cluster.call(0, rescue.request()).unwrap();
        }
        time_to_write(cluster, 0, "later");
    };
    recover(cluster);
    let mut undone = reader(cluster);
    undone.point.as_mut().unwrap().may_miss_deletes = true;
    recover(cluster);
    assert_eq!(cluster.pass(0, &mut undone), Err(Error::PointGone));
}

#[test]
fn a_point_outlasts_three_stops_of_all_nodes_and_any_number_of_restarts_in_turn() {
    crate::tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..4, 100);
        let mut reader = reader(cluster);
        for _ in 0..3 {
            restart_all(cluster, |_, _| {});
            time_to_write(cluster, 0, "later");
            for node in cluster.nodes() {
                cluster.kill(node);
                cluster.start(node);
                cluster.wait_until_healthy();
            }
            time_to_write(cluster, 0, "later");
        }
        assert_eq!(cluster.pass(0, &mut reader).unwrap().len(), 1);
    });
}

#[test]
fn a_follower_takes_a_point_that_is_ahead_of_it_by_an_entry_which_changes_nothing() {
    crate::tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..4, 100);
        cluster.sleep(secs(70));
        let [leader, follower, _] = crate::members(cluster, "000/");
        cluster.machines[follower].stalled_until = cluster.now + oncekv_sim::ms(80);
        let mut reader = Reader::new(Span::prefix(Key::new(Space::User, "000/")));
        assert_eq!(
            [leader, follower].map(|node| cluster.pass(node, &mut reader).map(|keys| keys.is_empty())),
            [Ok(false), Ok(true)]
        );
    });
}
