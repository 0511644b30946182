//! Receipts: the first outcome under each idempotency key, filed under the user's key so that they follow its range.
//!
//! They expire without any wall clock. A leader that has seen no ageing for a whole lifetime, of the time in which
//! it ran, proposes a round. It removes the receipts that the last round marked, and marks the rest, but for those with lives to spare.
//!
//! A purge makes those that name deleted keys *anonymous*. Such a receipt is filed under its range's first key, by a digest
//! that only a repeat of its request can give. Nobody knows which key it is for, so a split gives it to both halves.

use crate::records::{self, page};
use bytes::Bytes;
use oncekv_codec::sha256;
use oncekv_replication::ReceiptName;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{
    Fingerprint, Key, LogIndex, Misfit, Outcome, ReceiptOptions, Span, Tally, timeouts::LONG_RECEIPT_LIVES,
};
use oncekv_wire::Receipt;
use std::sync::Arc;

/// Part of the log's meaning: every replica must take the same number.
pub const PER_ENTRY: usize = 1000;
/// Stands for the idempotency key, before a digest. No text begins with it.
const ANONYMOUS: u8 = 0xff;
const DIGEST_BYTES: usize = 16;
/// A split or a merge copies about this many anonymous receipts at most, as it does so on the loop.
const MOST_TO_COPY: usize = 1 << 16;
/// Any split may copy so many. Each further one takes this many of the range's keys, or of its bytes.
const ALWAYS_TO_COPY: usize = 2048;
const KEYS_FOR_A_COPY: u64 = 4;
const BYTES_FOR_A_COPY: u64 = 16 << 10;
/// Reading this many receipts takes about as long as sending one to a peer that stores it.
const READ_PER_LISTED: usize = 32;

/// Keeps the order of keys. A zero byte becomes `0 1`, which leaves `0 0` to end the key.
fn escape(key: &Key) -> Vec<u8> {
    escaped_before(key, [])
}

fn escaped_before<const N: usize>(key: &Key, rest: [&[u8]; N]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(key.raw().len() + rest.iter().map(|part| part.len()).sum::<usize>());
    for piece in key.raw().split_inclusive(|&byte| byte == 0) {
        bytes.extend_from_slice(piece);
        bytes.extend(piece.ends_with(&[0]).then_some(1));
    }
    rest.into_iter().for_each(|part| bytes.extend_from_slice(part));
    bytes
}

pub(super) fn filed_under(key: &Key, rest: &[u8]) -> Vec<u8> {
    escaped_before(key, [&[0, 0], rest])
}

pub(super) fn key(key: &Key, idempotency_key: &str) -> Vec<u8> {
    filed_under(key, idempotency_key.as_bytes())
}

/// The receipt that a write leaves, if its outcome decides its call.
pub(super) fn of_write(
    body: Option<Fingerprint>,
    digest: Option<u64>,
    options: ReceiptOptions,
    outcome: Outcome,
) -> Option<Receipt> {
    let ReceiptOptions { request, answer, is_tentative, lasts_long, is_late: _, tells_if_kept: _ } = options;
    let decides = match outcome {
        _ if is_tentative => outcome.took_effect(),
        Outcome::Batch(outcome) => outcome.leaves_receipt(),
        _ => outcome != Outcome::Misfit(Misfit::InPieces),
    };
    let spare_lives = lasts_long.then_some(LONG_RECEIPT_LIVES - 1);
    decides.then(|| Receipt { body, digest, request, answer, spare_lives, ..Receipt::new(outcome) })
}

/// `None` if it is anonymous.
pub fn name(receipt_key: &[u8]) -> Option<ReceiptName> {
    let key = owner(receipt_key);
    let idempotency_key = str::from_utf8(&receipt_key[filed_under(&key, &[]).len()..]).ok()?.into();
    Some(ReceiptName { key, idempotency_key })
}

/// `start` is the range's first key.
fn anonymous_key(start: &Key, receipt_key: &[u8]) -> Vec<u8> {
    filed_under(start, &[&[ANONYMOUS], &sha256(&[b"name", receipt_key])[..DIGEST_BYTES]].concat())
}

/// It is no receipt's key, and goes wherever the range's anonymous ones go.
pub(super) fn before_anonymous(start: &Key) -> Vec<u8> {
    filed_under(start, &[ANONYMOUS])
}

/// A step's receipt names the key at which the next begins. This hides that from whoever doesn't know the receipt's
/// own name, or shows it again.
fn mask(mut receipt: Receipt, receipt_key: &[u8]) -> Receipt {
    if let Some(step) = &mut receipt.step {
        let stream = (0u32..).flat_map(|block| sha256(&[b"mask", &block.to_be_bytes(), receipt_key]));
        step.next = Key::from_raw(&Vec::from_iter(step.next.raw().iter().zip(stream).map(|(byte, mask)| byte ^ mask)));
    }
    receipt
}

/// The receipt, anonymous or not, in the range that begins at `start`.
pub fn find(view: &View, start: &Key, owner: &Key, idempotency_key: &str) -> Result<Option<Receipt>> {
    if !view.may_have_receipts() {
        return Ok(None);
    }
    let receipt_key = key(owner, idempotency_key);
    match records::receipt(view, &receipt_key)? {
        None if view.may_have_binary_receipts() => {
            Ok(records::receipt(view, &anonymous_key(start, &receipt_key))?.map(|it| mask(it, &receipt_key)))
        }
        named => Ok(named),
    }
}

pub(super) fn anonymize(store: &mut Store, start: &Key, name: &ReceiptName) -> Result<()> {
    let receipt_key = key(&name.key, &name.idempotency_key);
    if let Some(receipt) = records::receipt(store.view(), &receipt_key)? {
        records::remove_receipt(store, &receipt_key);
        // Or a round that has just marked it could meet it again.
        let spare_lives = receipt.spare_lives.map(|_| LONG_RECEIPT_LIVES - 1);
        let receipt = Receipt { aged: false, spare_lives, ..mask(receipt, &receipt_key) };
        records::save_receipt(store, &anonymous_key(start, &receipt_key), &receipt);
    }
    Ok(())
}

/// Gives the anonymous receipts of the range that begins at `from` to the one that begins at `to`. Returns their old keys.
pub(super) fn copy_anonymous(store: &mut Store, from: &Key, to: &Key) -> Result<Vec<Bytes>> {
    let (view, first) = (store.view().clone(), before_anonymous(from));
    let copy = |row: Result<(Bytes, Receipt)>| {
        let (old_key, receipt) = row?;
        let new_key = filed_under(to, &old_key[first.len() - 1..]);
        records::save_receipt(store, &new_key, &receipt);
        Ok(old_key)
    };
    records::receipts(&view, &first, &escape(&from.successor())).map(copy).collect()
}

/// About how many anonymous receipts the range that begins at `start` has, if that is no more than [`MOST_TO_COPY`]. Digests
/// are spread evenly, so it counts only those that begin with a zero.
fn count_anonymous(view: &View, start: &Key) -> usize {
    if !view.may_have_binary_receipts() {
        return 0;
    }
    let [first, end] = [0, 1].map(|byte| filed_under(start, &[ANONYMOUS, byte]));
    256 * records::receipts(view, &first, &end).take(MOST_TO_COPY / 256 + 1).count()
}

/// Into how many more ranges this one may be split before its anonymous receipts have expired.
///
/// Each new range gets all of them, and may split again. So the copies must be small beside the range's own data, which
/// does get divided. Otherwise a range that is small and busy would fill the index with them.
pub(super) fn affordable_splits(view: &View, start: &Key, data: Tally) -> usize {
    let earned = data.keys / KEYS_FOR_A_COPY + data.stored_bytes / BYTES_FOR_A_COPY;
    (earned as usize)
        .clamp(ALWAYS_TO_COPY, MOST_TO_COPY)
        .checked_div(count_anonymous(view, start))
        .unwrap_or(usize::MAX)
}

/// A merge moves the anonymous receipts of the upper range, which begins at `start`.
pub(super) fn may_be_absorbed(view: &View, start: &Key) -> bool {
    count_anonymous(view, start) <= MOST_TO_COPY
}

/// The user's key that a receipt is filed under.
pub fn owner(receipt_key: &[u8]) -> Key {
    let mut bytes = receipt_key.iter().copied();
    let raw = std::iter::from_fn(|| bytes.next().filter(|&byte| byte != 0 || bytes.next() == Some(1)));
    Key::from_raw(&raw.collect::<Vec<_>>())
}

/// The span's receipts are filed from the first of these to before the second.
pub fn bounds(span: &Span) -> (Vec<u8>, Vec<u8>) {
    (escape(&span.start), escape(&span.end))
}

/// Those that are filed under the key.
pub fn of<'a>(view: &'a View, key: &Key) -> impl Iterator<Item = Result<(Bytes, Receipt)>> + use<'a> {
    records::receipts(view, &escape(key), &escape(&key.successor()))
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

/// The receipts that some entries may have made.
pub enum NewReceipts {
    /// In the order in which they are filed.
    Named(Vec<(Key, Arc<str>)>),
    /// They were too many to remember, and are those of the entries after this one.
    After(LogIndex),
}

impl NewReceipts {
    pub(super) fn named(mut names: Vec<(Key, Arc<str>)>) -> Self {
        names.sort();
        names.dedup();
        Self::Named(names)
    }

    /// Up to `limit` of their receipt keys, from `from` on, and where the next page begins.
    pub fn page(&self, view: &View, span: &Span, from: &[u8], limit: usize) -> Result<(Vec<Bytes>, Option<Bytes>)> {
        match self {
            Self::Named(names) => {
                let filed = |(owner, text): &(Key, Arc<str>)| Bytes::from(key(owner, text));
                let mut rest = names[names.partition_point(|name| filed(name) < from)..].iter().map(filed);
                Ok((rest.by_ref().take(limit).collect(), rest.next()))
            }
            Self::After(index) => {
                let mut new = Vec::new();
                for (read, row) in within(view, span, from).enumerate() {
                    let (key, Receipt { origin, .. }) = row?;
                    if new.len() == limit || read == READ_PER_LISTED * limit {
                        return Ok((new, Some(key)));
                    }
                    new.extend(origin.is_none_or(|origin| origin.as_of.index > *index).then_some(key));
                }
                Ok((new, None))
            }
        }
    }
}

/// One step of a round. Returns where the next begins.
pub(super) fn age(store: &mut Store, span: &Span, from: &[u8]) -> Result<Option<Bytes>> {
    let (receipts, next) = page(within(store.view(), span, from), PER_ENTRY)?;
    for (key, receipt) in receipts {
        match (receipt.aged, receipt.spare_lives) {
            (true, _) => records::remove_receipt(store, &key),
            (false, Some(lives @ 1..)) => {
                records::save_receipt(store, &key, &Receipt { spare_lives: Some(lives - 1), ..receipt });
            }
            (false, _) => records::save_receipt(store, &key, &Receipt { aged: true, ..receipt }),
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

    #[test]
    fn an_anonymous_receipt_keeps_its_bytes_and_has_no_name() {
        let (start, named) = (Key::user("a").unwrap(), key(&Key::user("ada").unwrap(), "once"));
        let step = Some(oncekv_types::Step { keys: 1, next: Key::user("b").unwrap() });
        let receipt = Receipt { step, ..Receipt::new(Outcome::Deleted) };
        let (anonymous, masked) = (anonymous_key(&start, &named), mask(receipt.clone(), &named));
        assert_eq!((name(&anonymous), mask(masked.clone(), &named)), (None, receipt));
        insta::assert_snapshot!(format!("{anonymous:02x?}\n{:02x?}", masked.step.unwrap().next.raw()));
    }
}
