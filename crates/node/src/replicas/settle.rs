//! Carries a group's work to the log, the index and the network.

use super::{
    apply,
    replica::Phase,
    table::{Notice, Replicas},
    watchers::Fate,
};
use crate::{
    env::Env,
    records,
    task::{ANSWER_WITHIN, Served},
};
use futures_channel::oneshot::Sender;
use oncekv_replication::{Command, Durable, Proposal, WriteCommand};
use oncekv_storage::{Result, log::NewEntry};
use oncekv_types::{Position, RangeId, Span, Value, Version};
use oncekv_wire::Message;
use std::collections::VecDeque;

/// A write that the leader has admitted.
pub struct Admitted {
    pub version: Version,
    pub command: WriteCommand,
    pub value: Option<Value>,
    pub fate: Sender<Fate>,
}

/// The replica must take proposals.
pub fn propose_writes(replicas: &mut Replicas, env: &mut Env, range: RangeId, writes: Vec<Admitted>) {
    let (replica, mut values) = (replicas.at(range), VecDeque::with_capacity(writes.len()));
    let (term, deadline) = (replica.group.term(), env.now.moment + ANSWER_WITHIN);
    let commands = writes.into_iter().map(|Admitted { version, command, value, fate }| {
        replica.watchers.add(version, term, deadline, fate);
        values.extend(value.map(|value| (version, value)));
        Proposal { command: Command::Write(command), id: version }.encode(env.formats.active())
    });
    replica.group.propose(commands.collect());
    persist(replicas, env, range, values);
    replicas.touch(range);
}

pub fn settle_dirty(replicas: &mut Replicas, env: &mut Env) -> Result<()> {
    while let Some(range) = replicas.next_dirty() {
        settle(replicas, env, range)?;
    }
    replicas.forget_applied_absent();
    Ok(())
}

/// Writes, applies and sends all that the replica can.
pub(super) fn settle(replicas: &mut Replicas, env: &mut Env, range: RangeId) -> Result<()> {
    if let None | Some(Phase::AwaitingCheckpoint { forced: true, .. }) = replicas.get(range).map(|own| own.phase()) {
        return Ok(());
    }
    persist(replicas, env, range, VecDeque::new());
    if !replicas.holds.includes(range) {
        replicas.at(range).group.on_synced(env.store.synced());
    }
    apply::apply_committed(replicas, env, range)?;
    persist(replicas, env, range, VecDeque::new());
    let replica = replicas.at(range);
    let (synced, leads) = (replica.group.is_synced(), replica.group.is_leader());
    let (messages, route) = (replica.group.take_messages(), replica.take_new_route());
    if !synced {
        replicas.await_sync(range);
    }
    if let Some(route) = route {
        env.learn(&route);
        route.range.nodes().for_each(|node| env.peers.watch(node));
        if leads {
            replicas.notify(Notice::Changed);
        }
    }
    for (node, message) in messages {
        match message.body.is_ordered() {
            true => replicas.notify(Notice::Ship(node, message)),
            false => env.peers.send(node, Message::Group(message)),
        }
    }
    Ok(())
}

/// Appends the group's new records to the log. `values` are those of its puts, in the same order.
pub(super) fn persist(replicas: &mut Replicas, env: &mut Env, range: RangeId, mut values: VecDeque<(Version, Value)>) {
    let store = env.store.writable(replicas.custody);
    let group = &mut replicas.at(range).group;
    if !group.has_news() {
        return;
    }
    group.persist(|record| match record {
        Durable::Ballot(ballot) => records::append_ballot(store, range, &ballot),
        Durable::Entry { position, commit, command } => {
            let (key, value) = match Proposal::decode(&command) {
                Some(Proposal { command: Command::Write(write), id }) => {
                    // Those before it belong to entries that the log already had.
                    let at = values.iter().position(|(version, _)| *version == id);
                    (Some(write.key), at.and_then(|at| values.drain(..=at).next_back()))
                }
                _ => (None, None),
            };
            store.append_entry(range, NewEntry { position, commit, command, key, value })
        }
    });
}

/// The part of the span that the replica holds, if it has applied every entry up to `commit` that touches it.
pub fn current_part(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    span: &Span,
    commit: Position,
) -> Served<Span> {
    let reached = replicas.get_mut(range).is_some_and(|replica| replica.group.learn_commit(commit));
    settle(replicas, env, range)?;
    let touches = |command: &bytes::Bytes| match Proposal::decode(command).map(|proposal| proposal.command) {
        Some(Command::Write(write)) => span.contains(&write.key),
        Some(Command::DeleteSpan(deletion)) => span.overlaps(&deletion.step),
        Some(Command::Barrier | Command::Age { .. } | Command::Check(_)) | None => false,
        Some(_) => true,
    };
    let current = replicas.get_mut(range).filter(|replica| {
        let serves = replica.standing().serves() && replica.range().span.contains(&span.start);
        serves && reached && !replica.group.unapplied(commit.index).any(touches)
    });
    let replica = current.ok_or_else(|| env.elsewhere(&span.start))?;
    replica.meter.note_read(&span.start);
    Ok(span.intersection(&replica.range().span))
}
