//! Checks that a refusal which no fault explains has its cause in what clients have sent.

use oncekv_service::{Answer, Request, Response};
use oncekv_types::{Batch, BatchOutcome, Error, Key, MAX_VERSIONS};
use std::collections::{BTreeMap, BTreeSet};

/// Of the requests that have been answered.
#[derive(Default)]
pub(crate) struct Causes {
    writes: BTreeMap<Key, usize>,
    /// For each idempotency key, the digests of the batches that have had it. `None` for a single write.
    users: BTreeMap<String, BTreeSet<Option<u64>>>,
}

impl Causes {
    pub fn check(&mut self, request: &Request, answer: &Answer) {
        let (keys, user) = match request {
            Request::Write(write) => (vec![&write.key], write.idempotency_key.clone().zip(Some(None))),
            Request::Batch(batch) => (
                batch.operations.iter().flat_map(|operation| operation.keys()).collect(),
                batch.idempotency_key.clone().zip(Some(Some(batch.digest))),
            ),
            _ => (Vec::new(), None),
        };
        keys.iter().for_each(|&key| *self.writes.entry(key.clone()).or_default() += 1);
        user.into_iter().for_each(|(name, digest)| _ = self.users.entry(name).or_default().insert(digest));
        let has_cause = match (request, answer) {
            (_, Err(Error::Overloaded(_) | Error::Unavailable | Error::Unreadable)) => true,
            (Request::DeleteSpan(delete), Err(Error::TooManyVersions)) => {
                self.writes.keys().any(|key| delete.span.contains(key) && self.may_be_full(key))
            }
            (_, Err(Error::TooManyVersions)) => keys.iter().any(|key| self.may_be_full(key)),
            (Request::Batch(batch), Ok(Response::Batched(BatchOutcome::IdempotencyMismatch))) => self.is_reused(batch),
            (Request::AwaitChange { .. }, answer) => matches!(answer, Ok(Response::Changed | Response::Done)),
            (Request::NextPage { .. }, Err(error)) => *error == Error::ScanGone,
            (Request::ScanChanges { since, .. }, Err(error)) => *error == Error::PointGone && since.is_some(),
            (Request::Get { .. } | Request::Scan { .. } | Request::List { .. }, Err(_)) => false,
            _ => true,
        };
        assert!(has_cause, "refusal without a cause: {request:?} got {answer:?}");
    }

    /// A range may end between a key and one that goes on from it with a zero byte, where its versions would lie.
    fn may_be_full(&self, key: &Key) -> bool {
        let next = key.successor();
        self.writes[key] >= MAX_VERSIONS
            || self.writes.range(&next..).next().is_some_and(|(other, _)| other.raw().starts_with(next.raw()))
    }

    fn is_reused(&self, batch: &Batch) -> bool {
        batch.idempotency_key.as_ref().is_some_and(|name| self.users[name].len() > 1)
    }
}
