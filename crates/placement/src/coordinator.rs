//! Placement's side of the conversation with each node.
//!
//! Orders for a range are decided when its leader reports, and go out in the answer. So they rest on fresh figures,
//! need no queue, and no call does work in proportion to the whole cluster's ranges, apart from a status.

use crate::{
    Settings,
    atlas::Atlas,
    feed::{self, Subject},
    formats,
    node::{Contact, Slot},
    plan::{Memory, Planner},
    shares::{self, Outlook},
    status,
};
use oncekv_types::{
    ClusterStatus, Formats, Moment, NodeId, NodeInfo, Order, RangeId, Report, Route, RouteTable, Unique, Update,
};
use std::{collections::BTreeSet, time::Duration};

/// How many of the routes that it started with a coordinator takes in at a time.
const SEED_PIECE: usize = 2048;
/// How long the nodes' rate of copying is measured over.
const COPY_RATE_WINDOW: Duration = Duration::from_secs(5);

/// Runs on the leader of the system range. All its state is soft, and each term starts a new one.
pub struct Coordinator {
    id: Unique,
    settings: Settings,
    started: Moment,
    ticked: Moment,
    seeds: Vec<Route>,
    atlas: Atlas,
    outlook: Outlook,
    memory: Memory,
    formats: Formats,
    /// Whether it knows enough to give orders.
    informed: bool,
    /// Bytes that nodes have received to catch up, fading with age.
    recently_copied_bytes: f64,
}

impl Coordinator {
    /// `routes` is what this node knew. It stands in for ranges whose leaders don't report.
    pub fn new(now: Moment, id: Unique, settings: Settings, routes: &RouteTable) -> Self {
        let mut coordinator = Self {
            id,
            settings,
            started: now,
            ticked: now,
            seeds: routes.iter().cloned().collect(),
            atlas: Atlas::new(id),
            outlook: Outlook::default(),
            memory: Memory::default(),
            formats: Formats::default(),
            informed: false,
            recently_copied_bytes: 0.0,
        };
        coordinator.take_seeds(now);
        coordinator
    }

    /// The replicated records. Call it at first, and on each change.
    pub fn set_roster(&mut self, now: Moment, nodes: Vec<NodeInfo>, draining: Vec<NodeId>) {
        let mut listed = BTreeSet::new();
        for info in nodes {
            let slot = self.atlas.nodes.slot(now, info.id());
            listed.insert(slot);
            // A node's own word is at least as fresh as its record.
            if self.atlas.nodes.all[slot].info.is_none() {
                self.atlas.describe(slot, info);
            }
        }
        for slot in 0..self.atlas.nodes.all.len() {
            let node = &mut self.atlas.nodes.all[slot];
            node.draining = draining.contains(&node.id);
            if std::mem::replace(&mut node.listed, listed.contains(&slot)) && !node.listed {
                self.atlas.forget(slot);
            }
        }
    }

    pub fn on_report(&mut self, now: Moment, from: NodeId, report: Report) -> Update {
        let slot = self.atlas.nodes.slot(now, from);
        let (answers, cursor) = (Unique { boot: report.boot, serial: report.serial }, report.cursor);
        let last = self.atlas.nodes.all[slot].contact.filter(|contact| contact.boot == report.boot);
        let overtaken = last.is_some_and(|last| last.serial >= report.serial);
        let has_base = report.base.is_none_or(|(coordinator, serial)| {
            coordinator == self.id && last.is_some_and(|last| last.synced && last.serial >= serial)
        });
        let ration = feed::ration(
            last.map_or(Duration::from_secs(1), |_| now - self.atlas.nodes.all[slot].heard),
            self.atlas.nodes.all.len(),
        );
        let mut orders = Vec::new();
        if !overtaken {
            let changed = report.ranges.iter().map(|range| range.route.range.id).collect();
            self.take(now, slot, report, has_base);
            orders = self.plan(now, slot, changed);
        }
        let accepted = has_base && self.atlas.nodes.all[slot].is_synced();

        let (subjects, cursor) = self.atlas.feed.read(cursor, ration);
        let (routes, nodes, forgotten) = Default::default();
        let hurry = self.memory.is_hurried(now);
        let mut update =
            Update { routes, nodes, forgotten, orders, hurry, answers, accepted, cursor, formats: self.formats };
        for subject in subjects {
            match subject {
                Subject::Range(id) => update.routes.push(self.atlas.ranges[&id].route.clone()),
                Subject::Node(id) => {
                    match self.atlas.nodes.find(id).and_then(|at| self.atlas.nodes.all[at].info.clone()) {
                        Some(info) => update.nodes.push(info),
                        None => update.forgotten.push(id),
                    }
                }
            }
        }
        update
    }

    /// Call it every 100 ms.
    pub fn tick(&mut self, now: Moment) {
        let elapsed = now - std::mem::replace(&mut self.ticked, now);
        self.take_seeds(now);
        self.memory.expire_orders(&mut self.atlas, now);
        self.outlook = shares::refresh(&mut self.atlas, now, elapsed, &self.settings);
        self.formats = formats::of_cluster(&self.atlas.nodes.all);
        self.recently_copied_bytes *= COPY_RATE_WINDOW.div_duration_f64(COPY_RATE_WINDOW + elapsed);
        let heard_all = || self.atlas.nodes.all.iter().all(|node| node.is_synced());
        self.informed |= self.seeds.is_empty() && (now - self.started >= self.settings.patience || heard_all());
    }

    /// `unanswered` are the nodes that were just asked for a report and sent none. They count as down.
    pub fn status(&self, now: Moment, unanswered: &[NodeId]) -> ClusterStatus {
        let copied_bytes_per_s = (self.recently_copied_bytes / COPY_RATE_WINDOW.as_secs_f64()) as u64;
        status::of_atlas(&self.atlas, now, &self.settings, unanswered, copied_bytes_per_s)
    }

    fn take_seeds(&mut self, now: Moment) {
        for route in self.seeds.split_off(self.seeds.len().saturating_sub(SEED_PIECE)) {
            self.atlas.learn(now, &route);
        }
    }

    fn take(&mut self, now: Moment, slot: Slot, report: Report, synced: bool) {
        self.atlas.describe(slot, report.info);
        let node = &mut self.atlas.nodes.all[slot];
        let same_boot = node.contact.is_some_and(|contact| contact.boot == report.boot);
        node.recovered &= same_boot && node.is_up(now, &self.settings);
        if same_boot {
            let copied = report.metrics.catch_up_bytes_total.saturating_sub(node.metrics.catch_up_bytes_total);
            self.recently_copied_bytes += copied as f64;
        }
        node.contact = Some(Contact { boot: report.boot, epoch: report.epoch, serial: report.serial, synced });
        (node.heard, node.metrics) = (now, report.metrics);
        node.recovered |= node.looks_whole();

        let starts_over = report.base.is_none() || !synced;
        let dropped = if starts_over { node.claims.iter().copied().collect() } else { report.dropped };
        for id in dropped {
            self.atlas.edit(now, id, |range| range.claimant = range.claimant.filter(|&claimant| claimant != slot));
        }
        for range in report.ranges {
            self.atlas.take_report(now, slot, range);
        }
        for (id, tally) in report.tallies {
            self.atlas.edit(now, id, |range| {
                if range.claimant == Some(slot) {
                    range.tally = tally;
                }
            });
        }
    }

    fn plan(&mut self, now: Moment, leader: Slot, changed: Vec<RangeId>) -> Vec<Order> {
        if !self.informed || !self.atlas.nodes.all[leader].is_synced() {
            return Vec::new();
        }
        let Self { atlas, settings, outlook, memory, .. } = self;
        Planner { atlas, settings, outlook, memory, now, leader, orders: Vec::new() }.run(changed)
    }
}
