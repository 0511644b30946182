//! Remembers how the latest proposals ended, for a node whose leader died or stalled before it could say.
//!
//! Invariant: an attempt is called void only if this node has applied every entry that could be it, and has forgotten none
//! that could. No clock is involved.

use super::{Replica, Replicas, latest::Latest, settle, watchers::Fate};
use crate::env::Env;
use oncekv_replication::Surroundings;
use oncekv_storage::Result;
use oncekv_types::{BootId, Outcome, Position, Unique};
use oncekv_wire::{Sought, Verdict};
use rustc_hash::FxHashMap;

/// `None` for an entry that wrote nothing.
type Ending = Option<Outcome>;

#[derive(Default)]
pub struct Fates {
    endings: Latest<Unique, Ending>,
    /// The highest serial that it has forgotten, for each run of a node that makes attempts.
    forgotten: FxHashMap<BootId, u64>,
}

impl Fates {
    /// It remembers at least the last `count`, and at most twice as many.
    pub(super) fn note(&mut self, id: Unique, fate: &Fate, count: usize) {
        let ending = if let Fate::Written(outcome) = fate { Some(*outcome) } else { None };
        self.endings.push(id, ending, count, |(id, _)| {
            let highest = self.forgotten.entry(id.boot).or_default();
            *highest = id.serial.max(*highest);
        });
    }

    fn find(&mut self, id: Unique) -> Option<Verdict> {
        Some(self.endings.get(id)?.map_or(Verdict::Void, Verdict::Written))
    }

    fn may_have_forgotten(&self, id: Unique) -> bool {
        self.forgotten.get(&id.boot).is_some_and(|&highest| id.serial <= highest)
    }
}

/// From where on the fate of each entry that a replica has applied has gone to [`Fates`].
#[derive(Clone, Copy)]
pub struct Seen {
    after: Position,
    /// Of this node, by which it had applied that entry.
    own_tick: u64,
    /// Of its leader, likewise. An attempt from the entry's own term is dated by it, if it comes from a node with no replica.
    leaders_tick: Option<Unique>,
}

impl Seen {
    fn began_before(&self, sought: &Sought) -> bool {
        let is_earlier = |(own, theirs): (Unique, Unique)| own.boot == theirs.boot && own.serial < theirs.serial;
        self.after.term < sought.term
            || Some(self.after.index) <= sought.after
            || self.leaders_tick.zip(sought.after_tick).is_some_and(is_earlier)
    }
}

/// The replica is going to apply the entries after this one.
pub(super) fn see_after(replica: &mut Replica, env: &Env, after: Position) {
    let start = Seen { after, own_tick: env.peers.tick(), leaders_tick: None };
    // On an index that has lost rows, an entry may end otherwise than on the other replicas.
    replica.watchers.seen = replica.watchers.seen.or(Some(start)).filter(|_| env.store.loss().is_empty());
}

pub(super) fn tick(replica: &mut Replica, env: &Env) {
    if replica.is_live() {
        see_after(replica, env, replica.group.applied());
    }
    if let Some(seen) = replica.watchers.seen.as_mut().filter(|seen| seen.leaders_tick.is_none()) {
        seen.leaders_tick = replica.group.leader().and_then(|node| env.peers.tick_heard_after(node, seen.own_tick));
    }
}

/// What this node can say of the attempt.
pub fn verdict(replicas: &mut Replicas, sought @ Sought { range, term, version, .. }: Sought) -> Verdict {
    if let Some(verdict) = replicas.fates.find(version) {
        return verdict;
    }
    let Some(replica) = replicas.get(range).filter(|replica| replica.is_live()) else { return Verdict::Unknown };
    if replica.group.applied().term <= term {
        return Verdict::Open;
    }
    let saw_all = replica.watchers.seen.is_some_and(|seen| seen.began_before(&sought));
    if saw_all && !replicas.fates.may_have_forgotten(version) { Verdict::Void } else { Verdict::Unknown }
}

/// The same, once it has applied what the asker knows to be committed.
pub fn latest_verdict(replicas: &mut Replicas, env: &mut Env, sought: Sought) -> Result<Verdict> {
    let replica = replicas.get_mut(sought.range).filter(|replica| replica.standing().takes_entries());
    if replica.zip(sought.commit).is_some_and(|(replica, commit)| replica.group.learn_commit(commit)) {
        settle::settle(replicas, env, sought.range)?;
    }
    Ok(verdict(replicas, sought))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_it_has_forgotten_casts_doubt_only_on_earlier_attempts_of_the_same_run() {
        let (mut fates, id) = (Fates::default(), |boot, serial| Unique { boot: BootId(boot), serial });
        [10, 20, 30].into_iter().for_each(|serial| fates.note(id(1, serial), &Fate::Written(Outcome::Deleted), 1));
        assert_eq!([10, 20].map(|serial| fates.find(id(1, serial))), [None, Some(Verdict::Written(Outcome::Deleted))]);
        let doubts = [id(1, 9), id(1, 10), id(1, 11), id(2, 9)].map(|id| fates.may_have_forgotten(id));
        assert_eq!(doubts, [true, true, false, false]);
    }
}
