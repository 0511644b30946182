//! Applies the entries that stage a batch's value as a delta or a tail. The staged key shares the blobs that those build on
//! with the key that the value is for, its *lender*.
//!
//! Invariant: as for a write by itself, a key takes such an item only while it has those very blobs. See `judge`.

use super::{
    guesses::Certainty,
    intents::{self, Aim, Intent},
    watchers::Fate,
    write::Applying,
};
use oncekv_replication::Put;
use oncekv_storage::{Place, Record, Result};
use oncekv_types::{AsOf, BatchOutcome, Form, Item, Key, Outcome, Version};
use oncekv_wire::{Clause, Holder};

impl Applying<'_> {
    /// The staged key has no intent.
    pub fn stage_delta(
        &mut self,
        (staged, version): (&Key, Version),
        Put { fingerprint, attributes, form, .. }: Put,
        (holder, lender): (&Holder, &Key),
        certainty: &Certainty,
        place: Place,
    ) -> Result<Fate> {
        let Form::Delta { base, .. } = form else { panic!("{form:?} needs no lender") };
        let lent = self.env.store.writable(self.replicas.custody).replaced_by_entry(lender)?;
        if lent.is_none_or(|lent| lent.item.blobs().last() != Some(base.blob)) {
            return Ok(self.refuse(place, Fate::Conflict));
        }
        let (tail, stamped, versioning) = (None, None, None);
        let mut item = Item { version, fingerprint, modified_unix_ms: 0, attributes, form, tail, stamped, versioning };
        self.lock(staged, Intent::new(holder.clone(), Aim::Discard))?;
        let old = self.env.store.writable(self.replicas.custody).replaced_by_entry(staged)?;
        self.date(staged, old.as_deref(), &mut item, None)?;
        let stored = Outcome::Stored { version, modified_unix_ms: item.modified_unix_ms, is_kept: None };
        self.replicas.client_bytes += u64::from(fingerprint.size_bytes);
        self.store(staged, old.as_deref(), item, certainty.as_of(old.as_deref()), place)?;
        self.env.store.share_blob(lender, staged, base.blob)?;
        Ok(Fate::Written(stored))
    }

    pub fn stage_tail(
        &mut self,
        holder: Holder,
        clause @ Clause { key: staged, .. }: &Clause,
        as_of: impl Fn(Option<&Record>) -> Option<AsOf>,
    ) -> Result<Fate> {
        let (lender, extension) = clause.extended().expect("its phase is for that");
        let is_free = intents::get(self.env.store.view(), self.replicas.at(self.range), staged)?.is_none();
        let store = self.env.store.writable(self.replicas.custody);
        let (lent, old) = (store.replaced_by_entry(lender)?, store.replaced_by_entry(staged)?);
        let Some(lent) = lent.filter(|it| is_free && Some(it.item.version) == clause.read && it.item.takes(extension))
        else {
            return Ok(Fate::Conflict);
        };
        let version = holder.batch.version(clause.operation.expect("a guard edits nothing").into());
        let (mut item, applied) = (lent.item.extended(version, extension), BatchOutcome::Applied(holder.batch));
        self.lock(staged, Intent::new(holder, Aim::Discard))?;
        self.date(staged, old.as_deref(), &mut item, None)?;
        self.replicas.client_bytes += extension.patch.len() as u64;
        self.share((lender, &lent), staged, old.as_deref(), item, as_of(old.as_deref()))?;
        Ok(Fate::Written(Outcome::Batch(applied)))
    }
}
