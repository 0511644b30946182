//! Keeps the blobs whose items damage has taken from the index.
//!
//! Such a blob can't be served, since its length and checksum are gone, but it may be the last copy of a value. Nothing
//! tells its blocks from dead ones. So no block of a segment from before the loss is written or given back, until the
//! node says that it has no more use for them. Meanwhile an operator can copy them out, with their keys if those are known.

use crate::{
    Result,
    disk::{BLOCK_BYTES, Disk, DiskError, FileId, FileInfo, SegmentId},
    format::{self, Table, rows::ExtentRow},
    index::{Index, View},
    log::replay::read_what_is_left,
    model::Extent,
    read::cut,
    salvage::{Loss, has_extent},
    stopped::Devices,
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_types::Key;

const ROWS_PER_TICK: usize = 1024;

pub struct Unlisted {
    /// Segments with lower numbers are kept, and all on drives.
    kept_below: Option<u32>,
    /// The first row that has yet to be removed, if any may be left.
    next_row: Option<Bytes>,
}

impl Unlisted {
    pub fn load(view: &View, kept_below: Option<u32>) -> Result<Self> {
        let first = view.range(Table::Unlisted, &[], None).next().transpose()?;
        Ok(Self { kept_below, next_row: first.map(|_| Bytes::new()) })
    }

    pub fn kept_below(&self) -> Option<u32> {
        self.kept_below
    }

    /// Whether neither blocks nor keys are left.
    pub fn is_empty(&self) -> bool {
        self.kept_below.is_none() && self.next_row.is_none()
    }

    /// Notes whose a kept blob was.
    pub fn add(&mut self, index: &mut Index, extent: Extent, key: &Key) {
        assert!(is_kept(extent.segment, self.kept_below), "{extent:?} is not kept");
        let row = ExtentRow { len_bytes: extent.len_bytes, key: key.raw().into() };
        index.insert(Table::Unlisted, &format::extent_key(extent.segment, extent.offset_bytes), &row);
        self.next_row = Some(Bytes::new());
    }

    pub fn give_up(&mut self) {
        self.kept_below = None;
    }

    /// Removes some rows, once their blobs have been given up.
    pub fn tick(&mut self, index: &mut Index) -> Result<()> {
        let Some(from) = self.next_row.take_if(|_| self.kept_below.is_none()) else { return Ok(()) };
        let view = index.view().clone();
        let mut rows = view.range(Table::Unlisted, &from, None);
        for row in rows.by_ref().take(ROWS_PER_TICK) {
            index.remove(Table::Unlisted, &row?.0);
        }
        self.next_row = rows.next().transpose()?.map(|(at, _)| at);
        Ok(())
    }
}

fn is_kept(id: SegmentId, kept_below: Option<u32>) -> bool {
    kept_below.is_some_and(|below| id.number < below || id.is_cold())
}

/// The keys that had the kept blobs, each after the name of its row, from that name on. A key may come several times.
pub fn unlisted_keys<'a>(view: &'a View, from: &[u8]) -> impl Iterator<Item = Result<(Bytes, Key)>> + use<'a> {
    view.range(Table::Unlisted, from, None).map(|row| {
        let (name, row) = row?;
        let ExtentRow { key, .. } = format::decode(&row)?;
        Ok((name, Key::from_raw(key)))
    })
}

/// The bytes of one extent that a key had, or of a stretch that no row accounts for. They are as they were stored, padded
/// with zeros, and unchecked.
pub struct Remnant {
    /// `None` for a stretch, which may hold any number of blobs, dead ones too.
    pub key: Option<Key>,
    pub file: FileId,
    pub offset_bytes: u32,
    pub bytes: Bytes,
}

/// Reads those of a stopped node that can be read. It changes nothing.
pub fn read_remnants<E: From<DiskError>>(
    disk: &dyn Disk,
    mut take: impl FnMut(Remnant) -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    let index = Index::new(disk.tables());
    let (last, loss) = (index.view().checkpoint()?, Loss::load(index.view())?);
    let (kept_below, devices) = (last.kept_below, Devices::find(disk, last.drives.as_ref()));
    for FileInfo { file, len_bytes, .. } in devices.files()? {
        let Some(segment) = file.segment().filter(|&segment| is_kept(segment, kept_below)) else { continue };
        let (mut named, live) =
            (extents(index.view(), Table::Unlisted, segment)?, extents(index.view(), Table::Extents, segment)?);
        let known = named.iter().chain(&live).map(|(extent, _)| *extent);
        let unnamed = gaps(segment, known, (len_bytes / BLOCK_BYTES * BLOCK_BYTES) as u32);
        // A salvage that has not ended has yet to move these.
        for (extent, key) in live.into_iter().filter(|(_, key)| loss.touches_item(key)) {
            named.extend((!has_extent(index.view(), &key, extent)?).then_some((extent, key)));
        }
        let named = named.into_iter().map(|(extent, key)| (extent, Some(key)));
        for (extent, key) in named.chain(unnamed.into_iter().map(|extent| (extent, None))) {
            let blocks = match segment.is_cold() {
                true => devices.read(vec![extent.region()])?.remove(0).ok(),
                false => read_what_is_left(disk, extent.region())?,
            };
            let Some(blocks) = blocks else { continue };
            let bytes = cut(&blocks, extent.blocks(), extent);
            if key.is_some() || bytes.iter().any(|&byte| byte != 0) {
                take(Remnant { key, file, offset_bytes: extent.offset_bytes, bytes })?;
            }
        }
    }
    Ok(())
}

fn extents(view: &View, table: Table, segment: SegmentId) -> Result<Vec<(Extent, Key)>> {
    let (start, end) = (format::extent_key(segment, 0), format::extent_key(segment, u32::MAX));
    let decode = |(at, row): (Bytes, Bytes)| {
        let ExtentRow { len_bytes, key } = format::decode(&row)?;
        Ok((Extent { segment, offset_bytes: format::split_extent_key(&at).1, len_bytes }, Key::from_raw(key)))
    };
    view.range(table, &start, Some(&end)).map(|row| decode(row?)).collect()
}

/// What lies between the extents, which may overlap.
fn gaps(segment: SegmentId, extents: impl Iterator<Item = Extent>, len_bytes: u32) -> Vec<Extent> {
    let (mut gaps, mut at) = (Vec::new(), 0);
    let spans = extents.map(|extent| (extent.offset_bytes.min(len_bytes), extent.end_bytes()));
    for (start, end) in spans.sorted().chain([(len_bytes, len_bytes)]) {
        gaps.extend((at < start).then(|| Extent::between(segment, at, start)));
        at = at.max(end);
    }
    gaps
}
