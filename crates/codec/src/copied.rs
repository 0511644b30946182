//! Short forms for a value that is copied from another cluster.

use crate::{Ancestry, Difference, Encoded, ExpandedBase, fold, passes_check, rebuild_beside_base};
use bytes::Bytes;
use oncekv_types::{Item, Value, patch_between};

/// A patch of less than `most_bytes` that gives the value from that of an item with no tail, which has these blobs.
pub fn short_patch(item: &Item, blobs: &[Value], value: &Value, most_bytes: usize) -> Option<Bytes> {
    let (old, base) = rebuild_beside_base(item, blobs)?;
    let found = patch_between(old.bytes(), value.bytes());
    let gives_value = || fold(item, blobs, Some(base), &found).is_some_and(|(patched, _)| patched == *value);
    (found.len() < most_bytes && passes_check(gives_value())).then(|| found.into())
}

/// `None` if it doesn't pay. What earlier deltas took doesn't count, since a key's own leader decides when a base is spent.
pub fn fresh_delta(value: &Value, base: &ExpandedBase) -> Option<Encoded> {
    match base.differ(value, Ancestry { base: base.base(), spent_bytes: 0, last_bytes: 0, deltas: None })? {
        Difference::Small(delta) => Some(delta),
        Difference::Drifted | Difference::Unrelated => None,
    }
}
