//! The store's and the gate's errors, in S3's terms. A 503 always means that the write was not applied.

use http::StatusCode;
use oncekv_access::AccessError;
use oncekv_gate::UploadError;
use oncekv_types::{Error, MAX_VALUE_BYTES};
use s3s::{S3Error, S3ErrorCode, StdError, s3_error};

/// For the codes that `s3s` doesn't know, or gives another status.
pub fn custom(status: StatusCode, code: &'static str, message: impl ToString) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message.to_string());
    error.set_status_code(status);
    error
}

pub fn failed(error: Error) -> S3Error {
    let (status, code) = match error {
        Error::Overloaded => (StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
        Error::Unavailable | Error::ScanGone => (StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable"),
        Error::OutcomeUnknown => (StatusCode::GATEWAY_TIMEOUT, "InternalError"),
        Error::NoSpace => (StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage"),
        Error::Revoked => (StatusCode::FORBIDDEN, "InvalidAccessKeyId"),
        Error::Unreadable => (StatusCode::INTERNAL_SERVER_ERROR, "InternalError"),
    };
    custom(status, code, error)
}

pub fn denied(error: AccessError) -> S3Error {
    match error {
        AccessError::Store(error) => failed(error),
        AccessError::BadCredentials | AccessError::NoSuchKey => s3_error!(InvalidAccessKeyId, "{error}"),
        AccessError::Invalid(_) => s3_error!(InvalidArgument, "{error}"),
        AccessError::NoCredentials
        | AccessError::NeedsRole(_)
        | AccessError::OutsidePrefix
        | AccessError::WebPage
        | AccessError::UnknownHost => s3_error!(AccessDenied, "{error}"),
    }
}

pub fn too_large() -> S3Error {
    s3_error!(EntityTooLarge, "an object may have at most {MAX_VALUE_BYTES} bytes")
}

pub fn bad_upload(error: UploadError<StdError>) -> S3Error {
    match error {
        UploadError::TooLarge => too_large(),
        UploadError::Overloaded => s3_error!(SlowDown, "{error}"),
        UploadError::WrongLength => s3_error!(IncompleteBody, "{error}"),
        // The library doesn't export its stream errors, so their text is all that tells them apart. Each is a refusal.
        UploadError::Broken(cause) => match cause.to_string() {
            text if text.ends_with("Sha256Mismatch") => {
                custom(StatusCode::BAD_REQUEST, "XAmzContentSHA256Mismatch", "the body's SHA-256 is not the signed one")
            }
            text if text.ends_with("SignatureMismatch") => {
                s3_error!(SignatureDoesNotMatch, "a chunk is wrongly signed")
            }
            text => s3_error!(IncompleteBody, "the body is malformed or was cut short: {text}"),
        },
    }
}

pub fn no_such_key() -> S3Error {
    s3_error!(NoSuchKey, "the object does not exist")
}
