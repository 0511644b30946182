//! Judges a mirror's change by its [`Ticket`]. The verdict depends only on the log before it.
//!
//! No leader proposes one any more, but the log of an earlier release may have them.

use super::tombstones;
use oncekv_replication::MirrorCommand;
use oncekv_storage::{Result, View};
use oncekv_types::{Item, Key, MirrorRefusal, Outcome, Stamps, Ticket};

/// How it ends, unless it is to take effect.
pub(super) fn refusal(
    view: &View,
    stamps: &Stamps,
    key: &Key,
    old: Option<&Item>,
    command: &MirrorCommand,
) -> Result<Option<Outcome>> {
    let Ticket { seen, replaces } = command.ticket;
    let is_same = old.map(|old| old.version) == command.stores.map(|(version, _)| version);
    let foreign = old.filter(|old| old.mirrored().is_none());
    if is_same && foreign.is_none() {
        return Ok(Some(Outcome::Unchanged));
    }
    let changed_at = match old {
        Some(old) => old.stamp(),
        None => tombstones::get(view, key)?.map_or(stamps.horizon, |tombstone| tombstone.stamp),
    };
    if seen < changed_at.max(stamps.mirror_fence) {
        return Ok(Some(Outcome::NotMirrored(MirrorRefusal::Stale)));
    }
    // After a switch, a site gets its own last writes back. Storing them again makes them the mirror's.
    let is_conflict = !is_same && foreign.is_some_and(|old| replaces < Some(old.stamp()));
    Ok(is_conflict.then_some(Outcome::NotMirrored(MirrorRefusal::Conflict)))
}

/// Gives a new item, which has been stamped, the source's version. Its blob keeps the name of its entry.
pub(super) fn adopt(item: &mut Item, command: &MirrorCommand) {
    let (version, mirrored) = command.stores.expect("it has a put");
    let stamped = item.stamped.as_mut().expect("a mirror needs format 5");
    (stamped.origin, stamped.mirrored) = (Some(item.version), Some(mirrored));
    item.version = version;
}
