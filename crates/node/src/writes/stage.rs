//! A leader's part in [staging](Stage) a row. A copied history is to take no more room than its source's.
//!
//! | What comes | How it is stored |
//! |---|---|
//! | No bytes | It shares the blobs of the key's row that has its version |
//! | The source's own blob | As it is, once it has given the value. So the source's later deltas find their base here |
//! | Any other | From the key's nearest row: as a short tail on its blobs, as a delta on its base, or else whole |

use super::lead::Leader;
use crate::{
    reads,
    replicas::{history, staging::has_value_of},
    routing::Who,
    task::{Served, Shared, survive},
};
use itertools::Itertools;
use lru::LruCache;
use oncekv_codec::{Ancestry, Comparison, Difference, Encoded};
use oncekv_replication::{Put, RowEdit, StageCommand, Surroundings};
use oncekv_service::Request;
use oncekv_storage::{Record, Result, View};
use oncekv_types::{
    Content, Error, Form, Item, KEPT_TAIL_BYTES, Key, Limit, MirrorRefusal, Mirrored, Order, PIECES, Packing, Row,
    Selector, Stage, Value, Version, VersionId,
};
use oncekv_wire::Op;
use std::{num::NonZeroUsize, time::Duration};

/// Of the staged rows below a new one, and of the kept ones. A source's delta has the base of the row before it.
const NEIGHBOURS: usize = 16;
/// More keys than this are seldom staged at a time.
const REMEMBERED_KEYS: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// A merge that takes longer goes on, and the row is sent again.
const MERGES_WITHIN: Duration = Duration::from_secs(2);
/// For a new base to reach the last member.
const SPREADS_WITHIN: Duration = Duration::from_millis(500);

/// The row of each key that was last staged with bytes. The index can't be walked backwards, to a newer neighbour.
pub struct LastStaged(Shared<LruCache<Key, Key>>);

impl Default for LastStaged {
    fn default() -> Self {
        Self(Shared::new(LruCache::new(REMEMBERED_KEYS)))
    }
}

impl LastStaged {
    fn of(&self, key: &Key) -> Option<Key> {
        self.0.with(|last| last.get(key).cloned())
    }
}

/// One of the key's rows, with its key in the index.
type Lender = (Key, Record);

/// What is stored for a row's content.
enum Stored {
    Blob { encoded: Encoded, base: Option<Mirrored>, lender: Option<Key> },
    Tail { edit: RowEdit, lender: Key },
}

type Refusable<T> = Served<std::result::Result<T, MirrorRefusal>>;

impl Leader {
    /// Where in the index the row is to be staged.
    ///
    /// The key's range may end before its history, among keys that go on from it with a zero byte. If it has kept versions, the
    /// source has all those keys in one range. So this one absorbs the next.
    pub(super) async fn place_to_stage(&self, key: &Key, order: Option<Order>) -> Served<Key> {
        let (cx, usual, padded) = (&self.cx, key.staged_row(order), key.padded_staged_row());
        cx.warm([key, &usual, &padded]).await?;
        let deadline = cx.now() + MERGES_WITHIN;
        loop {
            let (at, end) = cx.with(|replicas, env| {
                let end = replicas.serving(key).ok_or_else(|| env.elsewhere(key))?.range().span.end.clone();
                let is_padded = order.is_none() && (end <= usual || env.store.view().item(&padded)?.is_some());
                Served::Ok((if is_padded { &padded } else { &usual }, end))
            })?;
            if *at < end {
                return Ok(at.clone());
            }
            if cx.now() >= deadline {
                return Err(Error::Overloaded(Limit::RangeChange).into());
            }
            let absorb = Op::Client(Request::AbsorbRange(end));
            survive(self.router.call(&Key::default(), Who::Leader, deadline, absorb).await)?;
            cx.tick().await;
        }
    }

    /// Returns the command, and the blob that goes with it.
    pub(super) async fn plan_staging(
        &self,
        at: &Key,
        id: Version,
        Stage { ticket, round, order, row, content, .. }: Stage,
    ) -> Refusable<(StageCommand, Option<Value>)> {
        let key = &at.client_key();
        let command = StageCommand { ticket, round, row, put: None, base: None, lender: None, edit: None };
        let Some(row) = command.row.as_ref().filter(|_| order.is_none_or(|order| !order.is_marker)) else {
            return Ok(Ok((command, None)));
        };
        let Some(content) = content else {
            let Some(twin) = self.twin(key, order, row).await? else { return Ok(Err(MirrorRefusal::LacksValue)) };
            return Ok(Ok((StageCommand { lender: Some(twin), ..command }, None)));
        };
        let (fingerprint, is_manifest) = (content.fingerprint, row.attributes.contains_key(PIECES));
        let stored = match content.packing {
            Packing::Delta { .. } => self.adopt_delta(key, order, content).await?,
            Packing::Plain | Packing::Compressed => self.adopt_whole(key, order, content, is_manifest).await?,
        };
        self.last_staged.0.with(|last| last.put(key.clone(), at.clone()));
        Ok(stored.map(|stored| match stored {
            Stored::Tail { edit, lender } => (StageCommand { edit: Some(edit), lender: Some(lender), ..command }, None),
            Stored::Blob { encoded: Encoded { blob, form }, base, lender } => {
                // A key with a history is likely to get deltas.
                if order.is_some() && lender.is_none() && !form.is_default() {
                    self.encoder.cache(id, blob.copied());
                }
                let put = Some(Put { fingerprint, date: None, attributes: Default::default(), form });
                (StageCommand { put, base, lender, ..command }, Some(blob))
            }
        }))
    }

    /// The first of the key's rows near that place which is wanted. It looks at the `last` before all others.
    async fn neighbour(
        &self,
        key: &Key,
        order: Option<Order>,
        last: Option<Key>,
        is_wanted: impl Fn(&Record) -> bool + Send + 'static,
    ) -> Served<Option<Lender>> {
        // The rows of a padded key are those of several.
        if !key.could_be_stored() {
            return Ok(None);
        }
        let (view, key) = (self.cx.env(|env| env.store.view().clone()), key.clone());
        let look = move |view: &View| {
            neighbours(view, &key, order, last).find(|row| !row.as_ref().is_ok_and(|it| !is_wanted(&it.1))).transpose()
        };
        self.cx.read_index(&view, look).await
    }

    fn is_held(&self, (_, record): &Lender) -> bool {
        self.cx.env(|env| env.store.has_all_blobs(record))
    }

    /// A row of the key that has this one's value. The current one is tried first, as no other row is staged in its place.
    async fn twin(&self, key: &Key, order: Option<Order>, row: &Row) -> Served<Option<Key>> {
        if self.cx.env(|env| env.store.view().item(key))?.is_some_and(|current| has_value_of(&current.item, row)) {
            return Ok(Some(key.clone()));
        }
        let wanted = row.clone();
        let mut found = self
            .neighbour(key, order, self.last_staged.of(key), move |record| has_value_of(&record.item, &wanted))
            .await?;
        if found.is_none() {
            (found, _) = reads::find_kept(&self.cx, key, Selector::Version(VersionId::Named(row.version))).await?;
        }
        Ok(found.filter(|(_, record)| has_value_of(&record.item, row)).map(|(at, _)| at))
    }

    async fn adopt_delta(&self, key: &Key, order: Option<Order>, content: Content) -> Refusable<Stored> {
        let is_as_stored = content.is_as_stored();
        let Content { blob, fingerprint, packing: Packing::Delta { spent_bytes, sketch }, base: name } = content else {
            unreachable!("it is a delta")
        };
        let has_base = move |record: &Record| source_base(&record.item) == name && !record.needs_repair();
        // Deltas come oldest first, and many at once. So the one that was staged last may be from before the nearest fold.
        let Some(lender) = self.neighbour(key, order, None, has_base).await?.filter(|it| self.is_held(it)) else {
            return Ok(Err(MirrorRefusal::LacksBase));
        };
        let base = oncekv_codec::base_of(&lender.1.item);
        let form = Form::Delta { stored: blob.fingerprint(), base, spent_bytes, sketch };
        let blobs = Vec::from_iter([blob.clone()].into_iter().chain(self.read_blob(&lender, base.blob.version).await));
        let Some(value) = self.cx.compute(move || oncekv_codec::decode(fingerprint, form, &blobs)).await else {
            return Ok(Err(MirrorRefusal::LacksBase));
        };
        if !is_as_stored && let Some(tail) = self.encode_tail(key, &lender, &value).await {
            return Ok(Ok(tail));
        }
        // Memory and room are set aside by a value's size.
        Ok(Ok(match blob.size_bytes() <= value.size_bytes() && self.may_be_base(key, &lender.1.item).await {
            true => Stored::Blob { encoded: Encoded { blob, form }, base: name, lender: Some(lender.0) },
            false => Stored::Blob { encoded: self.encode_whole(key, value).await, base: None, lender: None },
        }))
    }

    async fn adopt_whole(
        &self,
        key: &Key,
        order: Option<Order>,
        content: Content,
        is_manifest: bool,
    ) -> Refusable<Stored> {
        let Content { blob, fingerprint, packing, base } = content;
        let is_plain = packing == Packing::Plain;
        let form = if is_plain { Form::Plain } else { Form::Compressed { stored: blob.fingerprint() } };
        let blobs = [blob.clone()];
        let decode = move || oncekv_codec::decode(fingerprint, form, &blobs);
        let value = if is_plain { decode() } else { self.cx.compute(decode).await };
        let Some(value) = value else { return Ok(Err(MirrorRefusal::Damaged)) };
        if base.is_none()
            && !is_manifest
            && let Some(lender) = self.likely_lender(key, order, &value).await?
        {
            let tail = self.encode_tail(key, &lender, &value).await;
            if let Some(stored) = if tail.is_some() { tail } else { self.encode_delta(key, lender, &value).await } {
                return Ok(Ok(stored));
            }
        }
        let may_compress = self.cx.env(|env| env.settings.compression.covers(key));
        let encoded = match !is_plain && may_compress && blob.size_bytes() <= value.size_bytes() {
            true => Encoded { blob, form },
            false => self.encode_whole(key, value).await,
        };
        Ok(Ok(Stored::Blob { encoded, base, lender: None }))
    }

    async fn encode_whole(&self, key: &Key, value: Value) -> Encoded {
        let is_sketched = self.cx.env(|env| env.settings.compression.sketches(key, &value));
        let mut encoded = match self.cx.env(|env| env.settings.compression.suits(key, &value)) {
            true => self.cx.compute_on(Some(value.size_bytes()), move || oncekv_codec::compress(&value)).await,
            false => Encoded { blob: value, form: Form::Plain },
        };
        if is_sketched && encoded.form == Form::Plain {
            encoded.form = Form::Sketched { sketch: oncekv_codec::sketch(encoded.blob.bytes()) };
        }
        encoded
    }

    /// The key's nearest value, unless that can be told to be unlike this one without reading it.
    async fn likely_lender(&self, key: &Key, order: Option<Order>, value: &Value) -> Served<Option<Lender>> {
        if !self.cx.env(|env| env.settings.compression.keeps_earlier(key)) {
            return Ok(None);
        }
        let has_bytes = |record: &Record| record.item.size_bytes() > 0 && !record.needs_repair();
        let Some(lender) =
            self.neighbour(key, order, self.last_staged.of(key), has_bytes).await?.filter(|it| self.is_held(it))
        else {
            return Ok(None);
        };
        let (item, value) = (&lender.1.item, value.clone());
        let is_likely = match Comparison::of(item, value.size_bytes()) {
            Some(comparison) => self.cx.compute(move || comparison.finds_likeness(value.bytes())).await,
            None => item.form.sketch().is_none(),
        };
        Ok(is_likely.then_some(lender))
    }

    /// An edit at the source has cost only its patch. As a delta, each of a run of them would repeat all that the last fold stored.
    async fn encode_tail(&self, key: &Key, lender: &Lender, value: &Value) -> Option<Stored> {
        let item = &lender.1.item;
        let formed = Some(item.formed()).filter(|formed| !formed.attributes.contains_key(PIECES))?;
        Ancestry::of(&formed, value.size_bytes())?;
        let mut blobs = Vec::new();
        for blob in formed.blobs() {
            blobs.push(self.read_blob(lender, blob.version).await?);
        }
        let (blob, fingerprint, value) = (formed.blob(), value.fingerprint(), value.clone());
        let most_bytes = KEPT_TAIL_BYTES.min(formed.stored_bytes() as usize / 2);
        let patch = self.cx.compute(move || oncekv_codec::short_patch(&formed, &blobs, &value, most_bytes)).await?;
        let stored = Stored::Tail { edit: RowEdit { blob, patch, fingerprint }, lender: lender.0.clone() };
        self.may_build_on(key, blob.version, item.tail.is_some()).await.then_some(stored)
    }

    async fn encode_delta(&self, key: &Key, lender: Lender, value: &Value) -> Option<Stored> {
        let item = &lender.1.item;
        let ancestry = Ancestry::of(item, value.size_bytes()).filter(|it| !it.is_spent(value.size_bytes()))?;
        let (base_blob, value) = (self.read_blob(&lender, item.base_version()).await?, value.clone());
        let difference = self.cx.compute(move || oncekv_codec::differ(&value, ancestry, base_blob.bytes())).await;
        let Difference::Small(encoded) = difference else { return None };
        let stored = Stored::Blob { encoded, base: source_base(item), lender: Some(lender.0.clone()) };
        self.may_be_base(key, item).await.then_some(stored)
    }

    /// `None` if it can't be read here.
    async fn read_blob(&self, (at, record): &Lender, name: Version) -> Option<Value> {
        if let Some(blob) = self.encoder.cached(name) {
            return Some(blob);
        }
        let located = record.locate_version(at, name).expect("it is one of the item's");
        let blob = self.cx.values(self.cx.env(|env| env.store.read(vec![located]))).await.ok()?.pop().flatten()?;
        self.encoder.cache(name, blob.copied());
        Some(blob)
    }

    async fn may_be_base(&self, key: &Key, lender: &Item) -> bool {
        self.may_build_on(key, lender.base_version(), lender.keeps_earlier()).await
    }

    /// The first delta or tail on a blob is made only once every member has that. It waits for those that are up.
    async fn may_build_on(&self, key: &Key, blob: Version, is_built_on: bool) -> bool {
        let (cx, deadline) = (&self.cx, self.cx.now() + SPREADS_WITHIN);
        loop {
            let seen = cx.with(|replicas, env| {
                let own = replicas.owner(key).filter(|_| env.settings.compression.keeps_earlier(key))?;
                let are_able = own.range().voters().all(|node| env.peers.is_able(node));
                Some((is_built_on || own.has_spread(blob, own.group().applied().index, &env.peers), are_able))
            });
            match seen {
                Some((true, _)) => return true,
                Some((false, true)) if cx.now() < deadline => cx.sleep_exactly(SPREADS_WITHIN / 200).await,
                _ => return false,
            }
        }
    }
}

/// What the source calls the item's base. A purge's rewrite keeps the name, and not the base.
fn source_base(item: &Item) -> Option<Mirrored> {
    item.mirrored().filter(|_| !matches!(item.form, Form::Rewritten { .. }))
}

/// The `last` staged row, the staged ones below that place, the current value, staged and not, and the kept ones from there on.
fn neighbours<'a>(
    view: &'a View,
    key: &'a Key,
    order: Option<Order>,
    last: Option<Key>,
) -> impl Iterator<Item = Result<Lender>> + 'a {
    let one = move |at: Key| view.item(&at).transpose().map(|record| Ok((at, record?)));
    let staged = [key.staged_rows().from(&key.staged_row(order).successor())];
    let staged = staged.into_iter().flat_map(move |span| view.items(&span).take(NEIGHBOURS));
    let single = [key.staged_row(order), key.staged_row(None), key.clone()].into_iter().dedup().filter_map(one);
    let kept = history::kept_from(view, key, order).take(NEIGHBOURS);
    last.into_iter().filter_map(one).chain(staged).chain(single).chain(kept)
}
