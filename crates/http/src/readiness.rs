//! Tells a balancer that the node is about to stop, while it still serves.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};
use tokio::time::{Instant, sleep_until};

/// From the last check that passed. HAProxy by default checks every 2 s, and takes a server out at the third failure.
const NOTICE: Duration = Duration::from_millis(6500);
/// With no check for this long, nobody is watching.
const QUIET: Duration = Duration::from_secs(3);
/// Whoever only waits for the node to start asks no more after the first yes.
const PASSED_BY_A_WATCHER: u64 = 2;

#[derive(Default)]
pub(crate) struct Watchers(Mutex<State>);

#[derive(Default)]
struct State {
    passed_checks: u64,
    last_check: Option<Instant>,
    is_leaving: bool,
}

impl Watchers {
    /// Takes note of a check, and gives its verdict.
    pub fn check(&self, can_serve: bool) -> bool {
        let mut state = self.state();
        let is_ready = can_serve && !state.is_leaving;
        state.last_check = Some(Instant::now());
        state.passed_checks += u64::from(is_ready);
        is_ready
    }

    /// Fails every check from now on, and returns once any balancer has seen enough of them.
    pub async fn give_notice(&self) {
        let end = {
            let mut state = self.state();
            state.is_leaving = true;
            state.last_check.unwrap_or_else(Instant::now) + NOTICE
        };
        while let Some(until) = self.watched_until().map(|until| until.min(end)).filter(|&until| until > Instant::now())
        {
            sleep_until(until).await;
        }
    }

    fn watched_until(&self) -> Option<Instant> {
        let state = self.state();
        state.last_check.filter(|_| state.passed_checks >= PASSED_BY_A_WATCHER).map(|last| last + QUIET)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn a_stop_waits_for_the_third_failed_check_and_for_no_other() {
        for stop_after_ms in [1, 1000, 1999] {
            let (watchers, mut failures) = (Watchers::default(), 0);
            assert!(watchers.check(true));
            let balancer = async {
                loop {
                    failures += u32::from(!watchers.check(true));
                    sleep(Duration::from_secs(2)).await;
                }
            };
            let (began, stop) = (Instant::now(), sleep(Duration::from_millis(stop_after_ms)));
            tokio::select! {
                () = balancer => {}
                () = async { stop.await; watchers.give_notice().await } => {}
            }
            assert_eq!((failures, began.elapsed()), (3, NOTICE));
        }
    }
}
