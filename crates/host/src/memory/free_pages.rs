//! Has jemalloc give its free pages back at once while memory is short.
//!
//! It keeps them for a second otherwise, since a fresh page costs a fault. Under large values they come to over 100 MiB.

use std::{ffi::CString, time::Duration};
use tokio::{task::spawn_blocking, time::Instant};

/// Giving them back ends the shortage, but not the load that made it.
const SPARING_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct FreePages {
    /// While none are kept: until when, and for how many milliseconds they were kept before.
    sparing: Option<(Instant, isize)>,
}

impl FreePages {
    pub async fn steer(&mut self, is_short: bool, now: Instant) {
        let keep_for = async |ms| spawn_blocking(move || swap_decay_ms(ms)).await.ok().flatten();
        self.sparing = match self.sparing {
            Some((_, usual_ms)) if is_short => Some((now + SPARING_FOR, usual_ms)),
            None if is_short => keep_for(0).await.map(|usual_ms| (now + SPARING_FOR, usual_ms)),
            Some((until, usual_ms)) if now >= until => keep_for(usual_ms).await.and(None),
            same => same,
        };
    }
}

/// Sets for how long each arena in use keeps free pages, and gives back those that it has. Returns the first's old setting.
#[allow(unsafe_code, reason = "jemalloc has only this way to change a setting")]
fn swap_decay_ms(ms: isize) -> Option<isize> {
    let swap = |arena: usize| {
        let name = CString::new(format!("arena.{arena}.dirty_decay_ms")).expect("it has no zero byte");
        let (mut old, mut new, mut len) = (0isize, ms, size_of::<isize>());
        // SAFETY: The setting is an `ssize_t`, and all four pointers outlive the call.
        let error = unsafe {
            let (old, new) = ((&raw mut old).cast(), (&raw mut new).cast());
            tikv_jemalloc_sys::mallctl(name.as_ptr(), old, &raw mut len, new, size_of::<isize>())
        };
        (error == 0).then_some(old)
    };
    (0..).map_while(swap).reduce(|first, _| first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_free_pages_are_kept_from_a_shortage_until_a_while_after_it() {
        swap_decay_ms(1234);
        let (mut pages, began) = (FreePages::default(), Instant::now());
        for (second, is_short, ms) in [(0, false, 1234), (1, true, 0), (4, true, 0), (8, false, 0), (9, false, 1234)] {
            pages.steer(is_short, began + Duration::from_secs(second)).await;
            assert_eq!(swap_decay_ms(ms), Some(ms), "at {second} s");
        }
    }
}
