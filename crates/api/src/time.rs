//! Times as requests write them.

use std::time::Duration;

/// A hundred years. Sums and small multiples of it fit in any clock.
pub const LONGEST_TIME: Duration = Duration::from_secs(36_525 * 86_400);

/// Reads `1500ms` or `1h 30m`. The caller must hold the result to [`LONGEST_TIME`], or less.
pub fn parse_time(text: &str) -> Option<Duration> {
    // The library panics on a sum that just overflows, so it gets one term at a time.
    let terms = text.trim().as_bytes().chunk_by(|last, next| !last.is_ascii_alphabetic() || next.is_ascii_alphabetic());
    let times = terms.map(|term| humantime::parse_duration(str::from_utf8(term).ok()?).ok());
    times.reduce(|sum, time| sum?.checked_add(time?))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_the_library_does_but_never_panics() {
        for text in ["", " ", "0", "1", "s", "1500ms", " 1h 30m ", "1h30m", "2 days 1.5s", "3µs1ns", "1s,", "-1s"] {
            assert_eq!(parse_time(text), humantime::parse_duration(text).ok(), "{text:?}");
        }
        assert_eq!(parse_time(&format!("{}s 1000000000ns", u64::MAX)), None);
    }
}
