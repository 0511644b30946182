//! Gives a put the form that it is stored in, on the leader and off its loop. Followers store the same bytes.
//!
//! A delta is made only from a base that this node has applied. Whether that is still the key's base is decided when
//! the delta applies, on every replica alike. The checks here only make it rare that it isn't.
//!
//! Followers take a delta without reading its base, which may have been damaged since they wrote it. So the first delta
//! on a base is made only once all members hold the base. One damaged copy and one node away then still leave a copy.
//! See `journal/damaged-bases.md`.

use super::bases::{BaseCache, Odds, Replacing};
use crate::{
    cx::Cx,
    replicas::Replica,
    task::{Served, Shared},
};
use bytes::Bytes;
use futures_util::future::{Either, select};
use oncekv_codec::{Ancestry, Difference, Encoded};
use oncekv_storage::{Reading, Record, Result};
use oncekv_types::{Error, Form, Key, Limit, RangeId, Value, Version};
use std::{pin::pin, time::Duration};

/// A put goes whole rather than queue for the disk behind more reads of bases, or wait longer for its own.
const MAX_BASE_READS: usize = 16;
const BASE_PATIENCE: Duration = Duration::from_millis(100);
/// Nor does it wait longer for a base that was just written to reach the last member.
const SPREAD_PATIENCE: Duration = Duration::from_millis(30);

pub struct Encoder {
    cx: Cx,
    state: Shared<State>,
}

struct State {
    bases: BaseCache,
    odds: Odds,
    replacing: Replacing,
    base_reads: usize,
    /// Of the values that are being encoded.
    busy_bytes: u64,
}

/// A base, ready to make a delta from.
struct Found {
    ancestry: Ancestry,
    blob: Value,
    was_cached: bool,
    /// The key's current value is a delta already.
    is_proven: bool,
}

impl Encoder {
    pub fn new(cx: Cx) -> Self {
        let bases = BaseCache::new(cx.env(|env| env.settings.base_cache_bytes));
        let state =
            State { bases, odds: Odds::default(), replacing: Replacing::default(), base_reads: 0, busy_bytes: 0 };
        Self { cx, state: Shared::new(state) }
    }

    /// A write that is no delta has been queued.
    pub fn begin_replacing(&self, key: &Key) {
        self.state.with(|state| state.replacing.begin(key.clone()));
    }

    pub fn end_replacing(&self, key: &Key) {
        self.state.with(|state| state.replacing.end(key.clone()));
    }

    pub fn forget(&self, range: RangeId) {
        self.state.with(|state| state.odds.forget(range));
    }

    /// Queue the result with no `await` in between.
    pub async fn encode(&self, range: RangeId, key: &Key, version: Version, value: &Value) -> Served<Encoded> {
        let most_bytes = self.cx.env(|env| env.settings.waiting_bytes);
        if self.state.with(|state| state.busy_bytes > most_bytes) {
            return Err(Error::Overloaded(Limit::Processor).into());
        }
        self.state.with(|state| state.busy_bytes += value.size_bytes());
        let encoded = self.choose_form(range, key, version, value).await;
        self.state.with(|state| state.busy_bytes -= value.size_bytes());
        Ok(encoded?)
    }

    async fn choose_form(&self, range: RangeId, key: &Key, version: Version, value: &Value) -> Result<Encoded> {
        let Some(found) = self.find_base(range, key, value.size_bytes()).await? else {
            return Ok(self.compress(value).await);
        };
        let (Found { ancestry, blob, was_cached, is_proven }, own) = (found, value.clone());
        let attempt = move || match oncekv_codec::differ(&own, ancestry, blob.bytes()) {
            // A blob from the disk may share a larger buffer, which the cache would keep without counting it.
            Difference::Small(delta) => {
                (delta, true, (!was_cached).then(|| Value::new(Bytes::copy_from_slice(blob.bytes()))))
            }
            other => (oncekv_codec::compress(&own), matches!(other, Difference::Drifted), None),
        };
        let (encoded, resembled, base_to_cache) = self.cx.compute(attempt).await;
        let base = ancestry.base.blob.version;
        self.state.with(|State { bases, odds, .. }| {
            if !is_proven {
                odds.note(range, resembled);
            }
            base_to_cache.into_iter().for_each(|blob| bases.insert(base, blob));
            if matches!(encoded.form, Form::Compressed { .. }) {
                bases.remove(base);
                if is_proven || odds.are_good(range) {
                    bases.insert(version, encoded.blob.clone());
                }
            }
        });
        if matches!(encoded.form, Form::Delta { .. }) && !self.is_base(key, base)? {
            return Ok(self.compress(value).await);
        }
        Ok(encoded)
    }

    async fn compress(&self, value: &Value) -> Encoded {
        let value = value.clone();
        self.cx.compute(move || oncekv_codec::compress(&value)).await
    }

    /// `None` also if looking it up would wait for the disk.
    fn record_at_hand(&self, key: &Key) -> Result<Option<Record>> {
        self.cx.env(|env| env.store.record_to_replace(key)).unwrap_or(Ok(None))
    }

    /// Whether this disk has that base intact, and no write under way will replace it.
    fn is_base(&self, key: &Key, base: Version) -> Result<bool> {
        let record = self.record_at_hand(key)?;
        let is_held = record.is_some_and(|record| !record.needs_repair() && record.item.base_version() == base);
        Ok(is_held && !self.state.with(|state| state.replacing.contains(key)))
    }

    async fn find_base(&self, range: RangeId, key: &Key, size_bytes: u64) -> Result<Option<Found>> {
        if !self.cx.env(|env| env.settings.compression.deltas) {
            return Ok(None);
        }
        let record = match self.cx.env(|env| env.store.record_to_replace(key)) {
            Some(record) => record?,
            None => {
                self.patiently(self.cx.warm([key])).await.transpose()?;
                self.record_at_hand(key)?
            }
        };
        let Some(record) = record.filter(|record| !record.needs_repair()) else { return Ok(None) };
        let Some(ancestry) = Ancestry::of(&record.item, size_bytes) else { return Ok(None) };
        let (base, is_proven) = (ancestry.base.blob.version, matches!(record.item.form, Form::Delta { .. }));
        if !self.state.with(|state| !state.replacing.contains(key) && (is_proven || state.odds.should_try(range))) {
            return Ok(None);
        }
        let record = if is_proven { Some(record) } else { self.once_spread(range, key, base).await? };
        let Some(record) = record else { return Ok(None) };
        let cached = self.state.with(|state| state.bases.get(base));
        let was_cached = cached.is_some();
        let blob = match cached {
            None if self.state.with(|state| state.base_reads < MAX_BASE_READS) => {
                self.read(self.cx.env(|env| env.store.read(Vec::from_iter(record.locate_version(key, base))))).await
            }
            cached => cached,
        };
        Ok(blob.map(|blob| Found { ancestry, blob, was_cached, is_proven }))
    }

    /// The key's record, once all members hold its base. It waits a moment for those that are about to.
    pub async fn once_spread(&self, range: RangeId, key: &Key, base: Version) -> Result<Option<Record>> {
        let deadline = self.cx.now() + SPREAD_PATIENCE;
        while !self.cx.with(|replicas, _| replicas.get(range).is_some_and(|replica| replica.has_spread(base))) {
            let all_are_near = self.cx.with(|replicas, env| {
                let group = replicas.get(range).map(Replica::group);
                group.is_some_and(|group| group.range().voters().all(|node| group.is_near(node, &env.peers)))
            });
            if !all_are_near || self.cx.now() >= deadline {
                return Ok(None);
            }
            self.cx.sleep_exactly(SPREAD_PATIENCE / 10).await;
        }
        self.cx.env(|env| env.store.view().item(key))
    }

    async fn read(&self, reading: Reading) -> Option<Value> {
        self.state.with(|state| state.base_reads += 1);
        let values = self.patiently(self.cx.values(reading)).await;
        self.state.with(|state| state.base_reads -= 1);
        values?.pop()?
    }

    async fn patiently<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), pin!(self.cx.sleep(BASE_PATIENCE))).await {
            Either::Left((done, _)) => Some(done),
            Either::Right(_) => None,
        }
    }
}
