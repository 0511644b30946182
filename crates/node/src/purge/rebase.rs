//! Stores anew those of a key's versions that need one base, which is to go.
//!
//! The newest is stored whole, and older ones as deltas on it, until they have drifted too far from it. So the history takes
//! about what it did, and as its oldest versions expire, no later purge has to rewrite the rest.

use super::bases::{versions, with_erased_bases};
use crate::{cx::Cx, reads, recovery::ValueRepair, task::Served, writes::Leader};
use futures_util::future::join_all;
use oncekv_codec::{Ancestry, Difference, Encoded};
use oncekv_replication::Surroundings;
use oncekv_storage::View;
use oncekv_types::{Error, Form, Item, Key, Outcome, REPLICAS, Value, Version};
use std::time::Duration;

/// So many deltas share a round of syncs.
const DELTAS_AT_ONCE: usize = 32;
/// A step must be answered long before its caller gives up.
const STEP_TIME: Duration = Duration::from_secs(2);
const SPREADS_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct Rebase<'a> {
    pub cx: &'a Cx,
    pub repair: &'a ValueRepair,
    pub leader: &'a Leader,
    /// A client's.
    pub key: &'a Key,
}

/// A version whose base may stay.
struct Lender {
    key: Key,
    ancestry: Ancestry,
    base_blob: Value,
}

/// What a version is to be stored as.
struct Rewrite<'a> {
    key: &'a Key,
    item: Item,
    encoded: Encoded,
    lender: Option<Key>,
}

impl Rebase<'_> {
    /// Returns how many rewrites it took, and whether it is done. A put that overtakes one may keep the base, but the next put won't.
    pub async fn drop_base(self, base: Version) -> Served<(u64, bool)> {
        let (Self { cx, key, .. }, until, mut count) = (self, self.cx.now() + STEP_TIME, 0);
        loop {
            // Or a stream of edits would overtake every rewrite of the current value.
            let mut turn = Some(self.leader.turns.share(key).await);
            let all = self.versions().await?;
            let unsound = with_erased_bases(&all);
            let users =
                Vec::from_iter(unsound.iter().filter(|&&at| all[at].1.base_version() == base).map(|&at| &all[at]));
            let Some(newest) = users.first() else { return Ok((count, true)) };
            let newer = (0..all.iter().take_while(|it| it.0 != newest.0).count())
                .rfind(|at| unsound.binary_search(at).is_err());
            let (mut lender, mut rest) = (None, &users[..]);
            if let Some(at) = newer {
                lender = self.lender(&all[at]).await?;
            }
            while !rest.is_empty() {
                turn.take_if(|_| rest[0].0 != *key);
                let round = self.encode(rest, &mut lender, rest.len() == users.len()).await?;
                let (planned, ends_whole) = (round.len(), round.last().is_some_and(|it| it.lender.is_none()));
                let stored = self.store(round).await?;
                count += stored as u64;
                if cx.now() >= until {
                    return Ok((count, false));
                }
                if stored < planned.max(1) {
                    break;
                }
                if ends_whole && planned < rest.len() {
                    lender = self.lender(rest[planned - 1]).await?;
                }
                rest = &rest[planned..];
            }
        }
    }

    async fn versions(self) -> Served<Vec<(Key, Item)>> {
        let Self { cx, key, .. } = self;
        let has_histories = cx.with(|replicas, env| {
            Served::Ok(replicas.serving(key).ok_or_else(|| env.elsewhere(key))?.stamps().has_histories())
        })?;
        let (view, own) = (cx.env(|env| env.store.view().clone()), key.clone());
        let look = move |view: &View| versions(view, &own, view.item(&own)?, has_histories);
        cx.read_index(&view, look).await
    }

    /// A delta is made only on a base that every member has.
    fn may_make_deltas(self) -> bool {
        self.cx.with(|replicas, env| {
            env.settings.compression.keeps_earlier(self.key)
                && replicas.owner(self.key).is_some_and(|own| own.range().voters().all(|node| env.peers.is_able(node)))
        })
    }

    /// For a version that needs no erased value.
    async fn lender(self, (key, item): &(Key, Item)) -> Served<Option<Lender>> {
        let cx = self.cx;
        let record = cx
            .env(|env| env.store.view().item(key))?
            .filter(|it| it.item.version == item.version && self.may_make_deltas());
        let Some((ancestry, record)) = record.and_then(|it| Some((Ancestry::of(&it.item, it.item.size_bytes())?, it)))
        else {
            return Ok(None);
        };
        let base = ancestry.base.blob;
        // Each row would have a copy of it.
        if cx.env(|env| env.settings.storage.bytes_on_disk(base.fingerprint)) == 0 {
            return Ok(None);
        }
        let located = record.locate_version(key, base.version).expect("an item has its base");
        let base_blob = self.repair.read_or_fetch(vec![located]).await?.remove(0).ok_or_else(|| cx.elsewhere(key))?;
        let deadline = cx.now() + SPREADS_WITHIN;
        while !cx.with(|replicas, env| {
            replicas.owner(key).is_some_and(|it| it.has_spread(base.version, it.group().applied().index, &env.peers))
        }) {
            if cx.now() >= deadline {
                return Err(cx.elsewhere(key));
            }
            cx.sleep_exactly(SPREADS_WITHIN / 400).await;
        }
        Ok(Some(Lender { key: key.clone(), ancestry, base_blob }))
    }

    /// The first few, up to one that is stored whole, or has changed. A value that `replaces_base` needs no more room than that.
    async fn encode<'v>(
        self,
        users: &[&'v (Key, Item)],
        lender: &mut Option<Lender>,
        replaces_base: bool,
    ) -> Served<Vec<Rewrite<'v>>> {
        if !self.may_make_deltas() {
            self.check_room(users[usize::from(replaces_base)..].iter().map(|it| it.1.size_bytes()).sum())?;
        }
        let (mut round, mut bytes) = (Vec::new(), 0);
        for (key, item) in users.iter().take(DELTAS_AT_ONCE) {
            let Some(value) = self.value(key, item).await? else { break };
            let item = Item { fingerprint: value.fingerprint(), tail: None, ..item.clone() };
            let compresses = self.cx.env(|env| env.settings.compression.suits(key, &value));
            let base = lender.as_ref().map(|it| (it.ancestry, it.base_blob.clone()));
            let work = move || match base.map(|(ancestry, blob)| oncekv_codec::differ(&value, ancestry, blob.bytes())) {
                Some(Difference::Small(delta)) => delta,
                _ if compresses => oncekv_codec::compress(&value),
                _ => Encoded { blob: value, form: Form::Plain },
            };
            let encoded = self.cx.compute(work).await;
            bytes += encoded.blob.size_bytes();
            let Some(lender) = lender.as_mut().filter(|_| matches!(encoded.form, Form::Delta { .. })) else {
                self.check_room(if replaces_base && round.is_empty() { 0 } else { bytes })?;
                round.push(Rewrite { key, item, encoded, lender: None });
                break;
            };
            let next = Item { form: encoded.form, ..item.clone() };
            lender.ancestry = Ancestry::of(&next, u32::MAX.into()).expect("no base is too large for that size");
            round.push(Rewrite { key, item, encoded, lender: Some(lender.key.clone()) });
            if bytes >= next.size_bytes() {
                break;
            }
        }
        Ok(round)
    }

    /// `None` if the key no longer has that item.
    async fn value(self, key: &Key, item: &Item) -> Served<Option<Value>> {
        let unchanged = || {
            self.cx.with(|replicas, env| {
                replicas.serving(key).ok_or_else(|| env.elsewhere(key))?;
                Served::Ok(env.store.view().item(key)?.filter(|record| record.item == *item))
            })
        };
        let Some(record) = unchanged()? else { return Ok(None) };
        match reads::values(self.cx, self.repair, &[item], record.locate_all(key).collect()).await?.remove(0) {
            None if unchanged()?.is_some() => Err(Error::Unreadable.into()),
            value => Ok(value),
        }
    }

    /// Returns how many were still unchanged.
    async fn store(self, round: Vec<Rewrite<'_>>) -> Served<usize> {
        let rewrites = round.into_iter().map(|it| self.leader.rewrite(it.key, it.item, it.encoded, it.lender));
        let outcomes = join_all(Vec::from_iter(rewrites)).await;
        outcomes.into_iter().map(|outcome| Ok(usize::from(matches!(outcome?, Outcome::Stored { .. })))).sum()
    }

    /// A thousand versions may share one base, and clients' puts must still find room if each becomes whole. Other leaders do the same meanwhile.
    fn check_room(self, growth_bytes: u64) -> Served<()> {
        self.cx.with(|replicas, env| {
            // A peer's disk may be far smaller.
            let capacity_bytes =
                |spare_bytes| env.store.metrics().capacity_bytes.min(env.store.used_bytes() + spare_bytes);
            let is_too_little =
                |spare_bytes| spare_bytes < REPLICAS as u64 * growth_bytes + capacity_bytes(spare_bytes) / 10;
            let mut voters = replicas.owner(self.key).ok_or_else(|| env.elsewhere(self.key))?.range().voters();
            let lacks_room = |node| env.peers.vitals(node).is_some_and(|vitals| is_too_little(vitals.spare_bytes));
            if growth_bytes > 0 && voters.any(lacks_room) { Err(Error::NoSpace.into()) } else { Ok(()) }
        })
    }
}
