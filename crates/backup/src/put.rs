//! Restores one value. The value that a key has is the saved one only if its bytes and all its attributes are.

use crate::{
    archive::{Saved, Value},
    threads::wait,
};
use anyhow::Result;
use bytes::Bytes;
use oncekv_api::UNVERSIONED;
use oncekv_client::{Attributes, Client, Download, Entry, Error, Record, Scan, Write};
use oncekv_command::stream::put_reader;
use std::{
    io::Read,
    time::{Duration, SystemTime},
};

/// The end of the year 9999, after which a time can't be written.
const LAST_UNIX_MS: u64 = 253_402_300_799_999;

/// What to do about a key that has a value.
#[derive(Clone, Copy, PartialEq)]
pub enum Existing {
    Compare,
    /// Replace it if a restore stored it, and otherwise compare it.
    Update,
    Keep,
    Overwrite,
}

/// A scan tells the attributes exactly. A get's headers don't: they always have a content type.
async fn look_up(client: &Client, key: &str) -> Result<Option<Record>, Error> {
    only_record(client.scan(key).attributes(), key).await
}

async fn only_record(scan: Scan, key: &str) -> Result<Option<Record>, Error> {
    let mut scanner = scan.end(&format!("{key}\0")).await?;
    let mut found = None;
    // To its end, which frees the connection for the next.
    while let Some(Entry::Key(record, _)) = scanner.next().await? {
        found = Some(record);
    }
    Ok(found)
}

/// The version of the key's value, if a restore stored that.
async fn restored_version(client: &Client, key: &str) -> Result<Option<String>, Error> {
    Ok(only_record(client.scan(key).modified_given(), key)
        .await?
        .filter(|record| record.modified_given)
        .map(|record| record.version))
}

/// What a delete does where the cluster has a rule for versions.
#[derive(Clone, Copy, PartialEq)]
pub enum Marking {
    Always,
    /// The backup's own marker may have been restored.
    IfItHasValue,
    Never,
}

/// Says whether the key now has no value.
pub async fn delete(client: Client, key: String, existing: Existing, marking: Marking) -> Result<bool, Error> {
    let delete = client.delete(&key);
    let delete = if marking == Marking::Never { delete.restoring_id(UNVERSIONED) } else { delete };
    let outdated = match existing {
        Existing::Overwrite if marking == Marking::IfItHasValue && look_up(&client, &key).await?.is_none() => {
            return Ok(true);
        }
        Existing::Overwrite => return delete.exactly_once().await.map(|()| true),
        Existing::Update => restored_version(&client, &key).await?,
        Existing::Compare | Existing::Keep => None,
    };
    let Some(version) = outdated else { return Ok(look_up(&client, &key).await?.is_none()) };
    match delete.if_version(&version).await {
        Err(Error::ConditionFailed { current }) => Ok(current.is_none()),
        deleted => deleted.map(|()| true),
    }
}

/// A plain list of parts may have been restored as an attribute, or as the parts themselves.
fn without_parts(attributes: Attributes) -> Attributes {
    let mut saved = Saved { attributes, ..Saved::default() };
    saved.take_parts();
    saved.attributes
}

/// Has a put keep all that was saved. Its body begins with the [`list`](Saved::take_list).
pub fn restoring(put: Write<String>, saved: &Saved, list: &[u8]) -> Write<String> {
    let modified = SystemTime::UNIX_EPOCH + Duration::from_millis(saved.modified_unix_ms.min(LAST_UNIX_MS));
    let put = put.attributes(&saved.attributes).modified(modified);
    let put = if saved.is_modified_shared { put.modified_shared() } else { put };
    if list.is_empty() { put.restoring() } else { put.restoring_parts(list.len() / size_of::<u64>()) }
}

/// `whole` and `streamed` say whether the key now has the saved value.
pub struct Put {
    client: Client,
    saved: Saved,
    existing: Existing,
    /// The version that it may replace.
    outdated: Option<String>,
}

impl Put {
    pub fn new(client: Client, saved: Saved, existing: Existing) -> Self {
        Self { client, saved, existing, outdated: None }
    }

    async fn find_outdated(&mut self) -> Result<(), Error> {
        if self.existing == Existing::Update {
            self.outdated = restored_version(&self.client, &self.saved.key).await?;
        }
        Ok(())
    }

    pub async fn whole(mut self, bytes: Bytes) -> Result<bool, Error> {
        self.find_outdated().await?;
        let size = bytes.len() as u64;
        match self.send_whole(&bytes).await {
            Err(Error::ConditionFailed { .. }) if self.existing == Existing::Keep => Ok(false),
            // As after a restore that was interrupted.
            Err(Error::ConditionFailed { .. }) => {
                let Some(record) = look_up(&self.client, &self.saved.key).await? else { return Ok(false) };
                let Some(mut found) = self.download_if_alike(record, size).await? else { return Ok(false) };
                Ok(found.next_bytes().await?.unwrap_or_default() == bytes)
            }
            answer => answer.map(|_| true),
        }
    }

    fn send_whole(&mut self, bytes: &Bytes) -> Write<String> {
        let list = if self.saved.attributes_fit() { Vec::new() } else { self.saved.take_list(bytes.len() as u64) };
        let body = if list.is_empty() { bytes.clone() } else { [&list[..], bytes].concat().into() };
        self.options(self.client.put(&self.saved.key, body), &list)
    }

    /// Stores it only if the key has that version, or no value. Gives the new version.
    pub fn replace(mut self, version: Option<String>, value: Value) -> Result<Result<String, Error>> {
        (self.outdated, self.existing) = (version, Existing::Keep);
        match value {
            Value::Whole(bytes) => Ok(wait(self.send_whole(&bytes))),
            Value::Streamed { size, source } => {
                let list = self.saved.take_list(size);
                self.send_stream(size, &list, source)
            }
        }
    }

    /// The value can be read only once, so we look first.
    pub fn streamed(mut self, size: u64, source: &mut dyn Read) -> Result<bool> {
        let list = self.saved.take_list(size);
        wait(self.find_outdated())?;
        let replaces = self.existing == Existing::Overwrite || self.outdated.is_some();
        let record = (!replaces).then(|| wait(look_up(&self.client, &self.saved.key)));
        let Some(record) = record.transpose()?.flatten() else { return self.store(size, &list, source) };
        let Some(mut found) = wait(self.download_if_alike(record, size))? else { return Ok(false) };
        let (mut is_same, mut saved) = (true, Vec::new());
        while is_same && let Some(bytes) = wait(found.next_bytes())? {
            saved.resize(bytes.len(), 0);
            source.read_exact(&mut saved)?;
            is_same = bytes == saved;
        }
        Ok(is_same)
    }

    fn send_stream(&self, size: u64, list: &[u8], source: &mut dyn Read) -> Result<Result<String, Error>> {
        let (body_bytes, options) = (list.len() as u64 + size, |put| self.options(put, list));
        put_reader(&self.client, &self.saved.key, Some(body_bytes), &mut list.chain(source), options)
    }

    fn store(&self, size: u64, list: &[u8], source: &mut dyn Read) -> Result<bool> {
        match self.send_stream(size, list, source)? {
            Err(Error::ConditionFailed { .. }) => Ok(false),
            answer => Ok(answer.map(|_| true)?),
        }
    }

    fn options(&self, put: Write<String>, list: &[u8]) -> Write<String> {
        let put = self.saved.lineage.id.iter().fold(restoring(put, &self.saved, list), |put, id| put.restoring_id(id));
        match &self.outdated {
            Some(version) => put.if_version(version),
            None if self.existing == Existing::Overwrite => put.exactly_once(),
            None => put.if_absent(),
        }
    }

    /// The value of `record`, if it is to be compared, and only its bytes could differ.
    async fn download_if_alike(&self, record: Record, size: u64) -> Result<Option<Download>, Error> {
        let [found, saved] = [record.attributes.unwrap_or_default(), self.saved.attributes.clone()].map(without_parts);
        if self.existing == Existing::Keep || record.size != size || found != saved {
            return Ok(None);
        }
        Ok(self.client.download(&self.saved.key).await?.filter(|found| found.version == record.version))
    }
}
