//! `/v1/copy/write` and `/v1/copy/value`: stages a copy's rows, installs them, and sets fences.

use super::{bad_body, check_size, records, take};
use crate::{Api, Call, body::Reply, failure::Failure, receive};
use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, stream};
use hyper::body::Body as _;
use oncekv_access::Role;
use oncekv_api::{
    MAX_PARTS,
    copy::{Change, MAX_RECORD_BYTES, Records, StageLarge, Staged, record_bytes, take_blob},
};
use oncekv_gate::{Upload, UploadError, WRITE_BYTES};
use oncekv_large::{Body, Claims, Large, MAX_LARGE_BYTES};
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{
    ClusterTime, Condition, Content, Error, Install, Installed, Installing, Key, MAX_VALUE_BYTES, MirrorRefusal,
    Outcome, Row, Span, Stage, Value, Write,
};
use std::time::Duration;

/// After this long, a request answers with how far it has got.
const WORKS_FOR: Duration = Duration::from_secs(1);

fn staged(answer: Answer) -> Staged {
    match answer {
        Ok(Response::Written(Outcome::Staged)) => Staged::Done,
        Ok(Response::Written(Outcome::NotMirrored(refusal))) => Staged::Refused(refusal),
        Ok(other) => Staged::Failed(format!("it was answered with {other:?}")),
        Err(Error::OutcomeUnknown | Error::OutcomeForgotten) => Staged::Unknown,
        Err(Error::NoSpace) => Staged::NoSpace,
        Err(error) => Staged::Failed(error.to_string()),
    }
}

fn check_row(call: &Call, key: &Key, stage: &Stage, now: ClusterTime) -> Result<(), Failure> {
    call.grant.require_key(Role::Owner, key)?;
    if !key.could_be_stored() || key.name().is_empty() || stage.guard.is_some() {
        return Err(bad_body("no row has this key, or a guard"));
    }
    stage.check(now).map_err(|error| bad_body(error).about(key))
}

async fn install(call: &Call, mut install: Install) -> Result<Installed, Failure> {
    call.grant.require_span(Role::Owner, &install.span)?;
    if install.rest().is_empty() || !install.ticket.bounds().is_sorted() || install.installing == Installing::Purge {
        return Err(bad_body("no key is within these bounds, or no copy sends this"));
    }
    let mut all_keys = 0;
    loop {
        let (keys, next) = match call.service.call(Request::Install(install.clone().into())).await? {
            Response::Installed(Installed::Step { keys, next }) => (keys, next),
            Response::Installed(Installed::Lost) => return Ok(Installed::Lost),
            Response::Installed(Installed::Stale) if all_keys == 0 => return Ok(Installed::Stale),
            Response::Installed(Installed::Stale) => return Ok(Installed::Step { keys: all_keys, next: install.from }),
            other => panic!("an install was answered with {other:?}"),
        };
        all_keys += keys;
        match install.after(next.clone()).filter(|_| call.began.elapsed() < WORKS_FOR) {
            Some(rest) => install = rest,
            None => return Ok(Installed::Step { keys: all_keys, next }),
        }
    }
}

/// Gives the key at which to go on.
async fn fence(call: &Call, span: Span) -> Result<Key, Failure> {
    pass_ranges(call, span, Request::FenceMirrors).await
}

async fn pass_ranges(call: &Call, mut rest: Span, request: impl Fn(Span) -> Request) -> Result<Key, Failure> {
    call.grant.require_span(Role::Owner, &rest)?;
    while !rest.is_empty() {
        match call.service.call(request(rest.clone())).await? {
            Response::Step(step) => rest.start = step.next,
            other => panic!("a step was answered with {other:?}"),
        }
        if call.began.elapsed() >= WORKS_FOR {
            break;
        }
    }
    Ok(rest.start)
}

impl Api {
    pub(crate) async fn write_to_copy(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let (mut body, _reservation) = self.receive(call, upload).await?;
        Ok(records(match take(&mut body)? {
            Change::Stage => self.stage_rows(call, body).await?,
            Change::Install(step) => Records::of(&install(call, *step).await?),
            Change::Fence(span) => Records::of(&fence(call, span).await?),
            Change::NoteBlind { span, known_unix_ms } => {
                Records::of(&pass_ranges(call, span, |span| Request::NoteBlind { span, known_unix_ms }).await?)
            }
            Change::StageKept(request) => Records::of(&self.stage_kept(call, *request).await?),
            Change::Turn { prefix, id, step } => Records::of(&self.step_turn(call, prefix, id, step).await?),
        }))
    }

    async fn stage_rows(&self, call: &Call, mut body: Bytes) -> Result<Records, Failure> {
        let (mut rows, mut value_bytes, mut own_bytes) = (Vec::new(), 0, 0);
        while !body.is_empty() {
            let (key, mut stage): (Key, Stage) = take(&mut body)?;
            check_row(call, &key, &stage, self.gate.cluster_time(self.service.now()))?;
            if let Some(content) = &mut stage.content {
                take_blob(&mut body, content).ok_or_else(|| bad_body("a value is damaged").about(&key))?;
                value_bytes += content.fingerprint.size_bytes as usize;
            }
            own_bytes += WRITE_BYTES + stage.row.as_ref().map_or(0, |row| row.attributes.size_bytes());
            rows.push((key, stage));
            check_size(rows.len(), value_bytes)?;
        }
        // More might never be granted beside the body.
        let _under_way = self.gate.reserve(own_bytes.min(MAX_VALUE_BYTES)).await?;
        let mut outcomes = Records::default();
        for answer in oncekv_large::stage_all(&*call.service, rows).await {
            outcomes.push(&staged(answer), None);
        }
        Ok(outcomes)
    }

    pub(crate) async fn stage_large(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let (declared_bytes, mut chunks, mut first) =
            (upload.size_hint().exact(), receive::chunks(upload), BytesMut::new());
        while first.len() < record_bytes(&first).unwrap_or(usize::MAX).min(MAX_RECORD_BYTES + size_of::<u32>()) {
            let chunk = chunks.next().await.ok_or(UploadError::<std::io::Error>::WrongLength)?;
            first.extend_from_slice(&chunk.map_err(UploadError::Broken)?);
        }
        let (head_bytes, mut first) = (record_bytes(&first).unwrap_or_default() as u64, first.freeze());
        let request: StageLarge = take(&mut first)?;
        let (key, parts, row) = (&request.key, request.value.parts as usize, self.large_row(call, &request)?);
        let rest_bytes = row.size_bytes.saturating_add((parts * size_of::<u64>()) as u64);
        if declared_bytes != head_bytes.checked_add(rest_bytes) {
            return Err(bad_body("the body must state its length, and have its row's size"));
        }
        let rest = Body::new(stream::iter([Ok(first)]).chain(chunks), Some(rest_bytes), MAX_LARGE_BYTES)?;
        let (large, claims) = (self.large(call), Claims::of(&Default::default(), [])?);
        let (received, _) = match parts {
            0 => large.watching(std::pin::pin!(large.receive(key, rest, claims))).await?,
            _ => Box::pin(large.watching(large.receive_runs(key, parts, rest, claims))).await?,
        };
        Ok(records(Records::of(&self.commit_large(&large, received, row, request).await?)))
    }

    fn large_row(&self, call: &Call, StageLarge { key, stage, value, .. }: &StageLarge) -> Result<Row, Failure> {
        check_row(call, key, stage, self.gate.cluster_time(self.service.now()))?;
        let is_value = stage.order.is_none_or(|order| !order.is_marker) && stage.content.is_none();
        let row = stage.row.clone().filter(|_| is_value && value.parts as usize <= MAX_PARTS);
        row.ok_or_else(|| bad_body("this row has no large value"))
    }

    async fn stage_kept(&self, call: &Call, request: StageLarge) -> Result<Staged, Failure> {
        let (large, row) = (self.large(call), self.large_row(call, &request)?);
        match request.id.and_then(|id| self.kept_values.take(&(request.key.clone(), id))) {
            Some(pieces) => self.commit_large(&large, pieces.staged(&large), row, request).await,
            // Another node may have it.
            None => Ok(Staged::Kept),
        }
    }

    async fn commit_large(
        &self,
        large: &Large,
        received: oncekv_large::Staged,
        row: Row,
        StageLarge { key, stage, value, id }: StageLarge,
    ) -> Result<Staged, Failure> {
        let pieces = received.keep();
        // Any but success lets its pieces go.
        let write = async |stored: Value, attributes, guard| {
            let checksum = oncekv_large::checksum_in(&attributes).unwrap_or(stored.fingerprint().checksum);
            if value.checksum.is_some_and(|sent| sent != checksum) {
                return Err(Staged::Refused(MirrorRefusal::Damaged));
            }
            let (row, content) = (Some(Row { attributes, ..row.clone() }), Some(Content::whole(stored)));
            let change = oncekv_types::Change::Stage(Stage { row, content, guard, ..stage }.into());
            match staged(
                large.write(Write::new(key.clone(), change, Condition::default())).await.map(Response::Written),
            ) {
                Staged::Done => Ok(Staged::Done),
                failed => Err(failed),
            }
        };
        let (Ok(outcome) | Err(outcome)) =
            received.commit(row.attributes.clone(), write, |failed| *failed == Staged::Unknown).await?;
        let Some((id, pieces)) = id.zip(pieces).filter(|_| outcome == Staged::Refused(MirrorRefusal::Stale)) else {
            return Ok(outcome);
        };
        self.kept_values.add((key, id), pieces);
        Ok(Staged::Kept)
    }
}
