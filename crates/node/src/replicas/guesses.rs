//! Marks what an entry does to rows that damage may have hidden or outdated.
//!
//! After [salvage](super::salvage), a replica applies its log once, so as to leave the most for a forced recovery. A verdict
//! that rests on a lost row is then a *guess*, and must not outrank another replica's when [their copies merge](super::remains).

use super::receipts;
use oncekv_replication::{Action, WriteCommand};
use oncekv_storage::{NodeTable, Record, Store};
use oncekv_types::{AsOf, Condition, Outcome};
use oncekv_wire::Origin;

/// How far one write's verdict can be trusted.
pub(super) struct Certainty {
    as_of: AsOf,
    /// It depends on an item that may be lost.
    is_guess: bool,
    /// An earlier receipt of it may be lost.
    may_be_repeat: bool,
}

impl Certainty {
    pub fn of(store: &Store, write: &WriteCommand, as_of: AsOf) -> Self {
        let loss = store.loss();
        if loss.is_empty() {
            return Self { as_of, is_guess: false, may_be_repeat: false };
        }
        let may_be_repeat = write.idempotency_key.as_ref().is_some_and(|text| {
            let name = receipts::key(&write.key, text);
            loss.touches_rows(NodeTable::Receipts, &name, &[&name[..], &[0]].concat())
        });
        let lender = if let Action::StageRow(stage) = &write.action { stage.lender.as_ref() } else { None };
        let others = write.batch().into_iter().flat_map(|batch| batch.keys()).chain(lender);
        let mut judged = others.chain(reads_item(write).then_some(&write.key));
        Self { as_of, is_guess: judged.any(|key| loss.touches_item(key)), may_be_repeat }
    }

    /// For the row that it makes. A guess counts as no later than the row that it rests on.
    pub fn as_of(&self, old: Option<&Record>) -> Option<AsOf> {
        match self.is_guess {
            true => old.map_or(Some(AsOf::default()), |old| old.as_of),
            false => Some(self.as_of),
        }
    }

    /// For its receipt, if it gets one. A guess that took effect must not do so again. One that was refused can be judged anew.
    pub fn origin(&self, outcome: &Outcome) -> Option<Origin> {
        let origin = Origin { as_of: self.as_of, is_guess: self.is_guess || self.may_be_repeat };
        (!self.is_guess || outcome.took_effect()).then_some(origin)
    }
}

/// Whether its verdict depends on its own key's item.
pub(super) fn reads_item(write: &WriteCommand) -> bool {
    write.condition != Condition::default()
        || write.mirror.is_some()
        || matches!(write.action, Action::Edit(..) | Action::Erase(_) | Action::StageRow(_))
}
