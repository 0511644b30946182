//! What a drive holds, and what each job does to it.

use super::media::{BLOCK, File, blocks_of, pieces, read};
use crate::Dice;
use bytes::Bytes;
use oncekv_storage::disk::{DiskError, Done, DriveJob, FileId, FileInfo, Label, Region, Run};
use std::collections::BTreeMap;

/// A clone is an image of it.
#[derive(Clone)]
pub struct HardDisk {
    pub(crate) label: Label,
    pub(super) files: BTreeMap<FileId, File>,
    /// The lineage of the flash whose node has taken it.
    pub(crate) taken_by: Option<u64>,
}

impl HardDisk {
    /// As `oncekv init --drive` leaves it.
    pub fn blank(id: u64) -> Self {
        Self { label: Label::blank(id), files: BTreeMap::new(), taken_by: None }
    }

    /// A label that lands late may reach a copy that was made before any node took it.
    pub(crate) fn is_taken(&self) -> bool {
        self.taken_by.is_some() || self.label.owner.is_some()
    }

    pub fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| (file.blocks.len() * BLOCK) as u64).sum()
    }

    /// Whether these bytes lie within one block.
    pub fn holds(&self, wanted: &[u8]) -> bool {
        let mut blocks = self.files.values().flat_map(|file| file.blocks.iter().flatten());
        blocks.any(|bytes| bytes.windows(wanted.len()).any(|it| it == wanted))
    }

    pub(crate) fn len_bytes(&self, file: FileId) -> Option<u64> {
        self.files.get(&file).map(|file| (file.blocks.len() * BLOCK) as u64)
    }

    pub(crate) fn perform(&mut self, job: &DriveJob, room_bytes: u64) -> Done {
        match job {
            DriveJob::Read { regions, .. } => {
                return Done::Read(regions.iter().map(|region| read(&self.files, region)).collect());
            }
            DriveJob::Append(run) if self.len_bytes(run.region.file).unwrap_or(0) != run.region.offset_bytes => {
                return Done::Failed(DiskError::Away("the file is not as long as it was left".into()));
            }
            DriveJob::Append(run) => {
                let blocks = room_bytes.saturating_sub(self.used_bytes()) as usize / BLOCK;
                self.write(run, blocks);
                if blocks < blocks_of(&run.region).len() {
                    return Done::Failed(DiskError::Full);
                }
            }
            DriveJob::Refill { file, lengths, .. } if self.len_bytes(*file) < Some(lengths.start) => {
                return Done::Failed(DiskError::Away("the file is short".into()));
            }
            DriveJob::Refill { file, runs, lengths } => {
                runs.iter().for_each(|run| self.write(run, usize::MAX));
                let more_bytes = lengths.end.saturating_sub(self.len_bytes(*file).expect("it is long enough"));
                if !runs.is_empty() && more_bytes > room_bytes.saturating_sub(self.used_bytes()) {
                    return Done::Failed(DiskError::Full);
                }
                let blocks = &mut self.files.get_mut(file).expect("it is long enough").blocks;
                blocks.resize(blocks.len() + more_bytes as usize / BLOCK, Some(Bytes::new()));
            }
            DriveJob::Remove(file) => _ = self.files.remove(file),
            DriveJob::Zero(regions) => regions.iter().for_each(|region| self.zero(region)),
            DriveJob::List => {
                let info = |(&file, content): (&FileId, &File)| {
                    let len_bytes = (content.blocks.len() * BLOCK) as u64;
                    FileInfo { file, len_bytes, backed_bytes: len_bytes }
                };
                return Done::Listed(self.files.iter().map(info).collect());
            }
            DriveJob::Check => {}
            DriveJob::SetLabel(label) => self.label = *label,
        }
        Done::Ok
    }

    /// Does none, some or all of a job. A file may get its new length without its bytes.
    pub(crate) fn interrupt(&mut self, dice: &mut Dice, job: &DriveJob) {
        match job {
            _ if dice.chance(25) => {}
            DriveJob::Append(run) if dice.chance(60) => {
                let blocks = blocks_of(&run.region);
                self.write(run, dice.within(0..=blocks.len()));
                let written = self.files.get_mut(&run.region.file).into_iter().flat_map(|file| &mut file.blocks);
                written.skip(blocks.start).filter(|_| dice.chance(30)).for_each(|block| *block = Some(Bytes::new()));
            }
            DriveJob::Refill { file, runs, lengths } if dice.chance(60) => {
                let runs = runs.iter().filter(|_| dice.chance(50)).cloned().collect();
                let lengths = lengths.start..dice.pick(&[lengths.start, lengths.end]);
                self.perform(&DriveJob::Refill { file: *file, runs, lengths }, u64::MAX);
            }
            DriveJob::Zero(regions) => regions.iter().filter(|_| dice.chance(50)).for_each(|region| self.zero(region)),
            job => drop(self.perform(job, u64::MAX)),
        }
    }

    fn write(&mut self, run: &Run, most_blocks: usize) {
        // One that lands late goes to the file that it had open.
        if run.region.offset_bytes == 0 || self.files.contains_key(&run.region.file) {
            let file = self.files.entry(run.region.file).or_default();
            pieces(run).take(most_blocks).for_each(|(at, bytes)| file.set(at, Some(bytes)));
            file.unsynced.clear();
        }
    }

    fn zero(&mut self, region: &Region) {
        let blocks = self.files.get_mut(&region.file).into_iter().flat_map(|file| &mut file.blocks);
        blocks.take(blocks_of(region).end).skip(blocks_of(region).start).for_each(|block| *block = Some(Bytes::new()));
    }
}
