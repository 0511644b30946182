//! One signed request. Its methods here are the only way from a bucket and a name to a key, so none skips a check.

use crate::{
    admit::{Sent, XmlBody},
    catalog::{BucketRecord, no_such_bucket},
    chunks::Trailers,
    digests::Claims,
    error::denied,
    screen,
    signature::Signed,
    store::Store,
};
use http::{Extensions, HeaderMap, Uri};
use oncekv_access::{Grant, Role};
use oncekv_gate::Caller;
use oncekv_large::{Digest, Large};
use oncekv_types::{Key, Space, Span};
use s3s::{S3Request, S3Response, S3Result, s3_error};
use tokio::{sync::Semaphore, time::Instant};

/// Each takes about 20 reads, and a batch is charged for one call a key.
const MOST_LOOKS: usize = 32;

pub type Reply<T> = S3Result<S3Response<T>>;

pub struct Call<'a> {
    pub store: &'a Store,
    pub grant: Grant,
    pub caller: Caller,
    pub uri: Uri,
    pub headers: HeaderMap,
    pub arrived: Instant,
    pub trailers: Option<Trailers>,
    pub extensions: Extensions,
    /// A permit for each key whose flags are being read.
    pub looks: Semaphore,
}

impl<'a> Call<'a> {
    pub fn split<T>(store: &'a Store, request: S3Request<T>) -> (Self, T) {
        let S3Request { input, mut extensions, .. } = request;
        let Sent { uri, headers, arrived } = extensions.remove().expect("it was prepared for the library");
        let Signed { trailers, .. } = extensions.remove().expect("its signature was checked");
        let grant = extensions.remove().expect("admission leaves a grant");
        let caller = extensions.remove().expect("the gate names the caller");
        (
            Self {
                store,
                grant,
                caller,
                uri,
                headers,
                arrived,
                trailers,
                extensions,
                looks: Semaphore::new(MOST_LOOKS),
            },
            input,
        )
    }

    /// Checks the XML that the library has parsed, if there was any.
    pub async fn verify_xml(&self) -> S3Result {
        let Some(xml) = self.extensions.get().and_then(XmlBody::take) else { return Ok(()) };
        // A policy is JSON.
        if screen::parameter(&self.uri, "policy").is_none() {
            crate::skipped_xml::refuse(&xml)?;
        }
        let mut claims = Claims::of(&self.headers)?;
        // When an upload is completed, a checksum is that of the object.
        claims.algorithm.take_if(|_| screen::parameter(&self.uri, "uploadId").is_some());
        claims.verify(self, claims.digests().fed(xml).await).map(drop)
    }

    pub fn large(&self) -> Large {
        Large::new(self.store.service.clone(), self.store.gate.clone(), self.caller.clone())
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        screen::text(&self.headers, name)
    }

    /// The key of an object that the caller may use in this role, in a bucket that exists.
    pub async fn object(&self, role: Role, bucket: &str, name: &str) -> S3Result<Key> {
        let key = self.key(role, bucket, name)?;
        self.require_bucket(bucket).await?;
        Ok(key)
    }

    /// For a write, which looks for the bucket only once it can keep its refusal.
    pub fn key(&self, role: Role, bucket: &str, name: &str) -> S3Result<Key> {
        if name.is_empty() {
            return Err(s3_error!(InvalidArgument, "an object's name can't be empty"));
        }
        let key = Key::user(&format!("{bucket}/{name}"))
            .map_err(|error| s3_error!(KeyTooLongError, "{error}, counting the bucket and a slash"))?;
        self.grant.require_key(role, &key).map_err(denied)?;
        Ok(key)
    }

    /// The keys of the objects whose names begin with `prefix`, under the same checks.
    pub async fn objects(&self, role: Role, bucket: &str, prefix: &str) -> S3Result<Span> {
        self.grant.require_span(role, &span(bucket, prefix)).map_err(denied)?;
        self.require_bucket(bucket).await?;
        // The key `bucket/` would be an object with no name.
        Ok(span(bucket, prefix).from(&span(bucket, "").start.successor()))
    }

    /// For a change that goes through no leader of the objects whose names begin so.
    pub async fn refuse_in_copy(&self, bucket: &str, name: &str) -> S3Result {
        self.store.access.refuse_in_copy(&format!("{bucket}/{name}")).await.map_err(crate::error::failed)
    }

    pub fn may_see(&self, bucket: &str) -> bool {
        self.grant.overlaps(&span(bucket, ""))
    }

    pub async fn require_bucket(&self, bucket: &str) -> S3Result<BucketRecord> {
        if !self.may_see(bucket) {
            return Err(denied(oncekv_access::AccessError::OutsidePrefix));
        }
        self.store.buckets.find(bucket).await?.ok_or_else(no_such_bucket)
    }
}

/// A page can't set `User-Agent`, and uses the other.
pub fn agent_words(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let agents = ["user-agent", "x-amz-user-agent"].into_iter().filter_map(|name| screen::text(headers, name));
    agents.flat_map(|agent| agent.split(' '))
}

/// Whether a word of the user agent begins with one of these.
pub fn is_from(headers: &HeaderMap, clients: &[&str]) -> bool {
    agent_words(headers).any(|word| clients.iter().any(|start| word.starts_with(start)))
}

pub fn is_from_botocore(headers: &HeaderMap) -> bool {
    is_from(headers, &["aws-cli/", "Botocore/"])
}

/// The bucket of an object's key.
pub fn bucket_of(object: &Key) -> String {
    object.name().split('/').next().unwrap_or_default().into()
}

pub fn span(bucket: &str, prefix: &str) -> Span {
    Span::prefix(Key::new(Space::User, &format!("{bucket}/{prefix}")))
}
