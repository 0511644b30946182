//! Bloom filters, which let a lookup pass over 99% of the tables that lack its key.
//!
//! They are stored, so the bits that a key sets must never change; libraries don't promise that.

const BITS_PER_KEY: usize = 10;
const PROBES: u32 = 6;

#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    pub fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }

    /// Each is a byte of the filter, and a bit in it.
    fn probes(self, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let (first, step) = (self.0 as u32, (self.0 >> 32) as u32);
        let bit = move |probe| (u64::from(first.wrapping_add(step.wrapping_mul(probe))) * filter_bytes as u64) >> 29;
        (0..PROBES).map(bit).map(|bit| ((bit / 8) as usize, 1 << (bit % 8)))
    }

    pub fn may_be_in(self, filter: &[u8]) -> bool {
        self.probes(filter.len()).all(|(byte, bit)| filter.get(byte).is_none_or(|byte| byte & bit != 0))
    }
}

pub fn build(hashes: &[KeyHash]) -> Vec<u8> {
    let len_bytes = (hashes.len() * BITS_PER_KEY).div_ceil(8);
    let mut filter = vec![0; len_bytes];
    hashes.iter().flat_map(|hash| hash.probes(len_bytes)).for_each(|(byte, bit)| filter[byte] |= bit);
    filter
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_admits_all_of_its_keys_and_one_in_a_hundred_others() {
        let hashes: Vec<_> = (0..102_000u32).map(|number| KeyHash::of(&number.to_be_bytes())).collect();
        let filter = build(&hashes[..2000]);
        assert!(hashes[..2000].iter().all(|hash| hash.may_be_in(&filter)));
        assert!(hashes[2000..].iter().filter(|hash| hash.may_be_in(&filter)).count() < 1100);
    }
}
