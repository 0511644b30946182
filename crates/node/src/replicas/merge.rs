//! Merges two neighbours that are on the same nodes. The lower range's log notes the intent, the upper one's freezes
//! it, and the lower one's then absorbs it.

use super::{
    Replica, dirty, receipts,
    table::{NEVER_AGAIN, Replicas},
};
use crate::{env::Env, env::past_dates, records};
use oncekv_replication::Command;
use oncekv_storage::Result;
use oncekv_types::{Descriptor, EntryTime, Generation, Position, RangeId, Span, era};
use oncekv_wire::{Merge, Op};
use std::time::Duration;

/// Lets every replica of the upper range get its last entry, which saves it a copy. The range serves nothing meanwhile.
const MERGE_PATIENCE: Duration = Duration::from_millis(500);

/// What the lower range's leader should propose next. Until then, it asks for the upper range to be frozen.
pub(super) fn next_command(
    replicas: &Replicas,
    env: &mut Env,
    generation: Generation,
    right: &Descriptor,
) -> Option<Command> {
    // This is asked again and again, and what can't commit would only pile up in the log.
    let lower = replicas.iter().find(|lower| lower.range().span.end == right.span.start)?;
    let route = env.routes.find(&right.span.start).filter(|_| lower.group().has_working_quorum(&env.peers))?;
    // A frozen range's generation never changes, so one that has changed was not frozen, and now can't be.
    if route.range.generation > right.generation {
        return Some(Command::Abandon { generation });
    }
    match replicas.get(right.id).map(|upper| (upper, upper.merge())) {
        Some((upper, &Merge::Frozen(frozen))) if upper.is_live() => {
            let waited = env.now.moment - upper.merge_changed_at();
            (waited >= MERGE_PATIENCE).then_some(Command::Absorb { generation, frozen })
        }
        _ => {
            env.call(route.leader?, Op::Freeze { range: right.id, generation: right.generation });
            None
        }
    }
}

/// For an entry that absorbs the upper range, which may have frozen in format 4.
pub(super) fn time_of_absorption(replicas: &Replicas, env: &Env, lower: &Replica, time: EntryTime) -> EntryTime {
    let lacks_stamps = |right: &Descriptor| replicas.get(right.id).is_some_and(|upper| !upper.stamps().have_begun());
    match lower.merge() {
        Merge::Absorbing(right) if lacks_stamps(right) => {
            EntryTime { format_4: Some(past_dates::of_deleted(env, lower)), run: Some(env.uptime.run().id), ..time }
        }
        _ => time,
    }
}

/// Whether a follower may take a command.
///
/// It acknowledges a merge, and what follows, only if it holds the upper range's last state. So whatever commits
/// is with a majority that can apply it, and no single node is left with the merged range.
pub(super) fn may_take(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    command: &Command,
    committed: bool,
) -> bool {
    let lower = replicas.get(range).filter(|lower| lower.is_live());
    let (&Command::Absorb { generation, frozen }, Some(lower)) = (command, lower) else { return true };
    let (Merge::Absorbing(right), true) = (lower.merge(), generation == lower.range().generation) else {
        return generation < lower.range().generation;
    };
    let decided = env.routes.find(&right.span.start).is_some_and(|route| route.range.generation > right.generation);
    let id = right.id;
    replicas.touch(id);
    let ready = replicas.get_mut(id).is_some_and(|upper| upper.is_live() && upper.group.learn_commit(frozen));
    if committed && !ready {
        replicas.await_copy(env, range);
    }
    // A leader that doesn't know that it has been decided may need this acknowledgement to find out.
    ready || (decided && !committed)
}

/// The upper range must have applied all that it can. Without its last state, this node has to copy the merged range.
pub(super) fn absorb(
    replicas: &mut Replicas,
    env: &mut Env,
    range: RangeId,
    right: &Descriptor,
    frozen: Position,
    time: Option<EntryTime>,
) -> Result<()> {
    let upper = replicas.get(right.id);
    let upper = upper.filter(|upper| upper.phase().is_complete() && *upper.merge() == Merge::Frozen(frozen));
    let Some((upper_count, upper_aged_at, mut upper_stamps)) =
        upper.map(|it| (it.count(), it.aged_at(), it.stamps.clone()))
    else {
        replicas.await_copy(env, range);
        return Ok(());
    };
    let store = env.store.writable(replicas.custody);
    let lower = replicas.at(range);
    let old = lower.range().clone();
    assert_eq!(old.span.end, right.span.start, "{old:?} absorbs {right:?}, which is not its neighbour");
    for old_key in receipts::copy_anonymous(store, &right.span.start, &old.span.start)? {
        records::remove_receipt(store, &old_key);
    }
    let (span, generation) =
        (Span { end: right.span.end.clone(), ..old.span }, old.generation.max(right.generation).next());
    time.iter().for_each(|time| upper_stamps.cover_format_4_in_merge(time, lower.stamps.last));
    lower.stamps = lower.stamps.clone().and(upper_stamps);
    dirty::take_over(store, &span, lower.stamps.last)?;
    // It must hold for every key, and the half from the earlier era has lawfully gone on since.
    let recoveries = old.recovered_at.zip(right.recovered_at).filter(|_| era(old.generation) == era(right.generation));
    let recovered_at = recoveries.map(|(lower, upper)| lower.max(upper));
    lower.group.set_range(Descriptor { span, generation, recovered_at, ..old });
    lower.reshape(env.unique(), lower.count() + upper_count);
    lower.set_merge(Merge::None, env.now.moment);
    lower.note_aged(upper_aged_at.max(lower.aged_at()));
    replicas.remove(env, right.id, NEVER_AGAIN);
    Ok(())
}
