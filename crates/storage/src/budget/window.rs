//! How much may wait for the disk: as much as it writes in a moment, whatever its speed.
//!
//! With a fixed amount, a slow disk under full load would look stalled, and its node would give up leading.

use std::time::Duration;

/// Well under the time that counts as a stall, and over the waits that a capped disk makes.
const MOMENT: Duration = Duration::from_millis(200);
/// The smallest window, as a part of the largest.
const LEAST_PART: u64 = 16;

#[derive(Default)]
pub struct Window {
    bytes: u64,
}

impl Window {
    pub fn bytes(&self, most_bytes: u64) -> u64 {
        self.bytes.clamp(most_bytes / LEAST_PART, most_bytes)
    }

    /// `load_bytes` were on their way to the disk when the batch began, its own included.
    ///
    /// A capped disk takes a little at once, so a quick batch vouches for no more than twice its load.
    pub fn on_batch(&mut self, load_bytes: u64, took: Duration, most_bytes: u64) {
        let (now_bytes, fits_bytes) =
            (self.bytes(most_bytes), (load_bytes as f64 * MOMENT.div_duration_f64(took).min(2.0)) as u64);
        self.bytes = if took < MOMENT { now_bytes.max(fits_bytes) } else { fits_bytes.clamp(now_bytes / 2, now_bytes) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOST_BYTES: u64 = 8 << 20;

    /// The window after ten full ones, and the longest that one took.
    fn fill(window: &mut Window, bytes_per_s: f64) -> (u64, f64) {
        let mut longest = 0.0;
        for _ in 0..10 {
            let load_bytes = window.bytes(MOST_BYTES);
            longest = f64::max(longest, load_bytes as f64 / bytes_per_s);
            window.on_batch(load_bytes, Duration::from_secs_f64(load_bytes as f64 / bytes_per_s), MOST_BYTES);
        }
        (window.bytes(MOST_BYTES), longest)
    }

    #[test]
    fn it_follows_the_disk_without_overshooting() {
        let window = &mut Window::default();
        let (bytes, longest) = fill(window, 4e6);
        assert!(bytes.abs_diff(800_000) < 10 && longest < 0.21, "{bytes} bytes, {longest} s");
        assert_eq!(fill(window, 100e6).0, MOST_BYTES);
        assert!(fill(window, 4e6).0.abs_diff(800_000) < 10);
    }
}
