//! The turns of restores among other keys: see [`Change::Turn`](oncekv_api::copy::Change::Turn). One internal key has them all.
//!
//! A restore that is killed leaves its turn, which outlasts a purge. So from format 8, a turn has only a digest of its prefix. That
//! shows whether it covers a prefix that a request names, but not the reverse. So a turn ends the older ones that cover it, and
//! those that it covers find it when they next look.

use super::bad_body;
use crate::{Api, Call, failure::Failure, note_names};
use oncekv_access::{Role, copies};
use oncekv_api::copy::TurnStep;
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Condition, Error, Format, Key, Outcome, Space, Span, Value, Write};
use serde::{Deserialize, Serialize};

/// Beyond this many, the oldest ends.
const MAX_TURNS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Turn {
    /// Format 7: its prefix and its id.
    Plain(String, u64),
    /// The length of its prefix, a digest of that, and its id until it has ended.
    Hashed(usize, String, Option<u64>),
}

/// The newest first.
type Turns = Vec<Turn>;

fn overlap(one: &str, other: &str) -> bool {
    one.starts_with(other) || other.starts_with(one)
}

impl Turn {
    fn hashed(prefix: &str, id: Option<u64>) -> Self {
        Self::Hashed(prefix.len(), note_names::name(prefix), id)
    }

    fn covers(&self, prefix: &str) -> bool {
        match self {
            Self::Plain(own, _) => prefix.starts_with(own),
            Self::Hashed(bytes, name, _) => prefix.get(..*bytes).is_some_and(|start| note_names::name(start) == *name),
        }
    }

    fn is(&self, prefix: &str, id: u64) -> bool {
        *self == Self::Plain(prefix.into(), id) || *self == Self::hashed(prefix, Some(id))
    }

    fn end(&mut self) {
        match self {
            Self::Plain(prefix, _) => *self = Self::hashed(prefix, None),
            Self::Hashed(.., id) => *id = None,
        }
    }
}

/// With no id, it only ends all those that share keys with the prefix.
fn take(turns: &mut Turns, prefix: &str, id: Option<u64>) {
    turns.retain(|turn| !matches!(turn, Turn::Plain(other, _) if overlap(other, prefix)));
    turns.iter_mut().filter(|turn| turn.covers(prefix)).for_each(Turn::end);
    turns.insert(0, id.map_or_else(|| Turn::hashed(prefix, None), |id| Turn::Plain(prefix.into(), id)));
}

fn holds(turns: &Turns, prefix: &str, id: u64) -> bool {
    turns.iter().find(|turn| turn.covers(prefix)).is_some_and(|newest| newest.is(prefix, id))
}

fn step(turns: &mut Turns, prefix: &str, id: u64, step: TurnStep) {
    match (step, turns.iter().position(|turn| turn.is(prefix, id))) {
        (TurnStep::Take, _) => take(turns, prefix, Some(id)),
        (_, None) => {}
        (TurnStep::Check, Some(at)) if holds(turns, prefix, id) => {
            // The ended ones that it has now seen may go.
            if turns[..at].iter().any(|turn| matches!(turn, Turn::Hashed(.., None))) {
                turns[..=at].rotate_right(1);
            }
        }
        (_, Some(at)) => turns[at].end(),
    }
}

/// One that has ended stays only for an older one that it may cover.
fn tidy(turns: &mut Turns, format: Format) {
    let mut longest_bytes = 0;
    turns.reverse();
    turns.retain_mut(|turn| {
        if let (Turn::Plain(prefix, id), true) = (&*turn, format >= Format::EIGHTH) {
            *turn = Turn::hashed(prefix, Some(*id));
        }
        let Turn::Hashed(bytes, _, id) = *turn else { return true };
        longest_bytes = longest_bytes.max(id.map_or(0, |_| bytes));
        id.is_some() || bytes < longest_bytes
    });
    turns.reverse();
    turns.truncate(MAX_TURNS);
}

impl Api {
    async fn update_turns(&self, call: &Call, change: impl Fn(&mut Turns)) -> Result<Turns, Error> {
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
            tidy(&mut new, self.gate.format());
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
    pub(super) async fn end_turns(&self, call: &Call, prefix: &str) -> Result<(), Error> {
        match self.update_turns(call, |turns| take(turns, prefix, None)).await {
            // A lock may be the first step to free space, and a short value needs none.
            Err(Error::NoSpace) => self.update_turns(call, Turns::clear).await.map(drop),
            result => result.map(drop),
        }
    }

    pub(super) async fn step_turn(
        &self,
        call: &Call,
        prefix: String,
        id: u64,
        step: TurnStep,
    ) -> Result<bool, Failure> {
        let start = Key::new(Space::User, &prefix);
        if !start.could_be_stored() {
            return Err(bad_body("no key has this prefix"));
        }
        call.grant.require_span(Role::Owner, &Span::prefix(start))?;
        let turns = self.update_turns(call, |turns| self::step(turns, &prefix, id, step)).await?;
        Ok(holds(&turns, &prefix, id) && !copies(&self.access.all_rules().await?).keys().any(|it| overlap(it, &prefix)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*, sample::select};

    proptest! {
        /// The model is the list of format 7. The step with the number `upgrade` is the first in format 8.
        #[test]
        fn a_turn_ends_just_when_a_later_one_shares_keys_with_it_and_no_prefix_is_stored(
            steps in vec((select(&["", "X", "XY", "XYZ", "XZ", "Y"][..]), 0..4, 0..12usize), 1..40),
            upgrade in 0..20usize,
        ) {
            let (mut turns, mut taken, mut held) = (Turns::new(), Vec::new(), Vec::<(&str, u64)>::new());
            for (number, (prefix, action, pick)) in steps.into_iter().enumerate() {
                let (id, earlier) = (number as u64, taken.iter().rev().nth(pick).copied());
                match (action, earlier) {
                    (0, Some((prefix, id))) => step(&mut turns, prefix, id, TurnStep::Check),
                    (1, Some((prefix, id))) => {
                        step(&mut turns, prefix, id, TurnStep::End);
                        held.retain(|turn| turn.1 != id);
                    }
                    _ => {
                        let id = (action != 2).then_some(id);
                        take(&mut turns, prefix, id);
                        held.retain(|turn| !overlap(turn.0, prefix));
                        [&mut held, &mut taken].into_iter().for_each(|all| all.extend(id.map(|id| (prefix, id))));
                    }
                }
                tidy(&mut turns, if number < upgrade { Format::SEVENTH } else { Format::EIGHTH });
                let text = serde_json::to_string(&turns).unwrap();
                assert_eq!(serde_json::from_str::<Turns>(&text).unwrap(), turns);
                match number < upgrade {
                    true => assert!(serde_json::from_str::<Vec<(String, u64)>>(&text).is_ok(), "{text}"),
                    false => assert!(!text.contains(['X', 'Y', 'Z']), "{text}"),
                }
                for &(prefix, id) in &taken {
                    assert_eq!(holds(&turns, prefix, id), held.contains(&(prefix, id)), "{id} in {text}");
                }
            }
        }
    }
}
