//! A leader's part in [installing](Install) staged rows: it finds the keys that have any, and names them in an entry.

use crate::{
    cx::Cx,
    reads,
    replicas::{Fate, cost, staging::KeyInstall},
    task::{Served, Shared},
};
use oncekv_replication::{Command, InstallCommand};
use oncekv_storage::{Result, Room, Settings, View};
use oncekv_types::{Error, Install, Installed, Installing, Key, Limit, RangeId, Span, Stamp, Unique};
use std::{collections::BTreeMap, time::Duration};

/// For the rows that one step writes, as they are in memory. A single key may take more.
const STEP_MEMORY_BYTES: u64 = 16 << 20;
/// For the keys in one entry.
const ENTRY_BYTES: usize = 64 << 10;
/// Times the usual keys of a step: the rows that it may pass over.
const PASSED_FACTOR: usize = 50;
const ROOM_WITHIN: Duration = Duration::from_secs(3);
const MOST_STRETCHES: usize = 4096;

/// Spares a step the rows that earlier steps have seen. Otherwise each round of a mirror would walk its whole prefix.
///
/// Invariant: while its replica keeps that shape, a stretch has no staged row with its stamp or a lesser one.
#[derive(Default)]
pub struct Installs(Shared<BTreeMap<Key, Stretch>>);

/// It is filed under its first key.
#[derive(Clone)]
struct Stretch {
    end: Key,
    shape: Unique,
    clear_up_to: Stamp,
}

/// How large a step may be.
struct Limits {
    rows: usize,
    row_bytes: u64,
    storage: Settings,
}

/// The replica, as a step's snapshot has it.
struct Seen {
    range: RangeId,
    shape: Unique,
    last: Stamp,
}

/// What a step has found, in the index before `next`.
struct Found {
    keys: Vec<Key>,
    row_bytes: u64,
    next: Key,
    /// The least stamp of the staged rows that it leaves.
    least_left: Option<Stamp>,
}

impl Installs {
    /// Takes one step within a range that is led here.
    pub async fn step(&self, cx: &Cx, install: Install) -> Served<Installed> {
        let Install { span, from, ticket, installing } = &install;
        let (part, span) = (reads::confirm(cx, &install.rest()).await?, span.clone());
        if cx.with(|replicas, _| replicas.serving(from).is_some_and(|own| installing.has_lost_rows(&own.stamps()))) {
            return Ok(Installed::Lost);
        }
        let (seen, found) = self.look(cx, part, *installing, move |key| span.contains(key)).await?;
        let Found { keys, row_bytes, next, least_left } = found;
        let mut done = 0;
        if let Some(ticket) = keys.iter().map(|key| ticket.within(&Span::only(key))[0].1).min() {
            let command = InstallCommand { ticket, installing: *installing, keys, row_bytes };
            match commit(cx, from, seen.range, command).await? {
                Fate::Stepped(step) => done = step.keys,
                Fate::Written(_) => return Ok(Installed::Stale),
                _ => return Err(cx.elsewhere(from)),
            }
        }
        let clear_up_to = least_left.map_or(seen.last, |left| Stamp(left.0 - 1));
        self.note(from, Stretch { end: next.clone(), shape: seen.shape, clear_up_to }, *from > install.span.start);
        Ok(Installed::Step { keys: done, next })
    }

    /// One step of a purge, in a part of a range that has just been confirmed. Returns where the next begins.
    pub async fn drop_outside_copies(&self, cx: &Cx, part: Span) -> Served<Key> {
        let start = part.start.clone();
        let rules = cx.with(|replicas, env| match replicas.serving(&start) {
            Some(own) if !own.stamps().has_staged() => Ok(None),
            Some(own) if own.knows_rules(env) => Ok(Some((env.rules.latest().clone(), own.stamps().last))),
            _ => Err(env.elsewhere(&start)),
        })?;
        // A prefix that becomes a copy is fenced after its ranges have noted that.
        let Some((rules, ticket)) = rules else { return Ok(part.end) };
        let (seen, Found { keys, row_bytes, next, least_left }) =
            self.look(cx, part, Installing::Purge, move |key| !rules.is_copy(key)).await?;
        let command = InstallCommand { ticket, installing: Installing::Purge, keys, row_bytes };
        if !command.keys.is_empty() && !matches!(commit(cx, &start, seen.range, command).await?, Fate::Stepped(_)) {
            return Err(cx.elsewhere(&start));
        }
        if least_left.is_none() {
            self.note(&start, Stretch { end: next.clone(), shape: seen.shape, clear_up_to: seen.last }, false);
        }
        Ok(next)
    }

    async fn look(
        &self,
        cx: &Cx,
        part: Span,
        installing: Installing,
        is_meant: impl Fn(&Key) -> bool + Send + 'static,
    ) -> Served<(Seen, Found)> {
        let (view, seen, limits) = cx.with(|replicas, env| {
            let own = replicas.serving(&part.start).ok_or_else(|| env.elsewhere(&part.start))?;
            let row_bytes = (env.spare_row_bytes(own.range()) / 2).min(STEP_MEMORY_BYTES).max(env.least_step_bytes());
            let limits = Limits { rows: env.settings.step_keys, row_bytes, storage: env.settings.storage.clone() };
            let seen = Seen { range: own.range().id, shape: own.shape(), last: own.stamps().last };
            Served::Ok((env.store.view().clone(), seen, limits))
        })?;
        let stretch = self.first_stretch(part, seen.shape);
        let look = move |view: &View| find(view, stretch, (is_meant, installing), &limits);
        Ok((seen, cx.read_index(&view, look).await?))
    }

    /// The beginning of the span, as far as one stamp holds for it.
    fn first_stretch(&self, mut span: Span, shape: Unique) -> (Span, Stamp) {
        self.0.with(|stretches| {
            let before = stretches.range(..=&span.start).next_back().map(|(_, stretch)| stretch);
            let (end, stamp) = match before.filter(|it| it.shape == shape && span.start < it.end) {
                Some(own) => (Some(&own.end), own.clear_up_to),
                None => {
                    let mut later = stretches.range(span.start.successor()..);
                    (later.find(|(_, it)| it.shape == shape).map(|(start, _)| start), Stamp(0))
                }
            };
            span.end = end.map_or(&span.end, |end| end.min(&span.end)).clone();
            (span, stamp)
        })
    }

    /// A step that `continues` another joins its stretch. Those of two spans stay apart, so that neither holds the other back.
    fn note(&self, start: &Key, mut new: Stretch, continues: bool) {
        if new.end == *start {
            return;
        }
        self.0.with(|stretches| {
            if stretches.len() >= MOST_STRETCHES {
                stretches.clear();
            }
            let last = stretches.range(..&new.end).next_back().map(|(_, it)| it.clone());
            stretches.extend(last.filter(|last| last.end > new.end).map(|rest| (new.end.clone(), rest)));
            stretches.extract_if(start..&new.end, |_, _| true).for_each(drop);
            match stretches.range_mut(..start).next_back().map(|(_, it)| it).filter(|it| it.end >= *start) {
                Some(before) if continues && before.shape == new.shape => {
                    new.clear_up_to = new.clear_up_to.min(before.clear_up_to);
                    *before = new;
                }
                before => {
                    before.into_iter().for_each(|before| before.end = start.clone());
                    stretches.insert(start.clone(), new);
                }
            }
        });
    }
}

/// Walks the rows of the `part` that have a greater stamp than `after`.
fn find(
    view: &View,
    (part, after): (Span, Stamp),
    (is_meant, installing): (impl Fn(&Key) -> bool, Installing),
    limits: &Limits,
) -> Result<Found> {
    let rows: Box<dyn Iterator<Item = Result<Key>>> = match after {
        Stamp(0) => Box::new(view.keys(&part)),
        _ => Box::new(view.changed_after(&part, after).map(|row| row.map(|(key, _)| key))),
    };
    let mut found = Found { keys: Vec::new(), row_bytes: 0, next: part.end.clone(), least_left: None };
    let (mut judged_until, mut written, mut key_bytes) = (Key::default(), 0, 0);
    for (passed, row) in rows.enumerate() {
        let row = row?;
        if row < judged_until {
            continue;
        }
        let is_full = written >= limits.rows || found.row_bytes >= limits.row_bytes || key_bytes >= ENTRY_BYTES;
        if is_full || passed >= PASSED_FACTOR * limits.rows {
            return Ok(Found { next: row, ..found });
        }
        if !row.is_staged_row() {
            continue;
        }
        let key = row.installed().client_key();
        judged_until = if key == row.client_key() { key.history().end } else { row.successor() };
        // A span's bound can lie between a key and its history, if it has a zero byte.
        if !is_meant(&key) {
            found.least_left = Some(Stamp(1));
            continue;
        }
        let install = KeyInstall::of(view, &key, installing)?;
        found.least_left = found.least_left.into_iter().chain(install.least_left).min();
        if !install.taken.is_empty() {
            found.row_bytes += cost::install_bytes(&install, &limits.storage);
            written += install.taken.len() + install.restamped.len();
            key_bytes += key.raw().len();
            found.keys.push(key);
        }
        if install.is_unfinished {
            return Ok(Found { next: row, ..found });
        }
    }
    Ok(found)
}

/// It waits for a majority that takes entries, and for room in the members' indexes.
async fn commit(cx: &Cx, start: &Key, range: RangeId, install: InstallCommand) -> Served<Fate> {
    let (command, deadline) = (Command::Install(install.into()), cx.now() + ROOM_WITHIN);
    loop {
        let proposed = cx.with(|replicas, env| {
            let own = replicas.get(range).filter(|own| own.group().is_leader()).ok_or_else(|| env.elsewhere(start))?;
            if !own.majority_takes_entries(&env.peers) {
                return Served::Ok(Err(Limit::Followers));
            }
            let (descriptor, cost) = (own.range().clone(), cost::of(env, own, &command)?);
            if env.room_for(&descriptor, &cost) != Room::Now {
                return Ok(Err(Limit::Space));
            }
            let (_, fate) = replicas.propose(env, range, command.clone()).ok_or_else(|| env.elsewhere(start))?;
            env.promise(&descriptor, cost);
            Ok(Ok(fate))
        })?;
        match proposed {
            Ok(fate) => return fate.await.map_err(|_| cx.elsewhere(start)),
            Err(limit) if cx.now() >= deadline => return Err(Error::Overloaded(limit).into()),
            Err(_) => cx.tick().await,
        }
    }
}
