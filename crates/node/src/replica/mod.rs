//! This node's replicas: each a Raft group, and the state that its log has been applied to.

mod apply;
mod feed;
mod inbox;
mod kept;
mod lifecycle;
mod merge;
mod meter;
mod open;
mod orphans;
pub mod receipts;
mod reshape;
mod settle;
mod shelf;
mod steer;
mod stuck;
mod survey;
mod tick;

use crate::{core::Core, task::Fail};
pub use feed::Feed;
use futures_channel::oneshot;
pub use kept::Kept;
pub use lifecycle::NEVER_AGAIN;
use meter::Meter;
use oncekv_replication::{Command, Group, Proposal};
use oncekv_types::{Descriptor, Item, Key, Moment, NodeId, Outcome, RangeId, Span, Tally, Unique};
use oncekv_wire::{Merge, RangeState, Refusal};
pub use orphans::drop_orphans_forever;
use serde::{Deserialize, Serialize};
pub use shelf::Shelved;
use std::{collections::BTreeMap, time::Duration};
pub use survey::survey_forever;

/// What a replica has of its range's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// It has only been told that it is a member. It votes, but owns no keys.
    Nothing,
    /// It owns its span, but is copying the difference, so its keys are of no one point in time.
    Partial,
    Whole,
}

/// How a proposal ended. If its watcher is dropped instead, that is unknown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    Written(Outcome),
    Aged {
        next: Option<bytes::Bytes>,
    },
    Applied,
    /// It did nothing, and never will.
    Void,
    /// It was never proposed.
    Refused(oncekv_types::Error),
}

pub struct Watcher {
    term: u64,
    deadline: Moment,
    fate: oneshot::Sender<Fate>,
}

/// Keys and bytes. They are signed, as an estimate may be too low.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Count {
    pub keys: i64,
    pub bytes: i64,
    /// A survey will make it exact.
    pub estimated: bool,
}

impl Count {
    pub fn replace(&mut self, old: Option<&Item>, new: Option<&Item>) {
        let bytes = |item: Option<&Item>| item.map_or(0, |item| item.size_bytes() as i64);
        self.keys += i64::from(new.is_some()) - i64::from(old.is_some());
        self.bytes += bytes(new) - bytes(old);
    }

    pub fn tally(&self) -> Tally {
        Tally { keys: self.keys.max(0) as u64, bytes: self.bytes.max(0) as u64 }
    }
}

pub struct Replica {
    pub group: Group,
    pub holding: Holding,
    pub merge: Merge,
    pub count: Count,
    pub meter: Meter,
    /// Changes whenever its keys change other than by a write, so that a task can tell if its work still applies.
    pub shape: Unique,
    /// Whether the next checkpoint must save it.
    pub changed: bool,
    /// Receipts are aged no sooner than a lifetime after this.
    pub aged_at: Moment,
    pub watchers: BTreeMap<Unique, Watcher>,
    /// When it applied its freeze, or else when it was made.
    frozen_at: Moment,
    /// The generation, term and leader last put into the route table.
    announced: (u64, u64, Option<NodeId>),
    /// When it last had nothing uncommitted, or committed something.
    progress: (u64, Moment),
    /// When it last proposed a change of bounds or members.
    steered_at: Option<Moment>,
    /// The generation at which placement found it too large to balance.
    halve_at: Option<u64>,
}

impl Replica {
    pub fn range(&self) -> &Descriptor {
        self.group.range()
    }

    pub fn state(&self) -> RangeState {
        RangeState { range: self.range().clone(), applied: self.group.applied(), merge: self.merge.clone() }
    }

    /// How long its log has had uncommitted entries, with none of them committing.
    pub fn stuck_for(&self, now: Moment) -> Duration {
        now - self.progress.1
    }

    pub fn is_frozen(&self) -> bool {
        matches!(self.merge, Merge::Frozen(_))
    }

    /// If so it has nothing to copy, and must not start to: the merge may be counting on it.
    pub fn holds_last_state(&self) -> bool {
        self.holding == Holding::Whole && self.is_frozen()
    }

    /// Whether it has had entries to commit for a second, and has committed none.
    pub fn is_stuck(&self, now: Moment) -> bool {
        self.group.committed() == self.progress.0 && now - self.progress.1 > std::time::Duration::from_secs(1)
    }

    /// Whether it may answer for its keys, once the answer has been confirmed.
    pub fn serves(&self) -> bool {
        self.group.is_whole() && !self.group.is_in_doubt() && !self.is_frozen()
    }

    /// Tells the fate of a proposal that is made in `term`, if at all, and after this call.
    pub fn watch(&mut self, id: Unique, term: u64, deadline: Moment) -> oneshot::Receiver<Fate> {
        let (fate, receiver) = oneshot::channel();
        self.add_watcher(id, term, deadline, fate);
        receiver
    }

    pub fn add_watcher(&mut self, id: Unique, term: u64, deadline: Moment, fate: oneshot::Sender<Fate>) {
        self.watchers.insert(id, Watcher { term, deadline, fate });
    }

    pub fn unwatch(&mut self, id: Unique) {
        self.watchers.remove(&id);
    }
}

impl Core {
    /// The replica that owns the key, whole or not.
    pub fn owner(&self, key: &Key) -> Option<&Replica> {
        let (_, id) = self.owners.range(..=key).next_back()?;
        Some(&self.replicas[id]).filter(|replica| replica.range().span.contains(key))
    }

    /// The ranges whose replicas here own any key of the span.
    pub fn owners_within(&self, span: &Span) -> impl Iterator<Item = &Descriptor> {
        self.owners.values().map(|id| self.replicas[id].range()).filter(|range| range.span.overlaps(span))
    }

    /// The replica, provided that its keys have changed only by writes since `shape` was taken.
    pub fn replica_in_shape(&mut self, range: RangeId, shape: Unique) -> crate::task::Served<&mut Replica> {
        self.replicas.get_mut(&range).filter(|replica| replica.shape == shape).ok_or(Fail::Lost)
    }

    /// A refusal that says where the key may be.
    pub fn elsewhere(&self, key: &Key) -> Fail {
        Fail::Refused(Refusal::Elsewhere(self.routes.find(key).cloned().map(Box::new)))
    }

    /// Proposes anything but a write. `None` if this node doesn't lead the range.
    pub fn propose(&mut self, range: RangeId, command: Command) -> Option<(Unique, oneshot::Receiver<Fate>)> {
        let (id, deadline) = (self.unique(), self.now.moment + crate::request::ANSWER_WITHIN);
        let replica = self.replicas.get_mut(&range).filter(|replica| replica.group.takes_proposals())?;
        replica.group.propose(vec![Proposal { command, id }.encode(self.cluster.formats.active())]);
        self.dirty.insert(range);
        Some((id, replica.watch(id, replica.group.term(), deadline)))
    }
}
