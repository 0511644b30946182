//! Memory for a value that is arriving. A large one starts on a block boundary, so the disk can take it uncopied.
//!
//! Invariant: a buffer shows only the bytes that it has been given, whatever its memory held before.

#![expect(unsafe_code, reason = "it keeps count of which bytes are initialised, as a `Vec` does")]

use crate::{
    Fingerprint, Value,
    pool::{self, Blocks, Pool},
};
use bytes::{BufMut, Bytes, buf::UninitSlice};

/// On disk, each value starts on a block of this size and is padded to whole ones, so a torn write can't reach a
/// neighbour. Direct I/O needs memory aligned to it too.
pub const BLOCK_BYTES: u64 = 4096;
const BLOCK: usize = BLOCK_BYTES as usize;

/// Below this, the copy that alignment saves costs less than the memory that it wastes.
const ALIGN_FROM_BYTES: usize = 4 * BLOCK;

pub struct ValueBuffer(Memory);

enum Memory {
    Heap { bytes: Vec<u8>, start: usize },
    Pooled { blocks: Blocks, len: usize },
}

impl ValueBuffer {
    /// It may grow past `len_bytes`, at the cost of its alignment.
    pub fn with_capacity(len_bytes: usize) -> Self {
        match len_bytes {
            ALIGN_FROM_BYTES.. => Self::aligned(len_bytes),
            _ => Self(Memory::Heap { bytes: Vec::with_capacity(len_bytes), start: 0 }),
        }
    }

    /// For direct I/O: it begins on a block, however short it is.
    pub fn aligned(len_bytes: usize) -> Self {
        Self::aligned_in(pool::installed(), len_bytes)
    }

    /// Aligned, and filled with zeros.
    pub fn zeroed(len_bytes: usize) -> Self {
        let mut buffer = Self::aligned(len_bytes);
        buffer.end().put_bytes(0, len_bytes);
        buffer
    }

    pub(crate) fn aligned_in(pool: Option<&'static Pool>, len_bytes: usize) -> Self {
        if let Some(blocks) = pool.and_then(|pool| pool.take(len_bytes)) {
            return Self(Memory::Pooled { blocks, len: 0 });
        }
        let mut bytes = Vec::<u8>::with_capacity(len_bytes + BLOCK);
        let start = bytes.as_ptr().addr().wrapping_neg() % BLOCK;
        bytes.resize(start, 0);
        Self(Memory::Heap { bytes, start })
    }

    /// Where the next bytes go.
    pub fn end(&mut self) -> &mut impl BufMut {
        &mut self.0
    }

    pub fn finish(self) -> Bytes {
        match self.0 {
            Memory::Heap { mut bytes, start } => {
                if bytes.capacity() - bytes.len() > BLOCK {
                    bytes.shrink_to_fit();
                }
                Bytes::from(bytes).slice(start..)
            }
            Memory::Pooled { .. } => Bytes::from_owner(self),
        }
    }
}

/// A value whose checksum is taken piece by piece, while each piece is still in the processor's cache.
pub struct ArrivingValue {
    buffer: ValueBuffer,
    summed: Fingerprint,
}

impl ArrivingValue {
    pub fn with_capacity(len_bytes: usize) -> Self {
        Self { buffer: ValueBuffer::with_capacity(len_bytes), summed: Fingerprint::default() }
    }

    /// Sums what has come, and gives where the next bytes go.
    pub fn end(&mut self) -> &mut impl BufMut {
        let added = &self.buffer.as_ref()[self.summed.size_bytes as usize..];
        if !added.is_empty() {
            self.summed = self.summed.after_append(added);
        }
        self.buffer.end()
    }

    pub fn finish(mut self) -> Value {
        if self.summed.size_bytes == 0 {
            return Value::new(self.buffer.finish());
        }
        self.end();
        Value::with_fingerprint(self.summed, self.buffer.finish())
    }
}

impl AsRef<[u8]> for ValueBuffer {
    fn as_ref(&self) -> &[u8] {
        self.0.filled()
    }
}

impl AsMut<[u8]> for ValueBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Memory::Heap { bytes, start } => &mut bytes[*start..],
            // SAFETY: see `filled`.
            Memory::Pooled { blocks, len } => unsafe { blocks.memory_mut()[..*len].assume_init_mut() },
        }
    }
}

impl Memory {
    fn filled(&self) -> &[u8] {
        match self {
            Self::Heap { bytes, start } => &bytes[*start..],
            // SAFETY: only `advance_mut` raises `len`, and its caller has written that much.
            Self::Pooled { blocks, len } => unsafe { blocks.memory()[..*len].assume_init_ref() },
        }
    }
}

// SAFETY: `chunk_mut` gives the memory that follows the filled part, and `advance_mut` counts no more than that.
unsafe impl BufMut for Memory {
    fn remaining_mut(&self) -> usize {
        isize::MAX as usize - BLOCK - self.filled().len()
    }

    unsafe fn advance_mut(&mut self, more_bytes: usize) {
        match self {
            // SAFETY: the caller's promise is passed on.
            Self::Heap { bytes, .. } => unsafe { bytes.advance_mut(more_bytes) },
            Self::Pooled { blocks, len } => {
                assert!(more_bytes <= blocks.memory().len() - *len, "{more_bytes} bytes don't fit after {len}");
                *len += more_bytes;
            }
        }
    }

    fn chunk_mut(&mut self) -> &mut UninitSlice {
        if matches!(self, Self::Pooled { blocks, len } if *len == blocks.memory().len()) {
            *self = Self::Heap { bytes: self.filled().to_vec(), start: 0 };
        }
        match self {
            Self::Heap { bytes, .. } => bytes.chunk_mut(),
            Self::Pooled { blocks, len } => UninitSlice::uninit(&mut blocks.memory_mut()[*len..]),
        }
    }
}
