//! What is durable of each Raft group. A synced batch and a replayed one change it through the same code.

use crate::{
    Result,
    format::{self, Table, rows},
    index::{Index, View},
    model::{Entry, Extent, GroupLog, Note, Place, total_bytes},
};
use oncekv_types::{LogIndex, RangeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Groups {
    logs: BTreeMap<RangeId, GroupLog>,
    /// Since the last checkpoint.
    changed: BTreeSet<RangeId>,
    /// Entries that were dropped, and still hold their blobs.
    spares: Vec<Entry>,
    spares_changed: bool,
    held_bytes: u64,
    row_bytes: u64,
}

fn extents<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Extent> {
    entries.into_iter().flat_map(Entry::extents).copied().collect()
}

fn row_bytes<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> u64 {
    let inline = |entry: &'a Entry| entry.value.as_ref().filter(|_| entry.extents().is_empty());
    let value_bytes = |entry| inline(entry).map_or(0, |value| u64::from(value.fingerprint.size_bytes));
    entries.into_iter().map(|entry| entry.command.len() as u64 + value_bytes(entry)).sum()
}

impl Groups {
    pub fn load(view: &View) -> Result<Self> {
        let logs = view.range(Table::Logs, &[], None);
        let logs = logs.map(|row| row.and_then(|(key, row)| Ok((RangeId(format::number(&key)), rows::group(&row)?))));
        let spares = view.get(Table::Spares, &[], rows::spares)?.unwrap_or_default();
        let groups = Self { logs: logs.collect::<Result<_>>()?, spares, ..Self::default() };
        let row_bytes = row_bytes(groups.logs.values().flat_map(|log| &log.entries));
        Ok(Self { held_bytes: total_bytes(&groups.held_extents()), row_bytes, ..groups })
    }

    /// For rows that may be out of date, and so may name blocks that are no longer theirs. Ballots stay.
    pub fn forget_entries(&mut self) {
        self.logs.values_mut().for_each(|log| *log = GroupLog { ballot: log.ballot.clone(), ..GroupLog::default() });
        self.changed.extend(self.logs.keys());
        self.row_bytes = 0;
        self.held_bytes = total_bytes(&self.held_extents());
    }

    /// As [`Groups::forget_entries`].
    pub fn forget_spares(&mut self) {
        (self.spares, self.spares_changed) = (Vec::new(), true);
        self.held_bytes = total_bytes(&self.held_extents());
    }

    pub fn save(&mut self, index: &mut Index) {
        if std::mem::take(&mut self.spares_changed) {
            index.insert(Table::Spares, &[], &rows::spare_rows(&self.spares));
        }
        for range in std::mem::take(&mut self.changed) {
            match self.logs.get(&range) {
                Some(log) => index.insert(Table::Logs, &range.0.to_be_bytes(), &rows::GroupRow::from(log)),
                None => index.remove(Table::Logs, &range.0.to_be_bytes()),
            }
        }
    }

    pub fn all(&self) -> &BTreeMap<RangeId, GroupLog> {
        &self.logs
    }

    pub fn spares(&self) -> &[Entry] {
        &self.spares
    }

    /// What the blobs of all the entries take on disk.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    /// What the entries take in the index. A checkpoint writes all of a group's again, if the group has changed at all.
    pub fn row_bytes(&self) -> u64 {
        self.row_bytes
    }

    pub fn held_extents(&self) -> Vec<Extent> {
        extents(self.logs.values().flat_map(|log| &log.entries).chain(&self.spares))
    }

    fn change(&mut self, range: RangeId) -> &mut GroupLog {
        self.changed.insert(range);
        self.logs.entry(range).or_default()
    }

    /// Returns the extents of the entries that the note overwrote.
    pub fn fold(&mut self, note: Note) -> Vec<Extent> {
        self.held_bytes += total_bytes(note.extents());
        let log = self.change(note.range());
        let (mut overwritten, mut added_bytes) = (Vec::new(), 0);
        match note {
            Note::Ballot { ballot, .. } => log.ballot = ballot,
            Note::Applied { index, .. } => log.commit = log.commit.max(index),
            Note::Entry { commit, entry, .. } => {
                while let Some(old) = log.entries.pop_back_if(|old| old.position.index >= entry.position.index) {
                    overwritten.push(old);
                }
                added_bytes = row_bytes([&entry]);
                log.entries.push_back(entry);
                log.commit = log.commit.max(commit);
            }
        }
        self.row_bytes = self.row_bytes + added_bytes - row_bytes(&overwritten);
        let overwritten = extents(&overwritten);
        self.held_bytes -= total_bytes(&overwritten);
        overwritten
    }

    pub fn take(&mut self, range: RangeId, index: LogIndex) -> Place {
        let entry = self.change(range).entries.pop_front_if(|entry| entry.position.index == index);
        self.row_bytes -= row_bytes(&entry);
        self.hand_over(entry.unwrap_or_else(|| panic!("entry {index} is not the first synced one of range {range}")))
    }

    pub fn drop_entries(&mut self, range: RangeId, index: LogIndex) {
        let log = self.change(range);
        let dropped = log.entries.partition_point(|entry| entry.position.index <= index);
        let mut spares = Vec::from_iter(log.entries.drain(..dropped));
        self.row_bytes -= row_bytes(&spares);
        spares.retain(|entry| entry.value.is_some());
        self.spares_changed |= !spares.is_empty();
        self.spares.extend(spares);
    }

    pub fn take_spare(&mut self, at: usize) -> Place {
        self.spares_changed = true;
        let entry = self.spares.swap_remove(at);
        self.hand_over(entry)
    }

    fn hand_over(&mut self, entry: Entry) -> Place {
        self.held_bytes -= total_bytes(entry.extents());
        entry.value.map(|value| value.place).unwrap_or_default()
    }

    pub fn remove(&mut self, range: RangeId) {
        self.changed.insert(range);
        self.row_bytes -= self.logs.remove(&range).map_or(0, |log| row_bytes(&log.entries));
    }
}
