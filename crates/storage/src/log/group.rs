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
    /// What the values of all the entries take on disk.
    pub(crate) held_bytes: u64,
}

fn extents<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Extent> {
    entries.into_iter().flat_map(|entry| &entry.value).flat_map(|value| value.place.extents()).copied().collect()
}

fn bytes(extents: &[Extent]) -> u64 {
    extents.iter().map(|extent| space::bytes(extent.blocks)).sum()
}

impl Groups {
    pub(crate) fn load(view: &View) -> Result<Self> {
        let logs =
            view.range(Table::Logs, &[], None).map(|row| row.map(|(key, log)| (RangeId(schema::number(&key)), log)));
        let groups = Self { logs: logs.collect::<Result<_>>()?, ..Self::default() };
        Ok(Self { held_bytes: bytes(&groups.held_extents()), ..groups })
    }

    pub(crate) fn save(&mut self, index: &mut Index) {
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
        extents(self.logs.values().flat_map(|log| &log.entries))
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
                self.held_bytes -= bytes(&overwritten);
                return overwritten;
            }
        }
        Vec::new()
    }

    pub(crate) fn take(&mut self, range: RangeId, index: u64) -> Place {
        let entry = self.change(range).entries.pop_front();
        let found = entry.as_ref().map(|entry| entry.position.index);
        assert_eq!(found, Some(index), "range {range} applies an entry that is not its first synced one");
        let place = entry.and_then(|entry| entry.value).map(|value| value.place).unwrap_or_default();
        self.held_bytes -= place.disk_bytes();
        place
    }

    pub(crate) fn take_value(&mut self, range: RangeId, index: u64) -> Option<Place> {
        let entries = &mut self.change(range).entries;
        let at = entries.binary_search_by_key(&index, |entry| entry.position.index).ok()?;
        let place = entries[at].value.take()?.place;
        self.held_bytes -= place.disk_bytes();
        Some(place)
    }

    pub(crate) fn drop_entries(&mut self, range: RangeId, index: u64) -> Vec<Extent> {
        let log = self.change(range);
        let dropped = log.entries.partition_point(|entry| entry.position.index <= index);
        let dropped = extents(&log.entries.drain(..dropped).collect::<Vec<_>>());
        self.held_bytes -= bytes(&dropped);
        dropped
    }

    pub(crate) fn remove(&mut self, range: RangeId) {
        self.changed.insert(range);
        self.logs.remove(&range);
    }
}
