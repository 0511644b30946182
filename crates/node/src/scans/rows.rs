//! Lists a snapshot's rows for a copy, and reads their values as they are stored.
//!
//! An answer has nothing that a get would not give. A tail has text that edits have removed, perhaps under another key, and
//! a base's checksum gives away a few such bytes.

use super::{
    batches::{self, Decided},
    parts::Parts,
};
use crate::{
    memory::{Line, Need},
    reads::reading_bytes,
    task::Served,
};
use oncekv_codec::{Encoded, ExpandedBase};
use oncekv_storage::{Located, Record, Result, View};
use oncekv_types::{
    Blob, Cursor, CutRequest, Error, Form, Item, Key, NodeId, PIECES, Page, PageSize, ScanEntry, Selection, SnapshotId,
    Span, Unique, Value, WantedValue,
};

const PAGE: PageSize = PageSize { entries: PageSize::MAX_ENTRIES, values: false, room_bytes: u32::MAX };

type Rows<'a> = Box<dyn Iterator<Item = Result<(Key, Option<Record>)>> + 'a>;

impl Parts {
    /// See [`oncekv_types::CutRequest::List`].
    pub async fn list_rows(&self, caller: NodeId, snapshot: SnapshotId, selections: Vec<Selection>) -> Served<Page> {
        let _reservation =
            self.memory.take(Need { line: Line::Listings, caller, bytes: PAGE.listed_bytes() }, true).await?;
        let spans = Vec::from_iter(selections.iter().map(|selection| selection.span.clone()));
        let (view, decided) = self.keep_covering(snapshot.part, &spans)?;
        let listing = move |view: &View| list(view, &decided, &selections);
        let (entries, next) = self.cx.read_index(&view, listing).await?;
        let cursor = next.map(|next| Cursor { node: snapshot.node, scan: snapshot.part, next });
        Ok(Page { entries, cursor, point: None })
    }

    /// See [`oncekv_types::CutRequest::Read`].
    pub async fn read_rows(
        &self,
        caller: NodeId,
        snapshot: SnapshotId,
        wanted: Vec<WantedValue>,
        room_bytes: u32,
    ) -> Served<Page> {
        let spans = Vec::from_iter(wanted.iter().map(|wanted| Span::only(&wanted.position)));
        let (view, decided) = self.keep_covering(snapshot.part, &spans)?;
        let look_up = move |view: &View| -> Result<Option<Vec<_>>> {
            let record = |key| decided.get(key).cloned().map_or_else(|| view.item(key), Ok);
            wanted.iter().map(|it| Ok(record(&it.position)?.map(|record| (it.clone(), record)))).collect()
        };
        let found = self.cx.read_index(&view, look_up).await?;
        let fits = |found: &Vec<(_, Record)>| {
            found.iter().map(|(_, record)| record.item.size_bytes()).sum::<u64>() <= room_bytes.into()
        };
        let found = found.filter(fits).ok_or(Error::ScanGone)?;

        let memory_bytes =
            |(wanted, Record { item, .. }): &(WantedValue, Record)| match goes_as_it_is(item, wanted.has_base) {
                true => item.blob().fingerprint.size_bytes.into(),
                false => reading_bytes(item),
            };
        let bytes = found.iter().map(memory_bytes).sum();
        let _reservation = self.memory.take(Need { line: Line::ScannedValues, caller, bytes }, true).await?;
        self.keep_covering(snapshot.part, &[])?;
        let counts = |(wanted, record): &(WantedValue, Record)| match goes_as_it_is(&record.item, wanted.has_base) {
            true => 1,
            false => record.item.blobs().count(),
        };
        let located = found.iter().flat_map(|it| it.1.locate_all(&it.0.position).take(counts(it)));
        let mut blobs = self.read_blobs(snapshot.part, located.collect()).await?.into_iter();
        let stored = found.into_iter().map(|it| {
            let blobs = Vec::from_iter(blobs.by_ref().take(counts(&it)));
            (it.0, it.1.item, blobs)
        });
        let stored = Vec::from_iter(stored);
        let entry = |(wanted, item, blobs): (WantedValue, Item, Vec<Value>)| {
            let (item, blob) = stored_form(item, blobs, wanted.has_base)?;
            Some(ScanEntry::Item { key: wanted.position, item: without_earlier_text(item), value: Some(blob) })
        };
        let entries: Option<_> = self.cx.compute_on(Some(bytes), move || stored.into_iter().map(entry).collect()).await;
        Ok(Page { entries: entries.ok_or(Error::Unreadable)?, cursor: None, point: None })
    }

    async fn read_blobs(&self, part: Unique, located: Vec<Located>) -> Served<Vec<Value>> {
        let mut blobs = Vec::new();
        for (blob, located) in self.repair.read_or_fetch(located.clone()).await?.into_iter().zip(located) {
            // Only one range's members have been asked.
            let blob = match blob {
                Some(blob) => Some(blob),
                None => {
                    self.keep_covering(part, &[])?;
                    self.repair.read_or_fetch(vec![located]).await?.remove(0)
                }
            };
            blobs.push(blob.ok_or(Error::Unreadable)?);
        }
        Ok(blobs)
    }
}

/// Also gives where the next page begins.
fn list(view: &View, decided: &Decided, selections: &[Selection]) -> Result<(Vec<ScanEntry>, Option<Key>)> {
    let (mut entries, mut listed_bytes) = (Vec::new(), 0);
    for Selection { span, after } in selections {
        let rows: Rows = match *after {
            Some(stamp) => Box::new(view.changed_after(span, stamp)),
            None => Box::new(view.items(span).map(|row| row.map(|(key, record)| (key, Some(record))))),
        };
        for row in batches::carry_out(rows, decided, span.clone()) {
            let (key, record) = row?;
            if entries.len() == PAGE.entries as usize || listed_bytes >= PAGE.listed_bytes() {
                return Ok((entries, Some(key)));
            }
            let entry = match record {
                // A batch has yet to put it in its place.
                _ if key.is_staged() => continue,
                Some(record) => ScanEntry::Item { key, item: without_earlier_text(record.item), value: None },
                None if after.is_some() => ScanEntry::Deleted(key),
                None => continue,
            };
            listed_bytes += entry.memory_bytes();
            entries.push(entry);
        }
    }
    Ok((entries, None))
}

fn without_earlier_text(mut item: Item) -> Item {
    item.tail = None;
    if let Form::Delta { base, .. } = &mut item.form {
        base.blob.fingerprint.checksum = 0;
    }
    item
}

/// Whether its own blob is what a copy gets.
fn goes_as_it_is(item: &Item, has_base: bool) -> bool {
    item.tail.is_none()
        && (item.form.is_plain() || !item.attributes.contains_key(PIECES))
        && (has_base || !item.keeps_earlier())
        && item.blob().fingerprint.size_bytes <= item.fingerprint.size_bytes
}

/// `None` unless the blobs give the item's value.
fn stored_form(item: Item, mut blobs: Vec<Value>, has_base: bool) -> Option<(Item, Value)> {
    if goes_as_it_is(&item, has_base) {
        return Some((item, blobs.pop()?));
    }
    let (value, base) = oncekv_codec::rebuild_beside_base(&item, &blobs)?;
    if item.attributes.contains_key(PIECES) {
        return Some((Item { form: Form::Plain, ..item }, value));
    }
    let base = Some(base).filter(|_| has_base && item.tail.is_some());
    Some(encode_again(item, &value, base, CutRequest::UNNAMED))
}

/// The item with no tail, and its blob. That is a delta only if it is given its base.
fn encode_again(item: Item, value: &Value, base: Option<ExpandedBase>, name: Unique) -> (Item, Value) {
    let delta = base.and_then(|base| oncekv_codec::fresh_delta(value, &base));
    let Encoded { blob, form } = delta.unwrap_or_else(|| oncekv_codec::compress(value));
    let form = match form {
        Form::Delta { stored, base, sketch, .. } => Form::Delta { stored, base, spent_bytes: 0, sketch },
        // Its blob is none that the source has, so no later delta may name it.
        whole => Form::Rewritten {
            blob: Blob { version: name, fingerprint: blob.fingerprint() },
            compressed: !whole.is_plain(),
        },
    };
    (Item { fingerprint: value.fingerprint(), form, tail: None, ..item }, blob)
}
