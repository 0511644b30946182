//! What a front end takes from its machine, besides Tokio's timers and tasks: clocks, random numbers and threads.
//!
//! Invariant: front ends get these nowhere else. So on a runtime whose clock is paused, and inside
//! [`Simulated::enter`], a front end depends only on what the simulator gives it.

use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, StandardUniform},
    rngs::Xoshiro256PlusPlus,
};
use rustix::time::{ClockId, clock_gettime};
use std::{
    cell::RefCell,
    time::{Duration, SystemTime},
};

thread_local! {
    static ENTERED: RefCell<Option<Simulated>> = const { RefCell::new(None) };
}

/// The machine of one simulated process.
#[derive(Clone)]
pub struct Simulated {
    pub time_of_day: SystemTime,
    pub since_boot: Duration,
    numbers: Xoshiro256PlusPlus,
}

impl Simulated {
    pub fn new(seed: u64) -> Self {
        let numbers = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { time_of_day: SystemTime::UNIX_EPOCH, since_boot: Duration::ZERO, numbers }
    }

    /// Stands in for the real machine, on this thread, while `run` does.
    pub fn enter<T>(&mut self, run: impl FnOnce() -> T) -> T {
        struct Leave<'a>(&'a mut Simulated);
        impl Drop for Leave<'_> {
            fn drop(&mut self) {
                *self.0 = ENTERED.take().expect("only this takes it");
            }
        }
        assert!(ENTERED.replace(Some(self.clone())).is_none(), "a thread is on one machine at a time");
        let _also_after_a_panic = Leave(self);
        run()
    }
}

fn simulated<T>(ask: impl FnOnce(&mut Simulated) -> T) -> Option<T> {
    ENTERED.with_borrow_mut(|machine| machine.as_mut().map(ask))
}

/// By this machine's own clock, which may be wrong.
pub fn time_of_day() -> SystemTime {
    simulated(|machine| machine.time_of_day).unwrap_or_else(SystemTime::now)
}

/// [`time_of_day`], since 1970.
pub fn unix_time() -> Duration {
    time_of_day().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// Unlike Tokio's clock, it goes on while the machine is suspended.
pub fn since_boot() -> Duration {
    let real = || clock_gettime(ClockId::Boottime).try_into().expect("the machine has booted");
    simulated(|machine| machine.since_boot).unwrap_or_else(real)
}

/// Never shows too little time. An `Instant` stands still while the machine is suspended, and so may a virtual machine's time since its boot.
pub struct Stopwatch {
    since_boot: Duration,
    unix_time: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { since_boot: since_boot(), unix_time: unix_time() }
    }

    pub fn elapsed(&self) -> Duration {
        (since_boot() - self.since_boot).max(unix_time().saturating_sub(self.unix_time))
    }
}

/// On a real machine it is fit for secrets.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    simulated(|machine| machine.numbers.random()).unwrap_or_else(rand::random)
}

/// Does work that takes long where it holds up no connection.
pub async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if simulated(|_| ()).is_none() {
        return tokio::task::spawn_blocking(work).await.expect("the work does not panic");
    }
    tokio::task::yield_now().await;
    work()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopwatch_counts_a_suspension_that_either_clock_has_seen() {
        let (night, none) = (Duration::from_hours(8), Duration::ZERO);
        for (since_boot, unix_time) in [(night, none), (none, night)] {
            let mut machine = Simulated::new(0);
            let stopwatch = machine.enter(Stopwatch::start);
            (machine.since_boot, machine.time_of_day) = (since_boot, SystemTime::UNIX_EPOCH + unix_time);
            assert_eq!(machine.enter(|| stopwatch.elapsed()), night);
        }
    }
}
