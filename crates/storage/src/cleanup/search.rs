//! Cleanup's searches of the index. They run off the node's loop, over a snapshot.
//!
//! What they find may be out of date by the time it is read. That is harmless: a stale blob is neither moved nor
//! taken for damaged.

use crate::{
    Result,
    disk::{BLOCK_BYTES, SegmentId},
    index::{Index, Live, SegmentView, View},
    model::{Extent, Located},
    owners,
};
use oncekv_types::{Key, Span};
use std::collections::{BTreeSet, VecDeque};

/// Keys that follow each other.
#[derive(Default)]
pub struct Window {
    /// Those that are on flash, and intact. A shared one comes only under the least of its keys.
    pub blobs: Vec<Located>,
    /// When each key was written.
    pub modified_unix_ms: Vec<u64>,
    /// [`Key::END`] after the last.
    pub next: Key,
}

/// From `start` on, up to about `limit_bytes`.
pub fn window(view: &View, start: Key, limit_bytes: u64) -> Result<Window> {
    const MAX_KEYS: usize = 512;
    let (mut window, mut bytes) = (Window { next: Key::END, ..Window::default() }, 0);
    for row in view.items(&Span { start, end: Key::END }) {
        let (key, record) = row?;
        if window.modified_unix_ms.len() == MAX_KEYS || bytes >= limit_bytes {
            window.next = key;
            break;
        }
        window.modified_unix_ms.push(record.item.modified_unix_ms);
        for blob in record.locate_all(&key).filter(|blob| !blob.slot.damaged && blob.place().is_on_flash()) {
            if !owners::is_borrowed(view, &key, &blob.slot)? {
                bytes += blob.place().disk_bytes();
                window.blobs.push(blob);
            }
        }
    }
    Ok(window)
}

/// The intact blobs that a file has left.
pub struct Tenants {
    pub id: SegmentId,
    /// A sparse file is read in key order. A well-filled one takes far fewer reads from front to back.
    in_key_order: bool,
    /// Until a search has listed its extents.
    unlisted: Option<SegmentView>,
    left: VecDeque<Live>,
    /// Their keys no longer had them. They have died since the listing, or passed to other keys.
    missed: BTreeSet<Extent>,
    /// Whether those that are listed for repair come too.
    takes_listed: bool,
    pub has_damage: bool,
}

impl Tenants {
    pub fn new(index: &Index, id: SegmentId, in_key_order: bool) -> Self {
        let (left, missed) = Default::default();
        Self {
            id,
            in_key_order,
            unlisted: Some(index.segment(id)),
            left,
            missed,
            takes_listed: false,
            has_damage: false,
        }
    }

    pub fn with_those_listed_for_repair(self, takes_listed: bool) -> Self {
        Self { takes_listed, ..self }
    }

    pub fn has_more(&self) -> bool {
        self.unlisted.is_some() || !self.left.is_empty() || !self.missed.is_empty()
    }

    /// Call it before each step that must miss no blob. At the end, it looks again for those that have changed keys.
    pub fn list_missed(&mut self, index: &Index) {
        if self.left.is_empty() && !self.missed.is_empty() {
            self.unlisted = Some(index.segment(self.id));
        }
    }

    /// Runs off the loop.
    pub fn next_blobs(&mut self, view: &View, limit_bytes: u64) -> Result<Vec<Located>> {
        let is_current = self.unlisted.is_some();
        if let Some(segment) = self.unlisted.take() {
            let (mut extents, missed) = (segment.live_extents()?, std::mem::take(&mut self.missed));
            extents.retain(|(extent, _)| missed.is_empty() || missed.contains(extent));
            if self.in_key_order {
                extents.sort_by(|(_, a), (_, b)| a.cmp(b));
            }
            self.left = extents.into();
        }
        // A read of a drive takes the gaps too.
        let first = self.left.front().filter(|_| self.id.is_cold()).map(|(extent, _)| u64::from(extent.offset_bytes));
        let is_near =
            |(extent, _): &mut Live| first.is_none_or(|it| u64::from(extent.offset_bytes) <= it + 2 * limit_bytes);
        let (mut blobs, mut bytes) = (Vec::<Located>::new(), 0);
        while bytes < limit_bytes
            && let Some((extent, key)) = self.left.pop_front_if(is_near)
        {
            let Some(blob) = tenant(view, extent, &key)? else {
                self.missed.extend((!is_current).then_some(extent));
                continue;
            };
            if blob.slot.damaged && !self.takes_listed {
                self.has_damage = true;
            } else if first_extent_in(self.id, &blob) == extent {
                bytes += disk_bytes([&blob]);
                blobs.push(blob);
            }
        }
        Ok(blobs)
    }

    /// Leaves these blobs for the next step.
    pub fn put_back(&mut self, blobs: Vec<Located>) {
        blobs.into_iter().rev().for_each(|blob| self.left.push_front((first_extent_in(self.id, &blob), blob.key)));
    }
}

/// It stands for the blob, which may have several in the file.
fn first_extent_in(id: SegmentId, blob: &Located) -> Extent {
    *blob.place().extents().iter().find(|extent| extent.segment == id).expect("it was found in that file")
}

/// The key's blob that has this extent, if it still does.
pub fn tenant(view: &View, extent: Extent, key: &Key) -> Result<Option<Located>> {
    let record = view.item(key)?;
    Ok(record.and_then(|record| record.locate_all(key).find(|blob| blob.place().extents().contains(&extent))))
}

/// The most that the blobs take when they are written again.
pub fn disk_bytes<'a>(blobs: impl IntoIterator<Item = &'a Located>) -> u64 {
    blobs.into_iter().map(|blob| u64::from(blob.fingerprint.size_bytes).next_multiple_of(BLOCK_BYTES)).sum()
}
