//! A leader has tombstones erased: once they are older than `changes.keep`, when an index needs their room, and for a purge.
//!
//! A point has one range's stamp for keys that may come to share another's horizon: by a merge, or because it is too long to name each
//! range. So every range is asked to pass a tombstone's stamp, `changes.keep` before that expires.

use super::erasure::{ENTRY_BYTES, await_room, commit, led_spans};
use crate::{
    cx::Cx,
    replicas::tombstones,
    task::{Served, survive},
};
use oncekv_replication::Command;
use oncekv_storage::{Result, View};
use oncekv_types::{ClusterTime, FolderDigest, Key, SETTLES_WITHIN_S, Space, Span, Stamp, Tombstone};
use oncekv_wire::Op;
use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// So a tombstone is read about this often, and outlives `changes.keep` by up to this part of it.
const WALKS_IN_A_LIFE: u32 = 16;
/// A node that restarts more often than it walks must still get to that.
const FIRST_WALK_WITHIN: Duration = Duration::from_secs(600);

pub async fn expire_tombstones_forever(cx: Cx) -> Served<()> {
    let keep = cx.env(|env| env.settings.keep_changes);
    // However many nodes ask, an idle range logs only one entry in `rest`. All have passed a delete by the first walk after that.
    let rest = keep / WALKS_IN_A_LIFE / 2;
    let lag = rest + keep / WALKS_IN_A_LIFE;
    let mut walk_at = cx.now() + FIRST_WALK_WITHIN.min(keep / WALKS_IN_A_LIFE);
    loop {
        cx.sleep(LOOK_EVERY).await;
        for span in led_spans(&cx, |own, env| env.has_full_index_in(own.range())) {
            survive(erase_all(&cx, span, |_| true).await)?;
        }
        if let Some(past_unix_ms) = cx.env(|env| env.calendar.past_unix_ms()).filter(|_| cx.now() >= walk_at) {
            walk_at = cx.now() + keep / WALKS_IN_A_LIFE;
            let time = cx.env(|env| env.clock.time());
            let old_unix_s = (past_unix_ms / 1000).saturating_sub(keep.as_secs().saturating_sub(SETTLES_WITHIN_S));
            let ago = |age: Duration| Stamp::at(ClusterTime(time.0.saturating_sub(age.as_millis() as u64)));
            let (before, newest) = (ago(keep + lag), Arc::new(AtomicU64::new(0)));
            // The cluster's time follows the fastest clock, so most clocks must agree. And one whose dates have yet to pass
            // would cast doubt on those of all the range's new keys.
            let seen = newest.clone();
            let has_expired = move |it: &Tombstone| {
                seen.fetch_max(it.stamp.0, Relaxed);
                it.stamp < before && it.past.read_unix_s <= old_unix_s
            };
            for span in led_spans(&cx, |_, _| true) {
                survive(erase_all(&cx, span, has_expired.clone()).await)?;
            }
            raise_all_stamps(&cx, Stamp(newest.load(Relaxed)).min(ago(rest)));
        }
    }
}

/// It awaits no answer, since the next walk asks again.
fn raise_all_stamps(cx: &Cx, least: Stamp) {
    let span = Span::prefix(Key::new(Space::User, ""));
    cx.env(|env| {
        let leaders = env.routes.overlapping(&span).filter_map(|route| route.leader).filter(|_| least > Stamp(0));
        for node in BTreeSet::from_iter(leaders) {
            env.call(node, Op::RaiseStamps { span: span.clone(), least });
        }
    });
}

async fn erase_all(
    cx: &Cx,
    mut span: Span,
    is_due: impl Fn(&Tombstone) -> bool + Clone + Send + 'static,
) -> Served<()> {
    while !span.is_empty() {
        span.start = erase_some(cx, span.clone(), is_due.clone()).await?;
    }
    Ok(())
}

/// Takes one step within a range that is led here, and returns where the next begins.
pub async fn erase_some(cx: &Cx, span: Span, is_due: impl Fn(&Tombstone) -> bool + Send + 'static) -> Served<Key> {
    erase_some_where(cx, span, move |_, _, tombstone| Ok(is_due(tombstone))).await
}

/// The same, for a test that looks at other rows.
pub async fn erase_some_where(
    cx: &Cx,
    span: Span,
    is_due: impl Fn(&View, &Key, &Tombstone) -> Result<bool> + Send + 'static,
) -> Served<Key> {
    let (start, (view, step_keys)) =
        (span.start.clone(), cx.env(|env| (env.store.view().clone(), env.settings.step_keys)));
    let around = FolderDigest::around(&span);
    let (due, next) = cx.read_index(&view, move |view| list(view, span, step_keys, is_due)).await?;
    // What follows may wait for a merge, whose replaced tables this would keep.
    drop(view);
    // The purge of `ada/` takes the key `ada` by itself.
    let folder = match due.iter().all(|(key, _)| *key == start || *key == start.history_tombstone()) {
        true => FolderDigest::of_key(&start),
        false => around,
    };
    erase_listed(cx, &start, due, folder).await.map(|()| next)
}

/// They all lie in that folder, and in the range that has `start`.
pub async fn erase_listed(cx: &Cx, start: &Key, due: Vec<(Key, Stamp)>, folder: FolderDigest) -> Served<()> {
    let Some(up_to) = due.iter().map(|(_, stamp)| *stamp).max() else { return Ok(()) };
    await_room(cx, start, due.len()).await?;
    let folder = (folder != FolderDigest::default()).then_some(folder);
    let command = Command::EraseTombstones { keys: due.into_iter().map(|(key, _)| key).collect(), up_to, folder };
    commit(cx, start, command).await
}

/// The first that are due, and where to go on.
fn list(
    view: &View,
    span: Span,
    step_keys: usize,
    is_due: impl Fn(&View, &Key, &Tombstone) -> Result<bool>,
) -> Result<(Vec<(Key, Stamp)>, Key)> {
    let (mut due, mut bytes) = (Vec::new(), 0);
    for (number, row) in tombstones::within(view, &span).enumerate() {
        let (key, tombstone) = row?;
        if due.len() >= step_keys || bytes >= ENTRY_BYTES || number >= 16 * step_keys {
            return Ok((due, key));
        }
        if is_due(view, &key, &tombstone)? {
            bytes += key.raw().len();
            due.push((key, tombstone.stamp));
        }
    }
    Ok((due, span.end))
}
