//! Proves a commit index current, without clocks.

use crate::fence::is_ended;
use oncekv_types::{Descriptor, NodeId, Position};
use oncekv_wire::ReadState;

/// The leader's commit index, if these answers show that a majority has not passed its term. Every write that was
/// acknowledged before they were asked for is then at or below that index.
pub fn confirmed_commit(range: &Descriptor, states: &[(NodeId, ReadState)]) -> Option<Position> {
    let is_fenced = |state: &ReadState| {
        states.iter().any(|(_, other)| is_ended(state.replica, &state.incarnations, &other.incarnations))
    };
    let valid = || states.iter().filter(|(_, state)| !is_fenced(state));
    let (_, leader) = valid().find(|(_, state)| state.commit.is_some() && state.generation == range.generation)?;
    let agrees = |node| {
        let replica = range.member(node).map(|member| member.replica);
        valid().any(|(from, state)| *from == node && Some(state.replica) == replica && state.term <= leader.term)
    };
    leader.commit.filter(|_| range.has_quorum(agrees))
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{Epoch, Generation, LogIndex, Member, RangeId, ReplicaId, Role, Span, Term};
    use oncekv_wire::{Incarnation, Incarnations};

    #[test]
    fn a_leader_confirms_no_read_with_a_follower_that_knows_of_its_successor() {
        let member =
            |n| Member { node: NodeId(n), replica: ReplicaId(n), role: Role::Voter, born: Epoch(1), stand_in: None };
        let members = (1..=3).map(member).collect();
        let range =
            Descriptor { id: RangeId(2), span: Span::all(), generation: Generation(3), members, recovered_at: None };
        let (commit, first) = (Position { term: Term(2), index: LogIndex(9) }, Incarnation::first(Epoch(1)));
        let state = |n, of_leader| {
            let mut incarnations = Incarnations::default();
            incarnations.learn(ReplicaId(n), first);
            incarnations.learn(ReplicaId(1), of_leader);
            let commit = (n == 1).then_some(commit);
            (
                NodeId(n),
                ReadState { replica: ReplicaId(n), term: Term(2), generation: Generation(3), commit, incarnations },
            )
        };
        assert_eq!(confirmed_commit(&range, &[state(1, first), state(2, first)]), Some(commit));
        assert_eq!(confirmed_commit(&range, &[state(1, first), state(2, first.next(Epoch(2)))]), None);
    }
}
