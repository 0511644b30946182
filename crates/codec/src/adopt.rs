//! Takes over a stored form that another cluster has made. Each function gives the value's own fingerprint too, or `None`
//! if the item is past a value's limits, or the blobs don't give its value.

use crate::{
    Ancestry, Difference, Encoded, ExpandedBase, compress, fold, passes_check, rebuild, rebuild_beside_base, sketch,
};
use bytes::Bytes;
use oncekv_types::{Base, Fingerprint, Form, Item, Value, patch_between};

/// For an item that keeps no earlier value.
pub fn adopt(item: &Item, blob: Value) -> Option<(Fingerprint, Encoded)> {
    item.is_within_limits(&blob).then_some(())?;
    let value = rebuild(item, std::slice::from_ref(&blob))?;
    // Memory and room are set aside by a value's size.
    if blob.size_bytes() > value.size_bytes() {
        return Some((value.fingerprint(), compress(&value)));
    }
    let form = match item.form {
        Form::Compressed { .. } | Form::Rewritten { compressed: true, .. } => {
            Form::Compressed { stored: blob.fingerprint() }
        }
        Form::Sketched { .. } => Form::Sketched { sketch: sketch(value.bytes()) },
        Form::Plain | Form::Rewritten { compressed: false, .. } => Form::Plain,
        Form::Delta { .. } => unreachable!("one blob gives no delta's value"),
    };
    Some((value.fingerprint(), Encoded { blob, form }))
}

/// For one whose base is here already, under a name of its own. `blob` is the one [beside that](Item::blob_beside_base).
/// A tail becomes a part of the delta.
pub fn adopt_on_base(
    item: &Item,
    blob: Value,
    base: Base,
    base_blob: Value,
    may_be_delta: bool,
) -> Option<(Fingerprint, Encoded)> {
    item.is_within_limits(&blob).then_some(())?;
    let (form, blobs) = match item.form {
        Form::Delta { spent_bytes, sketch, .. } => (
            Form::Delta { stored: blob.fingerprint(), base, spent_bytes, sketch },
            vec![blob.clone(), base_blob.clone()],
        ),
        whole => (whole, vec![base_blob.clone()]),
    };
    let value = rebuild(&Item { form, ..item.clone() }, &blobs)?;
    let delta = match (may_be_delta, &item.tail) {
        (false, _) => None,
        (true, None) if blob.size_bytes() <= value.size_bytes() => Some(Encoded { blob, form }),
        (true, _) => ExpandedBase::of(base, &base_blob).and_then(|base| fresh_delta(&value, &base)),
    };
    Some((value.fingerprint(), delta.unwrap_or_else(|| compress(&value))))
}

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
