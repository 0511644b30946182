//! Keeps the dates that the index can't show a leader, above all those of deleted values, since a put follows them too.
//!
//! Invariant: no date of a value that this node's replicas have had is forgotten. It is kept for its key, or for a span,
//! or once it has passed, for all keys. A checkpoint saves the latest of those that were deleted, and a copy of a range brings
//! it along. A value that is still there has its date in its record, and so moves no other key's.

use crate::records;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Key, MOST_AHEAD_S, Moment, Replaced, SETTLES_WITHIN_S, Span, checksum};
use rustc_hash::FxHashMap;
use std::{cmp::Ordering, time::Duration};

const RECENT_FOR: Duration = Duration::from_secs(SETTLES_WITHIN_S);
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// Past so many, only those stay whose dates have not passed, and any key may just have been deleted.
const MOST_KEYS: usize = 50_000;

/// This node's clock, and the time of day with which it would date a write.
#[derive(Clone, Copy)]
pub struct Today {
    pub moment: Moment,
    pub unix_ms: u64,
}

impl Today {
    /// A later date is wrong, and must not pass to other writes.
    fn believes(self, unix_ms: u64) -> bool {
        unix_ms / 1000 < self.unix_ms / 1000 + MOST_AHEAD_S
    }

    fn has_yet_to_pass(self, unix_ms: u64) -> bool {
        unix_ms / 1000 >= self.unix_ms / 1000 && self.believes(unix_ms)
    }

    /// So that a wrong date hides no right one.
    fn raise(self, latest_unix_ms: &mut u64, unix_ms: u64) {
        if self.believes(unix_ms) && (unix_ms > *latest_unix_ms || !self.believes(*latest_unix_ms)) {
            *latest_unix_ms = unix_ms;
        }
    }
}

struct Deletion {
    dated_unix_ms: u64,
    recent_until: Moment,
}

impl Deletion {
    fn new(dated_unix_ms: u64, now: Moment) -> Self {
        Self { dated_unix_ms, recent_until: now + RECENT_FOR }
    }
}

#[derive(Default)]
pub struct PastDates {
    /// By a hash of the key.
    of_keys: FxHashMap<u64, Deletion>,
    /// Any key in these may have been deleted unseen.
    of_spans: Vec<(Span, Deletion)>,
    /// The latest of those that have left both. It matters once the clock is set back.
    passed_unix_ms: u64,
    /// Of any value. It is 0 before the first.
    stored_unix_ms: u64,
    /// Of any deleted value, or delete.
    deleted_unix_ms: u64,
    /// Those two, as of the last checkpoint.
    saved_unix_ms: (u64, u64),
    crowded_until: Moment,
    tidy_at: Moment,
    tidied_len: usize,
}

impl PastDates {
    pub(super) fn load(view: &View, now: Moment) -> Result<Self> {
        let saved_unix_ms @ (stored_unix_ms, deleted_unix_ms) = records::load_latest_dates(view)?;
        let mut dates = Self { stored_unix_ms, deleted_unix_ms, saved_unix_ms, ..Self::default() };
        dates.of_spans.extend(dates.latest_unix_ms().map(|unix_ms| (Span::all(), Deletion::new(unix_ms, now))));
        Ok(dates)
    }

    /// For a checkpoint that is about to start.
    pub fn save(&mut self, store: &mut Store) {
        let latest = (self.stored_unix_ms, self.deleted_unix_ms);
        if std::mem::replace(&mut self.saved_unix_ms, latest) != latest {
            records::save_latest_dates(store, latest);
        }
    }

    /// Of any deleted value, or delete.
    pub fn latest_unix_ms(&self) -> Option<u64> {
        Some(self.deleted_unix_ms).filter(|&unix_ms| unix_ms > 0)
    }

    /// Whether a record that only the disk has may have a date that has yet to pass. Those since the last checkpoint began
    /// are in memory.
    pub fn may_be_ahead_on_disk(&self, today: Today) -> bool {
        today.has_yet_to_pass(self.saved_unix_ms.0)
    }

    pub fn note_stored(&mut self, dated_unix_ms: u64, today: Today) {
        today.raise(&mut self.stored_unix_ms, dated_unix_ms);
    }

    pub fn note_deleted(&mut self, key: &Key, dated_unix_ms: u64, today: Today) {
        self.tidy(today);
        today.raise(&mut self.deleted_unix_ms, dated_unix_ms);
        today.raise(&mut self.deleted_unix_ms, today.unix_ms);
        self.of_keys.insert(checksum(key.raw()), Deletion::new(dated_unix_ms, today.moment));
    }

    /// A replica here skips entries, and copies the span from a node whose latest deleted date is this.
    pub fn note_copy(&mut self, span: Span, latest_unix_ms: u64, today: Today) {
        self.tidy(today);
        today.raise(&mut self.deleted_unix_ms, latest_unix_ms);
        self.of_spans.push((span, Deletion::new(latest_unix_ms, today.moment)));
    }

    /// For a key that shows no value: what a put in effect replaces, and the earliest time with which it may be dated.
    ///
    /// A date that may be another key's is shared only in the present second, as that spoils the put's own `Last-Modified`.
    /// One that is ahead moves that time past it.
    pub fn before(&mut self, key: &Key, today: Today) -> (Replaced, u64) {
        self.tidy(today);
        let (mut is_unsure, mut others_unix_ms) = (today.moment < self.crowded_until, 0);
        today.raise(&mut others_unix_ms, self.passed_unix_ms);
        for (_, deletion) in self.of_spans.iter().filter(|(span, _)| span.contains(key)) {
            is_unsure |= today.moment < deletion.recent_until;
            today.raise(&mut others_unix_ms, deletion.dated_unix_ms);
        }
        let replaced = match self.of_keys.get(&checksum(key.raw())) {
            Some(deletion) => Replaced::Dated { unix_ms: deletion.dated_unix_ms },
            None if is_unsure => Replaced::Unknown,
            None => Replaced::Nothing,
        };
        match (others_unix_ms / 1000).cmp(&(today.unix_ms / 1000)) {
            Ordering::Greater => (replaced, (others_unix_ms / 1000 + 1) * 1000),
            Ordering::Less => (replaced, today.unix_ms),
            Ordering::Equal => (replaced.max(Replaced::Dated { unix_ms: others_unix_ms }), today.unix_ms),
        }
    }

    fn tidy(&mut self, today: Today) {
        if today.moment < self.tidy_at && self.of_keys.len() <= self.tidied_len + MOST_KEYS {
            return;
        }
        self.tidy_at = today.moment + TIDY_EVERY;
        let mut stays = |deletion: &Deletion, is_crowded: bool| {
            let is_recent = today.moment < deletion.recent_until;
            if today.has_yet_to_pass(deletion.dated_unix_ms) || (is_recent && !is_crowded) {
                return true;
            }
            self.crowded_until = self.crowded_until.max(deletion.recent_until);
            today.raise(&mut self.passed_unix_ms, deletion.dated_unix_ms);
            false
        };
        let is_crowded = self.of_keys.len() > MOST_KEYS;
        self.of_keys.retain(|_, deletion| stays(deletion, is_crowded));
        self.of_spans.retain(|(_, deletion)| stays(deletion, false));
        self.tidied_len = self.of_keys.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpointed_date_counts_until_its_second_has_passed() {
        let dates = PastDates { saved_unix_ms: (55_300, 0), ..PastDates::default() };
        let counts = |unix_ms| dates.may_be_ahead_on_disk(Today { moment: Moment::default(), unix_ms });
        assert_eq!([0, 54_500, 55_900, 56_000].map(counts), [true, true, true, false]);
    }
}
