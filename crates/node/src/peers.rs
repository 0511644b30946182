//! The other nodes: where they are, and whether they answer.
//!
//! A peer is up while it answers pings, which proves the link in both directions. Only peers that share a range or
//! a request with this node are pinged. Time is counted in ticks, so a node that was paused doesn't blame its peers.

use crate::{Effect, core::Core, replica::Shelved};
use oncekv_replication::Surroundings;
use oncekv_storage::Shelf;
use oncekv_types::{BootId, Epoch, NodeId, NodeInfo, Unique};
use oncekv_wire::{Message, Vitals};
use std::collections::BTreeMap;

const PING_TICKS: u64 = 3;
const DOWN_AFTER_TICKS: u64 = 16;
/// How long a peer is still pinged after it was last needed.
const WATCH_TICKS: u64 = 100;

#[derive(Default)]
pub struct Peer {
    pub info: NodeInfo,
    /// As last heard. The epoch outlives this node's restarts.
    pub vitals: Vitals,
    up: bool,
    watched_until: u64,
    ping_at: u64,
    /// The tick of the last ping that it answered, or at which it was last in doubt.
    answered: u64,
    /// Pongs to earlier pings than this are stale.
    least_serial: u64,
}

pub struct Peers {
    me: NodeId,
    pub own: Vitals,
    pub tick: u64,
    /// Rises while entries wait for the disk.
    pressure: u8,
    pub all: BTreeMap<NodeId, Peer>,
}

impl Surroundings for Peers {
    fn tick(&self) -> u64 {
        self.tick
    }

    fn boot(&self) -> BootId {
        self.own.boot
    }

    fn epoch(&self) -> Epoch {
        self.own.epoch
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.vitals(node).is_some()
    }

    fn is_able(&self, node: NodeId) -> bool {
        self.vitals(node).is_some_and(|vitals| !vitals.stalled)
    }
}

impl Peers {
    pub fn new(me: NodeId, own: Vitals) -> Self {
        Self { me, own, tick: 1, pressure: 0, all: BTreeMap::new() }
    }

    /// `None` unless it is up.
    pub fn vitals(&self, node: NodeId) -> Option<&Vitals> {
        if node == self.me {
            Some(&self.own)
        } else {
            self.all.get(&node).filter(|peer| peer.up).map(|peer| &peer.vitals)
        }
    }

    pub fn last_epoch(&self, node: NodeId) -> Epoch {
        self.vitals(node)
            .or(self.all.get(&node).map(|peer| &peer.vitals))
            .map_or_else(Epoch::default, |vitals| vitals.epoch)
    }

    /// For how many ticks it has been pinged in vain.
    pub fn silent_ticks(&self, node: NodeId) -> u64 {
        self.all.get(&node).filter(|peer| !peer.up).map_or(0, |peer| self.tick - peer.answered)
    }
}

impl Core {
    /// Takes note of a node's address. Hearsay doesn't replace what a node that is up has said itself.
    pub fn meet(&mut self, info: NodeInfo, first_hand: bool) {
        let node = info.id();
        if node == self.id {
            return;
        }
        let peer = self.peers.all.entry(node).or_default();
        if peer.info != info && (first_hand || !peer.up) {
            peer.info = info.clone();
            self.effects.push(Effect::Meet(info));
            self.shelve_peer(node);
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        if self.peers.all.get(&node).is_some_and(|peer| !peer.up) {
            self.peers.all.remove(&node);
            self.store.unshelve(Shelf::Node, &Shelved::Peer.key(node.0));
        }
    }

    fn shelve_peer(&mut self, node: NodeId) {
        let peer = &self.peers.all[&node];
        self.store.shelve(Shelf::Node, &Shelved::Peer.key(node.0), &(&peer.info, peer.vitals.epoch));
        self.store.request_checkpoint();
    }

    pub fn load_peers(&mut self) -> oncekv_storage::Result<()> {
        for (_, (info, epoch)) in Shelved::Peer.load::<(NodeInfo, Epoch)>(self.store.view())? {
            let peer = Peer { info: info.clone(), vitals: Vitals { epoch, ..Vitals::default() }, ..Peer::default() };
            self.peers.all.insert(info.id(), peer);
            self.effects.push(Effect::Meet(info));
        }
        Ok(())
    }

    /// Has the node pinged, starting now if it wasn't being.
    pub fn watch(&mut self, node: NodeId) {
        let now = self.peers.tick;
        let Some(peer) = self.peers.all.get_mut(&node) else { return };
        if std::mem::replace(&mut peer.watched_until, now + WATCH_TICKS) <= now {
            peer.answered = now;
            self.ping(node);
        }
    }

    fn ping(&mut self, node: NodeId) {
        let now = self.peers.tick;
        let peer = self.peers.all.get_mut(&node).expect("only known peers are pinged");
        peer.ping_at = now + if peer.up { PING_TICKS } else { 1 + (now - peer.answered).min(40) / 20 };
        self.send(node, Message::Ping { id: Unique { boot: self.peers.own.boot, serial: now } });
    }

    pub fn tick_peers(&mut self) {
        self.peers.tick += 1;
        (self.peers.own.stalled, self.peers.own.spare_bytes) = (self.store.is_stalled(), self.store.spare_bytes());
        // It takes several ticks either way, so one short stall of a busy disk doesn't count.
        let pressure = &mut self.peers.pressure;
        *pressure = if self.inbox.is_empty() { pressure.saturating_sub(1) } else { (*pressure + 4).min(20) };
        self.peers.own.backlogged = *pressure > 8;
        let now = self.peers.tick;
        let watched = self.peers.all.iter().filter(|(_, peer)| peer.up || now < peer.watched_until);
        let watched: Vec<_> =
            watched.map(|(&node, peer)| (node, peer.answered, peer.ping_at, peer.watched_until)).collect();
        for (node, answered, ping_at, watched_until) in watched {
            if now - answered >= DOWN_AFTER_TICKS {
                self.on_down(node);
            }
            if now >= ping_at && now < watched_until {
                self.ping(node);
            }
        }
    }

    pub fn on_ping(&mut self, from: NodeId, id: Unique) {
        self.send(from, Message::Pong { id, vitals: self.peers.own });
    }

    pub fn on_pong(&mut self, from: NodeId, id: Unique, vitals: Vitals) {
        let (own_boot, now) = (self.peers.own.boot, self.peers.tick);
        let Some(peer) = self.peers.all.get_mut(&from) else { return };
        if id.boot != own_boot || id.serial < peer.least_serial || now.saturating_sub(id.serial) >= DOWN_AFTER_TICKS {
            return;
        }
        let old = std::mem::replace(&mut peer.vitals, vitals);
        (peer.answered, peer.least_serial) = (id.serial, id.serial + 1);
        if old.boot != vitals.boot && old.boot != BootId::default() {
            self.on_down(from);
            self.replicas.values_mut().for_each(|replica| replica.group.on_restart(from));
        }
        if !std::mem::replace(&mut self.peers.all.get_mut(&from).expect("it was just found").up, true) {
            tracing::debug!(peer = self.peers.all[&from].info.name, "a peer is up");
            self.waiters.on_news();
        }
        if old.epoch != vitals.epoch {
            self.shelve_peer(from);
        }
    }

    pub fn on_link_down(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.all.get_mut(&node) {
            (peer.least_serial, peer.ping_at) = (self.peers.tick + 1, if peer.up { 0 } else { peer.ping_at });
        }
        self.on_down(node);
    }

    /// Whatever was on its way to or from the node may be lost.
    fn on_down(&mut self, node: NodeId) {
        self.waiters.on_down(node);
        let Some(peer) = self.peers.all.get_mut(&node).filter(|peer| peer.up) else { return };
        peer.up = false;
        if self.peers.tick < peer.watched_until {
            tracing::info!(peer = peer.info.name, "a peer has stopped answering");
        }
        self.waiters.on_news();
        self.reset_feed(node);
        self.replicas.values_mut().for_each(|replica| replica.group.on_down(node));
    }
}
