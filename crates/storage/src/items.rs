//! The state machine: each key's item, and a pointer to its value.

use crate::{
    Located, Result, Shelf, Store, View,
    schema::Table,
    space::{self, Extent},
};
use bytes::Bytes;
use oncekv_types::{Item, Key, Span};
use serde::{Deserialize, Serialize};

/// Where this node keeps a value. It means nothing on another node, so no message has room for one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place(pub(crate) Site);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Site {
    /// The value never arrived: it had been overwritten by the time it was sent, or there was no room for it.
    #[default]
    Nowhere,
    Inline(Bytes),
    Blocks(Vec<Extent>),
}

impl Place {
    pub(crate) fn extents(&self) -> &[Extent] {
        match &self.0 {
            Site::Blocks(extents) => extents,
            Site::Nowhere | Site::Inline(_) => &[],
        }
    }

    pub(crate) fn disk_bytes(&self) -> u64 {
        space::total_bytes(self.extents())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub item: Item,
    pub(crate) place: Place,
    /// The value is absent, or failed its checksum. A damaged one keeps its blocks until it is replaced, as the
    /// fault may pass.
    pub(crate) needs_repair: bool,
}

impl Record {
    pub fn needs_repair(&self) -> bool {
        self.needs_repair
    }

    pub fn locate(&self, key: &Key) -> Located {
        let Item { version, fingerprint, .. } = self.item;
        Located { key: key.clone(), version, fingerprint, place: self.place.clone() }
    }

    pub fn locate_all(&self, key: &Key) -> impl Iterator<Item = Located> + use<> {
        [self.locate(key)].into_iter()
    }

    pub fn locate_missing(&self, key: &Key) -> impl Iterator<Item = Located> + use<> {
        self.needs_repair.then(|| self.locate(key)).into_iter()
    }

    pub fn locate_version(&self, key: &Key, version: oncekv_types::Version) -> Option<Located> {
        self.locate_all(key).find(|located| located.version == version)
    }
}

impl View {
    pub fn item(&self, key: &Key) -> Result<Option<Record>> {
        self.get(Table::Items, key.raw())
    }

    pub fn items<'a>(&'a self, span: &Span) -> impl Iterator<Item = Result<(Key, Record)>> + use<'a> {
        let rows = self.range(Table::Items, span.start.raw(), Some(span.end.raw()));
        rows.map(|row| row.map(|(key, record)| (Key::from_raw(&key), record)))
    }
}

impl Store {
    /// Points `key`, whose record is `old`, at a value that [`Store::take_entry`] placed. With the default place,
    /// the value waits for repair.
    pub fn put(&mut self, key: &Key, old: Option<&Record>, item: Item, place: Place) {
        let needs_repair = place.0 == Site::Nowhere;
        self.replace(key, old, Some(Record { item, place, needs_repair }));
    }

    /// Gives a place to the blob of `old` that has this version, and waits for repair.
    pub fn supply(&mut self, key: &Key, old: &Record, version: oncekv_types::Version, place: Place) {
        assert_eq!(old.item.version, version);
        self.put(key, Some(old), old.item.clone(), place);
    }

    /// Whether any blob on this node waits for repair.
    pub fn is_missing_any(&self) -> bool {
        self.metrics.missing_values > 0
    }

    pub fn delete(&mut self, key: &Key, old: &Record) {
        self.replace(key, Some(old), None);
    }

    /// Gives up a placed value that no key will point at.
    pub fn discard(&mut self, place: Place) {
        self.checkpoints.bury(place.extents());
    }

    pub(crate) fn replace(&mut self, key: &Key, old: Option<&Record>, new: Option<Record>) {
        let (old_place, new_place) = (old.map(|old| &old.place), new.as_ref().map(|new| &new.place));
        if old_place != new_place {
            let dead = old_place.map_or(&[][..], Place::extents);
            for &extent in dead {
                self.space.detach(&mut self.index, extent);
            }
            if !self.pins.hold(key, dead) {
                self.checkpoints.bury(dead);
            }
            for &extent in new_place.map_or(&[][..], Place::extents) {
                self.space.attach(&mut self.index, extent, key);
            }
        }
        match (old.is_some_and(Record::needs_repair), new.as_ref().is_some_and(Record::needs_repair)) {
            (false, true) => {
                self.index.flip(Table::Damaged, key.raw(), true);
                self.metrics.missing_values += 1;
            }
            (true, false) => {
                self.index.flip(Table::Damaged, key.raw(), false);
                self.metrics.missing_values -= 1;
            }
            _ => {}
        }
        match new {
            Some(record) => self.index.insert(Table::Items, key.raw(), &record),
            None => self.index.remove(Table::Items, key.raw()),
        }
    }

    /// The first keys in the span whose values wait for repair.
    pub fn needing_repair(&self, span: &Span, limit: usize) -> Result<Vec<Key>> {
        if self.metrics.missing_values == 0 {
            return Ok(Vec::new());
        }
        let rows = self.view().range::<()>(Table::Damaged, span.start.raw(), Some(span.end.raw()));
        rows.take(limit).map(|row| Ok(Key::from_raw(&row?.0))).collect()
    }

    /// Durable with the next checkpoint, together with every change made so far.
    pub fn shelve(&mut self, shelf: Shelf, key: &[u8], value: &impl Serialize) {
        self.index.insert(shelf.into(), key, value);
    }

    pub fn unshelve(&mut self, shelf: Shelf, key: &[u8]) {
        self.index.remove(shelf.into(), key);
    }
}
