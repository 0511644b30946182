//! The turns of restores among other keys: see [`Change::Turn`](oncekv_api::copy::Change::Turn). One internal key has them all.

use super::bad_body;
use crate::{Api, Call, failure::Failure};
use oncekv_access::{Role, copies};
use oncekv_api::copy::TurnStep;
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Condition, Error, Key, Outcome, Space, Span, Value, Write};

/// A restore that is killed leaves its turn. Beyond this many, the oldest ends.
const MAX_TURNS: usize = 256;

/// Each one's prefix and id, the newest first.
type Turns = Vec<(String, u64)>;

fn overlap(one: &str, other: &str) -> bool {
    one.starts_with(other) || other.starts_with(one)
}

async fn update(call: &Call, change: impl Fn(&mut Turns)) -> Result<Turns, Error> {
    let key = Key::new(Space::Internal, "restoring");
    loop {
        let (old, condition) = match call.service.call(Request::Get { key: key.clone(), value: true }).await? {
            Response::Found { item, value: Some(value) } => (
                serde_json::from_slice(value.bytes()).map_err(|_| Error::Unreadable)?,
                Condition::version(item.version),
            ),
            _ => (Turns::new(), Condition::absent()),
        };
        let mut new = old.clone();
        change(&mut new);
        if new == old {
            return Ok(new);
        }
        let value = Value::new(serde_json::to_vec(&new).expect("it is plain text").into());
        let put = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
        let written = call.service.call(Request::Write(Write::new(key.clone(), put, condition))).await?;
        if matches!(written, Response::Written(Outcome::Stored { .. })) {
            return Ok(new);
        }
    }
}

/// Once the prefix is locked, and before its staged rows are dropped.
pub(super) async fn end_turns(call: &Call, prefix: &str) -> Result<(), Error> {
    update(call, |turns| turns.retain(|(other, _)| !overlap(other, prefix))).await.map(drop)
}

impl Api {
    pub(super) async fn step_turn(
        &self,
        call: &Call,
        prefix: String,
        id: u64,
        step: TurnStep,
    ) -> Result<bool, Failure> {
        let (start, own) = (Key::new(Space::User, &prefix), (prefix, id));
        if !start.could_be_stored() {
            return Err(bad_body("no key has this prefix"));
        }
        call.grant.require_span(Role::Owner, &Span::prefix(start))?;
        let change = |turns: &mut Turns| match step {
            TurnStep::Take => {
                turns.retain(|(other, _)| !overlap(other, &own.0));
                turns.insert(0, own.clone());
                turns.truncate(MAX_TURNS);
            }
            TurnStep::Check => {}
            TurnStep::End => turns.retain(|turn| *turn != own),
        };
        let is_held = update(call, change).await?.contains(&own);
        Ok(is_held && !copies(&self.access.all_rules().await?).keys().any(|copy| overlap(copy, &own.0)))
    }
}
