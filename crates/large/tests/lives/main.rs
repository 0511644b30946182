//! However a large value's life goes, it is read whole or not at all, and nothing of it stays. The clock is paused.

mod dirty;
mod holders;
mod readers;
mod recovery;
mod repeats;
mod world;

use oncekv_large::{
    Body, Cohort, CommitError, Manifest, ReceiveError, ScanKeepAlives, checksum, collect_now, is_large,
};
use oncekv_service::{Request, Service};
use oncekv_types::{Change, Condition, Error, Key, MAX_VALUE_BYTES, Outcome, Space, Span, Value};
use std::{sync::atomic::Ordering::SeqCst, time::Duration};
use world::*;

const SIZE: usize = 17 * MIB + 5;
/// The pieces of a value of that size, and its record.
const KEYS: usize = 19;

#[tokio::test(start_paused = true)]
async fn a_value_comes_back_whether_or_not_its_length_was_declared() {
    let node = Process::start();
    for (size, is_declared) in
        [0, MAX_VALUE_BYTES, MAX_VALUE_BYTES + 1, 18 * MIB].into_iter().flat_map(|size| [(size, true), (size, false)])
    {
        let value = bytes(size as u64, size);
        let (staged, _) = node.large.receive(&key(), body(&value, is_declared), NoDigest).await.unwrap();
        node.commit(staged, Condition::default(), None).await.unwrap();
        let item = node.item().await;
        assert_eq!((is_large(&item), checksum(&item)), (size > MAX_VALUE_BYTES, Some(oncekv_types::checksum(&value))));
        assert!(node.get().await == value, "{size} {is_declared}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_too_long_or_too_short_leaves_nothing() {
    let node = Process::start();
    let receive = async |declared: Option<usize>, limit: usize| {
        let chunks = futures_util::stream::iter([Ok::<_, Error>(bytes(1, SIZE))]);
        let body = Body::new(chunks, declared.map(|bytes| bytes as u64), limit as u64)?;
        node.large.receive(&key(), body, NoDigest).await.map(drop)
    };
    assert!(matches!(receive(None, 17 * MIB).await, Err(ReceiveError::TooLarge(_))));
    assert!(matches!(receive(Some(SIZE), 17 * MIB).await, Err(ReceiveError::TooLarge(_))));
    for declared in [5, 17 * MIB, SIZE + 1] {
        assert!(matches!(receive(Some(declared), 32 * MIB).await, Err(ReceiveError::Body(_))));
    }
    pass(11).await;
    assert_eq!(node.internal_keys(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_range_reads_only_its_pieces_and_runs_that_are_not_named_go() {
    let (node, keeper) = (Process::start(), Key::new(Space::Internal, "upload"));
    let empty =
        Change::Put { value: Value::default(), attributes: Default::default(), modified_unix_ms: None, guard: None };
    node.write(keeper.clone(), empty, Condition::default(), None).await;
    let (bundle, mut runs) = (node.large.open_bundle(&key(), &keeper).await.unwrap(), Vec::new());
    let parts = [bytes(1, 2 * MIB + 3), bytes(2, 0), bytes(3, MIB), bytes(4, 7), bytes(5, 3 * MIB)];
    for part in &parts {
        runs.push(node.large.write_run(&key(), bundle, body(part, true), NoDigest).await.unwrap().0.keep());
    }
    pass(3600).await;
    runs.pop();
    node.commit(node.large.stage(bundle, Manifest { runs }), Condition::default(), None).await.unwrap();
    node.delete(keeper).await;
    pass(60).await;
    assert_eq!(node.internal_keys(), 1 + 3 + 1 + 1);

    let (value, reader) = (parts[..4].concat(), node.another());
    assert_eq!(checksum(&node.item().await), Some(oncekv_types::checksum(&value)));
    let cases =
        [(0..0, 0), (0..MIB, 1), (MIB - 1..MIB + 1, 2), (2 * MIB + 3..3 * MIB + 3, 1), (2 * MIB..value.len(), 3)];
    for (wanted, pieces) in cases {
        let before = reader.link.calls_left.load(SeqCst);
        assert!(drain(reader.open(Some(wanted.clone())).await).await.unwrap() == value[wanted.clone()], "{wanted:?}");
        assert_eq!(before - reader.link.calls_left.load(SeqCst), 1 + pieces, "{wanted:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_crash_at_any_call_leaves_one_whole_value_and_no_other_piece() {
    let (node, mut current) = (Process::start(), bytes(0, SIZE));
    node.put(&current).await.unwrap();
    let mut replaced = 0;
    for calls in 0..30 {
        let (writer, value) = (node.another(), bytes(calls + 1, SIZE));
        writer.link.calls_left.store(calls as i64, SeqCst);
        let _or_it_hangs = tokio::time::timeout(Duration::from_secs(3), async {
            writer.put(&value).await.unwrap();
            (current, replaced) = (value, replaced + 1);
            std::future::pending::<()>().await
        })
        .await;
        writer.link.calls_left.store(0, SeqCst);
        pass(400).await;
        assert!(node.get().await == current, "after {calls} calls");
        assert_eq!(node.internal_keys(), KEYS, "after {calls} calls");
    }
    assert!((3..27).contains(&replaced), "the crashes came before and after the commit");
}

#[tokio::test(start_paused = true)]
async fn a_delete_or_a_small_put_frees_the_pieces_even_on_a_full_disk() {
    let node = Process::start();
    for is_deleted in [true, false] {
        node.link.is_full.store(false, SeqCst);
        node.put(&bytes(1, SIZE)).await.unwrap();
        pass(600).await;
        assert_eq!(node.internal_keys(), KEYS);
        match is_deleted {
            true => node.delete(key()).await,
            false => drop(node.put(&bytes(2, 10)).await.unwrap()),
        }
        node.link.is_full.store(true, SeqCst);
        pass(16).await;
        assert_eq!(node.internal_keys(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_keeps_its_own_version_and_no_other() {
    let (node, first) = (Process::start(), bytes(1, SIZE));
    node.put(&first).await.unwrap();
    let slow = node.open(None).await;
    node.put(&bytes(2, SIZE)).await.unwrap();
    pass(600).await;
    let later = node.open(None).await;
    assert!(drain(slow).await.unwrap() == first);
    pass(16).await;
    assert_eq!(node.internal_keys(), KEYS + 1, "the second value, and its reader's keep-alive");
    drop(later);
}

#[tokio::test(start_paused = true)]
async fn a_scan_keeps_its_values_from_page_to_page_until_its_cursor_expires() {
    let node = Process::start();
    let nodes = [(); 2].map(|()| ScanKeepAlives::new(node.another().link));
    node.put(&bytes(1, SIZE)).await.unwrap();
    let cursor = node.begin_scan().await;
    let page = |number: usize| nodes[number % 2].keep_alive(&cursor, Cohort(0), Span::all());
    drop(page(0));
    node.delete(key()).await;
    for number in 1..10 {
        pass(59).await;
        assert_eq!(node.internal_keys(), KEYS + 1);
        drop(page(number));
    }
    pass(85).await;
    assert_eq!(node.internal_keys(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_was_frozen_for_long_fails() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    let frozen = node.another();
    let content = frozen.open(None).await;
    pass(3).await;
    frozen.link.calls_left.store(0, SeqCst);
    node.put(&bytes(2, SIZE)).await.unwrap();
    pass(60).await;
    assert_eq!(node.internal_keys(), KEYS);
    frozen.link.calls_left.store(i64::MAX, SeqCst);
    assert_eq!(drain(content).await.err(), Some(Error::Unreadable));
}

#[tokio::test(start_paused = true)]
async fn a_slow_writer_commits_whatever_the_clock_does_and_a_frozen_one_does_not() {
    let (node, value) = (Process::start(), bytes(1, SIZE));
    let slow = node.stage(&value).await;
    tokio::time::advance(Duration::from_secs(365 * 24 * 3600)).await;
    pass(3600).await;
    node.commit(slow, Condition::default(), None).await.unwrap();

    let frozen = node.another();
    let staged = frozen.stage(&bytes(2, SIZE)).await;
    pass(3).await;
    frozen.link.calls_left.store(0, SeqCst);
    pass(70).await;
    assert_eq!(node.internal_keys(), KEYS);
    frozen.link.calls_left.store(i64::MAX, SeqCst);
    assert!(matches!(frozen.commit(staged, Condition::default(), None).await, Err(CommitError::Ended)));
    assert!(node.get().await == value);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_was_frozen_after_preparing_never_writes_its_manifest() {
    let (node, value) = (Process::start(), bytes(1, SIZE));
    node.put(&value).await.unwrap();
    let frozen = node.another();
    let staged = frozen.stage(&bytes(2, SIZE)).await;
    frozen.link.calls_left.store(3, SeqCst);
    let thaw = async {
        pass(400).await;
        frozen.link.calls_left.store(i64::MAX, SeqCst);
    };
    let (outcome, ()) = tokio::join!(frozen.commit(staged, Condition::default(), None), thaw);
    assert!(matches!(outcome, Err(CommitError::Store(Error::OutcomeUnknown))));
    assert!(node.get().await == value);
}

#[tokio::test(start_paused = true)]
async fn conditions_and_idempotency_keys_work_and_their_losers_leave_nothing() {
    let (node, value, other) = (Process::start(), bytes(1, SIZE), bytes(2, SIZE));
    let put = async |value, once| node.commit(node.stage(value).await, Condition::absent(), once).await.unwrap();
    let first = put(&value, Some("once")).await;
    assert!(matches!(first, Outcome::Stored { .. }));
    assert_eq!(put(&value, Some("once")).await, first);
    assert_eq!(put(&other, Some("once")).await, Outcome::IdempotencyMismatch);
    assert!(matches!(put(&other, None).await, Outcome::ConditionFailed { .. }));
    pass(16).await;
    assert_eq!(node.internal_keys(), KEYS);
    assert!(node.get().await == value);
}

#[tokio::test(start_paused = true)]
async fn collecting_now_waits_for_no_reader_and_spares_a_writer_that_is_alive() {
    let (node, value) = (Process::start(), bytes(2, SIZE));
    node.put(&bytes(1, SIZE)).await.unwrap();
    let reader = node.open(None).await;
    node.put(&value).await.unwrap();
    pass(3).await;
    let upload = node.stage(&bytes(3, SIZE)).await;
    assert_eq!(tokio::spawn(collect_now(node.link.clone())).await.unwrap(), Ok(()));
    assert_eq!(
        node.internal_keys(),
        2 * KEYS + 2,
        "the value, the upload, and the keep-alives of its writer and the reader"
    );
    assert!(drain(reader).await.is_err() && node.get().await == value);
    node.commit(upload, Condition::default(), None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn collecting_now_leaves_no_piece_of_a_writer_that_died_at_any_call() {
    for calls in 0..5 {
        let node = Process::alone();
        let dying = node.another();
        let staged = dying.stage(&bytes(1, SIZE)).await;
        pass(3).await;
        dying.link.calls_left.store(calls, SeqCst);
        let _or_it_hangs =
            tokio::time::timeout(Duration::from_secs(1), dying.commit(staged, Condition::default(), None)).await;
        node.delete(key()).await;
        assert_eq!(collect_now(node.link.clone()).await, Ok(()));
        assert_eq!(node.internal_keys(), 1, "only its keep-alive, after {calls} calls");
    }
}

#[tokio::test(start_paused = true)]
async fn collecting_now_prunes_a_value_that_was_committed_twice_at_once() {
    let (node, keeper) = (Process::alone(), Key::new(Space::Internal, "upload"));
    let bundle = node.large.open_bundle(&key(), &keeper).await.unwrap();
    let write_run =
        async |seed| node.large.write_run(&key(), bundle, body(&bytes(seed, MIB), true), NoDigest).await.unwrap();
    let manifest = Manifest { runs: vec![write_run(1).await.0.keep()] };
    write_run(2).await.0.keep();
    let late = node.delay_manifest(node.large.stage(bundle, manifest.clone())).await;
    node.commit(node.large.stage(bundle, manifest), Condition::default(), None).await.unwrap();
    node.link.call(late).await.unwrap();
    assert_eq!(collect_now(node.link.clone()).await, Ok(()));
    assert_eq!((node.internal_keys(), node.get().await), (2, bytes(1, MIB)));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_arrives_after_its_pieces_have_gone_is_refused() {
    let (node, value) = (Process::start(), bytes(2, 10));
    let late = node.delay_manifest(node.stage(&bytes(1, SIZE)).await).await;
    node.put(&value).await.unwrap();
    pass(60).await;
    assert_eq!(node.internal_keys(), 0);
    assert_eq!(node.link.call(late).await, Err(Error::Unavailable));
    assert!(node.get().await == value);
}

#[tokio::test(start_paused = true)]
async fn collectors_that_keep_dying_still_get_to_the_end_of_every_wait() {
    let node = Process::alone();
    let dying = node.another();
    let _never_committed = dying.stage(&bytes(1, SIZE)).await;
    let _left_scan =
        ScanKeepAlives::new(dying.link.clone()).keep_alive(&node.begin_scan().await, Cohort(0), Span::all());
    pass(3).await;
    dying.link.calls_left.store(0, SeqCst);
    for _ in 0..16 {
        node.collect_for(11).await;
    }
    assert_eq!(node.internal_keys(), 0);
}

#[tokio::test(start_paused = true)]
async fn collectors_that_live_for_three_seconds_free_a_replaced_value_but_not_within_ten() {
    let node = Process::alone();
    node.put(&bytes(1, SIZE)).await.unwrap();
    node.delete(key()).await;
    let began = tokio::time::Instant::now();
    while node.internal_keys() > 0 {
        assert!(began.elapsed() < Duration::from_secs(30));
        tokio::join!(node.collect_for(3), node.collect_for(3));
    }
    assert!(began.elapsed() > Duration::from_secs(10));
}

#[tokio::test(start_paused = true)]
async fn a_scan_keeps_no_value_that_was_put_after_it_began() {
    let node = Process::start();
    node.put(&bytes(0, SIZE)).await.unwrap();
    let _page = ScanKeepAlives::new(node.link.clone()).keep_alive(&node.begin_scan().await, Cohort(0), Span::all());
    pass(1).await;
    for seed in 1..4 {
        node.put(&bytes(seed, SIZE)).await.unwrap();
    }
    pass(16).await;
    assert_eq!(node.internal_keys(), 2 * KEYS + 1, "the first value, the last, and the keep-alive");
}

#[tokio::test(start_paused = true)]
async fn a_new_collector_waits_for_no_reader_that_came_after_the_last_one_looked() {
    let node = Process::alone();
    node.put(&bytes(1, SIZE)).await.unwrap();
    let reader = node.open(None).await;
    node.delete(key()).await;
    node.collect_for(21).await;
    let _later = node.large.keep_alive(Span::all());
    node.collect_for(21).await;
    assert_eq!(node.internal_keys(), KEYS + 2);
    drop(reader);
    node.collect_for(6).await;
    assert_eq!(node.internal_keys(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_was_left_keeps_only_what_it_can_show() {
    for is_gone in [false, true] {
        let node = Process::start();
        for seed in 0..3 {
            node.put(&bytes(seed, SIZE)).await.unwrap();
        }
        let cursor = node.begin_scan().await;
        drop(ScanKeepAlives::new(node.link.clone()).keep_alive(&cursor, Cohort(0), Span::all()));
        node.delete(key()).await;
        if is_gone {
            node.link.call(Request::CloseScan(cursor)).await.unwrap();
        }
        pass(20).await;
        assert_eq!(node.internal_keys(), if is_gone { 1 } else { KEYS + 1 });
    }
}

#[tokio::test(start_paused = true)]
async fn many_tiny_runs_are_written_side_by_side() {
    const RUNS: usize = 2000;
    let (node, value) = (Process::alone(), bytes(1, RUNS));
    let sent = [&1u64.to_be_bytes().repeat(RUNS), &value[..]].concat().into();
    node.store().delay(Duration::from_millis(50));
    let began = tokio::time::Instant::now();
    let (staged, _) = node.large.receive_runs(&key(), RUNS, body(&sent, true), NoDigest).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
    node.commit(staged, Condition::default(), None).await.unwrap();
    assert_eq!(checksum(&node.item().await), Some(oncekv_types::checksum(&value)));
    assert!(node.get().await == value);
}
