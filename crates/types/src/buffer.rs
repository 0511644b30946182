//! Memory for a value that is arriving. A large one starts on a block boundary, so the disk can take it uncopied.

use bytes::{BufMut, Bytes};

/// On disk, each value starts on a block of this size and is padded to whole ones, so a torn write can't reach a
/// neighbour. Direct I/O needs memory aligned to it too.
pub const BLOCK_BYTES: u64 = 4096;
const BLOCK: usize = BLOCK_BYTES as usize;

/// Below this, the copy that alignment saves costs less than the memory that it wastes.
const ALIGN_FROM_BYTES: usize = 4 * BLOCK;

pub struct ValueBuffer {
    memory: Vec<u8>,
    start: usize,
}

impl ValueBuffer {
    /// It may grow past `len_bytes`, at the cost of its alignment.
    pub fn with_capacity(len_bytes: usize) -> Self {
        let slack = if len_bytes < ALIGN_FROM_BYTES { 0 } else { BLOCK };
        let mut memory = Vec::<u8>::with_capacity(len_bytes + slack);
        let start = memory.as_ptr().align_offset(BLOCK).min(slack) % BLOCK;
        memory.resize(start, 0);
        Self { memory, start }
    }

    /// Where the next bytes go.
    pub fn end(&mut self) -> &mut impl BufMut {
        &mut self.memory
    }

    pub fn finish(mut self) -> Bytes {
        if self.memory.capacity() - self.memory.len() > BLOCK {
            self.memory.shrink_to_fit();
        }
        Bytes::from(self.memory).slice(self.start..)
    }
}
