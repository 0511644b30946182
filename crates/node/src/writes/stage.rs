//! A leader's part in [staging](Stage) a row. A copied history is to take no more room than its source's.
//!
//! | What comes | How it is stored |
//! |---|---|
//! | No bytes | It shares the blobs of the key's row that has its version |
//! | The source's own blob | As it is, once it has given the value. So the source's later deltas find their base here |
//! | Any other | As a put would be, after the key's row that was staged last |

use super::lead::Leader;
use crate::{
    reads,
    replicas::{history, staging::has_value_of},
    task::{Served, Shared},
};
use itertools::Itertools;
use lru::LruCache;
use oncekv_codec::{Ancestry, Comparison, Difference, Encoded};
use oncekv_replication::{Put, StageCommand, Surroundings};
use oncekv_storage::{Record, Result, View};
use oncekv_types::{
    Content, Error, Form, Item, Key, MirrorRefusal, Mirrored, Order, Packing, Row, Selector, Stage, Value, Version,
    VersionId,
};
use std::{num::NonZeroUsize, time::Duration};

/// Of the staged rows below a new one, and of the kept ones. A source's delta has the base of the row before it.
const NEIGHBOURS: usize = 16;
/// More keys than this are seldom staged at a time.
const REMEMBERED_KEYS: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// For a new base to reach the last member.
const SPREADS_WITHIN: Duration = Duration::from_millis(500);

/// The row of each key that was last staged with bytes. The index can't be walked backwards, to a newer neighbour.
pub struct LastStaged(Shared<LruCache<Key, Key>>);

impl Default for LastStaged {
    fn default() -> Self {
        Self(Shared::new(LruCache::new(REMEMBERED_KEYS)))
    }
}

/// A row with the base for a delta, and that base's blob.
struct Lender {
    at: Key,
    item: Item,
    base_blob: Value,
}

/// What is stored for a row's content.
struct Stored {
    encoded: Encoded,
    base: Option<Mirrored>,
    lender: Option<Key>,
}

type Refusable<T> = Served<std::result::Result<T, MirrorRefusal>>;

impl Leader {
    /// Returns the command, and the blob that goes with it.
    pub(super) async fn plan_staging(
        &self,
        key: &Key,
        id: Version,
        stage: Stage,
    ) -> Refusable<(StageCommand, Option<Value>)> {
        let Stage { ticket, round, order, row, content, .. } = stage;
        let has_room = self.cx.with(|replicas, _| Some(replicas.serving(key)?.range().span.covers(&key.history())));
        if !has_room.ok_or_else(|| self.cx.elsewhere(key))? {
            return Err(Error::TooManyVersions.into());
        }
        let command = StageCommand { ticket, round, row, put: None, base: None, lender: None };
        let Some(row) = command.row.as_ref().filter(|_| order.is_none_or(|order| !order.is_marker)) else {
            return Ok(Ok((command, None)));
        };
        let Some(content) = content else {
            let lender = self.twin(key, order, row).await?;
            return Ok(lender
                .map(|it| (StageCommand { lender: Some(it), ..command }, None))
                .ok_or(MirrorRefusal::LacksValue));
        };
        let fingerprint = content.fingerprint;
        let stored = match content.packing {
            Packing::Delta { .. } => self.adopt_delta(key, order, content).await?,
            Packing::Plain | Packing::Compressed => self.adopt_whole(key, order, content).await?,
        };
        Ok(stored.map(|Stored { encoded: Encoded { blob, form }, base, lender }| {
            // A key with a history is likely to get deltas.
            if order.is_some() && lender.is_none() && !form.is_default() {
                self.encoder.cache(id, blob.copied());
            }
            self.last_staged.0.with(|last| last.put(key.clone(), key.staged_row(order)));
            let put = Some(Put { fingerprint, date: None, attributes: Default::default(), form });
            (StageCommand { put, base, lender, ..command }, Some(blob))
        }))
    }

    /// The first of the key's rows near that place which is wanted. Those that were staged last come first.
    async fn neighbour(
        &self,
        key: &Key,
        order: Option<Order>,
        is_wanted: impl Fn(&Record) -> bool + Send + 'static,
    ) -> Served<Option<(Key, Record)>> {
        let (view, key) = (self.cx.env(|env| env.store.view().clone()), key.clone());
        let last = self.last_staged.0.with(|last| last.get(&key).cloned());
        let look = move |view: &View| {
            neighbours(view, &key, order, last).find(|row| !row.as_ref().is_ok_and(|it| !is_wanted(&it.1))).transpose()
        };
        Ok(self.cx.unless_stalled(self.cx.read_index(&view, look)).await??)
    }

    /// A row of the key that has this one's value. The current one is tried first, as no other row is staged in its place.
    async fn twin(&self, key: &Key, order: Option<Order>, row: &Row) -> Served<Option<Key>> {
        self.cx.warm([key]).await?;
        if self.cx.env(|env| env.store.view().item(key))?.is_some_and(|current| has_value_of(&current.item, row)) {
            return Ok(Some(key.clone()));
        }
        let wanted = row.clone();
        let mut found = self.neighbour(key, order, move |record| has_value_of(&record.item, &wanted)).await?;
        if found.is_none() {
            (found, _) = reads::find_kept(&self.cx, key, Selector::Version(VersionId::Named(row.version))).await?;
        }
        Ok(found.filter(|(_, record)| has_value_of(&record.item, row)).map(|(at, _)| at))
    }

    async fn adopt_delta(&self, key: &Key, order: Option<Order>, content: Content) -> Refusable<Stored> {
        let Content { blob, fingerprint, packing: Packing::Delta { spent_bytes, sketch }, base: name } = content else {
            unreachable!("it is a delta")
        };
        // A purge's rewrite keeps the name, and not the base.
        let has_base = move |it: &Record| it.item.mirrored() == name && !matches!(it.item.form, Form::Rewritten { .. });
        let found = self.neighbour(key, order, move |record| has_base(record) && !record.needs_repair()).await?;
        let Some(Lender { at, item, base_blob }) = self.read_base(found).await else {
            return Ok(Err(MirrorRefusal::LacksBase));
        };
        let form = Form::Delta { stored: blob.fingerprint(), base: oncekv_codec::base_of(&item), spent_bytes, sketch };
        let blobs = [blob.clone(), base_blob];
        let Some(value) = self.cx.compute(move || oncekv_codec::decode(fingerprint, form, &blobs)).await else {
            return Ok(Err(MirrorRefusal::LacksBase));
        };
        // Memory and room are set aside by a value's size.
        Ok(Ok(match blob.size_bytes() <= value.size_bytes() && self.may_build_on(key, &item).await {
            true => Stored { encoded: Encoded { blob, form }, base: name, lender: Some(at) },
            false => self.encode_whole(key, value).await,
        }))
    }

    async fn adopt_whole(&self, key: &Key, order: Option<Order>, content: Content) -> Refusable<Stored> {
        let Content { blob, fingerprint, packing, base } = content;
        let form =
            if packing == Packing::Plain { Form::Plain } else { Form::Compressed { stored: blob.fingerprint() } };
        let (blobs, bytes) = ([blob.clone()], (packing != Packing::Plain).then_some(fingerprint.size_bytes.into()));
        let decode = move || oncekv_codec::decode(fingerprint, form, &blobs);
        let value = if bytes.is_some() { self.cx.compute_on(bytes, decode).await } else { decode() };
        let Some(value) = value else { return Ok(Err(MirrorRefusal::Damaged)) };
        if base.is_none()
            && let Some(delta) = self.encode_delta(key, order, &value).await?
        {
            return Ok(Ok(delta));
        }
        let may_compress = self.cx.env(|env| env.settings.compression.covers(key));
        Ok(Ok(match !form.is_plain() && may_compress && blob.size_bytes() <= value.size_bytes() {
            true => Stored { encoded: Encoded { blob, form }, base, lender: None },
            false => Stored { base, ..self.encode_whole(key, value).await },
        }))
    }

    async fn encode_whole(&self, key: &Key, value: Value) -> Stored {
        let settings = |env: &mut crate::env::Env| {
            (env.settings.compression.suits(key, &value), env.settings.compression.sketches(key, &value))
        };
        let (looks_compressible, is_sketched) = self.cx.env(settings);
        let mut encoded = match looks_compressible {
            true => self.cx.compute_on(Some(value.size_bytes()), move || oncekv_codec::compress(&value)).await,
            false => Encoded { blob: value, form: Form::Plain },
        };
        if is_sketched && encoded.form == Form::Plain {
            encoded.form = Form::Sketched { sketch: oncekv_codec::sketch(encoded.blob.bytes()) };
        }
        Stored { encoded, base: None, lender: None }
    }

    /// `None` if the value is better stored whole.
    async fn encode_delta(&self, key: &Key, order: Option<Order>, value: &Value) -> Served<Option<Stored>> {
        if !self.cx.env(|env| {
            let compression = &env.settings.compression;
            compression.keeps_earlier(key) && (compression.suits(key, value) || compression.sketches(key, value))
        }) {
            return Ok(None);
        }
        let has_bytes = |record: &Record| record.item.size_bytes() > 0 && !record.needs_repair();
        let found = self.neighbour(key, order, has_bytes).await?;
        let ancestry = found.as_ref().and_then(|(_, record)| Ancestry::of(&record.item, value.size_bytes()));
        let Some((ancestry, found)) = ancestry.filter(|it| !it.is_spent(value.size_bytes())).zip(found) else {
            return Ok(None);
        };
        if found.1.item.form.sketch().is_some() {
            let (comparison, value) = (Comparison::of(&found.1.item, value.size_bytes()), value.clone());
            if !self.cx.compute(move || comparison.is_some_and(|it| it.finds_likeness(value.bytes()))).await {
                return Ok(None);
            }
        }
        let Some(Lender { at, item, base_blob }) = self.read_base(Some(found)).await else { return Ok(None) };
        let value = value.clone();
        let difference = self.cx.compute(move || oncekv_codec::differ(&value, ancestry, base_blob.bytes())).await;
        let Difference::Small(encoded) = difference else { return Ok(None) };
        let base = item.mirrored().filter(|_| !matches!(item.form, Form::Rewritten { .. }));
        Ok(self.may_build_on(key, &item).await.then_some(Stored { encoded, base, lender: Some(at) }))
    }

    /// `None` also if the base can't be read here.
    async fn read_base(&self, row: Option<(Key, Record)>) -> Option<Lender> {
        let (at, record) = row?;
        let name = record.item.base_version();
        let base_blob = match self.encoder.cached(name) {
            Some(blob) => blob,
            None => {
                let located = record.locate_version(&at, name).expect("an item has its base");
                let blob = self.cx.values(self.cx.env(|env| env.store.read(vec![located]))).await.pop().flatten()?;
                self.encoder.cache(name, blob.copied());
                blob
            }
        };
        Some(Lender { at, item: record.item, base_blob })
    }

    /// The first delta on a base is made only once every member has that. It waits for those that are up.
    async fn may_build_on(&self, key: &Key, lender: &Item) -> bool {
        let (cx, deadline) = (&self.cx, self.cx.now() + SPREADS_WITHIN);
        if !cx.env(|env| env.settings.compression.keeps_earlier(key)) {
            return false;
        }
        if matches!(lender.form, Form::Delta { .. }) {
            return true;
        }
        loop {
            let seen = cx.with(|replicas, env| {
                let own = replicas.owner(key)?;
                let are_able = own.range().voters().all(|node| env.peers.is_able(node));
                Some((own.has_spread(lender.base_version(), &env.peers), are_able))
            });
            match seen {
                Some((true, _)) => return true,
                Some((false, true)) if cx.now() < deadline => cx.sleep_exactly(SPREADS_WITHIN / 200).await,
                _ => return false,
            }
        }
    }
}

/// The `last` staged row, the staged ones below that place, the current value, staged and not, and the kept ones from there on.
fn neighbours<'a>(
    view: &'a View,
    key: &'a Key,
    order: Option<Order>,
    last: Option<Key>,
) -> impl Iterator<Item = Result<(Key, Record)>> + 'a {
    let one = move |at: Key| view.item(&at).transpose().map(|record| Ok((at, record?)));
    let staged = [key.staged_rows().from(&key.staged_row(order).successor())];
    let staged = staged.into_iter().flat_map(move |span| view.items(&span).take(NEIGHBOURS));
    let single = [key.staged_row(order), key.staged_row(None), key.clone()].into_iter().dedup().filter_map(one);
    let kept = history::kept_from(view, key, order).take(NEIGHBOURS);
    last.into_iter().filter_map(one).chain(staged).chain(single).chain(kept)
}
