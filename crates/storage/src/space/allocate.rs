//! Lays blobs out in holes, so that a batch takes few writes and few bytes.
//!
//! Small blobs of one write are *packed*: one may begin in the block where another ends. It does so only if it then
//! touches no more blocks than it would alone. So packing never costs a read, nor space once a neighbour has died.

use super::open::OpenSegments;
use crate::{
    disk::Run,
    model::{BLOCK, Extent, Extents, padded},
};
use bytes::Bytes;
use smallvec::smallvec;
use std::collections::VecDeque;

/// Blobs this short, on average, would spend a disk's operations before its bandwidth, so they share writes.
const SMALL_BYTES: u32 = 16 * BLOCK;
/// A longer blob would gain little, and can go to the device uncopied if it begins on a block.
const PACKED_BELOW_BYTES: u32 = 32 * BLOCK;
/// How many of the next blobs may fill the rest of a block or a hole. Blobs that came together stay near each other.
const CANDIDATES: usize = 16;

/// Extents for blobs of these sizes. The open segments must have room for them, each padded to whole blocks.
pub fn in_holes(open: &mut OpenSegments, sizes: &[u32]) -> Vec<Extents> {
    let mut left_bytes: u64 = sizes.iter().map(|&size| u64::from(padded(size))).sum();
    let small = left_bytes < sizes.len() as u64 * u64::from(SMALL_BYTES);
    let (mut places, mut left) = (vec![Extents::new(); sizes.len()], VecDeque::from_iter(0..sizes.len()));
    let mut laid = Vec::new();
    while let Some(first_bytes) = left.front().map(|&first| padded(sizes[first])) {
        let longest = open.choose(first_bytes);
        // Small ones fill a hole together. Large ones leave the longest to larger, unless all fit in it.
        if first_bytes <= longest && (small || u64::from(longest) >= left_bytes) {
            let filled_bytes =
                fill(if small { open.next_hole_bytes(first_bytes) } else { longest }, sizes, &mut left, &mut laid);
            for (blob, extent) in divide(open.take(filled_bytes), &laid) {
                left_bytes -= u64::from(padded(sizes[blob]));
                places[blob].push(extent);
            }
        } else {
            left_bytes -= u64::from(first_bytes);
            places[left.pop_front().expect("it was just looked at")] = alone(open, first_bytes);
        }
    }
    places
}

/// Moves blobs from `left` to `laid`, with their offsets in a hole. Returns how much of the hole they take.
fn fill(hole_bytes: u32, sizes: &[u32], left: &mut VecDeque<usize>, laid: &mut Vec<(usize, u32)>) -> u32 {
    laid.clear();
    let mut end = 0;
    loop {
        let candidates = || left.iter().take(CANDIDATES).map(|&blob| sizes[blob]).enumerate();
        let after = laid.last().map(|&(blob, _)| sizes[blob]);
        let packed = candidates().take_while(|_| !u32::is_multiple_of(end, BLOCK));
        let packed = packed.filter(|&(_, size)| can_pack(after, end, size) && end + size <= hole_bytes);
        let packed = packed.min_by_key(|&(_, size)| padded(size) - size).map(|(at, _)| (at, end));
        let fresh =
            || candidates().find(|&(_, size)| padded(end) + size <= hole_bytes).map(|(at, _)| (at, padded(end)));
        let Some((at, offset)) = packed.or_else(fresh) else { return padded(end) };
        let blob = left.remove(at).expect("it is a candidate");
        laid.push((blob, offset));
        end = offset + sizes[blob];
    }
}

/// Whether a blob may begin at `end`, right after one of size `after`.
fn can_pack(after: Option<u32>, end: u32, size: u32) -> bool {
    let touches_no_more = padded(end + size) - end / BLOCK * BLOCK == padded(size);
    !end.is_multiple_of(BLOCK) && touches_no_more && after.is_some_and(|after| after.max(size) < PACKED_BELOW_BYTES)
}

/// Gives each blob the bytes from its offset to the next one's.
fn divide(run: Extent, laid: &[(usize, u32)]) -> impl Iterator<Item = (usize, Extent)> {
    let ends = laid.iter().skip(1).map(|&(_, offset)| offset).chain([run.len_bytes]);
    let extent = move |offset, end| Extent::between(run.segment, run.offset_bytes + offset, run.offset_bytes + end);
    laid.iter().zip(ends).map(move |(&(blob, offset), end)| (blob, extent(offset, end)))
}

/// In one hole if any is long enough, and otherwise in as few as can be.
fn alone(open: &mut OpenSegments, mut wanted_bytes: u32) -> Extents {
    let mut extents = Extents::new();
    while wanted_bytes > 0 {
        open.choose(wanted_bytes);
        let extent = open.take(wanted_bytes);
        wanted_bytes -= extent.len_bytes;
        extents.push(extent);
    }
    extents
}

/// Side by side and in order, from the front of `room`.
pub fn in_order(room: Extent, sizes: &[u32]) -> Vec<Extents> {
    let (mut laid, mut end) = (Vec::with_capacity(sizes.len()), 0);
    for (blob, &size) in sizes.iter().enumerate() {
        let offset = if can_pack(sizes[..blob].last().copied(), end, size) { end } else { padded(end) };
        laid.push((blob, offset));
        end = offset + size;
    }
    divide(Extent { len_bytes: padded(end), ..room }, &laid).map(|(_, extent)| smallvec![extent]).collect()
}

/// The writes that put these blobs into their extents. Neighbours share one.
pub fn runs<'a>(blobs: impl Iterator<Item = (&'a Bytes, &'a Extents)>) -> Vec<Run> {
    let mut pieces = Vec::with_capacity(blobs.size_hint().0);
    for (blob, extents) in blobs {
        let mut from = 0;
        for &extent in extents {
            let to = blob.len().min(from + extent.len_bytes as usize);
            pieces.push((extent, blob.slice(std::mem::replace(&mut from, to)..to)));
        }
    }
    pieces.sort_unstable_by_key(|(extent, _)| *extent);
    let runs = pieces.chunk_by_mut(|(before, _), (after, _)| before.adjoins(after)).map(|chunk| {
        let whole = Extent { len_bytes: chunk.iter().map(|(extent, _)| extent.len_bytes).sum(), ..chunk[0].0 };
        let part = |(extent, part): &mut (Extent, _)| {
            ((extent.offset_bytes - whole.offset_bytes) as usize, std::mem::take(part))
        };
        Run { region: whole.region(), parts: chunk.iter_mut().map(part).collect() }
    });
    runs.collect()
}
