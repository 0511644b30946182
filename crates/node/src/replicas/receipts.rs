//! Receipts: the first outcome under each idempotency key, filed under the user's key so that they follow its range.
//!
//! They expire without any wall clock. A leader that has seen no ageing for a whole lifetime, by its own monotonic
//! clock, proposes a round. It removes the receipts that the last round marked, and marks the rest.

use crate::records::{self, page};
use bytes::Bytes;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Key, Span};
use oncekv_wire::Receipt;

/// Part of the log's meaning: every replica must take the same number.
const PER_ENTRY: usize = 1000;

/// Keeps the order of keys. A zero byte becomes `0 1`, which leaves `0 0` to end the key.
fn escape(key: &Key) -> Vec<u8> {
    key.raw().iter().flat_map(|&byte| [byte, 1].into_iter().take(if byte == 0 { 2 } else { 1 })).collect()
}

pub fn key(key: &Key, idempotency_key: &str) -> Vec<u8> {
    [&escape(key)[..], &[0, 0], idempotency_key.as_bytes()].concat()
}

/// The user's key that a receipt is filed under.
pub fn owner(receipt_key: &[u8]) -> Key {
    let mut bytes = receipt_key.iter().copied();
    let raw = std::iter::from_fn(|| bytes.next().filter(|&byte| byte != 0 || bytes.next() == Some(1)));
    Key::from_raw(&raw.collect::<Vec<_>>())
}

/// The span's receipts are filed from the first of these to before the second.
pub(super) fn bounds(span: &Span) -> (Vec<u8>, Vec<u8>) {
    (escape(&span.start), escape(&span.end))
}

/// The span's receipts, from the receipt key `from` on.
pub fn within<'a>(
    view: &'a View,
    span: &Span,
    from: &[u8],
) -> impl Iterator<Item = Result<(Bytes, Receipt)>> + use<'a> {
    let (start, end) = bounds(span);
    records::receipts(view, from.max(&start), &end)
}

/// One step of a round. Returns where the next begins.
pub(super) fn age(store: &mut Store, span: &Span, from: &[u8]) -> Result<Option<Bytes>> {
    let (receipts, next) = page(within(store.view(), span, from), PER_ENTRY)?;
    for (key, receipt) in receipts {
        match receipt.aged {
            true => records::remove_receipt(store, &key),
            false => records::save_receipt(store, &key, &Receipt { aged: true, ..receipt }),
        }
    }
    Ok(next)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_sort_with_their_keys_whatever_bytes_those_hold() {
        let keys = ["a", "a\0", "a\0\0b", "a\u{1}", "ab"].map(|name| Key::user(name).unwrap());
        let filed = keys.each_ref().map(|user_key| key(user_key, "\u{10ffff}"));
        assert!(keys.is_sorted() && filed.is_sorted());
        assert_eq!(filed.map(|receipt_key| owner(&receipt_key)), keys);
    }
}
