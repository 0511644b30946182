//! The times in which a range's writes took long to commit. Format 6.
//!
//! A kept version has the time at which the write that replaced it was proposed, but it stayed current until that committed.

use minicbor::{CborLen, Decode, Encode};
use std::ops::RangeInclusive;

const MOST: usize = 4;
/// Longer than any life, and short enough to add to.
const UNMEASURED_MS: u64 = 1 << 56;
/// Writes that are no further apart share a delay that has yet to be measured.
const NEAR_MS: u64 = 5000;

/// A write with a time between the two has committed at most `most_ms` after its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, CborLen)]
struct Delay {
    #[n(0)]
    first_unix_ms: u64,
    #[n(1)]
    last_unix_ms: u64,
    #[n(2)]
    most_ms: u64,
}

impl Delay {
    fn and(self, other: Self) -> Self {
        Self {
            first_unix_ms: self.first_unix_ms.min(other.first_unix_ms),
            last_unix_ms: self.last_unix_ms.max(other.last_unix_ms),
            most_ms: self.most_ms.max(other.most_ms),
        }
    }
}

/// In order. None is forgotten, unless it lies ahead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct CommitDelays(#[n(0)] Vec<Delay>);

impl CommitDelays {
    pub fn of(writes_unix_ms: RangeInclusive<u64>, most_ms: u64) -> Self {
        let (first_unix_ms, last_unix_ms) = writes_unix_ms.into_inner();
        Self(vec![Delay { first_unix_ms, last_unix_ms, most_ms }])
    }

    /// By when a write with this time had committed.
    pub fn commit_unix_ms(&self, unix_ms: u64) -> u64 {
        let own = self.0.iter().filter(|it| (it.first_unix_ms..=it.last_unix_ms).contains(&unix_ms));
        unix_ms.saturating_add(own.map(|it| it.most_ms).max().unwrap_or(0))
    }

    /// For writes that have committed, though nothing tells by when. Their versions stay until [`Self::end_by`] does.
    pub fn add_unmeasured(&mut self, writes_unix_ms: RangeInclusive<u64>) {
        let (first_unix_ms, last_unix_ms) = writes_unix_ms.into_inner();
        let new = Delay { first_unix_ms, last_unix_ms, most_ms: UNMEASURED_MS };
        let is_near = |own: &Delay| (own.first_unix_ms..=own.last_unix_ms + NEAR_MS).contains(&first_unix_ms);
        match self.0.iter_mut().find(|own| own.most_ms == UNMEASURED_MS && is_near(own)) {
            Some(own) => *own = own.and(new),
            None => self.add(&Self(vec![new])),
        }
    }

    /// All these writes have committed by this time. Returns whether that shortens a delay.
    pub fn end_by(&mut self, unix_ms: u64) -> bool {
        let is_beyond = |it: &Delay| it.first_unix_ms.saturating_add(it.most_ms) > unix_ms;
        let shortens = self.0.iter().any(is_beyond);
        self.0.retain(|delay| delay.first_unix_ms < unix_ms);
        for delay in self.0.iter_mut().filter(|delay| is_beyond(delay)) {
            (delay.last_unix_ms, delay.most_ms) = (delay.last_unix_ms.min(unix_ms), unix_ms - delay.first_unix_ms);
        }
        shortens
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|&delay| self.has(delay))
    }

    fn has(&self, delay: Delay) -> bool {
        self.0.iter().any(|&own| own.and(delay) == own)
    }

    /// If they are too many, two become one. That delays the versions between them too, so it takes the two for which that is least.
    pub fn add(&mut self, other: &Self) {
        for &delay in &other.0 {
            if !self.has(delay) {
                self.0.insert(self.0.partition_point(|own| *own < delay), delay);
            }
            let pairs = self.0.windows(2).map(|pair| pair[0].and(pair[1])).enumerate().filter(|_| self.0.len() > MOST);
            let harm = |it: &Delay| u128::from(it.last_unix_ms - it.first_unix_ms) * u128::from(it.most_ms);
            if let Some((place, both)) = pairs.min_by_key(|(_, both)| harm(both)) {
                self.0.splice(place..place + 2, [both]);
            }
        }
    }
}

#[test]
fn many_short_delays_neither_shorten_a_long_one_nor_take_its_length() {
    let mut delays = CommitDelays::of(100..=200, 1000);
    (2..20).for_each(|at| delays.add(&CommitDelays::of(at * 1000..=at * 1000 + 1, 5)));
    assert_eq!([99, 100, 200, 201].map(|it| delays.commit_unix_ms(it)), [99, 1100, 1200, 201]);
    assert!((2..20).all(|at| delays.commit_unix_ms(at * 1000) == at * 1000 + 5));
    assert!(delays.0.len() == MOST && delays.covers(&CommitDelays::of(2000..=2001, 5)));
}

#[test]
fn a_delay_that_was_not_measured_or_was_by_a_fast_clock_ends_at_the_present() {
    let mut delays = CommitDelays::of(100..=200, 50);
    delays.add(&CommitDelays::of(1000..=2000, 86_400_000));
    (10..40).for_each(|second| delays.add_unmeasured(second * 1000..=second * 1000 + 1000));
    assert_eq!((delays.0.len(), delays.commit_unix_ms(39_000)), (3, 39_000 + UNMEASURED_MS));
    assert!(delays.end_by(60_000) && !delays.end_by(60_001));
    assert_eq!([100, 1000, 10_000, 40_001].map(|it| delays.commit_unix_ms(it)), [150, 60_000, 60_000, 40_001]);
}
