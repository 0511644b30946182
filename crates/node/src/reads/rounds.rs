//! Confirms all the reads of one turn, with one call to each peer at most.
//!
//! Invariant: a read shares only calls that are made after it began.
//!
//! A leader needs just one of its two followers. Once in a tick it asks both, and otherwise only the one that was quicker, unless that is late.

use crate::{
    cx::Cx,
    env::{Env, Question},
    task::{FIND_WITHIN, Served, survive},
};
use futures_util::{
    StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use oncekv_replication::confirmed_commit;
use oncekv_types::{NodeId, RangeId};
use oncekv_wire::{Op, ReadState, Reply};
use std::{collections::BTreeMap, pin::pin, time::Duration};

const LATE_AFTER: Duration = Duration::from_millis(5);

type Calls = BTreeMap<NodeId, Vec<RangeId>>;

pub async fn run(cx: Cx) -> Served<()> {
    let mut open = cx.env(|env| env.read_rounds.take());
    open.sort_by_key(|question| question.range.id);
    let (cx, deadline) = (&cx, cx.now() + FIND_WITHIN / 2);
    let ask = |(node, ranges)| async move { (node, cx.call_hastily(node, Op::ReadStates(ranges), deadline).await) };
    let (first, mut spare) = cx.env(|env| plan(env, &open));
    let mut answers = FuturesUnordered::from_iter(first.into_iter().map(ask));
    let mut late = pin!(cx.sleep_exactly(LATE_AFTER));
    while !open.is_empty() {
        let answer = match spare.is_empty() {
            true => answers.next().await,
            false => match select(answers.next(), &mut late).await {
                Either::Left((answer, _)) => answer,
                Either::Right(_) => None,
            },
        };
        match answer {
            Some((node, answer)) => {
                let states = if let Some(Reply::ReadStates(states)) = survive(answer)? { states } else { Vec::new() };
                cx.env(|env| open.retain_mut(|question| !settles(env, question, node, &states)));
            }
            None if spare.is_empty() => break,
            None => answers.extend(std::mem::take(&mut spare).into_iter().map(ask)),
        }
    }
    Ok(())
}

/// The calls to make now, and those to make if these don't do.
fn plan(env: &Env, questions: &[Question]) -> (Calls, Calls) {
    let (mut first, mut spare) = (Calls::new(), Calls::new());
    for question in questions {
        let range = &question.range;
        let suffices = |other: &NodeId| range.has_quorum(|node| node == *other || node == env.id);
        let quickest = env.read_rounds.quickest(range.id).filter(|it| question.leader == env.id && suffices(it));
        for &node in &question.awaited {
            let calls = if quickest.is_none_or(|it| it == node || !question.awaited.contains(&it)) {
                &mut first
            } else {
                &mut spare
            };
            calls.entry(node).or_default().push(range.id);
        }
    }
    (first, spare)
}

/// Takes the node's states, which are in the order of their ranges. Returns whether the question needs no more.
fn settles(env: &mut Env, question: &mut Question, node: NodeId, states: &[(RangeId, ReadState)]) -> bool {
    let Question { range, awaited, states: heard, readers, .. } = question;
    let Some(at) = awaited.iter().position(|&it| it == node) else { return false };
    awaited.swap_remove(at);
    heard.extend(states.binary_search_by_key(&range.id, |(id, _)| *id).map(|at| (node, states[at].1.clone())));
    let Some(commit) = confirmed_commit(range, heard) else { return awaited.is_empty() };
    env.read_rounds.note_quickest(range.id, node);
    readers.drain(..).for_each(|reader| _ = reader.send(commit));
    true
}
