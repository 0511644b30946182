//! The changes to items, or to receipts, between two checkpoints.
//!
//! Each write makes one, so the loop does the least that it can: it files the record under its key's hash, as it is.
//! The checkpoint's job encodes the records, and whoever first reads a span puts the keys in order.
//!
//! A clone sees the changes that had been made by then, and the layer keeps replaced ones while there is any clone. So a snapshot copies nothing.

use crate::model::Record;
use indexmap::{IndexMap, map::Entry};
use oncekv_types::{Key, Span};
use parking_lot::{Mutex, RwLock};
use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{Arc, Weak},
};

/// How many keys a reader handles under one hold of a lock.
const STEP_KEYS: usize = 32;

/// `None` if the key has been deleted.
pub type Change<V = Arc<Record>> = Option<V>;

#[derive(Clone)]
pub struct Layer<V = Arc<Record>> {
    shared: Arc<Shared<V>>,
    /// How many of the changes it sees.
    changes: usize,
}

struct Shared<V> {
    written: RwLock<Written<V>>,
    /// The first keys of `Written::latest`, each with its place there.
    ordered: Mutex<BTreeMap<Key, usize>>,
}

struct Written<V> {
    /// In the order of the keys' first changes.
    latest: IndexMap<Key, Numbered<V>, foldhash::fast::RandomState>,
    replaced: Vec<Numbered<V>>,
}

struct Numbered<V> {
    number: usize,
    change: Change<V>,
    /// Where the key's change before it is in `Written::replaced`.
    earlier: Option<u32>,
}

impl<V> Written<V> {
    /// The last change that is among the first `changes`, from this one back.
    fn seen<'a>(&'a self, mut numbered: &'a Numbered<V>, changes: usize) -> Option<&'a Change<V>> {
        while numbered.number >= changes {
            numbered = &self.replaced[numbered.earlier? as usize];
        }
        Some(&numbered.change)
    }
}

impl<V: Clone + Deref> Default for Layer<V> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<V: Clone + Deref> Layer<V> {
    /// Moves its changes to `frozen`, which may still have those of a commit that failed.
    pub fn freeze(&mut self, frozen: &mut Option<Self>) {
        let ended = std::mem::replace(self, Self::with_capacity(self.keys()));
        match frozen {
            Some(failed) => failed.absorb(&ended),
            None => *frozen = Some(ended),
        }
    }

    fn with_capacity(keys: usize) -> Self {
        let latest = IndexMap::with_capacity_and_hasher(keys, Default::default());
        let written = RwLock::new(Written { latest, replaced: Vec::new() });
        Self { shared: Arc::new(Shared { written, ordered: Mutex::default() }), changes: 0 }
    }

    /// Only the index calls this, and never on a clone. Returns whether it is the key's first change.
    pub fn insert(&mut self, key: &Key, change: Change<V>) -> bool {
        let has_snapshots = Arc::get_mut(&mut self.shared).is_none();
        let Written { latest, replaced } = &mut *self.shared.written.write();
        // A later snapshot sees each key's latest change so far, and so follows no link to these.
        if !has_snapshots {
            replaced.truncate(replaced.len().saturating_sub(STEP_KEYS));
        }
        let new = Numbered { number: self.changes, change, earlier: None };
        self.changes += 1;
        match latest.entry(key.clone()) {
            Entry::Occupied(mut old) => {
                replaced.push(old.insert(Numbered { earlier: Some(replaced.len() as u32), ..new }));
                false
            }
            Entry::Vacant(first) => {
                first.insert(new);
                true
            }
        }
    }

    /// Takes over the changes of the layer that followed it. Neither may be a snapshot.
    fn absorb(&mut self, later: &Self) {
        let written = later.shared.written.read();
        written.latest.iter().for_each(|(key, numbered)| _ = self.insert(key, numbered.change.clone()));
    }

    pub fn get(&self, key: &Key) -> Option<Change<V>> {
        let written = self.shared.written.read();
        written.seen(written.latest.get(key)?, self.changes).cloned()
    }

    pub fn has(&self, key: &Key) -> bool {
        let written = self.shared.written.read();
        written.latest.get(key).is_some_and(|latest| written.seen(latest, self.changes).is_some())
    }

    /// For a layer that is no snapshot, as a later one's keys count too.
    pub fn keys(&self) -> usize {
        self.shared.written.read().latest.len()
    }

    /// Whether an eighth of its changes or more were to keys that it had already.
    pub fn has_many_repeats(&self) -> bool {
        8 * (self.changes - self.keys()) >= self.changes.max(1)
    }

    /// In key order.
    pub fn range(&self, mut span: Span) -> impl Iterator<Item = (Key, Change<V>)> + use<'_, V> {
        self.order_new_keys();
        let step = move || {
            let ordered = self.shared.ordered.lock();
            let keys = (!span.is_empty()).then(|| ordered.range(&span.start..&span.end))?.take(STEP_KEYS);
            let keys = Vec::from_iter(keys.map(|(key, &at)| (key.clone(), at)));
            drop(ordered);
            span.start = keys.last()?.0.successor();
            let written = self.shared.written.read();
            let seen = |(key, at): (Key, usize)| Some((key, written.seen(&written.latest[at], self.changes)?.clone()));
            Some(Vec::from_iter(keys.into_iter().filter_map(seen)))
        };
        std::iter::from_fn(step).flatten()
    }

    fn order_new_keys(&self) {
        let keys = self.keys();
        loop {
            let mut ordered = self.shared.ordered.lock();
            let next = ordered.len()..keys.min(ordered.len() + STEP_KEYS);
            if next.is_empty() {
                return;
            }
            let new = Vec::from_iter(self.shared.written.read().latest[next.clone()].keys().cloned());
            ordered.extend(new.into_iter().zip(next));
        }
    }

    /// In key order, for a layer that is no snapshot and doesn't grow meanwhile.
    pub fn for_each(&self, mut visit: impl FnMut(&Key, Option<&V::Target>)) {
        let written = self.shared.written.read();
        let mut latest = Vec::from_iter(&written.latest);
        latest.sort_unstable_by_key(|&(key, _)| key);
        latest.into_iter().for_each(|(key, numbered)| visit(key, numbered.change.as_deref()));
    }
}

impl Layer {
    pub fn downgrade(&self) -> WeakLayer {
        WeakLayer { shared: Arc::downgrade(&self.shared), changes: self.changes }
    }
}

/// A layer, for as long as something else keeps it.
#[derive(Clone, Default)]
pub struct WeakLayer {
    shared: Weak<Shared<Arc<Record>>>,
    changes: usize,
}

impl WeakLayer {
    pub fn upgrade(&self) -> Option<Layer> {
        Some(Layer { shared: self.shared.upgrade()?, changes: self.changes })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::model::Slot;
    use oncekv_types::{Item, Space};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    pub fn record(modified_unix_ms: u64) -> Record {
        let (version, fingerprint, attributes, form) = Default::default();
        let item = Item {
            version,
            fingerprint,
            modified_unix_ms,
            attributes,
            form,
            tail: None,
            stamped: None,
            versioning: None,
        };
        Record { item, as_of: None, own: Slot::default(), base: None }
    }

    #[test]
    fn each_snapshot_sees_the_changes_before_it_in_order_and_no_others() {
        let (mut rng, mut layer, mut model) = (StdRng::seed_from_u64(1), Layer::default(), BTreeMap::new());
        let key = |rng: &mut StdRng| Key::new(Space::User, &rng.random_range(0..400).to_string());
        let mut snapshots = Vec::new();
        for step in 0..2000 {
            let (written, change) = (key(&mut rng), rng.random_ratio(4, 5).then(|| Arc::new(record(step))));
            assert_eq!(layer.insert(&written, change.clone()), model.insert(written, change).is_none());
            if step % 50 == 0 {
                snapshots.push((layer.clone(), model.clone()));
            }
            let (snapshot, model) = &snapshots[rng.random_range(0..snapshots.len())];
            let span = Span { start: key(&mut rng), end: key(&mut rng) };
            assert_eq!(snapshot.get(&span.start), model.get(&span.start).cloned());
            assert_eq!(snapshot.has(&span.start), model.contains_key(&span.start));
            if step % 7 == 0 {
                let expected = model.clone().into_iter().filter(|(key, _)| span.contains(key));
                assert_eq!(Vec::from_iter(snapshot.range(span.clone())), Vec::from_iter(expected));
            }
        }
    }
}
