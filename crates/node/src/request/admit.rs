//! Decides when a leader proposes a write. Until then it waits in one bounded queue, and can still be refused.

use super::{ANSWER_WITHIN, flight::Flight};
use crate::{core::Core, replica::Fate};
use futures_channel::oneshot;
use oncekv_replication::{Command, Proposal, Put, Surroundings, WriteCommand};
use oncekv_storage::{Result, Room};
use oncekv_types::{Change, Error, Moment, RangeId, Version, Write};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

pub(super) const WAIT_AT_MOST: Duration = Duration::from_secs(3);

/// What a waiting write takes in memory, beyond its value.
const OVERHEAD_BYTES: u64 = 2048;

struct Waiting {
    range: RangeId,
    term: u64,
    version: Version,
    write: Write,
    since: Moment,
    fate: oneshot::Sender<Fate>,
}

impl Waiting {
    fn value_bytes(&self) -> Option<u64> {
        match &self.write.change {
            Change::Put { value, .. } => Some(value.size_bytes()),
            Change::Delete => None,
        }
    }

    fn weight(&self) -> u64 {
        self.value_bytes().unwrap_or(0) + OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub struct Admission {
    queue: VecDeque<Waiting>,
    bytes: u64,
    pub(super) flight: Flight,
}

enum Verdict {
    Propose { disk_bytes: u64 },
    Wait,
    End(Fate),
}

impl Core {
    pub fn queue_write(
        &mut self,
        range: RangeId,
        term: u64,
        version: Version,
        write: Write,
    ) -> oneshot::Receiver<Fate> {
        let (fate, receiver) = oneshot::channel();
        let waiting = Waiting { range, term, version, write, since: self.now.moment, fate };
        if self.admission.bytes > self.settings.waiting_bytes {
            waiting.fate.send(Fate::Refused(Error::Overloaded)).ok();
        } else {
            self.admission.bytes += waiting.weight();
            self.admission.queue.push_back(waiting);
        }
        receiver
    }

    pub fn admit(&mut self) -> Result<()> {
        let (mut batches, mut admitted_bytes) = (BTreeMap::<RangeId, Vec<_>>::new(), 0);
        let mut kept = VecDeque::new();
        // Once a put waits for the disk, later puts wait behind it, or small ones would starve the large.
        let mut disk_is_busy = false;
        while let Some(waiting) = self.admission.queue.pop_front() {
            let overdue = self.now.moment - waiting.since > WAIT_AT_MOST;
            let busy =
                self.store.is_backlogged(admitted_bytes) || self.admission.flight.is_full(self.settings.message_bytes);
            if busy && !overdue {
                self.admission.queue.push_front(waiting);
                break;
            }
            let verdict = match self.judge(&waiting, admitted_bytes, &mut disk_is_busy) {
                Verdict::Wait
                    if overdue && disk_is_busy && waiting.value_bytes().is_some() && self.store.is_short_of_room() =>
                {
                    Verdict::End(Fate::Refused(Error::NoSpace))
                }
                Verdict::Wait | Verdict::Propose { .. } if overdue => Verdict::End(Fate::Refused(Error::Overloaded)),
                verdict => verdict,
            };
            self.admission.bytes -= if matches!(verdict, Verdict::Wait) { 0 } else { waiting.weight() };
            match verdict {
                Verdict::Wait => kept.push_back(waiting),
                Verdict::End(fate) => drop(waiting.fate.send(fate)),
                Verdict::Propose { disk_bytes } => {
                    admitted_bytes += disk_bytes;
                    self.admission.flight.begin(waiting.version, disk_bytes, self.now.moment);
                    batches.entry(waiting.range).or_default().push(self.stage(waiting));
                }
            }
        }
        kept.into_iter().rev().for_each(|waiting| self.admission.queue.push_front(waiting));
        for (range, commands) in batches {
            self.replicas.get_mut(&range).expect("it was just judged").group.propose(commands);
            self.persist(range);
            self.dirty.insert(range);
        }
        Ok(())
    }

    fn judge(&mut self, waiting: &Waiting, admitted_bytes: u64, disk_is_busy: &mut bool) -> Verdict {
        let key = &waiting.write.key;
        let leading = self.replicas.get(&waiting.range).filter(|replica| {
            let group = &replica.group;
            group.is_leader() && group.term() == waiting.term && group.has_working_quorum(&self.peers)
        });
        let Some(replica) = leading.filter(|replica| replica.serves() && replica.range().span.contains(key)) else {
            return Verdict::End(Fate::Void);
        };
        if !replica.group.takes_proposals() || self.scans.holds_back(key) {
            return Verdict::Wait;
        }
        let Change::Put { value, .. } = &waiting.write.change else { return Verdict::Propose { disk_bytes: 0 } };

        let spare = |node| match node == self.id {
            true => Some(self.store.spare_bytes().saturating_sub(admitted_bytes)),
            false => self.peers.vitals(node).map(|vitals| vitals.spare_bytes),
        };
        let disk_bytes = self.store.bytes_on_disk(value.fingerprint());
        // The cluster's own small records are what lets an operator add a node or drain one.
        let exempt = waiting.range == RangeId::SYSTEM && disk_bytes == 0;
        if !exempt && replica.range().voters().filter_map(spare).any(|spare_bytes| spare_bytes <= value.size_bytes()) {
            return Verdict::End(Fate::Refused(Error::NoSpace));
        }
        let lags =
            |node| self.feeds.get(&node).is_some_and(|feed| feed.holds_writes_up(self.settings.follower_lag_bytes));
        // With no majority near the end of the log, it could time out as a proposal, where here it can still be refused.
        let near = |node| {
            self.peers.is_up(node)
                && self.feeds.get(&node).is_none_or(|feed| !feed.is_behind(self.settings.follower_lag_bytes))
        };
        let stuck = replica.is_stuck(self.now.moment) || !replica.range().has_quorum(near);
        if stuck || replica.range().voters().any(lags) || (*disk_is_busy && disk_bytes > 0) {
            return Verdict::Wait;
        }
        match self.store.room(admitted_bytes + disk_bytes) {
            Room::Now => Verdict::Propose { disk_bytes },
            Room::Never => Verdict::End(Fate::Refused(Error::NoSpace)),
            Room::Soon => {
                *disk_is_busy = true;
                Verdict::Wait
            }
        }
    }

    /// Turns the write into an entry's command, and sets its value aside for the log.
    fn stage(&mut self, Waiting { range, term, version, write, fate, .. }: Waiting) -> bytes::Bytes {
        let Write { key, change, condition, idempotency_key } = write;
        let put = match change {
            Change::Put { value, attributes } => {
                let put = Put { fingerprint: value.fingerprint(), unix_ms: self.now.unix_ms, attributes };
                self.staged.insert(version, value);
                Some(put)
            }
            Change::Delete => None,
        };
        let replica = self.replicas.get_mut(&range).expect("it was just judged");
        replica.add_watcher(version, term, self.now.moment + ANSWER_WITHIN, fate);
        Proposal { command: Command::Write(WriteCommand { key, put, condition, idempotency_key }), id: version }
            .encode(self.cluster.formats.active())
    }
}
