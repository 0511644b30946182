//! Changes of members, one step at a time.
//!
//! The goal is in the descriptor, so a new leader carries on where the last one stopped. A voter is first demoted
//! through a joint configuration, and removed only afterwards: until the others know that the joint one has ended,
//! they may still need its vote.
//!
//! A voter that stays silent is *suspended* in the same way, but not removed. Every commit then needs both of the
//! other two, so each can vouch for the other after a reboot. The price is that if one of them fails before the third
//! has its vote back, or a [stand-in](crate::stand_ins) has taken its place, the range waits for that one.
//!
//! A member that must [stay for its values](crate::leaving) is suspended too. Four voters bear no more failures than any three
//! of them, and two of the four may share a zone.

use crate::{Command, Group, Surroundings};
use oncekv_types::{Descriptor, Epoch, LogIndex, Member, NodeId, REPLICAS, ReplicaId, Role, StandIn};

/// What a leader should do next about its members.
pub enum Step {
    Propose(Command),
    /// The leader itself is leaving.
    HandOver,
}

impl Group {
    /// The first step towards adding one node, removing one, or both. The range must be settled, unless a learner is to go.
    pub fn begin_move(
        &self,
        add: Option<(NodeId, Epoch)>,
        remove: Option<NodeId>,
        around: &impl Surroundings,
    ) -> Option<Step> {
        match (add, remove) {
            (None, Some(node)) if self.range().is_learner(node) => Some(self.without(node)),
            (Some((node, born)), replaces) if !self.range().has_stand_in() => {
                self.add_learner(node, born, replaces, None)
            }
            (None, Some(node)) if self.range().member(node).is_some() => self.shed(node, around),
            _ => None,
        }
    }

    /// A voter that can't go yet still loses its vote, if three others are there to have one.
    fn shed(&self, node: NodeId, around: &impl Surroundings) -> Option<Step> {
        let range = self.range();
        let is_full_voter = range.voters().any(|voter| voter == node) && !range.has_stand_in();
        let others = range.voters().filter(|&voter| voter != node && around.is_able(voter)).count();
        let needs_heir = is_full_voter && range.voters().count() <= REPLICAS;
        let heir = range.suspended().find(|&it| needs_heir && self.keeps_up(it, around));
        let is_spare = is_full_voter && others + usize::from(heir.is_some()) >= REPLICAS;
        self.swap(heir, Some(node), around).filter(|_| is_spare || self.may_go(node, around))
    }

    pub(crate) fn add_learner(
        &self,
        node: NodeId,
        born: Epoch,
        replaces: Option<NodeId>,
        stand_in: Option<StandIn>,
    ) -> Option<Step> {
        let range = self.range();
        // Generations only rise, so a later replica of a range always has a higher id.
        let replica = ReplicaId(range.generation.next().0);
        let learner = Member { node, replica, role: Role::Learner { replaces }, born, stand_in };
        range.member(node).is_none().then(|| self.step_to(range.members.iter().copied().chain([learner]).collect()))
    }

    /// The next change of members, if one is due and can be made. `is_absent` says that a node has been silent or stalled for
    /// long enough to be suspended, and `is_gone` that it is given up for dead.
    pub fn next_step(
        &self,
        around: &impl Surroundings,
        is_absent: impl Fn(NodeId) -> bool,
        is_gone: impl Fn(NodeId) -> bool,
    ) -> Option<Step> {
        let (range, members) = (self.range(), &self.range().members);
        if self.range().is_joint() {
            if self.range().member(self.node()).is_some_and(|me| me.role == Role::Outgoing) {
                return Some(Step::HandOver);
            }
            // A voter that is needed is only suspended, even if it has answered since its suspension began.
            let is_replaced = members.iter().any(|member| member.role == Role::Incoming);
            let is_missed = !is_replaced && range.voters().count() <= REPLICAS;
            return Some(self.step_to(self.with_roles(|member| match member.role {
                Role::Incoming => Role::Voter,
                Role::Outgoing if is_missed || !self.may_soon_go(member.node, around) => Role::Suspended,
                Role::Outgoing => Role::Retired,
                role => role,
            })));
        }
        if let Some(retired) = members.iter().find(|member| member.role == Role::Retired) {
            return self.see_off(retired.node, around);
        }
        // It need not have caught up: it is then a voter that lags, as it would be had it never been suspended. But
        // beside three voters, a fourth that takes no entries would make each of them vital. It only relieves a stand-in.
        let is_short = range.voters().count() < REPLICAS;
        let relieves = |node| range.has_stand_in() && self.is_following(node);
        let is_back = |&node: &NodeId| around.is_able(node) && (is_short || relieves(node));
        let restore = range.suspended().find(is_back).map(|node| (Some(node), None));
        let is_away = |&node: &NodeId| is_absent(node) || (range.has_stand_in() && is_gone(node));
        let absent = range.voters().find(is_away).filter(|_| !is_short);
        let change = restore.or(absent.map(|node| (None, Some(node))));
        change
            .and_then(|(incoming, outgoing)| self.swap(incoming, outgoing, around))
            .or_else(|| self.move_on(around, is_gone))
            .or_else(|| self.end_standing_in(around))
    }

    /// The next step for a retired member. One that may have a value's last copy stays, as a suspended one does.
    fn see_off(&self, node: NodeId, around: &impl Surroundings) -> Option<Step> {
        if self.may_soon_go(node, around) {
            return self.may_go(node, around).then(|| self.without(node));
        }
        Some(self.step_to(self.with_roles(|member| if member.node == node { Role::Suspended } else { member.role })))
    }

    /// The next step for a learner.
    fn move_on(&self, around: &impl Surroundings, is_gone: impl Fn(NodeId) -> bool) -> Option<Step> {
        let range = self.range();
        let (learner, replaces) = range.members.iter().find_map(|member| match member.role {
            Role::Learner { replaces } => {
                Some((member.node, replaces.filter(|&node| self.range().member(node).is_some())))
            }
            _ => None,
        })?;
        // This move would keep a dead voter, so it gives way to the repair.
        let misdirected =
            replaces.is_some_and(|node| !is_gone(node)) && range.voters().chain(range.suspended()).any(&is_gone);
        // A value may have no copy left. That must not keep new writes from getting theirs, where no live node has to leave.
        let is_idle = |node| is_gone(node) && range.suspended().any(|it| it == node);
        let only_adds = replaces.is_none_or(is_idle) && self.only_lacks_values(learner, around);
        // While a suspension leaves it short of voters, no other voter can be spared. So the learner only joins them.
        let is_short = range.voters().count() < REPLICAS && range.suspended().next().is_some();
        let leaves = replaces.filter(|&node| !(is_short && range.voters().any(|voter| voter == node)));
        let step = if is_gone(learner) || misdirected {
            Some(self.without(learner))
        } else if range.is_stand_in(learner) && !self.has_seat_for_stand_in(around) {
            None
        } else if only_adds || self.keeps_up(learner, around) {
            self.swap(Some(learner), leaves, around).filter(|_| !leaves.is_some_and(|it| self.is_wanted(it, around)))
        } else {
            // A dead voter is suspended at once, so that a voter that reboots meanwhile need not wait for it. It stays a member,
            // since the copy may never end, and it may come back.
            let dead = replaces.filter(|&node| is_gone(node) && !is_idle(node));
            dead.and_then(|node| self.swap(None, Some(node), around))
        };
        step.or_else(|| self.end_late_move(learner, leaves, around))
    }

    /// A learner that is still behind at its deadline goes. One that only waits for members to get what they lack is a copy
    /// worth keeping. So it takes the vote, and the member that it replaces stays without.
    fn end_late_move(&self, learner: NodeId, leaves: Option<NodeId>, around: &impl Surroundings) -> Option<Step> {
        if !self.is_past_deadline(learner, around) {
            return None;
        }
        // The suspension of a voter that is away ends the wait.
        let has_seat = self.range().voters().all(|node| around.is_able(node));
        // The learner may be the only one that can take over. Placement then finds a voter too many.
        let leaves = leaves.filter(|&node| node != self.node() || self.successor(around, |_| true).is_some());
        match self.is_near(learner, around) || self.only_lacks_values(learner, around) {
            true => self.swap(Some(learner), leaves, around).filter(|_| has_seat),
            false => Some(self.without(learner)),
        }
    }

    /// Gives the learner a vote, and takes none away. Placement then finds a member too many.
    pub fn promote_learner(&self, around: &impl Surroundings) -> Option<Step> {
        let learner =
            self.range().nodes().find(|&node| self.range().is_learner(node) && self.keeps_up(node, around))?;
        self.swap(Some(learner), None, around)
    }

    /// Enters a joint configuration, provided that the new half can work.
    fn swap(&self, incoming: Option<NodeId>, outgoing: Option<NodeId>, around: &impl Surroundings) -> Option<Step> {
        if outgoing == Some(self.node()) && (incoming.is_none() || self.range().voters().count() > 1) {
            return Some(Step::HandOver);
        }
        let suspended = outgoing.filter(|&node| self.range().suspended().any(|it| it == node));
        if let (None, Some(node)) = (incoming, suspended) {
            return Some(self.without(node));
        }
        let members = self.with_roles(|member| match Some(member.node) {
            node if node == incoming => Role::Incoming,
            node if node == suspended => Role::Retired,
            node if node == outgoing => Role::Outgoing,
            _ => member.role,
        });
        let joint = Descriptor { members: members.clone(), ..self.range().clone() };
        let works = joint.has_quorum(|node| around.is_able(node) && self.matched(node) > LogIndex(0));
        works.then(|| self.step_to(members))
    }

    /// For a learner, or a member with no vote that [may go](Self::may_go).
    fn without(&self, node: NodeId) -> Step {
        self.step_to(self.range().members.iter().filter(|member| member.node != node).copied().collect())
    }

    fn with_roles(&self, role: impl Fn(&Member) -> Role) -> Vec<Member> {
        self.range().members.iter().map(|member| Member { role: role(member), ..*member }).collect()
    }

    pub(crate) fn step_to(&self, members: Vec<Member>) -> Step {
        Step::Propose(Command::Reconfigure { generation: self.range().generation, members })
    }
}
