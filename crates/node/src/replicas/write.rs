//! Applies the entries that store and delete items. A put only points its key at the blob that the log has already written.

use super::{
    decide::{Decision, decide},
    guesses::Certainty,
    receipts,
    table::Replicas,
    watchers::Fate,
};
use crate::{env::Env, records};
use oncekv_replication::{SpanDeletion, WriteCommand};
use oncekv_storage::{Place, Record, Result};
use oncekv_types::{AsOf, Item, Key, Outcome, RangeId, Step, Version};
use oncekv_wire::{Origin, Receipt};

/// One entry, while it is being applied.
pub(super) struct Applying<'a> {
    pub replicas: &'a mut Replicas,
    pub env: &'a mut Env,
    pub range: RangeId,
    pub as_of: AsOf,
}

impl Applying<'_> {
    pub fn write(&mut self, version: Version, write: WriteCommand, place: Place) -> Result<Fate> {
        let store = self.env.store.writable(self.replicas.custody);
        let replica = self.replicas.at(self.range);
        let body = write.body();
        if let Some(text) = &write.idempotency_key
            && let Some(first) = receipts::find(store.view(), &replica.range().span.start, &write.key, text)?
        {
            store.discard(place);
            return Ok(Fate::Written(first.first_write().answer_for(body, write.digest)));
        }
        replica.meter.note_write(&write.key, write.stored_bytes().unwrap_or(0));
        let (old, certainty) = (store.replaced_by_entry(&write.key)?, Certainty::of(store, &write, self.as_of));
        let old = old.as_deref();
        let WriteCommand { key, put, condition, idempotency_key, edit, digest } = write;
        let outcome = match decide(old.map(|old| &old.item), version, &condition, put, edit) {
            Decision::Void => {
                store.discard(place);
                return Ok(Fate::Void);
            }
            Decision::Refuse(outcome) => {
                store.discard(place);
                outcome
            }
            Decision::Store(item) => {
                // A purge's rewrite keeps the version.
                if item.version == version {
                    self.replicas.client_bytes += body.map_or(0, |body| u64::from(body.size_bytes));
                }
                self.store(&key, old, item, certainty.as_of(old), place)
            }
            Decision::Delete => {
                old.into_iter().for_each(|old| self.delete(&key, old));
                Outcome::Deleted
            }
        };
        if let Some((text, origin)) = idempotency_key.zip(certainty.origin(&outcome)) {
            let receipt = Receipt { body, outcome, aged: false, step: None, origin: Some(origin), digest };
            records::save_receipt(
                self.env.store.writable(self.replicas.custody),
                &receipts::key(&key, &text),
                &receipt,
            );
        }
        Ok(Fate::Written(outcome))
    }

    pub fn delete_span(&mut self, SpanDeletion { step, found, idempotency_key }: SpanDeletion) -> Result<Step> {
        let (view, start) = (self.env.store.view().clone(), &self.replicas.at(self.range).range().span.start);
        if let Some(first) = receipts::find(&view, start, &step.start, &idempotency_key)?.and_then(|it| it.step) {
            return Ok(first);
        }
        let mut done = Step { keys: 0, next: step.end };
        for row in view.items(&found) {
            let (key, record) = row?;
            self.delete(&key, &record);
            done.keys += 1;
        }
        let (origin, outcome) = (Some(Origin { as_of: self.as_of, is_guess: false }), Outcome::Deleted);
        let receipt = Receipt { body: None, outcome, aged: false, step: Some(done.clone()), origin, digest: None };
        let store = self.env.store.writable(self.replicas.custody);
        records::save_receipt(store, &receipts::key(&step.start, &idempotency_key), &receipt);
        Ok(done)
    }

    /// Every entry that gives a key an item does so here.
    fn store(&mut self, key: &Key, old: Option<&Record>, item: Item, as_of: Option<AsOf>, place: Place) -> Outcome {
        let (version, modified_unix_ms, today) = (item.version, item.modified_unix_ms, self.env.today());
        self.replicas.at(self.range).count_mut().replace(key, old.map(|old| &old.item), Some(&item));
        self.env.store.writable(self.replicas.custody).put(key, old, item, as_of, place);
        self.env.past_dates.note_stored(modified_unix_ms, today);
        Outcome::Stored { version, modified_unix_ms }
    }

    /// Every entry that takes a key's item away does so here.
    fn delete(&mut self, key: &Key, old: &Record) {
        let today = self.env.today();
        self.replicas.at(self.range).count_mut().replace(key, Some(&old.item), None);
        self.env.store.writable(self.replicas.custody).delete(key, old);
        self.env.past_dates.note_deleted(key, old.item.modified_unix_ms, today);
    }
}
