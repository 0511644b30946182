//! A value that is copied or moved keeps its pieces for as long as any key has it, and no longer.

use super::{KEYS, SIZE, world::*};
use bytes::Bytes;
use oncekv_large::{
    Audit, Cohort, MAX_HOLDERS, Manifest, Purged, ScanKeepAlives, ShareError, Sharing, collect_now, collect_of,
};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Change, Condition, Keep, Key, MoveTargets, PageSize, Scan, Space, Span, VersionId, Write};
use std::sync::atomic::Ordering::SeqCst;

fn named(name: &str) -> Key {
    Key::user(name).unwrap()
}

impl Process {
    async fn with_a_value(self) -> (Self, Bytes) {
        let value = bytes(1, SIZE);
        self.put(&value).await.unwrap();
        pass(1).await;
        (self, value)
    }

    async fn share(&self, from: &str, to: &str) -> (Sharing, Change) {
        (self.large.share(vec![(named(from), named(to))], false).await.unwrap(), self.as_it_is(&named(from)).await)
    }

    async fn copy(&self, from: &str, to: &str) {
        let (_sharing, manifest) = self.share(from, to).await;
        self.write(named(to), manifest, Condition::default(), None).await;
    }

    async fn rename(&self, from: &str, to: &str) {
        self.copy(from, to).await;
        self.delete(named(from)).await;
    }

    async fn has(&self, name: &str, value: &Bytes) -> bool {
        let found = self.large.find(&named(name), None, |_| true).await.unwrap().unwrap();
        let Ok(content) = self.large.read(&named(name), found, 0..SIZE as u64).await else { return false };
        drain(content).await.is_ok_and(|read| read == value)
    }

    fn record(&self) -> Key {
        self.store().keys(&Span::prefix(Key::new(Space::Internal, "large/"))).remove(0)
    }
}

#[tokio::test(start_paused = true)]
async fn copies_share_their_pieces_until_the_last_is_deleted() {
    let (node, value) = Process::start().with_a_value().await;
    node.copy("film", "second").await;
    node.rename("second", "third").await;
    node.delete(key()).await;
    pass(120).await;
    assert!(node.has("third", &value).await);
    assert_eq!(node.internal_keys(), KEYS);
    node.delete(named("third")).await;
    pass(30).await;
    assert_eq!(node.internal_keys(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_a_moved_value_ends_its_read_though_that_is_deleted() {
    let (node, value) = Process::start().with_a_value().await;
    node.rename("film", "other").await;
    let found = node.large.find(&named("other"), None, |_| true).await.unwrap().unwrap();
    let reader = node.large.read(&named("other"), found, 0..SIZE as u64).await.unwrap();
    node.delete(named("other")).await;
    pass(120).await;
    assert!(drain(reader).await.unwrap() == value);
}

#[tokio::test(start_paused = true)]
async fn a_reader_ends_its_read_though_the_record_has_dropped_the_name_that_it_reads() {
    for read in ["film", "other"] {
        let (node, value) = Process::start().with_a_value().await;
        node.copy("film", "other").await;
        let found = node.large.find(&named(read), None, |_| true).await.unwrap().unwrap();
        let reader = node.large.read(&named(read), found, 0..SIZE as u64).await.unwrap();
        node.delete(named(read)).await;
        let left = named(if read == "film" { "other" } else { "film" });
        pass(1).await;
        collect_now(node.link.clone()).await.unwrap();
        node.delete(left).await;
        pass(120).await;
        assert_eq!(node.internal_keys(), KEYS + 1, "with a reader of {read}");
        assert!(drain(reader).await.unwrap() == value);
        pass(30).await;
        assert_eq!(node.internal_keys(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_with_versions_keeps_one_that_is_erased_beneath_its_keys_newest() {
    let (node, _) = Process::start().with_a_value().await;
    let (entry, keep) = (node.entry().await, Some(Keep::default().into()));
    node.send(Request::Write(Write { keep, ..Write::new(key(), Change::Delete, Condition::default()) })).await;
    let scan = Scan::of_versions(Span::prefix(Key::new(Space::User, "")));
    let page = PageSize { entries: 1, values: false, room_bytes: 0 };
    let Ok(Response::Page(page)) = node.link.call(Request::Scan { scan, page }).await else { panic!("it failed") };
    let scans = ScanKeepAlives::new(node.link.clone());
    let _in_use = scans.begin(&page.cursor.unwrap(), Cohort(0), Span::all());
    node.write(key(), Change::Erase(VersionId::Null), Condition::default(), None).await;
    pass(40).await;
    assert!(node.large.retain(&[entry]).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_move_between_any_two_calls_of_a_purge_loses_nothing() {
    for (calls, is_shared_before) in (0..6).flat_map(|calls| [(calls, true), (calls, false)]) {
        let (node, value) = Process::alone().with_a_value().await;
        let (before, purger) =
            (if is_shared_before { Some(node.share("film", "other").await) } else { None }, node.another());
        purger.link.calls_left.store(calls, SeqCst);
        let purge = tokio::spawn(collect_now(purger.link.clone()));
        pass(2).await;
        // A batch is refused once its keeper is gone, and begins again.
        match before.filter(|(it, _)| node.store().keys(&Span::all()).contains(&it.keeper)) {
            Some((_sharing, manifest)) => _ = node.write(named("other"), manifest, Condition::default(), None).await,
            None => node.copy("film", "other").await,
        }
        node.delete(key()).await;
        purger.link.calls_left.store(i64::MAX, SeqCst);
        assert_eq!(purge.await.unwrap(), Ok(()));
        node.collect_for(60).await;
        assert!(node.has("other", &value).await, "after {calls} calls; shared before: {is_shared_before}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_erases_the_names_that_a_value_has_left() {
    let (node, value) = Process::start().with_a_value().await;
    node.rename("film", "film, second cut").await;
    std::mem::forget(node.share("film, second cut", "film of a node that died").await);
    node.rename("film, second cut", "last").await;
    assert_eq!(collect_now(node.link.clone()).await, Ok(()));
    for key in node.store().keys(&Span::all()) {
        let (item, stored) = node.stored(&key).await;
        let text = format!("{:?} {}", item.attributes, String::from_utf8_lossy(stored.bytes()));
        assert!(!text.contains("film"), "{key:?} has the name");
    }
    pass(120).await;
    assert!(node.has("last", &value).await);
    node.delete(named("last")).await;
    pass(30).await;
    assert_eq!(node.internal_keys(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_purge_of_old_names_takes_their_dead_pieces_and_no_other_key_s() {
    let (node, _) = Process::alone().with_a_value().await;
    node.delete(key()).await;
    for (old_name, keys_left) in [("fil", KEYS), ("film", 0)] {
        let purged = Purged::OldNames(MoveTargets::of([&named(old_name)]));
        assert_eq!(collect_of(node.link.clone(), purged).await, Ok(()));
        assert_eq!(node.internal_keys(), keys_left, "after {old_name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_moved_value_keeps_its_pieces_though_a_recovery_loses_its_record_or_sets_that_back() {
    for (is_lost, is_purged) in [(false, false), (false, true), (true, false), (true, true)] {
        let (node, value) = Process::alone().with_a_value().await;
        let earlier = if is_lost { Change::Delete } else { node.as_it_is(&node.record()).await };
        node.rename("film", "other").await;
        node.write(node.record(), earlier, Condition::default(), None).await;
        node.link.has_recovered.store(true, SeqCst);
        if is_purged {
            assert_eq!(collect_now(node.link.clone()).await, Ok(()));
        }
        node.begin_collecting();
        pass(120).await;
        assert!(node.has("other", &value).await, "lost: {is_lost}; purged: {is_purged}");
        node.delete(named("other")).await;
        pass(60).await;
        assert_eq!(node.internal_keys(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_lists_a_key_again_that_a_recovery_has_brought_back() {
    let (node, value) = Process::start().with_a_value().await;
    let manifest = node.as_it_is(&key()).await;
    node.rename("film", "other").await;
    assert_eq!(collect_now(node.link.clone()).await, Ok(()));
    node.write(key(), manifest, Condition::default(), None).await;
    Audit::of(Span::prefix(Key::new(Space::User, ""))).step(node.link.clone()).await.unwrap();
    node.delete(named("other")).await;
    pass(120).await;
    assert!(node.has("film", &value).await);
}

#[tokio::test(start_paused = true)]
async fn only_keys_that_have_a_value_or_still_may_get_it_count_towards_its_most_copies() {
    let (node, _) = Process::alone().with_a_value().await;
    let many =
        node.large.share((0..MAX_HOLDERS).map(|it| (key(), named(&it.to_string()))).collect(), false).await.unwrap();
    let one_more = async || node.large.share(vec![(key(), named("more"))], false).await.err();
    assert_eq!(one_more().await, Some(ShareError::TooMany));
    let moves = (0..MAX_HOLDERS).map(|it| (key(), named(&format!("moved {it}")))).collect();
    drop(node.large.share(moves, true).await.expect("each copy can be moved"));
    drop(many);
    pass(1).await;
    assert_eq!(one_more().await, None);
}

#[tokio::test(start_paused = true)]
async fn a_kept_version_has_its_pieces_until_it_is_erased() {
    let (node, value) = Process::start().with_a_value().await;
    let keep = Some(Keep::default().into());
    node.send(Request::Write(Write { keep, ..Write::new(key(), Change::Delete, Condition::default()) })).await;
    for is_record_lost in [false, true] {
        if is_record_lost {
            node.delete(node.record()).await;
        }
        pass(120).await;
        collect_now(node.link.clone()).await.unwrap();
        let kept = key().at(VersionId::Null);
        let found = node.large.find(&kept, None, |_| true).await.unwrap().unwrap();
        assert!(drain(node.large.read(&kept, found, 0..SIZE as u64).await.unwrap()).await.unwrap() == value);
    }
    node.write(key(), Change::Erase(VersionId::Null), Condition::default(), None).await;
    pass(60).await;
    assert_eq!(node.internal_keys(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_kept_version_keeps_the_parts_that_an_overlapping_completion_of_its_upload_left_out() {
    let node = Process::alone();
    let bundle = node.large.open_bundle(&key(), &Key::new(Space::Internal, "upload")).await.unwrap();
    let stage = async |seed| {
        let (run, _) = node.large.write_run(&key(), bundle, body(&bytes(seed, MIB), true), NoDigest).await.unwrap();
        node.large.stage(bundle, Manifest { runs: vec![run.keep()] })
    };
    let (first, second) = (stage(1).await, stage(2).await);
    let Request::Write(late) = node.delay_manifest(second).await else { panic!("it is no write") };
    node.commit(first, Condition::default(), None).await.unwrap();
    node.send(Request::Write(Write { keep: Some(Keep::default().into()), ..late })).await;
    node.collect_for(120).await;
    collect_now(node.link.clone()).await.unwrap();

    let kept = key().at(VersionId::Null);
    let found = node.large.find(&kept, None, |_| true).await.unwrap().unwrap();
    assert!(drain(node.large.read(&kept, found, 0..MIB as u64).await.unwrap()).await.unwrap() == bytes(1, MIB));
    assert!(node.get().await == bytes(2, MIB));
}
