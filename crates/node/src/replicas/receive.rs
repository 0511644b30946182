//! Hands a peer's message to its group, first making the replica if the message introduces it.

use super::{
    contest,
    holds::Ended,
    intake, membership, merge, settle,
    standing::Standing,
    table::{Notice, Replicas},
};
use crate::{
    env::{Env, PeerNews},
    records,
};
use oncekv_replication::{Group, Proposal, Received};
use oncekv_storage::{Result, Room};
use oncekv_types::{LogIndex, NodeId, RangeId, Route, Term, Unique};
use oncekv_wire::{Body, GroupMessage, Message};
use std::collections::VecDeque;

/// The disk must have room for the message's values.
pub fn receive(replicas: &mut Replicas, env: &mut Env, from: NodeId, mut message: GroupMessage) -> Result<()> {
    let range = message.range;
    if let Some(queue) = replicas.holds.queue_of(range).filter(|_| !message.body.is_ordered()) {
        queue.push((from, message));
        return Ok(());
    }
    take_descriptor(replicas, env, from, &message)?;
    // One with a commit to apply can't stand, and the range would take no writes until its leader asks again, a tick later.
    if message.body == Body::TakeOver {
        settle::settle(replicas, env, range)?;
    }
    let is_silent = replicas.get(range).is_some_and(|replica| replica.standing() == Standing::Silent);
    // A release may come before the node has found its ranges to exist.
    if is_silent && !message.body.is_inquiry() && message.body != Body::Fenced {
        return Ok(());
    }
    // A base is on two other members' disks, as any older value is. To wait for it would hold up every first delta.
    let stands_in = replicas.get(range).is_some_and(|replica| replica.group.is_standing_in());
    let (mut offered, mut unreachable_commit) = (VecDeque::new(), None);
    if let Body::Append { after, commit, entries } = &mut message.body {
        offered.reserve(entries.len());
        let term_at = |replicas: &Replicas, index| Some(replicas.get(range)?.group.position(index)?.term);
        let (mut taken, follows_log) = (0, term_at(replicas, after.index) == Some(after.term));
        for (index, entry) in after.index.following().zip(&mut *entries) {
            match Proposal::check(&entry.command) {
                Ok(Some(proposal)) => {
                    let (committed, footprint) = (index <= *commit, proposal.command.footprint());
                    let lacks_base =
                        !committed && !stands_in && replicas.absent.awaits_base(&mut env.store, &footprint)?;
                    if lacks_base || !merge::may_take(replicas, env, range, &proposal.command, committed) {
                        break;
                    }
                    if follows_log && term_at(replicas, index) != Some(entry.term) {
                        let room = intake::reserve(replicas, env, range, &proposal.command, committed)?;
                        if room != Room::Now {
                            unreachable_commit = (committed && room == Room::Never).then_some(*commit);
                            break;
                        }
                    }
                    replicas.absent.note_move(proposal.id, entry.moved.take());
                    replicas.absent.note(range, index, proposal.id, &footprint, entry.value.is_some());
                    if !footprint.keys.is_empty() {
                        drop(footprint);
                        let (command, value) = (entry.command.clone(), entry.value.take());
                        offered.push_back(settle::Offered { command, proposal, value });
                    }
                }
                Ok(None) => {}
                Err(error) => {
                    tracing::error!(%range, %error, "refusing entries from a later release; upgrade this node");
                    return Ok(());
                }
            }
            taken += 1;
        }
        entries.truncate(taken);
    }
    let Some(replica) = replicas.get_mut(range).filter(|replica| replica.group.replica() == message.to) else {
        if matches!(message.body, Body::Inquire { .. }) && message.to < records::least_replica(&env.store, range)? {
            let gone =
                GroupMessage { from: message.to, to: message.from, descriptor: None, body: Body::Gone, ..message };
            env.peers.send(from, Message::Group(gone));
        }
        return Ok(());
    };
    if let Body::Heartbeat { commit, .. } = message.body {
        replica.note_repairs(&env.store)?;
        let has_it = replica.group.committed() >= commit.index || replica.group.position(commit.index) == Some(commit);
        replica.has_caught_up |= has_it && replica.standing().takes_entries();
    }
    if let (Body::Vote { pre: true, .. }, Some(leader)) = (&message.body, replica.group.leader()) {
        env.peers.check(leader);
    }
    match replica.group.receive(from, message, &env.peers) {
        Received::Done => {}
        Received::MustCopy => replicas.notify(Notice::Behind { range, leader: from }),
        Received::Diverged => contest::on_divergence(replicas, env, range),
    }
    settle::persist(replicas, env, range, offered);
    replicas.touch(range);
    unreachable_commit.into_iter().for_each(|commit| copy_instead(replicas, range, from, commit));
    Ok(())
}

/// For a follower that will never have room for some committed entries. Only a copy gets to the deletes behind them.
fn copy_instead(replicas: &mut Replicas, range: RangeId, leader: NodeId, commit: LogIndex) {
    let lacks = |group: &Group| !group.is_leader() && group.last().index < commit;
    if replicas.get(range).is_some_and(|replica| replica.standing().takes_entries() && lacks(&replica.group)) {
        replicas.notify(Notice::Behind { range, leader });
    }
}

pub fn release_holds(replicas: &mut Replicas, env: &mut Env, holder: Unique) -> Result<()> {
    let ended = replicas.holds.release(holder);
    resume(replicas, env, ended)
}

pub fn lapse_holds(replicas: &mut Replicas, env: &mut Env) -> Result<()> {
    let ended = replicas.holds.lapse(env.now.moment);
    resume(replicas, env, ended)
}

fn resume(replicas: &mut Replicas, env: &mut Env, ended: Vec<Ended>) -> Result<()> {
    for Ended { range, deferred } in ended {
        for (from, message) in deferred {
            receive(replicas, env, from, message)?;
        }
        if replicas.get(range).is_some_and(|replica| !replica.group.is_synced()) {
            replicas.touch(range);
        }
    }
    Ok(())
}

/// Learns from the sender's descriptor, and tells the sender of a later one.
fn take_descriptor(replicas: &mut Replicas, env: &mut Env, from: NodeId, message: &GroupMessage) -> Result<()> {
    let Some(range) = message.descriptor.as_deref() else { return Ok(()) };
    let leads = matches!(message.body, Body::Heartbeat { .. });
    env.learn(&Route {
        range: range.clone(),
        term: if leads { message.term } else { Term(0) },
        leader: leads.then_some(from),
    });
    membership::join(replicas, env, range, &message.body)?;
    if let Some(later) = env.routes.find(&range.span.start).filter(|route| route.range.generation > range.generation) {
        env.peers.send(from, Message::Route(later.clone()));
    }
    Ok(())
}

pub fn on_peer_news(replicas: &mut Replicas, env: &Env, node: NodeId, news: PeerNews) {
    if news != PeerNews::Up {
        replicas.holds.on_lost(node);
    }
    match news {
        PeerNews::Lost { was_up: true } => replicas.iter_mut().for_each(|replica| replica.group.on_down(node)),
        PeerNews::Restarted => replicas.iter_mut().for_each(|replica| replica.group.on_restart(node)),
        // All at once, so that no range is left waiting for its trustee once another has served.
        PeerNews::Up => {
            replicas.iter_mut().for_each(|replica| replica.group.release_parked(&env.peers));
            let busy = Vec::from_iter(replicas.iter().filter(|it| it.group.has_news()).map(|it| it.range().id));
            busy.into_iter().for_each(|range| replicas.touch(range));
        }
        PeerNews::Lost { was_up: false } => {}
    }
}

/// An empty node may have asked a replaced folder how far the log goes, before any peer told it not to.
pub fn on_folders_barred(replicas: &mut Replicas) {
    replicas.iter_mut().for_each(|replica| replica.group.drop_answers());
}
