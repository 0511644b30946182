//! The stamps that a range passed over while its whole cluster was stopped.
//!
//! Its folders may have been put back to copies meanwhile. Stamps follow the time, so the writes that this undid had stamps
//! that the range has now skipped. A point with such a stamp is from another history.
//!
//! A fast clock may have dated them beyond the skip. So a point also names the end of the last skip that it has seen. In its own
//! history that is the end of a skip too, and the point has no stamp beyond the start of any later one.

use crate::Stamp;
use minicbor::{CborLen, Decode, Encode};

const MOST: usize = 4;

/// Each has the stamps between its two. They are in order and apart, after any that are unused and zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct Skips(#[n(0)] [(Stamp, Stamp); MOST]);

impl Skips {
    pub fn between(after: Stamp, before: Stamp) -> Self {
        let mut skips = Self::default();
        skips.0[MOST - 1] = (after, before);
        skips
    }

    pub fn contains(&self, stamp: Stamp) -> bool {
        self.0.iter().any(|&(after, before)| after < stamp && stamp < before)
    }

    /// Whether a point with this stamp is from another history. `seen` is the last end of a skip that it knows.
    pub fn rules_out(&self, stamp: Stamp, seen: Option<Stamp>) -> bool {
        let is_unseen = |&(after, before): &(Stamp, Stamp)| after < stamp && seen.is_some_and(|seen| seen < before);
        self.contains(stamp) || self.0.iter().any(is_unseen)
    }

    pub fn ends(&self) -> impl Iterator<Item = Stamp> + use<> {
        self.0.into_iter().filter(|(after, before)| after < before).map(|(_, before)| before)
    }

    /// For a merge. Every range skips the stamps of undone writes, and an idle one skips its neighbour's last ones too.
    ///
    /// Each comes with its range's last stamp. It has had none beyond that, but a frozen range stores no skip for those.
    pub fn shared_by(ranges: [(Self, Stamp); 2]) -> Self {
        let [lower, upper] = ranges.map(|(skips, last)| [&skips.0[..], &[(last, Stamp(u64::MAX))]].concat());
        let pairs = lower.iter().flat_map(|own| upper.iter().map(|other| (own.0.max(other.0), own.1.min(other.1))));
        let ended = pairs.filter(|&(_, before)| before < Stamp(u64::MAX));
        ended.map(|(after, before)| Self::between(after, before)).fold(Self::default(), Self::and)
    }

    /// It has all the stamps of both. If they are too many, the oldest become one, which ends the points between those too.
    pub fn and(self, other: Self) -> Self {
        let mut all = [self.0, other.0].concat();
        all.retain(|(after, before)| after < before);
        all.sort_unstable();
        all.dedup_by(|next, kept| {
            let overlaps = next.0 < kept.1;
            kept.1 = if overlaps { kept.1.max(next.1) } else { kept.1 };
            overlaps
        });
        let mut skips = Self::default();
        skips.0.iter_mut().rev().zip(all.iter().rev()).for_each(|(place, skip)| *place = *skip);
        if all.len() > MOST {
            skips.0[0].0 = all[0].0;
        }
        skips
    }
}

#[test]
fn no_skipped_stamp_is_ever_forgotten() {
    let between = |(after, before)| Skips::between(Stamp(after), Stamp(before));
    let skips = [(1, 3), (3, 5), (6, 8), (9, 12), (10, 13), (14, 16)]
        .map(between)
        .into_iter()
        .fold(Skips::default(), Skips::and);
    assert_eq!(Vec::from_iter((0..17).filter(|&stamp| skips.contains(Stamp(stamp)))), [2, 3, 4, 7, 10, 11, 12, 15]);
}

#[test]
fn a_merge_keeps_only_what_both_ranges_have_skipped() {
    let stamps = |after, before| crate::Stamps {
        last: Stamp(10),
        skips: Skips::between(Stamp(after), Stamp(before)),
        ..Default::default()
    };
    let skips = stamps(1, 7).and(stamps(4, 9)).skips;
    assert_eq!(Vec::from_iter((0..10).filter(|&stamp| skips.contains(Stamp(stamp)))), [5, 6]);
}

#[test]
fn a_merge_keeps_a_skip_through_which_the_other_range_was_frozen() {
    let lower = crate::Stamps { last: Stamp(8), skips: Skips::between(Stamp(1), Stamp(7)), ..Default::default() };
    let skips = lower.and(crate::Stamps { last: Stamp(3), ..Default::default() }).skips;
    assert_eq!(Vec::from_iter((0..10).filter(|&stamp| skips.contains(Stamp(stamp)))), [4, 5, 6]);
}

#[test]
fn merges_of_ranges_that_were_idle_for_different_times_leave_one_skip_for_each_stop() {
    use crate::{ClusterTime, EntryTime, Stamps};
    let range = |idle_ms: u64| {
        let mut stamps = Stamps::default();
        for resumed_ms in [1000, 2000] {
            let (cluster, resumed) = (ClusterTime(resumed_ms + idle_ms), Some(ClusterTime(resumed_ms)));
            stamps.advance(&EntryTime {
                cluster,
                unix_ms: 0,
                skips_tombstones: false,
                format_4: None,
                resumed,
                rules: None,
                run: None,
                tracks_histories: false,
                notes_blind_spans: false,
            });
        }
        stamps
    };
    let merged = (1..8).map(|at| range(at * 100)).reduce(Stamps::and).unwrap();
    assert_eq!(Vec::from_iter(merged.skips.ends()), [1000, 2000].map(|ms| Stamp::at(ClusterTime(ms))));
}
