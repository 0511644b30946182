//! The rule for a replica whose disk may be old or empty: it is *in doubt*.
//!
//! It may have voted, and acknowledged entries, that it no longer knows of. Whoever asked for that vote or sent
//! those entries does know. So it takes no part until an [`Inquiry`] has told it the others' terms and the ends of
//! their logs. It then gives no vote in the highest of those terms, and supports no candidate whose log is behind the
//! best of those logs, which is its *floor*.
//!
//! The best log may end with entries that never committed, and that every voter has lost since. So a replica that
//! stays below its floor with no leader asks again. That is as safe as the first time, since a committed entry never
//! leaves a log. The floor never sinks below an entry that anyone has reported as committed.
//!
//! A replica that stops cleanly while a voter is down *parks*: it goes into doubt at once, and names one voter as its
//! trustee. After the restart, that one's word is enough if it shows that nobody has acted as the replica meanwhile.
//! If the third voter returns first, the trustee *releases* the replica, which then needs it no more than any other does.
//!
//! All that rests on someone else still having what this replica forgot. A replica that *knows* that it has lost synced
//! entries has a *gap*, until its log has reached a floor. If the replicas with gaps make a majority, a committed entry
//! may be in no log, and none of them takes a floor. The range then waits for an operator. A replica that begins empty
//! in another folder's place has a gap too.
//!
//! An operator may *excuse* a voter that is down, by vouching that the other disks are current. A majority of replicas with
//! no gaps then goes on from its own logs, as in plain Raft. That doesn't go for a disk in whose place another has run
//! since, as only the excused voter may know what that one acknowledged.
//!
//! A replica that alone is a majority has no voter to ask, and the range may have gained voters since its disk was
//! copied. It stays in doubt until its node has found that no other node knows of that.

use crate::{Ballot, Parked, Surroundings, consensus::Consensus, inquiry::Inquiry};
use oncekv_types::{Descriptor, Epoch, Position, Term};

/// Long enough for whoever has the best log to be elected.
const REVIEW_AFTER_TICKS: u64 = 20;
/// Should the operator be wrong, an excused voter may have won a term of which no other knows. Two leaders of one term
/// would leave different entries at one position, which nothing notices. So the others leap over so many terms.
const EXCUSED_TERMS: u64 = 1 << 20;

enum State {
    Clear,
    /// It takes part, and asks whether its floor is still needed.
    Reviewing(Inquiry),
    InDoubt(Inquiry),
    /// In doubt because it has heard of a successor while it took part. It has yet to take a new incarnation.
    Yielding(Inquiry),
    /// In doubt until the process ends. It asks only so that the trustee stores the incarnation that it parked with.
    Parking(Inquiry),
}

pub struct Trust {
    state: State,
    has_gap: bool,
    /// These six are as in the [`Ballot`].
    has_had_successor: bool,
    emptied: Option<bool>,
    floor: Position,
    proven: Position,
    cleared: Epoch,
    parked: Option<Parked>,
}

impl Trust {
    pub fn new(ballot: &Ballot, raft: &Consensus, epoch: Epoch) -> Self {
        let state = match ballot.cleared == epoch {
            true => State::Clear,
            false => State::InDoubt(Inquiry::new(raft.replica(), raft.range().clone(), 0, 0)),
        };
        // Damage may have cost it entries, and left the ballot.
        let parked = ballot.parked.filter(|parked| parked.last == raft.last());
        let Ballot { floor, proven, cleared, has_had_successor, .. } = *ballot;
        // It may have ended between reaching its floor and noting that.
        let emptied = ballot.emptied.filter(|_| floor == Position::default() || raft.last() < floor);
        Self { state, has_gap: emptied.is_some(), has_had_successor, emptied, floor, proven, cleared, parked }
    }

    /// Its own fields of the ballot.
    pub fn ballot(&self) -> Ballot {
        let Self { floor, proven, cleared, parked, emptied, has_had_successor, .. } = *self;
        Ballot { floor, proven, cleared, parked, emptied, has_had_successor, ..Ballot::default() }
    }

    pub fn is_written_in(&self, ballot: &Ballot) -> bool {
        (self.floor, self.proven, self.cleared, self.parked, self.emptied)
            == (ballot.floor, ballot.proven, ballot.cleared, ballot.parked, ballot.emptied)
            && self.has_had_successor == ballot.has_had_successor
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubted_range().is_some()
    }

    /// While it is in doubt, the latest descriptor that it has seen.
    pub fn doubted_range(&self) -> Option<&Descriptor> {
        match &self.state {
            State::InDoubt(it) | State::Yielding(it) | State::Parking(it) => Some(it.range()),
            State::Clear | State::Reviewing(_) => None,
        }
    }

    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Whether it would still lack something, should its disk turn out to be old.
    pub fn rests_on_its_disk(&self, raft: &Consensus) -> bool {
        self.is_in_doubt() || raft.last() < self.floor
    }

    /// Until every node has judged this disk, it counts as having one. Any of them may be the only one that has heard
    /// two old disks since they were copied.
    pub fn may_have_gap(&self, raft: &Consensus, around: &impl Surroundings) -> bool {
        let mut members = self.doubted_range().into_iter().flat_map(|range| &range.members);
        self.has_gap
            || (self.rests_on_its_disk(raft) && around.awaits_judges())
            || members.any(|member| member.role.votes() && around.may_yet_prove_old(member.node))
    }

    /// Whether it needs no more answers from its members, but can't go on while it may have a gap.
    pub fn needs_judges(&self, raft: &Consensus, around: &impl Surroundings) -> bool {
        let is_answered = |it: &Inquiry| it.awaited().iter().all(|member| around.is_excused(member.node));
        around.awaits_judges() && self.rests_on_its_disk(raft) && self.inquiry().is_some_and(is_answered)
    }

    pub fn open_gap(&mut self) {
        self.has_gap = true;
    }

    pub fn takes_another_disk_s_place(&self) -> bool {
        self.emptied.is_some() || self.has_had_successor
    }

    /// It holds until the doubt ends.
    pub fn note_successor(&mut self) {
        self.has_had_successor = true;
    }

    /// Does nothing until the synced log has reached the floor.
    pub fn close_gap(&mut self, raft: &Consensus) {
        if self.has_gap && !self.is_in_doubt() && raft.position(raft.persisted()) >= Some(self.floor) {
            (self.has_gap, self.emptied) = (false, None);
        }
    }

    /// Whether all the voters have answered, and still nobody can tell what was committed.
    pub fn may_have_lost_commits(&self) -> bool {
        self.has_gap && self.inquiry().is_some_and(|it| it.awaited().is_empty() && it.has_majority_of_gaps())
    }

    /// Whether it is in doubt, alone is a majority, and has yet to be told that it is unopposed.
    pub fn awaits_all_nodes(&self) -> bool {
        matches!(&self.state, State::InDoubt(inquiry) if inquiry.awaits_all_nodes())
    }

    pub fn floor(&self) -> Position {
        self.floor
    }

    pub fn proven(&self) -> Position {
        self.proven
    }

    pub fn inquiry(&self) -> Option<&Inquiry> {
        match &self.state {
            State::Clear => None,
            State::Reviewing(it) | State::InDoubt(it) | State::Yielding(it) | State::Parking(it) => Some(it),
        }
    }

    pub fn inquiry_mut(&mut self) -> Option<&mut Inquiry> {
        match &mut self.state {
            State::Clear => None,
            State::Reviewing(it) | State::InDoubt(it) | State::Yielding(it) | State::Parking(it) => Some(it),
        }
    }

    /// Begins a new inquiry, for a new incarnation.
    pub fn doubt(&mut self, raft: &Consensus, now: u64, parked: Option<Parked>) {
        self.enter(if parked.is_some() { State::Parking } else { State::InDoubt }, raft, now);
        self.parked = parked;
    }

    /// Goes into doubt with the incarnation that it has. Only [`Trust::doubt`] leads out of that.
    pub fn begin_yielding(&mut self, raft: &Consensus, now: u64) {
        self.enter(State::Yielding, raft, now);
    }

    pub fn is_yielding(&self) -> bool {
        matches!(self.state, State::Yielding(_))
    }

    fn enter(&mut self, doubt: fn(Inquiry) -> State, raft: &Consensus, now: u64) {
        let mut inquiry = Inquiry::new(raft.replica(), raft.range().clone(), now, 0);
        if let Some(earlier) = self.inquiry() {
            inquiry.learn_members(earlier.range());
        }
        self.state = doubt(inquiry);
        self.cleared = Epoch::default();
    }

    pub fn awaits_trustee(&self) -> bool {
        matches!((&self.state, self.parked), (State::Parking(inquiry), Some(it)) if !inquiry.has_heard(it.trustee))
    }

    pub fn begin_review(&mut self, raft: &Consensus, now: u64) {
        if let State::Clear = self.state {
            self.state = State::Reviewing(Inquiry::new(raft.replica(), raft.range().clone(), now, REVIEW_AFTER_TICKS));
        }
    }

    pub fn end_review(&mut self) {
        if let State::Reviewing(_) = self.state {
            self.state = State::Clear;
        }
    }

    /// Asks those that have not replied, or ends the inquiry. Returns the new floor, if that has set one.
    pub fn inquire(
        &mut self,
        raft: &mut Consensus,
        has_unreadable: bool,
        around: &impl Surroundings,
    ) -> Option<Position> {
        // n2 has acknowledged an entry, and asks n3, which then gets it. n1 commits it unsynced, crashes, and answers without it.
        // No fence takes that acknowledgement back. But n1 has stopped leading before it answers so, and n3 is asked after that.
        if let State::Reviewing(inquiry) = &mut self.state
            && has_unreadable
            && inquiry.awaited().is_empty()
        {
            inquiry.repeat_once();
        }
        let is_answered = |inquiry: &Inquiry| {
            let may_lack_commits = self.may_have_gap(raft, around) && inquiry.has_majority_of_gaps();
            inquiry.awaited().is_empty() && !may_lack_commits && !self.awaits_all_nodes()
        };
        let mut skipped_terms = 0;
        let floor = match &self.state {
            State::InDoubt(inquiry) | State::Reviewing(inquiry) if is_answered(inquiry) => {
                self.proven = inquiry.replies().map(|(_, log)| log.commit).fold(self.proven, Position::max);
                self.floor = inquiry.replies().map(|(_, log)| log.last).fold(self.proven, Position::max);
                Some(self.floor)
            }
            // It has forgotten nothing, so the floor that it had still holds.
            State::InDoubt(inquiry)
                if self.parked.is_some_and(|parked| inquiry.is_vouched_for(&parked, around.epoch())) =>
            {
                None
            }
            // Its floor doesn't sink, as the voter that showed it may be the one that is excused.
            State::InDoubt(inquiry)
                if !self.may_have_gap(raft, around)
                    && !self.has_had_successor
                    && !self.awaits_all_nodes()
                    && inquiry.is_excused(around)
                    && self.parked.is_none_or(|parked| inquiry.has_spent_parking(&parked)) =>
            {
                self.proven = inquiry.replies().map(|(_, log)| log.commit).fold(self.proven, Position::max);
                self.floor =
                    inquiry.replies().map(|(_, log)| log.last).fold(self.floor.max(self.proven), Position::max);
                skipped_terms = EXCUSED_TERMS;
                Some(self.floor)
            }
            _ => {
                self.inquiry_mut()?.ask(raft, around);
                return None;
            }
        };
        if let State::InDoubt(inquiry) = std::mem::replace(&mut self.state, State::Clear) {
            let latest = inquiry.replies().map(|(term, _)| *term).fold(raft.term(), Term::max);
            raft.abstain(Term(latest.0 + skipped_terms));
            self.cleared = around.epoch();
            (self.parked, self.has_had_successor) = (None, false);
        }
        floor
    }
}
