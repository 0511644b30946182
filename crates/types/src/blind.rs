//! The times in which a range may have had writes that it no longer knows of. Format 7.
//!
//! Disks can go back to copies while all nodes are down, `recover` gives up writes, and a copy is promoted without its source's last ones.
//! A client may have read such a value, and kept its date. So no date in a *blind span* holds for an item from before the span's end.

use crate::{Item, Stamp, Stamped};
use minicbor::{CborLen, Decode, Encode};

/// A date has only seconds, and leaders' clocks differ.
const SLACK_MS: u64 = 3000;
/// An entry this long after a write shows that no lost value has that one's date.
const QUIET_AFTER_MS: u64 = SLACK_MS + 1000;
const MOST: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, CborLen)]
pub struct BlindSpan {
    #[n(0)]
    from_unix_s: u64,
    #[n(1)]
    to_unix_ms: u64,
    /// The range's stamp at its end.
    #[n(2)]
    end: Stamp,
    /// The range had no write just before it. So the items of another range, which may merge with this one, keep their own dates.
    #[n(3)]
    is_quiet: bool,
}

impl BlindSpan {
    /// Writes up to `known_unix_ms` are known.
    pub fn new(known_unix_ms: u64, to_unix_ms: u64, end: Stamp) -> Self {
        Self { from_unix_s: known_unix_ms.saturating_sub(SLACK_MS) / 1000, to_unix_ms, end, is_quiet: false }
    }

    fn and(self, other: Self) -> Self {
        Self {
            from_unix_s: self.from_unix_s.min(other.from_unix_s),
            to_unix_ms: self.to_unix_ms.max(other.to_unix_ms),
            end: self.end.max(other.end),
            is_quiet: self.is_quiet && other.is_quiet,
        }
    }

    /// Has no date in this span hold for the item, if a lost value may have followed it.
    pub fn doubt(&self, item: &mut Item) {
        // A batch that was under way gives its values a new stamp, and the date that they had.
        if item.stamp() >= self.end && item.modified_unix_ms >= self.to_unix_ms {
            return;
        }
        // A date that was ahead passes to later values as a whole second, however long ago it was given.
        let may_be_shared = !self.is_quiet || item.modified_unix_ms.is_multiple_of(1000);
        if may_be_shared && item.modified_unix_ms / 1000 >= self.from_unix_s {
            item.stamped_mut().shares_date = true;
        }
        item.doubt_until(self.to_unix_ms.div_ceil(1000) + 1);
    }
}

impl Item {
    fn stamped_mut(&mut self) -> &mut Stamped {
        let unstamped = Stamped { shares_date: self.shares_date(), ..Stamped::default() };
        self.stamped.get_or_insert(unstamped)
    }

    /// From now on, no date up to this one holds for it, but for its own.
    pub fn doubt_until(&mut self, unix_s: u64) {
        if unix_s > self.modified_unix_ms / 1000 && self.is_unmodified_since(unix_s) {
            self.stamped_mut().past.read_unix_s = unix_s;
        }
    }
}

/// A range's part. The log alone decides it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct BlindSpans {
    #[n(0)]
    last_entry_unix_ms: u64,
    #[n(1)]
    last_write_unix_ms: u64,
    /// In order.
    #[n(2)]
    spans: Vec<BlindSpan>,
}

impl BlindSpans {
    /// For a range that may just have had a write.
    pub fn beginning_at(unix_ms: u64) -> Self {
        Self { last_entry_unix_ms: unix_ms, last_write_unix_ms: unix_ms, spans: Vec::new() }
    }

    pub fn last_entry_unix_ms(&self) -> u64 {
        self.last_entry_unix_ms
    }

    pub(crate) fn note_entry(&mut self, unix_ms: u64) {
        self.last_entry_unix_ms = unix_ms;
    }

    /// The last entry may have dated a value.
    pub fn note_write(&mut self) {
        self.last_write_unix_ms = self.last_entry_unix_ms;
    }

    fn is_quiet_at(&self, unix_ms: u64) -> bool {
        unix_ms >= self.last_write_unix_ms + QUIET_AFTER_MS
    }

    /// Whether any entry with this time would spare the last values the loss of their dates at the next stop.
    pub fn wants_entry_at(&self, unix_ms: u64) -> bool {
        !self.is_quiet_at(self.last_entry_unix_ms) && self.is_quiet_at(unix_ms)
    }

    /// The span from the last entry until then.
    pub fn until(&self, to_unix_ms: u64, end: Stamp) -> BlindSpan {
        let is_quiet = self.is_quiet_at(self.last_entry_unix_ms);
        BlindSpan { is_quiet, ..BlindSpan::new(self.last_entry_unix_ms, to_unix_ms, end) }
    }

    pub fn iter(&self) -> impl Iterator<Item = BlindSpan> {
        self.spans.iter().copied()
    }

    /// If they are too many, two become one. Quiet ones lose next to nothing by that, and otherwise the nearest lose the least.
    pub fn add(&mut self, span: BlindSpan) {
        if let Err(place) = self.spans.binary_search(&span) {
            self.spans.insert(place, span);
        }
        if self.spans.len() > MOST {
            let pairs = (0..self.spans.len()).flat_map(|later| (0..later).map(move |earlier| (earlier, later)));
            let harm = |&(earlier, later): &(usize, usize)| {
                let both = self.spans[earlier].and(self.spans[later]);
                (!both.is_quiet, (both.to_unix_ms / 1000).saturating_sub(both.from_unix_s))
            };
            let (earlier, later) = pairs.min_by_key(harm).expect("there are many");
            self.spans[earlier] = self.spans[earlier].and(self.spans.remove(later));
            self.spans.sort_unstable();
        }
    }

    /// For a range that has the keys of both.
    pub(crate) fn and(mut self, other: Self) -> Self {
        other.iter().for_each(|span| self.add(span));
        self.last_entry_unix_ms = self.last_entry_unix_ms.max(other.last_entry_unix_ms);
        self.last_write_unix_ms = self.last_write_unix_ms.max(other.last_write_unix_ms);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn own_date_holds(blind: &BlindSpans, modified_unix_ms: u64) -> bool {
        let (version, fingerprint, attributes, form, tail, versioning) = Default::default();
        let stamped = Some(Stamped { stamp: Stamp(modified_unix_ms), ..Stamped::default() });
        let mut item = Item { version, fingerprint, modified_unix_ms, attributes, form, tail, stamped, versioning };
        blind.iter().for_each(|span| span.doubt(&mut item));
        item.is_unmodified_since(modified_unix_ms / 1000)
    }

    /// One write in each of a hundred runs, of which every tenth stops just after it.
    #[test]
    fn many_stops_forget_no_blind_span_and_take_no_date_from_a_quiet_run() {
        let (mut blind, written) = (BlindSpans::default(), |run: u64| run * 100_000 + 10_500);
        for run in 0..100 {
            blind.note_entry(written(run));
            blind.note_write();
            assert!(!blind.wants_entry_at(written(run) + 1000) && blind.wants_entry_at(written(run) + 5000));
            if run % 10 != 0 {
                blind.note_entry(written(run) + 5000);
            }
            blind.add(blind.until((run + 1) * 100_000, Stamp((run + 1) * 100_000)));
        }
        assert_eq!(blind.spans.len(), MOST);
        assert!((0..100).all(|run| own_date_holds(&blind, written(run)) == (run % 10 != 0)));
    }
}
