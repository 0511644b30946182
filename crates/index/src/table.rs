//! Reads one immutable sorted table. Only its root stays in memory; other blocks pass through a shared cache.

use super::{
    block::{Block, Entry, Kind},
    file::TableFile,
    filter::KeyHash,
    janitor::Chore,
    manifest::Label,
    records::Handle,
    writer::{Child, Summary},
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_storage::disk::{DiskError, stamp_of};
use oncekv_types::{Stamp, format};
use std::ops::Range;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
    mpsc::Sender,
};

/// A walk takes so many blocks through the cache. A longer one reads a partition's at once, and pushes nothing out.
const CACHED_BLOCKS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Part {
    Block { offset_bytes: u32 },
    Filter { partition: u32 },
}

/// By the table's number, and its part.
pub type Cache = quick_cache::sync::Cache<(u64, Part), Arc<Block>, ByMemory>;

#[derive(Clone)]
pub struct ByMemory;

impl quick_cache::Weighter<(u64, Part), Arc<Block>> for ByMemory {
    fn weight(&self, _: &(u64, Part), block: &Arc<Block>) -> u64 {
        block.memory_bytes() as u64
    }
}

/// How far a read may go for a block that is not in the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// No further than the page cache.
    Memory,
    Disk,
    /// To the disk, and the block won't be wanted again.
    DiskOnce,
}

pub enum Miss {
    NotInMemory,
    Failed(DiskError),
}

impl From<Miss> for DiskError {
    fn from(miss: Miss) -> Self {
        match miss {
            Miss::Failed(error) => error,
            Miss::NotInMemory => unreachable!("the read was allowed to reach the disk"),
        }
    }
}

/// Unless a manifest may list it, its file is removed once nobody reads it, and never by the reader's own thread.
pub struct Table {
    pub label: Label,
    pub summary: Summary,
    pub file: Arc<TableFile>,
    root: Arc<Block>,
    cache: Arc<Cache>,
    /// It is dropped after `file`, and so hands over the last handle. Closing that frees the blocks, which takes a while.
    removal: Removal,
}

struct Removal {
    file: Option<Arc<TableFile>>,
    listed: AtomicBool,
    chores: Sender<Chore>,
}

impl Drop for Removal {
    fn drop(&mut self) {
        if let Some(file) = self.file.take().filter(|_| !*self.listed.get_mut()) {
            // If the index is closed, the file is removed when it is next opened.
            let _ = self.chores.send(Chore::Remove(file));
        }
    }
}

/// A root's or a partition's first entry.
fn head(block: &Block) -> &[u8] {
    block.get(0).and_then(|(_, value)| value).unwrap_or_default()
}

pub fn decode_root(record: &[u8]) -> Option<(Block, Summary)> {
    let root = Block::decode(record, Kind::Root)?;
    format::decode(head(&root)).ok().map(|summary| (root, summary))
}

/// Checksums have passed, so this is no damage: nothing may be dropped for it.
pub fn malformed(file: &TableFile) -> DiskError {
    DiskError::Malformed(format!("{} is intact, but this release can't read it", file.path.display()))
}

impl Table {
    /// It starts out as listed.
    pub fn open(file: TableFile, label: Label, cache: Arc<Cache>, chores: Sender<Chore>) -> Result<Self, DiskError> {
        match decode_root(&file.read(label.root)?).filter(|(_, summary)| summary.checksum == label.checksum) {
            Some((root, summary)) => {
                let file = Arc::new(file);
                let removal = Removal { file: Some(file.clone()), listed: true.into(), chores };
                Ok(Self { label, summary, file, root: root.into(), cache, removal })
            }
            None => Err(DiskError::IndexDamaged(
                format!("{} is not the table that was written", file.path.display()).into(),
            )),
        }
    }

    pub fn set_listed(&self, listed: bool) {
        self.removal.listed.store(listed, Relaxed);
    }

    /// Checks and mends these pages of its file.
    pub fn scrub(&self, pages: Range<usize>) -> Result<(), DiskError> {
        let scrubbed = self.file.scrub(pages);
        // If it has been replaced meanwhile, a purge may have removed the file that this has just put back.
        if !self.removal.listed.load(Relaxed) {
            self.file.unlink();
        }
        scrubbed
    }

    fn listed_at(&self, parent: &Block, at: usize) -> Result<Child, Miss> {
        let child = parent.get(at).and_then(|(_, value)| format::decode(value?).ok());
        child.ok_or_else(|| Miss::Failed(malformed(&self.file)))
    }

    /// The block that an entry of the root or of a partition names.
    fn child(&self, parent: &Block, at: usize, kind: Kind, reach: Reach) -> Result<Arc<Block>, Miss> {
        let handle = self.listed_at(parent, at)?.handle();
        let name = (self.label.number, Part::Block { offset_bytes: handle.offset_bytes });
        match (reach != Reach::DiskOnce).then(|| self.cache.get(&name)) {
            Some(Some(block)) => Ok(block),
            Some(None) => self.load(handle, kind, reach).inspect(|block| self.cache.insert(name, block.clone())),
            None => self.load(handle, kind, reach),
        }
    }

    fn load(&self, handle: Handle, kind: Kind, reach: Reach) -> Result<Arc<Block>, Miss> {
        let record = match reach {
            Reach::Memory => self.file.read_without_waiting(handle).ok_or(Miss::NotInMemory)?,
            Reach::Disk | Reach::DiskOnce => self.file.read(handle).map_err(Miss::Failed)?,
        };
        Block::decode(&record, kind).map(Arc::new).ok_or_else(|| Miss::Failed(malformed(&self.file)))
    }

    /// The key's partition, unless its filter rules the key out. One that does is cached without its list of blocks, which
    /// takes up to three times the room. Most lookups only pass through all but the oldest run.
    fn partition_with(&self, key: &[u8], hash: KeyHash, reach: Reach) -> Result<Option<Arc<Block>>, Miss> {
        let at = self.root.seek(key);
        let filter = (self.label.number, Part::Filter { partition: at as u32 });
        if self.cache.get(&filter).is_some_and(|filter| !hash.may_be_in(head(&filter))) {
            return Ok(None);
        }
        let handle = self.listed_at(&self.root, at)?.handle();
        let whole = (self.label.number, Part::Block { offset_bytes: handle.offset_bytes });
        let cached = self.cache.get(&whole);
        let partition = cached.clone().map_or_else(|| self.load(handle, Kind::Partition, reach), Ok)?;
        if !hash.may_be_in(head(&partition)) {
            self.cache.insert(filter, partition.first_alone().into());
            return Ok(None);
        }
        if cached.is_none() {
            self.cache.insert(whole, partition.clone());
        }
        Ok(Some(partition))
    }

    /// The key is between the table's first and last. `Some(None)` is a tombstone. The value is a copy.
    pub fn get(&self, key: &[u8], hash: KeyHash, reach: Reach) -> Result<Option<Option<Bytes>>, Miss> {
        let Some(partition) = self.partition_with(key, hash, reach)? else { return Ok(None) };
        let block = self.child(&partition, partition.seek(key), Kind::Data, reach)?;
        let found = block.get(block.seek(key)).filter(|(found, _)| *found == key);
        Ok(found.map(|(_, value)| value.map(Bytes::copy_from_slice)))
    }

    /// Its data blocks in order, from the one that may have `start`, and no further than the one that may have `end`.
    pub fn blocks(
        self: Arc<Self>,
        start: Bytes,
        end: Option<Bytes>,
    ) -> impl Iterator<Item = Result<Arc<Block>, DiskError>> {
        // A merge has no end, and wants no block again.
        let mut given = if end.is_some() { 0 } else { CACHED_BLOCKS };
        let within = move |parent: &Block| {
            parent.seek(&start).max(1)..end.as_ref().map_or(parent.len(), |end| parent.len().min(parent.seek(end) + 1))
        };
        let (mut partitions, mut partition, mut blocks) = (within(&self.root), self.root.clone(), 0..0);
        let mut stretch = None;
        let mut next = move || {
            let reach = if given < CACHED_BLOCKS { Reach::Disk } else { Reach::DiskOnce };
            while blocks.is_empty() {
                let Some(at) = partitions.next() else { return Ok(None) };
                partition = self.child(&self.root, at, Kind::Partition, reach)?;
                (blocks, stretch) = (within(&partition), None);
            }
            let at = blocks.next().expect("it is not empty");
            given += 1;
            if reach == Reach::Disk {
                return Ok(Some(self.child(&partition, at, Kind::Data, reach)?));
            }
            let Handle { offset_bytes, len_bytes } = self.listed_at(&partition, at)?.handle();
            if stretch.is_none() {
                let last = self.listed_at(&partition, blocks.end - 1)?.handle();
                let len_bytes = last.offset_bytes + last.len_bytes - offset_bytes;
                stretch = Some((offset_bytes, self.file.read(Handle { offset_bytes, len_bytes })?));
            }
            let (first_bytes, bytes) = stretch.as_ref().expect("it has been read");
            let record = &bytes[(offset_bytes - first_bytes) as usize..][..len_bytes as usize];
            Block::decode(record, Kind::Data).map(|block| Some(block.into())).ok_or_else(|| malformed(&self.file))
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// Its entries within the bounds that have a greater stamp. It reads only the blocks that have any.
    pub fn stamped_after(&self, bounds: Range<Bytes>, after: Stamp) -> impl Iterator<Item = Result<Entry, DiskError>> {
        let Range { start, end } = bounds.clone();
        let children = move |parent: Arc<Block>, kind| {
            let positions = parent.seek(&start).max(1)..parent.len().min(parent.seek(&end) + 1);
            let read = move |at| {
                let is_later = self.listed_at(&parent, at)?.stamp > after;
                is_later.then(|| self.child(&parent, at, kind, Reach::Disk)).transpose()
            };
            positions.filter_map(move |at| read(at).map_err(DiskError::from).transpose())
        };
        let partitions = children(self.root.clone(), Kind::Partition);
        let blocks = partitions.map_ok(move |partition| children(partition, Kind::Data)).flatten_ok();
        let entries = move |block: Arc<Block>| {
            let positions = block.seek(&bounds.start)..block.seek(&bounds.end);
            positions.filter_map(move |at| {
                let (key, row) = block.get(at)?;
                (stamp_of(key, row?) > after).then(|| block.entry(at))
            })
        };
        blocks.map(Result::flatten).map_ok(entries).flatten_ok()
    }
}
