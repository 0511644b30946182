//! Proves a commit index current, without clocks.

use crate::fence::is_ended;
use oncekv_types::{Descriptor, NodeId, Position};
use oncekv_wire::Sight;

/// The leader's commit index, if these answers show that a majority has not passed its term. Every write that was
/// acknowledged before they were asked for is then at or below that index.
pub fn confirmed_commit(range: &Descriptor, sights: &[(NodeId, Sight)]) -> Option<Position> {
    let is_fenced = |sight: &Sight| {
        sights.iter().any(|(_, other)| is_ended(sight.replica, &sight.incarnations, &other.incarnations))
    };
    let valid = || sights.iter().filter(|(_, sight)| !is_fenced(sight));
    let (_, leader) = valid().find(|(_, sight)| sight.commit.is_some() && sight.generation == range.generation)?;
    let agrees = |node| {
        let replica = range.member(node).map(|member| member.replica);
        valid().any(|(from, sight)| *from == node && Some(sight.replica) == replica && sight.term <= leader.term)
    };
    leader.commit.filter(|_| range.has_quorum(agrees))
}
