//! Remembers the dates of values that were just deleted, since a put of such a key in effect replaces them.
//!
//! Every replica notes the deletes that it applies, so a new leader knows them too.

use oncekv_types::{Key, MOST_AHEAD_S, Moment, Replaced, SETTLES_WITHIN_S, checksum};
use rustc_hash::FxHashMap;
use std::time::Duration;

const KEPT_FOR: Duration = Duration::from_secs(SETTLES_WITHIN_S);
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// Past so many, only those stay whose dates have not passed, and any key may just have been deleted.
const MOST_KEYS: usize = 50_000;

#[derive(Default)]
pub struct Deletions {
    /// By a hash of the key.
    recent: FxHashMap<u64, Deletion>,
    tidy_at: Moment,
    tidied_len: usize,
    incomplete_until: Moment,
}

struct Deletion {
    dated_unix_ms: u64,
    kept_until: Moment,
}

impl Deletions {
    pub fn note(&mut self, key: &Key, dated_unix_ms: u64, now: Moment, now_unix_ms: u64) {
        self.tidy(now, now_unix_ms);
        self.recent.insert(checksum(key.raw()), Deletion { dated_unix_ms, kept_until: now + KEPT_FOR });
    }

    /// For a key that has no value.
    pub fn replaced(&mut self, key: &Key, now: Moment, now_unix_ms: u64) -> Replaced {
        self.tidy(now, now_unix_ms);
        match self.recent.get(&checksum(key.raw())) {
            Some(deletion) => Replaced::Dated { unix_ms: deletion.dated_unix_ms },
            None if now < self.incomplete_until => Replaced::Unknown,
            None => Replaced::Nothing,
        }
    }

    fn tidy(&mut self, now: Moment, now_unix_ms: u64) {
        if now < self.tidy_at && self.recent.len() <= self.tidied_len + MOST_KEYS {
            return;
        }
        self.tidy_at = now + TIDY_EVERY;
        let (is_crowded, second) = (self.recent.len() > MOST_KEYS, now_unix_ms / 1000);
        self.recent.retain(|_, it| {
            let is_ahead = (second..second + MOST_AHEAD_S).contains(&(it.dated_unix_ms / 1000));
            if is_crowded && !is_ahead {
                self.incomplete_until = self.incomplete_until.max(it.kept_until);
            }
            is_ahead || (!is_crowded && now < it.kept_until)
        });
        self.tidied_len = self.recent.len();
    }
}
