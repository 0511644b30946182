//! What a disk holds, and what each job does to it. A clone is an image of the disk, and of the drives beside it.

use super::{HardDisk, index::Index};
use bytes::Bytes;
use oncekv_storage::disk::{
    BLOCK_BYTES, DiskError, Done, FileId, FileInfo, Job, LostSpan, ReadJob, Region, Run, Usage,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

pub(super) const BLOCK: usize = BLOCK_BYTES as usize;

/// A block's bytes, less any zeros at its end, or `None` for a hole.
pub(super) type Block = Option<Bytes>;

#[derive(Clone, Default)]
pub(super) struct File {
    pub blocks: Vec<Block>,
    /// What the blocks that were changed since the last sync held before.
    pub unsynced: BTreeMap<usize, Block>,
}

impl File {
    fn backed_bytes(&self) -> u64 {
        self.blocks.iter().flatten().count() as u64 * BLOCK_BYTES
    }

    pub fn set(&mut self, at: usize, block: Block) {
        self.blocks.resize(self.blocks.len().max(at + 1), None);
        let old = std::mem::replace(&mut self.blocks[at], block);
        self.unsynced.entry(at).or_insert(old);
    }
}

/// What the running process has, and a restart would not.
#[derive(Clone, Default)]
pub(super) struct Held {
    pub open: BTreeSet<FileId>,
    /// Open files that have lost their names.
    pub nameless: BTreeSet<FileId>,
    /// What has taken the names of some of those.
    pub impostors: BTreeMap<FileId, File>,
    /// Damage to the index that the caches still hide.
    pub hidden_ruins: Vec<LostSpan>,
    /// How many blocks of the journal were last reserved.
    pub reserved_journal: usize,
    pub ticks_since_commit: u32,
}

#[derive(Clone, Default)]
pub struct Media {
    /// Names its folder and its witness. An image has the same id, and an empty disk gets a new one.
    pub id: u64,
    /// The id that it began with.
    pub(crate) lineage: u64,
    /// By their bays.
    pub drives: Vec<HardDisk>,
    /// A drive has been harmed, or away for long enough to count as lost.
    pub(crate) has_lost_a_drive: bool,
    /// It has been beside drives from a later time, or of another folder.
    pub(crate) has_met_other_drives: bool,
    /// Each with the id of its drive's label.
    pub(crate) cold_files_made: BTreeSet<(u64, FileId)>,
    pub(super) files: BTreeMap<FileId, File>,
    /// Removed since the folder was last synced.
    pub(super) removed: BTreeMap<FileId, File>,
    pub(super) index: Arc<Index>,
    pub(super) held: Box<Held>,
    /// Every span of the index that has been ruined.
    pub(super) ruins: Vec<LostSpan>,
    /// Files of values have been harmed at some time.
    pub(super) spoiled: bool,
    /// What jobs have asked to read.
    pub read_bytes: u64,
    /// What the file system lets the node have. Others may take some of it.
    pub room_bytes: u64,
    /// What the index's replaced tables take, by a story's word.
    pub replaced_bytes: u64,
    /// As the folder's identity has them.
    pub formats: oncekv_types::Formats,
    pub forgotten: oncekv_types::ForgottenFolders,
    pub is_written_off: bool,
    /// As in a [claim](oncekv_node::Claim). Only stories set it.
    pub is_raised: bool,
}

pub(super) fn blocks_of(region: &Region) -> Range<usize> {
    let aligned = (region.offset_bytes | region.len_bytes).is_multiple_of(BLOCK_BYTES);
    assert!(aligned, "{region:?} is not aligned");
    region.offset_bytes as usize / BLOCK..(region.offset_bytes + region.len_bytes) as usize / BLOCK
}

/// Each block that a run writes, and where.
pub(super) fn pieces(run: &Run) -> impl Iterator<Item = (usize, Bytes)> + '_ {
    let (blocks, mut pieces) = (blocks_of(&run.region), Vec::<Bytes>::new());
    for (offset, part) in &run.parts {
        let mut rest = part.clone();
        if offset % BLOCK > 0 {
            let shared = pieces.pop().filter(|shared| pieces.len() * BLOCK + shared.len() == *offset);
            let head = rest.split_to(rest.len().min(BLOCK - offset % BLOCK));
            pieces.push([shared.expect("it follows another part"), head].concat().into());
        }
        assert_eq!(pieces.len(), offset.div_ceil(BLOCK), "the parts of {:?} overlap, or leave a block out", run.region);
        pieces.extend(rest.chunks(BLOCK).map(|chunk| rest.slice_ref(chunk)));
    }
    if run.parts.is_empty() {
        pieces.resize(blocks.len(), Bytes::new());
    }
    assert_eq!(pieces.len(), blocks.len(), "the parts don't fill {:?}", run.region);
    blocks.zip(pieces)
}

fn missing(file: FileId) -> DiskError {
    DiskError::Unreadable(format!("{file} is missing, or too short").into())
}

pub(super) fn read(files: &BTreeMap<FileId, File>, region: &Region) -> Result<Bytes, DiskError> {
    let blocks = files.get(&region.file).and_then(|file| file.blocks.get(blocks_of(region)));
    let mut bytes = Vec::with_capacity(region.len_bytes as usize);
    for block in blocks.ok_or_else(|| missing(region.file))? {
        let end = bytes.len() + BLOCK;
        bytes.extend_from_slice(block.as_deref().unwrap_or_default());
        bytes.resize(end, 0);
    }
    Ok(bytes.into())
}

impl Media {
    pub fn new(room_bytes: u64) -> Self {
        Self { room_bytes, ..Self::default() }
    }

    pub fn used_bytes(&self) -> u64 {
        self.files.values().map(File::backed_bytes).sum::<u64>() + self.index.size_bytes
    }

    /// Whether another program has taken some, or damage may have filled the holes in its files.
    pub(crate) fn has_lost_room(&self, capacity_bytes: u64) -> bool {
        self.room_bytes < capacity_bytes || self.spoiled
    }

    /// Whether no fault can have taken its records of the files on its drives.
    pub(crate) fn knows_its_files(&self) -> bool {
        self.ruins.is_empty() && !self.has_met_other_drives
    }

    /// Puts these in its drives' place, and returns those.
    pub fn meet_drives(&mut self, drives: Vec<HardDisk>) -> Vec<HardDisk> {
        (self.has_met_other_drives, self.has_lost_a_drive) = (true, true);
        std::mem::replace(&mut self.drives, drives)
    }

    pub fn files_of_values(&self) -> Vec<FileId> {
        self.files.keys().copied().filter(|file| file.segment().is_some()).collect()
    }

    /// The function says whether anything still keeps the index's tables as they are now.
    pub fn watch_tables(&self) -> impl Fn() -> bool + use<> {
        let tables = Arc::downgrade(&self.index);
        move || tables.strong_count() > 0
    }

    pub fn journal_blocks(&self) -> Vec<Bytes> {
        self.files.get(&FileId::Journal).into_iter().flat_map(|file| file.blocks.iter().flatten().cloned()).collect()
    }

    /// Whether these bytes lie within one block or row, or could come back to one after a loss of power.
    pub fn holds(&self, wanted: &[u8]) -> bool {
        self.find(wanted).is_some()
    }

    /// The first such place.
    pub(crate) fn find(&self, wanted: &[u8]) -> Option<String> {
        let has_them = |bytes: &Bytes| bytes.windows(wanted.len()).any(|it| it == wanted);
        let in_file = |state, (id, file): (&FileId, &File)| {
            let unsynced = file.unsynced.iter().map(|(&at, block)| (at, block));
            let (at, _) =
                file.blocks.iter().enumerate().chain(unsynced).find(|it| it.1.as_ref().is_some_and(has_them))?;
            Some(format!("block {at} of {id}, which {state}"))
        };
        let mut files = self.files.iter().chain(self.drives.iter().flat_map(|drive| &drive.files));
        (files.find_map(|file| in_file("exists", file)))
            .or_else(|| self.removed.iter().find_map(|file| in_file("has been removed", file)))
            .or_else(|| {
                self.index.all_rows_ever().find(|row| has_them(row)).map(|row| format!("the index, as {row:?}"))
            })
    }

    pub(super) fn usage(&self) -> Usage {
        Usage {
            free_bytes: self.room_bytes.saturating_sub(self.used_bytes()),
            index_bytes: self.index.size_bytes + self.replaced_bytes,
            index_replaced_bytes: self.replaced_bytes,
            ..Usage::default()
        }
    }

    /// A real index merges by itself.
    pub(super) fn tick(&mut self, is_cramped: bool) {
        const IDLE_TICKS: u32 = 50;
        self.held.ticks_since_commit += 1;
        if self.index.is_due_for_merge(is_cramped || self.held.ticks_since_commit > IDLE_TICKS) {
            Arc::make_mut(&mut self.index).merge();
        }
    }

    pub(super) fn list(&self) -> Vec<FileInfo> {
        let info = |(&file, content): (&FileId, &File)| FileInfo {
            file,
            len_bytes: (content.blocks.len() * BLOCK) as u64,
            backed_bytes: content.backed_bytes(),
        };
        self.files.iter().map(info).collect()
    }

    /// Whether the job writes a value where an older one lies.
    pub fn reuses_blocks(&self, job: &Job) -> bool {
        let Job::Write(runs) = job else { return false };
        let mut regions = runs.iter().map(|run| &run.region).filter(|region| region.file.segment().is_some());
        regions.any(|region| {
            let blocks = self.files.get(&region.file).and_then(|file| file.blocks.get(blocks_of(region)));
            blocks.into_iter().flatten().flatten().any(|bytes| !bytes.is_empty())
        })
    }

    pub fn perform(&mut self, job: Job) -> Done {
        self.use_handles(&job);
        let result = match job {
            Job::Read(ReadJob { regions, .. }) => {
                self.read_bytes += regions.iter().map(|region| region.len_bytes).sum::<u64>();
                return Done::Read(regions.iter().map(|region| read(&self.files, region)).collect());
            }
            Job::HashAndWrite(_) => return self.perform(job.hashed()),
            Job::Write(runs) => {
                // Only priming and wiping write zeros, each in jobs of its own.
                let is_zeros = |run: &Run| run.parts.is_empty() && run.region.len_bytes > 0;
                assert!(runs.len() == 1 || !runs.iter().any(is_zeros), "contract: a run of {runs:?} has no parts");
                runs.iter().try_for_each(|run| self.write(run))
            }
            Job::Create { file, len_bytes } => self.create(file, len_bytes as usize / BLOCK),
            Job::Punch(regions) => regions.iter().try_for_each(|region| self.punch(region)),
            Job::Remove(file) => {
                self.removed.extend(self.files.remove_entry(&file));
                Ok(())
            }
            Job::Commit(changes) => {
                let needed = changes.iter().map(|(key, value)| key.len() + value.map_or(0, <[u8]>::len));
                let needed_bytes = needed.sum::<usize>() as u64;
                tracing::debug!("a checkpoint of {needed_bytes} bytes, on disk {:x} with {:?}", self.id, self.usage());
                self.claim(needed_bytes).map(|()| {
                    self.index = Arc::new(self.index.with(&changes));
                    self.held.ticks_since_commit = 0;
                    self.sync_metadata();
                })
            }
            Job::Erase(_) => {
                Arc::make_mut(&mut self.index).forget_earlier_rows();
                Arc::make_mut(&mut self.index).merge();
                Ok(())
            }
            Job::Compact => {
                Arc::make_mut(&mut self.index).forget_earlier_rows();
                Arc::make_mut(&mut self.index).merge();
                Ok(())
            }
            Job::Scrub { .. } => {
                self.reveal_ruins();
                self.index.check()
            }
            Job::Relink
                if self.files.get(&FileId::Journal).is_some_and(|it| it.blocks.len() < self.held.reserved_journal) =>
            {
                return Done::JournalCutShort;
            }
            Job::Warm(_) | Job::Relink => Ok(()),
            Job::OnDrive(..) => Err(DiskError::Away("no drive is mounted".into())),
            Job::Work(work) => {
                work.run();
                Ok(())
            }
        };
        result.map_or_else(Done::Failed, |()| Done::Ok)
    }

    /// Opens the job's files. Those that it changes get their names back.
    fn use_handles(&mut self, job: &Job) {
        let files = match job {
            Job::Read(ReadJob { regions, .. }) | Job::Punch(regions) => {
                regions.iter().map(|region| region.file).collect()
            }
            Job::Write(runs) => runs.iter().map(|run| run.region.file).collect(),
            Job::Create { file, .. } | Job::Remove(file) => vec![*file],
            Job::Relink => self.held.nameless.iter().copied().collect(),
            _ => Vec::new(),
        };
        for file in files {
            self.held.open.insert(file);
            if !matches!(job, Job::Read(_)) {
                self.held.nameless.remove(&file);
                self.held.impostors.remove(&file);
            }
        }
    }

    /// A file system gives out space again only once its release is durable.
    fn sync_metadata(&mut self) {
        self.removed.clear();
        for File { blocks, unsynced } in self.files.values_mut() {
            unsynced.retain(|&at, _| blocks.get(at).is_some_and(Option::is_some));
        }
    }

    fn claim(&self, bytes: u64) -> Result<(), DiskError> {
        if bytes > 0 && bytes > self.usage().free_bytes { Err(DiskError::Full) } else { Ok(()) }
    }

    fn write(&mut self, run: &Run) -> Result<(), DiskError> {
        let id = run.region.file;
        let file = self.files.entry(id).or_default();
        let holes = blocks_of(&run.region).filter(|&at| file.blocks.get(at).is_none_or(Option::is_none)).count();
        self.claim((holes * BLOCK) as u64)?;
        let file = self.files.entry(id).or_default();
        pieces(run).for_each(|(at, bytes)| file.set(at, Some(bytes)));
        file.unsynced.retain(|at, _| run.region.len_bytes > 0 && !blocks_of(&run.region).contains(at));
        Ok(())
    }

    fn create(&mut self, id: FileId, blocks: usize) -> Result<(), DiskError> {
        self.claim(((blocks * BLOCK) as u64).saturating_sub(self.files.get(&id).map_or(0, File::backed_bytes)))?;
        let file = self.files.entry(id).or_default();
        file.blocks.resize(file.blocks.len().max(blocks), None);
        file.blocks[..blocks].iter_mut().for_each(|block| _ = block.get_or_insert_default());
        file.unsynced.clear();
        if id == FileId::Journal {
            self.held.reserved_journal = blocks;
        }
        self.sync_metadata();
        Ok(())
    }

    fn punch(&mut self, region: &Region) -> Result<(), DiskError> {
        let file = self.files.get_mut(&region.file).ok_or_else(|| missing(region.file))?;
        let len = file.blocks.len();
        blocks_of(region).filter(|&at| at < len).for_each(|at| file.set(at, None));
        Ok(())
    }
}
