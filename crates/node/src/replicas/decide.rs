//! Judges a write against its key's item. The verdict depends on nothing else, so every replica reaches the same.

use oncekv_replication::{Action, Effect, Put};
use oncekv_types::{Condition, Form, Item, Outcome, Version};

/// What a write that is no repeat does to its key.
pub enum Decision {
    Store(Item),
    Delete,
    Refuse(Outcome),
    /// Its leader made it for another state of the key.
    Void,
}

pub fn decide(old_item: Option<&Item>, version: Version, condition: &Condition, action: Action) -> Decision {
    let current = old_item.map(|item| item.version);
    if !condition.holds(old_item) {
        return Decision::Refuse(Outcome::ConditionFailed { current });
    }
    let Put { fingerprint, date, attributes, form } = match action {
        Action::Nothing | Action::Batch(_) => return Decision::Refuse(Outcome::Unchanged),
        Action::Delete => return Decision::Delete,
        Action::Put(put) | Action::Stage { put, .. } => put,
        Action::Edit(edit, _) if edit.from != current => return Decision::Void,
        Action::Edit(edit, folded) => match (edit.effect, old_item) {
            (Effect::Put, _) => folded.expect("an edit that folds its tail has a put"),
            (Effect::Extend(extension), Some(item)) if item.takes(&extension) => {
                return Decision::Store(item.extended(version, &extension));
            }
            (Effect::Refuse(misfit), _) => return Decision::Refuse(Outcome::Misfit(misfit)),
            (Effect::Nothing | Effect::Extend(_), _) => return Decision::Void,
        },
        Action::Erase(_) | Action::Rebase { .. } | Action::StageRow(_) => {
            panic!("{action:?} is judged against its key's history")
        }
    };
    if matches!(form, Form::Delta { base, .. } if old_item.map(Item::base_version) != Some(base.blob.version)) {
        return Decision::Void;
    }
    // A rewrite's condition names the version, which stays.
    let version = current.filter(|_| matches!(form, Form::Rewritten { .. })).unwrap_or(version);
    Decision::Store(Item {
        version,
        fingerprint,
        modified_unix_ms: date.map_or(0, |date| date.unix_ms),
        attributes,
        form,
        tail: None,
        stamped: None,
        versioning: None,
    })
}
