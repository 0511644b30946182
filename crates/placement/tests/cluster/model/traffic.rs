//! Clients that write as fast as the busiest disk allows.

use super::*;
use rand::{SeedableRng, seq::SliceRandom};
use std::ops::Range as Keys;

const VALUE_BYTES: f64 = 100_000.0;
/// How much of a range's measured load is the last second's.
const METER_PULL: f64 = 0.3;

pub struct Traffic {
    /// For each key, the part of the traffic that goes to lower keys.
    below: Vec<f64>,
    pub disk_bytes_per_s: u64,
    /// Whether the writes are to new keys.
    pub grows: bool,
    /// What the cluster took in the last second, as a part of what it could with every disk equally busy.
    pub efficiency: f64,
}

impl Traffic {
    /// Zipf 0.99 in a shuffled order. The `capped` hottest keys all get what the last of them would.
    pub fn zipf(disk_bytes_per_s: u64, capped: u64) -> Self {
        let mut weights: Vec<f64> = (1..KEYS).map(|rank| (rank.max(capped) as f64).powf(-0.99)).collect();
        weights.shuffle(&mut StdRng::seed_from_u64(capped));
        let total: f64 = weights.iter().sum();
        let mut below = vec![0.0, 0.0];
        weights.iter().for_each(|weight| below.push(below[below.len() - 1] + weight / total));
        Self { below, disk_bytes_per_s, grows: false, efficiency: 0.0 }
    }

    pub fn uniform(disk_bytes_per_s: u64) -> Self {
        Self::zipf(disk_bytes_per_s, KEYS)
    }

    /// Uniform, but for one folder among the first keys that gets this `share` of all writes.
    pub fn hot_folder(disk_bytes_per_s: u64, share: f64) -> Self {
        const FOLDER: Keys<u64> = 1000..1500;
        let in_folder = |key: u64| (key.clamp(FOLDER.start, FOLDER.end) - FOLDER.start) as f64 / FOLDER.count() as f64;
        let below = (0..=KEYS).map(|key| (1.0 - share) * key as f64 / KEYS as f64 + share * in_folder(key)).collect();
        Self { below, disk_bytes_per_s, grows: false, efficiency: 0.0 }
    }

    fn part(&self, keys: &Keys<u64>) -> f64 {
        self.below[keys.end as usize] - self.below[keys.start as usize]
    }

    pub(super) fn quantile(&self, keys: &Keys<u64>, share: f64) -> u64 {
        let sought = self.below[keys.start as usize] + self.part(keys) * share;
        self.below.partition_point(|&below| below < sought) as u64
    }
}

impl Cluster {
    /// One second's worth.
    pub(super) fn serve_traffic(&mut self) {
        let Some(traffic) = &mut self.traffic else {
            return self.ranges.values_mut().for_each(|range| range.load *= 1.0 - METER_PULL);
        };
        let mut parts = BTreeMap::<NodeId, f64>::new();
        for range in self.ranges.values() {
            range.route.range.voters().for_each(|node| *parts.entry(node).or_default() += traffic.part(&range.keys));
        }
        let busiest = parts.values().copied().fold(0.0, f64::max);
        traffic.efficiency = REPLICAS as f64 / self.nodes.values().filter(|node| node.up).count() as f64 / busiest;
        let mut oversized = Vec::new();
        for (&id, range) in &mut self.ranges {
            let mean = traffic.part(&range.keys) * traffic.disk_bytes_per_s as f64 / busiest;
            // As much noise as counting whole values of uneven sizes gives.
            let written = (mean + self.rng.random_range(-3.0..3.0) * (mean * VALUE_BYTES).sqrt()).max(0.0);
            range.load += (written - range.load) * METER_PULL;
            range.bytes += if traffic.grows { mean as u64 } else { 0 };
            if range.bytes > self.layout.range_max_bytes && range.route.range.is_settled() {
                oversized.push(id);
            }
        }
        oversized.into_iter().for_each(|id| self.split(id, None));
    }
}
