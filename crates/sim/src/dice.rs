//! The only source of chance in a run.

use rand::{
    RngExt, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    rngs::Xoshiro256PlusPlus,
};
use std::{ops::Range, time::Duration};

pub struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    /// Dice whose throws don't disturb these.
    pub fn fork(&mut self) -> Self {
        Self::new(self.0.random())
    }

    pub fn within<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.0.random_range(range)
    }

    pub fn chance(&mut self, percent: u32) -> bool {
        percent > 0 && self.within(0..100) < percent
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())].clone()
    }

    pub fn pick_any<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut all: Vec<T> = choices.into_iter().collect();
        (!all.is_empty()).then(|| all.swap_remove(self.within(0..all.len())))
    }

    /// Each doubling within the range is about as likely as any other.
    pub fn spread(&mut self, range: Range<Duration>) -> Duration {
        let (least, most) = (range.start.as_micros().max(1) as u64, range.end.as_micros() as u64);
        let from = least << self.within(0..(most / least).max(2).ilog2());
        let to = if from * 4 > most { most } else { from * 2 };
        Duration::from_micros(self.within(from..=to.max(from)))
    }
}

pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}
