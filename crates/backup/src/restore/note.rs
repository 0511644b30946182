//! The cluster's note of the backup that a prefix was last given in full, and of the access keys that came with it.
//!
//! A copy's seal says more: that the prefix is still just that backup. This note outlasts clients' writes.

use super::names::Prefixes;
use crate::{archive::Header, chain::Chain, threads::wait};
use anyhow::Result;
use oncekv_api::{LastRestore, Registries, encode};
use oncekv_client::{Client, Error, Method};
use serde::{Deserialize, Serialize};

/// A backup, as it was restored into some prefix.
#[derive(Serialize, Deserialize)]
pub struct Restored {
    backup: String,
    /// Of one in parts, which keeps its id if it is made anew from its plan.
    checksum: Option<String>,
    /// A checksum of the prefix that those keys have in it.
    from: String,
}

fn checksum(Prefixes { from, .. }: Prefixes) -> String {
    format!("{:016x}", oncekv_types::checksum(from.as_bytes()))
}

fn headers(chain: &Chain) -> impl Iterator<Item = &Header> {
    chain.backups().iter().flat_map(|backup| &backup.header)
}

impl Restored {
    /// For the chain's last.
    pub fn of(chain: &Chain, prefixes: Prefixes) -> Self {
        let (last, header) = (chain.last(), headers(chain).last().expect("only a backup with a header is noted"));
        Self {
            backup: header.id.clone(),
            checksum: last.is_in_parts().then(|| last.checksum()),
            from: checksum(prefixes),
        }
    }

    /// Whether the chain has it, or follows it.
    pub fn is_continued_by(&self, chain: &Chain, prefixes: Prefixes) -> bool {
        let fits = |header: &Header| {
            let is_made_anew =
                self.checksum.as_ref().zip(header.since_checksum.as_ref()).is_some_and(|(one, other)| one != other);
            header.id == self.backup || (header.since.as_ref() == Some(&self.backup) && !is_made_anew)
        };
        self.from == checksum(prefixes) && headers(chain).any(fits)
    }
}

pub struct Note<'a> {
    client: &'a Client,
    prefixes: Prefixes<'a>,
    /// What it will say when it is next saved. It names no backup if there has been none.
    pub next: LastRestore,
}

impl<'a> Note<'a> {
    pub fn read(client: &'a Client, prefixes: Prefixes<'a>) -> Result<Self> {
        let noted = unless_absent(wait(client.call_json(Method::GET, &path(prefixes), None::<&()>)))?;
        let next = noted.unwrap_or(LastRestore { access_keys: Some([].into()), ..LastRestore::default() });
        Ok(Self { client, prefixes, next })
    }

    pub fn is_continued_by(&self, chain: &Chain) -> bool {
        let LastRestore { backup, checksum, from, .. } = self.next.clone();
        Restored { backup, checksum, from }.is_continued_by(chain, self.prefixes)
    }

    /// Whether the chain has each backup whose restore has been begun since. No other knows all the keys that those may have written.
    pub fn is_finished_by(&self, chain: &Chain) -> bool {
        self.next.begun.iter().all(|id| headers(chain).any(|it| it.id == *id))
    }

    /// Before any key of the chain goes among others.
    pub fn begin(&mut self, chain: &Chain) -> Result<()> {
        let id = Restored::of(chain, self.prefixes).backup;
        self.next.begun.extend(Some(id).filter(|id| *id != self.next.backup));
        self.save()
    }

    /// Once all of the chain is restored, perhaps with these registries.
    pub fn finish(&mut self, chain: &Chain, saved: Option<&Registries>) -> Result<()> {
        Restored { backup: self.next.backup, checksum: self.next.checksum, from: self.next.from } =
            Restored::of(chain, self.prefixes);
        self.next.begun.clear();
        self.next.buckets = saved.map(|saved| saved.buckets.iter().map(super::buckets::digest).collect());
        self.save()
    }

    pub fn save(&self) -> Result<()> {
        unless_absent::<()>(wait(self.client.call_json_repeatable(Method::PUT, &path(self.prefixes), Some(&self.next))))
            .map(drop)
    }
}

fn path(prefixes: Prefixes) -> String {
    format!("/v1/last-restore?prefix={}", encode(prefixes.into))
}

/// An access key has no note for more keys than it may write.
fn unless_absent<T>(answer: Result<T, Error>) -> Result<Option<T>> {
    match answer {
        Err(Error::Refused { status: 403 | 404, .. }) => Ok(None),
        other => Ok(Some(other?)),
    }
}
