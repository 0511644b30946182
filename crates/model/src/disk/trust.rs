//! Doubt, parking, gaps, and the review of a floor.

use super::{Body, Disk, Feat, Incarnation, Position, Role, changes};
use crate::{
    Bounds, Flaw,
    members::{REPLICAS, Set, only, those},
};

/// What a review's second round adds to the number of its first.
const SECOND_ROUND: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reply {
    term: u8,
    last: Position,
    commit: Position,
    changing: Set,
    asker_was: Incarnation,
    has_gap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Parked {
    trustee: usize,
    deputy: Option<usize>,
    incarnation: Incarnation,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inquiry {
    /// The latest that it has heard of.
    pub generation: u8,
    /// Tells reviews apart. In doubt it is zero, as the incarnation does that.
    round: u8,
    replies: [Option<Reply>; REPLICAS],
}

impl Inquiry {
    /// Those that it asks. A sole voter asks every node.
    fn audience(&self, me: usize, bounds: &Bounds) -> Set {
        let members = bounds.generations()[self.generation as usize];
        let asks_all = members.has_quorum(only(me)) && bounds.flaw != Some(Flaw::TrustAlone);
        (if asks_all { bounds.everyone() } else { members.all }) & !only(me)
    }

    pub(super) fn ask(&self, me: usize, to: usize, bounds: &Bounds) -> Option<Body> {
        let is_asked = self.audience(me, bounds) & only(to) != 0;
        let is_due = self.replies[to].is_none_or(|reply| reply.has_gap || reply.changing != 0);
        (is_asked && is_due).then_some(Body::Inquire { round: self.round })
    }

    pub fn ask_again(&mut self, replica: usize) {
        self.replies[replica] = None;
    }

    pub(super) fn heard(&self) -> Set {
        those(|replica| self.replies[replica].is_some())
    }

    fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.replies.iter().flatten()
    }
}

impl Disk {
    pub(super) fn inquiry(&self) -> Option<&Inquiry> {
        match &self.role {
            Role::InDoubt { inquiry, .. } => Some(inquiry),
            _ => self.review.as_ref(),
        }
    }

    pub(super) fn inquiry_mut(&mut self) -> Option<&mut Inquiry> {
        match &mut self.role {
            Role::InDoubt { inquiry, .. } => Some(inquiry),
            _ => self.review.as_mut(),
        }
    }

    pub(super) fn doubt(&mut self, parked: Option<Parked>, bounds: &Bounds) {
        // Its replica is made only once some descriptor names it.
        let named = bounds.generations().iter().position(|members| members.all & only(self.replica) != 0);
        let generation = self.latest_generation().max(named.unwrap_or(0) as u8);
        self.role = Role::InDoubt { inquiry: Inquiry { generation, ..Inquiry::default() }, parked, stopping: false };
        self.review = None;
        if bounds.flaw != Some(Flaw::NoFence) {
            let leaps = bounds.bare && (self.has_gap || self.has_had_successor) && bounds.flaw != Some(Flaw::NoLeap);
            let own = &mut self.incarnations[self.replica];
            *own = Incarnation {
                number: own.number + 1 + u8::from(leaps) * Incarnation::LEAP,
                holder: self.epoch,
                trustee: None,
            };
        }
    }

    /// It starts with no witness.
    pub fn reboot(&mut self, epoch: u8, bounds: &Bounds) {
        let parked = if let Role::InDoubt { parked, .. } = self.role { parked } else { None };
        // Without rollbacks no judge has anything to say, and this would only multiply the states.
        self.awaits_judges |= bounds.rollbacks > 0;
        self.drop_tail();
        self.epoch = epoch;
        self.role = Role::Follower;
        self.previous = Default::default();
        self.unreadable = None;
        self.relay = None;
        self.doubt(parked, bounds);
        if self.inquiry().is_some_and(|inquiry| inquiry.audience(self.replica, bounds) == 0) {
            self.role = Role::Follower;
        }
    }

    /// It starts with its witness.
    pub fn restart(&mut self, bounds: &Bounds) {
        self.reboot(self.epoch, bounds);
    }

    /// It has to reboot next.
    pub fn wipe(&mut self, bounds: &Bounds) {
        *self = Self { has_gap: bounds.flaw != Some(Flaw::EmptyWithoutGap), ..self.emptied() };
    }

    /// Damage to its journal leaves only this many entries. It has to reboot next.
    pub fn lose(&mut self, kept: usize) {
        self.drop_tail();
        self.log.truncate(kept);
        self.commit = self.commit.min(kept);
        self.has_gap = true;
        self.role = Role::Follower;
    }

    pub(super) fn close_gap(&mut self) {
        if !self.is_in_doubt() && self.last() >= self.floor {
            (self.has_gap, self.awaits_judges, self.is_old) = (false, false, false);
        }
    }

    pub fn may_park(&self, trustee: usize, bounds: &Bounds) -> bool {
        let members = self.members(bounds);
        self.takes_part()
            && trustee != self.replica
            && members.votes(self.replica)
            && members.may_vouch(self.replica, trustee)
    }

    pub fn park(&mut self, trustee: usize, bounds: &Bounds) {
        self.sync(bounds);
        self.doubt(None, bounds);
        let may_stand_in = |&other: &usize| {
            other != trustee && other != self.replica && self.members(bounds).may_vouch(self.replica, other)
        };
        let deputy = (0..REPLICAS).find(may_stand_in).filter(|_| bounds.releases > 0);
        self.incarnations[self.replica].trustee = deputy.and(Some(trustee as u8));
        let inquiry = Inquiry { generation: self.generation(), ..Inquiry::default() };
        let parked = Some(Parked { trustee, deputy, incarnation: self.incarnations[self.replica] });
        self.role = Role::InDoubt { inquiry, parked, stopping: true };
    }

    pub fn may_release(&self, parked: usize, bounds: &Bounds) -> bool {
        let may_be_any = bounds.flaw == Some(Flaw::AnyoneReleases) && parked != self.replica;
        self.takes_part()
            && self.incarnations[parked].trustee.is_some_and(|it| may_be_any || it as usize == self.replica)
    }

    pub fn release(&mut self, parked: usize, bounds: &Bounds) {
        let mut incarnations = self.incarnations;
        incarnations[parked] = incarnations[parked].released();
        self.learn(&incarnations, bounds);
    }

    pub fn may_review(&self) -> bool {
        let has_cause = self.last() < self.floor || self.unreadable.is_some();
        self.takes_part() && !self.is_leader() && self.review.is_none() && has_cause
    }

    pub fn begin_review(&mut self, round: u8) {
        self.review = Some(Inquiry { generation: self.generation(), round, ..Inquiry::default() });
    }

    pub(super) fn reply(&self, asker: usize, bounds: &Bounds) -> Reply {
        let votes = bounds.generations()[self.generation() as usize].votes(self.replica);
        let unapplied = &bounds.generations()[self.generation() as usize + 1..changes(&self.log) as usize + 1];
        let commit = self.position(self.commit).max(self.proven);
        Reply {
            term: self.term,
            last: if votes { self.last_readable().max(commit) } else { commit },
            // Without reviews no floor sinks, and this would only multiply the states.
            commit: if bounds.reviews > 0 { commit } else { (0, 0) },
            changing: unapplied.iter().fold(0, |set, members| set | (members.old ^ members.new)),
            asker_was: self.previous[asker],
            has_gap: self.may_have_gap(bounds),
        }
    }

    pub(super) fn hear(&mut self, from: usize, round: u8, reply: Reply, bounds: &Bounds) {
        let Some(inquiry) = self.inquiry_mut().filter(|inquiry| inquiry.round == round) else { return };
        inquiry.replies[from] = Some(reply);
        let inquiry = *inquiry;
        if self.is_stopping() {
            return;
        }
        let me = self.replica;
        let members = bounds.generations()[inquiry.generation as usize];
        let changing = inquiry.replies().fold(0, |set, reply| set | reply.changing);
        let unheard = those(|replica| inquiry.replies[replica].is_none()) & inquiry.audience(me, bounds);
        let awaited = if members.has_quorum(only(me)) { unheard } else { unheard & (members.voters() | changing) };
        let gaps = only(me) | those(|replica| inquiry.replies[replica].is_some_and(|reply| reply.has_gap));
        let last_knew = |voter: usize, incarnation| {
            let stays = members.may_vouch(me, voter) && changing & only(voter) == 0;
            let is_unused = |reply: Reply| reply.asker_was == incarnation || bounds.flaw == Some(Flaw::VouchAgain);
            stays && inquiry.replies[voter].is_some_and(is_unused)
        };
        let is_released = |Parked { trustee, deputy, incarnation }| {
            let is_same_disk = incarnation.holder == self.epoch || bounds.flaw == Some(Flaw::ReleaseAnyDisk);
            let knows = |voter| is_same_disk && last_knew(voter, incarnation.released());
            deputy.is_some_and(|deputy| knows(trustee) || knows(deputy))
        };
        let parked = if let Role::InDoubt { parked, .. } = self.role { parked } else { None };
        if awaited == 0 {
            if self.may_have_gap(bounds) && members.has_quorum(gaps) && bounds.flaw != Some(Flaw::IgnoreGaps) {
                self.feat = Some(Feat::HeldByGaps);
                return;
            }
            // Without tails, a second round would only multiply the states.
            let asks_twice = self.unreadable.is_some() && bounds.tails > 0 && bounds.flaw != Some(Flaw::AskOnce);
            if let Some(review) = self.review.as_mut().filter(|review| asks_twice && review.round < SECOND_ROUND) {
                (review.round, review.replies) = (review.round + SECOND_ROUND, Default::default());
                return;
            }
            self.feat = (unheard != 0).then_some(Feat::ClearedWithoutNonVoter);
            self.take_floor(&inquiry);
        } else if parked.is_some_and(|parked| last_knew(parked.trustee, parked.incarnation)) {
            self.feat = Some(Feat::ClearedByTrustee);
        } else if parked.is_some_and(is_released) {
            self.feat = Some(Feat::ClearedAsReleased);
        } else {
            return;
        }
        self.end_inquiry(&inquiry);
    }

    /// With all excused that have not replied.
    pub fn may_go_on_excused(&self, bounds: &Bounds) -> bool {
        let Role::InDoubt { inquiry, parked, stopping: false } = self.role else { return false };
        let is_sound = |has_gap: bool| !has_gap || bounds.flaw == Some(Flaw::ExcuseBesideGaps);
        let sound = only(self.replica) | those(|it| inquiry.replies[it].is_some_and(|reply| is_sound(reply.has_gap)));
        let is_spent = |Parked { trustee, deputy, incarnation }| {
            let knows_release = |reply: Reply| reply.asker_was == incarnation.released();
            inquiry.replies[trustee].is_some() || deputy.and_then(|it| inquiry.replies[it]).is_some_and(knows_release)
        };
        is_sound(self.may_have_gap(bounds))
            && (!self.has_had_successor || bounds.flaw == Some(Flaw::ExcuseReplacedDisk))
            && self.members(bounds).has_quorum(sound)
            && (parked.is_none_or(is_spent) || bounds.flaw == Some(Flaw::ExcuseTrustee))
    }

    pub fn go_on_excused(&mut self) {
        let (inquiry, floor) = (*self.inquiry().expect("it is in doubt"), self.floor);
        self.take_floor(&inquiry);
        (self.floor, self.feat) = (self.floor.max(floor), Some(Feat::Excused));
        self.end_inquiry(&inquiry);
    }

    fn end_inquiry(&mut self, inquiry: &Inquiry) {
        self.review = None;
        if self.is_in_doubt() {
            self.term = inquiry.replies().map(|reply| reply.term).fold(self.term, u8::max);
            self.role = Role::Follower;
            (self.has_voted, self.has_had_successor) = (true, false);
        }
    }

    fn take_floor(&mut self, inquiry: &Inquiry) {
        self.proven = inquiry.replies().map(|reply| reply.commit).fold(self.proven, Position::max);
        let floor = inquiry.replies().map(|reply| reply.last).fold(self.proven, Position::max);
        if self.review.is_some() && floor < self.floor {
            self.feat = Some(Feat::LoweredFloor);
        }
        self.floor = floor;
        self.note_best_elsewhere(floor);
    }
}
