//! The truth about a model cluster, worked out without placement's help.

use super::*;

impl Cluster {
    pub(super) fn count(&mut self) {
        self.nodes
            .values_mut()
            .for_each(|node| (node.replicas, node.bytes, node.missing_values, node.load) = (0, 0, 0, 0.0));
        for range in self.ranges.values() {
            for id in range.route.range.nodes() {
                let node = self.nodes.get_mut(&id).expect("a member is a node");
                let bytes = if range.route.range.is_stand_in(id) {
                    range.bytes * node.overwritten_percent / 100
                } else {
                    range.bytes
                };
                node.missing_values += (range.bytes - bytes).div_ceil(KEY_BYTES);
                (node.replicas, node.bytes, node.load) =
                    (node.replicas + 1, node.bytes + bytes, node.load + range.load);
            }
        }
    }

    pub fn status(&self) -> ClusterStatus {
        self.coordinator.status(self.now, &[], &|_| None)
    }

    /// As if that node had just failed to answer.
    pub fn status_without(&self, node: NodeId) -> ClusterStatus {
        self.coordinator.status(self.now, &[node], &|_| None)
    }

    /// The furthest that a node which is up and not draining is from the mean of those, as a part of the mean.
    pub fn spread(&self, figure: impl Fn(&Node) -> f64) -> f64 {
        let serving = self.nodes.iter().filter(|(id, node)| node.up && !self.draining.contains(id));
        let figures: Vec<f64> = serving.map(|(_, node)| figure(node)).collect();
        let mean = figures.iter().sum::<f64>() / figures.len() as f64;
        figures.iter().map(|figure| (figure / mean - 1.0).abs()).fold(0.0, f64::max)
    }

    pub fn bytes_spread(&self) -> f64 {
        self.spread(|node| node.bytes as f64 / node.capacity_bytes as f64)
    }

    pub fn leader_spread(&self) -> f64 {
        self.spread(|node| node.led.len() as f64)
    }

    /// Whether every range has three full copies on nodes that are up, in at least so many zones.
    pub fn is_protected(&self, zones: usize) -> bool {
        self.ranges.values().map(|range| &range.route.range).all(|range| {
            let up = || range.full_voters().map(|node| &self.nodes[&node]).filter(|node| node.up);
            up().count() == REPLICAS && up().map(|node| &node.info.zone).collect::<BTreeSet<_>>().len() >= zones
        })
    }

    /// How many other nodes each node shares ranges with: the mean, and the most.
    pub fn peers(&self) -> (usize, usize) {
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for range in self.ranges.values().map(|range| &range.route.range) {
            range.nodes().for_each(|node| peers.entry(node).or_default().extend(range.nodes()));
        }
        let counts = || peers.values().map(|peers| peers.len() - 1);
        (counts().sum::<usize>() / peers.len(), counts().max().unwrap_or(0))
    }

    pub fn summary(&self) -> String {
        format!(
            "{} ranges, bytes within {:.1}%, leaders within {:.1}%, peers {:?}, efficiency {:.2}, {:?}",
            self.ranges.len(),
            self.bytes_spread() * 100.0,
            self.leader_spread() * 100.0,
            self.peers(),
            self.traffic.as_ref().map_or(0.0, |traffic| traffic.efficiency),
            self.costs,
        )
    }
}
