//! Losses beyond the promises, and the recovery that an operator forces.

use crate::{fill, tell};
use oncekv_sim::{Cluster, Load, Rescue, Shape, ms, secs};
use oncekv_types::{Error, Request, Response};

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

fn force(cluster: &Cluster, rescue: &Rescue) -> Request {
    assert!(rescue.kept && rescue.node == 0, "the copy of {:?} is not kept", rescue.range);
    Request::ForceRange { node: cluster.id(0), range: rescue.range.clone() }
}

#[test]
fn one_recovery_is_enough_though_the_power_is_cut_just_after_each_range() {
    tell(Shape::tiny(), |cluster| {
        for rescue in lose_two_of_three(cluster) {
            assert_eq!(cluster.call(0, force(cluster, &rescue)), Ok(Response::Done));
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
                cluster.submit(0, force(cluster, &rescue));
            }
            cluster.sleep(ms(delay_ms));
            cluster.kill(0);
            cluster.start(0);
            cluster.sleep(secs(5));
            cluster.eventually("not recovered", |cluster| {
                for rescue in cluster.preview_recovery()? {
                    assert_eq!(cluster.call(0, force(cluster, &rescue)), Ok(Response::Done));
                }
                cluster.scan_all(0)
            });
            assert_eq!(cluster.wait_until_healthy().keys, 24);
        });
    }
}
