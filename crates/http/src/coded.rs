//! Puts whose body is the value [compressed, or edits that make it](oncekv_api::CodedValue).
//!
//! Invariant: either does just what the put of its value would, or is refused.

use crate::{
    Api, Call,
    body::Reply,
    expiry,
    failure::Failure,
    kv,
    patch::INLINE_BYTES,
    receive::{claimed_body, claims, text},
};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use oncekv_access::Role;
use oncekv_api::{CodedValue, MODIFIED, MODIFIED_SHARED, RESTORE, RESTORE_ID, RULE_SINCE, ZSTD_CODING};
use oncekv_gate::Upload;
use oncekv_types::{Change, Format, MAX_VALUE_BYTES, Patch, PatchedPut, Write};

pub const VALUE: HeaderName = HeaderName::from_static(oncekv_api::VALUE);
const BOTH_CODINGS: &str = "oncekv-zstd, oncekv-edits";
const ALL_CODINGS: &str = "oncekv-zstd, oncekv-edits, oncekv-checked-edits";

impl Api {
    /// For a node that keeps some values from being compressed, since their sizes on the wire would tell of them too.
    pub fn refuse_codings(&self) {
        self.refuses_codings.get_or_init(|| ());
    }

    /// Says which codings this caller's puts may have, as RFC 7694 has it.
    pub(crate) fn offer_codings(&self, call: &Call, reply: &mut Reply) {
        if self.refuses_codings.get().is_none() {
            let codings = match call.grant.require(Role::ReadOnly) {
                Ok(()) if self.gate.is_active(Format::EIGHTH) == Ok(true) => ALL_CODINGS,
                Ok(()) => BOTH_CODINGS,
                Err(_) => ZSTD_CODING,
            };
            reply.headers_mut().insert(header::ACCEPT_ENCODING, HeaderValue::from_static(codings));
        }
    }

    pub(crate) async fn put_coded(&self, call: &Call, path: &str, upload: Upload) -> Result<Reply, Failure> {
        let (write, headers) = (kv::deletion(call, path)?, &call.head.headers);
        let (coded, attributes) = (coded_value(headers)?, kv::attributes(headers, expiry::attribute(call)?)?);
        if let CodedValue::Edited { .. } = coded {
            // Whether edits fit, and what they make, would tell of the value.
            call.grant.require(Role::ReadOnly)?;
        }
        if self.refuses_codings.get().is_some() {
            let message = "this node excepts some keys from compression, so send the value as it is";
            return Err(Failure::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "bad_header", message));
        }
        let large = self.large_for(call, &write);
        let (body, _for_body) = claimed_body(&large, MAX_VALUE_BYTES, upload, claims(headers)?).await?;
        let (change, _for_value) = match coded {
            CodedValue::Compressed(fingerprint) => {
                let size_bytes = fingerprint.size_bytes as usize;
                let reservation = self.gate.reserve(size_bytes + body.len()).await?;
                let value = work_on(size_bytes, move || oncekv_codec::expand_sent(&body, fingerprint)).await;
                let value = value.ok_or_else(|| Failure::bad("bad_body", "the body doesn't expand to the value"))?;
                (Change::Put { value, attributes, modified_unix_ms: None, guard: None }, Some(reservation))
            }
            CodedValue::Edited { fingerprint, digest, base, base_check } => {
                let patch = work_on(body.len(), || Patch::new(body, Vec::new())).await;
                let patch = patch.map_err(|error| Failure::bad("bad_edits", error))?;
                let put = Some(PatchedPut { base, attributes, fingerprint, digest, base_check }.into());
                (Change::Patch(Patch { put, ..patch }), None)
            }
        };
        kv::commit(&large, Write { change, ..write }).await
    }
}

fn coded_value(headers: &HeaderMap) -> Result<CodedValue, Failure> {
    let is_of_restore =
        |name: &&HeaderName| [MODIFIED, MODIFIED_SHARED, RESTORE, RESTORE_ID, RULE_SINCE].contains(&name.as_str());
    if let Some(name) = headers.keys().find(is_of_restore) {
        return Err(Failure::bad("bad_header", format!("a put with {name} must send its value as it is")));
    }
    let mut codings = headers.get_all(header::CONTENT_ENCODING).iter();
    let coding = codings.next().filter(|_| codings.next().is_none()).and_then(|coding| coding.to_str().ok());
    let message = "Oncekv-Value is `SIZE CHECKSUM` with Content-Encoding oncekv-zstd, `SIZE CHECKSUM DIGEST BASE` with \
                   oncekv-edits, and that and `BASE_CHECK` with oncekv-checked-edits; SIZE is at most 16 MiB";
    let value =
        coding.zip(text(headers, oncekv_api::VALUE)?).and_then(|(coding, text)| CodedValue::parse(coding, text));
    value.ok_or_else(|| Failure::bad("bad_header", message))
}

/// Work on many bytes would hold up the other connections on the thread.
async fn work_on<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= 2 * INLINE_BYTES { work() } else { oncekv_runtime::compute(work).await }
}
