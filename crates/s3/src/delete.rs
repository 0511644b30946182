//! Deletes. Each key of a batch is a write of its own, with its own outcome.

use crate::{
    call::{Call, Reply},
    conditions::Conditions,
    digests::Claims,
    screen::PostedBody,
};
use futures_util::{StreamExt, stream};
use oncekv_access::Role;
use oncekv_types::Change;
use s3s::{S3Response, S3Result, dto::*, s3_error};
use std::time::Duration;
use tokio::time::Instant;

const MAX_BATCH_KEYS: usize = 1000;
pub const DELETES_AT_ONCE: usize = 128;
/// No key of a batch is begun after this, so that an outage costs one wait and not one for each round.
const BATCH_TIME: Duration = Duration::from_secs(3);

impl Call<'_> {
    pub async fn delete_object(&self, input: DeleteObjectInput) -> Reply<DeleteObjectOutput> {
        self.delete(&input.bucket, &input.key, &Conditions::for_write(&self.headers)?).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    pub async fn delete_objects(&self, input: DeleteObjectsInput) -> Reply<DeleteObjectsOutput> {
        let (bucket, Delete { objects, quiet }) = (&input.bucket, input.delete);
        self.require_bucket(bucket).await?;
        let body = self.extensions.get::<PostedBody>().expect("a POST's body is kept").take();
        // The library skips CDATA, so it would name other keys than the client did.
        if body.windows(9).any(|text| text == b"<![CDATA[") {
            return Err(s3_error!(NotImplemented, "CDATA is not supported; escape the keys instead"));
        }
        Claims::of(&self.headers)?.verify(self, body).await?;
        if objects.len() > MAX_BATCH_KEYS {
            return Err(s3_error!(MalformedXML, "a batch may name at most {MAX_BATCH_KEYS} objects"));
        }

        let deadline = Instant::now() + BATCH_TIME;
        let outcomes = stream::iter(objects).map(|object| async move {
            let outcome = self.delete_listed(bucket, &object, deadline).await;
            (Some(object.key), outcome)
        });
        let mut outcomes = outcomes.buffered(DELETES_AT_ONCE);
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        while let Some((key, outcome)) = outcomes.next().await {
            match outcome {
                Ok(()) if quiet == Some(true) => {}
                Ok(()) => deleted.push(DeletedObject { key, ..Default::default() }),
                Err(error) => {
                    let (code, message) = (Some(error.code().as_str().into()), error.message().map(String::from));
                    errors.push(Error { code, key, message, version_id: None });
                }
            }
        }
        Ok(S3Response::new(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), request_charged: None }))
    }

    async fn delete_listed(&self, bucket: &str, object: &ObjectIdentifier, deadline: Instant) -> S3Result {
        let ObjectIdentifier { key, e_tag, last_modified_time, size, version_id } = object;
        if last_modified_time.is_some() || size.is_some() || version_id.as_ref().is_some_and(|id| id != "null") {
            return Err(s3_error!(NotImplemented, "deleting by version, size or time is not supported"));
        }
        if Instant::now() > deadline {
            return Err(s3_error!(SlowDown, "the batch ran out of time before this object; try it again"));
        }
        self.delete(bucket, key, &Conditions::if_match(e_tag.as_ref().map(ETag::value))).await
    }

    async fn delete(&self, bucket: &str, name: &str, conditions: &Conditions) -> S3Result {
        let key = self.object(Role::ReadWrite, bucket, name).await?;
        self.write_if(key, Change::Delete, conditions).await.map(drop)
    }
}
