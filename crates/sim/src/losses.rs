//! Checks that a forced recovery lost no more than it said it might.

use crate::{record::Record, versions::Listed};
use oncekv_history::{Action, Body, Condition, Operation, Outcome, Seen, Write};
use oncekv_service::Request;
use oncekv_types::{Change, Key, Space, Span, VersionId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) struct Loss {
    pub span: Span,
    /// How far its keys may have gone back. `None` if no copy was left.
    pub back_to: Option<Duration>,
}

/// Clients destroy only past versions. But one of those may be the newest that a survivor has, and the one before then comes back.
///
/// A version is named by its key and its id.
#[derive(Default)]
pub(crate) struct Destructions {
    sent: BTreeSet<(String, String)>,
    /// For each version, those that a listing has shown just above it.
    above: BTreeMap<(String, String), BTreeSet<String>>,
}

impl Destructions {
    pub fn note_request(&mut self, request: &Request) {
        if let Request::Write(write) = request
            && let Change::Erase(VersionId::Named(version)) = write.change
        {
            self.sent.insert((write.key.name().into(), version.to_string()));
        }
    }

    pub fn note_listed(&mut self, listed: &[Listed]) {
        for ((key, newer, _), (_, older, _)) in listed.iter().zip(listed.iter().skip(1)).filter(|(a, b)| a.0 == b.0) {
            let name = (key.name().into(), older.first_version().to_string());
            self.above.entry(name).or_default().insert(newer.first_version().to_string());
        }
    }

    /// The later versions whose destruction, with that of all between, would bring this one back.
    fn hiding(&self, key: &str, version: &str) -> BTreeSet<String> {
        let (mut found, mut left) = (BTreeSet::new(), vec![version.to_owned()]);
        while let Some(version) = left.pop() {
            let above = self.above.get(&(key.into(), version)).into_iter().flatten();
            let destroyed = above.filter(|&later| self.sent.contains(&(key.into(), later.clone())));
            left.extend(destroyed.filter(|&later| found.insert(later.clone())).cloned());
        }
        found
    }
}

impl Record {
    /// The operations from `reads` on are gets of every key. For each key in a loss, one put of what was found
    /// replaces its history. Returns how many of those keys differ from their last acknowledged write.
    ///
    /// Only a key that a preview has `named` may have a write that was refused.
    pub fn accept(&mut self, reads: usize, losses: &[Loss], named: &[Span]) -> u64 {
        let (mut left, mut changed) = (BTreeMap::new(), 0);
        for read in &self.operations[reads..] {
            let Action::Get { key, found } = &read.action else { continue };
            let covering = losses.iter().filter(|loss| loss.span.contains(&Key::new(Space::User, key)));
            let Some(back_to) = covering.map(|loss| loss.back_to).min() else { continue };
            let since_us = back_to.map_or(0, |time| time.as_micros() as u64);
            let is_named = named.iter().any(|span| span.contains(&Key::new(Space::User, key)));
            assert!(
                (found.is_none() && back_to.is_none())
                    || self.may_have_held(key, found.as_ref(), since_us, reads, is_named),
                "unannounced loss: {read}, which it has not held since {back_to:?}"
            );
            changed += u64::from(!self.may_have_held(key, found.as_ref(), read.sent_us, reads, false));
            left.insert(key.clone(), found.clone());
        }
        // A scan or a batch that spans lost and other keys was checked before the recovery.
        self.operations.retain(|operation| match &operation.action {
            Action::Write(Write { key, .. }) | Action::Get { key, .. } => !left.contains_key(key),
            Action::Batch(batch) => batch.parts.iter().all(|part| !left.contains_key(&part.key)),
            Action::Scan(_) => false,
        });
        self.scans.clear();
        for (key, Seen { version, size_bytes, checksum, .. }) in
            left.into_iter().filter_map(|(key, it)| Some((key, it?)))
        {
            let (body, outcome) = (checksum.map(|checksum| Body { size_bytes, checksum }), Outcome::Stored { version });
            let write = Write { key, body, condition: Condition::Always, idempotency_key: None, outcome };
            self.operations.push(Operation { client: 0, sent_us: 0, answered_us: 1, action: Action::Write(write) });
        }
        changed
    }

    /// Whether a write of the key was acknowledged whose first attempt came at that time or later.
    pub fn has_stored_since(&self, key: &str, since: Duration) -> bool {
        let writes = self.operations.iter().filter_map(|operation| match &operation.action {
            Action::Write(write) if write.key == key => Some((operation.sent_us >= since.as_micros() as u64, write)),
            _ => None,
        });
        let is_retry = |write: &Write| {
            let mut earlier = writes.clone().filter(|&(is_later, _)| !is_later);
            write.idempotency_key.is_some() && earlier.any(|(_, it)| it.idempotency_key == write.idempotency_key)
        };
        writes.clone().any(|(is_later, it)| is_later && matches!(it.outcome, Outcome::Stored { .. }) && !is_retry(it))
    }

    pub fn may_be_absent(&self, key: &Key, at: Duration) -> bool {
        self.may_have_held(&key.name(), None, at.as_micros() as u64, self.operations.len(), false)
    }

    /// Whether a write can have left the key so, that no other had certainly replaced by `since_us`.
    fn may_have_held(&self, key: &str, found: Option<&Seen>, since_us: u64, before: usize, is_named: bool) -> bool {
        let writes = self.operations[..before].iter().filter_map(|operation| match &operation.action {
            Action::Write(write) if write.key == key => Some((operation, write)),
            _ => None,
        });
        let took_effect = |write: &Write| matches!(write.outcome, Outcome::Stored { .. } | Outcome::Deleted);
        // A retry can be answered long after it took effect, so a write counts from its first attempt.
        let first_sent_us = |(operation, write): (&Operation, &Write)| {
            let same =
                |other: &Write| write.idempotency_key.is_some() && other.idempotency_key == write.idempotency_key;
            writes.clone().filter(|(_, other)| same(other)).map(|(it, _)| it.sent_us).fold(operation.sent_us, u64::min)
        };
        let settled = writes.clone().filter(|(it, write)| took_effect(write) && it.answered_us < since_us);
        let replaced_before_us = settled.map(first_sent_us).max();
        let body = found.and_then(|seen| Some(Body { size_bytes: seen.size_bytes, checksum: seen.checksum? }));
        let last_append = found.and_then(|seen| Some(seen.appends.as_ref()?.last()?.added));
        let made_it =
            |write: &Write| write.body == if write.condition == Condition::Present { last_append } else { body };
        // A copy may lack a value because a later write had replaced it. If it lacks that write too, the key goes.
        let rewritten =
            writes.clone().any(|(it, write)| it.answered_us >= since_us && write.outcome != Outcome::Refused);
        // The record knows no marker's id, nor that of a write in doubt.
        let was_replaced = |version: &String| {
            let mut own = writes.clone().filter(|(_, it)| it.outcome == Outcome::Stored { version: version.clone() });
            own.next_back().is_some_and(|(it, _)| Some(it.answered_us) < replaced_before_us)
        };
        let has_come_back = |write: &Write| match &write.outcome {
            Outcome::Stored { version } if is_named => !self.destructions.hiding(key, version).iter().all(was_replaced),
            _ => false,
        };
        (found.is_none() && (replaced_before_us.is_none() || rewritten))
            || writes.clone().filter(|(_, write)| made_it(write)).any(|(operation, write)| {
                write.outcome == Outcome::Unknown
                    || (is_named && operation.answered_us >= since_us)
                    || (took_effect(write) && Some(operation.answered_us) >= replaced_before_us)
                    || has_come_back(write)
            })
    }
}
