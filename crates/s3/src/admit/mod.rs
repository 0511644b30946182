//! Hands a signed request to the library to be parsed, and refuses what we don't support before any body is read.
//!
//! The library gets the request in path style, and without the fields that we read ourselves. It would refuse much
//! that HTTP allows in those: `Expires: 0`, a file name outside ASCII, a list of ETags, the older forms of dates.

mod xml;

pub use xml::XmlBody;

use crate::{
    address::Address,
    delete::MAX_BATCH_KEYS,
    encryption,
    error::denied,
    policy, screen,
    signature::Signed,
    store::Store,
    support,
    tags::{TAGGING, Tags},
};
use http::{HeaderMap, HeaderName, HeaderValue, Request, Uri};
use oncekv_access::Role;
use oncekv_gate::{Caller, Urgency};
use percent_encoding::{CONTROLS, utf8_percent_encode};
use s3s::{
    Body, S3Result,
    access::{S3Access, S3AccessContext},
    path::S3Path,
    s3_error,
};
use std::sync::Arc;
use tokio::time::Instant;

const LIBRARY_HEADERS: [&str; 5] =
    ["content-length", "range", "x-amz-checksum-type", "x-amz-mp-object-size", "x-amz-object-attributes"];
/// How the operations' names begin. A bucket's rules may name other users' prefixes.
const NOT_FOR_TOKENS: [&str; 5] =
    ["PutBucket", "DeleteBucket", "GetBucketCors", "GetBucketLifecycle", "GetBucketPolicy"];
const ACL: &str = "x-amz-acl";
const COPY_SOURCE: &str = "x-amz-copy-source";

/// The request as its client sent it.
#[derive(Clone)]
pub struct Sent {
    pub uri: Uri,
    pub headers: HeaderMap,
    pub arrived: Instant,
}

pub fn for_library(request: Request<Body>, address: &Address) -> S3Result<Request<Body>> {
    let (mut head, mut body) = request.into_parts();
    let is_ours = |name: &str| name.starts_with("response-") || screen::is_signature_or_header(&head.uri, name);
    let pairs = head.uri.query().unwrap_or_default().split_terminator('&');
    let query: Vec<_> = pairs.filter(|pair| !is_ours(pair.split('=').next().unwrap_or_default())).collect();
    let target = if query.is_empty() { address.path.clone() } else { format!("{}?{}", address.path, query.join("&")) };
    let uri = target.parse().map_err(|_| s3_error!(InvalidURI))?;

    // The library wants an XML body's length, and a body in chunks may state only this one.
    if let Some(decoded_bytes) = head.headers.get("x-amz-decoded-content-length") {
        head.headers.insert(http::header::CONTENT_LENGTH, decoded_bytes.clone());
    }
    let wanted = head.headers.iter().filter(|(name, _)| LIBRARY_HEADERS.contains(&name.as_str()));
    let mut headers: HeaderMap = wanted.map(|(name, value)| (name.clone(), value.clone())).collect();
    if let Some(source) = screen::text(&head.headers, COPY_SOURCE) {
        // Amazon decodes it like a form, and s5cmd relies on that. The library takes only ASCII.
        let source = utf8_percent_encode(&source.replace('+', "%20"), CONTROLS).to_string();
        let source = HeaderValue::try_from(source).expect("it is plain text");
        headers.insert(HeaderName::from_static(COPY_SOURCE), source);
    }
    if head.method == http::Method::POST || !address.names_object() || screen::parameter(&head.uri, "tagging").is_some()
    {
        let xml;
        (xml, body) = XmlBody::new(body);
        head.extensions.insert(xml);
    }
    let sent = Sent {
        uri: std::mem::replace(&mut head.uri, uri),
        headers: std::mem::replace(&mut head.headers, headers),
        arrived: Instant::now(),
    };
    head.extensions.insert(sent);
    Ok(Request::from_parts(head, body))
}

pub struct Admission(pub Arc<Store>);

impl Admission {
    /// Refuses the headers that only some clusters or buckets can honour.
    async fn check_wishes(&self, headers: &HeaderMap, path: &S3Path) -> S3Result {
        if headers.contains_key(encryption::HEADER) {
            self.0.require_encryption().await?;
        }
        Tags::parse(screen::text(headers, TAGGING).unwrap_or_default())?;
        let is_public_read = screen::text(headers, ACL).is_some_and(|acl| acl.eq_ignore_ascii_case("public-read"));
        if is_public_read && self.0.public_key(path).await?.is_none() {
            return Err(s3_error!(NotImplemented, "public-read is taken only where the bucket's policy says the same"));
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl S3Access for Admission {
    /// Leaves the sender's `Grant` among the request's extensions.
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result {
        let operation = request.s3_op().name().to_owned();
        let signed: &mut Signed = request.extensions_mut().get_mut().expect("its signature was checked");
        let Some(grant) = signed.grant.take() else {
            let key = Box::pin(self.0.public_key(request.s3_path())).await?;
            let Sent { uri, headers, .. } = request.extensions_mut().get().expect("it was prepared for the library");
            let grant = policy::admit_anyone(&operation, key, uri)?;
            support::check(&operation, &Uri::default(), headers)?;
            request.extensions_mut().insert(grant);
            return Ok(());
        };
        if grant.token().is_some() {
            // So that the audit log names it beside a refusal here too.
            request.extensions_mut().get::<Caller>().expect("the gate names the caller").answer_under(&grant);
            if NOT_FOR_TOKENS.iter().any(|start| operation.starts_with(start)) {
                grant.require_access_key().map_err(denied)?;
            }
        }
        grant.is_bulk.then(Urgency::make_current_bulk);
        let Sent { uri, headers, .. } = request.extensions_mut().get().expect("it was prepared for the library");
        support::check(&operation, uri, headers)?;
        if headers.keys().any(|name| name == encryption::HEADER || matches!(name.as_str(), TAGGING | ACL)) {
            let headers = headers.clone();
            Box::pin(self.check_wishes(&headers, request.s3_path())).await?;
        }

        let extensions = request.extensions_mut();
        if operation.starts_with("PutBucket")
            || matches!(&*operation, "CreateBucket" | "DeleteObjects" | "CompleteMultipartUpload" | "PutObjectTagging")
        {
            grant.require(Role::ReadWrite).map_err(denied)?;
            let Sent { headers, .. } = extensions.get().expect("it was prepared for the library");
            let declared_bytes = screen::text(headers, "content-length").and_then(|bytes| bytes.parse().ok());
            let most_writes = if operation == "DeleteObjects" { MAX_BATCH_KEYS } else { 0 };
            let xml: XmlBody = extensions.get().cloned().ok_or_else(|| s3_error!(InvalidURI))?;
            let caller: Caller = extensions.get().cloned().expect("the gate names the caller");
            let reservation = xml.read(&self.0.gate, &caller, declared_bytes, most_writes).await?;
            extensions.insert(Arc::new(reservation));
        }
        extensions.insert(grant);
        Ok(())
    }
}
