//! The time of day by which things expire. Most clocks share one source, so they can all leap together, and expire everything.

use oncekv_types::Moment;
use std::time::Duration;

const LEAP_MS: i64 = 3_600_000;
/// In which the clocks can be set right.
const PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Calendar {
    /// How far the time of day was ahead of the node's monotonic clock.
    lead_ms: Option<i64>,
    paused_until: Moment,
}

impl Calendar {
    /// `None` for a while after a leap ahead.
    pub fn read(&mut self, now: Moment, unix_ms: u64) -> Option<u64> {
        let lead_ms = unix_ms as i64 - now.0.as_millis() as i64;
        let leap_ms = self.lead_ms.replace(lead_ms).map_or(0, |before| lead_ms - before);
        if leap_ms > LEAP_MS {
            tracing::warn!(hours = leap_ms / 3_600_000, "most clocks have leapt ahead, so nothing expires for an hour");
            self.paused_until = now + PAUSE;
        }
        (now >= self.paused_until).then_some(unix_ms)
    }
}
