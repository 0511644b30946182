//! Has jemalloc give its free pages back at once while the node is over its goal.
//!
//! It keeps them for a second otherwise, since a fresh page costs a fault. Under large values they come to over 100 MiB.

use std::ffi::CString;

#[derive(Default)]
pub struct FreePages {
    /// While none are kept: for how many milliseconds they were kept before.
    usual_ms: Option<isize>,
}

impl FreePages {
    /// To stop keeping them takes a while.
    pub fn keep(&mut self, keeps: bool) {
        self.usual_ms = match self.usual_ms {
            None if !keeps => swap_decay_ms(0),
            Some(usual_ms) if keeps => swap_decay_ms(usual_ms).and(None),
            same => same,
        };
    }

    /// Once, and on this thread. Each return interrupts all of the node's cores, which no thread with work should wait for.
    pub fn give_back(&mut self) {
        if self.usual_ms.is_none() {
            self.keep(false);
            self.keep(true);
        }
    }
}

impl Drop for FreePages {
    fn drop(&mut self) {
        self.keep(true);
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

    #[test]
    fn free_pages_are_kept_again_for_as_long_as_they_were_before() {
        swap_decay_ms(1234);
        let mut pages = FreePages::default();
        for (keeps, ms) in [(true, 1234), (false, 0), (false, 0), (true, 1234)] {
            pages.keep(keeps);
            assert_eq!(swap_decay_ms(ms), Some(ms));
        }
    }
}
