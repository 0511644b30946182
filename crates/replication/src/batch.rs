//! A batch's entries. All of them are format 5.

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{BatchId, BatchOutcome, Generation, Key, Span};
use oncekv_wire::{Clause, Holder};

/// Makes a [write](crate::WriteCommand) a part of a batch. So it is scheduled, and has its receipt, as any write.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct BatchCommand {
    #[n(0)]
    pub holder: Holder,
    #[n(1)]
    pub phase: BatchPhase,
    /// It does nothing unless all of them hold, and no other batch has locked their keys.
    #[n(2)]
    pub clauses: Vec<Clause>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum BatchPhase {
    /// The write is a put to a [staged key](Key::is_staged). From format 7 it may be a delta, on the base of its one clause's key.
    #[n(0)]
    Stage,
    /// Locks each clause's key with an intent.
    #[n(1)]
    Prepare {
        /// As in [`oncekv_wire::Prepare`].
        #[n(0)]
        waits: bool,
    },
    /// Carries out the clauses. This is the batch's point in the commit order.
    #[n(2)]
    Commit {
        /// Where it has been prepared. If anywhere, the entry also leaves a decision.
        #[n(0)]
        prepared: Vec<Span>,
        /// It is then void unless the range still has this one. Another range may have had the home, and ruled it aborted.
        #[n(1)]
        generation: Generation,
        /// Format 8. None of those ranges has prepared it with a greater stamp.
        #[n(2)]
        had_by: Option<oncekv_types::Stamp>,
    },
    /// It only leaves a receipt.
    #[n(3)]
    Refuse(#[n(0)] BatchOutcome),
    /// Each clause's key is a staged one, and gets the item that it borrows. A replica that lacks the blobs has to fetch them.
    #[n(4)]
    Borrow,
    /// Format 7. Its one clause's key is a staged one, and gets the item that it extends.
    #[n(5)]
    Extend,
}

impl BatchCommand {
    /// Those whose items its clauses take.
    pub fn taken(&self) -> impl Iterator<Item = &Key> {
        self.clauses.iter().filter_map(Clause::taken)
    }

    /// The key whose blobs a staged delta or tail builds on.
    pub fn lender(&self) -> Option<&Key> {
        match self.phase {
            BatchPhase::Stage => Some(&self.clauses.first()?.key),
            BatchPhase::Extend => Some(self.clauses.first()?.extended()?.0),
            _ => None,
        }
    }

    /// Its clauses', the staged ones that they take, and the one that they extend.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        let extended = self.lender().filter(|_| self.phase == BatchPhase::Extend);
        self.clauses.iter().map(|clause| &clause.key).chain(self.taken().filter(|key| key.is_staged())).chain(extended)
    }

    /// Whether it gives any key an item.
    pub fn stores(&self) -> bool {
        matches!(self.phase, BatchPhase::Borrow | BatchPhase::Extend) || self.taken().next().is_some()
    }

    /// Whether it can wait for another batch's locks with no risk of a deadlock.
    pub fn may_wait(&self) -> bool {
        match &self.phase {
            BatchPhase::Prepare { waits } => *waits,
            BatchPhase::Commit { prepared, .. } => prepared.is_empty(),
            BatchPhase::Stage | BatchPhase::Borrow | BatchPhase::Extend | BatchPhase::Refuse(_) => false,
        }
    }
}

/// Removes a batch's intents, in this order. If it has committed, it carries them out.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Resolution {
    #[n(0)]
    pub batch: BatchId,
    #[n(1)]
    pub is_committed: bool,
    /// With those of the kept versions that it erases.
    #[n(2)]
    pub keys: Vec<Key>,
    /// The keys whose items those take. Their intents go too.
    #[n(3)]
    pub taken: Vec<Key>,
    /// Format 8. No range has prepared or committed the batch with a greater stamp. A ruling doesn't tell.
    #[n(4)]
    pub had_by: Option<oncekv_types::Stamp>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Command, WriteCommand};
    use oncekv_golden::samples::{UNIQUE, descriptor, span};

    #[test]
    fn a_commit_of_an_earlier_generation_is_void_only_if_other_ranges_depend_on_it() {
        let (range, home) = (descriptor(), descriptor().span.start);
        let applies = |prepared, generation| {
            let (holder, phase) = (
                Holder { batch: BatchId(UNIQUE), home: home.clone() },
                BatchPhase::Commit { prepared, generation, had_by: None },
            );
            let batch = BatchCommand { holder, phase, clauses: Vec::new() }.into();
            Command::Write(Box::new(WriteCommand::new(home.clone(), Action::Batch(batch)))).is_for(&range)
        };
        assert!(applies(vec![span()], range.generation) && applies(Vec::new(), Generation(0)));
        assert!(!applies(vec![span()], Generation(0)));
    }
}
