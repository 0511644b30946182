//! Counts, on an upload's record, the completions that may have written its object.
//!
//! A purge ends an upload with such a count, as its parts may be a copy of a deleted object. So the count and the seal
//! on its bundle go again once every completion has been refused.
//!
//! A count that stays is from a completion that was cut short. Whether that one was applied shows only in its receipt, so
//! no other may go on once such a receipt could have expired.

use super::{COMPLETING, Upload, bundle_of, no_such_upload};
use crate::{call::Call, error::failed, once::Target, write::put};
use oncekv_types::{Attributes, Change, Condition, Item, Outcome, Value, Version, Write};
use s3s::{S3Result, s3_error};

/// `None` for the mark of release 0.3.0, which doesn't count, and so stays.
fn count(record: &Item) -> Option<u64> {
    record.attributes.get(COMPLETING).map_or(Some(0), |count| count.parse().ok())
}

impl Call<'_> {
    /// Comes before a completion seals the bundle.
    pub(super) async fn count_completion(&self, upload: &Upload, target: &Target) -> S3Result {
        let timer = self.target(target.key.clone(), Some(format!("completing\n{}", upload.id())));
        loop {
            let record = self.store.head(&upload.record()).await?.ok_or_else(no_such_upload)?;
            if count(&record) == Some(0) {
                // It changes nothing. Its receipt is in the same range as a completion's, and expires no later.
                timer.write(0, Change::Delete, Condition::version(Version::default())).await?;
            } else if target.large.first_write().await.map_err(failed)?.is_some()
                || timer.large.first_write().await.map_err(failed)?.is_none()
            {
                return Err(s3_error!(NoSuchUpload, "an earlier attempt was cut short, and may have completed it"));
            }
            let count = count(&record).map(|count| (count + 1).to_string()).unwrap_or_default();
            if self.store.annotate(upload.record(), record, COMPLETING, count).await? {
                return Ok(());
            }
        }
    }

    /// For a completion that was counted, and then refused.
    pub(super) async fn discount_completion(&self, upload: &Upload) -> S3Result {
        while let Some(record) = self.store.head(&upload.record()).await?
            && let Some(count @ 1..) = count(&record)
        {
            // Read while this is the only one counted, so it is not the seal of a completion that begins later.
            let seal = match bundle_of(&record).filter(|_| count == 1) {
                Some(bundle) => self.large().seal_of(bundle).await.map_err(failed)?,
                None => None,
            };
            let others = (count > 1).then(|| (COMPLETING.to_owned(), (count - 1).to_string()));
            let attributes: Attributes =
                record.attributes.into_iter().filter(|(name, _)| name != COMPLETING).chain(others).collect();
            let (change, condition) = (put(Value::default(), attributes), Condition::version(record.version));
            let write = Write { key: upload.record(), change, condition, idempotency_key: None, permit: None };
            if let Outcome::Stored { .. } = self.store.write(write).await? {
                let Some(seal) = seal else { break };
                return seal.lift().await.map_err(failed);
            }
        }
        Ok(())
    }
}
