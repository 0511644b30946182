//! The coordinator's picture of the cluster.
//!
//! Invariant: every sum on a node is the sum of the ranges' footprints. All changes to a range go through
//! [`Atlas::edit`], which keeps that true at a cost that doesn't depend on the size of the cluster.

use crate::{
    feed::{Feed, Subject},
    node::{Node, Slot, Sum},
    range::{Footprint, Range, load_of},
};
use oncekv_types::{Moment, NodeId, NodeInfo, RangeId, RangeReport, Route, RouteTable, Unique};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Nodes {
    pub all: Vec<Node>,
    slots: BTreeMap<NodeId, Slot>,
}

impl Nodes {
    pub fn find(&self, id: NodeId) -> Option<Slot> {
        self.slots.get(&id).copied()
    }

    pub fn slot(&mut self, now: Moment, id: NodeId) -> Slot {
        *self.slots.entry(id).or_insert_with(|| {
            self.all.push(Node { id, heard: now, ..Node::default() });
            self.all.len() - 1
        })
    }

    fn count(&mut self, footprint: &Footprint, apply: fn(&mut Sum, Sum)) {
        let size = footprint.size;
        footprint.homes.iter().for_each(|&slot| apply(&mut self.all[slot].holds, size));
        footprint.leader.inspect(|&slot| apply(&mut self.all[slot].leads, size));
        footprint.sender.inspect(|&slot| apply(&mut self.all[slot].sending, size));
        footprint.receiver.inspect(|&slot| apply(&mut self.all[slot].receiving, size));
        footprint.shedder.inspect(|&slot| apply(&mut self.all[slot].shedding, size));
    }

    fn relink(&mut self, old: &[Slot], new: &[Slot]) {
        for (a, b) in pairs(new) {
            *self.all[a].peers.entry(b).or_default() += 1;
        }
        for (a, b) in pairs(old) {
            let shared = self.all[a].peers.get_mut(&b).expect("every pair of homes was linked");
            *shared -= 1;
            if *shared == 0 {
                self.all[a].peers.remove(&b);
            }
        }
    }
}

fn pairs(slots: &[Slot]) -> impl Iterator<Item = (Slot, Slot)> {
    slots.iter().flat_map(move |&a| slots.iter().filter(move |&&b| a != b).map(move |&b| (a, b)))
}

pub struct Atlas {
    pub nodes: Nodes,
    pub ranges: BTreeMap<RangeId, Box<Range>>,
    pub routes: RouteTable,
    pub feed: Feed,
    /// One copy of every range.
    pub total: Sum,
    /// Ranges that no leader has reported yet.
    pub unmeasured: u64,
    /// When a range last split. The two halves are reported apart, so there is a gap for a moment.
    pub last_split: Option<Moment>,
    labels: BTreeMap<String, usize>,
}

impl Atlas {
    pub fn new(coordinator: Unique) -> Self {
        Self {
            nodes: Nodes::default(),
            ranges: BTreeMap::new(),
            routes: RouteTable::default(),
            feed: Feed::new(coordinator),
            total: Sum::default(),
            unmeasured: 0,
            last_split: None,
            labels: BTreeMap::new(),
        }
    }

    /// Hosts and zones are numbered below this.
    pub fn label_count(&self) -> usize {
        self.labels.len() + 1
    }

    pub fn describe(&mut self, slot: Slot, info: NodeInfo) {
        let node = &mut self.nodes.all[slot];
        if node.info.as_ref() == Some(&info) {
            return;
        }
        let mut number = |label: &String| {
            let next = self.labels.len() + 1;
            *self.labels.entry(label.clone()).or_insert(next)
        };
        (node.host, node.zone) = (number(&info.host), number(&info.zone));
        node.info = Some(info);
        self.feed.publish(Subject::Node(node.id));
    }

    pub fn forget(&mut self, slot: Slot) {
        let node = &mut self.nodes.all[slot];
        node.info = None;
        self.feed.publish(Subject::Node(node.id));
    }

    /// Does nothing if the range is gone.
    pub fn edit(&mut self, now: Moment, id: RangeId, change: impl FnOnce(&mut Range)) {
        let Some(range) = self.ranges.get_mut(&id) else { return };
        let claimant = range.claimant;
        change(range);
        if claimant != range.claimant {
            range.unclaimed = Some(now);
            claimant.map(|slot| self.nodes.all[slot].claims.remove(&id));
            range.claimant.map(|slot| self.nodes.all[slot].claims.insert(id));
        }
        let new = range.trace(|node| self.nodes.slot(now, node));
        let old = std::mem::replace(&mut range.footprint, new);
        let new = &range.footprint;
        self.nodes.count(new, Sum::add);
        self.nodes.count(&old, Sum::subtract);
        if old.homes != new.homes {
            self.nodes.relink(&old.homes, &new.homes);
        }
        self.total.add(new.size);
        self.total.subtract(old.size);
        self.unmeasured -= u64::from(new.measured && !old.measured);
    }

    /// Takes the route if it is later than what we have. No leader vouches for it yet.
    pub fn learn(&mut self, now: Moment, route: &Route) {
        let Some(replaced) = self.routes.learn(route) else { return };
        let (id, span) = (route.range.id, &route.range.span);
        if replaced.iter().any(|old| !span.covers(&old.range.span)) {
            self.last_split = Some(now);
        }
        if !self.ranges.contains_key(&id) {
            let mut range = Range::new(now, route.clone());
            let relative = replaced.first().or_else(|| self.routes.before(&span.start));
            if let Some(relative) = relative.and_then(|route| self.ranges.get(&route.range.id)) {
                range.lineage = relative.lineage;
            }
            self.ranges.insert(id, Box::new(range));
            self.unmeasured += 1;
        }
        for old in replaced.iter().filter(|old| old.range.id != id) {
            self.remove(old.range.id);
        }
        self.edit(now, id, |range| {
            range.claimant = None;
            range.follow(now, route.clone());
        });
        self.feed.publish(Subject::Range(id));
    }

    /// Takes a leader's figures, unless we know of a later leader or descriptor.
    pub fn take_report(&mut self, now: Moment, from: Slot, report: RangeReport) {
        let id = report.route.range.id;
        let is_current = |atlas: &Self| atlas.ranges.get(&id).is_some_and(|range| range.route == report.route);
        if !is_current(self) {
            self.learn(now, &report.route);
        }
        if is_current(self) && report.route.leader == Some(self.nodes.all[from].id) {
            self.edit(now, id, |range| {
                (range.claimant, range.measured) = (Some(from), true);
                (range.tally, range.load) = (report.tally, load_of(&report));
                (range.lagging, range.splittable, range.merging) = (report.lagging, report.splittable, report.merging);
            });
        }
    }

    fn remove(&mut self, id: RangeId) {
        let Some(range) = self.ranges.remove(&id) else { return };
        range.claimant.map(|slot| self.nodes.all[slot].claims.remove(&id));
        self.nodes.count(&range.footprint, Sum::subtract);
        self.nodes.relink(&range.footprint.homes, &[]);
        self.total.subtract(range.footprint.size);
        self.unmeasured -= u64::from(!range.measured);
        self.feed.withdraw(Subject::Range(id));
    }
}
