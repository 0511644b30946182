//! A collector looks only at the bundles that entries have flagged, and still misses none.

use super::{KEYS, SIZE, world::*};
use oncekv_large::Manifest;
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Change, Condition, DirtyBundle, Key, Space};
use std::sync::atomic::Ordering::SeqCst;

async fn flags(node: &Process) -> Vec<DirtyBundle> {
    match node.link.call(Request::DirtyBundles(Vec::new())).await {
        Ok(Response::DirtyBundles(page)) => page.flags,
        other => panic!("{other:?}"),
    }
}

async fn put_small_bundle(node: &Process, key: Key) {
    let bundle = node.large.open_bundle(&key, &key).await.unwrap();
    let runs = vec![node.large.write_bytes(&key, bundle, 1, "text".into()).await.unwrap()];
    let write = async |value, attributes, guard| {
        let put = Change::Put { value, attributes, modified_unix_ms: None, guard };
        Ok::<_, ()>(node.write(key.clone(), put, Condition::default(), None).await)
    };
    node.large.stage(bundle, Manifest { runs }).commit(Default::default(), write, |_| false).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn values_that_nobody_changes_cost_a_collector_nothing() {
    let mut calls = Vec::new();
    for values in [0, 30] {
        let node = Process::start();
        for number in 0..values {
            put_small_bundle(&node, Key::user(&format!("film{number}")).unwrap()).await;
        }
        pass(702).await;
        let before = node.store().calls();
        pass(100).await;
        calls.push(node.store().calls() - before);
        assert_eq!((node.internal_keys(), flags(&node).await), (2 * values, Vec::new()));
    }
    assert_eq!(calls[0], calls[1]);
}

#[tokio::test(start_paused = true)]
async fn a_part_that_arrives_long_after_its_upload_has_ended_goes_though_its_writer_has_died() {
    for is_completed in [true, false] {
        let node = Process::start();
        let bundle = node.large.open_bundle(&key(), &Key::new(Space::Internal, "upload")).await.unwrap();
        let runs = vec![node.large.write_bytes(&key(), bundle, 1, "text".into()).await.unwrap()];
        if is_completed {
            node.commit(node.large.stage(bundle, Manifest { runs }), Condition::default(), None).await.unwrap();
        }
        pass(60).await;
        let before = node.internal_keys();
        assert_eq!((before, flags(&node).await), (2 * usize::from(is_completed), Vec::new()));
        node.large.write_bytes(&key(), bundle, 2, "late".into()).await.unwrap();
        pass(30).await;
        assert_eq!(node.internal_keys(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_flag_that_is_renewed_while_a_collector_looks_stays() {
    let node = Process::alone();
    node.put(&bytes(1, SIZE)).await.unwrap();
    pass(1).await;
    let seen = flags(&node).await;
    node.delete(key()).await;
    node.send(Request::CleanBundles(seen)).await;
    pass(1).await;
    assert_eq!(flags(&node).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_value_that_an_entry_of_format_4_deletes_just_after_the_start_goes() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    pass(33).await;
    // Such an entry leaves no flag.
    node.delete(key()).await;
    node.send(Request::CleanBundles(flags(&node).await)).await;
    pass(640).await;
    assert_eq!(node.internal_keys(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_bundle_whose_flag_a_recovery_has_lost_goes() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    pass(702).await;
    node.delete(key()).await;
    node.send(Request::CleanBundles(flags(&node).await)).await;
    pass(60).await;
    assert_eq!(node.internal_keys(), KEYS, "nothing but a flag shows it");
    node.link.has_recovered.store(true, SeqCst);
    pass(20).await;
    assert_eq!(node.internal_keys(), 0);
}
