//! Everything that a request may ask for. The rest is refused, so that nothing is ever silently ignored.
//!
//! The library routes a subresource that it doesn't know to the plain operation: without this, `PUT /b/k?unknown`
//! would empty the object.

use crate::{digests::Algorithm, rename, screen};
use http::{HeaderMap, Uri};
use oncekv_large::DIGEST_HEADERS;
use s3s::{S3Result, s3_error};

/// Query parameters or headers. `name=value` allows that value alone, and `name*` any name that begins so.
type Allowed = &'static [&'static str];

/// These ask for nothing, or for what is so anyway.
const ALWAYS: Allowed = &[
    "x-id",
    "versionId=null",
    "x-amz-acl=private",
    "x-amz-acl=bucket-owner-full-control",
    "x-amz-api-version=2006-03-01",
    "x-amz-bucket-object-lock-enabled=false",
    "x-amz-bypass-governance-retention",
    "x-amz-checksum-mode",
    "x-amz-content-sha256",
    "x-amz-date",
    "x-amz-expected-bucket-owner=oncekv",
    "x-amz-object-ownership=BucketOwnerEnforced",
    "x-amz-optional-object-attributes=RestoreStatus",
    "x-amz-request-payer",
    "x-amz-sdk-checksum-algorithm",
    "x-amz-security-token",
    "x-amz-storage-class=STANDARD",
    "x-amz-tagging=",
    "x-amz-te",
    "x-amz-user-agent",
];
const BODY: Allowed = &["content-md5", "x-amz-decoded-content-length", "x-amz-trailer", "x-amz-checksum-algorithm"];
/// Stands for the header of each [`Algorithm`].
const CHECKSUM: &str = "a checksum";
/// For a body whose coding is not kept as metadata.
const PLAIN: Allowed = &["content-encoding=aws-chunked", "content-encoding=identity", CHECKSUM];
/// HTTP's headers that change what a request means. The others are of no concern to us.
const MEANINGFUL: Allowed = &[
    "content-digest",
    "content-encoding",
    "content-md5",
    "content-range",
    "digest",
    "if-match",
    "if-none-match",
    "if-unmodified-since",
    oncekv_api::ATTEMPT,
    oncekv_api::ATTRIBUTES,
    oncekv_api::CLUSTER,
    oncekv_api::EXPIRES,
    oncekv_api::MODIFIED,
    oncekv_api::MODIFIED_SHARED,
    oncekv_api::RESTORE,
    oncekv_api::RULE_SINCE,
    "range",
    "repr-digest",
];
const CONDITIONS: Allowed = &["if-match", "if-none-match", "if-unmodified-since"];
/// Outside a copy the directive has no source to be about, and Amazon ignores it. s3fs sends it there.
const METADATA: Allowed = &[
    "x-amz-meta-*",
    "content-encoding",
    "x-amz-metadata-directive=COPY",
    "x-amz-metadata-directive=REPLACE",
    "x-amz-acl=public-read",
    "x-amz-server-side-encryption=AES256",
    "x-amz-tagging",
];
const SOURCE: Allowed = &[
    "x-amz-copy-source",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-unmodified-since",
];
const RENAMED: Allowed = &[
    "x-amz-rename-source",
    "x-amz-rename-source-if-match",
    "x-amz-rename-source-if-none-match",
    "x-amz-rename-source-if-unmodified-since",
];
const PART: Allowed = &["uploadId", "partNumber"];
const LIST: Allowed = &["prefix", "delimiter", "encoding-type"];
/// MinIO's clients ask for more fields with these, and do without them at Amazon, which ignores both.
const MORE_FIELDS: Allowed = &["metadata", "withUpdatedAt"];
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
        "CreateBucket" => &[BODY, PLAIN],
        "DeleteBucket" | "HeadBucket" | "PostObject" => &[],
        "GetBucketVersioning" => &[&["versioning"]],
        "PutBucketVersioning" => &[BODY, PLAIN, &["versioning"]],
        "GetBucketLifecycleConfiguration" => &[MORE_FIELDS, &["lifecycle"]],
        "DeleteBucketLifecycle" => &[&["lifecycle"]],
        "PutBucketLifecycleConfiguration" => {
            &[BODY, PLAIN, &["lifecycle", "x-amz-transition-default-minimum-object-size"]]
        }
        "GetBucketCors" | "DeleteBucketCors" => &[&["cors"]],
        "PutBucketCors" => &[BODY, PLAIN, &["cors"]],
        "GetBucketEncryption" | "DeleteBucketEncryption" => &[&["encryption"]],
        "PutBucketEncryption" => &[BODY, PLAIN, &["encryption"]],
        "GetBucketPolicy" | "DeleteBucketPolicy" => &[&["policy"]],
        "PutBucketPolicy" => &[BODY, PLAIN, &["policy", "x-amz-confirm-remove-self-bucket-access"]],
        "GetBucketLocation" => &[&["location"]],
        "ListBuckets" => &[&["prefix", "max-buckets", "continuation-token", "bucket-region"]],
        "ListObjects" => &[LIST, &["max-keys", "marker"]],
        "ListObjectsV2" => {
            &[LIST, MORE_FIELDS, &["max-keys", "list-type", "continuation-token", "start-after", "fetch-owner"]]
        }
        "ListObjectVersions" => &[LIST, MORE_FIELDS, &["versions", "max-keys", "key-marker", "version-id-marker"]],
        "GetObject" | "HeadObject" => &[RESPONSE, CONDITIONS, &["partNumber", "versionId"]],
        "GetObjectAttributes" => &[&["attributes", "versionId", "x-amz-object-attributes", "x-amz-max-parts"]],
        "GetObjectTagging" | "DeleteObjectTagging" => &[&["tagging", "versionId"]],
        "PutObjectTagging" => &[BODY, PLAIN, &["tagging", "versionId"]],
        "PutObject" => &[BODY, CONDITIONS, METADATA, &[CHECKSUM], &DIGEST_HEADERS],
        "CopyObject" => &[
            SOURCE,
            CONDITIONS,
            METADATA,
            &[
                "x-amz-tagging-directive=COPY",
                "x-amz-tagging-directive=REPLACE",
                "x-amz-object-annotation-directive",
                "x-amz-checksum-algorithm",
            ],
        ],
        "RenameObject" => &[RENAMED, CONDITIONS, &["renameObject", "x-amz-client-token"]],
        "DeleteObject" => &[CONDITIONS, &["versionId"]],
        "DeleteObjects" => &[BODY, PLAIN, &["delete"]],
        "CreateMultipartUpload" => &[METADATA, &["uploads", "x-amz-checksum-algorithm", "x-amz-checksum-type"]],
        "UploadPart" => &[PART, BODY, PLAIN, &["content-digest"]],
        "UploadPartCopy" => &[PART, SOURCE, &["x-amz-copy-source-range"]],
        "CompleteMultipartUpload" => {
            &[CONDITIONS, PLAIN, &["uploadId", "content-md5", "x-amz-checksum-type", "x-amz-mp-object-size"]]
        }
        "AbortMultipartUpload" => &[&["uploadId"]],
        "ListParts" => &[&["uploadId", "max-parts", "part-number-marker"]],
        "ListMultipartUploads" => &[LIST, &["uploads", "max-uploads", "key-marker", "upload-id-marker"]],
        _ => return None,
    })
}

pub fn check(operation: &str, uri: &Uri, headers: &HeaderMap) -> S3Result {
    let operation = if operation == "PutObject" && rename::is_asked(uri) { "RenameObject" } else { operation };
    let allowed = allowed(operation).ok_or_else(|| s3_error!(NotImplemented, "{operation} is not supported"))?;
    let check = |name: &str, value: &str| {
        if ALWAYS.iter().chain(allowed.iter().copied().flatten()).any(|rule| permits(rule, name, value)) {
            return Ok(());
        }
        Err(s3_error!(NotImplemented, "{operation} does not support {name:?}, or this value of it"))
    };
    for (name, value) in screen::parameters(uri).filter(|(name, _)| !screen::is_signature_or_header(uri, name)) {
        check(&name, &value)?;
    }
    // With no body, there is nothing that a coding or a digest could be wrong about.
    let has_body =
        headers.contains_key("transfer-encoding") || headers.get("content-length").is_some_and(|it| it != "0");
    // A cache may add `If-None-Match` or `Range` to any read, and the whole answer is always right.
    let reads = ["Get", "Head", "List"].iter().any(|verb| operation.starts_with(verb));
    for (name, value) in headers {
        let name = name.as_str();
        let is_idle = (!has_body && matches!(name, "content-encoding" | "content-md5"))
            || (reads && matches!(name, "if-none-match" | "range"));
        if !is_idle && (MEANINGFUL.contains(&name) || screen::is_amazon(name)) {
            check(name, value.to_str().unwrap_or_default())?;
        }
    }
    check_framing(operation, headers, has_body)
}

/// Refuses a body that would be stored as something else than its sender meant.
fn check_framing(operation: &str, headers: &HeaderMap, has_body: bool) -> S3Result {
    if matches!(operation, "PutObject" | "UploadPart") && !has_body && !headers.contains_key("content-length") {
        return Err(s3_error!(MissingContentLength, "give a Content-Length, or send the body in chunks"));
    }
    let lines = headers.get_all("content-encoding").iter().filter_map(|line| line.to_str().ok());
    let is_chunked = lines.flat_map(|line| line.split(',')).any(|it| it.trim().eq_ignore_ascii_case("aws-chunked"));
    let is_streamed = screen::text(headers, "x-amz-content-sha256").is_some_and(|it| it.starts_with("STREAMING-"));
    if has_body && is_chunked && !is_streamed {
        return Err(s3_error!(InvalidRequest, "a chunked body needs x-amz-content-sha256: STREAMING-..."));
    }
    Ok(())
}

fn permits(rule: &str, name: &str, value: &str) -> bool {
    match (rule.strip_suffix('*'), rule.strip_prefix(name)) {
        (Some(start), _) => name.starts_with(start),
        _ if rule == CHECKSUM => Algorithm::of_header(name).is_some(),
        (None, Some("")) => !name.contains('='),
        (None, rest) => rest.and_then(|it| it.strip_prefix('=')).is_some_and(|it| value.eq_ignore_ascii_case(it)),
    }
}
