//! Rids this node's files of what the cluster had deleted or overwritten when the node was asked.
//!
//! The store can erase only what it knows to be dead. So first each replica here applies an entry that was proposed since,
//! and the keys and spares that no replica owns are dropped.

use crate::{
    checks::Checks,
    cx::Cx,
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Served, Shared, survive},
    upkeep::{ended_batches, has_orphans, retained},
};
use oncekv_service::{Request, Response};
use oncekv_storage::{Erasing, disk::Scope};
use oncekv_types::{Key, PurgeProgress, Space, Span};
use oncekv_wire::Op;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// Purges whose results are kept for whoever asked.
const KEPT: usize = 16;
/// For each range to catch up, and each stretch of orphans to go.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL_FOR: Duration = Duration::from_secs(1);

pub struct Purges {
    cx: Cx,
    router: Arc<Router>,
    checks: Arc<Checks>,
    /// The latest first. Only that one may be under way.
    runs: Shared<VecDeque<(u64, PurgeProgress)>>,
}

/// With the pieces and uploads, whose keys have no prefix, and with each bound that is a part of the prefix.
fn scope_of(prefix: Key) -> Scope {
    let bounds = (1..prefix.raw().len()).map(|len| Key::from_raw(&prefix.raw()[..len]).with_history());
    let spans = [Key::new(Space::Internal, ""), prefix.clone()].map(Span::prefix).into_iter().chain(bounds);
    Scope::of(spans.collect())
}

impl Purges {
    pub fn new(cx: Cx, router: Arc<Router>, checks: Arc<Checks>) -> Self {
        Self { cx, router, checks, runs: Shared::default() }
    }

    /// Begins the purge if it is new and no other is under way, and waits a little for it to end.
    pub async fn poll(self: &Arc<Self>, id: u64, prefix: Option<Key>) -> PurgeProgress {
        let deadline = self.cx.now() + POLL_FOR;
        loop {
            let progress = self.find_or_begin(id, prefix.clone());
            if !matches!(progress, PurgeProgress::UnderWay(_)) || self.cx.now() >= deadline {
                return progress;
            }
            self.cx.tick().await;
        }
    }

    fn find_or_begin(self: &Arc<Self>, id: u64, prefix: Option<Key>) -> PurgeProgress {
        self.runs.with(|runs| {
            if let Some((_, progress)) = runs.iter().find(|(other, _)| *other == id) {
                return progress.clone();
            }
            if let Some((_, PurgeProgress::UnderWay(_))) = runs.front() {
                return PurgeProgress::UnderWay("waiting for an earlier purge".into());
            }
            runs.truncate(KEPT - 1);
            runs.push_front((id, PurgeProgress::UnderWay("bringing its replicas up to date".into())));
            let this = self.clone();
            self.cx.spawn(async move {
                tracing::info!("a purge has begun");
                let result = this.purge(prefix.map_or_else(Scope::all, scope_of)).await?;
                tracing::info!(?result, "a purge has ended");
                this.show(result);
                Ok(())
            });
            runs[0].1.clone()
        })
    }

    fn show(&self, progress: PurgeProgress) {
        self.runs.with(|runs| runs[0].1 = progress);
    }

    /// It fails only if the disk does.
    async fn purge(&self, scope: Scope) -> Served<PurgeProgress> {
        // Among them are the deleted keys, and the purge's own prefix. A split that is proposed already is applied next.
        self.cx.with(|replicas, _| replicas.forget_busy_keys());
        if !(self.catch_up().await? && self.apply_stored_entries().await) {
            let reason = "its replicas are behind, or still being moved; try again once `oncekv status` is healthy";
            return Ok(PurgeProgress::Failed(reason.into()));
        }
        if survive(retained::release_all_but_strays(&self.cx, &self.router).await)? != Some(true) {
            let reason = "it may keep moved values that a recovery has left with no name; preview `oncekv recover`";
            return Ok(PurgeProgress::Failed(reason.into()));
        }
        // One that is up has to catch up for this purge.
        let is_down = |node| self.cx.env(|env| env.peers.is_pinged_in_vain(node));
        let has_no_notes = survive(ended_batches::sweep(&self.cx, &self.router, is_down).await)? == Some(true);
        self.cx.env(|env| {
            env.renew_lasting_routes();
            env.store.start_erasing(scope);
        });
        loop {
            match self.cx.env(|env| env.store.erasing()) {
                Erasing::UnderWay(doing) => self.show(PurgeProgress::UnderWay(doing.into())),
                Erasing::Finished if has_no_notes => return Ok(PurgeProgress::Finished),
                Erasing::Finished => {
                    let reason = "it keeps the names of keys in batches that a node has missed, until that one is back";
                    return Ok(PurgeProgress::Failed(reason.into()));
                }
                Erasing::Failed(reason) => return Ok(PurgeProgress::Failed(reason)),
            }
            self.cx.tick().await;
        }
    }

    /// Goes through all keys. Returns whether it got to their end.
    async fn catch_up(&self) -> Served<bool> {
        let (mut from, mut progress_at) = (Key::default(), self.cx.now());
        while from < Key::END {
            match survive(self.catch_up_at(&from).await)?.flatten() {
                Some(next) => (from, progress_at) = (next, self.cx.now()),
                None if self.cx.now() - progress_at > PATIENCE => return Ok(false),
                None => self.cx.tick().await,
            }
        }
        Ok(true)
    }

    /// Returns the end of a span from this key on, in which the index has no key but as it is now or later.
    async fn catch_up_at(&self, key: &Key) -> Served<Option<Key>> {
        let (takes_entries, gap_end) = self.cx.with(|replicas, _| {
            (replicas.owner(key).map(|own| own.standing().takes_entries()), replicas.next_owned(key))
        });
        match takes_entries {
            None => {
                let gap = Span { start: key.clone(), end: gap_end };
                Ok((!self.cx.env(|env| has_orphans(&env.store, &gap))?).then_some(gap.end))
            }
            Some(false) => Ok(None),
            // A check is an entry whose arrival each replica can see. That of a single key reads next to nothing.
            Some(true) => {
                let op = Op::Client(Request::StartCheck(Span { start: key.clone(), end: key.successor() }));
                let (_, reply) = self.router.call(key, Who::Leader, self.cx.now() + FIND_WITHIN, op).await?;
                let Response::CheckStarted { check, range } = response(reply)? else { return Ok(None) };
                self.checks.poll(check).await.map(|_| Some(range.span.end))
            }
        }
    }

    /// The blob of an unapplied entry, or of a spare, may share a block with a dead one. Returns whether all are gone.
    async fn apply_stored_entries(&self) -> bool {
        let mut stored: Vec<_> = self.cx.env(|env| {
            let logs = env.store.groups().iter();
            logs.filter_map(|(&range, log)| Some((range, log.entries.iter().rfind(|it| it.value.is_some())?.position)))
                .collect()
        });
        let deadline = self.cx.now() + PATIENCE;
        while self.cx.now() < deadline {
            let has_spares = self.cx.env(|env| {
                stored.retain(|(range, last)| {
                    let mut entries = env.store.groups().get(range).into_iter().flat_map(|log| &log.entries);
                    entries.any(|it| {
                        it.position.index <= last.index && it.position.term <= last.term && it.value.is_some()
                    })
                });
                !env.store.spares().is_empty()
            });
            if stored.is_empty() && !has_spares {
                return true;
            }
            self.cx.tick().await;
        }
        false
    }
}
