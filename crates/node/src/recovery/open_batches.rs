//! Finds the batches that a forced recovery may leave half applied: the lost range may have had their decision, or their intents.

use crate::{
    cx::Cx,
    reads,
    replicas::{
        intents::{Aim, Intent},
        unapplied_moves,
    },
    task::{Served, survive},
};
use futures_util::future::try_join_all;
use oncekv_types::{Error, Key, NodeId, Span};
use oncekv_wire::{Op, Reply};

/// Keys of those batches, as far as this node and the `others` know them. It fails unless all answer.
pub(super) async fn keys(cx: &Cx, lost: &Span, others: &[NodeId]) -> Served<Vec<Key>> {
    let nodes = others.iter().copied().chain([cx.env(|env| env.id)]);
    let calls = Vec::from_iter(nodes.map(|node| cx.ask(node, Op::OpenBatches(lost.clone()))));
    let replies = survive(try_join_all(calls).await)?.ok_or(Error::Unavailable)?;
    Ok(replies.into_iter().flat_map(|reply| if let Reply::Keys(keys) = reply { keys } else { Vec::new() }).collect())
}

/// Serves [`Op::OpenBatches`].
pub async fn list_open_batches(cx: &Cx, lost: Span) -> Served<Reply> {
    let (mut keys, mut moves) = (Vec::new(), cx.with(|replicas, _| unapplied_moves::names(replicas)));
    for (key, Intent { holder, aim, moves_to, .. }) in reads::locks::within_all(cx, &[Span::all()], |_| true).await? {
        moves.extend(moves_to.map(|to| [key.clone(), to.key]));
        match aim {
            Aim::Committed(spans) => {
                keys.extend(spans.into_iter().filter(|it| it.overlaps(&lost)).flat_map(|it| [it.start, key.clone()]));
            }
            aim if aim.changes() && lost.contains(&holder.home) => keys.extend([key, holder.home]),
            _ => {}
        }
    }
    // These may yet take a value from its old name, when the new one's range no longer takes it.
    keys.extend(moves.into_iter().filter(|[_, to]| lost.contains(to)).flatten());
    Ok(Reply::Keys(keys))
}
