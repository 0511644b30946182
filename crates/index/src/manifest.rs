//! The list of runs that make up the index. Writing it is what commits a change.

use super::{
    folder::TableFolder,
    parity::{Layout, Stripes},
    records::Handle,
    snapshot::Run,
};
use bytes::Bytes;
use itertools::Itertools;
use minicbor::{CborLen, Decode, Encode};
use oncekv_storage::disk::DiskError;
use oncekv_system::{
    errors::{io_error, read_error},
    files::{Depth, FileSystem},
    twin::Twin,
};
use oncekv_types::format;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

/// Of the manifest and the tables.
const FORMAT: u16 = 2;

#[derive(Debug, Encode, Decode, CborLen)]
struct Record {
    #[n(0)]
    format: u16,
    /// Newest first.
    #[n(1)]
    runs: Vec<ListedRun>,
}

#[derive(Debug, Encode, Decode, CborLen)]
pub struct ListedRun {
    #[cbor(n(0), with = "format::bytes")]
    pub floor: Bytes,
    #[n(1)]
    pub tables: Vec<Label>,
}

/// How the manifest names a table.
#[derive(Clone, Copy, Debug, Encode, Decode, CborLen)]
pub struct Label {
    /// Rises with the latest commit that the table draws on. It is in the file's name, so that the tables can be put
    /// in order without a manifest.
    #[n(0)]
    pub age: u64,
    #[n(1)]
    pub number: u64,
    #[n(2)]
    pub data_pages: u32,
    #[n(3)]
    pub root: Handle,
    /// Its summary's.
    #[n(4)]
    pub checksum: u64,
    /// Since format 4.
    #[n(5)]
    has_wide_stripes: Option<bool>,
}

impl Label {
    pub fn new(age: u64, layout: Layout, root: Handle, checksum: u64) -> Self {
        let has_wide_stripes = (layout.stripes == Stripes::Wide).then_some(true);
        Self { age, number: layout.table, data_pages: layout.data_pages as u32, root, checksum, has_wide_stripes }
    }

    pub fn layout(&self) -> Layout {
        let stripes = if self.has_wide_stripes == Some(true) { Stripes::Wide } else { Stripes::Narrow };
        Layout { table: self.number, data_pages: self.data_pages as usize, stripes }
    }
}

pub struct Manifest {
    folder: PathBuf,
    file: Twin,
}

impl Manifest {
    pub fn new(files: Arc<dyn FileSystem>, folder: &Path) -> Self {
        Self { folder: folder.into(), file: Twin::new(files, folder, "manifest") }
    }

    pub fn read(&self) -> Result<Vec<ListedRun>, DiskError> {
        let folder = self.folder.display();
        let bytes = self.file.read().map_err(|error| read_error(&folder, error))?;
        let bytes = bytes.ok_or_else(|| DiskError::IndexDamaged(format!("{folder} has no whole manifest").into()))?;
        let record = format::decode::<Record>(&bytes).ok().filter(|record| record.format == FORMAT);
        // Its checksum has passed, so this is no damage: nothing may be dropped for it.
        let unknown =
            || DiskError::Malformed(format!("the manifest in {folder} is intact, but this release can't read it"));
        record.map(|record| record.runs).ok_or_else(unknown)
    }

    /// Whether both copies list just these runs.
    pub fn lists<'a>(&self, runs: impl IntoIterator<Item = &'a Run>, depth: Depth) -> bool {
        self.file.holds(&encode(runs), depth)
    }

    /// Opens every listed table.
    pub fn load(&self, tables: &TableFolder) -> Result<Vec<Run>, DiskError> {
        let open = |ListedRun { floor, tables: labels }| {
            Ok(Run { floor, tables: labels.into_iter().map(|label| tables.open_table(label)).try_collect()? })
        };
        self.read()?.into_iter().map(open).collect()
    }

    /// Returns the bytes that the disk took. After a failure, this list or an earlier one may be read.
    pub fn write<'a>(&self, runs: impl IntoIterator<Item = &'a Run>) -> Result<usize, DiskError> {
        let record = encode(runs);
        self.file.write(&record).map_err(|error| io_error(self.folder.display(), error))?;
        Ok(2 * record.len().next_multiple_of(4096))
    }
}

fn encode<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Bytes {
    let listed = |run: &Run| ListedRun {
        floor: run.floor.clone(),
        tables: run.tables.iter().map(|table| table.label).collect(),
    };
    let runs = runs.into_iter().filter(|run| !run.tables.is_empty()).map(listed).collect();
    format::encode(&Record { format: FORMAT, runs })
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_golden::Golden;
    use oncekv_storage::disk::LostSpan;

    #[test]
    fn the_records_keep_their_bytes() {
        let root = Handle { offset_bytes: 400, len_bytes: 5 };
        let label = |stripes| Label::new(1, Layout { table: 2, data_pages: 8, stripes }, root, 6);
        let tables = vec![label(Stripes::Narrow)];
        let mut golden = Golden::default();
        golden.record(Record { format: FORMAT, runs: vec![ListedRun { floor: "k".into(), tables }] });
        golden.record(LostSpan { start: "a".into(), end: "b".into() });
        golden.record(label(Stripes::Wide));
        golden.record(crate::writer::Child::new(root, oncekv_types::Stamp(0)));
        golden.record(crate::writer::Child::new(root, oncekv_types::Stamp(7)));
        insta::assert_snapshot!(golden);
    }
}
