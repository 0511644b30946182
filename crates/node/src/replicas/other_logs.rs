//! Brings the ends of the other copies' logs into a merge of incomplete copies.
//!
//! A write that this replica has applied may have left nothing here: its row is lost, or its replay refused it for want of
//! the row before. A copy that has yet to apply it then has the only trace of it. The rest of the log is this replica's own.

use super::{receipts, table::Replicas, tombstones};
use crate::records;
use oncekv_replication::{Command, Group, Proposal, WriteCommand};
use oncekv_storage::{Located, Result, Store};
use oncekv_types::{AsOf, Generation, LogIndex, Position, RangeId, Stamp};
use oncekv_wire::{Entry, Reply};
use std::collections::BTreeMap;

/// Serves [`oncekv_wire::Op::ListUnapplied`]. Rows' positions can't be compared across generations.
pub fn list(replicas: &Replicas, range: RangeId, generation: Generation) -> Reply {
    let group = replicas.get(range).map(|own| own.group()).filter(|group| group.range().generation == generation);
    let after = group.map_or(LogIndex(0), |group| group.applied().index);
    let entries = group.into_iter().flat_map(|group| group.entries_after(after));
    let entry = |(position, command): (Position, &_)| Entry {
        term: position.term,
        command: Clone::clone(command),
        value: None,
        kept: false,
    };
    Reply::Unapplied { after, entries: entries.map(entry).collect() }
}

/// The writes that are known to have committed, and that this replica's log no longer has.
#[derive(Default)]
pub struct OtherLogs(pub(super) BTreeMap<LogIndex, (Position, Proposal)>);

impl OtherLogs {
    /// Takes another log as far as it is sure to match what `own` has applied.
    pub fn add(&mut self, own: &Group, after: LogIndex, entries: Vec<Entry>) {
        let applied = own.applied();
        let positions = after.following().zip(&entries).map(|(index, entry)| Position { term: entry.term, index });
        let matches = |it: &Position| {
            it.index <= applied.index && (it.term == applied.term || own.position(it.index) == Some(*it))
        };
        let positions = Vec::from_iter(positions);
        let matching = positions.iter().rposition(matches).map_or(0, |last| last + 1);
        for (position, entry) in positions.into_iter().zip(entries).take(matching) {
            if let Ok(Some(proposal @ Proposal { command: Command::Write(_), time: Some(_), .. })) =
                Proposal::check(&entry.command)
            {
                self.0.insert(position.index, (position, proposal));
            }
        }
    }

    pub fn blobs(&self) -> impl Iterator<Item = Located> {
        self.0.values().filter_map(|(_, proposal)| super::force::absent_blob(proposal))
    }
}

/// Whether this replica may have deleted the key since an entry that was proposed at `least`. Its row would show any other change.
pub(super) fn may_be_deleted(store: &Store, write: &WriteCommand, horizon: Stamp, least: Stamp) -> Result<bool> {
    match tombstones::get(store.view(), &write.key)? {
        Some(tombstone) => Ok(tombstone.stamp >= least),
        None => Ok(horizon >= least && store.view().item(&write.key)?.is_none()),
    }
}

/// If the entry has taken effect here, and only its row is lost, its receipt would pass it off as a repeat of itself.
pub(super) fn drop_own_receipt(store: &mut Store, write: &WriteCommand, entry: AsOf) -> Result<()> {
    let Some(name) = write.idempotency_key.as_ref().map(|text| receipts::key(&write.key, text)) else { return Ok(()) };
    let receipt = records::receipt(store.view(), &name)?;
    if receipt.is_some_and(|it| it.outcome.took_effect() && it.origin.is_some_and(|origin| origin.as_of == entry)) {
        records::remove_receipt(store, &name);
    }
    Ok(())
}
