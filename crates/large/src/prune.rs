//! Deletes the runs that a settled bundle's manifest left out: parts that were sent twice, not named, or cut short.
//!
//! If two completions overlapped, an earlier manifest may have named them. So they wait for readers as a replaced value does.

use crate::{
    BundleId, Manifest,
    calls::Store,
    collect::{KeepAlives, READERS_KNOWN_AFTER_S, names},
    layout::{self, Record},
    write::ONLY_RUN,
};
use oncekv_service::{Request, Response};
use oncekv_types::{Error, Item, Key, ScanEntry};
use std::time::Duration;
use tokio::time::Instant;

/// Runs that no manifest will name again.
pub(crate) struct Leftover {
    pub runs: Vec<u64>,
    object: Key,
    found_at: Instant,
    /// The keep-alives that it waits for. Those that began later can't be for it.
    readers: Option<Vec<Key>>,
}

impl Leftover {
    /// Whether its last readers have written their keep-alives by now.
    pub fn is_ripe(&self) -> bool {
        self.found_at.elapsed() >= Duration::from_secs(READERS_KNOWN_AFTER_S.into())
    }

    /// `keep_alives` must have been listed since it was ripe.
    pub fn is_held(&mut self, keep_alives: &KeepAlives) -> bool {
        let covering = keep_alives.iter().filter(|(_, keep_alive)| keep_alive.cover.contains(&self.object));
        let readers = self.readers.get_or_insert_with(|| covering.map(|(key, _)| key.clone()).collect());
        readers.iter().any(|reader| keep_alives.contains_key(reader))
    }
}

impl Store {
    /// Those of a settled bundle's `runs` that are left out, if it is still a key's value.
    pub(crate) async fn leftover(
        &self,
        bundle: BundleId,
        record: &Record,
        mut runs: Vec<u64>,
    ) -> Result<Option<Leftover>, Error> {
        if runs.iter().all(|run| *run == ONLY_RUN) {
            return Ok(None);
        }
        let Some(holder) = self.holder(bundle, record).await? else { return Ok(None) };
        let current = self.manifest(&holder).await?.filter(|(item, _)| names(item, bundle));
        let found = if current.is_some() { current } else { self.manifest(&bundle.among_versions_of(&holder)).await? };
        let Some((item, manifest)) = found else { return Ok(None) };
        runs.retain(|id| manifest.runs.iter().all(|run| run.id != *id));
        if runs.is_empty() || self.has_rival(bundle, record, &item).await? {
            return Ok(None);
        }
        let leftover = Leftover { runs, object: record.object.clone(), found_at: Instant::now(), readers: None };
        Ok(Some(leftover))
    }

    /// Whether a kept version has another manifest of the bundle than this one, from a completion that overlapped.
    async fn has_rival(&self, bundle: BundleId, record: &Record, manifest: &Item) -> Result<bool, Error> {
        let mut spans = Vec::from_iter(record.keys().map(Key::with_history));
        while let Some(span) = spans.pop() {
            let (page, rest) = self.page(span, None, false).await?;
            let is_rival = |item: &Item| names(item, bundle) && item.fingerprint != manifest.fingerprint;
            if page.iter().any(|entry| matches!(entry, ScanEntry::Item { item, .. } if is_rival(item))) {
                return Ok(true);
            }
            spans.extend(rest);
        }
        Ok(false)
    }

    /// `None` unless the key has a large value.
    pub(crate) async fn manifest(&self, key: &Key) -> Result<Option<(Item, Manifest)>, Error> {
        let room_bytes = layout::PIECE_BYTES as u32;
        match self.service().call(Request::GetWithin { key: key.clone(), room_bytes, range: None }).await? {
            Response::Found { item, value: Some(value) } if layout::is_large(&item) => {
                Ok(Some((item, Manifest::decode(value.bytes())?)))
            }
            _ => Ok(None),
        }
    }
}
