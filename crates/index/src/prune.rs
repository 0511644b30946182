//! Drops the outdated rows without a merge: only the tables that have any are written again.
//!
//! It goes from the oldest run to the newest. So a tombstone hides nothing by the time that it goes, and a crash may come
//! between any two tables.

use super::{
    Shared,
    cursor::{Cursor, EntryRef, Newest},
    snapshot::Run,
    stack::MergeId,
    table::Table,
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_storage::disk::DiskError;
use std::sync::Arc;

impl Shared {
    /// For every run that has been committed so far, on this thread.
    pub(super) fn prune(self: &Arc<Self>) -> Result<(), DiskError> {
        self.with_all_runs(|merge| {
            let id = merge.id;
            drop(merge);
            let mut newer = self
                .state
                .lock()
                .stack
                .slots()
                .iter()
                .filter(|slot| slot.merge == Some(id))
                .map(|slot| slot.run.clone())
                .collect_vec();
            while let Some(Run { tables, floor }) = newer.pop() {
                for table in tables {
                    if self.state.lock().closed {
                        return Ok(());
                    }
                    if table.summary.first < floor || has_outdated(&table, &newer)? {
                        self.rewrite(table, &floor, &newer)?;
                        self.await_removal_of_replaced()?;
                    }
                }
            }
            self.forget_floors(id)
        })
    }

    fn rewrite(&self, table: Arc<Table>, floor: &Bytes, newer: &[Run]) -> Result<(), DiskError> {
        if self.lacks_room_for(table.file.layout.len_bytes()) {
            return Err(DiskError::Full);
        }
        let mut kept = Pruned::new(&table, floor, newer)?;
        kept.skip_outdated()?;
        let written = self.folder.write(table.label.age, &mut kept, true, usize::MAX)?.map(|(table, _)| table);
        let mut state = self.state.lock();
        let mut slots = state.stack.slots().to_vec();
        let replaced = |old: Arc<Table>| if Arc::ptr_eq(&old, &table) { written.clone() } else { Some(old) };
        slots.iter_mut().for_each(|slot| slot.run.tables = slot.run.tables.drain(..).filter_map(replaced).collect());
        self.install(&mut state, slots)
    }

    /// A floor is a row's name. No table has a row below its run's any more.
    fn forget_floors(&self, id: MergeId) -> Result<(), DiskError> {
        let mut state = self.state.lock();
        let mut slots = state.stack.slots().to_vec();
        slots.iter_mut().filter(|slot| slot.merge == Some(id)).for_each(|slot| slot.run.floor = Bytes::new());
        self.install(&mut state, slots)
    }
}

fn has_outdated(table: &Arc<Table>, newer: &[Run]) -> Result<bool, DiskError> {
    let mut walk = Pruned::new(table, &table.summary.first, newer)?;
    let is_within = |cursor: &mut dyn Cursor| cursor.entry().is_some_and(|(key, _)| *key <= *table.summary.last);
    while is_within(&mut *walk.own) && (table.summary.tombstones > 0 || is_within(&mut *walk.newer)) {
        if walk.is_outdated()? {
            return Ok(true);
        }
        walk.own.advance()?;
    }
    Ok(false)
}

/// One table's entries, but for those that are to go.
struct Pruned {
    own: Box<dyn Cursor>,
    newer: Box<dyn Cursor>,
}

impl Pruned {
    fn new(table: &Arc<Table>, start: &Bytes, newer: &[Run]) -> Result<Self, DiskError> {
        let start = start.max(&table.summary.first);
        let from_start = |runs: &[Run]| {
            let rest =
                |run: &Run| Run { tables: run.tables_from(start).to_vec(), floor: start.max(&run.floor).clone() };
            Newest::new(runs.iter().map(rest).map(Run::into_blocks)).map(Box::new)
        };
        let own = from_start(&[Run { tables: vec![table.clone()], floor: Bytes::new() }])?;
        Ok(Self { own, newer: from_start(newer)? })
    }

    fn is_outdated(&mut self) -> Result<bool, DiskError> {
        let Some((key, value)) = self.own.entry() else { return Ok(false) };
        while self.newer.entry().is_some_and(|(name, _)| name < key) {
            self.newer.advance()?;
        }
        let is_hidden = self.newer.entry().is_some_and(|(name, _)| name == key);
        Ok(is_hidden || value.is_none())
    }

    fn skip_outdated(&mut self) -> Result<(), DiskError> {
        while self.is_outdated()? {
            self.own.advance()?;
        }
        Ok(())
    }
}

impl Cursor for Pruned {
    fn entry(&mut self) -> Option<EntryRef<'_>> {
        self.own.entry()
    }

    fn advance(&mut self) -> Result<(), DiskError> {
        self.own.advance()?;
        self.skip_outdated()
    }
}

#[cfg(test)]
mod tests {
    use crate::{Index, SteppedIndex};
    use oncekv_storage::disk::{Changes, Scope};
    use oncekv_system::files::real;
    use oncekv_types::{Key, Space, Span};

    #[test]
    fn only_the_tables_with_outdated_rows_are_written_again() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("index");
        Index::create_if_absent(real(), &path).unwrap();
        let index = &SteppedIndex::open(real(), &path, 0).unwrap().index;
        index.limit_tables(256 << 10);
        // Blocks are compressed, and that leaves noise as it is.
        let mark = |text: &str| {
            String::from_iter(
                (0..63).map(|seed| format!("{:016x}", xxhash_rust::xxh3::xxh3_64_with_seed(text.as_bytes(), seed))),
            )
        };
        let commit = |numbers: std::ops::Range<usize>, step, value: Option<&str>| {
            let row = |number| (format!("q\x02{number:05}"), value.map(|it| mark(&format!("{it} {number:05}"))));
            index.commit(&Changes::from_iter(numbers.step_by(step).map(row))).unwrap();
        };
        commit(0..20_000, 1, Some("first"));
        commit(7100..7200, 2, Some("second"));
        commit(7100..7200, 4, None);
        let rows = || Vec::from_iter(index.tables().range(b"q", b"r").map(Result::unwrap));
        let holds = |text: &str| {
            let mut files = std::fs::read_dir(&path).unwrap().map(|file| std::fs::read(file.unwrap().path()).unwrap());
            files.any(|bytes| String::from_utf8_lossy(&bytes).contains(&mark(text)[2..14]))
        };
        let written_for = |scope: &Scope| {
            let before_bytes = index.written_bytes();
            index.erase(scope).unwrap();
            index.written_bytes() - before_bytes
        };
        let (before, narrow) = (rows(), Scope::of(vec![Span::prefix(Key::new(Space::User, "other"))]));
        assert!(written_for(&narrow) < 2 << 20);
        assert_eq!(
            ["first 07100", "second 07100", "first 07102", "first 07200"].map(holds),
            [false, false, false, true]
        );
        assert!(rows() == before);
        commit(0..20_000, 2, Some("third"));
        let before = rows();
        assert!(written_for(&Scope::all()) > 10 << 20 && !holds("first 07200"));
        commit(7100..7101, 1, Some("third"));
        assert!(written_for(&Scope::all()) < 1 << 20);
        assert!(rows() == before);
    }
}
