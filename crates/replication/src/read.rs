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
