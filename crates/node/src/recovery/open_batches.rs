//! Finds the batches that a forced recovery may leave half applied: the lost range may have had their decision, or their intents, or
//! the kept copy may lack one that has ended.

use crate::{
    cx::Cx,
    reads,
    records::page,
    replicas::{
        ended_batches::{self, EndedBatch},
        intents::{Aim, Intent},
    },
    task::{Served, survive},
};
use bytes::Bytes;
use futures_util::future::try_join_all;
use oncekv_storage::View;
use oncekv_types::{Error, Format, Key, NodeId, Span};
use oncekv_wire::{Op, RawRow, Reply};

/// Keys of those batches, as far as this node and the `others` know them. It fails unless all answer.
pub(super) async fn keys(cx: &Cx, lost: &Span, others: &[NodeId]) -> Served<Vec<Key>> {
    let nodes = others.iter().copied().chain([cx.env(|env| env.id)]);
    let calls = Vec::from_iter(nodes.map(|node| cx.ask(node, Op::OpenBatches(lost.clone()))));
    let replies = survive(try_join_all(calls).await)?.ok_or(Error::Unavailable)?;
    Ok(replies.into_iter().flat_map(|reply| if let Reply::Keys(keys) = reply { keys } else { Vec::new() }).collect())
}

/// The survivors' notes of batches that have ended, and had a part in the lost range. It fails unless all answer.
pub(super) async fn ended(cx: &Cx, lost: &Span, others: &[NodeId]) -> Served<Vec<EndedBatch>> {
    let (own, can_ask) = cx.env(|env| (env.id, env.formats.active() >= Format::EIGHTH));
    let mut notes = Vec::new();
    for node in others.iter().copied().chain([own]).filter(|_| can_ask) {
        let mut from = Some(Bytes::new());
        while let Some(start) = from {
            let reply = survive(cx.ask(node, Op::ListEndedBatches { span: lost.clone(), from: start }).await)?;
            let Some(Reply::Rows { rows, next }) = reply else { return Err(Error::Unavailable.into()) };
            for (_, row) in rows {
                notes.push(row.read().map_err(|_| Error::Unavailable)?);
            }
            from = next;
        }
    }
    Ok(notes)
}

/// Serves [`Op::ListEndedBatches`].
pub async fn list_ended_batches(cx: &Cx, span: Span, from: Bytes) -> Served<Reply> {
    let (view, limit) = cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
    let (notes, next) =
        cx.read_index(&view, move |view: &View| page(ended_batches::within(view, &span, &from), limit)).await?;
    Ok(Reply::Rows { rows: notes.into_iter().map(|(name, note)| (name, RawRow::of(&note))).collect(), next })
}

/// Serves [`Op::OpenBatches`].
pub async fn list_open_batches(cx: &Cx, lost: Span) -> Served<Reply> {
    let mut keys = Vec::new();
    for (key, Intent { holder, aim, moves_to, .. }) in reads::locks::within_all(cx, &[Span::all()], |_| true).await? {
        keys.extend(moves_to.filter(|to| lost.contains(&to.key)).into_iter().flat_map(|to| [key.clone(), to.key]));
        match aim {
            Aim::Committed(spans) => {
                keys.extend(spans.into_iter().filter(|it| it.overlaps(&lost)).flat_map(|it| [it.start, key.clone()]));
            }
            aim if aim.changes() && lost.contains(&holder.home) => keys.extend([key, holder.home]),
            _ => {}
        }
    }
    Ok(Reply::Keys(keys))
}
