//! Asks whether a copy of this disk has gone on elsewhere, while this node was away for long with its witness.
//!
//! Each voter that such a successor didn't ask was excused, and so has had a [long absence](crate::env::presence) since.
//! A replica therefore stays silent until all the other voters have answered, or one that has stayed. If any knows of a
//! successor, the node drops its witness and opens again, as after a reboot.
//!
//! A sole voter has none to ask. It waits for every node that it knows, any of which may know of later voters.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replica, Replicas},
    task::{FIND_WITHIN, Served, survive},
};
use futures_util::future::try_join_all;
use oncekv_placement::rescue::LONG_ABSENCE;
use oncekv_replication::Surroundings;
use oncekv_types::{Member, NodeId, RangeId, Stamp};
use oncekv_wire::{Op, Reply};
use std::collections::{BTreeMap, BTreeSet};

/// The nodes that know of no successor, each with the ranges for which its word alone will do.
pub struct Denials(BTreeMap<NodeId, BTreeSet<RangeId>>);

impl Denials {
    /// `others` are the range's other members.
    pub fn cover(&self, range: RangeId, others: &[Member], env: &Env) -> bool {
        let voters = || others.iter().filter(|member| member.role.votes()).map(|member| member.node);
        !env.presence.may_have_successor()
            || voters().any(|node| self.0.get(&node).is_some_and(|ranges| ranges.contains(&range)))
            || voters().all(|node| self.0.contains_key(&node) || env.peers.is_excused(node))
    }
}

/// The nodes that must tell of later routes, before a replica with these other members takes part.
pub fn awaited_by_sole_voter(own: &Replica, others: &[Member], env: &Env) -> BTreeSet<NodeId> {
    // No successor has had the time to gain voters, though the node's absence goes on while any other replica is silent.
    let is_new = own.range().recovered_at >= Some(Stamp::at(env.clock.before(LONG_ABSENCE)));
    let waits = env.presence.may_have_successor() && !is_new && !others.iter().any(|member| member.role.votes());
    if waits { env.roll.all_nodes(&env.peers) } else { BTreeSet::new() }
}

/// Asks each node about its ranges, if there is cause to.
pub async fn ask(cx: &Cx, mut questions: BTreeMap<NodeId, Vec<RangeId>>) -> Served<Denials> {
    questions.retain(|_, _| cx.env(|env| env.presence.may_have_successor()));
    let denials = try_join_all(questions.into_iter().map(|(node, ranges)| ask_one(cx, node, ranges))).await?;
    Ok(Denials(denials.into_iter().flatten().collect()))
}

async fn ask_one(cx: &Cx, node: NodeId, ranges: Vec<RangeId>) -> Served<Option<(NodeId, BTreeSet<RangeId>)>> {
    let reply = survive(cx.call(node, Op::Incarnations(ranges), cx.now() + FIND_WITHIN).await)?;
    let Some(Reply::Incarnations { presence, known }) = reply else { return Ok(None) };
    Ok(cx.with(|replicas, env| {
        let epoch = env.store.epoch();
        let groups = known.iter().filter_map(|(&range, theirs)| Some((replicas.get(range)?.group(), theirs)));
        let succeeded = Vec::from_iter(groups.filter(|(own, theirs)| own.has_copy_gone_on(theirs, epoch)));
        if !succeeded.is_empty() {
            // One that is in doubt hears the same in its inquiry, and then takes a later incarnation.
            if succeeded.iter().any(|(own, _)| !own.is_in_doubt()) {
                replicas.note_gone_back(env);
            }
            return None;
        }
        let has_stayed = env.presence.has_stayed(node, presence);
        Some((node, known.into_keys().filter(|_| has_stayed).collect()))
    }))
}

/// A peer's part. A replica that is silent answers too.
pub fn known_incarnations(replicas: &Replicas, env: &Env, ranges: &[RangeId]) -> Reply {
    let known = ranges.iter().filter_map(|&range| Some((range, replicas.get(range)?.group().incarnations().clone())));
    Reply::Incarnations { presence: env.own_presence(), known: known.collect() }
}
