//! A range's recent traffic, for placement. Every replica meters writes, so a new leader knows them at once.

use oncekv_types::Key;
use std::collections::VecDeque;

const RECENT_KEYS: usize = 64;

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub write_bytes: u64,
    pub writes: u64,
    pub reads: u64,
}

#[derive(Default)]
pub struct Meter {
    this_second: Traffic,
    pub per_second: Traffic,
    recent: VecDeque<Key>,
}

impl Meter {
    pub fn note_write(&mut self, key: &Key, bytes: u64) {
        self.this_second.write_bytes += bytes;
        self.this_second.writes += 1;
        self.recent.truncate(RECENT_KEYS - 1);
        self.recent.push_front(key.clone());
    }

    pub fn note_read(&mut self) {
        self.this_second.reads += 1;
    }

    /// Call once a second.
    pub fn roll(&mut self) {
        let (old, new) = (self.per_second, std::mem::take(&mut self.this_second));
        let blend = |old: u64, new: u64| if old == 0 { new } else { (old + new) / 2 };
        self.per_second = Traffic {
            write_bytes: blend(old.write_bytes, new.write_bytes),
            writes: blend(old.writes, new.writes),
            reads: blend(old.reads, new.reads),
        };
    }

    /// Gives half the traffic to the keys from `at` on.
    pub fn split(&mut self, at: &Key) -> Self {
        for traffic in [&mut self.this_second, &mut self.per_second] {
            *traffic =
                Traffic { write_bytes: traffic.write_bytes / 2, writes: traffic.writes / 2, reads: traffic.reads / 2 };
        }
        let (upper, lower) = self.recent.drain(..).partition(|key| key >= at);
        self.recent = lower;
        Self { recent: upper, ..*self }
    }

    /// Where to split so that each side gets about half of the writes. `None` if one key gets nearly all.
    pub fn middle(&self) -> Option<Key> {
        let mut keys: Vec<_> = self.recent.iter().collect();
        keys.sort_unstable();
        let central = keys.get(keys.len() / 4..(keys.len() * 3 / 4 + 1).min(keys.len()))?;
        let gaps = (0..).zip(central.windows(2)).filter(|(_, pair)| pair[0] != pair[1]);
        let (_, pair) = gaps.min_by_key(|(at, _)| usize::abs_diff(2 * at + 2, central.len()))?;
        Some(super::survey::boundary(pair[0], pair[1]))
    }
}
