//! Multipart uploads. Each is a bundle of pieces, with a run for each part, so completing one copies no part.
//!
//! | Key in [`Space::Internal`] | Value |
//! |---|---|
//! | `s3/upload/BUCKET/NAME\0ID` | Nothing. Its attributes are those of the object to be, the bundle's id, and its bucket's time of creation |
//! | `s3/part/BUCKET/NAME\0ID/NUMBER` | The part, unless an attribute names its run. The number has five digits |
//!
//! Invariant: a record is written before its parts and deleted before them, and an id is never used again. So a part
//! without a record is garbage, whatever crashed and whenever.

mod complete;
mod completing;
mod list;
mod parts;
mod sweep;

pub use sweep::keep_sweeping;

use crate::{
    attributes,
    call::{Call, Reply, bucket_of},
    catalog::BucketRecord,
    digests::{Algorithm, CHECKSUM_TYPE, COMPOSITE, FULL_OBJECT},
    once::{Target, Try},
    write::put,
};
use oncekv_access::Role;
use oncekv_large::{BundleId, Run};
use oncekv_types::{Change, Condition, Item, Key, Outcome, Space, Span, Value};
use s3s::{S3Error, S3Response, S3Result, dto::*, s3_error};
use std::time::Duration;

const RECORDS: &str = "s3/upload/";
const PARTS: &str = "s3/part/";
const ID_DIGITS: usize = 32;
const TIME_DIGITS: usize = 12;
pub const MAX_PART_NUMBER: PartNumber = 10_000;
const ALGORITHM: &str = "x-amz-checksum-algorithm";
const BUNDLE: &str = "s3-bundle";
/// When the upload's bucket was made. Another bucket of that name doesn't have the upload. Release 0.3.0 left it out.
const BUCKET: &str = "s3-bucket";
/// On the record of an upload whose object may have been written. It counts the completions that were not refused.
const COMPLETING: &str = "s3-completing";
/// Beside that count: the name under which those completions write, a space, and their object's ETag.
const COMPLETION: &str = "s3-completion";
const RUN: &str = "s3-run";
/// How long an answer waits for what has ended to be removed.
const TIME_TO_TIDY: Duration = Duration::from_secs(2);

/// An upload's place in the key space: `BUCKET/NAME\0ID`.
#[derive(Clone, PartialEq)]
struct Upload(String);

impl Upload {
    fn new(object: &Key, id: &str) -> S3Result<Self> {
        if id.len() != ID_DIGITS || !id.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return Err(no_such_upload());
        }
        Ok(Self(format!("{}\0{id}", object.name())))
    }

    fn of_record(key: &Key) -> Self {
        Self(key.name()[RECORDS.len()..].into())
    }

    fn of_part(key: &Key) -> (Self, PartNumber) {
        let name = key.name();
        let (upload, number) = name[PARTS.len()..].rsplit_once('/').expect("a part's key ends with its number");
        (Self(upload.into()), number.parse().expect("a part's key ends with its number"))
    }

    fn object(&self) -> Key {
        Key::new(Space::User, &self.0[..self.0.len() - ID_DIGITS - 1])
    }

    fn id(&self) -> &str {
        &self.0[self.0.len() - ID_DIGITS..]
    }

    fn record(&self) -> Key {
        Key::new(Space::Internal, &format!("{RECORDS}{}", self.0))
    }

    fn part(&self, number: PartNumber) -> Key {
        Key::new(Space::Internal, &format!("{PARTS}{}/{number:05}", self.0))
    }

    fn parts(&self) -> Span {
        Span { start: self.part(0), end: self.part(MAX_PART_NUMBER).successor() }
    }
}

/// As much of an object's name as a range's bound has that lies among the keys of uploads and parts.
pub fn object_in_bound(bound: &Key) -> Option<String> {
    let name = bound.is_in(Space::Internal).then(|| bound.name())?;
    let upload = name.strip_prefix(RECORDS).or(name.strip_prefix(PARTS))?;
    Some(upload.rsplit_once('\0').map_or(upload, |(object, _id)| object).into())
}

/// The keys of the uploads and parts of the objects that a purge of this prefix covers.
pub fn uploads_under(prefix: &str) -> Vec<Span> {
    purged_names(prefix).flat_map(|name| [RECORDS, PARTS].map(|root| sweep::under(root, &name))).collect()
}

/// What the names of those uploads begin with.
fn purged_names(prefix: &str) -> impl Iterator<Item = String> + use<> {
    [prefix.into()].into_iter().chain(oncekv_types::purged_with(prefix).map(|object| format!("{object}\0")))
}

/// An id begins with the time.
fn begun_unix_ms(record: &Key) -> u64 {
    let name = record.name();
    u64::from_str_radix(&name[name.len() - ID_DIGITS..][..TIME_DIGITS], 16).expect("an id is hexadecimal")
}

fn no_such_upload() -> S3Error {
    s3_error!(NoSuchUpload, "the upload does not exist: it may have been completed, aborted or left for too long")
}

fn is_in(bucket: &BucketRecord, record: &Item) -> bool {
    record.attributes.get(BUCKET).is_none_or(|created| *created == bucket.created_unix_ms.to_string())
}

fn bundle_of(record: &Item) -> Option<BundleId> {
    record.attributes.get(BUNDLE)?.parse().ok()
}

fn run_of(part: &Item) -> Option<Run> {
    Run::parse(part.attributes.get(RUN)?)
}

fn part_bytes(part: &Item) -> u64 {
    run_of(part).map_or(part.size_bytes(), |run| run.size_bytes)
}

fn algorithm_of(record: &Item) -> S3Result<Option<Algorithm>> {
    record.attributes.get(ALGORITHM).map(Algorithm::named).transpose()
}

impl Call<'_> {
    pub async fn create_multipart_upload(
        &self,
        input: CreateMultipartUploadInput,
    ) -> Reply<CreateMultipartUploadOutput> {
        let object = self.object(Role::ReadWrite, &input.bucket, &input.key).await?;
        self.refuse_in_copy(&input.bucket, &input.key).await?;
        let mut attributes = attributes::from_headers(&self.headers)?;
        let algorithm = self.header(ALGORITHM).map(Algorithm::named).transpose()?;
        let kind = match (algorithm, self.header(CHECKSUM_TYPE)) {
            (None, None) => None,
            (Some(Algorithm::Sha1 | Algorithm::Sha256), Some(FULL_OBJECT)) => {
                return Err(s3_error!(InvalidRequest, "only a CRC can be of the type {FULL_OBJECT}"));
            }
            (Some(Algorithm::Crc64Nvme), None) | (Some(_), Some(FULL_OBJECT)) => Some(FULL_OBJECT),
            (Some(_), None | Some(COMPOSITE)) => Some(COMPOSITE),
            _ => {
                return Err(s3_error!(
                    InvalidRequest,
                    "a checksum type is {FULL_OBJECT} or {COMPOSITE}, with an algorithm"
                ));
            }
        };
        attributes.extend(algorithm.map(|algorithm| (ALGORITHM.into(), algorithm.name())));
        attributes.extend(kind.map(|kind| (CHECKSUM_TYPE.into(), kind.into())));
        attributes.insert(BUCKET.into(), self.require_bucket(&input.bucket).await?.created_unix_ms.to_string());

        // The time comes first, because S3 lists an object's uploads oldest first.
        let now_unix_ms = self.store.gate.clocks().unix_ms;
        let id = format!("{now_unix_ms:0TIME_DIGITS$x}{}", hex::encode(oncekv_runtime::random::<[u8; 10]>()));
        let record = put(Value::new(Default::default()), attributes);
        self.store.change(Upload::new(&object, &id)?.record(), record).await?;
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(id),
            checksum_algorithm: algorithm.map(|algorithm| algorithm.name().into()),
            checksum_type: kind.map(ChecksumType::from_static),
            ..Default::default()
        }))
    }

    pub async fn abort_multipart_upload(&self, input: AbortMultipartUploadInput) -> Reply<AbortMultipartUploadOutput> {
        let upload = Upload::new(&self.object(Role::ReadWrite, &input.bucket, &input.key).await?, &input.upload_id)?;
        let target = self.target(upload.record(), self.idempotency_key()?);
        if let Err(refusal) = self.abort(&upload, &target).await {
            target.applied_despite(&refusal).await?.ok_or(refusal)?;
        }
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }

    async fn abort(&self, upload: &Upload, target: &Target) -> S3Result {
        loop {
            let record = self.record(upload).await?;
            if !self.bar_completions(upload, &record).await? {
                self.store.end_upload(upload).await?;
                return Err(no_such_upload());
            }
            // A completion that begins meanwhile changes the record.
            let mut delete = Try::new(Change::Delete, Condition::version(record.version));
            delete.options.is_tentative = true;
            if !matches!(target.write(delete).await?, Outcome::ConditionFailed { .. }) {
                self.store.clear_away(upload, &record).await;
                return Ok(());
            }
        }
    }

    /// An upload that is under way, and its record.
    async fn upload(&self, role: Role, bucket: &str, name: &str, id: &str) -> S3Result<(Upload, Item)> {
        let upload = Upload::new(&self.object(role, bucket, name).await?, id)?;
        let record = self.record(&upload).await?;
        Ok((upload, record))
    }

    async fn record(&self, upload: &Upload) -> S3Result<Item> {
        let record = self.store.head(&upload.record()).await?;
        let bucket = self.require_bucket(&bucket_of(&upload.object())).await?;
        record.filter(|record| is_in(&bucket, record)).ok_or_else(no_such_upload)
    }
}
