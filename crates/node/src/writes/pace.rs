//! Holds bulk writes to what every replica takes without a queue.
//!
//! A fair order at the leader is not enough: beyond it, all writes share the disks' and the links' queues, which are first
//! come, first served. A commit doesn't show the third replica's queue, so a write counts until that has it too.

use crate::{env::Env, replicas::Replicas};
use oncekv_types::{LogIndex, Moment, NodeId, RangeId};
use std::{collections::VecDeque, time::Duration};

/// Each tick.
const FADE: f64 = 0.8;
/// What the faded bytes stand for.
const MEMORY: Duration = Duration::from_millis(450);
/// The queue that these writes may add, beyond a little more than the quickest probe has lately taken.
const QUEUE: Duration = Duration::from_millis(30);
/// A batch that had others before it can't show how long the way takes without their queue. So one goes alone this often.
const PROBE_EVERY: Duration = Duration::from_secs(3);
const PROBES_KEPT: usize = 4;
/// A replica that takes longer is stalled or slow, and other rules deal with it.
const COUNTS_FOR: Duration = Duration::from_millis(500);

/// The voters whose speed a range's writes keep to. Other rules deal with one that is stalled, slow or far behind.
pub fn awaited(replicas: &Replicas, env: &Env, range: RangeId) -> impl Iterator<Item = NodeId> {
    std::iter::once(range).filter_map(|range| replicas.get(range)).flat_map(|replica| {
        let counts = |&node: &_| env.peers.is_prompt(node) && replica.group().is_near(node, &env.peers);
        replica.range().voters().filter(counts)
    })
}

struct Batch {
    range: RangeId,
    last: LogIndex,
    bytes: u64,
    since: Moment,
    is_probe: bool,
}

#[derive(Default)]
pub struct Pace {
    batches: Vec<Batch>,
    open_bytes: u64,
    done_bytes: f64,
    probed_at: Moment,
    /// What the last probes took.
    probes: VecDeque<Duration>,
}

impl Pace {
    /// `more_bytes` are about to be proposed.
    pub fn is_full(&self, more_bytes: u64, now: Moment) -> bool {
        let time = match self.probes.iter().min() {
            Some(quickest) if now - self.probed_at < PROBE_EVERY => *quickest * 5 / 4 + QUEUE,
            _ => Duration::ZERO,
        };
        (self.open_bytes + more_bytes) as f64 > self.done_bytes * time.div_duration_f64(MEMORY)
    }

    pub fn on_proposed(&mut self, range: RangeId, last: LogIndex, bytes: u64, now: Moment) {
        let is_probe = self.probes.is_empty() || now - self.probed_at >= PROBE_EVERY;
        self.open_bytes += bytes;
        self.batches.push(Batch { range, last, bytes, since: now, is_probe });
    }

    /// Ends the batches that have spread.
    pub fn update(&mut self, replicas: &Replicas, env: &Env) {
        let now = env.now.moment;
        let has_spread = |batch: &mut Batch| {
            let group = replicas.get(batch.range).map(|replica| replica.group()).filter(|group| group.is_leader());
            now - batch.since > COUNTS_FOR
                || group
                    .is_none_or(|group| awaited(replicas, env, batch.range).all(|it| group.matched(it) >= batch.last))
        };
        for Batch { bytes, since, is_probe, .. } in self.batches.extract_if(.., has_spread) {
            (self.open_bytes, self.done_bytes) = (self.open_bytes - bytes, self.done_bytes + bytes as f64);
            if is_probe {
                self.probes.truncate(PROBES_KEPT - 1);
                self.probes.push_front(now - since);
                self.probed_at = now;
            }
        }
    }

    pub fn on_tick(&mut self) {
        self.done_bytes *= FADE;
    }
}
