//! Has the processor fetch memory that is about to be used, without waiting for it.
//!
//! A node's loop spends most of its time waiting for memory that it last touched some turns ago, or that another core
//! wrote. Fetched for a whole turn's writes at once, those waits overlap. See `journal/loop.md`.

const LINE_BYTES: usize = 64;
/// The processor finds the rest of a longer run by itself.
const MOST_BYTES: usize = 1024;

/// Its own bytes, and not what they point at. It changes nothing but speed.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let skew = start.addr() % LINE_BYTES;
    for offset in (0..skew + size_of_val(value).min(MOST_BYTES)).step_by(LINE_BYTES) {
        fetch_line(start.wrapping_sub(skew).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no stable call for this that is safe")]
#[inline]
fn fetch_line(line: *const i8) {
    // SAFETY: every x86-64 has the instruction, and it faults at no address.
    unsafe { std::arch::x86_64::_mm_prefetch(line, std::arch::x86_64::_MM_HINT_T0) }
}

#[cfg(not(target_arch = "x86_64"))]
fn fetch_line(_: *const i8) {}
