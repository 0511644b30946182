//! Reads one version from the source.
//!
//! Invariant: it gives a value's last byte only once all have matched the size and the ETag in the listing.

use super::{
    LeftOut,
    listing::Listed,
    source::{Refusal, Source, etag, header, next_chunk},
};
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::{
    HeaderMap, HeaderValue, Method,
    header::{ACCEPT_ENCODING, IF_UNMODIFIED_SINCE, RANGE},
};
use hyper::body::Incoming;
use md5::{Digest, Md5};
use oncekv_api::MAX_PARTS;
use oncekv_s3::elsewhere;
use oncekv_types::{Attributes, checksum_after};
use serde::Deserialize;
use std::time::{Duration, SystemTime};

const PARTS_AT_ONCE: usize = 8;
const HAS_CHANGED: &str = "it has changed since it was listed";
/// The second counts metadata that no header can carry.
const UNKEPT_HEADERS: [&str; 2] = ["x-amz-website-redirect-location", "x-amz-missing-meta"];

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tagging {
    #[serde(default)]
    tag_set: TagSet,
}

#[derive(Default, Deserialize)]
struct TagSet {
    #[serde(rename = "Tag", default)]
    tags: Vec<Tag>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tag {
    key: String,
    #[serde(default)]
    value: String,
}

/// Works out the ETag that S3 gives to a value.
struct Hasher {
    /// Where each part ends that is still to come, the last first. `None` for a value that was put whole.
    ends: Option<Vec<u64>>,
    part: Md5,
    /// The digests of the parts so far.
    parts: Vec<u8>,
}

impl Hasher {
    fn new(part_sizes: &[u64]) -> Self {
        let mut ends = part_sizes.to_vec();
        (1..ends.len()).for_each(|at| ends[at] += ends[at - 1]);
        ends.reverse();
        Self { ends: Some(ends).filter(|ends| !ends.is_empty()), part: Md5::new(), parts: Vec::new() }
    }

    fn update(&mut self, mut offset: u64, mut bytes: &[u8]) {
        while let Some(end) = self.ends.as_mut().and_then(|it| it.pop_if(|end| *end <= offset + bytes.len() as u64)) {
            let (last, rest) = bytes.split_at((end - offset) as usize);
            self.parts.extend(std::mem::take(&mut self.part).chain_update(last).finalize());
            (offset, bytes) = (end, rest);
        }
        self.part.update(bytes);
    }

    fn etag(self) -> String {
        match self.ends {
            Some(_) => format!("{}-{}", hex::encode(Md5::digest(&self.parts)), self.parts.len() / Md5::output_size()),
            None => hex::encode(self.part.finalize()),
        }
    }
}

pub struct Download {
    pub attributes: Attributes,
    /// Empty unless the source has told them.
    pub part_sizes: Vec<u64>,
    /// The source knows of another value with its date.
    pub shares_date: bool,
    /// Its ETag is an MD5, or one of its parts' MD5s.
    pub is_checked: bool,
    /// A header that stands for something which is not kept.
    pub lacks: Option<&'static str>,
    /// Of the bytes so far.
    pub checksum: u64,
    listed: Listed,
    body: Incoming,
    read_bytes: u64,
    hasher: Option<Hasher>,
}

fn query<'a>(listed: &'a Listed, more: Option<(&'a str, &'a str)>) -> Vec<(&'a str, &'a str)> {
    more.into_iter().chain(listed.id.as_deref().map(|id| ("versionId", id))).collect()
}

/// Empty unless the ETag counts parts, and the source tells as many sizes.
async fn part_sizes(source: &Source, name: &str, listed: &Listed) -> Result<Vec<u64>> {
    let count = listed.etag.split_once('-').and_then(|(_, count)| count.parse().ok());
    let count = count.filter(|count| (1..=MAX_PARTS).contains(count)).unwrap_or(0);
    let size = async |method: Method, number: usize| {
        let number = number.to_string();
        match source.send(method, name, &query(listed, Some(("partNumber", &number))), HeaderMap::new()).await {
            Ok(head) if header(head.headers(), "x-amz-mp-parts-count").parse() == Ok(count) => {
                Ok(header(head.headers(), "content-length").parse::<u64>().ok())
            }
            Err(error) if Refusal::status_of(&error).is_none() => Err(error),
            _ => Ok(None),
        }
    };
    let Some(first) = (if count == 0 { None } else { size(Method::HEAD, 1).await? }) else { return Ok(Vec::new()) };
    // SeaweedFS answers a HEAD with the whole object's size.
    let method = if count > 1 && first == listed.size_bytes { Method::GET } else { Method::HEAD };
    let sizes = stream::iter(1..=count).map(|number| size(method.clone(), number));
    let sizes: Vec<_> = sizes.buffered(PARTS_AT_ONCE).try_collect().await?;
    let total = sizes.iter().try_fold(0u64, |total, size| total.checked_add((*size)?));
    Ok(sizes.into_iter().flatten().filter(|_| total == Some(listed.size_bytes)).collect())
}

/// It always asks. Some stores never count an object's tags in a get, and Amazon does only for a key that may read them.
async fn tags(source: &Source, name: &str, listed: &Listed, are_counted: bool) -> Result<Vec<(String, String)>> {
    // Not every 400: an expired session gets that too.
    let has_none = |Refusal { status, code, .. }: &Refusal| {
        matches!(
            (status, &**code),
            (405 | 501, _) | (404, "NoSuchTagSet") | (400, "InvalidArgument" | "NotImplemented")
        )
    };
    let tags = match source.get_xml(name, &query(listed, Some(("tagging", ""))), "Tagging").await {
        Err(error) if !are_counted && error.downcast_ref().is_some_and(has_none) => Vec::new(),
        Err(error) if Refusal::status_of(&error).is_some() => bail!(LeftOut(format!("for its tags, {error}"))),
        answer => answer.map(|tagging: Tagging| tagging.tag_set.tags)?,
    };
    Ok(tags.into_iter().map(|tag| (tag.key, tag.value)).collect())
}

/// The headers and tags of the version that a get has answered with these `headers`.
async fn describe(source: &Source, name: &str, listed: &Listed, headers: &HeaderMap) -> Result<Attributes> {
    // SeaweedFS lists some empty objects with none.
    ensure!(listed.etag.is_empty() || etag(headers) == listed.etag, LeftOut::new(HAS_CHANGED));
    let tags = tags(source, name, listed, !["", "0"].contains(&header(headers, "x-amz-tagging-count"))).await?;
    Ok(elsewhere::description(headers, tags).map_err(LeftOut)?)
}

fn taking_gzip(mut headers: HeaderMap) -> HeaderMap {
    headers.insert(ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
    headers
}

/// Whether the version still has the headers and tags that are among the `copied` attributes. No listing shows that.
///
/// It gets one byte, since some stores answer a `HEAD` with other headers than a get.
pub async fn is_described_by(source: &Source, name: &str, listed: &Listed, copied: &Attributes) -> Result<bool> {
    let range = HeaderMap::from_iter((listed.size_bytes > 0).then(|| (RANGE, HeaderValue::from_static("bytes=0-0"))));
    let headers = if copied.get("content-encoding") == Some("gzip") { taking_gzip(range) } else { range };
    let (head, mut body) = source.send(Method::GET, name, &query(listed, None), headers).await?.into_parts();
    // So that its connection can be used again.
    next_chunk(&mut body).await?;
    Ok(elsewhere::has_description(copied, &describe(source, name, listed, &head.headers).await?))
}

impl Download {
    pub async fn begin(source: &Source, name: &str, mut listed: Listed, trusts_etags: bool) -> Result<Self> {
        let (part_sizes, own) = (part_sizes(source, name, &listed).await?, query(&listed, None));
        let get = |headers| source.send(Method::GET, name, &own, headers);
        let date = httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + Duration::from_millis(listed.unix_ms));
        let (mut response, shares_date) =
            match get(HeaderMap::from_iter([(IF_UNMODIFIED_SINCE, date.try_into()?)])).await {
                Err(error) if Refusal::status_of(&error) == Some(412) => (get(HeaderMap::new()).await?, true),
                response => (response?, false),
            };
        // Some stores unpack gzip for a client that doesn't take it, and others pack anything for one that does.
        if header(response.headers(), "content-length").parse() != Ok(listed.size_bytes) {
            response = get(taking_gzip(HeaderMap::new())).await?;
        }
        let (http::response::Parts { headers, .. }, body) = response.into_parts();
        let size_bytes = header(&headers, "content-length").parse().unwrap_or(listed.size_bytes);
        ensure!(size_bytes == listed.size_bytes, LeftOut::new(HAS_CHANGED));
        let mut attributes = describe(source, name, &listed, &headers).await?;
        listed.etag = etag(&headers).into();
        let is_md5 = |text: &str| hex::decode(text).is_ok_and(|digest| digest.len() == Md5::output_size());
        let digest = listed.etag.split_once('-').filter(|_| !part_sizes.is_empty()).map_or(&*listed.etag, |it| it.0);
        // With a key service, Amazon's ETags only look like MD5s.
        let is_checked =
            trusts_etags && is_md5(digest) && !header(&headers, "x-amz-server-side-encryption").starts_with("aws:kms");
        // Clients check an object against such an ETag.
        let kept = Some(&*listed.etag).filter(|etag| is_checked || !is_md5(etag));
        elsewhere::add_etag(&mut attributes, kept, &part_sizes);
        let hasher = is_checked.then(|| Hasher::new(&part_sizes));
        let lacks = UNKEPT_HEADERS.into_iter().find(|name| headers.contains_key(*name));
        Ok(Self {
            attributes,
            part_sizes,
            shares_date,
            is_checked,
            lacks,
            checksum: 0,
            listed,
            body,
            read_bytes: 0,
            hasher,
        })
    }

    /// `None` after its last byte.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        let (chunk, size_bytes) = (next_chunk(&mut self.body).await?, self.listed.size_bytes);
        let (bytes, offset) = (chunk.as_deref().unwrap_or_default(), self.read_bytes);
        self.read_bytes += bytes.len() as u64;
        let has_size = if chunk.is_some() { self.read_bytes <= size_bytes } else { self.read_bytes == size_bytes };
        ensure!(has_size, LeftOut::new("it does not have the size with which it was listed"));
        self.checksum = checksum_after(self.checksum, bytes);
        self.hasher.iter_mut().for_each(|hasher| hasher.update(offset, bytes));
        let etag = self.hasher.take_if(|_| self.read_bytes == size_bytes).map(Hasher::etag);
        ensure!(
            etag.is_none_or(|etag| etag.eq_ignore_ascii_case(&self.listed.etag)),
            LeftOut::new("its bytes don't match its ETag. If this store's ETags are no MD5s, give --no-md5")
        );
        Ok(chunk)
    }
}
