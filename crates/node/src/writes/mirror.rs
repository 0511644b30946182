//! A leader's part in a mirror's change. It stores the source's own blob, once that has given the value.
//!
//! So the key then has the source's base, and the source's later deltas and edits need bring none.

use super::lead::Leader;
use crate::{reads, replicas::tombstones, task::Served};
use bytes::Bytes;
use oncekv_codec::Encoded;
use oncekv_replication::{MirrorCommand, Put};
use oncekv_types::{
    Base, Form, GivenDate, Item, Keep, Key, MirrorChange, MirrorRefusal, Mirrored, Outcome, RangeId, Selector, Value,
    Version, VersionId,
};

/// What is proposed for a change.
pub(super) struct Mirroring {
    pub command: MirrorCommand,
    pub put: Option<(Put, Value)>,
    pub keep: Option<Keep>,
}

struct HeldBase {
    base: Base,
    blob: Value,
    /// All members have it, so a delta may build on it.
    has_spread: bool,
}

impl Leader {
    pub(super) async fn plan_mirroring(
        &self,
        range: RangeId,
        key: &Key,
        id: Version,
        MirrorChange { item, blob, ticket, .. }: MirrorChange,
    ) -> Served<Result<Mirroring, Outcome>> {
        let rule = self.cx.env(|env| env.keep(key));
        let spares_null =
            rule.is_some_and(|rule| rule.is_suspended) && self.spares_null_version(key, item.is_none()).await?;
        let Some(item) = item else {
            let keep = rule.filter(|_| spares_null).map(|rule| Keep { restores: Some(id), ..rule });
            return Ok(Ok(Mirroring { command: MirrorCommand { ticket, stores: None }, put: None, keep }));
        };
        if self.has_expired_here(key, &item)? {
            return Ok(Err(Outcome::NotMirrored(MirrorRefusal::Expired)));
        }
        let source_base = Mirrored::with_base(item.base_version());
        let held = if item.keeps_earlier() { self.held_base(range, key, source_base).await? } else { None };
        if item.keeps_earlier() && held.is_none() {
            return Ok(Err(Outcome::NotMirrored(MirrorRefusal::LacksBase)));
        }
        let source = item.clone();
        let adopt = move || match held {
            Some(HeldBase { base, blob: base_blob, has_spread }) => {
                oncekv_codec::adopt_on_base(&source, blob, base, base_blob, has_spread)
            }
            None => oncekv_codec::adopt(&source, blob),
        };
        let Some((fingerprint, Encoded { blob, form })) = self.cx.compute(adopt).await else {
            return Ok(Err(Outcome::NotMirrored(MirrorRefusal::Damaged)));
        };
        let has_source_base = !item.keeps_earlier() || matches!(form, Form::Delta { .. });
        let mirrored = if has_source_base { source_base } else { Mirrored::with_base(item.version) };
        if let Form::Compressed { .. } = form {
            self.replace_cached_base(key, id, &blob)?;
        }
        let date = Some(GivenDate { is_shared: item.shares_date(), ..GivenDate::new(item.modified_unix_ms) });
        let keep = Some(self.cx.with(|replicas, _| {
            let own = replicas.serving(key).filter(|own| own.stamps().has_kept);
            let may_have_twin = own.is_some_and(|own| own.range().span.covers(&key.history()));
            keep_with_id_of(&item, rule, may_have_twin, spares_null)
        }));
        let put = Put { fingerprint, date, attributes: item.attributes, form };
        let command = MirrorCommand { ticket, stores: Some((item.version, mirrored)) };
        Ok(Ok(Mirroring { command, put: Some((put, blob)), keep }))
    }

    /// A client's write under suspension erases a kept null version. A mirror's spares one that no mirror has stored.
    /// Its delete doesn't say whether the source has erased any, and so leaves that to the comparison of versions.
    async fn spares_null_version(&self, key: &Key, deletes: bool) -> Served<bool> {
        let null = Selector::Version(VersionId::Null);
        self.cx.warm([key]).await?;
        if self.cx.env(|env| env.store.view().item(key))?.is_some_and(|current| null.matches(&current.item)) {
            return Ok(false);
        }
        let (found, _) = reads::find_kept(&self.cx, key, null).await?;
        Ok(found.is_some_and(|(_, kept)| (deletes || kept.item.mirrored().is_none()) && !kept.item.is_marker()))
    }

    /// Or the mirror would bring it back again and again, until it has expired at the source too.
    fn has_expired_here(&self, key: &Key, item: &Item) -> Served<bool> {
        self.cx.env(|env| {
            let is_due =
                env.rules.latest().expiry_unix_ms(key, item).is_some_and(|unix_ms| unix_ms <= env.today_unix_ms());
            let tombstone = if is_due { tombstones::get(env.store.view(), key)? } else { None };
            Ok(tombstone.is_some_and(|deleted| deleted.modified_unix_ms == item.modified_unix_ms))
        })
    }

    /// A key that has had deltas is likely to get more.
    fn replace_cached_base(&self, key: &Key, id: Version, blob: &Value) -> Served<()> {
        let record = self.cx.env(|env| env.store.record_to_replace(key)).transpose()?.flatten();
        if let Some(Form::Delta { base, .. }) = record.map(|record| record.item.form) {
            self.encoder.uncache(base.blob.version);
            self.encoder.cache(id, own_copy(blob));
        }
        Ok(())
    }

    async fn held_base(&self, range: RangeId, key: &Key, wanted: Mirrored) -> Served<Option<HeldBase>> {
        self.cx.warm([key]).await?;
        let record = self.cx.env(|env| env.store.look_up_to_replace(key))?;
        // A purge's rewrite keeps the mark, and not the base.
        let Some(record) = record.filter(|record| {
            let item = &record.item;
            item.mirrored() == Some(wanted)
                && !matches!(item.form, Form::Rewritten { .. })
                && self.encoder.has_all_blobs(record)
        }) else {
            return Ok(None);
        };
        let base = oncekv_codec::base_of(&record.item);
        let name = base.blob.version;
        let mut blob = self.encoder.cached(name);
        if blob.is_none() {
            let located = record.locate_version(key, name).expect("an item has its base");
            blob = self.cx.values(self.cx.env(|env| env.store.read(vec![located]))).await.pop().flatten();
            blob.iter().for_each(|blob| self.encoder.cache(name, own_copy(blob)));
        }
        let has_spread = self.cx.env(|env| env.settings.compression.deltas)
            && self.encoder.spread.allows(range, key, &[(name, record.item.keeps_earlier())]).await;
        Ok(blob.map(|blob| HeldBase { base, blob, has_spread }))
    }
}

/// The target's rule says how much is kept. It may not be the one that the item was written under, and so doesn't decide its id.
/// It replaces any version that has that id, as the target's own last writes before a switch do.
fn keep_with_id_of(item: &Item, rule: Option<Keep>, may_have_twin: bool, spares_null: bool) -> Keep {
    let (is_null, id) = (item.id() == VersionId::Null, item.first_version());
    match rule {
        None if is_null && id == item.version && !may_have_twin => Keep::unversioned(),
        Some(rule) if is_null && id == item.version && rule.is_suspended && !spares_null => rule,
        _ => Keep { every_s: Some(Keep::ENDLESS_S), is_suspended: is_null, restores: Some(id), ..Keep::default() },
    }
}

/// The cache must share no larger buffer.
fn own_copy(blob: &Value) -> Value {
    Value::new(Bytes::copy_from_slice(blob.bytes()))
}
