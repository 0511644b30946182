//! The list of buckets, of which every node keeps a copy. A bucket is only a record that says that its name may be
//! used: its objects are the keys under `name/`.
//!
//! A bucket is deleted in three steps: mark it, wait until every node has the mark, and remove it if it is still empty
//! and still marked. A put clears any mark that it meets, before its write and again after it. So either the deletion
//! sees the object, or the put sees the deletion. A mark that a crash left behind does no harm.

mod backup;

use crate::{
    cors::{self, Rule},
    error::failed,
    policy::Policy,
};
use oncekv_access::{Access, Grant, Records, Registry};
use oncekv_gate::Gate;
use oncekv_service::Service;
use oncekv_types::{LATEST_UNIX_MS, MAX_VALUE_BYTES, ReceiptOptions};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub use oncekv_api::MAX_BUCKETS;

const DELETION_TRIES: usize = 3;
/// The list is one value, and this leaves room for the most buckets that have no rules.
const MAX_BYTES_WITH_RULES: usize = MAX_VALUE_BYTES / 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BucketRecord {
    pub created_unix_ms: u64,
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub cors: Arc<[Rule]>,
    /// Format 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub policy: Option<Arc<Policy>>,
    /// `recover` may have brought them back, so they allow nothing until they are confirmed or set again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cors_held: bool,
    /// The same for the policy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_policy_held: bool,
    /// Format 5. Until it has had versioning or a lifecycle, its requests need no look at the cluster's rules.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_rules: bool,
    /// Names the deletion that is under way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    mark: Option<u32>,
}

impl BucketRecord {
    fn is_valid(&self) -> bool {
        self.created_unix_ms <= LATEST_UNIX_MS && cors::check(&self.cors).is_ok()
    }

    pub fn is_being_deleted(&self) -> bool {
        self.mark.is_some()
    }

    fn set_held(&mut self, is_held: bool) -> bool {
        let before = (self.is_cors_held, self.is_policy_held);
        (self.is_cors_held, self.is_policy_held) = (is_held && !self.cors.is_empty(), is_held && self.policy.is_some());
        before != (self.is_cors_held, self.is_policy_held)
    }

    fn unmarked(self) -> Self {
        Self { mark: None, ..self }
    }
}

/// Whether a request can name such a bucket.
fn is_name(name: &str) -> bool {
    s3s::path::check_bucket_name(name)
}

/// Release 0.2.0 took any record from a restore.
fn mend(buckets: &mut Records<BucketRecord>) {
    buckets.retain(|name, _| is_name(name));
    for record in buckets.values_mut() {
        record.created_unix_ms = record.created_unix_ms.min(LATEST_UNIX_MS);
    }
}

fn size_bytes(buckets: &Records<BucketRecord>) -> usize {
    serde_json::to_vec(buckets).expect("records have text keys").len()
}

fn under<'a>(
    buckets: &'a Records<BucketRecord>,
    caller: &Grant,
) -> impl Iterator<Item = (&'a String, &'a BucketRecord)> {
    buckets.iter().filter(|(name, _)| name.starts_with(&caller.prefix) || caller.prefix.strip_suffix('/') == Some(name))
}

/// Lets an edit of the registry fail in S3's terms.
struct Refusal(S3Error);

impl From<oncekv_types::Error> for Refusal {
    fn from(error: oncekv_types::Error) -> Self {
        Self(failed(error))
    }
}

pub fn no_such_bucket() -> S3Error {
    s3_error!(NoSuchBucket, "the bucket does not exist")
}

fn not_empty() -> S3Error {
    s3_error!(BucketNotEmpty, "the bucket still holds objects")
}

#[derive(Clone)]
pub struct Catalog {
    registry: Arc<Registry<BucketRecord>>,
    writer: Arc<dyn Service>,
    gate: Arc<Gate>,
    /// Held while a backup's records are parsed, which can take ten times their text.
    parsing: Arc<tokio::sync::Mutex<()>>,
}

impl Catalog {
    pub fn start(service: Arc<dyn Service>, gate: Arc<Gate>) -> Self {
        let registry = Registry::start(service.clone(), "s3-buckets", Some(BucketRecord::set_held));
        Self { registry, writer: service, gate, parsing: Arc::default() }
    }

    /// The same list, which makes its changes through `writer`.
    pub fn through(&self, writer: Arc<dyn Service>) -> Self {
        Self { writer, ..self.clone() }
    }

    /// The same list, for a client's change of this bucket. None applies once a lock of its keys has been answered.
    pub fn unless_in_copy(&self, access: &Access, name: &str) -> Self {
        self.through(access.unless_in_copy(self.writer.clone(), &format!("{name}/")))
    }

    pub fn exported(&self) -> Arc<dyn oncekv_access::Exported> {
        Arc::new(self.clone())
    }

    pub async fn find(&self, name: &str) -> S3Result<Option<BucketRecord>> {
        let record = self.registry.get(name).await.map_err(failed)?;
        if record.as_ref().is_none_or(|record| record.mark.is_none()) {
            return Ok(record);
        }
        self.current(name).await.map_err(failed)
    }

    /// As of now.
    pub async fn current(&self, name: &str) -> Result<Option<BucketRecord>, oncekv_types::Error> {
        self.registry.refresh().await?;
        Ok(self.registry.cached(name))
    }

    /// From this node's copy alone.
    pub fn cached(&self, name: &str) -> Option<BucketRecord> {
        self.registry.cached(name)
    }

    pub async fn all(&self) -> S3Result<Records<BucketRecord>> {
        self.valid_records().await.map_err(failed)
    }

    async fn valid_records(&self) -> Result<Records<BucketRecord>, oncekv_types::Error> {
        let mut buckets = self.registry.all().await?;
        mend(&mut buckets);
        Ok(buckets)
    }

    /// Makes any deletion that is under way fail. False if the bucket is gone.
    pub async fn keep(&self, name: &str) -> S3Result<bool> {
        match self.find(name).await? {
            Some(BucketRecord { mark: Some(_), .. }) => {
                let unmark = |buckets: &mut Records<BucketRecord>| {
                    buckets.entry(name.into()).and_modify(|record| record.mark = None);
                    Ok(())
                };
                self.change(None, unmark).await?;
                Ok(self.cached(name).is_some())
            }
            record => Ok(record.is_some()),
        }
    }

    pub async fn create(&self, caller: &Grant, name: &str, once: Option<&str>) -> S3Result {
        let record = BucketRecord { created_unix_ms: self.gate.clocks().unix_ms, ..BucketRecord::default() };
        self.change(once, |buckets| {
            buckets.entry(name.into()).or_insert_with(|| record.clone());
            if buckets.len() > MAX_BUCKETS {
                return Err(s3_error!(TooManyBuckets, "a cluster holds at most {MAX_BUCKETS} buckets"));
            }
            if !caller.has_share(under(buckets, caller).count(), buckets.len(), MAX_BUCKETS) {
                return Err(s3_error!(TooManyBuckets, "this key's buckets would leave too few for others"));
            }
            Ok(())
        })
        .await
    }

    pub async fn has_applied(&self, once: Option<&str>) -> S3Result<bool> {
        self.registry.has_applied(once).await.map_err(failed)
    }

    /// `prepare` is the last step before the removal.
    pub async fn delete<E, P>(
        &self,
        name: &str,
        once: Option<&str>,
        is_empty: impl Fn() -> E,
        prepare: impl Fn() -> P,
    ) -> S3Result
    where
        E: Future<Output = S3Result<bool>>,
        P: Future<Output = S3Result>,
    {
        // A put that has cleared the mark may have stored nothing, so it looks again.
        for _ in 0..DELETION_TRIES {
            if !is_empty().await? {
                return Err(not_empty());
            }
            // Deletions that meet share one mark, so that they don't fail each other.
            let own = oncekv_runtime::random();
            self.change(None, |buckets| {
                Ok(_ = buckets.get_mut(name).ok_or_else(no_such_bucket)?.mark.get_or_insert(own))
            })
            .await?;
            let Some(mark) = self.cached(name).ok_or_else(no_such_bucket)?.mark else { continue };
            self.settle().await?;
            if !is_empty().await? {
                self.keep(name).await?;
                return Err(not_empty());
            }
            prepare().await?;
            let remove = |buckets: &mut Records<BucketRecord>| match buckets.remove(name) {
                Some(record) if record.mark != Some(mark) => Err(s3_error!(OperationAborted)),
                _ => Ok(()),
            };
            match self.change(once, remove).await {
                Err(error) if *error.code() == S3ErrorCode::OperationAborted => {}
                ended => return ended,
            }
        }
        Err(failed(oncekv_types::Error::Unavailable))
    }

    /// Changes its CORS rules or its policy, and returns once that holds on every node.
    pub async fn set(
        &self,
        caller: &Grant,
        name: &str,
        once: Option<&str>,
        set: impl Fn(&mut BucketRecord),
    ) -> S3Result {
        self.change(once, |buckets| {
            let before_bytes = size_bytes(buckets);
            set(buckets.get_mut(name).ok_or_else(no_such_bucket)?);
            let own = Records::from_iter(under(buckets, caller).map(|(name, it)| (name.clone(), it.clone())));
            let (bytes, most) = (size_bytes(buckets), MAX_BYTES_WITH_RULES);
            if bytes > before_bytes && (bytes > most || !caller.has_share(size_bytes(&own), bytes, most)) {
                let message =
                    format!("all buckets' rules and policies may take {most} bytes, and this key only a share");
                return Err(s3_error!(InvalidRequest, "{message}"));
            }
            Ok(())
        })
        .await?;
        self.settle().await
    }

    /// Gives the bucket's date, if it exists.
    pub async fn note_rules(&self, name: &str) -> S3Result<Option<u64>> {
        if self.current(name).await.map_err(failed)?.is_some_and(|bucket| !bucket.has_rules) {
            self.change(None, |buckets| Ok(_ = buckets.entry(name.into()).and_modify(|it| it.has_rules = true)))
                .await?;
        }
        Ok(self.cached(name).map(|bucket| bucket.created_unix_ms))
    }

    /// Returns once the changes so far hold on every node.
    pub async fn settle(&self) -> S3Result {
        self.registry.settle().await.map_err(failed)
    }

    /// `once` is an idempotency key.
    async fn change(&self, once: Option<&str>, edit: impl Fn(&mut Records<BucketRecord>) -> S3Result) -> S3Result {
        self.edit(once, |buckets| edit(buckets).map_err(Refusal)).await.map_err(|Refusal(error)| error)
    }

    async fn edit<E: From<oncekv_types::Error>>(
        &self,
        once: Option<&str>,
        edit: impl Fn(&mut Records<BucketRecord>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mend_and_edit = |buckets: &mut _| {
            mend(buckets);
            edit(buckets)
        };
        let options = Some(ReceiptOptions { is_tentative: true, ..ReceiptOptions::default() });
        self.registry.change_once(&*self.writer, once, options, mend_and_edit).await
    }
}
