//! A leader proposes no client's change of a [copy](oncekv_types::CopyLock).
//!
//! Invariant: once each range has noted the lock and has then been [fenced](crate::mirror::fence), only a mirror or a restore
//! changes the copy's rows.

use oncekv_replication::{Action, WriteCommand};
use oncekv_types::{Condition, Form, Rules};
use oncekv_wire::{Clause, Deed};

pub fn refuses(rules: &Rules, command: &WriteCommand) -> bool {
    let changes = |clause: &&Clause| !matches!(clause.deed, Deed::Keep | Deed::Lend(_)) && !clause.key.is_staged();
    match &command.action {
        Action::Batch(batch) => batch.clauses.iter().filter(changes).any(|clause| rules.is_copy(&clause.key)),
        Action::Nothing | Action::Rebase { .. } | Action::Stage { .. } | Action::StageRow { .. } => false,
        // A purge's rewrite, and a flush.
        Action::Put(put) if matches!(put.form, Form::Rewritten { .. }) => false,
        Action::Delete if command.condition == Condition::never() => false,
        Action::Put(_) | Action::Edit(..) | Action::Delete | Action::Erase(_) => rules.is_copy(&command.key),
    }
}
