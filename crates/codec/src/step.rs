//! What deltas and tails both make a value of.

use std::ops::Range;

/// The next bytes of a value.
#[derive(Clone)]
pub enum Step<'a> {
    New(&'a [u8]),
    /// Of an earlier value, which may be too short for it.
    Old(Range<usize>),
}

impl<'a> Step<'a> {
    pub fn len(&self) -> usize {
        match self {
            Self::New(bytes) => bytes.len(),
            Self::Old(piece) => piece.len(),
        }
    }

    /// Those of these bytes that it has, counted from its start.
    pub fn part(&self, wanted: Range<usize>) -> Self {
        let (start, end) = (wanted.start.min(self.len()), wanted.end.min(self.len()));
        match self {
            Self::New(bytes) => Self::New(&bytes[start..end]),
            Self::Old(piece) => Self::Old(piece.start + start..piece.start + end),
        }
    }

    pub fn bytes(&self, old: &'a [u8]) -> Option<&'a [u8]> {
        match self {
            Self::New(bytes) => Some(bytes),
            Self::Old(piece) => old.get(piece.clone()),
        }
    }
}
