//! Retries from an SDK that may give separate calls one invocation id. A receipt under such an id may be another call's.
//!
//! A retry that finds a receipt neither applies nor takes that for its own: it succeeds only if the key already is as it
//! would leave it, and otherwise its outcome is unknown. A first attempt applies all the same, unless its own retry may
//! have overtaken it. So a retry leaves a mark before it can succeed, named by when it was signed.
//!
//! A receipt is named by the body too, and may expire while a retry's body arrives. So a long put first leaves a mark that
//! is named without it. That expires no later, and a retry that sees it come to an end doesn't apply.

use super::Target;
use crate::{
    call::Call,
    conditions::applied,
    digests::md5_hex,
    error::{bad_upload, custom, failed},
};
use futures_util::future::try_join_all;
use http::StatusCode;
use oncekv_large::{ATTEMPTS_WITHIN, ReceiveError};
use oncekv_types::{Change, Condition, Outcome, Request, Response};
use s3s::{S3Result, StdError, dto::TimestampFormat};

/// Retries that were signed within one period share a mark.
const PERIOD_SECONDS: u64 = 20;
/// A shorter body outlasts a receipt only at under 4 KB/s.
const LONG_BYTES: u64 = 1 << 20;

impl Call<'_> {
    /// Runs what takes in the body of a put with no condition.
    pub async fn receive_plainly<T>(
        &self,
        target: &Target,
        size_bytes: Option<u64>,
        receive: impl Future<Output = Result<T, ReceiveError<StdError>>>,
    ) -> S3Result<T> {
        let is_long = size_bytes.is_none_or(|bytes| bytes >= LONG_BYTES);
        let Some((id, is_retry)) = self.attempt().filter(|_| is_long && target.large.idempotency_key(0).is_none())
        else {
            return receive.await.map_err(bad_upload);
        };
        let name = md5_hex(format!("received\n{id} {size_bytes:?}").as_bytes());
        let [watched, mark] = [(); 2].map(|()| self.target(target.key.clone(), Some(name.clone())));
        let is_left = async |mark: &Target| mark.large.first_write().await.map(|it| it.is_some()).map_err(failed);
        let (received, has_expired) = if is_retry {
            is_left(&watched).await?;
            let received = watched.large.watching(receive).await.map_err(bad_upload)?;
            (received, is_left(&watched).await? && !is_left(&mark).await?)
        } else {
            (receive.await.map_err(bad_upload)?, false)
        };
        mark.leave_mark().await?;
        if has_expired {
            let message = "an earlier attempt may have been applied, and was forgotten while this one arrived";
            return Err(custom(StatusCode::GATEWAY_TIMEOUT, "InternalError", message));
        }
        Ok(received)
    }

    /// For a write with no condition and no idempotency key. Returns the time of a put.
    pub async fn write_plainly(&self, target: &Target, change: Change) -> S3Result<Option<u64>> {
        let mut named = None;
        if let Some((id, is_retry)) = self.attempt() {
            let name = name(id, &change);
            let mark = |period: u64| self.target(target.key.clone(), Some(format!("retried\n{name} {period}")));
            let period = self.signed_unix_seconds().unwrap_or_default() / PERIOD_SECONDS;
            match self.store.service.call(Request::receipt(target.key.clone(), name.clone())).await.map_err(failed)? {
                // A call that gets in between is the same write, at a moment at which this one may take effect too.
                Response::Done => named = Some(self.target(target.key.clone(), Some(name.clone()))),
                Response::Receipt(first) if is_retry => {
                    let answer = self.if_still_so(target, first.outcome).await?;
                    return mark(period).leave_mark().await.map(|()| answer);
                }
                Response::Receipt(first) => {
                    // Its own retry was signed no earlier, and by the same clock.
                    let periods = period..=period + ATTEMPTS_WITHIN.as_secs() / PERIOD_SECONDS;
                    let looks = periods.map(mark).map(|mark| async move { mark.large.first_write().await });
                    if try_join_all(looks).await.map_err(failed)?.iter().any(Option::is_some) {
                        return self.if_still_so(target, first.outcome).await;
                    }
                }
                _ => {}
            }
            if is_retry {
                mark(period).leave_mark().await?;
            }
        }
        applied(self.write_object(named.as_ref().unwrap_or(target), 0, change, Condition::default()).await?)
    }

    fn signed_unix_seconds(&self) -> Option<u64> {
        let mut text = Vec::new();
        self.signed_at()?.format(TimestampFormat::EpochSeconds, &mut text).ok()?;
        Some(str::from_utf8(&text).ok()?.parse::<f64>().ok()?.round() as u64)
    }

    /// The invocation id, and whether the SDK has tried before.
    fn attempt(&self) -> Option<(&str, bool)> {
        let number = self.header("amz-sdk-request")?.split(';').find_map(|it| it.trim().strip_prefix("attempt="))?;
        Some((self.header("amz-sdk-invocation-id")?, number.parse::<u32>().ok()? > 1))
    }

    async fn if_still_so(&self, target: &Target, first: Outcome) -> S3Result<Option<u64>> {
        let written = if let Outcome::Stored { version, .. } = first { Some(version) } else { None };
        if self.store.head(&target.key).await?.map(|item| item.version) == written {
            return applied(first);
        }
        let message = "another attempt may have been applied, and the object has changed since";
        Err(custom(StatusCode::GATEWAY_TIMEOUT, "InternalError", message))
    }
}

/// Only writes that leave the same object share a name. Its ETag is among the attributes.
fn name(id: &str, change: &Change) -> String {
    let attributes = match change {
        Change::Put { attributes, .. } => {
            attributes.iter().filter(|(name, _)| !oncekv_large::is_reserved(name)).collect()
        }
        _ => Vec::new(),
    };
    md5_hex(serde_json::to_string(&(id, attributes)).expect("they are only text").as_bytes())
}
