//! Tells the node how long ago a request can have been sent.
//!
//! While a node is paused, a request lies unread in a socket, or its sender's kernel goes on offering it, and nothing in
//! it says for how long. So every call is dated by its connection: by the last time that the node was back from an
//! absence before the connection can have been made. A change is refused if the node has been away since. So it is if only
//! one of the runtimes that read the sockets has stood still.
//!
//! A node that has no file handle left is not away, but leaves connections in the kernel all the same. It closes those unread.

use crate::{Gate, Urgency};
use oncekv_types::{Answer, Arrival, Error, Moment, Request, Service, timeouts::LONGEST_PAUSE};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Release},
        },
    },
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::watch,
    time::{Instant, timeout},
};

const PULSE: Duration = Duration::from_secs(1);

tokio::task_local! {
    /// Set in the task of each connection.
    pub(crate) static OPENED_AFTER: Moment;
}

struct Dated {
    node: Arc<dyn Service>,
    back_at: watch::Sender<Moment>,
    /// When each runtime last showed that it runs.
    ran_at_ms: Vec<AtomicU64>,
}

impl Dated {
    fn note_absence(&self, ended_at: Moment) {
        self.back_at.send_if_modified(|last| std::mem::replace(last, ended_at.max(*last)) < ended_at);
    }

    /// Each change calls it too, since that may be the first task to run after a standstill.
    fn look_for_standstill(&self) -> Moment {
        let now = self.node.now();
        let is_overdue = |ms: &AtomicU64| now > Moment(Duration::from_millis(ms.load(Acquire))) + LONGEST_PAUSE + PULSE;
        if self.ran_at_ms.iter().any(is_overdue) {
            self.note_absence(now);
        }
        now
    }

    /// Returns once the node is gone.
    async fn keep_pulse(self: Arc<Self>, runtime: usize, mut back_at: watch::Receiver<Moment>) {
        loop {
            self.note_absence(*back_at.borrow_and_update());
            self.ran_at_ms[runtime].store(self.look_for_standstill().0.as_millis() as u64, Release);
            if let Ok(Err(_)) = timeout(PULSE, back_at.changed()).await {
                return;
            }
        }
    }
}

impl Service for Dated {
    fn cluster_id(&self) -> Option<u128> {
        self.node.cluster_id()
    }

    fn now(&self) -> Moment {
        self.node.now()
    }

    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let (opened_after, urgency) = (OPENED_AFTER.try_get().ok(), Urgency::current());
        if opened_after.is_none() && urgency.is_none() {
            return self.node.call(request);
        }
        let mut arrival =
            Arrival { sent_after: opened_after.unwrap_or_else(|| *self.back_at.borrow()), ..Arrival::default() };
        if request.may_change() {
            self.look_for_standstill();
            if arrival.sent_after < *self.back_at.borrow() {
                return Box::pin(std::future::ready(Err(Error::Unavailable)));
            }
        }
        if let Some(Urgency { deadline, is_bulk, .. }) = urgency {
            arrival.deadline = deadline.map(|at| self.node.now() + at.saturating_duration_since(Instant::now()));
            arrival.is_bulk = is_bulk;
        }
        let departure =
            urgency.filter(|_| matches!(request, Request::Write(_) | Request::Batch(_))).map(Urgency::departure);
        self.node.call_for(arrival, departure, request)
    }
}

impl Gate {
    /// The node as front ends must call it. `back_at` gives the end of its last absence.
    pub fn date_calls(&self, node: Arc<dyn Service>, back_at: watch::Receiver<Moment>) -> Arc<dyn Service> {
        let runtimes = Vec::from_iter(oncekv_runtime::crew().cloned().chain([Handle::current()]));
        let ran_at_ms = runtimes.iter().map(|_| AtomicU64::new(node.now().0.as_millis() as u64)).collect();
        let dated = Arc::new(Dated { ran_at_ms, node, back_at: self.back_at.clone() });
        for (number, runtime) in runtimes.iter().enumerate() {
            runtime.spawn(dated.clone().keep_pulse(number, back_at.clone()));
        }
        dated
    }

    /// Whether the current task's connection is from before an absence, so that its client needs a new one.
    pub(crate) fn is_outdated(&self) -> bool {
        OPENED_AFTER.try_get().is_ok_and(|opened_after| opened_after < *self.back_at.borrow())
    }
}

pub(crate) struct DatingListener {
    listener: TcpListener,
    back_at: watch::Receiver<Moment>,
    /// No connection that waits in the kernel is from before this.
    emptied_after: Moment,
    /// The first failure to accept since the kernel last held no connection.
    failed_at: Option<Instant>,
}

impl DatingListener {
    pub fn new(listener: TcpListener, gate: &Gate) -> Self {
        Self { listener, back_at: gate.back_at.subscribe(), emptied_after: Moment::default(), failed_at: None }
    }

    /// The next connection, and a time before it was made.
    pub async fn accept(&mut self) -> io::Result<(TcpStream, Moment)> {
        loop {
            let back_at = *self.back_at.borrow_and_update();
            if (self.emptied_after < back_at || self.failed_at.is_some()) && !self.has_backlog()? {
                (self.emptied_after, self.failed_at) = (back_at, None);
            }
            let accepted = tokio::select! {
                biased;
                accepted = self.listener.accept() => accepted,
                Ok(()) = self.back_at.changed() => continue,
            };
            let (socket, _) = accepted.inspect_err(|_| _ = self.failed_at.get_or_insert_with(Instant::now))?;
            if self.failed_at.is_none_or(|at| at.elapsed() < LONGEST_PAUSE) {
                return Ok((socket, self.emptied_after));
            }
        }
    }

    /// Asks the kernel, as what the runtime knows may be from before the absence.
    fn has_backlog(&self) -> io::Result<bool> {
        Ok(poll(&mut [PollFd::new(&self.listener, PollFlags::IN)], Some(&Timespec::default()))? > 0)
    }
}
