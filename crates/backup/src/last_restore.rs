//! The cluster's note of the backup that it was last given in full. Changes are restored alone only on top of that one.

use crate::{archive::Header, chain::Chain, source::Backup, threads::wait};
use anyhow::Result;
use oncekv_api::{LastRestore, encode};
use oncekv_client::{Client, Error, Method};

pub struct Note<'a> {
    client: &'a Client,
    path: String,
    from: String,
}

impl<'a> Note<'a> {
    /// For the keys that have the prefix `from` in a backup, and `into` in the cluster.
    pub fn new(client: &'a Client, from: &str, into: &str) -> Self {
        let from = format!("{:016x}", oncekv_types::checksum(from.as_bytes()));
        Self { client, path: format!("/v1/last-restore?prefix={}", encode(into)), from }
    }

    /// Whether the cluster is a standby for the chain. One that has been restored already, or in part, may be again.
    pub fn is_continued_by(&self, chain: &Chain) -> Result<bool> {
        let last: Option<LastRestore> =
            unless_absent(wait(self.client.call_json(Method::GET, &self.path, None::<&()>)))?;
        let fits = |last: &LastRestore, header: &Header| {
            let is_made_anew =
                last.checksum.as_ref().zip(header.since_checksum.as_ref()).is_some_and(|(one, other)| one != other);
            last.from == self.from
                && (header.id == last.backup || (header.since.as_ref() == Some(&last.backup) && !is_made_anew))
        };
        let mut headers = chain.backups().iter().flat_map(|backup| &backup.header);
        Ok(last.is_some_and(|last| headers.any(|header| fits(&last, header))))
    }

    pub fn set(&self, backup: &Backup) -> Result<()> {
        let Some(header) = &backup.header else { return Ok(()) };
        let note = LastRestore {
            backup: header.id.clone(),
            checksum: backup.is_in_parts().then(|| backup.checksum()),
            from: self.from.clone(),
        };
        unless_absent::<()>(wait(self.client.call_json(Method::PUT, &self.path, Some(&note)))).map(drop)
    }
}

/// A node of release 0.4.0 keeps no note either. Nor has an access key one for more keys than it may write.
fn unless_absent<T>(answer: Result<T, Error>) -> Result<Option<T>> {
    match answer {
        Err(Error::Refused { status: 403 | 404, .. }) => Ok(None),
        other => Ok(Some(other?)),
    }
}
