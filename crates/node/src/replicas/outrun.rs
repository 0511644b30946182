//! Answers a save whose leader's disk is late, once the followers have it.
//!
//! The leader commits the entry, but it can't apply what its disk lacks. So the write [asks](crate::writes::verdicts) a
//! follower for its outcome. Until the disk has caught up, the followers also serve the range's reads.

use super::{Replica, Replicas};
use crate::env::Env;
use bytes::Bytes;
use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_replication::Command;
use oncekv_types::{Moment, NodeId, Position, RangeId, Span, Version};
use rustc_hash::FxHashMap;
use std::{collections::VecDeque, time::Duration};

/// To ask takes a round trip, and a sound disk is often a little later than the others.
const PATIENCE: Duration = Duration::from_millis(2);

/// A committed entry, and a follower that has it.
pub struct Elsewhere {
    pub commit: Position,
    pub holder: NodeId,
}

#[derive(Default)]
pub struct Outrun {
    /// The ranges whose followers are ahead of this disk, each with the time to go on without it. The earliest first.
    due: VecDeque<(Moment, RangeId)>,
    writes: FxHashMap<Version, Sender<Elsewhere>>,
    /// They need the leader's own keys to be current. Nothing more commits unsynced there, or they might wait for ever.
    readers: Vec<(Span, Sender<()>)>,
}

impl Outrun {
    /// Tells if this node commits the attempt unsynced. Call [`Self::unwatch`] afterwards.
    pub fn watch(&mut self, attempt: Version) -> Receiver<Elsewhere> {
        let (tell, told) = oneshot::channel();
        self.writes.insert(attempt, tell);
        told
    }

    pub fn unwatch(&mut self, attempt: Version) {
        self.writes.remove(&attempt);
    }

    pub fn wake_at(&self) -> Option<Moment> {
        self.due.front().map(|&(at, _)| at)
    }
}

/// Call once the replica has taken its messages and its syncs.
pub(super) fn note(replicas: &mut Replicas, env: &Env, range: RangeId) {
    let replica = replicas.at(range);
    // Placement reads the system range from its leader's disk. On a saturated disk, an early answer only brings the next write.
    let may = range != RangeId::SYSTEM && !env.peers.own().backlogged;
    match may && replica.group.could_commit_unsynced() {
        true if replica.outrun_since.is_none() => {
            replica.outrun_since = Some(env.now.moment);
            replicas.outrun.due.push_back((env.now.moment + PATIENCE, range));
        }
        true => {}
        false => replica.outrun_since = None,
    }
}

/// Call it in each turn, once the replicas have settled.
pub fn commit_due(replicas: &mut Replicas, env: &Env) {
    while let Some((at, range)) = replicas.outrun.due.pop_front_if(|(at, _)| *at <= env.now.moment) {
        let Some(replica) = replicas.get_mut(range) else { continue };
        if replica.outrun_since.take_if(|since| *since + PATIENCE == at).is_some() {
            commit(replicas, env, range);
        }
    }
    let mut readers = std::mem::take(&mut replicas.outrun.readers);
    for (_, reader) in readers.extract_if(.., |(span, _)| !lacks_commits(replicas, span)) {
        reader.send(()).ok();
    }
    replicas.outrun.readers = readers;
}

fn commit(replicas: &mut Replicas, env: &Env, range: RangeId) {
    let own = replicas.get(range).expect("it is due").range();
    if replicas.holds.includes(range) || replicas.outrun.readers.iter().any(|(span, _)| span.overlaps(&own.span)) {
        return;
    }
    let Replica { group, decoded, .. } = replicas.at(range);
    let before = group.committed();
    // Whoever waits for any other command goes on to read this node's own rows.
    let write_in = |position, command: &Bytes| {
        let proposal = decoded.get(position, command)?;
        matches!(&proposal.command, Command::Write(write) if write.batch().is_none()).then_some(proposal.id)
    };
    group.commit_unsynced(|position, command| write_in(position, command).is_some());
    let last = group.committed();
    let Some(holder) = group.holders(last).max_by_key(|&node| env.is_in_own_zone(node)) else { return };
    let committed = group.entries_after(before).take_while(|(position, _)| position.index <= last);
    for (commit, attempt) in Vec::from_iter(committed.filter_map(|(at, command)| Some((at, write_in(at, command)?)))) {
        replicas.outrun.writes.remove(&attempt).map(|write| write.send(Elsewhere { commit, holder }));
    }
}

/// Whether it leads a range there that has committed more than it can apply.
pub fn lacks_commits(replicas: &Replicas, span: &Span) -> bool {
    let lacks =
        |replica: &Replica| replica.group.is_leader() && replica.group.applied().index < replica.group.committed();
    replicas.owners_within(span).filter_map(|range| replicas.get(range.id)).any(lacks)
}

/// Tells once it doesn't, if it does now. That then holds until the caller's next `await`.
pub fn await_disk(replicas: &mut Replicas, span: &Span) -> Option<Receiver<()>> {
    lacks_commits(replicas, span).then(|| {
        let (tell, told) = oneshot::channel();
        replicas.outrun.readers.push((span.clone(), tell));
        told
    })
}
