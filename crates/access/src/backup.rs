//! Takes registries into a backup and back. A restore only adds records: it replaces and removes none.

use crate::{Access, AccessError, Credentials, Grant, Records, Role, access::Record, sealed};
use futures_util::future::BoxFuture;
use oncekv_service::Service;
use serde_json::value::RawValue;
use std::sync::Arc;

/// A registry with no secrets, for those who don't know its records' type. They travel as text, since parsed JSON can take a
/// hundred times as much memory.
pub trait Exported: Send + Sync {
    fn export(&self) -> BoxFuture<'_, Result<Box<RawValue>, AccessError>>;
    /// Counts the records, if the caller may add them and `import` would take them now.
    fn check<'a>(&'a self, caller: &'a Grant, records: &'a RawValue) -> BoxFuture<'a, Result<usize, AccessError>>;
    /// Adds none unless all are valid, and the result is within the registry's limits.
    fn import<'a>(&'a self, through: Arc<dyn Service>, records: &'a RawValue)
    -> BoxFuture<'a, Result<(), AccessError>>;
    /// Gives the record of this name what the one among `records` grants. It fails unless it grants what the `old` one does.
    fn replace_grants<'a>(
        &'a self,
        through: Arc<dyn Service>,
        name: &'a str,
        old: &'a RawValue,
        records: &'a RawValue,
    ) -> BoxFuture<'a, Result<(), AccessError>>;
    /// How many records are held, as this node last heard.
    fn held(&self) -> usize;
    /// Ends the hold that `recover` has put on what the records grant.
    fn release(&self, through: Arc<dyn Service>) -> BoxFuture<'_, Result<(), AccessError>>;
    /// For a copy: replaces all the records within its prefix. One in which the prefix lies is only added, if the caller covers it.
    fn replace<'a>(
        &'a self,
        caller: &'a Grant,
        through: Arc<dyn Service>,
        prefix: &'a str,
        records: &'a RawValue,
    ) -> BoxFuture<'a, Result<(), AccessError>>;
    /// Those that `replace` would take.
    fn export_for<'a>(
        &'a self,
        caller: &'a Grant,
        prefix: &'a str,
    ) -> BoxFuture<'a, Result<Box<RawValue>, AccessError>>;
}

const MALFORMED: AccessError = AccessError::Invalid("an access key in the backup is malformed");

impl Access {
    /// How many stored keys there are, and their sealed text. Anyone may see that.
    pub async fn export_keys(&self) -> Result<Option<(u64, String)>, AccessError> {
        let keys = self.keys.all().await?;
        let plain = serde_json::to_vec(&keys).expect("records have text keys");
        // An open cluster's own secret is well known.
        let is_sealable = !keys.is_empty() && !self.is_open();
        Ok(is_sealable.then(|| (keys.len() as u64, sealed::seal(&self.first.secret, plain))))
    }

    /// `None` unless the caller is an admin, and can open them.
    pub fn sealed_ids(&self, caller: &Grant, sealed: &str, old_admin: Option<&Credentials>) -> Option<Vec<String>> {
        caller.require(Role::Admin).ok()?;
        Some(self.unseal(sealed, old_admin).ok()??.into_keys().collect())
    }

    fn unseal(&self, sealed: &str, old_admin: Option<&Credentials>) -> Result<Option<Records<Record>>, AccessError> {
        let plain = sealed::open(&old_admin.unwrap_or(&self.first).secret, sealed);
        plain.map(|it| serde_json::from_slice(&it)).transpose().map_err(|_| MALFORMED)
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
        let keys = self.unseal(sealed, old_admin)?;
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
        self.add_keys(caller, &keys).await?;
        tracing::info!(count = keys.len(), "access keys restored");
        Ok(keys.len() as u64)
    }
}
