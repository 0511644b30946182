//! What the HTTP and S3 front ends share: connections, their limits, and the memory that bodies may take.
//!
//! A node has one [`Gate`], so the limits hold for both front ends together.

mod alarm;
mod answer;
mod backlog;
mod budget;
mod connection;
mod dating;
mod deadline;
mod download;
mod echo;
mod gather;
mod head;
mod ledger;
mod listen;
mod outlook;
mod pages;
mod pass_writes;
mod rare;
mod read_ahead;
mod samples;
mod seats;
mod sending;
mod shared;
mod shares;
mod sips;
mod socket;
mod spool;
mod stall;
mod stream;
mod surge;
mod transfers;
mod upload;
mod urgency;
mod waiting;

pub use budget::Reservation;
pub use connection::{Caller, Note};
pub use deadline::in_time;
pub use download::{Download, sandbox};
pub use gather::UploadError;
pub use head::{BadHead, check_head, header_lines, is_through_proxy};
pub use listen::NO_SEAT;
pub use pages::{Batch, OpenScan, Pages, Rest, Share, Start};
pub use shared::{offer_sharing, switch_to_sharing};
pub use shares::{Allotment, Shares};
pub use upload::{STALLED, Upload};
pub use urgency::{Urgency, with_urgency};
pub use waiting::Wait;

use budget::Budget;
use ledger::Line;
use rustix::process::{Resource, getrlimit};
use seats::Seats;
use sending::Sending;
use spool::Spool;
use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::sync::{Semaphore, watch};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

/// The most that a request's first line and headers may take. More gets 431.
pub const MAX_HEAD_BYTES: usize = 64 << 10;

/// What one write takes while it is under way, besides its value. A request that makes many is charged for each.
pub const WRITE_BYTES: usize = 10 << 10;

/// Of the files that the process may open, these are left for the disk, the peers, the lobby and temporary files.
const OWN_FILES: usize = 6144;
/// How many connections may wait for a seat. Further ones wait in the kernel.
const LOBBY: usize = 1024;

/// In a response's extensions: its status is a success, but a part of the request failed with this one.
#[derive(Clone, Copy)]
pub struct PartlyFailed(pub http::StatusCode);

/// In a response's extensions: it is a read's, whatever the method, and so is broken off if its key is revoked.
#[derive(Clone, Copy)]
pub struct ShowsData;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// For all request and response bodies together.
    pub memory_bytes: usize,
    /// Beyond this, idle ones are closed. If none is idle, a new one waits, and then gets 429.
    pub connections: usize,
    /// How long a client may keep us waiting: for a request's headers, for more of its body, or to take more of ours.
    pub idle: Duration,
    /// A reader that waits for a change scans again this often, or its point could be gone by the end.
    pub rescan_every: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            memory_bytes: 128 << 20,
            connections: 16_384,
            idle: Duration::from_secs(60),
            rescan_every: Duration::from_secs(3600),
        }
    }
}

pub struct Gate {
    limits: Limits,
    budget: Arc<Budget>,
    pub shares: Arc<Shares>,
    spool: Arc<Spool>,
    sending: Sending,
    samples: Arc<samples::Samples>,
    seats: Seats,
    /// Places for connections that keep their buffers between requests.
    warm: Semaphore,
    tls_buffers: Semaphore,
    /// In bytes, for the bodies on shared connections that wait for memory.
    parked: Arc<Semaphore>,
    /// Connections that their clients have closed are cleared away one at a time.
    closing: tokio::sync::Mutex<()>,
    lobby: Arc<Semaphore>,
    lobby_size: usize,
    turned_away: AtomicU64,
    draining: CancellationToken,
    tasks: TaskTracker,
    /// When the node's last absence ended.
    back_at: watch::Sender<oncekv_types::Moment>,
    outlook: std::sync::OnceLock<watch::Receiver<oncekv_types::Outlook>>,
    /// A `watch` wakes several waiters in a random order, which no simulation could replay.
    awaits_format: tokio::sync::Mutex<()>,
}

impl Gate {
    /// Slow clients' bodies may be kept in `spool_folder` on their way.
    pub fn new(limits: Limits, spool_folder: PathBuf) -> Arc<Self> {
        let draining = CancellationToken::new();
        // Whatever the limits say, connections and their temporary files must leave the node the handles that it needs.
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let (most_seats, lobby_size) = (files.saturating_sub(OWN_FILES).max(files / 3), LOBBY.min(files / 4));
        Arc::new(Self {
            limits,
            shares: Shares::new(limits.connections).into(),
            budget: Budget::new(limits.memory_bytes, draining.clone()),
            spool: Spool::new(spool_folder),
            sending: Sending::default(),
            samples: Arc::default(),
            seats: Seats::new(limits.connections.min(most_seats)),
            warm: Semaphore::new(connection::WARM_CONNECTIONS),
            tls_buffers: Semaphore::new(read_ahead::BUFFERS),
            parked: Semaphore::new(shared::PARKED_BYTES).into(),
            closing: Default::default(),
            lobby: Arc::new(Semaphore::new(lobby_size)),
            lobby_size,
            turned_away: AtomicU64::new(0),
            draining,
            tasks: TaskTracker::new(),
            back_at: watch::Sender::default(),
            outlook: Default::default(),
            awaits_format: Default::default(),
        })
    }

    /// Stops listening, and waits until the requests under way are answered, or `patience` has passed.
    pub async fn drain(&self, patience: Duration) {
        self.draining.cancel();
        self.tasks.close();
        if tokio::time::timeout(patience, self.tasks.wait()).await.is_err() {
            tracing::warn!(connections = self.open_connections(), "giving up on clients that are still busy");
        }
    }

    pub fn is_draining(&self) -> bool {
        self.draining.is_cancelled()
    }

    pub fn open_connections(&self) -> usize {
        self.seats.open_count()
    }

    /// How many have been refused for [`NO_SEAT`] since the last call. No handler sees those.
    pub fn take_turned_away(&self) -> u64 {
        self.turned_away.swap(0, Ordering::Relaxed)
    }

    /// While the whole node is short of memory, bodies get the least that they can do with.
    pub fn give_way(&self, mut is_short: watch::Receiver<bool>) {
        let (budget, shares, usual_bytes) = (self.budget.clone(), self.shares.clone(), self.limits.memory_bytes);
        is_short.mark_changed();
        tokio::spawn(async move {
            while is_short.changed().await.is_ok() {
                shares.set_memory_short(*is_short.borrow());
                budget.resize(if *is_short.borrow() { 0 } else { usual_bytes });
            }
        });
    }

    pub fn body_bytes(&self) -> usize {
        self.budget.used_bytes()
    }

    /// How long requests have waited for memory, in all.
    pub fn waited(&self) -> Duration {
        self.budget.waited()
    }

    /// What may be taken for reading ahead, without making anyone wait.
    pub fn spare_bytes(&self) -> usize {
        self.budget.spare_bytes()
    }

    /// Room for bytes that a front end holds for itself. It may wait a few seconds, and fail with `Overloaded`.
    pub async fn reserve(&self, bytes: usize) -> Result<Reservation, oncekv_types::Error> {
        self.budget.reserve(Line::Reads, bytes).await
    }
}
