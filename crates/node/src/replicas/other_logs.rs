//! Brings the ends of the other copies' logs into a merge of incomplete copies.
//!
//! A write that this replica has applied may have left nothing here: its row is lost, or its replay refused it for want of
//! the row before. A copy that has yet to apply it then has the only trace of it. The rest of the log is this replica's own.
//!
//! Only stamps order such a write and a row. A copy doesn't know the generation of an entry that it has yet to apply.

use super::{receipts, table::Replicas, tombstones};
use crate::{env::Env, records};
use oncekv_replication::{Command, Group, Proposal, WriteCommand};
use oncekv_storage::{Located, Result, Store, View};
use oncekv_types::{Key, LogIndex, Position, RangeId, Stamp};
use oncekv_wire::{Entry, Reply};
use std::collections::BTreeMap;

/// Serves [`oncekv_wire::Op::ListUnapplied`].
pub fn list(replicas: &Replicas, env: &Env, range: RangeId, mut after: LogIndex) -> Reply {
    let (mut entries, mut bytes) = (Vec::new(), 0);
    if let Some(group) = replicas.get(range).map(|own| own.group()) {
        after = after.max(group.applied().index);
        for (position, command) in group.entries_after(after).take(env.settings.step_keys) {
            entries.push(Entry {
                term: position.term,
                command: command.clone(),
                value: None,
                kept: false,
                moved: None,
            });
            bytes += command.len() as u64;
            if bytes >= env.settings.message_bytes {
                break;
            }
        }
    }
    Reply::Unapplied { after, entries }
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

/// Whether the key is sure to be as it was before an entry that was proposed at `least`.
pub(super) fn is_unchanged_since(view: &View, key: &Key, horizon: Stamp, least: Stamp) -> Result<bool> {
    let (item, tombstone) = (view.item(key)?.map(|it| it.item.stamp()), tombstones::get(view, key)?.map(|it| it.stamp));
    Ok(item.max(tombstone).unwrap_or(horizon) < least)
}

/// If the entry has taken effect here, and only its row is lost, its receipt would pass it off as a repeat of itself.
pub(super) fn drop_own_receipt(store: &mut Store, write: &WriteCommand, entry: LogIndex) -> Result<()> {
    let Some(name) = write.idempotency_key.as_ref().map(|text| receipts::key(&write.key, text)) else { return Ok(()) };
    let receipt = records::receipt(store.view(), &name)?;
    if receipt.is_some_and(|it| it.outcome.took_effect() && it.origin.is_some_and(|origin| origin.as_of.index == entry))
    {
        records::remove_receipt(store, &name);
    }
    Ok(())
}
