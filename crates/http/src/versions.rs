//! `?version=`: one of a key's kept versions, or its current one.

use crate::{
    Api, Call,
    body::Reply,
    failure::Failure,
    kv::{self, deletion},
    query::bad_query,
    receive::text,
};
use http::{Method, StatusCode};
use oncekv_access::Role;
use oncekv_api::{BY_RULE, NO_ID, NULL_ID, RESTORE_ID, UNVERSIONED};
use oncekv_types::{Change, Item, Keep, Outcome, Version, VersionId, Write};

/// A text that is no version names none that exists, as no write has the default one.
pub fn id(text: &str) -> VersionId {
    VersionId::Named(text.trim_matches('"').parse().unwrap_or_default())
}

/// For [`oncekv_api::Record::id`].
pub fn lasting_id(item: &Item) -> Option<String> {
    let kind = if item.versioning.as_ref()?.is_named { "" } else { NULL_ID };
    Some(format!("{kind}{}", item.first_version()))
}

impl Api {
    /// What a put and a delete have in common. One that gives an id destroys any version that has it, and so takes an owner.
    pub(crate) fn write_with_id(&self, call: &Call, path: &str) -> Result<Write, Failure> {
        let write = deletion(call, path)?;
        let Some(id) = text(&call.head.headers, RESTORE_ID)? else { return Ok(write) };
        call.grant.require(Role::Owner)?;
        if id == UNVERSIONED {
            return Ok(Write { keep: Some(Keep::unversioned().into()), ..write });
        }
        let (id, every_s) = id.strip_prefix(BY_RULE).map_or((id, None), |id| (id, Some(Keep::ENDLESS_S)));
        let restores = match id.strip_prefix(NULL_ID).unwrap_or(id).parse() {
            Ok(version) if version != Version::default() => Some(version),
            _ if id == NO_ID && call.head.method == Method::DELETE => Some(Version::default()),
            _ => return Err(Failure::bad("bad_header", format!("{RESTORE_ID} is an `id` that a scan gave"))),
        };
        let keep = Keep { every_s, is_suspended: id.starts_with(NULL_ID), restores, ..Keep::default() };
        Ok(Write { keep: Some(keep.into()), ..write })
    }

    pub(crate) async fn route_version(&self, call: &Call, path: &str, version: &str) -> Result<Reply, Failure> {
        match call.head.method.as_str() {
            "GET" | "HEAD" => self.get(call, kv::key(call, path, Role::ReadOnly)?.at(id(version))).await,
            "DELETE" => {
                call.grant.require(Role::Owner)?;
                let write = self.write_with_id(call, path)?;
                match self.large(call).write(Write { change: Change::Erase(id(version)), ..write }).await? {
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
