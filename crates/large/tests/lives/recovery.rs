//! A forced recovery sets some ranges back and not others, so a manifest, its record and its pieces may disagree.

use super::{KEYS, SIZE, world::*};
use bytes::Bytes;
use oncekv_gate::Caller;
use oncekv_large::{Audit, CommitError, MAX_PUT_BYTES, Manifest, Run, collect_now};
use oncekv_types::{Change, Condition, Error, Key, Space, Span};
use std::time::Duration;

fn internal_keys(node: &Process) -> Vec<Key> {
    node.store().keys(&Span::prefix(Key::new(Space::Internal, "")))
}

/// Leaves a value's pieces as formats before the fourth wrote them: naming no key.
async fn put_with_unnamed_pieces(node: &Process, value: &Bytes) {
    node.put(value).await.unwrap();
    pass(1).await;
    for piece in internal_keys(node).split_off(1) {
        let (value, attributes) = (node.stored(&piece).await.1, Default::default());
        let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
        node.write(piece, put, Condition::default(), None).await;
    }
}

async fn broken(node: &Process) -> Vec<Key> {
    let (mut broken, mut rest) = (Vec::new(), Some(Audit::of(Span::prefix(Key::new(Space::User, "")))));
    while let Some(audit) = rest {
        let step = audit.step(node.link.clone()).await.unwrap();
        broken.extend(step.broken);
        rest = step.rest;
    }
    broken
}

#[tokio::test(start_paused = true)]
async fn a_value_whose_record_is_open_again_outlives_every_kind_of_cleanup() {
    for cleanup in ["an abort", "a collector", "a purge"] {
        let (node, value) = (Process::alone(), bytes(1, SIZE));
        let bundle = node.large.open_bundle(&key(), &Key::new(Space::Internal, "upload")).await.unwrap();
        let record = internal_keys(&node).remove(0);
        let open = node.as_it_is(&record).await;
        let runs = vec![node.large.write_run(&key(), bundle, body(&value, true), NoDigest).await.unwrap().0.keep()];
        node.commit(node.large.stage(bundle, Manifest { runs }), Condition::default(), None).await.unwrap();
        pass(1).await;
        node.write(record, open, Condition::default(), None).await;
        match cleanup {
            "an abort" => node.large.discard(bundle).await.unwrap(),
            "a purge" => assert_eq!(collect_now(node.link.clone()).await, Ok(())),
            _ => {}
        }
        node.collect_for(60).await;
        assert_eq!(node.internal_keys(), KEYS, "after {cleanup}");
        assert!(node.get().await == value);
        node.delete(key()).await;
        node.collect_for(20).await;
        assert_eq!(node.internal_keys(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_value_whose_record_is_lost_keeps_its_pieces() {
    for (is_in_parts, cleanup) in
        [(false, "a collector"), (true, "a collector"), (false, "a purge"), (false, "a full disk")]
    {
        let (node, value) = (Process::alone(), bytes(1, SIZE));
        if is_in_parts {
            let bundle = node.large.open_bundle(&key(), &Key::new(Space::Internal, "upload")).await.unwrap();
            let first = body(&value.slice(..5 * MIB), true);
            let first = node.large.write_run(&key(), bundle, first, NoDigest).await.unwrap().0.keep();
            let runs = vec![first, node.large.write_bytes(&key(), bundle, 1, value.slice(5 * MIB..)).await.unwrap()];
            node.commit(node.large.stage(bundle, Manifest { runs }), Condition::default(), None).await.unwrap();
        } else {
            node.put(&value).await.unwrap();
        }
        pass(1).await;
        node.delete(internal_keys(&node).remove(0)).await;
        assert_eq!(broken(&node).await, []);
        match cleanup {
            "a purge" => assert_eq!(collect_now(node.link.clone()).await, Ok(())),
            "a full disk" => node.store().fail_puts(Span::all(), Error::NoSpace),
            _ => {}
        }
        node.collect_for(60).await;
        node.store().fail(None);
        node.collect_for(10).await;
        assert_eq!(node.internal_keys(), KEYS, "after {cleanup}");
        assert!(node.get().await == value);
        node.delete(key()).await;
        node.collect_for(20).await;
        assert_eq!(node.internal_keys(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn pieces_that_name_no_key_and_have_no_record_stay_only_while_a_manifest_names_them() {
    for cleanup in ["a collector", "a purge"] {
        let (node, value) = (Process::alone(), bytes(1, SIZE));
        // They come before the manifest, and take a collector more than one round.
        for number in 0..500 {
            let (value, attributes) = Default::default();
            let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
            node.write(Key::user(&format!("!{number}")).unwrap(), put, Condition::default(), None).await;
        }
        put_with_unnamed_pieces(&node, &value).await;
        let lose_record_and_collect = async || {
            node.delete(internal_keys(&node).remove(0)).await;
            assert_eq!(broken(&node).await, []);
            match cleanup {
                "a purge" => assert_eq!(collect_now(node.link.clone()).await, Ok(())),
                _ => node.collect_for(30).await,
            }
        };
        lose_record_and_collect().await;
        assert_eq!(node.internal_keys(), KEYS, "after {cleanup}");
        assert!(node.get().await == value);
        node.delete(key()).await;
        lose_record_and_collect().await;
        assert_eq!(node.internal_keys(), 0, "after {cleanup}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_value_that_has_come_back_waits_for_its_new_readers() {
    let (node, value) = (Process::start(), bytes(1, SIZE));
    node.put(&value).await.unwrap();
    let (manifest, earlier) = (node.as_it_is(&key()).await, node.open(None).await);
    node.delete(key()).await;
    pass(30).await;
    node.write(key(), manifest, Condition::default(), None).await;
    pass(10).await;
    drop(earlier);
    let reader = node.open(None).await;
    node.delete(key()).await;
    pass(60).await;
    assert!(drain(reader).await.unwrap() == value);
}

#[tokio::test(start_paused = true)]
async fn an_audit_finds_a_value_that_lacks_any_piece_however_many_steps_it_takes() {
    let node = Process::alone();
    node.put(&bytes(1, SIZE)).await.unwrap();
    pass(1).await;
    node.store().delay(Duration::from_millis(600));
    assert_eq!(broken(&node).await, []);
    // The first key is the record, which no piece depends on.
    for lost in internal_keys(&node).split_off(1) {
        let kept = node.as_it_is(&lost).await;
        node.delete(lost.clone()).await;
        assert_eq!(broken(&node).await, [key()], "without {lost:?}");
        node.write(lost, kept, Condition::default(), None).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_has_lost_any_piece_on_its_way_replaces_nothing() {
    for number in 0..KEYS - 1 {
        let node = Process::alone();
        node.put(&"earlier".into()).await.unwrap();
        let staged = node.stage(&bytes(1, SIZE)).await;
        let mut pieces = internal_keys(&node).into_iter().filter(|key| key.name().contains('.'));
        node.delete(pieces.nth(number).unwrap()).await;
        let refusal = node.commit(staged, Condition::default(), None).await;
        assert!(matches!(refusal, Err(CommitError::Lost(_))), "{refusal:?}");
        assert_eq!(node.get().await, "earlier");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_huge_value_gets_more_time_to_list_its_pieces() {
    for is_huge in [false, true] {
        let (node, caller) = (Process::alone(), Caller::default());
        let large = node.request(caller.clone());
        let (bundle, mut runs) = (large.open_bundle(&key(), &key()).await.unwrap(), Vec::new());
        for id in 0..100 {
            runs.push(large.write_bytes(&key(), bundle, id, "text".into()).await.unwrap());
        }
        // Only the whole listing can show that this run is lost.
        runs.extend(Run::parse(&format!("100-{}-0", if is_huge { MAX_PUT_BYTES } else { 1 })));
        node.store().delay(Duration::from_secs(4));
        let commit = || node.commit(large.stage(bundle, Manifest { runs }), Condition::default(), None);
        match caller.in_time(false, commit).await {
            Ok(Err(CommitError::Lost(_))) if is_huge => {}
            Err(Error::OutcomeUnknown) if !is_huge => {}
            other => panic!("{other:?}"),
        }
    }
}
