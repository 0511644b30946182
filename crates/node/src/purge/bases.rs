//! A delta keeps an overwritten value as its base, and a tail keeps the one that it edits. So a leader stores each such
//! value again, whole, under the same version.

use crate::{cx::Cx, reads, recovery::ValueRepair, replicas::Fate, task::Served, writes::Leader};
use futures_util::future::join_all;
use oncekv_replication::Command;
use oncekv_storage::{Record, Result, View};
use oncekv_types::{ClusterTime, Error, Format, Key, Outcome, Span, Step, Version};

/// How many rewrites one step has under way.
const AT_ONCE: usize = 64;
/// From its last step in one range to its last in a neighbour, which may merge with that.
const LONGEST_PURGE_DAYS: u64 = 6;

/// Takes one step within a range that is led here. No key that it has passed has a base that was overwritten before the step began.
pub async fn drop_bases(cx: &Cx, repair: &ValueRepair, leader: &Leader, span: Span) -> Served<Step> {
    keep_in_place(cx, &span).await?;
    let (view, limits) =
        cx.env(|env| (env.store.view().clone(), (50 * env.settings.step_keys, 4 * env.settings.message_bytes)));
    let (deltas, next) = cx.unless_stalled(cx.read_index(&view, move |view| list(view, span, limits))).await??;
    drop(view);
    let rewritten = join_all(deltas.iter().map(|(key, base)| drop_base(cx, repair, leader, key, *base))).await;
    let keys = rewritten.into_iter().map(|rewritten| rewritten.map(u64::from)).sum::<Served<_>>()?;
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

/// The first deltas with their bases, and where to go on.
fn list(view: &View, span: Span, (most_keys, most_bytes): (usize, u64)) -> Result<(Vec<(Key, Version)>, Key)> {
    let (mut deltas, mut bytes) = (Vec::new(), 0);
    for (number, row) in view.items(&span).enumerate() {
        let (key, Record { item, .. }) = row?;
        if number == most_keys || deltas.len() == AT_ONCE || bytes >= most_bytes {
            return Ok((deltas, key));
        }
        if item.keeps_earlier() {
            bytes += item.size_bytes();
            deltas.push((key, item.base_version()));
        }
    }
    Ok((deltas, span.end))
}

/// Returns whether it took a rewrite. A put that overtakes one may keep the base, but the next put won't.
async fn drop_base(cx: &Cx, repair: &ValueRepair, leader: &Leader, key: &Key, base: Version) -> Served<bool> {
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
