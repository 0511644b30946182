//! When a read that is slow may be sent to a second replica too. Clients and nodes go by the same rule.

use std::time::Duration;

/// So hedges add at most 5% to the reads, beyond a first few.
const READS_PER_HEDGE: u32 = 20;
const FIRST_HEDGES: u32 = 3;
const MOST_SAVED_HEDGES: u32 = 20;
const LEAST_DELAY: Duration = Duration::from_millis(10);

pub struct Hedges {
    /// The reads that have yet to pay for a hedge.
    reads: u32,
    usual: Duration,
}

impl Default for Hedges {
    fn default() -> Self {
        Self { reads: FIRST_HEDGES * READS_PER_HEDGE, usual: Duration::ZERO }
    }
}

impl Hedges {
    pub fn note_read(&mut self, took: Duration) {
        self.reads = (self.reads + 1).min(MOST_SAVED_HEDGES * READS_PER_HEDGE);
        // One pause must not hide the next.
        self.usual = (self.usual * 15 + took.min(self.delay())) / 16;
    }

    /// It grows while all reads are slow, as from afar or under overload.
    pub fn delay(&self) -> Duration {
        LEAST_DELAY.max(2 * self.usual)
    }

    /// Whether one may be sent now.
    pub fn take(&mut self) -> bool {
        self.reads.checked_sub(READS_PER_HEDGE).inspect(|&left| self.reads = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these reads are hedged.
    fn hedged(hedges: &mut Hedges, reads_ms: impl Iterator<Item = u64>) -> usize {
        let is_hedged = |took: &Duration| {
            let is_hedged = *took > hedges.delay() && hedges.take();
            hedges.note_read(*took);
            is_hedged
        };
        reads_ms.map(Duration::from_millis).filter(is_hedged).count()
    }

    #[test]
    fn rare_slow_reads_are_all_hedged_and_frequent_ones_only_up_to_a_twentieth() {
        let one_slow_in = |every: u64| (1..=2000).map(move |at| if at % every == 0 { 100 } else { 2 });
        assert_eq!(hedged(&mut Hedges::default(), one_slow_in(40)), 50);
        assert_eq!(hedged(&mut Hedges::default(), one_slow_in(4)), 102);
    }

    #[test]
    fn none_is_hedged_once_all_are_slow() {
        let hedges = &mut Hedges::default();
        hedged(hedges, [200; 100].into_iter());
        assert_eq!(hedged(hedges, (0..2000).map(|at| 150 + at % 100)), 0);
    }
}
