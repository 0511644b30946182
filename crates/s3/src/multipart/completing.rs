//! Counts, on an upload's record, the completions that may have written its object.
//!
//! A purge ends an upload with such a count, as its parts may be a copy of a deleted object. So the count goes again,
//! and its bundle is opened again, once every completion has been refused.
//!
//! A count that stays is from a completion that was cut short. Whether that one was applied shows only in its receipt, so
//! no other may go on once such a receipt could have expired.
//!
//! Invariant: all completions that are counted together name the same parts, and write under the first one's name. So at
//! most one of them applies.

use super::{COMPLETING, COMPLETION, Upload, bundle_of, no_such_upload};
use crate::{attributes::UPLOAD, call::Call, error::failed, once::Target, write::put};
use oncekv_types::{Attributes, Condition, Item, Outcome, ReceiptOptions, Value, Write};
use s3s::{S3Result, s3_error};

/// `None` for the mark of release 0.3.0, which doesn't count, and so stays.
fn count(record: &Item) -> Option<u64> {
    record.attributes.get(COMPLETING).map_or(Some(0), |count| count.parse().ok())
}

/// The name and the ETag of the completions that are counted.
fn counted(record: &Item) -> Option<(&str, &str)> {
    record.attributes.get(COMPLETION).filter(|_| count(record) != Some(0))?.split_once(' ')
}

impl Call<'_> {
    /// Its receipt is in the same range as a completion's, and expires no later.
    fn timer(&self, upload: &Upload) -> Target {
        self.target(upload.object(), Some(format!("completing\n{}", upload.id())))
    }

    /// Comes before a completion is counted on this record.
    pub(super) async fn time_completion(&self, upload: &Upload, record: &Item) -> S3Result {
        if count(record) == Some(0) { self.timer(upload).leave_receipt().await } else { Ok(()) }
    }

    /// Comes before a completion prepares the bundle. `own` is its name, and `etag` that of its object. Returns how to write.
    pub(super) async fn count_completion(
        &self,
        upload: &Upload,
        mut record: Item,
        own: &str,
        etag: &str,
    ) -> S3Result<Target> {
        let timer = self.timer(upload);
        loop {
            let (name, counted_etag) = counted(&record).unwrap_or((own, etag));
            let target = self.conditional_target(upload.object(), Some(name.into()), false);
            if count(&record) != Some(0) {
                let is_applied = target.large.first_write().await.map_err(failed)?.is_some();
                let is_timed = timer.large.first_write().await.map_err(failed)?.is_some();
                if is_applied || !is_timed {
                    return Err(s3_error!(NoSuchUpload, "an earlier attempt was cut short, and may have completed it"));
                }
                if counted_etag != etag {
                    return Err(s3_error!(OperationAborted, "another completion is under way, or was cut short"));
                }
            }
            let completion = format!("{name} {etag}");
            record.attributes.insert(COMPLETION.into(), completion);
            let count = count(&record).map(|count| (count + 1).to_string()).unwrap_or_default();
            if self.store.annotate(upload.record(), record, COMPLETING, count).await? {
                return Ok(target);
            }
            record = self.store.head(&upload.record()).await?.ok_or_else(no_such_upload)?;
            self.time_completion(upload, &record).await?;
        }
    }

    /// Takes the name under which the counted completions would write. False if one of them has done so already.
    pub(super) async fn bar_completions(&self, upload: &Upload, record: &Item) -> S3Result<bool> {
        let Some((name, _)) = counted(record) else { return Ok(true) };
        let options = ReceiptOptions { lasts_long: true, ..ReceiptOptions::default() };
        let target = self.conditional_target(upload.object(), Some(name.into()), false);
        let first = target.large.settle(options).await.map_err(failed)?;
        // The object shows it for longer than a receipt does.
        let object = self.store.head(&upload.object()).await?;
        Ok(!first.outcome.took_effect() && object.is_none_or(|it| it.attributes.get(UPLOAD) != Some(upload.id())))
    }

    /// For a completion that was counted, and then refused.
    pub(super) async fn discount_completion(&self, upload: &Upload) -> S3Result {
        while let Some(record) = self.store.head(&upload.record()).await?
            && let Some(count @ 1..) = count(&record)
        {
            // Read while this is the only one counted, so it was not prepared by a completion that begins later.
            let preparation = match bundle_of(&record).filter(|_| count == 1) {
                Some(bundle) => self.large().preparation_of(bundle).await.map_err(failed)?,
                None => None,
            };
            let others = (count > 1).then(|| (COMPLETING.to_owned(), (count - 1).to_string()));
            let attributes: Attributes =
                record.attributes.into_iter().filter(|(name, _)| name != COMPLETING).chain(others).collect();
            let (change, condition) = (put(Value::default(), attributes), Condition::version(record.version));
            let write = Write::new(upload.record(), change, condition);
            if let Outcome::Stored { .. } = self.store.write(write).await? {
                let Some(preparation) = preparation else { break };
                return preparation.undo().await.map_err(failed);
            }
        }
        Ok(())
    }
}
