//! What a node keeps of its routes across a restart, so that ranges which `recover` has given up stay so.
//!
//! See `recovery/rejoin.rs` for their use.

use super::{Peers, routes::Routes};
use crate::records;
use oncekv_placement::{keepers::Keepers, rescue::era};
use oncekv_replication::Surroundings;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Descriptor, Key, NodeId};
use std::collections::{BTreeMap, BTreeSet};

pub struct LastingRoutes {
    /// For each key that has been through a recovery, the first descriptor of each era that this node heard of.
    recovered: Vec<Descriptor>,
    /// The checkpoint that has them all.
    checkpoint: u64,
    /// See [`Keepers::last_known`]. `None` if the routes have never been complete.
    keepers: Option<BTreeMap<NodeId, usize>>,
    /// By the routes, as of `route_changes_seen`.
    present: Keepers,
    /// Keepers that a recovery here went on without. Were they counted, a restart would have the survivors wait for them.
    given_up: BTreeSet<NodeId>,
    route_changes_seen: u64,
}

impl LastingRoutes {
    pub(super) fn load(view: &View) -> Result<Self> {
        let (recovered, keepers) = (records::load_recovered(view)?, records::load_keepers(view)?);
        Ok(Self {
            recovered,
            checkpoint: 0,
            keepers,
            present: Keepers::of([]),
            given_up: records::load_given_up(view)?,
            route_changes_seen: 0,
        })
    }

    /// Call it with each route that is news.
    pub(super) fn learn(&mut self, store: &mut Store, range: &Descriptor) {
        if era(range.generation) > 0 && !self.covers(range) {
            records::save_recovered(store, range);
            self.recovered.push(range.clone());
            self.checkpoint = store.request_checkpoint();
        }
    }

    fn covers(&self, range: &Descriptor) -> bool {
        let mut key = &range.span.start;
        while *key < range.span.end {
            match self.recovered_since(key, era(range.generation) - 1) {
                Some(known) => key = &known.span.end,
                None => return false,
            }
        }
        true
    }

    /// A descriptor which shows that the key's range of that era has been given up.
    pub fn recovered_since(&self, key: &Key, old_era: u64) -> Option<&Descriptor> {
        self.recovered.iter().find(|range| era(range.generation) > old_era && range.span.contains(key))
    }

    /// Once it is durable, so are the recoveries that this node has heard of.
    pub fn checkpoint(&self) -> u64 {
        self.checkpoint
    }

    pub(super) fn give_up(&mut self, store: &mut Store, nodes: impl Iterator<Item = NodeId>) {
        self.given_up.extend(nodes);
        records::save_given_up(store, &self.given_up);
    }

    pub(super) fn forget(&mut self, store: &mut Store, node: NodeId) {
        let Some(keepers) = &mut self.keepers else { return };
        keepers.remove(&node);
        records::save_keepers(store, keepers);
        store.request_checkpoint();
    }

    pub(super) fn save_keepers(&mut self, store: &mut Store, routes: &Routes, peers: &mut Peers) {
        if self.given_up.iter().any(|&node| peers.is_up(node)) {
            self.given_up.retain(|&node| !peers.is_up(node));
            records::save_given_up(store, &self.given_up);
            store.request_checkpoint();
        }
        if std::mem::replace(&mut self.route_changes_seen, routes.changes()) != routes.changes() {
            self.present = Keepers::of(routes.iter().map(|route| &route.range));
        }
        if !self.present.complete {
            return;
        }
        let (present, mut keepers) = (&self.present, self.keepers.clone().unwrap_or_default());
        keepers.retain(|&node, _| present.nodes.contains(&node) || (peers.knows(node) && !peers.is_up(node)));
        for &node in keepers.keys().filter(|node| !present.nodes.contains(node)) {
            peers.watch(node);
        }
        for &node in &present.nodes {
            // One that has never answered may be the node that this one has joined to replace.
            let known = keepers.entry(node).or_insert((present.nodes.len() - 1).div_ceil(4));
            if peers.is_up(node) {
                *known = present.least_told();
            }
        }
        if self.keepers.as_ref() != Some(&keepers) {
            records::save_keepers(store, &keepers);
            store.request_checkpoint();
            self.keepers = Some(keepers);
        }
    }

    /// Where the routes have gaps, as after a start, it has to go by what was saved, or else counts all nodes.
    pub(super) fn keepers(&self, routes: &Routes, peers: &Peers) -> Keepers {
        let mut keepers = Keepers::of(routes.iter().map(|route| &route.range));
        match &self.keepers {
            Some(saved) => keepers.last_known.clone_from(saved),
            None if !keepers.complete => keepers.nodes.extend(peers.iter().map(|(node, _)| node)),
            None => {}
        }
        if !keepers.complete {
            keepers.nodes.extend(keepers.last_known.keys());
        }
        keepers.nodes.retain(|node| !self.given_up.contains(node));
        keepers.last_known.retain(|node, _| !self.given_up.contains(node));
        keepers
    }
}
