//! Asks and tells how a batch stands in its home's log.

use crate::{
    cx::Cx,
    reads,
    replicas::{Fate, Replicas, intents},
    routing::Router,
    task::{Served, Shared},
};
use futures_util::future::try_join_all;
use oncekv_replication::Command;
use oncekv_types::{BatchId, Span};
use oncekv_wire::{Holder, Ruling};
use std::collections::BTreeSet;

/// The tries whose commit this node may yet propose.
#[derive(Default)]
pub struct Running(Shared<BTreeSet<BatchId>>);

impl Running {
    pub(super) fn begin(&self, batch: BatchId) {
        self.0.with(|running| running.insert(batch));
    }

    pub(super) fn end(&self, batch: BatchId) {
        self.0.with(|running| running.remove(&batch));
    }

    /// Serves [`Op::Ruling`].
    pub async fn rule(&self, cx: &Cx, holder: Holder, is_final: bool) -> Served<Ruling> {
        let home = &holder.home;
        let look =
            || cx.env(|env| intents::decision(env.store.view(), &holder)).map(|it| it.map(|_| Ruling::Committed));
        reads::confirm(cx, &Span { start: home.clone(), end: home.successor() }).await?;
        let is_open = !is_final || self.0.with(|running| running.contains(&holder.batch));
        if let Some(ruling) = look()?.or(is_open.then_some(Ruling::Open)) {
            return Ok(ruling);
        }
        // The try began before this call. If it was this leader's, its commit is ahead of the barrier. If it was of an earlier
        // term or generation, its commit can't follow the barrier.
        let owner = |replicas: &Replicas| replicas.serving(home).map(|own| (own.range().id, own.range().generation));
        let proposed = cx.with(|replicas, env| {
            let before = owner(replicas)?;
            Some((before, replicas.propose(env, before.0, Command::Barrier)?.1))
        });
        let (before, fate) = proposed.ok_or_else(|| cx.elsewhere(home))?;
        if fate.await != Ok(Fate::Applied) || cx.with(|replicas, _| owner(replicas)) != Some(before) {
            return Err(cx.elsewhere(home));
        }
        Ok(look()?.unwrap_or(Ruling::Aborted))
    }
}

/// Those of the batches that had committed at one moment during the call, provided that none of their intents is resolved meanwhile.
///
/// One batch may commit just after it was asked about, and another that builds on it just before it is. So it asks until a round
/// finds nothing new. That round's start is the moment.
pub async fn committed_at_once(cx: &Cx, router: &Router, mut open: BTreeSet<Holder>) -> Served<Vec<BatchId>> {
    let mut committed = Vec::new();
    loop {
        let rulings =
            try_join_all(Vec::from_iter(open.iter().map(|holder| reads::locks::ask_home(cx, router, holder, false))))
                .await?;
        if !rulings.contains(&Ruling::Committed) {
            return Ok(committed);
        }
        let mut rulings = rulings.into_iter();
        committed.extend(open.extract_if(.., |_| rulings.next() == Some(Ruling::Committed)).map(|it| it.batch));
    }
}
