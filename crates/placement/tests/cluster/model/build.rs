//! Makes a model cluster, and changes its nodes.

use super::*;
use oncekv_types::{Generation, Term};
use rand::SeedableRng;

#[derive(Clone)]
pub struct Layout {
    pub nodes: usize,
    pub nodes_per_host: usize,
    pub zones: usize,
    pub capacity_bytes: u64,
    /// The part of each disk that is free, but inside its files.
    pub hole_percent: u64,
    pub ranges: u64,
    /// Ranges start with between half of this and all of it.
    pub range_bytes: u64,
    pub range_max_bytes: u64,
    /// What a node can receive for copies, and what it can send.
    pub copy_bytes_per_s: u64,
    pub send_bytes_per_s: u64,
    /// The chance of a message being lost, of its being repeated, and of its being late.
    pub fault_rate: f64,
    pub keeps_routes: bool,
    pub refuses_splits: bool,
    pub repair_after: Duration,
    pub seed: u64,
}

impl Layout {
    pub fn new(nodes: usize, ranges: u64) -> Self {
        Self {
            nodes,
            nodes_per_host: 1,
            zones: 1,
            capacity_bytes: 64 << 30,
            hole_percent: 0,
            ranges,
            range_bytes: 64 * MIB,
            range_max_bytes: 64 * MIB,
            copy_bytes_per_s: 50 * MIB,
            send_bytes_per_s: 50 * MIB,
            fault_rate: 0.03,
            keeps_routes: false,
            refuses_splits: false,
            repair_after: Duration::from_secs(8),
            seed: 1,
        }
    }

    pub fn build(self) -> Cluster {
        let settings = Settings::new(self.range_max_bytes, u64::MAX, Duration::MAX);
        let mut cluster = Cluster {
            now: Moment::default(),
            nodes: BTreeMap::new(),
            ranges: BTreeMap::new(),
            draining: Vec::new(),
            traffic: None,
            costs: Costs::default(),
            coordinator: Coordinator::new(Moment::default(), Unique::default(), settings, &RouteTable::default()),
            copies: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            serial: RangeId::SYSTEM.0,
            rng: StdRng::seed_from_u64(self.seed),
            layout: self.clone(),
        };
        let ids = cluster.add_nodes(self.nodes);
        cluster.add_range(RangeId::SYSTEM, 0..1, 0, &ids, 0);
        for number in 0..self.ranges {
            let bound = |number| 1 + (KEYS - 1) * number / self.ranges;
            let (id, bytes) = (cluster.fresh(), cluster.rng.random_range(self.range_bytes / 2..=self.range_bytes));
            cluster.add_range(RangeId(id), bound(number)..bound(number + 1), bytes, &ids, number as usize);
        }
        cluster.count();
        cluster.replace_coordinator(&RouteTable::default());
        cluster
    }
}

pub fn span(keys: &std::ops::Range<u64>) -> Span {
    let key = |number: u64| match number {
        0 => Key::default(),
        KEYS => Key::END,
        _ => Key::from_raw(&number.to_be_bytes()),
    };
    Span { start: key(keys.start), end: key(keys.end) }
}

impl Cluster {
    /// The members come from the twelve nodes after `first`, so that a node starts with fewer than 24 peers.
    fn add_range(&mut self, id: RangeId, keys: std::ops::Range<u64>, bytes: u64, ids: &[NodeId], first: usize) {
        let (hosts, zones) = (ids.len().div_ceil(self.layout.nodes_per_host), self.layout.zones);
        let mut nodes = vec![ids[first % ids.len()]];
        while nodes.len() < hosts.min(REPLICAS) {
            let node = ids[(first + self.rng.random_range(1..=12)) % ids.len()];
            let (a, spread) = (&self.nodes[&node].info, nodes.len() < zones);
            if nodes
                .iter()
                .map(|other| &self.nodes[other].info)
                .all(|b| a.host != b.host && (a.zone != b.zone || !spread))
            {
                nodes.push(node);
            }
        }
        let members = nodes.iter().map(|&node| self.member(node, Role::Voter)).collect();
        let range = Descriptor { id, span: span(&keys), generation: Generation(1), members, recovered_at: None };
        self.ranges.insert(id, Range { route: Route { range, term: Term(0), leader: None }, bytes, load: 0.0, keys });
        self.set_leader(id, Some(nodes[0]));
    }

    pub(super) fn member(&mut self, node: NodeId, role: Role) -> Member {
        Member { node, replica: ReplicaId(self.fresh()), role, born: Epoch(1), stand_in: None }
    }

    pub fn add_nodes(&mut self, count: usize) -> Vec<NodeId> {
        let mut ids = Vec::new();
        for number in self.nodes.len()..self.nodes.len() + count {
            let host = number / self.layout.nodes_per_host;
            let (name, zone) = (format!("n{number}"), format!("z{}", host % self.layout.zones));
            let info = NodeInfo { name, host: format!("h{host}"), zone, ..NodeInfo::default() };
            ids.push(info.id());
            let node = Node {
                reporter: Reporter::new(info.clone(), BootId(self.fresh()), Epoch(1)),
                up: true,
                capacity_bytes: self.layout.capacity_bytes,
                recovering: 0,
                routes: RouteTable::default(),
                replicas: 0,
                bytes: 0,
                load: 0.0,
                copies_in: 0,
                learners: 0,
                missing_values: 0,
                overwritten_percent: 0,
                leads_with_ease: None,
                late_ms: 0,
                loop_load: None,
                backlogged_until: Moment::default(),
                written_bytes: 0,
                led: BTreeSet::new(),
                next_report: self.now + STEP * self.rng.random_range(0..10),
                info,
            };
            self.nodes.insert(node.info.id(), node);
        }
        self.publish_roster();
        ids
    }

    pub fn publish_roster(&mut self) {
        let (roster, draining) = (self.nodes.values().map(|node| node.info.clone()).collect(), self.draining.clone());
        self.timed(|coordinator, now| coordinator.set_roster(now, roster, draining));
    }

    pub fn replace_coordinator(&mut self, known: &RouteTable) {
        let (id, settings) = (Unique { boot: BootId(self.fresh()), serial: 0 }, self.settings());
        let new = self.timed(|_, now| Coordinator::new(now, id, settings, known));
        self.coordinator = new;
        self.publish_roster();
    }

    /// Stops the nodes that `picks` accepts. They come back as a new boot if `up` is set again.
    pub fn stop(&mut self, picks: impl Fn(&NodeInfo) -> bool) {
        for node in self.nodes.values_mut().filter(|node| picks(&node.info)) {
            self.serial += 1;
            (node.up, node.reporter) = (false, Reporter::new(node.info.clone(), BootId(self.serial), Epoch(1)));
        }
    }
}
