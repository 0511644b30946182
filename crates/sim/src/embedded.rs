//! A [`Service`] for the front ends' own tests: a real node of a simulated cluster, which follows the test's Tokio clock.
//!
//! Faults are put between the front end and its node, so a test can have any call fail or wait. A call that the cluster
//! answers at once takes none of the test's time. Each yields first, so that concurrent callers interleave, and pages are
//! short, so that callers must follow cursors.

use crate::{Cluster, Conditions, Shape, machine::UNIX_MS, ms, secs, us};
use futures_channel::oneshot;
use oncekv_service::{Answer, Request, Response, Service};
use oncekv_types::{Change, Error, Key, Moment, NodeId, NodeInfo, PageSize, Scan, Space, Span, Write, node_key};
use std::{
    collections::{BTreeMap, BTreeSet},
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, mpsc},
    thread,
    time::{Duration, SystemTime},
};
use tokio::time::{Instant, sleep};

const PAGE_ENTRIES: u32 = 7;
/// A call that takes longer in the cluster takes time in the test too.
const AT_ONCE: Duration = ms(300);
/// All that the cluster remembers has expired by then, so it skips the rest of a longer wait.
const LONGEST_WAIT: Duration = secs(1800);
/// Until then, a node whose clock has been set back dates writes by its calendar.
const CALENDAR_FOLLOWS_WITHIN: Duration = ms(1200);

type Errand = Box<dyn FnOnce(&mut Cluster) + Send>;

/// One node, as its front ends see it.
#[derive(Clone)]
pub struct Embedded {
    shared: Arc<Shared>,
    node: usize,
    id: NodeId,
}

struct Shared {
    /// A cluster stays on one thread.
    errands: mpsc::Sender<Errand>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The cluster has followed the test's clock to here.
    followed_to: Option<Instant>,
    calls: u64,
    calls_for_users: u64,
    calls_for_listings: u64,
    waiting_calls: u64,
    most_waiting_calls: u64,
    failure: Option<(Span, Error)>,
    failure_of_puts: Option<(Span, Error)>,
    delay: Option<Duration>,
    delay_of_users_puts: Option<Duration>,
    recoveries: u64,
    members: Vec<NodeInfo>,
    cut_off: BTreeMap<NodeId, Island>,
}

/// What is left to a node that is cut off.
struct Island {
    reachable: BTreeSet<NodeId>,
    /// It hears of no change to these.
    known: Vec<NodeInfo>,
}

impl Embedded {
    /// The only node of a new cluster.
    pub fn new() -> Arc<Self> {
        let (errands, inbox) = mpsc::channel::<Errand>();
        thread::spawn(move || {
            let conditions = Conditions { delay: us(2)..us(5), ..Conditions::default() };
            let (disk_time, scheduling_time) = (us(2)..us(5), us(10));
            let mut shape = Shape { nodes: 1, founders: 1, conditions, disk_time, scheduling_time, ..Shape::default() };
            shape.settings.storage.capacity_bytes = 4 << 30;
            let mut cluster = Cluster::new(0, shape);
            cluster.wait_until_healthy();
            cluster.set_clocks_to_the_real_time();
            inbox.into_iter().for_each(|errand| errand(&mut cluster));
        });
        Arc::new(Shared { errands, state: Mutex::default() }).embed(0)
    }

    /// One more node of the same cluster.
    pub fn add_node(&self) -> Arc<Self> {
        let node = self.shared.with(|cluster| {
            let node = cluster.join();
            cluster.machines[node].wall_skew_ms = cluster.machines[0].wall_skew_ms;
            // The cluster is healthy before it has heard of the node, too.
            let key = node_key(&cluster.machines[node].settings.info.name);
            cluster.eventually("not joined", |cluster| {
                let mut found = cluster.call_as_front_end(0, Request::Get { key: key.clone(), value: false }, AT_ONCE);
                matches!(found.try_recv(), Ok(Some(Ok(Response::Found { .. }))))
                    .then_some(())
                    .ok_or("it has no record".into())
            });
            cluster.wait_until_healthy();
            node
        });
        self.shared.embed(node)
    }

    /// The cluster's, and so not those of its front ends.
    pub fn set_clocks_forward(&self, by_ms: i64) {
        self.shared.with(move |cluster| {
            cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms += by_ms);
            cluster.sleep(secs(2));
        });
    }

    /// While it is cut off, this node's front ends reach no key and no other node.
    pub fn set_cut_off(&self, cut_off: bool) {
        match cut_off {
            true => Self::cut_off_together(&[self]),
            false => _ = self.state().cut_off.remove(&self.id),
        }
    }

    /// The same, but these still reach each other.
    pub fn cut_off_together(nodes: &[&Self]) {
        for node in nodes {
            let mut state = node.state();
            let island = Island { reachable: nodes.iter().map(|it| it.id).collect(), known: state.members.clone() };
            state.cut_off.insert(node.id, island);
        }
    }

    /// Front ends are no longer told that this node is a member.
    pub fn forget(&self) {
        self.state().members.retain(|info| info.id() != self.id);
    }

    /// Front ends are told that every range has been through `recover` once more.
    pub fn begin_era(&self) {
        self.state().recoveries += 1;
    }

    /// From now on, every call that names a key gets this error, and the node gives no metrics.
    pub fn fail(&self, error: Option<Error>) {
        self.state().failure = error.map(|error| (Span::all(), error));
        self.state().failure_of_puts = None;
    }

    /// From now on, every call that names a key takes this long.
    pub fn delay(&self, delay: Duration) {
        self.state().delay = Some(delay);
    }

    /// The same, for the puts of users' keys alone.
    pub fn delay_users_puts(&self, delay: Duration) {
        self.state().delay_of_users_puts = Some(delay);
    }

    /// From now on, calls that name a key in `span` get this error.
    pub fn fail_span(&self, span: Span, error: Error) {
        self.state().failure = Some((span, error));
    }

    /// The same, for puts alone.
    pub fn fail_puts(&self, span: Span, error: Error) {
        self.state().failure_of_puts = Some((span, error));
    }

    /// Lets this much time pass for the cluster alone. Its time of day stays.
    pub fn pass(&self, time: Duration) {
        self.shared.with(move |cluster| {
            for time in [time, CALENDAR_FOLLOWS_WITHIN] {
                cluster.sleep(time);
                cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms -= time.as_millis() as i64);
            }
        });
    }

    /// Lets time pass until every receipt has expired.
    pub fn forget_receipts(&self) {
        self.pass(LONGEST_WAIT);
    }

    /// Of those that name a key.
    pub fn calls(&self) -> u64 {
        self.state().calls
    }

    /// Of those that name a user's key.
    pub fn calls_for_users(&self) -> u64 {
        self.state().calls_for_users
    }

    /// Of those that list or scan any but the cluster's own records.
    pub fn calls_for_listings(&self) -> u64 {
        self.state().calls_for_listings
    }

    /// A call that was dropped counts as waiting for good.
    pub fn most_calls_at_once(&self) -> u64 {
        self.state().most_waiting_calls
    }

    pub fn open_scans(&self) -> usize {
        let node = self.node;
        self.shared.with(move |cluster| cluster.metrics(node).open_scans as usize)
    }

    /// Past any fault, and without the cluster's own records.
    pub fn keys(&self, span: &Span) -> Vec<Key> {
        let scan = Scan::of(span.clone());
        let mut answer = self.submit(Request::List { scan, entries: u32::MAX, room_bytes: None });
        let Ok(Some(Ok(Response::Page(page)))) = answer.try_recv() else { panic!("{span:?} was not listed at once") };
        let keys = page.entries.into_iter().map(|entry| entry.key().clone());
        keys.filter(|key| !key.is_in(Space::System)).collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.shared.state()
    }

    fn submit(&self, request: Request) -> oneshot::Receiver<Answer> {
        let node = self.node;
        self.shared.with(move |cluster| cluster.call_as_front_end(node, request, AT_ONCE))
    }

    async fn answer(self, mut request: Request, delay: Option<Duration>) -> Answer {
        match delay {
            Some(delay) => sleep(delay).await,
            None => tokio::task::yield_now().await,
        }
        self.state().let_through(self.id, &request)?;
        if let Request::Scan { page, .. } | Request::ScanChanges { page, .. } | Request::NextPage { page, .. } =
            &mut request
        {
            *page = PageSize { entries: page.entries.min(PAGE_ENTRIES), ..*page };
        }
        let lists_members = key_of(&request).is_some_and(|key| Span::prefix(node_key("")).contains(key));
        let mut coming = self.submit(request);
        let mut response = loop {
            if let Some(answer) = coming.try_recv().expect("every call is answered") {
                break answer?;
            }
            sleep(ms(20)).await;
            self.shared.with(|_| ());
        };
        let state = self.state();
        let members = state.cut_off.get(&self.id).map_or(&state.members, |island| &island.known);
        match &mut response {
            Response::Routes { nodes, routes } => {
                nodes.retain(|node| members.iter().any(|it| it.name == node.name));
                for range in routes.iter_mut().map(|route| &mut route.range) {
                    range.generation.0 += state.recoveries * oncekv_types::LEAP;
                    // No node is forgotten until others have taken over its replicas.
                    let ids = || members.iter().map(NodeInfo::id);
                    let heirs = Vec::from_iter(ids().filter(|&id| range.member(id).is_none()));
                    let forgotten = range.members.iter_mut().filter(|member| ids().all(|id| id != member.node));
                    forgotten.zip(heirs).for_each(|(member, heir)| member.node = heir);
                }
            }
            Response::Page(page) if lists_members => {
                page.entries.retain(|entry| members.iter().any(|it| node_key(&it.name) == *entry.key()));
            }
            _ => {}
        }
        Ok(response)
    }
}

impl Service for Embedded {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let mut state = self.state();
        state.waiting_calls += 1;
        state.most_waiting_calls = state.most_waiting_calls.max(state.waiting_calls);
        let of_put = |key: &Key| state.delay_of_users_puts.filter(|_| is_put(&request) && key.is_in(Space::User));
        let delay = key_of(&request).and_then(|key| of_put(key).or(state.delay));
        Box::pin(self.clone().answer(request, delay))
    }

    fn now(&self) -> Moment {
        let node = self.node;
        self.shared.with(move |cluster| cluster.clocks_of(node).moment)
    }
}

impl Shared {
    fn embed(self: &Arc<Self>, node: usize) -> Arc<Embedded> {
        let info = self.with(move |cluster| cluster.machines[node].settings.info.clone());
        let id = info.id();
        self.state().members.push(info);
        Arc::new(Embedded { shared: self.clone(), node, id })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// First lets as much time pass in the cluster as has in the test.
    fn with<T: Send + 'static>(&self, errand: impl FnOnce(&mut Cluster) -> T + Send + 'static) -> T {
        let (now, (teller, told)) = (Instant::now(), mpsc::sync_channel(1));
        let passed = self.state().followed_to.replace(now).map_or(Duration::ZERO, |last| now - last);
        let errand = move |cluster: &mut Cluster| {
            cluster.sleep(passed.min(LONGEST_WAIT));
            teller.send(errand(cluster)).expect("the test waits for it");
        };
        self.errands.send(Box::new(errand)).expect("the cluster has not panicked");
        told.recv().expect("the cluster has not panicked")
    }
}

impl State {
    fn let_through(&mut self, from: NodeId, request: &Request) -> Result<(), Error> {
        self.waiting_calls -= 1;
        let island = self.cut_off.get(&from);
        if let Request::Table { node, .. } = request {
            let is_reached = island.map_or(!self.cut_off.contains_key(node), |island| island.reachable.contains(node));
            return is_reached.then_some(()).ok_or(Error::Unavailable);
        }
        if *request == Request::Metrics && self.failure.as_ref().is_some_and(|(span, _)| *span == Span::all()) {
            return Err(Error::Unavailable);
        }
        let Some(key) = key_of(request) else { return Ok(()) };
        if island.is_some() {
            return Err(Error::Unavailable);
        }
        self.calls += 1;
        self.calls_for_users += u64::from(key.is_in(Space::User));
        let lists = matches!(request, Request::List { .. } | Request::Scan { .. } | Request::NextPage { .. });
        self.calls_for_listings += u64::from(lists && !key.is_in(Space::System));
        let mut failures = self.failure.iter().chain(self.failure_of_puts.iter().filter(|_| is_put(request)));
        // A barrier stands for its whole range, which is one of two.
        let is_barrier = matches!(request, Request::StartCheck(_)) && !key.is_in(Space::System);
        failures
            .find(|(span, _)| span.contains(key) || (is_barrier && span.start > *key))
            .map_or(Ok(()), |it| Err(it.1))
    }
}

fn key_of(request: &Request) -> Option<&Key> {
    match request {
        Request::Write(Write { key, .. })
        | Request::Get { key, .. }
        | Request::GetWithin { key, .. }
        | Request::Receipt { key, .. } => Some(key),
        Request::Scan { scan: Scan { span, .. }, .. }
        | Request::ScanChanges { scan: Scan { span, .. }, .. }
        | Request::List { scan: Scan { span, .. }, .. }
        | Request::StartCheck(span) => Some(&span.start),
        Request::NextPage { cursor, .. } | Request::CloseScan(cursor) => Some(&cursor.next),
        _ => None,
    }
}

impl Cluster {
    fn set_clocks_to_the_real_time(&mut self) {
        for wait in [CALENDAR_FOLLOWS_WITHIN, Duration::ZERO] {
            let real = SystemTime::UNIX_EPOCH.elapsed().expect("it is past 1970").as_millis() as i64;
            let skew_ms = real - (UNIX_MS + self.now.as_millis() as u64) as i64;
            self.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = skew_ms);
            self.sleep(wait);
        }
    }
}

fn is_put(request: &Request) -> bool {
    matches!(request, Request::Write(Write { change: Change::Put { .. }, .. }))
}
