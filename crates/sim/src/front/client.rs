//! The front ends' clients. Each is an `async` function, which runs on the simulator's agenda and never pauses with a node.

use super::server::ADMIN_TOKEN;
use crate::{Cluster, Dice, machine::UNIX_MS, ms, secs, us};
use bytes::Bytes;
use futures_channel::oneshot;
use futures_util::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use http::{HeaderMap, Request, request::Builder};
use oncekv_history::{Action, Operation};
use std::{
    cell::{Cell, RefCell, RefMut},
    collections::BTreeMap,
    ops::Range,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::{Duration, SystemTime},
};

/// Longer than any answer takes from a node that runs.
const TIMEOUT: Duration = secs(11);
/// A call is tried again for this long. That is well within the time for which its outcome is remembered.
const PATIENCE: Duration = secs(90);

#[derive(Clone, Copy)]
pub(super) enum Port {
    Http,
    S3,
}

/// A client stands still for this long, halfway through its body or before it reads the answer's.
#[derive(Clone, Copy)]
pub(super) enum Pause {
    Never,
    Uploading(Duration),
    Downloading(Duration),
}

/// One request, and its answer.
#[derive(Clone)]
pub(super) struct Exchange {
    pub port: Port,
    pub request: Request<Bytes>,
    pub pause: Pause,
}

impl Exchange {
    pub fn new(port: Port, head: Builder, body: Bytes) -> Self {
        let request = head.header("host", "localhost").header("content-length", body.len()).body(body);
        Self { port, request: request.expect("the request is well formed"), pause: Pause::Never }
    }

    pub fn http(head: Builder, body: Bytes) -> Self {
        Self::http_with(ADMIN_TOKEN, head, body)
    }

    pub fn http_with(token: &str, head: Builder, body: Bytes) -> Self {
        Self::new(Port::Http, head.header("authorization", format!("Bearer {token}")), body)
    }

    pub fn with(self, pause: Pause) -> Self {
        Self { pause, ..self }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Answer {
    /// 503 if the connection was refused, and 504 if it gave no answer.
    pub status: u16,
    pub headers: HeaderMap,
    /// `None` if it broke off.
    pub body: Option<Bytes>,
}

impl Answer {
    fn lost(status: u16) -> Self {
        Self { status, ..Self::default() }
    }

    /// Whether the attempt may have been applied, now or later.
    pub fn is_unknown(&self) -> bool {
        self.status == 504 || (self.status < 300 && self.body.is_none())
    }

    /// Whether it says nothing of the call. A node whose clock is wrong refuses good signatures.
    pub fn is_passing(&self) -> bool {
        self.is_unknown()
            || matches!(self.status, 429 | 500 | 503 | 507)
            || self.text().contains("RequestTimeTooSkewed")
    }

    pub fn text(&self) -> &str {
        self.body.as_deref().and_then(|body| str::from_utf8(body).ok()).unwrap_or_default()
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }
}

type Errand = Box<dyn FnOnce(&mut Cluster)>;

struct Shared {
    dice: RefCell<Dice>,
    now: Cell<Duration>,
    /// The faults have ended.
    is_calm: Cell<bool>,
    serial: Cell<u64>,
    errands: RefCell<Vec<Errand>>,
    history: RefCell<Vec<Operation>>,
}

/// What a client can do.
#[derive(Clone)]
pub(super) struct Client(Rc<Shared>, Site);

/// The cluster that a client sends its requests to.
#[derive(Clone, Copy)]
enum Site {
    Near,
    Far,
}

impl Client {
    /// Its requests go to the [second cluster](super::sites). What it asks of a node directly still goes to the first.
    pub fn at_far_site(&self) -> Self {
        Self(self.0.clone(), Site::Far)
    }

    pub fn is_at_far_site(&self) -> bool {
        matches!(self.1, Site::Far)
    }

    /// The second cluster runs ahead during the work, and gets no new requests. This waits until the first has caught up.
    pub async fn run_far_site<T: 'static>(&self, work: impl FnOnce(&mut Cluster) -> T + 'static) -> T {
        let run = |near: &mut Cluster| {
            let _span = tracing::error_span!("far").entered();
            let far = near.front_ends.far.as_mut().expect("it has been started");
            (work(far), far.now.saturating_sub(near.now))
        };
        let (result, lead) = self.ask(run).await;
        self.sleep(lead).await;
        result
    }

    pub fn dice(&self) -> RefMut<'_, Dice> {
        self.0.dice.borrow_mut()
    }

    pub fn chance(&self, percent: u32) -> bool {
        self.dice().chance(percent)
    }

    pub fn now(&self) -> Duration {
        self.0.now.get()
    }

    /// Its clock is right.
    pub fn time_of_day(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + ms(UNIX_MS) + self.now()
    }

    pub fn is_calm(&self) -> bool {
        self.0.is_calm.get()
    }

    /// It is never the same twice.
    pub fn serial(&self) -> u64 {
        self.0.serial.replace(self.0.serial.get() + 1)
    }

    /// A text of about this size, which is like no other.
    pub fn fresh_body(&self, size_bytes: usize) -> Bytes {
        let word = format!("{};", self.serial());
        word.repeat(size_bytes.div_ceil(word.len())).into()
    }

    fn send_on(&self, errand: impl FnOnce(&mut Cluster) + 'static) {
        self.0.errands.borrow_mut().push(Box::new(errand));
    }

    /// Counts an event for the coverage.
    pub fn hit(&self, name: &'static str) {
        self.send_on(move |cluster| cluster.coverage.hit(name));
    }

    pub async fn sleep(&self, time: Duration) {
        let (waker, woken) = oneshot::channel();
        self.send_on(move |cluster| cluster.wake_client(time, waker, ()));
        woken.await.expect("the cluster outlives its clients");
    }

    pub async fn think(&self, time: Range<Duration>) {
        let time = self.dice().spread(time);
        self.sleep(time).await;
    }

    /// Waits a little, or longer while the load rests. False once the faults have ended.
    pub async fn goes_on(&self, gap: Range<Duration>) -> bool {
        self.think(gap).await;
        while !self.is_calm() && self.ask(|cluster| !cluster.has_load()).await {
            self.sleep(secs(1)).await;
        }
        !self.is_calm()
    }

    /// `look` must not run the cluster.
    pub async fn ask<T: 'static>(&self, look: impl FnOnce(&mut Cluster) -> T + 'static) -> T {
        let (teller, told) = oneshot::channel();
        self.send_on(move |cluster| drop(teller.send(look(cluster))));
        told.await.expect("the cluster outlives its clients")
    }

    /// Asks a node directly.
    pub async fn call(&self, request: oncekv_service::Request) -> oncekv_service::Answer {
        let submit = |cluster: &mut Cluster| {
            let node = cluster.any_node();
            cluster.submit(node, request)
        };
        let id = self.ask(submit).await;
        loop {
            self.sleep(ms(50)).await;
            if let Some(answer) = self.ask(move |cluster| cluster.answer(id).cloned()).await {
                return answer;
            }
        }
    }

    /// One attempt, at any node.
    pub async fn send(&self, exchange: Exchange) -> Answer {
        self.send_after(Duration::ZERO, exchange).await
    }

    /// The same, over a network that holds it for so long. It arrives even if nobody waits for its answer.
    pub fn send_after(&self, delay: Duration, exchange: Exchange) -> impl Future<Output = Answer> + use<> {
        let (id, site, (teller, told)) = (self.serial(), self.1, oneshot::channel());
        let arrive = move |cluster: &mut Cluster| {
            let cluster = match site {
                Site::Near => cluster,
                Site::Far if let Some(far) = &mut cluster.front_ends.far => far,
                Site::Far => return,
            };
            let node = cluster.any_node();
            cluster.begin_exchange(node, id, exchange, teller);
        };
        self.send_on(move |cluster| if delay.is_zero() { arrive(cluster) } else { cluster.after(delay, arrive) });
        told.map(|answer| answer.expect("the cluster outlives its clients"))
    }

    /// Makes attempts until one gets an answer that is not passing. `None` if none does in time.
    pub async fn insist(&self, attempt: impl AsyncFn() -> Answer) -> Option<Answer> {
        let deadline = self.now() + PATIENCE;
        while self.now() < deadline {
            let answer = attempt().await;
            if !answer.is_passing() {
                return Some(answer);
            }
            self.think(ms(20)..secs(2)).await;
        }
        None
    }

    /// The same, for a request that is the same each time.
    pub async fn insist_on(&self, exchange: &Exchange) -> Option<Answer> {
        self.insist(async || self.send(exchange.clone()).await).await
    }

    /// For something that has just been answered. The history is checked once all clients have finished.
    pub fn record(&self, sent: Duration, answered: Duration, action: Action) {
        let [sent_us, answered_us] = [sent, answered].map(|time| time.as_micros() as u64);
        self.0.history.borrow_mut().push(Operation { client: 0, sent_us, answered_us, action });
    }
}

#[derive(Default)]
struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

#[derive(Default)]
pub(super) struct Clients {
    shared: Option<Client>,
    tasks: FuturesUnordered<LocalBoxFuture<'static, ()>>,
    exchanges: BTreeMap<u64, oneshot::Sender<Answer>>,
}

impl Cluster {
    fn client(&mut self) -> Client {
        let client = self.front_ends.clients.shared.get_or_insert_with(|| {
            let (now, is_calm, serial, errands, history) = Default::default();
            Client(
                Rc::new(Shared { dice: self.dice.fork().into(), now, is_calm, serial, errands, history }),
                Site::Near,
            )
        });
        client.clone()
    }

    pub(super) fn spawn_client<F: Future<Output = ()> + 'static>(&mut self, task: impl FnOnce(Client) -> F) {
        let client = self.client();
        self.front_ends.clients.tasks.push(task(client).boxed_local());
        self.after(ms(1), Self::run_clients);
    }

    pub(super) fn calm_clients(&mut self) {
        self.front_ends.clients.shared.iter().for_each(|client| client.0.is_calm.set(true));
    }

    pub(super) fn are_clients_calm(&self) -> bool {
        self.front_ends.clients.shared.as_ref().is_none_or(Client::is_calm)
    }

    /// Once all have finished, it checks what they recorded.
    pub(super) fn has_clients(&self) -> bool {
        let Clients { shared, tasks, .. } = &self.front_ends.clients;
        if let Some(client) = shared.as_ref().filter(|_| tasks.is_empty()) {
            oncekv_history::check(&client.0.history.borrow()).unwrap_or_else(|violation| panic!("{violation}"));
        }
        !tasks.is_empty()
    }

    pub(super) fn run_clients(&mut self) {
        let Some(Client(shared, _)) = self.front_ends.clients.shared.clone() else { return };
        shared.now.set(self.now);
        let woken = Arc::new(Flag(true.into()));
        let waker = Waker::from(woken.clone());
        while woken.0.swap(false, Relaxed) {
            let tasks = &mut self.front_ends.clients.tasks;
            while let Poll::Ready(Some(())) = tasks.poll_next_unpin(&mut Context::from_waker(&waker)) {}
            shared.errands.take().into_iter().for_each(|errand| errand(self));
        }
    }

    fn wake_client<T: 'static>(&mut self, delay: Duration, client: oneshot::Sender<T>, with: T) {
        self.after(delay, |cluster| {
            let _or_it_has_left = client.send(with);
            cluster.run_clients();
        });
    }

    /// For stories: one request to a node's HTTP port, as the admin unless there is a token. Gives the status and the body.
    pub fn http(&mut self, node: usize, token: Option<&str>, head: Builder, body: &'static str) -> (u16, String) {
        let answer = self.await_exchange(node, Exchange::http_with(token.unwrap_or(ADMIN_TOKEN), head, body.into()));
        (answer.status, answer.text().into())
    }

    /// For an answer that is no text. `None` unless it is a success.
    pub fn http_bytes(&mut self, node: usize, head: Builder) -> Option<Bytes> {
        let answer = self.await_exchange(node, Exchange::http(head, Bytes::new()));
        answer.body.filter(|_| answer.status == 200)
    }

    fn await_exchange(&mut self, node: usize, exchange: Exchange) -> Answer {
        let (id, (teller, mut told), mut answer) = (self.client().serial(), oneshot::channel(), None);
        self.begin_exchange(node, id, exchange, teller);
        self.run_until(2 * TIMEOUT, |_| {
            answer = answer.take().or_else(|| told.try_recv().expect("every exchange ends"));
            answer.is_some()
        });
        answer.expect("it has timed out at the latest")
    }

    fn begin_exchange(&mut self, node: usize, id: u64, exchange: Exchange, client: oneshot::Sender<Answer>) {
        tracing::debug!("exchange {id} with n{node}: {:?}", exchange.request);
        let timeout = match exchange.pause {
            Pause::Never => TIMEOUT,
            Pause::Uploading(pause) | Pause::Downloading(pause) => TIMEOUT + pause,
        };
        if !self.connect(node, id, exchange) {
            return self.wake_client(ms(1), client, Answer::lost(503));
        }
        self.front_ends.clients.exchanges.insert(id, client);
        self.after(timeout, move |cluster| cluster.end_exchange(id, None));
    }

    /// `None` if the connection broke, or its client gave up. The request may go on all the same.
    pub(super) fn end_exchange(&mut self, id: u64, answer: Option<Answer>) {
        let Some(client) = self.front_ends.clients.exchanges.remove(&id) else { return };
        tracing::debug!("exchange {id} ends with {answer:?}");
        let answer = answer.unwrap_or(Answer::lost(504));
        self.digest_bytes(format!("{} {:?}", answer.status, answer.header("etag")).as_bytes());
        self.digest_bytes(answer.body.as_deref().unwrap_or_default());
        self.wake_client(us(100), client, answer);
    }
}
