//! Chooses the id of a copy's version before the copy is made, since a [lengthy](crate::lengthy) answer sends its headers first.

use crate::{
    call::{Call, bucket_of},
    error::failed,
    once::{Target, Try, Written},
};
use oncekv_types::{BootId, Error, FirstWrite, Keep, Key, Outcome, Version, VersionId, Versioning};
use s3s::S3Result;
use std::sync::Arc;
use tokio::sync::{Mutex, MutexGuard};

/// Ends the pairs of a receipt's answer.
const IN_RECEIPT: &str = "version-id=";

/// In a copy's extensions. It is locked while the id is being chosen.
#[derive(Clone, Default)]
pub struct EarlyId(Arc<Mutex<Slot>>);

#[derive(Default)]
pub struct Slot {
    chosen: Option<Chosen>,
    has_answer_begun: bool,
}

#[derive(Clone, Copy)]
struct Chosen {
    id: Version,
    /// Another attempt has made the version already.
    is_made: bool,
}

impl EarlyId {
    /// The one that its headers name.
    pub async fn begin_answer(&self) -> Option<Version> {
        let mut slot = self.0.lock().await;
        slot.has_answer_begun = true;
        slot.chosen.map(|chosen| chosen.id)
    }
}

impl Call<'_> {
    /// Keeps the answer from beginning, if the bucket is known to have rules.
    pub async fn hold_answer(&self, bucket: &str) -> Option<MutexGuard<'_, Slot>> {
        let has_rules = self.store.buckets.cached(bucket).is_some_and(|record| record.has_rules);
        Some(self.extensions.get::<EarlyId>().filter(|_| has_rules)?.0.lock().await)
    }

    pub async fn choose_id(&self, target: &Target, held: Option<MutexGuard<'_, Slot>>) -> S3Result {
        let Some(EarlyId(slot)) = self.extensions.get() else {
            return Ok(());
        };
        let bucket = bucket_of(&target.key);
        // A missing bucket is refused only once the refusal can be kept.
        self.store.buckets.find(&bucket).await?;
        if self.versioning(&bucket).await?.is_none() {
            return Ok(());
        }
        // Under an id that calls may share, a first attempt may meet another call's receipt.
        let is_own = target.shared_id.is_none() || self.attempt_number() != Some(1);
        let made = if is_own { made(target).await? } else { None };
        let chosen = match made {
            Some((_, id)) => Some(Chosen { id, is_made: true }),
            None if self.names_versions(&target.key).await? => {
                Some(Chosen { id: Version { boot: BootId(oncekv_runtime::random()), serial: 1 }, is_made: false })
            }
            None => None,
        };
        let mut slot = match held {
            Some(held) => held,
            None => slot.lock().await,
        };
        // Its headers have named none. This node now knows the bucket, so it will hold the next attempt's answer.
        if let Some(Chosen { is_made, .. }) = chosen.filter(|_| slot.has_answer_begun) {
            return Err(failed(if is_made { Error::OutcomeUnknown } else { Error::Unavailable }));
        }
        slot.chosen = chosen;
        Ok(())
    }

    /// Whether a put of the key makes a version with an id. Under suspension, a rule of history still has it do so.
    async fn names_versions(&self, key: &Key) -> S3Result<bool> {
        Ok(match self.versioning(&bucket_of(key)).await? {
            Some(Versioning::Suspended) => self.store.access.keep(key).await.is_some_and(|keep| !keep.is_suspended),
            versioning => versioning.is_some(),
        })
    }

    /// Gives the call's write its chosen id, if the key's versions still get ids.
    pub async fn with_chosen_id(&self, key: &Key, mut write: Try) -> S3Result<Try> {
        let Some(EarlyId(slot)) = self.extensions.get() else { return Ok(write) };
        let Some(Chosen { id, is_made: false }) = slot.lock().await.chosen else { return Ok(write) };
        if self.names_versions(key).await? {
            write.keep = Some(Keep { restores: Some(id), ..Keep::default() }.into());
            let digests = write.options.answer.map(|pairs| pairs + "&").unwrap_or_default();
            write.options.answer = Some(format!("{digests}{IN_RECEIPT}{id}"));
        }
        Ok(write)
    }

    /// An outcome names the write, and any attempt may have chosen that one's id.
    pub async fn id_of_copy(&self, target: &Target, written: Written) -> S3Result<Option<String>> {
        let named = self.id_of_write(&bucket_of(&target.key), written).await?;
        let (Some(_), Some(own @ VersionId::Named(version))) = (&named, written.id) else { return Ok(named) };
        let id = async {
            match made(target).await? {
                Some((made, id)) if made == version => S3Result::<_>::Ok(id),
                _ => Ok(self.store.head(&target.key.at(own)).await?.map_or(version, |item| item.first_version())),
            }
        };
        Ok(Some(id.await.map_err(|_| failed(Error::OutcomeUnknown))?.to_string()))
    }
}

/// The kept version that the call's receipt tells of, and its id.
async fn made(target: &Target) -> S3Result<Option<(Version, Version)>> {
    let named = target.shared_id.as_ref().map_or(target, |own| &own.named);
    Ok(named.large.first_write().await.map_err(failed)?.and_then(|FirstWrite { outcome, answer, .. }| {
        let Outcome::Stored { version, is_kept: Some(true), .. } = outcome else { return None };
        let id = answer.and_then(|pairs| pairs.split_once(IN_RECEIPT)?.1.parse().ok());
        Some((version, id.unwrap_or(version)))
    }))
}
