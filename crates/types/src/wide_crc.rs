//! CRC-64/NVME in vectors of 256 bits, for processors that multiply in those and have no wider ones, such as AMD's Zen 3.
//!
//! `crc_fast` uses 128 bits there. This only folds a long input into a short one with the same remainder, and leaves the rest to it.

#![expect(unsafe_code, reason = "vector instructions that not every processor has")]

use std::arch::x86_64::{__m256i, _mm256_clmulepi64_epi128, _mm256_set_epi64x, _mm256_xor_si256};
use std::mem::transmute;

/// Its bits are reversed, as are all below: the lowest is the highest power.
const POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;
const STEP_BYTES: usize = 256;
type Step = [__m256i; STEP_BYTES / 32];
const LEAST_BYTES: usize = 8 * STEP_BYTES;

/// The remainder of x to this power.
const fn remainder(mut power: usize) -> i64 {
    let mut bits = 1 << 63;
    while power > 0 {
        (bits, power) = (bits >> 1 ^ if bits & 1 == 1 { POLYNOMIAL } else { 0 }, power - 1);
    }
    bits as i64
}

fn can_fold() -> bool {
    is_x86_feature_detected!("vpclmulqdq") && is_x86_feature_detected!("avx2")
}

/// From a state of zero, the two results in turn lead to the state to which `bytes` lead from `state`. `None` if that wouldn't be quicker.
pub fn shorten(state: u64, bytes: &[u8]) -> Option<([u8; STEP_BYTES], &[u8])> {
    let pays = bytes.len() >= LEAST_BYTES && can_fold() && !is_x86_feature_detected!("avx512vl");
    // SAFETY: the processor has the instructions.
    pays.then(|| unsafe { fold(state, bytes) })
}

#[target_feature(enable = "avx2,vpclmulqdq")]
fn fold(state: u64, bytes: &[u8]) -> ([u8; STEP_BYTES], &[u8]) {
    // They move each half of 128 bits a step on. A product of reversed numbers has one power of x too many.
    let (first, second) = const { (remainder(8 * STEP_BYTES + 63), remainder(8 * STEP_BYTES - 1)) };
    let factors = _mm256_set_epi64x(second, first, second, first);
    // SAFETY: both are plain bits, of one size.
    let load = |step: &[u8; STEP_BYTES]| unsafe { transmute::<[u8; STEP_BYTES], Step>(*step) };
    let (steps, rest) = bytes.as_chunks();
    let mut sums = load(&steps[0]);
    sums[0] = _mm256_xor_si256(sums[0], _mm256_set_epi64x(0, 0, 0, state as i64));
    for step in &steps[1..] {
        let next = load(step);
        for at in 0..sums.len() {
            let halves = [
                _mm256_clmulepi64_epi128::<0x00>(sums[at], factors),
                _mm256_clmulepi64_epi128::<0x11>(sums[at], factors),
            ];
            sums[at] = _mm256_xor_si256(_mm256_xor_si256(halves[0], next[at]), halves[1]);
        }
    }
    // SAFETY: as above.
    (unsafe { transmute::<Step, [u8; STEP_BYTES]>(sums) }, rest)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crc_fast::{CrcAlgorithm::Crc64Nvme, Digest};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    fn sum(state: u64, parts: &[&[u8]]) -> u64 {
        let mut digest = Digest::new_with_init_state(Crc64Nvme, state);
        parts.iter().for_each(|part| digest.update(part));
        digest.finalize()
    }

    #[test]
    fn a_folded_input_has_the_checksum_that_the_library_gives_the_whole() {
        let mut rng = StdRng::seed_from_u64(1);
        let bytes = Vec::from_iter((0..70_000).map(|_| rng.random::<u8>()));
        for len in (STEP_BYTES..3000).chain([65_535, 65_536, 69_000]) {
            let (state, whole) = (rng.random::<u64>(), &bytes[rng.random_range(0..64)..][..len]);
            assert_eq!(crate::checksum_after(!state, whole), sum(state, &[whole]));
            if can_fold() {
                // SAFETY: the processor has the instructions.
                let (folded, rest) = unsafe { fold(state, whole) };
                assert_eq!(sum(0, &[&folded, rest]), sum(state, &[whole]), "{len} bytes");
            }
        }
    }
}
