//! What is stored beside an object's bytes. A header is kept under its own lower-case name, as the HTTP API keeps it.

use crate::{
    multipart::MAX_PART_NUMBER,
    rclone,
    tags::{TAGGING, Tags},
};
use http::{HeaderMap, HeaderName, HeaderValue};
use oncekv_types::{Attributes, EXPIRES, Item, MAX_ATTRIBUTE_BYTES, is_derived};
use s3s::{
    S3Result,
    dto::{ETag, Timestamp},
    s3_error,
};
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

pub const ETAG: &str = oncekv_types::S3_ETAG;
/// The id of the multipart upload that made the object.
pub const UPLOAD: &str = "s3-upload";
/// The sizes of its parts, joined by commas. `SIZE*COUNT` stands for several alike.
pub const PART_SIZES: &str = "s3-part-sizes";

pub const DOWNLOAD_HEADERS: [&str; 6] =
    ["cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"];

/// Leaves room for the attributes that we add.
const MAX_DESCRIPTION_BYTES: usize = MAX_ATTRIBUTE_BYTES - 512;

/// Most of the room that [`MAX_DESCRIPTION_BYTES`] leaves is for the other attributes that we add.
const MAX_SIZES_BYTES: usize = 128;

/// `None` if they are too irregular to fit.
pub fn list_sizes(sizes: &[u64]) -> Option<String> {
    let alike = sizes.chunk_by(|a, b| a == b).map(|alike| format!("{}*{}", alike[0], alike.len()));
    Some(alike.collect::<Vec<_>>().join(",")).filter(|text| text.len() <= MAX_SIZES_BYTES)
}

/// `None` unless the item lists sizes that add up to its own.
pub fn listed_sizes(item: &Item) -> Option<Vec<u64>> {
    let mut sizes = Vec::new();
    for alike in item.attributes.get(PART_SIZES)?.split(',') {
        let (size, count) = alike.split_once('*').unwrap_or((alike, "1"));
        let count = count.parse().ok().filter(|count| *count <= MAX_PART_NUMBER as usize - sizes.len())?;
        sizes.extend(std::iter::repeat_n(size.parse::<u64>().ok()?, count));
    }
    let total = sizes.iter().try_fold(0u64, |total, size| total.checked_add(*size))?;
    (total == oncekv_large::size_bytes(item)).then_some(sizes)
}

/// Whether the attribute is a header that the client chose, and gets back with the object.
pub fn describes(name: &str) -> bool {
    DOWNLOAD_HEADERS.contains(&name) || name.starts_with("x-amz-meta-")
}

pub fn from_headers(headers: &HeaderMap) -> S3Result<Attributes> {
    let mut attributes = BTreeMap::<String, String>::new();
    for (name, value) in headers.iter().filter(|(name, _)| describes(name.as_str())) {
        let text = str::from_utf8(value.as_bytes()).map_err(|_| s3_error!(InvalidArgument, "{name} is not UTF-8"))?;
        let text = match name.as_str() {
            // `aws-chunked` says how the body travelled, not what it is.
            "content-encoding" => {
                let codings: Vec<_> = text.split(',').filter(|coding| coding.trim() != "aws-chunked").collect();
                codings.join(",").trim().to_owned()
            }
            _ => text.to_owned(),
        };
        if !text.is_empty() || name.as_str().starts_with("x-amz-meta-") {
            // Several lines of one header are a list.
            attributes.entry(name.to_string()).and_modify(|list| *list = format!("{list},{text}")).or_insert(text);
        }
    }
    let mut attributes = Attributes::from_iter(attributes);
    if let Some(tags) = headers.get(const { HeaderName::from_static(TAGGING) }) {
        Tags::parse(&String::from_utf8_lossy(tags.as_bytes()))?.put_into(&mut attributes);
    }
    within_limit(attributes)
}

pub fn from_item(item: &Item) -> S3Result<Attributes> {
    within_limit(item.attributes.clone().into_iter().filter(|(name, _)| describes(name) || name == TAGGING).collect())
}

/// What a copy keeps: also those that came through the HTTP API, but none that an expiry goes by.
pub fn for_copy(item: &Item) -> S3Result<Attributes> {
    let stays = |name: &str| {
        !is_derived(name)
            && !oncekv_large::is_reserved(name)
            && ![EXPIRES, oncekv_types::PUT_AT].contains(&name)
            && !rclone::may_be_outdated(item, name)
    };
    within_limit(item.attributes.clone().into_iter().filter(|(name, _)| stays(name)).collect())
}

pub fn within_limit(attributes: Attributes) -> S3Result<Attributes> {
    if attributes.text_bytes() > MAX_DESCRIPTION_BYTES {
        return Err(s3_error!(
            MetadataTooLarge,
            "metadata and tags may add up to at most {MAX_DESCRIPTION_BYTES} bytes"
        ));
    }
    Ok(attributes)
}

/// Leaves out any that is not a valid header. A restored archive can hold such.
pub fn to_headers(attributes: &Attributes, wanted: impl Fn(&str) -> bool) -> HeaderMap {
    let header =
        |(name, text): (&str, &str)| HeaderName::try_from(name).ok().zip(HeaderValue::from_bytes(text.as_bytes()).ok());
    attributes.iter().filter(|(name, _)| wanted(name)).filter_map(header).collect()
}

pub fn etag(item: &Item) -> ETag {
    ETag::Strong(item.s3_etag())
}

/// In whole seconds, so that listings and `Last-Modified` agree.
pub fn time(unix_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(unix_ms / 1000)
}

pub fn timestamp(unix_ms: u64) -> Option<Timestamp> {
    Some(time(unix_ms).into())
}
