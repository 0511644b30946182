//! Remembers how the latest proposals ended, for a node whose leader died or stalled before it could say.
//!
//! Invariant: an attempt is called void only if this node has applied every entry that could be it, and has forgotten none
//! that could. No clock is involved.

use super::{Replicas, latest::Latest, watchers::Fate};
use oncekv_types::{BootId, Outcome, Unique};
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

/// What this node can say of the attempt.
pub fn verdict(replicas: &mut Replicas, Sought { range, term, version, after }: Sought) -> Verdict {
    if let Some(verdict) = replicas.fates.find(version) {
        return verdict;
    }
    let Some(replica) = replicas.get(range).filter(|replica| replica.is_live()) else { return Verdict::Unknown };
    if replica.group.applied().term <= term {
        return Verdict::Open;
    }
    let saw_all = replica.watchers.seen_after.is_some_and(|start| start.term < term || Some(start.index) <= after);
    if saw_all && !replicas.fates.may_have_forgotten(version) { Verdict::Void } else { Verdict::Unknown }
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
