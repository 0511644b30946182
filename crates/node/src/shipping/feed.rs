//! Sends one follower its entries, with their values, no faster than it takes them.
//!
//! Entries wait here without their values, which are fetched from memory or disk only when their turn comes. So a
//! slow follower costs the leader little, and a value that has been overwritten by then doesn't travel at all.

use crate::{
    env::Env,
    replicas::{Replica, Replicas, intents, moves, steer},
};
use oncekv_replication::Proposal;
use oncekv_storage::{Reading, Result, disk::JobId};
use oncekv_types::{Key, LogIndex, NodeId, Position, RangeId, Stamp, Value, Version};
use oncekv_wire::{Body, Entry, GroupMessage, Message, RELAY_TERM};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// How many messages' worth may be read or on the way to the network at once.
const WINDOW_MESSAGES: u64 = 4;
/// The value of an applied put may be looked for among its key's kept versions. One that isn't found takes nothing of the
/// window. So a message has only so many such puts, and after as many the feed waits until something has left.
const MOST_SEARCHES: usize = 64;

struct Parcel {
    message: GroupMessage,
    /// The puts among its entries whose values it doesn't have.
    puts: Vec<(usize, Key, Version)>,
    bytes: u64,
    reading: Option<JobId>,
}

#[derive(Default)]
pub struct Feed {
    waiting: VecDeque<Parcel>,
    /// Ranges with a heartbeat in `waiting`.
    heartbeats: BTreeSet<RangeId>,
    loading: VecDeque<Parcel>,
    /// The sizes of the values or blobs that the follower has kept. Each is left out once.
    kept: BTreeMap<Version, u64>,
    sent_bytes: u64,
    searches: usize,
}

impl Feed {
    pub fn note_kept(&mut self, version: Version, size_bytes: u64) {
        /// Those of writes that were refused are never used.
        const MAX_KEPT: usize = 4096;
        if self.kept.len() == MAX_KEPT {
            self.kept.pop_first();
        }
        self.kept.insert(version, size_bytes);
    }

    /// Cuts an append into messages of about `message_bytes`.
    pub fn push(&mut self, replica: &Replica, mut message: GroupMessage, message_bytes: u64) {
        let Body::Append { after, commit, entries } = &mut message.body else {
            if self.heartbeats.insert(message.range) {
                self.waiting.push_back(Parcel { message, puts: Vec::new(), bytes: 0, reading: None });
            }
            return;
        };
        let (mut after, commit, mut rest) = (*after, *commit, std::mem::take(entries).into_iter().peekable());
        loop {
            let (mut entries, mut puts, mut bytes) = (Vec::new(), Vec::new(), 0);
            let may_search = replica.stamps().has_histories() && after.index < replica.group().applied().index;
            let most_puts = if may_search { MOST_SEARCHES } else { usize::MAX };
            while let Some(mut entry) = rest.next_if(|_| bytes < message_bytes && puts.len() < most_puts) {
                let position = Position { term: entry.term, index: after.index + 1 + entries.len() as u64 };
                if let Some(Proposal { command, id, .. }) = replica.decoded().get(position, &entry.command).as_deref()
                    && let Some((key, put)) = command.footprint().blob
                {
                    // A form that this node has chosen instead is smaller.
                    entry.kept = self.kept.remove(id) == Some(put.blob_bytes());
                    puts.extend((!entry.kept).then(|| (entries.len(), key.clone(), *id)));
                    bytes += put.blob_bytes();
                }
                bytes += entry.command.len() as u64;
                entries.push(entry);
            }
            let last = last_of(after, &entries);
            let message = GroupMessage { body: Body::Append { after, commit, entries }, ..message.clone() };
            self.waiting.push_back(Parcel { message, puts, bytes, reading: None });
            match last.filter(|_| rest.peek().is_some()) {
                Some(last) => after = last,
                None => return,
            }
        }
    }

    /// Sends what is ready, and loads as much more as the window allows.
    pub fn pump(&mut self, replicas: &mut Replicas, env: &mut Env, to: NodeId) -> Result<()> {
        let window_bytes = WINDOW_MESSAGES * env.settings.message_bytes;
        loop {
            while let Some(parcel) = self.loading.pop_front_if(|parcel| parcel.reading.is_none()) {
                if let Some(message) = parcel.seal(replicas, env, to) {
                    self.sent_bytes += message.weight_bytes();
                    env.peers.send(to, message);
                }
            }
            let open_bytes = self.sent_bytes + self.loading.iter().map(|parcel| parcel.bytes).sum::<u64>();
            let has_room = open_bytes < window_bytes && (self.searches < MOST_SEARCHES || open_bytes == 0);
            let Some(mut parcel) = self.waiting.pop_front_if(|_| has_room) else {
                env.peers.set_awaits_read(to, !self.loading.is_empty());
                return Ok(());
            };
            if !matches!(parcel.message.body, Body::Append { .. }) {
                self.heartbeats.remove(&parcel.message.range);
            }
            self.searches += parcel.load(replicas, env)?;
            self.loading.push_back(parcel);
        }
    }

    pub fn has_messages(&self) -> bool {
        !self.waiting.is_empty() || !self.loading.is_empty()
    }

    /// Takes the values if the job is one of its own.
    pub fn on_read(&mut self, job: JobId, values: &mut Vec<Option<Value>>) -> bool {
        let parcel = self.loading.iter_mut().find(|parcel| parcel.reading == Some(job));
        parcel.map(|parcel| parcel.fill(std::mem::take(values))).is_some()
    }

    pub fn on_drained(&mut self, bytes: u64) {
        (self.sent_bytes, self.searches) = (self.sent_bytes - bytes, 0);
    }

    /// Drops what waits. What has been sent is still reported as drained.
    pub fn reset(&mut self) {
        *self = Self { sent_bytes: self.sent_bytes, ..Self::default() };
    }
}

impl Parcel {
    /// Fills in the values that are in memory, and starts reading the others. Returns how many it may have searched for.
    fn load(&mut self, replicas: &Replicas, env: &mut Env) -> Result<usize> {
        let Body::Append { after, entries, .. } = &mut self.message.body else { return Ok(0) };
        let (mut wanted, mut unread, store) = (Vec::new(), Vec::new(), &mut env.store);
        let range = self.message.range;
        let applied = replicas.get(range).map_or(LogIndex(0), |replica| replica.group().applied().index);
        let (has_histories, mut searches) = (replicas.get(range).is_some_and(|own| own.stamps().has_histories()), 0);
        for (at, key, version) in self.puts.drain(..) {
            let index = after.index + 1 + at as u64;
            // Once an entry has been applied, the index decides: memory also holds values that are dead.
            let located = if index <= applied {
                searches += usize::from(has_histories);
                intents::locate(store.view(), &key, version, has_histories)?
            } else {
                entries[at].value = store.recent(version).cloned();
                entries[at].value.is_none().then(|| store.locate_entry(range, index, &key, version)).flatten()
            };
            if let Some(located) = located {
                wanted.push(located);
                unread.push((at, key, version));
            } else if replicas.get(range).is_some_and(|own| own.stamps().has_moves())
                && let Some(time) = Proposal::decode(&entries[at].command).and_then(|it| it.time)
            {
                entries[at].moved = moves::any_since(store.view(), &key, Stamp::at(time.cluster))?.map(Box::new);
            }
        }
        self.puts = unread;
        match store.read(wanted) {
            Reading::Ready(values) => self.fill(values),
            Reading::Started(job) => self.reading = Some(job),
        }
        Ok(searches)
    }

    fn fill(&mut self, values: Vec<Option<Value>>) {
        self.reading = None;
        let Body::Append { entries, .. } = &mut self.message.body else { return };
        let mut values = values.into_iter();
        self.puts.retain(|(at, ..)| {
            entries[*at].value = values.next().flatten();
            entries[*at].value.is_none()
        });
    }

    /// The message, if it may still be sent.
    fn seal(self, replicas: &mut Replicas, env: &Env, to: NodeId) -> Option<Message> {
        let Self { mut message, puts: unreadable, .. } = self;
        let group = replicas.get(message.range)?.group();
        let relays = message.term == RELAY_TERM;
        if !group.may_send(&message) {
            return None;
        }
        if let Body::Append { after, commit, entries } = &mut message.body {
            // A follower takes a put without its value only as committed.
            *commit = group.committed();
            let mut indexes = unreadable.iter().map(|(at, ..)| after.index + 1 + *at as u64);
            if let Some(index) = indexes.find(|index| index > commit) {
                entries.truncate((index - after.index - 1) as usize);
                // Only what a voter lacks says where the log has to end. Any other member can wait.
                if group.range().voters().any(|voter| voter == to) {
                    if relays {
                        steer::give_up_relay(replicas, message.range, index);
                    } else if group.matched(to) == index.previous() {
                        // No sooner: a successor needs all that comes before, and may take only a part of each message.
                        steer::give_way(replicas, env, message.range, index);
                    }
                }
            }
        }
        Some(Message::Group(message))
    }
}

pub(super) fn last_of(after: Position, entries: &[Entry]) -> Option<Position> {
    entries.last().map(|entry| Position { term: entry.term, index: after.index + entries.len() as u64 })
}
