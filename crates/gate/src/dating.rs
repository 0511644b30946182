//! Tells the node how long ago a request can have been sent.
//!
//! While a node is paused, a request lies unread in a socket, or its sender's kernel goes on offering it, and nothing in
//! it says for how long. So every call is dated by its connection: by the last time that the node was back from an
//! absence before the connection can have been made. A change is refused if the node has been away since. So it is if only
//! the threads that read the sockets have stood still.
//!
//! A node that has no file handle left is not away, but leaves connections in the kernel all the same. It closes those unread.

use crate::{Gate, Urgency, samples::Samples};
use oncekv_service::{Answer, Request, Service};
use oncekv_types::{Arrival, Error, Moment, Space, timeouts::LONGEST_PAUSE};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::{
    io,
    pin::Pin,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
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
    /// When this runtime last showed that it runs.
    ran_at: Mutex<Moment>,
    samples: Arc<Samples>,
}

impl Dated {
    fn note_absence(&self, ended_at: Moment) {
        self.back_at.send_if_modified(|last| std::mem::replace(last, ended_at.max(*last)) < ended_at);
    }

    /// Each change calls it too, since that may be the first task to run after a standstill.
    fn pulse(&self) {
        let mut ran_at = self.ran_at.lock().expect("nothing panics with it");
        let now = self.node.now();
        if now - std::mem::replace(&mut *ran_at, now) > LONGEST_PAUSE + PULSE {
            self.note_absence(now);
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
        self.samples.note(&request);
        let mut arrival =
            Arrival { sent_after: opened_after.unwrap_or_else(|| *self.back_at.borrow()), ..Arrival::default() };
        if request.may_change() {
            self.pulse();
            if arrival.sent_after < *self.back_at.borrow() {
                return Box::pin(std::future::ready(Err(Error::Unavailable)));
            }
        }
        if let Some(Urgency { deadline, is_bulk, has_waited, .. }) = urgency {
            arrival.deadline = deadline.map(|at| self.node.now() + at.saturating_duration_since(Instant::now()));
            (arrival.is_bulk, arrival.has_waited) = (is_bulk, has_waited);
        }
        let written = match &request {
            Request::Write(write) => Some(&write.key),
            Request::Batch(batch) => batch.operations.first().map(|operation| &operation.key),
            Request::DeleteSpan(delete) => Some(&delete.span.start),
            _ => None,
        };
        let departure = urgency.zip(written).map(|(urgency, key)| urgency.departure(key.is_in(Space::User)));
        match departure.transpose() {
            Ok(departure) => self.node.call_for(arrival, departure, request),
            Err(gone) => Box::pin(std::future::ready(Err(gone))),
        }
    }
}

impl Gate {
    /// The node as front ends must call it. `back_at` gives the end of its last absence.
    pub fn date_calls(&self, node: Arc<dyn Service>, mut back_at: watch::Receiver<Moment>) -> Arc<dyn Service> {
        let dated = Arc::new(Dated {
            ran_at: node.now().into(),
            node,
            back_at: self.back_at.clone(),
            samples: self.samples.clone(),
        });
        let watcher = dated.clone();
        tokio::spawn(async move {
            loop {
                watcher.note_absence(*back_at.borrow_and_update());
                watcher.pulse();
                if let Ok(Err(_)) = timeout(PULSE, back_at.changed()).await {
                    return;
                }
            }
        });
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
