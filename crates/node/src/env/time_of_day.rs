//! The time of day with which a leader dates writes: its own, unless most of the clocks that it knows disagree with that.
//!
//! A peer's reading can only be late. So it takes little to show that this clock is slow, and much to show that it is fast.

use super::Peers;
use crate::{Now, TICK};
use oncekv_types::NodeId;
use std::collections::BTreeMap;

const MOST_BEHIND_MS: u64 = 2000;
const MOST_AHEAD_MS: u64 = 60_000;
/// A peer that has stopped still has its say for this long.
const READING_LASTS_MS: u64 = 600_000;

/// One peer's clock, and when this node's monotonic one first saw it so.
struct Reading {
    unix_ms: u64,
    seen_at_ms: u64,
}

#[derive(Default)]
pub struct TimeOfDay {
    readings: BTreeMap<NodeId, Reading>,
    compared_at_ms: u64,
    /// Most clocks then showed the first or later, and most showed the second or earlier.
    bounds: Option<(u64, u64)>,
}

impl TimeOfDay {
    /// Does its work once in a tick.
    pub(super) fn compare(&mut self, now: Now, peers: &Peers) {
        let now_ms = now.moment.0.as_millis() as u64;
        if now_ms < self.compared_at_ms + TICK.as_millis() as u64 {
            return;
        }
        for (node, unix_ms) in peers.iter().filter_map(|(node, _)| Some((node, peers.vitals(node)?.unix_ms?))) {
            if self.readings.get(&node).is_none_or(|last| last.unix_ms != unix_ms) {
                self.readings.insert(node, Reading { unix_ms, seen_at_ms: now_ms });
            }
        }
        self.readings.retain(|_, reading| now_ms - reading.seen_at_ms < READING_LASTS_MS);
        let others = self.readings.values().map(|it| it.unix_ms.saturating_add(now_ms - it.seen_at_ms));
        let mut clocks = Vec::from_iter(others.chain([now.unix_ms]));
        clocks.sort_unstable();
        (self.compared_at_ms, self.bounds) = (now_ms, Some((clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2])));
    }

    /// It allows for a date from a clock that is as slow as goes uncorrected, to the second.
    pub(super) fn past_unix_ms(&self) -> u64 {
        self.bounds.map_or(0, |(least, _)| least.saturating_sub(MOST_BEHIND_MS + 1000))
    }

    /// Where half of the clocks disagree with the others, it takes the later time. So nothing expires early for it.
    pub(super) fn late_unix_ms(&self, own_unix_ms: u64) -> u64 {
        let (unix_ms, most) = (self.unix_ms(own_unix_ms), self.bounds.map_or(0, |(_, most)| most));
        if unix_ms + MOST_BEHIND_MS < most { most } else { unix_ms }
    }

    pub(super) fn unix_ms(&self, own_unix_ms: u64) -> u64 {
        match self.bounds {
            Some((least, _)) if own_unix_ms + MOST_BEHIND_MS < least => least,
            Some((_, most)) if own_unix_ms.saturating_sub(MOST_AHEAD_MS) > most => most,
            _ => own_unix_ms,
        }
    }
}
