//! Shows a scan the batches that had committed at its moment, though its snapshot still has their intents.
//!
//! Their homes are asked between a cut's snapshots and its confirmation. The snapshots are current all that while, so the
//! answers are of a moment of the cut.

use crate::replicas::intents::{Aim, Intent};
use itertools::{EitherOrBoth, Itertools};
use oncekv_storage::{Record, Result, View};
use oncekv_types::{BatchId, Key, Span};
use std::collections::BTreeMap;

/// What keys have in place of their records in a snapshot.
pub type Decided = BTreeMap<Key, Option<Record>>;

/// An item has its intent's stamp. That is later than those of its key's earlier values, as the one that it will get is.
pub fn decided(view: &View, intents: Vec<(Key, Intent)>, committed: &[BatchId]) -> Result<Decided> {
    let outcome = |(key, Intent { aim, .. })| {
        let Aim::Take(taking) = aim else { return Ok((key, None)) };
        let mut record = view.item(&taking.from)?;
        record.iter_mut().for_each(|record| record.item = taking.item(&record.item, taking.stamped.stamp));
        Ok((key, record))
    };
    intents.into_iter().filter(|(_, intent)| committed.contains(&intent.holder.batch)).map(outcome).collect()
}

/// The span's rows as a client sees them. A key with no record has been deleted, and is left out unless those are wanted.
pub fn amend(
    rows: impl Iterator<Item = Result<(Key, Option<Record>)>>,
    decided: &Decided,
    span: Span,
    wants_deleted: bool,
) -> impl Iterator<Item = Result<(Key, Option<Record>)>> {
    let decided = decided.range(span.start..).take_while(move |(key, _)| **key < span.end);
    let pairs = rows.merge_join_by(decided, |row, (key, _)| row.as_ref().ok().map(|row| &row.0).cmp(&Some(key)));
    let amended = pairs.map(|pair| match pair {
        EitherOrBoth::Left(row) => row,
        EitherOrBoth::Right((key, record)) | EitherOrBoth::Both(_, (key, record)) => Ok((key.clone(), record.clone())),
    });
    amended.filter_ok(move |(key, record)| !key.is_staged() && (wants_deleted || record.is_some()))
}
