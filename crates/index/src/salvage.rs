//! Makes a readable index of one that has lost more than its parity covers.
//!
//! Every entry that can still be read is kept. Where entries may be missing, an older run's would show through as if
//! they were current, so each such span of keys is recorded in the index as a [`LostSpan`], by the same write of the
//! manifest that drops the damaged tables. Until that write, nothing has been given up.

use super::{
    block::{Block, Entry, Kind},
    folder::{self, TableFolder},
    manifest::{Label, Manifest},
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

/// `is_reachable` says whether the device works. One that drops out for a moment fails reads as bad sectors do.
pub fn salvage(files: Arc<dyn FileSystem>, path: &Path, is_reachable: &dyn Fn() -> bool) -> Result<(), DiskError> {
    let folder = TableFolder::open(files.clone(), path, 0, true, mpsc::channel().0)?;
    let manifest = Manifest::new(files, path);
    let confirm = || match is_reachable() {
        true => Ok(()),
        false => Err(DiskError::Io(format!("{} can't be reached; check its device and mount", path.display()))),
    };
    let salvage = Salvage { folder: &folder, confirm: &confirm };
    let (mut runs, lost) = match manifest.read().or_else(|_| confirm().and_then(|()| manifest.read())) {
        Ok(listed) => {
            let (mut runs, mut gaps) = (Vec::new(), Gaps::default());
            for run in listed {
                let rescue = |label: Label| salvage.rescue(label.age, label.layout(), Some(label), &mut gaps);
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
    let rows = lost.iter().map(LostSpan::key).sorted().dedup().map(|key| Ok((key, Some(Bytes::new()))));
    let table = folder.write(folder.next_age(), &mut rows.peekable(), usize::MAX)?.map(|(table, _)| table);
    runs.insert(0, Run { tables: table.into_iter().collect(), floor: Bytes::new() });
    confirm()?;
    manifest.write(&runs).map(drop)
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
        Ok(self.folder.write(age, &mut entries.flatten_ok().peekable(), usize::MAX)?.map(|(table, _)| table))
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
