//! Which range holds a key, and who leads it. Routes are hints: a stale one costs a hop, never an answer.

use crate::{Descriptor, Generation, Key, NodeId, Span, Term};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Bound};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Route {
    #[n(0)]
    pub range: Descriptor,
    /// The latest term known, and its leader if that is known too.
    #[n(1)]
    pub term: Term,
    #[n(2)]
    pub leader: Option<NodeId>,
}

impl Route {
    fn recency(&self) -> (Generation, Term, bool) {
        (self.range.generation, self.term, self.leader.is_some())
    }
}

/// The latest known route for each key. Routes never overlap, but may leave gaps.
#[derive(Clone, Debug, Default)]
pub struct RouteTable {
    by_start: BTreeMap<Key, Route>,
}

impl RouteTable {
    pub fn find(&self, key: &Key) -> Option<&Route> {
        self.at_or_before(key).filter(|route| route.range.span.contains(key))
    }

    /// The route that holds `key`, or else the one before the gap that it is in.
    pub fn at_or_before(&self, key: &Key) -> Option<&Route> {
        self.by_start.range(..=key).next_back().map(|(_, route)| route)
    }

    /// The last route that starts below `key`.
    pub fn before(&self, key: &Key) -> Option<&Route> {
        self.by_start.range(..key).next_back().map(|(_, route)| route)
    }

    /// In key order.
    pub fn overlapping<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a Route> {
        let later = self.by_start.range((Bound::Excluded(&span.start), Bound::Unbounded)).map(|(_, route)| route);
        self.find(&span.start).into_iter().chain(later.take_while(|route| route.range.span.start < span.end))
    }

    /// In key order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Route> {
        self.by_start.values()
    }

    /// Takes the route if it is later than all that it overlaps, and returns those. `None` if it was no news.
    pub fn learn(&mut self, route: &Route) -> Option<Vec<Route>> {
        if self.overlapping(&route.range.span).any(|known| known.recency() >= route.recency()) {
            return None;
        }
        let replaced: Vec<Route> = self.overlapping(&route.range.span).cloned().collect();
        for old in &replaced {
            self.by_start.remove(&old.range.span.start);
        }
        self.by_start.insert(route.range.span.start.clone(), route.clone());
        Some(replaced)
    }
}
