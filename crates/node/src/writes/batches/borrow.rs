//! Moves and copies between two ranges on the same nodes, with no value written again.
//!
//! Each replica of the target's range shares the blobs of the source's key as it applies an entry. That entry doesn't make them
//! durable: after a crash, a node may replay the source's delete first. So the batch goes on only once a majority has a checkpoint.

use super::propose::{Claimed, Proposer};
use crate::{
    cx::Cx,
    reads,
    replicas::{Fate, intents::Taking},
    task::{Fail, Served, survive},
    writes::Leader,
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use oncekv_replication::{Action, BatchPhase, WriteCommand};
use oncekv_types::{Key, Span, Stamp, Stamped, Version};
use oncekv_wire::{Clause, Deed, Op};
use std::time::Duration;

/// The batch then still has time to write its values instead.
const SECURE_WITHIN: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_millis(3);

impl Leader {
    /// Stages the items that the clauses borrow, and has them take those. False if the batch must be tried again.
    pub(super) async fn borrow(
        &self,
        proposer: &Proposer,
        clauses: &mut [Clause],
        claimed: &mut Claimed<'_>,
    ) -> Served<bool> {
        let (mut stages, mut staged) = (Vec::new(), Vec::new());
        for clause in clauses {
            let Deed::Borrow(from, item) = clause.deed.clone() else { continue };
            let (key, version) = self.take_staged(proposer, clause)?;
            claimed.keys.push(key.clone());
            staged.push((key.clone(), version));
            let taking = Taking {
                from,
                version,
                modified_unix_ms: 0,
                stamped: Stamped::default(),
                is_shared: true,
                has_own_base: false,
            };
            let item = taking.item(&item, Stamp(0), None).into();
            stages.push(Clause { deed: Deed::Borrow(taking.from, item), ..Clause::new(key) });
        }
        let Some((first, _)) = staged.first().cloned() else { return Ok(true) };
        let write = WriteCommand::new(first.clone(), Action::Batch(proposer.command(BatchPhase::Borrow, stages)));
        let fate = self.propose_all(proposer, vec![(self.cx.env(|env| env.unique()), write, None)]).await.remove(0);
        if fate == Some(Fate::Conflict) {
            return Ok(false);
        }
        self.check_staged(&first, fate)?;
        let range = self.cx.with(|replicas, _| replicas.serving(&first).map(|own| own.range().clone()));
        let (range, deadline) = (range.ok_or_else(|| self.cx.elsewhere(&first))?, self.cx.now() + SECURE_WITHIN);
        let op = &Op::Secure(staged);
        let ask = |node| async move { (node, self.cx.call(node, op.clone(), deadline).await) };
        let (mut answers, mut secured) = (FuturesUnordered::from_iter(range.voters().map(ask)), Vec::new());
        while !range.has_quorum(|node| secured.contains(&node)) {
            let Some((node, answer)) = answers.next().await else { return Ok(false) };
            secured.extend(survive(answer)?.map(|_| node));
        }
        Ok(true)
    }
}

/// Serves [`Op::Secure`].
pub async fn secure(cx: &Cx, staged: Vec<(Key, Version)>) -> Served<()> {
    let (first, deadline) = (Span::only(&staged.first().ok_or(Fail::Lost)?.0), cx.now() + SECURE_WITHIN);
    let pause = || async {
        cx.sleep_exactly(LOOK_EVERY).await;
        if cx.now() < deadline { Ok(()) } else { Err(Fail::Lost) }
    };
    while survive(reads::confirm(cx, &first).await)?.is_none() {
        pause().await?;
    }
    for (key, version) in &staged {
        let record = cx.env(|env| env.store.view().item(key))?;
        let is_held = |record: &_| cx.env(|env| env.store.has_all_blobs(record));
        record.filter(|record| record.item.version == *version && is_held(record)).ok_or(Fail::Lost)?;
    }
    let checkpoint = cx.env(|env| env.store.request_checkpoint());
    while cx.env(|env| env.store.checkpointed() < checkpoint) {
        pause().await?;
    }
    Ok(())
}
