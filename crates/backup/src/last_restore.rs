//! The cluster's note of the backup that it was last given in full. Changes are restored alone only on top of that one.
//!
//! Invariant: unless the note says otherwise, no restore has written anything since, and the cluster has lost nothing of that backup.

use crate::{
    archive::Header,
    chain::Chain,
    prune::{has_kept_any, is_unmarked},
    rules::prefixes_of,
    source::Backup,
    span::is_recovered_since,
    threads::wait,
};
use anyhow::Result;
use oncekv_api::{LastRestore, encode};
use oncekv_client::{Client, Entry, Error, Method};
use oncekv_types::Format;
use std::{collections::BTreeSet, time::SystemTime};

pub struct Note {
    client: Client,
    into: String,
    from: String,
    prefix_lengths: Vec<usize>,
    /// Those of `begun` that count only if this restore stops among its values.
    needed: BTreeSet<String>,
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
        let first = LastRestore { rules: Some([].into()), access_keys: Some([].into()), ..LastRestore::default() };
        let mut next = wait(get(client, &into))?.unwrap_or(first);
        let prefix_lengths = std::mem::take(&mut next.prefix_lengths);
        Ok(Self { client: client.clone(), into, from, prefix_lengths, needed: [].into(), next })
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

    /// Whether a restore of the chain has [begun its replays](Self::begin_replays), and may not have ended them.
    pub fn is_resumed_by(&self, chain: &Chain) -> bool {
        chain.backups().iter().flat_map(|backup| &backup.header).all(|it| self.next.begun.contains(&it.id))
    }

    /// Before anything of the backup is written.
    pub fn begin(&mut self, backup: &Backup, format: Format) -> Result<()> {
        let is_first = self.next.backup.is_empty() && self.next.begun.is_empty();
        self.next.may_have_unmarked |=
            format < Format::SIXTH || self.next.rules.is_none() || (is_first && wait(self.has_unmarked())?);
        // It may have lost restored keys, and left the note.
        if let Some(point) = &self.next.point {
            self.next.may_lack_values |= wait(is_recovered_since(self.client.scan(&self.into), point))?;
        }
        self.next.point = unless_absent(wait(self.client.scan(&self.into).current_point()))?.flatten();
        self.next.begun.extend(backup.header.iter().map(|it| it.id.clone()).filter(|id| *id != self.next.backup));
        self.save()
    }

    /// A replay takes a key's value away for a while, and any archive of the chain may be the one to put that back.
    pub fn begin_replays(&mut self, chain: &Chain) -> Result<()> {
        let ids = chain.backups().iter().flat_map(|backup| &backup.header).map(|it| it.id.clone());
        self.needed = &ids.collect() - &self.next.begun;
        self.next.begun.extend(self.needed.iter().cloned());
        if self.needed.is_empty() { Ok(()) } else { self.save() }
    }

    /// Once each key that was under way has its value, even if the restore is to fail.
    pub fn end_replays(&mut self) -> Result<()> {
        self.next.begun = &self.next.begun - &self.needed;
        if self.needed.is_empty() { Ok(()) } else { self.save() }
    }

    async fn has_unmarked(&self) -> Result<bool> {
        let scan = self.client.scan(&self.into).versions().modified_given().attributes().read_ahead();
        let Some(mut scanner) = unless_absent(scan.await)? else { return Ok(false) };
        let mut others = self.other_restores();
        while let Some(Entry::Key(record, _)) = scanner.next().await? {
            if is_unmarked(&record) && !others.have(&record.key).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// False if none of the cluster's keys that it is about has a kept version.
    pub fn may_have_kept(&self) -> Result<bool> {
        Ok(unless_absent(wait(has_kept_any(self.client.scan(&self.into))))?.unwrap_or(true))
    }

    pub fn other_restores(&self) -> OtherRestores {
        let (client, lengths) = (self.client.clone(), self.prefix_lengths.clone());
        OtherRestores { client, lengths, known: self.into.clone(), has_note: false }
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
        unless_absent::<()>(wait(self.client.call_json_repeatable(Method::PUT, &path(&self.into), Some(&self.next))))
            .map(drop)
    }
}

/// Finds the keys that lie under a longer prefix with a note of its own.
#[derive(Clone)]
pub struct OtherRestores {
    client: Client,
    lengths: Vec<usize>,
    /// The last prefix that was asked for. None between the restore's own and this one has a note.
    known: String,
    has_note: bool,
}

impl OtherRestores {
    /// It asks least if the keys come in order.
    pub async fn have(&mut self, key: &str) -> Result<bool> {
        if self.has_note && key.starts_with(&self.known) {
            return Ok(true);
        }
        // The length of an older note's prefix is unknown, but most are folders.
        for prefix in prefixes_of(key).filter(|it| it.ends_with('/') || self.lengths.contains(&it.len())) {
            if !self.known.starts_with(prefix) {
                (self.has_note, self.known) = (get(&self.client, prefix).await?.is_some(), prefix.into());
                if self.has_note {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

fn path(prefix: &str) -> String {
    format!("/v1/last-restore?prefix={}", encode(prefix))
}

async fn get(client: &Client, prefix: &str) -> Result<Option<LastRestore>> {
    unless_absent(client.call_json(Method::GET, &path(prefix), None::<&()>).await)
}

/// An access key has no note for more keys than it may write.
fn unless_absent<T>(answer: Result<T, Error>) -> Result<Option<T>> {
    match answer {
        Err(Error::Refused { status: 403 | 404, .. }) => Ok(None),
        other => Ok(Some(other?)),
    }
}
