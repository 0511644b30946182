//! Removes uploads that have ended or been abandoned. Every node does this, and any step may be repeated or cut short.

use super::{PARTS, RECORDS, Upload};
use crate::{attributes::now_unix_ms, list::MAX_ENTRIES, store::Store};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_types::{Change, Key, Space, Span};
use s3s::S3Result;
use std::{sync::Weak, time::Duration};

const LEAST_INTERVAL: Duration = Duration::from_secs(1);
const DELETES_AT_ONCE: usize = 128;

/// Sweeps about 24 times in an upload's lifetime, at random so that nodes take turns, until the store is dropped.
pub async fn keep_sweeping(store: Weak<Store>, lifetime: Duration) {
    loop {
        tokio::time::sleep((lifetime / 24).max(LEAST_INTERVAL).mul_f64(rand::random_range(0.5..1.5))).await;
        let Some(store) = store.upgrade() else { return };
        let cutoff_unix_ms = now_unix_ms().saturating_sub(lifetime.as_millis() as u64);
        store.sweep("", cutoff_unix_ms).await;
    }
}

fn under(root: &str, prefix: &str) -> Span {
    Span::prefix(Key::new(Space::Internal, &format!("{root}{prefix}")))
}

impl Store {
    pub async fn drop_uploads_in(&self, bucket: &str) {
        self.sweep(&format!("{bucket}/"), u64::MAX).await;
    }

    /// Fails only if the upload may still be under way.
    pub(super) async fn drop_upload(&self, upload: &Upload) -> S3Result {
        self.change(upload.record(), Change::Delete).await?;
        if let Err(error) = self.drop_parts(upload).await {
            tracing::warn!(%error, "an upload's parts are left for the sweep");
        }
        Ok(())
    }

    async fn drop_parts(&self, upload: &Upload) -> S3Result {
        loop {
            let listing = self.list(upload.parts(), None, MAX_ENTRIES).await?;
            let keys: Vec<Key> = listing.items().map(|(key, _)| key.clone()).collect();
            let deletes = stream::iter(keys).map(|key| self.change(key, Change::Delete));
            deletes.buffer_unordered(DELETES_AT_ONCE).try_collect::<Vec<_>>().await?;
            if !listing.more {
                return Ok(());
            }
        }
    }

    /// Drops the uploads to keys under `prefix` that began before the cutoff, and then parts that have no record.
    async fn sweep(&self, prefix: &str, cutoff_unix_ms: u64) {
        let swept = async {
            self.drop_records(under(RECORDS, prefix), cutoff_unix_ms).await?;
            self.drop_orphans(under(PARTS, prefix)).await
        };
        if let Err(error) = swept.await {
            tracing::warn!(%error, "a sweep of abandoned uploads was cut short");
        }
    }

    async fn drop_records(&self, mut span: Span, cutoff_unix_ms: u64) -> S3Result {
        loop {
            let listing = self.list(span.clone(), None, MAX_ENTRIES).await?;
            for (key, record) in listing.items() {
                if record.modified_unix_ms < cutoff_unix_ms {
                    self.drop_upload(&Upload::of_record(key)).await?;
                }
            }
            let Some(last) = listing.last() else { return Ok(()) };
            span = span.from(&last.successor());
        }
    }

    async fn drop_orphans(&self, mut span: Span) -> S3Result {
        loop {
            let listing = self.list(span.clone(), None, MAX_ENTRIES).await?;
            let mut uploads: Vec<Upload> = listing.items().map(|(key, _)| Upload::of_part(key).0).collect();
            uploads.dedup();
            for upload in uploads {
                if self.head(&upload.record()).await?.is_none() {
                    self.drop_parts(&upload).await?;
                }
            }
            let Some(last) = listing.last() else { return Ok(()) };
            span = span.from(&last.successor());
        }
    }
}
