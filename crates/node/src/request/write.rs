//! A write's way from any node to its leader, and its outcome's way back.
//!
//! Each attempt has a version of its own, and is tied to one leader's term. The next attempt is made only once the
//! last is known not to have applied: the leader refused it, or the log has moved on to a later term without it.

use super::{ANSWER_WITHIN, FIND_WITHIN, admit::WAIT_AT_MOST, route};
use crate::{
    core::Core,
    replica::Fate,
    task::{Cx, Fail, Served},
};
use oncekv_types::{Change, Error, NodeId, Outcome, RangeId, Response, Version, Write};
use oncekv_wire::{Op, Refusal, Reply};

/// How many messages' worth of puts may always be on their way to one leader.
const FORWARDED_MESSAGES: u64 = 6;

impl Core {
    fn is_jammed(&self, leader: NodeId) -> bool {
        let least_bytes = FORWARDED_MESSAGES * self.settings.message_bytes;
        self.requests.forwarding.get(&leader).is_some_and(|flight| flight.is_full(least_bytes))
    }

    fn end_forwarding(&mut self, leader: NodeId, version: Version) {
        if self.is_jammed(leader) {
            self.waiters.on_news();
        }
        self.requests.forwarding.entry(leader).and_modify(|flight| flight.end(version));
    }
}

pub async fn write(cx: &Cx, write: Write) -> Served<Outcome> {
    let forward_by = cx.now() + WAIT_AT_MOST;
    let (find_by, answer_by) = (cx.now() + FIND_WITHIN, cx.now() + ANSWER_WITHIN);
    loop {
        let (route, leader) = route::find_leader(cx, &write.key, find_by).await?;
        if matches!(write.change, Change::Put { .. }) && cx.with(|core| core.is_jammed(leader)) {
            if cx.now() >= forward_by {
                return Err(Error::Overloaded.into());
            }
            cx.news().await;
            continue;
        }
        let (range, term) = (route.range.id, route.term);
        let (version, callee, own_view, kept) = cx.with(|core| {
            let (version, remote) = (core.unique(), leader != core.id);
            // If the leader's answer is lost, a replica here still sees what became of the write.
            let own = core
                .replicas
                .get_mut(&range)
                .filter(|own| remote && own.group.is_whole() && own.group.applied().term <= term);
            let own_view = own.map(|own| own.watch(version, term, answer_by));
            let kept = match &write.change {
                Change::Put { value, .. } => own_view.is_some() && core.kept.keep(version, value, core.now.moment),
                Change::Delete => false,
            };
            if let (true, Change::Put { value, .. }) = (remote, &write.change) {
                core.requests.forwarding.entry(leader).or_default().begin(version, value.size_bytes(), core.now.moment);
            }
            (version, core.peers.vitals(leader).expect("it was just found up").boot, own_view, kept)
        });

        let result =
            cx.call(leader, Op::Write { callee, range, term, version, write: write.clone(), kept }, answer_by).await;
        cx.core().end_forwarding(leader, version);
        let fate = match (result, own_view) {
            (Err(Fail::Lost | Fail::Refused(Refusal::Failed(Error::OutcomeUnknown))), Some(own_view)) => {
                own_view.await.ok()
            }
            (result, _) => {
                cx.with(|core| core.replicas.get_mut(&range).map(|own| own.unwatch(version)));
                match result {
                    Ok(Reply::Client(Response::Written(outcome))) => Some(Fate::Written(outcome)),
                    Err(Fail::Refused(Refusal::Elsewhere(_))) => Some(Fate::Void),
                    Ok(_) | Err(Fail::Lost) => None,
                    Err(other) => return Err(other),
                }
            }
        };
        match fate {
            Some(Fate::Written(outcome)) => return Ok(outcome),
            Some(Fate::Void) => route::await_other_route(cx, &write.key, &route, find_by).await?,
            _ => return Err(Error::OutcomeUnknown.into()),
        }
    }
}

/// The leader's part. It refuses with `Elsewhere` only a write that will never apply.
pub async fn lead(cx: &Cx, range: RangeId, term: u64, version: Version, write: Write) -> Served<Outcome> {
    let key = write.key.clone();
    let fate = cx.with(|core| core.queue_write(range, term, version, write)).await;
    cx.core().admission.flight.end(version);
    match fate {
        Ok(Fate::Written(outcome)) => Ok(outcome),
        Ok(Fate::Void) => Err(cx.core().elsewhere(&key)),
        Ok(Fate::Refused(error)) => Err(error.into()),
        _ => Err(Error::OutcomeUnknown.into()),
    }
}
