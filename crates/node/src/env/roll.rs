//! Which of its peers a node must hear from after a long absence: see `placement/keepers.rs`.

use super::{Peers, routes::Routes};
use crate::{Settings, records};
use oncekv_placement::keepers::{Keepers, Quarters, are_too_few};
use oncekv_replication::Surroundings;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Epoch, NodeId};
use std::collections::BTreeSet;

/// So many of the nodes that have no replica are pinged at a time, to find those that are gone. The next follow after so long.
const IDLE_WATCHED: usize = 4;
const IDLE_TURN_TICKS: u64 = 300;

pub struct Roll {
    quarters: Quarters,
    /// Nodes that a recovery here went on without. Were they counted, a restart would have the survivors wait for them.
    given_up: BTreeSet<NodeId>,
    /// Nodes that fellow members named in the latest round of questions. They count, even if they are hearsay here.
    introduced: BTreeSet<NodeId>,
    /// By the routes, as of `route_changes_seen`.
    keepers: Keepers,
    route_changes_seen: u64,
    follows_unmarked_forgets: bool,
}

impl Roll {
    pub(super) fn load(view: &View, settings: &Settings) -> Result<Self> {
        let (quarters, given_up) = (records::load_quarters(view)?, records::load_given_up(view)?);
        let (introduced, keepers) = Default::default();
        Ok(Self {
            quarters,
            given_up,
            introduced,
            keepers,
            route_changes_seen: 0,
            follows_unmarked_forgets: settings.follows_unmarked_forgets,
        })
    }

    /// As of the last [`super::Env::update_roll`].
    pub fn keepers(&self) -> &Keepers {
        &self.keepers
    }

    /// Whether it is known to have no replica, and is down.
    pub fn is_gone(&self, node: NodeId, peers: &Peers) -> bool {
        self.keepers.complete && !self.keepers.nodes.contains(&node) && peers.is_pinged_in_vain(node)
    }

    /// Whether it may be no more than a name, or is only a visitor.
    pub fn is_hearsay(&self, node: NodeId, peers: &Peers) -> bool {
        let is_unheard = peers.last_epoch(node) == Epoch::default() && !self.quarters.contains_key(&node);
        peers.is_visitor(node) || (self.follows_unmarked_forgets && is_unheard)
    }

    pub fn set_introduced(&mut self, nodes: BTreeSet<NodeId>) {
        self.introduced = nodes;
    }

    /// The peers that count.
    pub fn nodes(&self, peers: &Peers) -> impl Iterator<Item = NodeId> {
        let is_known = move |node| !self.is_hearsay(node, peers) || self.introduced.contains(&node);
        peers.iter().map(|(node, _)| node).filter(move |&node| !self.given_up.contains(&node) && is_known(node))
    }

    /// The same, with those that were given up, and visitors that may have replicas. One with none may be a joiner with a
    /// wrong address, which nobody could ever forget.
    pub fn all_nodes(&self, peers: &Peers) -> BTreeSet<NodeId> {
        let is_added =
            |&node: &NodeId| self.given_up.contains(&node) || (peers.is_visitor(node) && !peers.is_empty(node));
        self.nodes(peers).chain(peers.iter().map(|(node, _)| node).filter(is_added)).collect()
    }

    /// Whether one that has `answered` would know of any recovery.
    pub fn is_heard(&self, peers: &Peers, answered: impl Fn(NodeId) -> bool) -> bool {
        are_too_few(&Vec::from_iter(self.nodes(peers).filter(|&node| !answered(node))), &self.quarters)
    }

    pub(super) fn set_quarters(&mut self, store: &mut Store, quarters: Quarters) {
        if self.quarters != quarters {
            records::save_quarters(store, &quarters);
            store.request_checkpoint();
            self.quarters = quarters;
        }
    }

    pub(super) fn give_up(&mut self, store: &mut Store, nodes: impl Iterator<Item = NodeId>) {
        self.given_up.extend(nodes);
        records::save_given_up(store, &self.given_up);
    }

    pub(super) fn update(&mut self, store: &mut Store, routes: &Routes, peers: &mut Peers, own: NodeId) {
        if self.given_up.iter().any(|&node| peers.is_up(node)) {
            self.given_up.retain(|&node| !peers.is_up(node));
            records::save_given_up(store, &self.given_up);
            store.request_checkpoint();
        }
        if std::mem::replace(&mut self.route_changes_seen, routes.changes()) != routes.changes() {
            self.keepers = Keepers::of(routes.iter().map(|route| &route.range));
        }
        let is_idle = |node: &NodeId| self.keepers.complete && !self.keepers.nodes.contains(node);
        let idle = Vec::from_iter(peers.iter().map(|(node, _)| node).filter(is_idle));
        // Each node begins after its own id, so that they don't all ping the same ones.
        let first = idle.partition_point(|&node| node < own) + IDLE_WATCHED * (peers.tick() / IDLE_TURN_TICKS) as usize;
        for (&node, place) in idle.iter().cycle().skip(first % idle.len().max(1)).zip(0..idle.len()) {
            if place < IDLE_WATCHED || peers.is_pinged_in_vain(node) {
                peers.watch(node);
            }
        }
    }
}
