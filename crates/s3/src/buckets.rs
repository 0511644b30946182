//! The operations on buckets.

use crate::{
    attributes::timestamp,
    call::{Call, Reply, span},
    catalog::{BucketRecord, MAX_BUCKETS},
    cors::Rule,
    error::{denied, failed},
    list::{self, owner},
    once::is_passing,
    store::counted_answer,
};
use oncekv_access::Role;
use oncekv_gate::Caller;
use oncekv_types::{Error, Scan};
use s3s::{S3ErrorCode as Code, S3Response, S3Result, dto::*, s3_error};

const REGION: &str = "us-east-1";

pub fn is_bucket_name(name: &str) -> bool {
    s3s::path::check_bucket_name(name) && !name.contains(".-") && !name.contains("-.")
}

impl Call<'_> {
    /// As in Amazon's `us-east-1`, creating a bucket that exists succeeds. Some clients do so before each upload.
    /// SDKs name the region that they are set to, and any will do, as it does in a signature.
    pub async fn create_bucket(&self, input: CreateBucketInput) -> Reply<CreateBucketOutput> {
        let CreateBucketConfiguration { bucket: kind, location, location_constraint: _ } =
            input.create_bucket_configuration.unwrap_or_default();
        if kind.is_some() || location.is_some() {
            return Err(s3_error!(NotImplemented, "directory buckets are not supported"));
        }
        let name = &input.bucket;
        // The library has checked the other rules.
        if !is_bucket_name(name) {
            return Err(s3_error!(InvalidBucketName, "a dot can't be next to a dash"));
        }
        match self.grant.require_access_key().and(self.grant.require_span(Role::ReadWrite, &span(name, ""))) {
            Ok(()) => self.create_if_absent(name).await?,
            Err(_) if self.may_see(name) && self.store.buckets.find(name).await?.is_some() => {}
            Err(error) => return Err(denied(error)),
        }
        Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{name}")) }))
    }

    /// Finding it is kept as a refusal is, so that a retry doesn't bring it back.
    async fn create_if_absent(&self, name: &str) -> S3Result {
        let once = self.idempotency_key_for(|| format!("create {name}"))?;
        let create = async {
            // It comes before any deletion that is under way.
            if self.store.buckets.find(name).await?.is_some() {
                return Err(Code::BucketAlreadyOwnedByYou.into());
            }
            self.refuse_in_copy(name, "").await?;
            // The deletion of an earlier bucket of this name may have been cut short.
            self.store.drop_stray_rules(name).await.map_err(|_| failed(Error::Unavailable))?;
            self.store.buckets.unless_in_copy(&self.store.access, name).create(&self.grant, name, once.as_deref()).await
        };
        match self
            .keeping_refusals(name, once.as_deref(), &[Code::BucketAlreadyOwnedByYou, Code::TooManyBuckets], create)
            .await
        {
            Err(found) if *found.code() == Code::BucketAlreadyOwnedByYou => Ok(()),
            answer => answer,
        }
    }

    pub async fn delete_bucket(&self, input: DeleteBucketInput) -> Reply<DeleteBucketOutput> {
        let name = &input.bucket;
        self.grant.require_span(Role::ReadWrite, &span(name, "")).map_err(denied)?;
        let (once, buckets) = (self.idempotency_key_for(|| format!("delete {name}"))?, &self.store.buckets);
        let kept = [Code::NoSuchBucket, Code::BucketNotEmpty];
        let delete = self.keeping_refusals(name, once.as_deref(), &kept, self.delete_if_empty(name, once.as_deref()));
        // A retry must not even begin on a bucket that has been made again.
        if !buckets.has_applied(once.as_deref()).await?
            && let Err(refusal) = Box::pin(delete).await
            && (is_passing(&refusal) || !buckets.has_applied(once.as_deref()).await?)
        {
            return Err(refusal);
        }
        self.store.drop_stray_rules(name).await.map_err(|_| failed(Error::OutcomeUnknown))?;
        Ok(S3Response::new(DeleteBucketOutput {}))
    }

    async fn delete_if_empty(&self, name: &str, once: Option<&str>) -> S3Result {
        let (objects, bucket) = (self.objects(Role::ReadWrite, name, "").await?, self.require_bucket(name).await?);
        self.refuse_in_copy(name, "").await?;
        let is_empty = || async {
            let scan = Scan { versions: self.versioning(name).await?.is_some(), ..Scan::of(objects.clone()) };
            Ok(self.store.list_objects_and_versions(&Caller::default(), &scan, &objects, 1).await?.entries.is_empty())
        };
        let pause = || async { self.store.align_lifecycle(name).await.map_err(|_| failed(Error::Unavailable)) };
        let buckets = self.store.buckets.unless_in_copy(&self.store.access, name);
        if let Err(refusal) = buckets.delete(name, once, is_empty, pause).await {
            if !is_passing(&refusal) && self.store.paused_buckets().contains(name) {
                let _or_a_sweep_resumes_it = self.store.align_lifecycle(name).await;
            }
            return Err(refusal);
        }
        // It is still there if another attempt had deleted the one before it.
        if self.store.buckets.cached(name).is_none_or(|now| now.created_unix_ms != bucket.created_unix_ms) {
            self.store.drop_uploads_in(name, bucket).await;
        }
        Ok(())
    }

    pub async fn set_cors(&self, name: &str, rules: Vec<Rule>) -> S3Result {
        let asked = format!("cors {name} {}", serde_json::to_string(&rules).expect("they are only text"));
        self.set_in_bucket(name, asked, |bucket| (bucket.cors, bucket.is_cors_held) = (rules[..].into(), false)).await
    }

    /// `asked` tells the change from others.
    pub async fn set_in_bucket(&self, name: &str, asked: String, set: impl Fn(&mut BucketRecord)) -> S3Result {
        let once = self.idempotency_key_for(|| asked)?;
        self.refuse_in_copy(name, "").await?;
        let buckets = self.store.buckets.unless_in_copy(&self.store.access, name);
        let set = buckets.set(&self.grant, name, once.as_deref(), set);
        self.keeping_refusals(name, once.as_deref(), &[Code::NoSuchBucket, Code::InvalidRequest], set).await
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
        // The list, and then its XML. A name has at most 63 bytes.
        let size_bytes =
            |list: &S3Result<ListBucketsOutput>| 400 * list.iter().flat_map(|it| &it.buckets).flatten().count();
        let list = async || Ok(self.buckets_for(&input).await);
        let (list, share) = self.store.gate.counted(&self.caller, list, size_bytes).await.map_err(failed)?;
        Ok(counted_answer(list?, share))
    }

    async fn buckets_for(&self, input: &ListBucketsInput) -> S3Result<ListBucketsOutput> {
        let limit = list::limit(input.max_buckets, MAX_BUCKETS)?.max(1);
        let wanted = |name: &str| {
            self.may_see(name)
                && name.starts_with(input.prefix.as_deref().unwrap_or_default())
                && name > input.continuation_token.as_deref().unwrap_or_default()
                && input.bucket_region.as_deref().is_none_or(|region| region == REGION)
        };
        let records = self.store.buckets.all().await?;
        let mut matching = records.into_iter().filter(|(name, _)| wanted(name)).map(|(name, record)| Bucket {
            name: Some(name),
            creation_date: timestamp(record.created_unix_ms),
            bucket_region: Some(REGION.into()),
        });
        let buckets: Vec<_> = matching.by_ref().take(limit).collect();
        let continuation_token = matching.next().and_then(|_| buckets.last()?.name.clone());
        let prefix = input.prefix.clone();
        Ok(ListBucketsOutput { buckets: Some(buckets), continuation_token, owner: owner(), prefix })
    }
}
