//! Decides which rows a key needs, from its versions at the source and the rows that earlier imports gave it.
//!
//! Invariant: a row that stays keeps its place among the others, and every new one comes above them all.

use super::listing::{Listed, NULL};
use itertools::Itertools;
use oncekv_copy::ListedRow;
use oncekv_types::{BootId, Order, Row, Stamp, Version};

/// Stands for a node's boot in the versions that imports make.
const IMPORTS: BootId = BootId(u64::from_be_bytes(*b"imported"));

pub fn is_imported(row: &Row) -> bool {
    row.version.boot == IMPORTS
}

/// The high bit of a serial is for versions that have been brought back.
fn new_version() -> Version {
    Version { boot: IMPORTS, serial: rand::random::<u64>() >> 1 }
}

/// Its id here, by which a later import knows it again. The source gives many values the id `null`.
fn id_of(name: &str, listed: &Listed) -> Version {
    let Listed { id, is_marker, unix_ms, etag, size_bytes, .. } = listed;
    let all = (name, id.as_deref().unwrap_or(NULL), is_marker, unix_ms, etag, size_bytes);
    let digest = xxhash_rust::xxh3::xxh3_128(&serde_json::to_vec(&all).expect("it is plain data"));
    Version { boot: BootId((digest >> 64) as u64), serial: digest as u64 >> 1 }
}

/// What becomes of one of the source's versions.
pub struct Step {
    pub listed: Listed,
    pub order: Option<Order>,
    /// If it has to be copied. It lacks its attributes.
    pub row: Row,
    /// The row that has it already. That is in the same place, or is the current value.
    pub own: Option<ListedRow>,
}

pub struct Plan {
    /// The oldest first.
    pub steps: Vec<Step>,
    /// The places that are to be emptied.
    pub removals: Vec<Option<Order>>,
    /// How many rows it takes from the key.
    pub lost: usize,
}

/// `theirs` has the oldest first.
pub fn plan(name: &str, theirs: Vec<Listed>, mut own: Vec<ListedRow>) -> Plan {
    own.sort_by_key(|it| (it.order.is_none(), it.order));
    let mut stamp = own.iter().filter_map(|it| it.order).max().map_or(0, |order| order.stamp.0);
    let seconds = theirs.iter().filter(|it| !it.is_marker).counts_by(|it| it.unix_ms / 1000);
    let (mut steps, mut unmatched) = (Vec::new(), &own[..]);
    for (number, listed) in theirs.iter().enumerate() {
        let (next, first_version) = (theirs.get(number + 1), id_of(name, listed));
        let is_current = next.is_none() && !listed.is_marker;
        // A value that becomes current again needs another version, so it is copied anew.
        let is_it = |it: &ListedRow| it.row.first_version == first_version && (it.order.is_none() || !is_current);
        let found = unmatched.iter().position(is_it);
        let own = found.map(|at| unmatched[at].clone());
        unmatched = found.map_or(&[], |at| &unmatched[at + 1..]);
        let order = (!is_current).then(|| {
            own.as_ref().and_then(|it| it.order).unwrap_or_else(|| {
                stamp += 1;
                Order { stamp: Stamp(stamp), is_marker: listed.is_marker }
            })
        });
        let row = Row {
            version: new_version(),
            first_version,
            is_named: listed.id.as_deref().is_some_and(|id| id != NULL),
            size_bytes: listed.size_bytes,
            modified_unix_ms: listed.unix_ms,
            shares_date: seconds.get(&(listed.unix_ms / 1000)) > Some(&1),
            replaced_unix_ms: order.map(|_| next.filter(|_| !listed.is_marker).unwrap_or(listed).unix_ms),
            ..Row::default()
        };
        steps.push(Step { listed: listed.clone(), order, row, own });
    }
    let taken = steps.iter().map(|step| step.order).sorted().collect_vec();
    let removals = own.iter().map(|it| it.order).filter(|order| taken.binary_search(order).is_err()).collect();
    Plan { removals, lost: own.len() - steps.iter().filter(|step| step.own.is_some()).count(), steps }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::Key;
    use std::collections::BTreeMap;

    /// Any of the versions 0 to 3, in any order. The odd ones are markers.
    fn histories() -> impl Iterator<Item = Vec<Listed>> + Clone {
        let listed = |n: u64| Listed { id: Some(n.to_string()), is_marker: n % 2 == 1, ..Listed::default() };
        (0..=4).flat_map(move |count| (0..4).map(listed).permutations(count))
    }

    fn carry_out(plan: &Plan, own: &[ListedRow]) -> Vec<ListedRow> {
        let mut rows = BTreeMap::from_iter(own.iter().map(|it| (it.order, it.row.clone())));
        for Step { order, row, own, .. } in &plan.steps {
            rows.insert(*order, own.as_ref().map_or(row, |it| &it.row).clone());
        }
        plan.removals.iter().for_each(|order| assert!(rows.remove(order).is_some()));
        let rows = rows.into_iter().sorted_by_key(|(order, _)| order.is_none());
        rows.map(|(order, row)| ListedRow { key: Key::default(), order, row, is_large: false }).collect()
    }

    #[test]
    fn any_history_becomes_any_other_and_only_one_that_has_grown_loses_no_row() {
        for (before, after) in histories().cartesian_product(histories()) {
            let first = carry_out(&plan("k", before.clone(), Vec::new()), &[]);
            let second = plan("k", after.clone(), first.clone());
            let rows = carry_out(&second, &first);
            assert!(rows.iter().map(|it| it.row.first_version).eq(after.iter().map(|it| id_of("k", it))));
            assert_eq!(rows.iter().any(|it| it.order.is_none()), after.last().is_some_and(|it| !it.is_marker));
            let gone = first.iter().filter(|old| !rows.iter().any(|it| it.row.version == old.row.version));
            assert_eq!(second.lost, gone.count());
            assert_eq!(second.lost == 0, after.starts_with(&before), "{before:?} to {after:?}");
        }
    }

    #[test]
    fn values_of_one_second_share_their_date() {
        let theirs = [1000, 2000, 2999].map(|unix_ms| Listed { unix_ms, ..Listed::default() });
        let shared = plan("k", theirs.into(), Vec::new()).steps.into_iter().map(|step| step.row.shares_date);
        assert_eq!(shared.collect_vec(), [false, true, true]);
    }
}
