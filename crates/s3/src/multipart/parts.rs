//! Stores parts. An upload that outgrows the value limit is refused at the part that shows it, not at the end.

use super::{MAX_PART_NUMBER, Upload, algorithm_of, no_such_upload};
use crate::{
    attributes::timestamp,
    call::{Call, Reply},
    conditions::applied,
    digests::{self, Claims, Digested, with_checksum},
    error::too_large,
    list::MAX_ENTRIES,
    write::declared_bytes,
};
use bytes::Bytes;
use oncekv_access::Role;
use oncekv_types::{Attributes, Change, MAX_VALUE_BYTES};
use s3s::{S3Response, S3Result, dto::*, s3_error};

impl Call<'_> {
    pub async fn upload_part(&self, input: UploadPartInput) -> Reply<UploadPartOutput> {
        let (upload, record) = self.upload(Role::ReadWrite, &input.bucket, &input.key, &input.upload_id).await?;
        let mut claims = Claims::of(&self.headers)?;
        if let Some(algorithm) = algorithm_of(&record)?
            && *claims.algorithm.get_or_insert(algorithm) != algorithm
        {
            return Err(s3_error!(InvalidRequest, "this upload's parts take {} checksums", algorithm.name()));
        }
        self.check_room(&upload, input.part_number, declared_bytes(&input.body).unwrap_or(0)).await?;
        let (part, _lease) = self.receive(input.body, claims).await?;
        self.store_part(&upload, input.part_number, &part).await?;
        Ok(S3Response::new(with_checksum!(UploadPartOutput { e_tag: part.etag(), ..Default::default() }, part.digests)))
    }

    pub async fn upload_part_copy(&self, input: UploadPartCopyInput) -> Reply<UploadPartCopyOutput> {
        let (upload, record) = self.upload(Role::ReadWrite, &input.bucket, &input.key, &input.upload_id).await?;
        let source = self.source(&input.copy_source).await?;
        let bytes = cut(source.value.bytes(), self.header("x-amz-copy-source-range"))?;
        self.check_room(&upload, input.part_number, bytes.len() as u64).await?;
        let part = digests::digest(bytes, algorithm_of(&record)?).await;
        let last_modified = self.store_part(&upload, input.part_number, &part).await?.and_then(timestamp);
        let result = CopyPartResult { e_tag: part.etag(), last_modified, ..Default::default() };
        let copy_part_result = Some(with_checksum!(result, part.digests));
        Ok(S3Response::new(UploadPartCopyOutput { copy_part_result, ..Default::default() }))
    }

    /// Parts that are sent at once can all pass this. Completing the upload checks again.
    async fn check_room(&self, upload: &Upload, number: PartNumber, size_bytes: u64) -> S3Result {
        if !(1..=MAX_PART_NUMBER).contains(&number) {
            return Err(s3_error!(InvalidArgument, "a part number is 1 to {MAX_PART_NUMBER}"));
        }
        let (stored, replaced) = (self.store.list(upload.parts(), None, MAX_ENTRIES).await?, upload.part(number));
        let others = stored.items().filter(|(key, _)| **key != replaced).map(|(_, part)| part.size_bytes());
        if others.sum::<u64>().saturating_add(size_bytes) > MAX_VALUE_BYTES as u64 { Err(too_large()) } else { Ok(()) }
    }

    /// Returns the time of the write.
    async fn store_part(&self, upload: &Upload, number: PartNumber, part: &Digested) -> S3Result<Option<u64>> {
        let outcome = self.store.change(upload.part(number), part.put(Attributes::new())).await?;
        // If the upload ended meanwhile, whoever ended it may have missed this part.
        if self.store.head(&upload.record()).await?.is_none() {
            self.store.change(upload.part(number), Change::Delete).await?;
            return Err(no_such_upload());
        }
        applied(outcome)
    }
}

fn cut(bytes: &Bytes, range: Option<&str>) -> S3Result<Bytes> {
    match range.map(Range::parse) {
        None => Ok(bytes.clone()),
        Some(Ok(Range::Int { first, last: Some(last) })) if last < bytes.len() as u64 => {
            Ok(bytes.slice(first as usize..=last as usize))
        }
        Some(Ok(Range::Int { last: Some(_), .. })) => Err(s3_error!(InvalidRange, "the range passes the source's end")),
        Some(_) => Err(s3_error!(InvalidArgument, "x-amz-copy-source-range must be bytes=FIRST-LAST")),
    }
}
