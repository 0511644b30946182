//! Judges a write against its key's item. The verdict depends on nothing else, so every replica reaches the same.

use oncekv_replication::{EditCommand, Effect, Put};
use oncekv_types::{Condition, Form, Item, Outcome, Version};

/// What a write that is no repeat does to its key.
pub enum Decision {
    Store(Item),
    Delete,
    Refuse(Outcome),
    /// Its leader made it for another state of the key.
    Void,
}

pub fn decide(
    old_item: Option<&Item>,
    version: Version,
    condition: &Condition,
    put: Option<Put>,
    edit: Option<EditCommand>,
    changes_nothing: bool,
) -> Decision {
    let current = old_item.map(|item| item.version);
    if !condition.holds(old_item) {
        return Decision::Refuse(Outcome::ConditionFailed { current });
    }
    if changes_nothing {
        assert!(put.is_none() && edit.is_none(), "a write that changes nothing has {put:?} and {edit:?}");
        return Decision::Refuse(Outcome::Unchanged);
    }
    if let Some(edit) = edit {
        match (edit.effect, old_item) {
            _ if edit.from != current => return Decision::Void,
            (Effect::Put, _) => {}
            (Effect::Extend(extension), Some(item)) if item.takes(&extension) => {
                return Decision::Store(item.extended(version, &extension));
            }
            (Effect::Refuse(misfit), _) => return Decision::Refuse(Outcome::Misfit(misfit)),
            (Effect::Nothing | Effect::Extend(_), _) => return Decision::Void,
        }
    }
    let Some(Put { fingerprint, date, attributes, form }) = put else { return Decision::Delete };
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
