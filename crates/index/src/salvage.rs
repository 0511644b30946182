//! Makes a readable index of one that has lost more than its parity covers.
//!
//! Every entry that can still be read is kept. Where entries may be missing, an older run's would show through as if
//! they were current, so each such span of keys is recorded in the index as a [`LostSpan`], by the same write of the
//! manifest that drops the damaged tables. Until that write, nothing has been given up.
//!
//! A large index is not read in full, since its node is down meanwhile. Damage that goes unseen leads to another salvage.

use super::{
    block::{Block, Entry, Kind},
    cursor,
    folder::{self, TableFolder},
    manifest::{Label, Manifest},
    mark,
    parity::Layout,
    records,
    snapshot::Run,
    table::{Table, decode_root, malformed},
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_storage::disk::{DiskError, LostSpan};
use oncekv_system::{errors::io_error, files::FileSystem};
use std::{
    cmp::Reverse,
    path::Path,
    sync::{Arc, mpsc},
};

/// Where to look for damage, beside the tables that fail to open. Once two have proved damaged, all that follow are read.
#[derive(Clone, Copy)]
pub struct Search {
    /// The number of the table in which a read has met it.
    pub table: Option<u64>,
    /// So much is read of the others, newest first.
    pub sample_bytes: u64,
}

impl Search {
    pub fn around(table: Option<u64>) -> Self {
        Self { table, sample_bytes: 256 << 20 }
    }
}

/// `is_reachable` says whether the device works. One that drops out for a moment fails reads as bad sectors do.
pub fn salvage(
    files: Arc<dyn FileSystem>,
    path: &Path,
    mut search: Search,
    is_reachable: &dyn Fn() -> bool,
) -> Result<(), DiskError> {
    let folder = TableFolder::open(files.clone(), path, 0, true, mpsc::channel().0)?;
    let manifest = Manifest::new(files, path);
    let confirm = || match is_reachable() {
        true => Ok(()),
        false => Err(DiskError::Io(format!("{} can't be reached; check its device and mount", path.display()))),
    };
    let salvage = Salvage { folder: &folder, confirm: &confirm };
    let (mut runs, lost) = match manifest.read().or_else(|_| confirm().and_then(|()| manifest.read())) {
        Ok(listed) => {
            let (mut runs, mut gaps, mut damaged) = (Vec::new(), Gaps::default(), 0);
            for run in listed {
                let rescue = |label: Label| {
                    let is_read = search.table == Some(label.number) || search.sample_bytes > 0 || damaged > 1;
                    if !is_read && let Ok(table) = folder.open_table(label) {
                        gaps.see(&table.summary.first, &table.summary.last);
                        return Ok::<_, DiskError>(Some(table));
                    }
                    search.sample_bytes = search.sample_bytes.saturating_sub(label.layout().len_bytes() as u64);
                    let table = salvage.rescue(label.age, label.layout(), Some(label), &mut gaps)?;
                    damaged += u32::from(table.as_ref().is_none_or(|table| table.label.number != label.number));
                    Ok(table)
                };
                let tables = run.tables.into_iter().map(rescue).flatten_ok().try_collect()?;
                gaps.end_run(&run.floor);
                runs.push(Run { tables, floor: run.floor });
            }
            (runs, gaps.lost)
        }
        Err(DiskError::IndexDamaged(_) | DiskError::Unreadable(_)) => {
            folder.ensure_present()?;
            (salvage.guess_runs()?, vec![LostSpan::all()])
        }
        Err(error) => return Err(error),
    };
    let rows = lost.iter().map(LostSpan::key).sorted().dedup().collect_vec();
    let mut rows = cursor::over(rows.iter().map(|key| (&key[..], Some(&[][..]))));
    let table = folder.write(folder.next_age(), &mut rows, true, usize::MAX)?.map(|(table, _)| table);
    runs.insert(0, Run { tables: table.into_iter().collect(), floor: Bytes::new() });
    confirm()?;
    manifest.write(&runs)?;
    mark::clear(&*folder.files, path)
}

/// Follows one run after another in key order, and collects the spans where entries may be missing.
#[derive(Default)]
struct Gaps {
    lost: Vec<LostSpan>,
    in_run: Vec<LostSpan>,
    /// Just past the last key that was seen.
    next: Bytes,
    is_open: bool,
}

impl Gaps {
    /// Nothing is missing between these two keys.
    fn see(&mut self, first: &[u8], last: &[u8]) {
        if std::mem::take(&mut self.is_open) {
            self.in_run.push(LostSpan { start: self.next.clone(), end: Bytes::copy_from_slice(first) });
        }
        self.next = [last, &[0]].concat().into();
    }

    fn end_run(&mut self, floor: &Bytes) {
        self.see(&LostSpan::all().end, &[]);
        self.next.clear();
        let counted = self.in_run.drain(..).map(|span| LostSpan { start: span.start.max(floor.clone()), ..span });
        self.lost.extend(counted.filter(|span| span.start < span.end));
    }
}

struct Salvage<'a> {
    folder: &'a TableFolder,
    confirm: &'a dyn Fn() -> Result<(), DiskError>,
}

impl Salvage<'_> {
    /// The table itself if it is whole, or else a new one of what is left.
    fn rescue(
        &self,
        age: u64,
        layout: Layout,
        listed: Option<Label>,
        gaps: &mut Gaps,
    ) -> Result<Option<Arc<Table>>, DiskError> {
        let Some(file) = self.folder.open_file(age, layout)? else {
            gaps.is_open = true;
            return Ok(None);
        };
        let mut image = file.image()?;
        if !image.lost.is_empty() {
            (self.confirm)()?;
            image = file.image()?;
            (self.confirm)()?;
        }
        let mut records = records::scan(layout, &image.bytes, &image.lost);
        let root = records.iter().flatten().last().and_then(|(root, record)| Some((*root, decode_root(record)?.1)));
        match root {
            Some((_, summary)) if listed.is_some_and(|label| label.checksum != summary.checksum) => {
                records = vec![None]
            }
            Some((root, summary)) if image.lost.is_empty() => {
                file.write_back(&image, &image.damaged);
                gaps.see(&summary.first, &summary.last);
                return self.folder.open_table(Label::new(age, layout, root, summary.checksum)).map(Some);
            }
            None if image.lost.is_empty() && layout.data_pages > 0 => return Err(malformed(&file)),
            _ => {}
        }
        drop(image);
        let data = records.into_iter().take_while(|found| found.as_ref().is_none_or(|it| it.1[0] == Kind::Data as u8));
        let entries = data.map(|found| -> Result<Vec<Entry>, DiskError> {
            let Some((_, record)) = found else {
                gaps.is_open = true;
                return Ok(Vec::new());
            };
            let block = Block::decode(&record, Kind::Data).ok_or_else(|| malformed(&file))?;
            let entries = (0..block.len()).map(|at| block.entry(at)).collect_vec();
            entries.first().zip(entries.last()).inspect(|(first, last)| gaps.see(&first.0, &last.0));
            Ok(entries)
        });
        let entries: Vec<Entry> = entries.flatten_ok().try_collect()?;
        let mut entries = cursor::over(entries.iter().map(|(key, value)| (&key[..], value.as_deref())));
        Ok(self.folder.write(age, &mut entries, true, usize::MAX)?.map(|(table, _)| table))
    }

    /// The one under which the fewest of the file's pages fail their checksums.
    fn guess_layout(&self, age: u64, number: u64) -> Result<Layout, DiskError> {
        let path = self.folder.table_path(age, number);
        let len_bytes = self.folder.files.len_bytes(&path).map_err(|error| io_error(path.display(), error))?;
        let mut tried = Vec::new();
        for layout in Layout::of_file(number, len_bytes) {
            let image = self.folder.open_file(age, layout)?.map(|file| file.image()).transpose()?;
            tried.push((image.map(|image| image.damaged.len()), layout));
        }
        Ok(tried.into_iter().min_by_key(|(damaged, _)| *damaged).expect("every length has a layout").1)
    }

    /// Stacks all the folder's tables by their ages. Some may never have been listed, and others may be gone.
    fn guess_runs(&self) -> Result<Vec<Run>, DiskError> {
        let mut runs = Vec::<Run>::new();
        for (age, number) in
            folder::list(&*self.folder.files, &self.folder.path)?.into_iter().sorted_by_key(|&name| Reverse(name))
        {
            let Some(table) = self.rescue(age, self.guess_layout(age, number)?, None, &mut Gaps::default())? else {
                continue;
            };
            match runs.last_mut().filter(|run| table.summary.last < run.tables[0].summary.first) {
                Some(run) => run.tables.insert(0, table),
                None => runs.push(Run { tables: vec![table], floor: Bytes::new() }),
            }
        }
        Ok(runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Index, SteppedIndex};
    use oncekv_storage::disk::Changes;
    use oncekv_system::files::real;
    use oncekv_types::checksum;
    use std::os::unix::fs::FileExt;

    /// Makes three tables, and damages these beyond their parity. The newest is 2.
    fn spoiled_index(path: &Path, spoiled: &[usize]) {
        Index::create_if_absent(real(), path).unwrap();
        let stepped = SteppedIndex::open(real(), path, 0).unwrap();
        for table in 0..3 {
            let keys = (0..20_000u16).map(|row| [[b'a' + table, 0], row.to_be_bytes()].concat());
            let rows = keys.map(|key| (key.clone(), Some(checksum(&key).to_le_bytes())));
            stepped.index.commit(&Changes::from_iter(rows)).unwrap();
        }
        let tables = folder::list(&*real(), path).unwrap().into_iter().sorted().collect_vec();
        for (age, number) in spoiled.iter().map(|&at| tables[at]) {
            let file = std::fs::File::options().write(true).open(stepped.index.shared.folder.table_path(age, number));
            file.unwrap().write_all_at(&[0; 64 << 10], 8 << 10).unwrap();
        }
    }

    #[test]
    fn it_reads_only_the_table_that_has_failed_until_a_second_proves_damaged() {
        let salvages = |spoiled: &[usize], sample_bytes| {
            let scratch = tempfile::tempdir().unwrap();
            let path = scratch.path().join("index");
            spoiled_index(&path, spoiled);
            let salvage_once = || {
                let tables = Index::read_only(real(), &path, 0).unwrap();
                let error = tables.range(b"b", b"z").chain(tables.range(b"a", b"b")).find_map(Result::err)?;
                let DiskError::IndexDamaged(damage) = error else { panic!("{error}") };
                Some(salvage(real(), &path, Search { table: damage.table, sample_bytes }, &|| true))
            };
            std::iter::from_fn(salvage_once).take(9).flatten().count()
        };
        assert_eq!([salvages(&[1], 0), salvages(&[0, 1, 2], 0), salvages(&[0, 1, 2], 1)], [1, 3, 1]);
    }
}
