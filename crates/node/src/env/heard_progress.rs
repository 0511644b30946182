//! What this node has heard of its peers' disks, by which it can [prove a copy old](super::progress).
//!
//! Checkpoints store it. The log has what came since, so a crash forgets only the last second.

use super::progress::is_outnumbered;
use crate::records;
use oncekv_storage::{Result, Store};
use oncekv_types::{Lsn, Moment, NodeId};
use oncekv_wire::{Judgement, Progress};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Of each peer. Once epochs have numbers, each of its folders takes only one.
const MOST_EPOCHS: usize = 16;
const LOG_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct HeardProgress {
    /// One for each epoch, in the order in which they were last heard.
    by_node: BTreeMap<NodeId, Vec<Progress>>,
    unsaved: BTreeSet<NodeId>,
    unsaved_since: Option<Moment>,
    /// Those that went into the last checkpoint, which may yet be under way.
    saving: BTreeSet<NodeId>,
    has_unlogged: bool,
    log_from: Moment,
}

impl HeardProgress {
    pub fn load(store: &Store) -> Result<Self> {
        let mut heard = Self { by_node: records::load_heard_progress(store.view())?, ..Self::default() };
        for (node, said) in records::logged_heard_progress(store)? {
            heard.on_ping(node, said);
        }
        Ok(Self { has_unlogged: false, ..heard })
    }

    pub fn on_ping(&mut self, from: NodeId, said: Progress) -> Option<Judgement> {
        let heard = self.by_node.entry(from).or_default();
        let known = heard.iter().copied().find(|it| it.epoch == said.epoch);
        let later_batch = known.map(|known| known.batch).filter(|&batch| batch > said.batch);
        // Another folder proves nothing. It may be a bare mount point, beside which a range waits for this one.
        let is_of_folder = |other: &Progress| other.epoch.shares_folder_with(said.epoch);
        let others = heard.iter().filter(|it| it.epoch != said.epoch && is_of_folder(it));
        let number = others.filter_map(|it| it.number).max();
        let has_later_epoch =
            is_outnumbered(said.number, number) || heard.iter().any(|it| it.parent == Some(said.epoch));
        if said.parent.is_none() || later_batch.is_some() || has_later_epoch {
            let latest = heard.iter().copied().rfind(is_of_folder).filter(|it| it.number.or(said.number).is_some());
            return Some(Judgement { epoch: said.epoch, later_batch, has_later_epoch, number, latest });
        }
        let said = Progress { number: said.number.max(known.and_then(|known| known.number)), ..said };
        if known != Some(said) {
            heard.retain(|it| it.epoch != said.epoch && !(said.number.is_some() && is_of_folder(it)));
            heard.push(said);
            heard.drain(..heard.len().saturating_sub(MOST_EPOCHS));
            self.unsaved.insert(from);
            self.has_unlogged = true;
        }
        None
    }

    /// A ping may come just after the last checkpoint that an idle node would have made.
    pub(super) fn tick(&mut self, store: &mut Store, now: Moment, save_within: Duration) {
        if !self.unsaved.is_empty() && now - *self.unsaved_since.get_or_insert(now) >= save_within {
            store.request_checkpoint();
        }
    }

    /// Call each tick. Returns the record, if one was due.
    pub(super) fn log(&mut self, store: &mut Store, now: Moment) -> Option<Lsn> {
        // The end of a full journal is for votes.
        if !self.has_unlogged || now < self.log_from || store.takes_only_ballots() || store.is_stalled() {
            return None;
        }
        (self.has_unlogged, self.log_from) = (false, now + LOG_EVERY);
        let latest =
            self.unsaved.union(&self.saving).filter_map(|node| Some((*node, *self.by_node.get(node)?.last()?)));
        Some(records::append_heard_progress(store, &latest.collect()))
    }

    /// For a checkpoint that is about to start. It drops the nodes that are no longer known.
    pub(super) fn save(&mut self, store: &mut Store, is_known: impl Fn(NodeId) -> bool) {
        self.unsaved_since = None;
        self.unsaved.extend(self.by_node.extract_if(.., |node, _| !is_known(*node)).map(|(node, _)| node));
        self.saving = std::mem::take(&mut self.unsaved);
        for &node in &self.saving {
            records::save_heard_progress(store, node, self.by_node.get(&node));
        }
    }
}
