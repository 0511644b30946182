//! Format 4 had no tombstones. This keeps the latest date that its entries have deleted, which a range's first stamped
//! entry takes over, so that no later value of such a key gets a date that held for an earlier one.
//!
//! Invariant: no such date is forgotten. A checkpoint saves it, and a copy of a range brings it along.

use crate::{env::Env, records, replicas::Replica};
use oncekv_replication::{Command, Proposal};
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Item, MOST_AHEAD_S, Past};
use oncekv_wire::DeletedDates;

/// For each item that an entry or a copy gives a key.
pub fn note_stored(env: &mut Env, item: &Item) {
    if item.stamped.is_none() {
        Today::of(env).raise(&mut env.past_dates.stored_unix_ms, item.modified_unix_ms);
    }
}

/// For an entry of format 4.
pub fn note_deleted(env: &mut Env, item: &Item) {
    let today = Today::of(env);
    today.raise(&mut env.past_dates.deleted_unix_ms, item.modified_unix_ms);
    today.raise(&mut env.past_dates.deleted_unix_ms, today.unix_ms);
}

/// A replica here skips entries, and copies a span from a node that has seen these.
pub fn note_copy(env: &mut Env, deleted: Option<DeletedDates>) {
    let today = Today::of(env);
    deleted.iter().flat_map(dates_in).for_each(|unix_ms| today.raise(&mut env.past_dates.deleted_unix_ms, unix_ms));
}

/// What a leader hands over to the stamps: it covers all that was deleted here, and all that its log may yet delete.
pub fn of_deleted(env: &Env, replica: &Replica) -> Past {
    let (dates, group) = (&env.past_dates, replica.group());
    let deleted = dates.deleted().map_or_else(Past::default, |it| Past::of(it.latest_unix_ms, it.latest_unix_ms));
    let unapplied = group.unapplied(group.last().index).filter_map(|command| Proposal::decode(command));
    let today = Today::of(env);
    unapplied.filter(|proposal| proposal.time.is_none()).fold(deleted, |past, proposal| {
        let mut latest_unix_ms = today.unix_ms;
        let dated_unix_ms = date_in(&proposal.command);
        dated_unix_ms.into_iter().chain([dates.stored_unix_ms]).for_each(|it| today.raise(&mut latest_unix_ms, it));
        past.and(Past::of(latest_unix_ms, today.unix_ms))
    })
}

/// The date of the value that it would store.
fn date_in(command: &Command) -> Option<u64> {
    let Command::Write(write) = command else { return None };
    write.extension().map(|it| it.unix_ms).or_else(|| Some(write.put()?.date?.unix_ms))
}

/// Release 0.4.0 kept the dates that were ahead by key.
fn dates_in(deleted: &DeletedDates) -> impl Iterator<Item = u64> {
    deleted.ahead.values().copied().chain([deleted.latest_unix_ms])
}

/// The time of day with which this node would date a write.
#[derive(Clone, Copy)]
struct Today {
    unix_ms: u64,
}

impl Today {
    fn of(env: &Env) -> Self {
        Self { unix_ms: env.today_unix_ms() }
    }

    /// A later date is wrong, and must not pass to other writes.
    fn believes(self, unix_ms: u64) -> bool {
        unix_ms / 1000 < self.unix_ms / 1000 + MOST_AHEAD_S
    }

    /// So that a wrong date hides no right one.
    fn raise(self, latest_unix_ms: &mut u64, unix_ms: u64) {
        if self.believes(unix_ms) && (unix_ms > *latest_unix_ms || !self.believes(*latest_unix_ms)) {
            *latest_unix_ms = unix_ms;
        }
    }
}

/// Each date is 0 before the first.
pub struct PastDates {
    /// Of any value of format 4.
    stored_unix_ms: u64,
    deleted_unix_ms: u64,
    /// As of the last checkpoint.
    saved: (u64, DeletedDates),
}

impl PastDates {
    pub fn load(view: &View) -> Result<Self> {
        let saved = records::load_latest_dates(view)?;
        Ok(Self { stored_unix_ms: saved.0, deleted_unix_ms: dates_in(&saved.1).fold(0, u64::max), saved })
    }

    /// For a checkpoint that is about to start. It drops the checksums of deleted names that release 0.4.0 kept.
    pub fn save(&mut self, store: &mut Store) {
        let latest = (self.stored_unix_ms, self.deleted().unwrap_or_default());
        if std::mem::replace(&mut self.saved, latest) != self.saved {
            records::save_latest_dates(store, &self.saved);
        }
    }

    /// `None` before the first delete.
    pub fn deleted(&self) -> Option<DeletedDates> {
        (self.deleted_unix_ms > 0).then(|| DeletedDates { latest_unix_ms: self.deleted_unix_ms, ..Default::default() })
    }
}
