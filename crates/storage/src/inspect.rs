//! Checks a stopped node's disk without changing it, in memory that doesn't grow with the number of keys.
//!
//! Keys and values are those of the last checkpoint. Later writes are in the journal, whose headers are checked.

use crate::{
    Result,
    disk::{Disk, DiskError, FileId},
    format::{self, Table, rows::ExtentRow},
    index::{Index, View},
    log::{replay::find_batches, seal},
    model::{Checkpoint, Extent, Record, Site},
    read::{assemble, cut},
    stopped::Devices,
};
use bytes::Bytes;
use oncekv_types::{Fingerprint, Key, Span, Value};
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
    /// Values that the node had yet to fetch from its peers. A copy brings keys first, so they are no faults.
    pub values_to_fetch: u64,
    pub faults: u64,
    /// The first few faults.
    pub examples: Vec<String>,
}

/// A stopped node's index, as of its last checkpoint.
pub fn view_of(disk: &dyn Disk) -> View {
    Index::new(disk.tables()).view().clone()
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
        let last = index.view().checkpoint()?;
        self.checkpoint = last.number;
        let devices = Devices::find(disk, last.drives.as_ref());
        self.check_files(disk, &devices, &last)?;

        let (mut step, mut step_bytes) = (Vec::new(), 0);
        for row in index.view().items(&Span::stored()) {
            let (key, record) = row?;
            self.check_accounts(index.view(), &key, &record)?;
            step_bytes += record.item.stored_bytes();
            step.push((key, record));
            if step.len() == STEP_VALUES || step_bytes >= STEP_BYTES {
                self.check_values(&devices, std::mem::take(&mut step))?;
                step_bytes = 0;
                progress(self);
            }
        }
        self.check_values(&devices, step)
    }

    fn check_files(&mut self, disk: &dyn Disk, devices: &Devices, last: &Checkpoint) -> Result<()> {
        let (values, others): (Vec<_>, Vec<_>) =
            devices.files()?.into_iter().partition(|it| it.file.segment().is_some());
        self.value_files = values.len() as u64;
        self.value_file_bytes = values.iter().map(|info| info.backed_bytes).sum();

        let journal_bytes = others.iter().find(|it| it.file == FileId::Journal).map_or(0, |info| info.len_bytes);
        if journal_bytes < last.journal_bytes {
            self.note_fault(format_args!("the journal has {journal_bytes} of its {} bytes", last.journal_bytes));
        } else if seal::is_broken(disk, last)? {
            self.note_fault("the end of the journal has been overwritten");
        }
        let found = find_batches(disk, last, &disk.files()?)?;
        let expected = last.replay_from.batch + 1..;
        self.batches_since = expected.take_while(|number| found.batches.contains_key(number)).count() as u64;
        let lost = last.replay_from.batch + self.batches_since + 1;
        let witness = disk.witness().filter(|witness| (witness.epoch, witness.checkpoint) == (last.epoch, last.number));
        if found.synced.max(witness.map_or(0, |it| it.batch)) >= lost {
            self.note_fault(format_args!("batch {lost} of the journal is damaged"));
        } else if found.lacks_annex && witness.is_none() {
            self.note_fault("a file of values that holds entries of the journal is missing, or cut short");
        }
        Ok(())
    }

    fn check_accounts(&mut self, view: &View, key: &Key, record: &Record) -> Result<()> {
        for extent in crate::owners::listed_extents(view, key, record)? {
            let matches = |row: &[u8]| {
                Ok(format::decode::<ExtentRow>(row)?
                    == ExtentRow { len_bytes: extent.len_bytes, key: key.raw().into() })
            };
            if view.get(Table::Extents, &format::extent_key(extent.segment, extent.offset_bytes), matches)?
                != Some(true)
            {
                self.note_fault(format_args!("{:?}: its blocks in {} count as free", key.name(), place(&extent)));
            }
        }
        Ok(())
    }

    fn check_values(&mut self, devices: &Devices, step: Vec<(Key, Record)>) -> Result<()> {
        let regions: Vec<_> = step.iter().flat_map(|(_, record)| extents(record)).map(Extent::region).collect();
        let mut regions = devices.read(regions)?.into_iter();
        for (key, record) in step {
            self.keys += 1;
            self.live_bytes += record.item.size_bytes();
            for (blob, slot) in record.blobs() {
                let own = regions.by_ref().take(slot.place.extents().len()).collect();
                self.values_to_fetch += u64::from(slot.place.is_nowhere());
                if let Some(fault) = fault(&slot.place.0, blob.fingerprint, own)? {
                    let what = if blob.version == record.item.blob().version { "" } else { "its base: " };
                    self.note_fault(format_args!("{:?}: {what}{fault}", key.name()));
                }
            }
        }
        Ok(())
    }
}

fn extents(record: &Record) -> impl Iterator<Item = &Extent> {
    record.slots().flat_map(|slot| slot.place.extents())
}

/// `regions` were read from the blob's extents.
fn fault(site: &Site, fingerprint: Fingerprint, regions: Vec<Result<Bytes>>) -> Result<Option<String>> {
    Ok(match site {
        Site::Nowhere => None,
        Site::Inline(bytes) => {
            Value::checked(bytes.clone(), fingerprint).is_none().then(|| "the value fails its checksum".into())
        }
        Site::Extents(extents) => {
            let pieces = regions.into_iter().zip(extents).map(|(blocks, &it)| Ok(cut(&blocks?, it.blocks(), it)));
            match pieces.collect::<Result<_>>().map(|pieces| assemble(pieces, fingerprint)) {
                Ok(Some(_)) => None,
                Ok(None) => Some(format!("the value in {} fails its checksum", place(&extents[0]))),
                Err(DiskError::Unreadable(damage)) => Some(damage.cause),
                Err(error) => return Err(error),
            }
        }
    })
}

fn place(extent: &Extent) -> String {
    format!("{} at byte {}", FileId::Segment(extent.segment), extent.offset_bytes)
}
