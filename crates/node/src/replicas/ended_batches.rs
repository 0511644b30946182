//! This node's notes of the batches across ranges that have ended here, and that a member of another of their ranges may lack.
//!
//! Were that member its range's only survivor, a forced recovery would tear the batch, and nothing else would tell of it. The
//! notes are no part of any range. Each member makes its own, and [drops them](crate::upkeep::ended_batches) within seconds.

use super::receipts::{bounds, filed_under};
use crate::env::Env;
use minicbor::{CborLen, Decode, Encode};
use oncekv_storage::{NodeTable, Result, View};
use oncekv_types::{BatchId, Format, Key, Span, Stamp};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct EndedBatch {
    #[n(0)]
    pub batch: BatchId,
    /// One of its keys in the range here.
    #[n(1)]
    pub own: Key,
    /// One in the other range. The note is filed under that.
    #[n(2)]
    pub other: Key,
    /// A replica of that range which has reached this stamp has its part, or its intents. If the batch doesn't tell, the range is asked.
    #[n(3)]
    pub had_by: Option<Stamp>,
}

impl EndedBatch {
    fn name(&self) -> Vec<u8> {
        filed_under(&self.other, self.own.raw())
    }
}

impl super::Replicas {
    /// The other range has committed its part by now. Nothing waits for room for the note, so a short index takes none.
    pub(super) fn note_ended_batch(
        &mut self,
        env: &mut Env,
        batch: BatchId,
        own: &Key,
        other: &Key,
        had_by: Option<Stamp>,
    ) {
        if env.formats.active() >= Format::EIGHTH && !env.store.index_is_short() {
            let [own, other] = [own, other].map(|key| key.staged_for().unwrap_or_else(|| key.client_key()));
            let note = EndedBatch { batch, own, other, had_by };
            env.store.writable(self.custody).put_row(NodeTable::EndedBatches, &note.name(), &note);
            self.may_have_ended_batches = true;
        }
    }

    /// It spares a later batch's note of the same two keys.
    pub fn replace_ended_batch(&self, env: &mut Env, old: &EndedBatch, new: Option<&EndedBatch>) -> Result<()> {
        let (store, name) = (env.store.writable(self.custody), old.name());
        match new {
            _ if store.view().row(NodeTable::EndedBatches, &name)?.as_ref() != Some(old) => {}
            Some(new) => store.put_row(NodeTable::EndedBatches, &name, new),
            None => store.delete_brief_row(NodeTable::EndedBatches, &name),
        }
        Ok(())
    }
}

/// Those whose other keys are in the span, from the row `from` on.
pub fn within<'a>(
    view: &'a View,
    span: &Span,
    from: &[u8],
) -> impl Iterator<Item = Result<(bytes::Bytes, EndedBatch)>> + use<'a> {
    let (start, end) = bounds(span);
    view.rows(NodeTable::EndedBatches, from.max(&start), &end)
}

#[test]
fn the_note_of_an_ended_batch_keeps_its_bytes() {
    use oncekv_golden::samples::{UNIQUE, key};
    let note = EndedBatch { batch: BatchId(UNIQUE), own: key(), other: Key::END, had_by: Some(Stamp(2)) };
    let mut golden = oncekv_golden::Golden::default();
    golden.record(minicbor::bytes::ByteVec::from(note.name())).record(note);
    insta::assert_snapshot!(golden);
}
