//! The moves between ranges that a log here has, and has not applied.
//!
//! A forced recovery applies a range's whole log, and gives names to [retained](super::retained) values. Another range's log may yet
//! retain one, or take its new name. So on a node with any such value or move, `recover` has all lost ranges' logs applied first.

use super::{Replica, settle, table::Replicas};
use crate::env::Env;
use oncekv_replication::{Command, Proposal};
use oncekv_storage::{Result, View};
use oncekv_types::{Key, LogIndex, RangeId, Span};

fn commands(replica: &Replica) -> impl Iterator<Item = (LogIndex, Command)> {
    let group = replica.group();
    let entries = group.applied().index.following().zip(group.unapplied(group.last().index));
    entries.filter_map(|(index, command)| Some((index, Proposal::decode(command)?.command)))
}

/// The old and the new name of each.
pub fn names(replicas: &Replicas) -> Vec<[Key; 2]> {
    let mut names = Vec::new();
    for (_, command) in replicas.iter().flat_map(commands) {
        let Command::Write(write) = command else { continue };
        let clauses = write.batch().into_iter().flat_map(|batch| &batch.clauses);
        names.extend(clauses.filter_map(|it| Some([it.key.clone(), it.moves_to.as_ref()?.key.clone()])));
    }
    names
}

/// Whether a value is retained here, or may be once the logs are applied. That takes format 7.
pub fn may_retain(replicas: &Replicas, view: &View) -> Result<bool> {
    // Only the intents say which keys of a resolution are moved.
    let resolves = |own: &Replica| {
        own.stamps().tracks_histories() && commands(own).any(|(_, command)| matches!(command, Command::Resolve(_)))
    };
    let has_retained = view.keys(&Span::retained()).next().transpose()?.is_some();
    Ok(has_retained || !names(replicas).is_empty() || replicas.iter().any(resolves))
}

/// The last unapplied entry that may change a key.
pub fn last_write(replica: &Replica) -> Option<LogIndex> {
    let writes = |command: &Command| !command.footprint().keys.is_empty() || command.footprint().deletes.is_some();
    commands(replica).filter(|(_, command)| writes(command)).map(|(index, _)| index).last()
}

/// For a range that is about to be forced, and whose log is synced. Should its lost members return with other entries after all,
/// this node [stops with its data](super::contest::on_divergence).
pub fn apply_writes(replicas: &mut Replicas, env: &mut Env, range: RangeId) -> Result<()> {
    let Some(index) = replicas.get(range).and_then(last_write) else { return Ok(()) };
    let group = &mut replicas.at(range).group;
    group.resign();
    group.learn_commit(group.position(index).expect("the log holds it"));
    settle::settle(replicas, env, range)
}
