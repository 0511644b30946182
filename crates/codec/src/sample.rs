//! Guesses from a small sample whether a value will compress, so that pictures and archives cost next to nothing.

const PLACES: usize = 8;
const PLACE_BYTES: usize = 64;
/// A shorter value would save less than its index record grows.
const LEAST_BYTES: usize = PLACES * PLACE_BYTES;
/// Random bytes give 511 pairs, give or take 23. Base64 gives 2,000, and prose 9,000.
const EQUAL_PAIRS: u32 = 700;

/// Takes the same time whatever the size.
pub fn looks_compressible(bytes: &[u8]) -> bool {
    if bytes.len() < LEAST_BYTES {
        return false;
    }
    // From the middle of each part, as many formats begin with a regular header. Copying first overlaps the cache misses.
    let part_bytes = bytes.len() / PLACES;
    let sample: [[u8; PLACE_BYTES]; PLACES] = std::array::from_fn(|part| {
        *bytes[part * part_bytes + (part_bytes - PLACE_BYTES) / 2..].first_chunk().expect("each part is that long")
    });
    let (mut seen, mut equal_pairs) = ([0u16; 256], 0);
    for &byte in sample.as_flattened() {
        equal_pairs += u32::from(seen[usize::from(byte)]);
        seen[usize::from(byte)] += 1;
    }
    equal_pairs > EQUAL_PAIRS
}
