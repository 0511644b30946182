//! For a stand-in that is being forced. Where no survivor has a key's value, one may still have an earlier value of that key.

use super::ValueRepair;
use crate::{
    cx::Cx,
    replicas::remains::Remains,
    task::{Served, survive},
};
use oncekv_types::{Error, NodeId, Span};
use oncekv_wire::{Op, Reply};

/// Notes the latest intact row that the others have of each key that lacks a blob here.
pub(super) async fn gather(
    cx: &Cx,
    repair: &ValueRepair,
    span: &Span,
    others: &[NodeId],
    remains: &mut Remains,
) -> Served<()> {
    if !cx.with(|replicas, env| replicas.owners_within(span).any(|range| range.is_stand_in(env.id))) {
        return Ok(());
    }
    for &node in others {
        let mut from = Some(span.start.clone());
        while let Some(start) = from {
            let reply = survive(repair.ask(node, Op::ListRemains(span.from(&start)), 0).await)?;
            let Some(Reply::Items { items, next, .. }) = reply else { return Err(Error::Unavailable.into()) };
            cx.warm(items.iter().map(|(key, _)| key)).await?;
            for (key, item) in items {
                let is_needed = cx.env(|env| env.store.view().item(&key))?.is_some_and(|own| own.needs_repair());
                if is_needed && remains.older.get(&key).is_none_or(|other| other.stamp() < item.stamp()) {
                    remains.older.insert(key, item);
                }
            }
            from = next;
        }
    }
    Ok(())
}
