//! Readers of changes. Each keeps a copy of a span, by *passes*: scans since the point of the last.
//!
//! After each pass its whole copy goes into the history as a scan, and so must be the store's state at one instant.

use crate::{Cluster, calls::Call, ms, point_risks::Origin, secs};
use oncekv_node::RequestId;
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{Cursor, Error, Key, PageSize, Point, Scan, ScanEntry, Span};
use std::{collections::BTreeMap, time::Duration};

pub struct Reader {
    pub span: Span,
    pub point: Option<Point>,
    /// Of the scan that gave it, and of the last one that was sent.
    origin: Origin,
    next_origin: Origin,
    copy: BTreeMap<Key, ScanEntry>,
    pass: Option<Pass>,
}

struct Pass {
    /// Those of its first page.
    sent: Duration,
    answered: Duration,
    entries: Vec<ScanEntry>,
    cursor: Option<Cursor>,
}

/// Those that read beside the load.
#[derive(Default)]
pub(crate) struct Readers {
    all: Vec<Reader>,
    by_request: BTreeMap<u64, usize>,
}

impl Reader {
    pub fn new(span: Span) -> Self {
        Self {
            span,
            point: None,
            origin: Origin::default(),
            next_origin: Origin::default(),
            copy: BTreeMap::new(),
            pass: None,
        }
    }

    /// It must have made a pass.
    pub fn wait(&self) -> Request {
        Request::AwaitChange { span: self.span.clone(), since: self.point.clone().expect("it has made a pass") }
    }

    fn next_page(&self, page: PageSize) -> Request {
        let scan = Scan::of(self.span.clone());
        match self.pass.as_ref().and_then(|pass| pass.cursor.clone()) {
            Some(cursor) => Request::NextPage { cursor, page },
            None => Request::ScanChanges { scan, since: self.point.clone(), page },
        }
    }

    /// Returns the pass, if that has ended well.
    fn take_page(&mut self, answer: Answer, sent: Duration, answered: Duration) -> Result<Option<Pass>, Error> {
        let mut pass = self.pass.take().unwrap_or(Pass { sent, answered, entries: Vec::new(), cursor: None });
        let answer = answer.inspect_err(|error| _ = self.point.take_if(|_| *error == Error::PointGone))?;
        let Response::Page(page) = answer else { panic!("wrong answer: a scan of changes got {answer:?}") };
        assert_ne!(page.cursor.is_some(), page.point.is_some(), "wrong answer: just the last page has a point");
        pass.entries.extend(page.entries);
        if page.cursor.is_some() {
            self.pass = Some(Pass { cursor: page.cursor, ..pass });
            return Ok(None);
        }
        let is_sorted = pass.entries.is_sorted_by(|one, next| one.key() < next.key());
        assert!(is_sorted, "wrong answer: changes came out of order: {:?}", pass.entries);
        self.origin = self.next_origin.clone();
        if std::mem::replace(&mut self.point, page.point).is_none() {
            self.copy.clear();
        }
        for entry in &pass.entries {
            assert!(self.span.contains(entry.key()), "wrong answer: {entry:?} is not in {:?}", self.span);
            match entry {
                ScanEntry::Deleted(key) => self.copy.remove(key),
                entry => self.copy.insert(entry.key().clone(), entry.clone()),
            };
        }
        Ok(Some(pass))
    }
}

impl Cluster {
    /// Makes one pass, and returns what that gave. After `PointGone`, the next is a whole scan.
    pub fn pass(&mut self, node: usize, reader: &mut Reader) -> Result<Vec<ScanEntry>, Error> {
        loop {
            let (sent, page) = (self.now, PageSize { entries: 20, values: false, room_bytes: u32::MAX });
            let answer = self.call(node, reader.next_page(page));
            if let Some(pass) = reader.take_page(answer, sent, self.now)? {
                self.record.add_pass(&reader.span, reader.copy.values().cloned().collect(), pass.sent, pass.answered);
                return Ok(pass.entries);
            }
        }
    }

    /// From now on it makes passes whenever there is a load, and must end equal to a scan.
    pub fn add_reader(&mut self, span: Span) {
        self.readers.all.push(Reader::new(span));
        self.read_on(self.readers.all.len() - 1, false);
    }

    /// Up to three, or in half of all runs none.
    pub(crate) fn draw_readers(&mut self) {
        for _ in 0..self.dice.pick(&[0, 0, 0, 1, 2, 3]) {
            let number = self.dice.within(0..24);
            let span = self.draw_scan(number).span;
            self.add_reader(span);
        }
    }

    fn read_on(&mut self, at: usize, may_wait: bool) {
        let (node, page) = (self.any_node(), self.draw_page());
        let Some(reader) = self.readers.all.get(at) else { return };
        if !self.has_load() || !self.machines[node].is_up() {
            return self.after(ms(500), move |cluster| cluster.read_on(at, false));
        }
        let request = if may_wait && self.dice.chance(40) { reader.wait() } else { reader.next_page(page) };
        if let Request::ScanChanges { scan, .. } = &request {
            self.readers.all[at].next_origin = self.origin(node, &scan.span);
        }
        let RequestId(id) = self.submit(node, request);
        self.readers.by_request.insert(id, at);
    }

    /// Gives the answer back unless it is a reader's.
    pub(crate) fn answer_reader(&mut self, RequestId(id): RequestId, call: &Call, answer: Answer) -> Option<Answer> {
        self.point_risks.note_request(&call.request, self.now);
        let Some(at) = self.readers.by_request.remove(&id) else { return Some(answer) };
        let reader = self.readers.all.get(at)?;
        let asked_at = reader.origin.sent;
        let is_right = answer != Err(Error::PointGone) || self.may_have_ended_point(&reader.span, &reader.origin);
        assert!(is_right, "point gone: one from {asked_at:?} got 410 with no cause, in {:?}", call.request);
        let reader = &mut self.readers.all[at];
        let passed = match (&call.request, &answer) {
            (Request::AwaitChange { .. }, _) => Ok(None),
            (
                Request::ScanChanges { page: size, .. } | Request::NextPage { page: size, .. },
                Ok(Response::Page(page)),
            ) => {
                let is_wrong = |entry: &&ScanEntry| matches!(entry, ScanEntry::Item { value, .. } if value.is_some() != size.values);
                assert_eq!(page.entries.iter().find(is_wrong), None, "wrong answer: it asked for {size:?}");
                reader.take_page(answer, call.sent, self.now)
            }
            _ => reader.take_page(answer, call.sent, self.now),
        };
        if let Ok(Some(pass)) = &passed {
            self.record.add_pass(&reader.span, reader.copy.values().cloned().collect(), pass.sent, pass.answered);
        }
        let rest = self.dice.spread(if matches!(passed, Ok(None)) { ms(1)..ms(20) } else { ms(30)..secs(6) });
        let may_wait = matches!(passed, Ok(Some(_)));
        self.after(rest, move |cluster| cluster.read_on(at, may_wait));
        None
    }

    /// A write in doubt may still land between the pass and the scan, so a difference is an error only if it lasts.
    pub(crate) fn check_readers(&mut self) {
        for reader in std::mem::take(&mut self.readers.all) {
            self.check_reader(reader);
        }
    }

    /// For one whose point is from before a change. It may end early, but not each time.
    fn check_wait(&mut self, wait: Request) {
        self.coverage.hit("reader: a wait finds an earlier change");
        self.eventually("missed change", |cluster| {
            let node = cluster.any_node();
            match cluster.call(node, wait.clone()) {
                Ok(Response::Changed) => Ok(()),
                answer => Err(format!("{wait:?} got {answer:?}")),
            }
        });
    }

    pub(crate) fn check_reader(&mut self, mut reader: Reader) {
        self.eventually("reader differs", |cluster| {
            let node = cluster.any_node();
            let (wait, before) = (reader.point.is_some().then(|| reader.wait()), reader.copy.clone());
            cluster.pass(node, &mut reader).map_err(|error| format!("a pass got {error:?}"))?;
            if let Some(wait) = wait.filter(|_| versions(before.values()) != versions(reader.copy.values())) {
                cluster.check_wait(wait);
            }
            let scanned = cluster.scan_all(node)?;
            let scanned = versions(scanned.iter().filter(|entry| reader.span.contains(entry.key())));
            let copied = versions(reader.copy.values());
            (copied == scanned).then_some(()).ok_or(format!("it has {copied:?}, and a scan {scanned:?}"))
        });
    }
}

fn versions<'a>(entries: impl Iterator<Item = &'a ScanEntry>) -> Vec<(&'a Key, oncekv_types::Version)> {
    entries
        .filter_map(
            |entry| if let ScanEntry::Item { key, item, .. } = entry { Some((key, item.version)) } else { None },
        )
        .collect()
}
