//! The plan that the mirror of release 0.6.0, or an earlier one, has left at its target.

use crate::{Call, note_names};
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Condition, Error, Key, Space, Value, Write};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Note {
    plan: Plan,
}

#[derive(Serialize, Deserialize)]
struct Plan {
    prefix: String,
    /// That cluster's id.
    source: String,
    is_promoted: bool,
    #[serde(flatten)]
    rest: serde_json::Map<String, serde_json::Value>,
}

/// The prefix's, unless it has been promoted.
async fn find(call: &Call, prefix: &str) -> Result<Option<(Key, Plan)>, Error> {
    for name in [note_names::old_name(prefix), note_names::name(prefix)] {
        let key = Key::new(Space::Internal, &format!("mirror/plan/{name}"));
        let found = call.service.call(Request::Get { key: key.clone(), value: true }).await?;
        let Response::Found { value: Some(text), .. } = found else { continue };
        let Note { plan } = serde_json::from_slice(text.bytes()).map_err(|_| Error::Unreadable)?;
        if plan.prefix == prefix {
            return Ok((!plan.is_promoted).then_some((key, plan)));
        }
    }
    Ok(None)
}

/// The id of its source, if such a mirror has copied the prefix here.
pub(super) async fn source(call: &Call, prefix: &str) -> Result<Option<u128>, Error> {
    Ok(find(call, prefix).await?.and_then(|(_, plan)| u128::from_str_radix(&plan.source, 16).ok()))
}

/// The prefix then counts as promoted. A fence must follow.
pub(super) async fn end(call: &Call, prefix: &str) -> Result<(), Error> {
    let Some((key, plan)) = find(call, prefix).await? else { return Ok(()) };
    let text = serde_json::to_vec(&Note { plan: Plan { is_promoted: true, ..plan } }).expect("it has text keys");
    let (value, attributes) = (Value::new(text.into()), Default::default());
    let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
    call.service.call(Request::Write(Write::new(key, put, Condition::default()))).await.map(drop)
}
