//! The [`Feed`] of each node that follows this one in any range.

use super::feed::Feed;
use crate::{env::Env, replicas::Replicas};
use oncekv_replication::Surroundings;
use oncekv_storage::{Result, disk::JobId};
use oncekv_types::{NodeId, Value, Version};
use oncekv_wire::GroupMessage;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Feeds(BTreeMap<NodeId, Feed>);

impl Feeds {
    pub fn push(&mut self, replicas: &Replicas, env: &Env, node: NodeId, message: GroupMessage) {
        if let Some(replica) = replicas.get(message.range).filter(|_| env.peers.is_up(node)) {
            self.0.entry(node).or_default().push(replica, message, env.settings.message_bytes);
        }
    }

    pub fn pump(&mut self, replicas: &mut Replicas, env: &mut Env) -> Result<()> {
        self.0.iter_mut().try_for_each(|(&node, feed)| feed.pump(replicas, env, node))
    }

    /// The follower forwarded this write, and still has its value.
    pub fn note_kept(&mut self, node: NodeId, version: Version, size_bytes: u64) {
        self.0.entry(node).or_default().note_kept(version, size_bytes);
    }

    /// Gives the values back if no feed is waiting for them.
    pub fn on_read(&mut self, job: JobId, mut values: Vec<Option<Value>>) -> Option<Vec<Option<Value>>> {
        let taken = self.0.values_mut().any(|feed| feed.on_read(job, &mut values));
        (!taken).then_some(values)
    }

    pub fn on_drained(&mut self, node: NodeId, bytes: u64) {
        self.0.entry(node).and_modify(|feed| feed.on_drained(bytes));
    }

    pub fn on_down(&mut self, node: NodeId) {
        self.0.entry(node).and_modify(Feed::reset);
    }
}
