//! A *point* names the state of a span that one scan gave, so that a later scan can give only what has changed since.
//!
//! Invariant: each later change of a key has a greater stamp than the point has for that key. A lesser stamp is just as
//! true, and only causes repeats.

use crate::{Key, Skips, Span, Stamp, format};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// One range, as a scan's snapshot has it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RangeStamps {
    #[n(0)]
    pub span: Span,
    #[n(1)]
    pub last: Stamp,
    /// `None` while it may have changes of format 4, which have no stamps.
    #[n(2)]
    pub horizon: Option<Stamp>,
    #[n(3)]
    pub era: u64,
    /// It has had kept versions. Their erasure may leave no row.
    #[n(4)]
    pub has_kept: Option<bool>,
    /// The end of a skip that `skips` doesn't show. If it is beyond `last`, any stamp up to it may be.
    #[cbor(n(5), default, skip_if = "format::is_default")]
    pub hidden_skip_end: Stamp,
    /// With those that its next entry is sure to skip.
    #[cbor(n(6), default, skip_if = "format::is_default")]
    pub skips: Skips,
    /// Format 7. See [`Stamps::history_horizon`](crate::Stamps::history_horizon).
    #[n(7)]
    pub history_horizon: Option<Stamp>,
    /// Format 7. Its [fence](crate::Stamps::mirror_fence), which each forced recovery raises.
    #[n(8)]
    pub fence: Option<Stamp>,
}

/// The derived one is wrong for empty `skips` that another field follows.
impl<C> CborLen<C> for RangeStamps {
    fn cbor_len(&self, _: &mut C) -> usize {
        minicbor::to_vec(self).expect("a vector grows").len()
    }
}

impl RangeStamps {
    /// Its part of a point. Zero is behind every horizon.
    fn stamp(&self) -> Stamp {
        self.horizon.map_or(Stamp(0), |_| self.last)
    }

    /// Whether its last skip is a guess, until its replica has applied more.
    pub fn is_unsettled(&self) -> bool {
        self.hidden_skip_end > self.last
    }

    /// Whether a skip in its past may have ended there. Of the ends that merges have dropped, it knows only the last.
    /// A forced recovery gives each range an end of its own, so any such end up to that one passes.
    fn may_have_had(&self, end: Stamp) -> bool {
        ((self.is_unsettled() || !end.ends_a_stop()) && end <= self.hidden_skip_end)
            || self.skip_ends().chain([self.hidden_skip_end]).any(|own| own.ends_same_stop_as(end))
    }

    /// Of the skips that it has stored.
    fn skip_ends(&self) -> impl Iterator<Item = Stamp> {
        self.skips.ends().filter(|&end| end <= self.last)
    }
}

/// The default is that of a span with no keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Point {
    /// A digest of each key's era. A forced recovery may have undone changes that were seen, whatever their stamps.
    #[n(0)]
    eras: u64,
    /// For the keys before the first step.
    #[n(1)]
    first: Stamp,
    /// In key order. Each stamp holds from its key to the next.
    #[n(2)]
    steps: Vec<(Key, Stamp)>,
    /// Its reader can do without the deletes that have been forgotten, and so no horizon ends it.
    #[cbor(n(3), default, skip_if = "format::is_default")]
    pub may_miss_deletes: bool,
    /// If it has been [fitted](Self::fitted), the greatest stamp that it had. The others may no longer be their keys' own.
    #[n(4)]
    #[serde(default)]
    latest: Option<Stamp>,
    /// The latest end of any of its ranges' [`Skips`].
    #[n(5)]
    #[serde(default)]
    skip_end: Option<Stamp>,
    /// Format 6. It was made by [`Point::remembered_after`].
    #[cbor(n(6), default, skip_if = "format::is_default")]
    #[serde(default)]
    pub is_never_gone: bool,
    /// Format 6. Stamps that these keys' ranges gave [after the scan](Self::resting_on), and that must not have been undone either.
    #[cbor(n(7), default, skip_if = "Vec::is_empty")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rests_on: Vec<(Key, Stamp)>,
    /// Format 7. If it is to [outlast merges](Self::outlasting_merges): the greatest era of its ranges, and their greatest fence.
    #[n(8)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recoveries: Option<Box<(u64, Stamp)>>,
}

impl Point {
    /// As text, it must fit into a request's first line beside a long prefix.
    pub const MAX_BYTES: usize = 3600;

    /// Nothing has changed since. So a scan since it costs next to nothing, and gives the current point.
    pub const NOW: Self = Self {
        eras: 0,
        first: Stamp(u64::MAX),
        steps: Vec::new(),
        may_miss_deletes: false,
        latest: None,
        skip_end: None,
        is_never_gone: false,
        rests_on: Vec::new(),
        recoveries: None,
    };

    /// A scan of versions since it gives the later changes that the ranges still know of, with the [destroyed](Key::destroyed) versions.
    pub fn remembered_after(first: Stamp) -> Self {
        Self { first, may_miss_deletes: true, is_never_gone: true, ..Self::default() }
    }

    /// `ranges` are in key order, and make up the span. It may not [fit](Self::fits).
    pub fn exact(ranges: &[RangeStamps]) -> Self {
        let runs = ranges.chunk_by(|one, next| one.stamp() == next.stamp()).skip(1);
        let steps = runs.map(|run| (run[0].span.start.clone(), run[0].stamp())).collect();
        let skip_end = ranges.iter().flat_map(RangeStamps::skip_ends).max();
        Self { eras: digest_of_eras(ranges), first: ranges[0].stamp(), steps, skip_end, ..Self::default() }
    }

    /// For a scan that showed batches which its ranges had yet to carry out. `later` are those ranges once they have.
    pub fn resting_on(self, later: &[RangeStamps]) -> Self {
        let has_moved_on = |range: &&RangeStamps| self.within(&range.span).iter().any(|&(_, own)| own < range.last);
        let rests_on = later.iter().filter(has_moved_on).map(|range| (range.span.start.clone(), range.last)).collect();
        let skip_end = later.iter().flat_map(RangeStamps::skip_ends).chain(self.skip_end).max();
        Self { rests_on, skip_end, ..self }
    }

    /// A merge of two eras gives some keys the later one, as a forced recovery would. But it sets no new fence, and begins no new era.
    pub fn outlasting_merges(self, ranges: &[RangeStamps]) -> Self {
        Self { recoveries: recoveries(ranges).map(Box::new), ..self }
    }

    pub fn fits(&self) -> bool {
        minicbor::len(self) <= Self::MAX_BYTES
    }

    /// Gives the neighbours whose stamps differ least the lesser of those, until it fits.
    pub fn fitted(self) -> Self {
        self.fitted_to(Self::MAX_BYTES)
    }

    /// The same, for one that travels in a body.
    pub fn fitted_to(self, most_bytes: usize) -> Self {
        if minicbor::len(&self) <= most_bytes {
            return self;
        }
        let before = |at: usize| at.checked_sub(1).map_or(self.first, |before| self.steps[before].1);
        let mut kept = Vec::from_iter(0..self.steps.len());
        kept.sort_by_key(|&at| Reverse(self.steps[at].1.0.abs_diff(before(at).0)));
        // A step that is kept may get a stamp of another length, and the list's own length takes bytes too.
        let (eras, first, steps) = (u64::MAX, Stamp(u64::MAX), Vec::new());
        let longest = Self {
            eras,
            first,
            steps,
            may_miss_deletes: true,
            latest: Some(first),
            skip_end: Some(first),
            is_never_gone: false,
            rests_on: Vec::new(),
            recoveries: self.recoveries.clone(),
        };
        let mut bytes = minicbor::len(longest) + size_of::<u16>();
        kept.retain(|&at| {
            bytes += minicbor::len((&self.steps[at].0, u64::MAX));
            bytes <= most_bytes
        });
        kept.sort_unstable();
        let stamps = self.steps.iter().chain(&self.rests_on).map(|&(_, stamp)| stamp);
        let latest = Some(stamps.fold(self.first, Stamp::max));
        let mut fitted = Self { steps: Vec::new(), latest, rests_on: Vec::new(), ..self };
        for (at, (key, stamp)) in self.steps.into_iter().enumerate() {
            if kept.binary_search(&at).is_ok() {
                fitted.steps.push((key, stamp));
            }
            let shared = fitted.steps.last_mut().map_or(&mut fitted.first, |(_, shared)| shared);
            *shared = stamp.min(*shared);
        }
        assert!(minicbor::len(&fitted) <= most_bytes, "a point still takes {} bytes", minicbor::len(&fitted));
        fitted
    }

    /// It differs from that of an earlier point of the same span if any of its ranges has been through a forced recovery.
    pub fn eras(&self) -> u64 {
        self.eras
    }

    /// The keys at which its stamp changes. They are ranges' bounds, and so may be parts of keys' names.
    pub fn bounds(&self) -> impl Iterator<Item = &Key> {
        self.steps.iter().map(|(key, _)| key)
    }

    /// No write of the key that it has seen has a greater stamp, even if it has been [fitted](Self::fitted).
    pub fn upper_bound(&self, key: &Key) -> Stamp {
        self.latest.unwrap_or_else(|| self.within(&Span::only(key))[0].1)
    }

    /// The parts of the span, in order, each with its stamp.
    pub fn within(&self, span: &Span) -> Vec<(Span, Stamp)> {
        let (earlier, later) = self.steps.split_at(self.steps.partition_point(|(key, _)| *key <= span.start));
        let mut parts = vec![(span.clone(), earlier.last().map_or(self.first, |&(_, stamp)| stamp))];
        for (key, stamp) in later.iter().take_while(|(key, _)| *key < span.end) {
            parts.last_mut().expect("it begins with one").0.end = key.clone();
            parts.push((span.from(key), *stamp));
        }
        parts
    }

    /// Whether these ranges, which now make up its span, still have a row for each key that has changed since.
    pub fn is_kept_by(&self, ranges: &[RangeStamps]) -> bool {
        *self == Self::NOW || (self.precedes(ranges) && self.has_tombstones_in(ranges))
    }

    /// Whether these ranges, which now make up its span, have lost none of the writes that it has seen.
    pub fn precedes(&self, ranges: &[RangeStamps]) -> bool {
        let has_only_merged = self.recoveries.as_deref().is_some_and(|&then| Some(then) == recoveries(ranges));
        (self.eras == digest_of_eras(ranges) || has_only_merged) && self.is_in_history_of(ranges)
    }

    /// Whether any of these ranges may have been through a forced recovery that it hasn't seen. They may be only some of its span's.
    pub fn may_miss_recovery_of(&self, ranges: &[RangeStamps]) -> bool {
        let both = self.recoveries.as_deref().zip(recoveries(ranges));
        both.is_none_or(|(&(era, fence), now)| now.0 > era || now.1 > fence)
    }

    /// Whether they know of every delete since. They may be only some of its span's.
    pub fn has_tombstones_in(&self, ranges: &[RangeStamps]) -> bool {
        ranges.iter().all(|range| {
            let horizon = range.horizon.map(|horizon| if self.may_miss_deletes { Stamp(1) } else { horizon });
            horizon.is_some_and(|horizon| self.within(&range.span).iter().all(|&(_, stamp)| horizon <= stamp))
        })
    }

    /// Whether they have had all that it has seen. They haven't if their folders were put back to earlier copies.
    pub fn is_in_history_of(&self, ranges: &[RangeStamps]) -> bool {
        let rules_out = |range: &RangeStamps, stamp| range.skips.rules_out(stamp, self.skip_end);
        let has_skipped = |range: &RangeStamps| {
            self.within(&range.span).iter().any(|&(_, stamp)| rules_out(range, stamp))
                || self.rests_on.iter().any(|(key, stamp)| range.span.contains(key) && rules_out(range, *stamp))
        };
        let has_own_stamps = match self.latest {
            Some(latest) => ranges.iter().any(|range| !rules_out(range, latest)),
            None => !ranges.iter().any(has_skipped),
        };
        let has_had = |end| ranges.iter().any(|range| range.may_have_had(end));
        has_own_stamps && self.skip_end.is_none_or(has_had)
    }
}

fn recoveries(ranges: &[RangeStamps]) -> Option<(u64, Stamp)> {
    ranges.iter().try_fold((0, Stamp(0)), |(era, fence), range| Some((era.max(range.era), fence.max(range.fence?))))
}

/// A split, or a merge within one era, leaves it as it is.
fn digest_of_eras(ranges: &[RangeStamps]) -> u64 {
    let runs = ranges.chunk_by(|one, next| one.era == next.era).map(|run| (&run[0].span.start, run[0].era));
    xxhash_rust::xxh3::xxh3_64(&format::encode(&Vec::from_iter(runs)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Space;

    fn span(start: usize, end: usize) -> Span {
        let key = |number| Key::new(Space::User, &format!("user-{number:020}/"));
        Span { start: key(start), end: key(end) }
    }

    fn range(span: Span, last: u64, horizon: u64) -> RangeStamps {
        RangeStamps {
            span,
            last: Stamp(last),
            horizon: Some(Stamp(horizon)),
            era: 0,
            has_kept: None,
            hidden_skip_end: Stamp(0),
            skips: Skips::default(),
            history_horizon: None,
            fence: None,
        }
    }

    #[test]
    fn a_fitted_point_s_upper_bound_covers_the_stamps_that_it_has_lowered() {
        let ranges = Vec::from_iter((0..100).map(|at| range(span(at, at + 1), 1 + at as u64, 0)));
        let (exact, fitted) = (Point::exact(&ranges), Point::exact(&ranges).fitted_to(500));
        assert!(ranges.iter().any(|it| fitted.within(&it.span)[0].1 < it.last));
        for RangeStamps { span, last, .. } in &ranges {
            assert!(exact.upper_bound(&span.start) == *last && fitted.upper_bound(&span.start) >= *last);
        }
    }

    #[test]
    fn a_point_gives_each_part_of_a_later_range_the_stamp_that_it_had() {
        let point = Point::exact(&[range(span(0, 2), 7, 0), range(span(2, 4), 5, 0), range(span(4, 6), 9, 0)]);
        assert_eq!(point.within(&span(1, 4)), [(span(1, 2), Stamp(7)), (span(2, 4), Stamp(5))]);
        assert_eq!(point.within(&span(4, 5)), [(span(4, 5), Stamp(9))]);
    }

    #[test]
    fn a_point_is_lost_to_a_later_horizon_another_era_and_a_range_without_stamps() {
        let point = Point::exact(&[range(span(0, 2), 7, 0), range(span(2, 4), 5, 0)]);
        let merged = range(span(0, 4), 20, 5);
        assert!(point.is_kept_by(&[range(span(0, 1), 20, 7), range(span(1, 4), 20, 5)]));
        assert!(point.is_kept_by(std::slice::from_ref(&merged)));
        assert!(!point.is_kept_by(&[RangeStamps { horizon: Some(Stamp(6)), ..merged.clone() }]));
        assert!(!point.is_kept_by(&[RangeStamps { horizon: None, ..merged.clone() }]));
        assert!(!point.is_kept_by(&[RangeStamps { era: 1, ..merged }]));
    }

    #[test]
    fn a_copy_s_point_outlasts_a_merge_of_two_eras_and_not_a_recovery_that_gives_the_same_eras() {
        let of = |span, era, fence| RangeStamps { era, fence: Some(Stamp(fence)), ..range(span, 20, 0) };
        let then = [of(span(0, 2), 0, 0), of(span(2, 4), 1, 9)];
        let point = Point::exact(&then).outlasting_merges(&then);
        assert!(point.precedes(&[of(span(0, 4), 1, 9)]) && !Point::exact(&then).precedes(&[of(span(0, 4), 1, 9)]));
        assert!(point.precedes(&[of(span(0, 2), 0, 15), then[1].clone()]), "a fence by itself loses nothing");
        assert!(!point.precedes(&[of(span(0, 2), 1, 15), then[1].clone()]));
        assert!(!point.precedes(&[then[0].clone(), of(span(2, 4), 2, 9)]));
    }

    #[test]
    fn a_point_that_may_miss_deletes_outlasts_any_horizon_but_no_era_and_no_change_without_a_stamp() {
        let point = |range| Point { may_miss_deletes: true, ..Point::exact(&[range]) };
        let (then, now) = (range(span(0, 2), 7, 1), [range(span(0, 2), 30, 20)]);
        assert!(point(then.clone()).is_kept_by(&now));
        assert!(!point(RangeStamps { era: 1, ..then.clone() }).is_kept_by(&now));
        assert!(!point(RangeStamps { horizon: None, ..then }).is_kept_by(&now));
    }

    #[test]
    fn a_fitted_point_is_lost_to_a_skip_of_its_time_and_not_to_one_that_it_has_seen() {
        let ranges = |last: u64, skips| {
            Vec::from_iter((0..1000).map(|at| RangeStamps { skips, ..range(span(at, at + 1), last + at as u64, 0) }))
        };
        let (point, skips) =
            (Point::exact(&ranges(1000, Skips::default())).fitted(), Skips::between(Stamp(1998), Stamp(5500)));
        let mut after_a_stop = ranges(5000, Skips::default());
        after_a_stop.iter_mut().for_each(|it| it.skips = Skips::between(Stamp(it.last.0 - 4000), it.last));
        assert!(point.is_kept_by(&after_a_stop));
        assert!(!point.is_kept_by(&ranges(5000, skips)));
        assert!(Point::exact(&ranges(5000, skips)).fitted().is_kept_by(&ranges(5000, skips)));
    }

    #[test]
    fn a_point_outlasts_merges_that_drop_its_skip_and_then_an_earlier_one_of_the_same_stop() {
        let [first, second] = [2, 3].map(|ms| Stamp(ms << 16 | 0xf000));
        let then = range(span(0, 2), 9 << 16, 0);
        let point = Point::exact(&[RangeStamps { skips: Skips::between(Stamp(1), second), ..then.clone() }]);
        assert!(point.is_kept_by(&[RangeStamps { hidden_skip_end: first, ..then }]));
    }

    #[test]
    fn a_point_outlasts_merges_that_drop_the_skips_of_several_recovered_ranges() {
        let [first, second] = [2, 3].map(|ms| Stamp(ms << 16));
        let then = range(span(0, 2), 9 << 16, 0);
        let point = Point::exact(&[RangeStamps { skips: Skips::between(Stamp(1), first), ..then.clone() }]);
        assert!(point.is_kept_by(&[RangeStamps { hidden_skip_end: second, ..then }]));
    }

    /// A fast clock has dated the point, and a rollback has undone its run. Then only one of two ranges has skipped a stop, and they merge.
    #[test]
    fn a_skip_that_a_merge_has_dropped_stands_for_no_earlier_one_of_an_undone_run() {
        let at = |seconds: u64| Stamp::at(crate::ClusterTime(1000 * seconds));
        let end = |seconds| Stamp(at(seconds).0 | 0xf000);
        let stamps = |last, skips| crate::Stamps { last: at(last), skips, ..Default::default() };
        let of = |stamps: crate::Stamps| RangeStamps {
            skips: stamps.skips,
            hidden_skip_end: stamps.dropped_skip_end,
            ..range(span(0, 2), stamps.last.0, 0)
        };
        let undone = Point::exact(&[of(stamps(101, Skips::between(at(1), end(100))))]);
        let rollback = Skips::between(at(1), end(20));
        let lower = stamps(300, rollback.and(Skips::between(at(150), end(200))));
        let (later, merged) = (Point::exact(&[of(lower.clone())]), [of(lower.and(stamps(300, rollback)))]);
        assert_eq!([undone, later].map(|point| point.is_kept_by(&merged)), [false, true]);
    }

    #[test]
    fn a_point_is_lost_to_a_skip_of_a_later_stamp_that_it_rests_on() {
        for count in [1, 1000] {
            let ranges = |last: u64, skips| {
                Vec::from_iter((0..count).map(|at| RangeStamps { skips, ..range(span(at, at + 1), last, 0) }))
            };
            let (then, later) = (ranges(10, Skips::default()), ranges(12, Skips::default()));
            let point = Point::exact(&then).resting_on(&later).fitted();
            let is_kept = [11, 12].map(|last| point.is_kept_by(&ranges(20, Skips::between(Stamp(last), Stamp(20)))));
            assert_eq!(is_kept, [false, true]);
        }
    }

    #[test]
    fn a_point_outlasts_a_skip_that_its_range_stored_before_the_stamp_that_it_rests_on() {
        let [first, second] = [(1, 5), (10, 15)].map(|(after, before)| Skips::between(Stamp(after), Stamp(before)));
        let later = [RangeStamps { skips: first.and(second), ..range(span(0, 1), 16, 0) }];
        let point = Point::exact(&[RangeStamps { skips: first, ..range(span(0, 1), 10, 0) }]).resting_on(&later);
        assert!(point.is_kept_by(&later));
    }

    #[test]
    fn a_point_fits_whatever_the_length_of_its_bounds() {
        let skips = Skips::between(Stamp(1), Stamp(1 << 59));
        for width in 4..100 {
            let key = |at: u64| Key::new(Space::User, &format!("{at:0width$}"));
            let range =
                |at| RangeStamps { skips, ..range(Span { start: key(at), end: key(at + 1) }, (1 << 60) + at, 0) };
            assert!(Point::exact(&Vec::from_iter((0..400).map(range))).fitted().fits());
        }
    }

    #[test]
    fn a_point_of_many_ranges_fits_raises_no_stamp_and_lets_no_idle_range_hold_back_the_others() {
        let stamp = |at: usize| if at % 1000 == 7 { 5 } else { (1 << 60) + (at as u64 * 7919) % 1000 };
        let ranges = Vec::from_iter((0..24_000).map(|at| range(span(at, at + 1), stamp(at), 0)));
        let point = Point::exact(&ranges).fitted();
        for range in &ranges {
            let [(_, shared)] = point.within(&range.span)[..] else { panic!("a bound lies within {range:?}") };
            assert!(shared <= range.last && range.last.0 - shared.0 < 1000, "{shared:?} for {range:?}");
        }
    }
}
