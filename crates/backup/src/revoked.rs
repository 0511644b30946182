//! Finds the access keys that a standby has from its source, and that have been revoked there since.

use crate::{last_restore::Note, threads::wait};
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

/// `saved` has the ids of the backup's. Returns how many it has named.
pub fn name_revoked(client: &Client, saved: &[String], note: &mut Note, is_standby: bool) -> Result<u64> {
    let mut saved = BTreeSet::from_iter(saved.iter().map(|id| checksum(id.as_bytes())));
    let (gone, before) = (&note.next.access_keys - &saved, saved.len());
    if is_standby && !gone.is_empty() {
        let Listed { keys } = match wait(client.call_json(Method::GET, "/v1/keys", None::<&()>)) {
            Err(Error::Refused { status: 403, .. }) => return Ok(gone.len() as u64),
            listed => listed?,
        };
        for KeyInfo { id, name, .. } in keys.into_iter().filter(|key| gone.contains(&checksum(key.id.as_bytes()))) {
            warn(format_args!("The access key {id} ({name:?}) has been revoked at the source, and still works here"));
            saved.insert(checksum(id.as_bytes()));
        }
    }
    note.next.access_keys = saved;
    Ok((note.next.access_keys.len() - before) as u64)
}
