//! Puts and copies. Each is one write to the store, of the bytes and all that is known about them.

use crate::{
    attributes::{self, ETAG, timestamp},
    call::{Call, Reply},
    conditions::{ATTEMPTS, Conditions, Verdict, conflict, precondition_failed},
    digests::{self, Algorithm, Claims, Digested, with_checksum},
    error::{bad_upload, failed, no_such_key},
};
use oncekv_access::Role;
use oncekv_gate::Lease;
use oncekv_types::{Attributes, Change, Item, Key, Value};
use s3s::{Body, S3Response, S3Result, dto::*, s3_error, stream::ByteStream};

/// An object that is being copied.
pub struct Source {
    pub key: Key,
    pub item: Item,
    pub value: Value,
    _lease: Lease,
}

impl Digested {
    pub fn etag(&self) -> Option<ETag> {
        self.digests.get(ETAG).cloned().map(ETag::Strong)
    }

    pub fn put(&self, mut attributes: Attributes) -> Change {
        attributes.extend(self.digests.clone());
        Change::Put { value: self.value.clone(), attributes, modified_unix_ms: None }
    }
}

pub fn declared_bytes(body: &Option<StreamingBlob>) -> Option<u64> {
    body.as_ref()?.remaining_length().exact().map(|bytes| bytes as u64)
}

impl Call<'_> {
    pub async fn put_object(&self, input: PutObjectInput) -> Reply<PutObjectOutput> {
        let key = self.object(Role::ReadWrite, &input.bucket, &input.key).await?;
        let (description, conditions) =
            (attributes::from_headers(&self.headers)?, Conditions::for_write(&self.headers)?);
        let (body, _lease) = self.receive(input.body, Claims::of(&self.headers)?).await?;
        self.write_if(key, body.put(description), &conditions).await?;
        Ok(S3Response::new(with_checksum!(PutObjectOutput { e_tag: body.etag(), ..Default::default() }, body.digests)))
    }

    pub async fn copy_object(&self, input: CopyObjectInput) -> Reply<CopyObjectOutput> {
        let key = self.object(Role::ReadWrite, &input.bucket, &input.key).await?;
        let (asked, conditions) = (Claims::of(&self.headers)?.algorithm, Conditions::for_write(&self.headers)?);
        let replace = self.header("x-amz-metadata-directive").is_some_and(|it| it.eq_ignore_ascii_case("REPLACE"));
        for _ in 0..ATTEMPTS {
            let source = self.source(&input.copy_source).await?;
            if source.key == key && !replace && asked.is_none() {
                return Err(s3_error!(InvalidRequest, "copying an object to itself must replace its metadata"));
            }
            let description =
                if replace { attributes::from_headers(&self.headers)? } else { attributes::from_item(&source.item)? };
            let algorithm = asked.or(Algorithm::stored(&source.item.attributes));
            let copy = digests::digest(source.value.bytes().clone(), algorithm).await;
            // A copy onto itself only changes metadata, so it must not undo a put that came in between.
            let written = match source.key == key {
                true => self.write_over(&key, &source.item, copy.put(description), &conditions).await?,
                false => Some(self.write_if(key.clone(), copy.put(description), &conditions).await?),
            };
            let Some(modified_unix_ms) = written else { continue };
            let (e_tag, last_modified) = (copy.etag(), timestamp(modified_unix_ms));
            let result = with_checksum!(CopyObjectResult { e_tag, last_modified, ..Default::default() }, copy.digests);
            return Ok(S3Response::new(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() }));
        }
        Err(conflict())
    }

    /// Reads and verifies a request's body. Keep the lease until the store has answered.
    pub async fn receive(&self, body: Option<StreamingBlob>, claims: Claims) -> S3Result<(Digested, Lease)> {
        let declared_bytes = declared_bytes(&body);
        let chunks = body.unwrap_or_else(|| Body::empty().into());
        let (bytes, lease) = self.store.gate.gather(&self.caller, chunks, declared_bytes).await.map_err(bad_upload)?;
        Ok((claims.verify(self, bytes).await?, lease))
    }

    pub async fn source(&self, source: &CopySource) -> S3Result<Source> {
        let key = match source {
            CopySource::Bucket { bucket, key, version_id } if version_id.as_deref().is_none_or(|id| id == "null") => {
                self.object(Role::ReadOnly, bucket, key).await?
            }
            _ => return Err(s3_error!(NotImplemented, "a copy's source must be BUCKET/KEY, with no version")),
        };
        let size_bytes = self.store.head(&key).await?.ok_or_else(no_such_key)?.size_bytes();
        let lease = self.store.gate.reserve(size_bytes as usize).await.map_err(failed)?;
        let (item, value) = self.store.get(&key, true).await?.ok_or_else(no_such_key)?;
        match Conditions::for_source(&self.headers)?.judge(&item) {
            Verdict::Holds => Ok(Source { key, item, value, _lease: lease }),
            Verdict::Failed | Verdict::NotModified => Err(precondition_failed()),
        }
    }
}
