//! Small histories, each of which a correct store could or could not have given.

use oncekv_history::{
    Action, Batch, BatchOutcome, Body, Condition, Effect, Entry, Operation, Outcome, Part, Rule, Scan, Seen, Span,
    Write, check,
};
use std::ops::Range;

fn at(time: Range<u64>, action: Action) -> Operation {
    Operation { client: 0, sent_us: time.start, answered_us: time.end, action }
}

fn write(key: &str, text: Option<&str>, outcome: Outcome) -> Write {
    let body = text.map(|text| Body::of(text.as_bytes()));
    Write { key: key.into(), body, condition: Condition::Always, idempotency_key: None, outcome }
}

/// In these histories a value's version is its text.
fn stored(text: &str) -> Outcome {
    Outcome::Stored { version: text.into() }
}

fn seen(text: &str) -> Seen {
    Seen::with_bytes(text.into(), text.as_bytes())
}

fn put(time: Range<u64>, key: &str, text: &str) -> Operation {
    attempt(time, key, Some(text), stored(text))
}

fn attempt(time: Range<u64>, key: &str, text: Option<&str>, outcome: Outcome) -> Operation {
    at(time, Action::Write(write(key, text, outcome)))
}

fn put_if(time: Range<u64>, text: &str, condition: Condition, outcome: Outcome) -> Operation {
    at(time, Action::Write(Write { condition, ..write("k", Some(text), outcome) }))
}

fn retry(time: Range<u64>, text: Option<&str>, outcome: Outcome) -> Operation {
    at(time, Action::Write(Write { idempotency_key: Some("i".into()), ..write("k", text, outcome) }))
}

fn get(time: Range<u64>, text: Option<&str>) -> Operation {
    at(time, Action::Get { key: "k".into(), found: text.map(seen) })
}

/// An entry is `key=text`, or a folder's name.
fn scan(time: Range<u64>, entries: &[&str], complete: bool) -> Operation {
    let entry = |text: &&str| match text.split_once('=') {
        Some((key, text)) => Entry::Item { key: key.into(), seen: seen(text) },
        None => Entry::Folder(text.to_string()),
    };
    let entries = entries.iter().map(entry).collect();
    at(time, Action::Scan(Scan { span: Span::Prefix(String::new()), delimiter: Some("/".into()), entries, complete }))
}

fn verdict(history: &[Operation]) -> Option<Rule> {
    check(history).err().map(|violation| violation.rule)
}

#[test]
fn a_read_may_give_either_value_only_while_the_write_is_under_way() {
    let history = |read| [put(0..1, "k", "a"), put(2..6, "k", "b"), get(read, Some("a"))];
    assert_eq!(verdict(&history(3..4)), None);
    assert_eq!(verdict(&history(7..8)), Some(Rule::StaleRead));
}

#[test]
fn reads_may_not_go_back() {
    let history = [put(0..1, "k", "a"), put(2..9, "k", "b"), get(3..4, Some("b")), get(5..6, Some("a"))];
    assert_eq!(verdict(&history), Some(Rule::StaleRead));
}

#[test]
fn an_acknowledged_write_stays_and_a_deleted_one_stays_away() {
    assert_eq!(verdict(&[put(0..1, "k", "a"), get(2..3, None)]), Some(Rule::LostWrite));
    let revived = [put(0..1, "k", "a"), attempt(2..3, "k", None, Outcome::Deleted), get(4..5, Some("a"))];
    assert_eq!(verdict(&revived), Some(Rule::StaleRead));
}

#[test]
fn a_write_in_doubt_may_appear_late_but_a_refused_one_never() {
    let history = |outcome| [attempt(0..1, "k", Some("a"), outcome), put(2..3, "k", "b"), get(4..5, Some("a"))];
    assert_eq!(verdict(&history(Outcome::Unknown)), None);
    assert_eq!(verdict(&history(Outcome::Refused)), Some(Rule::RefusedWriteSeen));
}

#[test]
fn a_delete_in_doubt_explains_one_absence() {
    let mut history = vec![attempt(0..1, "k", None, Outcome::Unknown), put(2..3, "k", "a"), get(4..5, None)];
    assert_eq!(verdict(&history), None);
    history.extend([put(6..7, "k", "b"), get(8..9, None)]);
    assert_eq!(verdict(&history), Some(Rule::NotLinearizable));
}

#[test]
fn wrong_bytes_and_reused_versions_are_rejected() {
    let garbled = at(2..3, Action::Get { key: "k".into(), found: Some(Seen::with_bytes("a".into(), b"x")) });
    assert_eq!(verdict(&[put(0..1, "k", "a"), garbled]), Some(Rule::Invented));
    assert_eq!(verdict(&[get(0..1, Some("a")), put(2..3, "k", "a")]), Some(Rule::Invented));
    assert_eq!(verdict(&[put(0..1, "k", "a"), attempt(2..3, "k", Some("b"), stored("a"))]), Some(Rule::VersionReused));
}

#[test]
fn one_of_two_racing_creators_wins() {
    let history =
        |second| [put_if(0..5, "a", Condition::Absent, stored("a")), put_if(1..6, "b", Condition::Absent, second)];
    assert_eq!(verdict(&history(Outcome::ConditionFailed { current: Some("a".into()) })), None);
    assert_eq!(verdict(&history(stored("b"))), Some(Rule::NotLinearizable));
    assert_eq!(verdict(&history(Outcome::ConditionFailed { current: None })), Some(Rule::WrongAnswer));
}

#[test]
fn retries_take_effect_once() {
    let first = || retry(0..1, Some("a"), stored("a"));
    assert_eq!(
        verdict(&[first(), put(2..3, "k", "b"), retry(4..5, Some("a"), stored("a")), get(6..7, Some("b"))]),
        None
    );
    assert_eq!(verdict(&[first(), retry(2..3, Some("a"), stored("a2"))]), Some(Rule::AppliedTwice));
    assert_eq!(verdict(&[first(), retry(2..3, Some("b"), stored("b"))]), Some(Rule::AppliedTwice));
    assert_eq!(verdict(&[first(), retry(2..3, Some("b"), Outcome::IdempotencyMismatch)]), None);
    assert_eq!(verdict(&[first(), retry(2..3, Some("a"), Outcome::IdempotencyMismatch)]), Some(Rule::WrongAnswer));

    let mut deleted_twice = vec![put(0..1, "k", "a"), retry(2..3, None, Outcome::Unknown), get(4..5, None)];
    deleted_twice.extend([put(6..7, "k", "b"), retry(8..9, None, Outcome::Deleted), get(10..11, None)]);
    assert_eq!(verdict(&deleted_twice), Some(Rule::NotLinearizable));
}

#[test]
fn a_scan_sees_a_prefix_of_writes_made_in_order() {
    let history =
        |entries| [put(1..2, "a", "1"), put(3..4, "b", "2"), put(5..6, "c/d", "3"), scan(0..9, entries, true)];
    for prefix in [&[][..], &["a=1"], &["a=1", "b=2"], &["a=1", "b=2", "c/"]] {
        assert_eq!(verdict(&history(prefix)), None);
    }
    assert_eq!(verdict(&history(&["b=2"])), Some(Rule::ScanNotOnePoint));
    assert_eq!(verdict(&history(&["a=1", "c/"])), Some(Rule::ScanNotOnePoint));
    assert_eq!(verdict(&history(&["b=2", "a=1"])), Some(Rule::ScanMalformed));
    assert_eq!(verdict(&history(&["a=1", "b=2", "c/d=3"])), Some(Rule::ScanMalformed));
}

#[test]
fn a_scan_speaks_for_the_keys_that_it_reached() {
    let history = |complete| [put(0..1, "a", "1"), put(0..1, "b/c", "2"), scan(2..3, &["a=1"], complete)];
    assert_eq!(verdict(&history(false)), None);
    assert_eq!(verdict(&history(true)), Some(Rule::LostWrite));
}

#[test]
fn two_scans_agree_on_the_order_of_two_writes() {
    let mut history = vec![put(0..1, "a", "1"), put(0..1, "b", "2"), put(2..9, "a", "3"), put(2..9, "b", "4")];
    history.push(scan(3..8, &["a=3", "b=2"], true));
    assert_eq!(verdict(&history), None);
    history.push(scan(3..8, &["a=1", "b=4"], true));
    assert_eq!(verdict(&history), Some(Rule::ScanNotOnePoint));
}

#[test]
fn a_record_survives_json() {
    let history = vec![put(0..1, "k", "a"), get(2..3, Some("a")), scan(4..5, &["k=a"], true)];
    let text = serde_json::to_string(&history).unwrap();
    assert_eq!(serde_json::from_str::<Vec<Operation>>(&text).unwrap(), history);
}

fn added(text: &str) -> String {
    String::from_utf8(oncekv_history::appendix(text.as_bytes())).unwrap()
}

fn append(time: Range<u64>, text: &str, outcome: Outcome) -> Operation {
    put_if(time, &added(text), Condition::Present, outcome)
}

/// A get that finds the value `a` with these appends, under the name of the last.
fn get_appended(time: Range<u64>, texts: &[&str]) -> Operation {
    let bytes = texts.iter().fold("a".to_owned(), |bytes, text| bytes + &added(text));
    let found = Some(Seen::with_bytes(texts.last().unwrap().to_string(), bytes.as_bytes()));
    at(time, Action::Get { key: "k".into(), found })
}

#[test]
fn appends_apply_once_each_in_their_order() {
    let history = |second: Outcome, found: &[&str]| {
        let appends = [append(2..3, "x", stored("x")), append(4..5, "y", second), append(6..7, "z", stored("z"))];
        verdict(&[&[put(0..1, "k", "a"), get_appended(8..9, found)], &appends[..]].concat())
    };
    assert_eq!(history(stored("y"), &["x", "y", "z"]), None);
    assert_eq!([&["x", "y", "z"][..], &["x", "z"]].map(|found| history(Outcome::Unknown, found)), [None, None]);
    assert_eq!(history(Outcome::Refused, &["x", "y", "z"]), Some(Rule::RefusedWriteSeen));
    assert_eq!(history(stored("y"), &["x", "y", "y", "z"]), Some(Rule::AppliedTwice));
    for wrong in [&["x", "z"][..], &["y", "z"], &["y", "x", "z"], &["x", "y"]] {
        assert!(history(stored("y"), wrong).is_some(), "{wrong:?} passed");
    }
    assert!(history(Outcome::NotFound, &["x", "z"]).is_some());
    let unchanged = at(4..5, Action::Get { key: "k".into(), found: Some(Seen::with_bytes("x".into(), b"a")) });
    assert_eq!(verdict(&[put(0..1, "k", "a"), append(2..3, "x", stored("x")), unchanged]), Some(Rule::Invented));
}

/// `j` is put as `a`. Then a batch moves that to `k`, as `b`, and puts `c` to `l`, which had `old`.
fn verdict_on_batch(outcome: &BatchOutcome, reads: &[Operation]) -> Option<Rule> {
    let part = |key: &str, effect, condition| Part { key: key.into(), effect, condition };
    let store = |key, text: &str| part(key, Effect::Store(Body::of(text.as_bytes())), Condition::Always);
    let parts = vec![part("j", Effect::Delete, Condition::Version("a".into())), store("k", "b"), store("l", "c")];
    let batch = at(2..20, Action::Batch(Batch { parts, idempotency_key: None, outcome: outcome.clone() }));
    verdict(&[&[put(0..1, "j", "a"), put(0..1, "l", "old")], &batch.with_parts()[..], reads].concat())
}

fn applied_or_unknown() -> [BatchOutcome; 2] {
    [BatchOutcome::Applied(vec![None, Some("b".into()), Some("c".into())]), BatchOutcome::Unknown]
}

#[test]
fn a_scan_shows_all_of_a_batch_or_none() {
    for outcome in &applied_or_unknown() {
        let verdict = |entries: &[&str]| verdict_on_batch(outcome, &[scan(3..19, entries, true)]);
        assert_eq!([verdict(&["j=a", "l=old"]), verdict(&["k=b", "l=c"])], [None; 2]);
        for torn in [&["j=a", "k=b", "l=c"][..], &["l=old"], &["k=b", "l=old"], &["l=c"]] {
            assert_eq!(verdict(torn), Some(Rule::BatchTorn), "{torn:?}");
        }
    }
}

#[test]
fn once_a_get_has_seen_a_batch_no_get_finds_another_of_its_keys_unchanged() {
    let get =
        |time, (key, text): (&str, Option<&str>)| at(time, Action::Get { key: key.into(), found: text.map(seen) });
    for outcome in &applied_or_unknown() {
        for (old, new) in [
            (("j", Some("a")), ("k", Some("b"))),
            (("k", None), ("l", Some("c"))),
            (("l", Some("old")), ("k", Some("b"))),
        ] {
            assert_eq!(verdict_on_batch(outcome, &[get(3..4, old), get(5..6, new)]), None);
            assert_eq!(verdict_on_batch(outcome, &[get(3..5, new), get(4..6, old)]), None);
            let later = scan(30..31, &["k=b", "l=c"], true);
            assert_eq!(verdict_on_batch(outcome, &[get(3..4, new), get(5..6, old), later]), Some(Rule::BatchTorn));
        }
    }
}

#[test]
fn a_batch_with_no_answer_may_not_stay_half_applied() {
    let verdict = |entries: &[&str]| {
        verdict_on_batch(&BatchOutcome::Unknown, &[get(25..26, Some("b")), scan(30..31, entries, true)])
    };
    assert_eq!([verdict(&["k=b", "l=c"]), verdict(&["k=b", "l=old"])], [None, Some(Rule::BatchTorn)]);
}

#[test]
fn no_part_of_a_batch_that_failed_may_show() {
    let failed = BatchOutcome::Failed { part: 0, outcome: Outcome::ConditionFailed { current: Some("z".into()) } };
    let verdict = |found| verdict_on_batch(&failed, &[put(3..4, "j", "z"), get(25..26, found)]);
    assert_eq!([verdict(None), verdict(Some("b"))], [None, Some(Rule::RefusedWriteSeen)]);
}
