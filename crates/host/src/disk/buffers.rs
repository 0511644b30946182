//! Block-aligned memory for direct I/O. It is used again, since fresh pages cost more than the copy into them.

use oncekv_storage::disk::BLOCK_BYTES;
use parking_lot::Mutex;
use std::{collections::VecDeque, mem, sync::Arc};

const ALIGNMENT: usize = BLOCK_BYTES as usize;
const MAX_SPARE_BYTES: usize = 16 << 20;
const MAX_SPARE_BUFFERS: usize = 256;

#[derive(Clone, Default)]
pub struct Buffers(Arc<Mutex<Spares>>);

#[derive(Default)]
struct Spares {
    oldest_first: VecDeque<Vec<u8>>,
    bytes: usize,
}

/// Starts out holding whatever its last user left.
pub struct Buffer {
    memory: Vec<u8>,
    start: usize,
    len: usize,
    home: Buffers,
}

impl Buffers {
    /// Takes at most one and a half times the memory needed, since a value that was read may be held for long.
    pub fn take(&self, len: usize) -> Buffer {
        let needed = len + ALIGNMENT;
        let spare = {
            let mut spares = self.0.lock();
            let fits = spares.oldest_first.iter().rposition(|spare| (needed..=needed * 3 / 2).contains(&spare.len()));
            fits.and_then(|at| spares.remove(at))
        };
        let memory = spare.unwrap_or_else(|| vec![0; needed.next_multiple_of(needed.next_power_of_two() / 8)]);
        Buffer { start: memory.as_ptr().align_offset(ALIGNMENT), memory, len, home: self.clone() }
    }
}

impl Spares {
    fn remove(&mut self, at: usize) -> Option<Vec<u8>> {
        self.oldest_first.remove(at).inspect(|memory| self.bytes -= memory.len())
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.memory[self.start..][..self.len]
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..][..self.len]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut spares = self.home.0.lock();
        spares.bytes += self.memory.len();
        spares.oldest_first.push_back(mem::take(&mut self.memory));
        while spares.bytes > MAX_SPARE_BYTES || spares.oldest_first.len() > MAX_SPARE_BUFFERS {
            spares.remove(0);
        }
    }
}
