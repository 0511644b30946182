//! The bulletin: the list of routes and nodes that every node reads, in the order in which they last changed.
//!
//! Each subject is listed once, so the list is as long as the table, however much changes. A new reader gets fresh
//! changes first and the rest beside them, so news never waits behind the whole table.

use oncekv_service::BulletinCursor;
use oncekv_types::{NodeId, RangeId, Unique};
use std::{collections::BTreeMap, time::Duration};

/// The most entries in one update. A route's bounds can take 2 KiB.
const PIECE: usize = 512;
/// What the readers that need much get together. Every change goes to every node, so a large cluster could ask for far more than one
/// thread can send. Routes then arrive late, which costs hops.
const ENTRIES_PER_S: u128 = 200_000;
const LEAST_PIECE: usize = 16;

/// How many entries one of `readers` gets, after a `pause` since its last piece.
pub fn ration(pause: Duration, readers: usize) -> usize {
    ((pause.as_millis() * ENTRIES_PER_S / 1000 / readers as u128) as usize).clamp(LEAST_PIECE, PIECE)
}

/// Whether a reader gets more by asking more than once a second. With enough readers, its ration is the limit.
pub fn rewards_haste(readers: usize) -> bool {
    ration(Duration::from_secs(1), readers) == PIECE
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Range(RangeId),
    Node(NodeId),
}

pub struct Bulletin {
    coordinator: Unique,
    next: u64,
    by_number: BTreeMap<u64, Subject>,
    numbers: BTreeMap<Subject, u64>,
}

impl Bulletin {
    pub fn new(coordinator: Unique) -> Self {
        Self { coordinator, next: 0, by_number: BTreeMap::new(), numbers: BTreeMap::new() }
    }

    pub fn publish(&mut self, subject: Subject) {
        self.withdraw(subject);
        self.numbers.insert(subject, self.next);
        self.by_number.insert(self.next, subject);
        self.next += 1;
    }

    pub fn withdraw(&mut self, subject: Subject) {
        if let Some(number) = self.numbers.remove(&subject) {
            self.by_number.remove(&number);
        }
    }

    pub fn has_more(&self, cursor: BulletinCursor) -> bool {
        cursor.news < self.next || cursor.backlog > 0
    }

    /// The next piece for a reader, and its cursor once it has that.
    pub fn read(&self, cursor: Option<BulletinCursor>, most: usize) -> (Vec<Subject>, BulletinCursor) {
        let start = BulletinCursor { coordinator: self.coordinator, news: self.next, backlog: self.next };
        let mut cursor = cursor.filter(|cursor| cursor.coordinator == self.coordinator).unwrap_or(start);

        let mut news = self.by_number.range(cursor.news..);
        let mut piece: Vec<Subject> = news.by_ref().take(most).map(|(_, &subject)| subject).collect();
        cursor.news = news.next().map_or(self.next, |(&number, _)| number);

        let mut backlog = self.by_number.range(..cursor.backlog).rev();
        piece.extend(backlog.by_ref().take(most - piece.len()).map(|(_, &subject)| subject));
        cursor.backlog = backlog.next().map_or(0, |(&number, _)| number + 1);
        (piece, cursor)
    }
}
