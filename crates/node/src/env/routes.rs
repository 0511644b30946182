//! The latest route that this node has heard of for each key.
//!
//! A route's leader is a guess, and a wrong one costs a hop. Its descriptor is a fact: some replica has applied it, so
//! it is committed. Replicas rely on that to learn that a split has committed, or that they have been removed.

use oncekv_placement::rescue::era;
use oncekv_types::{Route, RouteTable};
use std::ops::Deref;

#[derive(Default)]
pub struct Routes {
    table: RouteTable,
    changes: u64,
    latest_era: u64,
    recoveries: u64,
}

impl Routes {
    /// Returns whether it was news.
    pub(super) fn learn(&mut self, route: &Route) -> bool {
        let Some(replaced) = self.table.learn(route) else { return false };
        let new_era = era(route.range.generation);
        let old_era = replaced.iter().map(|old| era(old.range.generation)).min().unwrap_or(self.latest_era);
        self.recoveries += u64::from(new_era > old_era);
        self.latest_era = self.latest_era.max(new_era);
        self.changes += 1;
        true
    }

    /// Rises with each route that shows some keys to have been through another forced recovery.
    pub fn recoveries(&self) -> u64 {
        self.recoveries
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

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_placement::rescue::LEAP;
    use oncekv_types::{Descriptor, Generation, Key, RangeId, Span, Term};

    #[test]
    fn each_forced_range_counts_as_a_recovery_and_its_splits_do_not() {
        let mut routes = Routes::default();
        let learn = |(start, end, generation): (u8, u8, u64)| {
            let span = Span { start: Key::from_raw(&[start]), end: Key::from_raw(&[end]) };
            let range = Descriptor {
                id: RangeId(start.into()),
                span,
                generation: Generation(generation),
                members: Vec::new(),
                recovered_at: None,
            };
            assert!(routes.learn(&Route { range, term: Term(1), leader: None }));
            routes.recoveries()
        };
        let learned = [(1, 5, 3), (5, 9, 3), (1, 5, LEAP + 3), (1, 3, LEAP + 4), (3, 5, LEAP + 4), (5, 9, LEAP + 3)];
        assert_eq!(learned.map(learn), [0, 0, 1, 1, 1, 2]);
    }
}
