//! Gives a put the form that it is stored in, off the loop. The leader does, unless a follower has [ahead of
//! it](super::ahead). All replicas store the same bytes.
//!
//! A delta is made only from a base that this node has applied. Whether that is still the key's base is decided when
//! the delta applies, on every replica alike. The checks here only make it rare that it isn't.
//!
//! Nor is one made on a base that has not [spread](super::spread) far enough.

use super::{
    bases::{BaseCache, BaseReads, Found, Odds, Part, Replacing},
    spread::Spread,
};
use crate::{
    cx::Cx,
    scheduler::Backlog,
    task::{Fail, Served, Shared, survive},
};
use bytes::Bytes;
use futures_util::future::{Either, select};
use oncekv_codec::{Ancestry, Comparison, Difference, Encoded, ExpandedBase};
use oncekv_storage::{Located, Record, Result};
use oncekv_types::{Blob, Error, Form, Item, Key, Limit, RangeId, Span, Value, Version};
use oncekv_wire::Refusal;
use std::{pin::pin, sync::Arc, time::Duration};

/// A put goes whole rather than wait longer for its key's record.
const RECORD_PATIENCE: Duration = Duration::from_millis(100);
/// Giving up has the client send the value, which costs a node that is only busy more than the wait does.
const FOLD_PATIENCE: Duration = Duration::from_secs(1);
/// A longer search for a sketch's marks leaves the loop.
const QUICK_SEARCH_BYTES: usize = 16 << 10;

pub struct Encoder {
    cx: Cx,
    state: Shared<State>,
    pub spread: Spread,
}

struct State {
    bases: BaseCache,
    odds: Odds,
    replacing: Replacing,
    base_reads: BaseReads,
    /// The values that are being encoded.
    busy: Backlog,
}

/// A put's value, and which forms may suit it.
struct Subject<'a> {
    part: Part,
    range: RangeId,
    key: &'a Key,
    version: Version,
    value: &'a Value,
    looks_compressible: bool,
    expanded: Option<ExpandedBase>,
}

/// The base that a value probably resembles.
#[derive(Clone, Copy)]
struct Prospect {
    ancestry: Ancestry,
    /// The key's current value is a delta already, or has a tail.
    is_built_on: bool,
    /// Nothing speaks for it but the range's odds.
    is_guess: bool,
}

struct BaseBlob {
    found: Found,
    was_cached: bool,
}

impl Encoder {
    pub fn new(cx: Cx, spread: Spread) -> Self {
        let bases = BaseCache::new(cx.env(|env| env.settings.base_cache_bytes));
        let state = State {
            bases,
            odds: Odds::default(),
            replacing: Replacing::default(),
            base_reads: BaseReads::default(),
            busy: Backlog::default(),
        };
        Self { cx, state: Shared::new(state), spread }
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

    /// A blob that an earlier fold or delta has left in memory.
    pub fn cached(&self, version: Version) -> Option<Value> {
        self.state.with(|state| state.bases.get(version))
    }

    pub fn cached_expanded(&self, base: Version) -> Option<ExpandedBase> {
        self.state.with(|state| state.bases.get_expanded(base))
    }

    /// `blob` must share no larger buffer.
    pub fn cache(&self, version: Version, blob: Value) {
        self.state.with(|state| state.bases.insert(Part::Leader, version, blob));
    }

    pub fn resize_cache(&self, capacity_bytes: u64) {
        self.state.with(|state| state.bases.resize(capacity_bytes));
    }

    pub fn uncache(&self, version: Version) {
        self.state.with(|state| state.bases.remove(version));
    }

    /// Queue the result with no `await` in between.
    pub fn encode_if_suited(
        &self,
        range: RangeId,
        key: &Key,
        version: Version,
        value: Value,
    ) -> impl Future<Output = Served<Encoded>> {
        self.encode_beside(range, key, version, value, None)
    }

    /// The same, for a caller that may have the key's base at hand.
    pub async fn encode_beside(
        &self,
        range: RangeId,
        key: &Key,
        version: Version,
        value: Value,
        expanded: Option<ExpandedBase>,
    ) -> Served<Encoded> {
        let looks_compressible = self.cx.env(|env| env.settings.compression.suits(key, &value));
        let is_sketched = self.cx.env(|env| env.settings.compression.sketches(key, &value));
        if !looks_compressible && !is_sketched {
            return Ok(Encoded { blob: value, form: Form::Plain });
        }
        // Boxed, so that a put which is stored plain doesn't carry this state about.
        let mut encoded = Box::pin(self.encode(Subject {
            part: Part::Leader,
            range,
            key,
            version,
            value: &value,
            looks_compressible,
            expanded,
        }))
        .await?;
        if is_sketched && encoded.form == Form::Plain {
            encoded.form = Form::Sketched { sketch: oncekv_codec::sketch(value.bytes()) };
        }
        Ok(encoded)
    }

    /// For a follower. `None` if the value stays plain, or the leader may find a better form.
    pub async fn encode_ahead(&self, key: &Key, version: Version, value: Value) -> Served<Option<Encoded>> {
        let range = self.cx.with(|replicas, env| {
            let (replica, span) = (replicas.serving(key)?, Span { start: key.clone(), end: key.successor() });
            let group = replica.group();
            let is_changing =
                group.entries_after(group.applied().index).any(|(at, it)| replica.may_change(&span, at, it));
            (!is_changing && !group.is_standing_in() && env.peers.is_prompt(env.id)).then_some(replica.range().id)
        });
        let Some(range) = range else { return Ok(None) };
        let looks_compressible = self.cx.env(|env| env.settings.compression.suits(key, &value));
        match self
            .encode(Subject {
                part: Part::Follower,
                range,
                key,
                version,
                value: &value,
                looks_compressible,
                expanded: None,
            })
            .await
        {
            Err(Fail::Refused(_)) => Ok(None),
            encoded => Ok(Some(encoded?).filter(|encoded| !encoded.form.is_plain())),
        }
    }

    /// Takes a follower's form on the terms of this node's own. Queue the result with no `await` in between.
    pub async fn adopt(&self, range: RangeId, key: &Key, version: Version, encoded: Encoded) -> Served<Encoded> {
        let record = self.record_soon(key).await?;
        let old = record.as_deref().map(|record| &record.item);
        let has_deltas = old.is_some_and(|item| matches!(item.form, Form::Delta { .. }));
        let is_fit = match encoded.form {
            Form::Compressed { .. } => self.cx.env(|env| env.settings.compression.covers(key)),
            Form::Delta { base, .. } => {
                let is_built_on = old.is_some_and(|old| old.keeps_earlier() && old.base_version() == base.blob.version);
                self.cx.env(|env| env.settings.compression.keeps_earlier(key))
                    && self.spread.allows(range, key, &[(base.blob.version, is_built_on)]).await
                    && self.is_base(key, base.blob.version)?
            }
            Form::Plain | Form::Sketched { .. } | Form::Rewritten { .. } => false,
        };
        if !is_fit || encoded.form.stored() != Some(encoded.blob.fingerprint()) {
            return Err(Fail::Refused(Refusal::NeedsValue));
        }
        if let (Form::Compressed { .. }, Some(old)) = (encoded.form, old.filter(|_| has_deltas)) {
            self.uncache(old.base_version());
            self.cache(version, Value::new(Bytes::copy_from_slice(encoded.blob.bytes())));
        }
        Ok(encoded)
    }

    async fn encode(&self, put: Subject<'_>) -> Served<Encoded> {
        let most_bytes = self.cx.env(|env| env.settings.waiting_bytes);
        if self.state.with(|state| state.busy.turns_away(put.value.size_bytes(), most_bytes)) {
            return match put.looks_compressible {
                true => Err(Error::Overloaded(Limit::Processor).into()),
                false => Ok(self.whole(&put).await),
            };
        }
        self.state.with(|state| state.busy.add(put.value.size_bytes()));
        let encoded = self.choose_form(&put).await;
        self.state.with(|state| state.busy.remove(put.value.size_bytes()));
        Ok(encoded?)
    }

    async fn choose_form(&self, put: &Subject<'_>) -> Result<Encoded> {
        let Some(prospect) = self.prospect(put).await? else { return Ok(self.whole(put).await) };
        let base = prospect.ancestry.base.blob.version;
        let encoded = match self.base_blob(put, prospect).await? {
            Some(blob) => self.differ(put, prospect, blob).await,
            None if put.part == Part::Follower && !prospect.ancestry.is_spent(put.value.size_bytes()) => {
                return Ok(Encoded { blob: put.value.clone(), form: Form::Plain });
            }
            None => self.whole(put).await,
        };
        if matches!(encoded.form, Form::Delta { .. }) {
            return Ok(if self.is_base(put.key, base)? { encoded } else { self.whole(put).await });
        }
        self.state.with(|State { bases, odds, .. }| {
            bases.remove(base);
            // A plain blob is the request's own memory.
            if !encoded.form.is_plain() && (!prospect.is_guess || odds.are_good(put.range)) {
                bases.insert(put.part, put.version, encoded.blob.clone());
            }
        });
        Ok(encoded)
    }

    async fn whole(&self, put: &Subject<'_>) -> Encoded {
        let value = put.value.clone();
        match put.looks_compressible {
            true if value.compressed().is_some() => oncekv_codec::compress(&value),
            true => self.cx.compute_on(Some(value.size_bytes()), move || oncekv_codec::compress(&value)).await,
            false => Encoded { blob: value, form: Form::Plain },
        }
    }

    /// A delta, or else the value whole.
    async fn differ(&self, put: &Subject<'_>, prospect: Prospect, BaseBlob { found, was_cached }: BaseBlob) -> Encoded {
        let (value, looks_compressible, ancestry) = (put.value.clone(), put.looks_compressible, prospect.ancestry);
        let Found { blob, expanded, is_worth_expanding } = found;
        let bytes = value.size_bytes() + blob.size_bytes();
        let at_hand = expanded.or_else(|| put.expanded.clone()).filter(|it| it.base() == ancestry.base);
        let attempt = move || {
            let expanded = at_hand.or_else(|| is_worth_expanding.then(|| ExpandedBase::of(ancestry.base, &blob))?);
            let difference = expanded.as_ref().and_then(|base| base.differ(&value, ancestry));
            match difference.unwrap_or_else(|| oncekv_codec::differ(&value, ancestry, blob.bytes())) {
                // A blob from the disk may share a larger buffer, which the cache would keep without counting it.
                Difference::Small(delta) => {
                    (delta, true, (!was_cached).then(|| blob.copied()), expanded.filter(|_| is_worth_expanding))
                }
                other if looks_compressible => {
                    (oncekv_codec::compress(&value), matches!(other, Difference::Drifted), None, None)
                }
                _ => (Encoded { blob: value, form: Form::Plain }, false, None, None),
            }
        };
        let (encoded, resembled, blob, expanded) = self.cx.compute_on(Some(bytes), attempt).await;
        self.state.with(|State { bases, odds, .. }| {
            if prospect.is_guess {
                odds.note(put.range, resembled);
            }
            blob.into_iter().for_each(|blob| bases.insert(put.part, ancestry.base.blob.version, blob));
            expanded.into_iter().for_each(|expanded| bases.insert_expanded(put.part, expanded));
        });
        encoded
    }

    /// `None` also if looking it up would wait for the disk.
    fn record_at_hand(&self, key: &Key) -> Result<Option<Arc<Record>>> {
        self.cx.env(|env| env.store.record_to_replace(key)).unwrap_or(Ok(None))
    }

    /// `None` also if the disk is slow to give it.
    async fn record_soon(&self, key: &Key) -> Result<Option<Arc<Record>>> {
        if let Some(record) = self.cx.env(|env| env.store.record_to_replace(key)) {
            return record;
        }
        self.patiently(RECORD_PATIENCE, self.cx.warm([key])).await.map(survive).transpose()?;
        self.record_at_hand(key)
    }

    /// The cache of bases proves nothing of the disk.
    pub fn has_all_blobs(&self, record: &Record) -> bool {
        self.cx.env(|env| env.store.has_all_blobs(record))
    }

    /// Whether this disk has that base intact, and no write under way will replace it.
    fn is_base(&self, key: &Key, base: Version) -> Result<bool> {
        let record = self.cx.env(|env| env.store.look_up_to_replace(key))?;
        let is_held = record.is_some_and(|record| self.has_all_blobs(&record) && record.item.base_version() == base);
        Ok(is_held && !self.state.with(|state| state.replacing.contains(key)))
    }

    /// It reads no value.
    async fn prospect(&self, put: &Subject<'_>) -> Result<Option<Prospect>> {
        let Subject { range, key, value, .. } = *put;
        if !self.cx.env(|env| env.settings.compression.deltas) {
            return Ok(None);
        }
        // Few values that don't compress resemble their last, and the leader will wait for the record too.
        let record = match put.part == Part::Follower && !put.looks_compressible {
            true => self.record_at_hand(key)?,
            false => self.record_soon(key).await?,
        };
        let Some(Record { item, .. }) = record.as_deref().filter(|record| self.has_all_blobs(record)) else {
            return Ok(None);
        };
        let Some(ancestry) = Ancestry::of(item, value.size_bytes()) else { return Ok(None) };
        let has_deltas = matches!(item.form, Form::Delta { .. });
        let is_guess = !has_deltas && item.form.sketch().is_none();
        let is_likely = match item.form.sketch() {
            _ if self.state.with(|state| state.replacing.contains(key)) => false,
            Some(_) => self.is_alike(item, value).await,
            None => put.looks_compressible && (has_deltas || self.state.with(|state| state.odds.should_try(range))),
        };
        Ok(is_likely.then_some(Prospect { ancestry, is_built_on: item.keeps_earlier(), is_guess }))
    }

    async fn is_alike(&self, item: &Item, value: &Value) -> bool {
        let Some(comparison) = Comparison::of(item, value.size_bytes()) else { return false };
        if comparison.searched_bytes() <= QUICK_SEARCH_BYTES {
            return comparison.finds_likeness(value.bytes());
        }
        let value = value.clone();
        self.cx.compute(move || comparison.finds_likeness(value.bytes())).await
    }

    /// `None` if the value is better stored whole.
    async fn base_blob(&self, put: &Subject<'_>, prospect: Prospect) -> Result<Option<BaseBlob>> {
        let Blob { version: base, fingerprint } = prospect.ancestry.base.blob;
        if prospect.ancestry.is_spent(put.value.size_bytes())
            || !self.may_build_on(put, base, prospect.is_built_on).await
        {
            return Ok(None);
        }
        if let Some(found) = self.state.with(|state| state.bases.find(put.part, prospect.ancestry.base)) {
            return Ok(Some(BaseBlob { found, was_cached: true }));
        }
        let located = self.record_at_hand(put.key)?.and_then(|record| record.locate_version(put.key, base));
        let Some(located) = located else { return Ok(None) };
        let (bytes, now) = (fingerprint.size_bytes.into(), self.cx.now());
        let needs_disk = self.cx.env(|env| env.store.recent(base).is_none());
        if needs_disk && put.part == Part::Follower && self.cx.env(|env| env.store.is_short_of_operations()) {
            return Ok(None);
        }
        let can_write = needs_disk && self.cx.env(|env| !env.store.is_backlogged(bytes));
        let Some(read) = self.state.with(|state| state.base_reads.begin(put.version, bytes, now, can_write)) else {
            return Ok(None);
        };
        let reading = self.cx.env(|env| env.store.read(vec![located]));
        let values = self.patiently(read.patience, self.cx.values(reading)).await;
        self.state.with(|state| state.base_reads.end(read));
        let found = |blob| Found { blob, expanded: None, is_worth_expanding: false };
        Ok(values.and_then(|values| values.ok()?.pop()?).map(|blob| BaseBlob { found: found(blob), was_cached: false }))
    }

    /// For a put that can do without these blobs. `None` if any is damaged, or the disk is very slow to give them.
    pub async fn read_soon(&self, blobs: Vec<Located>) -> Option<Vec<Value>> {
        let reading = self.cx.env(|env| env.store.read(blobs));
        self.patiently(FOLD_PATIENCE, self.cx.values(reading)).await?.ok()?.into_iter().collect()
    }

    /// A follower can only guess, and its leader checks.
    async fn may_build_on(&self, put: &Subject<'_>, base: Version, is_built_on: bool) -> bool {
        match put.part {
            Part::Leader => self.spread.allows(put.range, put.key, &[(base, is_built_on)]).await,
            Part::Follower => is_built_on || self.spread.may_allow(put.range),
        }
    }

    async fn patiently<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), pin!(self.cx.sleep(patience))).await {
            Either::Left((done, _)) => Some(done),
            Either::Right(_) => None,
        }
    }
}
