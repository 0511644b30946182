//! Finds the survivors' traces of writes that a forced recovery can't keep, so that it can name their keys, and of changes of the rules.

use super::ValueRepair;
use crate::{
    cx::Cx,
    env::revived_rules::system_era,
    records::page,
    replicas::remains::Remains,
    routing::Router,
    task::{Fail, Served},
    writes::rules,
};
use bytes::Bytes;
use futures_util::future::try_join_all;
use oncekv_storage::{View, unlisted_keys};
use oncekv_types::{NodeId, Span, Stamp, first_serial_of};
use oncekv_wire::{Op, RawRow, Reply};
use std::time::Duration;

/// The system range may be lost too, or have only just been recovered.
const RULES_WITHIN: Duration = Duration::from_secs(2);

/// Call it before any row is merged, since that may give up the values whose rows were lost here.
pub(super) async fn gather(
    cx: &Cx,
    repair: &ValueRepair,
    span: &Span,
    others: &[NodeId],
    remains: &mut Remains,
) -> Served<()> {
    let own_id = cx.env(|env| env.id);
    let complete_up_to = cx.with(|replicas, _| {
        let owners = replicas.owners_within(span).filter_map(|range| replicas.get(range.id));
        owners.filter(|own| own.is_complete()).map(|own| own.stamps().last).min()
    });
    for &node in others {
        match complete_up_to {
            Some(stamp) => note_later_rows(repair, node, span, stamp, remains).await?,
            None => note_unlisted(repair, node, span, remains).await?,
        }
    }
    remains.moves = super::moved_away::gather(repair, span, [others, &[own_id]].concat()).await?;
    if complete_up_to.is_none() {
        note_unlisted(repair, own_id, span, remains).await?;
    }
    // The range may have lost its note of a change that a recovery of the system range has undone.
    let below = first_serial_of(cx.env(|env| system_era(env)));
    let asked = others.iter().chain([&own_id]).filter(|_| below > 0);
    for reply in try_join_all(Vec::from_iter(asked.map(|&node| cx.ask(node, Op::LastRulesChange(below))))).await? {
        let Reply::Serial(serial) = reply else { return Err(Fail::Lost) };
        remains.note_rules(serial);
    }
    Ok(())
}

/// Serves [`Op::LastRulesChange`]. A copy that equals the system range's present table shows nothing to be undone.
pub async fn last_rules_change(cx: &Cx, router: &Router, below: u64) -> Served<Reply> {
    let present = rules::read_table(cx, router, RULES_WITHIN).await?;
    Ok(Reply::Serial(cx.with(|replicas, env| {
        let noted = replicas.iter().map(|own| own.stamps().rules);
        let seen = env.rules.last_changes().filter(|(_, table)| Some(table) != present.as_ref()).map(|it| it.0);
        noted.chain(seen).filter(|&serial| serial < below).max().unwrap_or(0)
    })))
}

/// A copy that was cut short has rows from beyond its own log.
async fn note_later_rows(
    repair: &ValueRepair,
    node: NodeId,
    span: &Span,
    after: Stamp,
    remains: &mut Remains,
) -> Served<()> {
    let mut from = Some(span.start.clone());
    while let Some(start) = from {
        let page = repair.ask(node, Op::ListRemains(span.from(&start)), 0).await?;
        let Reply::Items { items, next, unreadable, .. } = page else { return Err(Fail::Lost) };
        let all = items.into_iter().chain(unreadable.into_iter().flatten().map(|(key, item, _)| (key, item)));
        for (key, item) in all.filter(|(_, item)| item.stamp() > after) {
            let latest = remains.later.entry(key).or_default();
            *latest = item.stamp().max(*latest);
        }
        from = next;
    }
    Ok(())
}

async fn note_unlisted(repair: &ValueRepair, node: NodeId, span: &Span, remains: &mut Remains) -> Served<()> {
    let mut from = Some(Bytes::new());
    while let Some(start) = from {
        let page = repair.ask(node, Op::ListUnlisted { span: span.clone(), from: start }, 0).await?;
        let Reply::Rows { rows, next } = page else { return Err(Fail::Lost) };
        for (_, key) in rows {
            remains.unlisted.insert((node, key.read().map_err(|_| Fail::Lost)?));
        }
        from = next;
    }
    Ok(())
}

/// Serves [`Op::ListUnlisted`].
pub async fn list_unlisted(cx: &Cx, span: Span, from: Bytes) -> Served<Reply> {
    while cx.env(|env| env.store.is_mending()) {
        cx.tick().await;
    }
    let (view, limit) = cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
    let (rows, next) = cx.read_index(&view, move |view: &View| page(unlisted_keys(view, &from), limit)).await?;
    let within = rows.into_iter().filter(|(_, key)| span.contains(key));
    Ok(Reply::Rows { rows: within.map(|(name, key)| (name, RawRow::of(&key))).collect(), next })
}
