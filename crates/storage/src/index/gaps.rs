//! Remembers the spans of a table that are known to have no rows, so that no walk passes over the same removed rows twice.
//!
//! A removed row stays in the index until a merge drops it. Whoever removes thousands in order, and looks for the first
//! after each, would otherwise take seconds. That happens to a key's versions, a blob's owners and the missing blobs.

use crate::Result;
use oncekv_types::{Key, Span};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// A walk notes the gaps before this many rows. A longer one costs more than they do.
const NOTED_ROWS: usize = 4;
const MOST_NOTED_GAPS: usize = 4096;

/// By their starts. No two overlap.
#[derive(Default)]
pub struct Gaps(BTreeMap<Key, Gap>);

struct Gap {
    end: Key,
    /// It begins just after a key that has got a row.
    is_remainder: bool,
}

impl Gaps {
    fn around(&self, key: &Key) -> Option<(&Key, &Gap)> {
        self.0.range(..=key).next_back().filter(|(_, gap)| *key < gap.end)
    }

    pub fn note_row(&mut self, key: &Key) {
        let Some(start) = self.around(key).map(|(start, _)| start.clone()) else { return };
        let Gap { end, is_remainder } = self.0.remove(&start).expect("it was just found");
        // A copy goes in key order, and would leave a gap between any two of its keys.
        if start < *key && !is_remainder {
            self.0.insert(start, Gap { end: key.clone(), is_remainder });
        }
        if key.successor() < end {
            self.0.insert(key.successor(), Gap { end, is_remainder: true });
        }
    }

    /// Where the first gap after this key begins, or `end`.
    fn next_start(&self, key: &Key, end: &Key) -> Key {
        self.0.range(key..end).next().map_or(end, |(start, _)| start).clone()
    }

    /// Gives what `search` would for the whole span, but calls it only between the gaps.
    pub fn find(
        &mut self,
        span: &Span,
        limit: usize,
        search: impl Fn(&Span, usize) -> Result<Vec<Key>>,
    ) -> Result<Vec<Key>> {
        let (mut from, mut found) = (span.start.clone(), Vec::new());
        while from < span.end && found.len() < limit {
            if let Some((_, gap)) = self.around(&from) {
                from = gap.end.clone();
                continue;
            }
            let end = self.next_start(&from, &span.end);
            let keys = search(&Span { start: from.clone(), end: end.clone() }, limit - found.len())?;
            self.add(from, keys.first().unwrap_or(&end).clone());
            found.extend(keys);
            from = end;
        }
        Ok(found)
    }

    fn forget_if_many(&mut self) {
        if self.0.len() >= MOST_NOTED_GAPS {
            self.0.clear();
        }
    }

    /// Joins it to any that it touches or overlaps.
    fn add(&mut self, start: Key, end: Key) {
        if start < end {
            let before = self.0.range(..&start).next_back().filter(|(_, gap)| gap.end >= start);
            let start = before.map_or(&start, |(start, _)| start).clone();
            let joined = self.0.extract_if(start.clone()..=end.clone(), |_, _| true);
            let end = joined.map(|(_, gap)| gap.end).fold(end, Key::max);
            self.0.insert(start, Gap { end, is_remainder: false });
        }
    }
}

/// The gaps that the latest walks over one view have found. A clone begins with none.
#[derive(Default)]
pub struct Walked(Mutex<Gaps>);

impl Clone for Walked {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Walked {
    pub fn note_row(&mut self, key: &Key) {
        let gaps = self.0.get_mut();
        gaps.note_row(key);
        gaps.forget_if_many();
    }

    /// Gives what `range` would for the whole span, but calls it only between the gaps.
    pub fn walk<V, I: Iterator<Item = Result<(Key, V)>>>(
        &self,
        mut rest: Span,
        get: impl Fn(&Key) -> Result<Option<V>>,
        range: impl Fn(Span) -> I,
    ) -> impl Iterator<Item = Result<(Key, V)>> {
        // `rest` begins where the `part` ends.
        let (mut part, mut gap_start, mut given) = (None::<I>, rest.start.clone(), 0);
        std::iter::from_fn(move || {
            let found = loop {
                let row = part.as_mut().and_then(I::next);
                if row.is_some() || rest.is_empty() {
                    break row;
                }
                let gaps = self.0.lock();
                let (gap_end, end) = (gaps.around(&rest.start), gaps.next_start(&rest.start, &rest.end));
                let gap_end = gap_end.map(|(_, gap)| gap.end.clone());
                drop(gaps);
                let Some(key) = gap_end else {
                    part = Some(range(Span { start: std::mem::replace(&mut rest.start, end.clone()), end }));
                    continue;
                };
                // A gap usually ends at a row. A range from there would look ahead, over any removed rows behind that.
                (part, rest.start) = (None, key.successor());
                if let Some(row) = (key < rest.end).then(|| get(&key).transpose()).flatten() {
                    break Some(row.map(|row| (key, row)));
                }
            };
            given += 1;
            match &found {
                Some(Err(_)) => given = NOTED_ROWS,
                _ if given > NOTED_ROWS => {}
                Some(Ok((key, _))) => self.add(std::mem::replace(&mut gap_start, key.successor()), key.clone()),
                None => self.add(gap_start.clone(), rest.end.clone()),
            }
            found
        })
    }

    fn add(&self, start: Key, end: Key) {
        let mut gaps = self.0.lock();
        gaps.forget_if_many();
        gaps.add(start, end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::checksum;
    use std::collections::BTreeSet;

    #[test]
    fn it_finds_what_a_plain_search_does_as_keys_go_missing_and_are_repaired() {
        let (mut gaps, mut missing) = (Gaps::default(), BTreeSet::new());
        for step in 0..20_000_u32 {
            let [key, start, end, choice, ..] = checksum(&step.to_le_bytes()).to_le_bytes().map(|byte| byte % 32);
            let [key, start, end] = [key, start.min(end), start.max(end)].map(|byte| Key::from_raw(&[byte]));
            if choice < 6 {
                gaps.note_row(&key);
                missing.insert(key);
            } else {
                missing.remove(&key);
            }
            let search = |span: &Span, limit| Ok(missing.range(&span.start..&span.end).take(limit).cloned().collect());
            let (span, limit) = (Span { start, end }, usize::from(choice % 4));
            assert_eq!(gaps.find(&span, limit, search).unwrap(), search(&span, limit).unwrap(), "at step {step}");
        }
    }

    #[test]
    fn a_walk_finds_what_a_plain_one_does_as_rows_come_and_go() {
        let (mut walked, mut rows) = (Walked::default(), BTreeSet::new());
        for step in 0..20_000_u32 {
            let [key, start, end, choice, ..] = checksum(&step.to_le_bytes()).to_le_bytes().map(|byte| byte % 32);
            let named = |byte: u8| Key::from_raw(&[byte / 2, 0][..=usize::from(byte % 2)]);
            let [key, start, end] = [key, start.min(end), start.max(end)].map(named);
            if choice < 10 {
                walked.note_row(&key);
                rows.insert(key);
            } else {
                rows.remove(&key);
            }
            let range = |span: Span| rows.range(span.start..span.end).map(|key| Ok((key.clone(), ())));
            let (span, limit) = (Span { start, end }, usize::from(choice % 8));
            let found = walked.walk(span.clone(), |key| Ok(rows.contains(key).then_some(())), range);
            assert!(found.take(limit).eq(range(span).take(limit)), "at step {step}");
        }
    }

    #[test]
    fn a_copy_costs_no_memory_and_only_its_own_keys_are_searched_again() {
        let (mut gaps, key) = (Gaps::default(), |number: u16| Key::from_raw(&number.to_be_bytes()));
        gaps.find(&Span::all(), 1, |_, _| Ok(Vec::new())).unwrap();
        (1000..2000).for_each(|number| gaps.note_row(&key(number)));
        assert_eq!(gaps.0.len(), 2);
        let search = |span: &Span, _| {
            assert_eq!(*span, Span { start: key(1000), end: key(1999).successor() });
            Ok(Vec::new())
        };
        gaps.find(&Span::all(), 1, search).unwrap();
        gaps.find(&Span::all(), 1, |span, _| panic!("{span:?} was searched again")).unwrap();
    }
}
