//! Receipts: the first outcome under each idempotency key, filed under the user's key so that they follow its range.
//!
//! They expire without any wall clock. A leader that has seen no ageing for a whole lifetime, by its own monotonic
//! clock, proposes a round. It removes the receipts that the last round marked, and marks the rest.

use super::Fate;
use crate::{
    core::Core,
    recovery::source::page,
    task::{Cx, Fail, Served},
};
use bytes::Bytes;
use oncekv_replication::Command;
use oncekv_storage::{Result, Shelf, View};
use oncekv_types::{Key, RangeId, Span};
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

/// The span's receipts, from the receipt key `from` on.
pub fn within<'a>(
    view: &'a View,
    span: &Span,
    from: &[u8],
) -> impl Iterator<Item = Result<(Bytes, Receipt)>> + use<'a> {
    view.shelf(Shelf::Receipts, from.max(&escape(&span.start)), &escape(&span.end))
}

impl Core {
    pub(super) fn age_receipts(&mut self, range: RangeId, from: &[u8]) -> Result<Fate> {
        let replica = self.replicas.get_mut(&range).expect("it is applying");
        replica.aged_at = self.now.moment;
        let (receipts, next) = page(within(self.store.view(), &replica.range().span, from), PER_ENTRY)?;
        for (key, receipt) in receipts {
            match receipt.aged {
                true => self.store.unshelve(Shelf::Receipts, &key),
                false => self.store.shelve(Shelf::Receipts, &key, &Receipt { aged: true, ..receipt }),
            }
        }
        Ok(Fate::Aged { next })
    }
}

/// One round, by the leader. It ends early if the range or its leader changes.
pub async fn age(cx: Cx, range: RangeId, generation: u64, term: u64) -> Served<()> {
    let mut from = Bytes::new();
    loop {
        let (_, fate) = cx.with(|core| -> Served<_> {
            let replica = core.replicas.get(&range).filter(|replica| replica.group.term() == term).ok_or(Fail::Lost)?;
            within(core.store.view(), &replica.range().span, &from).next().ok_or(Fail::Lost)??;
            core.propose(range, Command::Age { generation, from }).ok_or(Fail::Lost)
        })?;
        match fate.await {
            Ok(Fate::Aged { next: Some(next) }) => from = next,
            _ => return Ok(()),
        }
    }
}
