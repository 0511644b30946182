//! Format 4 has no tombstones. This keeps the dates that the index can't show a leader, above all those of deleted values, since a put follows them too.
//!
//! Invariant: no date of a value that this node's replicas have had is forgotten. It is kept for its key, or for a span,
//! or once it has passed, for all keys. A checkpoint saves the latest of those that were deleted, and those that are ahead by
//! key. A copy of a range brings the same along. A value that is still there has its date in its record, and so moves no other key's.

use super::dates::Replaced;
use crate::{env::Env, records, replicas::Replica};
use oncekv_replication::Proposal;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Item, Key, MOST_AHEAD_S, Moment, Past, SETTLES_WITHIN_S, Span, checksum};
use oncekv_wire::DeletedDates;
use rustc_hash::FxHashMap;
use std::{cmp::Ordering, time::Duration};

const RECENT_FOR: Duration = Duration::from_secs(SETTLES_WITHIN_S);
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// Past so many, only those stay whose dates have not passed, and any key may just have been deleted.
const MOST_KEYS: usize = 50_000;
/// They are all in one row. A further one stands for every key, after a start or a copy.
const MOST_KEYS_AHEAD: usize = 1024;

/// For each item that an entry or a copy gives a key.
pub fn note_stored(env: &mut Env, item: &Item) {
    if item.stamped.is_none() {
        let today = Today::of(env);
        env.past_dates.note_stored(item.modified_unix_ms, today);
    }
}

/// For an entry of format 4.
pub fn note_deleted(env: &mut Env, key: &Key, item: &Item) {
    let today = Today::of(env);
    env.past_dates.note_deleted(key, item.modified_unix_ms, today);
}

/// A replica here skips entries, and copies the span from a node that has seen these.
pub fn note_copy(env: &mut Env, span: &Span, deleted: Option<DeletedDates>) {
    let today = Today::of(env);
    deleted.into_iter().for_each(|deleted| env.past_dates.note_copy(span.clone(), deleted, today));
}

/// What a leader hands over to format 5: it covers all that was deleted here, and all that its log may yet delete.
pub fn of_deleted(env: &Env, replica: &Replica) -> Past {
    let (dates, group) = (&env.past_dates, replica.group());
    let deleted_unix_ms = dates.deleted.ahead.values().fold(dates.deleted.latest_unix_ms, |a, &b| a.max(b));
    let deleted = if deleted_unix_ms > 0 { Past::of(deleted_unix_ms, deleted_unix_ms) } else { Past::default() };
    let unapplied = group.unapplied(group.last().index).filter_map(|command| Proposal::decode(command));
    let today = Today::of(env);
    unapplied.filter(|proposal| proposal.time.is_none()).fold(deleted, |past, proposal| {
        let mut latest_unix_ms = today.unix_ms;
        let dated_unix_ms = super::dates::date_in(&proposal.command).map(|(_, unix_ms)| unix_ms);
        dated_unix_ms.into_iter().chain([dates.stored_unix_ms]).for_each(|it| today.raise(&mut latest_unix_ms, it));
        past.and(Past::of(latest_unix_ms, today.unix_ms))
    })
}

/// This node's clock, and the time of day with which it would date a write.
#[derive(Clone, Copy)]
pub(super) struct Today {
    moment: Moment,
    pub unix_ms: u64,
}

impl Today {
    pub fn of(env: &Env) -> Self {
        Self { moment: env.now.moment, unix_ms: env.today_unix_ms() }
    }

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
    deleted: DeletedDates,
    /// Those two, as of the last checkpoint.
    saved: (u64, DeletedDates),
    crowded_until: Moment,
    tidy_at: Moment,
    tidied_len: usize,
}

impl PastDates {
    pub fn load(view: &View, now: Moment) -> Result<Self> {
        let saved = records::load_latest_dates(view)?;
        let mut dates = Self { stored_unix_ms: saved.0, deleted: saved.1.clone(), saved, ..Self::default() };
        dates.of_spans.extend(dates.deleted().map(|it| (Span::all(), Deletion::new(it.latest_unix_ms, now))));
        Ok(dates)
    }

    /// For a checkpoint that is about to start.
    pub fn save(&mut self, store: &mut Store, moment: Moment, unix_ms: u64) {
        // In format 5 nothing else would drop the checksums of deleted names.
        if !self.deleted.ahead.is_empty() {
            self.tidy(Today { moment, unix_ms });
        }
        let latest = (self.stored_unix_ms, self.deleted.clone());
        if std::mem::replace(&mut self.saved, latest) != self.saved {
            records::save_latest_dates(store, &self.saved);
        }
    }

    /// `None` before the first delete.
    pub fn deleted(&self) -> Option<DeletedDates> {
        (self.deleted.latest_unix_ms > 0).then(|| self.deleted.clone())
    }

    /// Whether a record that only the disk has may have a date that has yet to pass. Those since the last checkpoint began
    /// are in memory.
    pub(super) fn may_be_ahead_on_disk(&self, today: Today) -> bool {
        today.has_yet_to_pass(self.saved.0)
    }

    fn note_stored(&mut self, dated_unix_ms: u64, today: Today) {
        today.raise(&mut self.stored_unix_ms, dated_unix_ms);
    }

    fn note_deleted(&mut self, key: &Key, dated_unix_ms: u64, today: Today) {
        self.tidy(today);
        let name = checksum(key.raw());
        if !self.keeps_ahead(name, dated_unix_ms, today) {
            today.raise(&mut self.deleted.latest_unix_ms, dated_unix_ms);
        }
        today.raise(&mut self.deleted.latest_unix_ms, today.unix_ms);
        self.of_keys.insert(name, Deletion::new(dated_unix_ms, today.moment));
    }

    /// Keeps a date for its key alone, if it is ahead and there is room.
    fn keeps_ahead(&mut self, name: u64, dated_unix_ms: u64, today: Today) -> bool {
        let ahead = &mut self.deleted.ahead;
        let fits = ahead.len() < MOST_KEYS_AHEAD || ahead.contains_key(&name);
        let keeps = fits && dated_unix_ms / 1000 > today.unix_ms / 1000 && today.believes(dated_unix_ms);
        if keeps {
            today.raise(ahead.entry(name).or_default(), dated_unix_ms);
        }
        keeps
    }

    fn note_copy(&mut self, span: Span, DeletedDates { mut latest_unix_ms, ahead }: DeletedDates, today: Today) {
        self.tidy(today);
        for (name, dated_unix_ms) in ahead {
            if !self.keeps_ahead(name, dated_unix_ms, today) {
                today.raise(&mut latest_unix_ms, dated_unix_ms);
            }
        }
        today.raise(&mut self.deleted.latest_unix_ms, latest_unix_ms);
        self.of_spans.push((span, Deletion::new(latest_unix_ms, today.moment)));
    }

    /// For a key that shows no value: what a put in effect replaces, and the earliest time with which it may be dated.
    ///
    /// A date that may be another key's is shared only in the present second, as that spoils the put's own `Last-Modified`.
    /// One that is ahead moves that time past it.
    pub(super) fn before(&mut self, key: &Key, today: Today) -> (Replaced, u64) {
        self.tidy(today);
        let (mut is_unsure, mut others_unix_ms) = (today.moment < self.crowded_until, 0);
        today.raise(&mut others_unix_ms, self.passed_unix_ms);
        for (_, deletion) in self.of_spans.iter().filter(|(span, _)| span.contains(key)) {
            is_unsure |= today.moment < deletion.recent_until;
            today.raise(&mut others_unix_ms, deletion.dated_unix_ms);
        }
        let name = checksum(key.raw());
        let seen = self.of_keys.get(&name);
        // One that a start or a copy has brought.
        let is_unseen = |unix_ms: &&u64| seen.is_none_or(|seen| seen.dated_unix_ms < **unix_ms);
        if let Some(&unix_ms) = self.deleted.ahead.get(&name).filter(is_unseen) {
            today.raise(&mut others_unix_ms, unix_ms);
        }
        let replaced = match seen {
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
        for (_, unix_ms) in self.deleted.ahead.extract_if(.., |_, unix_ms| *unix_ms / 1000 < today.unix_ms / 1000) {
            today.raise(&mut self.deleted.latest_unix_ms, unix_ms);
            today.raise(&mut self.passed_unix_ms, unix_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpointed_date_counts_until_its_second_has_passed() {
        let dates = PastDates { saved: (55_300, DeletedDates::default()), ..PastDates::default() };
        let counts = |unix_ms| dates.may_be_ahead_on_disk(Today { moment: Moment::default(), unix_ms });
        assert_eq!([0, 54_500, 55_900, 56_000].map(counts), [true, true, true, false]);
    }

    #[test]
    fn a_copy_brings_every_deleted_date_though_only_some_fit_by_key() {
        let today = Today { moment: Moment::default(), unix_ms: 1000 };
        let key = |number: usize| Key::user(&number.to_string()).unwrap();
        let (mut source, mut copy) = (PastDates::default(), PastDates::default());
        copy.note_deleted(&key(usize::MAX), 2000, today);
        // The last overflows the source's table, and some other the copy's.
        let dates = (0..MOST_KEYS_AHEAD - 1).map(|_| 9000).chain([5000, 3000]);
        dates.clone().enumerate().for_each(|(number, unix_ms)| source.note_deleted(&key(number), unix_ms, today));
        assert_eq!((source.deleted.ahead.len(), source.deleted.latest_unix_ms), (MOST_KEYS_AHEAD, 3000));
        copy.note_copy(Span::all(), source.deleted().unwrap(), today);
        assert_eq!(copy.deleted.ahead.len(), MOST_KEYS_AHEAD);
        assert!(dates.enumerate().all(|(number, unix_ms)| copy.before(&key(number), today).1 > unix_ms));
    }
}
