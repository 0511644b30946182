//! A receipt must outlive its key, or a repeated write would take effect twice. So a leader has those that name deleted
//! keys made [anonymous](receipts).

use crate::{
    cx::Cx,
    replicas::{Fate, receipts},
    task::Served,
};
use oncekv_replication::{Command, ReceiptName};
use oncekv_storage::{Result, View};
use oncekv_types::{Error, Key, Span};
use std::time::Duration;

/// For the names in one entry.
const ENTRY_BYTES: usize = 64 << 10;
const ROOM_WITHIN: Duration = Duration::from_secs(3);

/// Takes one step within a range that is led here, and returns where the next begins.
pub async fn drop_names(cx: &Cx, span: Span) -> Served<Key> {
    let (start, (view, most_receipts)) =
        (span.start.clone(), cx.env(|env| (env.store.view().clone(), 50 * env.settings.step_keys)));
    let limits = (most_receipts, ENTRY_BYTES.min(cx.env(|env| env.least_step_bytes()) as usize));
    let (names, next) = cx.read_index(&view, move |view| list(view, span, limits)).await?;
    drop(view);
    if names.is_empty() {
        return Ok(next);
    }
    await_room(cx, &start, 2 * names.len()).await?;
    let command = Command::Anonymize(names);
    let proposed = cx.with(|replicas, env| replicas.propose(env, replicas.owner(&start)?.range().id, command));
    if let Some((_, fate)) = proposed
        && let Ok(Fate::Applied) = fate.await
    {
        return Ok(next);
    }
    Err(cx.elsewhere(&start))
}

/// An anonymous receipt shares no prefix with its neighbours, so it may take more room than the named one, until it
/// expires. No merge gives that back, so no member's index may be short.
async fn await_room(cx: &Cx, start: &Key, rows: usize) -> Served<()> {
    let deadline = cx.now() + ROOM_WITHIN;
    while cx.now() < deadline {
        let has_room = cx.with(|replicas, env| {
            let range = replicas.owner(start).ok_or_else(|| env.elsewhere(start))?.range();
            Served::Ok(env.short_index_in(range).is_none() && env.allows_step(range, rows))
        })?;
        if has_room {
            return Ok(());
        }
        cx.tick().await;
    }
    Err(Error::NoSpace.into())
}

/// The first receipts that may name a deleted key, and where to go on.
fn list(view: &View, span: Span, (most_receipts, most_bytes): (usize, usize)) -> Result<(Vec<ReceiptName>, Key)> {
    let (mut names, mut bytes, mut last) = (Vec::new(), 0, None::<(Key, bool)>);
    for (number, row) in receipts::within(view, &span, &[]).enumerate() {
        let (receipt_key, receipt) = row?;
        let Some(name) = receipts::name(&receipt_key) else { continue };
        let known = last.as_ref().filter(|(key, _)| *key == name.key).map(|&(_, is_deleted)| is_deleted);
        // A step that drops no name must at least get past its first key.
        if bytes >= most_bytes || (number >= most_receipts && known.is_none() && name.key > span.start) {
            return Ok((names, name.key));
        }
        let is_deleted = known.map_or_else(|| view.item(&name.key).map(|item| item.is_none()), Ok)?;
        last = Some((name.key.clone(), is_deleted));
        if is_deleted || receipt.step.is_some() {
            bytes += receipt_key.len();
            names.push(name);
        }
    }
    Ok((names, span.end))
}
