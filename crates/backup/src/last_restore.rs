//! The cluster's note of the backup that it was last given in full. Changes are restored alone only on top of that one.
//!
//! Invariant: unless the note says otherwise, no restore has written anything since, and the cluster has lost nothing of that backup.

use crate::{archive::Header, chain::Chain, source::Backup, span::is_recovered_since, threads::wait};
use anyhow::Result;
use oncekv_api::{LastRestore, SINCE_NOW, encode};
use oncekv_client::{Client, Error, Method};
use std::time::SystemTime;

pub struct Note {
    client: Client,
    into: String,
    from: String,
    /// What it will say when it is next saved. It names no backup if there has been none.
    pub next: LastRestore,
}

pub fn now_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Note {
    /// For the keys that have the prefix `from` in a backup, and `into` in the cluster.
    pub fn read(client: &Client, from: &str, into: String) -> Result<Self> {
        let from = format!("{:016x}", oncekv_types::checksum(from.as_bytes()));
        let note = Self { client: client.clone(), into, from, next: LastRestore::default() };
        let last = unless_absent(wait(client.call_json(Method::GET, &note.path(), None::<&()>)))?;
        let first = LastRestore { rules: Some([].into()), access_keys: Some([].into()), ..LastRestore::default() };
        Ok(Self { next: last.unwrap_or(first), ..note })
    }

    fn path(&self) -> String {
        format!("/v1/last-restore?prefix={}", encode(&self.into))
    }

    /// Whether the cluster is a standby for the chain. One that has been restored already, or in part, may be again.
    pub fn is_continued_by(&self, chain: &Chain) -> bool {
        let last = &self.next;
        let fits = |header: &Header| {
            let is_made_anew =
                last.checksum.as_ref().zip(header.since_checksum.as_ref()).is_some_and(|(one, other)| one != other);
            header.id == last.backup || (header.since.as_ref() == Some(&last.backup) && !is_made_anew)
        };
        last.from == self.from && chain.backups().iter().flat_map(|backup| &backup.header).any(fits)
    }

    /// Whether the chain has each backup whose restore has been begun since. No other knows all the keys that those may have written.
    pub fn is_finished_by(&self, chain: &Chain) -> bool {
        let has = |id: &String| chain.backups().iter().flat_map(|backup| &backup.header).any(|it| it.id == *id);
        self.next.begun.iter().all(has)
    }

    /// Before anything of the backup is written.
    pub fn begin(&mut self, backup: &Backup) -> Result<()> {
        // It may have lost restored keys, and left the note.
        if let Some(point) = &self.next.point {
            self.next.may_lack_values |= wait(is_recovered_since(self.client.scan(&self.into), point))?;
        }
        let point = wait(async {
            let mut changes = self.client.scan(&self.into).since(SINCE_NOW).await?;
            changes.next().await.map(|_| changes.point().map(String::from))
        });
        self.next.point = unless_absent(point)?.flatten();
        self.next.begun.extend(backup.header.iter().map(|it| it.id.clone()).filter(|id| *id != self.next.backup));
        self.save()
    }

    /// Once the intended ones have been written. If one is absent later on, somebody has removed it.
    pub fn confirm_rules(&mut self) {
        self.next.rules.get_or_insert_default().append(&mut self.next.intended_rules);
    }

    /// Once all of the chain is restored.
    pub fn finish(&mut self, chain: &Chain, began_unix_ms: u64) -> Result<()> {
        let (backup, next) = (chain.last(), &mut self.next);
        if next.backup.is_empty() {
            next.first_unix_ms = began_unix_ms;
        }
        next.may_lack_values &= !chain.begins_with_full_backup();
        next.backup = backup.header.as_ref().expect("only a backup with a header has a note").id.clone();
        (next.checksum, next.from) = (backup.is_in_parts().then(|| backup.checksum()), self.from.clone());
        next.begun.clear();
        self.save()
    }

    pub fn save(&self) -> Result<()> {
        let LastRestore { backup, rules, intended_rules, access_keys, .. } = &self.next;
        if backup.is_empty() && rules.iter().chain(access_keys).chain([intended_rules]).all(|it| it.is_empty()) {
            return Ok(());
        }
        unless_absent::<()>(wait(self.client.call_json_repeatable(Method::PUT, &self.path(), Some(&self.next))))
            .map(drop)
    }
}

/// An access key has no note for more keys than it may write.
fn unless_absent<T>(answer: Result<T, Error>) -> Result<Option<T>> {
    match answer {
        Err(Error::Refused { status: 403 | 404, .. }) => Ok(None),
        other => Ok(Some(other?)),
    }
}
