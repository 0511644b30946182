//! Deletes many keys in one request, each by a write of its own. All are checked before any is deleted.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
    receive,
};
use futures_util::future::join_all;
use http::StatusCode;
use oncekv_access::Role;
use oncekv_api::{DeleteMany, MAX_DELETE_KEYS, Skipped};
use oncekv_gate::{Upload, WRITE_BYTES};
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{Change, Condition, Key, Outcome, Version, Versions, Write};
use serde::de::{DeserializeOwned, IgnoredAny};

impl Api {
    pub(crate) async fn delete_many(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        call.grant.require(Role::ReadWrite)?;
        let (bytes, _reservation) = self.receive(call, upload).await?;
        let idempotency_key = receive::idempotency_key(call)?;
        // Counted before they are parsed, or millions of empty strings would take many times the body's memory.
        let Counted { keys, versions } = parse(&bytes)?;
        if keys.len() > MAX_DELETE_KEYS {
            return Err(Failure::bad("bad_body", format!("one request deletes at most {MAX_DELETE_KEYS} keys")));
        }
        if versions.is_some_and(|versions| versions.len() != keys.len()) {
            return Err(Failure::bad("bad_body", "give one version for each key, or no `versions`"));
        }
        let DeleteMany { keys, versions } = parse(&bytes)?;
        let delete = |(index, name): (usize, &String)| {
            let key = Key::user(name).map_err(|error| Failure::bad("bad_key", error))?;
            let version = versions.as_ref().map(|versions| versions[index].parse()).transpose();
            let version = version.map_err(|_| Failure::bad("bad_body", format!("{name:?} has a malformed version")))?;
            let if_match = version.map(|version: Version| Versions::OneOf(version.into()));
            call.grant.require_key(Role::ReadWrite, &key)?;
            Ok(Request::Write(Write {
                key,
                change: Change::Delete,
                condition: Condition { if_match, if_none_match: None, unmodified_since_unix_s: None },
                idempotency_key: idempotency_key.clone(),
                permit: None,
                options: None,
                brief: None,
                keep: None,
            }))
        };
        let deletes: Vec<_> = keys.iter().enumerate().map(delete).collect::<Result<_, Failure>>()?;
        call.caller().remark_deletes(keys.iter());
        let _under_way = self.gate.reserve(deletes.len() * WRITE_BYTES).await?;
        let answers = join_all(deletes.into_iter().map(|request| call.service.call(request))).await;
        match keys.iter().zip(&answers).find_map(|(key, answer)| Some((key, *answer.as_ref().err()?))) {
            None => report(keys, &answers),
            Some((_, error)) if answers.iter().all(|answer| *answer == Err(error)) => Err(error.into()),
            // Any other status would promise that nothing changed.
            Some((key, error)) => Err(Failure::new(
                StatusCode::GATEWAY_TIMEOUT,
                "outcome_unknown",
                format!("only some of the keys may be deleted. For {key:?}: {error}"),
            )),
        }
    }
}

/// Names the keys that were left alone. One that had no value is not among them.
fn report(keys: Vec<String>, answers: &[Answer]) -> Result<Reply, Failure> {
    use Outcome::{ConditionFailed, IdempotencyMismatch};
    if !answers.is_empty() && answers.iter().all(|answer| *answer == Ok(Response::Written(IdempotencyMismatch))) {
        return Err(Failure::idempotency_mismatch());
    }
    let left_alone = |(key, answer): (String, &Answer)| {
        matches!(answer, Ok(Response::Written(ConditionFailed { current: Some(_) } | IdempotencyMismatch)))
            .then_some(key)
    };
    let skipped: Vec<_> = keys.into_iter().zip(answers).filter_map(left_alone).collect();
    Ok(if skipped.is_empty() { body::empty(StatusCode::NO_CONTENT) } else { body::json(&Skipped { skipped }) })
}

#[derive(serde::Deserialize)]
struct Counted {
    keys: Vec<IgnoredAny>,
    versions: Option<Vec<IgnoredAny>>,
}

fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(bytes).map_err(|error| Failure::bad("bad_body", error))
}
