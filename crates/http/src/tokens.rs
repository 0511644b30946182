//! Makes short-lived tokens, which both APIs take.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use http::{HeaderValue, header};
use oncekv_access::Action;
use oncekv_gate::Upload;
use serde::Deserialize;
use serde_json::json;
use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

const USUAL_LIFE: &str = "1h";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    prefixes: Vec<String>,
    actions: BTreeSet<Action>,
    expires: Option<String>,
}

impl Api {
    pub(crate) async fn create_token(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let Asked { prefixes, actions, expires } = self.read_json(call, upload).await?;
        let life = oncekv_api::parse_time(expires.as_deref().unwrap_or(USUAL_LIFE));
        let life = life.ok_or_else(|| Failure::bad("bad_body", "`expires` must be a time, such as 15m"))?;
        let issued = self.access.issue_token(&call.grant, prefixes, actions, life).await?;
        let token = &issued.token;
        call.caller().remark(format!("created {} for {:?}", token.id, token.prefixes));
        let expires = SystemTime::UNIX_EPOCH + Duration::from_millis(token.expires_unix_ms);
        let mut reply = body::json(&json!({
            "token": issued.expose_bearer_token(),
            "expires": humantime::format_rfc3339_millis(expires).to_string(),
            "s3": { "access_key_id": token.id, "secret_access_key": issued.secret, "session_token": issued.session_token },
        }));
        reply.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
        Ok(reply)
    }
}
