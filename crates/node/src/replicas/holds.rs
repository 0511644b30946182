//! Lets a leader put off its commits for a moment, so that several nodes can take snapshots of one point in time.
//!
//! A held range still takes writes, syncs them and ships them. Only its followers' replies and its own syncs go
//! uncounted, as if they were late. Nothing depends on a hold for safety, so it may lapse at any time.

use oncekv_types::{Moment, NodeId, RangeId, Unique};
use oncekv_wire::GroupMessage;
use std::{collections::BTreeMap, time::Duration};

struct Hold {
    holders: Vec<Unique>,
    since: Moment,
    until: Moment,
    deferred: Vec<(NodeId, GroupMessage)>,
}

/// A hold that is over, and the messages that waited for that.
pub(super) struct Ended {
    pub range: RangeId,
    pub deferred: Vec<(NodeId, GroupMessage)>,
}

#[derive(Default)]
pub struct Holds {
    by_range: BTreeMap<RangeId, Hold>,
    next_lapse: Option<Moment>,
}

impl Holds {
    /// `at_most` counts from when the range was first held, so that holds that overlap can't starve it.
    pub fn hold(&mut self, range: RangeId, holder: Unique, now: Moment, at_most: Duration) {
        let new = || Hold { holders: Vec::new(), since: now, until: now, deferred: Vec::new() };
        let hold = self.by_range.entry(range).or_insert_with(new);
        hold.holders.push(holder);
        hold.until = hold.until.max(hold.since + at_most);
        self.next_lapse = Some(self.next_lapse.map_or(hold.until, |next| next.min(hold.until)));
    }

    pub fn next_lapse(&self) -> Option<Moment> {
        self.next_lapse
    }

    pub(super) fn includes(&self, range: RangeId) -> bool {
        self.by_range.contains_key(&range)
    }

    /// Where a message to the range has to wait, if it does.
    pub(super) fn queue_of(&mut self, range: RangeId) -> Option<&mut Vec<(NodeId, GroupMessage)>> {
        self.by_range.get_mut(&range).map(|hold| &mut hold.deferred)
    }

    /// No message may arrive after the news that its connection has broken.
    pub(super) fn on_lost(&mut self, node: NodeId) {
        self.by_range.values_mut().for_each(|hold| hold.deferred.retain(|(from, _)| *from != node));
    }

    /// Ends the holds that have no other holder.
    pub(super) fn release(&mut self, holder: Unique) -> Vec<Ended> {
        self.end(|hold| {
            hold.holders.retain(|&other| other != holder);
            hold.holders.is_empty()
        })
    }

    /// Ends the holds whose time is up.
    pub(super) fn lapse(&mut self, now: Moment) -> Vec<Ended> {
        match self.next_lapse {
            Some(next) if next <= now => self.end(|hold| hold.until <= now),
            _ => Vec::new(),
        }
    }

    fn end(&mut self, mut is_over: impl FnMut(&mut Hold) -> bool) -> Vec<Ended> {
        let ended = self.by_range.extract_if(.., |_, hold| is_over(hold));
        let ended = ended.map(|(range, hold)| Ended { range, deferred: hold.deferred }).collect();
        self.next_lapse = self.by_range.values().map(|hold| hold.until).min();
        ended
    }
}
