//! The rule for a replica whose disk may be old or empty.
//!
//! It may have voted, and acknowledged entries, that it no longer knows of. Whoever asked for that vote or sent
//! those entries does know. So it takes no part until every other member of the newest configuration that it has
//! seen has told it, afresh and durably, its term and the end of its log. It then gives no vote in the highest of
//! those terms, and supports no candidate whose log is behind the best of those logs.

use crate::{Group, Surroundings};
use oncekv_types::{BootId, Descriptor, Position, ReplicaId};
use oncekv_wire::Body;
use raft::INVALID_ID;
use std::collections::BTreeMap;

const INQUIRE_EVERY_TICKS: u64 = 3;

pub struct Doubt {
    range: Descriptor,
    heard: BTreeMap<ReplicaId, (u64, Position)>,
    inquire_at: u64,
}

impl Doubt {
    pub fn new(range: Descriptor) -> Self {
        Self { range, heard: BTreeMap::new(), inquire_at: 0 }
    }

    pub fn range(&self) -> &Descriptor {
        &self.range
    }

    pub fn learn(&mut self, range: Descriptor) {
        if range.generation > self.range.generation {
            self.range = range;
        }
    }
}

impl Group {
    pub(crate) fn testify(&mut self, to: ReplicaId, boot: BootId) {
        self.forget_progress(to);
        self.say(to, Body::Testify { boot, last: self.last().max(self.ballot.floor) });
    }

    pub(crate) fn hear(&mut self, from: ReplicaId, boot: BootId, said: (u64, Position), around: &impl Surroundings) {
        if let Some(doubt) = self.doubt.as_mut().filter(|_| boot == around.boot()) {
            doubt.heard.insert(from, said);
            self.inquire(around);
        }
    }

    /// Asks those that it has not heard from, or ends the doubt if there are none.
    pub(crate) fn inquire(&mut self, around: &impl Surroundings) {
        let me = self.replica();
        let Some(doubt) = &mut self.doubt else { return };
        let members = doubt.range.members.iter();
        let unheard: Vec<_> = members
            .filter(|member| member.replica != me && !doubt.heard.contains_key(&member.replica))
            .copied()
            .collect();
        if !unheard.is_empty() {
            if around.tick() >= doubt.inquire_at {
                doubt.inquire_at = around.tick() + INQUIRE_EVERY_TICKS;
                for member in unheard {
                    self.addresses.insert(member.replica, member.node);
                    self.say(member.replica, Body::Inquire { boot: around.boot() });
                }
            }
            return;
        }

        let term = doubt.heard.values().map(|&(term, _)| term).fold(self.raft.term, u64::max);
        self.ballot.floor = doubt.heard.values().map(|&(_, last)| last).fold(self.ballot.floor, Position::max);
        self.raft.become_follower(term, INVALID_ID);
        if self.raft.vote == INVALID_ID {
            self.raft.vote = me.0;
        }
        // The ballot is written before any message that follows from this leaves.
        self.ballot.cleared = around.epoch();
        self.doubt = None;
    }
}
