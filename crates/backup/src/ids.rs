//! Chooses the id under which a backup's current value is restored.
//!
//! One id names one version, so a put with that of a kept version takes it out of the history, and the next put may drop it.
//! Such a value is restored as a *copy*, under another id. That follows from its own, so a repeated restore adds no more copies.

use crate::{listing::Line, pairing::has_no_id, prune::was_restored};
use oncekv_api::NULL_ID;
use oncekv_client::Record;
use oncekv_types::{BootId, Version};
use std::{
    collections::HashSet,
    sync::{Arc, Mutex, MutexGuard},
};
use xxhash_rust::xxh3::xxh3_128;

/// The id, and then those of its copies.
pub fn with_copies(id: &str) -> impl Iterator<Item = String> + use<> {
    std::iter::successors(Some(id.to_owned()), |id| {
        let version: Version = id.trim_start_matches(NULL_ID).parse().ok()?;
        Some(Version { boot: BootId(version.digest()), ..version }.to_string())
    })
}

/// For a standby's version. Its restores destroy each copy that has been replaced, so few ids are taken.
pub fn is_copy_of(record: &Record, id: &str) -> bool {
    with_copies(id).skip(1).take(16).any(|id| Some(id) == record.id)
}

/// For one restore.
#[derive(Clone)]
pub struct Ids {
    /// The cluster is a standby, and this backup is new to it.
    is_behind: bool,
    /// A digest of each value that a replay has taken away, to put older versions beneath it.
    displaced: Arc<Mutex<HashSet<u128>>>,
}

fn digest(record: &Record) -> u128 {
    xxh3_128(format!("{} {}", record.version, record.key).as_bytes())
}

impl Ids {
    pub fn new(is_behind: bool) -> Self {
        Self { is_behind, displaced: Arc::default() }
    }

    fn displaced(&self) -> MutexGuard<'_, HashSet<u128>> {
        self.displaced.lock().expect("nothing panics under this lock")
    }

    pub fn note_displaced(&self, value: &Record) {
        self.displaced().insert(digest(value));
    }

    pub fn is_displaced(&self, kept: &Record) -> bool {
        self.displaced().contains(&digest(kept))
    }

    /// `found` are the key's versions in the cluster, the newest first. One still moves if this restore has had it kept. So it does
    /// at a standby whose source has brought it back, unless a client has written the key since.
    pub fn unless_kept<'a>(&self, id: &str, found: impl Iterator<Item = &'a Record> + Clone) -> String {
        let lasting_id = |record: &Record| Line::from(record).lasting_id().to_owned();
        let is_own_copy = |record: &Record| !has_no_id(record) && lasting_id(record) == id.trim_start_matches(NULL_ID);
        if self.is_behind && found.clone().take_while(|record| was_restored(record)).any(is_own_copy) {
            return id.into();
        }
        let kept = found.filter(|record| record.order.is_some() && !self.is_displaced(record));
        let kept = HashSet::<_>::from_iter(kept.map(lasting_id));
        with_copies(id).find(|id| !kept.contains(id.trim_start_matches(NULL_ID))).unwrap_or_else(|| id.into())
    }
}
