//! Kept versions. The usual load writes some folders under rules, and three more clients use their histories.

pub mod copier;
mod ledger;
mod model;

use crate::{Cluster, front::is_front_key, ms, secs};
use oncekv_node::RequestId;
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{Change, Item, Keep, Key, PageSize, Scan, ScanEntry, Space, Span, Value, VersionId, Write};
use std::{collections::BTreeMap, time::Duration};

/// One of a key's versions, as a scan gives it.
pub type Listed = (Key, Item, Option<Value>);

type Sequel = Box<dyn FnOnce(&mut Cluster, Answer)>;
type ListSequel = Box<dyn FnOnce(&mut Cluster, Option<Vec<Listed>>)>;

#[derive(Default)]
pub(crate) struct Versions {
    /// Tells a node of them.
    pub rules: Option<Request>,
    pub ledger: ledger::Ledger,
    sequels: BTreeMap<u64, Sequel>,
    pub recovery_loses_nothing: bool,
    undone: Undone,
    may_have_staged: bool,
}

/// The span of each forced recovery or drop of staged rows, and when that ended. It has no end while it is under way.
#[derive(Default)]
struct Undone(Vec<(Span, Duration)>);

impl Undone {
    /// Whether any of the span's changes since then may have been.
    fn touches(&self, span: &Span, since: Duration) -> bool {
        self.0.iter().any(|(forced, end)| forced.overlaps(span) && since < *end)
    }

    /// The key's changes that were sent before then may have been undone.
    fn until(&self, key: &Key) -> Duration {
        self.0.iter().filter(|(span, _)| span.contains(key)).map(|&(_, end)| end).max().unwrap_or_default()
    }
}

impl Versions {
    pub fn on_sent(&mut self, request: &Request, now: Duration) {
        self.ledger.on_sent(request, now);
        self.may_have_staged |= matches!(request, Request::Write(Write { change: Change::Stage(_), .. }));
        if let Request::DropBases(_) | Request::PurgeStep { .. } = request {
            self.undone.0.push((Span::prefix(Key::new(Space::User, copier::UNLOCKED)), now + secs(60)));
        }
        if let Request::ForceRange { range, .. } = request
            && !self.recovery_loses_nothing
        {
            self.undone.0.push((range.span.clone(), Duration::MAX));
        }
    }

    pub fn on_recovered(&mut self, now: Duration) {
        self.undone.0.iter_mut().for_each(|(_, end)| *end = now.min(*end));
    }
}

/// Whether the check of linearizability has no model of it.
pub(crate) fn is_about_versions(request: &Request) -> bool {
    match request {
        Request::Scan { scan, .. } | Request::List { scan, .. } => scan.versions,
        Request::Get { key, .. } => key.selector().is_some() || is_front_key(key),
        Request::Write(write) => matches!(write.change, Change::Erase(_)) || is_front_key(&write.key),
        Request::Batch(batch) => batch.keys().all(is_front_key),
        _ => false,
    }
}

fn listed(entry: ScanEntry) -> Listed {
    let ScanEntry::Item { key, item, value } = entry else { panic!("wrong answer: a scan of versions gave {entry:?}") };
    (key, item, value)
}

impl Cluster {
    /// In most of the runs whose disks have room for it.
    pub(crate) fn draw_versions(&mut self) {
        if self.shape.settings.storage.capacity_bytes >= 4 << 20 && self.dice.chance(60) {
            let (every_s, all) = (Some(self.dice.pick(&[1, 10])), Keep::default());
            let rules = [
                ("000/", all),
                ("001/", Keep { every_s, ..all }),
                ("001/sub/", Keep { is_suspended: true, ..all }),
                (model::PREFIX, all),
            ];
            self.keep_versions_beside(&rules, Some(copier::LOCKED));
            self.versions.ledger.begin(Span::prefix(Key::new(Space::User, "000/")));
            self.review_histories();
            (0..2).for_each(|_| self.follow_model(model::Model::default()));
            self.begin_copying();
        }
    }

    /// Of the load's keys, once they have been read and checked. No delete makes room under a rule that keeps all.
    pub(crate) fn destroy_past_versions(&mut self) {
        if self.versions.rules.is_none() {
            return;
        }
        self.coverage.hit("operator: versions destroyed to make room");
        let span = Span::prefix(Key::new(Space::User, "00"));
        let (sent, listed) = self.eventually("no progress", |cluster| {
            let node = cluster.any_node();
            Ok((cluster.now, cluster.scan_versions(node, span.clone())?))
        });
        self.check_listed(&span, &listed, sent);
        for (key, item, _) in listed.chunk_by(|one, next| one.0 == next.0).flat_map(|history| &history[1..]) {
            let erase = Write::new(key.clone(), Change::Erase(VersionId::Named(item.version)), Default::default());
            self.eventually("no progress", |cluster| {
                let node = cluster.any_node();
                cluster.call(node, Request::Write(erase.clone())).map_err(|error| format!("an erasure got {error:?}"))
            });
        }
    }

    /// Returns the bytes that they add to the current values': each blob counts once for a key.
    pub(crate) fn check_kept_versions(&mut self, node: usize, span: Span) -> Result<u64, String> {
        if self.versions.rules.is_none() {
            return Ok(0);
        }
        let (sent, listed) = (self.now, self.scan_versions(node, span.clone())?);
        self.check_listed(&span, &listed, sent);
        let (mut seen, mut bytes) = (std::collections::BTreeSet::new(), 0);
        for (key, item, _) in &listed {
            let new = item.blobs().filter(|blob| seen.insert((key.clone(), blob.version)));
            let own_bytes =
                new.map(|blob| u64::from(blob.fingerprint.size_bytes)).sum::<u64>() + item.tail_bytes() as u64;
            bytes += item.replaced_unix_ms().map_or(0, |_| own_bytes);
        }
        Ok(bytes)
    }

    /// Every version in the span, with its value.
    pub fn scan_versions(&mut self, node: usize, span: Span) -> Result<Vec<Listed>, String> {
        let page = PageSize { entries: PageSize::MAX_ENTRIES, values: true, room_bytes: u32::MAX };
        let scan = Scan::of_versions(span);
        Ok(self.all_pages(node, Request::Scan { scan, page }, page)?.into_iter().map(listed).collect())
    }

    /// The same while the run goes on, and with values or without. The sequel also hears when the first page was asked for.
    fn list_versions(&mut self, span: Span, sequel: impl FnOnce(&mut Self, Option<Vec<Listed>>, Duration) + 'static) {
        let (page, sent) = (self.draw_page(), self.now);
        let first = Request::Scan { scan: Scan::of_versions(span), page };
        self.list_on(first, page, Vec::new(), Box::new(move |cluster, all| sequel(cluster, all, sent)));
    }

    fn list_on(&mut self, request: Request, page: PageSize, mut all: Vec<Listed>, sequel: ListSequel) {
        self.ask_then(request, move |cluster, answer| {
            let Ok(Response::Page(got)) = answer else { return sequel(cluster, None) };
            all.extend(got.entries.into_iter().map(listed));
            match got.cursor {
                Some(cursor) => cluster.list_on(Request::NextPage { cursor, page }, page, all, sequel),
                None => sequel(cluster, Some(all)),
            }
        });
    }

    /// It waits while there is no load.
    fn ask_then(&mut self, request: Request, sequel: impl FnOnce(&mut Self, Answer) + 'static) {
        self.ask_when_loaded(request, Box::new(sequel));
    }

    fn ask_when_loaded(&mut self, request: Request, sequel: Sequel) {
        let node = self.any_node();
        if !self.has_load() || !self.machines[node].is_up() {
            return self.after(secs(1), move |cluster| cluster.ask_when_loaded(request, sequel));
        }
        let RequestId(id) = self.submit(node, request);
        self.versions.sequels.insert(id, sequel);
    }

    /// Gives the answer back unless one of these clients waits for it.
    pub(crate) fn answer_about_versions(&mut self, RequestId(id): RequestId, answer: Answer) -> Option<Answer> {
        let Some(sequel) = self.versions.sequels.remove(&id) else { return Some(answer) };
        let rest = self.dice.spread(if answer.is_ok() { ms(1)..ms(200) } else { ms(100)..secs(1) });
        self.after(rest, move |cluster| sequel(cluster, answer));
        None
    }
}
