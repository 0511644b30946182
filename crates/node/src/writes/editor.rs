//! Works out, on the leader, what a patch does to its key.
//!
//! Whatever it finds goes through the log, a refusal too, and counts only if the key still has the version that it was
//! found for. So every answer is linearizable, and has its receipt.
//!
//! A short patch joins the item's tail, as it came, and the value is not even read. When the tail is full, the new value
//! is stored as a put's would be. As with a delta, a tail grows only on blobs that have [spread](super::spread).
//! `journal/edits.md` has the costs.
//!
//! A [put that comes as a patch](PatchedPut) goes the same way. But its client has the value, so whatever would refuse or
//! delay an edit has it send that instead. Such a refusal decides nothing, and so needs no entry.
//! Such a put joins a tail unread only if checksums show that its client had the right base. Any other is made and compared first.

use super::{admission::Ready, encoder::Encoder};
use crate::{
    cx::Cx,
    memory::{Line, Memory, Need},
    recovery::ValueRepair,
    replicas::{Fate, receipts},
    scheduler::OVERHEAD_BYTES,
    task::Served,
};
use futures_channel::oneshot::Sender;
use oncekv_codec::{Digests, Encoded, ExpandedBase};
use oncekv_replication::{Action, EditCommand, Effect, Put, WriteCommand};
use oncekv_storage::Record;
use oncekv_types::{
    Claim, Error, Few, Form, Format, Item, KEPT_TAIL_BYTES, Key, MAX_TAIL_BYTES, Misfit, PIECES, Patch, PatchedPut,
    RangeId, Value, Versions, is_derived,
};
use std::sync::Arc;

/// A tail is full at this many times the cube root of its blobs' size: 2 KB for 9 KB, and 10 KB for a megabyte.
const TAIL_SCALE: f64 = 96.0;
/// A fold copies the value for each patch but an append. A tail ends once that comes to about this much.
const FOLD_COPY_BYTES: u64 = 512 << 20;

/// An attempt at a patch, which waits for its round.
pub struct Asked {
    /// Its command has no edit yet.
    pub write: Box<Ready>,
    pub patch: Patch,
    pub fate: Sender<Fate>,
}

impl Asked {
    pub fn weight_bytes(&self) -> u64 {
        self.patch.edits.size_bytes() + OVERHEAD_BYTES
    }
}

/// One key, as it will be once the edits so far of a round have applied.
pub struct Draft<'a> {
    key: &'a Key,
    record: Option<Arc<Record>>,
    idempotency_keys: Vec<String>,
    /// An edit of this round has found its blobs safe to build on.
    is_extended: bool,
    /// No more edits go into the round: none was waiting, or the last took the value's bytes.
    pub is_closed: bool,
}

pub struct Editor {
    cx: Cx,
    encoder: Arc<Encoder>,
    repair: Arc<ValueRepair>,
    memory: Arc<Memory>,
}

impl Editor {
    pub fn new(cx: Cx, encoder: Arc<Encoder>, repair: Arc<ValueRepair>, memory: Arc<Memory>) -> Self {
        Self { cx, encoder, repair, memory }
    }

    pub async fn open<'a>(&self, key: &'a Key) -> Served<Draft<'a>> {
        let record = match self.cx.env(|env| env.store.record_to_replace(key)) {
            Some(record) => record?,
            None => {
                Box::pin(self.cx.warm([key])).await?;
                self.cx.env(|env| env.store.look_up_to_replace(key))?
            }
        };
        Ok(Draft { key, record, idempotency_keys: Vec::new(), is_extended: false, is_closed: false })
    }

    /// Completes the edit's write. `has_more` says that other edits wait behind this one.
    pub async fn plan(&self, draft: &mut Draft<'_>, asked: &mut Asked, has_more: bool) -> Served<()> {
        let from = draft.record.as_ref().map(|record| record.item.version);
        let mut folded = None;
        let effect = self.effect(draft, asked, has_more, &mut folded).await?;
        let edit = match &asked.patch.put {
            Some(put) => EditCommand::of_put(put.fingerprint, from, effect),
            None => EditCommand { body: asked.patch.edits.fingerprint(), from, effect },
        };
        asked.write.command.action = Action::Edit(edit, folded);
        Ok(())
    }

    /// If that is to fold the tail, `folded` gets the put, and the write its blob.
    async fn effect(
        &self,
        draft: &mut Draft<'_>,
        asked: &mut Asked,
        has_more: bool,
        folded: &mut Option<Put>,
    ) -> Served<Effect> {
        let (command, record) = (&asked.write.command, draft.record.as_deref());
        let put = asked.patch.put.as_deref();
        if put.is_some_and(|put| !record.is_some_and(|record| self.is_base(record, &asked.patch, put))) {
            return Err(Error::NeedsValue.into());
        }
        let does_nothing =
            !command.condition.holds(record.map(|it| &it.item)) || (put.is_none() && self.is_repeat(draft, command)?);
        draft.idempotency_keys.extend(command.idempotency_key.clone());
        if does_nothing {
            return Ok(Effect::Nothing);
        }
        let Some(record @ Record { item, .. }) = record else { return Ok(Effect::Refuse(Misfit::Absent)) };
        if item.attributes.contains_key(PIECES) {
            return Ok(Effect::Refuse(Misfit::InPieces));
        }
        let size_bytes = match asked.patch.reach.size_after(item) {
            Ok(size_bytes) => size_bytes,
            Err(misfit) => return Ok(Effect::Refuse(misfit)),
        };
        let Patch { edits, claims, .. } = &asked.patch;
        let kept = || item.attributes.iter().filter(|(name, _)| !is_derived(name));
        let joins_tail = put.is_none_or(|put| kept().eq(put.attributes.iter()))
            && self.fits_tail(draft.key, item, &asked.patch, size_bytes, has_more)
            && (draft.is_extended || self.may_extend(asked.write.range, draft.key, Some(record)).await);
        draft.is_extended = joins_tail;
        if !joins_tail || !claims.is_empty() || put.is_some_and(|put| !item.is_base_of(put, edits.bytes())) {
            draft.is_closed = true;
            // The blobs, a delta's base, and the value as they give it, as the patches make it, and as it is moved about.
            let formed_bytes = u64::from(item.formed_fingerprint().size_bytes);
            let base_bytes = if let Form::Delta { base, .. } = item.form { base.expanded_bytes } else { None };
            let bytes =
                item.stored_bytes() + base_bytes.map_or(0, u64::from) + formed_bytes + item.size_bytes() + size_bytes;
            let need = Need { line: Line::Edits, caller: self.cx.env(|env| env.id), bytes };
            let _reservation = self.memory.take(need, false).await?;
            let Some(value) = Box::pin(self.new_value(draft.key, item, &asked.patch)).await? else {
                return Ok(Effect::Refuse(Misfit::WrongDigest));
            };
            if put.is_some_and(|put| put.fingerprint != value.0.fingerprint()) {
                return Err(Error::NeedsValue.into());
            }
            if !joins_tail {
                let (mut stored, blob) = Box::pin(self.fold(draft.key, item, &asked.write, value)).await?;
                put.iter().for_each(|put| stored.attributes = put.attributes.clone());
                (*folded, asked.write.blob) = (Some(stored), Some(blob));
                return Ok(Effect::Put);
            }
        }
        // It is dated as it applies.
        let mut extension = item.extension(edits.bytes().clone(), size_bytes as u32, 0);
        let may_claim = |_: &_| self.cx.env(|env| env.formats.active()) >= Format::EIGHTH;
        extension.claimed_checksum = put.filter(may_claim).map(|put| put.fingerprint.checksum);
        // A put may be a repeat, on which nothing must build.
        if has_more && put.is_none() {
            let item = item.extended(asked.write.version, &extension);
            Arc::make_mut(draft.record.as_mut().expect("it has an item")).item = item;
        } else {
            draft.is_closed = true;
        }
        Ok(Effect::Extend(extension))
    }

    fn is_base(&self, record: &Record, patch: &Patch, put: &PatchedPut) -> bool {
        record.item.version == put.base
            && patch.reach.size_after(&record.item) == Ok(put.fingerprint.size_bytes.into())
            && self.encoder.has_all_blobs(record)
    }

    /// A repeat does nothing, so the round's later edits must not build on it. One that names a version fails its
    /// condition, and so needs no look.
    fn is_repeat(&self, draft: &Draft, command: &WriteCommand) -> oncekv_storage::Result<bool> {
        let Some(text) = &command.idempotency_key else { return Ok(false) };
        if matches!(command.condition.if_match, Some(Versions::OneOf(_))) {
            return Ok(false);
        }
        let receipt = self.cx.with(|replicas, env| match replicas.owner(draft.key) {
            Some(own) => receipts::find(env.store.view(), &own.range().span.start, draft.key, text),
            None => Ok(None),
        })?;
        Ok(receipt.is_some() || draft.idempotency_keys.contains(text))
    }

    /// `size_bytes` is what the patch makes of the item's value.
    pub fn fits_tail(&self, key: &Key, item: &Item, patch: &Patch, size_bytes: u64, has_more: bool) -> bool {
        item.tail_bytes() + patch.edits.bytes().len() < self.tail_limit_bytes(key, item, patch, size_bytes, has_more)
    }

    /// Whether the blobs of a record in a range that is led here are safe to build on.
    pub async fn may_extend(&self, range: RangeId, key: &Key, record: Option<&Record>) -> bool {
        let Some(Record { item, .. }) = record.filter(|record| self.encoder.has_all_blobs(record)) else {
            return false;
        };
        let is_built_on = |blob| item.tail.is_some() || blob != item.blob();
        let bases: Few<_> = item.blobs().map(|blob| (blob.version, is_built_on(blob))).collect();
        self.encoder.spread.allows(range, key, &bases).await
    }

    /// Each checkpoint writes a changed tail again, and each fold a delta or the whole value. Their sum is least for a
    /// tail that grows as the cube root of the stored size.
    fn tail_limit_bytes(&self, key: &Key, item: &Item, patch: &Patch, size_bytes: u64, has_more: bool) -> usize {
        let copies = FOLD_COPY_BYTES / size_bytes.max(1);
        let most_bytes = match patch.reach.is_append {
            true => MAX_TAIL_BYTES,
            false => MAX_TAIL_BYTES.min((copies * patch.edits.size_bytes()) as usize),
        };
        let keeps_all = self.cx.env(|env| env.keep(key)).is_some_and(|keep| keep.every_s.is_none());
        let most_bytes = if keeps_all { most_bytes.min(KEPT_TAIL_BYTES) } else { most_bytes };
        // Those behind it may all do nothing, and leave this tail for good. An append's hides no removed bytes.
        if has_more && patch.reach.is_append && patch.claims.is_empty() && patch.put.is_none() {
            return most_bytes;
        }
        // The removed bytes may be those that didn't compress. With a delta, the blobs may be twice too large already.
        let blob_bytes = item.stored_bytes() - item.tail_bytes() as u64;
        let removed_bytes = u64::from(item.formed_fingerprint().size_bytes).saturating_sub(size_bytes);
        let has_shrunk = removed_bytes > blob_bytes / if matches!(item.form, Form::Delta { .. }) { 10 } else { 2 };
        if has_shrunk || !self.cx.env(|env| env.settings.compression.keeps_earlier(key)) {
            return 0;
        }
        most_bytes.min((TAIL_SCALE * (blob_bytes as f64).cbrt()).max(1024.0) as usize)
    }

    /// `None` if it has not the digests that are claimed for it.
    async fn new_value(&self, key: &Key, item: &Item, patch: &Patch) -> Served<Option<(Value, ExpandedBase)>> {
        let is_put = patch.put.is_some();
        let blobs = self.blobs(key, item, is_put).await?;
        let at_hand = self.encoder.cached_expanded(item.base_version());
        let (item, Patch { edits, claims, .. }) = (item.clone(), patch.clone());
        let bytes = item.size_bytes() + item.stored_bytes() + edits.size_bytes();
        let work = move || {
            let (value, base) = oncekv_codec::fold(&item, &blobs, at_hand, edits.bytes())?;
            Some(has_digests(&value, claims).then_some((value, base)))
        };
        Ok(self.cx.compute_on(Some(bytes), work).await.ok_or(if is_put {
            Error::NeedsValue
        } else {
            Error::Unreadable
        })?)
    }

    async fn blobs(&self, key: &Key, item: &Item, is_put: bool) -> Served<Vec<Value>> {
        let cached = Vec::from_iter(item.blobs().map(|blob| self.encoder.cached(blob.version)));
        if cached.iter().all(Option::is_some) {
            return Ok(cached.into_iter().flatten().collect());
        }
        // Since the round began, this node may have lost the lead, or cleanup moved the blobs.
        let locate = || {
            self.cx.with(|replicas, env| {
                let leads = replicas.serving(key).is_some_and(|replica| replica.group().is_leader());
                let record =
                    env.store.look_up_to_replace(key)?.filter(|record| leads && record.item.blob() == item.blob());
                let located = record.ok_or_else(|| env.elsewhere(key))?.locate_all(key);
                Served::Ok(located.zip(&cached).filter(|(_, it)| it.is_none()).map(|(blob, _)| blob).collect())
            })
        };
        let read = match is_put {
            true => self.encoder.read_soon(locate()?).await.ok_or(Error::NeedsValue)?.into_iter().map(Some).collect(),
            false => self.repair.read_or_fetch(locate()?).await?,
        };
        let mut read = read.into_iter();
        match cached.iter().map(|cached| cached.clone().or_else(|| read.next()?)).collect() {
            Some(blobs) => Ok(blobs),
            None => locate().and(Err(Error::Unreadable.into())),
        }
    }

    async fn fold(
        &self,
        key: &Key,
        item: &Item,
        write: &Ready,
        (value, base): (Value, ExpandedBase),
    ) -> Served<(Put, Value)> {
        let fingerprint = value.fingerprint();
        let Encoded { blob, form } =
            self.encoder.encode_beside(write.range, key, write.version, value, Some(base)).await?;
        // The encoder keeps the base. The next fold will also need this delta, and no longer the last.
        if let Form::Delta { .. } = item.form {
            self.encoder.uncache(item.blob().version);
        }
        if let Form::Delta { .. } = form {
            self.encoder.cache(write.version, blob.clone());
        }
        let mut attributes = item.attributes.clone();
        attributes.retain(|name, _| !is_derived(name));
        Ok((Put { fingerprint, date: None, attributes, form }, blob))
    }
}

pub(super) fn has_digests(value: &Value, claims: Vec<Claim>) -> bool {
    let mut digests = Digests::new(claims);
    digests.update(value.bytes());
    digests.all_match()
}
