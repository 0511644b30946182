//! Carries out the effects of the node's loop, on its thread. Nothing here waits.

use crate::{
    disk::RealDisk,
    inbox::Inbox,
    peers::{Link, Peers},
    pool::Pool,
};
use futures_util::future::join_all;
use oncekv_node::{Effect, Event, WorkId};
use oncekv_storage::disk::Work;
use oncekv_types::{NodeId, NodeInfo};
use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};
use tokio::time::timeout;

/// How long the last messages of a clean stop may take.
const FAREWELL_PATIENCE: Duration = Duration::from_millis(300);

/// These compress about 3 GB a second, and each keeps a few MiB.
const MAX_COMPUTE_THREADS: usize = 8;

pub struct Courier {
    peers: Arc<Peers>,
    disk: Arc<RealDisk>,
    compute: Pool,
    inbox: Inbox,
    links: BTreeMap<NodeId, (String, Link)>,
}

impl Courier {
    pub fn new(peers: Arc<Peers>, disk: Arc<RealDisk>, inbox: Inbox) -> io::Result<Self> {
        let compute = Pool::new("compute", thread::available_parallelism()?.get().min(MAX_COMPUTE_THREADS))?;
        Ok(Self { peers, disk, compute, inbox, links: BTreeMap::new() })
    }

    pub fn deliver(&mut self, effects: Vec<Effect>) {
        let answered = effects.iter().filter_map(|it| if let Effect::Reply { id, .. } = it { Some(*id) } else { None });
        let mut callers = self.inbox.callers().take(answered).into_iter();
        let mut jobs = Vec::new();
        let mut work = Vec::new();
        for effect in effects {
            match effect {
                Effect::Reply { answer, .. } => {
                    _ = callers.next().expect("each reply has one").map(|it| it.send(answer).is_ok())
                }
                Effect::Send { to, message } => self.links.get_mut(&to).expect("a peer is met first").1.send(message),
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
                Effect::Compute { id, work: next } => work.push((id, next)),
                Effect::Forked(reason) => self.peers.write_off(reason),
                Effect::Stopped => {}
            }
        }
        let inbox = self.inbox.clone();
        self.disk.submit_all(jobs, move |id, done| inbox.post(Event::Disk { id, done }));
        self.start_computing(work);
        self.links.values_mut().for_each(|(_, link)| link.flush());
    }

    /// What began in one turn should go on in one, so only the last to end is urgent.
    fn start_computing(&self, work: Vec<(WorkId, Work)>) {
        let mut left = None;
        let count = work.len();
        let task = |(id, work): (WorkId, Work)| {
            let (inbox, left) =
                (self.inbox.clone(), left.get_or_insert_with(|| Arc::new(AtomicUsize::new(count))).clone());
            move || {
                work.run();
                match left.fetch_sub(1, Relaxed) {
                    1 => inbox.post(Event::Computed(id)),
                    _ => inbox.post_soon(Event::Computed(id)),
                }
            }
        };
        self.compute.spawn_all(work.into_iter().map(task).collect());
    }

    fn meet(&mut self, peer: NodeInfo) {
        if self.links.get(&peer.id()).is_none_or(|(address, _)| *address != peer.peer_address) {
            let link = Link::new(self.peers.clone(), peer.clone(), self.inbox.clone());
            self.links.insert(peer.id(), (peer.peer_address.clone(), link));
        }
        self.peers.meet(peer);
    }

    /// Sends what waits, and closes the links.
    pub async fn finish(self) {
        let links = self.links.into_values();
        timeout(FAREWELL_PATIENCE, join_all(links.map(|(_, link)| link.finish()))).await.ok();
    }
}
