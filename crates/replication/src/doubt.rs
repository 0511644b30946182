//! The rule for a replica whose disk may be old or empty.
//!
//! It may have voted, and acknowledged entries, that it no longer knows of. Whoever asked for that vote or sent
//! those entries does know. So it takes no part until every other member of the newest configuration that it has
//! seen has told it, afresh and durably, its term and the end of its log. It then gives no vote in the highest of
//! those terms, and supports no candidate whose log is behind the best of those logs.
//!
//! The best log may end with entries that never committed, and that every voter has lost since. So a replica that
//! stays below its floor with no leader asks everyone again. That is as safe as the first time, since a committed
//! entry never leaves a log. The floor never sinks below an entry that anyone has reported as committed.

use crate::{Group, Proposal, Surroundings};
use oncekv_types::{Descriptor, Member, Position, ReplicaId, Unique};
use oncekv_wire::Body;
use raft::INVALID_ID;
use std::collections::{BTreeMap, BTreeSet};

const INQUIRE_EVERY_TICKS: u64 = 3;
/// Long enough for whoever has the best log to be elected.
const REVIEW_AFTER_TICKS: u64 = 20;

pub struct Testimony {
    pub term: u64,
    pub last: Position,
    pub commit: Position,
}

/// One round of asking every other member.
pub struct Doubt {
    range: Descriptor,
    heard: BTreeMap<ReplicaId, Testimony>,
    gone: BTreeSet<ReplicaId>,
    inquire_at: u64,
    /// The tick at which it began. Answers to other rounds don't count.
    began: u64,
}

impl Doubt {
    pub fn new(range: Descriptor) -> Self {
        Self { range, heard: BTreeMap::new(), gone: BTreeSet::new(), inquire_at: 0, began: 0 }
    }

    fn round(&self, around: &impl Surroundings) -> Unique {
        Unique { boot: around.boot(), serial: self.began }
    }

    pub fn range(&self) -> &Descriptor {
        &self.range
    }

    fn unheard(&self, me: ReplicaId) -> Vec<Member> {
        let members = self.range.members.iter().copied();
        members
            .filter(|member| member.replica != me && !self.heard.contains_key(&member.replica))
            // A voter that is gone shows that the descriptor is old. Any other may be alone in knowing that it has left.
            .filter(|member| member.role.votes() || !self.gone.contains(&member.replica))
            .collect()
    }
}

impl Group {
    fn inquiry(&mut self) -> Option<&mut Doubt> {
        self.doubt.as_mut().or(self.review.as_mut())
    }

    /// The members that it has to hear from before it takes part again, or lowers its floor.
    pub fn awaited(&self) -> Vec<Member> {
        self.doubt.as_ref().or(self.review.as_ref()).map_or(Vec::new(), |inquiry| inquiry.unheard(self.replica()))
    }

    /// Takes note of a descriptor of its range, so that it asks the right members.
    pub fn learn_members(&mut self, range: &Descriptor) {
        if let Some(inquiry) = self.inquiry().filter(|inquiry| inquiry.range.generation < range.generation) {
            inquiry.range = range.clone();
        }
    }

    pub(crate) fn testify(&mut self, to: ReplicaId, round: Unique) {
        self.forget_progress(to);
        // Nothing commits on a learner's word, and it can't be elected to hand on what only it holds.
        let counts = self.votes() || self.unapplied(self.committed()).any(|command| Proposal::reconfigures(command));
        let commit = self.commit_position().max(self.ballot.proven);
        self.say(
            to,
            Body::Testify { round, last: if counts { self.last_readable().max(commit) } else { commit }, commit },
        );
    }

    pub(crate) fn hear(&mut self, from: ReplicaId, round: Unique, testimony: Testimony, around: &impl Surroundings) {
        if let Some(inquiry) = self.inquiry().filter(|inquiry| round == inquiry.round(around)) {
            inquiry.heard.insert(from, testimony);
            self.inquire(around);
        }
    }

    pub(crate) fn hear_gone(&mut self, from: ReplicaId, around: &impl Surroundings) {
        self.inquiry().into_iter().for_each(|inquiry| _ = inquiry.gone.insert(from));
        self.inquire(around);
    }

    /// Call each tick while it is not in doubt.
    pub(crate) fn review_floor(&mut self, around: &impl Surroundings) {
        if self.is_leader() || (self.last() >= self.ballot.floor && self.unreadable().is_none()) {
            self.review = None;
            return;
        }
        let inquire_at = around.tick() + REVIEW_AFTER_TICKS;
        self.review.get_or_insert_with(|| Doubt { inquire_at, began: around.tick(), ..Doubt::new(self.range.clone()) });
        if !self.has_able_leader(around) {
            self.inquire(around);
        }
    }

    /// Asks those that it has not heard from, or ends the round if there are none.
    pub(crate) fn inquire(&mut self, around: &impl Surroundings) {
        let (me, own_term, own_proven) = (self.replica(), self.term(), self.ballot.proven);
        let Some(inquiry) = self.inquiry() else { return };
        let unheard = inquiry.unheard(me);
        if !unheard.is_empty() {
            if around.tick() >= inquiry.inquire_at {
                inquiry.inquire_at = around.tick() + INQUIRE_EVERY_TICKS;
                let round = inquiry.round(around);
                for member in unheard {
                    self.addresses.insert(member.replica, member.node);
                    self.say(member.replica, Body::Inquire { round });
                }
            }
            return;
        }

        let term = inquiry.heard.values().map(|said| said.term).fold(own_term, u64::max);
        let proven = inquiry.heard.values().map(|said| said.commit).fold(own_proven, Position::max);
        self.ballot.floor = inquiry.heard.values().map(|said| said.last).fold(proven, Position::max);
        self.ballot.proven = proven;
        self.review = None;
        self.note_best_elsewhere(self.ballot.floor);
        if self.doubt.take().is_some() {
            self.raft.become_follower(term, INVALID_ID);
            if self.raft.vote == INVALID_ID {
                self.raft.vote = me.0;
            }
            // The ballot is written before any message that follows from this leaves.
            self.ballot.cleared = around.epoch();
        }
    }
}
