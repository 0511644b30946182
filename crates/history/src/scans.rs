//! Checks that each scan is one point in time.
//!
//! A scan counts as a read of every key in its span. Beyond that, the times at which each of those keys can have held
//! what the scan gave must share an instant, and two scans must not put two writes in opposite orders.

use crate::{
    Action, Entry, Operation, Rule, Scan, Seen, Span, Violation,
    facts::KeyRecord,
    timeline::{Timeline, Times},
};
use std::{collections::BTreeMap, ops::Bound};

pub(crate) struct Digest<'a> {
    pub operation: &'a Operation,
    pub keys: BTreeMap<&'a str, Option<&'a Seen>>,
    folders: Vec<&'a str>,
}

impl Scan {
    fn start(&self) -> &str {
        match &self.span {
            Span::Prefix(start) | Span::Between { start, .. } => start,
        }
    }

    fn covers(&self, key: &str) -> bool {
        match &self.span {
            Span::Prefix(prefix) => key.starts_with(prefix),
            Span::Between { start, end } => (start.as_str()..end.as_str()).contains(&key),
        }
    }

    fn folder_of<'a>(&self, key: &'a str) -> Option<&'a str> {
        let skipped = if let Span::Prefix(prefix) = &self.span { prefix.len() } else { 0 };
        let delimiter = self.delimiter.as_ref()?;
        key.get(skipped..)?.find(delimiter).map(|at| &key[..skipped + at + delimiter.len()])
    }

    fn is_well_formed(&self) -> bool {
        let placed = |entry: &Entry| match entry {
            Entry::Item { key, .. } => self.covers(key) && self.folder_of(key).is_none(),
            Entry::Folder(name) => {
                (self.covers(name) || self.start().starts_with(name)) && self.folder_of(name) == Some(name)
            }
        };
        self.entries.iter().all(placed) && self.entries.is_sorted_by(|one, next| one.name() < next.name())
    }
}

fn keys_from<'m, 'k, T>(keys: &'m BTreeMap<&'k str, T>, start: &str) -> impl Iterator<Item = (&'k str, &'m T)> {
    keys.range::<str, _>((Bound::Included(start), Bound::Unbounded)).map(|(key, value)| (*key, value))
}

/// Finds what each scan says of each key, and adds that to the key's reads.
pub(crate) fn digest<'a>(
    history: &'a [Operation],
    records: &mut BTreeMap<&'a str, KeyRecord<'a>>,
) -> Result<Vec<Digest<'a>>, Violation> {
    let mut digests = Vec::new();
    for operation in history {
        let Action::Scan(scan) = &operation.action else { continue };
        if !scan.is_well_formed() {
            return Rule::ScanMalformed.broken(format!("{operation}: {:?}", scan.entries));
        }
        let (mut keys, mut folders) = (BTreeMap::new(), Vec::new());
        for entry in &scan.entries {
            match entry {
                Entry::Item { key, seen } => _ = keys.insert(key.as_str(), Some(seen)),
                Entry::Folder(name) => folders.push(name.as_str()),
            }
        }
        let reached = |key: &str| scan.complete || scan.entries.last().is_some_and(|last| key <= last.name());
        for (key, _) in keys_from(records, scan.start()).take_while(|(key, _)| scan.covers(key) && reached(key)) {
            if scan.folder_of(key).is_none_or(|folder| folders.binary_search(&folder).is_err()) {
                keys.entry(key).or_insert(None);
            }
        }
        for (key, seen) in &keys {
            records.entry(key).or_default().reads.push((operation, *seen));
        }
        digests.push(Digest { operation, keys, folders });
    }
    digests.sort_by_key(|digest| digest.operation.sent_us);
    Ok(digests)
}

pub(crate) fn check(scans: &[Digest], timelines: &BTreeMap<&str, Timeline>) -> Result<(), Violation> {
    for (i, scan) in scans.iter().enumerate() {
        scan.find_instant(timelines)?;
        let overlaps = |other: &&Digest| other.operation.sent_us <= scan.operation.answered_us;
        for other in scans[i + 1..].iter().take_while(overlaps) {
            if let Some((one, another)) = scan.older_key(other, timelines).zip(other.older_key(scan, timelines)) {
                let (first, second) = (scan.operation, other.operation);
                let detail = format!("{first} has an older {one:?} than {second}, yet a newer {another:?}");
                return Rule::ScanNotOnePoint.broken(detail);
            }
        }
    }
    Ok(())
}

impl Digest<'_> {
    fn find_instant(&self, timelines: &BTreeMap<&str, Timeline>) -> Result<(), Violation> {
        let whole = (self.operation.sent_us, self.operation.answered_us);
        let mut instants = Times::from_iter([whole]);
        let mut narrow = |name: &str, possible: &Times| {
            let left = instants.intersect(possible);
            if left.is_empty() {
                let own = Times::from_iter(possible.within(whole));
                let detail = format!("{}: {name:?} was so only in {own:?}, and others in {instants:?}", self.operation);
                return Rule::ScanNotOnePoint.broken(detail);
            }
            instants = left;
            Ok(())
        };
        for (key, seen) in &self.keys {
            narrow(key, timelines[key].possible(seen.map(|seen| seen.version.as_str())))?;
        }
        for folder in &self.folders {
            let inside = keys_from(timelines, folder).take_while(|(key, _)| key.starts_with(folder));
            narrow(folder, &inside.flat_map(|(_, timeline)| timeline.maybe_present.within(whole)).collect())?;
        }
        Ok(())
    }

    /// A key of which this scan certainly has an earlier version than `other`.
    fn older_key(&self, other: &Self, timelines: &BTreeMap<&str, Timeline>) -> Option<&str> {
        self.keys.iter().find_map(|(key, ours)| {
            let (ours, theirs) = (&(*ours)?.version, &(*other.keys.get(key)?)?.version);
            let life = |version: &str| &timelines[key].versions[version];
            (ours != theirs && life(ours).stored_by_us < life(theirs).kept_until_us).then_some(*key)
        })
    }
}
