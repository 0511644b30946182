//! Writes with no condition from an SDK that may give separate calls one invocation id.
//!
//! Attempts whose id and headers are the same have one name, which is known before any body. The first to write does so
//! under that name, and alone in the common case. Every other attempt raises a flag and then looks for flags, so that of
//! two that may belong to one call, at least one sees the other:
//!
//! A flag is a receipt with no change.
//!
//! | Attempt | Its flag | Is barred by | If the name is taken |
//! |---|---|---|---|
//! | First | `Written` | `Answered`, by a retry that was signed no earlier | It is another call, and writes unless it is barred |
//! | Retry | `Answered` | `Written` | It doesn't write |
//!
//! Not every retry says that it is one: see [`Call::is_resent`]. One that doesn't write gets success only if the object is as it would leave it.
//! Otherwise its outcome is unknown.

use super::{Target, Try};
use crate::{
    call::{Call, is_from},
    digests::md5_hex,
    error::{custom, failed},
};
use futures_util::future::try_join_all;
use http::{StatusCode, header};
use oncekv_large::{ATTEMPTS_WITHIN, is_reserved};
use oncekv_types::{Attributes, Change, FirstWrite, Key, MAX_IDEMPOTENCY_KEY_BYTES, Outcome};
use s3s::{S3Error, S3Result};
use std::time::{Duration, SystemTime};

/// Flags are named by their time, in such periods. So each lasts five minutes, though a receipt can't be renewed.
const PERIOD: Duration = Duration::from_secs(20);
const PERIODS: u64 = ATTEMPTS_WITHIN.as_secs() / PERIOD.as_secs();
/// A node's clock may be a minute ahead before the others overrule it.
const SKEW_PERIODS: u64 = 3;

#[derive(Clone, Copy)]
enum Flag {
    /// The call may have been applied, whatever the name's receipt says.
    Written,
    /// The call may have been told of success.
    Answered,
    /// A first attempt that libcurl or a proxy may send twice came on such a connection. It is named by its very second, and
    /// by the checksum of its body if that is known.
    Sent { is_reused: bool, body: Option<u64> },
}

/// One attempt, and what it found when it arrived. That may expire while its body does.
#[derive(Clone)]
pub struct SharedId {
    /// Writes under the name.
    pub named: Target,
    name: String,
    is_retry: bool,
    /// Since 1970, by the client's clock.
    signed: Duration,
    /// A first attempt that libcurl or a proxy may send twice.
    may_be_resent: bool,
    /// The write that has taken its name.
    taker: Option<FirstWrite>,
    was_barred: bool,
}

impl SharedId {
    fn was_taken(&self) -> bool {
        self.taker.is_some()
    }

    /// Whether a refusal of this attempt may be untrue of its call.
    pub fn may_have_applied(&self) -> bool {
        self.is_retry && (self.was_taken() || self.was_barred)
    }
}

impl Call<'_> {
    /// `None` unless the SDK numbers its attempts.
    pub(super) async fn shared_id(&self, key: &Key, size_bytes: Option<u64>) -> S3Result<Option<Box<SharedId>>> {
        let Some((id, is_retry)) = self.attempt() else { return Ok(None) };
        let body = (size_bytes, self.header("content-md5"), self.header("x-amz-content-sha256"));
        let name =
            md5_hex(format!("{id}\n{body:?}\n{:?}\n{}", self.header("x-amz-copy-source"), self.asked()).as_bytes());
        let named = self.target(key.clone(), Some(format!("0\n{name}")));
        let taker = named.large.receipt().await.map_err(failed)?;
        let has_resender = is_from(&self.headers, &["aws-sdk-cpp/"]) || oncekv_gate::is_through_proxy(&self.headers);
        let may_be_resent = !is_retry && has_resender && !self.is_streamed(size_bytes);
        let signed = self.signed_at().unwrap_or_else(|| self.store.gate.time_of_day());
        let signed = signed.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let mut own = SharedId { named, name, is_retry, signed, may_be_resent, taker, was_barred: false };
        own.is_retry = is_retry || (may_be_resent && self.is_resent(&own, own.was_taken(), None).await?);
        own.was_barred = match own.is_retry {
            true => self.is_barred(&own).await?,
            false => own.was_taken() && self.raise_and_look(&own).await?,
        };
        Ok(Some(Box::new(own)))
    }

    /// The invocation id, and whether the SDK has tried before.
    fn attempt(&self) -> Option<(&str, bool)> {
        let id = self.header("amz-sdk-invocation-id").filter(|id| (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&id.len()));
        Some((id?, self.attempt_number()? > 1))
    }

    /// The SDK for C++ can't go back in a body that it sends in chunks, so it has to make a numbered retry. A proxy that
    /// has kept the body can, and it has dropped `Expect`.
    fn is_streamed(&self, size_bytes: Option<u64>) -> bool {
        let is_chunked = self.header("x-amz-content-sha256").is_some_and(|it| it.starts_with("STREAMING-"));
        is_chunked && self.headers.contains_key(header::EXPECT) && size_bytes.is_some_and(|bytes| bytes > 0)
    }

    /// If a connection that it had used before breaks with no answer, libcurl, inside the SDK for C++, sends the same bytes
    /// on a new one. So of two first attempts that were signed in one second, with one on each kind of connection, the
    /// later counts as a retry. Forked workers do the same as each other, and so use the same kind.
    /// A proxy's connection tells nothing of the client's, and it may resend any SDK's attempt. So there any two count as one call.
    ///
    /// It raises this sending's flag, and looks for another's only if the name `is_taken`. `body` is `None` until that is whole.
    async fn is_resent(&self, own: &SharedId, is_taken: bool, body: Option<u64>) -> S3Result<bool> {
        let is_reused = self.caller.has_reused_connection();
        let flag = |is_reused| self.flag(own, Flag::Sent { is_reused, body }, own.signed.as_secs());
        let was_sent =
            async |is_reused| flag(is_reused).large.first_write().await.map(|it| it.is_some()).map_err(failed);
        if is_taken && oncekv_gate::is_through_proxy(&self.headers) && was_sent(is_reused).await? {
            return Ok(true);
        }
        match flag(is_reused).leave_receipt().await {
            // Deletes must go on.
            Err(full) if full.status_code() == Some(StatusCode::INSUFFICIENT_STORAGE) => {}
            left => left?,
        }
        Ok(is_taken && was_sent(!is_reused).await?)
    }

    /// Headers need not tell bodies apart. So a put whose name was taken with other bytes is judged again, among those
    /// that have its own. A copy's bytes say nothing, as its source may have changed.
    async fn judged_by_body(&self, own: &SharedId, change: &Change) -> S3Result<Option<SharedId>> {
        let is_other = own.taker.as_ref().is_none_or(|first| !first.has_body(change.fingerprint(), change.digest()));
        let body = change.fingerprint().filter(|_| self.header("x-amz-copy-source").is_none());
        let Some(body) = body.filter(|_| own.may_be_resent && is_other) else { return Ok(None) };
        let is_retry = self.is_resent(own, true, Some(body.checksum)).await?;
        Ok((is_retry != own.is_retry).then(|| SharedId { is_retry, was_barred: false, ..own.clone() }))
    }

    pub async fn write_with_shared_id(&self, own: &SharedId, write: Try) -> S3Result<Outcome> {
        let change = write.change.clone();
        if !own.was_taken() {
            if own.is_retry && self.raise_and_look(own).await? {
                return Err(self.leave_unknown(own).await);
            }
            // If another call has got in since this one arrived, this one counts as just before it.
            match own.named.write(write.clone()).await? {
                Outcome::IdempotencyMismatch => {}
                outcome => return Ok(outcome),
            }
        }
        let judged = Box::pin(self.judged_by_body(own, &change)).await?;
        let own = judged.as_ref().unwrap_or(own);
        if !own.is_retry && !self.raise_and_look(own).await? {
            return self.target(own.named.key.clone(), None).write(write).await;
        }
        match self.if_so_already(&own.named.key, &change).await? {
            Some(outcome) if !own.is_retry || !self.raise_and_look(own).await? => Ok(outcome),
            _ => Err(self.leave_unknown(own).await),
        }
    }

    /// Whether this attempt is barred. One that is known to be raises no flag, which would only bar more.
    async fn raise_and_look(&self, own: &SharedId) -> S3Result<bool> {
        if own.was_barred {
            return Ok(true);
        }
        let flag = if own.is_retry { Flag::Answered } else { Flag::Written };
        self.flag(own, flag, self.period(own, flag)).leave_receipt().await?;
        self.is_barred(own).await
    }

    async fn is_barred(&self, own: &SharedId) -> S3Result<bool> {
        let _turn = self.looks.acquire().await.expect("it is never closed");
        let flag = if own.is_retry { Flag::Written } else { Flag::Answered };
        let period = self.period(own, flag);
        let periods = match own.is_retry {
            true => period.saturating_sub(PERIODS + SKEW_PERIODS)..=period + SKEW_PERIODS,
            false => period..=period + PERIODS,
        };
        let looks = periods.map(|period| async move { self.flag(own, flag, period).large.first_write().await });
        Ok(try_join_all(looks).await.map_err(failed)?.iter().any(Option::is_some))
    }

    /// `Written` goes by the cluster's clock, since an SDK shifts its own after a slow attempt.
    fn period(&self, own: &SharedId, flag: Flag) -> u64 {
        let now = || self.store.gate.time_of_day().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        (if let Flag::Written = flag { now() } else { own.signed }).as_secs() / PERIOD.as_secs()
    }

    fn flag(&self, own: &SharedId, flag: Flag, period: u64) -> Target {
        let kind = match flag {
            Flag::Written => "written".into(),
            Flag::Answered => "answered".into(),
            Flag::Sent { is_reused, body } => format!("sent {is_reused} {body:x?}"),
        };
        self.target(own.named.key.clone(), Some(format!("{kind} {period}\n{}", own.name)))
    }

    /// The SDK will try again, and by then what stopped this attempt may have expired.
    pub(super) async fn leave_unknown(&self, own: &SharedId) -> S3Error {
        let _or_the_receipt_must_do =
            self.flag(own, Flag::Written, self.period(own, Flag::Written)).leave_receipt().await;
        unknown()
    }

    async fn if_so_already(&self, key: &Key, change: &Change) -> S3Result<Option<Outcome>> {
        // The ETag is among them.
        fn public(attributes: &Attributes) -> impl Iterator<Item = (&str, &str)> {
            attributes.iter().filter(|(name, _)| !is_reserved(name))
        }
        let key = if let Change::Erase(id) = change { &key.at(*id) } else { key };
        Ok(match (change, self.store.head(key).await?) {
            (Change::Delete | Change::Erase(_), None) => Some(Outcome::Deleted),
            (Change::Put { attributes, .. }, Some(item)) if public(attributes).eq(public(&item.attributes)) => {
                let is_kept = Some(item.versioning().is_named);
                Some(Outcome::Stored { version: item.version, modified_unix_ms: item.modified_unix_ms, is_kept })
            }
            _ => None,
        })
    }
}

fn unknown() -> S3Error {
    let message = "this call may have been applied, by another attempt perhaps, and the object may have changed since";
    custom(StatusCode::GATEWAY_TIMEOUT, "InternalError", message)
}
