//! Presigned URLs of version 4. The library would let one expire by this node's clock.

use super::{age, payload};
use crate::{error::denied, screen};
use http::{HeaderValue, request::Parts};
use oncekv_access::Access;
use oncekv_api::encode;
use percent_encoding::percent_decode_str;
use ring::{digest, hmac};
use s3s::{S3Error, S3Result, s3_error};
use std::time::{Duration, SystemTime};

const ALGORITHM: &str = "AWS4-HMAC-SHA256";

fn malformed(parameter: &str) -> S3Error {
    s3_error!(InvalidRequest, "a presigned URL needs a valid {parameter}")
}

/// Returns the id of the access key.
pub async fn check(access: &Access, head: &Parts, now: SystemTime) -> S3Result<String> {
    let parameter = |name| screen::parameter(&head.uri, name).ok_or_else(|| malformed(name));
    if parameter("X-Amz-Algorithm")? != ALGORITHM {
        return Err(s3_error!(NotImplemented, "the only X-Amz-Algorithm is {ALGORITHM}"));
    }
    if head.headers.contains_key(payload::HEADER) && !payload::is_unframed(&head.headers) {
        return Err(s3_error!(NotImplemented, "a presigned URL takes no aws-chunked body"));
    }
    let (date, credential) = (parameter("X-Amz-Date")?, parameter("X-Amz-Credential")?);
    let signed_at = age::parse(&date).ok_or_else(|| malformed("X-Amz-Date"))?;
    let lasts_seconds: u32 = parameter("X-Amz-Expires")?.parse().map_err(|_| malformed("X-Amz-Expires"))?;
    if signed_at > now + age::SKEW {
        return Err(age::skewed());
    }
    if signed_at + Duration::from_secs(lasts_seconds.into()) < now {
        return Err(age::expired());
    }
    let (key_id, scope) = credential.split_once('/').unwrap_or_default();
    if !matches!(Vec::from_iter(scope.split('/'))[..], [day, _, "s3", "aws4_request"] if date.get(..8) == Some(day)) {
        return Err(malformed("X-Amz-Credential"));
    }
    let (secret, _) = access.look_up(key_id).await.map_err(denied)?;
    let key = hmac::Key::new(hmac::HMAC_SHA256, format!("AWS4{}", secret.expose()).as_bytes());
    let derive = |key, part: &str| hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&key, part.as_bytes()).as_ref());
    let (key, signature) = (scope.split('/').fold(key, derive), hex::decode(&*parameter("X-Amz-Signature")?));
    let (query, headers) = (canonical_query(head), canonical_headers(head, &parameter("X-Amz-SignedHeaders")?));
    let is_signed = |path: &str| {
        let request = [head.method.as_str(), path, &query, &headers, payload::UNSIGNED].join("\n");
        let hash = hex::encode(digest::digest(&digest::SHA256, request.as_bytes()));
        let text = [ALGORITHM, &date, scope, &hash].join("\n");
        signature.as_ref().is_ok_and(|signature| hmac::verify(&key, text.as_bytes(), signature).is_ok())
    };
    // Some signers take the path as they send it, with characters such as `=` left as they are.
    let path = head.uri.path();
    match is_signed(&encode(Vec::from_iter(percent_decode_str(path)))) || is_signed(path) {
        true => Ok(key_id.into()),
        false => Err(s3_error!(SignatureDoesNotMatch, "the URL was not signed for this request, with these headers")),
    }
}

fn canonical_query(head: &Parts) -> String {
    let escape = |text: &str| encode(text).replace('/', "%2F");
    let signed = screen::parameters(&head.uri).filter(|(name, _)| name != "X-Amz-Signature");
    let mut pairs = Vec::from_iter(signed.map(|(name, text)| [escape(&name), escape(&text)]));
    pairs.sort();
    Vec::from_iter(pairs.iter().map(|pair| pair.join("="))).join("&")
}

/// A line for each of the `names`, an empty one, and the names again.
fn canonical_headers(head: &Parts, names: &str) -> String {
    let words =
        |value: &HeaderValue| Vec::from_iter(String::from_utf8_lossy(value.as_bytes()).split_whitespace()).join(" ");
    let line = |name| format!("{name}:{}\n", Vec::from_iter(head.headers.get_all(name).iter().map(words)).join(","));
    format!("{}\n{names}", String::from_iter(names.split(';').map(line)))
}
