//! Applies committed entries, each as its command says.

use super::{
    Replica, dirty, intents, merge, receipts, rows, split,
    table::{Notice, Replicas, ToCheck},
    tombstones,
    watchers::Fate,
    write::Applying,
};
use crate::env::Env;
use oncekv_replication::{Command, Proposal, Reshape};
use oncekv_storage::{Place, Result};
use oncekv_types::{AsOf, BlindSpans, Descriptor, Position, RangeId};
use oncekv_wire::Merge;

pub(super) fn apply_committed(replicas: &mut Replicas, env: &mut Env, range: RangeId) -> Result<()> {
    let custody = replicas.custody;
    loop {
        let replica = replicas.at(range);
        let before = replica.group.applied();
        let Some((position, command)) = replica.group.take_committed() else { return Ok(()) };
        replica.note_applied();
        super::fates::see_after(replica, env, before);
        let is_sure = replica.watchers.seen.is_some();
        if position.term > before.term {
            replica.watchers.void_before(position.term);
        }
        let place = env.store.writable(custody).take_entry(range, position.index);
        let proposal = replica.decoded.take(position, &command);
        // A merge brings in writes of another log, and a batch's versions are no entry's id. So each is left as a gap.
        let hides_writes = |proposal: &Proposal| match &proposal.command {
            Command::Write(write) => write.batch().is_some(),
            other => matches!(other, Command::Resolve(_)) || other.footprint().reshapes == Some(Reshape::TakesKeysIn),
        };
        if replica.group.is_leader() && !proposal.as_ref().is_some_and(hides_writes) {
            replica.recent.note(position.index, proposal.as_ref().map(|proposal| proposal.id));
        }
        let Some(proposal) = proposal else { continue };
        let (id, watcher) = (proposal.id, replica.watchers.take(proposal.id));
        // A merge applies the other range's entries too, and those have been counted there.
        let repeated_bytes = (!matches!(proposal.command, Command::Absorb { .. })).then(|| env.store.repeated_bytes());
        let fate = apply(replicas, env, range, position, proposal, place)?;
        if let Some(before) = repeated_bytes {
            replicas.at(range).count_mut().stored_bytes -= env.store.repeated_bytes() - before;
        }
        if is_sure && fate != Fate::Conflict {
            replicas.fates.note(id, &fate, env.settings.remembered_fates);
        }
        if let Some(watcher) = watcher {
            watcher.send(fate).ok();
        }
    }
}

pub(super) fn apply(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    position: Position,
    Proposal { command, id, time }: Proposal,
    place: Place,
) -> Result<Fate> {
    let custody = replicas.custody;
    let replica = replicas.at(range);
    // Its replicas need not all apply what follows the freeze, so that must change nothing.
    if let Some(time) = time.as_ref().filter(|_| !replica.is_frozen()) {
        replica.stamps.advance(time);
        if matches!(command, Command::Write(_) | Command::Install(_)) {
            replica.stamps.blind.iter_mut().for_each(BlindSpans::note_write);
        }
    }
    if is_void(replica, &command, time.is_some()) {
        env.store.writable(custody).discard(place);
        return Ok(Fate::Void);
    }
    // A forced recovery applies entries that the group has not taken.
    let as_of = AsOf { index: position.index, ..replica.as_of() };
    match command {
        Command::Write(write) => return Applying { replicas, env, range, as_of, time }.write(id, write, place),
        Command::DeleteSpan(deletion) if intents::is_any_locked(env.store.view(), replica, &deletion.step)? => {
            return Ok(Fate::Void);
        }
        Command::DeleteSpan(deletion) => {
            return Applying { replicas, env, range, as_of, time }.delete_span(id, *deletion);
        }
        Command::Install(install) => return Applying { replicas, env, range, as_of, time }.install(*install),
        Command::Resolve(resolution) => Applying { replicas, env, range, as_of, time }.resolve(resolution)?,
        Command::EraseDecision(holder) => Applying { replicas, env, range, as_of, time }.erase_decision(&holder)?,
        Command::EraseTombstones { keys, up_to, folder } => {
            for key in &keys {
                let erased = tombstones::take(env.store.writable(custody), key, |it| it.stamp <= up_to)?;
                match erased {
                    Some(tombstone) if key.is_history_tombstone() => replica.stamps.erase_of_history(tombstone.stamp),
                    Some(tombstone) => replica.stamps.erase_in(folder, &tombstone),
                    None => {}
                }
            }
        }
        Command::EraseMoves { names, up_to, is_early } => {
            if is_early {
                replica.stamps.note_unrecorded_move();
            }
            names.iter().try_for_each(|name| super::moves::erase(env.store.writable(custody), name, up_to))?
        }
        Command::EraseKept(keys) => Applying { replicas, env, range, as_of, time }.erase_kept(&keys)?,
        Command::CleanBundles(flags) => {
            let (store, start) = (env.store.writable(custody), &replica.range().span.start);
            flags.into_iter().try_for_each(|(bundle, stamp)| dirty::clean(store, start, bundle, stamp))?;
        }
        Command::Anonymize(names) => {
            let (store, start) = (env.store.writable(custody), &replica.range().span.start);
            names.iter().try_for_each(|name| receipts::anonymize(store, start, name))?;
        }
        Command::KeepBasesInPlace(until) => {
            replica.stamps.bases_stay_until = replica.stamps.bases_stay_until.max(Some(until))
        }
        Command::NoteBasesMarked { .. } => replica.stamps.marks_all_bases = true,
        Command::NoteRules(serial) => replica.stamps.rules = replica.stamps.rules.max(serial),
        Command::NoteDelays(delays) => replica.stamps.delays.get_or_insert_default().add(&delays),
        Command::FenceMirrors { .. } => replica.stamps.mirror_fence = replica.stamps.last,
        Command::NoteBlind { known_unix_ms, .. } => {
            let Some(time) = time else { return Ok(Fate::Void) };
            replica.note_promotion(known_unix_ms, time.unix_ms)
        }
        Command::Barrier => {}
        // A start replays it before this replica goes back to copying. Its digest would be one of damaged rows.
        Command::Check(_) if rows::may_be_lost(&env.store, &replica.range().span) => {}
        Command::Check(span) => {
            let span = span.intersection(&replica.range().span);
            let (pin, view) = env.store.writable(custody).pin(span.clone());
            replica.group.announce_commit();
            let stamps = replica.stamps.clone();
            replicas.notify(Notice::Check(ToCheck { id, span, pin, view, stamps: stamps.into() }));
        }
        Command::Age { from, .. } => {
            replica.note_aged(env.now.moment);
            return receipts::age(env.store.writable(custody), &replica.range().span, &from)
                .map(|next| Fate::Aged { next });
        }
        Command::Reconfigure { .. }
        | Command::Split { .. }
        | Command::Intend { .. }
        | Command::Freeze { .. }
        | Command::Absorb { .. }
        | Command::Abandon { .. } => apply_change(replicas, env, range, position, command, time)?,
    }
    Ok(Fate::Applied)
}

fn is_void(replica: &Replica, command: &Command, has_time: bool) -> bool {
    // A leader that was behind on the format, or on a merge with a range of format 4, has left out what dating a put needs.
    let is_undated = replica.stamps.have_begun() && !(has_time && replica.stamps.covers_format_4);
    let changes_items = || {
        let footprint = command.footprint();
        !footprint.keys.is_empty() || footprint.deletes.is_some()
    };
    (replica.is_frozen() && *command != Command::Barrier)
        || !command.is_for(replica.range())
        || (is_undated && changes_items())
        || (!has_time && needs_stamps(command))
}

/// Another node may ask for such a command before the leader has heard of format 5. A copy of a range with no stamps would miss its rows.
fn needs_stamps(command: &Command) -> bool {
    matches!(command, Command::Write(write) if write.batch().is_some() || write.mirror.is_some())
        || command.footprint().histories.is_some()
}

/// A change of bounds or members, for the range's current generation. A node has one index, so none moves a value.
fn apply_change(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    position: Position,
    command: Command,
    time: Option<oncekv_types::EntryTime>,
) -> Result<()> {
    let (replica, now) = (replicas.at(range), env.now.moment);
    let free = *replica.merge() == Merge::None;
    let settled = free && replica.range().is_settled();
    replica.set_steered_at(None, None);
    match (command, replica.merge().clone()) {
        (Command::Reconfigure { members, .. }, _) if free => replica.group.reconfigure(members),
        (Command::Split { at, right, epochs, .. }, _) if settled => {
            split::split(replicas, env, range, position, at, right, &epochs)?;
        }
        (Command::Intend { right, .. }, _) if settled => replica.set_merge(Merge::Absorbing(right), now),
        (Command::Freeze { .. }, _) if settled => replica.set_merge(Merge::Frozen(position), now),
        (Command::Absorb { frozen, .. }, Merge::Absorbing(right)) => {
            if let Some(upper) = replicas.get_mut(right.id) {
                upper.group.learn_commit(frozen);
                upper.group.on_synced(env.store.synced());
                apply_committed(replicas, env, right.id)?;
            }
            merge::absorb(replicas, env, range, &right, frozen, time)?;
        }
        (Command::Abandon { .. }, Merge::Absorbing(_)) => {
            // A new generation, so that a late `Absorb` or `Abandon` can't meet a later intent.
            let old = replica.range().clone();
            replica.group.set_range(Descriptor { generation: old.generation.next(), ..old });
            replica.set_merge(Merge::None, now);
        }
        _ => {}
    }
    replicas.at(range).group.announce_commit();
    replicas.notify(Notice::Changed);
    Ok(())
}
