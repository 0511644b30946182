//! Changes of members, one step at a time.
//!
//! The goal is in the descriptor, so a new leader carries on where the last one stopped. A voter is first demoted
//! through a joint configuration, and removed only afterwards: until the others know that the joint one has ended,
//! they may still need its vote.

use crate::{Command, Group, Surroundings};
use oncekv_types::{Descriptor, Epoch, Member, NodeId, ReplicaId, Role};

/// What a leader should do next about its members.
pub enum Step {
    Propose(Command),
    /// The leader itself is leaving.
    HandOver,
}

impl Group {
    /// The first step towards adding one node, removing one, or both. The range must be settled.
    pub fn begin_move(
        &self,
        add: Option<(NodeId, Epoch)>,
        remove: Option<NodeId>,
        around: &impl Surroundings,
    ) -> Option<Step> {
        match (add, remove) {
            (Some((node, born)), replaces) if self.range().member(node).is_none() => {
                // Generations only rise, so a later replica of a range always has a higher id.
                let learner = Member {
                    node,
                    replica: ReplicaId(self.range().generation + 1),
                    role: Role::Learner { replaces },
                    born,
                };
                Some(self.step_to(self.range().members.iter().copied().chain([learner]).collect()))
            }
            (None, Some(node)) if self.range().member(node).is_some() => self.swap(None, Some(node), around),
            _ => None,
        }
    }

    /// The next step of the change under way, if it can be taken. `is_gone` says that a node is given up for dead.
    pub fn next_step(&self, around: &impl Surroundings, is_gone: impl Fn(NodeId) -> bool) -> Option<Step> {
        let members = &self.range().members;
        let without = |node| self.step_to(members.iter().filter(|member| member.node != node).copied().collect());
        if self.range().is_joint() {
            if self.range().member(self.node()).is_some_and(|me| me.role == Role::Outgoing) {
                return Some(Step::HandOver);
            }
            return Some(self.step_to(self.with_roles(|member| match member.role {
                Role::Incoming => Role::Voter,
                Role::Outgoing => Role::Retired,
                role => role,
            })));
        }
        if let Some(retired) = members.iter().find(|member| member.role == Role::Retired) {
            return Some(without(retired.node));
        }
        let (learner, replaces) = members.iter().find_map(|member| match member.role {
            Role::Learner { replaces } => {
                Some((member.node, replaces.filter(|&node| self.range().member(node).is_some())))
            }
            _ => None,
        })?;
        // This move would keep a dead voter, so it gives way to the repair.
        let misdirected = replaces.is_some_and(|node| !is_gone(node)) && self.range().voters().any(&is_gone);
        // A value may have no copy left. That must not keep new writes from getting theirs, where nobody has to leave.
        let only_adds = replaces.is_none() && self.only_lacks_values(learner, around);
        if is_gone(learner) || misdirected {
            Some(without(learner))
        } else if only_adds || self.keeps_up(learner, around) {
            self.swap(Some(learner), replaces, around)
        } else {
            // A dead voter goes before the copy is done, so that a voter that reboots meanwhile need not wait for it.
            self.swap(None, Some(replaces.filter(|&node| is_gone(node))?), around)
        }
    }

    /// Enters a joint configuration, provided that the new half can work.
    fn swap(&self, incoming: Option<NodeId>, outgoing: Option<NodeId>, around: &impl Surroundings) -> Option<Step> {
        if outgoing == Some(self.node()) && (incoming.is_none() || self.range().voters().count() > 1) {
            return Some(Step::HandOver);
        }
        let members = self.with_roles(|member| match Some(member.node) {
            node if node == incoming => Role::Incoming,
            node if node == outgoing => Role::Outgoing,
            _ => member.role,
        });
        let mut staying = members.iter().filter(|member| member.role.stays());
        let joint = Descriptor { members: members.clone(), ..self.range().clone() };
        // A working replica is not given up while another lacks something.
        let needless_risk = outgoing.is_some_and(|node| self.keeps_up(node, around))
            && !staying.all(|member| self.keeps_up(member.node, around));
        let works = joint.has_quorum(|node| around.is_able(node) && self.matched(node) > 0);
        (works && !needless_risk).then(|| self.step_to(members))
    }

    fn with_roles(&self, role: impl Fn(&Member) -> Role) -> Vec<Member> {
        self.range().members.iter().map(|member| Member { role: role(member), ..*member }).collect()
    }

    fn step_to(&self, members: Vec<Member>) -> Step {
        Step::Propose(Command::Reconfigure { generation: self.range().generation, members })
    }
}
