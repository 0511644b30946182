//! Values that compress, and that resemble one another as the saves of a draft do.
//!
//! Each key has a passage of its own, which follows from its name. So the saves of all clients resemble each other,
//! although no client knows what the key holds.

use oncekv_history::Body;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::sync::LazyLock;

/// So many that a passage compresses to no less than a third.
static WORDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut rng = SmallRng::seed_from_u64(0);
    let mut word = || (0..rng.random_range(3..10)).map(|_| rng.random_range(b'a'..=b'z')).chain([b' ']).collect();
    (0..8192).map(|_| word()).collect()
});

pub fn passage(rng: &mut SmallRng, size_bytes: usize) -> Vec<u8> {
    let mut text = Vec::with_capacity(size_bytes + 10);
    while text.len() < size_bytes {
        text.extend_from_slice(WORDS.choose(rng).expect("there are words"));
    }
    text.truncate(size_bytes);
    text
}

/// The key's passage with a few edits, and unlike any other value. A fifth of the keys have random bytes instead of
/// a passage, as a photo has.
pub fn draft(key: &str, rng: &mut SmallRng) -> Vec<u8> {
    let mut own = SmallRng::seed_from_u64(Body::of(key.as_bytes()).checksum);
    let sizes = match own.random_range(0..100) {
        0..10 => 600..3_000,
        10..92 => 3_000..100_000,
        _ => 100_000..1_000_000,
    };
    let size_bytes = own.random_range(sizes);
    let mut text = passage(&mut own, size_bytes);
    if size_bytes > 20_000 && own.random_ratio(1, 5) {
        own.fill(&mut text[..]);
    }
    for _ in 0..rng.random_range(1..4) {
        // Deltas of both sizes: those that fit in the index, and those that soon add up to a new base.
        let most_bytes = if rng.random() { 20 } else { size_bytes / 20 };
        let (start, added_bytes) = (rng.random_range(0..text.len()), rng.random_range(0..most_bytes));
        let end = text.len().min(start + rng.random_range(0..most_bytes));
        let mark = format!("{:016x}", rand::random::<u64>());
        text.splice(start..end, [mark.into_bytes(), passage(rng, added_bytes)].concat());
    }
    text
}
