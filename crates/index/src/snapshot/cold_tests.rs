//! Lookups in an index of which the page cache has nothing.

use crate::{Index, SteppedIndex};
use oncekv_storage::disk::{Changes, Tables};
use oncekv_system::files::{Depth, FileSystem, OpenFile, real};
use oncekv_types::ShortBytes;
use parking_lot::Mutex;
use std::{ffi::OsString, io, path::Path, sync::Arc};

/// Notes whether each read waited.
#[derive(Clone, Default)]
struct Cold(Arc<Mutex<Vec<bool>>>);

struct ColdFile(Box<dyn OpenFile>, Cold);

impl OpenFile for ColdFile {
    fn read(&self, into: &mut [u8], offset_bytes: u64) -> io::Result<()> {
        self.1.0.lock().push(true);
        self.0.read(into, offset_bytes)
    }

    fn read_without_waiting(&self, _: &mut [u8], _: u64) -> bool {
        self.1.0.lock().push(false);
        false
    }
}

impl FileSystem for Cold {
    fn open(&self, path: &Path, depth: Depth) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(ColdFile(real().open(path, depth)?, self.clone())))
    }

    fn read(&self, path: &Path, depth: Depth) -> io::Result<Vec<u8>> {
        real().read(path, depth)
    }

    fn write(&self, path: &Path, pieces: &[(u64, &[u8])], most_bytes: u64) -> io::Result<()> {
        real().write(path, pieces, most_bytes)
    }

    fn len_bytes(&self, path: &Path) -> io::Result<u64> {
        real().len_bytes(path)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        real().remove(path)
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<OsString>> {
        real().list(folder)
    }

    fn make_folder(&self, folder: &Path) -> io::Result<bool> {
        real().make_folder(folder)
    }

    fn rename_folder(&self, from: &Path, to: &Path) -> io::Result<()> {
        real().rename_folder(from, to)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        real().sync_folder(folder)
    }
}

/// Looks up so many keys as one job does. Returns the tables, and the reads since the job began.
fn look_up(count: u8) -> (Arc<dyn Tables>, Cold) {
    let (scratch, cold) = (tempfile::tempdir().unwrap(), Cold::default());
    let path = scratch.path().join("index");
    Index::create_if_absent(real(), &path).unwrap();
    let rows = Changes::from_iter((0..count).map(|number| ([b'a', number], Some([number]))));
    SteppedIndex::open(real(), &path, 0).unwrap().index.commit(&rows).unwrap();
    let tables = Index::read_only(Arc::new(cold.clone()), &path, 0).unwrap();
    cold.0.lock().clear();
    let found = tables.get_all(&Vec::from_iter(rows.iter().map(|(key, _)| ShortBytes::from(key)))).unwrap();
    assert!(found.iter().map(Option::as_deref).eq(rows.iter().map(|(_, row)| row)));
    (tables, cold)
}

#[test]
fn a_job_begins_all_of_its_reads_before_it_waits_for_any() {
    let (_, Cold(waited)) = look_up(3);
    assert_eq!(waited.lock()[..4], [false, false, false, true]);
}

#[test]
fn the_loop_begins_no_read_once_most_lookups_have_missed_the_page_cache() {
    for (misses, reads) in [(3, 1), (30, 0)] {
        let (tables, Cold(waited)) = look_up(misses);
        waited.lock().clear();
        assert_eq!((tables.get_without_waiting(b"a\0"), waited.lock().len()), (None, reads));
    }
}
