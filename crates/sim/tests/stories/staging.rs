//! A copy's staged rows, and how they are installed.
//!
//! The source is another prefix of the same cluster. The check of linearizability passes over keys that begin with `front-`.

mod faults;
mod histories;

use crate::{
    batches::{key, saved_bytes},
    changes::{changes, reader_of},
    tell, version,
    versions::{autosave, erase, history},
};
use bytes::Bytes;
use oncekv_service::{Answer, Request, Response};
use oncekv_sim::{
    Cluster, Shape,
    copier::{RowName, SourceRow, differences, rows_of},
    ms, secs,
};
use oncekv_types::{
    BootId, Change, Condition, Content, DeleteSpan, Edit, Error, Install, Installed, Installing, Keep, Key,
    MirrorRefusal, Order, Outcome, Patch, Row, Span, Stage, Stamp, Value, Version, VersionId, Write,
};
use std::collections::BTreeMap;

const SOURCE: &str = "front-source/";
const COPY: &str = "front-copy/";
/// The source's stamps are far ahead of the copy's.
const AHEAD: u64 = 1 << 60;
const STAGED: Answer = Ok(Response::Written(Outcome::Staged));

type Rows = BTreeMap<RowName, SourceRow>;

fn copy_span() -> Span {
    Span::prefix(key(COPY))
}

/// The source keeps every version.
fn tell_of_a_copy(shape: Shape, story: impl Fn(&mut Cluster)) {
    tell(shape, |cluster| {
        cluster.keep_versions(&[(SOURCE, Keep::default())]);
        story(cluster);
    });
}

fn rows_under(cluster: &mut Cluster, prefix: &str, ahead: u64) -> Rows {
    let listed = cluster.eventually("no progress", |cluster| {
        let via = cluster.any_node();
        cluster.scan_versions(via, Span::prefix(key(prefix)))
    });
    rows_of(&listed, |from| key(&from.name().replacen(prefix, COPY, 1)), ahead)
}

fn source_rows(cluster: &mut Cluster) -> Rows {
    rows_under(cluster, SOURCE, AHEAD)
}

fn copied_rows(cluster: &mut Cluster) -> Rows {
    rows_under(cluster, COPY, 0)
}

fn stage_request(ticket: Stamp, round: u64, name: &RowName, row: Option<Row>, content: Option<Content>) -> Request {
    let stage = Stage { ticket, round, order: name.1, row, content, guard: None };
    Request::Write(Write::new(name.0.clone(), Change::Stage(stage.into()), Condition::default()))
}

fn ticket_for(cluster: &mut Cluster, key: &Key) -> Stamp {
    cluster.ticket(&Span::only(key)).within(&Span::only(key))[0].1
}

fn try_stage(cluster: &mut Cluster, round: u64, name: &RowName, row: Option<Row>, content: Option<Content>) -> Answer {
    let (ticket, via) = (ticket_for(cluster, &name.0), cluster.any_node());
    cluster.call(via, stage_request(ticket, round, name, row, content))
}

/// As a mirror does: without bytes, then as the source stores it, and then whole.
fn stage(cluster: &mut Cluster, round: u64, name: &RowName, wanted: Option<&SourceRow>) {
    let contents = wanted.into_iter().flat_map(|it| [it.content.clone(), Content::whole(it.value.clone())]);
    for content in [None].into_iter().chain(contents.map(Some)) {
        let request =
            stage_request(ticket_for(cluster, &name.0), round, name, wanted.map(|it| it.row.clone()), content);
        match cluster.insist(request) {
            Response::Written(Outcome::Staged) => return,
            Response::Written(Outcome::NotMirrored(MirrorRefusal::LacksValue | MirrorRefusal::LacksBase)) => {}
            other => panic!("{name:?} got {other:?}"),
        }
    }
    panic!("{name:?} was refused with its value");
}

/// Stages where the source differs from the installed rows. Returns the source's rows.
fn stage_changes(cluster: &mut Cluster, round: u64) -> Rows {
    let (wanted, had) = (source_rows(cluster), copied_rows(cluster));
    differences(&wanted, &had).iter().for_each(|name| stage(cluster, round, name, wanted.get(name)));
    wanted
}

fn install(cluster: &mut Cluster, round: u64) -> u64 {
    cluster.install(&copy_span(), Installing::UpTo(round))
}

#[track_caller]
fn assert_copy_has(cluster: &mut Cluster, wanted: &Rows) {
    let found = copied_rows(cluster);
    assert_eq!(differences(wanted, &found), []);
    assert!(wanted.iter().all(|(name, it)| it.value == found[name].value), "a row has other bytes");
}

/// One whole round.
#[track_caller]
fn copy(cluster: &mut Cluster, round: u64) {
    let wanted = stage_changes(cluster, round);
    install(cluster, round);
    assert_copy_has(cluster, &wanted);
}

fn source(name: &str) -> String {
    format!("{SOURCE}{name}")
}

fn copied(name: &str) -> String {
    format!("{COPY}{name}")
}

/// A row that no source has made.
fn made_up(serial: u64, bytes: impl Into<Bytes>, order: Option<Order>) -> SourceRow {
    let (value, version) = (Value::new(bytes.into()), Version { boot: BootId(7), serial });
    let row = Row {
        version,
        first_version: version,
        is_named: true,
        size_bytes: value.size_bytes(),
        modified_unix_ms: 1000 * serial,
        replaced_unix_ms: order.map(|_| 1000 * serial + 1000),
        ..Row::default()
    };
    SourceRow { row, content: Content::whole(value.clone()), value }
}

fn stage_value(cluster: &mut Cluster, round: u64, name: &str, serial: u64) -> Version {
    let wanted = made_up(serial, format!("value {serial}"), None);
    stage(cluster, round, &(key(&copied(name)), None), Some(&wanted));
    wanted.row.version
}

/// By an edit, somewhere in the value's first 30,000 bytes.
fn type_a_line(cluster: &mut Cluster, name: &str) {
    let (added, mut edits) = (Vec::from_iter((0..40).map(|_| cluster.dice.within(b'a'..=b'z'))), Vec::new());
    Edit { offset: Some(cluster.dice.within(0..30_000)), removed_bytes: 0, added: &added }.write(&mut edits);
    let change = Change::Patch(Patch::new(edits.into(), Vec::new()).unwrap());
    version(cluster.call(0, Request::Write(Write::new(key(name), change, Condition::default()))));
    cluster.sleep(ms(20));
}

fn stored_bytes(cluster: &mut Cluster) -> u64 {
    cluster.sleep(secs(3));
    cluster.wait_until_healthy().stored_bytes
}

#[test]
fn a_copied_history_takes_its_source_s_room_and_no_value_is_written_again_to_install_it() {
    let ways = ["as it is stored", "as it is stored, each fold early", "whole", "whole, the newest first"];
    for (how, is_edited) in ways.into_iter().flat_map(|how| [(how, false), (how, true)]) {
        tell_of_a_copy(Shape::default(), |cluster| {
            autosave(cluster, &source("draft"), if is_edited { 1 } else { 200 });
            (0..200).filter(|_| is_edited).for_each(|_| type_a_line(cluster, &source("draft")));
            let (source_bytes, mut wanted) = (stored_bytes(cluster), source_rows(cluster));
            let mut names = differences(&wanted, &Rows::new());
            if how.ends_with("each fold early") {
                let is_fold = |at: &usize| wanted[&names[*at]].content.is_as_stored();
                let folds = Vec::from_iter((2..names.len()).filter(|_| is_edited).filter(is_fold));
                folds.into_iter().for_each(|at| names.swap(at - 1, at));
            }
            if how.starts_with("whole") {
                wanted.values_mut().for_each(|it| it.content = Content::whole(it.value.clone()));
            }
            if how == "whole, the newest first" {
                names.reverse();
            }
            names.iter().for_each(|name| stage(cluster, 1, name, wanted.get(name)));
            let (staged_bytes, saved_before) = (stored_bytes(cluster) - source_bytes, saved_bytes(cluster));
            assert!(staged_bytes <= source_bytes + source_bytes / 20, "{how}: {staged_bytes} for {source_bytes}");
            assert_eq!(install(cluster, 1), 1);
            assert_eq!((stored_bytes(cluster) - source_bytes, saved_bytes(cluster)), (staged_bytes, saved_before));
            assert_copy_has(cluster, &wanted);
        });
    }
}

#[test]
fn a_history_that_is_copied_save_by_save_takes_its_source_s_room() {
    tell_of_a_copy(Shape::default(), |cluster| {
        for round in 0..60 {
            let save = cluster.save_draft(&source("draft"), (round == 0).then_some(40_000));
            version(cluster.call(0, Request::Write(save)));
            copy(cluster, round);
        }
        let both_bytes = stored_bytes(cluster);
        assert!(saved_bytes(cluster) / 3 < both_bytes + 2000, "{} for {both_bytes}", saved_bytes(cluster));
        let copied = copied_rows(cluster).into_keys();
        copied.for_each(|name| stage(cluster, 60, &name, None));
        install(cluster, 60);
        let source_bytes = stored_bytes(cluster);
        assert!(both_bytes <= 2 * source_bytes + source_bytes / 10, "{both_bytes} with {source_bytes}");
    });
}

#[test]
fn no_reader_sees_a_staged_row_and_no_prefix_delete_takes_one() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let saves = autosave(cluster, &source("draft"), 3);
        let mut reader = reader_of(cluster, COPY);
        let wanted = stage_changes(cluster, 1);
        let own = key(&copied("draft"));
        for key in [own.clone(), own.at(VersionId::Named(saves[0].0)), own.at(VersionId::Named(saves[2].0))] {
            assert_eq!(cluster.call(1, Request::Get { key, value: true }), Ok(Response::Absent));
        }
        assert!(copied_rows(cluster).is_empty() && changes(cluster, &mut reader).is_empty());
        assert_eq!(cluster.wait_until_healthy().keys, 1);
        let delete = DeleteSpan { span: copy_span(), idempotency_key: "all".into(), permit: None, expiry: None };
        assert!(matches!(cluster.insist(Request::DeleteSpan(delete)), Response::Step(step) if step.keys == 0));
        install(cluster, 1);
        assert_copy_has(cluster, &wanted);
        assert_eq!(changes(cluster, &mut reader), [copied("draft")]);
    });
}

#[test]
fn only_the_sealed_rounds_are_installed_and_a_drop_takes_the_others() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let sealed = [(1, "a"), (2, "b")].map(|(round, name)| stage_value(cluster, round, name, round));
        stage_value(cluster, 3, "c", 3);
        assert_eq!([2, 2].map(|round| install(cluster, round)), [2, 0]);
        assert_eq!(["a", "b"].map(|name| version(cluster.get(0, &copied(name)))), sealed);
        assert_eq!(cluster.install(&copy_span(), Installing::Drop), 1);
        assert_eq!(install(cluster, u64::MAX), 0);
        assert_eq!(cluster.get(0, &copied("c")), Ok(Response::Absent));
    });
}

#[test]
fn a_fence_outlasts_a_merge_and_a_restart_of_every_node() {
    use crate::reshaping::{HIGH, LOW, order, range_of, split};
    tell(Shape::default(), |cluster| {
        let ((merge, _), span) = (split(cluster), Span::only(&key(HIGH)));
        let stage = |cluster: &mut Cluster, ticket| {
            let late = made_up(2, "late", None);
            cluster.call(0, stage_request(ticket, 1, &(key(HIGH), None), Some(late.row), Some(late.content)))
        };
        let before = ticket_for(cluster, &key(HIGH));
        cluster.fence(&span);
        order(cluster, merge, |cluster| range_of(cluster, HIGH).id == range_of(cluster, LOW).id);
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        assert_eq!(stage(cluster, before), Ok(Response::Written(Outcome::NotMirrored(MirrorRefusal::Stale))));
        let after = ticket_for(cluster, &key(HIGH));
        assert_eq!(stage(cluster, after), Ok(Response::Written(Outcome::Staged)));
        cluster.install(&span, Installing::Drop);
    });
}

#[test]
fn the_time_by_which_a_mirror_s_lag_goes_is_the_same_at_a_node_with_a_fast_clock() {
    tell(Shape::default(), |cluster| {
        cluster.kill(0);
        cluster.machines[0].wall_skew_ms = 1800;
        cluster.start(0);
        cluster.wait_until_healthy();
        cluster.start_servers();
        cluster.sleep(secs(1));
        let [fast, right] = [0, 1].map(|node| {
            let mut body = cluster.http_bytes(node, http::Request::get("/v1/copy/notes?prefix=")).unwrap();
            oncekv_api::copy::take_record::<oncekv_api::copy::StoredNotes>(&mut body, usize::MAX).unwrap().now_unix_ms
        });
        assert!(fast < right + 300, "{fast} came before {right}");
    });
}

#[test]
fn a_fence_stops_a_row_and_an_install_whose_ticket_is_older() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let staged = stage_value(cluster, 1, "a", 1);
        let (name, late) = ((key(&copied("a")), None), made_up(2, "late", None));
        let (ticket, point) = (ticket_for(cluster, &name.0), cluster.ticket(&copy_span()));
        cluster.fence(&copy_span());
        let answer = cluster.call(0, stage_request(ticket, 1, &name, Some(late.row), Some(late.content)));
        assert_eq!(answer, Ok(Response::Written(Outcome::NotMirrored(MirrorRefusal::Stale))));
        for installing in [Installing::UpTo(1), Installing::Drop] {
            let install = Request::Install(Install::new(copy_span(), point.clone(), installing).into());
            assert_eq!(cluster.call(0, install), Ok(Response::Installed(Installed::Stale)));
        }
        install(cluster, 1);
        assert_eq!(version(cluster.get(0, &copied("a"))), staged);
    });
}

#[test]
fn a_key_that_has_any_row_keeps_it_from_an_install_for_absent_keys() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let own = version(cluster.put(0, &copied("present"), 100));
        for size_bytes in [Some(100), None] {
            let write = Write { keep: Some(Keep::default().into()), ..cluster.write(&copied("deleted"), size_bytes) };
            cluster.call(0, Request::Write(write)).unwrap();
        }
        let [absent, ..] = ["absent", "deleted", "present"].map(|name| stage_value(cluster, 1, name, 1));
        assert_eq!(cluster.install(&copy_span(), Installing::IfAbsent { round: 1, since: Stamp(0) }), 1);
        assert_eq!(install(cluster, u64::MAX), 0);
        assert_eq!(["absent", "present"].map(|name| version(cluster.get(0, &copied(name)))), [absent, own]);
        assert_eq!(cluster.get(0, &copied("deleted")), Ok(Response::Absent));
    });
}

#[test]
fn a_row_is_refused_without_its_value_or_its_base_or_with_other_bytes() {
    tell_of_a_copy(Shape::default(), |cluster| {
        autosave(cluster, &source("draft"), 2);
        let (name, wanted) = source_rows(cluster).pop_first().unwrap();
        assert!(wanted.content.is_delta());
        let other = Content { blob: Value::new("other".into()), ..Content::whole(wanted.value) };
        let refusals = [MirrorRefusal::LacksValue, MirrorRefusal::LacksBase, MirrorRefusal::Damaged];
        for (content, refusal) in [None, Some(wanted.content), Some(other)].into_iter().zip(refusals) {
            let answer = try_stage(cluster, 1, &name, Some(wanted.row.clone()), content);
            assert_eq!(answer, Ok(Response::Written(Outcome::NotMirrored(refusal))));
        }
    });
}

#[test]
fn an_install_passes_only_over_what_has_changed_since_the_last() {
    let mut shape = Shape::default();
    shape.settings.step_keys = 2;
    tell_of_a_copy(shape, |cluster| {
        let steps = |cluster: &mut Cluster, round| {
            let first = Install::new(copy_span(), cluster.ticket(&copy_span()), Installing::UpTo(round));
            let step = |install: &Install| match cluster.insist(Request::Install(install.clone().into())) {
                Response::Installed(Installed::Step { next, .. }) => install.clone().after(next),
                other => panic!("it got {other:?}"),
            };
            std::iter::successors(Some(first), step).count()
        };
        (0..500).for_each(|number| _ = version(cluster.put(0, &copied(&format!("{number:03}")), 8)));
        let unsealed = stage_value(cluster, 2, "499", 1);
        assert!(steps(cluster, 1) >= 5);
        let later = stage_value(cluster, 2, "000", 2);
        assert_eq!(steps(cluster, 2), 1);
        assert_eq!(["000", "499"].map(|name| version(cluster.get(0, &copied(name)))), [later, unsealed]);
    });
}

#[test]
fn keys_that_go_on_from_others_with_a_zero_byte_are_all_installed_and_only_within_the_span() {
    let mut shape = Shape::default();
    shape.settings.step_keys = 1;
    tell_of_a_copy(shape, |cluster| {
        let names = ["k", "k\0", "k\0x", "k\0y", "l"];
        let staged = names.map(|name| stage_value(cluster, 1, name, 1));
        let [start, end] = ["k\0", "k\0y"].map(|name| key(&copied(name)));
        assert_eq!(cluster.install(&Span { start, end }, Installing::UpTo(1)), 2);
        assert_eq!(install(cluster, 1), 3);
        assert_eq!(names.map(|name| version(cluster.get(0, &copied(name)))), staged);
    });
}

#[test]
fn no_date_that_a_client_has_read_at_a_copy_holds_for_the_next_value_there() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let holds = [1, 2].map(|round| {
            let mut wanted = made_up(round, "value", None);
            wanted.row.modified_unix_ms = 5000 + round;
            stage(cluster, round, &(key(&copied("a")), None), Some(&wanted));
            install(cluster, round);
            let Ok(Response::Found { item, .. }) = cluster.get(0, &copied("a")) else { panic!("it is absent") };
            (item.modified_unix_ms, item.is_unmodified_since(5))
        });
        assert!(matches!(holds, [(5001, _), (5002, false)]), "{holds:?}");
    });
}

#[test]
fn the_purge_of_a_prefix_at_a_copy_erases_the_old_name_of_a_value_that_its_source_has_moved_there() {
    tell(Shape::default(), |cluster| {
        let old = (key(&copied("inbox/diagnosis")), None);
        stage_value(cluster, 1, "inbox/diagnosis", 1);
        install(cluster, 1);
        stage(cluster, 2, &old, None);
        stage_value(cluster, 2, "account/note", 2);
        install(cluster, 2);
        assert_eq!(cluster.purge(Some(key(&copied("account/")))).problems, []);
        assert_eq!(cluster.holders(b"diagnosis"), [0; 0]);

        // A client's own deletes keep their tombstones.
        let mut reader = reader_of(cluster, "front-other/");
        version(cluster.put(0, "front-other/a", 100));
        cluster.delete(0, "front-other/a").unwrap();
        cluster.purge(Some(key(&copied("account/"))));
        cluster.pass(0, &mut reader).unwrap();
    });
}

#[test]
fn a_large_value_keeps_its_pieces_while_only_a_staged_row_has_it() {
    tell_of_a_copy(Shape::default(), |cluster| {
        cluster.start_servers();
        cluster.sleep(secs(1));
        let (name, url) = (copied("large"), format!("/v1/kv/{}", copied("large")));
        let put = http::Request::put(&url).header("oncekv-restore", "parts=2");
        assert_eq!(cluster.http(0, None, put, "\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x03onetwo").0, 200);
        let Ok(Response::Found { item, .. }) = cluster.get(0, &name) else { panic!("it is absent") };
        assert!(oncekv_large::is_large(&item));
        assert_eq!(try_stage(cluster, 1, &(key(&name), None), item.row(), None), STAGED);
        cluster.delete(0, &name).unwrap();
        cluster.sleep(secs(200));
        install(cluster, 1);
        assert_eq!(cluster.http(1, None, http::Request::get(&url), ""), (200, "onetwo".into()));
        cluster.delete(0, &name).unwrap();
        cluster.sleep(secs(200));
        cluster.stop_servers();
    });
}

/// The source has moved the first form into the purged folder, and a similar one has taken its name.
#[test]
fn the_purge_of_a_copy_s_folder_erases_a_base_that_an_install_has_left_under_another_key() {
    tell(Shape::default(), |cluster| {
        let template: Vec<u8> = (0..50_000).map(|_| cluster.dice.within(0..=u8::MAX)).collect();
        for (round, end) in [(1, b"her own secret"), (2, b"his own answer")] {
            let row = made_up(round, [&template[..], end].concat(), None);
            stage(cluster, round, &(key(&copied("inbox/form")), None), Some(&row));
            install(cluster, round);
            cluster.sleep(secs(1));
        }
        assert_eq!(cluster.holders(b"her own secret").len(), 3);
        assert_eq!(cluster.purge(Some(key(&copied("ada/")))).problems, []);
        assert_eq!(cluster.holders(b"her own secret"), [0; 0]);
    });
}
