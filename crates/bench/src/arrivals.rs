//! When each operation of a phase begins.

use anyhow::{Result, ensure};
use std::time::Duration;

#[derive(Clone, Copy)]
pub enum Arrivals {
    /// As soon as one of this many has ended.
    Closed { workers: u32 },
    /// On time, however slowly the store answers.
    Open { per_second: u32, bursts: Bursts },
}

#[derive(Clone, Copy, clap::Args)]
pub struct Bursts {
    /// During a burst, start this many times --rate
    #[arg(long = "burst", value_name = "FACTOR", requires = "rate")]
    factor: Option<f64>,
    /// How long a burst lasts
    #[arg(long = "burst-for", default_value = "1s", value_name = "TIME", requires = "factor")]
    length: humantime::Duration,
    /// From one burst's start to the next one's. Each comes in the middle of such a period
    #[arg(long = "burst-every", default_value = "10s", value_name = "TIME", requires = "factor")]
    period: humantime::Duration,
}

impl Bursts {
    pub fn check(&self) -> Result<()> {
        ensure!(self.factor.is_none_or(|factor| (1.0..=1000.0).contains(&factor)), "--burst must be from 1 to 1000");
        ensure!(*self.length < *self.period, "--burst-for must be shorter than --burst-every");
        Ok(())
    }

    /// When each operation is due, from the start of the phase.
    pub fn times(self, per_second: u32) -> impl Iterator<Item = Duration> {
        let (length, period) = (self.length.as_secs_f64(), self.period.as_secs_f64());
        let next = move |&seconds: &f64| {
            let factor = self.factor.filter(|_| (seconds % period - period / 2.0).abs() < length / 2.0);
            Some(seconds + 1.0 / (f64::from(per_second) * factor.unwrap_or(1.0)))
        };
        std::iter::successors(Some(0.0), next).map(Duration::from_secs_f64)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_burst_multiplies_the_rate_in_the_middle_of_each_period() {
        let options = crate::tenant::parse("--rate 1000 --burst 5 --burst-for 2s --burst-every 4s").unwrap();
        let mut each_second = [0; 8];
        let seconds = options.bursts.times(1000).map(|due| due.as_secs() as usize);
        seconds.take_while(|&second| second < 8).for_each(|second| each_second[second] += 1);
        assert_eq!(each_second.map(|count| (count + 50) / 100), [10, 50, 50, 10, 10, 50, 50, 10]);
    }
}
