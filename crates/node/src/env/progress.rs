//! Lets peers prove that a disk is an old copy, after a reboot has taken its witness.
//!
//! Once none of its replicas is in doubt, a node stores its epoch as *settled*, and its pings say how far it has got in
//! that. Its peers remember. In a later epoch it first asks each of them about the last settled one on its disk. The disk is
//! old if a peer has heard a later batch of that epoch, or of an epoch that followed it. A disk that is current
//! has had both, so it is never taken for old.
//!
//! A machine that goes back to a snapshot with its memory stays in its epoch, and asks nothing. But its pings then lag what
//! a peer has heard, and the pong says so. The same goes for a folder that has kept its witness while a copy of it ran
//! elsewhere. It must leave its epoch at once: after it had caught up, the copy's epoch would still seem to prove it old.

use crate::records::{self, SettledEpoch};
use oncekv_storage::{Result, Store};
use oncekv_types::{Epoch, Moment, NodeId};
use oncekv_wire::{Judgement, Progress};
use std::collections::{BTreeMap, BTreeSet};

/// Of each peer. A copy from before so many reboots goes unnoticed.
const MOST_EPOCHS: usize = 16;

/// What this node says of its own disk.
#[derive(Default)]
pub struct OwnProgress {
    /// The last settled epoch, if that is not the present one, and its last batch on this disk.
    question: Option<Progress>,
    /// The peers that have answered it.
    judges: BTreeSet<NodeId>,
    /// With the checkpoint that makes it durable.
    settled: Option<(SettledEpoch, u64)>,
    reached: Option<Progress>,
}

fn reached(SettledEpoch { epoch, parent, .. }: SettledEpoch, store: &Store) -> Progress {
    Progress { epoch, batch: store.synced_batch(), parent: Some(parent) }
}

impl OwnProgress {
    pub fn load(store: &mut Store) -> Result<Self> {
        Ok(match records::load_settled_epoch(store.view())? {
            None => Self::default(),
            Some(settled) if settled.epoch == store.epoch() => {
                Self { settled: Some((settled, 0)), reached: Some(reached(settled, store)), ..Self::default() }
            }
            // What the node writes while it is in doubt must not count, at this start or a later one.
            Some(settled) => {
                let batch = settled.last_batch.unwrap_or(store.synced_batch());
                records::save_settled_epoch(store, &SettledEpoch { last_batch: Some(batch), ..settled });
                store.request_checkpoint();
                Self { question: Some(Progress { epoch: settled.epoch, batch, parent: None }), ..Self::default() }
            }
        })
    }

    /// For a ping to that node.
    pub fn for_peer(&self, node: NodeId) -> Option<Progress> {
        self.question.filter(|_| self.awaits(node)).or(self.reached)
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.question.is_some() && !self.judges.contains(&node)
    }

    pub fn on_answer(&mut self, from: NodeId) {
        self.judges.insert(from);
    }

    /// `may_settle` is asked only until it holds.
    pub(super) fn tick(&mut self, store: &mut Store, may_settle: impl FnOnce() -> bool) {
        match self.settled {
            // Peers must hear of no epoch that a power cut could make this disk forget.
            Some((settled, checkpoint)) if store.checkpointed() >= checkpoint => {
                self.reached = Some(reached(settled, store));
            }
            None if !store.has_lost_batches() && may_settle() => {
                let parent = self.question.map_or_else(Epoch::default, |question| question.epoch);
                let settled = SettledEpoch { epoch: store.epoch(), parent, last_batch: None };
                records::save_settled_epoch(store, &settled);
                self.settled = Some((settled, store.request_checkpoint()));
            }
            _ => {}
        }
    }
}

/// What this node has heard of its peers' disks.
pub struct HeardProgress {
    /// One for each epoch, in the order in which they were first heard.
    by_node: BTreeMap<NodeId, Vec<Progress>>,
    unsaved: BTreeSet<NodeId>,
    unsaved_since: Option<Moment>,
}

impl HeardProgress {
    pub fn load(store: &Store) -> Result<Self> {
        Ok(Self { by_node: records::load_heard_progress(store.view())?, unsaved: BTreeSet::new(), unsaved_since: None })
    }

    pub fn on_ping(&mut self, from: NodeId, said: Progress) -> Option<Judgement> {
        let heard = self.by_node.entry(from).or_default();
        let known = heard.iter().position(|it| it.epoch == said.epoch);
        let later_batch = known.map(|at| heard[at].batch).filter(|&batch| batch > said.batch);
        let has_later_epoch = heard.iter().any(|it| it.parent == Some(said.epoch));
        if said.parent.is_none() || later_batch.is_some() || has_later_epoch {
            return Some(Judgement { epoch: said.epoch, later_batch, has_later_epoch });
        }
        match known {
            Some(at) if heard[at] == said => return None,
            Some(at) => heard[at] = said,
            None => heard.push(said),
        }
        heard.drain(..heard.len().saturating_sub(MOST_EPOCHS));
        self.unsaved.insert(from);
        None
    }

    /// A ping may come just after the last checkpoint that an idle node would have made.
    pub(super) fn tick(&mut self, store: &mut Store, now: Moment, save_within: std::time::Duration) {
        if !self.unsaved.is_empty() && now - *self.unsaved_since.get_or_insert(now) >= save_within {
            store.request_checkpoint();
        }
    }

    /// For a checkpoint that is about to start. It drops the nodes that are no longer known.
    pub(super) fn save(&mut self, store: &mut Store, is_known: impl Fn(NodeId) -> bool) {
        self.unsaved_since = None;
        self.unsaved.extend(self.by_node.extract_if(.., |node, _| !is_known(*node)).map(|(node, _)| node));
        for node in std::mem::take(&mut self.unsaved) {
            records::save_heard_progress(store, node, self.by_node.get(&node));
        }
    }
}
