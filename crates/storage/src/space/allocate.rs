//! Lays blobs out in holes, so that a batch takes few writes.

use super::open::OpenSegments;
use crate::{
    disk::Run,
    model::{BLOCK, Extent, Extents, padded},
};
use bytes::Bytes;
use smallvec::smallvec;

/// Values this short, on average, would spend a disk's operations before its bandwidth.
const SHARED_BELOW_BYTES: u64 = 7 * BLOCK as u64;

/// Extents for blobs of these sizes. The open segments must have room for them, each padded to whole blocks.
pub fn in_holes(open: &mut OpenSegments, sizes: &[u32]) -> Vec<Extents> {
    let mut left_bytes: u64 = sizes.iter().map(|&size| u64::from(padded(size))).sum();
    let small = left_bytes < sizes.len() as u64 * SHARED_BELOW_BYTES;
    let mut places = Vec::with_capacity(sizes.len());
    while let Some(first) = sizes.get(places.len()).copied().map(padded) {
        let (longest, rest) = (open.choose(first), &sizes[places.len()..]);
        // All that are left go side by side if they can. Small ones otherwise fill the longest hole together.
        let together = small || u64::from(longest) >= left_bytes;
        let (mut count, mut bytes) = (0, 0);
        while together && rest.get(count).is_some_and(|&next| bytes + padded(next) <= longest) {
            (count, bytes) = (count + 1, bytes + padded(rest[count]));
        }
        match count {
            0 => places.push(alone(open, first)),
            _ => places.extend(in_order(open.take(bytes), &rest[..count])),
        }
        left_bytes -= u64::from(bytes.max(first));
    }
    places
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

/// Side by side, from the front of `room`.
pub fn in_order(room: Extent, sizes: &[u32]) -> Vec<Extents> {
    let mut offset_bytes = room.offset_bytes;
    let place = |&size: &u32| {
        let extent = Extent { offset_bytes, len_bytes: padded(size), ..room };
        offset_bytes = extent.end_bytes();
        smallvec![extent]
    };
    sizes.iter().map(place).collect()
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
        Run { region: whole.region(), parts: chunk.iter_mut().map(|(_, part)| std::mem::take(part)).collect() }
    });
    runs.collect()
}
