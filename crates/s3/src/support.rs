//! Everything that a request may ask for. The rest is refused, so that nothing is ever silently ignored.
//!
//! The library routes a subresource that it doesn't know to the plain operation: without this, `PUT /b/k?renameObject`
//! would empty the object.

use crate::{digests::Algorithm, screen};
use http::{HeaderMap, Method, Uri};
use s3s::{S3Result, s3_error};

/// Query parameters or headers. `name=value` allows that value alone, and `name*` any name that begins so.
type Allowed = &'static [&'static str];

/// These ask for nothing, or for what is so anyway.
const ALWAYS: Allowed = &[
    "x-id",
    "versionId=null",
    "x-amz-acl=private",
    "x-amz-acl=bucket-owner-full-control",
    "x-amz-bucket-object-lock-enabled=false",
    "x-amz-bypass-governance-retention",
    "x-amz-checksum-mode",
    "x-amz-content-sha256",
    "x-amz-date",
    "x-amz-object-ownership=BucketOwnerEnforced",
    "x-amz-optional-object-attributes=RestoreStatus",
    "x-amz-request-payer",
    "x-amz-sdk-checksum-algorithm",
    "x-amz-security-token",
    "x-amz-storage-class=STANDARD",
    "x-amz-te",
    "x-amz-user-agent",
];
const BODY: Allowed = &["x-amz-decoded-content-length", "x-amz-trailer", "x-amz-checksum-algorithm"];
const CONDITIONS: Allowed = &["if-match", "if-none-match", "if-unmodified-since"];
const METADATA: Allowed = &["x-amz-meta-*"];
const SOURCE: Allowed = &["x-amz-copy-source", "x-amz-copy-source-if-*"];
const PART: Allowed = &["uploadId", "partNumber"];
const LIST: Allowed = &["prefix", "delimiter", "encoding-type"];
const RESPONSE: Allowed = &[
    "response-cache-control",
    "response-content-disposition",
    "response-content-encoding",
    "response-content-language",
    "response-content-type",
    "response-expires",
];

fn allowed(operation: &str) -> Option<&'static [Allowed]> {
    Some(match operation {
        "CreateBucket" | "DeleteBucket" | "HeadBucket" => &[],
        "GetBucketLocation" => &[&["location"]],
        "ListBuckets" => &[&["prefix", "max-buckets", "continuation-token", "bucket-region"]],
        "ListObjects" => &[LIST, &["max-keys", "marker"]],
        "ListObjectsV2" => &[LIST, &["max-keys", "list-type", "continuation-token", "start-after", "fetch-owner"]],
        "GetObject" | "HeadObject" => &[RESPONSE, &["partNumber"]],
        "GetObjectTagging" => &[&["tagging"]],
        "PutObject" => &[BODY, CONDITIONS, METADATA],
        "CopyObject" => &[
            SOURCE,
            CONDITIONS,
            METADATA,
            &["x-amz-metadata-directive=COPY", "x-amz-metadata-directive=REPLACE"],
            &["x-amz-tagging-directive", "x-amz-object-annotation-directive", "x-amz-checksum-algorithm"],
        ],
        "DeleteObject" => &[CONDITIONS],
        "DeleteObjects" => &[&["delete"]],
        "CreateMultipartUpload" => &[METADATA, &["uploads", "x-amz-checksum-algorithm", "x-amz-checksum-type"]],
        "UploadPart" => &[PART, BODY],
        "UploadPartCopy" => &[PART, SOURCE, &["x-amz-copy-source-range"]],
        "CompleteMultipartUpload" => &[CONDITIONS, &["uploadId", "x-amz-checksum-type", "x-amz-mp-object-size"]],
        "AbortMultipartUpload" => &[&["uploadId"]],
        "ListParts" => &[&["uploadId", "max-parts", "part-number-marker"]],
        "ListMultipartUploads" => &[LIST, &["uploads", "max-uploads", "key-marker", "upload-id-marker"]],
        _ => return None,
    })
}

pub fn check(operation: &str, method: &Method, uri: &Uri, headers: &HeaderMap) -> S3Result {
    let allowed = allowed(operation).ok_or_else(|| s3_error!(NotImplemented, "{operation} is not supported"))?;
    let check = |name: &str, value: &str| {
        if ALWAYS.iter().chain(allowed.iter().copied().flatten()).any(|rule| permits(rule, name, value)) {
            return Ok(());
        }
        Err(s3_error!(NotImplemented, "{operation} does not support {name:?}, or this value of it"))
    };
    // Parameters that begin with `x-amz-` are the signature, or are among the headers by now.
    for (name, value) in screen::parameters(uri).filter(|(name, _)| !screen::is_amazon(name)) {
        check(&name, &value)?;
    }
    for (name, value) in headers {
        let name = name.as_str();
        let limits_a_write = !method.is_safe() && (CONDITIONS.contains(&name) || name == "content-range");
        if limits_a_write || (screen::is_amazon(name) && Algorithm::of_header(name).is_none()) {
            check(name, value.to_str().unwrap_or_default())?;
        }
    }
    Ok(())
}

fn permits(rule: &str, name: &str, value: &str) -> bool {
    match (rule.split_once('='), rule.strip_suffix('*')) {
        (Some((allowed_name, allowed_value)), _) => name == allowed_name && value.eq_ignore_ascii_case(allowed_value),
        (None, Some(start)) => name.starts_with(start),
        (None, None) => name == rule,
    }
}
