//! Shows a scan the batches that had committed at its moment, though its snapshot still has their intents.
//!
//! Their homes are asked between a cut's snapshots and its confirmation. The snapshots are current all that while, so the
//! answers are of a moment of the cut.

use crate::replicas::intents::{Aim, Intent};
use itertools::{EitherOrBoth, Itertools};
use oncekv_storage::{Record, Result, View};
use oncekv_types::{BatchId, Key, Span, Stamp};
use std::collections::BTreeMap;

/// What keys have in place of their records in a snapshot.
pub type Decided = BTreeMap<Key, Option<Record>>;

/// An item has its intent's stamp. That is later than those of its key's earlier values, as the one that it will get is.
pub fn decided(view: &View, intents: Vec<(Key, Intent)>, committed: &[BatchId]) -> Result<Decided> {
    let mut decided = Decided::new();
    for (key, Intent { aim, keeping, .. }) in intents.into_iter().filter(|(_, it)| committed.contains(&it.holder.batch))
    {
        let mut record = None;
        if let Aim::Take(taking) = aim {
            record = view.item(&taking.from)?;
            record.iter_mut().for_each(|it| it.item = taking.item(&it.item, taking.stamped.stamp, keeping.as_ref()));
        }
        if let Some(keeping) = keeping {
            decided.extend(keeping.erases.clone().map(|erased| (erased, None)));
            decided.extend(keeping.erases.iter().map(|_| (key.history_tombstone(), None)));
            // So they are the newest, if the intent has no order.
            let stamp = Stamp(u64::MAX);
            let kept = view.item(&key)?.and_then(|mut old| {
                old.item = keeping.kept(&old.item, None, stamp)?;
                Some(old)
            });
            let added = kept.into_iter().chain(keeping.marker(stamp).map(Record::empty));
            decided.extend(added.map(|version| (version.item.position(&key), Some(version))));
        }
        decided.insert(key, record);
    }
    Ok(decided)
}

/// The span's rows as the batches will leave them. A key with no record has been deleted.
pub fn carry_out(
    rows: impl Iterator<Item = Result<(Key, Option<Record>)>>,
    decided: &Decided,
    span: Span,
) -> impl Iterator<Item = Result<(Key, Option<Record>)>> {
    let decided = decided.range(span.start..).take_while(move |(key, _)| **key < span.end);
    let pairs = rows.merge_join_by(decided, |row, (key, _)| row.as_ref().ok().map(|row| &row.0).cmp(&Some(key)));
    pairs.map(|pair| match pair {
        EitherOrBoth::Left(row) => row,
        EitherOrBoth::Right((key, record)) | EitherOrBoth::Both(_, (key, record)) => Ok((key.clone(), record.clone())),
    })
}

/// Those of them that a client sees.
pub fn amend(
    rows: impl Iterator<Item = Result<(Key, Option<Record>)>>,
    decided: &Decided,
    span: Span,
    wants_versions: bool,
) -> impl Iterator<Item = Result<(Key, Option<Record>)>> {
    carry_out(rows, decided, span).filter_ok(move |(key, record)| {
        !key.is_hidden() || (wants_versions && key.is_kept() && (record.is_some() || key.destroyed_digest().is_some()))
    })
}
