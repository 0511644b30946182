//! Linearizable reads, on any replica, without clocks.
//!
//! After a read begins, the replica hears the leader's commit index, and hears from a majority that none of them
//! has passed the leader's term. Every write acknowledged before the read is then at or below that index. The
//! replica answers at once if it has applied all of those that touch the keys, and otherwise refuses.

use super::FIND_WITHIN;
use crate::{
    core::Core,
    recovery,
    task::{Cx, Fail, Served, survive},
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use oncekv_replication::{Command, Proposal, Surroundings, confirmed_commit};
use oncekv_types::{Error, Key, Position, RangeId, Response, Span};
use oncekv_wire::{Op, Refusal, Reply};

impl Core {
    pub fn sight(&self, range: RangeId) -> Result<Reply, Refusal> {
        self.replicas
            .get(&range)
            .and_then(|replica| replica.group.sight())
            .map(Reply::Sight)
            .ok_or(Refusal::Elsewhere(None))
    }

    /// The part of the span that the replica holds, if it is up to date there as of `commit`.
    fn current_part(&mut self, range: RangeId, span: &Span, commit: Position) -> Served<Span> {
        let reached = self.replicas.get_mut(&range).is_some_and(|replica| replica.group.learn_commit(commit));
        self.settle(range)?;
        let refusal = self.elsewhere(&span.start);
        let serving = self
            .replicas
            .get_mut(&range)
            .filter(|replica| replica.serves() && replica.range().span.contains(&span.start));
        let Some(replica) = serving.filter(|_| reached) else { return Err(refusal) };
        let touches = |command: &bytes::Bytes| match Proposal::decode(command).map(|proposal| proposal.command) {
            Some(Command::Write(write)) => span.contains(&write.key),
            Some(Command::Barrier | Command::Age { .. } | Command::Check(_)) | None => false,
            Some(_) => true,
        };
        if replica.group.unapplied(commit.index).any(touches) {
            return Err(refusal);
        }
        replica.meter.note_read(&span.start);
        Ok(span.intersection(&replica.range().span))
    }
}

/// Returns the first range's part of the span. Until the caller's next `await`, the index holds every write to
/// that part that was committed before this call.
pub async fn confirm(cx: &Cx, span: &Span) -> Served<Span> {
    let (range, mut sights, asked) = cx.with(|core| {
        let replica = core.owner(&span.start).filter(|replica| replica.serves());
        let (replica, leader) = replica
            .and_then(|replica| Some((replica, replica.group.leader()?)))
            .ok_or_else(|| core.elsewhere(&span.start))?;
        let range = replica.range().clone();
        let two_suffice = leader != core.id && range.has_quorum(|node| node == leader || node == core.id);
        let needed = range.voters().filter(|&node| node != core.id && (node == leader || !two_suffice));
        let asked: Vec<_> = needed.filter(|&node| core.peers.is_up(node)).collect();
        Ok::<_, Fail>((range, Vec::from_iter(replica.group.sight().map(|sight| (core.id, sight))), asked))
    })?;
    let (id, deadline) = (range.id, cx.now() + FIND_WITHIN / 2);
    let ask = |node| async move { (node, cx.call(node, Op::Sight(id), deadline).await) };
    let mut answers: FuturesUnordered<_> = asked.into_iter().map(ask).collect();
    loop {
        if let Some(commit) = confirmed_commit(&range, &sights) {
            return cx.core().current_part(id, span, commit);
        }
        let Some((node, answer)) = answers.next().await else { return Err(cx.core().elsewhere(&span.start)) };
        if let Some(Reply::Sight(sight)) = survive(answer)? {
            sights.push((node, sight));
        }
    }
}

/// With the value, if there is room for it.
pub async fn get(cx: &Cx, key: Key, room_bytes: Option<u32>) -> Served<Response> {
    confirm(cx, &Span { start: key.clone(), end: key.successor() }).await?;
    let Some(record) = cx.with(|core| core.store.view().item(&key))? else { return Ok(Response::Absent) };
    if room_bytes < Some(record.item.fingerprint.size_bytes) {
        return Ok(Response::Found { item: record.item, value: None });
    }
    if let Some(value) = recovery::read_or_fetch(cx, vec![record.locate(&key)]).await?.remove(0) {
        return Ok(Response::Found { item: record.item, value: Some(value) });
    }
    // Peers keep only current values, so it is lost only if the leader still has this version.
    let core = cx.core();
    let unchanged = core.store.view().item(&key)?.is_some_and(|now| now.item.version == record.item.version);
    let settled = core.owner(&key).is_some_and(|replica| replica.group.is_leader());
    Err(if unchanged && settled { Error::Unreadable.into() } else { core.elsewhere(&key) })
}
