//! The forms in which a client may send a put's value: compressed, or as edits to an earlier one.
//!
//! Invariant: nothing here trusts a client. What it has compressed counts only once [`expand_sent`] has decoded it.

use crate::{frames, looks_compressible, most_compressed_bytes};
use bytes::Bytes;
use oncekv_types::{Edit, Fingerprint, MAX_VALUE_BYTES, Value, patch_between};

const PROBES: usize = 8;
const PROBE_BYTES: usize = 24;

/// `None` if that wouldn't pay.
pub fn compress_to_send(value: &[u8]) -> Option<Bytes> {
    looks_compressible(value).then(|| frames::compress(value, most_compressed_bytes(value.len())))?
}

/// The value, which then [has the blob](Value::compressed). `None` unless that gives bytes with this fingerprint, and is
/// one that a node might have made.
///
/// It takes no more memory than the stated size and the blob's, whatever the blob holds.
pub fn expand_sent(blob: &[u8], fingerprint: Fingerprint) -> Option<Value> {
    let size_bytes = fingerprint.size_bytes as usize;
    if size_bytes > MAX_VALUE_BYTES || blob.len() > most_compressed_bytes(size_bytes) {
        return None;
    }
    // The cache of bases may keep it, and counts only its length.
    let blob = Value::new(Bytes::copy_from_slice(blob));
    let bytes = frames::expand_strictly(&blob, fingerprint.size_bytes)?;
    Some(Value::checked(bytes.into(), fingerprint)?.with_compressed(blob))
}

/// A patch that turns `old` into `new`, unless sending `new` would cost about as little. Unrelated values take no search.
pub fn edits_to_send(old: &[u8], new: &[u8]) -> Option<Bytes> {
    let patch = resembles(old, new).then(|| patch_between(old, new))?;
    let pays = patch.len() <= new.len() / 4 || (patch.len() <= new.len() / 2 && !looks_compressible(new));
    // A node may keep a patch without reading its value, and so can't check this.
    (pays && crate::passes_check(gives(old, &patch, new) == Some(true))).then(|| patch.into())
}

/// Whether half of some stretches of the shorter value are in the longer, about where edits would have moved them.
pub fn resembles(one: &[u8], other: &[u8]) -> bool {
    let (short, long) = if one.len() <= other.len() { (one, other) } else { (other, one) };
    let slack_bytes = 1024 + short.len() / 16;
    let is_found = |probe: &usize| {
        let at = short.len() / (2 * PROBES) * (2 * probe + 1);
        let end = long.len().min(at + PROBE_BYTES + long.len() - short.len() + slack_bytes);
        let near = &long[at.saturating_sub(slack_bytes)..end];
        short.get(at..at + PROBE_BYTES).is_some_and(|stretch| memchr::memmem::find(near, stretch).is_some())
    };
    2 * short.len() >= other.len() && (0..PROBES).filter(is_found).nth(PROBES / 2 - 1).is_some()
}

fn gives(old: &[u8], mut patch: &[u8], mut new: &[u8]) -> Option<bool> {
    let mut done = 0;
    while let Some(Edit { offset, removed_bytes, added }) = Edit::take(&mut patch) {
        new = new.strip_prefix(old.get(done..offset? as usize)?)?.strip_prefix(added)?;
        done = (offset? + removed_bytes) as usize;
    }
    Some(patch.is_empty() && old.get(done..)? == new)
}
