//! How S3's writes go in format 4, which compares only versions, and whose receipts keep no answer. Delete this module with
//! that format, but keep the idempotency keys that [`Call::target_of_rounds`] gives for format 5.
//!
//! A conditional write reads the item, judges it, and writes on the condition of that version. If it loses a race, it goes on
//! to its next *round*, which has an idempotency key of its own. A refusal is kept as a put that can't apply, whose body names the error.
//!
//! Invariant: all attempts at a call go the same way, even across the end of an upgrade. In format 5 a call writes under
//! the idempotency key of its first round, so the receipt there says which way was taken first.

use crate::{
    call::Call,
    conditions::{Conditions, conflict, failed_on},
    digests::md5_hex,
    error::failed,
    once::{KEPT, Target, Try, Written, applied, derived, mismatch, refused_before},
    write::{TRIES, put},
};
use http::StatusCode;
use oncekv_gate::Gate;
use oncekv_types::{Attributes, Change, Condition, FirstWrite, Format, Key, Outcome, Value, Version};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

pub fn is_over(gate: &Gate) -> bool {
    gate.format() >= Format::FIFTH
}

/// No write has this version. So one on this condition changes nothing, but leaves a receipt.
pub fn impossible() -> Condition {
    Condition::version(Version::default())
}

/// Whether the call has to go this module's way.
pub async fn decides(target: &Target) -> S3Result<bool> {
    match target.large.receipt().await.map_err(failed)? {
        Some(first) => Ok(first.request.is_none() && (target.large.has_rounds() || !is_over(&target.gate))),
        None => Ok(!is_over(&target.gate)),
    }
}

/// For the outcome of a write that was made `in_rounds` or not, while another attempt may have taken the other way.
pub async fn refuse_if_overtaken(target: &Target, outcome: Outcome, in_rounds: bool) -> S3Result<Outcome> {
    match outcome == Outcome::IdempotencyMismatch && decides(target).await? != in_rounds {
        true => Err(s3_error!(ServiceUnavailable, "the cluster's upgrade ended during this attempt; try again")),
        false => Ok(outcome),
    }
}

impl Call<'_> {
    /// For a call that takes rounds in format 4. If `is_chosen`, it also [takes](Target::take_chosen_key) its client's own key.
    pub fn target_of_rounds(&self, key: Key, idempotency_key: Option<String>, is_chosen: bool) -> Target {
        let Some(text) = idempotency_key else { return self.target(key, None) };
        let chosen_key = is_chosen.then(|| text.clone());
        let of_round = move |round| (round < TRIES).then(|| md5_hex(format!("{round} {text}").as_bytes()));
        let mut target = self.target(key, of_round(0));
        (target.large, target.chosen_key) = (target.large.or_in_rounds(of_round), chosen_key);
        target
    }

    /// For a write that has met another's receipt. That may still be its own call's, with no options.
    pub async fn if_begun_in_format4(
        &self,
        target: &Target,
        change: Change,
        conditions: &Conditions,
        is_copy: bool,
    ) -> S3Result<Written> {
        if !conditions.are_plain() && decides(target).await? {
            return self.write_in_rounds(target, change, conditions).await;
        }
        let is_own = |first: &FirstWrite| {
            is_copy && first.request.is_none() && first.has_body(change.fingerprint(), change.digest())
        };
        let first = target.large.receipt().await.map_err(failed)?.filter(is_own).ok_or_else(mismatch)?;
        applied(first.outcome)?.ok_or_else(|| failed_on(true))
    }

    /// As [`Call::write_if`].
    pub async fn write_in_rounds(&self, target: &Target, change: Change, conditions: &Conditions) -> S3Result<Written> {
        let (mut first_refusal, mut outcomes) = (None, Vec::new());
        for round in 0..TRIES {
            let current = self.store.head(&target.key).await?;
            let (condition, refusal) = match conditions.pinned_to(current.as_ref()) {
                Ok(condition) => (condition, None),
                Err(refusal) if !target.large.has_rounds() => return Err(refusal),
                Err(refusal) => (impossible(), Some(refusal)),
            };
            let outcome = self.write_round(target, round, change.clone(), condition).await?;
            // The round before had this very body, so another attempt has closed the rounds.
            if let Some(refusal) = first_refusal.filter(|_| outcome == Outcome::IdempotencyMismatch) {
                return Err(refusal);
            }
            if let Some(written) = applied(outcome)? {
                return Ok(written);
            }
            outcomes.push(outcome);
            first_refusal = Some(failed_on(outcome != Outcome::ConditionFailed { current: None }));
            // With another version, this may be the outcome of an earlier attempt, which then went on to the next round.
            let is_settled = outcome == Outcome::ConditionFailed { current: current.map(|item| item.version) };
            if let Some(refusal) = refusal
                && (round + 1 == TRIES || is_settled && close_rounds(target, round + 1, &change).await?)
            {
                return Err(refusal);
            }
        }
        // No race is lost twice to one version, so those rounds were used up by a refusal.
        Err(first_refusal
            .filter(|_| matches!(outcomes[..], [.., before, last] if before == last))
            .unwrap_or_else(conflict))
    }

    /// For a completion, whose refusal leaves no receipt.
    pub async fn complete_in_rounds(&self, target: &Target, change: Change, conditions: &Conditions) -> S3Result {
        for round in 0..TRIES {
            let condition = match *conditions == Conditions::default() {
                true => Condition::default(),
                false => conditions.pinned_to(self.store.head(&target.key).await?.as_ref())?,
            };
            if applied(self.write_round(target, round, change.clone(), condition).await?)?.is_some() {
                return Ok(());
            }
        }
        Err(conflict())
    }

    pub async fn write_round(
        &self,
        target: &Target,
        round: usize,
        change: Change,
        condition: Condition,
    ) -> S3Result<Outcome> {
        let outcome = self.write_object(target, in_round(round, change, condition)).await?;
        refuse_if_overtaken(target, outcome, true).await
    }

    /// For a copy whose receipt has no answer. Its digests are known only while the key has the version that it wrote.
    pub async fn digests_of_version(&self, key: &Key, version: Version) -> S3Result<Attributes> {
        Ok(self.store.head(key).await?.filter(|item| item.version == version).as_ref().map(derived).unwrap_or_default())
    }

    /// A change of a bucket has an idempotency key for each way in which it may be refused.
    pub fn flag_of_refusal(&self, key: &Key, once: &str, code: &S3ErrorCode) -> Target {
        self.target(key.clone(), Some(md5_hex(format!("{}\n{once}", code.as_str()).as_bytes())))
    }

    pub async fn unless_flagged_refused(&self, key: &Key, once: &str, kept: &[S3ErrorCode]) -> S3Result {
        for code in kept {
            if self.flag_of_refusal(key, once, code).large.receipt().await.map_err(failed)?.is_some() {
                return Err(refused_before(code.clone()));
            }
        }
        Ok(())
    }
}

impl Target {
    /// The receipt of an applied attempt, or else of the first refusal. One that is kept takes the first round that is still
    /// open. If a full store turns that put away, the call gets 507 instead, which decides nothing.
    pub async fn settle_in_rounds(&self, error: &S3Error) -> S3Result<Option<FirstWrite>> {
        if let Some(applied) = self.applied_despite(error).await? {
            return Ok(Some(applied));
        }
        for (round, name) in (0..).map_while(|round| Some((round, self.large.key_of_round(round)?))) {
            if KEPT.contains(error.code())
                && let Outcome::ConditionFailed { .. } =
                    self.write(in_round(round, body(&name, error.code()), impossible())).await?
            {
                break;
            }
            let Some(first) = self.large.receipt_of_round(round).await.map_err(failed)? else { break };
            if first.request.is_some() || applied(first.outcome)?.is_some() || self.refusal_in_rounds(&first).is_some()
            {
                return Ok(Some(first));
            }
        }
        Ok(None)
    }

    pub fn refusal_in_rounds(&self, first: &FirstWrite) -> Option<S3ErrorCode> {
        let mut names = (0..).map_while(|round| self.large.key_of_round(round));
        names.find_map(|name| KEPT.into_iter().find(|code| body(&name, code).fingerprint() == first.body))
    }
}

fn in_round(round: usize, change: Change, condition: Condition) -> Try {
    Try { round: Some(round), ..Try::new(change, condition) }
}

fn body(name: &str, code: &S3ErrorCode) -> Change {
    put(Value::new(format!("{name}\n{}", code.as_str()).into()), Attributes::new())
}

/// A refusal's receipt looks like that of a lost race. So it also takes the next round, with another kind of change than
/// its own. False if another attempt got there first. It is false too if a full store takes no put, and a delete then uses up
/// its rounds one by one.
async fn close_rounds(target: &Target, round: usize, own: &Change) -> S3Result<bool> {
    let other = if *own == Change::Delete { put(Value::default(), Attributes::new()) } else { Change::Delete };
    match target.write(in_round(round, other, impossible())).await {
        Err(full) if full.status_code() == Some(StatusCode::INSUFFICIENT_STORAGE) => Ok(false),
        outcome => Ok(outcome? != Outcome::IdempotencyMismatch),
    }
}
