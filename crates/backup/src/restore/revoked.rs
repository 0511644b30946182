//! Finds the access keys that a standby has from its source, and that have been revoked there since.

use super::note::Note;
use crate::{chain::Chain, threads::wait};
use anyhow::Result;
use oncekv_access::KeyInfo;
use oncekv_client::{Client, Error, Method};
use oncekv_command::output::warn;
use oncekv_types::checksum;
use std::collections::BTreeSet;

#[derive(serde::Deserialize)]
struct Listed {
    keys: Vec<KeyInfo>,
}

/// `saved` has the ids of those in the chain's last backup. Returns how many it has named.
pub fn name_revoked(client: &Client, saved: &[String], note: &mut Note, chain: &Chain) -> Result<u64> {
    let digest = |id: &String| checksum(id.as_bytes());
    let mut saved = BTreeSet::from_iter(saved.iter().map(digest));
    let cluster = chain.last().header.as_ref().and_then(|header| header.registries.as_ref()?.cluster.clone());
    let earlier = std::mem::replace(&mut note.next.cluster, cluster.clone());
    // A cluster that was rebuilt from a backup has another id, and the same keys.
    if earlier.zip(cluster).is_some_and(|(earlier, cluster)| earlier != cluster) {
        note.next.access_keys.iter_mut().filter(|copied| copied.is_disjoint(&saved)).for_each(BTreeSet::clear);
    }
    let gone = note.next.access_keys.as_ref().map(|copied| copied - &saved);
    let mut keys = match &gone {
        Some(gone) if gone.is_empty() => Vec::new(),
        _ => match wait(client.call_json::<Listed>(Method::GET, "/v1/keys", None::<&()>)) {
            Err(Error::Refused { status: 403, .. }) => return Ok(gone.map_or(0, |gone| gone.len() as u64)),
            listed => listed?.keys,
        },
    };
    // Any other chain may be older than the one that brought a key.
    let knows_until_unix_ms = chain.last().unix_ms().filter(|_| !note.is_continued_by(chain)).unwrap_or(u64::MAX);
    keys.retain(|KeyInfo { id, created_unix_ms, .. }| {
        gone.as_ref().map_or(!saved.contains(&digest(id)), |gone| gone.contains(&digest(id)))
            && created_unix_ms.is_some_and(|created| created < knows_until_unix_ms)
    });
    let unless = if gone.is_some() { "" } else { ", unless it was made here," };
    for KeyInfo { id, name, .. } in &keys {
        warn(format_args!(
            "The access key {id} ({name:?}){unless} has been revoked at the source, and still works here"
        ));
    }
    // With no record of where they came from, they count as the cluster's own once the restore has been accepted.
    saved.extend(keys.iter().filter(|_| gone.is_some()).map(|key| digest(&key.id)));
    note.next.access_keys = Some(saved);
    if gone.is_some() || keys.is_empty() {
        note.save()?;
    }
    Ok(keys.len() as u64)
}
