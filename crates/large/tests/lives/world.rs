//! A node with a collector, and processes that use it and can be frozen at any call.

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt, stream};
use oncekv_gate::{Caller, Gate, Limits};
use oncekv_large::{Body, CommitError, Content, Digest, Large, MAX_PUT_BYTES, Staged, size_bytes, start_collecting};
use oncekv_service::*;
use oncekv_sim::Embedded;
use oncekv_types::{Generation, Term, *};
use std::{
    convert::Infallible,
    ops::Range,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering::SeqCst},
    },
    time::Duration,
};

pub const MIB: usize = 1 << 20;
const NODE: NodeId = NodeId(1);

pub struct NoDigest;

impl Digest for NoDigest {
    fn update(&mut self, _: &[u8]) {}

    fn is_idle(&self) -> bool {
        true
    }
}

/// No two pieces are alike, nor those of two seeds.
pub fn bytes(seed: u64, size_bytes: usize) -> Bytes {
    let words = (0..size_bytes.div_ceil(8) as u64).flat_map(|number| (seed << 40 | number).to_le_bytes());
    words.take(size_bytes).collect()
}

pub fn body(bytes: &Bytes, is_declared: bool) -> Body<impl Stream<Item = Result<Bytes, Infallible>> + Unpin + use<>> {
    let chunks: Vec<_> = bytes.chunks(300_001).map(|chunk| Ok(bytes.slice_ref(chunk))).collect();
    Body::new(stream::iter(chunks), is_declared.then_some(bytes.len() as u64), MAX_PUT_BYTES).unwrap()
}

pub fn key() -> Key {
    Key::user("film").unwrap()
}

pub async fn pass(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

/// One process's link to the store.
pub struct Link {
    store: Arc<Embedded>,
    /// Calls past this many wait until it is raised.
    pub calls_left: Arc<AtomicI64>,
    pub is_full: AtomicBool,
    /// It tells of a forced recovery.
    pub has_recovered: AtomicBool,
}

impl Service for Link {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let (store, calls_left, is_full) = (self.store.clone(), self.calls_left.clone(), self.is_full.load(SeqCst));
        let recoveries = self.has_recovered.load(SeqCst).into();
        Box::pin(async move {
            while calls_left.load(SeqCst) <= 0 {
                pass(1).await;
            }
            calls_left.fetch_sub(i64::from(!lists_pieces(&request)), SeqCst);
            match request {
                Request::Routes(span) => Ok(Response::Routes { routes: routes(&store, &span), nodes: Vec::new() }),
                Request::Write(Write { change: Change::Put { .. }, .. }) if is_full => Err(Error::NoSpace),
                request => store.call(request).await.map(|response| match response {
                    Response::DirtyBundles(page) => Response::DirtyBundles(DirtyBundles { recoveries, ..page }),
                    Response::CheckStarted { check, range } => {
                        let generation = range.generation + recoveries * LEAP;
                        Response::CheckStarted { check, range: Descriptor { generation, ..range } }
                    }
                    other => other,
                }),
            }
        })
    }
}

/// These change nothing, and their number depends on where ranges end. So they don't count as calls.
fn lists_pieces(request: &Request) -> bool {
    matches!(request, Request::Routes(span) | Request::Scan { scan: Scan { span, .. }, .. } if span.start.name().starts_with("large/"))
}

/// A range for every five keys, so that bundles and runs are split.
fn routes(store: &Embedded, within: &Span) -> Vec<Route> {
    let cuts = store.keys(&Span::all()).into_iter().skip(2).step_by(5);
    let bounds: Vec<Key> = [Key::default()].into_iter().chain(cuts).chain([Key::END]).collect();
    let spans = bounds.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() });
    let range =
        |span| Descriptor { id: RangeId(2), span, generation: Generation(1), members: Vec::new(), recovered_at: None };
    spans
        .filter(|span| span.overlaps(within))
        .map(|span| Route { range: range(span), term: Term(1), leader: Some(NODE) })
        .collect()
}

#[derive(Clone)]
pub struct Process {
    pub link: Arc<Link>,
    pub large: Large,
    pub gate: Arc<Gate>,
}

impl Process {
    /// A new store, and the process that collects in it.
    pub fn start() -> Self {
        Self::start_on(Embedded::new())
    }

    pub fn start_on(store: Arc<Embedded>) -> Self {
        let process = Self::on(store);
        process.begin_collecting();
        process
    }

    pub fn begin_collecting(&self) {
        start_collecting(self.link.clone(), NODE);
    }

    /// A new store, in which nothing collects.
    pub fn alone() -> Self {
        Self::on(Embedded::new())
    }

    /// Collects for a while, as a process that then dies, and that remembers nothing of earlier ones.
    pub async fn collect_for(&self, seconds: u64) {
        let collector = self.another();
        start_collecting(collector.link.clone(), NODE);
        pass(seconds).await;
        collector.link.calls_left.store(0, SeqCst);
    }

    /// Prepares the bundle, and gives the manifest's write without sending it.
    pub async fn delay_manifest(&self, staged: Staged) -> Request {
        let keep = async |value, attributes, guard| {
            Err::<(), _>(Change::Put { value, attributes, modified_unix_ms: None, guard })
        };
        let change = staged.commit(Attributes::new(), keep, |_| true).await.unwrap().unwrap_err();
        Request::Write(Write {
            key: key(),
            change,
            condition: Condition::default(),
            idempotency_key: None,
            permit: None,
            options: None,
            brief: None,
            keep: None,
        })
    }

    pub fn another(&self) -> Self {
        Self::on(self.link.store.clone())
    }

    pub fn on(store: Arc<Embedded>) -> Self {
        let link = Arc::new(Link {
            store,
            calls_left: Arc::new(i64::MAX.into()),
            is_full: false.into(),
            has_recovered: false.into(),
        });
        let gate = Gate::new(Limits::default(), std::env::temp_dir());
        Self { large: Large::new(link.clone(), gate.clone(), Caller::default()), link, gate }
    }

    /// Of all keys, of which there must be two or more.
    pub async fn begin_scan(&self) -> Cursor {
        let (scan, page) = (Scan::of(Span::all()), PageSize { entries: 1, values: false, room_bytes: 0 });
        let Ok(Response::Page(page)) = self.link.call(Request::Scan { scan, page }).await else { panic!("it failed") };
        page.cursor.unwrap()
    }

    pub fn internal_keys(&self) -> usize {
        self.link.store.keys(&Span::prefix(Key::new(Space::Internal, ""))).len()
    }

    pub fn store(&self) -> &Embedded {
        &self.link.store
    }

    pub fn request(&self, caller: Caller) -> Large {
        Large::new(self.link.clone(), self.gate.clone(), caller)
    }

    pub async fn stage(&self, bytes: &Bytes) -> Staged {
        self.request(Caller::default()).receive(&key(), body(bytes, true), NoDigest).await.unwrap().0
    }

    pub async fn put(&self, bytes: &Bytes) -> Result<Outcome, CommitError> {
        self.commit(self.stage(bytes).await, Condition::default(), None).await
    }

    pub async fn commit(
        &self,
        staged: Staged,
        condition: Condition,
        once: Option<&str>,
    ) -> Result<Outcome, CommitError> {
        let write = async |value, attributes, guard| match self
            .write(key(), Change::Put { value, attributes, modified_unix_ms: None, guard }, condition, once)
            .await
        {
            stored @ Outcome::Stored { .. } => Ok(stored),
            refusal => Err(refusal),
        };
        staged.commit(Attributes::new(), write, |_| false).await.map(|(Ok(outcome) | Err(outcome))| outcome)
    }

    pub async fn write(&self, key: Key, change: Change, condition: Condition, once: Option<&str>) -> Outcome {
        let write = Write {
            key,
            change,
            condition,
            idempotency_key: once.map(String::from),
            permit: None,
            options: None,
            brief: None,
            keep: None,
        };
        let Ok(Response::Written(outcome)) = self.link.call(Request::Write(write)).await else { panic!("it failed") };
        outcome
    }

    pub async fn delete(&self, key: Key) {
        self.write(key, Change::Delete, Condition::default(), None).await;
    }

    pub async fn send(&self, request: Request) {
        self.link.call(request).await.unwrap();
    }

    pub async fn stored(&self, key: &Key) -> (Item, Value) {
        let found = self.gate.get(&*self.link, key, &Caller::default()).await.unwrap().unwrap();
        (found.item, Value::new(Bytes::copy_from_slice(&found.bytes)))
    }

    /// The write that brings back what the key has now.
    pub async fn as_it_is(&self, key: &Key) -> Change {
        let (item, value) = self.stored(key).await;
        Change::Put { value, attributes: item.attributes, modified_unix_ms: None, guard: None }
    }

    /// The value, as a scan that began now would give it.
    pub async fn entry(&self) -> ScanEntry {
        let (item, value) = self.stored(&key()).await;
        ScanEntry::Item { key: key(), item, value: Some(value) }
    }

    pub async fn item(&self) -> Item {
        self.gate.get(&*self.link, &key(), &Caller::default()).await.unwrap().unwrap().item
    }

    pub async fn open(&self, wanted: Option<Range<usize>>) -> Content {
        let found = self.gate.get(&*self.link, &key(), &Caller::default()).await.unwrap().unwrap();
        let wanted = wanted.map_or(0..size_bytes(&found.item), |wanted| wanted.start as u64..wanted.end as u64);
        self.large.read(&key(), found, wanted).await.unwrap()
    }

    pub async fn get(&self) -> Bytes {
        drain(self.open(None).await).await.unwrap()
    }
}

pub async fn drain(content: Content) -> Result<Bytes, Error> {
    Ok(content.into_stream().map_ok(Vec::from).try_concat().await?.into())
}
