//! Remembers how fast each party writes while the disks have room for all, and what it has written lately.
//!
//! Once an import has filled the queues, every party has a backlog. What tells the others from it is that they ask for
//! no more than they did before.

use oncekv_wire::Party;
use rustc_hash::FxHashMap;

/// The weight of a tick in a party's usual rate.
const LEARN: f64 = 0.05;
/// Each tick of contention. So nobody keeps more than an equal share for over a minute or two.
const FADE: f64 = 0.998;
/// A party keeps to its habit while it writes no more than this many times its usual rate, over so many ticks.
const HEADROOM: f64 = 1.5;
const SAVED_TICKS: f64 = 5.0;
/// Each tick, so that recent bytes are those of about half a second.
const RECENT_FADE: f64 = 0.8;
/// A party that writes less than one part in so many never fills a ration, and is not remembered.
const LEAST_PART: f64 = 64.0;

#[derive(Default)]
struct Habit {
    /// In this tick, and in a usual one.
    bytes: f64,
    usual_bytes: f64,
    credit_bytes: f64,
    recent_bytes: f64,
}

#[derive(Default)]
pub struct Habits {
    parties: FxHashMap<Party, Habit>,
    /// Of all parties, also those that are not remembered, and of the one with the most.
    recent_bytes: f64,
    most_recent_bytes: f64,
}

impl Habits {
    pub fn on_begun(&mut self, party: Party, bytes: u64) {
        let habit = self.parties.entry(party).or_default();
        habit.bytes += bytes as f64;
        habit.recent_bytes += bytes as f64;
        self.recent_bytes += bytes as f64;
        self.most_recent_bytes = self.most_recent_bytes.max(habit.recent_bytes);
    }

    /// Of the recent bytes, what the busiest party has had.
    pub fn largest_share(&self) -> f64 {
        self.most_recent_bytes / self.recent_bytes.max(1.0)
    }

    pub fn recent_bytes(&self, party: Party) -> f64 {
        self.parties.get(&party).map_or(0.0, |habit| habit.recent_bytes)
    }

    pub fn is_kept_by(&self, party: Party) -> bool {
        self.parties.get(&party).is_some_and(|habit| habit.bytes < habit.credit_bytes)
    }

    pub fn on_tick(&mut self, is_contended: bool) {
        self.recent_bytes *= RECENT_FADE;
        self.most_recent_bytes *= RECENT_FADE;
        let all_bytes: f64 = self.parties.values().map(|habit| habit.bytes.max(habit.usual_bytes)).sum();
        self.parties.retain(|_, Habit { bytes, usual_bytes, credit_bytes, recent_bytes }| {
            let bytes = std::mem::take(bytes);
            *usual_bytes =
                if is_contended { *usual_bytes * FADE } else { *usual_bytes + LEARN * (bytes - *usual_bytes) };
            let allowed_bytes = HEADROOM * *usual_bytes;
            *credit_bytes = (*credit_bytes - bytes).clamp(0.0, SAVED_TICKS * allowed_bytes) + allowed_bytes;
            *recent_bytes *= RECENT_FADE;
            bytes.max(*usual_bytes).max(*recent_bytes) > (all_bytes / LEAST_PART).max(1.0)
        });
    }
}
