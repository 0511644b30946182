//! A delta keeps an overwritten value as its base, and a tail keeps the one that it edits. So a leader stores each such
//! value again, whole, under the same version.
//!
//! A base that is a kept version may stay. A key and its history are taken together, since items pass between the two.

use crate::{
    cx::Cx,
    reads,
    recovery::ValueRepair,
    replicas::{Fate, history},
    task::Served,
    writes::Leader,
};
use futures_util::future::join_all;
use oncekv_replication::Command;
use oncekv_storage::{Record, Result, View};
use oncekv_types::{ClusterTime, Error, Format, Item, Key, Outcome, Span, Step, Version};
use std::collections::BTreeSet;

/// How many bases one step drops, and how many versions it rewrites at a time for each.
const AT_ONCE: usize = 64;
const VERSIONS_AT_ONCE: usize = 4;
/// From its last step in one range to its last in a neighbour, which may merge with that.
const LONGEST_PURGE_DAYS: u64 = 6;

/// Takes one step within a range that is led here. No key that it has passed has a base that was overwritten before the step began.
pub async fn drop_bases(cx: &Cx, repair: &ValueRepair, leader: &Leader, span: Span) -> Served<Step> {
    keep_in_place(cx, &span).await?;
    let has_kept = cx.with(|replicas, _| {
        replicas.serving(&span.start).is_none_or(|own| own.stamps().has_kept || !own.range().span.covers(&span))
    });
    let (view, limits) =
        cx.env(|env| (env.store.view().clone(), (50 * env.settings.step_keys, 4 * env.settings.message_bytes)));
    let (deltas, next) =
        cx.unless_stalled(cx.read_index(&view, move |view| list(view, span, has_kept, limits))).await??;
    drop(view);
    let rewritten = join_all(deltas.iter().map(|(key, base)| drop_base(cx, repair, leader, key, *base))).await;
    let keys = rewritten.into_iter().sum::<Served<_>>()?;
    Ok(Step { keys, next })
}

/// Afterwards no base leaves the span, which a batch could otherwise move to a key that the purge has passed.
async fn keep_in_place(cx: &Cx, span: &Span) -> Served<()> {
    let in_days = |days: u64| ClusterTime(cx.env(|env| env.clock.time()).0 + days * 86_400_000);
    loop {
        let own = cx.with(|replicas, _| replicas.serving(&span.start).map(|own| (own.range().clone(), own.stamps())));
        let (range, stamps) =
            own.filter(|(range, _)| range.span.covers(span)).ok_or_else(|| cx.elsewhere(&span.start))?;
        let has_batches = stamps.have_begun() || cx.env(|env| env.formats.active()) >= Format::FIFTH;
        if !has_batches || stamps.bases_stay_until > Some(in_days(LONGEST_PURGE_DAYS)) {
            return reads::locks::outlast(cx, span).await;
        }
        let command = Command::KeepBasesInPlace(in_days(LONGEST_PURGE_DAYS + 1));
        let proposed = cx.with(|replicas, env| replicas.propose(env, range.id, command));
        if proposed.ok_or_else(|| cx.elsewhere(&span.start))?.1.await != Ok(Fate::Applied) {
            return Err(cx.elsewhere(&span.start));
        }
    }
}

/// The first clients' keys that have a base to drop, each with that base, and where to go on.
fn list(
    view: &View,
    span: Span,
    has_kept: bool,
    (most_keys, most_bytes): (usize, u64),
) -> Result<(BTreeSet<(Key, Version)>, Key)> {
    let (mut bases, mut bytes, mut last) = (BTreeSet::new(), 0, None);
    for (number, row) in view.items(&span).enumerate() {
        let (first, record) = row?;
        let key = first.client_key();
        if last.replace(key.clone()).as_ref() == Some(&key) {
            continue;
        }
        if number >= most_keys {
            return Ok((bases, first));
        }
        let current = if first.is_kept() { view.item(&key)? } else { Some(record) };
        for (_, item) in with_erased_bases(&versions(view, &key, current, has_kept)?) {
            if bases.len() == AT_ONCE || bytes >= most_bytes {
                return Ok((bases, first));
            }
            bytes += item.size_bytes();
            bases.insert((key.clone(), item.base_version()));
        }
    }
    Ok((bases, span.end))
}

fn versions(view: &View, key: &Key, current: Option<Record>, has_kept: bool) -> Result<Vec<(Key, Item)>> {
    let kept = has_kept.then(|| history::within(view, &key.history())).into_iter().flatten();
    current.map(|record| Ok((key.clone(), record.item))).into_iter().chain(kept).collect()
}

/// Those of one key's versions that are stored with the help of a value which is none of them. A tail doesn't say which values it has made.
fn with_erased_bases(versions: &[(Key, Item)]) -> impl Iterator<Item = &(Key, Item)> {
    let whole = BTreeSet::from_iter(versions.iter().filter(|it| !it.1.keeps_earlier()).map(|it| it.1.base_version()));
    versions.iter().filter(move |(_, item)| item.tail.is_some() || !whole.contains(&item.base_version()))
}

/// Returns how many rewrites it took. A put that overtakes one may keep the base, but the next put won't.
async fn drop_base(cx: &Cx, repair: &ValueRepair, leader: &Leader, key: &Key, base: Version) -> Served<u64> {
    let mut count = 0;
    loop {
        let has_kept = cx.with(|replicas, env| {
            Served::Ok(replicas.serving(key).ok_or_else(|| env.elsewhere(key))?.stamps().has_kept)
        })?;
        let (view, own) = (cx.env(|env| env.store.view().clone()), key.clone());
        let look = move |view: &View| versions(view, &own, view.item(&own)?, has_kept);
        let versions = cx.unless_stalled(cx.read_index(&view, look)).await??;
        drop(view);
        let users = Vec::from_iter(
            with_erased_bases(&versions).filter(|it| it.1.base_version() == base).take(VERSIONS_AT_ONCE),
        );
        if users.is_empty() {
            return Ok(count);
        }
        for rewritten in
            join_all(Vec::from_iter(users.into_iter().map(|it| rewrite(cx, repair, leader, &it.0, base)))).await
        {
            count += u64::from(rewritten?);
        }
    }
}

/// Returns whether it took a rewrite.
async fn rewrite(cx: &Cx, repair: &ValueRepair, leader: &Leader, key: &Key, base: Version) -> Served<bool> {
    // Or a stream of edits would overtake every rewrite.
    let _turn = leader.turns.share(key).await;
    let current = || {
        let record = cx.with(|replicas, env| {
            replicas.serving(key).ok_or_else(|| env.elsewhere(key))?;
            Served::Ok(env.store.view().item(key)?)
        })?;
        Served::Ok(record.filter(|record| record.item.base_version() == base))
    };
    while let Some(record) = current()? {
        let value = reads::values(cx, repair, &[&record.item], record.locate_all(key).collect()).await?.remove(0);
        match value {
            Some(value) => {
                if let Outcome::Stored { .. } = leader.rewrite(key, record.item, value).await? {
                    return Ok(true);
                }
            }
            None if current()?.is_some_and(|now| now.item == record.item) => return Err(Error::Unreadable.into()),
            None => {}
        }
    }
    Ok(false)
}
