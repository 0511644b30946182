//! The node's monotonic clock. Unlike `Instant`, it goes on while the machine is suspended, so the node sees that as
//! the pause that it is.

use oncekv_node::{MachineTime, Now};
use oncekv_types::{Moment, hash_bytes};
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant, SystemTime};

#[derive(Clone, Copy)]
pub struct Uptime {
    started_after_boot: Duration,
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the machine has booted")
}

/// By the time of day as it is now set. So it changes by as much as that clock is stepped.
pub fn booted_at_unix_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64 - since_boot().as_millis() as i64
}

impl Uptime {
    pub fn start() -> Self {
        Self { started_after_boot: since_boot() }
    }

    /// At its start.
    pub fn machine_time(self) -> Option<MachineTime> {
        let boot = hash_bytes(0, &std::fs::read("/proc/sys/kernel/random/boot_id").ok()?);
        Some(MachineTime { boot, uptime_ms: self.started_after_boot.as_millis() as u64 })
    }

    pub fn elapsed(self) -> Duration {
        since_boot() - self.started_after_boot
    }

    pub fn now(self) -> Now {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { moment: Moment(self.elapsed()), unix_ms: unix.as_millis() as u64 }
    }

    /// When the moment comes, unless the machine is suspended first.
    pub fn instant(self, moment: Moment) -> Instant {
        Instant::now() + moment.0.saturating_sub(self.elapsed())
    }
}
