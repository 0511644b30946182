//! What a request with an idempotency key knows of the other attempts at it.
//!
//! The store compares a write with its receipt only as it commits. But a body may take longer than a receipt lasts, and
//! its pieces need room that a repeat should not. So the request reads the receipt itself, and keeps what it finds.
//!
//! Invariant: no receipt that stood while a body was arriving has come and gone unseen.

use crate::{Large, ReceiveError};
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Condition, Error, FirstWrite, Key, Outcome, ReceiptOptions, Write};
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::time::Instant;

/// For this long, a receipt makes other attempts repeats.
pub const ATTEMPTS_WITHIN: Duration = oncekv_types::timeouts::REPEATS_WITHIN;
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// A receipt lasts this much longer than the five minutes in which an attempt may arrive. A request whose body names its keys
/// can't look for theirs, so that body must be whole by then.
pub const FIRST_LOOK_WITHIN: Duration = oncekv_types::timeouts::REPEAT_TAKES;

pub(crate) struct Attempts {
    key: Key,
    idempotency_key: String,
    seen: OnceLock<FirstWrite>,
    decided: OnceLock<FirstWrite>,
    /// Of a body that is in pieces.
    digest: OnceLock<u64>,
}

impl Large {
    /// For a request that writes `key` under this idempotency key, if it has one.
    pub fn keyed(self, key: &Key, idempotency_key: Option<String>) -> Self {
        let attempts = |idempotency_key| {
            let (seen, decided, digest) = Default::default();
            Arc::new(Attempts { key: key.clone(), idempotency_key, seen, decided, digest })
        };
        Self { attempts: idempotency_key.map(attempts), ..self }
    }

    pub fn idempotency_key(&self) -> Option<String> {
        Some(self.attempts.as_ref()?.idempotency_key.clone())
    }

    /// The one under the request's idempotency key, if there is one by now.
    pub async fn receipt(&self) -> Result<Option<FirstWrite>, Error> {
        let Some(attempts) = &self.attempts else { return Ok(None) };
        if let Some(first) = attempts.seen.get() {
            return Ok(Some(first.clone()));
        }
        let read = Request::Receipt { key: attempts.key.clone(), idempotency_key: attempts.idempotency_key.clone() };
        let Response::Receipt(first) = self.store.service().call(read).await? else { return Ok(None) };
        Ok(Some(attempts.seen.get_or_init(|| first).clone()))
    }

    /// The write of another attempt that has decided this request, if there is one by now.
    pub async fn first_write(&self) -> Result<Option<FirstWrite>, Error> {
        let Some(attempts) = &self.attempts else { return Ok(None) };
        Ok(self.receipt().await?.map(|first| attempts.decided.get_or_init(|| first).clone()))
    }

    /// Decides the request with no change, unless another attempt has decided it. Gives the receipt either way.
    pub async fn settle(&self, options: ReceiptOptions) -> Result<FirstWrite, Error> {
        let attempts = self.attempts.as_ref().expect("only a request with an idempotency key is settled");
        let nothing = Write::new(attempts.key.clone(), Change::Nothing, Condition::default());
        self.write(Write { idempotency_key: self.idempotency_key(), options: Some(options.into()), ..nothing }).await?;
        self.receipt().await?.ok_or(Error::Unavailable)
    }

    /// The request's own write must go this way. A body that turned out to be a repeat has not been stored.
    pub async fn write(&self, mut write: Write) -> Result<Outcome, Error> {
        assert!(self.attempts.as_ref().is_none_or(|it| it.key == write.key), "it looked for another key's receipts");
        assert!(
            write.idempotency_key.is_some()
                || write.options.as_deref().is_none_or(|options| *options == options.without_receipt()),
            "{:?} can leave no receipt",
            write.options
        );
        let digest = self.attempts.as_ref().and_then(|attempts| attempts.digest.get().copied());
        if let Change::Put { guard: Some(guard), .. } = &mut write.change {
            guard.digest = digest;
        }
        let own = self.attempts.as_ref().filter(|it| write.idempotency_key.as_ref() == Some(&it.idempotency_key));
        if let Some(first) = own.and_then(|attempts| attempts.seen.get()).or(self.decided()) {
            let digest = write.change.body().and(digest).or_else(|| write.change.digest());
            return first.answer_for(write.change.fingerprint(), digest, write.options.as_deref()).or_error();
        }
        match self.store.service().call(Request::Write(write)).await? {
            Response::Written(outcome) => Ok(outcome),
            other => panic!("a write was answered with {other:?}"),
        }
    }

    pub(crate) fn note_digest(&self, digest: u64) {
        self.attempts.iter().for_each(|attempts| _ = attempts.digest.set(digest));
    }

    pub(crate) fn decided(&self) -> Option<&FirstWrite> {
        self.attempts.as_ref()?.decided.get()
    }

    /// Runs what takes in the request's body, and looks for receipts for as long as that lasts.
    pub async fn watching<T, E>(
        &self,
        receive: impl Future<Output = Result<T, ReceiveError<E>>>,
    ) -> Result<T, ReceiveError<E>> {
        let mut look_by = Instant::now() + FIRST_LOOK_WITHIN;
        let watch = async {
            while self.attempts.is_some() && self.decided().is_none() {
                self.caller.doze(LOOK_EVERY).await;
                let asked = Instant::now();
                let has_looked = Box::pin(self.first_write()).await.is_ok();
                if self.decided().is_none() && Instant::now() > look_by {
                    return;
                }
                if has_looked {
                    look_by = asked + ATTEMPTS_WITHIN;
                }
            }
            std::future::pending().await
        };
        let received = tokio::select! {
            biased;
            received = receive => received,
            () = watch => return Err(Error::Unavailable.into()),
        };
        match received {
            Ok(_) if self.attempts.is_some() && self.decided().is_none() && Instant::now() > look_by => {
                return Err(Error::Unavailable.into());
            }
            Err(ReceiveError::Store(Error::NoSpace)) => drop(received),
            received => return received,
        }
        // Another attempt may just have taken the room. Half a body can't be compared with that one's.
        Err(Box::pin(self.first_write()).await?.map_or(Error::NoSpace, |_| Error::OutcomeUnknown).into())
    }
}
