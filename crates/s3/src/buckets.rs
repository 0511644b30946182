//! Buckets. One is only a record that says that its name may be used: its objects are the keys under `name/`.

use crate::{
    attributes::{now_unix_ms, timestamp},
    call::{Call, Reply, span},
    error::{self, denied, failed},
    list::{self, owner},
};
use oncekv_access::{Records, Role};
use s3s::{S3Error, S3Response, S3Result, dto::*, s3_error};
use serde::{Deserialize, Serialize};

const REGION: &str = "us-east-1";
const MAX_BUCKETS: usize = 10_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct BucketRecord {
    created_unix_ms: u64,
}

/// Lets an edit of the registry fail in S3's terms.
struct Refusal(S3Error);

impl From<oncekv_types::Error> for Refusal {
    fn from(error: oncekv_types::Error) -> Self {
        Self(failed(error))
    }
}

impl Call<'_> {
    /// As in Amazon's `us-east-1`, creating a bucket that exists succeeds. Some clients do so before each upload.
    pub async fn create_bucket(&self, input: CreateBucketInput) -> Reply<CreateBucketOutput> {
        let CreateBucketConfiguration { bucket: kind, location, location_constraint } =
            input.create_bucket_configuration.unwrap_or_default();
        if kind.is_some() || location.is_some() {
            return Err(s3_error!(NotImplemented, "directory buckets are not supported"));
        }
        if location_constraint.is_some_and(|region| !["", REGION].contains(&region.as_str())) {
            let message = format!("the only region is {REGION}");
            return Err(error::custom(http::StatusCode::BAD_REQUEST, "InvalidLocationConstraint", message));
        }
        let name = &input.bucket;
        // The library has checked the other rules.
        if name.contains(".-") || name.contains("-.") {
            return Err(s3_error!(InvalidBucketName, "a dot can't be next to a dash"));
        }
        if !self.may_see(name) || self.store.buckets.get(name).await.map_err(failed)?.is_none() {
            self.grant.require_span(Role::ReadWrite, &span(name, "")).map_err(denied)?;
            self.record_bucket(name, &BucketRecord { created_unix_ms: now_unix_ms() }).await?;
        }
        Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{name}")) }))
    }

    async fn record_bucket(&self, name: &str, record: &BucketRecord) -> S3Result {
        let insert = |buckets: &mut Records<BucketRecord>| {
            buckets.entry(name.into()).or_insert_with(|| record.clone());
            if buckets.len() > MAX_BUCKETS {
                return Err(Refusal(s3_error!(TooManyBuckets, "a cluster holds at most {MAX_BUCKETS} buckets")));
            }
            Ok(())
        };
        self.store.buckets.change(insert).await.map_err(|Refusal(error)| error)
    }

    /// Other nodes take puts until they have seen the record go. So we look again after that, and if one got in, the
    /// bucket comes back.
    pub async fn delete_bucket(&self, input: DeleteBucketInput) -> Reply<DeleteBucketOutput> {
        let name = &input.bucket;
        let objects = self.objects(Role::ReadWrite, name, "").await?;
        let is_empty = async || S3Result::Ok(self.store.list(objects.clone(), None, 1).await?.entries.is_empty());
        let not_empty = || s3_error!(BucketNotEmpty, "the bucket still holds objects");
        if !is_empty().await? {
            return Err(not_empty());
        }
        let record = self.store.buckets.cached(name);
        let (Some(record), true) = (record, self.store.buckets.remove(name).await.map_err(failed)?) else {
            return Err(s3_error!(NoSuchBucket, "the bucket does not exist"));
        };
        let still_empty = is_empty().await;
        if !matches!(still_empty, Ok(true)) {
            self.record_bucket(name, &record).await.map_err(|_| failed(oncekv_types::Error::OutcomeUnknown))?;
            return Err(still_empty.err().unwrap_or_else(not_empty));
        }
        self.store.drop_uploads_in(name).await;
        Ok(S3Response::new(DeleteBucketOutput {}))
    }

    pub async fn head_bucket(&self, input: HeadBucketInput) -> Reply<HeadBucketOutput> {
        self.require_bucket(&input.bucket).await?;
        Ok(S3Response::new(HeadBucketOutput { bucket_region: Some(REGION.into()), ..Default::default() }))
    }

    /// No constraint is how S3 says `us-east-1`.
    pub async fn get_bucket_location(&self, input: GetBucketLocationInput) -> Reply<GetBucketLocationOutput> {
        self.require_bucket(&input.bucket).await?;
        Ok(S3Response::new(GetBucketLocationOutput { location_constraint: None }))
    }

    pub async fn list_buckets(&self, input: ListBucketsInput) -> Reply<ListBucketsOutput> {
        let limit = list::limit(input.max_buckets, MAX_BUCKETS)?.max(1);
        let wanted = |name: &str| {
            self.may_see(name)
                && name.starts_with(input.prefix.as_deref().unwrap_or_default())
                && name > input.continuation_token.as_deref().unwrap_or_default()
                && input.bucket_region.as_deref().is_none_or(|region| region == REGION)
        };
        let records = self.store.buckets.all().await.map_err(failed)?;
        let mut matching = records.into_iter().filter(|(name, _)| wanted(name)).map(|(name, record)| Bucket {
            name: Some(name),
            creation_date: timestamp(record.created_unix_ms),
            bucket_region: Some(REGION.into()),
        });
        let buckets: Vec<_> = matching.by_ref().take(limit).collect();
        let continuation_token = matching.next().and_then(|_| buckets.last()?.name.clone());
        let prefix = input.prefix.clone();
        Ok(S3Response::new(ListBucketsOutput { buckets: Some(buckets), continuation_token, owner: owner(), prefix }))
    }
}
