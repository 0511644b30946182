//! A leader's dealings with its followers: it counts their acknowledgements, sends heartbeats, and hands over.
//!
//! Invariant: Raft counts an acknowledgement only once the leader's own disk has the entry too. The one way past that is
//! [`crate::Group::commit_unsynced`].

use crate::{Surroundings, consensus::Consensus, election::ticket, lag::Lag, learner::Learning};
use oncekv_types::{LogIndex, Member, NodeId, Position, ReplicaId, Role, Term};
use oncekv_wire::{Body, FollowerState};
use std::collections::BTreeMap;

const HEARTBEAT_TICKS: u64 = 2;
/// For a follower that has everything.
const IDLE_HEARTBEAT_TICKS: u64 = 80;
const HANDOVER_TICKS: u64 = 10;

/// What a leader knows of a follower, beyond Raft's progress.
#[derive(Default)]
struct Follower {
    /// The term that this was learnt in.
    term: Term,
    state: Option<FollowerState>,
    applied: LogIndex,
    /// Acknowledged, but not counted until the leader's own disk has it too.
    held_ack: LogIndex,
    /// The tick of the last heartbeat, and whether the next should come at once.
    heartbeat_at: u64,
    urgent: bool,
    /// The index at which a probe has ended since the last heartbeat.
    resumed_at: Option<LogIndex>,
    matched_at_reply: LogIndex,
    /// The commit index at the last two heartbeats. A follower that has the older of them keeps up.
    commits: [LogIndex; 2],
    lag: Lag,
    /// It matters only for a learner.
    learning: Learning,
    /// What it had, and what was due, when [`Followers::take_progress`] last saw it sound.
    counted: Option<(LogIndex, LogIndex)>,
}

#[derive(Default)]
pub struct Followers {
    all: BTreeMap<ReplicaId, Follower>,
    handover_until: u64,
}

impl Followers {
    fn get(&self, raft: &Consensus, node: NodeId) -> Option<&Follower> {
        self.all.get(&raft.range().member(node)?.replica).filter(|follower| follower.term == raft.term())
    }

    fn get_mut(&mut self, raft: &Consensus, replica: ReplicaId) -> &mut Follower {
        let follower = self.all.entry(replica).or_default();
        if follower.term != raft.term() {
            *follower = Follower {
                term: raft.term(),
                urgent: true,
                commits: [raft.synced_commit(); 2],
                lag: Lag::behind(raft.synced_commit()),
                ..Follower::default()
            };
        }
        follower
    }

    pub fn retain(&mut self, keep: impl Fn(ReplicaId) -> bool) {
        self.all.retain(|&replica, _| keep(replica));
    }

    /// What another member has last said of itself in this term.
    pub fn last_state(&self, raft: &Consensus, node: NodeId) -> Option<FollowerState> {
        self.get(raft, node)?.state
    }

    /// Another member's state, if it is at most a moment behind.
    pub fn current_state(&self, raft: &Consensus, node: NodeId) -> Option<FollowerState> {
        self.get(raft, node).filter(|follower| raft.matched(node) >= follower.commits[0])?.state
    }

    /// Whether the member is able and lacks nothing but recent entries, however many, and what a stand-in may lack.
    pub fn is_sound(&self, raft: &Consensus, node: NodeId, around: &impl Surroundings) -> bool {
        let state = self.get(raft, node).and_then(|follower| follower.state);
        around.is_able(node)
            && (node == raft.node() || matches!(state, Some(FollowerState::Sound | FollowerState::StandingIn)))
    }

    /// Whether the member's process has said that it takes entries.
    pub fn is_following(&self, raft: &Consensus, node: NodeId) -> bool {
        let state = self.get(raft, node).and_then(|follower| follower.state);
        node == raft.node()
            || matches!(state, Some(FollowerState::Sound | FollowerState::Repairing | FollowerState::StandingIn))
    }

    /// Whether it is sound, and [near](Lag::is_near).
    pub fn is_near(&self, raft: &Consensus, node: NodeId, around: &impl Surroundings) -> bool {
        let near = |follower: &Follower| follower.lag.is_near(raft.matched(node), around.tick());
        self.is_sound(raft, node, around) && (node == raft.node() || self.get(raft, node).is_some_and(near))
    }

    pub fn is_past_deadline(&self, raft: &Consensus, learner: NodeId, now: u64) -> bool {
        self.get(raft, learner).is_some_and(|follower| follower.learning.is_past_deadline(now))
    }

    pub fn is_catching_up(&self, raft: &Consensus, node: NodeId) -> bool {
        self.get(raft, node).is_some_and(|follower| follower.state == Some(FollowerState::CatchingUp))
    }

    pub fn throttle_writes(&self, raft: &Consensus, around: &impl Surroundings) -> bool {
        raft.range().members.iter().any(|&Member { node, role, .. }| {
            let throttles = |follower: &Follower| match role {
                Role::Learner { .. } => {
                    let is_late = follower.learning.throttles_writes(around.tick());
                    is_late && self.current_state(raft, node).is_none() && !around.is_slow(node)
                }
                _ if role.votes() => {
                    follower.lag.throttles_writes(raft.matched(node), around.tick()) && !around.is_outpaced(node)
                }
                _ => false,
            };
            self.get(raft, node).is_some_and(throttles) && !around.is_overdue(node) && self.is_sound(raft, node, around)
        })
    }

    /// How many entries a sound follower has taken since the last call, and how many have been committed.
    pub fn take_progress(&mut self, raft: &Consensus, node: NodeId, around: &impl Surroundings) -> Option<(u64, u64)> {
        let is_sound = self.get(raft, node).is_some() && self.is_sound(raft, node, around);
        let follower = self.all.get_mut(&raft.range().member(node)?.replica)?;
        let due = raft.synced_commit();
        let now = Some((raft.matched(node).min(due), due)).filter(|&(matched, _)| is_sound && matched > LogIndex(0));
        let (before, now) = std::mem::replace(&mut follower.counted, now).zip(now)?;
        now.0.entries_since(before.0).zip(now.1.entries_since(before.1))
    }

    pub fn has_working_quorum(&self, raft: &Consensus, around: &impl Surroundings) -> bool {
        let doubted = |node| self.get(raft, node).is_some_and(|it| it.state == Some(FollowerState::InDoubt));
        raft.range().has_quorum(|node| around.is_up(node) && !doubted(node))
    }

    /// Sends a heartbeat to each member that has had none in this term.
    pub fn greet(&mut self, raft: &mut Consensus) {
        for member in raft.others() {
            if self.get(raft, member.node).is_none() {
                self.send_heartbeat(raft, member.replica, 0);
            }
        }
    }

    pub fn heartbeat_soon(&mut self, raft: &Consensus, to: ReplicaId) {
        if raft.matched_by(to).is_some() {
            self.get_mut(raft, to).urgent = true;
        }
    }

    fn send_heartbeat(&mut self, raft: &mut Consensus, to: ReplicaId, now: u64) {
        // A follower is not behind for entries that only the leader's disk keeps from being counted.
        let (due, follower) = (raft.synced_commit(), self.get_mut(raft, to));
        if let Some(matched) = raft.matched_by(to) {
            follower.lag.on_heartbeat(matched, due, now);
        }
        follower.resumed_at = None;
        (follower.heartbeat_at, follower.urgent, follower.commits) = (now, false, [follower.commits[1], due]);
        raft.say(to, Body::Heartbeat { commit: raft.commit(), trimmed: raft.trimmed() });
    }

    pub fn tick(&mut self, raft: &mut Consensus, around: &impl Surroundings) {
        let (now, last) = (around.tick(), raft.last().index);
        if now >= self.handover_until {
            raft.abort_handover();
        } else {
            self.urge_successor(raft);
        }
        for at in 0..raft.range().members.len() {
            let member = raft.range().members[at];
            if member.node == raft.node() || !around.is_up(member.node) {
                continue;
            }
            let has_copy = self.is_following(raft, member.node);
            let follower = self.get_mut(raft, member.replica);
            follower.learning.on_tick(now, has_copy);
            let is_idle = follower.state == Some(FollowerState::Sound) && follower.applied == last;
            // Idle ranges send theirs at different ticks.
            let pause = if is_idle {
                IDLE_HEARTBEAT_TICKS + member.replica.0.wrapping_add(last.0) % 20
            } else {
                HEARTBEAT_TICKS
            };
            if follower.urgent || now >= follower.heartbeat_at + pause {
                self.send_heartbeat(raft, member.replica, now);
            }
        }
    }

    /// What was on its way to the node is lost.
    pub fn on_down(&mut self, raft: &mut Consensus, node: NodeId) {
        if let Some(replica) = raft.range().member(node).map(|member| member.replica).filter(|_| raft.is_leader()) {
            raft.probe(replica);
            self.heartbeat_soon(raft, replica);
        }
    }

    /// The follower may no longer hold what it has acknowledged.
    pub fn forget_progress(&mut self, raft: &mut Consensus, replica: ReplicaId) {
        if raft.matched_by(replica).is_some() {
            raft.probe_afresh(replica);
            let follower = self.get_mut(raft, replica);
            (follower.held_ack, follower.applied, follower.urgent) = (LogIndex(0), LogIndex(0), true);
            follower.lag = Lag::behind(raft.synced_commit());
        }
    }

    pub fn on_appended(
        &mut self,
        raft: &mut Consensus,
        (from, term): (ReplicaId, Term),
        index: LogIndex,
        rejected: Option<Position>,
    ) {
        match (raft.matched_by(from).filter(|_| term == raft.term()), rejected) {
            (Some(_), None) => self.count_ack(raft, from, index),
            (Some(matched), Some(_)) if index <= matched => self.forget_progress(raft, from),
            _ => raft.step(from, term, Body::Appended { index, rejected }),
        }
    }

    fn count_ack(&mut self, raft: &mut Consensus, from: ReplicaId, index: LogIndex) {
        let follower = self.get_mut(raft, from);
        let is_news = index > follower.held_ack;
        follower.held_ack = follower.held_ack.max(index);
        let counted = index.min(raft.persisted());
        if raft.matched_by(from) < Some(counted) {
            raft.step(from, raft.term(), Body::Appended { index: counted, rejected: None });
        }
        let awaits_own_disk = is_news && index == raft.last().index && index > raft.persisted();
        if awaits_own_disk && raft.hands_over_to(from) {
            raft.say(from, Body::TakeOver);
        }
        // A follower that refuses the next entry would otherwise be sent it again at each round trip.
        if raft.is_probing(from) && follower.resumed_at.replace(index) != Some(index) {
            raft.end_probe(from);
        }
    }

    /// Whether another member has acknowledged this entry.
    pub fn has_acknowledged(&self, raft: &Consensus, node: NodeId, index: LogIndex) -> bool {
        self.get(raft, node).is_some_and(|follower| follower.held_ack >= index)
    }

    /// Whether the others make a majority that has this entry.
    pub fn have_majority(&self, raft: &Consensus, index: LogIndex) -> bool {
        raft.range().has_quorum(|node| node != raft.node() && self.has_acknowledged(raft, node, index))
    }

    /// The leader's own disk has more entries now.
    pub fn count_held_acks(&mut self, raft: &mut Consensus) {
        for at in 0..raft.range().members.len() {
            let member = raft.range().members[at];
            let held_ack = self.get(raft, member.node).map_or(LogIndex(0), |follower| follower.held_ack);
            if raft.matched_by(member.replica).is_some_and(|matched| matched < held_ack) {
                self.count_ack(raft, member.replica, held_ack);
            }
        }
    }

    pub fn on_heartbeat_reply(
        &mut self,
        raft: &mut Consensus,
        (from, term): (ReplicaId, Term),
        state: FollowerState,
        applied: LogIndex,
        lacks: Option<LogIndex>,
    ) {
        let Some(matched) = raft.matched_by(from).filter(|_| term == raft.term()) else { return };
        let follower = self.get_mut(raft, from);
        let stuck = std::mem::replace(&mut follower.matched_at_reply, matched) == matched;
        (follower.state, follower.applied) = (Some(state), applied);
        match state {
            FollowerState::InDoubt => {}
            // Probing sends nothing but empty appends, which it will ignore.
            FollowerState::CatchingUp => raft.probe(from),
            _ if applied > matched => self.count_ack(raft, from, applied),
            FollowerState::Repairing | FollowerState::Sound | FollowerState::StandingIn => {
                if lacks.is_some_and(|lacks| lacks <= matched) {
                    self.forget_progress(raft, from);
                }
                // This makes Raft send an append, which finds out whether earlier ones were lost.
                if stuck || lacks.is_some() {
                    raft.step(from, term, Body::HeartbeatReply { state, applied, lacks, commit: Position::default() });
                }
            }
        }
    }

    /// The member, among those that keep up and are `willing`, that would best take over.
    pub fn successor(
        &self,
        raft: &Consensus,
        around: &impl Surroundings,
        willing: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let staying = raft.others().into_iter().filter(|member| member.role.stays()).map(|member| member.node);
        let has_all = |node| self.current_state(raft, node) == Some(FollowerState::Sound);
        let fit =
            staying.filter(|&node| around.is_able(node) && !around.is_overdue(node) && has_all(node) && willing(node));
        fit.max_by_key(|&node| (raft.matched(node), ticket(raft.range().id, node)))
    }

    /// Does nothing unless the member could take over now.
    pub fn hand_over(&mut self, raft: &mut Consensus, to: NodeId, around: &impl Surroundings) {
        let successor = self.successor(raft, around, |node| node == to).and_then(|node| raft.range().member(node));
        if let Some(replica) = successor.map(|member| member.replica).filter(|_| raft.takes_proposals()) {
            self.handover_until = around.tick() + HANDOVER_TICKS;
            raft.begin_handover(replica);
            // Raft would wait for this replica's own disk, which the successor has no need of.
            if raft.last().index > raft.persisted() {
                self.urge_successor(raft);
            }
        }
    }

    /// Tells it to take over, if it has every entry. One that had a commit to apply just then has ignored that.
    pub fn urge_successor(&self, raft: &mut Consensus) {
        let has_all = |node| self.get(raft, node).is_some_and(|it| it.held_ack == raft.last().index);
        let successor = raft.range().members.iter().find(|it| raft.hands_over_to(it.replica) && has_all(it.node));
        if let Some(replica) = successor.map(|member| member.replica) {
            raft.say(replica, Body::TakeOver);
        }
    }
}
