//! When each access key was last used, to about an hour. Nodes note that in memory, and merge it into one stored value.
//!
//! It is kept apart from the keys, so that no use ever holds up a revocation.

use crate::Access;
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Condition, Error, Key, Space, Value, Write};
use std::{collections::BTreeMap, convert::Infallible, time::Duration};

const LOOK_EVERY: Duration = Duration::from_secs(5);
const PRECISION_MS: u64 = 3_600_000;

/// Unix milliseconds, by id.
type Uses = BTreeMap<String, u64>;

fn key() -> Key {
    Key::new(Space::System, "access-key-uses")
}

impl Access {
    /// `counts` gives how many requests this node has had from each key.
    pub async fn keep_uses(&self, counts: impl Fn() -> BTreeMap<String, u64>) -> Infallible {
        let (mut counted, mut stored) = (BTreeMap::new(), Uses::new());
        while !self.is_open() {
            tokio::time::sleep(LOOK_EVERY).await;
            let (counts, now_ms) = (counts(), self.now_unix_ms());
            let used = counts.iter().filter(|(id, count)| counted.get(*id) != Some(*count)).map(|(id, _)| id);
            let due = Vec::from_iter(used.filter(|id| !is_fresh(&stored, id, now_ms)));
            if due.is_empty() {
                counted = counts;
            } else if let Ok(Some(uses)) = self.store_uses(&due, now_ms).await {
                (counted, stored) = (counts, uses);
            }
        }
        std::future::pending().await
    }

    /// With the condition that they are still the same.
    pub(crate) async fn uses(&self) -> Result<(Uses, Condition), Error> {
        let Response::Found { item, value } = self.service.call(Request::Get { key: key(), value: true }).await? else {
            return Ok((Uses::new(), Condition::absent()));
        };
        let uses = serde_json::from_slice(value.unwrap_or_default().bytes()).map_err(|_| Error::Unreadable)?;
        Ok((uses, Condition::version(item.version)))
    }

    /// `None` if another node got in first.
    async fn store_uses(&self, ids: &[&String], now_ms: u64) -> Result<Option<Uses>, Error> {
        let (mut uses, condition) = self.uses().await?;
        if ids.iter().all(|id| is_fresh(&uses, id, now_ms)) {
            return Ok(Some(uses));
        }
        let keys = self.keys.all().await?;
        uses.extend(ids.iter().map(|id| (id.to_string(), now_ms)));
        uses.retain(|id, _| keys.contains_key(id) || *id == self.first.id);
        let value = Value::new(serde_json::to_vec(&uses).expect("it is only text and numbers").into());
        let put = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
        let written = self.service.call(Request::Write(Write::new(key(), put, condition))).await?;
        Ok(matches!(written, Response::Written(outcome) if outcome.took_effect()).then_some(uses))
    }
}

fn is_fresh(uses: &Uses, id: &str, now_ms: u64) -> bool {
    uses.get(id).is_some_and(|ms| ms.abs_diff(now_ms) < PRECISION_MS)
}
