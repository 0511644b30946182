//! Checks that each batch takes effect in all its keys at one instant, or in none.
//!
//! What is seen of any one key bounds that instant. Every key is then checked again with its part held to those bounds, which
//! catches gets that see half a batch. A scan is its own witness: it must not show one key from before a batch, and another from after.

use crate::{
    Action, Batch, BatchOutcome, Condition, Effect, Operation, Outcome, Part, Rule, Seen, Violation, Write,
    facts::KeyRecord,
    scans::Digest,
    timeline::{Life, Timeline},
};
use std::collections::{BTreeMap, HashSet};

impl Operation {
    /// What to record for it: itself, and for a batch, what that says of each key.
    pub fn with_parts(self) -> Vec<Self> {
        let Action::Batch(batch) = &self.action else { return vec![self] };
        let Self { client, sent_us, answered_us, .. } = self;
        let actions = (0..batch.parts.len()).filter_map(|at| batch.action(at));
        let mut all = Vec::from_iter(actions.map(|action| Self { client, sent_us, answered_us, action }));
        all.push(self);
        all
    }
}

impl Batch {
    fn action(&self, at: usize) -> Option<Action> {
        let Part { key, effect, mut condition } = self.parts[at].clone();
        let outcome = match (&self.outcome, effect) {
            (BatchOutcome::Failed { part, outcome }, _) if *part == at => outcome.clone(),
            // A repeat gets the first answer, so a check is told as a write that changes nothing. One that passes is the
            // opposite condition's failure.
            (BatchOutcome::Applied(_), Effect::Check) => {
                let current;
                (condition, current) = match condition {
                    Condition::Absent => (Condition::Version(String::new()), None),
                    Condition::Version(version) => (Condition::Absent, Some(version)),
                    Condition::Always | Condition::Present => return None,
                };
                Outcome::ConditionFailed { current }
            }
            (BatchOutcome::Unknown, Effect::Check) => {
                condition = Condition::Absent;
                Outcome::Unknown
            }
            (BatchOutcome::Applied(_), Effect::Delete) => Outcome::Deleted,
            (BatchOutcome::Applied(versions), Effect::Store(_)) => {
                versions[at].clone().map_or(Outcome::Unknown, |version| Outcome::Stored { version })
            }
            (BatchOutcome::Failed { .. } | BatchOutcome::Refused, _) => Outcome::Refused,
            (BatchOutcome::Unknown, _) => Outcome::Unknown,
        };
        let body = if let Effect::Store(body) = effect { Some(body) } else { None };
        let idempotency_key = self.idempotency_key.clone();
        Some(Action::Write(Write { key, body, condition, idempotency_key, outcome }))
    }
}

type Attempts<'a> = Vec<(&'a Operation, &'a Batch)>;

/// What the keys show, each by itself.
pub(crate) struct Evidence<'a, 'b> {
    pub keys: &'b BTreeMap<&'a str, KeyRecord<'a>>,
    pub timelines: &'b BTreeMap<&'a str, Timeline<'a>>,
    pub scans: &'b [Digest<'a>],
}

/// A batch that may have taken effect, at an instant from `from_us` to `to_us`.
struct Applied<'a> {
    operation: &'a Operation,
    batch: &'a Batch,
    /// Of each part, if it stores and that is known.
    versions: Vec<Option<String>>,
    from_us: u64,
    to_us: u64,
}

impl Applied<'_> {
    fn is_certain(&self) -> bool {
        self.to_us < u64::MAX
    }
}

impl Evidence<'_, '_> {
    /// Returns the history with each batch that took effect as its parts alone, within their common bounds. `None` if none did.
    pub fn narrow(&self, history: &[Operation]) -> Result<Option<Vec<Operation>>, Violation> {
        let mut calls = BTreeMap::<_, Attempts>::new();
        for (at, operation) in history.iter().enumerate() {
            if let Action::Batch(batch) = &operation.action {
                calls.entry(batch.idempotency_key.as_ref().ok_or(at)).or_default().push((operation, batch));
            }
        }
        let (mut replaced, mut narrowed) = (HashSet::new(), Vec::new());
        for attempts in calls.values() {
            let Some(applied) = self.applied(attempts)? else { continue };
            self.check_scans(&applied)?;
            if !applied.is_certain() {
                continue;
            }
            replaced.extend(attempts.iter().flat_map(|&(operation, _)| operation.clone().with_parts()));
            let Applied { operation: &Operation { client, .. }, batch, versions, from_us, to_us } = applied;
            let action = Action::Batch(Batch { outcome: BatchOutcome::Applied(versions), ..batch.clone() });
            narrowed.extend(Operation { client, sent_us: from_us, answered_us: to_us, action }.with_parts());
        }
        if narrowed.is_empty() {
            return Ok(None);
        }
        narrowed.extend(history.iter().filter(|operation| !replaced.contains(operation)).cloned());
        narrowed.retain(|operation| !matches!(operation.action, Action::Batch(_)));
        Ok(Some(narrowed))
    }

    fn applied<'a>(&self, attempts: &Attempts<'a>) -> Result<Option<Applied<'a>>, Violation> {
        let open = attempts.iter().filter(|(_, batch)| batch.outcome != BatchOutcome::Refused);
        let Some(&(operation, batch)) = open.clone().min_by_key(|(it, _)| it.sent_us) else { return Ok(None) };
        let mut decided = open.filter(|(_, batch)| batch.outcome != BatchOutcome::Unknown);
        let answered = decided.clone().min_by_key(|(it, _)| it.answered_us).map(|(it, batch)| (it, &batch.outcome));
        if let Some((first, outcome)) = answered
            && let Some((other, _)) = decided.find(|(_, other)| other.outcome != *outcome)
        {
            return Rule::AppliedTwice.broken(format!("{first} and {other} differ"));
        }
        let (versions, answered_us) = match answered {
            Some((first, BatchOutcome::Applied(versions))) => (versions.clone(), first.answered_us),
            failed => {
                let seen = Vec::from_iter(batch.parts.iter().map(|part| self.version_seen(part)));
                match failed {
                    Some(_) if seen.iter().all(Option::is_none) => return Ok(None),
                    Some((first, _)) => return Rule::RefusedWriteSeen.broken(format!("{seen:?}, of {first}")),
                    None => (seen, u64::MAX),
                }
            }
        };
        let lives = batch.parts.iter().zip(&versions).filter_map(|(part, it)| Some(self.life(part, it.as_ref()?)));
        let from_us = lives.clone().map(|life| life.stored_from_us).fold(operation.sent_us, u64::max);
        let to_us = lives.map(|life| life.stored_by_us).fold(answered_us, u64::min);
        if to_us < from_us {
            return Rule::BatchTorn
                .broken(format!("{operation}: one key had it by {to_us}, and one not before {from_us}"));
        }
        Ok(Some(Applied { operation, batch, versions, from_us, to_us }))
    }

    fn life(&self, part: &Part, version: &str) -> &Life {
        &self.timelines[part.key.as_str()].versions[version]
    }

    /// That of a read which had the part's bytes.
    fn version_seen(&self, part: &Part) -> Option<String> {
        let Effect::Store(body) = part.effect else { return None };
        let is_it = |seen: &&Seen| match part.condition {
            Condition::Present => seen.appends.iter().flatten().last().is_some_and(|link| link.added == body),
            _ => (seen.size_bytes, seen.checksum) == (body.size_bytes, Some(body.checksum)),
        };
        Some(self.keys[part.key.as_str()].reads.iter().filter_map(|(_, seen)| *seen).find(is_it)?.version.clone())
    }

    fn check_scans(&self, applied: &Applied) -> Result<(), Violation> {
        // A later scan is judged key by key, but a value that nobody has seen has no part in that.
        let mut parts = applied.batch.parts.iter().zip(&applied.versions);
        let has_unseen = parts.any(|(part, version)| matches!(part.effect, Effect::Store(_)) && version.is_none());
        let begun = self.scans.iter().take_while(|scan| has_unseen || scan.operation.sent_us <= applied.to_us);
        for scan in begun.filter(|scan| scan.operation.answered_us >= applied.from_us) {
            let mut witnesses = [None, None];
            for (at, part) in applied.batch.parts.iter().enumerate().filter(|(_, part)| part.effect != Effect::Check) {
                self.is_later(scan, applied, at)
                    .into_iter()
                    .for_each(|it| witnesses[usize::from(it)] = Some(&part.key));
            }
            if let [Some(before), Some(after)] = witnesses {
                let (scan, batch) = (scan.operation, applied.operation);
                return Rule::BatchTorn
                    .broken(format!("{scan} has {before:?} from before {batch}, and {after:?} from after"));
            }
        }
        Ok(())
    }

    /// Whether the scan has this part's key from after the batch or from before, if that is certain.
    fn is_later(&self, scan: &Digest, applied: &Applied, at: usize) -> Option<bool> {
        let (part, own) = (&applied.batch.parts[at], applied.versions[at].as_ref());
        let replaced = if let Condition::Version(version) = &part.condition { Some(version) } else { None };
        let Some(Seen { version, .. }) = scan.keys.get(part.key.as_str())? else {
            // Whether another write may have deleted the key since then.
            let has_rival = |since_us| {
                self.keys[part.key.as_str()].attempts.iter().any(|&(it, write)| {
                    let is_own = match &applied.batch.idempotency_key {
                        None => (it.client, it.sent_us) == (applied.operation.client, applied.operation.sent_us),
                        name => write.idempotency_key == *name,
                    };
                    let is_late = write.outcome == Outcome::Unknown
                        || (write.outcome == Outcome::Deleted && it.answered_us >= since_us);
                    let deletes = write.body.is_none() && write.condition != Condition::Absent;
                    deletes && is_late && !is_own && it.sent_us <= scan.operation.answered_us
                })
            };
            if part.effect != Effect::Delete {
                return (!has_rival(applied.from_us)).then_some(false);
            }
            let life = self.timelines[part.key.as_str()].versions.get(replaced?.as_str())?;
            let is_its_doing = applied.is_certain() || !has_rival(life.stored_from_us);
            return (life.stored_by_us < scan.operation.sent_us && is_its_doing).then_some(true);
        };
        let life = self.life(part, version);
        let before_us = own.map_or(0, |own| self.life(part, own).kept_until_us).max(applied.from_us);
        if own != Some(version) && (replaced == Some(version) || life.stored_by_us < before_us) {
            return Some(false);
        }
        (own == Some(version) || life.kept_until_us > applied.to_us).then_some(true)
    }
}
