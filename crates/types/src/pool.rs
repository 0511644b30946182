//! The memory of large values: one stretch of huge pages, handed out in whole blocks. See `journal/value-pool.md`.
//!
//! Such memory costs no page faults, and little to pin for the disk. The process that runs a node [installs](install) it.
//! Elsewhere, and while it is full, values are on the heap.
//!
//! Invariant: what an earlier value left in a block can't be read. Blocks come as uninitialised memory, and a
//! [`ValueBuffer`](crate::ValueBuffer) shows only what it has been given.
//!
//! Invariant: a page that the kernel may still read is never written. See [`Loan`].

#![expect(unsafe_code, reason = "it divides memory among owners, as an allocator does")]

mod holes;

use crate::BLOCK_BYTES;
use bytes::Bytes;
use holes::Holes;
use std::{
    collections::BTreeSet,
    mem::MaybeUninit,
    ops::Range,
    sync::{Mutex, MutexGuard, OnceLock},
};

const BLOCK: usize = BLOCK_BYTES as usize;
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

pub type Memory = [MaybeUninit<u8>];
/// Gives the memory's pages back to the system, which puts new ones in their place when it is next used. False if it could not.
pub type Discard = fn(&mut Memory) -> bool;

static POOL: OnceLock<Pool> = OnceLock::new();

/// Only the first call in a process counts.
pub fn install(make: impl FnOnce() -> Pool) -> &'static Pool {
    POOL.get_or_init(make)
}

pub(crate) fn installed() -> Option<&'static Pool> {
    POOL.get()
}

/// Whether these bytes lie in the pool, where freeing them is cheap.
pub fn holds(bytes: &[u8]) -> bool {
    installed().is_some_and(|pool| pool.holds(bytes))
}

pub struct Pool {
    addresses: Range<usize>,
    discard: Discard,
    state: Mutex<State>,
}

struct State {
    holes: Holes,
    /// For each huge page.
    uses: Vec<Use>,
    /// An address in each run of blocks that has had a loan that was not repaid.
    unpaid: BTreeSet<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum Use {
    None,
    /// Since the last look for idle pages.
    Recent,
    Earlier,
}

impl Pool {
    /// `memory` must begin on a huge page's boundary, and be made of whole ones.
    pub fn new(memory: &'static mut Memory, discard: Discard) -> Self {
        let start = memory.as_mut_ptr().expose_provenance();
        let is_aligned = [start, memory.len()].iter().all(|it| it.is_multiple_of(HUGE_PAGE_BYTES));
        assert!(is_aligned || memory.is_empty(), "{} bytes at {start:x} are not whole huge pages", memory.len());
        let (addresses, mut holes) = (start..start + memory.len(), Holes::default());
        if !memory.is_empty() {
            holes.add(addresses.clone());
        }
        let state = State { holes, uses: vec![Use::None; memory.len() / HUGE_PAGE_BYTES], unpaid: BTreeSet::new() };
        Self { addresses, discard, state: state.into() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    fn holds(&self, bytes: &[u8]) -> bool {
        !bytes.is_empty() && self.addresses.contains(&bytes.as_ptr().addr())
    }

    fn huge_page(&self, address: usize) -> usize {
        (address - self.addresses.start) / HUGE_PAGE_BYTES
    }

    pub(crate) fn take(&'static self, len_bytes: usize) -> Option<Blocks> {
        let mut state = self.state();
        let addresses = state.holes.take(len_bytes.max(1).checked_next_multiple_of(BLOCK)?)?;
        state.uses[self.huge_page(addresses.start)..=self.huge_page(addresses.end - 1)].fill(Use::Recent);
        Some(Blocks { pool: self, addresses })
    }

    /// Gives back the huge pages that are free, and that nothing has taken since the call before.
    pub fn give_back_idle(&self) {
        for (page, start) in self.addresses.clone().step_by(HUGE_PAGE_BYTES).enumerate() {
            let (mut state, addresses) = (self.state(), start..start + HUGE_PAGE_BYTES);
            state.uses[page] = match state.uses[page] {
                // SAFETY: no one has a hole, and no one can take it while the lock is held.
                Use::Earlier if state.holes.has(&addresses) && (self.discard)(unsafe { memory(&addresses) }) => {
                    Use::None
                }
                Use::Recent => Use::Earlier,
                same => same,
            };
        }
    }

    /// Gives back every free block, which breaks up the huge pages around them.
    pub fn give_back_all(&self) {
        let mut from = self.addresses.start;
        loop {
            let state = self.state();
            let Some(hole) = state.holes.first_from(from) else { return };
            // SAFETY: as above.
            (self.discard)(unsafe { memory(&hole) });
            from = hole.end;
        }
    }

    /// `None` unless the bytes lie in this pool.
    pub fn lend(&'static self, bytes: &Bytes) -> Option<Loan> {
        self.holds(bytes).then(|| Loan { pool: self, bytes: Some(bytes.clone()) })
    }
}

/// # Safety
///
/// The addresses are a pool's, and nothing else uses them for as long as the result lives.
unsafe fn memory<'a>(addresses: &Range<usize>) -> &'a mut Memory {
    unsafe { std::slice::from_raw_parts_mut(std::ptr::with_exposed_provenance_mut(addresses.start), addresses.len()) }
}

/// A run of the pool's blocks, until it is dropped.
pub(crate) struct Blocks {
    pool: &'static Pool,
    addresses: Range<usize>,
}

impl Blocks {
    pub fn memory(&self) -> &Memory {
        let start = std::ptr::with_exposed_provenance(self.addresses.start);
        // SAFETY: the pool has given these addresses to no one else.
        unsafe { std::slice::from_raw_parts(start, self.addresses.len()) }
    }

    pub fn memory_mut(&mut self) -> &mut Memory {
        // SAFETY: as above.
        unsafe { memory(&self.addresses) }
    }
}

impl Drop for Blocks {
    fn drop(&mut self) {
        let (pool, addresses) = (self.pool, self.addresses.clone());
        let mut state = pool.state();
        let is_owed = state.unpaid.extract_if(addresses.clone(), |_| true).count() > 0;
        // The kernel keeps the old pages for as long as it needs them. If they can't be replaced, they are never used again.
        if !is_owed || (pool.discard)(self.memory_mut()) {
            state.holes.add(addresses);
        }
    }
}

/// Bytes whose very pages may be handed to the kernel, which reads them at some later time.
///
/// They can't change while it lives. If it ends in any way but [`Loan::repay`], their blocks get new pages before
/// they are used again.
pub struct Loan {
    pool: &'static Pool,
    bytes: Option<Bytes>,
}

impl Loan {
    /// `None` unless the bytes lie in the installed pool.
    pub fn of(bytes: &Bytes) -> Option<Self> {
        installed()?.lend(bytes)
    }

    pub fn bytes(&self) -> &Bytes {
        self.bytes.as_ref().expect("it has not been repaid")
    }

    /// The kernel is known to have finished with the pages.
    pub fn repay(mut self) {
        self.bytes = None;
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if let Some(bytes) = &self.bytes {
            self.pool.state().unpaid.insert(bytes.as_ptr().addr());
        }
    }
}

#[cfg(test)]
mod tests;
