//! Decides which of a backup's rules a cluster gets. A rule can delete, so none is put over values that the backup doesn't have.

use crate::{prune::was_restored, threads::wait};
use anyhow::{Result, ensure};
use oncekv_api::{
    Registries,
    mirror::{RULES, SwapRecord},
};
use oncekv_client::{Client, Entry, Error, Method, Record};
use oncekv_command::output::warn;
use oncekv_types::PrefixRules;
use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq)]
pub enum Differing {
    Keep,
    /// For a standby, where an old rule would delete what the source keeps.
    Replace,
    /// The same, and it is no failure if one must stay.
    ReplaceOrKeep,
}

/// Replaces those that it may, and takes those out of `saved` that must not be added.
pub fn settle(client: &Client, saved: &mut Registries, differing: Differing) -> Result<()> {
    if saved.rules.is_empty() && differing == Differing::Keep {
        return Ok(());
    }
    let present: Registries = match wait(client.call_json(Method::GET, "/v1/registries", None::<&()>)) {
        // Nor may such a key add any.
        Err(Error::Refused { status: 403, .. }) => return Ok(()),
        present => present?,
    };
    let prefixes = BTreeSet::from_iter(saved.rules.keys().chain(present.rules.keys()).cloned());
    let (stay, go): (Vec<_>, Vec<_>) = prefixes.into_iter().partition(|prefix| saved.rules.contains_key(prefix));
    // In this order, no key is ever under a rule that it has at neither site.
    for prefix in stay.into_iter().rev().chain(go) {
        let (old, new) = (present.rules.get(&prefix), saved.rules.get(&prefix));
        if old == new || (new.is_none() && differing == Differing::Keep) {
            continue;
        }
        let bucket = new.and_then(|new| new.bucket.as_ref()).zip(present.buckets.get(prefix.trim_end_matches('/')));
        let is_free = bucket.is_none_or(|(rules, record)| record["created_unix_ms"] == rules.created_unix_ms)
            && match differing {
                Differing::Keep => old.is_none() && !has_value(client, &prefix, |_| true)?,
                _ => !has_value(client, &prefix, |record| !was_restored(record))?,
            };
        if is_free && (differing == Differing::Keep || swap(client, &prefix, old, new)?) {
            continue;
        }
        ensure!(
            differing != Differing::Replace || !old.is_some_and(PrefixRules::may_delete),
            "this cluster's rule for {prefix:?} may delete what the backup keeps; change it with an admin key, or give --keep-existing"
        );
        warn(format_args!("Left the rules for {prefix:?} as they are here, though the backup's differ"));
        saved.rules.remove(&prefix);
    }
    Ok(())
}

/// A current one, or a kept one.
fn has_value(client: &Client, prefix: &str, counts: impl Fn(&Record) -> bool) -> Result<bool> {
    let mut scanner = wait(client.scan(prefix).versions().modified_given().read_ahead())?;
    while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
        if !record.deleted && counts(&record) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// False if that takes a better key.
fn swap(client: &Client, prefix: &str, old: Option<&PrefixRules>, new: Option<&PrefixRules>) -> Result<bool> {
    let [from, to] = [old, new].map(|rules| rules.map(|it| serde_json::json!(it)));
    let swap = SwapRecord { registry: RULES.into(), name: prefix.into(), from, to };
    match wait(client.call_json::<()>(Method::PUT, "/v1/mirror/records", Some(&swap))) {
        Err(Error::Refused { status: 403, .. }) => Ok(false),
        swapped => Ok(swapped.map(|()| true)?),
    }
}
