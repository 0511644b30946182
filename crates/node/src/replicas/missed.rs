//! Counts what the members that are behind have yet to be sent, for the time that `status` gives.
//!
//! Every replica counts, since any may lead by the time that a member is back. Only a key's last value is sent, so only that counts.

use super::Replicas;
use crate::env::Peers;
use oncekv_replication::{Group, Surroundings};
use oncekv_service::Backlog;
use oncekv_types::{Epoch, Item, Key, LogIndex, NodeId, Stamp};

/// A range's history is divided into no more than this.
const MOST_STRETCHES: usize = 16;

#[derive(Clone, Default)]
pub struct MissedBytes {
    /// Since the range last began to miss a member, in order.
    stretches: Vec<Stretch>,
    /// The members that were down at that time.
    absent: Vec<(NodeId, Epoch)>,
    is_any_down: bool,
    /// By this replica, for a copy that has yet to end.
    fetched_bytes: u64,
}

/// Some entries of the log. It ends where the next begins.
#[derive(Clone, Copy)]
struct Stretch {
    after: LogIndex,
    after_stamp: Stamp,
    /// Of the values that they stored, and that are still current.
    bytes: u64,
}

impl MissedBytes {
    pub(super) fn replace(&mut self, old: Option<&Item>, new: Option<&Item>) {
        if let Some((old, stamped)) = old.and_then(|old| Some((old, old.stamped?)))
            && let Some(stretch) = self.stretches.iter_mut().rfind(|it| it.after_stamp < stamped.stamp)
        {
            stretch.bytes = stretch.bytes.saturating_sub(old.counted_bytes());
        }
        if let Some((new, latest)) = new.zip(self.stretches.last_mut()) {
            latest.bytes += new.counted_bytes();
        }
    }

    /// Returns the other half's.
    pub(super) fn split(&mut self) -> Self {
        self.stretches.iter_mut().for_each(|stretch| stretch.bytes /= 2);
        // Its log begins anew.
        let stretches = self.stretches.iter().map(|&stretch| Stretch { after: LogIndex(0), ..stretch }).collect();
        Self { stretches, ..self.clone() }
    }

    pub(super) fn each_second(&mut self, group: &Group, last_stamp: Stamp, peers: &Peers) {
        let down = || group.range().nodes().filter(|&node| !peers.is_up(node));
        let was_any_down = std::mem::replace(&mut self.is_any_down, down().next().is_some());
        if self.is_any_down && !was_any_down {
            self.absent = down().map(|node| (node, peers.last_epoch(node))).collect();
            self.stretches.clear();
        }
        if self.stretches.last().is_none_or(|latest| latest.bytes > 0) {
            self.begin_stretch(Stretch { after: group.applied().index, after_stamp: last_stamp, bytes: 0 });
        }
        // After a split, nothing would show that a member has had them.
        while self.stretches.get(1).is_some_and(|next| Some(next.after) < group.least_matched()) {
            self.stretches.remove(0);
        }
        if !is_copying(group) {
            self.fetched_bytes = 0;
        }
    }

    fn begin_stretch(&mut self, stretch: Stretch) {
        if self.stretches.len() == MOST_STRETCHES {
            let joined_bytes = |&at: &usize| self.stretches[at - 1].bytes + self.stretches[at].bytes;
            let later = (1..MOST_STRETCHES).min_by_key(joined_bytes).expect("there are several");
            self.stretches[later - 1].bytes += self.stretches.remove(later).bytes;
        }
        self.stretches.push(stretch);
    }

    /// Within a stretch, it goes by the number of entries.
    fn bytes_between(&self, index: LogIndex, last: LogIndex) -> u64 {
        let ends = self.stretches.iter().skip(1).map(|next| next.after).chain([last]);
        let part = |(stretch, end): (&Stretch, LogIndex)| match index <= stretch.after {
            true => stretch.bytes,
            false => stretch.bytes / end.0.saturating_sub(stretch.after.0).max(1) * end.0.saturating_sub(index.0),
        };
        self.stretches.iter().zip(ends).map(part).sum()
    }

    /// For a range of `stored_bytes`. Its leader knows who is behind, and a member that is copying knows how far it has got.
    fn backlog(&self, group: &Group, stored_bytes: u64, peers: &Peers) -> Backlog {
        let members = group.range().voters().chain(group.range().suspended());
        let behind = members.filter(|&node| group.is_leader() && peers.is_up(node) && !group.is_near(node, peers));
        let missed_bytes = behind.map(|node| self.missed_by(node, group, peers).min(stored_bytes)).sum();
        Backlog { missed_bytes, copied_bytes: if is_copying(group) { self.fetched_bytes } else { 0 } }
    }

    fn missed_by(&self, node: NodeId, group: &Group, peers: &Peers) -> u64 {
        let has_other_folder =
            |&(it, epoch): &(_, Epoch)| it == node && !epoch.shares_folder_with(peers.last_epoch(node));
        match group.matched(node) {
            _ if group.range().is_stand_in(node) => u64::MAX,
            // It has yet to answer this leader.
            LogIndex(0) if !group.is_catching_up(node) => 0,
            LogIndex(0) if self.absent.iter().any(has_other_folder) => u64::MAX,
            matched => self.bytes_between(matched, group.applied().index),
        }
    }
}

/// Whether others still count all that it lacked when its copy began.
fn is_copying(group: &Group) -> bool {
    !group.is_whole() || group.range().is_learner(group.node())
}

impl Replicas {
    /// `missing_values` are those that this node's index lists, and its disk lacks.
    pub fn backlog(&self, peers: &Peers, missing_values: u64) -> Backlog {
        self.iter()
            .map(|replica| replica.missed.backlog(&replica.group, replica.count().tally().stored_bytes, peers))
            .chain([Backlog { missed_bytes: 0, copied_bytes: self.filled_bytes(missing_values) }])
            .sum()
    }

    /// What the stand-ins here have. Their senders can't tell, since each overwrite spares them a fetch.
    fn filled_bytes(&self, missing_values: u64) -> u64 {
        let stand_ins = self.iter().filter(|it| it.is_complete() && it.range().is_stand_in(it.group.node()));
        let (keys, bytes) =
            stand_ins.map(|it| it.count().tally()).fold((0, 0), |all, it| (all.0 + it.keys, all.1 + it.stored_bytes));
        bytes / keys.max(1) * keys.saturating_sub(missing_values)
    }

    /// This node has fetched this much of the key's values.
    pub fn note_fetched(&mut self, key: &Key, bytes: u64) {
        if let Some(range) = self.owner(key).map(|replica| replica.range().id) {
            self.at(range).missed.fetched_bytes += bytes;
        }
    }
}
