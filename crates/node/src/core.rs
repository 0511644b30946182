//! All of a node's state, and the order in which it does its work.

use crate::{
    Effect, Event, Now, Settings, Start,
    cluster::Cluster,
    peers::Peers,
    recovery::{self, Recovery},
    replica::{self, Feed, Kept, Replica},
    request::{Admission, Checks, Requests, Scans},
    task::{Spawn, Waiters},
};
use oncekv_storage::{Finished, Result, Store, disk::Disk};
use oncekv_types::{BootId, Epoch, Key, NodeId, NodeMetrics, RangeId, Route, RouteTable, Unique, Value, Version};
use oncekv_wire::{GroupMessage, Message, Vitals};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
};

pub struct Core {
    pub id: NodeId,
    pub settings: Settings,
    pub now: Now,
    pub rng: StdRng,
    last_unique: Unique,
    pub store: Store,
    pub peers: Peers,
    pub routes: RouteTable,
    /// Whether a route has changed since replicas were last checked for being obsolete.
    pub routes_changed: bool,

    pub replicas: BTreeMap<RangeId, Replica>,
    /// The replicas that hold keys, by their first. Only one ever owns a key.
    pub owners: BTreeMap<Key, RangeId>,
    pub may_have_orphans: bool,
    /// Replicas that have something to write, apply or send.
    pub dirty: BTreeSet<RangeId>,
    /// Replicas that wait for the log to sync.
    pub syncing: BTreeSet<RangeId>,
    /// Values of the entries that a group is about to write.
    pub staged: HashMap<Version, Value>,
    /// Entries and beats that wait for the disk to catch up.
    pub inbox: VecDeque<(NodeId, GroupMessage)>,
    pub feeds: BTreeMap<NodeId, Feed>,
    pub kept: Kept,

    pub requests: Requests,
    pub admission: Admission,
    pub scans: Scans,
    pub checks: Checks,
    pub recovery: Recovery,
    pub cluster: Cluster,
    /// Only the totals are kept up to date.
    pub metrics: NodeMetrics,

    pub waiters: Waiters,
    pub spawned: Vec<Spawn>,
    pub effects: Vec<Effect>,
}

impl Core {
    pub fn open(settings: Settings, disk: Arc<dyn Disk>, start: Start, now: Now) -> Result<Self> {
        let (id, mut rng) = (settings.info.id(), StdRng::seed_from_u64(start.boot.0));
        let store = Store::open(settings.storage.clone(), disk, Epoch(start.boot.0), rng.random(), now.moment)?;
        let own =
            Vitals { boot: start.boot, epoch: store.epoch(), spare_bytes: store.spare_bytes(), ..Vitals::default() };
        let mut core = Self {
            id,
            now,
            // Clients see versions, so these must not give away the seed, from which the journal's salt comes.
            last_unique: Unique { boot: BootId(rng.random()), serial: 0 },
            rng,
            peers: Peers::new(id, own),
            routes: RouteTable::default(),
            routes_changed: false,
            replicas: BTreeMap::new(),
            owners: BTreeMap::new(),
            may_have_orphans: true,
            dirty: BTreeSet::new(),
            syncing: BTreeSet::new(),
            staged: HashMap::new(),
            inbox: VecDeque::new(),
            feeds: BTreeMap::new(),
            kept: Kept::default(),
            requests: Requests::default(),
            admission: Admission::default(),
            scans: Scans::default(),
            checks: Checks::default(),
            recovery: Recovery::default(),
            cluster: Cluster::new(&settings, own, start.formats),
            metrics: NodeMetrics::default(),
            waiters: Waiters::default(),
            spawned: Vec::new(),
            effects: Vec::new(),
            settings,
            store,
        };
        core.load_peers()?;
        start.known.into_iter().for_each(|info| core.meet(info, false));
        core.load_replicas()?;
        if let Some(genesis) = start.genesis {
            core.found(&genesis);
            // Once this returns the node counts as having run, and founders that all forgot would have no ranges.
            core.shelve_replicas();
            core.store.checkpoint_now()?;
        }
        core.spawn(crate::cluster::report_forever);
        core.spawn(replica::survey_forever);
        core.spawn(replica::drop_orphans_forever);
        core.spawn(recovery::repair_forever);
        Ok(core)
    }

    pub fn unique(&mut self) -> Unique {
        self.last_unique.serial += 1;
        self.last_unique
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if self.peers.all.contains_key(&to) {
            self.effects.push(Effect::Send { to, message });
        }
    }

    pub fn learn(&mut self, route: &Route) {
        if self.routes.learn(route).is_some() {
            self.routes_changed = true;
            self.waiters.on_news();
        }
    }

    pub fn handle(&mut self, now: Now, event: Event) -> Result<()> {
        self.now = now;
        match event {
            Event::Request { id, request } => self.on_request(id, request),
            Event::Message { from, message } => match message {
                Message::Ping { id } => self.on_ping(from, id),
                Message::Pong { id, vitals } => self.on_pong(from, id, vitals),
                Message::Group(message) if message.body.is_ordered() => self.inbox.push_back((from, message)),
                Message::Group(message) => self.on_group_message(from, message)?,
                Message::Call { id, op } => self.on_call(from, id, op),
                Message::Return { id, result } => self.waiters.on_return(id, result),
                Message::Route(route) => self.learn(&route),
            },
            Event::Drained { peer, bytes } => self.on_drained(peer, bytes),
            Event::LinkDown(node) => self.on_link_down(node),
            Event::Met(info) => self.meet(info, true),
            Event::Disk { id, done } => {
                let synced = self.store.synced();
                match self.store.on_done(now.moment, id, done)? {
                    Some(Finished::Read(values)) => {
                        if let Some(values) = self.on_feed_read(id, values) {
                            self.waiters.on_job(id, values);
                        }
                    }
                    Some(Finished::Repaired | Finished::Worked) => self.waiters.on_job(id, Vec::new()),
                    None if self.store.synced() > synced => self.dirty.append(&mut self.syncing),
                    None => {}
                }
            }
            Event::FormatsStored(formats) => self.cluster.formats.on_stored(formats),
            Event::Tick => self.tick()?,
            Event::Stop => self.begin_stop(),
        }
        Ok(())
    }

    fn tick(&mut self) -> Result<()> {
        let now = self.now.moment;
        let in_use = self.cluster.has_been_answered() || self.replicas.values().any(|replica| replica.serves());
        self.store.tick(now, in_use)?;
        self.tick_peers();
        self.tick_replicas()?;
        self.tick_feeds();
        self.kept.tick(now);
        self.tick_scans();
        self.tick_requests();
        self.tick_recovery();
        self.tick_cluster()?;
        self.waiters.on_tick(now);
        Ok(())
    }

    /// Does all that needs no task.
    pub fn work(&mut self) -> Result<()> {
        self.release_checkpointed();
        // On a busy disk, whoever goes first gets the room. A node leads about a third of what it writes.
        if !self.inbox.is_empty() && self.rng.random_ratio(1, 3) {
            self.admit()?;
        }
        self.take_inbox()?;
        self.settle_dirty()?;
        self.admit()?;
        self.settle_dirty()?;
        self.pump_feeds()
    }

    pub fn take_effects(&mut self) -> Result<Vec<Effect>> {
        if self.store.wants_checkpoint() {
            self.shelve_replicas();
            self.store.start_checkpoint();
        }
        let jobs = self.store.flush(self.now.moment)?;
        self.effects.extend(jobs.into_iter().map(|(id, job)| Effect::Disk { id, job }));
        Ok(std::mem::take(&mut self.effects))
    }
}
