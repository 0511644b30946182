//! What is durable of each Raft group. A synced batch and a replayed one change it through the same code.

use super::batch::{Entry, Note};
use crate::{
    Place, Result,
    index::{Index, View},
    schema::{self, Table},
    space::{self, Extent},
};
use bytes::Bytes;
use oncekv_types::RangeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupLog {
    /// Empty until one is appended.
    pub ballot: Bytes,
    pub commit: u64,
    /// Those not yet applied, with no gaps.
    pub entries: VecDeque<Entry>,
}

impl GroupLog {
    pub(crate) fn entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.entries.front()?.position.index)? as usize)
    }
}

#[derive(Default)]
pub struct Groups {
    logs: BTreeMap<RangeId, GroupLog>,
    /// Since the last checkpoint.
    changed: BTreeSet<RangeId>,
    /// Entries that were dropped, and still hold their values.
    pub(crate) spares: Vec<Entry>,
    spares_changed: bool,
    /// What the values of all the entries take on disk.
    pub(crate) held_bytes: u64,
}

fn extents<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Extent> {
    entries.into_iter().flat_map(|entry| &entry.value).flat_map(|value| value.place.extents()).copied().collect()
}

impl Groups {
    pub(crate) fn load(view: &View) -> Result<Self> {
        let logs =
            view.range(Table::Logs, &[], None).map(|row| row.map(|(key, log)| (RangeId(schema::number(&key)), log)));
        let spares = view.get(Table::Spares, &[])?.unwrap_or_default();
        let groups = Self { logs: logs.collect::<Result<_>>()?, spares, ..Self::default() };
        Ok(Self { held_bytes: space::total_bytes(&groups.held_extents()), ..groups })
    }

    pub(crate) fn save(&mut self, index: &mut Index) {
        if std::mem::take(&mut self.spares_changed) {
            index.insert(Table::Spares, &[], &self.spares);
        }
        for range in std::mem::take(&mut self.changed) {
            match self.logs.get(&range) {
                Some(log) => index.insert(Table::Logs, &range.0.to_be_bytes(), log),
                None => index.remove(Table::Logs, &range.0.to_be_bytes()),
            }
        }
    }

    pub(crate) fn all(&self) -> &BTreeMap<RangeId, GroupLog> {
        &self.logs
    }

    pub(crate) fn held_extents(&self) -> Vec<Extent> {
        extents(self.logs.values().flat_map(|log| &log.entries).chain(&self.spares))
    }

    fn change(&mut self, range: RangeId) -> &mut GroupLog {
        self.changed.insert(range);
        self.logs.entry(range).or_default()
    }

    /// Returns the extents of the entries that the note overwrote.
    pub(crate) fn fold(&mut self, note: Note) -> Vec<Extent> {
        self.held_bytes += note.value().map_or(0, |value| value.place.disk_bytes());
        let log = self.change(note.range());
        match note {
            Note::Ballot { ballot, .. } => log.ballot = ballot,
            Note::Applied { index, .. } => log.commit = log.commit.max(index),
            Note::Entry { commit, entry, .. } => {
                let kept = log.entries.partition_point(|old| old.position.index < entry.position.index);
                let overwritten = extents(&log.entries.split_off(kept));
                log.entries.push_back(entry);
                log.commit = log.commit.max(commit);
                self.held_bytes -= space::total_bytes(&overwritten);
                return overwritten;
            }
        }
        Vec::new()
    }

    pub(crate) fn take(&mut self, range: RangeId, index: u64) -> Place {
        let entry = self.change(range).entries.pop_front_if(|entry| entry.position.index == index);
        self.hand_over(entry.unwrap_or_else(|| panic!("entry {index} is not the first synced one of range {range}")))
    }

    pub(crate) fn drop_entries(&mut self, range: RangeId, index: u64) {
        let log = self.change(range);
        let dropped = log.entries.partition_point(|entry| entry.position.index <= index);
        let spares: Vec<_> = log.entries.drain(..dropped).filter(|entry| entry.value.is_some()).collect();
        self.spares_changed |= !spares.is_empty();
        self.spares.extend(spares);
    }

    pub(crate) fn take_spare(&mut self, at: usize) -> Place {
        self.spares_changed = true;
        let entry = self.spares.swap_remove(at);
        self.hand_over(entry)
    }

    fn hand_over(&mut self, entry: Entry) -> Place {
        let place = entry.value.map(|value| value.place).unwrap_or_default();
        self.held_bytes -= place.disk_bytes();
        place
    }

    pub(crate) fn remove(&mut self, range: RangeId) {
        self.changed.insert(range);
        self.logs.remove(&range);
    }
}
