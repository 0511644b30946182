//! `POST /v1/batch`. The whole body is read and checked before the store hears of it.

use crate::{
    Api, Call,
    body::{self, Reply},
    conditions,
    failure::Failure,
    kv, patch,
    receive::{self, Restoring},
    versions,
};
use bytes::{BufMut, Bytes};
use futures_util::{StreamExt, stream};
use http::StatusCode;
use oncekv_access::{Grant, Role};
use oncekv_api::{BatchApplied, BatchLine};
use oncekv_gate::{Upload, WRITE_BYTES};
use oncekv_large::ShareError;
use oncekv_service::{Request, Response};
use oncekv_types::{
    Action, BadBatch, Batch, BatchOutcome, Change, Condition, Error, Key, MAX_BATCH_BYTES, MAX_BATCH_OPERATIONS,
    MAX_VALUE_BYTES, Operation, Outcome, Patch, ReceiptOptions, Source, Value, ValueBuffer, Version, Versions, Write,
};
use std::fmt::Display;

/// A batch with so many is in the audit log by default.
const MANY_DELETES: usize = 10;
const RECEIPTS_AT_ONCE: usize = 256;
/// Room for two keys and all attributes, with every character escaped.
const MAX_LINE_BYTES: usize = 128 << 10;

impl Api {
    pub(crate) async fn batch(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        call.grant.require(Role::ReadWrite)?;
        let (body, _reservation) = self.receive(call, upload).await?;
        let (batch, _share) = self.parse_in_turn(body).await?;
        let batch = Batch { idempotency_key: receive::idempotency_key(call)?, ..batch };
        batch.operations.iter().try_for_each(|operation| allow(&call.grant, operation))?;
        let deletes = Vec::from_iter(batch.operations.iter().filter(|it| it.action == Action::Delete));
        if deletes.len() >= MANY_DELETES {
            call.caller().remark_deletes(deletes.iter().map(|it| it.key.name()));
        }
        self.reserve_idempotency_key(call, &batch).await?;
        let outcome = self.large(call).batch(batch.clone()).await.map_err(|error| match error {
            ShareError::TooMany => too_large(error),
            ShareError::Store(error) => error.into(),
        })?;
        answer(&batch.operations, outcome)
    }

    /// Only parsing shows how much memory the operations take. One that has to wait for that keeps just its body meanwhile.
    async fn parse_in_turn(&self, body: Bytes) -> Result<(Batch, oncekv_gate::Allotment), Failure> {
        let parsed = async |body: Bytes| match body.len() <= patch::INLINE_BYTES {
            true => parse(body),
            false => oncekv_runtime::compute(|| parse(body)).await,
        };
        let batch = parsed(body.clone()).await?;
        let bytes = batch.operations.iter().map(Operation::memory_bytes).sum();
        if let Some(share) = self.gate.shares.try_operations(bytes) {
            return Ok((batch, share));
        }
        drop(batch);
        let share = self.gate.shares.operations(bytes).await?;
        Ok((parsed(body).await?, share))
    }

    /// Leaves a receipt with the batch's digest under each key that it changes, but for its home, which gets the outcome's. So a
    /// retry that was built anew is refused if it shares any of those keys, whichever is its own home.
    async fn reserve_idempotency_key(&self, call: &Call, batch: &Batch) -> Result<(), Failure> {
        if batch.idempotency_key.as_ref().is_none_or(|text| text.starts_with(BatchLine::SAME_BODY)) {
            return Ok(());
        }
        let home = batch.home();
        let keys = Vec::from_iter(batch.operations.iter().flat_map(changed_keys).filter(|key| *key != home).cloned());
        let _under_way = self.gate.reserve(keys.len().min(RECEIPTS_AT_ONCE) * WRITE_BYTES).await?;
        let leave_receipt = |key| {
            let options = Some(ReceiptOptions { request: Some(batch.digest), ..Default::default() }.into());
            let nothing = Write::new(key, Change::Nothing, Condition::default());
            call.service.call(Request::Write(Write {
                idempotency_key: batch.idempotency_key.clone(),
                options,
                ..nothing
            }))
        };
        let mut answers = stream::iter(keys).map(leave_receipt).buffer_unordered(RECEIPTS_AT_ONCE);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Response::Written(Outcome::Unchanged)) => {}
                Ok(_) => return Err(Failure::idempotency_mismatch()),
                // The batch itself has not been sent.
                Err(Error::OutcomeUnknown) => return Err(Error::Unavailable.into()),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

fn changed_keys(operation: &Operation) -> impl Iterator<Item = &Key> {
    operation.keys().take(match operation.action {
        Action::Check => 0,
        Action::Put { .. } | Action::Edit(_) | Action::Delete | Action::Copy(_) => 1,
        Action::Move(_) => 2,
    })
}

fn allow(grant: &Grant, operation: &Operation) -> Result<(), Failure> {
    let roles = match operation.action {
        Action::Check => [Role::ReadOnly; 2],
        Action::Copy(_) => [Role::ReadWrite, Role::ReadOnly],
        Action::Put { .. } | Action::Edit(_) | Action::Delete | Action::Move(_) => [Role::ReadWrite; 2],
    };
    if matches!(operation.action, Action::Edit(_) | Action::Move(_)) {
        grant.require(Role::ReadOnly)?;
    }
    let require = |(key, role)| grant.require_key(role, &key).map_err(|error| Failure::from(error).about(&key));
    operation.keys().map(Key::client_key).zip(roles).try_for_each(require)
}

fn answer(operations: &[Operation], outcome: BatchOutcome) -> Result<Reply, Failure> {
    let at = |index: u16| &operations[usize::from(index)];
    Err(match outcome {
        BatchOutcome::Applied(id) => {
            let version = |(index, it): (_, &Operation)| it.action.stores().then(|| id.version(index).to_string());
            return Ok(body::json(&BatchApplied { versions: operations.iter().enumerate().map(version).collect() }));
        }
        BatchOutcome::ConditionFailed { operation, is_source, current } => {
            let Operation { key, condition, action } = at(operation);
            match action.source().filter(|_| is_source) {
                Some(source) => conditions::failed(current).about(&source.key.client_key()),
                None if *condition != Condition::default() => conditions::failed(current).about(key),
                None => {
                    let message = "a value in pieces was written during an append to it; nothing changed";
                    Failure::new(StatusCode::CONFLICT, "conflict", message).about(key)
                }
            }
        }
        BatchOutcome::Misfit { operation, misfit } => Failure::from(misfit).about(&at(operation).key),
        BatchOutcome::TooLarge { operation } => {
            let message = format!("a batch may write {MAX_BATCH_BYTES} bytes, and an edit give {MAX_VALUE_BYTES}");
            too_large(message).about(&at(operation).key)
        }
        BatchOutcome::IdempotencyMismatch => Failure::idempotency_mismatch(),
        BatchOutcome::TooManyVersions => oncekv_types::Error::TooManyVersions.into(),
        BatchOutcome::GuardFailed => unreachable!("a client's batch has no guards"),
    })
}

/// Not `too_large`, which a client takes for an answer that its idempotency key has kept.
fn too_large(message: impl Display) -> Failure {
    Failure::new(StatusCode::PAYLOAD_TOO_LARGE, "batch_too_large", message)
}

fn malformed(message: impl Display) -> Failure {
    Failure::bad("bad_body", message)
}

fn parse(body: Bytes) -> Result<Batch, Failure> {
    let (mut operations, mut rest) = (Vec::new(), body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body));
    while !rest.trim_ascii_start().is_empty() && operations.len() <= MAX_BATCH_OPERATIONS {
        let number = operations.len() + 1;
        operations.push(take_operation(&mut rest).map_err(|failure| failure.within(format!("operation {number}")))?);
    }
    let batch = Batch { digest: xxhash_rust::xxh3::xxh3_64(&body), ..Batch::new(operations) };
    batch.check().map(|()| batch).map_err(|error| match &error {
        BadBatch::TooMany | BadBatch::TooLarge => too_large(error),
        BadBatch::Empty => malformed(error),
        BadBatch::Repeated(key) | BadBatch::WrongSpace(key) => malformed(&error).about(key),
    })
}

fn take_line<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    let line = rest.split_inclusive(|byte| *byte == b'\n').next().unwrap_or_default();
    *rest = &rest[line.len()..];
    line
}

/// It is copied, since the node may keep one value for long, and must not keep the whole body with it.
fn take_bytes(rest: &mut &[u8], size_bytes: u64) -> Result<Bytes, Failure> {
    if size_bytes > MAX_BATCH_BYTES {
        return Err(too_large(BadBatch::TooLarge));
    }
    let bytes = rest.split_off(..size_bytes as usize).filter(|_| matches!(take_line(rest), b"\n" | b"\r\n"));
    let bytes = bytes.ok_or_else(|| malformed(format!("{size_bytes} bytes and a newline must follow its line")))?;
    let mut value = ValueBuffer::with_capacity(bytes.len());
    value.end().put_slice(bytes);
    Ok(value.finish())
}

fn take_operation(rest: &mut &[u8]) -> Result<Operation, Failure> {
    *rest = rest.trim_ascii_start();
    let text = take_line(rest);
    if text.len() > MAX_LINE_BYTES {
        return Err(malformed(format!("its line may have {MAX_LINE_BYTES} bytes")));
    }
    let mut line: BatchLine = serde_json::from_slice(text).map_err(malformed)?;
    let mut condition = if_match(line.if_match.take());
    condition.if_none_match = match line.if_none_match.take().as_deref() {
        None => None,
        Some("*") => Some(Versions::Any),
        Some(_) => return Err(malformed("`if_none_match` can only be `*`")),
    };
    let mut bytes = || take_bytes(rest, line.size.take().ok_or_else(|| malformed("it needs a `size`"))?);
    let mut from = |name: String| {
        let source = Source { condition: if_match(line.from_match.take()), ..Source::new(key(&name)?) };
        Ok::<_, Failure>((line.to.take().ok_or_else(|| malformed("it needs a `to`"))?, source))
    };
    let (name, action) = if let Some(name) = line.put.take() {
        let attributes = kv::checked_attributes(line.attributes.take().unwrap_or_default(), Restoring::No, None)
            .map_err(malformed)?;
        (name, Action::Put { value: Value::new(bytes()?), attributes })
    } else if let Some(name) = line.edit.take() {
        (name, Action::Edit(edits(bytes()?, &condition)?))
    } else if let Some(name) = line.copy.take() {
        let (to, mut source) = from(name)?;
        if line.version.is_some() && source.condition != Condition::default() {
            return Err(malformed("`from_match` can't go with `version`, since it would not see a later save"));
        }
        line.version.take().into_iter().for_each(|version| source.key = source.key.at(versions::id(&version)));
        (to, Action::Copy(source))
    } else if let Some(name) = line.r#move.take() {
        from(name).map(|(to, source)| (to, Action::Move(source)))?
    } else if let Some(name) = line.delete.take() {
        (name, Action::Delete)
    } else {
        let name =
            line.check.take().ok_or_else(|| malformed("it needs `put`, `edit`, `delete`, `check`, `copy` or `move`"));
        (name?, Action::Check)
    };
    if line != BatchLine::default() {
        return Err(malformed(format!("it can't also take {}", serde_json::json!(line))));
    }
    Ok(Operation { key: key(&name)?, condition, action })
}

fn key(name: &str) -> Result<Key, Failure> {
    Key::user(name).map_err(|error| Failure::bad("bad_key", error))
}

/// A text that is no version matches nothing, as no write has the default one.
fn if_match(text: Option<String>) -> Condition {
    match text.as_deref().map(|text| text.trim_matches('"')) {
        None => Condition::default(),
        Some("*") => Condition { if_match: Some(Versions::Any), ..Condition::default() },
        Some(text) => Condition::version(text.parse::<Version>().unwrap_or_default()),
    }
}

fn edits(bytes: Bytes, condition: &Condition) -> Result<Patch, Failure> {
    if bytes.len() > MAX_VALUE_BYTES {
        return Err(too_large(format!("edits may have {MAX_VALUE_BYTES} bytes")));
    }
    if condition.if_match == Some(Versions::Any) {
        return Err(malformed("an edit's `if_match` must name a version"));
    }
    patch::checked(Patch::new(bytes, Vec::new()), condition)
}
