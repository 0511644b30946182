//! Writes down every answer about a user's key, in the form that [`oncekv_history`] checks.

use crate::{calls::Call, causes::Causes, front::is_front_key, stamps::Sightings};
use oncekv_history::{self as history, Action, Body, Entry, Link, Operation, Seen};
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{
    Attributes, Change, Condition, DeleteSpan, Edit, Error, Item, Key, Misfit, Outcome, Page, Patch, Scan, ScanEntry,
    Space, Span, Unique, Value, Versions, Write,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

#[derive(Default)]
pub(crate) struct Record {
    /// What has ever been locked as a copy, with no front end.
    pub locked: Vec<Span>,
    pub operations: Vec<Operation>,
    /// Each open scan's place among the operations, and the key that its next page starts at.
    pub scans: BTreeMap<Unique, (usize, Key)>,
    written: BTreeSet<Key>,
    /// By a patch's checksum, the value that it makes of the version that it names, if it fits that.
    pub patched: BTreeMap<u64, Body>,
    /// The values of the versions that batches copy or move.
    pub transferred: BTreeMap<Unique, Body>,
    sums: Sums,
    pub sightings: Sightings,
    pub causes: Causes,
    pub destructions: crate::losses::Destructions,
    /// Each step of deleting a span is recorded as a delete of every key in it that is ever written.
    span_deletions: Vec<(Span, Operation)>,
}

/// A value that has been put must come with no other attribute `sum` than its put's.
///
/// As a rule, that has the value's checksum. Edits keep their base's, and so do some saves.
#[derive(Default)]
struct Sums {
    /// Both are by the value's checksum.
    put: BTreeMap<u64, u64>,
    seen: BTreeMap<u64, BTreeSet<u64>>,
}

fn sum_in(attributes: &Attributes) -> Option<u64> {
    attributes.get("sum")?.parse().ok()
}

impl Sums {
    fn on_write(&mut self, change: &Change) {
        let (checksum, attributes) = match change {
            Change::Put { value, attributes, .. } => (value.fingerprint().checksum, attributes),
            Change::Patch(Patch { put: Some(put), .. }) => (put.fingerprint.checksum, &put.attributes),
            _ => return,
        };
        self.on_put(checksum, sum_in(attributes).unwrap_or(checksum));
    }

    fn on_put(&mut self, checksum: u64, sum: u64) {
        let is_alike = self.seen.get(&checksum).into_iter().flatten().all(|&seen| seen == sum);
        assert!(is_alike, "wrong answer: the value {checksum} had other attributes");
        self.put.insert(checksum, sum);
    }

    fn on_seen(&mut self, item: &Item, checksum: Option<u64>) {
        let sum = sum_in(&item.attributes).unwrap_or_else(|| panic!("wrong answer: {item:?} has lost its attributes"));
        if let Some(checksum) = checksum {
            assert!(
                self.put.get(&checksum).is_none_or(|&put| put == sum),
                "wrong answer: {item:?} has other attributes"
            );
            self.seen.entry(checksum).or_default().insert(sum);
        }
    }
}

fn name(key: &Key) -> String {
    key.name().into_owned()
}

fn seen(item: &Item, value: Option<&Value>, wanted: bool, sums: &mut Sums) -> Seen {
    assert_eq!(value.is_some(), wanted, "wrong answer: {item:?} came with the value {value:?}");
    let (size_bytes, read) = (item.size_bytes(), value.map(|value| Body::of(value.bytes())));
    let checksum = item.checksum().or(read.map(|body| body.checksum));
    let matches = read.is_none_or(|body| body.size_bytes == size_bytes && Some(body.checksum) == checksum);
    assert!(matches, "wrong answer: {item:?} came with other bytes");
    sums.on_seen(item, checksum);
    let appends = value.map(|value| Link::all_in(value.bytes()));
    Seen { version: item.version.to_string(), size_bytes, checksum, appends }
}

pub(crate) fn write(write: &Write, answer: &Answer, patched: &BTreeMap<u64, Body>) -> history::Write {
    let is_edit = matches!(write.change, Change::Patch(Patch { put: None, .. }));
    let outcome = match answer {
        Ok(Response::Written(outcome)) => match outcome {
            Outcome::Stored { version, .. } => history::Outcome::Stored { version: version.to_string() },
            Outcome::Deleted | Outcome::Marked { .. } => history::Outcome::Deleted,
            Outcome::ConditionFailed { current } => {
                history::Outcome::ConditionFailed { current: current.map(|version| version.to_string()) }
            }
            Outcome::IdempotencyMismatch => history::Outcome::IdempotencyMismatch,
            Outcome::Unchanged if write.change == Change::Nothing => history::Outcome::Refused,
            // No reader sees a staged row.
            Outcome::NotMirrored(_) | Outcome::Staged if matches!(write.change, Change::Stage(_)) => {
                history::Outcome::Refused
            }
            Outcome::Misfit(Misfit::Absent) => history::Outcome::NotFound,
            Outcome::Misfit(Misfit::OutOfRange) => history::Outcome::OutOfRange,
            Outcome::Misfit(Misfit::TooLarge | Misfit::WrongDigest | Misfit::InPieces) if is_edit => {
                history::Outcome::Refused
            }
            _ => panic!("wrong answer: a write got {outcome:?}"),
        },
        Err(
            Error::Overloaded(_)
            | Error::Unavailable
            | Error::NoSpace
            | Error::Revoked
            | Error::TooManyVersions
            | Error::IsCopy,
        ) => history::Outcome::Refused,
        Err(Error::Unreadable) if is_edit => history::Outcome::Refused,
        Err(Error::NeedsValue) if matches!(write.change, Change::Patch(Patch { put: Some(_), .. })) => {
            history::Outcome::Refused
        }
        Err(Error::OutcomeUnknown | Error::OutcomeForgotten) => history::Outcome::Unknown,
        other => panic!("wrong answer: a write got {other:?}"),
    };
    let condition = match (&write.condition.if_match, &write.condition.if_none_match) {
        (None, None) if is_edit => history::Condition::Present,
        (None, None) => history::Condition::Always,
        (None, Some(Versions::Any)) => history::Condition::Absent,
        (Some(Versions::OneOf(one)), None) if one.len() == 1 => history::Condition::Version(one[0].to_string()),
        other => panic!("the checker has no model of the condition {other:?}"),
    };
    let body = match &write.change {
        Change::Put { value, .. } => {
            Some(Body { size_bytes: value.size_bytes(), checksum: value.fingerprint().checksum })
        }
        Change::Patch(Patch { put: Some(put), .. }) => {
            Some(Body { size_bytes: put.fingerprint.size_bytes.into(), checksum: put.fingerprint.checksum })
        }
        Change::Patch(patch) if condition == history::Condition::Present => {
            Edit::take(&mut &patch.edits.bytes()[..]).map(|append| Body::of(append.added))
        }
        Change::Patch(patch) => {
            let made = patched.get(&patch.edits.fingerprint().checksum);
            assert!(made.is_none() || outcome != history::Outcome::OutOfRange, "wrong answer: {write:?} does fit");
            Some(made.copied().unwrap_or_else(|| Body::of(patch.edits.bytes())))
        }
        Change::Delete
        | Change::Erase(_)
        | Change::Nothing
        | Change::Batch(_)
        | Change::Mirror(_)
        | Change::Stage(_) => None,
    };
    // A tentative write that lost its race has not used up its idempotency key.
    let is_tentative = write.options.as_ref().is_some_and(|options| options.is_tentative);
    let has_lost = is_tentative && matches!(outcome, history::Outcome::ConditionFailed { .. });
    let idempotency_key = write.idempotency_key.clone().filter(|_| !has_lost);
    history::Write { key: name(&write.key), body, condition, idempotency_key, outcome }
}

/// The keys that the step may have covered, and its delete of any one of them.
fn span_deletion(delete: &DeleteSpan, answer: &Answer) -> (Span, history::Write) {
    let (end, answer) = match answer {
        Ok(Response::Step(step)) => (step.next.clone(), Ok(Response::Written(Outcome::Deleted))),
        other => (delete.span.end.clone(), other.clone()),
    };
    let start = delete.span.start.clone();
    let idempotency_key = Some(format!("{} from {}", delete.idempotency_key, name(&start)));
    let condition = Condition::default();
    let first = Write {
        key: start.clone(),
        change: Change::Delete,
        condition,
        idempotency_key,
        permit: None,
        options: None,
        brief: None,
        keep: None,
    };
    (Span { start, end }, write(&first, &answer, &BTreeMap::new()))
}

fn for_key(deletion: &Operation, key: &Key) -> Operation {
    let mut deletion = deletion.clone();
    if let Action::Write(write) = &mut deletion.action {
        write.key = name(key);
    }
    deletion
}

fn empty_scan(Scan { span, folders, .. }: &Scan) -> history::Scan {
    let span = match *span == Span::prefix(span.start.clone()) {
        true => history::Span::Prefix(name(&span.start)),
        false => history::Span::Between { start: name(&span.start), end: name(&span.end) },
    };
    let delimiter = folders.as_ref().map(|folders| folders.delimiter.clone());
    history::Scan { span, delimiter, entries: Vec::new(), complete: false }
}

impl Record {
    pub fn add(&mut self, call: &Call, answer: &Answer, now: Duration) {
        let (sent_us, answered_us) = (call.sent.as_micros() as u64, now.as_micros() as u64);
        self.sightings.add(&call.request, answer, call.sent, now);
        let is_refused = matches!(answer, Err(Error::IsCopy));
        assert!(!is_refused || self.may_meet_lock(&call.request), "wrong answer: {:?} is in no copy", call.request);
        let mut push = |action| {
            self.operations.push(Operation { client: call.client.unwrap_or(0), sent_us, answered_us, action });
            self.operations.len() - 1
        };
        match (&call.request, answer) {
            (request, _) if crate::versions::is_about_versions(request) => {}
            (Request::List { scan, .. }, _) if scan.span.start.is_in(Space::Internal) => {}
            (Request::Write(Write { change: Change::Nothing, .. }), _) => {}
            (Request::Write(sent), _) if sent.key.is_in(Space::User) && !is_front_key(&sent.key) => {
                push(Action::Write(write(sent, answer, &self.patched)));
                self.sums.on_write(&sent.change);
                self.note_written(&sent.key, None);
            }
            (Request::Batch(batch), _) => {
                let (client, action) = (call.client.unwrap_or(0), Action::Batch(self.batch(batch, answer)));
                self.operations.extend(Operation { client, sent_us, answered_us, action }.with_parts());
            }
            (Request::DeleteSpan(delete), _) => {
                let (span, delete) = span_deletion(delete, answer);
                let client = call.client.unwrap_or(0);
                let deletion = Operation { client, sent_us, answered_us, action: Action::Write(delete) };
                let keys = self.written.iter().filter(|key| span.contains(key));
                self.operations.extend(keys.map(|key| for_key(&deletion, key)));
                self.span_deletions.push((span, deletion));
            }
            (Request::Get { key, .. }, Ok(Response::Absent)) => _ = push(Action::Get { key: name(key), found: None }),
            (Request::Get { key, value: wanted }, Ok(Response::Found { item, value })) => {
                push(Action::Get { key: name(key), found: Some(seen(item, value.as_ref(), *wanted, &mut self.sums)) });
            }
            (Request::Scan { scan, page: size }, Ok(Response::Page(page))) => {
                let at = push(Action::Scan(empty_scan(scan)));
                self.extend(at, page, Some(size.values));
            }
            (Request::List { scan, entries, .. }, Ok(Response::Page(page))) => {
                let at = push(Action::Scan(empty_scan(scan)));
                self.extend(at, page, Some(false)).complete = page.entries.len() < *entries as usize;
            }
            (Request::NextPage { cursor, page: size }, Ok(Response::Page(page))) => {
                // Only the first answer for each cursor continues the record.
                if let Some(&(at, _)) = self.scans.get(&cursor.scan).filter(|(_, next)| *next == cursor.next) {
                    self.scans.remove(&cursor.scan);
                    self.extend(at, page, Some(size.values));
                }
            }
            (
                Request::Get { .. } | Request::Scan { .. } | Request::List { .. } | Request::NextPage { .. },
                Ok(other),
            ) => {
                panic!("wrong answer: {:?} got {other:?}", call.request)
            }
            _ => {}
        }
    }

    fn may_meet_lock(&self, request: &Request) -> bool {
        let is_locked = |key: &Key| crate::front::is_copied(key) || self.locked.iter().any(|span| span.contains(key));
        match request {
            Request::Write(write) => is_locked(&write.key),
            Request::Batch(batch) => batch
                .operations
                .iter()
                .flat_map(|it| it.action.source().map(|from| &from.key).into_iter().chain([&it.key]))
                .any(is_locked),
            Request::DeleteSpan(delete) => self.locked.iter().any(|span| span.overlaps(&delete.span)),
            _ => false,
        }
    }

    pub fn note_written(&mut self, key: &Key, put: Option<&Value>) {
        put.map(|value| value.fingerprint().checksum).into_iter().for_each(|sum| self.sums.on_put(sum, sum));
        if self.written.insert(key.clone()) {
            let covering = self.span_deletions.iter().filter(|(span, _)| span.contains(key));
            self.operations.extend(covering.map(|(_, deletion)| for_key(deletion, key)));
        }
    }

    /// What a reader of changes has after a pass must be what a whole scan could have given.
    pub fn add_pass(&mut self, span: &Span, entries: Vec<ScanEntry>, sent: Duration, answered: Duration) {
        let (sent_us, answered_us) = (sent.as_micros() as u64, answered.as_micros() as u64);
        let action = Action::Scan(empty_scan(&Scan::of(span.clone())));
        self.operations.push(Operation { client: 0, sent_us, answered_us, action });
        self.extend(self.operations.len() - 1, &Page { entries, ..Page::default() }, None);
    }

    /// `values` says whether all entries must have theirs, or none.
    fn extend(&mut self, at: usize, page: &Page, values: Option<bool>) -> &mut history::Scan {
        let Action::Scan(scan) = &mut self.operations[at].action else { unreachable!("only scans have pages") };
        let is_own = |entry: &&ScanEntry| !is_front_key(entry.key());
        scan.entries.extend(page.entries.iter().filter(is_own).map(|entry| match entry {
            ScanEntry::Item { key, item, value } => Entry::Item {
                key: name(key),
                seen: seen(item, value.as_ref(), values.unwrap_or(value.is_some()), &mut self.sums),
            },
            ScanEntry::Folder(key) => Entry::Folder(name(key)),
            ScanEntry::Deleted(key) => panic!("wrong answer: a whole scan gave {key:?} as deleted"),
        }));
        scan.complete = page.cursor.is_none();
        self.scans.extend(page.cursor.iter().map(|cursor| (cursor.scan, (at, cursor.next.clone()))));
        scan
    }
}
