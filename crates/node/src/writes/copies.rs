//! A leader proposes no client's change of a [copy](oncekv_types::CopyLock).
//!
//! Invariant: once each range has noted the lock and has then been [fenced](crate::mirror::fence), only a mirror or a restore
//! changes the copy's rows.

use crate::{
    cx::Cx,
    reads,
    replicas::Replica,
    task::{Fail, Served},
};
use oncekv_replication::{Action, WriteCommand};
use oncekv_service::KnownCopies;
use oncekv_types::{Condition, Error, Form, Key, Rules, Span};
use oncekv_wire::{Clause, Deed};

pub fn refuses(rules: &Rules, command: &WriteCommand) -> bool {
    changes_any(command, |key| rules.is_copy(key))
}

/// The answer to a write that this node has just refused to propose. A deposed leader may not have heard that a copy has
/// been unlocked, or that the write's first attempt has applied.
pub async fn refusal(cx: &Cx, key: &Key, error: Error) -> Fail {
    if error != Error::IsCopy {
        return error.into();
    }
    let led_term = || {
        cx.with(|replicas, _| replicas.serving(key).map(Replica::group).filter(|it| it.is_leader()).map(|it| it.term()))
    };
    let term = led_term();
    match Box::pin(reads::confirm(cx, &Span { start: key.clone(), end: key.successor() })).await {
        Ok(_) if term.is_some() && led_term() == term => error.into(),
        Err(fail @ Fail::Disk(_)) => fail,
        _ => cx.elsewhere(key),
    }
}

/// Whether it is a client's change of such a key.
pub fn changes_any(command: &WriteCommand, is_such: impl Fn(&Key) -> bool) -> bool {
    let changes = |clause: &&Clause| !matches!(clause.deed, Deed::Keep | Deed::Lend(_)) && !clause.key.is_staged();
    match &command.action {
        Action::Batch(batch) => batch.clauses.iter().filter(changes).any(|clause| is_such(&clause.key)),
        Action::Nothing | Action::Rebase { .. } | Action::Stage { .. } | Action::StageRow { .. } => false,
        // A purge's rewrite, and a flush.
        Action::Put(put) if matches!(put.form, Form::Rewritten { .. }) => false,
        Action::Delete if command.condition == Condition::never() => false,
        Action::Put(_) | Action::Edit(..) | Action::Delete | Action::Erase(_) => is_such(&command.key),
    }
}

/// Serves [`oncekv_service::Request::Copies`]. A range notes a lock before it takes any of the copy's rows.
pub async fn known(cx: &Cx, span: Span) -> Served<KnownCopies> {
    let part = reads::confirm(cx, &span).await?;
    cx.with(|replicas, env| {
        let own = replicas.serving(&span.start).filter(|own| own.group().is_leader() && own.knows_rules(env));
        own.ok_or_else(|| env.elsewhere(&span.start))?;
        let (serial, rules) = (env.rules.latest_serial(), env.rules.latest());
        let prefixes = rules.copies().map(|prefix| prefix.name().into()).collect();
        Ok(KnownCopies { serial, prefixes, serial_offset: rules.serial_offset(), next: part.end })
    })
}
