//! Carries out the effects of the node's loop. It runs among the sockets' tasks, where waking one is cheap, or on the
//! loop's own thread while that has time to spare.

use super::computation::Computation;
use crate::{
    disk::RealDisk,
    inbox::Inbox,
    peers::{Link, Peers},
    pool::Pool,
};
use futures_util::future::join_all;
use oncekv_node::{Effect, Event};
use oncekv_types::{NodeId, NodeInfo};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    thread,
    time::Duration,
};
use tokio::{sync::mpsc::UnboundedReceiver, time::timeout};

/// How long the last messages of a clean stop may take.
const FAREWELL_PATIENCE: Duration = Duration::from_millis(300);

/// These compress about 3 GB a second, and each keeps a few MiB.
const MAX_COMPUTE_THREADS: usize = 8;

/// Dropping it ends the loop.
pub struct Courier {
    peers: Arc<Peers>,
    disk: Arc<RealDisk>,
    compute: Pool,
    inbox: Inbox,
    bags: UnboundedReceiver<Vec<Effect>>,
    links: BTreeMap<NodeId, (String, Link)>,
}

impl Courier {
    pub fn new(
        peers: Arc<Peers>,
        disk: Arc<RealDisk>,
        inbox: Inbox,
        bags: UnboundedReceiver<Vec<Effect>>,
    ) -> io::Result<Self> {
        let compute = Pool::new("compute", thread::available_parallelism()?.get().min(MAX_COMPUTE_THREADS))?;
        Ok(Self { peers, disk, compute, inbox, bags, links: BTreeMap::new() })
    }

    /// Returns once the loop has ended.
    pub async fn deliver_all(mut self) -> Self {
        while let Some(bag) = self.bags.recv().await {
            self.deliver(bag);
        }
        self.inbox.close();
        self
    }

    fn deliver(&mut self, effects: Vec<Effect>) {
        let answered = effects.iter().filter_map(|it| if let Effect::Reply { id, .. } = it { Some(*id) } else { None });
        let mut callers = self.inbox.callers().take(answered).into_iter();
        let mut jobs = Vec::new();
        let (mut work, mut receivers) = (Vec::new(), BTreeSet::new());
        for effect in effects {
            match effect {
                Effect::Reply { answer, .. } => {
                    _ = callers.next().expect("each reply has one").map(|it| it.send(answer).is_ok())
                }
                Effect::Send { to, message } => {
                    self.link(to).send(message);
                    receivers.insert(to);
                }
                Effect::Meet(peer) => self.meet(peer),
                Effect::Forget(node) => self.peers.forget(node),
                Effect::Footing(footing) => self.peers.set_footing(footing),
                Effect::StoreFormats(formats) => self.peers.learn_formats(formats),
                Effect::StoreForgotten(folders) => {
                    let peers = self.peers.clone();
                    // The node asks again if this fails.
                    tokio::spawn(async move { peers.store_forgotten(folders).await });
                }
                Effect::Disk { id, job } => jobs.push((id, job)),
                Effect::Compute { id, work: next } => Computation::add(&mut work, id, next),
                Effect::Forked(reason) => self.peers.write_off(reason),
                Effect::Stopped => {}
            }
        }
        let inbox = self.inbox.clone();
        self.disk.submit_all(jobs, move |id, done| inbox.post(Event::Disk { id, done }));
        self.compute.spawn_all(work.into_iter().map(|it| it.into_task(self.inbox.clone())).collect());
        receivers.into_iter().for_each(|to| self.link(to).flush());
    }

    fn link(&mut self, to: NodeId) -> &mut Link {
        &mut self.links.get_mut(&to).expect("a peer is met first").1
    }

    fn meet(&mut self, peer: NodeInfo) {
        if self.links.get(&peer.id()).is_none_or(|(address, _)| *address != peer.peer_address) {
            let link = Link::new(self.peers.clone(), peer.clone(), self.inbox.clone());
            self.links.insert(peer.id(), (peer.peer_address.clone(), link));
        }
        self.peers.meet(peer);
    }

    /// Sends what waits, and closes the links.
    pub async fn finish(mut self) {
        let links = std::mem::take(&mut self.links).into_values();
        timeout(FAREWELL_PATIENCE, join_all(links.map(|(_, link)| link.finish()))).await.ok();
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        self.inbox.close();
    }
}
