//! What a leader does: proposes, counts acknowledgements, and beats for followers that are not settled.

use crate::{Group, Proposal, Surroundings, memory::raft_entry};
use bytes::Bytes;
use oncekv_types::{NodeId, Position, ReplicaId};
use oncekv_wire::{Body, Standing};
use raft::ProgressState;

const BEAT_TICKS: u64 = 2;
/// For a follower that has everything.
const IDLE_BEAT_TICKS: u64 = 80;

/// What a leader knows of a follower, beyond Raft's progress.
#[derive(Default)]
pub struct Follower {
    /// The term that this was learnt in.
    term: u64,
    standing: Option<Standing>,
    applied: u64,
    /// Acknowledged, but not counted until the leader's own disk has it too.
    held_ack: u64,
    beat_at: u64,
    urgent: bool,
    matched_at_reply: u64,
    /// The commit index at the last two beats. A follower that has the older of them keeps up.
    commits: [u64; 2],
}

impl Group {
    /// Whether it leads, and is not handing over.
    pub fn takes_proposals(&self) -> bool {
        self.is_leader() && self.raft.lead_transferee.is_none()
    }

    /// It must take proposals, and have no change of members pending if one of these is one.
    pub fn propose(&mut self, commands: Vec<Bytes>) {
        assert!(self.takes_proposals(), "range {} takes no proposals here", self.range.id);
        let reconfigures = commands.iter().any(|command| Proposal::reconfigures(command));
        let mut entries: Vec<_> =
            commands.into_iter().map(|command| raft_entry(Position::default(), command)).collect();
        assert!(self.raft.append_entry(&mut entries), "no limit is set on uncommitted entries");
        if reconfigures {
            self.raft.pending_conf_index = self.last().index;
        }
        self.raft.bcast_append();
    }

    /// Tells followers of the commit index now, and not with the next entry or beat.
    pub fn announce_commit(&mut self) {
        if self.is_leader() {
            self.raft.bcast_append();
        }
    }

    pub(crate) fn others(&self) -> Vec<(ReplicaId, NodeId)> {
        self.range
            .members
            .iter()
            .filter(|member| member.node != self.node)
            .map(|member| (member.replica, member.node))
            .collect()
    }

    fn follower(&self, node: NodeId) -> Option<&Follower> {
        self.followers.get(&self.range.member(node)?.replica).filter(|follower| follower.term == self.term())
    }

    fn follower_mut(&mut self, replica: ReplicaId) -> &mut Follower {
        let (term, commit) = (self.term(), self.committed());
        let follower = self.followers.entry(replica).or_default();
        if follower.term != term {
            *follower = Follower { term, urgent: true, commits: [commit; 2], ..Follower::default() };
        }
        follower
    }

    pub fn matched(&self, node: NodeId) -> u64 {
        let progress = self.range.member(node).and_then(|member| self.raft.prs().get(member.replica.0));
        progress.map_or(0, |progress| progress.matched)
    }

    /// Whether the member is able, sound, and at most a moment behind.
    pub fn keeps_up(&self, node: NodeId, around: &impl Surroundings) -> bool {
        self.is_current(node, Standing::Sound, around)
    }

    pub(crate) fn is_current(&self, node: NodeId, standing: Standing, around: &impl Surroundings) -> bool {
        let current =
            |follower: &Follower| follower.standing == Some(standing) && self.matched(node) >= follower.commits[0];
        around.is_able(node) && (node == self.node || self.follower(node).is_some_and(current))
    }

    /// Whether enough members are up, and not in doubt, for an entry to commit sooner or later.
    pub fn has_working_quorum(&self, around: &impl Surroundings) -> bool {
        let doubted = |node| self.follower(node).is_some_and(|follower| follower.standing == Some(Standing::InDoubt));
        self.range.has_quorum(|node| around.is_up(node) && !doubted(node))
    }

    /// Beats at once, if it has just been elected.
    pub(crate) fn start_leading(&mut self) {
        if self.is_leader() {
            self.reconsider_unreadable();
        }
        for (replica, node) in self.others() {
            if self.is_leader() && self.follower(node).is_none() {
                self.beat(replica, 0);
            }
        }
    }

    pub(crate) fn beat_soon(&mut self, to: ReplicaId) {
        if self.is_leader() && self.raft.prs().get(to.0).is_some() {
            self.follower_mut(to).urgent = true;
        }
    }

    fn beat(&mut self, to: ReplicaId, now: u64) {
        let commit = self.commit_position();
        let follower = self.follower_mut(to);
        (follower.beat_at, follower.urgent, follower.commits) = (now, false, [follower.commits[1], commit.index]);
        self.say(to, Body::Beat { commit, trimmed: self.raft.store().trimmed });
    }

    pub(crate) fn tick_leader(&mut self, around: &impl Surroundings) {
        self.adopt_commit(self.ballot.proven);
        let (now, last) = (around.tick(), self.last().index);
        if now >= self.handover_until {
            self.raft.abort_leader_transfer();
        }
        for at in 0..self.range.members.len() {
            let member = self.range.members[at];
            if member.node == self.node || !around.is_up(member.node) {
                continue;
            }
            let follower = self.follower_mut(member.replica);
            let settled = follower.standing == Some(Standing::Sound) && follower.applied == last;
            // Idle ranges beat at different ticks.
            let pause = if settled { IDLE_BEAT_TICKS + member.replica.0.wrapping_add(last) % 20 } else { BEAT_TICKS };
            if follower.urgent || now >= follower.beat_at + pause {
                self.beat(member.replica, now);
            }
        }
    }

    /// What was on its way to the node is lost.
    pub fn on_down(&mut self, node: NodeId) {
        let Some(replica) = self.range.member(node).map(|member| member.replica).filter(|_| self.is_leader()) else {
            return;
        };
        if let Some(progress) = self.raft.mut_prs().get_mut(replica.0) {
            progress.become_probe();
        }
        self.beat_soon(replica);
    }

    /// The follower may no longer hold what it has acknowledged.
    pub(crate) fn forget_progress(&mut self, replica: ReplicaId) {
        let (leads, last) = (self.is_leader(), self.last().index);
        if let Some(progress) = self.raft.mut_prs().get_mut(replica.0).filter(|_| leads) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = last + 1;
            let follower = self.follower_mut(replica);
            (follower.held_ack, follower.applied, follower.urgent) = (0, 0, true);
        }
    }

    fn matched_by(&self, replica: ReplicaId, term: u64) -> Option<u64> {
        let progress = self.raft.prs().get(replica.0).filter(|_| self.is_leader() && term == self.term());
        progress.map(|progress| progress.matched)
    }

    pub(crate) fn on_appended(&mut self, from: ReplicaId, term: u64, index: u64, rejected: Option<Position>) {
        match (self.matched_by(from, term), rejected) {
            (Some(_), None) => self.count_ack(from, index),
            (Some(matched), Some(_)) if index <= matched => self.forget_progress(from),
            _ => self.step(from, term, Body::Appended { index, rejected }),
        }
    }

    fn count_ack(&mut self, from: ReplicaId, index: u64) {
        let counted = index.min(self.raft.raft_log.persisted);
        let follower = self.follower_mut(from);
        follower.held_ack = follower.held_ack.max(index);
        self.step(from, self.term(), Body::Appended { index: counted, rejected: None });
        let Some(progress) = self.raft.mut_prs().get_mut(from.0) else { return };
        // Raft leaves probing only for an acknowledgement that is news, and our probes carry no entries.
        if progress.state == ProgressState::Probe {
            progress.become_replicate();
            self.raft.send_append(from.0);
        }
    }

    pub(crate) fn count_held_acks(&mut self) {
        for (replica, node) in self.others() {
            let held_ack = self.follower(node).map_or(0, |follower| follower.held_ack);
            if self.matched_by(replica, self.term()).is_some_and(|matched| matched < held_ack) {
                self.count_ack(replica, held_ack);
            }
        }
    }

    pub(crate) fn on_beat_reply(
        &mut self,
        from: ReplicaId,
        term: u64,
        standing: Standing,
        applied: u64,
        lacks: Option<u64>,
    ) {
        let Some(matched) = self.matched_by(from, term) else { return };
        let follower = self.follower_mut(from);
        let stuck = std::mem::replace(&mut follower.matched_at_reply, matched) == matched;
        (follower.standing, follower.applied) = (Some(standing), applied);
        match standing {
            Standing::InDoubt => {}
            // Probing sends nothing but empty appends, which it will ignore.
            Standing::CatchingUp => self.raft.mut_prs().get_mut(from.0).expect("it was just found").become_probe(),
            Standing::Repairing | Standing::Sound if applied > matched => self.count_ack(from, applied),
            Standing::Repairing | Standing::Sound => {
                if lacks.is_some_and(|lacks| lacks <= matched) {
                    self.forget_progress(from);
                }
                // This makes Raft send an append, which finds out whether earlier ones were lost.
                if stuck || lacks.is_some() {
                    self.step(from, term, Body::BeatReply { standing, applied, lacks, commit: Position::default() });
                }
            }
        }
    }
}
