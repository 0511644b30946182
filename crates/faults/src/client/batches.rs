//! `POST /v1/batch`.

use super::{Change, Client, Exchange, Found, Reply, Silence, content_type};
use oncekv_history::{Action, Batch, BatchOutcome, Body, Condition, Effect, Operation, Outcome, Part};
use serde_json::{Value, json};

/// A batch's body, and what the record needs to know of it.
#[derive(Clone, Default)]
pub struct BatchPlan {
    body: Vec<u8>,
    parts: Vec<Part>,
    pub idempotency_key: Option<String>,
}

impl BatchPlan {
    pub fn add(&mut self, change: &Change) {
        let (key, bytes) = (&change.key, change.bytes());
        let mut line = match (&change.patch, &change.value) {
            (Some(_), _) => json!({ "edit": key, "size": bytes.len() }),
            (None, Some(value)) => {
                json!({ "put": key, "size": bytes.len(), "attributes": { "content-type": content_type(value) } })
            }
            (None, None) => json!({ "delete": key }),
        };
        match &change.condition {
            Condition::Always | Condition::Present => {}
            Condition::Absent => line["if_none_match"] = "*".into(),
            Condition::Version(version) => line["if_match"] = version.as_str().into(),
        }
        self.body.extend(format!("{line}\n").bytes());
        if change.value.is_some() {
            self.body.extend([bytes, b"\n"].concat());
        }
        let effect = change.value.as_ref().map_or(Effect::Delete, |value| Effect::Store(Body::of(value)));
        self.parts.push(Part { key: key.clone(), effect, condition: change.condition.clone() });
    }

    /// A move, or a copy. `to` must never have had these bytes.
    pub fn transfer(&mut self, from: &str, found: &Found, to: &str, is_move: bool) {
        let (verb, effect) = if is_move { ("move", Effect::Delete) } else { ("copy", Effect::Check) };
        self.body.extend(format!("{}\n", json!({ verb: from, "to": to, "from_match": found.version })).bytes());
        self.parts.push(Part { key: from.into(), effect, condition: Condition::Version(found.version.clone()) });
        self.parts.push(Part {
            key: to.into(),
            effect: Effect::Store(Body::of(&found.bytes)),
            condition: Condition::Always,
        });
    }

    /// `None` for an answer that a batch must not get.
    fn outcome(&self, reply: &Reply) -> Option<BatchOutcome> {
        let body: Value = serde_json::from_slice(&reply.body).unwrap_or_default();
        let stores = |part: &Part| matches!(part.effect, Effect::Store(_));
        Some(match reply.status {
            429 | 503 => BatchOutcome::Refused,
            507 if self.parts.iter().any(stores) => BatchOutcome::Refused,
            504 => BatchOutcome::Unknown,
            _ if !reply.whole => BatchOutcome::Unknown,
            412 => {
                let part = self.parts.iter().position(|part| body["key"] == part.key)?;
                BatchOutcome::Failed { part, outcome: Outcome::ConditionFailed { current: reply.etag() } }
            }
            200 => {
                let mut versions = body["versions"].as_array()?.iter().filter_map(Value::as_str);
                let next = |part| if stores(part) { versions.next().map(|it| Some(it.into())) } else { Some(None) };
                BatchOutcome::Applied(self.parts.iter().map(next).collect::<Option<_>>()?)
            }
            _ => return None,
        })
    }
}

impl Client {
    /// Says whether it got a definite answer.
    pub fn batch(&self, plan: &BatchPlan) -> bool {
        let request = self.request("POST", "/v1/batch");
        let request = plan.idempotency_key.iter().fold(request, |it, name| it.header("idempotency-key", name));
        let sent @ Exchange { during, reply, .. } = &self.send(request, &plan.body);
        let outcome = match reply {
            Err(Silence::NeverTaken) => BatchOutcome::Refused,
            Err(Silence::Lost) => BatchOutcome::Unknown,
            Ok(reply) => plan.outcome(reply).unwrap_or_else(|| {
                self.unexpected(sent);
                BatchOutcome::Unknown
            }),
        };
        let is_definite = !matches!(outcome, BatchOutcome::Refused | BatchOutcome::Unknown);
        let action =
            Action::Batch(Batch { parts: plan.parts.clone(), idempotency_key: plan.idempotency_key.clone(), outcome });
        let operation = Operation { client: self.id, sent_us: during.start, answered_us: during.end, action };
        operation.with_parts().into_iter().for_each(|operation| self.record.add(operation));
        is_definite
    }
}
