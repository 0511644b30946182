//! One round of asking the other members what this replica may have forgotten, and the rule for whom to wait for.
//!
//! Whatever a replica once did took effect only along with a majority, so another voter knows of it. It therefore
//! waits for every other voter of the latest descriptor that anyone has shown it. It waits for a non-voter only if
//! that may have been promoted already: if someone's log holds an entry to that end, or if this replica could have
//! committed one alone.

use crate::{Parked, Surroundings, consensus::Consensus};
use oncekv_types::{Descriptor, Epoch, Member, ReplicaId, Term, Unique};
use oncekv_wire::{Body, Incarnation, LogState};
use std::collections::{BTreeMap, BTreeSet};

const ASK_EVERY_TICKS: u64 = 3;

pub struct Inquiry {
    me: ReplicaId,
    range: Descriptor,
    /// Each with the member's term.
    replies: BTreeMap<ReplicaId, (Term, LogState)>,
    /// Members whose nodes say that they have dropped the replica.
    gone: BTreeSet<ReplicaId>,
    /// No node knows of anything later than `range`.
    is_unopposed: bool,
    /// It began once all had answered the round before.
    is_repeat: bool,
    /// Ticks. The first names the round, so that replies to earlier ones don't count.
    began: u64,
    ask_at: u64,
}

impl Inquiry {
    /// It first asks once `delay_ticks` have passed.
    pub fn new(me: ReplicaId, range: Descriptor, now: u64, delay_ticks: u64) -> Self {
        let (replies, gone) = Default::default();
        Self { me, range, replies, gone, is_unopposed: false, is_repeat: false, began: now, ask_at: now + delay_ticks }
    }

    fn round(&self, around: &impl Surroundings) -> Unique {
        Unique { boot: around.boot(), serial: self.began }
    }

    /// The latest descriptor that it has seen.
    pub fn range(&self) -> &Descriptor {
        &self.range
    }

    pub fn learn_members(&mut self, range: &Descriptor) {
        if self.range.generation < range.generation {
            self.range = range.clone();
            self.is_unopposed = false;
        }
    }

    pub fn note_unopposed(&mut self) {
        self.is_unopposed = true;
    }

    pub fn awaits_all_nodes(&self) -> bool {
        self.is_alone() && !self.is_unopposed
    }

    /// Whether this replica is a majority by itself.
    fn is_alone(&self) -> bool {
        self.range.has_quorum(|node| self.range.member(node).is_some_and(|member| member.replica == self.me))
    }

    pub fn on_reply(&mut self, from: ReplicaId, round: Unique, reply: (Term, LogState), around: &impl Surroundings) {
        if round == self.round(around) {
            self.replies.insert(from, reply);
        }
    }

    pub fn on_gone(&mut self, from: ReplicaId) {
        self.gone.insert(from);
    }

    /// The member has a new incarnation, which may not know that this replica has asked.
    pub fn ask_again(&mut self, member: ReplicaId) {
        self.replies.remove(&member);
    }

    /// No answer so far counts, nor one that is on its way.
    pub fn begin_new_round(&mut self) {
        (self.replies, self.gone, self.is_unopposed, self.is_repeat) = Default::default();
        // Beyond any tick, so that no other inquiry has this round.
        self.began += 1 << 48;
    }

    /// For a round that all have answered. It asks them again at once, unless this was the second time.
    pub fn repeat_once(&mut self) {
        if !self.is_repeat {
            self.begin_new_round();
            (self.is_repeat, self.ask_at) = (true, 0);
        }
    }

    pub fn has_heard(&self, member: ReplicaId) -> bool {
        self.replies.contains_key(&member)
    }

    pub fn replies(&self) -> impl Iterator<Item = &(Term, LogState)> {
        self.replies.values()
    }

    fn unheard(&self) -> impl Iterator<Item = Member> {
        self.range.members.iter().copied().filter(|member| member.replica != self.me && !self.has_heard(member.replica))
    }

    fn is_changing(&self, replica: ReplicaId) -> bool {
        self.replies().any(|(_, log)| log.changing.contains(&replica))
    }

    /// The round is over once there are none.
    pub fn awaited(&self) -> Vec<Member> {
        // A non-voter that has dropped its replica was removed, and never promoted. If a voter has, the descriptor is
        // out of date, and a later one will come.
        let may_be_promoted = |replica| (self.is_alone() || self.is_changing(replica)) && !self.gone.contains(&replica);
        self.unheard().filter(|member| member.role.votes() || may_be_promoted(member.replica)).collect()
    }

    /// Whether it waits only for members that are excused, and makes a majority with those that have replied with no gap.
    /// Ask only if this replica has none.
    pub fn is_excused(&self, around: &impl Surroundings) -> bool {
        let is_sound =
            |it: &Member| it.replica == self.me || (self.has_heard(it.replica) && !self.reports_gap(it.replica));
        self.awaited().iter().all(|member| around.is_excused(member.node))
            && self.range.has_quorum(|node| self.range.member(node).is_some_and(is_sound))
    }

    /// Whether this replica and the members that report a gap could have committed an entry among themselves.
    pub fn has_majority_of_gaps(&self) -> bool {
        let lost = |member: &Member| member.replica == self.me || self.reports_gap(member.replica);
        self.range.has_quorum(|node| self.range.member(node).is_some_and(lost))
    }

    fn reports_gap(&self, member: ReplicaId) -> bool {
        self.replies.get(&member).is_some_and(|(_, log)| log.has_gap)
    }

    /// Whether a voter has shown that nobody has acted as this replica since it parked, and that nobody can without asking it.
    ///
    /// At first only the trustee can. Once that has released the replica, a copy of its disk must ask every voter. So its deputy
    /// can then too, but either only for the one disk that is still in the `epoch` in which it parked.
    pub fn is_vouched_for(&self, &Parked { trustee, incarnation, deputy, .. }: &Parked, epoch: Epoch) -> bool {
        let knows_release = |voter| incarnation.is_held_by(epoch) && self.last_knew(voter, incarnation.released());
        self.last_knew(trustee, incarnation)
            || deputy.is_some_and(|deputy| knows_release(trustee) || knows_release(deputy))
    }

    /// Whether the trustee would no longer vouch for a copy of the parked disk. Until then, nobody may act as this replica.
    pub fn has_spent_parking(&self, &Parked { trustee, incarnation, deputy, .. }: &Parked) -> bool {
        self.has_heard(trustee) || deputy.is_some_and(|deputy| self.last_knew(deputy, incarnation.released()))
    }

    fn last_knew(&self, voter: ReplicaId, incarnation: Incarnation) -> bool {
        self.replies.get(&voter).is_some_and(|(_, log)| log.asker_was == incarnation)
            && may_vouch(&self.range, self.me, voter)
            && !self.is_changing(voter)
    }

    /// Asks those that have not replied, and those whose gap or change of members may have ended since, if it is time to.
    pub fn ask(&mut self, raft: &mut Consensus, around: &impl Surroundings) {
        if around.tick() >= self.ask_at {
            self.ask_at = around.tick() + ASK_EVERY_TICKS;
            let may_be_stale = |member: &Member| {
                self.replies.get(&member.replica).is_some_and(|(_, log)| log.has_gap || !log.changing.is_empty())
            };
            for member in self.unheard().chain(self.range.members.iter().copied().filter(may_be_stale)) {
                raft.note_address(member.replica, member.node);
                raft.say(member.replica, Body::Inquire { round: self.round(around) });
            }
        }
    }
}

/// Anyone else who acts as the parked replica must first ask the trustee, as long as that is a voter. And it can't stop
/// being one unawares, as long as nothing commits without it or the parked replica.
pub fn may_vouch(range: &Descriptor, parked: ReplicaId, trustee: ReplicaId) -> bool {
    let is_third = |node| range.member(node).is_some_and(|it| it.replica != parked && it.replica != trustee);
    range.members.iter().any(|it| it.replica == trustee && it.role.stays()) && !range.has_quorum(is_third)
}
