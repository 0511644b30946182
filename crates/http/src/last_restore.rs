//! A note of the backup that was last restored into a prefix, by which `restore` knows that the next one's changes fit.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
    note_names::{name, old_name},
};
use http::StatusCode;
use oncekv_api::LastRestore;
use oncekv_gate::Upload;
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Condition, Error, Key, Space, Value, Write};

fn note_key(name: &str) -> Key {
    Key::new(Space::Internal, &format!("restored/{name}"))
}

impl Api {
    pub(crate) async fn last_restore(&self, mut call: Call) -> Result<Reply, Failure> {
        let prefix = call.only_prefix()?;
        // A key's holder didn't choose its prefix, and so can't have given that another's old name.
        let owns_old = ["", &prefix].contains(&&*call.grant.prefix);
        for name in [name(&prefix)].into_iter().chain(owns_old.then(|| old_name(&prefix))) {
            if let Response::Found { value: Some(note), .. } =
                call.service.call(Request::Get { key: note_key(&name), value: true }).await?
            {
                let note: LastRestore = serde_json::from_slice(note.bytes()).map_err(|_| Error::Unreadable)?;
                return Ok(body::json(&note));
            }
        }
        Err(Failure::new(StatusCode::NOT_FOUND, "not_found", "no backup has been restored into this prefix"))
    }

    pub(crate) async fn note_restore(&self, mut call: Call, upload: Upload) -> Result<Reply, Failure> {
        let prefix = call.only_prefix()?;
        let note: LastRestore = self.read_json(&call, upload).await?;
        let value = Value::new(serde_json::to_string(&note).expect("it is plain text").into());
        let put = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
        call.service.call(Request::Write(Write::new(note_key(&name(&prefix)), put, Condition::default()))).await?;
        Ok(body::empty(StatusCode::NO_CONTENT))
    }
}
