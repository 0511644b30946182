//! Takes the usual signatures in an `Authorization` header, for a fraction of what the library's pass costs.
//!
//! What it doesn't take goes to the library, such as a body in signed chunks, or a wrong signature.

use super::{
    look_up, payload,
    v4::{self, ALGORITHM, Claim},
};
use crate::screen::text;
use http::request::Parts;
use oncekv_access::{Access, Grant};
use s3s::S3Result;

/// `None` unless the signature is right.
pub async fn signer(access: &Access, head: &Parts) -> S3Result<Option<Grant>> {
    let Some((key_id, claim)) = read(head) else { return Ok(None) };
    let (secret, grant) = look_up(access, key_id, &head.headers).await?;
    Ok(claim.holds(head, &secret).then_some(grant))
}

fn read(head: &Parts) -> Option<(&str, Claim<'_>)> {
    let mut fields = text(&head.headers, "authorization")?.strip_prefix(ALGORITHM)?.splitn(3, ',');
    let mut field = |name| fields.next()?.trim_start_matches(' ').strip_prefix(name);
    let (credential, signed_headers, signature_hex) =
        (field("Credential=")?, field("SignedHeaders=")?, field("Signature=")?);
    let (date, payload) = (text(&head.headers, "x-amz-date")?, text(&head.headers, payload::HEADER)?);
    let (key_id, scope) = v4::split_credential(credential, date)?;
    let is_usual = match payload {
        payload::UNSIGNED => true,
        payload::UNSIGNED_CHUNKS => head.headers.contains_key("x-amz-trailer"),
        sha256 => sha256.len() == 64 && sha256.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f')),
    };
    is_usual.then_some((key_id, Claim { date, scope, signed_headers, payload, signature_hex }))
}
