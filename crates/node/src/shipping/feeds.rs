//! The [`Feed`] of each node that follows this one in any range.

use super::feed::Feed;
use crate::{env::Env, replicas::Replicas};
use oncekv_replication::Surroundings;
use oncekv_storage::{Result, disk::JobId};
use oncekv_types::{NodeId, Value, Version};
use oncekv_wire::GroupMessage;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Feeds {
    all: BTreeMap<NodeId, Feed>,
    /// Those with messages. Each turn pumps them, and a node may have a hundred followers.
    busy: BTreeSet<NodeId>,
}

impl Feeds {
    pub fn push(&mut self, replicas: &Replicas, env: &Env, node: NodeId, message: GroupMessage) {
        if let Some(replica) = replicas.get(message.range).filter(|_| env.peers.is_up(node)) {
            self.all.entry(node).or_default().push(replica, message, env.settings.message_bytes);
            self.busy.insert(node);
        }
    }

    pub fn pump(&mut self, replicas: &mut Replicas, env: &mut Env) -> Result<()> {
        for node in std::mem::take(&mut self.busy) {
            let feed = self.all.get_mut(&node).expect("a feed is never removed");
            feed.pump(replicas, env, node)?;
            self.busy.extend(feed.has_messages().then_some(node));
        }
        Ok(())
    }

    /// The follower forwarded this write, and still has its value.
    pub fn note_kept(&mut self, node: NodeId, version: Version, size_bytes: u64) {
        self.all.entry(node).or_default().note_kept(version, size_bytes);
    }

    /// Gives the values back if no feed is waiting for them.
    pub fn on_read(&mut self, job: JobId, mut values: Vec<Option<Value>>) -> Option<Vec<Option<Value>>> {
        let taken =
            self.busy.iter().any(|node| self.all.get_mut(node).is_some_and(|feed| feed.on_read(job, &mut values)));
        (!taken).then_some(values)
    }

    pub fn on_drained(&mut self, node: NodeId, bytes: u64) {
        self.all.entry(node).and_modify(|feed| feed.on_drained(bytes));
    }

    pub fn on_down(&mut self, node: NodeId) {
        self.all.entry(node).and_modify(Feed::reset);
    }
}
