//! Values that say which write made them.
//!
//! Layout, in little-endian u64s: the checksum of all that follows, the document, the write; then text or random bytes.
//! A file of the user's comes before those three instead, since a format is known by how it begins.

use super::text::{Draft, Text};
use oncekv_types::checksum;
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub const MIN_BYTES: usize = 24;

pub fn make(document: u64, write: u64, size: usize, draft: Option<(Draft, &Text)>) -> Vec<u8> {
    let mut value = Vec::with_capacity(size);
    value.extend_from_slice([0, document, write].map(u64::to_le_bytes).as_flattened());
    match draft {
        Some((draft, text)) => text.fill(&mut value, size, draft),
        None => {
            value.resize(size, 0);
            SmallRng::seed_from_u64(document.rotate_left(32) ^ write).fill_bytes(&mut value[MIN_BYTES..]);
        }
    }
    let sum = checksum(&value[8..]);
    value[..8].copy_from_slice(&sum.to_le_bytes());
    value
}

pub fn make_of_file(document: u64, write: u64, file: &[u8]) -> Vec<u8> {
    let mut value = [file, [document, write, 0].map(u64::to_le_bytes).as_flattened()].concat();
    let (summed, sum) = value.split_last_chunk_mut().expect("it was just added");
    *sum = checksum(summed).to_le_bytes();
    value
}

pub fn write_of_file(document: u64, value: &[u8]) -> Option<u64> {
    let [owner, write, sum] = value.as_rchunks().1.last_chunk()?.map(u64::from_le_bytes);
    (sum == checksum(&value[..value.len() - 8]) && owner == document).then_some(write)
}

/// The write that made this value, if it is intact and this document's.
pub fn write_of(document: u64, value: &[u8]) -> Option<u64> {
    let [sum, owner, write] = value.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    (sum == checksum(&value[8..]) && owner == document).then_some(write)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_damage_shows() {
        check(make(3, 7, 100, None), write_of);
        check(make_of_file(3, 7, b"a file"), write_of_file);
    }

    fn check(value: Vec<u8>, write_of: fn(u64, &[u8]) -> Option<u64>) {
        assert_eq!((write_of(3, &value), write_of(4, &value)), (Some(7), None));
        for at in 0..value.len() {
            let mut flipped = value.clone();
            flipped[at] ^= 1;
            assert_eq!((write_of(3, &flipped), write_of(3, &value[..at])), (None, None));
        }
    }
}
