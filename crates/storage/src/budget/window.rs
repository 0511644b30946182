//! How much may wait for the disk: as much as it writes in a moment, whatever its speed.
//!
//! With a fixed amount, a slow disk under full load would look stalled, and its node would give up leading. And a fast one
//! would get no more than that amount in the time that a batch takes.

use std::time::Duration;

/// Well under the time that counts as a stall, and over the waits that a capped disk makes.
const MOMENT: Duration = Duration::from_millis(200);
/// The smallest window, as a part of the usual one.
const LEAST_PART: u64 = 16;
/// The window passes its usual size, by up to so many times, only for what the disk writes in this time.
const BRIEF_MOMENT: Duration = Duration::from_millis(20);
const WIDEST_TIMES: u64 = 4;

#[derive(Default)]
pub struct Window {
    /// What the disk writes in a moment, and in a brief one.
    bytes: u64,
    brief_bytes: u64,
}

impl Window {
    pub fn bytes(&self, usual_bytes: u64) -> u64 {
        if self.brief_bytes > usual_bytes { self.brief_bytes } else { self.bytes.max(usual_bytes / LEAST_PART) }
    }

    /// `load_bytes` were on their way to the disk when the batch began, its own included.
    pub fn on_batch(&mut self, load_bytes: u64, took: Duration, usual_bytes: u64) {
        let follow = |now_bytes: u64, moment: Duration| {
            // A capped disk takes a little at once, so a quick batch vouches for no more than twice its load.
            let fits_bytes = (load_bytes as f64 * moment.div_duration_f64(took).min(2.0)) as u64;
            if took < moment { now_bytes.max(fits_bytes) } else { fits_bytes.clamp(now_bytes / 2, now_bytes) }
        };
        self.bytes = follow(self.bytes.max(usual_bytes / LEAST_PART), MOMENT).min(usual_bytes);
        self.brief_bytes = match self.bytes == usual_bytes {
            true => follow(self.brief_bytes, BRIEF_MOMENT).min(WIDEST_TIMES * usual_bytes),
            false => 0,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL_BYTES: u64 = 8 << 20;

    /// The window after ten full ones, and the longest that one took.
    fn fill(window: &mut Window, bytes_per_s: f64) -> (u64, f64) {
        let mut longest = 0.0;
        for _ in 0..10 {
            let load_bytes = window.bytes(USUAL_BYTES);
            longest = f64::max(longest, load_bytes as f64 / bytes_per_s);
            window.on_batch(load_bytes, Duration::from_secs_f64(load_bytes as f64 / bytes_per_s), USUAL_BYTES);
        }
        (window.bytes(USUAL_BYTES), longest)
    }

    #[test]
    fn it_follows_the_disk_without_overshooting() {
        let window = &mut Window::default();
        let (bytes, longest) = fill(window, 4e6);
        assert!(bytes.abs_diff(800_000) < 10 && longest < 0.21, "{bytes} bytes, {longest} s");
        assert_eq!(fill(window, 100e6).0, USUAL_BYTES);
        assert!(fill(window, 4e6).0.abs_diff(800_000) < 10);
    }

    #[test]
    fn it_passes_its_usual_size_only_while_the_disk_keeps_up() {
        let window = &mut Window::default();
        for (bytes_per_s, bytes) in [(3e9, 4 * USUAL_BYTES), (1e9, 20_000_000), (300e6, USUAL_BYTES), (1e9, 20_000_000)]
        {
            assert!(fill(window, bytes_per_s).0.abs_diff(bytes) < 10, "at {bytes_per_s} bytes a second");
        }
        window.on_batch(USUAL_BYTES, 2 * MOMENT, USUAL_BYTES);
        assert_eq!(window.bytes(USUAL_BYTES), USUAL_BYTES / 2);
    }
}
