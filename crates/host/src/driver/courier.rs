//! Takes what the node's loop has to say to peers and to callers. It runs among their tasks, where waking one is cheap.

use super::inbox::Inbox;
use crate::peers::{Link, Peers};
use futures_util::future::join_all;
use oncekv_types::{Answer, Formats, NodeId, NodeInfo};
use oncekv_wire::Message;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc::UnboundedReceiver, oneshot},
    time::timeout,
};

/// How long the last messages of a clean stop may take.
const FAREWELL_PATIENCE: Duration = Duration::from_millis(300);

pub enum Delivery {
    Answer(oneshot::Sender<Answer>, Answer),
    Message(NodeId, Message),
    Address(NodeInfo),
    Formats(Formats),
}

/// Dropping it ends the loop.
pub struct Courier {
    peers: Arc<Peers>,
    inbox: Inbox,
    deliveries: UnboundedReceiver<Vec<Delivery>>,
    links: BTreeMap<NodeId, (String, Link)>,
}

impl Courier {
    pub fn new(peers: Arc<Peers>, inbox: Inbox, deliveries: UnboundedReceiver<Vec<Delivery>>) -> Self {
        Self { peers, inbox, deliveries, links: BTreeMap::new() }
    }

    /// Returns once the loop has ended.
    pub async fn deliver_all(&mut self) {
        while let Some(deliveries) = self.deliveries.recv().await {
            deliveries.into_iter().for_each(|delivery| self.deliver(delivery));
        }
        self.inbox.close();
    }

    fn deliver(&mut self, delivery: Delivery) {
        match delivery {
            Delivery::Answer(caller, answer) => _ = caller.send(answer),
            Delivery::Message(to, message) => self.links.get(&to).expect("a peer is met first").1.send(message),
            Delivery::Address(peer) => {
                if self.links.get(&peer.id()).is_none_or(|(address, _)| *address != peer.peer_address) {
                    let link = Link::new(self.peers.clone(), peer.clone(), self.inbox.clone());
                    self.links.insert(peer.id(), (peer.peer_address.clone(), link));
                }
                self.peers.meet(peer);
            }
            Delivery::Formats(formats) => self.peers.learn_formats(formats),
        }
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
