//! Takes over a stored form that another cluster has made. Each function gives the value's own fingerprint too, or `None`
//! if the blobs don't give the item's value.

use crate::{Ancestry, Difference, Encoded, compress, differ, rebuild, sketch};
use oncekv_types::{Base, Fingerprint, Form, Item, Value};

/// For an item that keeps no earlier value.
pub fn adopt(item: &Item, blob: Value) -> Option<(Fingerprint, Encoded)> {
    let value = rebuild(item, std::slice::from_ref(&blob))?;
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
    let (form, blobs) = match item.form {
        Form::Delta { spent_bytes, sketch, .. } => (
            Form::Delta { stored: blob.fingerprint(), base, spent_bytes, sketch },
            vec![blob.clone(), base_blob.clone()],
        ),
        whole => (whole, vec![base_blob.clone()]),
    };
    let value = rebuild(&Item { form, ..item.clone() }, &blobs)?;
    // The source decides when a base is spent.
    let ancestry = Ancestry { base, spent_bytes: 0, last_bytes: 0, deltas: None };
    let difference = match (may_be_delta, &item.tail) {
        (false, _) => Difference::Drifted,
        (true, None) => Difference::Small(Encoded { blob, form }),
        (true, Some(_)) => differ(&value, ancestry, base_blob.bytes()),
    };
    Some((value.fingerprint(), if let Difference::Small(delta) = difference { delta } else { compress(&value) }))
}
