//! Joins an upload's parts into its object, with one write. A client that repeats the call gets the same answer.

use super::{MAX_PART_NUMBER, Upload, algorithm_of, no_such_upload};
use crate::{
    attributes::{self, ETAG, PART_SIZES, UPLOAD},
    call::{Call, Reply},
    conditions::Conditions,
    digests::{self, Algorithm, CHECKSUM_TYPE, COMPOSITE, checksum_fields, with_checksum},
    error::{failed, too_large},
};
use base64::prelude::*;
use bytes::Bytes;
use oncekv_access::Role;
use oncekv_types::{Attributes, Change, Item, Key, MAX_VALUE_BYTES, Value};
use s3s::{S3Error, S3Response, S3Result, dto::*, s3_error};

/// For every part but the last, as in S3.
const MIN_PART_BYTES: u64 = 5 << 20;

type Parts = Vec<(Key, Item)>;

impl Call<'_> {
    pub async fn complete_multipart_upload(
        &self,
        mut input: CompleteMultipartUploadInput,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let object = self.object(Role::ReadWrite, &input.bucket, &input.key).await?;
        let upload = Upload::new(&object, &input.upload_id)?;
        let attributes = match self.complete(&object, &upload, &mut input).await {
            Ok(attributes) => attributes,
            // An earlier attempt may be why the parts are gone, or why the condition no longer holds.
            Err(error) if error.status_code().is_some_and(|status| status.is_client_error()) => {
                let current = self.store.head(&object).await?.map(|item| item.attributes);
                current.filter(|attributes| attributes.get(UPLOAD) == Some(&input.upload_id)).ok_or(error)?
            }
            Err(error) => return Err(error),
        };
        if let Err(error) = self.store.drop_upload(&upload).await {
            tracing::warn!(%error, "a completed upload is left for the sweep");
        }
        let output = CompleteMultipartUploadOutput {
            location: Some(format!("/{}", oncekv_api::encode(&*object.name()))),
            bucket: Some(input.bucket),
            key: Some(input.key),
            e_tag: attributes.get(ETAG).cloned().map(ETag::Strong),
            checksum_type: attributes.get(CHECKSUM_TYPE).cloned().map(Into::into),
            ..Default::default()
        };
        Ok(S3Response::new(with_checksum!(output, attributes)))
    }

    async fn complete(
        &self,
        object: &Key,
        upload: &Upload,
        input: &mut CompleteMultipartUploadInput,
    ) -> S3Result<Attributes> {
        let conditions = Conditions::for_write(&self.headers)?;
        let record = self.store.head(&upload.record()).await?.ok_or_else(no_such_upload)?;
        let named = input.multipart_upload.take().and_then(|list| list.parts).unwrap_or_default();
        let parts = self.find_parts(upload, named).await?;
        let size_bytes = parts.iter().map(|(_, part)| part.size_bytes()).sum::<u64>() as usize;
        if input.mpu_object_size.is_some_and(|claimed| claimed != size_bytes as i64) {
            return Err(s3_error!(InvalidRequest, "the parts add up to {size_bytes} bytes"));
        }
        let kind = record.attributes.get(CHECKSUM_TYPE).map(String::as_str);
        if input.checksum_type.as_ref().zip(kind).is_some_and(|(claimed, kind)| claimed.as_str() != kind) {
            return Err(s3_error!(BadDigest, "the upload was created with another checksum type"));
        }
        let claimed: Vec<_> =
            Algorithm::ALL.into_iter().filter_map(|it| Some((it, self.header(it.header())?))).collect();
        let algorithm = algorithm_of(&record)?.or(claimed.first().map(|(algorithm, _)| *algorithm));
        let composite = kind == Some(COMPOSITE);

        // All at once: completions that held some memory and waited for more could block each other.
        let largest_bytes = parts.iter().map(|(_, part)| part.size_bytes()).max().unwrap_or(0) as usize;
        let _lease = self.store.gate.reserve(size_bytes + largest_bytes).await.map_err(failed)?;
        let bytes = self.join(&parts, size_bytes).await?;
        let (value, whole) = digests::crunch(size_bytes, move || {
            let whole = algorithm.filter(|_| !composite).map(|algorithm| algorithm.checksum(&bytes));
            (Value::new(bytes), whole)
        })
        .await;
        let checksum = algorithm.map(|it| (it, whole.unwrap_or_else(|| composite_checksum(it, &parts))));
        for (algorithm, sum) in claimed {
            // Clients give a composite checksum with or without its count of parts.
            let agrees = |own: &str| own == sum || own.split_once('-').is_some_and(|(own, _)| own == sum);
            if !checksum.as_ref().is_some_and(|(own_algorithm, own)| *own_algorithm == algorithm && agrees(own)) {
                return Err(s3_error!(BadDigest, "the object does not match {}", algorithm.header()));
            }
        }

        let mut attributes = attributes::from_item(&record)?;
        let sizes: Vec<_> = parts.iter().map(|(_, part)| part.size_bytes().to_string()).collect();
        attributes.insert(ETAG.into(), composite_etag(&parts));
        attributes.insert(UPLOAD.into(), input.upload_id.clone());
        attributes.insert(PART_SIZES.into(), sizes.join(","));
        attributes.extend(checksum.map(|(algorithm, sum)| (algorithm.header().into(), sum)));
        attributes.extend(kind.map(|kind| (CHECKSUM_TYPE.into(), kind.into())));
        self.write_if(
            object.clone(),
            Change::Put { value, attributes: attributes.clone(), modified_unix_ms: None },
            &conditions,
        )
        .await?;
        Ok(attributes)
    }

    /// The parts that the client named, if they are as it says and make an object that we can keep.
    async fn find_parts(&self, upload: &Upload, named: Vec<CompletedPart>) -> S3Result<Parts> {
        if named.is_empty() {
            return Err(s3_error!(MalformedXML, "an upload needs at least one part"));
        }
        if !named.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(s3_error!(InvalidPartOrder, "the parts must be named once each, in ascending order"));
        }
        // The two limits on size end this loop within a few rounds.
        let mut parts = Parts::new();
        for mut claim in named {
            let number = claim.part_number.filter(|n| (1..=MAX_PART_NUMBER).contains(n)).ok_or_else(invalid_part)?;
            let part = self.store.head(&upload.part(number)).await?.ok_or_else(invalid_part)?;
            let sums_agree = checksum_fields!(claim)
                .all(|(algorithm, sum)| sum.is_none() || sum.as_ref() == part.attributes.get(algorithm.header()));
            if !sums_agree || claim.e_tag != Some(attributes::etag(&part)) {
                return Err(invalid_part());
            }
            if parts.last().is_some_and(|(_, before)| before.size_bytes() < MIN_PART_BYTES) {
                return Err(s3_error!(EntityTooSmall, "every part but the last needs {MIN_PART_BYTES} bytes or more"));
            }
            parts.push((upload.part(number), part));
            if parts.iter().map(|(_, part)| part.size_bytes()).sum::<u64>() > MAX_VALUE_BYTES as u64 {
                return Err(too_large());
            }
        }
        Ok(parts)
    }

    async fn join(&self, parts: &Parts, size_bytes: usize) -> S3Result<Bytes> {
        let mut bytes = Vec::with_capacity(size_bytes);
        for (key, checked) in parts {
            let part = self.store.get(key, true).await?;
            // A late retry may have written the part again, which is harmless if its bytes are the same.
            let same = part.filter(|(item, _)| item.fingerprint == checked.fingerprint);
            let (_, value) = same.ok_or_else(invalid_part)?;
            bytes.extend_from_slice(value.bytes());
        }
        Ok(bytes.into())
    }
}

fn invalid_part() -> S3Error {
    s3_error!(InvalidPart, "a part was not uploaded, or has another ETag or checksum")
}

/// As in S3: the MD5 of the parts' MD5s, a dash, and their count.
fn composite_etag(parts: &Parts) -> String {
    let md5s: String = parts.iter().map(|(_, part)| part.attributes[ETAG].as_str()).collect();
    format!("{}-{}", digests::md5_hex(&hex::decode(md5s).expect("we wrote these")), parts.len())
}

fn composite_checksum(algorithm: Algorithm, parts: &Parts) -> String {
    let decode = |part: &Item| BASE64_STANDARD.decode(&part.attributes[algorithm.header()]).expect("we wrote these");
    let sums: Vec<u8> = parts.iter().flat_map(|(_, part)| decode(part)).collect();
    format!("{}-{}", algorithm.checksum(&sums), parts.len())
}
