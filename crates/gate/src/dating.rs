//! Tells the node how long ago a request can have been sent.
//!
//! While a node is paused, a request lies unread in a socket, or its sender's kernel goes on offering it, and nothing in
//! it says for how long. So every call is dated by its connection: by the last time that the node was back from an
//! absence before the connection can have been made. The node refuses a change if it has been away since.
//!
//! A node that has no file handle left is not away, but leaves connections in the kernel all the same. It closes those unread.

use crate::Gate;
use oncekv_types::{Answer, Moment, Request, Service};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::{io, pin::Pin, sync::Arc, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    time::Instant,
};

/// As long as a pause must be to count as an absence.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

tokio::task_local! {
    /// Set in the task of each connection.
    pub(crate) static OPENED_AFTER: Moment;
}

struct Dated(Arc<dyn Service>);

impl Service for Dated {
    fn cluster_id(&self) -> Option<u128> {
        self.0.cluster_id()
    }

    fn now(&self) -> Moment {
        self.0.now()
    }

    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        match OPENED_AFTER.try_get() {
            Ok(opened_after) => self.0.call_sent_after(opened_after, request),
            Err(_) => self.0.call(request),
        }
    }
}

impl Gate {
    /// The node as front ends must call it. `back_at` gives the end of its last absence.
    pub fn date_calls(&self, node: Arc<dyn Service>, mut back_at: watch::Receiver<Moment>) -> Arc<dyn Service> {
        let own = self.back_at.clone();
        tokio::spawn(async move {
            loop {
                own.send_replace(*back_at.borrow_and_update());
                if back_at.changed().await.is_err() {
                    return;
                }
            }
        });
        Arc::new(Dated(node))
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
            if self.failed_at.is_none_or(|at| at.elapsed() < LONGEST_WAIT) {
                return Ok((socket, self.emptied_after));
            }
        }
    }

    /// Asks the kernel, as what the runtime knows may be from before the absence.
    fn has_backlog(&self) -> io::Result<bool> {
        Ok(poll(&mut [PollFd::new(&self.listener, PollFlags::IN)], Some(&Timespec::default()))? > 0)
    }
}
