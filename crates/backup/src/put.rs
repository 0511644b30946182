//! Restores one value. The value that a key has is the saved one only if its bytes and all its attributes are.

use crate::{
    archive::{self, Saved, Value},
    ids::Ids,
    rules::{Policy, Table},
    threads::wait,
};
use anyhow::{Result, bail};
use bytes::Bytes;
use oncekv_api::{BY_RULE, NO_ID, NULL_ID, UNVERSIONED};
use oncekv_client::{Attributes, Client, Download, Entry, Error, Record, Scan, Write};
use oncekv_command::stream::put_reader;
use oncekv_types::{Format, Version};
use std::{
    io::{self, Read, Seek, Write as _},
    sync::{Arc, OnceLock},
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

/// The cluster, and what a restore may do there.
#[derive(Clone)]
pub struct Writer {
    pub client: Client,
    pub format: Format,
    pub existing: Existing,
    /// The cluster is a standby, and the options let the restore delete what earlier ones have stored.
    pub is_standby: bool,
    /// That, and it has yet to finish a restore of the chain's last backup with all its versions.
    pub is_behind: bool,
    /// An earlier restore of this chain was interrupted, perhaps among its replays.
    pub is_resumed: bool,
    /// Unless so, it had no kept version among the restore's keys when that began.
    pub has_kept: bool,
    /// As in its [note](oncekv_api::LastRestore::may_have_unmarked).
    pub may_have_unmarked: bool,
    /// The cluster's, if it is in format 6 or [ignores `PUT_AT`](crate::rules::restore::Standing::ignores_put_at).
    pub rules: Arc<Table>,
    pub ids: Ids,
    is_owner: Arc<OnceLock<bool>>,
}

impl Writer {
    pub fn new(client: &Client, format: Format, existing: Existing, [is_standby, is_behind]: [bool; 2]) -> Self {
        Self {
            client: client.clone(),
            format,
            existing,
            is_standby,
            is_behind,
            is_resumed: false,
            has_kept: false,
            may_have_unmarked: false,
            rules: Arc::default(),
            ids: Ids::new(is_behind),
            is_owner: Arc::default(),
        }
    }

    /// Asks once, with a delete whose condition can't hold.
    pub fn may_write_versions(&self, key: &str) -> Result<bool> {
        if let Some(known) = self.is_owner.get().copied().or((self.format < Format::FIFTH).then_some(false)) {
            return Ok(known);
        }
        let probe = self.client.delete(key).restoring_id(NO_ID).if_version(&Version::default().to_string());
        let is_owner = match wait(probe) {
            Err(Error::Refused { status: 403, .. }) => false,
            Err(Error::ConditionFailed { .. }) => true,
            other => other.map(|()| true)?,
        };
        Ok(*self.is_owner.get_or_init(|| is_owner))
    }
}

/// A scan tells the attributes exactly. A get's headers don't: they always have a content type.
pub async fn look_up(client: &Client, key: &str) -> Result<Option<Record>, Error> {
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

/// For two of the same size. `each` gets the bytes, for as long as they are equal.
pub fn has_same_bytes(
    mut found: Download,
    source: &mut dyn Read,
    mut each: impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<bool> {
    let mut saved = Vec::new();
    while let Some(bytes) = wait(found.next_bytes())? {
        saved.resize(bytes.len(), 0);
        source.read_exact(&mut saved)?;
        if bytes != saved {
            return Ok(false);
        }
        each(&saved)?;
    }
    Ok(true)
}

/// Has a put keep all that was saved. Its body begins with the [`list`](Saved::take_list).
pub fn restoring(put: Write<String>, saved: &Saved, list: &[u8]) -> Write<String> {
    let modified = SystemTime::UNIX_EPOCH + Duration::from_millis(saved.modified_unix_ms.min(LAST_UNIX_MS));
    let put = put.attributes(&saved.attributes).modified(modified);
    let put = if saved.is_modified_shared { put.modified_shared() } else { put };
    if list.is_empty() { put.restoring() } else { put.restoring_parts(list.len() / size_of::<u64>()) }
}

/// `any`, `whole` and `streamed` say whether the key now has the saved value. If not, it has another.
pub struct Put {
    client: Client,
    format: Format,
    saved: Saved,
    existing: Existing,
    /// The version that it may replace.
    outdated: Option<String>,
    /// That becomes a kept version, whatever the rules say.
    keeps_old: bool,
    /// A kept version may have its id.
    may_be_kept: bool,
    ids: Ids,
    /// The version of the value that has its id, and the id that it takes in place of any other. A write since may have kept that one.
    twin: Option<(String, String)>,
}

impl Put {
    pub fn new(writer: &Writer, mut saved: Saved) -> Self {
        let has_no_id = saved.lineage.id.as_deref() == Some(UNVERSIONED) && writer.format >= Format::SIXTH;
        // With no id, each restore over it would leave one more kept version.
        let wants_id = has_no_id && !writer.rules.is_empty() && Policy::of(&writer.rules, &saved.key).keep().is_some();
        if wants_id {
            saved.lineage.id = Some(format!("{NULL_ID}{}", saved.version));
        }
        Self {
            may_be_kept: wants_id || writer.has_kept,
            ids: writer.ids.clone(),
            twin: None,
            client: writer.client.clone(),
            format: writer.format,
            saved,
            existing: writer.existing,
            outdated: None,
            keeps_old: false,
        }
    }

    async fn prepare(&mut self) -> Result<(), Error> {
        if let Some(id) = self.saved.lineage.id.as_mut().filter(|id| self.may_be_kept && *id != UNVERSIONED) {
            let mut found = self.client.versions(&self.saved.key).await?;
            let chosen = self.ids.unless_kept(id, found.iter());
            if let Some(value) = found.first_mut().filter(|it| it.order.is_none()) {
                let version = value.version.clone();
                value.order = Some(String::new());
                let once_kept = self.ids.unless_kept(id, found.iter());
                self.twin = (once_kept != chosen).then_some((version, once_kept));
            }
            *id = chosen;
        }
        if self.existing == Existing::Overwrite {
            self.outdated = self.twin.clone().map(|(version, _)| version);
        }
        if self.existing == Existing::Update {
            self.outdated = restored_version(&self.client, &self.saved.key).await?;
        }
        Ok(())
    }

    pub fn any(self, value: Value) -> Result<bool> {
        match value {
            Value::Whole(bytes) => Ok(wait(self.whole(bytes))?),
            Value::Streamed { size, source } => self.streamed(size, source),
        }
    }

    pub async fn whole(mut self, bytes: Bytes) -> Result<bool, Error> {
        self.prepare().await?;
        let list = self.take_long_list(&bytes);
        // The value that is in the way may expire at any moment.
        loop {
            match self.send_whole(&bytes, &list).await {
                Err(Error::ConditionFailed { current: Some(_) }) if self.existing == Existing::Keep => {
                    return Ok(false);
                }
                Err(Error::ConditionFailed { .. }) if self.existing == Existing::Overwrite => {
                    self.outdated = None;
                    continue;
                }
                Err(Error::ConditionFailed { .. }) => self.outdated = None,
                answer => return answer.map(|_| true),
            }
            let Some(record) = self.look_up().await? else { continue };
            // It is the same after a restore that was interrupted.
            let is_same = match self.download_if_alike(&record, bytes.len() as u64).await? {
                Some(mut found) => found.next_bytes().await?.unwrap_or_default() == bytes,
                None if self.existing != Existing::Keep && self.look_up().await?.is_none() => continue,
                None => false,
            };
            if !(is_same && self.lacks_mark(&record)) {
                return Ok(is_same);
            }
            self.outdated = Some(record.version);
        }
    }

    async fn look_up(&self) -> Result<Option<Record>, Error> {
        let scan = self.client.scan(&self.saved.key).attributes();
        only_record(if self.format < Format::FIFTH { scan } else { scan.modified_given() }, &self.saved.key).await
    }

    /// For a value that is like the saved one: whether it was restored in format 4, which didn't note that. Only a restore
    /// gives another version the same date, where no rule has been.
    fn lacks_mark(&self, record: &Record) -> bool {
        let has_its_date = archive::unix_ms(record).is_ok_and(|unix_ms| unix_ms == self.saved.plain_unix_ms());
        let is_copy = !self.saved.version.is_empty() && record.version != self.saved.version && record.id.is_none();
        self.format >= Format::FIFTH && !record.modified_given && has_its_date && is_copy
    }

    fn take_long_list(&mut self, bytes: &Bytes) -> Vec<u8> {
        if self.saved.attributes_fit() { Vec::new() } else { self.saved.take_list(bytes.len() as u64) }
    }

    fn send_whole(&self, bytes: &Bytes, list: &[u8]) -> Write<String> {
        let body = if list.is_empty() { bytes.clone() } else { [list, bytes].concat().into() };
        self.options(self.client.put(&self.saved.key, body), list)
    }

    /// Stores it only if the key has that version, which is then kept, or no value. Gives the new version.
    pub fn succeed(mut self, version: Option<String>, value: Value) -> Result<Result<String, Error>> {
        (self.outdated, self.existing, self.keeps_old) = (version, Existing::Keep, true);
        match value {
            Value::Whole(bytes) => {
                let list = self.take_long_list(&bytes);
                Ok(wait(self.send_whole(&bytes, &list)))
            }
            Value::Streamed { size, source } => {
                let list = self.saved.take_list(size);
                self.send_stream(size, &list, source)
            }
        }
    }

    /// The value can be read only once, so we look first.
    pub fn streamed(mut self, size: u64, source: &mut dyn Read) -> Result<bool> {
        let list = self.saved.take_list(size);
        wait(self.prepare())?;
        let replaces = self.existing == Existing::Overwrite || self.outdated.is_some();
        let record = (!replaces).then(|| wait(self.look_up()));
        let Some(record) = record.transpose()?.flatten() else { return self.store(size, &list, source) };
        let Some(found) = wait(self.download_if_alike(&record, size))? else { return Ok(false) };
        let mut copy = self.lacks_mark(&record).then(tempfile::tempfile).transpose()?;
        if !has_same_bytes(found, source, |bytes| copy.iter_mut().try_for_each(|file| file.write_all(bytes)))? {
            return Ok(false);
        }
        let Some(mut copy) = copy else { return Ok(true) };
        copy.rewind()?;
        self.outdated = Some(record.version);
        self.store(size, &list, &mut copy)
    }

    fn send_stream(&self, size: u64, list: &[u8], source: &mut dyn Read) -> Result<Result<String, Error>> {
        let (body_bytes, options) = (list.len() as u64 + size, |put| self.options(put, list));
        put_reader(&self.client, &self.saved.key, Some(body_bytes), &mut list.chain(source), options)
    }

    fn store(&self, size: u64, list: &[u8], source: &mut dyn Read) -> Result<bool> {
        match self.send_stream(size, list, source)? {
            Err(Error::ConditionFailed { current }) if current.is_none() || self.existing == Existing::Overwrite => {
                bail!("its old value went meanwhile; run it again")
            }
            Err(Error::ConditionFailed { .. }) => Ok(false),
            answer => Ok(answer.map(|_| true)?),
        }
    }

    fn options(&self, put: Write<String>, list: &[u8]) -> Write<String> {
        let other_id = self.twin.as_ref().filter(|it| Some(&it.0) != self.outdated.as_ref()).map(|it| &it.1);
        let put = match (restoring(put, &self.saved, list), other_id.or(self.saved.lineage.id.as_ref())) {
            (put, None) => put,
            (put, Some(id)) if self.keeps_old || id == UNVERSIONED || self.format < Format::SIXTH => {
                put.restoring_id(id)
            }
            (put, Some(id)) => put.restoring_id(&format!("{BY_RULE}{id}")),
        };
        match &self.outdated {
            Some(version) if self.existing == Existing::Overwrite => put.if_version(version).exactly_once(),
            Some(version) => put.if_version(version),
            None if self.existing == Existing::Overwrite => put.exactly_once(),
            None => put.if_absent(),
        }
    }

    /// The value of `record`, if it is to be compared, and only its bytes could differ.
    async fn download_if_alike(&self, record: &Record, size: u64) -> Result<Option<Download>, Error> {
        let [found, saved] =
            [record.attributes.clone().unwrap_or_default(), self.saved.attributes.clone()].map(without_parts);
        if self.existing == Existing::Keep || record.size != size || found != saved {
            return Ok(None);
        }
        Ok(self.client.download(&self.saved.key).await?.filter(|found| found.version == record.version))
    }
}
