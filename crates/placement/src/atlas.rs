//! The coordinator's picture of the cluster.
//!
//! Invariant: every sum on a node is the sum of the ranges' footprints. All changes to a range go through
//! [`Atlas::edit`] or [`Nodes::resize`], which keep that true at a cost that doesn't depend on the size of the cluster.

use crate::{
    bulletin::{Bulletin, Subject},
    node::{Node, Slot, Sum},
    range::{Footprint, Range, load_of},
};
use oncekv_service::RangeReport;
use oncekv_types::{Descriptor, Key, Moment, NodeId, NodeInfo, RangeId, Route, RouteTable, Span, Tally, Term, Unique};
use rustc_hash::FxHashMap;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// How long the other half of a split may go unreported before its keys count as unavailable.
const SPLIT_GRACE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Nodes {
    pub all: Vec<Node>,
    slots: FxHashMap<NodeId, Slot>,
    /// One copy of every range.
    pub total: Sum,
    /// The bytes of all the replicas that ranges are short of.
    pub lacking_bytes: u64,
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

    /// Replaces `old` with `new` in every sum that the footprint counts towards.
    fn recount(&mut self, footprint: &Footprint, old: Sum, new: Sum) {
        footprint.homes.iter().for_each(|&slot| self.all[slot].holds.replace(old, new));
        footprint.leader.inspect(|&slot| self.all[slot].leads.replace(old, new));
        footprint.sender.inspect(|&slot| self.all[slot].sending.replace(old, new));
        footprint.receivers.iter().for_each(|&slot| self.all[slot].receiving.replace(old, new));
        footprint.waiters.iter().for_each(|&slot| self.all[slot].waiting.replace(old, new));
        footprint.learner.inspect(|&slot| self.all[slot].learning.replace(old, new));
        footprint.shedder.inspect(|&slot| self.all[slot].shedding.replace(old, new));
        for &slot in &footprint.laggards {
            self.all[slot].behind.replace(old, new);
        }
        self.total.replace(old, new);
        let recount = |sum: &mut u64| *sum = *sum + new.bytes * footprint.lacks - old.bytes * footprint.lacks;
        recount(&mut self.lacking_bytes);
        if let Some(slot) = footprint.leader {
            recount(&mut self.all[slot].owed_bytes);
        }
    }

    /// For new figures alone, which is all that most reports have to tell of most ranges.
    fn resize(&mut self, range: &mut Range, tally: Tally, load: u64) {
        (range.tally, range.load) = (tally, load);
        let new = range.size();
        let old = std::mem::replace(&mut range.footprint.size, new);
        self.recount(&range.footprint, old, new);
    }

    fn recount_peers(&mut self, old: &[Slot], new: &[Slot]) {
        for (a, b) in pairs(new) {
            *self.all[a].peers.entry(b).or_default() += 1;
        }
        for (a, b) in pairs(old) {
            let shared = self.all[a].peers.get_mut(&b).expect("every pair of homes was counted");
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
    /// Never iterated over, as its order is arbitrary.
    pub ranges: FxHashMap<RangeId, Box<Range>>,
    pub routes: RouteTable,
    pub bulletin: Bulletin,
    /// Ranges that no leader has reported yet.
    pub unmeasured: u64,
    /// The spans of ranges that have split lately, oldest first. The halves are reported apart, so there is a gap for
    /// a moment.
    splits: VecDeque<(Moment, Span)>,
    labels: BTreeMap<String, usize>,
}

impl Atlas {
    pub fn new(coordinator: Unique) -> Self {
        Self {
            nodes: Nodes::default(),
            ranges: FxHashMap::default(),
            routes: RouteTable::default(),
            bulletin: Bulletin::new(coordinator),
            unmeasured: 0,
            splits: VecDeque::new(),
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
        self.bulletin.publish(Subject::Node(node.id));
    }

    pub fn forget(&mut self, slot: Slot) {
        let node = &mut self.nodes.all[slot];
        node.info = None;
        self.bulletin.publish(Subject::Node(node.id));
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
        self.nodes.recount(new, Sum::default(), new.size);
        self.nodes.recount(&old, old.size, Sum::default());
        if old.homes != new.homes {
            self.nodes.recount_peers(&old.homes, &new.homes);
        }
        self.unmeasured -= u64::from(new.measured && !old.measured);
    }

    /// Whether all these keys had a route until a moment ago, when their range split.
    pub fn has_just_split(&self, now: Moment, gap: &Span) -> bool {
        let recent = || self.splits.iter().filter(|(at, _)| now - *at < SPLIT_GRACE).map(|(_, span)| span);
        let next = |key: &&Key| recent().find(|span| span.contains(key)).map(|span| &span.end);
        std::iter::successors(Some(&gap.start), next).any(|reached| *reached >= gap.end)
    }

    /// Takes the route if it is later than what we have. No leader vouches for it yet.
    pub fn learn(&mut self, now: Moment, route: &Route) {
        let Some(replaced) = self.routes.learn(route) else { return };
        let (id, span) = (route.range.id, &route.range.span);
        while self.splits.pop_front_if(|(at, _)| now - *at >= SPLIT_GRACE).is_some() {}
        let split = replaced.iter().filter(|old| !span.covers(&old.range.span));
        self.splits.extend(split.map(|old| (now, old.range.span.clone())));
        if !self.ranges.contains_key(&id) {
            let mut range = Range::new(now, route.clone());
            let relative = replaced.first().or_else(|| self.routes.before(&span.start));
            if let Some(relative) = relative.and_then(|route| self.ranges.get(&route.range.id)) {
                range.inherit(now, relative);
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
        self.bulletin.publish(Subject::Range(id));
    }

    /// Takes a leader's figures, unless we know of a later leader or descriptor.
    pub fn take_report(&mut self, now: Moment, from: Slot, report: RangeReport) {
        let id = report.route.range.id;
        if let Some(range) = self.ranges.get_mut(&id)
            && (range.claimant, &range.route, &range.lagging) == (Some(from), &report.route, &report.lagging)
        {
            (range.splittable, range.merging) = (report.splittable, report.merging);
            return self.nodes.resize(range, report.tally, load_of(&report));
        }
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

    /// Takes a member's word for a range that has no leader, if nothing else is known of its keys. So the half of a
    /// split that never gets a leader still counts on its members' nodes.
    pub fn take_unled(&mut self, now: Moment, range: Descriptor) {
        let id = range.id;
        if self.routes.find(&range.span.start).is_none() && !self.ranges.contains_key(&id) {
            let is_electing = self.has_just_split(now, &range.span);
            self.learn(now, &Route { range, term: Term(0), leader: None });
            self.edit(now, id, |range| range.unclaimed = is_electing.then_some(now));
        }
    }

    pub fn take_tally(&mut self, from: Slot, id: RangeId, tally: Tally, load: u64) {
        if let Some(range) = self.ranges.get_mut(&id).filter(|range| range.claimant == Some(from)) {
            self.nodes.resize(range, tally, load);
        }
    }

    fn remove(&mut self, id: RangeId) {
        let Some(range) = self.ranges.remove(&id) else { return };
        range.claimant.map(|slot| self.nodes.all[slot].claims.remove(&id));
        self.nodes.recount(&range.footprint, range.footprint.size, Sum::default());
        self.nodes.recount_peers(&range.footprint.homes, &[]);
        self.unmeasured -= u64::from(!range.measured);
        self.bulletin.withdraw(Subject::Range(id));
    }
}
