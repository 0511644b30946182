//! Appends. Their client can't know what value they make, so each adds bytes that say where they begin, and whoever
//! reads the value finds the order of all its appends there.

use crate::{Body, Condition, Operation, Outcome, Rule, Seen, Violation, Write, writes::Folded};
use oncekv_types::Fingerprint;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MARK: &str = "[appended ";
/// The mark, eight digits and a bracket.
const TRAILER_BYTES: usize = MARK.len() + 9;

/// What an append must add, for bytes that are like no others.
pub fn appendix(unique: &[u8]) -> Vec<u8> {
    [unique, format!("{MARK}{:08}]", unique.len() + TRAILER_BYTES).as_bytes()].concat()
}

/// One append, as a value shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub before: Body,
    pub added: Body,
    pub after: Body,
}

/// Splits a value into what came before its appends, and those, oldest first.
pub fn split_appends(mut bytes: &[u8]) -> (&[u8], Vec<&[u8]>) {
    let split = |bytes: &[u8]| {
        let digits = bytes.last_chunk::<TRAILER_BYTES>()?.strip_prefix(MARK.as_bytes())?.strip_suffix(b"]")?;
        let added_bytes = str::from_utf8(digits).ok()?.parse().ok().filter(|&bytes| bytes >= TRAILER_BYTES)?;
        bytes.len().checked_sub(added_bytes)
    };
    let mut appends = Vec::new();
    while let Some(at) = split(bytes) {
        appends.push(&bytes[at..]);
        bytes = &bytes[..at];
    }
    appends.reverse();
    (bytes, appends)
}

impl Link {
    pub fn all_in(bytes: &[u8]) -> Vec<Self> {
        let (root, appends) = split_appends(bytes);
        let mut last = None;
        let link = |added: &[u8]| {
            let before = last.unwrap_or_else(|| Body::of(root));
            let fingerprint = Fingerprint { size_bytes: before.size_bytes as u32, checksum: before.checksum };
            let Fingerprint { size_bytes, checksum } = fingerprint.after_append(added);
            let after = *last.insert(Body { size_bytes: size_bytes.into(), checksum });
            Self { before, added: Body::of(added), after }
        };
        appends.into_iter().map(link).collect()
    }
}

/// What one key's reads have shown of its appends.
pub(crate) struct Lineage<'a> {
    by_added: BTreeMap<Body, Link>,
    /// Of the values that are known both by their bytes and by their version.
    versions: BTreeMap<Body, &'a str>,
}

impl<'a> Lineage<'a> {
    pub fn gather(reads: &[(&'a Operation, Option<&'a Seen>)], writes: &[Folded<'a>]) -> Result<Self, Violation> {
        let may_apply = |folded: &&Folded| matches!(folded.write.outcome, Outcome::Stored { .. } | Outcome::Unknown);
        let (mut puts, mut appends) = (BTreeSet::new(), BTreeMap::new());
        for folded in writes.iter().filter(may_apply) {
            match folded.write.condition {
                Condition::Present => appends.extend(folded.write.body.map(|body| (body, folded))),
                _ => puts.extend(folded.write.body),
            }
        }
        let (mut by_added, mut by_before, mut versions) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (read, seen) in reads.iter().filter_map(|&(read, seen)| Some((read, seen?))) {
            let (size_bytes, links) = (seen.size_bytes, seen.appends.as_deref().unwrap_or_default());
            versions.extend(seen.checksum.map(|checksum| (Body { size_bytes, checksum }, seen.version.as_str())));
            // A put may have had appends in its bytes already.
            let links = &links[links.iter().rposition(|link| puts.contains(&link.after)).map_or(0, |last| last + 1)..];
            if links.first().is_some_and(|first| !puts.contains(&first.before)) {
                return Rule::Invented.broken(format!("{read} shows appends to bytes that no write stored"));
            }
            for link in links {
                let Some(append) = appends.get(&link.added).filter(|append| append.sent_us <= read.answered_us) else {
                    return Rule::RefusedWriteSeen
                        .broken(format!("{read} shows {link:?}, which no append can have made"));
                };
                if by_added.insert(link.added, *link).is_some_and(|other| other != *link) {
                    return Rule::AppliedTwice.broken(format!("{} was seen in two places", append.operation));
                }
                if by_before.insert(link.before, *link).is_some_and(|other| other != *link) {
                    return Rule::LostWrite.broken(format!("{} took another append's place", append.operation));
                }
            }
        }
        let mut lineage = Self { by_added, versions };
        for folded in writes {
            if let (Outcome::Stored { version }, Some(body)) = (&folded.write.outcome, lineage.value_of(folded.write)) {
                lineage.versions.insert(body, version);
            }
        }
        Ok(lineage)
    }

    /// The value that a write makes. `None` for a delete, and for an append that no read has shown.
    pub fn value_of(&self, write: &Write) -> Option<Body> {
        if write.condition == Condition::Present { Some(self.link(write)?.after) } else { write.body }
    }

    /// The version that an append followed, if that is known.
    pub fn version_before(&self, write: &Write) -> Option<&'a str> {
        self.versions.get(&self.link(write)?.before).copied()
    }

    fn link(&self, append: &Write) -> Option<&Link> {
        self.by_added.get(&append.body?)
    }
}
