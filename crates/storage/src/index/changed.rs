//! Finds the keys that have changed since a stamp, without reading the others' rows from the disk.
//!
//! Each layer and each run names the keys that it has with a later stamp. A newer row may hide that one, so each key is then
//! looked up.

use super::view::{Rows, View, tagged};
use crate::{
    Result,
    format::{NodeTable, Table, stamp_of},
    model::Record,
};
use itertools::Itertools;
use oncekv_types::{Key, Span, Stamp, Tombstone};

type Keys<'a> = Box<dyn Iterator<Item = Result<Key>> + 'a>;

impl View {
    /// In order, each key whose item or tombstone has a greater stamp, with its record unless it is deleted.
    pub fn changed_after<'a>(
        &'a self,
        span: &Span,
        after: Stamp,
    ) -> impl Iterator<Item = Result<(Key, Option<Record>)>> + use<'a> {
        let sources = if span.is_empty() { Vec::new() } else { self.stamped_after(span, after) };
        // An error comes first, so that no key after a gap is given.
        let keys = sources.into_iter().kmerge_by(|one, other| one.as_ref().ok() < other.as_ref().ok()).dedup();
        keys.filter_map(move |key| key.and_then(|key| self.change_of(key, after)).transpose())
    }

    fn stamped_after<'a>(&'a self, span: &Span, after: Stamp) -> Vec<Keys<'a>> {
        let bounds = |table| tagged(table, span.start.raw())..tagged(table, span.end.raw());
        let stored = [Table::Items, Table::Tombstones].map(|table| -> Keys {
            let keys = self.tables.stamped_after(&bounds(table).start, &bounds(table).end, after);
            Box::new(keys.map_ok(|key| Key::from_raw(&key[1..])))
        });
        let tombstones = [&self.fresh, &self.frozen].map(|changes: &'a Rows| -> Keys {
            let rows = changes.range(bounds(Table::Tombstones));
            let later = rows.filter(move |(key, row)| row.as_ref().is_some_and(|row| stamp_of(key, row) > after));
            Box::new(later.map(|(key, _)| Ok(Key::from_raw(&key[1..]))))
        });
        let items = self.layers().map(|layer| -> Keys {
            let changes = layer.range(span.clone());
            Box::new(changes.filter_map(move |(key, record)| (record?.item.stamp() > after).then_some(Ok(key))))
        });
        items.chain(tombstones).chain(stored).collect()
    }

    fn change_of(&self, key: Key, after: Stamp) -> Result<Option<(Key, Option<Record>)>> {
        let record = self.item(&key)?;
        let stamp = match &record {
            Some(record) => record.item.stamp(),
            None => self.row::<Tombstone>(NodeTable::Tombstones, key.raw())?.unwrap_or_default().stamp,
        };
        Ok((stamp > after).then_some((key, record)))
    }
}
