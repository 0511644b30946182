//! Takes each message, tick and change among the nodes to the owners that it concerns.

use super::{Group, Received, Ticked};
use crate::{Parked, Proposal, Surroundings, inquiry::may_vouch};
use oncekv_types::{Descriptor, LogIndex, Member, NodeId, Position, ReplicaId, Term};
use oncekv_wire::{Body, FollowerState, GroupMessage, Incarnation, Incarnations, LogState, RELAY_TERM};
use rand::Rng;

const ASK_RELAY_TICKS: u64 = 20;

impl Group {
    /// Call ten times a second.
    pub fn tick(&mut self, around: &impl Surroundings, may_stand: bool, rng: &mut impl Rng) -> Ticked {
        self.trust.close_gap(&self.raft);
        // Every voter has answered it, so none knows of the successor any more, and none will tell it again.
        if self.trust.is_yielding() && self.trust.inquiry().is_some_and(|inquiry| inquiry.awaited().is_empty()) {
            self.doubt(None, around);
        }
        if self.is_in_doubt() {
            self.inquire(around);
            return Ticked::Quietly;
        }
        self.release_parked(around);
        self.review_floor(around);
        if around.tick().is_multiple_of(ASK_RELAY_TICKS) && self.needs_relay(around) {
            let after = self.last();
            for member in self.raft.others() {
                self.raft.say(member.replica, Body::AskRelay { after });
            }
        }
        if self.is_leader() {
            self.adopt_commit(self.trust.proven());
            self.followers.tick(&mut self.raft, around);
        }
        if self.is_leader() || self.keeps_leader(around) {
            self.election.tick_with_leader(&self.raft);
            return Ticked::Quietly;
        }
        self.election.tick_without_leader(&mut self.raft, around.tick());
        self.seek_leader(around, may_stand, rng)
    }

    /// A tick with no leader does this. Call it in between too when a node has gone, so that its ranges' elections don't wait.
    pub fn seek_leader(&mut self, around: &impl Surroundings, may_stand: bool, rng: &mut impl Rng) -> Ticked {
        // The range takes no writes during a hand-over.
        let is_successor = |member: &Member| self.raft.hands_over_to(member.replica);
        if self.range().members.iter().any(|member| is_successor(member) && around.is_overdue(member.node)) {
            self.raft.abort_handover();
        }
        if self.is_in_doubt() || self.is_leader() || self.keeps_leader(around) {
            return Ticked::Quietly;
        }
        if let Some((from, term, body)) = self.election.take_ignored_pre_vote(around.tick()) {
            self.on_election(from, term, body, around);
        }
        if self.election.is_its_turn(&self.raft, around) && may_stand && self.stand(around) {
            self.election.back_off(around.tick(), rng);
            return Ticked::StoodForElection;
        }
        Ticked::Quietly
    }

    pub fn receive(&mut self, node: NodeId, message: GroupMessage, around: &impl Surroundings) -> Received {
        let GroupMessage { from, term, descriptor, body, incarnations, .. } = message;
        self.raft.note_address(from, node);
        let yields = self.yields_to_successor(&incarnations, around);
        if !yields {
            self.learn_incarnations(&incarnations, around);
        }
        if let Some(range) = &descriptor {
            self.learn_members(range);
        }
        self.release_parked(around);
        match body {
            _ if yields => {}
            // The third voter may find the trustee up first. Were they to serve before the release, and the trustee then to
            // die, the parked replica would wait for it.
            _ if !around.is_up(node) && self.parked_beside_absence(around).is_some() => {}
            Body::Fenced => {}
            // This comes from a node, which has no replica left to give its incarnation.
            Body::Gone => {
                if let Some(inquiry) = self.trust.inquiry_mut() {
                    inquiry.on_gone(from);
                }
                self.inquire(around);
            }
            _ if self.fence.refuses(from, &incarnations) => self.raft.say(from, Body::Fenced),
            Body::Inquire { round } => {
                self.followers.forget_progress(&mut self.raft, from);
                self.raft.say(from, Body::InquireReply { round, log: self.log_state(from, around) });
            }
            Body::InquireReply { round, log } => {
                let has_stored_mine = incarnations.of(self.replica()) == self.fence.own();
                if let Some(inquiry) = self.trust.inquiry_mut().filter(|_| has_stored_mine) {
                    inquiry.on_reply(from, round, (term, log), around);
                    self.inquire(around);
                }
            }
            Body::Heartbeat { .. } if self.is_in_doubt() => {
                let state = FollowerState::InDoubt;
                let reply =
                    Body::HeartbeatReply { state, applied: LogIndex(0), lacks: None, commit: Position::default() };
                self.raft.say_in_term(from, term, reply);
            }
            _ if self.is_in_doubt() => {}
            _ if term >= self.term() && self.contradicts(&body) => return Received::Diverged,
            Body::Heartbeat { commit, trimmed } => {
                self.raft.step(from, term, body);
                let leads = term == self.term() && self.note_leader(from, around);
                if leads {
                    return self.reply_to_heartbeat(from, commit, trimmed);
                }
            }
            Body::AskRelay { .. } if self.whole => {}
            Body::AskRelay { after } => self.raft.relay(from, after),
            Body::Append { .. } if !self.whole => {}
            Body::Append { after, commit, entries } if term == RELAY_TERM => {
                if self.needs_relay(around) {
                    self.raft.take_relayed(after, commit, entries);
                }
            }
            Body::Append { .. } => {
                self.raft.step(from, term, body);
                self.note_leader(from, around);
            }
            Body::Appended { index, rejected } => {
                self.followers.on_appended(&mut self.raft, (from, term), index, rejected)
            }
            Body::HeartbeatReply { state, applied, lacks, commit } => {
                self.adopt_commit(commit);
                self.followers.on_heartbeat_reply(&mut self.raft, (from, term), state, applied, lacks);
            }
            Body::Vote { .. } | Body::Voted { .. } | Body::TakeOver | Body::Resign => {
                self.on_election(from, term, body, around)
            }
        }
        Received::Done
    }

    /// What was on its way to the node is lost.
    pub fn on_down(&mut self, node: NodeId) {
        self.followers.on_down(&mut self.raft, node);
    }

    /// The node has restarted, so it leads nothing, and nothing is known of its replica.
    pub fn on_restart(&mut self, node: NodeId) {
        if self.leader() == Some(node) {
            self.raft.forget_leader();
        }
        self.followers.retain(|replica| self.raft.address(replica) != Some(node));
        self.on_down(node);
    }

    // Doubt and the fence.

    /// Some answer to its inquiry may have come from a folder that must not count. It asks every member again.
    pub fn drop_answers(&mut self) {
        self.trust.inquiry_mut().into_iter().for_each(|inquiry| inquiry.begin_new_round());
    }

    /// A replica that takes part, and hears of its successor, goes into doubt. To take a new incarnation would fence that
    /// one, which may be serving. So while its inquiry could not end anyway, it keeps the old one, and ignores the message.
    ///
    /// One that was in doubt already is the latest to have started, and the others may be waiting for its answers.
    fn yields_to_successor(&mut self, theirs: &Incarnations, around: &impl Surroundings) -> bool {
        if !self.fence.has_ended(theirs) {
            return false;
        }
        if !self.is_in_doubt() {
            self.resign();
            self.trust.begin_yielding(&self.raft, around.tick());
        }
        let lacks_a_voter = |range: &Descriptor| !range.voters().all(|node| around.is_up(node));
        self.trust.is_yielding() && self.trust.doubted_range().is_some_and(lacks_a_voter)
    }

    fn learn_incarnations(&mut self, theirs: &Incarnations, around: &impl Surroundings) {
        // A replica's id is the generation that added it. One that is whole has a log and a term too far on to help
        // a member that its descriptor shows to have left, so it needs no fence against that one.
        let range = self.raft.range();
        let has_left = |replica: ReplicaId| {
            self.whole && replica.0 <= range.generation.0 && range.members.iter().all(|it| it.replica != replica)
        };
        let released = self.fence.own().released();
        for replica in self.fence.learn(theirs, has_left) {
            if replica == self.replica() {
                if self.fence.own() != released {
                    self.trust.note_successor();
                }
                self.doubt(None, around);
                continue;
            }
            // Nothing that its earlier incarnation has said may count towards a majority any more.
            if let Some(inquiry) = self.trust.inquiry_mut() {
                inquiry.ask_again(replica);
            }
            self.followers.forget_progress(&mut self.raft, replica);
            if self.raft.is_candidate() {
                self.raft.step_down();
            }
        }
    }

    /// The replica that has parked with this one, if it is away, and another voter has been absent since. If none has, only
    /// the link between those two is broken, and they make no majority anyway.
    fn parked_beside_absence(&mut self, around: &impl Surroundings) -> Option<(ReplicaId, Incarnation)> {
        let (parked, incarnation) = self.fence.entrusted()?;
        let has_missed = self.fence.has_missed_third(incarnation, self.lacks_voter_beside(parked, around));
        let is_away = self.range().members.iter().any(|member| member.replica == parked && !around.is_up(member.node));
        (has_missed && is_away && !self.is_in_doubt()).then_some((parked, incarnation))
    }

    fn lacks_voter_beside(&self, parked: ReplicaId, around: &impl Surroundings) -> bool {
        self.range().members.iter().any(|it| it.replica != parked && it.role.votes() && !around.is_able(it.node))
    }

    /// The parked replica and the third voter make no majority as long as the trustee may vouch, so that gives up its right
    /// once the third is back. Every other voter must be, since a released replica asks them all after a reboot.
    pub fn release_parked(&mut self, around: &impl Surroundings) {
        let Some((parked, incarnation)) = self.parked_beside_absence(around) else { return };
        let mut thirds = self.raft.others();
        thirds.retain(|member| member.replica != parked && may_vouch(self.range(), parked, member.replica));
        if !thirds.is_empty() && !self.lacks_voter_beside(parked, around) {
            let mut released = self.fence.known().clone();
            released.learn(parked, incarnation.released());
            self.learn_incarnations(&released, around);
            // It only carries the incarnations.
            thirds.iter().for_each(|third| self.raft.say(third.replica, Body::Fenced));
        }
    }

    /// Ends this incarnation, and begins the next in doubt. To park, it needs a trustee, and to be released, a deputy too.
    fn doubt(&mut self, parking: Option<(ReplicaId, Option<ReplicaId>)>, around: &impl Surroundings) {
        // What it has said but not yet persisted would go out under the new incarnation.
        self.raft.take_messages();
        self.resign();
        let named = parking.and_then(|(trustee, deputy)| deputy.and(Some(trustee)));
        self.fence.renew_with_trustee(around.epoch(), named);
        if self.trust.takes_another_disk_s_place() {
            self.fence.leap();
        }
        let parked = parking.map(|(trustee, deputy)| Parked {
            trustee,
            deputy,
            incarnation: self.fence.own(),
            last: self.last(),
        });
        self.trust.doubt(&self.raft, around.tick(), parked);
        self.inquire(around);
    }

    /// The voter that it should park with in a clean stop, if another has crashed or stalled. Parking spares it the wait for that
    /// one after a reboot. In return it has to hear from the trustee after any restart, unless that releases it.
    ///
    /// `is_stopping` says that a node has begun a clean stop of its own, or has finished one.
    pub fn trustee(&self, around: &impl Surroundings, is_stopping: impl Fn(NodeId) -> bool) -> Option<ReplicaId> {
        let range = self.range();
        let has_crashed = |node| node != self.node() && !around.is_able(node) && !is_stopping(node);
        if !self.raft.votes() || !self.whole || self.is_in_doubt() || !range.voters().any(has_crashed) {
            return None;
        }
        let staying = self.raft.others().into_iter().filter(|it| around.is_able(it.node) && !is_stopping(it.node));
        staying.map(|member| member.replica).find(|&trustee| may_vouch(range, self.replica(), trustee))
    }

    /// It takes no further part until its node has restarted.
    pub fn park(&mut self, trustee: ReplicaId, around: &impl Surroundings) {
        let mut others = self.raft.others().into_iter().map(|member| member.replica).filter(|&other| other != trustee);
        let deputy = others.find(|&other| may_vouch(self.range(), self.replica(), other));
        self.doubt(Some((trustee, deputy)), around);
    }

    /// Whether it is in doubt with no other voter to ask. Its node must then ask every node that it knows.
    pub fn awaits_all_nodes(&self) -> bool {
        self.trust.awaits_all_nodes()
    }

    /// All of those have answered since the doubt began, and none knows of a change that this replica has forgotten.
    pub fn note_unopposed(&mut self) {
        self.trust.inquiry_mut().into_iter().for_each(|inquiry| inquiry.note_unopposed());
    }

    /// Whether it has parked, and its trustee has yet to store that.
    pub fn is_parking(&self) -> bool {
        self.trust.awaits_trustee()
    }

    fn inquire(&mut self, around: &impl Surroundings) {
        let has_unreadable = self.unreadable.entry(&self.raft).is_some();
        if let Some(floor) = self.trust.inquire(&mut self.raft, has_unreadable, around) {
            self.unreadable.note_best_elsewhere(floor, &self.raft);
        }
    }

    /// Asks the members again while it has no leader, and its floor or a damaged entry may be what prevents one.
    fn review_floor(&mut self, around: &impl Surroundings) {
        if self.is_leader() || (self.last() >= self.trust.floor() && self.unreadable.entry(&self.raft).is_none()) {
            return self.trust.end_review();
        }
        self.trust.begin_review(&self.raft, around.tick());
        if !self.has_able_leader(around) {
            self.inquire(around);
        }
    }

    /// A replica that can't lead may have a longer log, which sets this one's floor or denies it a vote.
    fn needs_relay(&self, around: &impl Surroundings) -> bool {
        self.whole && !self.is_leader() && !self.has_able_leader(around)
    }

    /// The latest entry that it knows to be committed, whether or not it holds it.
    fn known_commit(&self) -> Position {
        self.raft.commit().max(self.trust.proven())
    }

    fn log_state(&self, asker: ReplicaId, around: &impl Surroundings) -> LogState {
        // A non-voter can't be elected to hand on what only it holds, so that must not become anyone's floor.
        let may_vote =
            self.raft.votes() || self.unapplied(self.committed()).any(|command| Proposal::reconfigures(command));
        let commit = self.known_commit();
        LogState {
            last: if may_vote { self.unreadable.last_readable(&self.raft).max(commit) } else { commit },
            commit,
            changing: self.raft.changing_voters(),
            asker_was: self.fence.previous(asker),
            has_gap: self.trust.may_have_gap(&self.raft, around),
        }
    }

    // Following.

    /// Whether the message calls an entry committed that can't be in one log with those that are committed here.
    ///
    /// No fault of the model leads to that. A disk that went back together with its witness does.
    fn contradicts(&self, body: &Body) -> bool {
        let own = self.raft.commit();
        let conflicts = |other: Position| match other.index <= own.index {
            true => other.term > own.term || self.position(other.index).is_some_and(|here| here != other),
            false => other.term < own.term,
        };
        match *body {
            Body::Heartbeat { commit, trimmed } => conflicts(commit) || conflicts(trimmed),
            Body::Append { after, commit, .. } => after.index <= commit && conflicts(after),
            _ => false,
        }
    }

    /// Returns whether Raft takes the sender for the leader.
    fn note_leader(&mut self, from: ReplicaId, around: &impl Surroundings) -> bool {
        let leads = self.raft.leader() == Some(from);
        if leads {
            self.election.note_leader(around.tick());
            self.reconsider_unreadable();
        }
        leads
    }

    /// Under a leader, the entry may have spread since the members were asked.
    fn reconsider_unreadable(&mut self) {
        if let Some(position) = self.unreadable.entry(&self.raft) {
            self.note_unreadable(position.index);
        }
    }

    fn reply_to_heartbeat(&mut self, leader: ReplicaId, commit: Position, trimmed: Position) -> Received {
        self.announced = commit.index;
        // A heartbeat comes behind every entry sent before it, so what the log lacks now is not on its way.
        let can_follow = self.learn_commit(trimmed) && self.whole;
        let lacks = (!self.learn_commit(commit)).then_some(commit.index);
        let state = if can_follow { self.own_state() } else { FollowerState::CatchingUp };
        let applied = if can_follow { self.raft.synced_commit() } else { LogIndex(0) };
        let commit = self.known_commit().max(self.snapshot);
        self.sound_replies += u64::from(state == FollowerState::Sound);
        self.raft.say(leader, Body::HeartbeatReply { state, applied, lacks, commit });
        if can_follow { Received::Done } else { Received::MustCopy }
    }

    // Elections.

    /// Otherwise it stands, and supports others that do.
    fn keeps_leader(&self, around: &impl Surroundings) -> bool {
        self.has_able_leader(around) && !self.leader().is_some_and(|leader| around.is_overdue(leader))
    }

    /// Stands now, if it may and could win.
    pub fn stand(&mut self, around: &impl Surroundings) -> bool {
        let stands = self.is_eligible() && self.election.stand(&mut self.raft, around);
        if stands {
            self.start_leading();
        }
        stands
    }

    fn is_eligible(&self) -> bool {
        self.raft.votes()
            && self.whole
            && self.is_synced()
            && !self.is_in_doubt()
            && !self.unreadable.is_disowned(&self.raft)
            && self.applied().index == self.committed()
            && self.last() >= self.trust.floor()
    }

    /// Does nothing unless it leads.
    pub(super) fn start_leading(&mut self) {
        if self.is_leader() {
            self.reconsider_unreadable();
            self.followers.greet(&mut self.raft);
        }
    }

    fn on_election(&mut self, from: ReplicaId, term: Term, mut body: Body, around: &impl Surroundings) {
        self.election.note_vacancy(&mut self.raft, from, term, &body);
        // Raft would commit up to this entry, and a replica that is not whole must not.
        if let (false, Body::Vote { commit, .. } | Body::Voted { commit, .. }) = (self.whole, &mut body) {
            *commit = Position::default();
        }
        if let Body::Vote { last, .. } = &mut body
            && self.unreadable.gives_way_to(*last, &self.raft)
        {
            *last = self.last().max(*last);
        }
        match body {
            Body::Vote { pre: true, .. } if self.keeps_leader(around) => {
                self.followers.heartbeat_soon(&self.raft, from);
                self.election.ignore_pre_vote(around.tick(), from, term, body);
            }
            Body::Vote { last, .. } if last < self.trust.floor() => {}
            Body::TakeOver if !self.is_eligible() => {}
            _ => {
                self.election.receive(&mut self.raft, from, term, body, around);
                self.start_leading();
            }
        }
    }
}
