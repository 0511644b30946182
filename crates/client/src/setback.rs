//! What a failed attempt proves, and when a write may be sent again.
//!
//! Invariant: only a node's answer says anything of a write, and once an attempt may have taken effect, only one from its receipt.

use crate::{
    Error,
    transport::{Call, version},
};
use bytes::Bytes;
use http::{Response, StatusCode};
use oncekv_api::{CLUSTER, ErrorBody, IDEMPOTENCY_KEY, NOW};

/// The refusals that a range decides in its log, and keeps under the idempotency key.
/// `idempotency_mismatch` is none: it shows that some attempt with this key was applied.
const VERDICTS: [&str; 4] = ["not_found", "bad_edits", "bad_digest", "too_large"];

/// How an attempt failed.
#[derive(Debug)]
pub(crate) enum Setback {
    Unreachable(String),
    /// Its certificate was refused, or it speaks no TLS.
    Untrusted(String),
    /// 429: the node is the right one, but busy.
    Busy(String),
    NotApplied(String),
    InDoubt(String),
    /// In doubt, by the word of some gateway. That may not have passed our headers on.
    Gateway(String),
    Final(Error),
}

impl Setback {
    /// A proxy may answer with any status, and with one of our codes too. So only a node's code counts.
    pub fn of(response: Response<Bytes>) -> Self {
        let status = response.status();
        let body = serde_json::from_slice(response.body()).ok().filter(|_| is_from_node(&response));
        let ErrorBody { error, message, key } =
            body.unwrap_or(ErrorBody { error: "".into(), message: status.to_string(), key: None });
        match (status, &error[..]) {
            (StatusCode::TOO_MANY_REQUESTS, _) => Self::Busy(message),
            (StatusCode::SERVICE_UNAVAILABLE, "unavailable" | "unreadable")
            | (StatusCode::REQUEST_TIMEOUT, "bad_body") => Self::NotApplied(message),
            // Its date was too old. The next attempt has the node's.
            (StatusCode::BAD_REQUEST, _) if response.headers().contains_key(NOW) => Self::NotApplied(message),
            (StatusCode::PRECONDITION_FAILED, "condition_failed") => Self::Final(match (key, version(&response)) {
                (Some(key), current) => Error::BatchFailed { key, current },
                (None, current) => Error::ConditionFailed { current },
            }),
            (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown") => Self::InDoubt(message),
            (StatusCode::GATEWAY_TIMEOUT, "outcome_forgotten") => Self::Final(Error::OutcomeUnknown(message)),
            (_, code) if status.is_server_error() && code != "no_space" => Self::Gateway(message),
            _ => Self::Final(Error::Refused { status: status.as_u16(), code: error, message }),
        }
    }

    /// What it comes to if a gateway gave it, for a write that the gateway had whole.
    pub fn doubted(self) -> Self {
        match self {
            Self::Busy(why) | Self::NotApplied(why) | Self::Final(Error::Refused { status: 408, message: why, .. }) => {
                Self::Gateway(why)
            }
            Self::Final(Error::OutcomeUnknown(_)) => self,
            Self::Final(error) => Self::Final(Error::OutcomeUnknown(format!("no node gave the answer: {error}"))),
            _ => self,
        }
    }
}

/// In an answer's extensions: it names no cluster, and yet is a node's. That is starting, or has no room for a connection.
#[derive(Clone)]
pub(crate) struct Nameless;

/// Whether a node made this refusal, and not some gateway before it.
pub(crate) fn is_from_node<B>(response: &Response<B>) -> bool {
    response.headers().contains_key(CLUSTER) || response.extensions().get::<Nameless>().is_some()
}

/// Whether a refusal holds for the earlier attempts at `call` too.
pub(crate) fn is_verdict(error: &Error, call: &Call) -> bool {
    let is_kept = match error {
        Error::ConditionFailed { .. } | Error::BatchFailed { .. } => true,
        Error::Refused { code, .. } => VERDICTS.contains(&&code[..]),
        _ => false,
    };
    is_kept && call.headers.contains_key(IDEMPOTENCY_KEY)
}

/// Whether another copy of the same attempt may have been applied, though this one got that refusal.
pub(crate) fn speaks_for_one_copy(status: StatusCode, call: &Call) -> bool {
    // A mirror or a restore acts on why it was refused, and a second copy of such a write would only have done its work.
    let is_of_copy = call.path.starts_with("/v1/copy") || call.headers.contains_key(oncekv_api::RESTORE_ID);
    match status.as_u16() {
        _ if call.reads() || is_of_copy => false,
        // These depend on when a copy arrives.
        401 | 408 | 429 | 503 | 507 => true,
        404 | 409 | 412 => call.key.is_some() && !call.headers.contains_key(IDEMPOTENCY_KEY),
        _ => false,
    }
}

/// What a call's error comes to, after [such a refusal](speaks_for_one_copy) behind a proxy.
pub(crate) fn behind_proxy(error: Error, call: &Call) -> Error {
    match error {
        // Every copy gets these.
        Error::OutcomeUnknown(_) | Error::Refused { status: 400 | 403 | 413, .. } => error,
        _ if is_verdict(&error, call) => error,
        _ => Error::OutcomeUnknown(format!("a proxy may have sent the write twice, and one copy got: {error}")),
    }
}

/// A node's refusal ends by saying that nothing changed, and what to do. That holds only for its own attempt.
pub(crate) fn without_denial(mut error: Error) -> Error {
    if let Error::OutcomeUnknown(why) = &mut error {
        why.truncate(why.find("; nothing changed").unwrap_or(why.len()));
    }
    error
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_behind_a_proxy_hears_why_it_was_refused() {
        let mut call = Call::for_key(http::Method::DELETE, "k").unwrap();
        let doubts = |call: &Call| [404, 409, 507].map(|status| speaks_for_one_copy(status.try_into().unwrap(), call));
        assert_eq!(doubts(&call), [true; 3]);
        call.path = "/v1/copy/write".into();
        assert_eq!(doubts(&call), [false; 3]);
    }

    #[test]
    fn the_typescript_client_has_the_same_verdicts() {
        let source = include_str!("../../../typescript/src/transport.ts");
        let list = source.split_once("const VERDICTS = ").and_then(|(_, rest)| rest.split_once(';')).unwrap().0;
        assert_eq!(Vec::from_iter(list.split('"').skip(1).step_by(2)), VERDICTS);
    }
}
