//! Keys that a replica let go of because its range split while it was behind, and what is known of them.
//!
//! The replicas of the ranges that split off start with nothing but these. Knowing how old they are lets those
//! compare only what has changed since. Each change to such keys forgets what was known of them.

use oncekv_types::{Key, Span};
use oncekv_wire::Basis;

/// The spans don't overlap, and no replica here owns any of their keys.
#[derive(Default)]
pub struct Leftovers(Vec<(Span, Basis)>);

impl Leftovers {
    pub(super) fn add(&mut self, span: Span, basis: Basis) {
        self.0.extend((!span.is_empty()).then_some((span, basis)));
    }

    /// With the end of the span that it holds for.
    pub(super) fn basis_at(&self, key: &Key) -> Option<(Basis, &Key)> {
        self.0.iter().find(|(span, _)| span.contains(key)).map(|(span, basis)| (*basis, &span.end))
    }

    pub(super) fn spans(&self) -> impl Iterator<Item = &Span> {
        self.0.iter().map(|(span, _)| span)
    }

    pub(super) fn forget(&mut self, gone: &Span) {
        for (span, basis) in Vec::from_iter(self.0.extract_if(.., |(span, _)| span.overlaps(gone))) {
            self.add(Span { start: span.start, end: gone.start.clone() }, basis);
            self.add(Span { start: gone.end.clone(), end: span.end }, basis);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{Position, RangeId};

    #[test]
    fn what_lies_beside_forgotten_keys_is_still_known() {
        let key = |byte: u8| Key::from_raw(&[byte]);
        let span = |start, end| Span { start: key(start), end: key(end) };
        let mut leftovers = Leftovers::default();
        leftovers.add(span(1, 7), Basis { range: RangeId(2), applied: Position::default() });
        [span(3, 4), span(6, 9)].iter().for_each(|gone| leftovers.forget(gone));
        let ends = [0, 1, 2, 3, 4, 5, 6].map(|at| leftovers.basis_at(&key(at)).map(|(_, end)| end.raw()[0]));
        assert_eq!(ends, [None, Some(3), Some(3), None, Some(6), Some(6), None]);
    }
}
