//! A note of the backup that was last restored into a prefix, by which `restore` knows that the next one's changes fit.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use http::StatusCode;
use oncekv_access::Role;
use oncekv_api::LastRestore;
use oncekv_gate::Upload;
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Condition, Key, Space, Span, Value, Write, checksum};

/// It has only a checksum of the prefix, since it outlasts a purge.
fn note_key(call: &mut Call, role: Role) -> Result<Key, Failure> {
    let prefix = call.query.bound("prefix")?;
    call.query.finish()?;
    call.grant.require_span(role, &Span::prefix(Key::new(Space::User, &prefix)))?;
    Ok(Key::new(Space::Internal, &format!("restored/{:016x}", checksum(prefix.as_bytes()))))
}

impl Api {
    pub(crate) async fn last_restore(&self, mut call: Call) -> Result<Reply, Failure> {
        let key = note_key(&mut call, Role::ReadOnly)?;
        match call.service.call(Request::Get { key, value: true }).await? {
            Response::Found { value: Some(note), .. } => Ok(body::text("application/json", note.bytes().clone())),
            _ => Err(Failure::new(StatusCode::NOT_FOUND, "not_found", "no backup has been restored into this prefix")),
        }
    }

    pub(crate) async fn note_restore(&self, mut call: Call, upload: Upload) -> Result<Reply, Failure> {
        let key = note_key(&mut call, Role::ReadWrite)?;
        let note: LastRestore = self.read_json(&call, upload).await?;
        let value = Value::new(serde_json::to_vec(&note).expect("it is plain text").into());
        let put = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
        call.service.call(Request::Write(Write::new(key, put, Condition::default()))).await?;
        Ok(body::empty(StatusCode::NO_CONTENT))
    }
}
