//! The one write with which a call changes an object. The store judges its conditions, and keeps its outcome for retries.

use super::{Target, Try, Written, applied, mismatch, options};
use crate::{
    call::{Call, bucket_of},
    catalog::no_such_bucket,
    conditions::{Conditions, precondition_failed},
    error,
};
use oncekv_types::{Attributes, Change, Condition, Outcome, ReceiptOptions};
use s3s::S3Result;

impl Call<'_> {
    /// A retry gets the first answer, although the condition no longer holds. `digests` are a copy's.
    pub async fn write_if(
        &self,
        target: &Target,
        change: Change,
        conditions: &Conditions,
        digests: Option<&Attributes>,
    ) -> S3Result<Written> {
        // The attempts under an id that calls may share are told apart by their bodies alone.
        if conditions.are_plain() && (digests.is_none() || target.shared_id.is_some()) {
            let outcome = self.write_object(target, Try::new(change, conditions.for_store())).await?;
            return applied(outcome)?.ok_or_else(precondition_failed);
        }
        Box::pin(target.take_chosen_key()).await?;
        let write = Try { options: options(digests), ..Try::new(change, conditions.for_store()) };
        match Box::pin(self.write_object(target, write)).await? {
            Outcome::ConditionFailed { current } => Err(conditions.refusal(current.is_some())),
            outcome => applied(outcome)?.ok_or_else(mismatch),
        }
    }

    /// A write that leaves no receipt unless it is applied.
    pub async fn write_tentatively(
        &self,
        target: &Target,
        change: Change,
        condition: Condition,
        digests: Option<&Attributes>,
    ) -> S3Result<Outcome> {
        let options = ReceiptOptions { is_tentative: true, ..options(digests) };
        self.write_object(target, Try { options, ..Try::new(change, condition) }).await
    }

    /// A put and the deletion of its bucket never both succeed, unless the object was deleted too.
    pub async fn write_object(&self, target: &Target, write: Try) -> S3Result<Outcome> {
        let bucket = bucket_of(&target.key);
        if write.change != Change::Delete && !self.store.buckets.keep(&bucket).await? {
            // A repeat only gets its first answer.
            target.applied_despite(&no_such_bucket()).await?.ok_or_else(no_such_bucket)?;
        }
        let write = self.with_chosen_id(&target.key, write).await?;
        let is_erasure = matches!(write.change, Change::Erase(_));
        let outcome = match &target.shared_id {
            Some(own) => self.write_with_shared_id(own, write).await?,
            None => target.write(write).await?,
        };
        if matches!(outcome, Outcome::Stored { .. })
            && !matches!(self.store.buckets.keep(&bucket).await, Ok(true))
            && !matches!(self.store.head(&target.key).await, Ok(None))
        {
            return Err(error::bucket_may_be_gone());
        }
        // As on Amazon, deleting a version that is gone succeeds.
        Ok(if is_erasure && outcome == Outcome::Unchanged { Outcome::Erased { was_marker: false } } else { outcome })
    }
}
