//! Batches with values of any size. The store takes only manifests, and is given guards that void the batch if their pieces may go.

use crate::{
    CommitError, Large, Manifest, ShareError, Sharing, Staged, edit::TRIES, holders::LOOKUPS_AT_ONCE, is_large,
    write::ONLY_RUN,
};
use futures_util::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use oncekv_gate::{Caller, Reservation};
use oncekv_service::{Request, Response};
use oncekv_types::{
    Action, Batch, BatchOutcome, Change, Condition, Error, Guard, Limit, MAX_BATCH_BYTES, MAX_VALUE_BYTES, Misfit,
    Outcome, Versions, Write,
};

impl Large {
    /// Format 5. For a batch that has passed its check. An edit of a value in pieces fails as if it had a condition, if its
    /// key is written at the same time.
    pub async fn batch(&self, batch: Batch) -> Result<BatchOutcome, ShareError> {
        // The body is whole already, so storing pieces earns the request no more time.
        let (large, mut staged) = (Self { caller: Caller::default(), ..self.clone() }, Vec::new());
        for (index, operation) in batch.operations.iter().enumerate() {
            if let Action::Put { value, .. } = &operation.action
                && value.bytes().len() > MAX_VALUE_BYTES
            {
                if let Some(first) = self.first_outcome(&batch).await? {
                    return Ok(first);
                }
                let draft = large.draft(&operation.key).await?;
                let run = large.write_bytes(&operation.key, draft.bundle(), ONLY_RUN, value.bytes().clone()).await?;
                staged.push((index, draft.staged(Manifest { runs: vec![run] }, Caller::default())));
            }
        }
        large.commit_all(batch, staged).await
    }

    /// A repeat must need no room for pieces.
    async fn first_outcome(&self, batch: &Batch) -> Result<Option<BatchOutcome>, Error> {
        let write = Write::from(Box::new(batch.clone()));
        let first = self.clone().keyed(&write.key, write.idempotency_key.clone()).receipt().await?;
        Ok(first.map(|first| match first.answer_to(&write) {
            Outcome::Batch(outcome) => outcome,
            _ => BatchOutcome::IdempotencyMismatch,
        }))
    }

    /// Each commit's write is the next commit, and the last one's is the batch.
    fn commit_all(
        &self,
        mut batch: Batch,
        mut rest: Vec<(usize, Staged)>,
    ) -> BoxFuture<'_, Result<BatchOutcome, ShareError>> {
        let Some((index, staged)) = rest.pop() else { return self.apply(batch).boxed() };
        let Action::Put { attributes, .. } = batch.operations[index].action.clone() else {
            unreachable!("only puts are staged")
        };
        let write = move |value, attributes, guard: Option<Box<Guard>>| async move {
            let Guard { key, fingerprint, .. } = *guard.expect("pieces have a guard");
            let record = self.store.head(&key).await?.filter(|record| record.fingerprint == fingerprint);
            batch.guards.push((key, Condition::version(record.ok_or(Error::Unavailable)?.version)));
            batch.operations[index].action = Action::Put { value, attributes };
            self.commit_all(batch, rest).await
        };
        let commit = staged.commit(attributes, write, |error| *error == Error::OutcomeUnknown.into());
        let or_refusal = |committed| match committed {
            Ok(outcome) => outcome,
            Err(CommitError::Ended | CommitError::Lost(_)) => Err(Error::Unavailable.into()),
            Err(CommitError::Store(error)) => Err(error.into()),
        };
        commit.map(or_refusal).boxed()
    }

    /// Few values are in pieces, so nothing is read until the store has met one.
    async fn apply(&self, asked: Batch) -> Result<BatchOutcome, ShareError> {
        for tries in 0..TRIES {
            let (mut batch, mut reservations, mut _sharing) = (asked.clone(), Vec::new(), None);
            if tries > 0 {
                if let Some(refusal) = self.make_edits(&mut batch, &mut reservations).await? {
                    return Ok(refusal);
                }
                _sharing = self.share_sources(&mut batch).await?;
            }
            match self.store.service().call(Request::Batch(batch.into())).await? {
                Response::Batched(BatchOutcome::Misfit { misfit: Misfit::InPieces, .. }) => {}
                Response::Batched(BatchOutcome::GuardFailed) => return Err(Error::Unavailable.into()),
                Response::Batched(outcome) => return Ok(outcome),
                other => panic!("a batch was answered with {other:?}"),
            }
        }
        Err(Error::Overloaded(Limit::Contention).into())
    }

    async fn share_sources(&self, batch: &mut Batch) -> Result<Option<Sharing>, ShareError> {
        let pairs = batch.operations.iter().filter_map(|it| Some((it.action.source()?.key.clone(), it.key.clone())));
        let pairs = Vec::from_iter(pairs);
        if pairs.is_empty() {
            return Ok(None);
        }
        let only_moves = !batch.operations.iter().any(|it| matches!(it.action, Action::Copy(_)));
        let sharing = self.share(pairs, only_moves).await?;
        for operation in &mut batch.operations {
            if let Action::Copy(source) | Action::Move(source) = &mut operation.action {
                source.shared = sharing.versions.get(&source.key).copied();
            }
        }
        batch
            .guards
            .push((sharing.keeper.clone(), Condition { if_match: Some(Versions::Any), ..Condition::default() }));
        Ok(Some(sharing))
    }

    /// Turns each edit of a value in pieces into a put of its result, or refuses the batch.
    async fn make_edits(&self, batch: &mut Batch, held: &mut Vec<Reservation>) -> Result<Option<BatchOutcome>, Error> {
        let mut looks = Vec::new();
        for (index, operation) in batch.operations.iter().enumerate() {
            if let Action::Edit(patch) = &operation.action {
                let (key, patch) = (operation.key.clone(), patch.clone());
                looks.push(async move { self.store.head(&key).await.map(|item| (index, patch, item)) });
            }
        }
        for (index, patch, item) in stream::iter(looks).buffered(LOOKUPS_AT_ONCE).try_collect::<Vec<_>>().await? {
            let (edit, operation) = (&mut batch.operations[index], index as u16);
            let Some(item) = item.filter(|item| is_large(item) && edit.condition.holds(Some(item))) else { continue };
            let Some((edited, reservation)) = self.edit_whole(&edit.key, &item, &patch).await? else { continue };
            held.extend(reservation);
            match edited {
                Ok(Change::Put { value, attributes, .. }) => edit.action = Action::Put { value, attributes },
                Ok(other) => unreachable!("an edit gave {other:?}"),
                Err(Misfit::TooLarge) => return Ok(Some(BatchOutcome::TooLarge { operation })),
                // It names a version, so every attempt is refused.
                Err(misfit) => return Ok(Some(BatchOutcome::Misfit { operation, misfit })),
            }
            edit.condition = Condition::version(item.version);
            if batch.body_bytes() > MAX_BATCH_BYTES {
                return Ok(Some(BatchOutcome::TooLarge { operation }));
            }
        }
        Ok(None)
    }
}
