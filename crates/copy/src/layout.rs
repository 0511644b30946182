//! Where a prefix is cut into parts: at bounds of the source's ranges, into up to four parts for each of its nodes.

use oncekv_types::{CutView, Key};
use std::collections::BTreeSet;

const PARTS_PER_NODE: usize = 4;
const MOST_PARTS: usize = 256;

/// Where its parts should begin, unless these will do.
pub(crate) fn better_starts(cut: &CutView, starts: &[Key]) -> Option<Vec<Key>> {
    let nodes = BTreeSet::from_iter(cut.snapshots.iter().map(|(_, snapshot)| snapshot.node)).len();
    // One with a zero byte may lie between a key and its history.
    let inner = cut.ranges[1..].iter().map(|range| &range.span.start).filter(|start| !start.raw().contains(&0));
    spread(&Vec::from_iter([&cut.ranges[0].span.start].into_iter().chain(inner)), nodes, starts)
}

fn spread(ranges: &[&Key], nodes: usize, starts: &[Key]) -> Option<Vec<Key>> {
    let wanted = (nodes * PARTS_PER_NODE).min(MOST_PARTS).min(ranges.len());
    let part_of = |range: &Key| starts.partition_point(|start| start <= range);
    let widest = ranges.chunk_by(|one, next| part_of(one) == part_of(next)).map(<[_]>::len).max();
    // A bound that has gone may have the name of a key that has been purged.
    let are_bounds = starts.iter().all(|start| ranges.binary_search(&start).is_ok());
    let will_do =
        are_bounds && (1..=2 * wanted).contains(&starts.len()) && widest <= Some(2 * ranges.len().div_ceil(wanted));
    (!will_do).then(|| (0..wanted).map(|part| ranges[part * ranges.len() / wanted].clone()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::Space;

    #[test]
    fn parts_are_chosen_anew_only_once_one_has_grown_to_twice_its_share_or_has_lost_its_bound() {
        let keys = Vec::from_iter((0..9000).map(|number| Key::new(Space::User, &format!("{number:04}"))));
        let spread = |ranges, nodes, starts: &[Key]| spread(&Vec::from_iter(&keys[..ranges]), nodes, starts);
        let first = spread(24, 3, &[]).unwrap();
        assert_eq!((first.len(), &first[..2]), (12, &[keys[0].clone(), keys[2].clone()][..]));
        assert_eq!([24, 28, 23].map(|ranges| spread(ranges, 3, &first)), [None, None, None]);
        assert_eq!([40, 5].map(|ranges| spread(ranges, 3, &first).unwrap().len()), [12, 5]);
        assert_eq!(spread(9000, 900, &first).unwrap().len(), MOST_PARTS);
    }
}
