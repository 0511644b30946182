//! A cluster that obeys placement, over a network that delays, repeats and loses messages.
//!
//! Reporters and the coordinator are the real ones. Ranges are only sizes and rates: a copy takes time, a dead leader
//! is replaced, and every order is checked against the rules that must never be broken.

mod build;
mod loops;
mod measure;
mod orders;
mod traffic;

pub use build::Layout;
pub use traffic::Traffic;

use oncekv_placement::{Coordinator, Reporter, Settings};
use oncekv_service::Order;
use oncekv_service::*;
use oncekv_types::*;
use rand::{RngExt, rngs::StdRng};
use rustix::time::{ClockId, clock_gettime};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub const STEP: Duration = Duration::from_millis(100);
pub const MIB: u64 = 1 << 20;
/// Keys are the numbers below this.
const KEYS: u64 = 1 << 22;
const KEY_BYTES: u64 = 1000;

pub struct Node {
    pub info: NodeInfo,
    pub up: bool,
    pub capacity_bytes: u64,
    /// Replicas that it says may not vote yet.
    pub recovering: u64,
    /// Its own copy of the table, if the layout asks for those.
    pub routes: RouteTable,
    /// Counted once a second.
    pub replicas: u64,
    pub bytes: u64,
    pub load: f64,
    copies_in: u64,
    learners: u64,
    missing_values: u64,
    /// The part of its stand-ins' values that it has, since clients have overwritten them.
    pub overwritten_percent: u64,
    /// Its pings take a millisecond more for each range that it leads beyond this many. `None` if it times none.
    pub leads_with_ease: Option<usize>,
    /// They take this much more in any case.
    pub late_ms: u64,
    /// The load that fills its loop. `None` if that costs nothing.
    pub loop_load: Option<f64>,
    backlogged_until: Moment,
    written_bytes: u64,
    reporter: Reporter,
    led: BTreeSet<RangeId>,
    next_report: Moment,
}

pub struct Range {
    pub route: Route,
    pub bytes: u64,
    pub load: f64,
    keys: std::ops::Range<u64>,
}

/// What the cluster has been made to do, and what that cost the coordinator.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    pub stand_ins: u64,
    pub moves: u64,
    pub moved_bytes: u64,
    pub hand_overs: u64,
    pub refused_hand_overs: u64,
    pub written_bytes: u64,
    pub splits: u64,
    pub merges: u64,
    pub ranges_reported: u64,
    pub busy: Duration,
    pub longest_call: Duration,
}

enum Message {
    Report(NodeId, Box<Report>),
    Update(NodeId, Box<Update>),
}

pub struct Cluster {
    pub now: Moment,
    pub layout: Layout,
    pub nodes: BTreeMap<NodeId, Node>,
    pub ranges: BTreeMap<RangeId, Range>,
    pub draining: Vec<NodeId>,
    pub traffic: Option<Traffic>,
    pub costs: Costs,
    pub coordinator: Coordinator,
    /// Where each range is being copied to, and the bytes still to send.
    copies: BTreeMap<RangeId, (NodeId, u64)>,
    in_flight: BTreeMap<(Moment, u64), Message>,
    serial: u64,
    rng: StdRng,
}

impl Cluster {
    pub fn run(&mut self, seconds: u64) {
        (0..seconds * 10).for_each(|_| self.step());
    }

    /// Returns the seconds that it took.
    #[track_caller]
    pub fn run_until(&mut self, most_seconds: u64, done: impl Fn(&Self) -> bool) -> u64 {
        for seconds in 1..=most_seconds {
            self.run(1);
            if done(self) {
                return seconds;
            }
        }
        panic!("not done after {most_seconds} s: {}", self.summary());
    }

    /// Runs until nothing has been ordered for ten seconds. Returns the seconds before those.
    #[track_caller]
    pub fn settle(&mut self, most_seconds: u64) -> u64 {
        let work = |costs: Costs| costs.stand_ins + costs.moves + costs.hand_overs + costs.splits + costs.merges;
        let mut last_busy = 0;
        for seconds in 1..=most_seconds + 10 {
            let before = work(self.costs);
            self.run(1);
            if work(self.costs) != before || !self.copies.is_empty() {
                last_busy = seconds;
            } else if seconds == last_busy + 10 {
                return last_busy;
            }
        }
        panic!("not settled after {most_seconds} s: {}", self.summary());
    }

    pub fn settings(&self) -> Settings {
        Settings::new(self.layout.range_max_bytes, u64::MAX, self.layout.repair_after)
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        self.advance_copies();
        if self.now.0.subsec_millis() == 0 {
            self.restore();
            self.elect();
            self.serve_traffic();
            self.count();
            for node in self.nodes.values_mut() {
                node.written_bytes += node.load as u64;
                self.costs.written_bytes += node.load as u64;
            }
        }
        let due = self.nodes.iter().filter(|(_, node)| node.up && node.next_report <= self.now);
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            let report = self.report(id);
            self.costs.ranges_reported += (report.ranges.len() + report.tallies.len()) as u64;
            self.send(|| Message::Report(id, Box::new(report.clone())));
        }
        while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= self.now) {
            match entry.remove() {
                Message::Report(from, report) => {
                    let update = self.timed(|coordinator, now| coordinator.on_report(now, from, *report));
                    self.send(|| Message::Update(from, Box::new(update.clone())));
                }
                Message::Update(to, update) => self.deliver(to, *update),
            }
        }
        self.timed(Coordinator::tick);
    }

    fn timed<T>(&mut self, call: impl FnOnce(&mut Coordinator, Moment) -> T) -> T {
        // Unlike the time of day, this doesn't grow with whatever else the machine is doing.
        let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
        let started = cpu_time();
        let result = call(&mut self.coordinator, self.now);
        let taken = cpu_time() - started;
        self.costs.busy += taken;
        self.costs.longest_call = self.costs.longest_call.max(taken);
        result
    }

    fn send(&mut self, message: impl Fn() -> Message) {
        let faults = self.layout.fault_rate;
        for sent in [!self.rng.random_bool(faults), self.rng.random_bool(faults)] {
            let late = self.rng.random_bool(faults);
            let delay = STEP * if late { self.rng.random_range(1..25) } else { 0 };
            if sent {
                let serial = self.fresh();
                self.in_flight.insert((self.now + delay, serial), message());
            }
        }
    }

    fn report(&mut self, id: NodeId) -> Report {
        for range in self.nodes[&id].led.clone() {
            let Range { route, bytes, load, keys } = &self.ranges[&range];
            let lags = |member: &&Member| !member.role.votes() || !self.nodes[&member.node].up;
            let report = RangeReport {
                route: route.clone(),
                tally: Tally { keys: bytes / KEY_BYTES, bytes: *bytes, stored_bytes: *bytes, internal_keys: 0 },
                write_bytes_per_s: *load as u64,
                writes_per_s: 0,
                reads_per_s: 0,
                lagging: route.range.members.iter().filter(lags).map(|member| member.node).collect(),
                splittable: keys.end - keys.start > 1,
                merging: false,
            };
            self.node(id).reporter.set_range(report);
        }
        let sending = self.copies.iter().filter(|(range, _)| self.nodes[&id].led.contains(range));
        let copied_bytes = sending.map(|(range, (_, left))| self.ranges[range].bytes.saturating_sub(*left)).sum();
        let (now, hole_percent) = (self.now, self.layout.hole_percent);
        let (round_trip_us, backlogged) = (self.round_trip_us(id), self.is_backlogged(id));
        let node = self.node(id);
        node.reporter.set_backlog(Backlog { missed_bytes: 0, copied_bytes });
        node.next_report = now + Duration::from_secs(1);
        let disk = DiskMetrics {
            capacity_bytes: node.capacity_bytes,
            missing_values: node.missing_values,
            used_bytes: node.bytes + node.capacity_bytes / 100 * hole_percent,
            available_bytes: node.capacity_bytes.saturating_sub(node.bytes),
            full: node.bytes > node.capacity_bytes / 20 * 19,
            written_bytes_total: node.written_bytes,
            saved_bytes_total: node.written_bytes,
            ..DiskMetrics::default()
        };
        node.reporter.report(NodeMetrics {
            delays: round_trip_us.map(|round_trip_us| Delays { round_trip_us, sync_us: 0, least_sync_us: 0 }),
            ready: true,
            backlogged,
            replicas: node.replicas,
            replicas_recovering: node.recovering + node.learners,
            leaders: node.led.len() as u64,
            disk,
            formats: Formats::at(Format::NEWEST),
            ..NodeMetrics::default()
        })
    }

    fn deliver(&mut self, to: NodeId, update: Update) {
        let keeps_routes = self.layout.keeps_routes;
        let node = self.node(to);
        if node.up {
            node.reporter.on_update(&update);
            update.routes.iter().filter(|_| keeps_routes).for_each(|route| drop(node.routes.learn(route)));
            update.orders.into_iter().for_each(|order| self.obey(to, order));
        }
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("a node of this cluster")
    }

    fn fresh(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}
