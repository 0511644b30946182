//! The latest route that this node has heard of for each key.
//!
//! A route's leader is a guess, and a wrong one costs a hop. Its descriptor is a fact: some replica has applied it, so
//! it is committed. Replicas rely on that to learn that a split has committed, or that they have been removed.

use oncekv_types::{Route, RouteTable};
use std::ops::Deref;

#[derive(Default)]
pub struct Routes {
    table: RouteTable,
    changes: u64,
}

impl Routes {
    /// Returns whether it was news.
    pub(super) fn learn(&mut self, route: &Route) -> bool {
        let is_news = self.table.learn(route).is_some();
        self.changes += u64::from(is_news);
        is_news
    }

    /// Rises with each change.
    pub fn changes(&self) -> u64 {
        self.changes
    }
}

impl Deref for Routes {
    type Target = RouteTable;

    fn deref(&self) -> &RouteTable {
        &self.table
    }
}
