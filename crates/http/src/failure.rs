//! Gives every error its status and code. 429 and 503 promise that nothing was applied; only 504 leaves that open.

use crate::body::{self, Reply};
use http::{HeaderName, HeaderValue, StatusCode, header};
use oncekv_access::AccessError;
use oncekv_api::{ErrorBody, OVERLOAD};
use oncekv_gate::UploadError;
use oncekv_large::{CommitError, ReceiveError};
use oncekv_types::{Error, Key, Limit};
use std::{fmt::Display, io};

/// A message may quote a request, and no budget counts it. This has room for a key, or the names of many nodes.
const MAX_MESSAGE_BYTES: usize = 8 << 10;

#[derive(Debug)]
pub struct Failure {
    status: StatusCode,
    code: &'static str,
    message: String,
    key: Option<Key>,
    header: Option<Box<(HeaderName, HeaderValue)>>,
}

impl Failure {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        let message = message.to_string();
        Self {
            status,
            code,
            message: message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].into(),
            key: None,
            header: None,
        }
    }

    pub fn bad(code: &'static str, message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code, message)
    }

    pub fn method(allowed: &str) -> Self {
        Self::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", format!("this path takes {allowed}"))
            .with(header::ALLOW, allowed.try_into().expect("methods are plain text"))
    }

    pub fn idempotency_mismatch() -> Self {
        let message = "this Idempotency-Key was used for another write to this key; nothing changed";
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, "idempotency_mismatch", message)
    }

    /// Whether a write that failed so may still take effect.
    pub fn is_unknown(&self) -> bool {
        self.status == StatusCode::GATEWAY_TIMEOUT
    }

    /// For a request whose earlier steps have applied. Any other status would say that nothing has changed.
    pub fn after_a_step(self) -> Self {
        Self::new(
            StatusCode::GATEWAY_TIMEOUT,
            "outcome_unknown",
            format!("a part was applied, and then: {}", self.message),
        )
    }

    pub fn with(self, name: HeaderName, value: HeaderValue) -> Self {
        Self { header: Some((name, value).into()), ..self }
    }

    /// For a request that has several keys.
    pub fn about(self, key: &Key) -> Self {
        Self { key: Some(key.clone()), ..self.within(format_args!("{:?}", key.name())) }
    }

    /// Says where in the request the fault is.
    pub fn within(self, place: impl Display) -> Self {
        Self { message: format!("{place}: {}", self.message), ..self }
    }

    pub fn into_reply(self) -> Reply {
        let key = self.key.map(|key| key.name().into());
        let mut reply = body::json(&ErrorBody { error: self.code.into(), message: self.message, key });
        *reply.status_mut() = self.status;
        reply.headers_mut().extend(self.header.map(|header| *header));
        if self.status == StatusCode::UNAUTHORIZED {
            reply.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        reply
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let (status, code) = match error {
            Error::Overloaded(limit) => {
                return Self::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", error)
                    .with(HeaderName::from_static(OVERLOAD), HeaderValue::from_static(limit.name()));
            }
            Error::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Error::Unreadable => (StatusCode::SERVICE_UNAVAILABLE, "unreadable"),
            Error::OutcomeUnknown => (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown"),
            Error::OutcomeForgotten => (StatusCode::GATEWAY_TIMEOUT, "outcome_forgotten"),
            Error::NoSpace => (StatusCode::INSUFFICIENT_STORAGE, "no_space"),
            Error::Revoked => (StatusCode::UNAUTHORIZED, "unauthorized"),
            Error::ScanGone => (StatusCode::GONE, "scan_gone"),
            Error::TooManyVersions => (StatusCode::CONFLICT, "too_many_versions"),
            Error::IsCopy => (StatusCode::CONFLICT, "is_copy"),
            Error::NeedsValue => (StatusCode::CONFLICT, oncekv_api::NEEDS_VALUE),
            Error::PointGone => (StatusCode::GONE, "point_gone"),
        };
        Self::new(status, code, error)
    }
}

impl From<AccessError> for Failure {
    fn from(error: AccessError) -> Self {
        use AccessError::*;
        let (status, code) = match error {
            NoCredentials | BadCredentials | KeyHeld | TokenExpired => (StatusCode::UNAUTHORIZED, "unauthorized"),
            NeedsRole(_) | NeedsAccessKey | NeedsAction(_) | OutsidePrefix | WebPage | UnknownHost => {
                (StatusCode::FORBIDDEN, "forbidden")
            }
            Invalid(_) => (StatusCode::BAD_REQUEST, "bad_body"),
            OverlapsCopy => (StatusCode::CONFLICT, "overlaps_copy"),
            NotACopy => (StatusCode::CONFLICT, "not_a_copy"),
            BucketDiffers(_) => (StatusCode::CONFLICT, "bucket_differs"),
            NoSuchKey => (StatusCode::NOT_FOUND, "not_found"),
            Store(error) => return error.into(),
        };
        Self::new(status, code, error)
    }
}

impl From<CommitError> for Failure {
    fn from(error: CommitError) -> Self {
        match error {
            CommitError::Ended | CommitError::Lost(_) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error)
            }
            CommitError::Store(error) => error.into(),
        }
    }
}

impl From<ReceiveError<io::Error>> for Failure {
    fn from(error: ReceiveError<io::Error>) -> Self {
        match error {
            ReceiveError::TooLarge(_) => Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", error),
            ReceiveError::Body(error) => error.into(),
            ReceiveError::Store(error) => error.into(),
        }
    }
}

impl From<UploadError<io::Error>> for Failure {
    fn from(error: UploadError<io::Error>) -> Self {
        let (status, code) = match &error {
            UploadError::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            UploadError::Overloaded => return Error::Overloaded(Limit::Memory).into(),
            UploadError::Broken(cause) if cause.kind() == io::ErrorKind::OutOfMemory => {
                return Error::Overloaded(Limit::Memory).into();
            }
            UploadError::Broken(cause) if cause.kind() == io::ErrorKind::TimedOut => {
                (StatusCode::REQUEST_TIMEOUT, "bad_body")
            }
            UploadError::WrongLength | UploadError::Broken(_) => (StatusCode::BAD_REQUEST, "bad_body"),
        };
        Self::new(status, code, error)
    }
}
