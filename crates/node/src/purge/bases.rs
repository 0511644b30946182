//! A delta keeps an overwritten value as its base, and a tail keeps the one that it edits. So a leader stores each such
//! value again, whole, under the same version.
//!
//! A base that is a kept version may stay. A key and its history are taken together, since items pass between the two.
//!
//! A base may have left the purged prefix with a move or a copy. So outside that, it looks for those that came from any other key.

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
use oncekv_types::{
    ClusterTime, Error, Format, Item, Key, Outcome, REPLICAS, Span, Step, Version, VersionsLeft, longest_purge,
};
use std::{collections::BTreeSet, time::Duration};

/// How many bases one step drops, and how many versions it rewrites at a time for each.
const AT_ONCE: usize = 64;
const VERSIONS_AT_ONCE: usize = 4;
/// So that one entry serves many steps.
const STAY_LONGER_BY: Duration = Duration::from_hours(1);

/// Takes one step within a range that is led here. No key that it has passed has a base that was overwritten before the step began.
pub async fn drop_bases(
    cx: &Cx,
    repair: &ValueRepair,
    leader: &Leader,
    span: Span,
    is_covered: bool,
) -> Served<(Step, VersionsLeft)> {
    keep_in_place(cx, &span, longest_purge(!is_covered)).await?;
    let start = span.start.clone();
    let has_kept = cx.with(|replicas, _| {
        replicas.serving(&span.start).is_none_or(|own| own.stamps().has_kept || !own.range().span.covers(&span))
    });
    let (view, limits) =
        cx.env(|env| (env.store.view().clone(), (50 * env.settings.step_keys, 4 * env.settings.message_bytes)));
    let Listed { bases, growth_bytes, left, next } =
        cx.unless_stalled(cx.read_index(&view, move |view| list(view, span, has_kept, is_covered, limits))).await??;
    drop(view);
    check_room(cx, &start, growth_bytes)?;
    let rewritten = join_all(bases.iter().map(|(key, base)| drop_base(cx, repair, leader, key, *base))).await;
    let keys = rewritten.into_iter().sum::<Served<_>>()?;
    Ok((Step { keys, next }, if is_covered { left } else { VersionsLeft::default() }))
}

/// A thousand versions may share one base, and clients' puts must still find room once each is whole. Other leaders do the same meanwhile.
fn check_room(cx: &Cx, key: &Key, growth_bytes: u64) -> Served<()> {
    cx.with(|replicas, env| {
        let needed_bytes = REPLICAS as u64 * growth_bytes + env.settings.storage.capacity_bytes / 10;
        let mut voters = replicas.owner(key).ok_or_else(|| env.elsewhere(key))?.range().voters();
        let lacks_room = |node| env.peers.vitals(node).is_some_and(|vitals| vitals.spare_bytes < needed_bytes);
        if growth_bytes > 0 && voters.any(lacks_room) { Err(Error::NoSpace.into()) } else { Ok(()) }
    })
}

/// Afterwards no base leaves the span, which a batch could otherwise move to a key that the purge has passed.
async fn keep_in_place(cx: &Cx, span: &Span, longest: Duration) -> Served<()> {
    let after = |time: Duration| ClusterTime(cx.env(|env| env.clock.time()).0 + time.as_millis() as u64);
    loop {
        let own = cx.with(|replicas, _| replicas.serving(&span.start).map(|own| (own.range().clone(), own.stamps())));
        let (range, stamps) =
            own.filter(|(range, _)| range.span.covers(span)).ok_or_else(|| cx.elsewhere(&span.start))?;
        let has_batches = stamps.have_begun() || cx.env(|env| env.formats.active()) >= Format::FIFTH;
        if !has_batches || stamps.bases_stay_until > Some(after(longest)) {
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
    /// The most that those keys grow by, once they have dropped all their bases.
    growth_bytes: u64,
    left: VersionsLeft,
    next: Key,
}

fn list(
    view: &View,
    span: Span,
    has_kept: bool,
    is_covered: bool,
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
        let current = if first.is_kept() { view.item(&key)? } else { Some(record) };
        let (versions, mut replaced) = (versions(view, &key, current, has_kept)?, BTreeSet::new());
        // A mirror is not told whose a base was.
        let is_wanted =
            |item: &Item| is_covered || item.has_moved_base() || item.stamped.is_some_and(|it| it.mirrored.is_some());
        let users = Vec::from_iter(with_erased_bases(&versions).map(|(_, item)| item).filter(|item| is_wanted(item)));
        // The first on each base only takes that one's place.
        let added = users.iter().filter(|item| !replaced.insert(item.base_version()));
        let mut growth_bytes = added.map(|item| item.size_bytes()).sum();
        for item in users {
            if listed.bases.len() == AT_ONCE || bytes >= most_bytes {
                return Ok(Listed { next: first, ..listed });
            }
            bytes += item.size_bytes();
            listed.growth_bytes += std::mem::take::<u64>(&mut growth_bytes);
            listed.bases.insert((key.clone(), item.base_version()));
        }
        listed.left.versions += versions.iter().filter(|(key, item)| key.is_kept() && !item.is_marker()).count() as u64;
        listed.left.deleted_keys += u64::from(versions.first().is_some_and(|(newest, _)| newest.is_kept()));
    }
    Ok(Listed { next: span.end, ..listed })
}

fn versions(view: &View, key: &Key, current: Option<Record>, has_kept: bool) -> Result<Vec<(Key, Item)>> {
    let kept = has_kept.then(|| history::within(view, &key.history())).into_iter().flatten();
    current.map(|record| Ok((key.clone(), record.item))).into_iter().chain(kept).collect()
}

/// Those of one key's versions, the newest first, that are stored with the help of a value which is none of them.
fn with_erased_bases(versions: &[(Key, Item)]) -> impl Iterator<Item = &(Key, Item)> {
    // A value is known by its blob and the length of its tail. Each is made from an older one.
    let (mut sound, mut others) = (BTreeSet::new(), Vec::new());
    for version @ (_, item) in versions.iter().rev() {
        let made_from = match &item.tail {
            Some(tail) => (item.blob().version, tail.patches.earlier_size_bytes()),
            None => (item.base_version(), 0),
        };
        match !item.keeps_earlier() || sound.contains(&made_from) {
            true => _ = sound.insert((item.blob().version, item.tail_bytes())),
            false => others.push(version),
        }
    }
    others.into_iter().rev()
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
