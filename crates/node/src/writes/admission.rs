//! Decides when a leader proposes a write. Until then it waits in one bounded queue, and can still be refused.
//!
//! Every wait has a [`Limit`] as its reason, which a refusal names and the metrics count.

use super::{
    backlog::Backlog,
    flight::Flight,
    permits::Permits,
    preconditions::{Unflushed, has_expired},
};
use crate::{
    env::Env,
    replicas::{
        Fate, Replica, Replicas, lost_receipts,
        settle::{self, Admitted},
    },
    task::ANSWER_WITHIN,
};
use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_replication::{Surroundings, WriteCommand};
use oncekv_storage::Room;
use oncekv_types::{
    BLOCK_BYTES, ClusterTime, Condition, Error, KEEP_ALIVES, Key, Limit, Moment, RangeId, Space, Term, Value, Version,
};
use oncekv_wire::ShortIndex;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

pub const WAIT_AT_MOST: Duration = Duration::from_secs(3);
/// What a waiting write takes in memory, beyond its value.
pub const OVERHEAD_BYTES: u64 = 2048;

/// A write in its stored form, which only the leader of this range in this term may propose.
pub struct Ready {
    pub range: RangeId,
    pub term: Term,
    pub version: Version,
    pub command: WriteCommand,
    pub blob: Option<Value>,
    /// When it began to wait, which gives its place in line.
    pub since: Moment,
    pub expiry: Option<ClusterTime>,
    pub guarded_at: Option<Unflushed>,
}

struct Waiting {
    write: Ready,
    fate: Sender<Fate>,
    queued_at: Moment,
    /// What it was last found to wait for itself, and not just behind others.
    waits_for: Option<Limit>,
    judged_in_tick: u64,
}

impl Waiting {
    fn weight(&self) -> u64 {
        self.write.command.stored_bytes().unwrap_or(0) + OVERHEAD_BYTES
    }

    fn admit(self) -> Admitted {
        let Ready { version, command, blob, .. } = self.write;
        Admitted { version, command, value: blob, fate: self.fate }
    }
}

enum Verdict {
    Propose { disk_bytes: u64 },
    Wait(Limit),
    End(Fate),
}

/// One pass over the queue.
#[derive(Default)]
struct Round {
    flushes: u64,
    admitted_bytes: u64,
    /// Once a put waits for room, later puts wait behind it, or small ones would starve the large.
    waits_for_room: bool,
    /// What holds up the puts of each range that has been looked at.
    ranges: BTreeMap<RangeId, Option<Limit>>,
    /// What holds up a put of each key. The key's puts must commit in the order of their dates.
    keys: BTreeMap<Key, Limit>,
}

pub struct Admission {
    queue: VecDeque<Waiting>,
    backlog: Backlog,
    flight: Flight,
    /// What a write last had to wait for.
    limit: Limit,
    /// How many flushes it has taken, of any key.
    flushes: u64,
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            backlog: Backlog::default(),
            flight: Flight::default(),
            limit: Limit::Disk,
            flushes: 0,
        }
    }
}

impl Admission {
    pub fn flushes(&self) -> u64 {
        self.flushes
    }

    pub fn queue(&mut self, env: &Env, write: Ready) -> Receiver<Fate> {
        self.flushes += u64::from(write.command.condition == Condition::never());
        let (fate, receiver) = oneshot::channel();
        let waiting = Waiting { write, fate, queued_at: env.now.moment, waits_for: None, judged_in_tick: 0 };
        if self.backlog.turns_away(waiting.weight(), env.settings.waiting_bytes) {
            waiting.fate.send(Fate::Refused(Error::Overloaded(self.limit))).ok();
        } else {
            self.backlog.add(waiting.weight());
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

    pub fn admit(&mut self, replicas: &mut Replicas, env: &mut Env, permits: &Permits) {
        env.publish_index_room();
        let now = env.now.moment;
        let mut batches = BTreeMap::<RangeId, Vec<_>>::new();
        let mut round = Round { flushes: self.flushes, ..Round::default() };
        let mut passed_over = Vec::new();
        while let Some(mut waiting) = self.queue.pop_front() {
            let is_overdue = now - waiting.write.since > WAIT_AT_MOST;
            if let Some(limit) = self.limit_on_all(env, &round) {
                self.limit = limit;
                if !is_overdue {
                    self.queue.push_front(waiting);
                    break;
                }
            }
            // Judging it takes a lookup, and the room in an index changes only from tick to tick.
            let awaits_tick = waiting.waits_for == Some(Limit::Space)
                && waiting.write.command.stored_bytes().is_none()
                && waiting.judged_in_tick == env.peers.tick();
            waiting.judged_in_tick = env.peers.tick();
            let verdict = match awaits_tick {
                _ if permits.has_lapsed(waiting.write.version, now) => Verdict::End(Fate::Refused(Error::Unavailable)),
                true => Verdict::Wait(Limit::Space),
                false => round.judge(replicas, env, &waiting),
            };
            if let Verdict::Wait(limit) = verdict {
                self.limit = limit;
                waiting.waits_for = Some(limit);
                if !is_overdue {
                    if waiting.write.command.put.is_some() {
                        round.keys.insert(waiting.write.command.key.clone(), limit);
                    }
                    passed_over.push(waiting);
                    continue;
                }
            }
            let limit = waiting.waits_for.unwrap_or(self.limit);
            if now > waiting.queued_at {
                env.waits.add(limit, now - waiting.queued_at);
            }
            self.backlog.remove(waiting.weight());
            match verdict {
                Verdict::End(fate) => drop(waiting.fate.send(fate)),
                Verdict::Propose { disk_bytes } if !is_overdue => {
                    round.admitted_bytes += disk_bytes;
                    self.flight.begin(waiting.write.version, disk_bytes, now);
                    batches.entry(waiting.write.range).or_default().push(waiting.admit());
                }
                Verdict::Propose { .. } | Verdict::Wait(_) => {
                    waiting.fate.send(Fate::Refused(Error::Overloaded(limit))).ok();
                }
            }
        }
        for waiting in passed_over.into_iter().rev() {
            self.queue.push_front(waiting);
        }
        let bytes = self.backlog.bytes();
        assert!(bytes == 0 || !self.queue.is_empty(), "an empty queue is counted as {bytes} bytes");
        for (range, writes) in batches {
            settle::propose_writes(replicas, env, range, writes);
        }
    }

    /// What keeps this node from proposing any write at all.
    fn limit_on_all(&self, env: &Env, round: &Round) -> Option<Limit> {
        if env.store.is_backlogged(round.admitted_bytes) {
            return Some(Limit::Disk);
        }
        self.flight.is_full(env.settings.message_bytes).then_some(Limit::Followers)
    }
}

/// As a proposal, a put could then time out with its outcome unknown. While it waits, it can still be refused.
fn limit_on_puts(replica: &Replica, env: &Env) -> Option<Limit> {
    let is_held_up = replica.is_stuck(env.now.moment) || replica.group().waits_for_a_follower(&env.peers);
    is_held_up.then_some(Limit::Followers)
}

/// For a write that stores no bytes. It still takes room in the index: a row that hides the key's until they are
/// merged, and its receipt.
fn fits_short_index(env: &mut Env, command: &WriteCommand, short: ShortIndex) -> bool {
    /// A row of an item is longer than a receipt by at least this, but for the value and the idempotency key.
    const ITEM_BYTES: u64 = 40;
    let WriteCommand { key, condition, idempotency_key, edit, .. } = command;
    // An error here is met again when the entry is applied.
    let old = env.store.look_up_to_replace(key).ok().flatten();
    let deleted = old.as_ref().map(|old| &old.item).filter(|old| edit.is_none() && condition.holds(Some(old.version)));
    let freed_bytes = deleted.map_or(0, |old| ITEM_BYTES + old.stored_bytes());
    match idempotency_key {
        // Its blocks go back to the file system, and the merge may need them.
        _ if freed_bytes > 2 * BLOCK_BYTES => true,
        None => deleted.is_none() || !short.awaits_merge,
        Some(_) if short.awaits_merge => false,
        Some(text) => text.len() as u64 <= freed_bytes || env.allows_lone_receipt(key.raw().len() + text.len()),
    }
}

impl Round {
    fn judge(&mut self, replicas: &Replicas, env: &mut Env, waiting: &Waiting) -> Verdict {
        let Ready { range, term, command, blob, expiry, guarded_at, .. } = &waiting.write;
        let WriteCommand { key, condition, .. } = command;
        if has_expired(env, *expiry) {
            return Verdict::End(Fate::Refused(Error::Unavailable));
        }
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
        let unflushed = Unflushed { generation: replica.range().generation, flushes: self.flushes };
        if guarded_at.is_some_and(|before| before != unflushed) {
            return Verdict::End(Fate::Void);
        }
        // Behind a split in the log it would be void, and its value would be written again in the new range.
        if !replica.group().takes_proposals() || replica.is_losing(key, env.now.moment) {
            return Verdict::Wait(Limit::RangeChange);
        }
        if let Some(text) = &command.idempotency_key
            && let Some(error) = lost_receipts::refusal(env, replica.range(), key, text)
        {
            return Verdict::End(Fate::Refused(error));
        }
        let short_index = env.short_index_in(replica.range()).filter(|_| *range != RangeId::SYSTEM);
        let Some(stored_bytes) = command.stored_bytes() else {
            // It goes past puts that are stuck.
            if !replica.majority_takes_entries(&env.peers) {
                return Verdict::Wait(Limit::Followers);
            }
            return match short_index.is_none_or(|short| fits_short_index(env, command, short)) {
                true => Verdict::Propose { disk_bytes: 0 },
                false => Verdict::Wait(Limit::Space),
            };
        };
        let spare = |node| match node == env.id {
            true => Some(env.store.spare_bytes().saturating_sub(self.admitted_bytes)),
            false => env.peers.vitals(node).map(|vitals| vitals.spare_bytes),
        };
        let disk_bytes = blob.as_ref().map_or(0, |blob| env.store.bytes_on_disk(blob.fingerprint()));
        // The cluster's own small records are what lets an operator add a node or drain one.
        // A front end's are rewritten on the way to freeing space, and that must see its readers' keep-alives.
        let guides_cleanup =
            key.is_in(Space::Internal) && (condition.if_match.is_some() || key.name().starts_with(KEEP_ALIVES));
        let exempt = (*range == RangeId::SYSTEM || guides_cleanup) && disk_bytes == 0;
        if !exempt && replica.range().voters().filter_map(spare).any(|spare_bytes| spare_bytes <= stored_bytes) {
            return Verdict::End(Fate::Refused(Error::NoSpace));
        }
        // If that lasts, the node has nothing to spare.
        if !exempt && short_index.is_some() {
            return Verdict::Wait(Limit::Space);
        }
        if let Some(limit) = *self.ranges.entry(*range).or_insert_with(|| limit_on_puts(replica, env)) {
            return Verdict::Wait(limit);
        }
        if let Some(&limit) = self.keys.get(key) {
            return Verdict::Wait(limit);
        }
        if self.waits_for_room && disk_bytes > 0 {
            return Verdict::Wait(Limit::Space);
        }
        match env.store.room(self.admitted_bytes + disk_bytes) {
            Room::Now => Verdict::Propose { disk_bytes },
            Room::Never => Verdict::End(Fate::Refused(Error::NoSpace)),
            Room::Soon => {
                self.waits_for_room = true;
                Verdict::Wait(Limit::Space)
            }
        }
    }
}
