//! Checks that a rule which keeps all versions loses none of the load's, and that none which was erased returns.

use super::Listed;
use crate::{Cluster, Load};
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{
    Action, BatchOutcome, Change, Condition, Fingerprint, Key, Outcome, Patch, Space, Span, Version, VersionId, Write,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// So that the disks don't fill.
const KEPT_OF_EACH_KEY: usize = 5;

#[derive(Default)]
pub(crate) struct Ledger {
    /// Where all versions are kept.
    span: Option<Span>,
    /// When each idempotency key was first sent.
    first_sent: BTreeMap<String, Duration>,
    /// The checksums of the puts that were sent as edits. A tail doesn't tell its value's, so whoever gives that reads the value.
    sent_as_edits: BTreeSet<u64>,
    saved: BTreeMap<(Key, Version), Saved>,
    /// Each that was sent. Once one is acknowledged, when that was sent and answered.
    erasures: BTreeMap<(Key, Version), Option<(Duration, Duration)>>,
}

/// A version or a marker that was acknowledged.
#[derive(Debug)]
struct Saved {
    sent: Duration,
    answered: Duration,
    fingerprint: Option<Fingerprint>,
}

fn idempotency_key(request: &Request) -> Option<&String> {
    match request {
        Request::Write(write) => write.idempotency_key.as_ref(),
        Request::Batch(batch) => batch.idempotency_key.as_ref(),
        _ => None,
    }
}

/// Each with the size and checksum of its value, if the request tells that.
fn versions_made(request: &Request, response: &Response) -> Vec<(Key, Version, Option<Fingerprint>)> {
    match (request, response) {
        (Request::Write(Write { key, change, .. }), Response::Written(outcome)) => match (change, *outcome) {
            (Change::Put { value, .. }, Outcome::Stored { version, .. }) => {
                vec![(key.clone(), version, Some(value.fingerprint()))]
            }
            (Change::Patch(Patch { put: Some(put), .. }), Outcome::Stored { version, .. }) => {
                vec![(key.clone(), version, Some(put.fingerprint))]
            }
            (_, Outcome::Stored { version, .. } | Outcome::Marked { id: VersionId::Named(version) }) => {
                vec![(key.clone(), version, None)]
            }
            _ => Vec::new(),
        },
        (Request::Batch(batch), Response::Batched(BatchOutcome::Applied(id))) => {
            let each = batch.operations.iter().enumerate().flat_map(|(number, operation)| {
                let stored = |fingerprint| (operation.key.clone(), id.version(number), fingerprint);
                match &operation.action {
                    Action::Put { value, .. } => vec![stored(Some(value.fingerprint()))],
                    Action::Edit(_) | Action::Copy(_) => vec![stored(None)],
                    Action::Move(source) => vec![stored(None), (source.key.clone(), id.0, None)],
                    Action::Delete => vec![(operation.key.clone(), id.0, None)],
                    Action::Check => Vec::new(),
                }
            });
            each.collect()
        }
        _ => Vec::new(),
    }
}

impl Ledger {
    pub fn begin(&mut self, span: Span) {
        self.span = Some(span);
    }

    pub fn on_sent(&mut self, request: &Request, now: Duration) {
        idempotency_key(request).into_iter().for_each(|name| _ = self.first_sent.entry(name.clone()).or_insert(now));
        if let Request::Write(Write { key, change: Change::Erase(VersionId::Named(version)), .. }) = request {
            self.erasures.entry((key.clone(), *version)).or_default();
        }
        if let Request::Write(Write { change: Change::Patch(Patch { put: Some(put), .. }), .. }) = request {
            self.sent_as_edits.insert(put.fingerprint.checksum);
        }
    }

    pub fn on_answer(&mut self, request: &Request, answer: &Answer, sent: Duration, answered: Duration) {
        let sent = *idempotency_key(request).and_then(|name| self.first_sent.get(name)).unwrap_or(&sent);
        let (Ok(response), Some(span)) = (answer, &self.span) else { return };
        if let Request::Write(Write { key, change: Change::Erase(VersionId::Named(version)), .. }) = request {
            self.erasures.entry((key.clone(), *version)).or_default().get_or_insert((sent, answered));
        }
        for (key, version, fingerprint) in versions_made(request, response) {
            if span.contains(&key) {
                self.saved.entry((key, version)).or_insert(Saved { sent, answered, fingerprint });
            }
        }
    }

    /// For a whole scan of the span, which was sent at this time.
    fn check(&self, span: &Span, listed: &[Listed], sent: Duration, undone: &super::Undone) {
        let mut ids = BTreeSet::new();
        for (place, (key, item, value)) in listed.iter().enumerate() {
            let name = (key.clone(), item.version);
            let is_erased = self
                .erasures
                .get(&name)
                .is_some_and(|at| at.is_some_and(|(from, to)| undone.until(key) <= from && to < sent));
            assert!(!is_erased, "erased version: {name:?} is listed");
            if let Some(saved) = self.saved.get(&name) {
                let checksum = value.as_ref().map(|value| value.fingerprint().checksum).or(item.checksum());
                let fits = |put: Fingerprint| {
                    item.size_bytes() == u64::from(put.size_bytes)
                        && checksum.map_or(self.sent_as_edits.contains(&put.checksum), |it| it == put.checksum)
                };
                assert!(saved.fingerprint.is_none_or(fits), "wrong version: {name:?} has {item:?}, {value:?}");
                let later = listed[..place].iter().filter(|it| it.0 == *key);
                for later in later.filter_map(|it| self.saved.get(&(key.clone(), it.1.version))) {
                    assert!(saved.sent <= later.answered, "wrong version: {name:?} is listed after an older one");
                }
            }
            assert!(ids.insert((key.clone(), item.first_version())), "wrong version: {key:?} has {item:?} twice");
        }
        for (name, saved) in self.saved.iter().filter(|((key, _), saved)| span.contains(key) && saved.answered < sent) {
            assert!(
                ids.contains(name) || saved.sent < undone.until(&name.0) || self.erasures.contains_key(name),
                "lost version: {name:?}, {saved:?}"
            );
        }
    }
}

impl Cluster {
    /// Again and again, it lists some histories, checks them, and erases versions from the long ones.
    pub(super) fn review_histories(&mut self) {
        let name = Load::key(self.dice.within(0..16));
        let span = Span::prefix(Key::new(Space::User, &name[..self.dice.pick(&[2, 4, 4, name.len()])]));
        self.list_versions(span.clone(), move |cluster, listed, sent| {
            listed.iter().for_each(|listed| cluster.check_listed(&span, listed, sent));
            for history in listed.unwrap_or_default().chunk_by(|one, next| one.0 == next.0) {
                // Never the newest, as the one before would come back.
                for _ in KEPT_OF_EACH_KEY..history.len() {
                    let (key, item, _) = &history[cluster.dice.within(1..history.len())];
                    let erase = Change::Erase(VersionId::Named(item.version));
                    cluster.ask_then(Request::Write(Write::new(key.clone(), erase, Condition::default())), |_, _| {});
                }
            }
            let rest = cluster.dice.spread(crate::ms(50)..crate::secs(3));
            cluster.after(rest, Self::review_histories);
        });
    }

    pub(crate) fn check_listed(&mut self, span: &Span, listed: &[Listed], sent: Duration) {
        self.coverage
            .add("versions: listed", listed.iter().filter(|it| it.1.replaced_unix_ms().is_some()).count() as u64);
        self.record.destructions.note_listed(listed);
        self.versions.ledger.check(span, listed, sent, &self.versions.undone);
    }
}
