//! Gives the pool of values its memory, and takes back what it doesn't use.

#![expect(unsafe_code, reason = "the pool's memory comes straight from the kernel")]

use oncekv_types::{
    BLOCK_BYTES,
    pool::{self, HUGE_PAGE_BYTES, Memory, Pool},
};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

/// Room for the largest cache of blobs, and for all that is on its way. Only what is in use takes memory.
const POOL_BYTES: usize = 256 << 20;

/// The process's pool. It is empty if the system has no addresses to spare, or pages that are not the size of a block.
pub fn pool() -> &'static Pool {
    pool::install(|| Pool::new(map().unwrap_or_default(), discard))
}

fn map() -> Option<&'static mut Memory> {
    if procfs::page_size() != BLOCK_BYTES {
        return None;
    }
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
    // SAFETY: the mapping is new, has room for the pool after the first boundary, and is never removed.
    unsafe {
        let mapped = mmap_anonymous(std::ptr::null_mut(), POOL_BYTES + HUGE_PAGE_BYTES, access, flags).ok()?;
        let start = mapped.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        let _has_only_small_pages = madvise(start, POOL_BYTES, Advice::LinuxHugepage);
        Some(std::slice::from_raw_parts_mut(start.cast(), POOL_BYTES))
    }
}

fn discard(memory: &mut Memory) -> bool {
    // SAFETY: it is whole pages, no one else uses them, and any content is valid.
    unsafe { madvise(memory.as_mut_ptr().cast(), memory.len(), Advice::LinuxDontNeed).is_ok() }
}
