//! Finding a version by its id among many.

use super::{erase, tell_keeping_all};
use crate::{batches::key, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Shape};
use oncekv_types::{Change, Condition, Outcome, Version, VersionId, Write};

const NAME: &str = "front-plan";

fn save(cluster: &mut Cluster, count: usize) -> Vec<Version> {
    (0..count).map(|_| version(cluster.put(0, NAME, 10))).collect()
}

fn get(id: Version) -> Request {
    Request::Get { key: key(NAME).at(VersionId::Named(id)), value: true }
}

#[test]
fn the_oldest_versions_are_read_and_destroyed_without_a_walk_for_each() {
    tell_keeping_all(Shape::default(), |cluster| {
        let (versions, before) = (save(cluster, 1000), oncekv_storage::rows_visited());
        for &id in &versions[..200] {
            assert_eq!(version(cluster.call(0, get(id))), id);
            erase(cluster, NAME, id).unwrap();
            assert_eq!(cluster.call(0, get(id)), Ok(Response::Absent));
        }
        let rows = (oncekv_storage::rows_visited() - before) / 600;
        assert!(rows < 200, "each request has read {rows} rows");
        let later = save(cluster, 100);
        [later[0], versions[999], versions[200]]
            .into_iter()
            .for_each(|id| assert_eq!(version(cluster.call(0, get(id))), id));
    });
}

#[test]
fn a_version_beneath_many_others_is_read_and_destroyed_under_every_etag_that_it_has_had() {
    tell_keeping_all(Shape::default(), |cluster| {
        let mut etags = save(cluster, 1);
        for _ in 0..3 {
            let later = save(cluster, 1)[0];
            erase(cluster, NAME, later).unwrap();
            etags.push(version(cluster.get(1, NAME)));
        }
        save(cluster, 40);
        etags.iter().for_each(|&etag| assert_eq!(version(cluster.call(2, get(etag))), etags[3]));
        assert_eq!(erase(cluster, NAME, etags[1]), Ok(Response::Written(Outcome::Erased { was_marker: false })));
        etags.iter().for_each(|&etag| assert_eq!(cluster.call(2, get(etag)), Ok(Response::Absent)));
    });
}

#[test]
fn a_version_is_found_all_the_while_that_the_newer_ones_are_destroyed() {
    tell_keeping_all(Shape::default(), |cluster| {
        let (versions, mut gets) = (save(cluster, 100), Vec::new());
        for (number, &id) in versions[1..].iter().rev().enumerate() {
            gets.push(cluster.submit(number % 3, get(versions[0])));
            let erasure = Write::new(key(NAME), Change::Erase(VersionId::Named(id)), Condition::default());
            cluster.submit(0, Request::Write(erasure));
            cluster.sleep(oncekv_sim::us(200));
        }
        assert!(gets.into_iter().all(|id| matches!(cluster.wait(id), Ok(Response::Found { .. }))));
    });
}

/// The leader looks for each entry's value among the key's newest versions.
#[test]
fn a_follower_that_has_missed_many_versions_costs_its_leader_no_long_turn() {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.step_keys) = (1 << 20, 5);
    tell_keeping_all(shape, |cluster| {
        let [leader, _, away] = crate::members(cluster, NAME);
        cluster.kill(away);
        (0..700).for_each(|_| _ = version(cluster.put(leader, NAME, 10)));
        cluster.start(away);
        cluster.wait_until_healthy();
    });
}

#[test]
fn a_cluster_that_is_full_of_versions_says_so_and_is_healthy_once_the_run_s_end_has_destroyed_them() {
    let mut shape = Shape::tiny();
    shape.settings.storage.capacity_bytes = 4 << 20;
    tell_keeping_all(shape, |cluster| {
        let is_full = |cluster: &Cluster| cluster.nodes().any(|node| cluster.metrics(node).disk.refuses_puts());
        cluster.eventually("never full", |cluster| {
            while !is_full(cluster) && cluster.put(0, "000/0", 20_000).is_ok() {}
            cluster.sleep(oncekv_sim::secs(5));
            is_full(cluster).then_some(()).ok_or("there is room".into())
        });
        assert_eq!(cluster.status(0).unwrap().health, oncekv_service::Health::Degraded);
    });
}
