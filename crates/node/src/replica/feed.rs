//! Sends each follower its entries, with their values, no faster than it takes them.
//!
//! Entries wait here without their values, which are fetched from memory or disk only when their turn comes. So a
//! slow follower costs the leader little, and a value that has been overwritten by then doesn't travel at all.

use crate::core::Core;
use oncekv_replication::{Command, Proposal, Surroundings, WriteCommand};
use oncekv_storage::{Reading, Result, disk::JobId};
use oncekv_types::{Key, NodeId, Position, RangeId, Value, Version};
use oncekv_wire::{Body, GroupMessage, Message};
use std::collections::{BTreeSet, VecDeque};

/// How many messages' worth may be read or on the way to the network at once.
const WINDOW_MESSAGES: u64 = 4;
/// A follower may hold writes up for this many ticks on end, and for a quarter of the time.
const PATIENCE_TICKS: i32 = 3;
const PATIENCE: i32 = 3 * PATIENCE_TICKS;
/// Long enough for a leader with a damaged entry to ask the others for their logs, and for one of them to be elected.
const ASIDE_TICKS: u64 = 50;

struct Parcel {
    message: GroupMessage,
    /// The puts among its entries.
    puts: Vec<(usize, Key, Version)>,
    bytes: u64,
    reading: Option<JobId>,
}

#[derive(Default)]
pub struct Feed {
    waiting: VecDeque<Parcel>,
    waiting_bytes: u64,
    /// Ranges with a beat in `waiting`.
    beats: BTreeSet<RangeId>,
    loading: VecDeque<Parcel>,
    /// Values that the follower has kept. Each is left out once.
    kept: BTreeSet<Version>,
    sent_bytes: u64,
    /// Writes wait for this follower while it is above zero. A follower earns it by keeping up.
    patience: i32,
    calm_ticks: u32,
}

impl Feed {
    pub fn is_behind(&self, lag_bytes: u64) -> bool {
        self.waiting_bytes >= lag_bytes
    }

    pub fn holds_writes_up(&self, lag_bytes: u64) -> bool {
        self.patience > 0 && (lag_bytes..2 * lag_bytes).contains(&self.waiting_bytes)
    }

    pub fn note_kept(&mut self, version: Version) {
        /// Those of writes that were refused are never used.
        const MAX_KEPT: usize = 4096;
        if self.kept.len() == MAX_KEPT {
            self.kept.pop_first();
        }
        self.kept.insert(version);
    }

    fn push(&mut self, parcel: Parcel) {
        self.waiting_bytes += parcel.bytes;
        self.waiting.push_back(parcel);
    }
}

impl Core {
    pub fn feed(&mut self, node: NodeId, mut message: GroupMessage) {
        if !self.peers.is_up(node) {
            return;
        }
        let feed = self.feeds.entry(node).or_default();
        let Body::Append { after, commit, entries } = &mut message.body else {
            if feed.beats.insert(message.range) {
                feed.push(Parcel { message, puts: Vec::new(), bytes: 0, reading: None });
            }
            return;
        };
        let (mut after, commit, mut rest) = (*after, *commit, std::mem::take(entries).into_iter().peekable());
        loop {
            let (mut entries, mut puts, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some(mut entry) = rest.next_if(|_| bytes < self.settings.message_bytes) {
                if let Some(Proposal { command: Command::Write(WriteCommand { key, put: Some(put), .. }), id }) =
                    Proposal::decode(&entry.command)
                {
                    entry.kept = feed.kept.remove(&id);
                    puts.extend((!entry.kept).then_some((entries.len(), key, id)));
                    bytes += u64::from(put.fingerprint.size_bytes);
                }
                bytes += entry.command.len() as u64;
                entries.push(entry);
            }
            let last =
                entries.last().map(|entry| Position { term: entry.term, index: after.index + entries.len() as u64 });
            let message = GroupMessage { body: Body::Append { after, commit, entries }, ..message.clone() };
            feed.push(Parcel { message, puts, bytes, reading: None });
            match last.filter(|_| rest.peek().is_some()) {
                Some(last) => after = last,
                None => return,
            }
        }
    }

    pub fn pump_feeds(&mut self) -> Result<()> {
        let window_bytes = WINDOW_MESSAGES * self.settings.message_bytes;
        let mut feeds = std::mem::take(&mut self.feeds);
        for (&node, feed) in &mut feeds {
            loop {
                while let Some(parcel) = feed.loading.pop_front_if(|parcel| parcel.reading.is_none()) {
                    if let Some(message) = self.seal(node, parcel) {
                        feed.sent_bytes += message.weight_bytes();
                        self.send(node, message);
                    }
                }
                let open_bytes = feed.sent_bytes + feed.loading.iter().map(|parcel| parcel.bytes).sum::<u64>();
                let Some(mut parcel) = feed.waiting.pop_front_if(|_| open_bytes < window_bytes) else { break };
                feed.waiting_bytes -= parcel.bytes;
                if matches!(parcel.message.body, Body::Beat { .. }) {
                    feed.beats.remove(&parcel.message.range);
                }
                self.load(&mut parcel)?;
                feed.loading.push_back(parcel);
            }
        }
        self.feeds = feeds;
        Ok(())
    }

    /// Fills in the values that are in memory, and starts reading the others. `puts` keeps those being read.
    fn load(&mut self, parcel: &mut Parcel) -> Result<()> {
        let Body::Append { after, entries, .. } = &mut parcel.message.body else { return Ok(()) };
        let (mut wanted, mut unread) = (Vec::new(), Vec::new());
        let range = parcel.message.range;
        let applied = self.replicas.get(&range).map_or(0, |replica| replica.group.applied().index);
        for (at, key, version) in parcel.puts.drain(..) {
            let index = after.index + 1 + at as u64;
            // Once an entry has been applied, the index decides: memory also holds values that are dead.
            let located = if index <= applied {
                let record = self.store.view().item(&key)?.filter(|record| record.item.version == version);
                record.map(|record| record.locate(&key))
            } else {
                entries[at].value = self.store.recent(version).cloned();
                self.store.locate_entry(range, index, &key, version).filter(|_| entries[at].value.is_none())
            };
            if let Some(located) = located {
                wanted.push(located);
                unread.push((at, key, version));
            }
        }
        parcel.puts = unread;
        match self.store.read(wanted) {
            Reading::Ready(values) => parcel.fill(values),
            Reading::Started(job) => parcel.reading = Some(job),
        }
        Ok(())
    }

    /// The message, if it may still be sent.
    fn seal(&mut self, to: NodeId, Parcel { mut message, puts, .. }: Parcel) -> Option<Message> {
        let group = &mut self.replicas.get_mut(&message.range)?.group;
        if !group.is_leader() || group.term() != message.term {
            return None;
        }
        if let Body::Append { after, commit, entries } = &mut message.body {
            // A follower takes a put without its value only as committed.
            *commit = group.committed();
            if let Some(index) = puts.iter().map(|(at, ..)| after.index + 1 + *at as u64).find(|index| index > commit) {
                entries.truncate((index - after.index - 1) as usize);
                // Only what a voter lacks says where the log has to end. Any other member can wait.
                if group.range().voters().any(|voter| voter == to) {
                    tracing::warn!(range = %message.range, "an uncommitted value is damaged; letting another replica lead");
                    group.note_unreadable(index);
                    group.stand_aside(&self.peers, ASIDE_TICKS);
                    self.dirty.insert(message.range);
                }
            }
        }
        Some(Message::Group(message))
    }

    /// Gives the values back if no feed is waiting for them.
    pub fn on_feed_read(&mut self, job: JobId, values: Vec<Option<Value>>) -> Option<Vec<Option<Value>>> {
        match self.feeds.values_mut().flat_map(|feed| &mut feed.loading).find(|parcel| parcel.reading == Some(job)) {
            Some(parcel) => parcel.fill(values),
            None => return Some(values),
        }
        None
    }

    pub fn on_drained(&mut self, node: NodeId, bytes: u64) {
        self.feeds.entry(node).and_modify(|feed| feed.sent_bytes -= bytes);
    }

    pub fn reset_feed(&mut self, node: NodeId) {
        self.feeds.entry(node).and_modify(|feed| *feed = Feed { sent_bytes: feed.sent_bytes, ..Feed::default() });
    }

    pub fn tick_feeds(&mut self) {
        let lag_bytes = self.settings.follower_lag_bytes;
        for feed in self.feeds.values_mut() {
            feed.calm_ticks = if feed.waiting_bytes < lag_bytes / 2 { feed.calm_ticks + 1 } else { 0 };
            if feed.waiting_bytes >= lag_bytes {
                feed.patience = (feed.patience - 3).max(0);
            } else if feed.patience > 0 || feed.calm_ticks > 10 {
                feed.patience = (feed.patience + 1).min(PATIENCE);
            }
        }
    }
}

impl Parcel {
    /// Afterwards, `puts` has those whose values could not be read.
    fn fill(&mut self, values: Vec<Option<Value>>) {
        self.reading = None;
        let Body::Append { entries, .. } = &mut self.message.body else { return };
        let mut values = values.into_iter();
        self.puts.retain(|(at, ..)| {
            entries[*at].value = values.next().flatten();
            entries[*at].value.is_none()
        });
    }
}
