//! The values of one range that expire next. It is kept in the leader's memory alone, so an expiry costs no row of the index.
//!
//! A walk over the range finds the soonest, and a look at its changes adds to them. The next walk is due once they have run out.

use super::Basis;
use crate::{
    cx::Cx,
    replicas::intents,
    task::{Served, survive},
    writes::Leader,
};
use futures_util::future::join_all;
use itertools::Itertools;
use oncekv_replication::{Action, WriteCommand};
use oncekv_storage::{Record, Result, View};
use oncekv_types::{Key, Rules, Space, Stamp, Version};
use std::collections::BTreeSet;

/// For each of a step's keys.
const ROOM_BYTES: usize = 128;
/// Times a step's keys.
const ROWS_FACTOR: usize = 16;
/// For a key whose delete has failed.
const RETRY_AFTER_MS: u64 = 5000;

pub struct Agenda {
    pub(super) basis: Basis,
    /// A key may have been written again since.
    soonest: BTreeSet<(u64, Key, Version)>,
    bytes: usize,
    /// No value that was left out for lack of room is due sooner.
    complete_until: u64,
    /// It has seen the changes up to this, or with `None`, has yet to walk.
    seen: Option<Stamp>,
    /// Where the walk or the look that is under way goes on, and the range's stamp at its start.
    pass: Option<(Key, Stamp)>,
}

fn size_bytes(key: &Key) -> usize {
    size_of::<(u64, Key, Version)>() + key.raw().len()
}

impl Agenda {
    pub(super) fn new(basis: Basis) -> Self {
        Self { basis, soonest: BTreeSet::new(), bytes: 0, complete_until: u64::MAX, seen: None, pass: None }
    }

    /// Returns whether there is more to do at once.
    pub async fn step(&mut self, cx: &Cx, leader: &Leader, today_unix_ms: u64) -> Served<bool> {
        if self.pass.is_none() && self.soonest.is_empty() && self.complete_until <= today_unix_ms {
            *self = Self::new(self.basis.clone());
        }
        let step_keys = cx.env(|env| env.settings.step_keys);
        let mut deleted = self.delete_due(cx, leader, today_unix_ms, step_keys).await;
        if let Ok(false) = deleted {
            self.read(cx, today_unix_ms, step_keys).await?;
            deleted = self.delete_due(cx, leader, today_unix_ms, step_keys).await;
        }
        while self.bytes > step_keys * ROOM_BYTES
            && let Some((due, key, _)) = self.soonest.pop_last()
        {
            (self.bytes, self.complete_until) = (self.bytes - size_bytes(&key), due);
        }
        Ok(deleted? || self.pass.is_some())
    }

    async fn read(&mut self, cx: &Cx, today_unix_ms: u64, step_keys: usize) -> Served<()> {
        let (view, last) = cx.with(|replicas, env| {
            let own = replicas.get(self.basis.range).ok_or_else(|| env.elsewhere(&self.basis.span.start))?;
            Served::Ok((env.store.view().clone(), own.stamps().last))
        })?;
        if self.pass.is_none() && self.seen == Some(last) {
            return Ok(());
        }
        let (from, began_at) = self.pass.clone().unwrap_or_else(|| (self.basis.span.start.clone(), last));
        let (span, seen, rules) = (self.basis.span.from(&from), self.seen, self.basis.rules.clone());
        let read = move |view: &View| match seen {
            None => list(view.items(&span), &rules, today_unix_ms, step_keys),
            Some(seen) => {
                let changed = view.changed_after(&span, seen).filter_map_ok(|(key, record)| Some((key, record?)));
                list(changed, &rules, today_unix_ms, step_keys)
            }
        };
        let Listed { expiring, next } = cx.read_index(&view, read).await?;
        expiring.into_iter().for_each(|entry| self.add(entry));
        self.seen = if next.is_none() { Some(began_at) } else { seen };
        self.pass = next.map(|next| (next, began_at));
        Ok(())
    }

    /// Returns whether all have gone, and more are due. A key that fails is put off, so that it holds up no other.
    async fn delete_due(&mut self, cx: &Cx, leader: &Leader, today_unix_ms: u64, step_keys: usize) -> Served<bool> {
        let is_due = |(due, ..): &(u64, Key, Version)| *due <= today_unix_ms;
        let due = Vec::from_iter(self.soonest.iter().take_while(|it| is_due(it)).take(step_keys).cloned());
        if due.is_empty() {
            return Ok(false);
        }
        let rules = self.basis.confirm(cx).ok_or_else(|| cx.elsewhere(&self.basis.span.start))?;
        let lead = (self.basis.range, self.basis.term);
        let delete = async |(_, key, version): &(u64, Key, Version)| match is_locked(cx, key) {
            true => Ok(None),
            false => survive(leader.expire(lead, key, *version, rules.clone()).await),
        };
        let mut has_failed = false;
        for (entry, deleted_or_written_since) in due.iter().zip(join_all(due.iter().map(&delete)).await) {
            self.soonest.remove(entry);
            self.bytes -= size_bytes(&entry.1);
            if deleted_or_written_since?.is_none() {
                self.add((today_unix_ms + RETRY_AFTER_MS, entry.1.clone(), entry.2));
                has_failed = true;
            }
        }
        Ok(!has_failed && self.soonest.first().is_some_and(is_due))
    }

    /// It leaves to the next walk what is due after that.
    fn add(&mut self, entry: (u64, Key, Version)) {
        let bytes = size_bytes(&entry.1);
        if entry.0 < self.complete_until && self.soonest.insert(entry) {
            self.bytes += bytes;
        }
    }
}

/// Its delete would wait for seconds, and all of the node's ranges with it.
fn is_locked(cx: &Cx, key: &Key) -> bool {
    let deletion = WriteCommand::new(key.clone(), Action::Delete);
    cx.with(|replicas, env| replicas.owner(key).is_some_and(|own| intents::holds_up(env.store.view(), own, &deletion)))
}

struct Listed {
    expiring: Vec<(u64, Key, Version)>,
    next: Option<Key>,
}

fn list(
    rows: impl Iterator<Item = Result<(Key, Record)>>,
    rules: &Rules,
    today_unix_ms: u64,
    step_keys: usize,
) -> Result<Listed> {
    let (mut expiring, mut due_keys) = (Vec::new(), 0);
    for (number, row) in rows.enumerate() {
        let (key, Record { item, .. }) = row?;
        if due_keys == step_keys || number == ROWS_FACTOR * step_keys {
            return Ok(Listed { expiring, next: Some(key) });
        }
        if let Some(due) = rules.expiry_unix_ms(&key, &item).filter(|_| key.is_in(Space::User) && !key.is_hidden()) {
            due_keys += usize::from(due <= today_unix_ms);
            expiring.push((due, key, item.version));
        }
    }
    Ok(Listed { expiring, next: None })
}
