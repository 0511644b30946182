//! Turns one key's record into steps that certainly happened, each within a known stretch of time.
//!
//! Writes with unknown outcomes would make a search exponential, so none is left open. A put that was seen certainly
//! happened before it was seen. A put that nobody saw can't explain any answer, and is set aside. A delete can't be
//! recognised, so it becomes a permit for the key to vanish once.

use crate::{
    Condition, Operation, Outcome, Rule, Seen, Violation, Write,
    appends::Lineage,
    writes::{self, Folded},
};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct KeyRecord<'a> {
    pub attempts: Vec<(&'a Operation, &'a Write)>,
    pub reads: Vec<(&'a Operation, Option<&'a Seen>)>,
}

/// The key's version, or `None` if it is absent.
pub(crate) type State<'a> = Option<&'a str>;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Kind<'a> {
    Read(State<'a>),
    Write {
        needs: Option<State<'a>>,
        leaves: State<'a>,
    },
    /// From now on the key may vanish once, if it has this version or none is named.
    Permit {
        version: Option<&'a str>,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Step<'a> {
    pub from_us: u64,
    pub to_us: u64,
    pub kind: Kind<'a>,
    pub source: &'a Operation,
}

pub(crate) struct Facts<'a> {
    /// In the order of `from_us`.
    pub steps: Vec<Step<'a>>,
    /// When the first put that was neither answered nor seen left.
    pub unseen_put_us: Option<u64>,
}

/// All that was seen of one version.
#[derive(Clone, Copy)]
struct Sighting<'a> {
    first: &'a Operation,
    size_bytes: Option<u64>,
    checksum: Option<u64>,
    /// Some read had its bytes.
    was_read: bool,
}

impl Sighting<'_> {
    fn fits(&self, write: &Write, lineage: &Lineage) -> bool {
        let Some(body) = lineage.value_of(write) else {
            // The bytes would have shown the append.
            return write.condition == Condition::Present && !self.was_read;
        };
        self.size_bytes.is_none_or(|size| size == body.size_bytes) && self.checksum.is_none_or(|c| c == body.checksum)
    }
}

fn needs<'a>(write: &'a Write, lineage: &Lineage<'a>) -> Option<State<'a>> {
    match &write.condition {
        Condition::Always => None,
        Condition::Absent => Some(None),
        Condition::Version(version) => Some(Some(version)),
        Condition::Present => lineage.version_before(write).map(Some),
    }
}

impl<'a> Facts<'a> {
    pub fn gather(record: &KeyRecord<'a>) -> Result<Self, Violation> {
        let writes = writes::fold(&record.attempts)?;
        let mut sightings = sightings(record, &writes)?;
        let lineage = Lineage::gather(&record.reads, &writes)?;
        let mut steps = Vec::new();
        for &(source, seen) in &record.reads {
            let kind = Kind::Read(seen.map(|seen| seen.version.as_str()));
            steps.push(Step { from_us: source.sent_us, to_us: source.answered_us, kind, source });
        }
        let mut stored = BTreeMap::new();
        let mut in_doubt = Vec::new();
        for folded @ &Folded { operation: source, write, sent_us } in &writes {
            let (needs, mut to_us) = (needs(write, &lineage), source.answered_us);
            let kind = match (&write.outcome, write.body) {
                (Outcome::Refused | Outcome::IdempotencyMismatch, _) => continue,
                (Outcome::Stored { version }, Some(_)) => {
                    if let Some(other) = stored.insert(version, source) {
                        return Rule::VersionReused.broken(format!("by {other} and {source}"));
                    }
                    if let Some(sighting) =
                        sightings.remove(version.as_str()).filter(|seen| !seen.fits(write, &lineage))
                    {
                        return Rule::Invented.broken(format!("{} differs from {source}", sighting.first));
                    }
                    Kind::Write { needs, leaves: Some(version) }
                }
                (Outcome::Deleted, None) => Kind::Write { needs, leaves: None },
                (Outcome::NotFound, Some(_)) if write.condition == Condition::Present => Kind::Read(None),
                (Outcome::OutOfRange, Some(_)) if matches!(write.condition, Condition::Version(_)) => {
                    Kind::Read(needs.flatten())
                }
                (Outcome::ConditionFailed { current }, _) if needs.is_some_and(|needs| needs != current.as_deref()) => {
                    Kind::Read(current.as_deref())
                }
                (Outcome::Unknown, Some(_)) => {
                    in_doubt.push(*folded);
                    continue;
                }
                (Outcome::Unknown, None) if needs == Some(None) => continue,
                (Outcome::Unknown, None) => {
                    to_us = sent_us;
                    Kind::Permit { version: needs.flatten() }
                }
                _ => return Rule::WrongAnswer.broken(source),
            };
            steps.push(Step { from_us: sent_us, to_us, kind, source });
        }
        attribute(sightings, &mut in_doubt, &writes, &lineage, &mut steps)?;
        steps.sort_by_key(|step| step.from_us);
        Ok(Self { steps, unseen_put_us: in_doubt.iter().map(|put| put.sent_us).min() })
    }
}

fn sightings<'a>(record: &KeyRecord<'a>, writes: &[Folded<'a>]) -> Result<BTreeMap<&'a str, Sighting<'a>>, Violation> {
    let read = record.reads.iter().filter_map(|&(first, seen)| {
        let Seen { version, size_bytes, checksum, appends } = seen?;
        let sighting =
            Sighting { first, size_bytes: Some(*size_bytes), checksum: *checksum, was_read: appends.is_some() };
        Some((version.as_str(), sighting))
    });
    let told = writes.iter().filter_map(|folded| match &folded.write.outcome {
        Outcome::ConditionFailed { current: Some(version) } => Some((
            version.as_str(),
            Sighting { first: folded.operation, size_bytes: None, checksum: None, was_read: false },
        )),
        _ => None,
    });
    let mut all = BTreeMap::new();
    for (version, sighting @ Sighting { first: operation, size_bytes, checksum, was_read }) in read.chain(told) {
        let known = all.entry(version).or_insert(sighting);
        known.was_read |= was_read;
        for (known_part, part) in [(&mut known.size_bytes, size_bytes), (&mut known.checksum, checksum)] {
            if known_part.zip(part).is_some_and(|(one, other)| one != other) {
                return Rule::VersionReused.broken(format!("{} and {operation} differ on {version}", known.first));
            }
            *known_part = known_part.or(part);
        }
        if operation.answered_us < known.first.answered_us {
            known.first = operation;
        }
    }
    Ok(all)
}

/// Finds the put in doubt behind each version that no answer named, and leaves the other puts in `in_doubt`.
fn attribute<'a>(
    sightings: BTreeMap<&'a str, Sighting<'a>>,
    in_doubt: &mut Vec<Folded<'a>>,
    writes: &[Folded<'a>],
    lineage: &Lineage<'a>,
    steps: &mut Vec<Step<'a>>,
) -> Result<(), Violation> {
    let mut sightings: Vec<_> = sightings.into_iter().collect();
    sightings.sort_by_key(|(_, sighting)| (sighting.checksum.is_none(), sighting.size_bytes.is_none()));
    for (version, sighting) in sightings {
        let (to_us, leaves) = (sighting.first.answered_us, Some(version));
        let fits = |put: &Folded| sighting.fits(put.write, lineage);
        let suspects: Vec<_> =
            (0..in_doubt.len()).filter(|&i| fits(&in_doubt[i]) && in_doubt[i].sent_us <= to_us).collect();
        let Some(&earliest) = suspects.iter().min_by_key(|&&i| in_doubt[i].sent_us) else {
            let author = writes
                .iter()
                .find(|put| sighting.checksum.is_some() && lineage.value_of(put.write).is_some() && fits(put));
            let rule = match author.map(|put| (&put.write.outcome, put.sent_us <= to_us)) {
                Some((Outcome::Stored { .. } | Outcome::Unknown, true)) => Rule::AppliedTwice,
                Some((Outcome::Stored { .. } | Outcome::Unknown, false)) | None => Rule::Invented,
                Some(_) => Rule::RefusedWriteSeen,
            };
            let author = author.map_or("no write".into(), |put| put.operation.to_string());
            return rule.broken(format!("{} saw {version}, with the bytes of {author}", sighting.first));
        };
        // With several suspects, allow whatever any of them could have done.
        let (put, needs) = match suspects.len() {
            1 => {
                let put = in_doubt.swap_remove(earliest);
                (put, needs(put.write, lineage))
            }
            _ => (in_doubt[earliest], None),
        };
        steps.push(Step { from_us: put.sent_us, to_us, kind: Kind::Write { needs, leaves }, source: put.operation });
    }
    Ok(())
}
