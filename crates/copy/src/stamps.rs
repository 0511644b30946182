//! Keeps a part's point exact, though its note has no room for the bounds of all its ranges.
//!
//! A [fitted](Point::fitted_to) point gives some ranges their neighbours' lesser stamps. By itself, it would have each pass send
//! all that lies between the two.

use oncekv_api::copy::RangeStamp;
use oncekv_types::{Key, Point, RangeStamps, Stamp, hash_bytes};
use std::collections::BTreeMap;

/// Of a point in a part's note.
const POINT_BYTES: usize = 16 << 10;
/// Each takes 19 bytes. With the most parts, that is a million ranges.
const MOST_RANGES: usize = 4096;

fn digest(start: &Key) -> u64 {
    hash_bytes(0, start.raw())
}

fn least(point: &Point, range: &RangeStamps) -> Stamp {
    point.within(&range.span).into_iter().map(|it| it.1).min().expect("no span is without a stamp")
}

/// For the exact point of these ranges. It has their stamps too, if the result lacks any.
pub(crate) fn fitted(exact: Point, ranges: &[RangeStamps]) -> (Point, Vec<RangeStamp>) {
    let point = exact.clone().fitted_to(POINT_BYTES);
    let are_needed = point != exact && ranges.len() <= MOST_RANGES;
    (
        point,
        ranges.iter().filter(|_| are_needed).map(|range| (digest(&range.span.start), least(&exact, range))).collect(),
    )
}

/// Only for a listing of changes. These ranges now make up the span, and may have split or merged since.
pub(crate) fn restored(point: &Point, stamps: &[RangeStamp], ranges: &[RangeStamps]) -> Point {
    if stamps.is_empty() {
        return point.clone();
    }
    let numbers = BTreeMap::from_iter(stamps.iter().enumerate().map(|(number, it)| (it.0, number)));
    let number = |range: &RangeStamps| numbers.get(&digest(&range.span.start)).copied();
    let (mut ranges, mut end) = (ranges.to_vec(), stamps.len());
    // Each run lies between two bounds that it has known.
    for run in ranges.chunk_by_mut(|_, next| number(next).is_none()).rev() {
        let start = number(&run[0]).unwrap_or(0);
        let stamp = stamps[start..end].iter().map(|it| it.1).min().unwrap_or_default();
        for range in run {
            range.last = stamp.max(least(point, range));
        }
        end = start;
    }
    Point::exact(&ranges)
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{Space, Span};

    fn ranges(bounds: impl Iterator<Item = u64>) -> Vec<RangeStamps> {
        let key = |number: u64| Key::new(Space::User, &format!("{number:01000}"));
        let range = |bounds: &[u64]| RangeStamps {
            span: Span { start: key(bounds[0]), end: key(bounds[1]) },
            last: Stamp(10 + bounds[0] * 7919 % 1000),
            horizon: Some(Stamp(0)),
            era: 0,
            has_kept: None,
            hidden_skip_end: Stamp(0),
            skips: Default::default(),
            history_horizon: None,
            fence: None,
        };
        Vec::from_iter(bounds).windows(2).map(range).collect()
    }

    #[test]
    fn a_point_of_many_ranges_comes_back_exact_and_no_split_or_merge_raises_a_stamp() {
        let then = ranges((0..=600).step_by(2));
        let (exact, (point, stamps)) = (Point::exact(&then), fitted(Point::exact(&then), &then));
        assert_ne!(point, exact);
        assert_eq!(restored(&point, &stamps, &then), exact);
        for step in [1, 3, 4, 600] {
            let now = ranges((0..=600).step_by(step));
            let back = restored(&point, &stamps, &now);
            assert!(now.iter().all(|range| least(&back, range) <= least(&exact, range)), "{step}");
            assert!(step > 1 || now.iter().all(|range| least(&back, range) == least(&exact, range)));
        }
    }
}
