//! Works out each node's fair share of bytes and load.
//!
//! A share is one that the rules allow: a host never holds more than one copy of the data, and zones hold as few
//! copies each as they can. Balance that aimed at a plain mean would never come to rest where those rules bind.

use crate::{Settings, atlas::Atlas, node::Node};
use oncekv_types::{Moment, REPLICAS};
use std::{collections::BTreeSet, time::Duration};

/// Each round brings the shares closer to the rules. Where no rule binds, the first is exact.
const ROUNDS: usize = 24;

/// Figures about the whole cluster, of the nodes that have a share.
#[derive(Clone, Copy, Default)]
pub struct Outlook {
    pub nodes: usize,
    pub hosts: usize,
    pub zones: usize,
    pub load: u64,
    /// Whether there is enough load to split and move ranges for.
    pub heavy: bool,
    /// Whether a node is dead, and has yet to be forgotten.
    pub has_dead_node: bool,
    /// The furthest that a node which could take more is below its share. Never above zero.
    pub least_excess_bytes: f64,
    pub least_excess_load: f64,
}

impl Outlook {
    /// Whether some node lacks a replica of each range, so that there is a choice of where to put them.
    pub fn has_choice(&self) -> bool {
        self.nodes > self.hosts.min(REPLICAS)
    }
}

pub fn refresh(atlas: &mut Atlas, now: Moment, elapsed: Duration, settings: &Settings) -> Outlook {
    let (labels, total) = (atlas.label_count(), atlas.nodes.total);
    let has_dead_node = atlas.nodes.all.iter().any(|node| node.listed && node.is_dead(now, settings));
    let mut nodes = Vec::new();
    for node in &mut atlas.nodes.all {
        (node.fair_bytes, node.fair_load) = (0.0, 0.0);
        if node.has_share(now, settings) {
            nodes.push(node);
        }
    }
    let distinct = |label: fn(&Node) -> usize| nodes.iter().map(|node| label(node)).collect::<BTreeSet<_>>().len();
    let mut outlook = Outlook {
        nodes: nodes.len(),
        hosts: distinct(|node| node.host),
        zones: distinct(|node| node.zone),
        load: total.load,
        heavy: total.load >= settings.heavy_load_bytes_per_s,
        has_dead_node,
        ..Outlook::default()
    };
    let capacity = |node: &Node| node.metrics.disk.capacity_bytes.max(1) as f64;
    let by_capacity = copies(&nodes, labels, &outlook, weights(&nodes, capacity, |node| node.holds.bytes));
    let evenly = copies(&nodes, labels, &outlook, weights(&nodes, |_| 1.0, |node| node.holds.load));
    let pull = elapsed.as_secs_f64() / (elapsed + settings.load_window).as_secs_f64().max(f64::MIN_POSITIVE);
    for ((node, bytes), load) in nodes.into_iter().zip(by_capacity).zip(evenly) {
        (node.fair_bytes, node.fair_load) = (bytes * total.bytes as f64, load * total.load as f64);
        node.lasting_excess_load += (node.excess_load() - node.lasting_excess_load) * pull;
        if node.is_fit(now, settings) && !node.metrics.disk.full {
            outlook.least_excess_bytes = outlook.least_excess_bytes.min(node.excess_bytes());
            outlook.least_excess_load = outlook.least_excess_load.min(node.excess_load());
        }
    }
    outlook
}

/// Each node's `size`. But a slow or strained node's share is no more than it `holds`, so that the others share out the rest.
fn weights(nodes: &[&mut Node], size: fn(&Node) -> f64, holds: fn(&Node) -> u64) -> Vec<f64> {
    let is_spared = |node: &Node| node.pace.is_resting() || node.strain.is_spared();
    let others = || nodes.iter().filter(|node| !is_spared(node));
    let held = others().map(|node| holds(node)).sum::<u64>().max(1) as f64;
    let size_per_held = others().map(|node| size(node)).sum::<f64>().max(1.0) / held;
    let weight = |node: &Node| match is_spared(node) {
        true => size(node).min(holds(node).max(1) as f64 * size_per_held),
        false => size(node),
    };
    nodes.iter().map(|node| weight(node)).collect()
}

/// How much of one copy of everything each node should hold: in proportion to `parts`, as far as the rules allow.
fn copies(nodes: &[&mut Node], labels: usize, outlook: &Outlook, mut parts: Vec<f64>) -> Vec<f64> {
    let wanted = outlook.hosts.min(REPLICAS);
    let zone_least = if outlook.zones <= wanted { 1.0 } else { 0.0 };
    let zone_most = (wanted + 1).saturating_sub(outlook.zones).max(1) as f64;
    let clamp = |parts: &mut [f64], label: fn(&Node) -> usize, least: f64, most: f64| {
        let mut sums = vec![0.0; labels];
        nodes.iter().zip(&*parts).for_each(|(node, part)| sums[label(node)] += part);
        for (node, part) in nodes.iter().zip(parts) {
            let sum = sums[label(node)];
            *part *= sum.clamp(least, most) / sum;
        }
    };
    for _ in 0..ROUNDS {
        clamp(&mut parts, |_| 0, wanted as f64, wanted as f64);
        clamp(&mut parts, |node| node.host, 0.0, 1.0);
        clamp(&mut parts, |node| node.zone, zone_least, zone_most);
    }
    parts
}
