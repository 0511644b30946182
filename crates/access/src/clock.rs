//! The time by which leases run out. The time of day plays no part in it.

use std::{ops::Add, time::Duration};
use tokio::time::Instant;

/// One moment on two clocks: the runtime's, which timers follow but which stops while the machine is suspended; and the
/// kernel's time since boot, which goes on.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub awake: Instant,
    since_boot: Duration,
}

impl Moment {
    pub fn now() -> Self {
        Self { awake: Instant::now(), since_boot: oncekv_runtime::since_boot() }
    }

    /// Zero once either clock has got there.
    pub fn until(self, end: Self) -> Duration {
        end.awake.saturating_duration_since(self.awake).min(end.since_boot.saturating_sub(self.since_boot))
    }

    pub fn max(self, other: Self) -> Self {
        if other.awake >= self.awake { other } else { self }
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        Self { awake: self.awake + time, since_boot: self.since_boot + time }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_runs_out_while_the_machine_is_suspended() {
        let began = Moment::now();
        let end = began + Duration::from_secs(3);
        let after_suspension =
            |seconds| Moment { since_boot: began.since_boot + Duration::from_secs(seconds), ..began };
        assert_eq!(after_suspension(1).until(end), Duration::from_secs(2));
        assert_eq!(after_suspension(60).until(end), Duration::ZERO);
    }
}
