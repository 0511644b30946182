//! Changes the keys of a replica that is copying its range to those of its leader's snapshot.

use super::{
    replica::Phase,
    rows::{self, NamedRow},
    table::Replicas,
    tombstones,
};
use crate::{env::Env, task::Served};
use bytes::Bytes;
use oncekv_storage::{Located, Place, Store};
use oncekv_types::{AsOf, Item, Key, RangeId, Span, Unique};
use oncekv_wire::RowKind;
use std::collections::BTreeMap;

/// What a key should become: the leader's item, or nothing.
pub type Difference = (Key, Option<Item>);

/// The leader's item for a key, and those of its blobs that other keys have here.
pub struct Moved {
    pub key: Key,
    pub item: Item,
    pub as_of: Option<AsOf>,
    pub blobs: Vec<(Key, oncekv_types::Version)>,
}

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

    /// Gives each key its item, with the blobs that other keys have for it.
    pub fn hand_on(&self, replicas: &Replicas, env: &mut Env, mut moved: Vec<Moved>) -> Served<()> {
        let span = self.span(replicas)?;
        // A replica that had no keys may know of a wider span than it has been given.
        moved.retain(|Moved { key, .. }| span.contains(key));
        let (store, mut loans) = (env.store.writable(replicas.custody), BTreeMap::new());
        // All are lent first, since two keys may have changed places. A holder keeps its blob, as it may only have been copied.
        for (version, holder) in
            BTreeMap::from_iter(moved.iter().flat_map(|it| &it.blobs).map(|(key, version)| (*version, key)))
        {
            if let Some(record) = store.view().item(holder)? {
                loans.insert(version, store.begin_loan(holder, record, version)?);
            }
        }
        for Moved { key, item, as_of, blobs } in moved {
            let old = store.view().item(&key)?;
            store.put(&key, old.as_ref(), item, as_of, Place::default())?;
            for (version, loan) in blobs.iter().filter_map(|(_, version)| loans.get_key_value(version)) {
                let record = store.view().item(&key)?.expect("it has just been put");
                store.supply_lent(&key, &record, *version, loan)?;
            }
        }
        Ok(loans.into_values().try_for_each(|loan| store.end_loan(loan))?)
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
                (Some(old), None) => store.delete(&key, &old)?,
                (Some(old), Some(item)) if old.item == item => {}
                (old, Some(item)) => store.put(&key, old.as_ref(), item, Some(self.as_of), Place::default())?,
            }
            needed.extend(store.view().item(&key)?.iter().flat_map(|record| record.locate_missing(&key)));
        }
        Ok(needed)
    }

    /// For keys that have changed, before [`Target::add_rows`] brings what they have now.
    pub fn remove_outdated(&self, replicas: &Replicas, env: &mut Env, changed: &[Difference]) -> Served<()> {
        self.span(replicas)?;
        let store = env.store.writable(replicas.custody);
        for kind in RowKind::ALL {
            match kind {
                RowKind::Tombstone => {
                    changed.iter().try_for_each(|(key, _)| tombstones::take(store, key, |_| true).map(drop))?
                }
                // These are compared in full, unless none has changed or gone.
                RowKind::DirtyBundle | RowKind::Intent | RowKind::Move | RowKind::Receipt => {}
            }
        }
        Ok(())
    }

    pub fn add_rows(&self, replicas: &Replicas, env: &mut Env, kind: RowKind, listed: Vec<NamedRow>) -> Served<()> {
        save_all(env.store.writable(replicas.custody), kind, self.span(replicas)?, listed);
        Ok(())
    }

    /// Makes its rows from the name `from` to before `next` those listed.
    pub fn adopt_rows(
        &self,
        replicas: &Replicas,
        env: &mut Env,
        kind: RowKind,
        (from, next): (&[u8], Option<&Bytes>),
        listed: Vec<NamedRow>,
    ) -> Served<()> {
        let span = self.span(replicas)?;
        let store = env.store.writable(replicas.custody);
        let view = store.view().clone();
        let mut listed = BTreeMap::from_iter(listed);
        for own in rows::within(&view, kind, span, from) {
            let (name, row) = own?;
            match listed.get(&name) {
                _ if next.is_some_and(|next| name >= next) => break,
                Some(same) if *same == row => _ = listed.remove(&name),
                Some(_) => {}
                None => rows::remove(store, kind, &name),
            }
        }
        save_all(store, kind, span, listed);
        Ok(())
    }
}

/// A stand-in has made the older values durable. It fails if the replica has had to copy keys again meanwhile.
pub fn finish_fill(replicas: &mut Replicas, range: RangeId, shape: Unique) -> Served<()> {
    replicas.in_shape(range, shape)?;
    replicas.at(range).group.note_fetched();
    Ok(())
}

fn save_all(store: &mut Store, kind: RowKind, span: &Span, listed: impl IntoIterator<Item = NamedRow>) {
    for (name, row) in listed {
        let key = rows::owner(kind, &name);
        assert!(span.contains(&key), "a copy of {span:?} reached a {kind:?} of {key:?}");
        rows::save(store, kind, &name, &row);
    }
}
