//! Decides when a leader proposes a write. Until then it waits in one bounded queue, and can still be refused.

use super::flight::Flight;
use crate::{
    env::Env,
    replicas::{
        Fate, Replicas,
        settle::{self, Admitted},
    },
    shipping::Feeds,
    task::ANSWER_WITHIN,
};
use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_replication::WriteCommand;
use oncekv_storage::Room;
use oncekv_types::{Error, Moment, RangeId, Value, Version};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

pub const WAIT_AT_MOST: Duration = Duration::from_secs(3);
/// What a waiting write takes in memory, beyond its value.
const OVERHEAD_BYTES: u64 = 2048;

/// A write in its stored form, which only the leader of this range in this term may propose.
pub struct Ready {
    pub range: RangeId,
    pub term: u64,
    pub version: Version,
    pub command: WriteCommand,
    pub blob: Option<Value>,
    /// When it began to wait, which gives its place in line.
    pub since: Moment,
}

struct Waiting {
    write: Ready,
    fate: Sender<Fate>,
}

impl Waiting {
    fn weight(&self) -> u64 {
        self.write.blob.as_ref().map_or(0, Value::size_bytes) + OVERHEAD_BYTES
    }

    fn admit(self) -> Admitted {
        let Ready { version, command, blob, .. } = self.write;
        Admitted { version, command, value: blob, fate: self.fate }
    }
}

enum Verdict {
    Propose { disk_bytes: u64 },
    Wait,
    End(Fate),
}

/// One pass over the queue.
#[derive(Default)]
struct Round {
    admitted_bytes: u64,
    /// Once a put waits for room, later puts wait behind it, or small ones would starve the large.
    waits_for_room: bool,
}

#[derive(Default)]
pub struct Admission {
    queue: VecDeque<Waiting>,
    bytes: u64,
    flight: Flight,
}

impl Admission {
    pub fn queue(&mut self, env: &Env, write: Ready) -> Receiver<Fate> {
        let (fate, receiver) = oneshot::channel();
        let waiting = Waiting { write, fate };
        if self.bytes > env.settings.waiting_bytes {
            waiting.fate.send(Fate::Refused(Error::Overloaded)).ok();
        } else {
            self.bytes += waiting.weight();
            let place = self.queue.partition_point(|other| other.write.since <= waiting.write.since);
            self.queue.insert(place, waiting);
        }
        receiver
    }

    pub fn on_answered(&mut self, version: Version) {
        self.flight.end(version);
    }

    pub fn on_tick(&mut self, now: Moment) {
        // A range that can't commit must not hold up the others for long.
        self.flight.tick(now, ANSWER_WITHIN / 4);
    }

    pub fn admit(&mut self, replicas: &mut Replicas, env: &mut Env, feeds: &Feeds) {
        let (mut batches, mut round, mut kept) = (BTreeMap::<RangeId, Vec<_>>::new(), Round::default(), Vec::new());
        while let Some(waiting) = self.queue.pop_front() {
            let overdue = env.now.moment - waiting.write.since > WAIT_AT_MOST;
            let busy = env.store.is_backlogged(round.admitted_bytes) || self.flight.is_full(env.settings.message_bytes);
            if busy && !overdue {
                self.queue.push_front(waiting);
                break;
            }
            let verdict = match round.judge(replicas, env, feeds, &waiting) {
                Verdict::Wait | Verdict::Propose { .. } if overdue => Verdict::End(Fate::Refused(Error::Overloaded)),
                verdict => verdict,
            };
            self.bytes -= if matches!(verdict, Verdict::Wait) { 0 } else { waiting.weight() };
            match verdict {
                Verdict::Wait => kept.push(waiting),
                Verdict::End(fate) => drop(waiting.fate.send(fate)),
                Verdict::Propose { disk_bytes } => {
                    round.admitted_bytes += disk_bytes;
                    self.flight.begin(waiting.write.version, disk_bytes, env.now.moment);
                    batches.entry(waiting.write.range).or_default().push(waiting.admit());
                }
            }
        }
        kept.into_iter().rev().for_each(|waiting| self.queue.push_front(waiting));
        batches.into_iter().for_each(|(range, writes)| settle::propose_writes(replicas, env, range, writes));
    }
}

impl Round {
    fn judge(&mut self, replicas: &Replicas, env: &mut Env, feeds: &Feeds, waiting: &Waiting) -> Verdict {
        let Ready { range, term, command: WriteCommand { key, .. }, blob, .. } = &waiting.write;
        let leading = replicas.serving(key).filter(|replica| {
            let group = replica.group();
            group.range().id == *range
                && group.is_leader()
                && group.term() == *term
                && group.has_working_quorum(&env.peers)
        });
        let Some(replica) = leading else {
            return Verdict::End(Fate::Void);
        };
        if !replica.group().takes_proposals() {
            return Verdict::Wait;
        }
        // Behind the split in the log it would be void, and its value would be written again in the new range.
        if replica.is_losing(key, env.now.moment) {
            return Verdict::Wait;
        }
        let Some(value) = blob else { return Verdict::Propose { disk_bytes: 0 } };
        let spare = |node| match node == env.id {
            true => Some(env.store.spare_bytes().saturating_sub(self.admitted_bytes)),
            false => env.peers.vitals(node).map(|vitals| vitals.spare_bytes),
        };
        let disk_bytes = env.store.bytes_on_disk(value.fingerprint());
        // The cluster's own small records are what lets an operator add a node or drain one.
        let exempt = *range == RangeId::SYSTEM && disk_bytes == 0;
        if !exempt && replica.range().voters().filter_map(spare).any(|spare_bytes| spare_bytes <= value.size_bytes()) {
            return Verdict::End(Fate::Refused(Error::NoSpace));
        }
        // As a proposal it could time out with its outcome unknown, where here it can still be refused.
        let held_up = replica.is_stuck(env.now.moment)
            || replica.group().waits_for_a_follower(&env.peers)
            || replica.range().voters().any(|it| feeds.holds_writes_up(env, it));
        if held_up || (self.waits_for_room && disk_bytes > 0) {
            return Verdict::Wait;
        }
        match env.store.room(self.admitted_bytes + disk_bytes) {
            Room::Now => Verdict::Propose { disk_bytes },
            Room::Never => Verdict::End(Fate::Refused(Error::NoSpace)),
            Room::Soon => {
                self.waits_for_room = true;
                Verdict::Wait
            }
        }
    }
}
