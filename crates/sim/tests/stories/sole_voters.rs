//! Old disks from a time when their node was the only voter.

use crate::{fill, tell, time_to_write, version};
use oncekv_service::Response;
use oncekv_sim::{Cluster, Cut, Load, Media, Shape, ms, secs};
use oncekv_types::Error;

/// The history's check finds any stale answer, and any put that is lost.
fn go_back_under_load(cluster: &mut Cluster, image: Media, cut: Option<Cut>) {
    cluster.wait_until_healthy();
    fill(cluster, 1, 0..8, 500);
    cluster.swap_disk(0, Some(image));
    cluster.sleep(secs(3));
    cut.into_iter().for_each(|cut| cluster.isolate(0, cut));
    // It hears its fellows only after a moment.
    [1, 2].into_iter().for_each(|node| cluster.conditions(node, 0).delay = ms(600)..ms(700));
    cluster.start(0);
    cluster.set_load(Some(Load { gap: ms(2)..ms(8), keys: 0..8, write_percent: 20, ..Load::default() }));
    cluster.sleep(secs(5));
    cluster.set_load(None);
    if cut.is_some() {
        assert_eq!(cluster.get(0, &Load::key(0)), Err(Error::Unavailable));
    }
}

#[test]
fn a_disk_from_just_after_a_recovery_waits_for_the_nodes_that_were_given_up() {
    for cut in [None, Some(Cut::Drop)] {
        tell(Shape::default(), |cluster| {
            fill(cluster, 0, 0..8, 500);
            cluster.sleep(secs(1));
            [1, 2].into_iter().for_each(|node| cluster.destroy(node));
            cluster.sleep(secs(5));
            for rescue in cluster.preview_recovery().unwrap() {
                assert_eq!(cluster.call(0, rescue.request()), Ok(Response::Done));
            }
            let image = cluster.image(0);
            [1, 2].into_iter().for_each(|node| cluster.take_over(node));
            cluster.sleep(secs(10));
            go_back_under_load(cluster, image, cut);
        });
    }
}

#[test]
fn a_disk_from_the_days_of_one_node_waits_for_its_fellows() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::default() }, |cluster| {
        fill(cluster, 0, 0..8, 500);
        let image = cluster.image(0);
        (0..2).for_each(|_| _ = cluster.join());
        cluster.sleep(secs(20));
        go_back_under_load(cluster, image, None);
    });
}

fn go_back_to_one_node_that_cannot_call(end: fn(&mut Cluster, usize)) {
    tell(Shape { nodes: 1, founders: 1, ..Shape::default() }, |cluster| {
        fill(cluster, 0, 0..8, 500);
        let image = cluster.image(0);
        (0..2).for_each(|_| _ = cluster.join());
        cluster.sleep(secs(20));
        fill(cluster, 1, 0..8, 500);
        end(cluster, 0);
        cluster.swap_disk(0, Some(image));
        [1, 2].into_iter().for_each(|node| cluster.set_cut(0, node, Some(Cut::Drop)));
        cluster.start(0);
        cluster.sleep(secs(10));
        assert_eq!(cluster.get(0, &Load::key(0)), Err(Error::Unavailable));
    });
}

#[test]
fn a_disk_from_the_days_of_one_node_waits_for_fellows_that_call_and_cannot_be_called() {
    go_back_to_one_node_that_cannot_call(Cluster::kill);
}

#[test]
fn it_waits_for_them_after_a_reboot_too_when_no_witness_shows_that_it_is_old() {
    go_back_to_one_node_that_cannot_call(Cluster::cut_power);
}

#[test]
fn a_single_node_serves_soon_after_a_reboot() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::default() }, |cluster| {
        let written = version(cluster.put(0, "k", 500));
        cluster.cut_power(0);
        cluster.start(0);
        assert!(time_to_write(cluster, 0, "other") < secs(3));
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}

/// Whatever a power cut leaves of the log's mark must not pass for a loss, which only `recover` would end.
#[test]
fn a_single_node_serves_soon_after_power_cuts_under_load() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::tiny() }, |cluster| {
        for _ in 0..10 {
            cluster.set_load(Some(Load { gap: ms(1)..ms(4), write_percent: 80, ..Load::default() }));
            let time = ms(cluster.dice.within(1..800));
            cluster.sleep(time);
            cluster.cut_power(0);
            cluster.set_load(None);
            cluster.start(0);
            time_to_write(cluster, 0, "other");
        }
    });
}

#[test]
fn a_single_node_that_reboots_does_not_wait_for_an_empty_joiner_that_it_cannot_call() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::default() }, |cluster| {
        let written = version(cluster.put(0, "k", 500));
        let joiner = cluster.join();
        cluster.set_cut(0, joiner, Some(Cut::Drop));
        cluster.cut_power(0);
        cluster.start(0);
        cluster.sleep(secs(5));
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}
