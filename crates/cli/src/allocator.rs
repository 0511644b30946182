//! The allocator, and its settings. `journal/memory.md` has what the others cost.
//!
//! A node's values have every size, and most are freed by another thread than made them. With a heap for each thread,
//! half of its memory was then free space between them.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// All threads share a few arenas, whatever the machine. Free pages go back after a second, those of the largest values
/// no sooner. A node that is short of memory gives them back at once (`host/memory/free_pages.rs`).
#[allow(unsafe_code, reason = "jemalloc looks for a pointer to a C string under this name")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &u8 = &b"narenas:4,dirty_decay_ms:1000,oversize_threshold:0\0"[0];
