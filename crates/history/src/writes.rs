//! Folds the attempts that share an idempotency key into one write, which takes effect at most once.

use crate::{Body, Operation, Outcome, Rule, Violation, Write};
use std::collections::BTreeMap;

/// The attempt that speaks for a write: the first to get a committed answer, or else one whose outcome is unknown.
#[derive(Clone, Copy)]
pub(crate) struct Folded<'a> {
    pub operation: &'a Operation,
    pub write: &'a Write,
    /// When the first attempt that was not refused left.
    pub sent_us: u64,
}

fn weight(outcome: &Outcome) -> u8 {
    match outcome {
        Outcome::Refused | Outcome::IdempotencyMismatch => 0,
        Outcome::Unknown => 1,
        Outcome::Stored { .. }
        | Outcome::Deleted
        | Outcome::ConditionFailed { .. }
        | Outcome::NotFound
        | Outcome::OutOfRange => COMMITTED,
    }
}

const COMMITTED: u8 = 2;

/// Takes the attempts on one key.
pub(crate) fn fold<'a>(attempts: &[(&'a Operation, &'a Write)]) -> Result<Vec<Folded<'a>>, Violation> {
    let mut writes = Vec::new();
    let mut retried: BTreeMap<&str, BTreeMap<Option<Body>, Folded>> = BTreeMap::new();
    for &(operation, write) in attempts {
        let sent_us = if weight(&write.outcome) == 0 { u64::MAX } else { operation.sent_us };
        let attempt = Folded { operation, write, sent_us };
        match &write.idempotency_key {
            None => writes.push(attempt),
            Some(name) => retried.entry(name).or_default().entry(write.body).or_insert(attempt).absorb(attempt)?,
        }
    }
    for &(operation, write) in attempts.iter().filter(|(_, write)| write.outcome == Outcome::IdempotencyMismatch) {
        let mut rivals = write.idempotency_key.iter().flat_map(|name| retried[name.as_str()].values());
        if !rivals.any(|rival| rival.write.body != write.body && rival.sent_us <= operation.answered_us) {
            return Rule::WrongAnswer.broken(format!("no other body used the idempotency key of {operation}"));
        }
    }
    for bodies in retried.values() {
        let mut committed = bodies.values().filter(|folded| weight(&folded.write.outcome) == COMMITTED);
        if let (Some(one), Some(other)) = (committed.next(), committed.next()) {
            return Rule::AppliedTwice.broken(format!("both {} and {} committed", one.operation, other.operation));
        }
        writes.extend(bodies.values());
    }
    Ok(writes)
}

impl Folded<'_> {
    fn absorb(&mut self, retry: Self) -> Result<(), Violation> {
        let (ours, theirs) = (&self.write.outcome, &retry.write.outcome);
        if weight(ours) == COMMITTED && weight(theirs) == COMMITTED && ours != theirs {
            return Rule::AppliedTwice.broken(format!("{} and {} differ", self.operation, retry.operation));
        }
        let sent_us = self.sent_us.min(retry.sent_us);
        if (weight(theirs), self.operation.answered_us) > (weight(ours), retry.operation.answered_us) {
            *self = retry;
        }
        self.sent_us = sent_us;
        Ok(())
    }
}
