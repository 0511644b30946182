//! Finds the clients that hold memory and are slow, and takes it back from those that hold too much of it together.
//!
//! The newest lose it first, so that the others finish. Their bodies go on through the spool. A download for which that
//! has no room keeps its memory.

use crate::{
    Caller,
    ledger::{Ledger, Ticket},
    socket::Link,
};
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

const TIME_TO_START: Duration = Duration::from_millis(300);
/// A transfer is slow if it is on course to take longer than this, from its start.
const TIME_TO_FINISH: Duration = Duration::from_secs(2);
pub(crate) const LOOK_AGAIN: Duration = Duration::from_millis(100);

struct Transfer {
    since: Instant,
    link: Arc<Link>,
    /// What the connection had moved at the start.
    earlier_bytes: usize,
    /// An upload has one.
    cut_off: Option<CancellationToken>,
    /// Other clients that download the same bytes.
    sharers: Vec<Weak<Link>>,
}

impl Transfer {
    fn is_slow(&self, now: Instant, bytes: usize) -> bool {
        let moved_bytes = self.link.moved_bytes().wrapping_sub(self.earlier_bytes);
        let done = moved_bytes.min(bytes) as f64 / bytes.max(1) as f64;
        now - self.since >= TIME_TO_START + TIME_TO_FINISH.mul_f64(done)
    }

    fn give_way(&self, now: Instant) {
        let Some(cut_off) = &self.cut_off else {
            let links = self.sharers.iter().filter_map(Weak::upgrade).chain([self.link.clone()]);
            return links.for_each(|link| link.spool_until(now + TIME_TO_FINISH));
        };
        cut_off.cancel();
    }
}

/// The reservations that wait for a client.
#[derive(Default)]
pub(crate) struct Transfers {
    all: BTreeMap<Ticket, Transfer>,
    last_look: Option<Instant>,
    last_slow: Option<Instant>,
}

impl Transfers {
    pub fn begin(&mut self, ticket: Ticket, caller: &Caller, cut_off: Option<CancellationToken>) {
        let (link, earlier_bytes) = (caller.link.clone(), caller.link.moved_bytes());
        self.all.insert(ticket, Transfer { since: Instant::now(), link, earlier_bytes, cut_off, sharers: Vec::new() });
    }

    pub fn share(&mut self, ticket: Ticket, caller: &Caller) {
        if let Some(Transfer { sharers, .. }) = self.all.get_mut(&ticket) {
            let link = Arc::downgrade(&caller.link);
            sharers.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&link));
            sharers.push(link);
        }
    }

    pub fn end(&mut self, ticket: Ticket) {
        self.all.remove(&ticket);
    }

    pub fn were_slow_lately(&self) -> bool {
        self.last_slow.is_some_and(|when| when.elapsed() < TIME_TO_FINISH)
    }

    /// Lets slow clients keep `allowed_bytes`, and has nobody wait behind an upload that is still far from the store.
    pub fn review(&mut self, ledger: &mut Ledger, allowed_bytes: usize) {
        let (now, mut slow_bytes) = (Instant::now(), 0);
        if self.last_look.is_some_and(|last| now - last < LOOK_AGAIN / 2) {
            return;
        }
        self.last_look = Some(now);
        // A download loses nothing by giving way. Each in a long line takes a second to find out, so it needs all the room.
        let allowed_downloads_bytes = allowed_bytes.min(ledger.bytes_beside_reads());
        for (&ticket, transfer) in &self.all {
            if now - transfer.since >= LOOK_AGAIN {
                ledger.set_queued(ticket, false);
            }
            let bytes = ledger.held_bytes(ticket);
            if transfer.is_slow(now, bytes) {
                self.last_slow = Some(now);
                slow_bytes += bytes;
                if slow_bytes > if transfer.cut_off.is_some() { allowed_bytes } else { allowed_downloads_bytes } {
                    transfer.give_way(now);
                    ledger.favour_newest();
                }
            }
        }
        ledger.serve();
    }
}
