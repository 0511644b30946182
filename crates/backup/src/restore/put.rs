//! Restores one value as a client would put it. The value that a key has is the saved one only if its bytes and all its attributes are.

use super::Job;
use crate::{
    archive::Saved,
    probe::{Probe, row_of},
    threads::wait,
};
use anyhow::{Result, bail};
use bytes::Bytes;
use oncekv_client::{Attributes, Client, Download, Entry, Error, Record, Write};
use oncekv_command::stream::put_reader;
use oncekv_types::{LATEST_UNIX_MS, PUT_AT};
use std::{
    io::Read,
    time::{Duration, SystemTime},
};

/// What to do about a key that has a value.
#[derive(Clone, Copy, PartialEq)]
pub enum Existing {
    Compare,
    Keep,
    Overwrite,
}

/// A scan tells the attributes exactly. A get's headers don't: they always have a content type.
async fn look_up(client: &Client, key: &str) -> Result<Option<Record>, Error> {
    let (mut scanner, mut found) = (client.scan(key).attributes().end(&format!("{key}\0")).await?, None);
    // To its end, which frees the connection for the next.
    while let Some(Entry::Key(record, _)) = scanner.next().await? {
        found = Some(record);
    }
    Ok(found)
}

/// Says whether the key now has no value. One that has none gets no marker, since the backup's own may have been restored.
pub async fn delete(client: Client, key: String, existing: Existing) -> Result<bool, Error> {
    match look_up(&client, &key).await? {
        Some(_) if existing == Existing::Overwrite => client.delete(&key).exactly_once().await.map(|()| true),
        found => Ok(found.is_none()),
    }
}

/// A plain list of parts may have been restored as an attribute, or as the parts themselves.
/// The time of a put is followed by the value's date, which changes if it lay ahead.
pub fn comparable(attributes: Attributes) -> Attributes {
    let mut saved = Saved { attributes, ..Saved::default() };
    saved.take_parts();
    saved.attributes.get_mut(PUT_AT).into_iter().for_each(|text| text.truncate(text.find('/').unwrap_or(text.len())));
    saved.attributes
}

/// For a download and a source of one size.
pub fn has_bytes(mut found: Download, source: &mut dyn Read) -> Result<bool> {
    let mut saved = Vec::new();
    while let Some(bytes) = wait(found.next_bytes())? {
        saved.resize(bytes.len(), 0);
        source.read_exact(&mut saved)?;
        if bytes != saved {
            return Ok(false);
        }
    }
    Ok(true)
}

/// `whole` and `streamed` say whether the key now has the saved value. If not, it has another.
pub struct Put {
    client: Client,
    probe: Probe,
    saved: Saved,
    existing: Existing,
}

impl Put {
    pub fn new(job: &Job, saved: Saved, existing: Existing) -> Self {
        Self { client: job.client.clone(), probe: job.probe.clone(), saved, existing }
    }

    pub async fn whole(mut self, bytes: Bytes) -> Result<bool, Error> {
        let list = if self.saved.attributes_fit() { Vec::new() } else { self.saved.take_list(bytes.len() as u64) };
        let body = if list.is_empty() { bytes.clone() } else { [&list[..], &bytes].concat().into() };
        let put = || self.keeping_all(self.client.put(&self.saved.key, body.clone()), &list);
        // The value that is in the way may expire at any moment.
        loop {
            match put().if_absent().await {
                Err(Error::ConditionFailed { current: Some(_) }) if self.existing == Existing::Keep => {
                    return Ok(false);
                }
                Err(Error::ConditionFailed { .. }) => {}
                answer => return answer.map(|_| true),
            }
            let Some(record) = look_up(&self.client, &self.saved.key).await? else { continue };
            // It is the same after a restore that was interrupted. Under a rule, each repeat would keep one more version.
            let is_same = match self.download_if_alike(&record, bytes.len() as u64).await? {
                Some(mut found) => found.next_bytes().await?.unwrap_or_default() == bytes,
                None if look_up(&self.client, &self.saved.key).await?.is_none() => continue,
                None => false,
            };
            if self.existing != Existing::Overwrite || (is_same && self.has_date_of(&record)) {
                return Ok(is_same);
            }
            return put().exactly_once().await.map(|_| true);
        }
    }

    /// The value can be read only once, so we look first.
    pub fn streamed(mut self, size: u64, source: &mut dyn Read) -> Result<bool> {
        let list = self.saved.take_list(size);
        if self.existing != Existing::Overwrite
            && let Some(record) = wait(look_up(&self.client, &self.saved.key))?
        {
            match wait(self.download_if_alike(&record, size))? {
                Some(found) => return has_bytes(found, source),
                None if wait(look_up(&self.client, &self.saved.key))?.is_some() => return Ok(false),
                // It has just expired.
                None => {}
            }
        }
        let options = |put| match self.existing {
            Existing::Overwrite => self.keeping_all(put, &list).exactly_once(),
            Existing::Compare | Existing::Keep => self.keeping_all(put, &list).if_absent(),
        };
        match put_reader(
            &self.client,
            &self.saved.key,
            Some(list.len() as u64 + size),
            &mut Read::chain(&list[..], source),
            options,
        )? {
            Err(Error::ConditionFailed { current: None }) => {
                bail!(oncekv_copy::Error::Passing("its old value went meanwhile".into()))
            }
            Err(Error::ConditionFailed { .. }) => Ok(false),
            answer => Ok(answer.map(|_| true)?),
        }
    }

    /// Has a put keep all that was saved. Its body begins with the [`list`](Saved::take_list).
    fn keeping_all(&self, put: Write<String>, list: &[u8]) -> Write<String> {
        let time = |unix_ms: u64| SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(LATEST_UNIX_MS));
        let put = put.attributes(&self.saved.attributes).modified(time(self.saved.modified_unix_ms));
        let put = self.saved.lineage.rule_since_unix_ms.map(time).into_iter().fold(put, Write::rule_since);
        let put = if self.saved.is_modified_shared { put.modified_shared() } else { put };
        if list.is_empty() { put.restoring() } else { put.restoring_parts(list.len() / size_of::<u64>()) }
    }

    /// A put can't keep a date that lies ahead.
    fn has_date_of(&self, record: &Record) -> bool {
        let is_ahead = SystemTime::UNIX_EPOCH + Duration::from_millis(self.saved.modified_unix_ms) > SystemTime::now();
        is_ahead || crate::archive::unix_ms(&record.modified).is_ok_and(|it| it == self.saved.modified_unix_ms)
    }

    /// The value of `record`, if it is to be compared, and only its bytes could differ. One that can't be read differs.
    async fn download_if_alike(&self, record: &Record, size: u64) -> Result<Option<Download>, Error> {
        let [found, saved] =
            [record.attributes.clone().unwrap_or_default(), self.saved.attributes.clone()].map(comparable);
        if self.existing == Existing::Keep || record.size != size || found != saved {
            return Ok(None);
        }
        let row = row_of(record).map_err(|error| Error::Protocol(error.to_string()))?;
        if !self.probe.can_read(&row).await.map_err(|error| Error::Unavailable(error.to_string()))? {
            return Ok(None);
        }
        Ok(self.client.download(&self.saved.key).await?.filter(|found| found.version == record.version))
    }
}
