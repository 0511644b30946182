//! Carries out the effects of the node's loop, in their order.
//!
//! Waking a thread costs more than most effects do. So a busy loop wakes only a task among the sockets', which wakes the others.
//! A loop that would otherwise sleep carries them out itself.

use crate::{
    disk::RealDisk,
    inbox::Inbox,
    peers::{Link, Peers},
    pool::Pool,
};
use futures_util::future::join_all;
use oncekv_node::{Effect, Event};
use oncekv_types::{NodeId, NodeInfo};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};
use tokio::{
    runtime::Handle,
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::timeout,
};

/// How long the last messages of a clean stop may take.
const FAREWELL_PATIENCE: Duration = Duration::from_millis(300);

/// These compress about 3 GB a second, and each keeps a few MiB.
const MAX_COMPUTE_THREADS: usize = 8;

/// The task's end. Dropping it ends the loop.
pub struct Courier {
    outlets: Arc<Mutex<Outlets>>,
    inbox: Inbox,
    bags: UnboundedReceiver<Vec<Effect>>,
}

/// The loop's end.
pub struct Outbox {
    outlets: Weak<Mutex<Outlets>>,
    runtime: Handle,
    bags: UnboundedSender<Vec<Effect>>,
    turns: u64,
}

struct Outlets {
    peers: Arc<Peers>,
    disk: Arc<RealDisk>,
    compute: Pool,
    inbox: Inbox,
    links: BTreeMap<NodeId, (String, Link)>,
    delivered_turns: u64,
}

impl Outbox {
    pub fn send(&mut self, effects: Vec<Effect>, has_time: bool) {
        let outlets = (has_time && *crate::inbox::X & 4 == 0).then(|| self.outlets.upgrade()).flatten();
        match outlets.as_deref().and_then(Mutex::try_lock).filter(|outlets| outlets.delivered_turns == self.turns) {
            Some(mut outlets) => {
                let _for_the_links = self.runtime.enter();
                outlets.deliver(effects, true);
            }
            None => _ = self.bags.send(effects),
        }
        self.turns += 1;
    }
}

impl Courier {
    pub fn new(peers: Arc<Peers>, disk: Arc<RealDisk>, inbox: Inbox) -> io::Result<(Self, Outbox)> {
        let compute = Pool::new("compute", thread::available_parallelism()?.get().min(MAX_COMPUTE_THREADS))?;
        let outlets =
            Outlets { peers, disk, compute, inbox: inbox.clone(), links: BTreeMap::new(), delivered_turns: 0 };
        let (outlets, (sender, bags)) = (Arc::new(Mutex::new(outlets)), unbounded_channel());
        let outbox = Outbox { outlets: Arc::downgrade(&outlets), runtime: Handle::current(), bags: sender, turns: 0 };
        Ok((Self { outlets, inbox, bags }, outbox))
    }

    /// Returns once the loop has ended.
    pub async fn deliver_all(&mut self) {
        while let Some(bag) = self.bags.recv().await {
            self.outlets.lock().deliver(bag, false);
        }
        self.inbox.close();
    }

    /// Sends what waits, and closes the links.
    pub async fn finish(self) {
        let links = std::mem::take(&mut self.outlets.lock().links).into_values();
        timeout(FAREWELL_PATIENCE, join_all(links.map(|(_, link)| link.finish()))).await.ok();
    }
}

impl Outlets {
    fn deliver(&mut self, effects: Vec<Effect>, is_on_loop: bool) {
        self.delivered_turns += 1;
        let answered = effects.iter().filter_map(|it| if let Effect::Reply { id, .. } = it { Some(*id) } else { None });
        let mut callers = self.inbox.callers().take(answered).into_iter();
        let (mut jobs, mut work, mut held) = (Vec::new(), Vec::new(), Vec::new());
        for effect in effects {
            match effect {
                Effect::Reply { answer, .. } => {
                    _ = callers.next().expect("each reply has one").map(|it| it.send(answer).is_ok())
                }
                Effect::Send { to, message } => {
                    let link = self.link(to);
                    held.extend(link.hold().then_some(to));
                    link.send(message);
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
                Effect::Compute { id, work: next } => {
                    let inbox = self.inbox.clone();
                    work.push(move || {
                        next.run();
                        inbox.finish(Event::Computed(id));
                    });
                }
                Effect::Forked(reason) => self.peers.write_off(reason),
                Effect::Stopped => {}
            }
        }
        let inbox = self.inbox.clone();
        self.disk.submit_all(jobs, move |id, done| inbox.finish(Event::Disk { id, done }));
        self.compute.spawn_all(work);
        held.into_iter().for_each(|to| self.link(to).flush(is_on_loop));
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
}

impl Drop for Courier {
    fn drop(&mut self) {
        self.inbox.close();
    }
}
