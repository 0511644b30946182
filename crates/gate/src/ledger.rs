//! Who holds how much of the memory budget, and who gets the next share.
//!
//! Nobody starves: those who wait are served in the order that they came, with uploads and reads taking turns. Nor do
//! small bodies wait behind large ones: an eighth of the budget is kept for those who go out of turn, and each of them
//! may take half of what is free there.
//!
//! Uploads also wait while the store has enough of them queued. Here a wait costs nothing, whereas the store refuses
//! what has waited too long, and then the body has been sent in vain. In a [surge](Surge) they are refused as they come.
//!
//! Reads wait likewise while they hold half of the budget and the spool is nearly full. Any of them may turn out to be
//! slow, and would then keep its memory from uploads.

use crate::surge::{Ahead, Surge};
use rustc_hash::FxHashMap;
use std::{collections::BTreeMap, time::Duration};
use tokio::{sync::oneshot, time::Instant};

const KEPT_SHARE: usize = 8;
/// By default 32 MiB: a second's work for a leader that has a third of a 100 MB/s disk.
const QUEUED_SHARE: usize = 4;
/// Whoever goes out of turn to a busy disk slows the line down, so less is kept for that.
const KEPT_QUEUED_SHARE: usize = 8 * QUEUED_SHARE;
/// Only this many of a line's newest may go out of turn, which bounds the work for each change.
const NEWEST: usize = 32;

/// Names a reservation. A lower ticket was drawn earlier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Ticket(u64);

/// Uploads hold their memory until the disks have caught up, so reads don't queue behind them.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Line {
    Uploads,
    Reads,
}

impl Line {
    fn other(self) -> Self {
        if self == Self::Uploads { Self::Reads } else { Self::Uploads }
    }
}

#[derive(Clone, Copy, Default)]
struct Share {
    in_turn_bytes: usize,
    out_of_turn_bytes: usize,
}

impl Share {
    fn bytes(self) -> usize {
        self.in_turn_bytes + self.out_of_turn_bytes
    }
}

/// Which end of a line is served next.
#[derive(Clone, Copy, Default, PartialEq)]
enum Order {
    #[default]
    Oldest,
    Newest,
    /// The newest has just been served, so the oldest is next whatever happens.
    OldestFirmly,
}

struct Waiter {
    bytes: usize,
    granted: oneshot::Sender<()>,
}

pub(crate) struct Ledger {
    total_bytes: usize,
    used: Share,
    shares: FxHashMap<Ticket, Share>,
    lines: [BTreeMap<Ticket, Waiter>; 2],
    /// The line that is served next, unless it is empty.
    turn: Line,
    orders: [Order; 2],
    /// Uploads that are with the store, or are expected there at once.
    queued: FxHashMap<Ticket, usize>,
    queued_bytes: usize,
    /// Of the uploads in line.
    waiting_bytes: usize,
    surge: Option<Surge>,
    reads_bytes: usize,
    is_spool_short: bool,
    next_ticket: u64,
    /// When a waiter last had its turn.
    pub moved: Instant,
}

impl Ledger {
    pub fn new(total_bytes: usize) -> Self {
        let (used, shares, lines, orders, queued, queued_bytes, reads_bytes, is_spool_short, next_ticket) =
            Default::default();
        let (turn, moved) = (Line::Reads, Instant::now());
        Self {
            total_bytes,
            used,
            shares,
            lines,
            turn,
            orders,
            queued,
            queued_bytes,
            waiting_bytes: 0,
            surge: None,
            reads_bytes,
            is_spool_short,
            next_ticket,
            moved,
        }
    }

    pub fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub fn resize(&mut self, total_bytes: usize) {
        self.total_bytes = total_bytes;
        self.serve();
    }

    pub fn set_spool_short(&mut self, is_short: bool) {
        if std::mem::replace(&mut self.is_spool_short, is_short) != is_short {
            self.serve();
        }
    }

    pub fn draw(&mut self) -> Ticket {
        self.next_ticket += 1;
        Ticket(self.next_ticket)
    }

    pub fn used_bytes(&self) -> usize {
        self.used.bytes()
    }

    pub fn held_bytes(&self, ticket: Ticket) -> usize {
        self.share(ticket).bytes()
    }

    /// The most that others may go on holding, if the next in turn is ever to fit.
    pub fn bytes_beside_next(&self) -> usize {
        self.in_turn_limit_bytes().saturating_sub(self.next().map_or(0, |(.., bytes)| bytes))
    }

    /// The same, if all the reads that wait are to fit.
    pub fn bytes_beside_reads(&self) -> usize {
        let limit_bytes = self.in_turn_limit_bytes().min(self.reads_limit_bytes());
        limit_bytes.saturating_sub(self.lines[Line::Reads as usize].values().map(|it| it.bytes).sum())
    }

    /// Fails only for a reservation that grows, and would have to wait.
    pub fn try_resize(&mut self, line: Line, ticket: Ticket, bytes: usize) -> bool {
        if bytes > self.held_bytes(ticket) {
            let has_turn = self.is_open(line) && self.next().is_none();
            return (has_turn && self.take_in_turn(line, ticket, bytes)) || self.take_out_of_turn(line, ticket, bytes);
        }
        let in_turn_bytes = self.share(ticket).in_turn_bytes.min(bytes);
        self.set(line, ticket, Share { in_turn_bytes, out_of_turn_bytes: bytes - in_turn_bytes });
        self.serve();
        true
    }

    /// Whether one that would have to wait should be refused instead.
    pub fn refuses(&mut self, line: Line, ticket: Ticket, bytes: usize, slowest: Duration) -> bool {
        let (now, ahead) =
            (Instant::now(), Ahead { waiting_bytes: self.waiting_bytes, queued_bytes: self.queued_bytes, slowest });
        let waits_for_store = line == Line::Uploads && !self.is_open(line) && self.held_bytes(ticket) == 0;
        waits_for_store && self.surge.get_or_insert_with(|| Surge::new(now)).refuses(bytes, ahead, now)
    }

    /// The receiver hears once the reservation has been resized.
    pub fn join(&mut self, line: Line, ticket: Ticket, bytes: usize) -> oneshot::Receiver<()> {
        let (granted, receiver) = oneshot::channel();
        self.take_waiter(line, ticket);
        self.lines[line as usize].insert(ticket, Waiter { bytes, granted });
        self.waiting_bytes += if line == Line::Uploads { bytes } else { 0 };
        self.serve();
        receiver
    }

    /// Gives up the reservation's share, and its place in line.
    pub fn leave(&mut self, line: Line, ticket: Ticket) {
        self.take_waiter(line, ticket);
        if let Some((surge, &bytes)) = self.surge.as_mut().zip(self.queued.get(&ticket)) {
            surge.on_answer(bytes, Instant::now());
        }
        self.set_queued(ticket, false);
        self.try_resize(line, ticket, 0);
        // The line comes and goes with each batch, so only a store that has half caught up ends it.
        if self.queued_bytes < self.total_bytes / QUEUED_SHARE / 2 {
            self.surge = None;
        }
    }

    fn take_waiter(&mut self, line: Line, ticket: Ticket) -> Option<Waiter> {
        let waiter = self.lines[line as usize].remove(&ticket)?;
        self.waiting_bytes -= if line == Line::Uploads { waiter.bytes } else { 0 };
        Some(waiter)
    }

    /// After taking one off the store's queue, call `serve`.
    pub fn set_queued(&mut self, ticket: Ticket, queued: bool) {
        let bytes = if queued { self.held_bytes(ticket) } else { 0 };
        let before = if queued { self.queued.insert(ticket, bytes) } else { self.queued.remove(&ticket) };
        self.queued_bytes = self.queued_bytes - before.unwrap_or(0) + bytes;
    }

    /// For when a slow client has been cut off. Many who wait are then likely to be slow too, and it takes a while to
    /// find each one out, so a newcomer gets a turn in between.
    pub fn favour_newest(&mut self) {
        for (order, line) in self.orders.iter_mut().zip(&self.lines) {
            if *order == Order::Oldest && !line.is_empty() {
                *order = Order::Newest;
            }
        }
    }

    /// Grants whatever can be granted now.
    pub fn serve(&mut self) {
        while let Some((line, ticket, bytes)) = self.next()
            && self.take_in_turn(line, ticket, bytes)
        {
            (self.turn, self.moved) = (line.other(), Instant::now());
            let order = &mut self.orders[line as usize];
            *order = if *order == Order::Newest { Order::OldestFirmly } else { Order::Oldest };
            self.tell(line, ticket);
        }
        // The newest have the longest wait ahead of them, and a crowd of stalled clients is mostly older.
        for line in [Line::Reads, Line::Uploads] {
            let newest =
                self.lines[line as usize].iter().rev().take(NEWEST).map(|(&ticket, waiter)| (ticket, waiter.bytes));
            for (ticket, bytes) in newest.collect::<Vec<_>>() {
                if self.take_out_of_turn(line, ticket, bytes) {
                    self.tell(line, ticket);
                }
            }
        }
    }

    /// The line, ticket and need of the waiter whose turn it is.
    fn next(&self) -> Option<(Line, Ticket, usize)> {
        [self.turn, self.turn.other()].into_iter().filter(|&line| self.is_open(line)).find_map(|line| {
            let mut waiters = self.lines[line as usize].iter().map(|(&ticket, waiter)| (line, ticket, waiter.bytes));
            if self.orders[line as usize] == Order::Newest { waiters.next_back() } else { waiters.next() }
        })
    }

    /// False for uploads while the store has enough of them, and for reads while they hold all that they may.
    pub fn is_open(&self, line: Line) -> bool {
        match line {
            Line::Uploads => self.queued_bytes < self.total_bytes / QUEUED_SHARE,
            Line::Reads => self.reads_bytes < self.reads_limit_bytes(),
        }
    }

    /// The last to be let in may go over it.
    fn reads_limit_bytes(&self) -> usize {
        if self.is_spool_short { self.total_bytes / 2 } else { usize::MAX }
    }

    fn tell(&mut self, line: Line, ticket: Ticket) {
        let _about_to_leave = self.take_waiter(line, ticket).expect("it was just in line").granted.send(());
    }

    /// No reservation can be larger.
    pub fn in_turn_limit_bytes(&self) -> usize {
        self.total_bytes - self.total_bytes / KEPT_SHARE
    }

    fn take_in_turn(&mut self, line: Line, ticket: Ticket, bytes: usize) -> bool {
        let others_bytes = self.used.in_turn_bytes - self.share(ticket).in_turn_bytes;
        let fits = bytes <= self.in_turn_limit_bytes().saturating_sub(others_bytes);
        if fits {
            self.set(line, ticket, Share { in_turn_bytes: bytes, out_of_turn_bytes: 0 });
            self.set_queued(ticket, line == Line::Uploads);
        }
        fits
    }

    fn take_out_of_turn(&mut self, line: Line, ticket: Ticket, bytes: usize) -> bool {
        let others_bytes = self.used.out_of_turn_bytes - self.share(ticket).out_of_turn_bytes;
        let is_queued = line == Line::Uploads && !self.is_open(line);
        let kept_bytes = self.total_bytes / if is_queued { KEPT_QUEUED_SHARE } else { KEPT_SHARE };
        let fits = bytes <= kept_bytes.saturating_sub(others_bytes) / 2;
        if fits {
            self.set(line, ticket, Share { in_turn_bytes: 0, out_of_turn_bytes: bytes });
        }
        fits
    }

    fn share(&self, ticket: Ticket) -> Share {
        self.shares.get(&ticket).copied().unwrap_or_default()
    }

    fn set(&mut self, line: Line, ticket: Ticket, new: Share) {
        let empty = new.bytes() == 0;
        let old = if empty { self.shares.remove(&ticket) } else { self.shares.insert(ticket, new) }.unwrap_or_default();
        self.used.in_turn_bytes = self.used.in_turn_bytes - old.in_turn_bytes + new.in_turn_bytes;
        self.used.out_of_turn_bytes = self.used.out_of_turn_bytes - old.out_of_turn_bytes + new.out_of_turn_bytes;
        if line == Line::Reads {
            self.reads_bytes = self.reads_bytes - old.bytes() + new.bytes();
        }
    }
}
