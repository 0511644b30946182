//! Chooses what to keep of ranges that have lost their majority: the copy with the most recent log.

use oncekv_service::ReplicaState;
use oncekv_types::{Descriptor, Generation, Key, NodeId, Position, RangeId, Route, RouteTable, Span, Term, checksum};
use std::{cmp::Reverse, collections::BTreeSet};

/// A replica on a node that answers.
pub struct Survivor {
    pub node: NodeId,
    pub state: ReplicaState,
}

impl Survivor {
    /// If so, it has to get the older values from the other survivors.
    pub fn stands_in(&self) -> bool {
        self.state.range.is_stand_in(self.node)
    }
}

/// The latest known bounds and members of every range, in key order.
///
/// With `fill_gaps`, keys of which no range is known get a new one. Ask for that only if every node that may hold one was asked.
pub fn ranges(routes: &[Route], survivors: &[Survivor], fill_gaps: bool) -> Vec<Descriptor> {
    let mut table = RouteTable::default();
    let held = survivors.iter().map(|it| Route { range: it.state.range.clone(), term: Term(0), leader: None });
    for route in routes.iter().cloned().chain(held).filter(|route| !route.range.span.is_empty()) {
        table.learn(&route);
    }
    let generation = table.iter().map(|route| route.range.generation).max().unwrap_or(Generation(0));
    // Routes don't outlive a restart, so nobody may remember the system range's.
    if table.find(&Key::default()).is_none() {
        let range = Descriptor {
            id: RangeId::SYSTEM,
            span: Span::system(),
            generation,
            members: Vec::new(),
            recovered_at: None,
        };
        table.learn(&Route { range, term: Term(0), leader: None });
    }
    let mut ranges: Vec<Descriptor> = table.iter().map(|route| route.range.clone()).collect();
    let uncovered = |key: &&Key| fill_gaps && table.find(key).is_none();
    let gap_starts =
        ranges.iter().map(|range| &range.span.end).chain(survivors.iter().map(|it| &it.state.range.span.start));
    let starts = gap_starts.filter(uncovered).chain(ranges.iter().map(|range| &range.span.start));
    let bounds = Vec::from_iter(starts.cloned().chain([Key::END]).collect::<BTreeSet<_>>());
    for gap in bounds.windows(2).filter(|pair| uncovered(&&pair[0])) {
        let span = Span { start: gap[0].clone(), end: gap[1].clone() };
        // A range keeps its start for life, so a survivor that starts here is this range before a split.
        let earlier = survivors.iter().map(|it| &it.state.range).find(|range| range.span.start == span.start);
        let fresh = RangeId(checksum(&[span.start.raw(), &generation.0.to_le_bytes()].concat()));
        let (id, members) = earlier.map_or((fresh, Vec::new()), |range| (range.id, range.members.clone()));
        ranges.push(Descriptor { id, span, generation, members, recovered_at: None });
    }
    ranges.sort_by(|a, b| a.span.start.cmp(&b.span.start));
    ranges
}

/// The best whole copy. `None` if an incomplete one has a later log, and so may have writes that no other has.
pub fn best<'a>(range: &Descriptor, survivors: &'a [Survivor]) -> Option<&'a Survivor> {
    let copies = survivors.iter().filter(|it| it.state.range.id == range.id && it.state.whole);
    let best = copies.max_by_key(|it| (it.state.last, it.state.range.generation, !it.stands_in(), it.node));
    best.filter(|best| best_remains(range, survivors).is_none_or(|other| other.state.last <= best.state.last))
}

/// For a range of which no survivor has a replica: the latest whole copy from before it split off.
pub fn best_ancestor<'a>(range: &Descriptor, survivors: &'a [Survivor]) -> Option<&'a Survivor> {
    let copies = survivors.iter().filter(|it| it.state.whole && it.state.range.span.covers(&range.span));
    copies.max_by_key(|it| (it.state.range.generation, it.state.last, !it.stands_in(), it.node))
}

/// The copy with the most recent log, complete or not. Forcing the range there merges what its members have.
///
/// Of equal logs, the least applied still has the most entries, whose rows the others may have lost.
pub fn best_remains<'a>(range: &Descriptor, survivors: &'a [Survivor]) -> Option<&'a Survivor> {
    let copies = survivors.iter().filter(|it| it.state.range.id == range.id && it.state.last != Position::default());
    copies.max_by_key(|it| (it.state.last, Reverse(it.state.applied), it.node))
}

/// The keys of the span that any survivor's log has yet to write, in order. That log may be another range's, from before a
/// split or after a merge. One that doesn't say which they are may write any.
pub fn unapplied(span: &Span, survivors: &[Survivor]) -> Vec<Span> {
    let written = survivors.iter().flat_map(|Survivor { state, .. }| match &state.unapplied {
        Some(spans) => &spans[..],
        None if state.applied == Some(state.last.index) => &[],
        None => std::slice::from_ref(&state.range.span),
    });
    let mut spans = Vec::from_iter(written.filter(|it| it.overlaps(span)).map(|it| it.intersection(span)));
    spans.sort_by(|a, b| (&a.start, &a.end).cmp(&(&b.start, &b.end)));
    spans.dedup();
    spans
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{LogIndex, Tally};

    fn range(id: u64, start: &[u8], end: &[u8], generation: u64) -> Descriptor {
        let span = Span { start: Key::from_raw(start), end: Key::from_raw(end) };
        Descriptor {
            id: RangeId(id),
            span,
            generation: Generation(generation),
            members: Vec::new(),
            recovered_at: None,
        }
    }

    fn survivor(node: u64, range: &Descriptor, (term, index): (u64, u64), whole: bool) -> Survivor {
        let state = ReplicaState {
            was_written_off: None,
            range: range.clone(),
            last: Position { term: Term(term), index: LogIndex(index) },
            whole,
            tally: Tally::default(),
            applied: None,
            unapplied: None,
            worst_drive: None,
            must_apply_log: None,
            format: None,
        };
        Survivor { node: NodeId(node), state }
    }

    #[test]
    fn the_latest_whole_copy_is_kept_unless_an_incomplete_one_is_later() {
        let all = range(2, b"", b"\xff", 1);
        let survivors =
            [survivor(1, &all, (1, 90), true), survivor(2, &all, (2, 50), true), survivor(3, &all, (3, 99), false)];
        assert_eq!(best(&all, &survivors[..2]).unwrap().node, NodeId(2));
        assert!(best(&all, &survivors).is_none());
    }

    #[test]
    fn unapplied_writes_count_in_a_log_from_before_a_split_and_in_one_that_lists_none() {
        let (parent, child) = (range(2, b"a", b"z", 1), range(3, b"m", b"z", 2));
        let [lower, upper] = [b"b", b"n"].map(|key| Span::only(&Key::from_raw(key)));
        let mut survivors = [survivor(1, &parent, (1, 9), false)];
        assert_eq!(unapplied(&child.span, &survivors), std::slice::from_ref(&child.span));
        survivors[0].state.unapplied = Some(vec![upper.clone(), lower, upper.clone()]);
        assert_eq!(unapplied(&child.span, &survivors), [upper]);
    }

    #[test]
    fn a_copy_from_before_a_split_serves_for_the_lower_half() {
        let (parent, child) = (range(2, b"a", b"\xff", 1), range(3, b"m", b"\xff", 2));
        let survivors = [survivor(1, &parent, (1, 9), true), survivor(2, &child, (1, 1), true)];
        assert_eq!(ranges(&[], &survivors, false), [range(1, b"", b"\x01", 2), child.clone()]);
        let filled = ranges(&[], &survivors, true);
        assert_eq!(filled[2..], [range(2, b"a", b"m", 2), child]);
        assert_eq!(
            filled.iter().map(|range| best(range, &survivors).map(|it| it.node.0)).collect::<Vec<_>>(),
            [None, None, Some(1), Some(2)]
        );
    }
}
