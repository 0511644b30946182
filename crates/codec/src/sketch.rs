//! Tells whether a value resembles an earlier one, without that one's bytes.
//!
//! A sketch has four marks, from evenly spaced places. Each is two of the value's bytes, and 16 bits of the checksum of
//! the stretch that they begin. Edits move a stretch by about as much as they change the value's size, at most, so only
//! that far is searched. A value of the same size is searched for a sixteenth of its length, and one of a quite
//! different size not at all.

use oncekv_types::{Item, Sketch, checksum};
use std::ops::Range;

/// A delta of a shorter value would save a block or two, which doesn't pay for a look at each one's record.
pub const LEAST_SKETCHED_BYTES: u64 = 12 << 10;

const MARKS: usize = 4;
const STRETCH_BYTES: usize = 32;
/// A delta pays if half of the value is unchanged.
const MARKS_NEEDED: usize = MARKS / 2;

fn place(mark: usize, size_bytes: usize) -> usize {
    size_bytes / (2 * MARKS) * (2 * mark + 1)
}

fn mark_at(bytes: &[u8], at: usize) -> Option<[u8; 4]> {
    let stretch = bytes.get(at..at + STRETCH_BYTES)?;
    let [low, high, ..] = checksum(stretch).to_le_bytes();
    Some([stretch[0], stretch[1], low, high])
}

/// Takes the same time whatever the size.
pub fn sketch(bytes: &[u8]) -> Sketch {
    let marks: [_; MARKS] = std::array::from_fn(|mark| mark_at(bytes, place(mark, bytes.len())).unwrap_or_default());
    Sketch { marks: marks.as_flattened().try_into().expect("each mark has four bytes"), deltas: 0 }
}

/// A search of a new value for the marks of an earlier one.
#[derive(Clone, Copy)]
pub struct Comparison {
    sketch: Sketch,
    old_bytes: usize,
    new_bytes: usize,
}

impl Comparison {
    /// `None` if the item has no sketch, or the sizes differ by over a quarter.
    pub fn of(item: &Item, new_bytes: u64) -> Option<Self> {
        let (sketch, old_bytes) = (item.form.sketch()?, u64::from(item.formed_fingerprint().size_bytes));
        let comparison = Self { sketch, old_bytes: old_bytes as usize, new_bytes: new_bytes as usize };
        (old_bytes.abs_diff(new_bytes) <= old_bytes.max(new_bytes) / 4).then_some(comparison)
    }

    /// The most that [`Comparison::finds_likeness`] reads.
    pub fn searched_bytes(&self) -> usize {
        (0..MARKS).map(|mark| self.window(mark).len()).sum()
    }

    pub fn finds_likeness(&self, new: &[u8]) -> bool {
        let is_found = |&(number, mark): &(usize, &[u8; 4])| {
            let window = self.window(number);
            let mut starts = memchr::memchr_iter(mark[0], &new[window.clone()]).map(|at| window.start + at);
            starts.any(|at| new.get(at + 1) == Some(&mark[1]) && mark_at(new, at) == Some(*mark))
        };
        self.sketch.marks.as_chunks().0.iter().enumerate().filter(is_found).nth(MARKS_NEEDED - 1).is_some()
    }

    /// From where the mark is if all edits come after it, to where it is if all come before, and a little further.
    fn window(&self, mark: usize) -> Range<usize> {
        let unmoved = place(mark, self.old_bytes);
        let moved = (unmoved + self.new_bytes).saturating_sub(self.old_bytes);
        let slack_bytes = 256 + self.old_bytes / 128;
        let end = self.new_bytes.min(unmoved.max(moved) + slack_bytes);
        unmoved.min(moved).saturating_sub(slack_bytes)..end
    }
}
