//! Who waits for a write.

use crate::env::{Env, Taken};
use oncekv_types::{ClusterTime, Moment, NodeId, Version};
use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// Its clones share what becomes of the caller. The default is the node itself, which never leaves.
#[derive(Clone, Default)]
pub struct Caller {
    pub deadline: Option<Moment>,
    pub is_bulk: bool,
    /// In its front end's line.
    pub waited: Duration,
    presence: Arc<Presence>,
}

#[derive(Default)]
struct Presence {
    has_left: AtomicBool,
    forwarded: Mutex<Option<(NodeId, Version)>>,
}

impl Caller {
    pub fn with_urgency(self, deadline: Option<Moment>, is_bulk: bool) -> Self {
        Self { deadline, is_bulk, ..self }
    }

    pub fn having_waited(self, has_waited: bool) -> Self {
        Self { waited: if has_waited { super::PROMPTLY } else { Duration::ZERO }, ..self }
    }

    /// Returns the attempt that another node has to be told of.
    pub fn leave(&self) -> Option<(NodeId, Version)> {
        self.presence.has_left.store(true, Relaxed);
        self.forwarded().take()
    }

    pub fn note_forwarded(&self, leader: NodeId, attempt: Version) {
        *self.forwarded() = Some((leader, attempt));
    }

    pub fn has_left(&self) -> bool {
        self.presence.has_left.load(Relaxed)
    }

    /// Whether it has left, or has said that it would by now.
    pub fn is_gone(&self, now: Moment) -> bool {
        self.has_left() || self.deadline.is_some_and(|deadline| now >= deadline)
    }

    /// For a change that is about to go to a leader. It has the deadline, which is in the cluster's time so that the way there counts.
    pub fn expiry(&self, env: &Env, taken: Taken) -> Option<ClusterTime> {
        let latest = env.clock.expiry_of(taken)?;
        let in_cluster_time = |at: Moment| ClusterTime(env.clock.time().0 + (at - env.now.moment).as_millis() as u64);
        Some(self.deadline.map_or(latest, |at| latest.min(in_cluster_time(at))))
    }

    fn forwarded(&self) -> MutexGuard<'_, Option<(NodeId, Version)>> {
        self.presence.forwarded.try_lock().expect("a node runs one thing at a time")
    }
}
