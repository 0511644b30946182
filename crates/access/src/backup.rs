//! Takes registries into a backup and back. A restore only adds records: it replaces and removes none.

use crate::{Access, AccessError, Credentials, Grant, Records, Registry, Role, access::Record, sealed};
use oncekv_types::Service;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use std::{pin::Pin, sync::Arc};

type Answer<'a, T> = Pin<Box<dyn Future<Output = Result<T, AccessError>> + Send + 'a>>;

/// A registry with no secrets, for those who don't know its records' type.
pub trait Exported: Send + Sync {
    fn export(&self) -> Answer<'_, Records<Value>>;
    /// Adds none unless all are valid, and no more than `most` records result.
    fn import(&self, through: Arc<dyn Service>, records: Records<Value>, most: usize) -> Answer<'_, ()>;
}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Exported for Registry<T> {
    fn export(&self) -> Answer<'_, Records<Value>> {
        let to_json = |(name, record)| (name, serde_json::to_value(record).expect("records have text keys"));
        Box::pin(async move { Ok(self.all().await?.into_iter().map(to_json).collect()) })
    }

    fn import(&self, through: Arc<dyn Service>, records: Records<Value>, most: usize) -> Answer<'_, ()> {
        Box::pin(async move {
            let records = serde_json::from_value(Value::from_iter(records)).map_err(|_| MALFORMED)?;
            self.change(&*through, |present| add_missing(present, &records, most)).await
        })
    }
}

const MALFORMED: AccessError = AccessError::Invalid("a record in the backup is malformed");

fn add_missing<T: Clone + Serialize>(
    present: &mut Records<T>,
    more: &Records<T>,
    most: usize,
) -> Result<(), AccessError> {
    for (name, record) in more {
        present.entry(name.clone()).or_insert_with(|| record.clone());
    }
    let size_bytes = serde_json::to_vec(present).expect("records have text keys").len();
    match present.len() <= most && size_bytes <= oncekv_types::MAX_VALUE_BYTES / 2 {
        true => Ok(()),
        false => Err(AccessError::Invalid("the cluster would hold more buckets or access keys than it may")),
    }
}

impl Access {
    /// How many stored keys there are, and their sealed text. Anyone may see that.
    pub async fn export_keys(&self) -> Result<Option<(u64, String)>, AccessError> {
        let keys = self.keys.all().await?;
        let plain = serde_json::to_vec(&keys).expect("records have text keys");
        // An open cluster's own secret is well known.
        let is_sealable = !keys.is_empty() && !self.is_open();
        Ok(is_sealable.then(|| (keys.len() as u64, sealed::seal(&self.first.secret, plain))))
    }

    /// Says how many of the sealed keys the cluster then has. Unless it must `add` them, it takes none if it is open,
    /// or has ever had keys: it may have revoked these.
    pub async fn import_keys(
        &self,
        caller: &Grant,
        sealed: &str,
        old_admin: Option<&Credentials>,
        add: bool,
    ) -> Result<u64, AccessError> {
        let plain = sealed::open(&old_admin.unwrap_or(&self.first).secret, sealed);
        let keys: Option<Records<Record>> =
            plain.map(|it| serde_json::from_slice(&it)).transpose().map_err(|_| MALFORMED)?;
        if !add && (self.is_open() || self.keys.has_ever_changed().await?) {
            let present = self.keys.all().await?;
            return Ok(keys.iter().flat_map(Records::keys).filter(|id| present.contains_key(*id)).count() as u64);
        }
        caller.require(Role::Admin)?;
        if self.is_open() {
            return Err(AccessError::Invalid("this cluster asks for no credentials, so it takes no access keys"));
        }
        let locked = "the access keys open only with the first admin key of the cluster that was backed up";
        let keys = keys.ok_or(AccessError::Invalid(locked))?;
        let add = |present: &mut Records<Record>| add_missing(present, &keys, crate::MAX_ACCESS_KEYS);
        self.keys.change(&*caller.guard(&self.service), add).await?;
        tracing::info!(count = keys.len(), "access keys restored");
        Ok(keys.len() as u64)
    }
}
