//! Tells a forwarded write from a repeat of its message. Any answer to a repeat could contradict the first one's.

use oncekv_types::{BootId, NodeId, Unique};
use std::collections::{BTreeMap, VecDeque};

/// For each run of a peer. A call older than all of these counts as a repeat.
const REMEMBERED_CALLS: usize = 256;
const REMEMBERED_RUNS: usize = 4;

/// Each run's serials are in order.
#[derive(Default)]
pub struct Repeats(BTreeMap<NodeId, Vec<(BootId, VecDeque<u64>)>>);

impl Repeats {
    pub fn is_new(&mut self, from: NodeId, call: Unique) -> bool {
        let runs = self.0.entry(from).or_default();
        let at = runs.iter().position(|(boot, _)| *boot == call.boot).unwrap_or_else(|| {
            runs.truncate(REMEMBERED_RUNS - 1);
            runs.insert(0, (call.boot, VecDeque::from([0])));
            0
        });
        let seen = &mut runs[at].1;
        // Nearly every call is the latest.
        let place = if seen.back() < Some(&call.serial) { Err(seen.len()) } else { seen.binary_search(&call.serial) };
        let Err(place @ 1..) = place else { return false };
        seen.insert(place, call.serial);
        if seen.len() > REMEMBERED_CALLS {
            seen.pop_front();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_new_once_even_after_it_has_been_forgotten() {
        let mut repeats = Repeats::default();
        let mut is_new = |boot, serial| repeats.is_new(NodeId(1), Unique { boot: BootId(boot), serial });
        assert_eq!([is_new(1, 5), is_new(1, 3), is_new(1, 5), is_new(2, 5)], [true, true, false, true]);
        assert!((10..1000).all(|serial| is_new(1, serial)));
        assert!(!is_new(1, 5) && !is_new(1, 10));
    }
}
