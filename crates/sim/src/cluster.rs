//! The simulated world: machines, the network between them, clients, and one agenda of what happens next.

use crate::{
    Coverage, Dice, Machine, Script, Shape,
    calls::Calls,
    clients::Clients,
    front::FrontEnds,
    greetings::Card,
    network::{Network, Packet},
    point_risks::PointRisks,
    readers::Readers,
    record::Record,
    versions::Versions,
};
use oncekv_node::{Event, Genesis};
use oncekv_storage::disk::JobId;
use oncekv_types::{BootId, NodeId};
use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

/// One run of one machine's process. What was meant for it is void once it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Life {
    pub node: usize,
    pub boot: BootId,
}

pub(crate) enum Happening {
    Tick(Life),
    Wake(Life),
    /// With when the job began.
    Perform(Life, JobId, Duration),
    Tell(Life, Box<Event>),
    Arrive(Box<Packet>),
    Action(Box<dyn FnOnce(&mut Cluster)>),
}

/// Nodes are numbered from 0, and named `n0` and so on.
pub struct Cluster {
    pub now: Duration,
    pub dice: Dice,
    pub shape: Shape,
    pub machines: Vec<Machine>,
    pub coverage: Coverage,
    pub script: Script,
    /// While this is set, it collects every message that is sent, encoded.
    pub overheard: Option<Vec<(Vec<u8>, Vec<bytes::Bytes>)>>,
    /// When something delicate last began, and between which nodes: a merge, a catch-up or a hand-over.
    pub(crate) delicate: (Duration, [usize; 2]),
    pub meddling_until: Duration,
    /// The random faults have been ended.
    pub(crate) calm: bool,
    pub(crate) genesis: Genesis,
    /// That of each start, followed by those of all processes that then ran under its name.
    pub(crate) epochs: Vec<oncekv_types::Epoch>,
    /// Of the processes that have ended, whose messages may still arrive.
    pub(crate) last_cards: BTreeMap<BootId, Card>,
    pub(crate) network: Network,
    pub(crate) calls: Calls,
    pub(crate) clients: Clients,
    pub(crate) front_ends: FrontEnds,
    pub(crate) readers: Readers,
    pub(crate) point_risks: PointRisks,
    pub(crate) versions: Versions,
    pub(crate) record: Record,
    agenda: BTreeMap<(Duration, u64), Happening>,
    planned: u64,
    digest: DefaultHasher,
}

impl Cluster {
    /// Starts the founders.
    pub fn new(seed: u64, shape: Shape) -> Self {
        let mut cluster = Self {
            now: Duration::ZERO,
            dice: Dice::new(seed).fork(),
            machines: Vec::new(),
            coverage: Coverage::default(),
            script: Script::default(),
            overheard: None,
            delicate: Default::default(),
            meddling_until: Duration::ZERO,
            calm: false,
            genesis: Genesis { founders: Vec::new() },
            epochs: Vec::new(),
            last_cards: BTreeMap::new(),
            network: Network::default(),
            calls: Calls::default(),
            clients: Clients::default(),
            front_ends: FrontEnds::default(),
            readers: Readers::default(),
            point_risks: PointRisks::default(),
            versions: Versions::default(),
            record: Record::default(),
            agenda: BTreeMap::new(),
            planned: 0,
            digest: DefaultHasher::new(),
            shape,
        };
        let founders: Vec<_> =
            (0..cluster.shape.founders).map(|_| (cluster.add_machine(), cluster.draw_boot())).collect();
        let described = founders.iter().map(|&(node, boot)| (cluster.machines[node].settings.info.clone(), boot));
        cluster.genesis = Genesis { founders: described.collect() };
        for (node, boot) in founders {
            cluster.launch(node, boot);
        }
        while cluster.machines.len() < cluster.shape.nodes {
            cluster.join();
        }
        cluster
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    pub fn id(&self, node: usize) -> NodeId {
        self.machines[node].id
    }

    /// The machine that has this node's name now.
    pub fn number(&self, id: NodeId) -> usize {
        let has_name = |machine: &Machine| machine.id == id && !machine.displaced;
        self.machines.iter().position(has_name).unwrap_or_else(|| panic!("contract: no node is {id}"))
    }

    pub(crate) fn plan(&mut self, at: Duration, happening: Happening) {
        self.planned += 1;
        self.agenda.insert((at.max(self.now), self.planned), happening);
    }

    pub fn after(&mut self, delay: Duration, action: impl FnOnce(&mut Cluster) + 'static) {
        self.plan(self.now + delay, Happening::Action(Box::new(action)));
    }

    pub fn sleep(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    /// Returns whether `done` came true within the limit.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&Cluster) -> bool) -> bool {
        let deadline = self.now + limit;
        while !done(self) {
            let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= deadline) else {
                self.now = deadline;
                return false;
            };
            let ((at, serial), happening) = next.remove_entry();
            self.now = at;
            self.digest.write_u64(at.as_nanos() as u64 ^ serial.rotate_left(40));
            crate::seeds::NOW.set(at);
            match happening {
                Happening::Tick(life) => self.tick(life),
                Happening::Wake(life) => self.wake(life),
                Happening::Perform(life, job, began) => self.perform(life, job, began),
                Happening::Tell(life, event) => self.tell(life, *event),
                Happening::Arrive(packet) => self.arrive(*packet),
                Happening::Action(action) => action(self),
            }
        }
        true
    }

    pub(crate) fn digest_bytes(&mut self, bytes: &[u8]) {
        self.digest.write_u64(oncekv_types::checksum(bytes));
    }

    /// Of when everything happened, every message, and every answer.
    pub fn digest(&self) -> u64 {
        let mut digest = self.digest.clone();
        self.record.operations.hash(&mut digest);
        digest.finish()
    }
}
