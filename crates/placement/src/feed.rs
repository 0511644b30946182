//! The list of routes and nodes that every node reads, in the order in which they last changed.
//!
//! Each subject is listed once, so the list is as long as the table, however much changes. A new reader gets fresh
//! changes first and the rest beside them, so news never waits behind the whole table.

use oncekv_types::{FeedCursor, NodeId, RangeId, Unique};
use std::collections::BTreeMap;

/// The most entries in one update. A route's bounds can take 2 KiB.
const PIECE: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Range(RangeId),
    Node(NodeId),
}

pub struct Feed {
    coordinator: Unique,
    next: u64,
    by_number: BTreeMap<u64, Subject>,
    numbers: BTreeMap<Subject, u64>,
}

impl Feed {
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

    /// The next piece for a reader, and its cursor once it has that.
    pub fn read(&self, cursor: Option<FeedCursor>) -> (Vec<Subject>, FeedCursor) {
        let start = FeedCursor { coordinator: self.coordinator, news: self.next, backlog: self.next };
        let mut cursor = cursor.filter(|cursor| cursor.coordinator == self.coordinator).unwrap_or(start);

        let mut news = self.by_number.range(cursor.news..);
        let mut piece: Vec<Subject> = news.by_ref().take(PIECE).map(|(_, &subject)| subject).collect();
        cursor.news = news.next().map_or(self.next, |(&number, _)| number);

        let mut backlog = self.by_number.range(..cursor.backlog).rev();
        piece.extend(backlog.by_ref().take(PIECE - piece.len()).map(|(_, &subject)| subject));
        cursor.backlog = backlog.next().map_or(0, |(&number, _)| number + 1);
        (piece, cursor)
    }
}
