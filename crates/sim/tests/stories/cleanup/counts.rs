//! The stored bytes of keys whose versions share blobs. Splits, repairs and drains go by those.

use crate::{tell, version, versions::erase};
use oncekv_service::Request;
use oncekv_sim::{Cluster, Shape, secs};
use oncekv_types::{Keep, Version};

const SIZE_BYTES: u64 = 60_000;

/// Each but the first is a small delta. The check of linearizability passes over such a name.
fn save_each_second(cluster: &mut Cluster, saves: u8) -> Vec<Version> {
    let mut bytes = Vec::from_iter((0..SIZE_BYTES).map(|_| cluster.dice.within(0..=u8::MAX)));
    let save = |number| {
        cluster.sleep(secs(2));
        bytes[1000] = number;
        version(cluster.call(0, Request::Write(Cluster::write_of("front-draft", Some(bytes.clone().into())))))
    };
    (0..saves).map(save).collect()
}

#[track_caller]
fn assert_one_base_counts(cluster: &mut Cluster) {
    cluster.sleep(secs(5));
    let stored_bytes = cluster.wait_until_healthy().stored_bytes;
    assert!((SIZE_BYTES..SIZE_BYTES + 5000).contains(&stored_bytes), "{stored_bytes} bytes count as stored");
}

#[test]
fn a_base_counts_once_under_a_rule_with_a_period() {
    tell(Shape::default(), |cluster| {
        cluster.keep_versions(&[("", Keep { every_s: Some(1), ..Keep::default() })]);
        save_each_second(cluster, 8);
        assert_one_base_counts(cluster);
    });
}

#[test]
fn a_base_still_counts_once_the_later_versions_that_shared_it_have_gone() {
    tell(Shape::default(), |cluster| {
        cluster.keep_versions(&[("", Keep::default())]);
        let saves = save_each_second(cluster, 2);
        version(cluster.put(0, "front-draft", 10));
        erase(cluster, "front-draft", saves[1]).unwrap();
        assert_one_base_counts(cluster);
    });
}
