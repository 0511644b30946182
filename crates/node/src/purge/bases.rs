//! A delta keeps an overwritten value as its base, and a tail keeps the one that it edits. So a leader stores each such
//! value [again](super::rebase), under the same version.
//!
//! A base that is a kept version may stay. A key and its history are taken together, since items pass between the two.
//!
//! A base may have left the purged prefix with a move or a copy. So outside that, it looks for those that came from any other key.
//! A copy gets a move as changes of two keys, and so can't tell. Where one has staged rows, it takes all.

use super::rebase::Rebase;
use crate::{cx::Cx, reads, recovery::ValueRepair, replicas::Fate, task::Served, writes::Leader};
use futures_util::future::join_all;
use itertools::Itertools;
use oncekv_replication::Command;
use oncekv_storage::{Record, Result, View};
use oncekv_types::{ClusterTime, Item, Key, Span, Step, Version, VersionsLeft, longest_purge};
use std::{borrow::Cow, cmp::Reverse, collections::BTreeSet, time::Duration};

/// How many bases one step drops.
const AT_ONCE: usize = 64;
/// So that one entry serves many steps.
const STAY_LONGER_BY: Duration = Duration::from_hours(1);

/// Takes one step within a range that is led here. No key that it has passed has a base that was overwritten before the step began.
pub async fn drop_bases(
    cx: &Cx,
    repair: &ValueRepair,
    leader: &Leader,
    passed: &super::Unmarked,
    span: Span,
    is_covered: bool,
) -> Served<(Step, VersionsLeft)> {
    keep_in_place(cx, &span, longest_purge(!is_covered)).await?;
    let start = span.start.clone();
    let has_histories = cx.with(|replicas, _| {
        replicas.serving(&span.start).is_none_or(|own| own.stamps().has_histories() || !own.range().span.covers(&span))
    });
    let (unmarked, has_staged) = cx.with(|replicas, env| {
        let own = replicas.serving(&start).filter(|own| own.range().span.covers(&span));
        let own = own.ok_or_else(|| env.elsewhere(&start))?;
        Served::Ok((own.stamps().may_have_unmarked_bases().then(|| own.range().clone()), own.stamps().has_staged()))
    })?;
    let wants_all = is_covered || has_staged || unmarked.is_some();
    let (view, limits) =
        cx.env(|env| (env.store.view().clone(), (50 * env.settings.step_keys, 4 * env.settings.message_bytes)));
    let Listed { bases, left, next } =
        cx.read_index(&view, move |view| list(view, span, has_histories, wants_all, limits)).await?;
    drop(view);
    let unstaged = bases.iter().filter(|(key, _)| !key.is_staged());
    let drops = unstaged.map(|(key, base)| Rebase { cx, repair, leader, key }.drop_base(*base));
    let dropped = join_all(Vec::from_iter(drops)).await.into_iter().collect::<Served<Vec<_>>>()?;
    // A batch may have staged a value on one of those bases meanwhile.
    if !bases.is_empty() {
        reads::locks::outlast(cx, &Span { start: start.clone(), end: next.clone() }).await?;
    }
    let (keys, is_done) = (dropped.iter().map(|it| it.0).sum(), dropped.iter().all(|it| it.1));
    let step = Step { keys, next: if is_done { next } else { start.clone() } };
    if let Some(range) = unmarked {
        passed.note_passed(cx, &range, Span { start, end: step.next.clone() });
    }
    Ok((step, if is_covered && is_done { left } else { VersionsLeft::default() }))
}

/// Afterwards no base leaves the span, which a batch could otherwise move to a key that the purge has passed.
async fn keep_in_place(cx: &Cx, span: &Span, longest: Duration) -> Served<()> {
    let after = |time: Duration| ClusterTime(cx.env(|env| env.clock.time()).0 + time.as_millis() as u64);
    loop {
        let own = cx.with(|replicas, _| replicas.serving(&span.start).map(|own| (own.range().clone(), own.stamps())));
        let (range, stamps) =
            own.filter(|(range, _)| range.span.covers(span)).ok_or_else(|| cx.elsewhere(&span.start))?;
        if stamps.bases_stay_until > Some(after(longest)) {
            return reads::locks::outlast(cx, span).await;
        }
        let command = Command::KeepBasesInPlace(after(longest + STAY_LONGER_BY));
        let proposed = cx.with(|replicas, env| replicas.propose(env, range.id, command));
        if proposed.ok_or_else(|| cx.elsewhere(&span.start))?.1.await != Ok(Fate::Applied) {
            return Err(cx.elsewhere(&span.start));
        }
    }
}

#[derive(Default)]
struct Listed {
    /// The first clients' keys that have a base to drop, each with that base.
    bases: BTreeSet<(Key, Version)>,
    left: VersionsLeft,
    next: Key,
}

fn list(
    view: &View,
    span: Span,
    has_histories: bool,
    wants_all: bool,
    (most_keys, most_bytes): (usize, u64),
) -> Result<Listed> {
    let (mut listed, mut bytes, mut last) = (Listed::default(), 0, None);
    for (number, row) in view.items(&span).enumerate() {
        let (first, record) = row?;
        let key = first.client_key();
        if last.replace(key.clone()).as_ref() == Some(&key) {
            continue;
        }
        if number >= most_keys {
            return Ok(Listed { next: first, ..listed });
        }
        let current = if first.is_in_history() { view.item(&key)? } else { Some(record) };
        let versions = versions(view, &key, current, has_histories)?;
        // The mirror of release 0.6.0 staged no rows.
        let is_wanted =
            |item: &Item| wants_all || item.has_moved_base() || item.stamped.is_some_and(|it| it.mirrored.is_some());
        for item in with_erased_bases(&versions).into_iter().map(|at| &versions[at].1).filter(|item| is_wanted(item)) {
            let base = (key.clone(), item.base_version());
            if listed.bases.contains(&base) {
                continue;
            }
            if listed.bases.len() == AT_ONCE || bytes >= most_bytes {
                return Ok(Listed { next: first, ..listed });
            }
            bytes += item.size_bytes();
            listed.bases.insert(base);
        }
        listed.left.versions += versions.iter().filter(|(key, item)| key.is_kept() && !item.is_marker()).count() as u64;
        listed.left.deleted_keys +=
            u64::from(versions.iter().find(|it| !it.0.is_staged_row()).is_some_and(|it| it.0.is_kept()));
    }
    Ok(Listed { next: span.end, ..listed })
}

/// The newest first. A staged row comes just before the one in its place.
pub(super) fn versions(
    view: &View,
    key: &Key,
    current: Option<Record>,
    has_histories: bool,
) -> Result<Vec<(Key, Item)>> {
    let hidden = has_histories.then(|| view.items(&key.history())).into_iter().flatten();
    let rows = current.map(|record| Ok((key.clone(), record))).into_iter().chain(hidden);
    let mut rows: Vec<_> = rows.map_ok(|(at, record)| (at, record.item)).try_collect()?;
    rows.sort_by_key(|(at, _)| (at.order().map(Reverse), !at.is_staged_row()));
    Ok(rows)
}

/// The places of those among one key's versions, the newest first, that are stored with the help of a value which is none of them.
pub(super) fn with_erased_bases(versions: &[(Key, Item)]) -> Vec<usize> {
    // A value is known by its blob and the bytes of its tail: a copy may have had other edits of the same length. Each is made
    // from a whole one, or from one with a shorter tail.
    let tails = Vec::from_iter(versions.iter().map(|(_, item)| match item.patches()[..] {
        [run] => Cow::Borrowed(run),
        ref runs => Cow::Owned(runs.concat()),
    }));
    let whole = versions.iter().filter(|(_, item)| !item.keeps_earlier());
    let mut sound = BTreeSet::from_iter(whole.map(|(_, item)| (item.blob().version, &[][..])));
    let mut others = Vec::new();
    for (at, (_, item)) in versions.iter().enumerate().sorted_by_key(|(_, (_, item))| item.tail_bytes()) {
        let made_from = match &item.tail {
            Some(tail) => (item.blob().version, &tails[at][..tail.patches.earlier_size_bytes()]),
            None => (item.base_version(), &[][..]),
        };
        match sound.contains(&made_from) {
            true => _ = sound.insert((item.blob().version, &tails[at])),
            false => others.push(at),
        }
    }
    others.sort_unstable();
    others
}
