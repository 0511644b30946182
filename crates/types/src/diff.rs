//! Finds what has changed between two values, in time that grows only with their length.
//!
//! It skips what both share. At a difference it looks for the nearest place where they agree again, in a stretch that
//! grows fourfold until it holds one. So a few small edits cost little more than comparing the values.

use crate::{Edit, shared_prefix, shared_suffix};
use std::ops::Range;

/// Agreement of this many bytes is looked up, at every [`STRIDE`] of the old value.
const WINDOW: usize = 16;
const STRIDE: usize = 8;
/// Shorter agreement is often chance, such as markup that a text repeats.
const LEAST_SHARED: usize = 48;
const FIRST_REACH: usize = 384;
/// Once this many times the values' length has been searched, the rest goes as one change.
const EFFORT: usize = 8;

/// A patch that turns `old` into `new`. It is short if the change is, and never much longer than `new`.
pub fn patch_between(old: &[u8], new: &[u8]) -> Vec<u8> {
    let mut patch = Vec::new();
    for (removed, added) in changes(old, new) {
        Edit { offset: Some(removed.start as u64), removed_bytes: removed.len() as u64, added: &new[added] }
            .write(&mut patch);
    }
    patch
}

/// In order: the bytes of `old` that go, and those of `new` that take their place.
fn changes(old: &[u8], new: &[u8]) -> Vec<(Range<usize>, Range<usize>)> {
    let (mut changes, mut in_old, mut in_new) = (Vec::new(), 0, 0);
    let mut effort = EFFORT * (old.len() + new.len());
    loop {
        let shared = shared_prefix(&old[in_old..], &new[in_new..]);
        in_old += shared;
        in_new += shared;
        let (old_rest, new_rest) = (&old[in_old..], &new[in_new..]);
        if old_rest.is_empty() && new_rest.is_empty() {
            return changes;
        }
        let (removed, added) = next_agreement(old_rest, new_rest, &mut effort);
        let back = shared_suffix(&old_rest[..removed], &new_rest[..added]);
        changes.push((in_old..in_old + removed - back, in_new..in_new + added - back));
        in_old += removed;
        in_new += added;
    }
}

/// Where in each they agree again, or else their ends.
fn next_agreement(old: &[u8], new: &[u8], effort: &mut usize) -> (usize, usize) {
    let mut reach = FIRST_REACH;
    loop {
        let (old_reach, new_reach) = (reach.min(old.len()), reach.min(new.len()));
        *effort = effort.saturating_sub(old_reach + new_reach);
        if let Some(found) = agreement_within(old, new, old_reach, new_reach) {
            return found;
        }
        if reach >= old.len().max(new.len()) || *effort == 0 {
            return (old.len(), new.len());
        }
        reach *= 4;
    }
}

/// The one that skips the fewest bytes.
fn agreement_within(old: &[u8], new: &[u8], old_reach: usize, new_reach: usize) -> Option<(usize, usize)> {
    let mut starts = vec![u32::MAX; (4 * old_reach / STRIDE).next_power_of_two()];
    let mask = starts.len() - 1;
    // Backwards, so that the nearest of equal windows stays.
    for at in (0..old_reach).step_by(STRIDE).rev() {
        if let Some(window) = old[at..].first_chunk() {
            starts[hash(window) & mask] = at as u32;
        }
    }
    let mut best: Option<(usize, usize)> = None;
    for in_new in 0..new_reach {
        let least_skipped = best.map_or(usize::MAX, |(removed, added)| removed + added);
        let Some(window) = new[in_new..].first_chunk().filter(|_| in_new < least_skipped) else { break };
        let in_old = starts[hash(window) & mask] as usize;
        let shared = new.get(in_new..in_new + LEAST_SHARED);
        if shared.is_some() && old.get(in_old..in_old + LEAST_SHARED) == shared && in_old + in_new < least_skipped {
            best = Some((in_old, in_new));
        }
    }
    best
}

fn hash(window: &[u8; WINDOW]) -> usize {
    let number = u128::from_le_bytes(*window);
    let mixed = (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) ^ (number >> 64) as u64;
    (mixed.wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    /// Returns how many bytes the changes add.
    fn check(old: &[u8], new: &[u8]) -> usize {
        let (changes, mut rebuilt, mut done) = (changes(old, new), Vec::new(), 0);
        for (removed, added) in &changes {
            rebuilt.extend_from_slice(&old[done..removed.start]);
            rebuilt.extend_from_slice(&new[added.clone()]);
            done = removed.end;
        }
        rebuilt.extend_from_slice(&old[done..]);
        assert!(rebuilt == new, "{changes:?} make other bytes");
        changes.iter().map(|(_, added)| added.len()).sum()
    }

    #[test]
    fn any_two_values_are_bridged() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..3000 {
            let rarity = rng.random_range(2..200);
            let mut value = || Vec::from_iter((0..rng.random_range(0..900)).map(|_| rng.random_ratio(1, rarity) as u8));
            check(&value(), &value());
        }
    }

    #[test]
    fn scattered_edits_cost_what_they_add() {
        let mut rng = SmallRng::seed_from_u64(2);
        for _ in 0..200 {
            let old: Vec<u8> = (0..60_000).map(|_| rng.random()).collect();
            let (mut new, mut added_bytes) = (old.clone(), 0);
            for place in (0..5).rev() {
                let start = place * 12_000 + rng.random_range(0..5000);
                let added: Vec<u8> = (0..rng.random_range(0..2000)).map(|_| rng.random()).collect();
                added_bytes += added.len();
                new.splice(start..start + rng.random_range(0..5000), added);
            }
            assert!(check(&old, &new) <= added_bytes);
        }
    }
}
