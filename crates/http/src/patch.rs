//! `PATCH`: edits to one key's value. Only the key's leader can tell whether they fit it.

use crate::{
    Api, Call,
    body::Reply,
    failure::Failure,
    kv,
    receive::{claimed_body, text},
};
use http::{HeaderName, HeaderValue, StatusCode};
use oncekv_api::{ATTRIBUTES, CONTENT_TYPE, EDITS, MODIFIED, MODIFIED_SHARED, RESTORE, RULE_SINCE};
use oncekv_gate::Upload;
use oncekv_large::{Claims, claimed};
use oncekv_types::{Condition, MAX_VALUE_BYTES, Misfit, Patch};
use std::fmt::Display;

/// A longer body is read on another thread, as it may have very many edits.
pub const INLINE_BYTES: usize = 64 << 10;

impl Api {
    pub(crate) async fn patch(&self, call: &Call, path: &str, upload: Upload) -> Result<Reply, Failure> {
        let (write, headers) = (kv::deletion(call, path)?, &call.head.headers);
        let media_type = text(headers, CONTENT_TYPE)?.and_then(|text| text.split(';').next());
        if !media_type.is_some_and(|name| name.trim().eq_ignore_ascii_case(EDITS)) {
            let message = format!("the Content-Type of a PATCH is {EDITS}");
            let failure = Failure::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "bad_content_type", message);
            return Err(failure.with(HeaderName::from_static("accept-patch"), HeaderValue::from_static(EDITS)));
        }
        if let Some(name) = [ATTRIBUTES, MODIFIED, MODIFIED_SHARED, RESTORE, RULE_SINCE]
            .into_iter()
            .find(|name| headers.contains_key(*name))
        {
            return Err(Failure::bad("bad_header", format!("a PATCH can't take {name}: only a put sets that")));
        }
        let claims = claimed(headers, ["repr-digest", "digest"])?;
        let of_body = Claims::of(headers, ["content-digest", "content-md5"])?;
        let large = self.large(call).for_edit(&write);
        let (body, _reservation) = claimed_body(&large, MAX_VALUE_BYTES, upload, of_body).await?;
        let patch = match body.len() <= INLINE_BYTES {
            true => Patch::new(body, claims),
            false => oncekv_runtime::compute(|| Patch::new(body, claims)).await,
        };
        let patch = checked(patch, &write.condition)?;
        kv::answer(large.edit(write, patch).await?)
    }
}

pub fn checked(patch: Result<Patch, impl Display>, condition: &Condition) -> Result<Patch, Failure> {
    let patch = patch.map_err(|error| Failure::bad("bad_edits", error))?;
    if !patch.reach.is_append && condition.if_match.is_none() {
        let message = "offsets mean nothing without a version, so give If-Match; only an append needs none";
        return Err(Failure::new(StatusCode::PRECONDITION_REQUIRED, "condition_required", message));
    }
    Ok(patch)
}

impl From<Misfit> for Failure {
    fn from(misfit: Misfit) -> Self {
        let (status, code) = match misfit {
            Misfit::Absent => (StatusCode::NOT_FOUND, "not_found"),
            Misfit::OutOfRange => (StatusCode::BAD_REQUEST, "bad_edits"),
            Misfit::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Misfit::WrongDigest => (StatusCode::BAD_REQUEST, "bad_digest"),
            Misfit::InPieces => unreachable!("a front end edits such a value itself"),
        };
        Self::new(status, code, misfit)
    }
}
