//! Removes uploads that have ended or been abandoned. Every node does this, and any step may be repeated or cut short.
//!
//! No single clock decides that an upload is abandoned. It must be old by the time of day, or dated ahead of that, and must also have sat
//! through a lifetime of sweeps. A clock that jumps, by whatever amount, brings forward one sweep.

use super::{COMPLETING, PARTS, RECORDS, TIME_TO_TIDY, Upload, begun_unix_ms, bundle_of, is_in};
use crate::{catalog::BucketRecord, store::Store};
use futures_util::{TryStreamExt, future::ready};
use oncekv_gate::Caller;
use oncekv_large::{Large, Rounds, Wait};
use oncekv_types::{Change, Item, Key, Space, Span, Value};
use s3s::S3Result;
use std::{collections::HashMap, sync::Weak, time::Duration};

const LIFETIME: Wait = Wait { attribute: "s3-sweeps", length: 24, stored_from: 1, step: |_| 1 };
/// A completion that is under way has ended by then.
const COMPLETES_WITHIN: Duration = oncekv_types::timeouts::ANSWER_BEGINS_WITHIN;
const DELETES_AT_ONCE: usize = 128;
const UPLOADS_AT_ONCE: usize = 16;

/// For each upload's record, the sweeps that it has sat through.
type Counts = HashMap<Key, Rounds>;

/// Sweeps until the store is dropped.
pub async fn keep_sweeping(store: Weak<Store>, lifetime: Duration) {
    let mut counts = Counts::new();
    loop {
        tokio::time::sleep(lifetime / LIFETIME.length).await;
        let Some(store) = store.upgrade() else { return };
        let swept = async {
            counts = store.drop_abandoned(&counts, lifetime).await?;
            store.drop_orphans("").await
        };
        if let Err(error) = swept.await {
            tracing::warn!(%error, "a sweep of abandoned uploads was cut short");
        }
    }
}

pub(super) fn under(root: &str, prefix: &str) -> Span {
    Span::prefix(Key::new(Space::Internal, &format!("{root}{prefix}")))
}

impl Store {
    /// For a bucket that has been deleted. No request finds its uploads any more, so it waits only for a moment.
    pub async fn drop_uploads_in(&self, name: &str, bucket: BucketRecord) {
        let (store, span) = (self.clone(), under(RECORDS, &format!("{name}/")));
        let drop_all = tokio::spawn(async move {
            let records = store.list_all(span).try_filter(|(_, record)| ready(is_in(&bucket, record)));
            let abandon = async |(key, record)| store.abandon(&Upload::of_record(&key), &record).await;
            if let Err(error) = records.try_for_each_concurrent(UPLOADS_AT_ONCE, abandon).await {
                tracing::warn!(%error, "a deleted bucket's uploads are left for the sweep");
            }
        });
        let _or_it_goes_on = tokio::time::timeout(TIME_TO_TIDY, drop_all).await;
    }

    /// Drops an upload that will never be completed.
    async fn abandon(&self, upload: &Upload, record: &Item) -> S3Result {
        self.change(upload.record(), Change::Delete).await?;
        self.clear_away(upload, record).await;
        Ok(())
    }

    /// Follows the deletion of such an upload's record, and has its pieces go soon.
    pub(super) async fn clear_away(&self, upload: &Upload, record: &Item) {
        self.try_to_drop_parts(upload).await;
        if let Some(bundle) = bundle_of(record) {
            let large = Large::new(self.service.clone(), self.gate.clone(), Caller::default());
            let _or_it_is_collected_later = large.discard(bundle).await;
        }
    }

    /// Fails only if the upload may still be under way. No request finds its parts once its record is gone, so nobody waits for those.
    pub(super) async fn end_upload(&self, upload: &Upload) -> S3Result {
        self.change(upload.record(), Change::Delete).await?;
        let (store, upload) = (self.clone(), upload.clone());
        tokio::spawn(async move { store.try_to_drop_parts(&upload).await });
        Ok(())
    }

    async fn try_to_drop_parts(&self, upload: &Upload) {
        if let Err(error) = self.drop_parts(upload).await {
            tracing::warn!(%error, "an upload's parts are left for the sweep");
        }
    }

    async fn drop_parts(&self, upload: &Upload) -> S3Result {
        let deletes = self.list_all(upload.parts()).map_ok(|(key, _)| self.change(key, Change::Delete));
        deletes.try_buffer_unordered(DELETES_AT_ONCE).try_for_each(async |_| Ok(())).await
    }

    /// Returns the counts of the uploads that stay.
    async fn drop_abandoned(&self, before: &Counts, lifetime: Duration) -> S3Result<Counts> {
        let (mut records, mut counts) = (self.list_all(under(RECORDS, "")), Counts::new());
        while let Some((key, record)) = records.try_next().await? {
            let counted = before.get(&key).copied();
            let sweeps = LIFETIME.count(&*self.service, &key, &record, &Value::default(), counted).await;
            let is_recent = self.gate.clocks().unix_ms.abs_diff(begun_unix_ms(&key)) <= lifetime.as_millis() as u64;
            if sweeps.is_over && !is_recent {
                self.abandon(&Upload::of_record(&key), &record).await?;
            } else {
                counts.insert(key, sweeps);
            }
        }
        Ok(counts)
    }

    /// For a purge. An upload whose completion was cut short may have become an object, of which its parts are a copy.
    pub async fn drop_ended(&self) -> S3Result {
        let is_completing = |record: &Item| record.attributes.contains_key(COMPLETING);
        let records = self.list_all(under(RECORDS, ""));
        let completing = records.try_filter_map(async |(key, record)| Ok(is_completing(&record).then_some(key)));
        let completing: Vec<Key> = completing.try_collect().await?;
        if !completing.is_empty() {
            tokio::time::sleep(COMPLETES_WITHIN).await;
        }
        for key in completing {
            if let Some(record) = self.head(&key).await?.filter(is_completing) {
                self.abandon(&Upload::of_record(&key), &record).await?;
            }
        }
        self.drop_orphans("").await
    }

    /// For the purge of a prefix.
    pub async fn drop_all_under(&self, prefix: &str) -> S3Result {
        for name in super::purged_names(prefix) {
            let mut records = self.list_all(under(RECORDS, &name));
            while let Some((key, record)) = records.try_next().await? {
                // Another object's name may go on with a zero byte.
                if name == prefix || !key.name()[RECORDS.len() + name.len()..].contains('\0') {
                    self.abandon(&Upload::of_record(&key), &record).await?;
                }
            }
            self.drop_orphans(&name).await?;
        }
        Ok(())
    }

    async fn drop_orphans(&self, prefix: &str) -> S3Result {
        let (mut parts, mut last) = (self.list_all(under(PARTS, prefix)), None);
        while let Some((key, _)) = parts.try_next().await? {
            let (upload, _) = Upload::of_part(&key);
            if last.as_ref() != Some(&upload) && self.head(&upload.record()).await?.is_none() {
                self.drop_parts(&upload).await?;
            }
            last = Some(upload);
        }
        Ok(())
    }
}
