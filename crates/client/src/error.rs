//! Errors, by what the caller should do next.

use std::{fmt::Display, io};
use tokio_rustls::rustls;

/// After any but [`Error::OutcomeUnknown`] and [`Error::Protocol`], a write has certainly not been applied.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The write's condition does not hold.
    #[error("the condition does not hold")]
    ConditionFailed {
        /// The key's version, if it has a value.
        current: Option<String>,
    },
    /// A condition in a batch does not hold, or a source is absent.
    #[error("the condition on {key:?} does not hold")]
    BatchFailed {
        /// One key that failed. Others may have too.
        key: String,
        /// Its version, if it has a value.
        current: Option<String>,
    },
    /// The store said no, and will until the cause has gone. That of `no_space` may go by itself.
    #[error("{message}")]
    Refused {
        /// The HTTP status.
        status: u16,
        /// Such as `forbidden` or `no_space`.
        code: String,
        /// For people.
        message: String,
    },
    /// No node gave an answer in time. Try again later.
    #[error("{0}")]
    Unavailable(String),
    /// The write may have been applied, or may yet be.
    #[error("the outcome is unknown: {0}")]
    OutcomeUnknown(String),
    /// A scan ended early. What it gave is right, but not all.
    #[error("the scan broke off: {0}")]
    ScanBroken(String),
    /// The request is wrong, or its value could not be read.
    #[error("{0}")]
    Invalid(String),
    /// The answer is not one that oncekv gives.
    #[error("unexpected answer: {0}")]
    Protocol(String),
}

impl Error {
    /// Whether a scan [since](crate::Scan::since) a point has failed for good, so that only a whole scan can go on from there.
    pub fn is_point_gone(&self) -> bool {
        matches!(self, Self::Refused { code, .. } if code == "point_gone")
    }

    pub(crate) fn invalid(problem: impl Display) -> Self {
        Self::Invalid(problem.to_string())
    }

    pub(crate) fn protocol(problem: impl Display) -> Self {
        Self::Protocol(problem.to_string())
    }
}

pub(crate) fn is_refused_connection(error: &(dyn std::error::Error + 'static)) -> bool {
    let mut causes = std::iter::successors(Some(error), |error| error.source());
    causes
        .any(|cause| cause.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused))
}

pub(crate) fn is_tls_failure(error: &(dyn std::error::Error + 'static)) -> bool {
    // An I/O error's `source` skips what it wraps.
    let causes = std::iter::successors(Some(error), |error| match error.downcast_ref::<io::Error>() {
        Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
        None => error.source(),
    });
    causes.into_iter().any(|cause| cause.is::<rustls::Error>())
}

/// The innermost cause, which is the one that says what happened.
pub(crate) fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error).to_string()
}
