//! Checks a stopped node's disk without changing it, in memory that doesn't grow with the number of keys.
//!
//! Keys and values are those of the last checkpoint. Later writes are in the journal, whose headers are checked.

use crate::{
    Record, Result,
    checkpoint::Checkpoint,
    disk::{Disk, DiskError, FileId, Job},
    index::{Index, View},
    items::Site,
    open::find_batches,
    read::assemble,
    schema::{Table, extent_key},
    space::Extent,
};
use oncekv_types::{Key, Span, Value};
use serde::Serialize;

/// Values are read side by side, up to this many, or this many bytes.
const STEP_VALUES: usize = 256;
const STEP_BYTES: u64 = 32 << 20;
const MAX_EXAMPLES: usize = 20;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Inspection {
    pub checkpoint: u64,
    /// Batches of the log that a start would replay.
    pub batches_since: u64,
    pub value_files: u64,
    pub value_file_bytes: u64,
    pub keys: u64,
    pub live_bytes: u64,
    pub faults: u64,
    /// The first few faults.
    pub examples: Vec<String>,
}

impl Inspection {
    pub fn note_fault(&mut self, fault: impl ToString) {
        self.faults += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(fault.to_string());
        }
    }

    /// Only ever asks the disk to read. Fails if the index can't be read.
    pub fn run(&mut self, disk: &dyn Disk, progress: impl Fn(&Self)) -> Result<()> {
        let index = Index::new(disk.tables());
        let last: Checkpoint = index.view().get(Table::Checkpoint, &[])?.unwrap_or_default();
        self.checkpoint = last.number;
        self.check_files(disk, &last)?;

        let (mut step, mut step_bytes) = (Vec::new(), 0);
        for row in index.view().items(&Span::all()) {
            let (key, record) = row?;
            self.check_accounts(index.view(), &key, &record)?;
            step_bytes += record.item.size_bytes();
            step.push((key, record));
            if step.len() == STEP_VALUES || step_bytes >= STEP_BYTES {
                self.check_values(disk, std::mem::take(&mut step))?;
                step_bytes = 0;
                progress(self);
            }
        }
        self.check_values(disk, step)
    }

    fn check_files(&mut self, disk: &dyn Disk, last: &Checkpoint) -> Result<()> {
        let (journal, values): (Vec<_>, Vec<_>) = disk.files()?.into_iter().partition(|it| it.file == FileId::Journal);
        self.value_files = values.len() as u64;
        self.value_file_bytes = values.iter().map(|info| info.backed_bytes).sum();

        let journal_bytes = journal.first().map_or(0, |info| info.len_bytes);
        if journal_bytes < last.journal_bytes {
            self.note_fault(format_args!("the journal has {journal_bytes} of its {} bytes", last.journal_bytes));
        }
        let found = find_batches(disk, last, journal_bytes.min(last.journal_bytes))?;
        let expected = last.replay_from.batch + 1..;
        self.batches_since = expected.take_while(|number| found.contains_key(number)).count() as u64;
        let lost = last.replay_from.batch + self.batches_since + 1;
        if found.values().any(|batch| batch.synced >= lost) {
            self.note_fault(format_args!("batch {lost} of the journal is damaged"));
        }
        Ok(())
    }

    fn check_accounts(&mut self, view: &View, key: &Key, record: &Record) -> Result<()> {
        for extent in record.place.extents() {
            let listed = view.get::<(u32, Key)>(Table::Extents, &extent_key(extent.segment.number, extent.start))?;
            if listed != Some((extent.blocks, key.clone())) {
                self.note_fault(format_args!("{:?}: its blocks in {} count as free", key.name(), place(extent)));
            }
        }
        Ok(())
    }

    fn check_values(&mut self, disk: &dyn Disk, step: Vec<(Key, Record)>) -> Result<()> {
        let regions = step.iter().flat_map(|(_, record)| record.place.extents()).map(Extent::region).collect();
        let mut pieces = disk.run(Job::Read(regions)).into_regions()?.into_iter();
        for (key, Record { item, place: stored, .. }) in step {
            self.keys += 1;
            self.live_bytes += item.size_bytes();
            let fault = match stored.0 {
                Site::Nowhere => Some("the value is absent".into()),
                Site::Inline(bytes) => {
                    Value::checked(bytes, item.fingerprint).is_none().then(|| "the value fails its checksum".into())
                }
                Site::Blocks(extents) => {
                    let own: Vec<_> = pieces.by_ref().take(extents.len()).collect();
                    match own.into_iter().collect::<Result<_>>().map(|own| assemble(own, item.fingerprint)) {
                        Ok(Some(_)) => None,
                        Ok(None) => Some(format!("the value in {} fails its checksum", place(&extents[0]))),
                        Err(DiskError::Unreadable(cause)) => Some(cause),
                        Err(error) => return Err(error),
                    }
                }
            };
            if let Some(fault) = fault {
                self.note_fault(format_args!("{:?}: {fault}", key.name()));
            }
        }
        Ok(())
    }
}

fn place(extent: &Extent) -> String {
    let region = extent.region();
    format!("{} at byte {}", region.file, region.offset_bytes)
}
