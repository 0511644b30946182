//! When to stand for election, and what is known of the leader.
//!
//! Voters stand one after another, in an order that differs from range to range, so votes are seldom split and
//! new leaders spread over the nodes.

use crate::{Surroundings, consensus::Consensus};
use oncekv_types::{NodeId, RangeId, ReplicaId, Term};
use oncekv_wire::Body;
use rand::{Rng, RngExt};

/// Between one voter's turn and the next one's.
const TURN_TICKS: u64 = 3;
/// A vote takes a sync at each end, and a busy disk makes each wait.
const VOTE_TICKS: u64 = 8;
const MOST_DOUBLINGS: u64 = 3;
/// Two nodes notice within this long of each other that a third has gone silent.
const NOTICE_TICKS: u64 = 4;
/// Until it has a successor, a former leader says again that it has stopped. The first time may have been lost.
const REMIND_TICKS: u64 = 5;
/// A leader's node can be up while its group has forgotten this follower. Heartbeats come several times as often.
const SILENCE_TICKS: u64 = 300;

#[derive(Default)]
pub struct Election {
    /// The last term that it led in, and the last whose leader is known to have stopped leading.
    led_term: Term,
    vacant_term: Term,
    /// It has followed a leader or been one, and has not been asked to take over since.
    was_led: bool,
    failovers: u64,
    /// A pre-vote that it ignored as it still had a leader, with the tick, the sender and the term.
    ignored: Option<(u64, ReplicaId, Term, Body)>,
    /// These three are ticks.
    stand_at: Option<u64>,
    aside_until: u64,
    heard_leader_at: u64,
}

/// Orders the nodes, differently for each range.
pub fn ticket(range: RangeId, node: NodeId) -> u64 {
    (node.0 ^ range.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// How many voters that are able go before this one. Stand-ins go last.
fn turn(raft: &Consensus, around: &impl Surroundings) -> u64 {
    let range = raft.range();
    let place = |node| (range.is_stand_in(node), ticket(range.id, node));
    range
        .voters()
        .filter(|&node| around.is_able(node) && !around.is_overdue(node) && place(node) < place(raft.node()))
        .count() as u64
}

/// How long the election for that term may take. It doubles with each term since the last leader's, or else on disks that
/// are slow enough, each election would be cut short by the next.
fn vote_ticks(raft: &Consensus, term: Term) -> u64 {
    VOTE_TICKS << term.0.saturating_sub(raft.last().term.0 + 1).min(MOST_DOUBLINGS)
}

impl Election {
    pub fn leader(&self, raft: &Consensus) -> Option<NodeId> {
        // Entries sent before a resignation can arrive after it, and Raft then follows their sender again.
        raft.address(raft.leader()?).filter(|_| raft.term() > self.vacant_term)
    }

    pub fn note_leader(&mut self, now: u64) {
        self.heard_leader_at = now;
        self.was_led = true;
    }

    pub fn has_heard_leader_lately(&self, now: u64) -> bool {
        now < self.heard_leader_at + SILENCE_TICKS
    }

    pub fn take_failovers(&mut self) -> u64 {
        std::mem::take(&mut self.failovers)
    }

    /// For a tick in which it leads, or has an able leader.
    pub fn tick_with_leader(&mut self, raft: &Consensus) {
        self.led_term = if raft.is_leader() { raft.term() } else { Term(0) };
        self.stand_at = None;
    }

    /// For any other tick.
    pub fn tick_without_leader(&mut self, raft: &mut Consensus, now: u64) {
        if self.led_term > self.vacant_term && now.is_multiple_of(REMIND_TICKS) {
            self.announce_resignation(raft);
        }
    }

    /// The turns begin when this is first asked.
    pub fn is_its_turn(&mut self, raft: &Consensus, around: &impl Surroundings) -> bool {
        // Saves wait while a leader is being replaced, and the voter before this one may be unable to stand.
        let (now, turn_ticks) = (around.tick(), if self.leader(raft).is_some() { 1 } else { TURN_TICKS });
        now >= *self.stand_at.get_or_insert(now + turn(raft, around) * turn_ticks)
    }

    /// Stands, if it could win and is not standing aside.
    pub fn stand(&mut self, raft: &mut Consensus, around: &impl Surroundings) -> bool {
        let stands = around.tick() >= self.aside_until && raft.range().has_quorum(|node| around.is_up(node));
        if stands {
            raft.campaign();
            self.stand_at = Some(around.tick() + TURN_TICKS);
        }
        stands
    }

    /// Puts its next try at a random time, so that two candidates don't stay in step.
    pub fn back_off(&mut self, now: u64, rng: &mut impl Rng) {
        self.stand_at = Some(now + 2 + rng.random_range(0..2 * TURN_TICKS));
    }

    pub fn resign(&mut self, raft: &mut Consensus) {
        if raft.is_leader() {
            self.led_term = raft.term();
            self.announce_resignation(raft);
        }
        raft.step_down();
    }

    fn announce_resignation(&self, raft: &mut Consensus) {
        for member in raft.others() {
            raft.say_in_term(member.replica, self.led_term, Body::Resign);
        }
    }

    pub fn ignore_pre_vote(&mut self, now: u64, from: ReplicaId, term: Term, body: Body) {
        self.ignored = Some((now, from, term, body));
    }

    /// A pre-vote whose sender was only quicker to notice that the leader has gone.
    pub fn take_ignored_pre_vote(&mut self, now: u64) -> Option<(ReplicaId, Term, Body)> {
        self.ignored.take().filter(|(at, ..)| now <= at + NOTICE_TICKS).map(|(_, from, term, body)| (from, term, body))
    }

    pub fn stand_aside_until(&mut self, tick: u64) {
        self.aside_until = tick;
    }

    /// A leader that resigns, or asks for votes, leads no more.
    pub fn note_vacancy(&mut self, raft: &mut Consensus, from: ReplicaId, term: Term, body: &Body) {
        match body {
            Body::Resign => self.vacant_term = self.vacant_term.max(term),
            Body::Vote { .. } if raft.leader() == Some(from) && term >= raft.term() => raft.forget_leader(),
            _ => {}
        }
    }

    /// Takes a request for a vote, a vote, or a leader's request to take over.
    pub fn receive(
        &mut self,
        raft: &mut Consensus,
        from: ReplicaId,
        term: Term,
        body: Body,
        around: &impl Surroundings,
    ) {
        let now = around.tick();
        match body {
            Body::Vote { pre, last, .. } if term > raft.term() && last >= raft.last() => {
                // Of two that stand at once with equal logs, one has to give way.
                if pre && raft.is_pre_candidate() {
                    if last == raft.last() && from > raft.replica() {
                        return;
                    }
                    raft.step_down();
                }
                self.stand_at = Some(now + vote_ticks(raft, term) + turn(raft, around));
            }
            // The candidate is behind this replica, which therefore need not wait for its turn.
            Body::Vote { pre: true, .. } if raft.is_follower() => self.stand_at = Some(now),
            Body::TakeOver if term == raft.term() => self.was_led = false,
            _ => {}
        }
        let was_candidate = raft.is_candidate();
        raft.step(from, term, body);
        if was_candidate && raft.is_leader() {
            self.failovers += u64::from(std::mem::replace(&mut self.was_led, true));
        }
        if raft.is_candidate() && !was_candidate {
            self.stand_at = Some(now + vote_ticks(raft, raft.term()) + turn(raft, around) * TURN_TICKS);
        }
    }
}
