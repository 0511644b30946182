//! Puts and copies. Each takes effect with one write to the store, of the value and all that is known about it.

use crate::{
    attributes::{self, ETAG, timestamp},
    call::{Call, Reply, bucket_of},
    conditions::{Conditions, Verdict, conflict, precondition_failed},
    digests::{Algorithm, Claims, Digests, with_checksum},
    error::{self, bad_upload, failed},
    once::{Target, Written, applied, derived},
    store::Store,
    tags::Tags,
};
use oncekv_access::Role;
use oncekv_gate::{Caller, Download};
use oncekv_large::{Body, Content, Digest, Large, MAX_PUT_BYTES, Staged, is_large, size_bytes};
use oncekv_types::{Attributes, Change, Key, Selector, Value, VersionId};
use s3s::{S3Response, S3Result, dto::*, s3_error, stream::ByteStream};
use std::ops::Range;

/// How often an object is put again with other attributes. Each try that fails has met another write.
pub const TRIES: usize = 16;

/// An object that is being copied.
pub struct Source {
    key: Key,
    pub found: Download,
    large: Large,
}

impl Source {
    pub async fn read(self, wanted: Range<u64>) -> S3Result<Content> {
        self.large.read(&self.key, self.found, wanted).await.map_err(failed)
    }
}

pub fn etag(digests: &Attributes) -> Option<ETag> {
    digests.get(ETAG).map(|it| ETag::Strong(it.into()))
}

/// The id that a copy named its source by.
pub fn source_version(from: &Key) -> Option<String> {
    let Selector::Version(id) = from.selector()? else { return None };
    Some(crate::versions::text(id))
}

/// Whether `null` selects a version depends on the bucket's versioning, and a receipt's name must not.
pub fn source_in_receipts(from: &Key) -> Key {
    if from.selector() == Some(Selector::Version(VersionId::Null)) { from.client_key() } else { from.clone() }
}

pub fn put(value: Value, attributes: Attributes) -> Change {
    Change::Put { value, attributes, modified_unix_ms: None, guard: None }
}

pub fn body_of(blob: Option<StreamingBlob>) -> S3Result<Body<StreamingBlob>> {
    let blob = blob.unwrap_or_else(|| s3s::Body::empty().into());
    let declared_bytes = blob.remaining_length().exact().map(|bytes| bytes as u64);
    Body::new(blob, declared_bytes, MAX_PUT_BYTES).map_err(bad_upload)
}

impl Call<'_> {
    pub async fn put_object(&self, input: PutObjectInput) -> Reply<PutObjectOutput> {
        if crate::rename::is_asked(&self.uri) {
            return Box::pin(self.rename_object(input)).await;
        }
        let key = self.key(Role::ReadWrite, &input.bucket, &input.key)?;
        let (mut attributes, conditions) =
            (attributes::from_headers(&self.headers)?, Conditions::for_write(&self.headers)?);
        let (claims, body) = (Claims::of(&self.headers)?, body_of(input.body)?);
        let target =
            self.object_target(key, self.idempotency_key()?, &conditions, false, body.declared_bytes()).await?;
        if let Err(refusal) = self.require_bucket(&input.bucket).await {
            // The repeat of an applied put goes on, for the digests of its answer.
            target.settle(refusal).await?;
        }
        let receive = target.large.receive(&target.key, body, claims.digests());
        let (staged, digests) = Box::pin(target.watching(receive)).await.map_err(bad_upload)?;
        let digests = claims.verify(self, digests)?;
        attributes.extend(digests.clone());
        let written = target
            .keeping_no_bucket(
                self.commit(staged, attributes, |change| self.write_if(&target, change, &conditions, None)),
            )
            .await?;
        let version_id = self.id_of_write(&input.bucket, written).await?;
        let output = PutObjectOutput { e_tag: etag(&digests), version_id, ..Default::default() };
        Ok(S3Response::new(with_checksum!(output, digests)))
    }

    pub async fn copy_object(&self, input: CopyObjectInput) -> Reply<CopyObjectOutput> {
        let key = self.key(Role::ReadWrite, &input.bucket, &input.key)?;
        let held = self.hold_answer(&input.bucket).await;
        let (conditions, from) = (Conditions::for_write(&self.headers)?, self.source_key(&input.copy_source).await?);
        let named = source_in_receipts(&from);
        let is_onto_itself = named == key;
        let idempotency_key = self.idempotency_key_for(|| format!("{}\n{}", self.asked(), named.name()))?;
        let target = self.object_target(key, idempotency_key, &conditions, is_onto_itself, None).await?;
        Box::pin(self.choose_id(&target, held)).await?;
        let (digests, written) = match self.copy(&from, &target, &conditions).await {
            Ok(copied) => copied,
            Err(refusal) => self.first_copy(&target, refusal).await?,
        };
        let (e_tag, last_modified) = (etag(&digests), timestamp(written.modified_unix_ms));
        let result = with_checksum!(CopyObjectResult { e_tag, last_modified, ..Default::default() }, digests);
        Ok(S3Response::new(CopyObjectOutput {
            copy_object_result: Some(result),
            version_id: Box::pin(self.id_of_copy(&target, written)).await?,
            copy_source_version_id: source_version(&from),
            ..Default::default()
        }))
    }

    /// Also returns the copy's digests.
    async fn copy(&self, from: &Key, target: &Target, conditions: &Conditions) -> S3Result<(Attributes, Written)> {
        self.require_bucket(&bucket_of(&target.key)).await?;
        let asked = Claims::of(&self.headers)?.algorithm;
        let [replace, replaces_tags] = ["x-amz-metadata-directive", "x-amz-tagging-directive"]
            .map(|name| self.header(name).is_some_and(|it| it.eq_ignore_ascii_case("REPLACE")));
        let onto_itself = *from == target.key;
        for _ in 0..TRIES {
            let source = self.source(from).await?;
            let item = source.found.item.clone();
            if onto_itself
                && !replace
                && !replaces_tags
                && asked.is_none()
                && !self.headers.contains_key(crate::encryption::HEADER)
            {
                return Err(s3_error!(InvalidRequest, "copying an object to itself must replace its metadata"));
            }
            let mut attributes =
                if replace { attributes::from_headers(&self.headers)? } else { attributes::for_copy(&item)? };
            let tagged = if replaces_tags { &attributes::from_headers(&self.headers)? } else { &item.attributes };
            Tags::of(tagged).put_into(&mut attributes);
            attributes = attributes::within_limit(attributes)?;
            let stored = Algorithm::stored(&item.attributes);
            let keeps_digests = item.attributes.contains_key(ETAG) && asked.is_none_or(|asked| Some(asked) == stored);
            let (staged, digests) = match onto_itself && is_large(&item) && keeps_digests {
                true => (Staged::same_as(source.found), derived(&item)),
                false => self.duplicate(source, target, Digests::new(asked.or(stored))).await?,
            };
            attributes.extend(digests.clone());
            let write = |change| async {
                if !onto_itself {
                    return self.write_if(target, change, conditions, Some(&digests)).await.map(Some);
                }
                // It only changes metadata, so it must not undo a put that came in between.
                let condition = conditions.pinned_to(Some(&item))?;
                applied(self.write_tentatively(target, change, condition, Some(&digests)).await?)
            };
            if let Some(written) = self.commit(staged, attributes, write).await? {
                return Ok((digests, written));
            }
        }
        Err(conflict())
    }

    async fn duplicate(&self, source: Source, target: &Target, digests: Digests) -> S3Result<(Staged, Attributes)> {
        let size_bytes = size_bytes(&source.found.item);
        let (staged, digests) = match source.read(0..size_bytes).await? {
            Content::Whole(bytes) => (Staged::whole(Value::new(bytes.clone())), digests.fed(bytes).await),
            Content::Pieces(pieces) => {
                let body = Body::new(pieces, Some(size_bytes), MAX_PUT_BYTES).map_err(error::bad_copy)?;
                target.watching(target.large.receive(&target.key, body, digests)).await.map_err(error::bad_copy)?
            }
        };
        Ok((staged.unhurried(), digests.finish()))
    }

    async fn commit<T, F: Future<Output = S3Result<T>>>(
        &self,
        staged: Staged,
        attributes: Attributes,
        write: impl FnOnce(Change) -> F,
    ) -> S3Result<T> {
        let write = |value, attributes, guard| write(Change::Put { value, attributes, modified_unix_ms: None, guard });
        staged.commit(attributes, write, error::is_unknown).await.map_err(error::bad_commit)?
    }

    pub async fn source_key(&self, source: &CopySource) -> S3Result<Key> {
        match source {
            CopySource::Bucket { bucket, key, version_id: None } => self.key(Role::ReadOnly, bucket, key),
            CopySource::Bucket { bucket, key, version_id: Some(id) } => {
                let key = self.key(Role::ReadOnly, bucket, key)?;
                // A missing bucket is refused only once the refusal can be kept.
                self.store.buckets.find(bucket).await?;
                Ok(self.asked_version(bucket, Some(id)).await?.map(|id| key.at(id)).unwrap_or(key))
            }
            _ => Err(s3_error!(NotImplemented, "a copy's source must be BUCKET/KEY")),
        }
    }

    pub async fn source(&self, key: &Key) -> S3Result<Source> {
        self.require_bucket(&bucket_of(key)).await?;
        // These bytes don't go to the client, so it must not be blamed for how long they are held.
        let (Store { service, gate, .. }, nobody) = (self.store, Caller::default());
        let found = gate.get(&**service, key, &nobody).await.map_err(failed)?;
        let found = match found {
            Some(found) if found.item.is_marker() => {
                return Err(s3_error!(InvalidRequest, "the source is a delete marker"));
            }
            Some(found) => found,
            None => return Err(self.not_found(key).await),
        };
        match Conditions::for_source(&self.headers)?.judge(&found.item) {
            Verdict::Holds => {
                Ok(Source { key: key.clone(), found, large: Large::new(service.clone(), gate.clone(), nobody) })
            }
            Verdict::Failed | Verdict::NotModified => Err(precondition_failed()),
        }
    }
}
