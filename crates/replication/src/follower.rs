//! Where messages come in, and what a follower does with its leader's.

use crate::{Group, Surroundings, doubt::Testimony};
use oncekv_types::{NodeId, Position, ReplicaId};
use oncekv_wire::{Body, GroupMessage, Standing};

impl Group {
    /// `repairing` says that some of the range's values wait for repair. Returns true if the sender leads, and this
    /// replica can follow it only by copying the difference.
    pub fn receive(
        &mut self,
        node: NodeId,
        message: GroupMessage,
        around: &impl Surroundings,
        repairing: bool,
    ) -> bool {
        let GroupMessage { from, term, descriptor, body, .. } = message;
        self.addresses.insert(from, node);
        descriptor.iter().for_each(|range| self.learn_members(range));
        match body {
            Body::Inquire { round } => self.testify(from, round),
            Body::Testify { round, last, commit } => self.hear(from, round, Testimony { term, last, commit }, around),
            Body::Gone => self.hear_gone(from, around),
            Body::Beat { .. } if self.is_in_doubt() => {
                let (standing, commit) = (Standing::InDoubt, Position::default());
                self.said.push((from, term, Body::BeatReply { standing, applied: 0, lacks: None, commit }));
            }
            _ if self.is_in_doubt() => {}
            Body::Beat { commit, trimmed } => return self.on_beat(from, term, (commit, trimmed), around, repairing),
            Body::Append { .. } if !self.whole => {}
            Body::Append { .. } => {
                self.step(from, term, body);
                self.note_leader(from, around);
            }
            Body::Appended { index, rejected } => self.on_appended(from, term, index, rejected),
            Body::BeatReply { standing, applied, lacks, commit } => {
                self.adopt_commit(commit);
                self.on_beat_reply(from, term, standing, applied, lacks);
            }
            Body::Vote { .. } | Body::Voted { .. } | Body::TakeOver | Body::Resign => {
                self.on_election(from, term, body, around)
            }
        }
        false
    }

    fn note_leader(&mut self, from: ReplicaId, around: &impl Surroundings) -> bool {
        let leads = self.raft.leader_id == from.0;
        if leads {
            (self.heard_leader_at, self.was_led) = (around.tick(), true);
            self.reconsider_unreadable();
        }
        leads
    }

    fn on_beat(
        &mut self,
        from: ReplicaId,
        term: u64,
        (commit, trimmed): (Position, Position),
        around: &impl Surroundings,
        repairing: bool,
    ) -> bool {
        self.step(from, term, Body::Beat { commit, trimmed });
        if term != self.term() || !self.note_leader(from, around) {
            return false;
        }
        // A beat comes behind every entry sent before it, so what the log lacks now is not on its way.
        let can_follow = self.learn_commit(trimmed) && self.whole;
        let lacks = (!self.learn_commit(commit)).then_some(commit.index);
        let standing = match can_follow {
            false => Standing::CatchingUp,
            true if repairing => Standing::Repairing,
            true => Standing::Sound,
        };
        let applied = if can_follow { self.committed().min(self.raft.raft_log.persisted) } else { 0 };
        self.say(
            from,
            Body::BeatReply { standing, applied, lacks, commit: self.commit_position().max(self.ballot.proven) },
        );
        !can_follow
    }
}
