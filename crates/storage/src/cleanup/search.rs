//! Cleanup's searches of the index. They run off the node's loop, over a snapshot.
//!
//! What they find may be out of date by the time it is read. That is harmless: a stale blob is neither moved nor
//! taken for damaged.

use crate::{
    Result,
    disk::BLOCK_BYTES,
    index::View,
    model::{Extent, Located},
};
use oncekv_types::{Key, Span};

/// Some blobs, and the key to go on from.
pub type Page = (Vec<Located>, Key);

/// The intact blobs on disk from `next` on, up to about `limit_bytes`. Moves `next` past them, to [`Key::END`] at last.
pub fn window(view: &View, next: &mut Key, limit_bytes: u64) -> Result<Vec<Located>> {
    const MAX_KEYS: usize = 512;
    let (mut blobs, mut bytes) = (Vec::new(), 0);
    let span = Span { start: std::mem::replace(next, Key::END), end: Key::END };
    for (seen, row) in view.items(&span).enumerate() {
        let (key, record) = row?;
        if seen == MAX_KEYS || bytes >= limit_bytes {
            *next = key;
            break;
        }
        for blob in record.locate_all(&key).filter(|blob| !blob.slot.damaged && blob.place().disk_bytes() > 0) {
            bytes += blob.place().disk_bytes();
            blobs.push(blob);
        }
    }
    Ok(blobs)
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
