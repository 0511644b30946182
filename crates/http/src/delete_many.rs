//! Deletes many keys in one request, each by a write of its own. All are checked before any is deleted.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use futures_util::future::join_all;
use http::StatusCode;
use http_body_util::BodyExt;
use hyper::body::Body;
use oncekv_access::Role;
use oncekv_api::{DeleteMany, MAX_DELETE_KEYS};
use oncekv_gate::Upload;
use oncekv_types::{Change, Condition, Key, Request, Versions, Write};
use serde::de::{DeserializeOwned, IgnoredAny};

impl Api {
    pub(crate) async fn delete_many(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        call.grant.require(Role::ReadWrite)?;
        let declared_bytes = upload.size_hint().exact();
        let (bytes, _lease) = self.gate.gather(call.caller(), upload.into_data_stream(), declared_bytes).await?;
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
            let version = versions.as_ref().map(|versions| versions[index].parse()).transpose();
            let version = version.map_err(|_| Failure::bad("bad_body", format!("{name:?} has a malformed version")))?;
            let if_match = version.map(|version| Versions::OneOf(vec![version]));
            let key = Key::user(name).map_err(|error| Failure::bad("bad_key", error))?;
            call.grant.require_key(Role::ReadWrite, &key)?;
            Ok(Request::Write(Write {
                key,
                change: Change::Delete,
                condition: Condition { if_match, if_none_match: None },
                idempotency_key: None,
            }))
        };
        let deletes: Vec<_> = keys.iter().enumerate().map(delete).collect::<Result<_, Failure>>()?;
        let answers = join_all(deletes.into_iter().map(|request| self.service.call(request))).await;
        match answers.iter().find_map(|answer| answer.as_ref().err()) {
            None => Ok(body::empty(StatusCode::NO_CONTENT)),
            Some(&error) if answers.iter().all(|answer| *answer == Err(error)) => Err(error.into()),
            // Any other status would promise that nothing changed.
            Some(_) => Err(Failure::new(
                StatusCode::GATEWAY_TIMEOUT,
                "outcome_unknown",
                "only some of the keys may be deleted",
            )),
        }
    }
}

#[derive(serde::Deserialize)]
struct Counted {
    keys: Vec<IgnoredAny>,
    versions: Option<Vec<IgnoredAny>>,
}

fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(bytes).map_err(|error| Failure::bad("bad_body", error))
}
