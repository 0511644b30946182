//! Erases one range's kept versions once their time is over. It walks over the range now and then, as none is due to the minute.

use super::Basis;
use crate::{
    cx::Cx,
    task::Served,
    upkeep::erasure::{ENTRY_BYTES, await_room, commit},
};
use itertools::Itertools;
use oncekv_replication::Command;
use oncekv_storage::{Result, View};
use oncekv_types::{CommitDelays, Key, Rules, Span};
use std::{ops::Range, time::Duration};

/// So a version outlives its time by up to this part of it.
const WALKS_IN_A_LIFE: u32 = 8;
const LONGEST_REST: Duration = Duration::from_secs(3 * 3600);

pub struct Sweep {
    pub(super) basis: Basis,
    /// Where the walk goes on.
    next: Key,
    /// It rests while the time of expiry is in this, so an accepted leap ends that.
    rest_unix_ms: Range<u64>,
}

impl Sweep {
    pub(super) fn new(basis: Basis) -> Self {
        Self { next: basis.span.start.clone(), rest_unix_ms: 0..0, basis }
    }

    /// Returns whether there is more to do at once.
    pub async fn step(&mut self, cx: &Cx, today_unix_ms: u64) -> Served<bool> {
        let (range, start) = (self.basis.range, &self.basis.span.start);
        if self.rest_unix_ms.contains(&today_unix_ms) {
            return Ok(false);
        }
        let (Basis { span, rules, .. }, step_keys) = (&self.basis, cx.env(|env| env.settings.step_keys));
        let (rest, its_rules) = (span.from(&self.next), rules.clone());
        let seen = cx.with(|replicas, env| Some((env.store.view().clone(), replicas.get(range)?.delays())));
        let (view, delays) = seen.ok_or_else(|| cx.elsewhere(start))?;
        let read = move |view: &View| list(view, rest, (&its_rules, &delays), today_unix_ms, step_keys);
        let (due, next) = cx.read_index(&view, read).await?;
        drop(view);
        let longest_bytes = due.iter().map(|key| key.raw().len()).max().unwrap_or(1);
        // The oldest go first, so that no marker goes before the versions behind it.
        for keys in due.rchunks(step_keys.min(ENTRY_BYTES / longest_bytes)) {
            await_room(cx, start, keys.len()).await?;
            if self.basis.confirm(cx).is_none() {
                return Ok(false);
            }
            commit(cx, start, Command::EraseKept(keys.into())).await?;
        }
        let pause = LONGEST_REST.min(rules.least_life_in(span).unwrap_or(Duration::MAX) / WALKS_IN_A_LIFE);
        let has_more = next < span.end;
        let rest_unix_ms = today_unix_ms..today_unix_ms + pause.as_millis() as u64;
        (self.next, self.rest_unix_ms) = if has_more { (next, 0..0) } else { (span.start.clone(), rest_unix_ms) };
        Ok(has_more)
    }
}

/// The hidden keys that are due among the span's first rows, and where to go on. It takes each history whole.
fn list(
    view: &View,
    span: Span,
    lives: (&Rules, &CommitDelays),
    today_unix_ms: u64,
    step_keys: usize,
) -> Result<(Vec<Key>, Key)> {
    let (mut due, mut judged_until) = (Vec::new(), Key::default());
    for (number, row) in view.keys(&span).enumerate() {
        let row = row?;
        if row >= judged_until && (due.len() >= step_keys || number >= 16 * step_keys) {
            return Ok((due, row));
        }
        if row >= judged_until && row.is_kept() {
            let key = row.client_key();
            due.extend(due_of(view, &key, lives, today_unix_ms)?);
            judged_until = key.history().end;
        }
    }
    Ok((due, span.end))
}

/// The newest first.
fn due_of(view: &View, key: &Key, (rules, delays): (&Rules, &CommitDelays), today_unix_ms: u64) -> Result<Vec<Key>> {
    let has_come = |end: Option<u64>| end.is_some_and(|end| end <= today_unix_ms);
    let rows = view.items(&key.kept_versions()).map_ok(|(hidden, record)| {
        (hidden, delays.commit_unix_ms(record.item.replaced_unix_ms().expect("it is kept")), record.item.is_marker())
    });
    let mut rows: Vec<_> = rows.try_collect()?;
    let is_deleted = matches!(rows[..], [(_, _, true), ..]) && view.item(key)?.is_none();
    let (marker, count) = (is_deleted.then(|| rows.remove(0)), rows.len());
    let due =
        rows.into_iter().zip(0..).filter(|(row, newer)| has_come(rules.end_of_version_unix_ms(key, row.1, *newer)));
    let due = Vec::from_iter(due.map(|(row, _)| row));
    let marker = marker.filter(|marker| due.len() == count && has_come(rules.end_of_marker_unix_ms(key, marker.1)));
    Ok(marker.into_iter().chain(due).map(|(hidden, ..)| hidden).collect())
}
