//! Makes the rows of a new index for blobs that are on the disk already, as when an older format is migrated.
//!
//! It does no I/O. The caller commits the changes, in order, to an empty index. The journal's old contents are void.

use crate::{
    disk::{Changes, SegmentId, Witness},
    format::{NodeTable, Table, rows},
    index::{Empty, Index},
    model::{Checkpoint, Entry, Extent, GroupLog, JournalPoint, Place, Record, Site, Slot},
};
use bytes::Bytes;
use oncekv_types::{Epoch, Item, Key, RangeId};
use std::{collections::BTreeMap, sync::Arc};

pub struct Import {
    index: Index,
    checkpoint: Checkpoint,
    /// Each one's size and live bytes.
    segments: BTreeMap<SegmentId, (u32, u32)>,
    spares: Vec<Entry>,
}

impl Import {
    /// The store goes on from this checkpoint and this batch.
    pub fn new(epoch: Epoch, checkpoint: u64, batch: u64) -> Self {
        let replay_from = JournalPoint { batch, offset_bytes: 0 };
        let checkpoint = Checkpoint { number: checkpoint, epoch, replay_from, ..Checkpoint::default() };
        Self { index: Index::new(Arc::new(Empty)), checkpoint, segments: BTreeMap::new(), spares: Vec::new() }
    }

    /// See [`crate::Store::has_lost_batches`].
    pub fn note_lost_batches(&mut self) {
        self.checkpoint.lost_batches = true;
    }

    /// Once for each key, in any order. The item must not be a delta.
    pub fn item(&mut self, key: &Key, item: Item, place: Place, damaged: bool) {
        assert_eq!(item.blobs().count(), 1, "{key:?} has a base");
        for &extent in place.extents() {
            self.index.list_extent(extent, key);
            let (size_bytes, live_bytes) = self.segments.entry(extent.segment).or_default();
            (*size_bytes, *live_bytes) = (extent.blocks().end_bytes().max(*size_bytes), *live_bytes + extent.len_bytes);
        }
        let record = Record {
            item,
            as_of: None,
            own: Slot { damaged: damaged && !place.is_nowhere(), ..Slot::new(place, 0) },
            base: None,
        };
        if record.needs_repair() {
            self.index.flip(Table::Damaged, key.raw(), true);
            self.checkpoint.missing_values += 1;
        }
        self.index.set_item(key, Some(record));
    }

    /// Gives the key a copy of another's record, in segments whose numbers are `shift` higher. For a benchmark.
    pub fn shifted_item(&mut self, key: &Key, record: &Record, shift: u32) {
        let shift =
            |it: &Extent| Extent { segment: SegmentId { number: it.segment.number + shift, ..it.segment }, ..*it };
        let extents = record.own.place.extents().iter().map(shift).collect();
        self.item(key, record.item.clone(), Place(Site::Extents(extents)), false);
    }

    /// Those that its items lie in, with the sizes that their rows will have.
    pub fn segments(&self) -> impl Iterator<Item = (SegmentId, u64)> {
        self.segments.iter().map(|(&id, &(size_bytes, _))| (id, size_bytes.into()))
    }

    /// `row` is encoded already.
    pub fn put_row(&mut self, table: NodeTable, key: &[u8], row: Bytes) {
        self.index.insert_bytes(table.into(), key, row);
    }

    pub fn group(&mut self, range: RangeId, log: &GroupLog) {
        self.index.insert(Table::Logs, &range.0.to_be_bytes(), &rows::GroupRow::from(log));
    }

    pub fn spare(&mut self, entry: Entry) {
        self.spares.push(entry);
    }

    /// The memory that the changes take.
    pub fn pending_bytes(&self) -> u64 {
        self.index.fresh_bytes()
    }

    pub fn take_changes(&mut self) -> Changes {
        std::mem::replace(&mut self.index, Index::new(Arc::new(Empty))).freeze().into_changes()
    }

    /// The last changes, for an index that has its checkpoint already.
    pub fn finish_items(mut self) -> Changes {
        self.list_segments();
        self.take_changes()
    }

    fn list_segments(&mut self) {
        for (&id, &(size_bytes, live_bytes)) in self.segments.iter().filter(|(_, (_, live_bytes))| *live_bytes > 0) {
            let row = rows::SegmentRow::new(id, size_bytes, live_bytes, 0);
            self.index.insert(Table::Segments, &id.number.to_be_bytes(), &row);
        }
    }

    /// The last changes, and the witness that goes with them if the old data had a valid one.
    pub fn finish(mut self) -> (Changes, Witness) {
        self.list_segments();
        self.index.insert(Table::Spares, &[], &rows::spare_rows(&self.spares));
        self.index.insert(Table::Checkpoint, &[], &rows::CheckpointRow::from(&self.checkpoint));
        let Checkpoint { epoch, number, replay_from, .. } = self.checkpoint;
        (
            self.take_changes(),
            Witness {
                epoch,
                batch: replay_from.batch,
                checkpoint: number,
                present_at_unix_ms: None,
                furthest_batch: None,
                presence: None,
            },
        )
    }
}
