//! `?version=`: one of a key's kept versions, or its current one.

use crate::{
    Api, Call,
    body::Reply,
    failure::Failure,
    kv::{self, deletion},
    query::bad_query,
};
use http::StatusCode;
use oncekv_access::Role;
use oncekv_types::{Change, Outcome, VersionId, Write};

/// A text that is no version names none that exists, as no write has the default one.
pub fn id(text: &str) -> VersionId {
    VersionId::Named(text.trim_matches('"').parse().unwrap_or_default())
}

impl Api {
    pub(crate) async fn route_version(&self, call: &Call, path: &str, version: &str) -> Result<Reply, Failure> {
        self.needs_format_5("`version`")?;
        match call.head.method.as_str() {
            "GET" | "HEAD" => self.get(call, kv::key(call, path, Role::ReadOnly)?.at(id(version))).await,
            "DELETE" => {
                call.grant.require(Role::Owner)?;
                let write = Write { change: Change::Erase(id(version)), ..deletion(call, path)? };
                match self.large(call).write(write).await? {
                    Outcome::Unchanged => {
                        Err(Failure::new(StatusCode::NOT_FOUND, "not_found", "the key has no such version"))
                    }
                    outcome => kv::answer(outcome),
                }
            }
            _ => Err(bad_query("a version can only be read or deleted; to bring it back, copy it in a batch")),
        }
    }
}
