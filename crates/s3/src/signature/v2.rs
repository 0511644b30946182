//! Version 2 signatures, which boto3 presigns with. The library compares those in variable time, and overlooks headers
//! in the query.

use super::{age, look_up};
use crate::{
    address::Address,
    screen::{self, MAX_PRESIGNED_SECONDS},
};
use base64::prelude::*;
use http::{HeaderValue, Uri, request::Parts};
use oncekv_access::{Access, Grant, Secret};
use ring::hmac;
use s3s::{S3Result, s3_error};
use std::collections::BTreeMap;

/// The query parameters that make up a version 2 signature.
pub const V2_PARAMETERS: [&str; 3] = ["AWSAccessKeyId", "Expires", "Signature"];
/// The headers that it covers beside Amazon's own, in the order in which it does.
pub const V2_HEADERS: [&str; 2] = ["content-md5", "content-type"];

pub async fn check(access: &Access, head: &Parts, address: &Address) -> S3Result<Grant> {
    // It doesn't cover a listing's prefix, so the URL's holder could list any other.
    if !address.names_object() {
        return Err(screen::use_version_4());
    }
    let [Some(key_id), Some(expires), Some(signature)] = V2_PARAMETERS.map(|it| screen::parameter(&head.uri, it))
    else {
        return Err(s3_error!(AccessDenied, "a presigned URL needs AWSAccessKeyId, Expires and Signature"));
    };
    let (expires_s, clocks) = (expires.parse::<u64>().unwrap_or(0), access.clocks().await);
    let is_reached = |unix_s: u64| clocks.have_reached(unix_s.saturating_mul(1000)).map_err(crate::error::failed);
    if is_reached(expires_s.saturating_add(1))? {
        return Err(age::expired());
    }
    if !is_reached(expires_s.saturating_sub(MAX_PRESIGNED_SECONDS + age::SKEW.as_secs()))? {
        return Err(screen::lasts_too_long());
    }
    let (secret, grant) = look_up(access, &key_id, &head.headers).await?;
    let rest = signed_text(head, address);
    // As in version 4, a header that the signer left out is the sender's choice. A browser always sends a type.
    let [md5s, types] = V2_HEADERS.map(|name| [screen::text(&head.headers, name).unwrap_or_default(), ""]);
    let is_signed = |md5, kind| {
        let text = format!("{}\n{md5}\n{kind}\n{expires}\n{rest}", head.method);
        signs(&secret, &text, &signature)
    };
    match md5s.iter().any(|md5| types.iter().any(|kind| is_signed(md5, kind))) {
        true => Ok(grant),
        false => Err(s3_error!(SignatureDoesNotMatch, "the URL was not signed for this request")),
    }
}

pub fn signs(secret: &Secret, text: &str, signature_base64: &str) -> bool {
    let key = hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, secret.expose().as_bytes());
    hmac::verify(&key, text.as_bytes(), &BASE64_STANDARD.decode(signature_base64).unwrap_or_default()).is_ok()
}

pub fn is_v2(uri: &Uri) -> bool {
    screen::parameter(uri, "Signature").is_some()
}

/// Amazon's headers, and then the object. Version 2 signs every parameter of an object's operations but those that page.
fn signed_text(head: &Parts, address: &Address) -> String {
    let amazons = head.headers.keys().filter(|name| screen::is_amazon(name.as_str()));
    let line = |value: &HeaderValue| String::from_utf8_lossy(value.as_bytes()).trim().to_owned();
    let lines = |name| head.headers.get_all(name).iter().map(line).collect::<Vec<_>>().join(",");
    let headers: BTreeMap<_, _> = amazons.map(|name| (name.as_str(), lines(name))).collect();
    let headers: String = headers.iter().map(|(name, text)| format!("{name}:{text}\n")).collect();

    let signed = screen::parameters(&head.uri).filter(|(name, _)| !screen::is_signature_or_header(&head.uri, name));
    let signed = signed.filter(|(name, _)| !matches!(&**name, "max-parts" | "part-number-marker"));
    let pair = |(name, text): (_, std::borrow::Cow<str>)| match text.is_empty() {
        true => format!("{name}"),
        false => format!("{name}={text}"),
    };
    let query: Vec<_> = signed.collect::<BTreeMap<_, _>>().into_iter().map(pair).collect();
    format!("{headers}{}{}{}", address.path, if query.is_empty() { "" } else { "?" }, query.join("&"))
}
