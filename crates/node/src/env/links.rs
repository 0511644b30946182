//! Tells a broken link from a dead node.
//!
//! A ping names the nodes that its sender misses, and the pong those of them that answer the other. So it takes a third
//! node's word that a silent one is well. Nothing but the choice of leaders, of new members and of a way for calls rests on this.

use oncekv_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// A node that dies or returns is seen to do so by all its peers within this long of each other.
const BROKEN_AFTER_TICKS: u64 = 20;
/// A peer's word lapses unless its next pings or pongs repeat it.
const WORD_LASTS_TICKS: u64 = 30;

#[derive(Default)]
pub struct Links {
    /// Whom each peer misses, and the tick at which it said so.
    missed_by: BTreeMap<NodeId, (Vec<NodeId>, u64)>,
    /// The nodes that are silent here, with the first and the last tick at which a peer said that it reaches them.
    reached_by_others: BTreeMap<NodeId, (u64, u64)>,
    /// The peer that last said so, for each of those.
    go_betweens: BTreeMap<NodeId, NodeId>,
    /// The nodes to which packets get lost, as the host has found.
    lossy: BTreeSet<NodeId>,
}

impl Links {
    pub fn note_missed(&mut self, by: NodeId, missed: Vec<NodeId>, tick: u64) {
        match missed.is_empty() {
            true => self.missed_by.remove(&by),
            false => self.missed_by.insert(by, (missed, tick)),
        };
    }

    /// The nodes that it misses, and those that miss it. It may not be pinging the latter.
    pub fn apart_from(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let missed = self.missed_by.get(&node).into_iter().flat_map(|(missed, _)| missed);
        let missing_it = self.missed_by.iter().filter(move |(_, (missed, _))| missed.contains(&node));
        missed.chain(missing_it.map(|(other, _)| other)).copied()
    }

    pub fn note_reached_by_other(&mut self, node: NodeId, other: NodeId, tick: u64) {
        self.go_betweens.insert(node, other);
        self.reached_by_others.entry(node).or_insert((tick, tick)).1 = tick;
    }

    pub fn note_up(&mut self, node: NodeId) {
        self.reached_by_others.remove(&node);
    }

    pub fn set_lossy(&mut self, node: NodeId, is_lossy: bool) {
        _ = if is_lossy { self.lossy.insert(node) } else { self.lossy.remove(&node) };
    }

    pub fn lossy(&self) -> &BTreeSet<NodeId> {
        &self.lossy
    }

    /// Whether the fault is at this node's end: most of its links to the peers that are `up` lose packets, and not just one.
    pub fn are_most_lossy(&self, up: impl Iterator<Item = NodeId>) -> bool {
        self.lossy.len() > 1 && self.lossy.len() > up.filter(|node| !self.lossy.contains(node)).count()
    }

    pub fn on_tick(&mut self, tick: u64) {
        self.missed_by.retain(|_, (_, said_at)| tick - *said_at < WORD_LASTS_TICKS);
        self.reached_by_others.retain(|_, (_, last)| tick - *last < WORD_LASTS_TICKS);
        self.go_betweens.retain(|node, _| self.reached_by_others.contains_key(node));
    }

    /// A peer that reaches the node, if the link to that is broken.
    pub fn go_between(&self, node: NodeId) -> Option<NodeId> {
        self.go_betweens.get(&node).copied().filter(|_| self.broken().any(|it| it == node))
    }

    /// The nodes that this one can't reach, though a peer can.
    pub fn broken(&self) -> impl Iterator<Item = NodeId> {
        let lasting = self.reached_by_others.iter().filter(|(_, (first, last))| last - first >= BROKEN_AFTER_TICKS);
        lasting.map(|(&node, _)| node)
    }
}
