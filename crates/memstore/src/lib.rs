//! A [`Service`] in memory, for testing front ends without a cluster.
//!
//! It keeps the contract for writes, gets and scans. Each call yields before it takes effect, so that concurrent
//! callers interleave, and pages are short, so that callers must follow cursors.

use oncekv_types::{
    Answer, BootId, Change, Condition, Cursor, Descriptor, Error, FirstWrite, Generation, Item, Key, Misfit, NameHash,
    NodeId, NodeInfo, Outcome, Page, PageSize, RangeId, Replaced, Request, Response, Scan, ScanEntry, Service, Span,
    TableCopy, TableReport, Unique, Value, Write, node_key,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    time::SystemTime,
};

const PAGE_ENTRIES: u32 = 7;

/// One node's view of the store.
pub struct MemStore {
    state: Arc<Mutex<State>>,
    node: NodeId,
}

#[derive(Default)]
struct State {
    items: BTreeMap<Key, (Item, Value)>,
    receipts: BTreeMap<(Key, String), FirstWrite>,
    keeps_no_digests: bool,
    scans: BTreeMap<Unique, Vec<(Key, ScanEntry)>>,
    calls: u64,
    waiting_calls: u64,
    most_waiting_calls: u64,
    failure: Option<(Span, Error)>,
    failure_of_puts: Option<(Span, Error)>,
    delay: Option<std::time::Duration>,
    joined: u32,
    nodes: Vec<NodeInfo>,
    cut_off: BTreeMap<NodeId, Island>,
    tables: BTreeMap<(NodeId, NameHash), Box<TableCopy>>,
}

/// What is left to a node that is cut off.
struct Island {
    reachable: BTreeSet<NodeId>,
    /// It hears of no change to these.
    known: Vec<NodeInfo>,
}

impl MemStore {
    pub fn new() -> Arc<Self> {
        Self::join(Arc::default())
    }

    /// One more node of the same cluster. The first leads every key.
    pub fn add_node(&self) -> Arc<Self> {
        Self::join(self.state.clone())
    }

    fn join(state: Arc<Mutex<State>>) -> Arc<Self> {
        let mut locked = state.lock().unwrap();
        locked.joined += 1;
        let info = NodeInfo { name: format!("n{}", locked.joined), ..Default::default() };
        let node = info.id();
        locked.nodes.push(info);
        drop(locked);
        Arc::new(Self { state, node })
    }

    /// While it is cut off, this node reaches no key and no other node.
    pub fn set_cut_off(&self, cut_off: bool) {
        match cut_off {
            true => Self::cut_off_together(&[self]),
            false => _ = self.state().cut_off.remove(&self.node),
        }
    }

    /// The same, but these still reach each other.
    pub fn cut_off_together(nodes: &[&Self]) {
        for node in nodes {
            let mut state = node.state();
            let island = Island { reachable: nodes.iter().map(|it| it.node).collect(), known: state.nodes.clone() };
            state.cut_off.insert(node.node, island);
        }
    }

    /// The cluster no longer counts this node as a member.
    pub fn forget(&self) {
        self.state().nodes.retain(|info| info.id() != self.node);
    }

    /// From now on, every call gets this error.
    pub fn fail(&self, error: Option<Error>) {
        self.state().failure = error.map(|error| (Span::all(), error));
        self.state().failure_of_puts = None;
    }

    /// From now on, every call that names a key takes this long.
    pub fn delay(&self, delay: std::time::Duration) {
        self.state().delay = Some(delay);
    }

    /// From now on, calls that name a key in `span` get this error.
    pub fn fail_span(&self, span: Span, error: Error) {
        self.state().failure = Some((span, error));
    }

    /// The same, for puts alone.
    pub fn fail_puts(&self, span: Span, error: Error) {
        self.state().failure_of_puts = Some((span, error));
    }

    /// As if their lifetime had passed.
    pub fn forget_receipts(&self) {
        self.state().receipts.clear();
    }

    /// As before format 4.
    pub fn keep_no_digests(&self) {
        self.state().keeps_no_digests = true;
    }

    pub fn calls(&self) -> u64 {
        self.state().calls
    }

    /// A call that was dropped counts as waiting for good.
    pub fn most_calls_at_once(&self) -> u64 {
        self.state().most_waiting_calls
    }

    pub fn open_scans(&self) -> usize {
        self.state().scans.len()
    }

    pub fn keys(&self, span: &Span) -> Vec<Key> {
        self.state().items.keys().filter(|key| span.contains(key)).cloned().collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

impl Service for MemStore {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let names_key = !matches!(request, Request::Routes(_) | Request::ShareTable(..) | Request::Table { .. });
        let (state, node, delay) = (self.state.clone(), self.node, self.state().delay.filter(|_| names_key));
        self.state().note_waiting();
        Box::pin(async move {
            match delay {
                Some(delay) => tokio::time::sleep(delay).await,
                None => tokio::task::yield_now().await,
            }
            state.lock().unwrap().answer(node, request)
        })
    }
}

impl State {
    fn note_waiting(&mut self) {
        self.waiting_calls += 1;
        self.most_waiting_calls = self.most_waiting_calls.max(self.waiting_calls);
    }

    fn answer(&mut self, from: NodeId, request: Request) -> Answer {
        self.waiting_calls -= 1;
        let reaches = |node| match self.cut_off.get(&from) {
            Some(island) => island.reachable.contains(&node),
            None => !self.cut_off.contains_key(&node),
        };
        match request {
            Request::Routes(_) => {
                let nodes = self.cut_off.get(&from).map_or(&self.nodes, |island| &island.known).clone();
                Ok(Response::Routes { routes: Vec::new(), nodes })
            }
            Request::ShareTable(copy, _) => {
                self.tables.insert((from, copy.table), copy);
                Ok(Response::Done)
            }
            Request::Table { node, table, own } if reaches(node) => {
                Ok(self.tables.get(&(node, table)).map_or(Response::Absent, |copy| {
                    let newer = (Some(copy.serial) > own).then(|| copy.clone());
                    Response::Table(TableReport { serial: copy.serial, finishing: false, copy: newer })
                }))
            }
            _ if self.cut_off.contains_key(&from) => Err(Error::Unavailable),
            Request::Write(Write { permit: Some(permit), .. })
                if self.tables.get(&(self.nodes[0].id(), permit.table)).is_some_and(|copy| copy.voids(&permit)) =>
            {
                Err(Error::Revoked)
            }
            Request::Write(Write { change: Change::Put { guard: Some(guard), .. }, .. })
                if self.items.get(&guard.key).is_none_or(|(item, _)| item.fingerprint != guard.fingerprint) =>
            {
                Err(Error::Unavailable)
            }
            // A leader takes this condition for a flush, which voids the put's own guard.
            Request::Write(Write { change: Change::Put { guard: Some(_), .. }, condition, .. })
                if condition == Condition::never() =>
            {
                Err(Error::Unavailable)
            }
            Request::Flush(_) => Ok(Response::Done),
            _ => self.answer_on_keys(request),
        }
    }

    fn answer_on_keys(&mut self, request: Request) -> Answer {
        self.calls += 1;
        let key = match &request {
            Request::Write(Write { key, .. }) | Request::Get { key, .. } | Request::GetWithin { key, .. } => key,
            Request::Scan { scan, .. } | Request::List { scan, .. } => &scan.span.start,
            Request::NextPage { cursor, .. } | Request::CloseScan(cursor) => &cursor.next,
            Request::StartCheck(span) if span.is_empty() => &span.start,
            _ => return Err(Error::Unavailable),
        };
        let is_put = matches!(request, Request::Write(Write { change: Change::Put { .. }, .. }));
        let mut failures = self.failure.iter().chain(self.failure_of_puts.iter().filter(|_| is_put));
        if let Some((_, error)) = failures.find(|(span, _)| span.contains(key)) {
            return Err(*error);
        }
        match request {
            Request::Write(write) => Ok(Response::Written(self.write_once(write))),
            Request::Get { key, value } => Ok(self.get(&key, value.then_some(u32::MAX))),
            Request::GetWithin { key, receipt: Some(text), .. } => {
                Ok(self.receipts.get(&(key, text)).copied().map_or(Response::Done, Response::Receipt))
            }
            Request::GetWithin { key, room_bytes, .. } => Ok(self.get(&key, Some(room_bytes))),
            Request::Scan { scan, page } => {
                let cursor = Cursor { node: NodeId(1), scan: self.unique(), next: Key::default() };
                self.scans.insert(cursor.scan, self.snapshot(&scan));
                let (id, answer) = (cursor.scan, self.page(cursor, page));
                if matches!(answer, Ok(Response::Page(Page { cursor: None, .. }))) {
                    self.scans.remove(&id);
                }
                answer
            }
            Request::List { scan, .. } if scan.span == Span::prefix(node_key("")) => {
                let entries = self.nodes.iter().map(|info| ScanEntry::Folder(node_key(&info.name))).collect();
                Ok(Response::Page(Page { entries, cursor: None }))
            }
            Request::List { scan, entries, .. } => {
                let first = self.snapshot(&scan).into_iter().take(entries as usize);
                Ok(Response::Page(Page {
                    entries: first.map(|(_, entry)| without_value(entry)).collect(),
                    cursor: None,
                }))
            }
            Request::NextPage { cursor, page } => self.page(cursor, page),
            Request::CloseScan(cursor) => {
                self.scans.remove(&cursor.scan);
                Ok(Response::Done)
            }
            // A span that fails is a range of its own.
            Request::StartCheck(Span { start, .. }) => {
                let failing = self.failure.as_ref().map(|(span, _)| span.start.clone());
                let span = Span { end: failing.filter(|next| *next > start).unwrap_or(Key::END), start };
                let range = Descriptor { id: RangeId(2), span, generation: Generation(1), members: Vec::new() };
                Ok(Response::CheckStarted { check: self.unique(), range })
            }
            _ => unreachable!("refused above"),
        }
    }

    fn get(&self, key: &Key, room_bytes: Option<u32>) -> Response {
        self.items.get(key).map_or(Response::Absent, |(item, value)| Response::Found {
            item: item.clone(),
            value: (room_bytes >= Some(item.fingerprint.size_bytes)).then(|| value.clone()),
        })
    }

    fn unique(&self) -> Unique {
        Unique { boot: BootId(1), serial: self.calls }
    }

    fn write_once(&mut self, write: Write) -> Outcome {
        let Some(text) = write.idempotency_key.clone() else { return self.write(write) };
        let (name, body) = ((write.key.clone(), text), write.change.fingerprint());
        let digest = write.change.digest().filter(|_| !self.keeps_no_digests);
        if let Some(first) = self.receipts.get(&name) {
            return first.answer_for(body, digest);
        }
        let outcome = self.write(write);
        self.receipts.insert(name, FirstWrite { body, outcome, digest });
        outcome
    }

    fn write(&mut self, write: Write) -> Outcome {
        let current = self.items.get(&write.key).map(|(item, _)| item.version);
        if !write.condition.holds(current) {
            return Outcome::ConditionFailed { current };
        }
        if let Change::Patch(_) = write.change {
            return Outcome::Misfit(Misfit::OldFormat);
        }
        let Change::Put { value, attributes, modified_unix_ms, .. } = write.change else {
            self.items.remove(&write.key);
            return Outcome::Deleted;
        };
        let replaced = Replaced::of(self.items.get(&write.key).map(|(item, _)| item));
        let now = || replaced.next_unix_ms(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
        let (version, modified_unix_ms) = (self.unique(), modified_unix_ms.unwrap_or_else(now));
        let item = Item {
            version,
            fingerprint: value.fingerprint(),
            modified_unix_ms,
            attributes,
            form: Default::default(),
            tail: None,
        };
        self.items.insert(write.key, (item, value));
        Outcome::Stored { version, modified_unix_ms }
    }

    fn snapshot(&self, scan: &Scan) -> Vec<(Key, ScanEntry)> {
        let within = self.items.iter().filter(|(key, _)| scan.span.contains(key));
        let mut entries: Vec<_> = within
            .map(|(key, (item, value))| match scan.folders.as_ref().and_then(|folders| folders.folder_of(key)) {
                Some(folder) => (folder.clone(), ScanEntry::Folder(folder)),
                None => {
                    (key.clone(), ScanEntry::Item { key: key.clone(), item: item.clone(), value: Some(value.clone()) })
                }
            })
            .collect();
        entries.dedup();
        entries
    }

    fn page(&mut self, cursor: Cursor, size: PageSize) -> Answer {
        let snapshot = self.scans.get(&cursor.scan).ok_or(Error::ScanGone)?;
        let mut rest = snapshot.iter().filter(|(key, _)| *key >= cursor.next).cloned();
        let mut entries: Vec<_> = rest.by_ref().take(size.entries.min(PAGE_ENTRIES) as usize).map(|e| e.1).collect();
        if !size.values {
            entries = entries.into_iter().map(without_value).collect();
        }
        let next = rest.next().map(|(next, _)| Cursor { next, ..cursor });
        Ok(Response::Page(Page { entries, cursor: next }))
    }
}

fn without_value(entry: ScanEntry) -> ScanEntry {
    match entry {
        ScanEntry::Item { key, item, .. } => ScanEntry::Item { key, item, value: None },
        folder => folder,
    }
}
