//! Cleanup's searches of the index. They run off the node's loop, over a snapshot.
//!
//! What they find may be out of date by the time it is read. That is harmless: a stale blob is neither moved nor
//! taken for damaged.

use crate::{
    Result,
    disk::BLOCK_BYTES,
    index::View,
    model::{Extent, Located},
    owners,
};
use oncekv_types::{Key, Span};

/// Keys that follow each other.
#[derive(Default)]
pub struct Window {
    /// Those that are on disk, and intact. A shared one comes only under the least of its keys.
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
        for blob in record.locate_all(&key).filter(|blob| !blob.slot.damaged && blob.place().disk_bytes() > 0) {
            if !owners::is_borrowed(view, &key, &blob.slot)? {
                bytes += blob.place().disk_bytes();
                window.blobs.push(blob);
            }
        }
    }
    Ok(window)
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
