//! The store's and the gate's errors, in S3's terms. A 503 always means that the write was not applied.

use http::{HeaderName, HeaderValue, StatusCode, header::CONTENT_TYPE};
use oncekv_access::AccessError;
use oncekv_api::OVERLOAD;
use oncekv_gate::{STALLED, UploadError};
use oncekv_large::{CommitError, ReceiveError};
use oncekv_types::{Error, Limit};
use s3s::{S3Error, S3ErrorCode, StdError, s3_error};
use std::fmt::Display;

pub const TOO_MANY_VERSIONS: &str = "MaxVersionsExceeded";

/// For the codes that `s3s` doesn't know, or gives another status.
pub fn custom(status: StatusCode, code: &'static str, message: impl ToString) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message.to_string());
    error.set_status_code(status);
    error
}

pub fn with_header(mut error: S3Error, name: HeaderName, text: &'static str) -> S3Error {
    let headers = [(name, text), (CONTENT_TYPE, "application/xml")];
    error.set_headers(headers.into_iter().map(|(name, text)| (name, HeaderValue::from_static(text))).collect());
    error
}

/// The element for an error that the library has written without one. Some clients can't read such an error, and hide its code.
pub fn default_message(error: &str) -> &'static str {
    match error.contains("<Code>SignatureDoesNotMatch</Code>") {
        true => {
            "<Message>the signature is wrong; check the secret, and that the host and port are signed as they are sent</Message>"
        }
        false => "<Message>the request was refused, for the reason in its code</Message>",
    }
}

pub fn failed(error: Error) -> S3Error {
    let (status, code) = match error {
        Error::Overloaded(limit) => {
            let refusal = custom(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", error);
            return with_header(refusal, HeaderName::from_static(OVERLOAD), limit.name());
        }
        Error::Unavailable | Error::ScanGone | Error::PointGone | Error::Unreadable | Error::NeedsValue => {
            (StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable")
        }
        Error::OutcomeUnknown | Error::OutcomeForgotten => (StatusCode::GATEWAY_TIMEOUT, "InternalError"),
        Error::NoSpace => (StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage"),
        Error::TooManyVersions => (StatusCode::BAD_REQUEST, TOO_MANY_VERSIONS),
        Error::IsCopy => (StatusCode::CONFLICT, "InvalidBucketState"),
        Error::Revoked => (StatusCode::FORBIDDEN, "InvalidAccessKeyId"),
    };
    custom(status, code, error)
}

pub fn denied(error: AccessError) -> S3Error {
    match error {
        AccessError::Store(error) => failed(error),
        AccessError::BadCredentials | AccessError::KeyHeld | AccessError::NoSuchKey => {
            s3_error!(InvalidAccessKeyId, "{error}")
        }
        AccessError::OverlapsCopy | AccessError::NotACopy | AccessError::BucketDiffers(_) => {
            s3_error!(InvalidBucketState, "{error}")
        }
        AccessError::TokenExpired => custom(StatusCode::FORBIDDEN, "ExpiredToken", error),
        AccessError::Invalid(_) => s3_error!(InvalidArgument, "{error}"),
        AccessError::NoCredentials
        | AccessError::NeedsRole(_)
        | AccessError::NeedsAccessKey
        | AccessError::NeedsAction(_)
        | AccessError::OutsidePrefix
        | AccessError::WebPage
        | AccessError::UnknownHost => s3_error!(AccessDenied, "{error}"),
    }
}

/// Whether a write that failed so may still take effect.
pub fn is_unknown(error: &S3Error) -> bool {
    error.status_code() == Some(StatusCode::GATEWAY_TIMEOUT)
}

pub fn bucket_may_be_gone() -> S3Error {
    let message = "the object was written, but its bucket may have been deleted meanwhile";
    custom(StatusCode::GATEWAY_TIMEOUT, "InternalError", message)
}

pub fn too_large(limit_bytes: u64) -> S3Error {
    s3_error!(EntityTooLarge, "the limit is {limit_bytes} bytes")
}

pub fn bad_commit(error: CommitError) -> S3Error {
    match error {
        CommitError::Ended | CommitError::Lost(_) => {
            custom(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable", error)
        }
        CommitError::Store(error) => failed(error),
    }
}

pub fn bad_copy(error: ReceiveError<Error>) -> S3Error {
    refused_body(error, failed)
}

pub fn bad_upload(error: ReceiveError<StdError>) -> S3Error {
    // The library doesn't export its stream errors, so their text is all that tells them apart. Each is a refusal.
    refused_body(error, |cause| match cause.to_string() {
        text if text.ends_with(crate::signature::MISMATCH) => {
            custom(StatusCode::BAD_REQUEST, "XAmzContentSHA256Mismatch", text)
        }
        // Every SDK tries again on this code.
        text if text.ends_with(STALLED) => s3_error!(RequestTimeout, "{STALLED}"),
        text if text.ends_with("SignatureMismatch") => s3_error!(SignatureDoesNotMatch, "a chunk is wrongly signed"),
        text if text.ends_with(crate::chunks::NO_ROOM) => failed(Error::Overloaded(Limit::Memory)),
        text => s3_error!(IncompleteBody, "the body is malformed or was cut short: {text}"),
    })
}

fn refused_body<E: Display>(error: ReceiveError<E>, broken: impl FnOnce(E) -> S3Error) -> S3Error {
    let error = match error {
        ReceiveError::TooLarge(limit_bytes) => return too_large(limit_bytes),
        ReceiveError::Store(error) => return failed(error),
        ReceiveError::Body(error) => error,
    };
    match error {
        UploadError::TooLarge => s3_error!(EntityTooLarge, "{error}"),
        UploadError::Overloaded => failed(Error::Overloaded(Limit::Memory)),
        UploadError::WrongLength => s3_error!(IncompleteBody, "{error}"),
        UploadError::Broken(cause) => broken(cause),
    }
}

pub fn no_such_key() -> S3Error {
    s3_error!(NoSuchKey, "the object does not exist")
}
