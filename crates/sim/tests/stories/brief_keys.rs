//! A plain put whose idempotency key is remembered only in memory takes effect once all the same.

use crate::{members, tell, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Shape, secs};
use oncekv_types::{Brief, Error, Key, Write};

/// A first attempt, and its resend.
fn attempts(cluster: &mut Cluster, name: &str) -> [Request; 2] {
    cluster.sleep(secs(1));
    let write = Write { idempotency_key: Some(name.into()), ..cluster.write("k", Some(5000)) };
    let unix_ms = cluster.unix_ms();
    [false, true].map(|is_again| Request::Write(Write { brief: Some(Brief { unix_ms, is_again }), ..write.clone() }))
}

#[test]
fn a_resend_under_a_new_leader_gets_the_first_answer_though_no_receipt_was_left() {
    tell(Shape::default(), |cluster| {
        let ([leader, other, _], [first, again]) = (members(cluster, "k"), attempts(cluster, "save"));
        let stored = version(cluster.call(leader, first));
        let receipt = Request::Receipt { key: Key::user("k").unwrap(), idempotency_key: "save".into() };
        assert_eq!(cluster.call(leader, receipt), Ok(Response::Done));
        cluster.cut_power(leader);
        let later = version(cluster.put(other, "k", 100));
        assert_eq!([cluster.call(other, again), cluster.get(other, "k")].map(version), [stored, later]);
    });
}

#[test]
fn a_resend_applies_if_the_first_attempt_never_did_and_that_one_can_then_come_late() {
    tell(Shape::default(), |cluster| {
        let ([leader, other, _], [first, again]) = (members(cluster, "k"), attempts(cluster, "save"));
        cluster.isolate(leader, Cut::Drop);
        cluster.submit(leader, first.clone());
        let stored = version(cluster.call(other, again));
        let later = version(cluster.put(other, "k", 100));
        assert_eq!([cluster.call(other, first), cluster.get(other, "k")].map(version), [stored, later]);
    });
}

#[test]
fn a_resend_whose_first_attempt_is_forgotten_has_an_unknown_outcome_and_does_not_apply() {
    let restart_all = |cluster: &mut Cluster| {
        for change in [Cluster::stop, Cluster::start] {
            cluster.nodes().for_each(|node| change(cluster, node));
            cluster.sleep(secs(30));
        }
    };
    let crowd_out = |cluster: &mut Cluster| {
        for number in 0..7 {
            let [first, _] = attempts(cluster, &format!("other {number}"));
            version(cluster.call(0, first));
        }
    };
    for forget in [restart_all, crowd_out] {
        let mut shape = Shape::default();
        shape.settings.remembered_fates = 3;
        tell(shape, |cluster| {
            let [first, again] = attempts(cluster, "save");
            version(cluster.call(0, first));
            forget(cluster);
            let later = version(cluster.put(0, "k", 100));
            let began = cluster.now;
            cluster
                .nodes()
                .for_each(|node| assert_eq!(cluster.call(node, again.clone()), Err(Error::OutcomeForgotten)));
            assert!(cluster.now - began < secs(1), "the answers took {:?}", cluster.now - began);
            assert_eq!(version(cluster.get(0, "k")), later);
        });
    }
}

#[test]
fn a_resend_gets_the_first_answer_on_a_full_cluster() {
    let mut shape = Shape::tiny();
    (shape.settings.range_max_bytes, shape.settings.placement.heavy_load_bytes_per_s) = (1 << 30, 1 << 40);
    tell(shape, |cluster| {
        let [first, again] = attempts(cluster, "save");
        let stored = version(cluster.call(0, first));
        for size_bytes in [50_000, 4000, 4000] {
            (0..).find(|number| cluster.put(0, &format!("{size_bytes}/{number}"), size_bytes).is_err());
            cluster.sleep(secs(1));
        }
        assert_eq!(version(cluster.call(0, again)), stored);
    });
}

#[test]
fn a_first_attempt_that_a_proxy_sends_twice_applies_once() {
    tell(Shape::default(), |cluster| {
        let ([leader, other, _], [first, _]) = (members(cluster, "k"), attempts(cluster, "save"));
        let stored = version(cluster.call(leader, first.clone()));
        cluster.cut_power(leader);
        let later = version(cluster.put(other, "k", 100));
        assert_eq!([cluster.call(other, first), cluster.get(other, "k")].map(version), [stored, later]);
    });
}
