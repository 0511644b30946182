//! Gets and heads. The headers, the conditions and the bytes of an answer all come from one version.

use crate::{
    attributes::{self, DOWNLOAD_HEADERS},
    call::{Call, Reply},
    conditions::{Conditions, Verdict, precondition_failed},
    digests::{self, Algorithm, CHECKSUM_TYPE, FULL_OBJECT, with_checksum},
    error::failed,
    rclone, screen,
    tags::{self, Tags},
    versions::refuse_marker,
};
use base64::prelude::*;
use futures_util::TryStreamExt;
use http::{HeaderMap, HeaderName, HeaderValue, header};
use http_body_util::StreamBody;
use hyper::body::Frame;
use oncekv_gate::Download;
use oncekv_large::{Content, Manifest, is_large, size_bytes};
use oncekv_types::{Attributes, ByteRange, Item, Key, checksum};
use s3s::{Body, S3Error, S3ErrorCode, S3Response, S3Result, dto::*, s3_error};
use std::ops;

const CHECKSUM_MODE: &str = "x-amz-checksum-mode";

/// The bytes that a request asks for, and the headers that go with them.
struct Selection {
    bytes: ops::Range<u64>,
    content_range: Option<String>,
    headers: HeaderMap,
}

#[derive(Clone)]
pub struct HasBareEtag;

impl Call<'_> {
    pub async fn get_object(&self, input: GetObjectInput) -> Reply<GetObjectOutput> {
        let key = self.version_to_read(&input.bucket, &input.key, input.version_id.as_deref()).await?;
        let conditions = Conditions::for_read(&self.headers);
        if conditions.revalidates() {
            check(&conditions, &self.head(&key).await?)?;
        }
        let range = input.range.map(|range| match range {
            Range::Int { first, last } => ByteRange::between(first, last),
            Range::Suffix { length } => ByteRange { start: None, len_bytes: length },
        });
        let found = self.large().find(&key, range, |item| self.range_applies(item)).await;
        let found = self.or_refusal(&key, found.map_err(failed)?, |found| &found.item).await?;
        let version_id = self.id_of_item(&key, &found.item).await?;
        check(&conditions, &found.item)?;
        let part = input.part_number.map(|number| (number, part_sizes(&found.item, Some(&found.bytes))));
        let Selection { bytes, content_range, headers } = self.select(&found.item, Some(&found), input.range, part)?;
        let body = match self.large().read(&key, found, bytes).await.map_err(failed)? {
            Content::Whole(bytes) => Body::from(bytes),
            Content::Pieces(pieces) => Body::http_body_unsync(StreamBody::new(pieces.map_ok(Frame::data))),
        };
        let output = GetObjectOutput { body: Some(body.into()), content_range, version_id, ..Default::default() };
        Ok(S3Response::with_headers(output, headers))
    }

    pub async fn head_object(&self, input: HeadObjectInput) -> Reply<HeadObjectOutput> {
        let key = self.version_to_read(&input.bucket, &input.key, input.version_id.as_deref()).await?;
        let (mut item, mut stored) = (self.head(&key).await?, None);
        let reads_for_checksum = self.headers.contains_key(CHECKSUM_MODE) && lacks_checksum(&item);
        if (input.part_number.is_some() && is_large(&item)) || reads_for_checksum || self.rclone_lacks_md5(&item) {
            let found = self.download(&key).await?;
            (item, stored) = (found.item.clone(), Some(found));
        }
        let part = input.part_number.map(|number| (number, part_sizes(&item, stored.as_ref().map(|it| &*it.bytes))));
        check(&Conditions::for_read(&self.headers), &item)?;
        let Selection { content_range, mut headers, .. } = self.select(&item, stored.as_ref(), input.range, part)?;
        if let Some(found) = stored.filter(|_| self.rclone_lacks_md5(&item)) {
            let md5 = self.md5_for_rclone(key.clone(), found).await.map_err(failed)?;
            headers.insert(rclone::MD5, md5.try_into().expect("base64 is plain text"));
        }
        let version_id = self.id_of_item(&key, &item).await?;
        Ok(S3Response::with_headers(HeadObjectOutput { content_range, version_id, ..Default::default() }, headers))
    }

    /// It counts the parts, and lists none, as Amazon does where it has kept no checksums of them.
    pub async fn get_object_attributes(&self, input: GetObjectAttributesInput) -> Reply<GetObjectAttributesOutput> {
        let key = self.version_to_read(&input.bucket, &input.key, input.version_id.as_deref()).await?;
        let asked = Vec::from_iter(input.object_attributes.iter().flat_map(|it| it.as_str().split(',')).map(str::trim));
        let (mut item, mut stored) = (self.head(&key).await?, None);
        let [wants_parts, wants_checksum] =
            [ObjectAttributes::OBJECT_PARTS, ObjectAttributes::CHECKSUM].map(|it| asked.contains(&it));
        if (wants_parts && is_large(&item)) || (wants_checksum && lacks_checksum(&item)) {
            let found = self.download(&key).await?;
            (item, stored) = (found.item.clone(), Some(found));
        }
        let parts = part_sizes(&item, stored.as_ref().map(|it| &*it.bytes)).filter(|_| wants_parts);
        let described = |sums: Attributes| {
            let checksum_type = sums.get(CHECKSUM_TYPE).map(|it| it.to_owned().into());
            with_checksum!(Checksum { checksum_type, ..Default::default() }, sums)
        };
        let mut response = S3Response::new(GetObjectAttributesOutput {
            version_id: self.id_of_item(&key, &item).await?,
            last_modified: attributes::timestamp(item.modified_unix_ms),
            e_tag: asked.contains(&ObjectAttributes::ETAG).then(|| attributes::etag(&item)),
            checksum: with_checksums(&item, stored.as_ref()).filter(|_| wants_checksum).map(described),
            object_size: asked.contains(&ObjectAttributes::OBJECT_SIZE).then(|| size_bytes(&item) as i64),
            object_parts: parts.map(|sizes| GetObjectAttributesParts {
                total_parts_count: Some(sizes.len() as i32),
                ..Default::default()
            }),
            storage_class: asked
                .contains(&ObjectAttributes::STORAGE_CLASS)
                .then(|| StorageClass::from_static(StorageClass::STANDARD)),
            ..Default::default()
        });
        response.extensions.insert(HasBareEtag);
        Ok(response)
    }

    async fn download(&self, key: &Key) -> S3Result<Download> {
        let found = self.store.gate.get(&*self.store.service, key, &self.caller).await.map_err(failed)?;
        self.or_refusal(key, found, |found| &found.item).await
    }

    pub async fn head(&self, key: &Key) -> S3Result<Item> {
        self.or_refusal(key, self.store.head(key).await?, |item| item).await
    }

    async fn or_refusal<T>(&self, key: &Key, found: Option<T>, item: fn(&T) -> &Item) -> S3Result<T> {
        match found {
            Some(found) => refuse_marker(item(&found)).map(|()| found),
            None => Err(self.not_found(key).await),
        }
    }

    /// A download that is resumed must not mix two versions.
    fn range_applies(&self, item: &Item) -> bool {
        let is_current = |tag: &HeaderValue| {
            let bare = tag.to_str().ok().and_then(|tag| tag.strip_prefix('"')?.strip_suffix('"'));
            bare.is_some_and(|tag| item.s3_etag() == crate::conditions::respelled(tag))
        };
        self.headers.get(header::IF_RANGE).is_none_or(is_current)
    }

    fn select(
        &self,
        item: &Item,
        stored: Option<&Download>,
        range: Option<Range>,
        part: Option<(PartNumber, Option<Vec<u64>>)>,
    ) -> S3Result<Selection> {
        let size_bytes = size_bytes(item);
        let mut headers = attributes::to_headers(&item.attributes, attributes::describes);
        self.hide_from_rclone(item, &mut headers);
        headers.entry(header::CONTENT_TYPE).or_insert(HeaderValue::from_static("application/octet-stream"));
        headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
        headers.extend(validators(item));
        if let Some(count) = Tags::of(&item.attributes).count().filter(|_| !self.grant.is_anonymous()) {
            headers.insert(tags::COUNT, count.into());
        }
        for name in DOWNLOAD_HEADERS {
            if let Some(text) = screen::parameter(&self.uri, &format!("response-{name}")) {
                let value = HeaderValue::from_bytes(text.as_bytes())
                    .map_err(|_| s3_error!(InvalidArgument, "response-{name} is not a header"))?;
                headers.insert(name, value);
            }
        }
        let wanted = match (range.filter(|_| self.range_applies(item)), part) {
            (Some(_), Some(_)) => return Err(s3_error!(InvalidRequest, "give a range or a part number, not both")),
            (Some(range), None) => Some(range.check(size_bytes)?),
            (None, Some((number, sizes))) => {
                headers.extend(
                    sizes.as_ref().map(|sizes| (HeaderName::from_static("x-amz-mp-parts-count"), sizes.len().into())),
                );
                Some(part_bytes(&sizes.unwrap_or(vec![size_bytes]), number)?)
            }
            (None, None) => None,
        };
        let bytes = wanted.clone().unwrap_or(0..size_bytes);
        headers.insert(header::CONTENT_LENGTH, (bytes.end - bytes.start).into());
        if bytes == (0..size_bytes) && self.headers.contains_key(CHECKSUM_MODE) {
            headers.extend(attributes::to_headers(
                &with_checksums(item, stored).unwrap_or_default(),
                digests::is_checksum,
            ));
        }
        let content_range = wanted.filter(|bytes| !bytes.is_empty());
        let content_range = content_range.map(|bytes| format!("bytes {}-{}/{size_bytes}", bytes.start, bytes.end - 1));
        Ok(Selection { bytes, content_range, headers })
    }
}

fn check(conditions: &Conditions, item: &Item) -> S3Result {
    match conditions.judge(item) {
        Verdict::Holds => Ok(()),
        Verdict::Failed => Err(precondition_failed()),
        Verdict::NotModified => {
            let mut headers = attributes::to_headers(&item.attributes, |name| name == "cache-control");
            headers.extend(validators(item));
            let mut answer = S3Error::new(S3ErrorCode::NotModified);
            answer.set_headers(headers);
            Err(answer)
        }
    }
}

fn validators(item: &Item) -> [(HeaderName, HeaderValue); 2] {
    let modified = httpdate::fmt_http_date(attributes::time(item.modified_unix_ms));
    [
        (header::ETAG, attributes::etag(item).to_http_header().expect("an ETag is plain text")),
        (header::LAST_MODIFIED, modified.try_into().expect("a date is plain text")),
    ]
}

/// Whether only its bytes can tell, as after an edit, or a put that came as edits.
fn lacks_checksum(item: &Item) -> bool {
    oncekv_large::checksum(item).is_none() && Algorithm::stored(&item.attributes).is_none()
}

/// Its attributes, with the checksum that it came with, or else the store's own, which is S3's default too.
fn with_checksums(item: &Item, stored: Option<&Download>) -> Option<Attributes> {
    let mut attributes = item.attributes.clone();
    if Algorithm::stored(&attributes).is_none() {
        let own = oncekv_large::checksum(item).or_else(|| Some(checksum(&stored?.bytes)))?;
        attributes.insert(Algorithm::Crc64Nvme.header().into(), BASE64_STANDARD.encode(own.to_be_bytes()));
    }
    if !attributes.contains_key(CHECKSUM_TYPE) {
        attributes.insert(CHECKSUM_TYPE.into(), FULL_OBJECT.into());
    }
    Some(attributes)
}

/// `None` for an object that was put whole, which is its own first part.
fn part_sizes(item: &Item, stored: Option<&[u8]>) -> Option<Vec<u64>> {
    attributes::listed_sizes(item).or_else(|| {
        let runs = Manifest::decode(stored.filter(|_| is_large(item))?).ok()?.runs;
        (runs.len() > 1).then(|| runs.iter().map(|run| run.size_bytes).collect())
    })
}

fn part_bytes(sizes: &[u64], number: PartNumber) -> S3Result<ops::Range<u64>> {
    let number = usize::try_from(number).ok().filter(|number| (1..=sizes.len()).contains(number));
    let number = number.ok_or_else(|| s3_error!(InvalidPart, "the object has no part of this number"))?;
    let end = sizes[..number].iter().sum();
    Ok(end - sizes[number - 1]..end)
}
