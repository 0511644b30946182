//! Chooses the id under which a backup's current value is restored.
//!
//! One id names one version, so a put with that of a kept version takes it out of the history, and the next put may drop it.
//! Such a value is restored as a *copy*, under another id. That follows from its own, so a repeated restore adds no more copies.

use crate::{listing::Line, pairing::has_no_id, prune::was_restored};
use oncekv_api::NULL_ID;
use oncekv_client::Record;
use oncekv_types::{BootId, Version};
use std::collections::HashSet;

/// The id, and then those of its copies.
pub fn with_copies(id: &str) -> impl Iterator<Item = String> + use<> {
    std::iter::successors(Some(id.to_owned()), |id| {
        let version: Version = id.trim_start_matches(NULL_ID).parse().ok()?;
        Some(Version { boot: BootId(version.digest()), ..version }.to_string())
    })
}

/// `found` are the key's versions in the cluster, the newest first. A standby that `is_behind` follows a source that has
/// brought a version back, unless a client has written the key since.
pub fn unless_kept<'a>(id: &str, found: impl Iterator<Item = &'a Record> + Clone, is_behind: bool) -> String {
    let lasting_id = |record: &Record| Line::from(record).lasting_id().to_owned();
    let is_own_copy = |record: &Record| !has_no_id(record) && lasting_id(record) == id.trim_start_matches(NULL_ID);
    if is_behind && found.clone().take_while(|record| was_restored(record)).any(is_own_copy) {
        return id.into();
    }
    let kept = HashSet::<_>::from_iter(found.filter(|record| record.order.is_some()).map(lasting_id));
    with_copies(id).find(|id| !kept.contains(id.trim_start_matches(NULL_ID))).unwrap_or_else(|| id.into())
}
