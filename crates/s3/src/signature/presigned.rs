//! Presigned URLs of version 4. The library would let one expire by this node's clock.

use super::{
    age, look_up, payload,
    v4::{self, ALGORITHM, Claim},
};
use crate::screen;
use http::request::Parts;
use oncekv_access::{Access, Grant};
use s3s::{S3Error, S3Result, s3_error};
use std::time::Duration;

fn malformed(parameter: &str) -> S3Error {
    s3_error!(InvalidRequest, "a presigned URL needs a valid {parameter}")
}

pub async fn check(access: &Access, head: &Parts) -> S3Result<Grant> {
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
    let clocks = access.clocks().await;
    if !age::is_past(signed_at - age::SKEW, clocks)? {
        return Err(age::skewed());
    }
    if age::is_past(signed_at + Duration::from_secs(lasts_seconds.into()), clocks)? {
        return Err(age::expired());
    }
    let (key_id, scope) = v4::split_credential(&credential, &date).ok_or_else(|| malformed("X-Amz-Credential"))?;
    let (secret, grant) = look_up(access, key_id, &head.headers).await?;
    let (signed_headers, signature_hex) = (&parameter("X-Amz-SignedHeaders")?, &parameter("X-Amz-Signature")?);
    let claim = Claim { date: &date, scope, signed_headers, payload: payload::UNSIGNED, signature_hex };
    match claim.holds(head, &secret) {
        true => Ok(grant),
        false => Err(s3_error!(SignatureDoesNotMatch, "the URL was not signed for this request, with these headers")),
    }
}
