//! Stores parts. A small one is the value of its own key, and any other is a run of pieces that its key names.

use super::{BUNDLE, MAX_PART_NUMBER, RUN, Upload, algorithm_of, bundle_of, no_such_upload};
use crate::{
    attributes::{ETAG, timestamp},
    call::{Call, Reply},
    conditions::conflict,
    digests::{Algorithm, Claims, Digests, with_checksum},
    error::{bad_copy, bad_upload, failed},
    once::{Target, Try, Written, applied, options},
    write::{body_of, etag, put, source_version},
};
use bytes::Bytes;
use futures_util::Stream;
use oncekv_access::Role;
use oncekv_gate::Reservation;
use oncekv_large::{Body, BundleId, MAX_PUT_BYTES, PIECE_BYTES, ReceiveError, WrittenRun, size_bytes};
use oncekv_types::{Attributes, Change, Condition, Item, ReceiptOptions, Value};
use s3s::{S3Error, S3ErrorCode, S3Response, S3Result, dto::*, s3_error};
use std::ops;

/// For a part that names no checksum, since the completion may still give this one for the whole object.
const UNASKED: Algorithm = Algorithm::Crc32;

enum Part {
    /// It can only be the last. Often it is the only one, and then the object needs no pieces.
    Small {
        value: Value,
        _reservation: Reservation,
    },
    Run(WrittenRun),
}

impl Call<'_> {
    pub async fn upload_part(&self, input: UploadPartInput) -> Reply<UploadPartOutput> {
        let (upload, record) = self.upload(Role::ReadWrite, &input.bucket, &input.key, &input.upload_id).await?;
        check_number(input.part_number)?;
        self.refuse_in_copy(&input.bucket, &input.key).await?;
        let mut claims = Claims::of(&self.headers)?;
        if let Some(algorithm) = algorithm_of(&record)?
            && *claims.algorithm.get_or_insert(algorithm) != algorithm
        {
            return Err(s3_error!(InvalidRequest, "this upload's parts take {} checksums", algorithm.name()));
        }
        claims.algorithm.get_or_insert(UNASKED);
        let body = body_of(input.body)?;
        let target = self.target(upload.part(input.part_number), self.idempotency_key()?);
        let (part, digests) = self.receive_part(&target, &upload, record, body, claims.digests(), bad_upload).await?;
        let digests = claims.verify(self, digests)?;
        self.store_part(&target, &upload, part, digests.clone(), ReceiptOptions::default()).await?;
        Ok(S3Response::new(with_checksum!(UploadPartOutput { e_tag: etag(&digests), ..Default::default() }, digests)))
    }

    pub async fn upload_part_copy(&self, input: UploadPartCopyInput) -> Reply<UploadPartCopyOutput> {
        let (upload, record) = self.upload(Role::ReadWrite, &input.bucket, &input.key, &input.upload_id).await?;
        check_number(input.part_number)?;
        self.refuse_in_copy(&input.bucket, &input.key).await?;
        let (from, range) = (self.source_key(&input.copy_source).await?, self.header("x-amz-copy-source-range"));
        let idempotency_key =
            self.idempotency_key_for(|| format!("{range:?} {}", crate::write::source_in_receipts(&from).name()))?;
        let target = self.target(upload.part(input.part_number), idempotency_key);
        let copy = async {
            let source = self.source(&from).await?;
            let wanted = cut(size_bytes(&source.found.item), range)?;
            let chunks = source.read(wanted.clone()).await?.into_stream();
            let body = Body::new(chunks, Some(wanted.end - wanted.start), MAX_PUT_BYTES).map_err(bad_copy)?;
            let digests = Digests::new(algorithm_of(&record)?.or(Some(UNASKED)));
            let (part, digests) = self.receive_part(&target, &upload, record, body, digests, bad_copy).await?;
            let digests = digests.finish();
            let written = self.store_part(&target, &upload, part, digests.clone(), options(Some(&digests))).await?;
            Ok((digests, written))
        };
        let (digests, written) = match copy.await {
            Ok(copied) => copied,
            Err::<_, S3Error>(refusal) if *refusal.code() == S3ErrorCode::NoSuchUpload => return Err(refusal),
            Err(refusal) => self.first_copy(&target, refusal).await?,
        };
        let last_modified = timestamp(written.modified_unix_ms);
        let result = CopyPartResult { e_tag: etag(&digests), last_modified, ..Default::default() };
        let copy_part_result = Some(with_checksum!(result, digests));
        Ok(S3Response::new(UploadPartCopyOutput {
            copy_part_result,
            copy_source_version_id: source_version(&from),
            ..Default::default()
        }))
    }

    async fn receive_part<E>(
        &self,
        Target { large, .. }: &Target,
        upload: &Upload,
        record: Item,
        body: Body<impl Stream<Item = Result<Bytes, E>> + Unpin>,
        digests: Digests,
        refusal: fn(ReceiveError<E>) -> S3Error,
    ) -> S3Result<(Part, Digests)> {
        if body.declared_bytes().is_some_and(|bytes| bytes <= PIECE_BYTES as u64) {
            let (bytes, _reservation, digests) =
                large.watching(large.gather(oncekv_types::MAX_VALUE_BYTES, body, digests)).await.map_err(refusal)?;
            self.store.gate.note_pieces(&upload.object(), bytes.len() as u64);
            return Ok((Part::Small { value: Value::new(bytes), _reservation }, digests));
        }
        let bundle = self.bundle(upload, record).await?;
        let (run, digests) =
            large.watching(large.write_run(&upload.object(), bundle, body, digests)).await.map_err(refusal)?;
        Ok((Part::Run(run), digests))
    }

    /// The upload's bundle, which is opened when a part first needs it.
    pub(super) async fn bundle(&self, upload: &Upload, mut record: Item) -> S3Result<BundleId> {
        if let Some(bundle) = bundle_of(&record) {
            return Ok(bundle);
        }
        let own = self.large().open_bundle(&upload.object(), &upload.record()).await.map_err(failed)?;
        loop {
            if self.store.annotate(upload.record(), record, BUNDLE, own.to_string()).await? {
                return Ok(own);
            }
            record = self.store.head(&upload.record()).await?.ok_or_else(no_such_upload)?;
            if let Some(bundle) = bundle_of(&record) {
                let _or_it_goes_with_the_upload = self.large().discard(own).await;
                return Ok(bundle);
            }
        }
    }

    /// Returns the time of the write.
    async fn store_part(
        &self,
        target: &Target,
        upload: &Upload,
        part: Part,
        mut attributes: Attributes,
        options: ReceiptOptions,
    ) -> S3Result<Written> {
        let (value, _reservation) = match part {
            Part::Small { value, _reservation } => (value, Some(_reservation)),
            Part::Run(run) => {
                attributes.insert(RUN.into(), run.keep().to_string());
                // So that a receipt tells this part from another.
                (Value::new(attributes[ETAG].to_owned().into()), None)
            }
        };
        let outcome = target.write(Try { options, ..Try::new(put(value, attributes), Condition::default()) }).await?;
        // If the upload ended meanwhile, whoever ended it may have missed this part. A failure here leaves the part.
        let record =
            self.store.head(&upload.record()).await.map_err(|_| failed(oncekv_types::Error::OutcomeUnknown))?;
        if record.is_none() {
            self.store.change(target.key.clone(), Change::Delete).await?;
            return Err(no_such_upload());
        }
        applied(outcome)?.ok_or_else(conflict)
    }
}

fn check_number(number: PartNumber) -> S3Result {
    let is_valid = (1..=MAX_PART_NUMBER).contains(&number);
    is_valid.then_some(()).ok_or_else(|| s3_error!(InvalidArgument, "a part number is 1 to {MAX_PART_NUMBER}"))
}

fn cut(size_bytes: u64, range: Option<&str>) -> S3Result<ops::Range<u64>> {
    match range.map(Range::parse) {
        None => Ok(0..size_bytes),
        Some(Ok(Range::Int { first, last: Some(last) })) if last < size_bytes => Ok(first..last + 1),
        Some(Ok(Range::Int { last: Some(_), .. })) => Err(s3_error!(InvalidRange, "the range passes the source's end")),
        Some(_) => Err(s3_error!(InvalidArgument, "x-amz-copy-source-range must be bytes=FIRST-LAST")),
    }
}
