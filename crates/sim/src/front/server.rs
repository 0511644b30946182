//! The front ends of each process, put together as `oncekv serve` does. They begin, pause and end with it.

use super::{
    client::{Answer, Exchange, Pause, Port},
    runtime::Runtime,
    shared::{Begun, Sharing},
};
use crate::{Cluster, cluster::Life, process::Process};
use bytes::Bytes;
use futures_channel::oneshot;
use futures_util::{FutureExt, StreamExt, stream};
use http_body_util::{BodyExt, StreamBody, combinators::UnsyncBoxBody};
use hyper::body::{Body, Frame};
use hyper_util::rt::TokioIo;
use oncekv_access::Access;
use oncekv_gate::{Gate, Limits};
use oncekv_http::Api;
use oncekv_node::RequestId;
use oncekv_s3::S3;
use oncekv_service::{self as service, Request, Service};
use oncekv_types::{self as types, Moment, NodeId, Outlook};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    pin::Pin,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    io::DuplexStream,
    sync::watch,
    time::{Instant, sleep},
};

pub(super) const ADMIN_TOKEN: &str = "admin.00000000000000000000000000000000";
/// What a connection buffers. So a client that stops reading soon stops its answer.
pub(super) const SOCKET_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct Servers {
    are_wanted: bool,
    running: BTreeMap<usize, Server>,
    /// Who waits for each call to a node.
    callers: BTreeMap<u64, oneshot::Sender<service::Answer>>,
}

struct Server {
    runtime: Runtime,
    door: Arc<Door>,
    handlers: Handlers,
    outlook: watch::Sender<Outlook>,
    /// Made since its last turn, each with the end of the node's last absence at that time.
    connections: Vec<(u64, Moment, Exchange)>,
    sharing: Sharing,
    /// The exchanges that it has yet to answer.
    open: BTreeSet<u64>,
    answers: Arc<Mutex<Vec<Ended>>>,
}

type Ended = (u64, Option<Answer>);

/// The node, as its front ends see it.
struct Door {
    cluster_id: u128,
    zero: Instant,
    back_at: watch::Sender<Moment>,
    calls: Mutex<Vec<(Moment, Request, oneshot::Sender<service::Answer>)>>,
}

impl Service for Door {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = service::Answer> + Send>> {
        let sent_after = *self.back_at.borrow();
        self.call_for(types::Arrival { sent_after, ..Default::default() }, None, request)
    }

    fn cluster_id(&self) -> Option<u128> {
        Some(self.cluster_id)
    }

    fn now(&self) -> Moment {
        Moment(self.zero.elapsed())
    }

    fn call_for(
        &self,
        arrival: types::Arrival,
        _: Option<types::Departure>,
        request: Request,
    ) -> Pin<Box<dyn Future<Output = service::Answer> + Send>> {
        let (caller, answer) = oneshot::channel();
        self.calls.lock().expect("one thread has it").push((arrival.sent_after, request, caller));
        Box::pin(answer.map(|answer| answer.expect("every call is answered")))
    }
}

#[derive(Clone)]
struct Handlers {
    gate: Arc<Gate>,
    http: Arc<Api>,
    s3: Arc<S3>,
    begun: Arc<Begun>,
}

impl Handlers {
    fn start(door: Arc<Door>, node: NodeId, outlook: watch::Receiver<Outlook>) -> Self {
        // Nothing is spooled, since the budget never runs short.
        let gate = Gate::new(Limits::default(), std::env::temp_dir());
        gate.follow(outlook);
        let service = gate.date_calls(door.clone(), door.back_at.subscribe());
        let access = Access::required(service.clone(), ADMIN_TOKEN.parse().expect("it is a token"));
        let clock = gate.clone();
        let access = access.with_clock(move || clock.clocks());
        oncekv_large::start_collecting(service.clone(), node);
        let s3 = S3::start(service.clone(), gate.clone(), access.clone(), Default::default(), None);
        let sweeper = s3.clone();
        let sweep_parts = Box::new(move |prefix| sweeper.clone().sweep_parts(prefix).boxed());
        Self {
            http: Api::new(service, gate.clone(), access, s3.buckets(), sweep_parts),
            gate,
            s3,
            begun: Arc::default(),
        }
    }

    async fn serve(self, port: Port, opened_after: Moment, socket: DuplexStream) {
        let answer = |request| self.http.clone().answer(self.begun.note(request));
        match port {
            Port::Http => self.gate.serve(socket, opened_after, answer).await,
            Port::S3 => self.gate.serve(socket, opened_after, |request| self.s3.clone().handle(request)).await,
        }
    }
}

/// Has the node serve a new connection, which was made after that moment.
pub(super) trait Serve: Fn(Port, Moment, DuplexStream) + Send + 'static {}
impl<F: Fn(Port, Moment, DuplexStream) + Send + 'static> Serve for F {}

pub(super) type Upload = UnsyncBoxBody<Bytes, Infallible>;

/// The client's end of a connection of its own. `None` if that broke before the answer's head had come.
pub(super) fn converse<S: Serve>(
    serve: S,
    opened_after: Moment,
    Exchange { port, request, pause }: Exchange,
) -> impl Future<Output = Option<Answer>> + use<S> {
    let (near, far) = tokio::io::duplex(SOCKET_BYTES);
    serve(port, opened_after, far);
    async move {
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(near)).await.ok()?;
        tokio::spawn(connection);
        Some(receive(sender.send_request(request.map(|body| in_halves(body, pause))).await.ok()?, pause).await)
    }
}

pub(super) fn in_halves(mut body: Bytes, pause: Pause) -> Upload {
    let uploading = if let Pause::Uploading(time) = pause { Some(time) } else { None };
    let halves = [(None, body.split_to(body.len() / 2)), (uploading, body)];
    let frames =
        stream::iter(halves).filter(|(_, half)| std::future::ready(!half.is_empty())).then(async |(pause, half)| {
            rest(pause).await;
            Ok(Frame::data(half))
        });
    StreamBody::new(frames).boxed_unsync()
}

pub(super) async fn receive(response: http::Response<impl Body>, pause: Pause) -> Answer {
    let (head, body) = response.into_parts();
    rest(if let Pause::Downloading(time) = pause { Some(time) } else { None }).await;
    let body = body.collect().await.ok().map(|body| body.to_bytes());
    Answer { status: head.status.as_u16(), headers: head.headers, body }
}

async fn rest(time: Option<Duration>) {
    if let Some(time) = time {
        sleep(time).await;
    }
}

impl Cluster {
    /// From now on every process runs its front ends.
    pub fn start_servers(&mut self) {
        self.front_ends.servers.are_wanted = true;
    }

    pub fn stop_servers(&mut self) {
        self.front_ends.servers.are_wanted = false;
        self.nodes().for_each(|node| self.end_front_ends(node));
    }

    /// False if the node refuses the connection.
    pub(super) fn connect(&mut self, node: usize, id: u64, exchange: Exchange) -> bool {
        let Some((life, server)) = self.life(node).zip(self.front_ends.servers.running.get_mut(&node)) else {
            return false;
        };
        server.connections.push((id, *server.door.back_at.borrow(), exchange));
        server.open.insert(id);
        self.rouse(life);
        true
    }

    /// Call it after each of the node's turns.
    pub(crate) fn run_front_ends(&mut self, life: Life) {
        if !self.front_ends.servers.are_wanted || self.process(life).is_none() {
            return;
        }
        let _span = tracing::error_span!("n", node = life.node).entered();
        let (now, machine) = (self.clocks_of(life.node), &self.machines[life.node]);
        let may_break = self.has_load() && !self.are_clients_calm();
        let cluster_id = self.genesis.founders[0].1.0.into();
        let Process { node, slept_for, .. } = machine.process.as_ref().expect("it was just found");
        let server = self.front_ends.servers.running.entry(life.node).or_insert_with(|| {
            let (mut runtime, outlook) = (Runtime::new(life.boot.0), watch::Sender::new(node.outlook()));
            let (door, handlers) = runtime.run(now, *slept_for, || {
                let (zero, back_at) = (Instant::now() - now.moment.0, watch::Sender::new(node.back_at()));
                let door = Arc::new(Door { cluster_id, zero, back_at, calls: Mutex::default() });
                (door.clone(), Handlers::start(door, machine.id, outlook.subscribe()))
            });
            let (connections, sharing, open, answers) = Default::default();
            Server { runtime, door, handlers, outlook, connections, sharing, open, answers }
        });
        server.outlook.send_replace(node.outlook());
        server.door.back_at.send_if_modified(|last| std::mem::replace(last, node.back_at()) != node.back_at());
        server.runtime.run(now, *slept_for, || {
            for exchange @ (id, ..) in server.connections.drain(..) {
                let (handlers, answers) = (server.handlers.clone(), server.answers.clone());
                let serve = move |port, opened_after, socket| {
                    _ = tokio::spawn(handlers.clone().serve(port, opened_after, socket))
                };
                let answer = server.sharing.converse(exchange, may_break, serve);
                tokio::spawn(answer.map(move |it| answers.lock().expect("one thread has it").push((id, it))));
            }
        });
        let calls = std::mem::take(&mut *server.door.calls.lock().expect("one thread has it"));
        let answers = std::mem::take(&mut *server.answers.lock().expect("one thread has it"));
        server.open.retain(|open| answers.iter().all(|(id, _)| id != open));
        for (sent_after, request, caller) in calls {
            let id = self.submit_sent_after(life, sent_after, request);
            self.front_ends.servers.callers.insert(id.0, caller);
        }
        answers.into_iter().for_each(|(id, answer)| self.end_exchange(id, answer));
    }

    /// Makes a call that is not recorded, and runs until it is answered or `limit` has passed.
    pub(crate) fn call_as_front_end(
        &mut self,
        node: usize,
        request: Request,
        limit: Duration,
    ) -> oneshot::Receiver<service::Answer> {
        let (life, (caller, answer)) = (self.life(node).expect("it is up"), oneshot::channel());
        let id = self.submit_sent_after(life, self.back_at(node), request).0;
        self.front_ends.servers.callers.insert(id, caller);
        self.run_until(limit, |cluster| !cluster.front_ends.servers.callers.contains_key(&id));
        answer
    }

    /// Gives the answer back unless a front end made the call.
    pub(crate) fn answer_front_end(&mut self, id: RequestId, answer: service::Answer) -> Option<service::Answer> {
        let Some(caller) = self.front_ends.servers.callers.remove(&id.0) else { return Some(answer) };
        let _or_it_has_ended = caller.send(answer);
        None
    }

    pub(crate) fn end_front_ends(&mut self, node: usize) {
        if let Some(Server { open, .. }) = self.front_ends.servers.running.remove(&node) {
            open.into_iter().for_each(|id| self.end_exchange(id, None));
        }
    }
}
