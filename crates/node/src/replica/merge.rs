//! Merges two neighbours that are on the same nodes. The lower range's log notes the intent, the upper one's freezes
//! it, and the lower one's then absorbs it.

use super::{Count, Holding, NEVER_AGAIN};
use crate::core::Core;
use oncekv_replication::{Command, Step};
use oncekv_storage::Result;
use oncekv_types::{Descriptor, Position, RangeId, Span};
use oncekv_wire::{Merge, Op};
use std::time::Duration;

/// Lets every replica of the upper range get its last entry, which saves it a copy. The range serves nothing meanwhile.
const MERGE_PATIENCE: Duration = Duration::from_millis(500);

impl Core {
    /// The leader of the lower range has the upper one frozen, and then absorbs it.
    pub(super) fn drive_merge(&mut self, range: RangeId) {
        let lower = &self.replicas[&range];
        let Merge::Absorbing(right) = &lower.merge else { return };
        let generation = lower.range().generation;
        let Some(route) = self.routes.find(&right.span.start) else { return };
        // A frozen range's generation never changes, so one that has changed was not frozen, and now can't be.
        if route.range.generation > right.generation {
            return self.take_step(range, Step::Propose(Command::Abandon { generation }));
        }
        match self.replicas.get(&right.id).map(|upper| (upper, &upper.merge)) {
            Some((upper, &Merge::Frozen(frozen))) if upper.group.is_whole() => {
                if self.now.moment - upper.frozen_at >= MERGE_PATIENCE {
                    self.take_step(range, Step::Propose(Command::Absorb { generation, frozen }));
                }
            }
            _ => {
                if let Some(leader) = route.leader {
                    self.tell(leader, Op::Freeze { range: right.id, generation: right.generation });
                }
            }
        }
    }

    pub fn freeze(&mut self, range: RangeId, generation: u64) {
        if self.may_reshape(range) && self.replicas[&range].range().generation == generation {
            self.take_step(range, Step::Propose(Command::Freeze { generation }));
        }
    }

    /// Whether a follower may take a command.
    ///
    /// It acknowledges a merge, and what follows, only if it holds the upper range's last state. So whatever commits
    /// is with a majority that can apply it, and no single node is left with the merged range.
    pub(super) fn may_take(&mut self, range: RangeId, command: &Command, committed: bool) -> bool {
        let lower = self.replicas.get(&range).filter(|lower| lower.group.is_whole());
        let (&Command::Absorb { generation, frozen }, Some(lower)) = (command, lower) else {
            return true;
        };
        let (Merge::Absorbing(right), true) = (&lower.merge, generation == lower.range().generation) else {
            return generation < lower.range().generation;
        };
        let decided =
            self.routes.find(&right.span.start).is_some_and(|route| route.range.generation > right.generation);
        let id = right.id;
        self.dirty.insert(id);
        let ready =
            self.replicas.get_mut(&id).is_some_and(|upper| upper.group.is_whole() && upper.group.learn_commit(frozen));
        if committed && !ready {
            self.need_merged_copy(range);
        }
        // A leader that doesn't know that it has been decided may need this acknowledgement to find out.
        ready || (decided && !committed)
    }

    /// This node lacks the upper range's last state, so it has to copy the merged one.
    fn need_merged_copy(&mut self, range: RangeId) {
        let shape = self.unique();
        let lower = self.replicas.get_mut(&range).expect("the caller found it");
        (lower.holding, lower.shape, lower.changed) = (Holding::Partial, shape, true);
        lower.watchers.clear();
        lower.group.set_whole(false);
    }

    pub(super) fn absorb(&mut self, range: RangeId, right: &Descriptor, frozen: Position) -> Result<()> {
        if let Some(upper) = self.replicas.get_mut(&right.id) {
            upper.group.learn_commit(frozen);
            upper.group.on_synced(self.store.synced());
            self.apply_committed(right.id)?;
        }
        let shape = self.unique();
        let upper = self
            .replicas
            .get(&right.id)
            .filter(|upper| upper.holding == Holding::Whole && upper.merge == Merge::Frozen(frozen));
        let upper_count = upper.map(|upper| upper.count);
        let Some(upper_count) = upper_count else {
            self.need_merged_copy(range);
            return Ok(());
        };
        let lower = self.replicas.get_mut(&range).expect("it is applying");
        (lower.shape, lower.aged_at) = (shape, self.now.moment);

        let old = lower.range().clone();
        let (span, generation) =
            (Span { end: right.span.end.clone(), ..old.span }, old.generation.max(right.generation) + 1);
        lower.group.set_range(Descriptor { span, generation, ..old });
        lower.merge = Merge::None;
        let Count { keys, bytes, estimated } = lower.count;
        lower.count = Count {
            keys: keys + upper_count.keys,
            bytes: bytes + upper_count.bytes,
            estimated: estimated || upper_count.estimated,
        };
        self.drop_replica(right.id, NEVER_AGAIN);
        Ok(())
    }
}
