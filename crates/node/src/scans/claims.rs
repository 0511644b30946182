//! What a leader claims for a scan: that its index holds a range's keys as of the range's latest commit.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replica, Replicas},
    task::{FIND_WITHIN, Fail, Served, survive},
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use oncekv_replication::{Surroundings, confirmed_commit};
use oncekv_types::{Descriptor, NodeId, Position, RangeId, Span};
use oncekv_wire::{Merge, Op, ReadState, Reply};
use std::collections::BTreeMap;

pub struct Claim {
    pub range: RangeId,
    pub span: Span,
    commit: Position,
}

/// In key order, for each range within the span that this node leads.
pub fn claims(replicas: &Replicas, env: &Env, span: &Span) -> Vec<Claim> {
    let claim = |range: &Descriptor| {
        let replica = replicas.serving(&range.span.start).filter(|replica| replica.group().is_leader())?;
        let group = Some(replica.group()).filter(|group| group.has_working_quorum(&env.peers))?;
        let end = absorbed(replicas, env, replica).unwrap_or(range).span.end.clone();
        let span = span.intersection(&Span { start: range.span.start.clone(), end });
        let commit = replica.read_state_for(&span)?.commit.filter(|commit| commit.index == group.applied().index)?;
        Some(Claim { range: range.id, span, commit })
    };
    let mut claims: Vec<_> = replicas.owners_within(span).filter_map(claim).collect();
    claims.reverse();
    claims
}

/// The frozen neighbour that the range is about to absorb. Only this range's log can change its keys now.
fn absorbed<'a>(replicas: &Replicas, env: &Env, replica: &'a Replica) -> Option<&'a Descriptor> {
    let Merge::Absorbing(upper) = replica.merge() else { return None };
    let is_frozen = replicas.get(upper.id).is_some_and(|own| own.holds_last_state() && own.range() == upper);
    let is_latest = env.routes.find(&upper.span.start).is_some_and(|route| route.range == *upper);
    (is_frozen && is_latest).then_some(upper)
}

/// The claims' spans, with neighbours joined.
pub fn spans(claims: &[Claim]) -> Vec<Span> {
    let runs = claims.chunk_by(|one, next| one.span.end == next.span.start);
    runs.map(|run| Span { start: run[0].span.start.clone(), end: run[run.len() - 1].span.end.clone() }).collect()
}

/// What this node could claim now. With a stalled disk it is about to lead nothing.
pub fn led_spans(replicas: &Replicas, env: &Env, span: &Span) -> Vec<Span> {
    if env.peers.own().stalled { Vec::new() } else { spans(&claims(replicas, env, span)) }
}

/// A range that has committed nothing here since it was claimed, though it may have under a later leader.
pub struct Unchanged {
    range: Descriptor,
    commit: Position,
    states: Vec<(NodeId, ReadState)>,
}

/// `None` if any has.
pub fn unchanged(replicas: &Replicas, env: &Env, claims: &[Claim]) -> Option<Vec<Unchanged>> {
    let check = |&Claim { range, ref span, commit }: &Claim| {
        let replica = replicas.get(range).filter(|replica| replica.standing().votes())?;
        let own = replica.read_state_for(span).filter(|own| own.commit == Some(commit))?;
        Some(Unchanged { range: replica.range().clone(), commit, states: vec![(env.id, own)] })
    };
    claims.iter().map(check).collect()
}

/// Hears from a majority of each range that there is no later leader, with one message to each peer.
pub async fn confirm(cx: &Cx, ranges: Vec<Unchanged>) -> Served<()> {
    let is_open = |it: &Unchanged| confirmed_commit(&it.range, &it.states) != Some(it.commit);
    let mut open: BTreeMap<_, _> = ranges.into_iter().filter(is_open).map(|it| (it.range.id, it)).collect();
    let mut questions = BTreeMap::<NodeId, Vec<RangeId>>::new();
    cx.env(|env| {
        for Unchanged { range, .. } in open.values() {
            let peers = range.voters().filter(|&node| node != env.id && env.peers.is_up(node));
            peers.for_each(|node| questions.entry(node).or_default().push(range.id));
        }
    });
    let deadline = cx.now() + FIND_WITHIN / 2;
    let ask = |(node, ids)| async move { (node, cx.call(node, Op::ReadStates(ids), deadline).await) };
    let mut answers: FuturesUnordered<_> = questions.into_iter().map(ask).collect();
    while !open.is_empty() {
        let (node, answer) = answers.next().await.ok_or(Fail::Lost)?;
        let Some(Reply::ReadStates(states)) = survive(answer)? else { continue };
        for (id, state) in states {
            let Some(range) = open.get_mut(&id) else { continue };
            range.states.push((node, state));
            if !is_open(range) {
                open.remove(&id);
            }
        }
    }
    Ok(())
}
