//! Opens a store: loads the last checkpoint, replays the journal from there, and decides whether the disk is current.
//!
//! A torn end is dropped. So is everything from a damaged header on, but never silently: like an old or empty disk,
//! it starts a new [`Epoch`], and the node's replicas then ask their peers what they may have forgotten.
//! A failure that is not damage, such as a lack of memory, drops nothing: the store doesn't open.

use crate::{
    Result, Settings, Store,
    checkpoint::Checkpoint,
    disk::{BLOCK_BYTES, Disk, DiskError, FileId, Job, Region, Run},
    index::Index,
    log::{Groups, JournalPoint, Log, batch::Batch},
    read,
    schema::{FORMAT, Table},
    space::{self, Extent, Space},
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_types::{Epoch, Moment};
use std::{collections::BTreeMap, sync::Arc};

impl Store {
    /// Blocks. `fresh_epoch` and `salt` are random, and the epoch is used only if the disk can't be proved current.
    pub fn open(settings: Settings, disk: Arc<dyn Disk>, fresh_epoch: Epoch, salt: u64, now: Moment) -> Result<Self> {
        let index = Index::new(disk.tables());
        if let Some(format) = index.view().get::<u16>(Table::Checkpoint, &[])?.filter(|&format| format != FORMAT) {
            return Err(DiskError::Io(format!("the data is in format {format}, and this release reads {FORMAT}")));
        }
        let last: Checkpoint = index.view().get(Table::Checkpoint, &[])?.unwrap_or_default();
        let witness = disk.witness().filter(|witness| witness.epoch == last.epoch && witness.checkpoint <= last.number);
        let files = disk.files()?;

        let journal_bytes = files.iter().find(|info| info.file == FileId::Journal).map_or(0, |info| info.len_bytes);
        let found = find_batches(&*disk, &last, journal_bytes.min(last.journal_bytes))?;
        let witnessed = witness.filter(|witness| witness.checkpoint == last.number).map_or(0, |witness| witness.batch);
        let synced = found.values().map(|batch| batch.synced).fold(witnessed, u64::max);
        let mut groups = Groups::load(index.view())?;
        let mut replayed = last.replay_from.batch;
        for batch in found.into_values().skip_while(|batch| batch.number <= last.replay_from.batch) {
            if batch.number != replayed + 1 || (batch.number > synced && !sync_values(&*disk, &batch)?) {
                break;
            }
            replayed = batch.number;
            batch.notes.into_iter().for_each(|note| drop(groups.fold(note)));
        }
        if replayed < synced {
            tracing::error!(batch = replayed + 1, "the journal is damaged; what it lost will be fetched from peers");
        }
        let current = replayed >= synced && witness.is_some_and(|witness| witness.batch <= replayed);
        if !current {
            disk.set_witness(None)?;
        }

        let segments = files.iter().filter_map(|info| match info.file {
            FileId::Segment(id) => Some((id, (info.len_bytes / BLOCK_BYTES) as u32, space::blocks(info.backed_bytes))),
            FileId::Journal => None,
        });
        let space = Space::open(settings.clone(), index.view(), &segments.collect_vec(), &groups.held_extents())?;
        let log = Log::new(groups, salt, JournalPoint { batch: replayed, offset_bytes: 0 });
        let epoch = if current { last.epoch } else { fresh_epoch };
        let mut store = Store::assemble(settings, disk, index, space, log, epoch, last, now);

        // The new salt voids the whole journal, so what was replayed goes into a checkpoint before any batch.
        store.checkpoint_now()?;
        store.disk.run(Job::Create { file: FileId::Journal, len_bytes: store.settings.journal_bytes }).into_result()?;
        store.space.usage = store.disk.usage();
        Ok(store)
    }

    /// Blocks, so it is only for a node that is opening.
    pub fn checkpoint_now(&mut self) -> Result<()> {
        let changes = self.freeze();
        self.disk.run(Job::Commit(changes)).into_result()?;
        self.finish_checkpoint(Ok(()))
    }
}

/// Every intact header with the checkpoint's salt, by number.
pub(crate) fn find_batches(disk: &dyn Disk, last: &Checkpoint, len_bytes: u64) -> Result<BTreeMap<u64, Batch>> {
    let journal = read_journal(disk, len_bytes / BLOCK_BYTES)?;
    let (mut found, mut at) = (BTreeMap::new(), 0);
    while at < journal.len() {
        let (batch, len_bytes) = Batch::decode(&journal[at..], last.salt).unzip();
        found.extend(batch.filter(|batch| batch.number > last.replay_from.batch).map(|batch| (batch.number, batch)));
        at += len_bytes.unwrap_or(1).next_multiple_of(BLOCK_BYTES) as usize;
    }
    Ok(found)
}

/// A block that can't be read comes as zeros, so that it costs no header but its own.
fn read_journal(disk: &dyn Disk, blocks: u64) -> Result<Bytes> {
    let region = |first, count| Region {
        file: FileId::Journal,
        offset_bytes: first * BLOCK_BYTES,
        len_bytes: count * BLOCK_BYTES,
    };
    if blocks == 0 {
        return Ok(Bytes::new());
    }
    let read_whole = || read_regions(disk, vec![region(0, blocks)]).map(|mut regions| regions.remove(0));
    if let Some(whole) = read_whole()? {
        return Ok(whole);
    }
    let pieces = read_regions(disk, (0..blocks).map(|block| region(block, 1)).collect())?;
    // A device that drops out for a moment fails reads just as bad sectors do.
    if let Some(whole) = read_whole()? {
        return Ok(whole);
    }
    if pieces.iter().all(Option::is_none) {
        return Err(DiskError::Io("no block of the journal can be read; check the device".into()));
    }
    let zeros = Bytes::from_static(&[0; BLOCK_BYTES as usize]);
    Ok(pieces.into_iter().map(|piece| piece.unwrap_or_else(|| zeros.clone())).collect_vec().concat().into())
}

/// `None` for each region that is unreadable. Any other failure must end the start, which would void the journal.
fn read_regions(disk: &dyn Disk, regions: Vec<Region>) -> Result<Vec<Option<Bytes>>> {
    let if_readable = |region| match region {
        Err(DiskError::Unreadable(_)) => Ok(None),
        other => other.map(Some),
    };
    disk.run(Job::Read(regions)).into_regions()?.into_iter().map(if_readable).collect()
}

/// For a batch whose sync may not have ended: whether its values are all there. If so, they are synced now.
fn sync_values(disk: &dyn Disk, batch: &Batch) -> Result<bool> {
    let mut files = Vec::new();
    for value in batch.notes.iter().filter_map(|note| note.value()).filter(|value| !value.place.extents().is_empty()) {
        let regions = value.place.extents().iter().map(Extent::region).collect_vec();
        files.extend(regions.iter().map(|region| region.file));
        let pieces: Option<Vec<_>> = read_regions(disk, regions)?.into_iter().collect();
        if pieces.and_then(|pieces| read::assemble(pieces, value.fingerprint)).is_none() {
            return Ok(false);
        }
    }
    let only_sync = |file| Run { region: Region { file, offset_bytes: 0, len_bytes: 0 }, parts: Vec::new() };
    if !files.is_empty() {
        disk.run(Job::Write(files.into_iter().unique().map(only_sync).collect())).into_result()?;
    }
    Ok(true)
}
