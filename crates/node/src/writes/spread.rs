//! Decides whether a delta or a tail may be built on a blob, its *base*, which may have been damaged since it was written.
//!
//! Invariant: a save is built on a base only if all members hold that, or a majority has just read it and found it intact. So
//! like a whole value, it outlives earlier damage to one disk together with one node's absence. See `journal/damaged-bases.md`.
//!
//! A base that has been built on has spread to all members, unless it was checked instead. Whoever has checked one remembers
//! that, and no other member can lead before it has the base too. A leader that may have missed checks makes them for every base.

use crate::{
    cx::Cx,
    env::Env,
    memory::{Line, Memory, Need},
    recovery::ValueRepair,
    replicas::{Replica, Replicas},
    task::{Fail, Served, Shared},
};
use futures_util::future::join_all;
use lru::LruCache;
use oncekv_replication::Surroundings;
use oncekv_types::{Format, Key, LogIndex, NodeId, RangeId, Version};
use oncekv_wire::Op;
use std::{cmp::Reverse, sync::Arc, time::Duration};

/// A save waits this long for a base that was just written to reach the last member.
const SPREAD_PATIENCE: Duration = Duration::from_millis(30);
/// A whole value costs a node that is only busy more than the wait does.
const CHECK_PATIENCE: Duration = Duration::from_secs(2);

pub struct Spread {
    cx: Cx,
    repair: Arc<ValueRepair>,
    memory: Arc<Memory>,
    /// The bases that it has checked. A member has one if its log of that range reaches that far.
    checked: Shared<LruCache<Version, (RangeId, LogIndex)>>,
}

impl Spread {
    pub fn new(cx: Cx, repair: Arc<ValueRepair>, memory: Arc<Memory>) -> Self {
        let checked = Shared::new(LruCache::sparse(cx.env(|env| env.settings.remembered_checks)));
        Self { cx, repair, memory, checked }
    }

    /// For a follower's guess.
    pub fn may_allow(&self, range: RangeId) -> bool {
        self.cx.with(|replicas, env| {
            let are_all_able = |own: &Replica| own.range().voters().all(|node| env.peers.is_able(node));
            can_check(env) || replicas.get(range).is_some_and(are_all_able)
        })
    }

    /// For the leader, which has applied these blobs of the key. Each comes with whether something is built on it already.
    pub async fn allows(&self, range: RangeId, key: &Key, bases: &[(Version, bool)]) -> bool {
        let unspread = self.cx.with(|replicas, _| {
            let own = replicas.get(range)?;
            let (applied, unknown_until) = (own.group().applied().index, own.unknown_checks_until());
            self.checked.with(|checked| {
                let in_doubt = |&(base, is_built_on): &(Version, bool)| match checked.peek(&base) {
                    Some(&(of, by)) => Some((base, if of == range { by } else { applied })),
                    None if is_built_on => unknown_until.map(|by| (base, by)),
                    None => Some((base, applied)),
                };
                Some(Vec::from_iter(bases.iter().filter_map(in_doubt)))
            })
        });
        let Some(unspread) = unspread else { return false };
        unspread.is_empty() || Box::pin(self.await_or_check(range, key, unspread)).await
    }

    /// Each base comes with an index by which it was applied.
    async fn await_or_check(&self, range: RangeId, key: &Key, mut unspread: Vec<(Version, LogIndex)>) -> bool {
        let deadline = self.cx.now() + SPREAD_PATIENCE;
        loop {
            let are_all_near = self.cx.with(|replicas, env| {
                let own = replicas.get(range).filter(|own| own.group().is_leader())?;
                for (base, _) in unspread.extract_if(.., |&mut (base, by)| own.has_spread(base, by, &env.peers)) {
                    self.checked.with(|checked| checked.pop(&base));
                }
                Some(own.range().voters().all(|node| own.group().is_near(node, &env.peers)))
            });
            match are_all_near {
                None => return false,
                Some(_) if unspread.is_empty() => return true,
                Some(true) if self.cx.now() < deadline => self.cx.sleep_exactly(SPREAD_PATIENCE / 10).await,
                Some(_) => break,
            }
        }
        let Some(majority) = self.cx.with(|replicas, env| checkers(replicas, env, range)) else { return false };
        let (bases, deadline) =
            (Vec::from_iter(unspread.iter().map(|(base, _)| *base)), self.cx.now() + CHECK_PATIENCE);
        let ask = |node| self.cx.call_hastily(node, Op::CheckBases(key.clone(), bases.clone()), deadline);
        join_all(majority.into_iter().map(ask)).await.iter().all(Result::is_ok)
    }

    /// Serves [`Op::CheckBases`]. A damaged one is marked for repair.
    pub async fn check(&self, key: &Key, bases: &[Version]) -> Served<()> {
        self.cx.warm([key]).await?;
        let locate = || {
            self.cx.with(|replicas, env| {
                let locate = |&base| self.repair.locate(replicas, &env.store, key, base)?.ok_or(Fail::Lost);
                bases.iter().map(locate).collect::<Served<Vec<_>>>()
            })
        };
        let bytes = locate()?.iter().map(|blob| u64::from(blob.fingerprint.size_bytes)).sum();
        let need = Need { line: Line::Checks, caller: self.cx.env(|env| env.id), bytes };
        let (_reservation, blobs) = (self.memory.take(need, false).await?, locate()?);
        let reading = self.cx.env(|env| env.store.read_uncached(blobs));
        if self.cx.values(reading).await?.iter().any(Option::is_none) {
            return Err(Fail::Lost);
        }
        let end = self.cx.with(|replicas, _| replicas.owner(key).map(|own| (own.range().id, own.group().last().index)));
        let (range, last) = end.ok_or(Fail::Lost)?;
        self.checked.with(|checked| {
            for &base in bases {
                if checked.get(&base).is_none_or(|&(of, _)| of != range)
                    && let Some((_, (of, by))) = checked.push(base, (range, last))
                {
                    self.cx.with(|replicas, _| replicas.note_forgotten_check(of, by));
                }
            }
        });
        Ok(())
    }
}

fn can_check(env: &Env) -> bool {
    env.formats.active() >= Format::EIGHTH
}

/// This node, and as many of the voters that are furthest on as make a majority with it.
fn checkers(replicas: &Replicas, env: &Env, range: RangeId) -> Option<Vec<NodeId>> {
    let own = replicas.get(range).filter(|_| can_check(env))?;
    let mut voters = Vec::from_iter(own.range().voters().filter(|&node| env.peers.is_able(node)));
    voters.sort_by_key(|&node| (node != env.id, env.peers.is_overdue(node), Reverse(own.group().matched(node))));
    let count = (1..=voters.len()).find(|&count| own.range().has_quorum(|node| voters[..count].contains(&node)))?;
    voters.truncate(count);
    Some(voters)
}
