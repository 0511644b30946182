//! The accounts of the files on drives. Their blobs begin on a block, and share none.

use super::segments::{Segment, Segments, State, Totals};
use crate::{
    Result,
    disk::{DriveNumber, SegmentId},
    drive::FIRST_COLD_NUMBER,
    format::{self, Table, rows::SegmentRow},
    index::{Index, View},
};

/// By drive. Each file is [`State::Retired`], unless it is gone or doubted. Its size is what has been synced, and it is backed by its length.
#[derive(Default)]
pub struct ColdFiles(Vec<Segments>);

impl ColdFiles {
    pub fn load(view: &View) -> Result<Self> {
        let mut files = Self::default();
        for row in view.range(Table::Segments, &FIRST_COLD_NUMBER.to_be_bytes(), None) {
            let row: SegmentRow = format::decode(&row?.1)?;
            let (id, size, live) = (row.id()?, row.size_bytes, row.live_bytes);
            let segment = Segment {
                state: State::Retired,
                size,
                live,
                backed: size,
                is_sealed: row.is_sealed == Some(true),
                ..Segment::default()
            };
            files.of_file(id).restore(id, segment);
        }
        Ok(files)
    }

    pub fn save(&mut self, index: &mut Index) {
        self.0.iter_mut().for_each(|files| files.save(index));
    }

    pub fn on(&self, drive: DriveNumber) -> Option<&Segments> {
        self.0.get(usize::from(drive.0))
    }

    pub fn on_mut(&mut self, drive: DriveNumber) -> &mut Segments {
        self.0.resize_with(self.0.len().max(usize::from(drive.0) + 1), Segments::default);
        &mut self.0[usize::from(drive.0)]
    }

    pub(super) fn of_file(&mut self, id: SegmentId) -> &mut Segments {
        self.on_mut(id.drive().unwrap_or_else(|| panic!("{id:?} is on flash")))
    }

    pub fn get(&self, id: SegmentId) -> Option<&Segment> {
        self.on(id.drive()?)?.get(id)
    }

    pub fn totals(&self, drive: DriveNumber) -> Totals {
        self.on(drive).map(Segments::totals).unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (DriveNumber, &Segments)> {
        (0..).map(DriveNumber).zip(&self.0)
    }

    pub fn live_bytes(&self) -> u64 {
        self.0.iter().map(|files| files.totals().live as u64).sum()
    }
}
