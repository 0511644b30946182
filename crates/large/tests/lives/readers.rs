//! A reader gets its whole version, or is refused before it begins.

use super::{KEYS, SIZE, world::*};
use oncekv_gate::{Caller, Gate, Limits, Start};
use oncekv_large::{Cohort, Manifest, ScanKeepAlives, collect_now};
use oncekv_service::Service;
use oncekv_types::{Change, Condition, Error, Key, Limit, Scan, Space, Span, Value};
use std::sync::Arc;

fn folder(name: &str) -> Span {
    Span::prefix(Key::new(Space::User, name))
}

#[tokio::test(start_paused = true)]
async fn a_first_page_keeps_the_values_of_later_ones_however_long_it_takes() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    let (cursor, scans) = (node.begin_scan().await, ScanKeepAlives::new(node.link.clone()));
    let first = scans.begin(&cursor, Cohort(0), Span::all());
    node.delete(key()).await;
    pass(300).await;
    first.note_cursor();
    drop(first);
    pass(59).await;
    assert_eq!(node.internal_keys(), KEYS + 1);
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_ends_with_its_first_page_leaves_no_keep_alive() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    let (cursor, scans) = (node.begin_scan().await, ScanKeepAlives::new(node.link.clone()));
    for (seconds, keep_alives) in [(1, 0), (3, 1)] {
        let page = scans.begin(&cursor, Cohort(0), Span::all());
        pass(seconds).await;
        assert_eq!(node.internal_keys(), KEYS + keep_alives);
        drop(page);
        pass(5).await;
        assert_eq!(node.internal_keys(), KEYS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_value_that_nothing_kept_is_retained_whole_or_refused() {
    let (node, value) = (Process::start(), bytes(1, SIZE));
    let mut refused = 0;
    for seconds in (0..20).step_by(2) {
        node.put(&value).await.unwrap();
        let entry = node.entry().await;
        node.delete(key()).await;
        pass(seconds).await;
        let retained = node.large.retain(&[entry]).await;
        pass(100).await;
        match &retained {
            Ok(_) => assert_eq!(node.internal_keys(), KEYS + 1, "after {seconds} s"),
            Err(error) => (_, refused) = (assert_eq!(*error, Error::ScanGone), refused + 1),
        }
        drop(retained);
        pass(10).await;
        assert_eq!(node.internal_keys(), 0);
    }
    assert!((2..6).contains(&refused), "{refused} were refused");
}

#[tokio::test(start_paused = true)]
async fn retaining_counts_though_the_last_readers_were_known() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    let (entry, reader) = (node.entry().await, node.open(None).await);
    node.delete(key()).await;
    pass(30).await;
    let _retained = node.large.retain(&[entry]).await.unwrap();
    drop(reader);
    pass(100).await;
    assert_eq!(node.internal_keys(), KEYS + 1);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_left_scans_gets_few_keep_alives_and_takes_none_from_a_lasting_one() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    let scans = ScanKeepAlives::new(node.link.clone());
    let mut pages = Vec::new();
    for _ in 0..500 {
        pages.push(scans.keep_alive(&node.begin_scan().await, Cohort(0), folder("other/")));
    }
    pass(1).await;
    drop(pages);
    pass(10).await;
    assert!(node.internal_keys() < KEYS + 100);
    let cursor = node.begin_scan().await;
    for number in 0..30 {
        drop(scans.keep_alive(&cursor, Cohort(0), Span::all()));
        if number == 1 {
            node.delete(key()).await;
        }
        pass(5).await;
    }
    assert_eq!(node.internal_keys(), KEYS + 1);
}

#[tokio::test(start_paused = true)]
async fn listings_take_nothing_from_a_brief_scan_with_values() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    let (entry, scans) = (node.entry().await, ScanKeepAlives::new(node.link.clone()));
    for _ in 0..500 {
        drop(scans.keep_alive(&node.begin_scan().await, Cohort(0), folder("other/")));
    }
    pass(1).await;
    assert!(node.internal_keys() < KEYS + 100);
    drop(scans.keep_alive(&node.begin_scan().await, Cohort(0), Span::all()));
    node.delete(key()).await;
    pass(50).await;
    assert!(node.large.retain(&[entry]).await.is_ok());
}

/// Takes all of a node's permits for new scans.
async fn glance(node: &Process, scans: &Arc<ScanKeepAlives>, cohort: Cohort) {
    for _ in 0..100 {
        drop(scans.keep_alive(&node.begin_scan().await, cohort, folder("other/")));
    }
    pass(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_amid_an_endless_crowd_keeps_its_values_from_node_to_node_and_then_lets_them_go() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    let (entry, cursor) = (node.entry().await, node.begin_scan().await);
    let nodes = [(); 2].map(|()| ScanKeepAlives::new(node.another().link));
    for turn in 0..6 {
        let scans = &nodes[turn as usize % 2];
        glance(&node, scans, Cohort(turn)).await;
        drop(scans.keep_alive(&cursor, Cohort(0), Span::all()));
        if turn == 0 {
            node.delete(key()).await;
        }
        pass(55).await;
    }
    assert!(node.large.retain(std::slice::from_ref(&entry)).await.is_ok());
    for turn in 6..18 {
        glance(&node, &nodes[0], Cohort(turn)).await;
        pass(9).await;
    }
    assert_eq!(node.large.retain(&[entry]).await.err(), Some(Error::ScanGone));
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_outlasts_its_cohort_keeps_its_own_values_only() {
    for (name, is_kept) in [("", true), ("guest/", false)] {
        let node = Process::start();
        node.put(&bytes(1, SIZE)).await.unwrap();
        let (entry, cursor) = (node.entry().await, node.begin_scan().await);
        let scans = ScanKeepAlives::new(node.link.clone());
        glance(&node, &scans, Cohort(0)).await;
        node.delete(key()).await;
        for _ in 0..6 {
            let page = oncekv_types::PageSize { entries: 1, values: false, room_bytes: 0 };
            node.send(oncekv_service::Request::NextPage { cursor: cursor.clone(), page }).await;
            drop(scans.keep_alive(&cursor, Cohort(0), folder(name)));
            pass(50).await;
        }
        assert_eq!(node.large.retain(&[entry]).await.is_ok(), is_kept);
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_joins_its_cohort_after_a_put_keeps_that_value() {
    let node = Process::start();
    let scans = ScanKeepAlives::new(node.link.clone());
    node.put(&bytes(0, SIZE)).await.unwrap();
    glance(&node, &scans, Cohort(0)).await;
    node.put(&bytes(1, SIZE)).await.unwrap();
    let entry = node.entry().await;
    drop(scans.keep_alive(&node.begin_scan().await, Cohort(0), Span::all()));
    node.delete(key()).await;
    pass(55).await;
    assert!(node.large.retain(&[entry]).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_cursor_with_another_span_takes_nothing_from_its_scan() {
    for is_first in [false, true] {
        let node = Process::start();
        node.put(&bytes(1, SIZE)).await.unwrap();
        let (cursor, scans) = (node.begin_scan().await, ScanKeepAlives::new(node.link.clone()));
        let mut spans = [folder("f"), folder("guest/")];
        spans.rotate_left(is_first.into());
        for span in spans {
            drop(scans.keep_alive(&cursor, Cohort(0), span));
            pass(10).await;
        }
        node.delete(key()).await;
        pass(40).await;
        assert_eq!(node.internal_keys(), KEYS + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_keeps_the_parts_that_a_second_completion_left_out() {
    let node = Process::start();
    let bundle = node.large.open_bundle(&key(), &Key::new(Space::Internal, "upload")).await.unwrap();
    let manifest = async |seed| {
        let (run, _) = node.large.write_run(&key(), bundle, body(&bytes(seed, SIZE), true), NoDigest).await.unwrap();
        node.large.stage(bundle, Manifest { runs: vec![run.keep()] })
    };
    let (first, second) = (manifest(1).await, node.delay_manifest(manifest(2).await).await);
    node.commit(first, Condition::default(), None).await.unwrap();
    let reader = node.open(None).await;
    node.send(second).await;
    pass(300).await;
    let later = node.open(None).await;
    assert!(drain(reader).await.unwrap() == bytes(1, SIZE));
    pass(10).await;
    assert_eq!(node.internal_keys(), KEYS + 1, "the second value, and its reader's keep-alive");
    assert!(drain(later).await.unwrap() == bytes(2, SIZE));
}

#[tokio::test(start_paused = true)]
async fn no_keep_alive_has_a_name() {
    let node = Process::start();
    node.put(&bytes(1, SIZE)).await.unwrap();
    let _reader = node.open(None).await;
    let _page = ScanKeepAlives::new(node.link.clone()).keep_alive(&node.begin_scan().await, Cohort(0), folder("film"));
    node.delete(key()).await;
    pass(3).await;
    collect_now(node.link.clone()).await.unwrap();
    let left = node.store().keys(&Span::all());
    assert_eq!(left.len(), 2);
    for key in left {
        let (item, value) = node.stored(&key).await;
        assert!(!format!("{item:?} {:?}", value.bytes()).contains("fil"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_keeps_its_scan_open_and_none_is_read_ahead_of_a_large_value() {
    for (size, read_ahead) in [(1, 1), (SIZE, 0)] {
        let node = Process::alone();
        node.put(&bytes(1, size)).await.unwrap();
        for number in 0..30 {
            let empty = Change::Put {
                value: Value::default(),
                attributes: Default::default(),
                modified_unix_ms: None,
                guard: None,
            };
            node.write(Key::user(&format!("film/{number}")).unwrap(), empty, Condition::default(), None).await;
        }
        let (gate, service): (_, Arc<dyn Service>) =
            (Gate::new(Limits::default(), std::env::temp_dir()), node.link.clone());
        let start = Start::New(Scan::of(folder("")));
        let mut pages = gate.scan(&service, &Caller::default(), start, true, None).await.unwrap();
        pass(1).await;
        let before = node.store().calls();
        let mut count = pages.next().await.unwrap().unwrap().entries.len();
        // All tasks come to rest before paused time moves. The scan's second touch, after 1.5 s, is a call too.
        tokio::time::sleep(std::time::Duration::from_millis(400)).await;
        assert_eq!(node.store().calls() - before, read_ahead);
        pass(1).await;
        let before = node.store().calls();
        pass(58).await;
        assert!(node.store().calls() > before, "the store closes a scan that is unused for a minute");
        while let Some(batch) = pages.next().await.unwrap() {
            count += batch.entries.len();
        }
        assert_eq!(count, 31);
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_has_begun_outwaits_any_overload_but_not_a_lost_majority() {
    for (error, goes_on) in [(Error::Overloaded(Limit::Memory), true), (Error::Unavailable, false)] {
        let node = Process::alone();
        node.put(&bytes(1, SIZE)).await.unwrap();
        let (gate, service): (_, Arc<dyn Service>) =
            (Gate::new(Limits::default(), std::env::temp_dir()), node.link.clone());
        let start = Start::New(Scan::of(Span::all()));
        let mut pages = gate.scan(&service, &Caller::default(), start, false, None).await.unwrap();
        node.store().fail(Some(error));
        pages.next().await.unwrap();
        pass(100).await;
        node.store().fail(None);
        assert_eq!(pages.next().await.map(|batch| batch.is_some()), if goes_on { Ok(true) } else { Err(error) });
    }
}
