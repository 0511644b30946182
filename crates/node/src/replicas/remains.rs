//! Merges the incomplete copies of a range that is being forced, and keeps account of the keys that come off badly.
//!
//! Each key gets its latest item whose blobs some copy has. Edits leave a key's blobs as they are, so the item may come
//! from one copy, and the blobs from another.

use super::{receipts, table::Replicas};
use crate::{env::Env, records};
use bytes::Bytes;
use oncekv_replication::WriteCommand;
use oncekv_storage::{Located, Place, Record, Result, Store};
use oncekv_types::{AsOf, Item, Key, Outcome, Response, Setback, Setbacks, Span, Version};
use oncekv_wire::Receipt;
use std::collections::BTreeMap;

const MOST_NAMED: usize = 1000;

pub type Row = (Key, Item, Option<AsOf>);

#[derive(Default)]
pub struct Remains {
    pass: Pass,
    /// Other copies' rows for which those lack a blob.
    unreadable: Vec<Row>,
    /// Other copies' receipts. They wait, since one would keep its own write from applying, if the log here still has that.
    receipts: BTreeMap<Bytes, Receipt>,
    setbacks: BTreeMap<Key, Setback>,
}

/// Through all the other copies. A damaged row gives way to an older one only once each has been asked for its blobs.
#[derive(Default, PartialEq)]
enum Pass {
    #[default]
    First,
    FirstOfTwo,
    Second,
}

impl Remains {
    /// Takes those of another copy's intact rows that are missing or older here. Returns the blobs that are needed.
    pub fn adopt(
        &mut self,
        replicas: &mut Replicas,
        env: &mut Env,
        span: &Span,
        rows: Vec<Row>,
    ) -> Result<Vec<Located>> {
        replicas.disturb_copies(env, span);
        let store = env.store.writable(replicas.custody);
        // The operator has given up the values whose rows were lost here, and their copies may need the room.
        if store.keeps_unlisted() && store.needs_room_of_unlisted() && !rows.is_empty() {
            store.give_up_unlisted();
        }
        let mut needed = Vec::new();
        for (key, item, as_of) in rows {
            let own = store.view().item(&key)?;
            let is_kept = match &own {
                None => false,
                Some(own) if self.is_older(&key, own, &item, as_of) => false,
                Some(own) if !own.needs_repair() || has_blobs_of(&item, &own.item) => true,
                Some(_) if self.pass != Pass::Second => {
                    self.pass = Pass::FirstOfTwo;
                    true
                }
                Some(own) => {
                    if own.item.version != item.version {
                        self.note(key.clone(), Setback::Older);
                    }
                    false
                }
            };
            if !is_kept {
                store.put(&key, own.as_ref(), item, as_of, Place::default());
            }
            needed.extend(store.view().item(&key)?.iter().flat_map(|record| record.locate_missing(&key)));
        }
        Ok(needed)
    }

    /// Returns whether the copies have to be gone through again.
    pub fn end_pass(&mut self) -> bool {
        std::mem::replace(&mut self.pass, Pass::Second) == Pass::FirstOfTwo
    }

    pub fn set_aside(&mut self, unreadable: Vec<Row>) {
        self.unreadable.extend(unreadable);
    }

    /// Only those of writes that took effect. Of two under one name, one has expired, so it keeps the later.
    pub fn set_receipts_aside(&mut self, receipts: Vec<(Bytes, Receipt)>) {
        let time = |receipt: &Receipt| match receipt.outcome {
            Outcome::Stored { modified_unix_ms, .. } => Some(modified_unix_ms),
            Outcome::Deleted => Some(0),
            _ => None,
        };
        for (key, receipt) in receipts {
            if time(&receipt) > self.receipts.get(&key).and_then(time) {
                self.receipts.insert(key, receipt);
            }
        }
    }

    fn receipt_for(&self, write: &WriteCommand) -> Option<(&Bytes, &Receipt)> {
        let key = receipts::key(&write.key, write.idempotency_key.as_ref()?);
        self.receipts.get_key_value(&key[..]).filter(|(_, receipt)| receipt.body == write.body())
    }

    /// Whether another copy's receipt shows that the log's entry of this `version` repeats another. The receipt may have
    /// expired long ago, so the key is then named.
    pub(super) fn is_repeat(&mut self, write: &WriteCommand, version: Version) -> bool {
        let outcome = self.receipt_for(write).map(|(_, receipt)| &receipt.outcome);
        let is_repeat = matches!(outcome, Some(&Outcome::Stored { version: first, .. }) if first != version);
        if is_repeat {
            self.note(write.key.clone(), Setback::Older);
        }
        is_repeat
    }

    /// For an entry that the merged row is later than. A delete's receipt has no version to know its repeats by.
    pub(super) fn pass_over(&self, store: &mut Store, write: &WriteCommand) {
        if let Some((key, receipt)) = self.receipt_for(write).filter(|(_, it)| it.outcome == Outcome::Deleted) {
            records::save_receipt(store, key, receipt);
        }
    }

    /// Takes those that this copy lacks. Call it once the log's last writes have been applied.
    pub(super) fn adopt_receipts(&self, store: &mut Store) -> Result<()> {
        for (key, receipt) in &self.receipts {
            if records::receipt(store.view(), key)?.is_none() {
                records::save_receipt(store, key, receipt);
            }
        }
        Ok(())
    }

    /// Call it once every copy's intact rows have been adopted.
    pub(super) fn adopt_unreadable(&mut self, replicas: &mut Replicas, env: &mut Env) -> Result<()> {
        let store = env.store.writable(replicas.custody);
        for (key, item, as_of) in std::mem::take(&mut self.unreadable) {
            match store.view().item(&key)? {
                None => self.note(key, Setback::Removed),
                Some(own) if own.item.version == item.version || !self.is_older(&key, &own, &item, as_of) => {}
                Some(own) if has_blobs_of(&own.item, &item) => {
                    store.put(&key, Some(&own), item, as_of, Place::default())
                }
                Some(_) => self.note(key, Setback::Older),
            }
        }
        Ok(())
    }

    fn is_older(&mut self, key: &Key, own: &Record, other: &Item, as_of: Option<AsOf>) -> bool {
        if let Some((own, other)) = own.as_of.zip(as_of) {
            return own < other;
        }
        // Rows that release 0.2.0 wrote have nothing better than the time of day.
        if own.item.version != other.version && !self.setbacks.contains_key(key) {
            self.note(key.clone(), Setback::Guessed);
        }
        own.item.modified_unix_ms < other.modified_unix_ms
    }

    /// It goes into the log at once, since the recovery may yet fail, and the next would not see it.
    pub(super) fn note(&mut self, key: Key, setback: Setback) {
        tracing::warn!(?key, ?setback, "a forced recovery may have cost this key its last write");
        self.setbacks.insert(key, setback);
    }

    pub fn report(self) -> Response {
        if self.setbacks.is_empty() {
            return Response::Done;
        }
        let more = self.setbacks.len().saturating_sub(MOST_NAMED) as u64;
        Response::Setbacks(Setbacks { keys: self.setbacks.into_iter().take(MOST_NAMED).collect(), more })
    }
}

fn has_blobs_of(item: &Item, other: &Item) -> bool {
    other.blobs().all(|needed| item.blobs().any(|blob| blob == needed))
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_replication::Put;
    use oncekv_types::{BootId, Space, Unique, Value};

    #[test]
    fn a_receipt_holds_back_neither_its_own_entry_nor_another_body() {
        let put = |body: &'static str| {
            let fingerprint = Value::new(body.into()).fingerprint();
            let put = Some(Put { fingerprint, unix_ms: 0, attributes: Default::default(), form: Default::default() });
            let (key, idempotency_key) = (Key::new(Space::User, "k"), Some("once".into()));
            WriteCommand { key, put, condition: Default::default(), idempotency_key, edit: None }
        };
        let [first, second] = [1, 2].map(|serial| Unique { boot: BootId(1), serial });
        let (write, outcome) = (put("body"), Outcome::Stored { version: first, modified_unix_ms: 0 });
        let receipt = Receipt { body: write.body(), outcome, aged: false, step: None };
        let mut remains = Remains::default();
        remains.set_receipts_aside(vec![(receipts::key(&write.key, "once").into(), receipt)]);

        assert!(!remains.is_repeat(&write, first) && !remains.is_repeat(&put("other"), second));
        assert!(remains.setbacks.is_empty());
        assert!(remains.is_repeat(&write, second) && remains.setbacks.contains_key(&write.key));
    }
}
