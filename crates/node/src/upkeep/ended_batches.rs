//! Drops the note of an [ended batch](ended_batches) once every member of the other range has its part.

use super::{laggards::Survey, leftovers};
use crate::{
    cx::Cx,
    records::page,
    replicas::ended_batches::{self, EndedBatch},
    routing::Router,
    task::Served,
};
use bytes::Bytes;
use oncekv_storage::View;
use oncekv_types::{NodeId, Span};
use std::sync::Arc;

pub async fn sweep_forever(cx: Cx, router: Arc<Router>) -> Served<()> {
    let has_any =
        cx.env(|env| ended_batches::within(env.store.view(), &Span::all(), &[]).next().transpose())?.is_some();
    let step = || sweep(&cx, &router, |_| true);
    leftovers::clear_forever(&cx, has_any, |replicas| &mut replicas.may_have_ended_batches, step).await
}

/// A note stays for a member that lacks the batch and `counts`, unless the index needs its room. Returns whether none has stayed.
pub async fn sweep(cx: &Cx, router: &Router, counts: impl Fn(NodeId) -> bool) -> Served<bool> {
    let (mut from, mut are_all_gone) = (Some(Bytes::new()), true);
    while let Some(start) = from {
        let (view, limit) = cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
        let list = move |view: &View| page(ended_batches::within(view, &Span::all(), &start), limit);
        let notes;
        (notes, from) = cx.read_index(&view, list).await?;
        drop(view);
        let is_short = cx.env(|env| env.store.index_is_short());
        let others = notes.iter().filter(|_| !is_short).map(|(_, note)| note.other.clone());
        let survey = Survey::of(cx, router, others.collect()).await?;
        let mut changes = Vec::new();
        for (_, note) in notes {
            let laggards = survey.at(&note.other);
            let stays = !is_short && laggards.is_none_or(|it| it.nodes.iter().copied().any(&counts));
            let new = stays.then(|| EndedBatch { had_by: note.had_by.or(laggards.map(|it| it.stamp)), ..note.clone() });
            are_all_gone &= !stays;
            changes.extend((new.as_ref() != Some(&note)).then_some((note, new)));
        }
        while !changes.is_empty() && !cx.env(|env| env.store.allows_step(changes.len())) {
            cx.tick().await;
        }
        cx.with(|replicas, env| {
            changes.iter().try_for_each(|(old, new)| replicas.replace_ended_batch(env, old, new.as_ref()))
        })?;
    }
    Ok(are_all_gone)
}
