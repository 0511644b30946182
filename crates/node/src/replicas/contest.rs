//! Keeps a replica of a working majority from being dropped on the word of another history of its keys.
//!
//! Generations order the descriptors of one history. Two histories arise only beyond the fault model, as when `recover`
//! gives up nodes that were only cut off. A later route then seems to say that a serving replica is obsolete.
//!
//! So a replica that could be one of a majority is first *contested*: it answers for no key, and `recovery/contest.rs`
//! has it confirm a read. In one history, that read includes the change that the route tells of. If it doesn't, there
//! are two, and the node stops with all its data.
//!
//! A replica that has committed since `recover` gave it up needs no majority for that proof, and may have restarted since.

use super::{
    replica::Replica,
    settle,
    standing::Title,
    table::{Notice, Replicas},
};
use crate::{env::Env, records};
use oncekv_placement::rescue::era;
use oncekv_storage::Result;
use oncekv_types::{Descriptor, Moment, Position, RangeId, ReplicaId, Route, Term};
use oncekv_wire::Message;
use std::time::Duration;

/// Its fellows need this node for their own proofs, without which they would drop their replicas.
const STOP_AFTER: Duration = Duration::from_secs(2);

/// A proof of two histories. From then on the node drops no replica, and joins no range.
pub(super) struct Fork {
    stop_at: Moment,
    /// It stops only once this one is durable.
    checkpoint: u64,
    /// Until it has been given out.
    reason: Option<String>,
}

/// Whether it takes part in its range as a voter, and has the keys.
pub fn is_defensible(replica: &Replica) -> bool {
    let group = replica.group();
    let votes = replica.range().voters().any(|node| node == group.node());
    votes && replica.standing().takes_entries() && !replica.is_frozen()
}

/// Whether its range has committed an entry since the recovery that `rival` tells of.
pub(super) fn has_outlived_recovery(replica: &Replica, rival: &Descriptor) -> bool {
    era(replica.range().generation) < era(rival.generation)
        && rival.recovered_at.is_some_and(|at| at < replica.stamps.last)
}

/// Whether the replica may be dropped now, as `rival` has no place for it. If not, it is contested.
pub(super) fn yields(replicas: &mut Replicas, range: RangeId, rival: &Descriptor) -> bool {
    let replica = replicas.at(range);
    if !is_defensible(replica) {
        note_if_outlived(replicas, range, rival);
        return replicas.fork.is_none();
    }
    if replica.rival().is_none() {
        replica.set_rival(rival.clone());
        let replica = replica.group.replica();
        replicas.notify(Notice::Contested { range, replica });
    }
    false
}

fn note_if_outlived(replicas: &mut Replicas, range: RangeId, rival: &Descriptor) {
    if replicas.fork.is_none() && has_outlived_recovery(replicas.at(range), rival) {
        note_fork(replicas, range, "it went on here after `recover` had given it up", Moment::default());
    }
}

/// The contested replica has no majority.
pub fn concede(replicas: &mut Replicas, env: &mut Env, range: RangeId) {
    let rival = replicas.at(range).rival().expect("it is contested").clone();
    note_if_outlived(replicas, range, &rival);
    if replicas.fork.is_some() {
        return;
    }
    let replica = replicas.at(range);
    if rival.id == range {
        let least_next = ReplicaId(replica.group.replica().0 + 1);
        replicas.remove(env, range, least_next);
    } else {
        replica.set_title(Title::Superseded);
    }
}

/// A majority has confirmed `commit` since the replica was contested. Returns whether that proves two histories.
pub fn hear_commit(replicas: &mut Replicas, env: &mut Env, range: RangeId, commit: Position) -> Result<bool> {
    replicas.at(range).group.learn_commit(commit);
    settle::settle(replicas, env, range)?;
    let outlasts = |replica: &&Replica| is_defensible(replica) && replica.group.applied().index >= commit.index;
    let Some(replica) = replicas.get(range).filter(outlasts) else { return Ok(false) };
    let rival = Route { range: replica.rival().expect("it is contested").clone(), term: Term(0), leader: None };
    for node in replica.range().nodes().filter(|&node| node != env.id) {
        env.peers.send(node, Message::Route(rival.clone()));
    }
    let cause = "another history of its keys has taken the place of one that still had a majority";
    note_fork(replicas, range, cause, env.now.moment + STOP_AFTER);
    Ok(true)
}

/// The replica's leader has committed other entries than it has.
pub(super) fn on_divergence(replicas: &mut Replicas, env: &Env, range: RangeId) {
    note_fork(replicas, range, "its leader lacks writes that were acknowledged here", env.now.moment);
}

fn note_fork(replicas: &mut Replicas, range: RangeId, cause: &str, stop_at: Moment) {
    let reason = format!("range {range} has two histories: {cause}. This folder has the data of one");
    tracing::error!("{reason}");
    let fork = replicas.fork.get_or_insert(Fork { stop_at, checkpoint: 0, reason: Some(reason) });
    fork.stop_at = fork.stop_at.min(stop_at);
}

/// Why the node must stop for good, once it must.
pub fn take_verdict(replicas: &mut Replicas, env: &mut Env) -> Result<Option<String>> {
    if replicas.fork.as_ref().is_none_or(|fork| env.now.moment < fork.stop_at) {
        return Ok(None);
    }
    let has_forgotten = forget_recoveries(replicas, env)?;
    let fork = replicas.fork.as_mut().expect("it was just found");
    if has_forgotten {
        fork.checkpoint = env.store.request_checkpoint();
    }
    Ok(fork.reason.take_if(|_| env.store.checkpointed() >= fork.checkpoint))
}

/// Drops the notes that ranges here have been given up. An operator who starts this side again, to get at its writes,
/// would otherwise have its nodes tell each other so. Returns whether there were any.
fn forget_recoveries(replicas: &Replicas, env: &mut Env) -> Result<bool> {
    let mut notes = records::load_recovered(env.store.view())?;
    notes.retain(|note| replicas.owners_within(&note.span).any(|own| era(own.generation) < era(note.generation)));
    notes.iter().for_each(|note| records::remove_recovered(env.store.writable(replicas.custody), note));
    Ok(!notes.is_empty())
}
