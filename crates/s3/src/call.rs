//! One signed request. Its methods here are the only way from a bucket and a name to a key, so none skips a check.

use crate::{
    error::{denied, failed},
    screen,
    store::Store,
};
use http::{Extensions, HeaderMap, Uri};
use oncekv_access::{Grant, Role};
use oncekv_gate::Caller;
use oncekv_types::{Key, MAX_IDEMPOTENCY_KEY_BYTES, Space, Span};
use s3s::{S3Request, S3Response, S3Result, TrailingHeaders, s3_error};

pub type Reply<T> = S3Result<S3Response<T>>;

pub struct Call<'a> {
    pub store: &'a Store,
    pub grant: Grant,
    pub caller: Caller,
    pub uri: Uri,
    pub headers: HeaderMap,
    pub trailers: Option<TrailingHeaders>,
    pub extensions: Extensions,
}

impl<'a> Call<'a> {
    pub fn split<T>(store: &'a Store, request: S3Request<T>) -> (Self, T) {
        let S3Request { input, uri, headers, mut extensions, trailing_headers: trailers, .. } = request;
        let grant = extensions.remove().expect("admission leaves a grant");
        let caller = extensions.remove().expect("the gate names the caller");
        (Self { store, grant, caller, uri, headers, trailers, extensions }, input)
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        screen::text(&self.headers, name)
    }

    /// The key of an object that the caller may use in this role, in a bucket that exists.
    pub async fn object(&self, role: Role, bucket: &str, name: &str) -> S3Result<Key> {
        if name.is_empty() {
            return Err(s3_error!(InvalidArgument, "an object's name can't be empty"));
        }
        let key = Key::user(&format!("{bucket}/{name}"))
            .map_err(|error| s3_error!(KeyTooLongError, "{error}, counting the bucket and a slash"))?;
        self.grant.require_key(role, &key).map_err(denied)?;
        self.require_bucket(bucket).await?;
        Ok(key)
    }

    /// The keys of the objects whose names begin with `prefix`, under the same checks.
    pub async fn objects(&self, role: Role, bucket: &str, prefix: &str) -> S3Result<Span> {
        self.grant.require_span(role, &span(bucket, prefix)).map_err(denied)?;
        self.require_bucket(bucket).await?;
        // The key `bucket/` would be an object with no name.
        Ok(span(bucket, prefix).from(&span(bucket, "").start.successor()))
    }

    pub fn may_see(&self, bucket: &str) -> bool {
        self.grant.span().overlaps(&span(bucket, ""))
    }

    pub async fn require_bucket(&self, bucket: &str) -> S3Result {
        if !self.may_see(bucket) {
            return Err(denied(oncekv_access::AccessError::OutsidePrefix));
        }
        match self.store.buckets.get(bucket).await.map_err(failed)? {
            Some(_) => Ok(()),
            None => Err(s3_error!(NoSuchBucket, "the bucket does not exist")),
        }
    }

    /// Amazon's SDKs send one invocation id with all attempts at a call, so their retries take effect once.
    pub fn idempotency_key(&self) -> S3Result<Option<String>> {
        match self.header("idempotency-key").or(self.header("amz-sdk-invocation-id")) {
            Some(key) if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => {
                Err(s3_error!(InvalidArgument, "an idempotency key has 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes"))
            }
            key => Ok(key.map(String::from)),
        }
    }
}

pub fn span(bucket: &str, prefix: &str) -> Span {
    Span::prefix(Key::new(Space::User, &format!("{bucket}/{prefix}")))
}
