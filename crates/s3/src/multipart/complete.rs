//! Makes an upload's parts its object, with one write. A client that repeats the call gets the same answer.

use super::{MAX_PART_NUMBER, RUN, TIME_TO_TIDY, Upload, algorithm_of, no_such_upload, part_bytes, run_of};
use crate::{
    attributes::{self, ETAG, PART_SIZES, UPLOAD},
    call::{Call, Reply},
    conditions::Conditions,
    digests::{self, Algorithm, CHECKSUM_TYPE, COMPOSITE, Digests, checksum_fields, with_checksum},
    error::{failed, is_unknown, too_large},
    once::{Target, Try, Written, applied, is_passing, mismatch},
};
use base64::prelude::*;
use futures_util::{
    StreamExt, TryStreamExt,
    future::{join, join3, ready},
    stream,
};
use oncekv_access::Role;
use oncekv_gate::{Caller, Download};
use oncekv_large::{CommitError, Content, Digest, MAX_LARGE_BYTES, Manifest, Run, Staged, size_bytes};
use oncekv_types::{Attributes, Change, Condition, Error, Item, Key, Outcome, Value};
use s3s::{
    S3Error, S3Response, S3Result,
    crypto::{Checksum, Md5},
    dto::*,
    s3_error,
};
use std::collections::BTreeSet;

/// For every part but the last, as in S3.
const MIN_PART_BYTES: u64 = 5 << 20;
/// The most that a completion reads for a checksum, since it has to answer in time. Release 0.1.0 had no larger objects.
const MAX_READ_BYTES: u64 = 16 << 20;
const DROPS_AT_ONCE: usize = 128;

type Parts = Vec<(Key, Item)>;

impl Call<'_> {
    pub async fn complete_multipart_upload(
        &self,
        mut input: CompleteMultipartUploadInput,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let object = self.object(Role::ReadWrite, &input.bucket, &input.key).await?;
        let upload = Upload::new(&object, &input.upload_id)?;
        let named = input.multipart_upload.take().and_then(|list| list.parts).unwrap_or_default();
        let name = self.name_of_completion(&input, &named);
        let target = self.conditional_target(object.clone(), Some(name.clone()), false);
        let etag = composite_etag(named.iter().map(|part| part.e_tag.as_ref().map_or("", ETag::value)));
        // A separate call with the same parts is judged anew, so a refusal is kept under the call's own key.
        let call = self.target(object.clone(), self.idempotency_key_for(|| format!("{}\n{name}", self.asked()))?);
        let (attributes, written) = match self.complete(&call, &name, &upload, &input, named).await {
            Ok(completed) => completed,
            Err(error) if is_passing(&error) => return Err(error),
            // An earlier attempt may be why the parts are gone, why the bundle has ended, or why the condition fails.
            Err(refusal) => match self.first_completion(&target, &input, etag, refusal).await {
                Ok(completed) => completed,
                Err(refusal) => return call.settle(refusal).await.and(Err(mismatch())),
            },
        };
        if !matches!(tokio::time::timeout(TIME_TO_TIDY, self.store.end_upload(&upload)).await, Ok(Ok(()))) {
            tracing::warn!("a completed upload is left for the sweep");
        }
        let output = CompleteMultipartUploadOutput {
            location: Some(format!("/{}", oncekv_api::encode(&*object.name()))),
            version_id: self.id_of_write(&input.bucket, written).await?,
            bucket: Some(input.bucket),
            key: Some(input.key),
            e_tag: attributes.get(ETAG).map(|it| ETag::Strong(it.into())),
            checksum_type: attributes.get(CHECKSUM_TYPE).map(|it| it.to_owned().into()),
            ..Default::default()
        };
        Ok(S3Response::new(with_checksum!(output, attributes)))
    }

    /// An upload's id is never used again, so what a completion asks for names it, whichever client sends it.
    fn name_of_completion(&self, input: &CompleteMultipartUploadInput, named: &[CompletedPart]) -> String {
        let mut name = Md5::new();
        let mut add = |text: Option<&str>| name.update(format!("{}\n", text.unwrap_or_default()).as_bytes());
        add(Some(&input.upload_id));
        let headers = Algorithm::ALL.map(Algorithm::header).into_iter().chain([CHECKSUM_TYPE, "x-amz-mp-object-size"]);
        headers.for_each(|header| add(self.header(header)));
        for mut part in named.iter().cloned() {
            add(part.part_number.map(|number| number.to_string()).as_deref());
            add(part.e_tag.as_ref().map(ETag::value));
            checksum_fields!(part).for_each(|(_, sum)| add(sum.as_deref()));
        }
        hex::encode(name.finalize())
    }

    /// What to answer with, if this very completion was applied before.
    async fn first_completion(
        &self,
        target: &Target,
        input: &CompleteMultipartUploadInput,
        etag: Option<String>,
        refusal: S3Error,
    ) -> S3Result<(Attributes, Written)> {
        let Some(etag) = etag else { return Err(refusal) };
        let first = target.applied_despite(&refusal).await?.map(|first| applied(first.outcome)).transpose()?.flatten();
        // The object shows it for longer than a receipt does.
        if let Some(item) = self.store.head(&target.key).await?
            && item.attributes.get(UPLOAD) == Some(&input.upload_id)
            && item.attributes.get(ETAG) == Some(&etag)
            && self.check_claims(input, size_bytes(&item), &item.attributes).is_ok()
        {
            let (id, is_kept) = (Some(item.id()), Some(item.versioning().is_named));
            return Ok((item.attributes, first.unwrap_or(Written { id, is_kept, ..Written::default() })));
        }
        Ok((self.as_claimed(etag), first.ok_or(refusal)?))
    }

    /// What is known of an object that has been replaced since.
    fn as_claimed(&self, etag: String) -> Attributes {
        let claimed = self.claimed_checksums().map(|(algorithm, sum)| (algorithm.header().into(), sum.into()));
        claimed.chain([(ETAG.into(), etag)]).collect()
    }

    fn claimed_checksums(&self) -> impl Iterator<Item = (Algorithm, &str)> {
        Algorithm::ALL.into_iter().filter_map(|it| Some((it, self.header(it.header())?)))
    }

    /// Whether an object of this size and these attributes is what the client says.
    fn check_claims(&self, input: &CompleteMultipartUploadInput, size_bytes: u64, object: &Attributes) -> S3Result {
        if input.mpu_object_size.is_some_and(|claimed| claimed != size_bytes as i64) {
            return Err(s3_error!(InvalidRequest, "the parts add up to {size_bytes} bytes"));
        }
        let kind = object.get(CHECKSUM_TYPE);
        if input.checksum_type.as_ref().zip(kind).is_some_and(|(claimed, kind)| claimed.as_str() != kind) {
            return Err(s3_error!(BadDigest, "the upload was created with another checksum type"));
        }
        for (algorithm, sum) in self.claimed_checksums() {
            // Clients give a composite checksum with or without its count of parts.
            let agrees = |own: &str| own == sum || own.split_once('-').is_some_and(|(own, _)| own == sum);
            if !object.get(algorithm.header()).is_some_and(agrees) {
                return Err(s3_error!(BadDigest, "the object does not match {}", algorithm.header()));
            }
        }
        Ok(())
    }

    async fn complete(
        &self,
        call: &Target,
        name: &str,
        upload: &Upload,
        input: &CompleteMultipartUploadInput,
        named: Vec<CompletedPart>,
    ) -> S3Result<(Attributes, Written)> {
        let conditions = Conditions::for_write(&self.headers)?;
        let (record, parts) = join(self.record(upload), self.find_parts(upload, named)).await;
        let (record, parts) = (record?, parts?);
        let sizes: Vec<u64> = parts.iter().map(|(_, part)| part_bytes(part)).collect();
        let size_bytes: u64 = sizes.iter().sum();
        if size_bytes > MAX_LARGE_BYTES {
            return Err(too_large(MAX_LARGE_BYTES));
        }
        let kind = record.attributes.get(CHECKSUM_TYPE);
        let algorithm = algorithm_of(&record)?.or(self.claimed_checksums().next().map(|(algorithm, _)| algorithm));
        let checksum = match algorithm {
            Some(algorithm) if kind == Some(COMPOSITE) => Some((algorithm, composite_checksum(algorithm, &parts))),
            Some(algorithm) => Some((algorithm, self.whole_checksum(algorithm, upload, &record, &parts).await?)),
            None => None,
        };

        let mut attributes = attributes::from_item(&record)?;
        let etag = composite_etag(parts.iter().map(|(_, part)| &part.attributes[ETAG]));
        attributes.insert(ETAG.into(), etag.expect("we wrote these"));
        attributes.insert(UPLOAD.into(), input.upload_id.clone());
        attributes.extend(attributes::list_sizes(&sizes).map(|text| (PART_SIZES.into(), text)));
        attributes.extend(checksum.map(|(algorithm, sum)| (algorithm.header().into(), sum)));
        attributes.extend(kind.map(|kind| (CHECKSUM_TYPE.into(), kind.into())));
        self.check_claims(input, size_bytes, &attributes)?;
        let stage = self.stage(upload, record.clone(), &parts);
        let (staged, unrefused, timed) =
            join3(stage, call.unless_refused(), self.time_completion(upload, &record)).await;
        let staged = staged.and_then(|staged| unrefused.and(timed).map(|()| staged))?;
        let target = &self.count_completion(upload, record, name, &attributes[ETAG]).await?;
        let write = |value, attributes, guard| {
            let change = Change::Put { value, attributes, modified_unix_ms: None, guard };
            self.write_completion(target, change, &conditions)
        };
        let error = match staged.commit(attributes.clone(), write, is_unknown).await {
            Ok(Ok(written)) => return Ok((attributes, written)),
            Ok(Err(error)) => error,
            Err(CommitError::Store(error)) => failed(error),
            Err(CommitError::Lost(runs)) => self.drop_lost_parts(&parts, &runs).await.err().unwrap_or_else(lost_parts),
            // Another attempt has settled the bundle.
            Err(CommitError::Ended) => return Err(no_such_upload()),
        };
        if !is_unknown(&error) {
            let _or_a_purge_ends_the_upload = self.discount_completion(upload).await;
        }
        Err(error)
    }

    /// Its refusal leaves no receipt, as a separate call with the same parts is judged anew.
    async fn write_completion(&self, target: &Target, change: Change, conditions: &Conditions) -> S3Result<Written> {
        match self.write_tentatively(target, change, conditions.for_store(), None).await? {
            Outcome::ConditionFailed { current } => Err(conditions.refusal(current.is_some())),
            // An abort has barred it.
            Outcome::IdempotencyMismatch => Err(no_such_upload()),
            outcome => applied(outcome).map(Option::unwrap_or_default),
        }
    }

    /// A client that resumes an upload sends only the parts that are not listed.
    async fn drop_lost_parts(&self, parts: &Parts, lost: &[Run]) -> S3Result {
        let lost: BTreeSet<String> = lost.iter().map(Run::to_string).collect();
        let is_lost = |(_, part): &&(Key, Item)| part.attributes.get(RUN).is_some_and(|run| lost.contains(run));
        let lost = Vec::from_iter(parts.iter().filter(is_lost).map(|(key, part)| (key.clone(), part.version)));
        let drops = stream::iter(lost).map(|(key, version)| async move {
            self.target(key, None).write(Try::new(Change::Delete, Condition::version(version))).await.map(drop)
        });
        // The completion has not been tried.
        drops.buffer_unordered(DROPS_AT_ONCE).try_collect().await.map_err(|_| failed(Error::Unavailable))
    }

    /// The parts that the client named, if they are as it says and make an object that we can keep.
    async fn find_parts(&self, upload: &Upload, named: Vec<CompletedPart>) -> S3Result<Parts> {
        if named.is_empty() {
            return Err(s3_error!(MalformedXML, "an upload needs at least one part"));
        }
        if !named.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(s3_error!(InvalidPartOrder, "the parts must be named once each, in ascending order"));
        }
        let (mut stored, mut parts) = (self.store.list_all(upload.parts()), Parts::new());
        for mut claim in named {
            let number = claim.part_number.filter(|n| (1..=MAX_PART_NUMBER).contains(n)).ok_or_else(invalid_part)?;
            let wanted = upload.part(number);
            let mut from_there = stored.by_ref().try_skip_while(|(key, _)| ready(Ok(*key < wanted)));
            let (key, part) =
                from_there.try_next().await?.filter(|(key, _)| *key == wanted).ok_or_else(invalid_part)?;
            let sums_agree = checksum_fields!(claim)
                .all(|(algorithm, sum)| sum.is_none() || sum.as_deref() == part.attributes.get(algorithm.header()));
            if !sums_agree || claim.e_tag != Some(attributes::etag(&part)) {
                return Err(invalid_part());
            }
            if parts.last().is_some_and(|(_, before)| part_bytes(before) < MIN_PART_BYTES) {
                return Err(s3_error!(EntityTooSmall, "every part but the last needs {MIN_PART_BYTES} bytes or more"));
            }
            parts.push((key, part));
        }
        Ok(parts)
    }

    /// Only a part that is the value of its own key is written again.
    async fn stage(&self, upload: &Upload, record: Item, parts: &Parts) -> S3Result<Staged> {
        if let [(key, only)] = &parts[..]
            && run_of(only).is_none()
        {
            return Ok(Staged::whole(Value::new(self.read_part(key, only).await?.bytes)));
        }
        let (bundle, mut runs) = (self.bundle(upload, record).await?, Vec::new());
        for (key, part) in parts {
            runs.push(match run_of(part) {
                Some(run) => run,
                None => {
                    let bytes = self.read_part(key, part).await?.bytes;
                    let id = oncekv_types::checksum(part.attributes[ETAG].as_bytes());
                    self.large().write_bytes(&upload.object(), bundle, id, bytes).await.map_err(failed)?
                }
            });
        }
        Ok(self.large().stage(bundle, Manifest { runs }))
    }

    async fn read_part(&self, key: &Key, checked: &Item) -> S3Result<Download> {
        let found = self.store.gate.get(&*self.store.service, key, &Caller::default()).await.map_err(failed)?;
        // A late retry may have written the part again, which is harmless if its bytes are the same.
        let is_same = |item: &Item| item.attributes.get(ETAG) == checked.attributes.get(ETAG) && run_of(item).is_none();
        found.filter(|found| is_same(&found.item)).ok_or_else(invalid_part)
    }

    /// From the parts' own checksums if they allow it, and otherwise from their bytes.
    async fn whole_checksum(
        &self,
        algorithm: Algorithm,
        upload: &Upload,
        record: &Item,
        parts: &Parts,
    ) -> S3Result<String> {
        let of_part = |(_, part): &(Key, Item)| {
            let own = run_of(part).map_or(part.fingerprint.checksum, |run| run.checksum);
            let sum = match algorithm {
                Algorithm::Crc64Nvme => own.to_be_bytes().into(),
                _ => BASE64_STANDARD.decode(part.attributes.get(algorithm.header())?).ok()?,
            };
            Some((sum, part_bytes(part)))
        };
        let sums: Option<Vec<_>> = parts.iter().map(of_part).collect();
        let whole = oncekv_runtime::compute(move || algorithm.combine(sums?)).await;
        if let Some(whole) = whole {
            return Ok(whole);
        }
        if parts.iter().map(|(_, part)| part_bytes(part)).sum::<u64>() > MAX_READ_BYTES {
            let (name, limit) = (algorithm.name(), MAX_READ_BYTES >> 20);
            return Err(s3_error!(
                InvalidRequest,
                "for a {name} of over {limit} MiB, name it when the upload is created"
            ));
        }
        let mut digests = Digests::new(Some(algorithm));
        for (key, part) in parts {
            let mut chunks = match run_of(part) {
                Some(run) => self.large().read_run(self.bundle(upload, record.clone()).await?, run),
                None => Content::Whole(self.read_part(key, part).await?.bytes).into_stream(),
            };
            while let Some(chunk) = chunks.try_next().await.map_err(failed)? {
                let add = move || {
                    digests.update(&chunk);
                    digests
                };
                digests = oncekv_runtime::compute(add).await;
            }
        }
        Ok(digests.finish().remove(algorithm.header()).expect("it was asked for"))
    }
}

fn lost_parts() -> S3Error {
    s3_error!(InvalidPart, "a forced recovery has lost parts, which are no longer listed; upload those again")
}

fn invalid_part() -> S3Error {
    s3_error!(InvalidPart, "a part was not uploaded, or has another ETag or checksum")
}

/// As in S3: the MD5 of the parts' MD5s, a dash, and their count. `None` if one is no MD5.
fn composite_etag<'a>(etags: impl ExactSizeIterator<Item = &'a str>) -> Option<String> {
    let count = etags.len();
    let md5s: Option<Vec<[u8; 16]>> = etags.map(|etag| hex::FromHex::from_hex(etag).ok()).collect();
    Some(format!("{}-{count}", digests::md5_hex(md5s?.as_flattened())))
}

fn composite_checksum(algorithm: Algorithm, parts: &Parts) -> String {
    let decode = |part: &Item| BASE64_STANDARD.decode(&part.attributes[algorithm.header()]).expect("we wrote these");
    let sums: Vec<u8> = parts.iter().flat_map(|(_, part)| decode(part)).collect();
    format!("{}-{}", algorithm.checksum(&sums), parts.len())
}
