//! Remembers the stretches of keys in which no blob waits for repair.
//!
//! Each repair leaves a deleted row in the list of missing blobs, until a merge drops it. After a stand-in has fetched a
//! range, a search of that list would pass a million of them, and there is one for each heartbeat.

use crate::Result;
use oncekv_types::{Key, Span};
use std::collections::BTreeMap;

/// By their starts. No two overlap.
#[derive(Default)]
pub struct Intact(BTreeMap<Key, Stretch>);

struct Stretch {
    end: Key,
    /// It begins just after a key that has gone missing.
    is_remainder: bool,
}

impl Intact {
    fn around(&self, key: &Key) -> Option<(&Key, &Stretch)> {
        self.0.range(..=key).next_back().filter(|(_, stretch)| *key < stretch.end)
    }

    pub fn note_missing(&mut self, key: &Key) {
        let Some(start) = self.around(key).map(|(start, _)| start.clone()) else { return };
        let Stretch { end, is_remainder } = self.0.remove(&start).expect("it was just found");
        // A copy goes in key order, and would leave a stretch between any two of its keys.
        if start < *key && !is_remainder {
            self.0.insert(start, Stretch { end: key.clone(), is_remainder });
        }
        if key.successor() < end {
            self.0.insert(key.successor(), Stretch { end, is_remainder: true });
        }
    }

    /// Gives what `search` would for the whole span, but calls it only between the stretches.
    pub fn find(
        &mut self,
        span: &Span,
        limit: usize,
        search: impl Fn(&Span, usize) -> Result<Vec<Key>>,
    ) -> Result<Vec<Key>> {
        let (mut from, mut found) = (span.start.clone(), Vec::new());
        while from < span.end && found.len() < limit {
            if let Some((_, stretch)) = self.around(&from) {
                from = stretch.end.clone();
                continue;
            }
            let end = self.0.range(&from..&span.end).next().map_or(&span.end, |(start, _)| start).clone();
            let keys = search(&Span { start: from.clone(), end: end.clone() }, limit - found.len())?;
            self.add(from, keys.first().unwrap_or(&end).clone());
            found.extend(keys);
            from = end;
        }
        Ok(found)
    }

    /// Joins it to any that it touches.
    fn add(&mut self, start: Key, end: Key) {
        if start < end {
            let before = self.0.range(..&start).next_back().filter(|(_, stretch)| stretch.end == start);
            let start = before.map_or(&start, |(start, _)| start).clone();
            let end = self.0.remove(&end).map_or(end, |after| after.end);
            self.0.insert(start, Stretch { end, is_remainder: false });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::checksum;
    use std::collections::BTreeSet;

    #[test]
    fn it_finds_what_a_plain_search_does_as_keys_go_missing_and_are_repaired() {
        let (mut intact, mut missing) = (Intact::default(), BTreeSet::new());
        for step in 0..20_000_u32 {
            let [key, start, end, choice, ..] = checksum(&step.to_le_bytes()).to_le_bytes().map(|byte| byte % 32);
            let [key, start, end] = [key, start.min(end), start.max(end)].map(|byte| Key::from_raw(&[byte]));
            if choice < 6 {
                intact.note_missing(&key);
                missing.insert(key);
            } else {
                missing.remove(&key);
            }
            let search = |span: &Span, limit| Ok(missing.range(&span.start..&span.end).take(limit).cloned().collect());
            let (span, limit) = (Span { start, end }, usize::from(choice % 4));
            assert_eq!(intact.find(&span, limit, search).unwrap(), search(&span, limit).unwrap(), "at step {step}");
        }
    }

    #[test]
    fn a_copy_costs_no_memory_and_only_its_own_keys_are_searched_again() {
        let (mut intact, key) = (Intact::default(), |number: u16| Key::from_raw(&number.to_be_bytes()));
        intact.find(&Span::all(), 1, |_, _| Ok(Vec::new())).unwrap();
        (1000..2000).for_each(|number| intact.note_missing(&key(number)));
        assert_eq!(intact.0.len(), 2);
        let search = |span: &Span, _| {
            assert_eq!(*span, Span { start: key(1000), end: key(1999).successor() });
            Ok(Vec::new())
        };
        intact.find(&Span::all(), 1, search).unwrap();
        intact.find(&Span::all(), 1, |span, _| panic!("{span:?} was searched again")).unwrap();
    }
}
