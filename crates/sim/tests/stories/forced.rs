//! Losses beyond the promises, and the recovery that an operator forces.

use crate::{fill, tell};
use oncekv_placement::rescue::Rescue;
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_types::{Error, Key, RangeId, Request, Response};

/// Leaves node 0 with two empty companions, and returns the preview.
fn lose_two_of_three(cluster: &mut Cluster) -> Vec<Rescue> {
    fill(cluster, 0, 0..24, 9000);
    cluster.sleep(secs(5));
    for dead in [1, 2] {
        cluster.destroy(dead);
        cluster.join();
    }
    cluster.sleep(secs(10));
    assert_eq!(cluster.get(0, &Load::key(0)), Err(Error::Unavailable));
    cluster.eventually("no preview", |cluster| {
        Some(cluster.preview_recovery()?).filter(|rescues| rescues.len() > 2).ok_or("it lacks ranges".into())
    })
}

fn force(rescue: &Rescue) -> Request {
    assert!(rescue.kept.is_some() && rescue.node == "n0", "the copy of {:?} is not kept", rescue.range);
    rescue.request()
}

#[test]
fn one_recovery_is_enough_though_the_power_is_cut_just_after_each_range() {
    tell(Shape::tiny(), |cluster| {
        for rescue in lose_two_of_three(cluster) {
            assert_eq!(cluster.call(0, force(&rescue)), Ok(Response::Done));
            cluster.cut_power(0);
            cluster.start(0);
        }
        assert_eq!(cluster.wait_until_healthy().keys, 24);
    });
}

#[test]
fn a_crash_in_the_middle_leaves_each_range_recovered_or_as_it_was() {
    for delay_ms in [5, 20, 40, 80, 120, 200] {
        tell(Shape { disk_time: ms(10)..ms(30), ..Shape::tiny() }, |cluster| {
            for rescue in lose_two_of_three(cluster) {
                cluster.submit(0, force(&rescue));
            }
            cluster.sleep(ms(delay_ms));
            cluster.kill(0);
            cluster.start(0);
            cluster.sleep(secs(5));
            cluster.eventually("not recovered", |cluster| {
                for rescue in cluster.preview_recovery()? {
                    assert_eq!(cluster.call(0, force(&rescue)), Ok(Response::Done));
                }
                cluster.scan_all(0)
            });
            assert_eq!(cluster.wait_until_healthy().keys, 24);
        });
    }
}

#[test]
fn one_recovery_is_enough_though_placement_and_the_routes_of_lost_ranges_are_gone() {
    tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
        cluster.set_load(Some(Load { write_percent: 100, ..Load::default() }));
        cluster.sleep(secs(15));
        cluster.set_load(None);
        cluster.wait_until_healthy();
        (0..4).for_each(|node| cluster.destroy(node));
        // A node keeps routes only in memory.
        cluster.kill(4);
        cluster.start(4);
        cluster.sleep(secs(5));
        let rescues = cluster.preview_recovery().unwrap();
        let spans: Vec<_> = rescues.iter().map(|rescue| &rescue.range.span).collect();
        assert!(rescues.iter().any(|rescue| rescue.range.id != RangeId::SYSTEM && rescue.range.members.is_empty()));
        assert!(spans.windows(2).all(|pair| pair[0].end == pair[1].start), "keys are left out: {spans:?}");
        assert_eq!(spans.last().unwrap().end, Key::END);
        (0..4).for_each(|node| cluster.resurrect(node));
    });
}

#[test]
fn disks_that_were_given_up_serve_nothing_when_they_start_again() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..24, 9000);
        cluster.sleep(secs(5));
        [1, 2].into_iter().for_each(|node| cluster.give_up(node));
        cluster.sleep(secs(5));
        for rescue in cluster.preview_recovery().unwrap() {
            assert_eq!(cluster.call(0, force(&rescue)), Ok(Response::Done));
        }
        fill(cluster, 0, 0..24, 9000);

        // They hear each other well before they hear the survivor. The history's check finds any stale answer.
        [1, 2].into_iter().for_each(|node| cluster.conditions(0, node).delay = ms(600)..ms(700));
        [1, 2].into_iter().for_each(|node| cluster.resurrect(node));
        cluster.set_load(Some(Load { gap: ms(2)..ms(8), keys: 0..24, write_percent: 20, ..Load::default() }));
        cluster.sleep(secs(2));
    });
}
