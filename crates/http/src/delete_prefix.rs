//! Deletes the keys that begin with a prefix, step by step, for about a second. A cursor says where to go on.

use crate::{
    Api, Call,
    body::{self, Reply},
    cursor,
    failure::Failure,
    query::bad_query,
    receive,
};
use oncekv_access::{Access, Role};
use oncekv_api::PrefixDeleted;
use oncekv_gate::Upload;
use oncekv_service::{Request, Response};
use oncekv_types::{DeleteSpan, Error, Format, Key, Span};
use std::time::Duration;
use tokio::time::Instant;

/// No step begins later, so that even one that sits out an election ends in time.
const WORK_FOR: Duration = Duration::from_secs(1);

impl Api {
    pub(crate) async fn delete_prefix(&self, mut call: Call, upload: Upload) -> Result<Reply, Failure> {
        let mut rest = span(&mut call, &self.access)?;
        self.refuse_body(&call, upload).await?;
        // Even without the client's, a step that reaches its leader twice must not delete twice.
        let idempotency_key = receive::idempotency_key(&call)?;
        let idempotency_key = idempotency_key.unwrap_or_else(|| format!("{:x}", oncekv_runtime::random::<u128>()));
        let (began, mut deleted) = (Instant::now(), 0);
        while !rest.is_empty() {
            let delete =
                DeleteSpan { span: rest.clone(), idempotency_key: idempotency_key.clone(), permit: None, expiry: None };
            match call.service.call(Request::DeleteSpan(delete)).await {
                Ok(Response::Step(step)) => (deleted, rest.start) = (deleted + step.keys, step.next),
                Ok(other) => panic!("a delete was answered with {other:?}"),
                Err(error) if deleted == 0 || error == Error::OutcomeUnknown => return Err(error.into()),
                // Its status would say that nothing changed. The request that goes on from here can have it.
                Err(_) => break,
            }
            if began.elapsed() >= WORK_FOR {
                break;
            }
        }
        call.caller().remark(format!("deleted {deleted}"));
        // A node of release 0.7.0 takes only the plain name.
        let conceals = call.grant.require(Role::ReadOnly).is_err() && self.gate.format() >= Format::EIGHTH;
        let next = || if conceals { self.access.conceal(rest.start.raw()).into() } else { rest.start.raw().into() };
        let cursor = (!rest.is_empty()).then(|| cursor::seal(next()));
        Ok(body::json(&PrefixDeleted { deleted, done: cursor.is_none(), cursor }))
    }
}

fn span(call: &mut Call, access: &Access) -> Result<Span, Failure> {
    // A script's unset variable would otherwise stand for no bound at all.
    call.query.refuse_empty()?;
    let (all, given) = (call.query.flag("all")?, call.query.text("cursor"));
    let (span, prefix_bytes) = call.query.span()?;
    call.query.finish()?;
    if all == (prefix_bytes > 0) {
        return Err(bad_query("give either a `prefix` or `all=true`"));
    }
    call.grant.require_span(Role::ReadWrite, &span)?;
    let Some(given) = given else { return Ok(span) };
    let revealed = |raw: Vec<u8>| str::from_utf8(&raw).ok().and_then(|text| access.reveal(text)).unwrap_or(raw);
    let next = cursor::unseal(&given).map(|raw| Key::from_raw(&revealed(raw))).filter(|next| span.contains(next));
    Ok(span.from(&next.ok_or_else(|| bad_query("this `cursor` is not from a delete of this prefix"))?))
}
