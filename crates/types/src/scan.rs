//! Scans: a span of keys as of one point in the commit order, a page at a time.

use crate::{Item, Key, NodeId, Point, Span, Unique, Value};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::{cmp::Ordering, time::Duration};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Scan {
    #[n(0)]
    pub span: Span,
    #[n(1)]
    pub folders: Option<Folders>,
    /// Format 5. Each key's current value is followed by its kept versions, the newest first. Their entries have that key too.
    #[cbor(n(2), default, skip_if = "crate::format::is_default")]
    #[serde(default, skip_serializing_if = "crate::format::is_default")]
    pub versions: bool,
    /// Format 7, with `versions`. Only the versions of these keys count, and a listing has them key by key.
    ///
    /// The kept versions of `k` are stored after the keys that go on from it with a zero byte, so no `span` can say this. A start
    /// within a key's history leaves out its newer versions.
    #[n(3)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keys: Option<Span>,
}

impl Scan {
    /// Of current values.
    pub fn of(span: Span) -> Self {
        Self { span, folders: None, versions: false, keys: None }
    }

    /// Of the versions that are stored within the span.
    pub fn of_versions(span: Span) -> Self {
        Self { versions: true, ..Self::of(span) }
    }

    /// Of the versions of these [keys](Self::keys), wherever they are stored. Format 7.
    pub fn of_histories(keys: Span) -> Self {
        let first = keys.start.client_key();
        let beyond = keys.end.parted_keys().find(|key| first <= *key).map(|key| key.history().end);
        let start = if keys.start.is_kept() { first.successor() } else { first };
        let end = beyond.unwrap_or_default().max(keys.end.clone());
        Self { keys: Some(keys), ..Self::of_versions(Span { start, end }) }
    }

    /// Where it goes on, if the row of its span that is stored there is not among its [keys](Self::keys).
    pub fn skip_from(&self, row: &Key) -> Option<Key> {
        let (keys, key) = (self.keys.as_ref()?, row.client_key());
        match key.cmp(&keys.start.client_key()) {
            Ordering::Less => Some(if row.is_in_history() { key.history().end } else { row.successor() }),
            Ordering::Equal if *row < keys.start => {
                Some(if row.is_kept() { keys.start.clone() } else { row.successor() })
            }
            _ if key < keys.end => None,
            _ => {
                let histories = keys.end.parted_keys().map(|key| key.history().start);
                Some(histories.filter(|start| start > row).min().unwrap_or(Key::END))
            }
        }
    }
}

/// Folds the keys of each subfolder into one entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Folders {
    /// The delimiter is looked for after this many bytes of a key's name.
    #[n(0)]
    pub prefix_bytes: u32,
    /// Not empty.
    #[n(1)]
    pub delimiter: String,
}

impl Folders {
    /// The subfolder that `key` is in, with its closing delimiter.
    pub fn folder_of(&self, key: &Key) -> Option<Key> {
        let (skipped, delimiter) = (1 + self.prefix_bytes as usize, self.delimiter.as_bytes());
        let found = key.raw().get(skipped..)?.windows(delimiter.len().max(1)).position(|part| part == delimiter)?;
        Some(Key::from_raw(&key.raw()[..skipped + found + delimiter.len()]))
    }

    /// Where a scan goes on after that subfolder. The kept versions of `k` lie at the end of `k\0`, and are not in it.
    pub fn end_of(folder: &Key, versions: bool) -> Key {
        match folder.raw() {
            [key @ .., 0] if versions => Key::from_raw(key).history().start,
            _ => folder.prefix_end(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct PageSize {
    /// At least 1. A page may hold fewer, or none, and still be followed by another.
    #[n(0)]
    pub entries: u32,
    #[n(1)]
    pub values: bool,
    /// The most that its values may add up to. One that is larger by itself gets a page of its own, and is left out.
    #[n(2)]
    pub room_bytes: u32,
}

impl PageSize {
    /// A page ends with the value that brings it to this many bytes.
    pub const VALUE_BYTES: u64 = 2 << 20;
    pub const MAX_ENTRIES: u32 = 1000;

    /// A page also ends with the entry that brings its keys and attributes to this much memory.
    pub fn listed_bytes(self) -> u64 {
        u64::from(self.room_bytes).clamp(32 << 10, 1 << 20)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
#[expect(clippy::large_enum_variant, reason = "nearly all are items")]
pub enum ScanEntry {
    #[n(0)]
    Item {
        #[n(0)]
        key: Key,
        #[n(1)]
        item: Item,
        #[n(2)]
        value: Option<Value>,
    },
    #[n(1)]
    Folder(#[n(0)] Key),
    /// Only in a scan since a point.
    #[n(2)]
    Deleted(#[n(0)] Key),
}

impl ScanEntry {
    pub fn key(&self) -> &Key {
        let (Self::Item { key, .. } | Self::Folder(key) | Self::Deleted(key)) = self;
        key
    }

    /// Where it is stored.
    pub fn position(&self) -> Key {
        match self {
            Self::Item { key, item, .. } => item.position(key),
            Self::Folder(key) | Self::Deleted(key) => key.clone(),
        }
    }

    /// Roughly what it takes in memory.
    pub fn memory_bytes(&self) -> u64 {
        let own_bytes = match self {
            Self::Folder(key) | Self::Deleted(key) => key.raw().len(),
            Self::Item { key, item, value } => {
                let value_bytes = item.tail_bytes() + value.as_ref().map_or(0, |value| value.bytes().len());
                key.raw().len() + item.attributes.size_bytes() + value_bytes
            }
        };
        (size_of::<Self>() + own_bytes) as u64
    }
}

/// Where a scan goes on. Any node takes it, any number of times, until its point in time is gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Cursor {
    /// The node that keeps the scan open.
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub scan: Unique,
    #[n(2)]
    pub next: Key,
}

impl Cursor {
    /// Using it this often keeps its scan open. The scan's parts hear of a use only a second after the last, and a node
    /// that needs the room closes one that has heard of none for two.
    pub const TOUCH_EVERY: Duration = Duration::from_millis(750);
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Page {
    #[n(0)]
    pub entries: Vec<ScanEntry>,
    /// `None` on the last page.
    #[n(1)]
    pub cursor: Option<Cursor>,
    /// On the last page of a [`ScanChanges`](crate::Request::ScanChanges).
    #[n(2)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub point: Option<Point>,
}
