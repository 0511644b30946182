//! Changes the keys of a replica that is copying its range to those of its leader's snapshot.

use super::{receipts, replica::Phase, table::Replicas};
use crate::{env::Env, records, task::Served};
use bytes::Bytes;
use oncekv_storage::{Located, Place};
use oncekv_types::{AsOf, Item, Key, RangeId, Span, Unique};
use oncekv_wire::Receipt;
use std::collections::BTreeMap;

/// What a key should become: the leader's item, or nothing.
pub type Difference = (Key, Option<Item>);

/// A replica, for as long as it is making the copy that gave it this shape. Later, every call fails.
pub struct Target {
    pub range: RangeId,
    pub shape: Unique,
    /// The snapshot's.
    pub as_of: AsOf,
}

impl Target {
    pub fn span<'a>(&self, replicas: &'a Replicas) -> Served<&'a Span> {
        let replica = replicas.in_shape(self.range, self.shape)?;
        assert_eq!(replica.phase(), Phase::Copying, "only a copy may change the keys of {replica:?}");
        Ok(&replica.range().span)
    }

    /// Returns the values that are needed.
    pub fn adopt_items(
        &self,
        replicas: &Replicas,
        env: &mut Env,
        differences: Vec<Difference>,
    ) -> Served<Vec<Located>> {
        let span = self.span(replicas)?;
        let store = env.store.writable(replicas.custody);
        let mut needed = Vec::new();
        for (key, item) in differences {
            assert!(span.contains(&key), "a copy of {span:?} reached {key:?}");
            match (store.view().item(&key)?, item) {
                (None, None) => {}
                (Some(old), None) => store.delete(&key, &old),
                (Some(old), Some(item)) if old.item == item => {}
                (old, Some(item)) => store.put(&key, old.as_ref(), item, Some(self.as_of), Place::default()),
            }
            needed.extend(store.view().item(&key)?.iter().flat_map(|record| record.locate_missing(&key)));
        }
        Ok(needed)
    }

    pub fn add_receipts(&self, replicas: &Replicas, env: &mut Env, listed: Vec<(Bytes, Receipt)>) -> Served<()> {
        self.span(replicas)?;
        listed.iter().for_each(|(key, it)| records::save_receipt(env.store.writable(replicas.custody), key, it));
        Ok(())
    }

    /// Makes its receipts from `from` to before `next` those listed.
    pub fn adopt_receipts(
        &self,
        replicas: &Replicas,
        env: &mut Env,
        from: &[u8],
        listed: Vec<(Bytes, Receipt)>,
        next: Option<&Bytes>,
    ) -> Served<()> {
        let span = self.span(replicas)?;
        let store = env.store.writable(replicas.custody);
        let view = store.view().clone();
        let mut listed = BTreeMap::from_iter(listed);
        for row in receipts::within(&view, span, from) {
            let (key, receipt) = row?;
            match listed.get(&key) {
                _ if next.is_some_and(|next| key >= next) => break,
                Some(same) if *same == receipt => _ = listed.remove(&key),
                Some(_) => {}
                None => records::remove_receipt(store, &key),
            }
        }
        for (key, receipt) in &listed {
            records::save_receipt(store, key, receipt);
        }
        Ok(())
    }
}
