//! Chooses the id of a copy's version before the copy is made, since a [lengthy](crate::lengthy) answer sends its headers first.

use crate::{
    call::{Call, bucket_of},
    error::failed,
    once::{Target, Written},
};
use oncekv_types::{BootId, Error, FirstWrite, Format, Keep, Key, Outcome, Version, VersionId, Versioning};
use s3s::S3Result;
use std::sync::Arc;
use tokio::sync::{Mutex, MutexGuard};

/// In a copy's extensions. It is locked while the id is being chosen.
#[derive(Clone, Default)]
pub struct EarlyId(Arc<Mutex<Option<Chosen>>>);

#[derive(Clone, Copy)]
pub struct Chosen {
    id: Version,
    /// Another attempt has made the version already.
    is_made: bool,
}

impl EarlyId {
    pub async fn get(&self) -> Option<Version> {
        self.0.lock().await.map(|chosen| chosen.id)
    }
}

impl Call<'_> {
    /// Keeps the answer from beginning, if the bucket is known to have rules.
    pub async fn hold_answer(&self, bucket: &str) -> Option<MutexGuard<'_, Option<Chosen>>> {
        let has_rules = self.store.buckets.cached(bucket).is_some_and(|record| record.has_rules);
        Some(self.extensions.get::<EarlyId>().filter(|_| has_rules)?.0.lock().await)
    }

    pub async fn choose_id(&self, target: &Target, held: Option<MutexGuard<'_, Option<Chosen>>>) -> S3Result {
        let Some(EarlyId(slot)) = self.extensions.get().filter(|_| self.store.gate.format() >= Format::SIXTH) else {
            return Ok(());
        };
        let bucket = bucket_of(&target.key);
        // A missing bucket is refused only once the refusal can be kept.
        self.store.buckets.find(&bucket).await?;
        let Some(versioning) = self.versioning(&bucket).await? else { return Ok(()) };
        let chosen = match target.large.first_write().await.map_err(failed)? {
            Some(FirstWrite { outcome: Outcome::Stored { version, is_kept: Some(true), .. }, .. }) => {
                Some(Chosen { id: self.id_of_version(&target.key, version).await?, is_made: true })
            }
            None if versioning == Versioning::Enabled => {
                Some(Chosen { id: Version { boot: BootId(oncekv_runtime::random()), serial: 1 }, is_made: false })
            }
            _ => None,
        };
        match held {
            Some(mut held) => *held = chosen,
            None => *slot.lock().await = chosen,
        }
        Ok(())
    }

    /// What gives the call's write its chosen id, if the bucket still keeps versions.
    pub async fn keep_with_chosen_id(&self, bucket: &str) -> S3Result<Option<Keep>> {
        let Some(EarlyId(slot)) = self.extensions.get() else { return Ok(None) };
        let Some(Chosen { id, is_made: false }) = *slot.lock().await else { return Ok(None) };
        let is_enabled = self.versioning(bucket).await? == Some(Versioning::Enabled);
        Ok(is_enabled.then_some(Keep { restores: Some(id), ..Keep::default() }))
    }

    /// An outcome names the write, and any attempt may have chosen that one's id.
    pub async fn id_of_copy(&self, key: &Key, written: Written) -> S3Result<Option<String>> {
        let named = self.id_of_write(&bucket_of(key), written).await?;
        let (Some(_), Some(VersionId::Named(version))) = (&named, written.id) else { return Ok(named) };
        let id = self.id_of_version(key, version).await.map_err(|_| failed(Error::OutcomeUnknown))?;
        Ok(Some(id.to_string()))
    }

    async fn id_of_version(&self, key: &Key, version: Version) -> S3Result<Version> {
        Ok(self.store.head(&key.at(VersionId::Named(version))).await?.map_or(version, |item| item.first_version()))
    }
}
